"""A counter that rises while no frame of its series has been saved, as when no lane is connected."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.control.bench import RATE_HZ, Bench
from tests.control.test_lost_hutch import alarms_of


def test_knobs_move_and_the_waiting_frames_keep_their_epoch_once_one_is_saved():
    bench = Bench(agents=1, lane=False)

    async def story():
        await asyncio.sleep(5)
        assert (bench.map.current.number, bench.map.watermark.frame) == (0, 0)
        assert "Check the lanes" in str(await alarms_of(bench, "agent0"))
        moved = await bench.change(set={"jet_um": 5.0})
        await asyncio.sleep(10)
        assert bench.map.final_end(moved) == moved.first_frame
        bench.start_lane()
        await bench.until(lambda: bench.map.final_end(moved) > moved.first_frame + 10 * RATE_HZ, within_s=0.3)
        assert bench.map.current.number == moved.number == 2
        assert await alarms_of(bench, "agent0") == ()

    bench.run(story)


def test_an_idle_detector_raises_no_alarm_and_keeps_nobody_from_moving():
    bench = Bench(agents=1, lane=False)
    bench.instrument.extra = lambda series: replace(series, captured=0)

    async def story():
        await asyncio.sleep(5)
        assert await alarms_of(bench, "agent0") == ()
        assert (await bench.change(set={"jet_um": 5.0})).setting["jet_um"] == 5.0

    bench.run(story)


def test_a_series_that_ends_with_nothing_saved_has_all_its_frames_in_its_epoch():
    bench = Bench(lane=False)

    async def story():
        await asyncio.sleep(5)
        bench.instrument.end()
        await asyncio.sleep(0.2)
        [epoch] = bench.map.epochs
        assert (epoch.kind, epoch.end_frame) == ("steady", bench.instrument.series()[0].captured)

    bench.run(story)


def test_the_time_of_the_series_before_is_no_wait_for_a_saved_frame():
    bench = Bench(agents=1)

    async def story():
        await asyncio.sleep(65)
        bench.instrument.restart()
        await asyncio.sleep(2)
        assert "leap" not in [it.cause for it in bench.map.epochs]

    bench.run(story)


async def replace_the_agent(bench):
    bench.world.kill("agent0")
    bench.world.start("agent0")
    await asyncio.sleep(10)


@pytest.mark.parametrize(("rests", "new_agent"), [(False, False), (True, False), (True, True)])
def test_frames_of_a_series_that_never_ends_raise_an_alarm_and_get_a_transition_after_a_minute(
    rests, new_agent
):
    bench = Bench(agents=1, edges=2, lane=False)

    async def story():
        await asyncio.sleep(4)
        captured = bench.instrument.series()[0].captured
        if rests:
            bench.instrument.extra = lambda series: replace(series, captured=captured)
            await asyncio.sleep(0.5)
        if new_agent:
            await replace_the_agent(bench)
        assert "Check the lanes" in str(await alarms_of(bench, "agent0"))
        await bench.until(lambda: bench.map.watermark.frame >= captured, within_s=60)
        await bench.settled(1)
        assert [epoch.kind for epoch in bench.map.epochs] == ["steady", "transition", "steady"]
        assert bench.map.epochs[1].first_frame == 0

    bench.run(story)


def test_a_new_agent_goes_on_counting_although_the_last_saved_frame_is_old():
    bench = Bench(agents=1, edges=2)

    async def story():
        await asyncio.sleep(1)
        bench.world.kill("lane")
        await asyncio.sleep(55)
        assert bench.map.current.number == 0
        assert "Check the lanes" in str(await alarms_of(bench, "agent0"))
        await bench.until(lambda: bench.map.watermark.frame > 60 * RATE_HZ, within_s=6)
        await replace_the_agent(bench)
        assert "Check the lanes" in str(await alarms_of(bench, "agent0"))
        await bench.until(lambda: bench.map.watermark.frame > 120 * RATE_HZ, within_s=60)

    bench.run(story)


def test_frames_that_a_gateway_holds_keep_their_epoch_for_over_a_minute():
    bench = Bench(agents=1, edges=2, lane=False)
    bench.instrument.extra = lambda series: replace(series, unsaved_from=0)

    async def story():
        await asyncio.sleep(65)
        bench.start_lane()
        await bench.until(lambda: bench.map.watermark.frame > 65 * RATE_HZ, within_s=1)
        assert bench.map.current.number == 0

    bench.run(story)


@pytest.mark.parametrize("period_s", [1, 5])
def test_pulse_trains_keep_their_epoch_until_one_is_saved(period_s):
    bench, train = Bench(lane=False), period_s * RATE_HZ

    async def story():
        bench.instrument.extra = lambda it: replace(it, captured=it.captured + -it.captured % train)
        await asyncio.sleep(12)
        bench.start_lane()
        await asyncio.sleep(0.5)
        assert (bench.map.current.number, bench.map.watermark.frame >= 12 * RATE_HZ) == (0, True)

    bench.run(story)


@pytest.mark.parametrize("saved_for_s", [0, 0.3])
@pytest.mark.parametrize("paused", ["agent0", "instrument"])
def test_a_stall_before_a_faster_rate_is_known_keeps_nobody_from_moving(paused, saved_for_s):
    """After the stall, the counter has risen by far more than the declared rate allows."""
    bench = Bench(agents=1)
    bench.check = lambda: None  # The truth knows only the declared rate.
    bench.instrument.extra = lambda series: replace(series, captured=4 * series.captured)

    async def story():
        await asyncio.sleep(saved_for_s)
        bench.world.kill("lane")
        bench.world.pause(paused)
        await asyncio.sleep(1)
        bench.world.resume(paused)
        await asyncio.sleep(10)
        assert (await bench.change(set={"jet_um": 5.0})).setting["jet_um"] == 5.0

    bench.run(story)
