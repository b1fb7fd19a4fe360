"""Only the outcomes of an epoch's newest indexing version are counted, in whatever order they and the map arrive."""

import asyncio

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from beamloop.control.epoch_map import revision_writes
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.recount import Counts, Recount
from beamloop.model.indexing import Indexing, Revision
from beamloop.model.records import BatchId, Reason
from beamloop.refine import protocol
from beamloop.storage.batchset import BatchSet
from tests.ledger.hutch import READER, Hutch, answer_for, frame_records, is_hit
from tests.ledger.test_failover import lose_a_final_epoch
from tests.ledger.test_join import GRID, epoch

FRAMES = np.arange(250)
HITS = FRAMES[is_hit(FRAMES)]
OPENED = epoch(0, 0, len(FRAMES))
REVISED = replace(OPENED, indexing=Indexing(1), superseded=((Indexing(), ""),))


def outcomes(frames, version):
    """Version 0 indexes every hit, and version 1 those with even numbers."""
    indexed, failed = answer_for(1), answer_for(0)
    assert (indexed.reason, failed.reason) == (Reason.NONE, Reason.NO_LATTICE)
    answers = [
        (failed if version and n % 2 else indexed)._replace(frame=int(n), version=version) for n in frames
    ]
    done, rows, details = protocol.pack_answers(1, answers)
    return protocol.unpack_outcomes(done, rows.tobytes() + details)


BATCHES = [frame_records(FRAMES), outcomes(HITS[:30], 0), outcomes(HITS[30:], 0), outcomes(HITS[:50], 1)]


@settings(deadline=None, max_examples=60)
@given(st.permutations([*range(len(BATCHES)), 1, 3, "map"]))
def test_the_ledger_and_the_recount_agree_in_any_order_and_coverage_never_falls(order):
    join, recount, covered = EpochJoin(GRID, READER), Recount(READER, [REVISED]), 0
    join.apply_map([OPENED], None)
    for sequence, step in enumerate(order):
        if step == "map":
            join.apply_map([REVISED], None)
        else:
            join.take(BatchId(7, sequence), BATCHES[step])
            recount.add(BatchId(7, sequence), BATCHES[step])
        for batch in join.take_reached(BatchSet()):  # As the ledger reads them again.
            join.take(batch, BATCHES[order[batch.sequence]])
        join.fold()
        totals = join.entries_by_epoch[0].totals
        assert totals["covered"] >= covered
        covered = totals["covered"]
    wanted = len(FRAMES), len(HITS), 50, np.count_nonzero(HITS[:50] % 2 == 0)
    assert tuple(totals[name] for name in ("included", "hits", "refined", "indexed")) == wanted
    assert (recount.counts(), covered) == ([Counts(*wanted)], len(FRAMES))


def test_an_epoch_whose_hits_were_lost_is_not_indexed_again_for_ever():
    hutch = Hutch(ledgers=1)

    async def story():
        await lose_a_final_epoch(hutch)
        await asyncio.sleep(14)
        await hutch.store.commit({}, revision_writes(1, [Revision((0,), Indexing(1), "")]))
        await hutch.until(lambda: hutch.seen.results[0].indexing.version)
        result = hutch.seen.results[0]
        assert (result.state, result.remote.indexed) == ("final", 0)
        assert any(warning.startswith("lost: ") for warning in result.warnings)

    hutch.run(story)
