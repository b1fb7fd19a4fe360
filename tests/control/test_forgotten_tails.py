"""The frames that a series took after its last reading count, though the counter has forgotten them."""

import asyncio

import numpy as np
import pytest

from beamloop.control.instrument import Series
from beamloop.storage.client import LogClient
from tests.control.bench import RATE_HZ, Bench
from tests.control.test_runs_without_agents import AWAY, lose_counter, take_away
from tests.ledger.hutch import frame_records


@pytest.mark.parametrize(("tail_s", "keeps_a_note"), [(3, False), (3, True), (60, False)])
def test_the_tail_of_the_last_series_gets_a_transition_without_another_arming(tail_s, keeps_a_note):
    bench = Bench()

    async def story():
        lane = bench.world.host("lane")
        await take_away(bench, AWAY[1])
        unread_from_s = lane.unix_time()
        await asyncio.sleep(tail_s)
        bench.instrument.end()
        last = bench.instrument.series()[0].captured - 1
        for frame in (last - RATE_HZ, last, 10**9):  # The third is a stray.
            await LogClient(lane, bench.cluster.nodes("edge")).save(
                frame_records(np.array([frame]), hit=False)
            )
        await lose_counter(bench)
        if keeps_a_note:
            bench.instrument.series = lambda: [Series("0", 0, 0, 1, remembered=True)]
        await asyncio.sleep(10)
        for name in AWAY[1]:
            bench.world.start(name)
        await asyncio.sleep(8)
        assert bench.map.watermark.frame == last + 1
        assert (tail := bench.map.locate(1, last - RATE_HZ)).kind == "transition"
        assert tail.frame_times[0][1] == pytest.approx(unread_from_s, abs=1)
        assert all(unix_s < unread_from_s + tail_s + 1 for _, unix_s in tail.frame_times)
        await bench.change(set={"jet_um": 3.0})

    bench.run(story)


def test_a_series_whose_end_was_reported_gets_no_tail_from_a_stray():
    bench = Bench()

    async def story():
        await asyncio.sleep(1)
        bench.instrument.end()
        await take_away(bench, AWAY[1])
        end = bench.map.watermark.frame
        log = LogClient(bench.world.host("stray"), bench.cluster.nodes("edge"))
        await log.save(frame_records(np.array([end + RATE_HZ]), hit=False))
        await lose_counter(bench)
        for name in AWAY[1]:
            bench.world.start(name)
        await asyncio.sleep(8)
        assert bench.map.watermark.frame == end

    bench.run(story)
