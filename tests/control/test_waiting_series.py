"""More series wait for their runs than one reading lists."""

import asyncio

import pytest

from tests.control.bench import Bench


@pytest.mark.parametrize("away", [["store0"], ["agent0", "agent1"], ["edge0", "edge1"]], ids=str)
def test_series_that_were_not_listed_at_once_never_count_under_a_later_setting(away):
    bench = Bench()

    async def rows(count):
        for _ in range(count):
            bench.instrument.restart()
            await asyncio.sleep(0.1)

    async def story():
        for name in away:
            bench.world.kill(name)
        await rows(120)
        bench.instrument.turn("jet_um", 50.0)
        await rows(20)
        for name in away:
            bench.world.start(name)
        await rows(20)
        last = bench.instrument.armings[-1]
        await bench.until(lambda: bench.map.current.run == last.run and bench.map.current.kind == "steady")
        await asyncio.sleep(2)
        assert bench.map.current.setting["jet_um"] == 50
        assert bench.map.watermark.lag_s < 1 and bench.map.final_end(bench.map.current) > 0

    bench.run(story)


@pytest.mark.parametrize("meanwhile", [0, 40])
def test_a_restarted_counter_that_lists_all_its_series_again_gives_none_a_second_run(meanwhile):
    bench = Bench()

    async def rows(count):
        for _ in range(count):
            bench.instrument.restart()
            await asyncio.sleep(0.1)

    async def story():
        armings = bench.instrument.armings
        await rows(100)
        await bench.until(lambda: armings[-1].run)
        bench.world.kill("instrument")
        for arming in armings:
            arming.run = None
        await rows(meanwhile)
        bench.world.start("instrument")
        await asyncio.sleep(5)
        assert bench.map.current.run == armings[-1].run == len(armings)
        for run, arming in enumerate(armings, 1):
            assert arming.run in (None, run)
            arming.run = run

    bench.run(story)


def test_many_series_in_an_outage_of_the_store_keep_their_setting():
    bench = Bench(agents=1)

    async def story():
        bench.world.kill("store0")
        for _ in range(50):
            bench.instrument.restart()
            await asyncio.sleep(0.3)
        bench.world.start("store0")
        await bench.until(lambda: bench.map.locate(51, 1000))
        assert {bench.map.locate(run, 1000).kind for run in range(2, 52)} == {"steady"}
        await asyncio.sleep(1)
        assert [it.run for it in bench.instrument.armings] == list(range(1, 52))

    bench.run(story)
