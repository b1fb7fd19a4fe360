from beamloop.ledger.ingest.two_copy_quorum import TwoCopyQuorum
from beamloop.model.records import BatchId
from beamloop.storage.batchset import BatchSet

BATCH = BatchId(5, 0)


def test_a_batch_counts_once_and_only_when_a_second_node_reports_it():
    reports = TwoCopyQuorum(BatchSet())
    assert [reports.report(node, BATCH) for node in "aab"] == [False, False, True]
    reports.accepted.add(BATCH)
    assert not reports.report("c", BATCH)


def test_a_published_batch_counts_on_one_report_which_is_asked_for_again():
    reports = TwoCopyQuorum(BatchSet())
    reports.report("a", BATCH)
    reports.report("b", BatchId(6, 0))
    assert reports.accept_single_copy(BatchSet.of([BATCH])) == ["a"]
    assert BATCH in reports.owed()
    assert reports.report("a", BATCH)
    reports.accepted.add(BATCH)
    assert not reports.owed()
    assert not reports.report("b", BatchId(6, 0))
