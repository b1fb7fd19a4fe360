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
