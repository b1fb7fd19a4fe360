"""A counter that is silent, or leaves its series out, proves nothing about frames."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.control.bench import Bench
from tests.control.test_leaps import start_lane


async def change_agent(bench):
    bench.world.kill(await bench.active_agent())
    await asyncio.sleep(3)


@pytest.mark.parametrize("meanwhile", ["nothing", "new agent", "new series"])
def test_frames_that_were_taken_while_their_series_was_unlisted_get_no_later_setting(meanwhile):
    bench = Bench()

    async def story():
        await asyncio.sleep(1)
        series, bench.instrument.series = bench.instrument.series, list
        if meanwhile == "new series":
            bench.instrument.restart()
        await asyncio.sleep(2)
        await bench.change(set={"jet_um": 5.0})
        if meanwhile == "new agent":
            start_lane(bench)  # A successor believes so large a step only by saved frames.
            await change_agent(bench)
        bench.instrument.series = series
        await asyncio.sleep(6)
        assert (bench.map.current.kind, bench.map.current.setting["jet_um"]) == ("steady", 5.0)
        assert bench.map.watermark.frame > bench.map.current.first_frame

    bench.run(story)


def test_a_new_agent_keeps_the_word_of_a_silent_gateway_that_it_holds_frames():
    bench = Bench()
    bench.instrument.extra = lambda series: replace(series, unsaved_from=7)

    async def story():
        await asyncio.sleep(1)
        bench.world.pause("instrument")
        await asyncio.sleep(1)
        beat = bench.map.watermark.beat
        await change_agent(bench)
        assert bench.map.watermark.beat > beat
        assert bench.map.watermark.unsaved_from == (1, 7)

    bench.run(story)
