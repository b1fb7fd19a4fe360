"""A gap in the frame numbers costs the same whatever its size, and the frames inside it count like any others."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.ledger.counting.recount import Recount
from beamloop.ledger.queries.messages import FrameAnswer, FrameListAnswer, FrameListQuery, FrameQuery
from beamloop.model.epochs import Epoch
from beamloop.model.records import BatchId
from tests.ledger.hutch import READER, Hutch, frame_records, is_hit, is_indexable, outcome_records
from tests.ledger.test_join import epoch, join_of, mark, take

SIZES = [10**9, 2**32, 2**60]


@pytest.mark.parametrize("size", SIZES)
def test_an_unmarked_leap_in_the_map_of_an_older_release_takes_no_room(size):
    join = join_of([epoch(0, 0)], mark(130), frame_records(np.arange(150)))
    join.apply_map([], mark(size + 30))
    take(join, frame_records(np.arange(size, size + 50)))
    join.apply_map([], mark(size + 50))
    join.fold()
    (epoch_entries,) = join.entries_by_epoch
    assert (epoch_entries.included, epoch_entries.totals["captured"]) == (200, size + 50)
    assert len(epoch_entries.slices) <= 4 * epoch_entries.grid.window_slices
    assert (epoch_entries.slices["included"] <= epoch_entries.slices["captured"]).all()


@pytest.mark.parametrize("size", SIZES)
def test_a_recount_has_room_only_for_the_frames_that_came(size):
    recount, frames = Recount(READER, [epoch(0, 5, size + 9000)]), np.r_[5:9000, size : size + 9000]
    hits = frames[is_hit(frames)]
    recount.add(BatchId(1, 0), frame_records(frames))
    recount.add(BatchId(1, 1), outcome_records(hits))
    assert recount.counts() == [(len(frames), len(hits), len(hits), is_indexable(hits).sum(), 0, 0)]


@pytest.mark.parametrize("fault", ["none", "restart", "wipe"])
@pytest.mark.parametrize("size", SIZES)
def test_frames_within_a_leap_are_counted_indexed_and_listed_in_whatever_order_they_come(size, fault):
    hutch = Hutch()

    async def story():
        await asyncio.sleep(1)
        first = hutch.captured
        hutch.captured = end = first + size + 13
        hutch.epochs[:] = [
            replace(hutch.epochs[0], end_frame=first),
            Epoch(1, "transition", 1, first, end, {}, leap=True),
            Epoch(2, "steady", 1, end, None, {}),
        ]
        middle = first + size // 2
        came = np.r_[end - 25 : end, first : first + 7, middle : middle + 500]
        for frames in (came[:25], came[25:32]):
            await hutch.save(frames)
        await asyncio.sleep(7)
        assert hutch.seen.results[1].state == "final"
        for name in ("ledger0", "ledger1") if fault != "none" else ():
            hutch.world.kill(name) if fault == "restart" else hutch.world.wipe(name)
            hutch.world.start(name)
        await hutch.save(came[32:])
        await hutch.until(
            lambda: (it := hutch.seen.results[1]).state == "final" and it.edge.coverage.included > 32
        )

        result, hits = hutch.seen.results[1], came[is_hit(came)]
        assert (result.edge.coverage.included, result.edge.coverage.captured) == (len(came), end - first)
        assert (result.edge.missing, result.edge.hits) == (end - first - len(came), len(hits))
        assert (result.remote.indexed, result.remote.coverage) == (
            is_indexable(hits).sum(),
            result.edge.coverage,
        )
        assert result.leap
        assert result.warnings[-1].startswith("leap:")
        assert hutch.seen.windows(1) == []
        listed = (await hutch.ask(FrameListQuery(1, "missing", 0), FrameListAnswer)).frames
        assert (listed.ranges, listed.next_frame) == ([(first + 7, middle), (middle + 500, end - 25)], None)
        for frame, state in ((middle, "included"), (middle - 1, "missing"), (middle // 2, "missing")):
            assert (await hutch.ask(FrameQuery(1, frame), FrameAnswer)).story.state == state
        assert sum(hutch.world.disks["ledger0"].sizes().values()) < 1 << 20

        hutch.change("transition")
        await hutch.until(lambda: hutch.seen.results[2].state == "final")
        hutch.check(hutch.epochs[2])

    hutch.run(story)
