"""A counter that reads too high for a while, or that forgets its series."""

import asyncio

import pytest

from tests.control.bench import RATE_HZ, Bench
from tests.control.test_leaps import Leaping


@pytest.mark.parametrize(("size", "for_s"), [(30 * RATE_HZ, 0.1), (30 * RATE_HZ, 0.5), (10**9, 0.5)])
def test_the_watermark_does_not_follow_a_glitch(size, for_s):
    bench = Leaping()

    async def story():
        bench.offset = size
        await asyncio.sleep(for_s)
        bench.offset = 0
        await asyncio.sleep(0.5)
        moved = await bench.change(set={"jet_um": 5.0})
        assert moved.first_frame <= bench.instrument.series()[0].captured

    bench.run(story)


@pytest.mark.parametrize(("size", "for_s"), [(int(1.5 * RATE_HZ), 0.1), (30 * RATE_HZ, 2), (10**9, 2)])
def test_nothing_is_moved_while_the_counter_is_below_the_watermark(size, for_s):
    bench = Leaping()
    bench.check = lambda: None  # The truth knows nothing of the glitch.

    async def story():
        bench.offset = size
        await asyncio.sleep(for_s)
        bench.offset = 0
        await asyncio.sleep(0.3)
        reply = await bench.send(set={"jet_um": 5.0})
        assert reply.status == "rejected"
        assert "fallen back" in reply.reason
        assert "fallen back" in " ".join(bench.map.current.warnings)
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.run == 2 and bench.map.current.kind == "steady")
        assert (await bench.change(set={"jet_um": 5.0})).setting["jet_um"] == 5.0

    bench.run(story)


@pytest.mark.xfail(strict=True, reason="The numbers that a long glitch has passed have their epoch already.")
@pytest.mark.parametrize("size", [30 * RATE_HZ, 10**9])
def test_frames_after_a_long_glitch_count_under_the_setting_that_they_were_taken_at(size):
    bench = Leaping()
    bench.check = lambda: None

    async def story():
        bench.offset = size
        await asyncio.sleep(2)
        bench.offset = 0
        await asyncio.sleep(0.5)
        bench.instrument.turn("jet_um", 5.0)
        await asyncio.sleep(3)
        frame = bench.instrument.series()[0].captured - RATE_HZ
        epoch = [it for it in bench.map.epochs if it.first_frame <= frame][-1]
        assert (epoch.kind, epoch.setting["jet_um"]) == ("steady", 5.0)

    bench.run(story)


def test_a_counter_that_has_forgotten_its_series_vouches_for_the_age_of_none_of_its_frames():
    bench = Bench()

    async def story():
        bench.instrument.series = list
        await asyncio.sleep(3)
        assert bench.map.watermark.lag_s > 2.9

    bench.run(story)
