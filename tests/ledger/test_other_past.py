"""After a backup is put back, the archive gives the logs what the ledgers and workers of another past saved."""

import asyncio

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.control.epoch_map import revision_writes
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.expiry_record import own_records
from beamloop.ledger.publishing.published import windows_key
from beamloop.ledger.publishing.result_log import ResultRecord
from beamloop.ledger.upkeep.expiry import expiry_record_due
from beamloop.model.indexing import Indexing, Revision
from beamloop.model.records import VERSION_SHIFT, BatchId, Records
from beamloop.storage.batchset import BatchSet
from tests.ledger.hutch import Hutch, frame_records, is_hit, outcome_records
from tests.ledger.test_history import run_epochs
from tests.ledger.test_join import epoch, join_of, take
from tests.ledger.test_lost_store import lose_store_and_ledger

REVISION = revision_writes(1, [Revision(epochs=(0,), indexing=Indexing(version=1), cell="")])


def of_version(version, frames):
    records = outcome_records(frames)
    records = Records(records.kind, records.run, records.rows.copy(), records.details)
    records.rows["reason"] |= version << VERSION_SHIFT
    return records


async def save_result(hutch, result, windows, counted=None):
    results = [msgspec.Raw(msgspec.msgpack.encode(result))]
    await hutch.log.save(own_records(ResultRecord(results, counted or BatchSet(), windows)))


@pytest.mark.parametrize("number", [1, 9])
def test_its_kept_figures_stay_out_of_the_results(number):
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 2, 2)
        await hutch.until(lambda: hutch.seen.results[1].state == "final")
        ours = hutch.seen.results[1]
        theirs = replace(ours, epoch=number, run=7, version=10**9, edge=replace(ours.edge, hits=10**4))
        windows = [replace(it, hits=399) for it in hutch.seen.windows(1)]
        await save_result(hutch, theirs, {windows_key(number, 0): msgspec.msgpack.encode(windows)})
        await hutch.store.commit({}, REVISION)
        before = hutch.seen.windows(1)
        await lose_store_and_ledger(hutch, REVISION)
        await hutch.finish()
        assert hutch.seen.windows(1) == before

    hutch.run(story)


def test_a_result_that_counts_hits_of_an_absent_batch_stays_out():
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 2)
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        ours, absent = hutch.seen.results[0], BatchSet()
        absent.add(BatchId(1, 0))
        theirs = replace(ours, version=10**9, edge=replace(ours.edge, hits=ours.edge.hits + 1))
        await save_result(hutch, theirs, {}, absent)
        await lose_store_and_ledger(hutch)
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("same_indexer", [True, False])
def test_its_figures_of_a_version_that_this_past_has_skipped_stay_out(same_indexer):
    hutch = Hutch(ledgers=1)
    revisions = revision_writes(1, [Revision((0,), Indexing(version=it), "") for it in (1, 2, 3)])

    async def story():
        await run_epochs(hutch, 2, 2)
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        ours, hutch.indexing = hutch.seen.results[0], False
        await asyncio.sleep(0.3)  # Until the broker has withdrawn its offer.
        indexing = replace(
            ours.indexing, version=1, indexer=ours.indexing.indexer if same_indexer else "other"
        )
        theirs = replace(ours, version=10**9, indexing=indexing)
        await save_result(hutch, theirs, {})
        await hutch.store.commit({}, revisions)
        await asyncio.sleep(1)
        await lose_store_and_ledger(hutch, revisions)
        assert hutch.seen.results[0].indexing.version == (1 if same_indexer else 0)

    hutch.run(story)


def test_its_expiry_record_finishes_nothing_of_an_epoch_with_the_same_number():
    frames = np.setdiff1d(np.arange(48), [2])
    theirs = join_of([epoch(0, 0, 48)], None, frame_records(frames), outcome_records(frames[is_hit(frames)]))
    ours = join_of([replace(epoch(0, 0, 48), run=900)], None, frame_records(frames, 900, hit=False))
    covered = ours.entries_by_epoch[0].totals["covered"]
    take(ours, expiry_record_due(theirs, Place(1, 48)).records())
    assert (ours.entries_by_epoch[0].slices["finished"][0], ours.entries_by_epoch[0].totals["covered"]) == (
        0,
        covered,
    )
    assert not ours.unfolded()


def test_its_outcomes_keep_no_ledger_from_publishing():
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 2)
        await hutch.log.save(of_version(1, np.flatnonzero(is_hit(np.arange(400)))))
        await asyncio.sleep(1)
        await lose_store_and_ledger(hutch)
        await hutch.finish()

    hutch.run(story)


def test_outcomes_that_come_before_their_version_count_once_the_map_has_it():
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 2)
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        hutch.indexing, hits = False, np.flatnonzero(is_hit(np.arange(hutch.epochs[0].end_frame)))
        await hutch.log.save(of_version(1, hits))
        await asyncio.sleep(1)
        await hutch.store.commit({}, REVISION)
        await hutch.until(lambda: hutch.seen.results[0].indexing.version == 1)
        assert hutch.seen.results[0].remote.hits_refined == len(hits)

    hutch.run(story)
