"""The agent gives a leap of the counter a transition of its own, and steady epochs none of it."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.storage.client import LogClient
from tests.control.bench import RATE_HZ, Bench
from tests.ledger.hutch import frame_records


def start_lane(bench, offset=lambda: 0):
    """Twenty times a second it saves the newest frames, under their true numbers plus `offset()`."""

    async def lane(host):
        log = LogClient(host, bench.cluster.nodes("edge"))
        while True:
            await asyncio.sleep(0.05)
            captured = bench.instrument.armings[-1].captured(bench.world.now()) + offset()
            await log.save(frame_records(captured - np.arange(3, 0, -1), hit=False))

    bench.world.kill("lane")
    bench.world.start("lane", lane)


class Leaping(Bench):
    def __init__(self, **instrument):
        super().__init__(**instrument)
        self.offset = 0
        self.instrument.extra = lambda series: replace(series, captured=series.captured + self.offset)

    def sizes(self, *, leap):
        return [self.map.final_end(it) - it.first_frame for it in self.map.epochs if it.leap == leap]

    def check(self):
        epochs = self.map.epochs
        assert [it.end_frame for it in epochs[:-1]] == [it.first_frame for it in epochs[1:]]
        assert all(it.kind == "transition" for it in epochs if it.leap)
        assert max(self.sizes(leap=False)) < 60 * RATE_HZ
        assert all(0 <= unix_s + 100 < 200 for it in epochs for _, unix_s in it.frame_times)


@pytest.mark.parametrize("size", [700 * RATE_HZ, 10**9, 2**32, 2**60])
@pytest.mark.parametrize("when", ["steady", "moving", "failover"])
def test_a_leap_lies_in_one_transition_and_the_work_goes_on(size, when):
    bench = Leaping(counter_lag_s=0.1)

    async def story():
        start_lane(bench, lambda: bench.offset)
        await asyncio.sleep(1)
        if when == "moving":
            await bench.send(set={"jet_um": 5.0})
            await asyncio.sleep(0.05)
        elif when == "failover":
            bench.world.kill((await bench.active_agent()).split(":")[0])
        bench.offset = size
        await bench.until(lambda: bench.map.current.kind == "steady" and bench.map.current.first_frame > size)
        (gap,) = bench.sizes(leap=True)
        assert size <= gap < size + (3 if when == "failover" else 1) * RATE_HZ
        assert bench.map.current.setting["jet_um"] == (5.0 if when == "moving" else 0.0)
        assert (await bench.change(set={"jet_um": 9.0})).setting["jet_um"] == 9.0

    bench.run(story)


@pytest.mark.parametrize(("size", "for_s"), [(2**32, 0.1), (2**64 - 10**6, 2.0)])
def test_a_wild_reading_that_passes_is_not_followed(size, for_s):
    bench = Leaping()

    async def story():
        steady, bench.offset = bench.map.current, size
        await asyncio.sleep(for_s)
        bench.offset = 0
        await asyncio.sleep(1)
        assert bench.map.current.number == steady.number
        assert bench.map.final_end(steady) > (for_s + 0.8) * RATE_HZ

    bench.run(story)


@pytest.mark.parametrize("size", [0, 2000 * RATE_HZ])
def test_after_a_long_stop_of_all_agents_the_frames_of_that_time_are_no_leap(size):
    bench = Bench(agents=1, edges=2)

    async def story():
        await asyncio.sleep(1)
        others = [node.name for node in bench.cluster.node if node.role != "store"]
        for name in [*others, "client"]:
            bench.world.pause(name)
        bench.world.kill("agent0")
        bench.world.kill("lane")
        await asyncio.sleep(700)
        bench.instrument.extra = lambda series: replace(series, captured=series.captured + size)
        bench.world.start("agent0")
        for name in [*others, "client"]:
            bench.world.resume(name)
        start_lane(bench, lambda: size)
        await bench.until(lambda: bench.map.watermark.frame > 700 * RATE_HZ)
        assert any(epoch.leap for epoch in bench.map.epochs) == bool(size)

    bench.check = lambda: None  # The truth knows nothing of the leap.
    bench.run(story)


def test_a_counter_that_is_far_on_at_the_first_start_gets_a_transition_that_takes_no_room():
    bench = Leaping()
    bench.offset = 3000 * RATE_HZ
    bench.run(lambda: asyncio.sleep(1))
    assert [epoch.number for epoch in bench.map.epochs if epoch.leap] == [0]


def test_a_counter_that_keeps_leaping_does_not_flood_the_map():
    bench = Leaping()

    async def story():
        for _ in range(300):
            bench.offset += 10**9
            await asyncio.sleep(0.1)
        assert len(bench.map.epochs) < 8
        start_lane(bench, lambda: bench.offset)
        await bench.until(lambda: bench.map.current.kind == "steady")

    bench.run(story)
