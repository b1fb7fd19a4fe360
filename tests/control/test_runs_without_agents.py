"""A series gets its run while the store or the agents are away, and two series never share one."""

import asyncio

import pytest

from beamloop.control.instrument import MAX_SERIES
from tests.control.bench import Bench

AWAY = [["store0"], ["agent0", "agent1"], ["store0", "agent0", "agent1"]]


async def arm(bench, count=1, each_s=1.0):
    for _ in range(count):
        bench.instrument.restart()
        await asyncio.sleep(each_s)


async def take_away(bench, names):
    await asyncio.sleep(0.5)
    for name in names:
        bench.world.kill(name)


async def bring_back(bench, names):
    """Returns once every series is in the map, under the run that its frames were sent with."""
    for name in names:
        bench.world.start(name)
    armings = bench.instrument.armings
    await bench.until(lambda: bench.map.current.run == armings[-1].run)
    assert sorted({epoch.run for epoch in bench.map.epochs}) == [it.run for it in armings]


@pytest.mark.parametrize("series", [1, 3 * MAX_SERIES])
@pytest.mark.parametrize("away", AWAY, ids="+".join)
def test_series_get_their_runs_in_an_outage_and_their_epochs_after_it(away, series):
    bench = Bench()

    async def story():
        await take_away(bench, away)
        await arm(bench, series, each_s=0.15)
        await asyncio.sleep(0.6)
        assert [it.run for it in bench.instrument.armings] == list(range(1, series + 2))
        await bring_back(bench, away)
        await arm(bench)
        await bring_back(bench, [])

    bench.run(story)


def test_a_counter_may_list_only_its_newest_series():
    bench = Bench()
    every_series = bench.instrument.series
    bench.instrument.series = lambda: every_series()[-1:]
    bench.check = lambda: None  # Nobody saw the last counts.

    async def story():
        await take_away(bench, AWAY[1])
        await arm(bench, 3)
        await bring_back(bench, AWAY[1])
        assert [it.open_ended for it in bench.map.epochs if it.run == 3][-1]

    bench.run(story)


@pytest.mark.parametrize("away", AWAY, ids="+".join)
def test_the_runs_of_a_counter_that_has_lost_its_memory_are_not_used_again(away):
    bench = Bench()
    bench.check = lambda: None  # The forgotten series have no epochs.

    async def story():
        await take_away(bench, away)
        await arm(bench, 40, each_s=0.1)
        bench.world.kill("instrument")
        used, forgotten = {it.run for it in bench.instrument.armings}, len(bench.instrument.armings)
        assert len(used) > 30
        every_series = bench.instrument.series
        bench.instrument.series = lambda: every_series()[forgotten:]
        bench.instrument.restart()
        for name in ("instrument", *away):
            bench.world.start(name)
        await bench.until(lambda: bench.instrument.armings[-1].run)
        assert bench.instrument.armings[-1].run > max(filter(None, used))

    bench.run(story)


@pytest.mark.parametrize("after_ms", range(0, 60, 4))
def test_a_series_has_one_run_whenever_the_agents_are_lost(after_ms):
    bench = Bench(seed=after_ms)

    async def story():
        await asyncio.sleep(0.5)
        await arm(bench, each_s=after_ms / 1000)
        for name in AWAY[1]:
            bench.world.kill(name)
        await asyncio.sleep(1)
        assert bench.instrument.armings[-1].run == 2
        await bring_back(bench, AWAY[1])

    bench.run(story)
