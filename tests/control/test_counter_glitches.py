"""A counter that reads too high for a while, or that forgets its series."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.counter.leaps import Leaps
from beamloop.storage.client import LogClient
from tests.control.bench import RATE_HZ, Bench
from tests.control.test_leaps import Leaping, start_lane
from tests.ledger.hutch import frame_records


async def lose_the_lane(bench):
    """After it has saved enough frames to show their pace."""
    await asyncio.sleep(1)
    bench.world.kill("lane")


@pytest.mark.parametrize(
    ("size", "for_s"),
    [
        (30 * RATE_HZ, 0.1),
        (30 * RATE_HZ, 0.5),
        (10**9, 0.5),
        (int(1.5 * RATE_HZ), 0.1),
    ],
)
@pytest.mark.parametrize("lane", [True, False])
def test_the_watermark_does_not_follow_a_glitch(size, for_s, lane):
    bench = Leaping(lane=lane)

    async def story():
        bench.offset = size
        await asyncio.sleep(for_s)
        bench.offset = 0
        await asyncio.sleep(0.5)
        moved = await bench.change(set={"jet_um": 5.0})
        assert moved.first_frame <= bench.instrument.series()[0].captured

    bench.run(story)


@pytest.mark.parametrize("lane", [True, False])
@pytest.mark.parametrize("size", [int(1.5 * RATE_HZ), 30 * RATE_HZ, 10**9])
def test_a_move_just_after_a_long_glitch_puts_no_frame_under_a_wrong_setting(size, lane):
    bench = Leaping(lane=lane)
    bench.check = lambda: Bench.check(bench)

    async def story():
        await lose_the_lane(bench)
        bench.offset = size
        await asyncio.sleep(2)
        bench.offset = 0
        await asyncio.sleep(0.3)
        await bench.change(set={"jet_um": 5.0})
        bench.start_lane()
        await asyncio.sleep(3)

    bench.run(story)


@pytest.mark.parametrize("size", [int(1.5 * RATE_HZ), 4 * RATE_HZ])
def test_nothing_is_moved_while_the_counter_is_below_the_watermark(size):
    bench = Leaping()
    bench.check = lambda: None  # The truth knows nothing of the glitch.

    async def story():
        await asyncio.sleep(5)
        bench.offset = -size
        await asyncio.sleep(0.3)
        reply = await bench.send(set={"jet_um": 5.0})
        assert reply.status == "rejected"
        assert "fallen back" in reply.reason
        assert "fallen back" in " ".join(bench.map.current.warnings)
        bench.offset = 0
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.run == 2 and bench.map.current.kind == "steady")
        assert (await bench.change(set={"jet_um": 5.0})).setting["jet_um"] == 5.0

    bench.run(story)


@pytest.mark.parametrize("saving", [True, False])
@pytest.mark.parametrize("size", [30 * RATE_HZ, 10**9])
def test_frames_after_a_long_glitch_count_under_the_setting_that_they_were_taken_at(size, saving):
    bench = Leaping()
    bench.check = lambda: None

    async def story():
        if saving:
            start_lane(bench)
        else:
            await lose_the_lane(bench)
        bench.offset = size
        await asyncio.sleep(2)
        bench.offset = 0
        await asyncio.sleep(0.5)
        bench.instrument.turn("jet_um", 5.0)
        await asyncio.sleep(3)
        frame = bench.instrument.series()[0].captured - RATE_HZ
        epoch = [it for it in bench.map.epochs if it.first_frame <= frame][-1]
        assert (epoch.kind, epoch.setting["jet_um"]) == ("steady", 5.0) or (epoch.leap and not saving)
        await asyncio.sleep(35)  # By then real frames have taken all numbers of the smaller glitch.
        if saving or size < 10**9:
            Bench.check(bench)

    bench.run(story)


def test_the_numbers_of_a_step_that_no_frame_bears_out_lie_in_no_steady_epoch():
    bench = Leaping()

    async def story():
        await lose_the_lane(bench)
        steady, bench.offset = bench.map.current, 30 * RATE_HZ
        await asyncio.sleep(2)
        bench.offset = 0
        await asyncio.sleep(0.5)
        assert bench.map.final_end(steady) < bench.instrument.series()[0].captured
        assert max(bench.sizes(leap=True)) >= 30 * RATE_HZ

    bench.run(story)


def test_a_move_during_a_long_glitch_gets_its_frames_though_an_edge_node_is_paused():
    bench = Leaping()
    bench.check = lambda: Bench.check(bench)

    async def story():
        start_lane(bench)
        bench.world.pause("edge0")
        await asyncio.sleep(3)
        bench.offset = 30 * RATE_HZ
        await asyncio.sleep(5)
        assert bench.map.watermark.lag_s > 4.5
        assert (await bench.send(set={"jet_um": 5.0})).status == "accepted"
        await asyncio.sleep(5)
        bench.offset = 0
        await asyncio.sleep(1)
        current = bench.map.current
        assert (current.kind, current.setting["jet_um"]) == ("steady", 5.0)
        assert current.first_frame < bench.map.watermark.frame <= bench.instrument.series()[0].captured

    bench.run(story)


@pytest.mark.parametrize("size", [30 * RATE_HZ, 10**9])
def test_a_step_that_the_frames_make_too_is_followed_at_once(size):
    bench = Leaping()
    bench.check = lambda: None

    async def story():
        start_lane(bench, lambda: bench.offset)
        await asyncio.sleep(1)
        bench.offset = size
        await bench.until(lambda: bench.map.watermark.frame > size, within_s=0.8)
        assert any(bench.sizes(leap=True)) == (size == 10**9)

    bench.run(story)


@pytest.mark.parametrize("takeover", [False, True])
def test_after_an_unproven_step_knobs_move_but_no_steady_epoch_grows_until_a_frame_is_saved(takeover):
    bench = Leaping()

    async def story():
        await lose_the_lane(bench)
        bench.offset = 30 * RATE_HZ
        await asyncio.sleep(2)
        if takeover:
            bench.world.kill(await bench.active_agent())
        await asyncio.sleep(10)
        moved = await bench.change(set={"jet_um": 5.0})
        await asyncio.sleep(3)
        assert moved.first_frame > 42 * RATE_HZ
        assert (
            sum(bench.map.final_end(it) - it.first_frame for it in bench.map.epochs if it.kind == "steady")
            < 1.2 * RATE_HZ
        )
        start_lane(bench, lambda: bench.offset)
        await bench.until(lambda: bench.map.final_end(moved) > moved.first_frame + 3 * RATE_HZ, within_s=0.5)

    bench.run(story)


def test_a_lost_last_burst_is_captured_and_keeps_nobody_from_moving():
    bench = Leaping()

    async def story():
        await lose_the_lane(bench)
        last = bench.instrument.series()[0].captured + 5 * RATE_HZ
        bench.instrument.extra = lambda series: replace(series, captured=last)
        await asyncio.sleep(4)
        assert bench.map.watermark.frame == last
        assert (await bench.change(set={"jet_um": 5.0})).first_frame == last

    bench.run(story)


@pytest.mark.parametrize("period_s", [0.5, 1, 5])
def test_saved_frames_confirm_a_pulse_train_at_once(period_s):
    bench, train = Leaping(), int(period_s * RATE_HZ)

    def ahead():
        """Each train is taken at the start of its period."""
        return -bench.instrument.series()[0].captured % train

    async def story():
        steady = bench.map.current
        bench.instrument.extra = lambda series: replace(series, captured=series.captured + ahead())
        start_lane(bench, ahead)
        for _ in range(40):
            captured = bench.instrument.series()[0].captured + ahead()
            await asyncio.sleep(0.2)
            assert bench.map.watermark.frame >= captured
        assert bench.map.current.number == steady.number

    bench.run(story)


@pytest.mark.parametrize("rate_hz", [120, 1000, 100_000])
def test_a_glitch_of_a_second_is_doubted_at_any_rate(rate_hz):
    assert Leaps(0.0).judge(5000, 5000 + rate_hz, 0.025, rate_hz, 0.0) == "doubted"


def test_a_counter_that_has_forgotten_its_series_vouches_for_the_age_of_none_of_its_frames():
    bench = Bench()

    async def story():
        bench.instrument.series = list
        await asyncio.sleep(3)
        assert bench.map.watermark.lag_s > 2.9

    bench.run(story)


def test_a_counter_that_has_said_that_it_is_behind_may_catch_up():
    """So says one whose PV does not answer."""
    bench = Bench()

    async def story():
        captured = bench.instrument.series()[0].captured
        bench.instrument.extra = lambda series: replace(series, captured=captured, behind_s=3600.0)
        await asyncio.sleep(5)
        bench.instrument.extra = lambda series: series
        await asyncio.sleep(0.2)
        assert bench.map.watermark.frame > captured + 5 * RATE_HZ
        assert bench.map.current.number == 0

    bench.run(story)


def test_a_burst_at_the_very_start_of_a_series_lies_in_a_steady_epoch():
    bench = Bench(lane=False)
    bench.check = lambda: None  # The truth knows no bursts.

    async def story():
        await asyncio.sleep(1)
        bench.instrument.extra = lambda it: replace(it, captured=5 * RATE_HZ) if it.id == "1" else it
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.run == 2)
        await asyncio.sleep(0.1)
        log = LogClient(bench.world.host("lane"), bench.cluster.nodes("edge"))
        await log.save(frame_records(np.array([5 * RATE_HZ - 1]), run=2, hit=False))
        await asyncio.sleep(1)
        epochs = [(it.kind, bench.map.final_end(it)) for it in bench.map.epochs if it.run == 2]
        assert epochs == [("steady", 5 * RATE_HZ)]

    bench.run(story)


@pytest.mark.parametrize("period_s", [1, 2])
def test_pulse_trains_stay_in_their_epoch_while_no_frame_is_saved(period_s):
    bench, train = Leaping(), period_s * RATE_HZ

    async def story():
        await lose_the_lane(bench)
        steady = bench.map.current
        bench.instrument.extra = lambda it: replace(it, captured=it.captured + -it.captured % train)
        await asyncio.sleep(10)
        bench.start_lane()
        await asyncio.sleep(0.5)
        assert bench.map.current.number == steady.number
        assert bench.map.watermark.frame >= 11 * RATE_HZ

    bench.run(story)


@pytest.mark.parametrize("period_s", [0.1, 0.5, 1])
def test_time_vouches_for_large_pulse_trains_that_come_a_little_faster_than_the_rate_in_force(period_s):
    leaps, believed, believed_at = Leaps(0.0), 0, 0.0
    for now in np.arange(0.031, 60, 0.031):
        reading = round(102_000 * period_s * (now // period_s + 1))
        if (step := leaps.judge(believed, reading, now - believed_at, 100_000, now)) != "doubted":
            assert step == "frames"
            believed, believed_at = reading, now
        assert now - believed_at <= period_s + 0.3


def test_a_glitch_that_comes_together_with_a_burst_is_doubted():
    leaps, burst, glitch = Leaps(0.0), 5 * RATE_HZ, 3 * RATE_HZ
    leaps.judge(0, burst + glitch, 0.03, RATE_HZ, 0.0)
    leaps.note_saved(burst - 1, 0.05)
    assert leaps.judge(0, burst + glitch, 0.1, RATE_HZ, 0.07) == "doubted"


@pytest.mark.parametrize("glitch_s", [0.2, 2])
def test_frames_after_a_glitch_within_a_burst_count_under_the_setting_that_they_were_taken_at(glitch_s):
    bench, burst = Leaping(), 20 * RATE_HZ

    async def story():
        start_lane(bench, lambda: min(bench.offset, burst))
        await asyncio.sleep(1)
        steady, bench.offset = bench.map.current, burst + 10 * RATE_HZ
        await asyncio.sleep(glitch_s)
        bench.offset = burst
        await asyncio.sleep(0.5)
        turned_at = bench.instrument.series()[0].captured + bench.offset
        bench.instrument.turn("jet_um", 5.0)
        await asyncio.sleep(3)
        assert bench.map.locate(1, turned_at - RATE_HZ).number == steady.number
        assert bench.map.locate(1, turned_at).kind == "transition"
        assert bench.map.locate(1, turned_at + 2 * RATE_HZ).setting["jet_um"] == 5.0

    bench.run(story)


@pytest.mark.parametrize("lost", [RATE_HZ // 5, 2 * RATE_HZ, 4 * RATE_HZ])
def test_a_burst_with_a_lost_tail_is_captured_and_its_saved_frames_keep_their_epoch(lost):
    bench = Leaping(lane=False)

    async def story():
        steady, last = bench.map.current, bench.instrument.series()[0].captured + 5 * RATE_HZ
        bench.instrument.extra = lambda series: replace(series, captured=last)
        log = LogClient(bench.world.host("lane"), bench.cluster.nodes("edge"))
        await log.save(frame_records(np.array([last - lost - 1]), hit=False))
        await asyncio.sleep(4)
        assert bench.map.watermark.frame == last
        assert bench.map.locate(1, last - lost - 1).number == steady.number
        assert (await bench.change(set={"jet_um": 5.0})).first_frame == last

    bench.run(story)


def test_lanes_that_stay_a_second_behind_after_a_burst_hold_up_neither_results_nor_moves():
    bench = Leaping()

    async def story():
        await asyncio.sleep(2)
        start_lane(bench, lambda: bench.offset - RATE_HZ)
        steady, bench.offset = bench.map.current, 20 * RATE_HZ
        await asyncio.sleep(10)
        assert bench.map.current.number == steady.number
        assert bench.map.watermark.lag_s < 1.3
        sent_at = bench.instrument.series()[0].captured + bench.offset
        assert (await bench.change(set={"jet_um": 5.0})).first_frame > sent_at

    bench.run(story)


@pytest.mark.parametrize("lag_s", [0.0, 0.1])
def test_a_counter_that_creeps_ahead_takes_no_later_frames_into_its_epoch(lag_s):
    """For 2 s it counts three times too fast, by under a block from one reading to the next."""
    bench = Leaping(counter_lag_s=lag_s)

    async def story():
        start_lane(bench)
        await asyncio.sleep(1)
        for _ in range(200):
            bench.offset += RATE_HZ // 50
            await asyncio.sleep(0.01)
        bench.offset = 0
        await asyncio.sleep(0.5)
        turned_at = bench.instrument.series()[0].captured
        bench.instrument.turn("jet_um", 5.0)
        await asyncio.sleep(6)
        assert bench.map.locate(1, turned_at + RATE_HZ // 5).kind == "transition"
        assert bench.map.locate(1, turned_at + RATE_HZ).setting["jet_um"] == 5.0

    bench.run(story)


@pytest.mark.parametrize("steps", [200, 30])
def test_a_counter_that_gains_slowly_puts_no_frame_under_an_earlier_setting(steps):
    bench = Leaping()
    bench.check = lambda: Bench.check(bench)

    async def story():
        start_lane(bench)
        await gain(bench, for_s=0.05 * steps)
        await bench.change(set={"jet_um": 5.0})

    bench.run(story)


def start_timed_lane(bench, offset=lambda: 0):
    """As `start_lane`, with timestamps in true seconds."""

    async def lane(host):
        log = LogClient(host, bench.cluster.nodes("edge"))
        while True:
            await asyncio.sleep(0.05)
            newest = bench.instrument.armings[-1].captured(bench.world.now()) + offset() - 1
            records = frame_records(np.array([newest]), hit=False)
            records.rows["time_s"] = newest / RATE_HZ
            await log.save(records)

    bench.world.kill("lane")
    bench.world.start("lane", lane)


@pytest.mark.parametrize("too_many", [1, 500])
def test_a_counter_that_is_a_little_high_in_a_pause_gives_the_next_frames_no_earlier_setting(too_many):
    bench = Leaping()

    async def story():
        taken = bench.instrument.series()[0].captured + 2 * RATE_HZ
        start_timed_lane(bench, lambda: min(taken - bench.instrument.series()[0].captured, 0))
        bench.instrument.extra = lambda it: replace(it, captured=min(it.captured, taken) + too_many)
        await asyncio.sleep(3)
        await bench.change(set={"jet_um": 5.0})
        assert [bench.map.locate(1, it).kind for it in (taken - 1, taken)] == ["steady", "transition"]

    bench.run(story)


def test_a_step_at_a_change_of_agent_puts_no_frame_under_an_earlier_setting():
    bench = Leaping()
    bench.check = lambda: Bench.check(bench)

    async def story():
        start_timed_lane(bench)
        await asyncio.sleep(1)
        bench.world.kill(await bench.active_agent())
        await asyncio.sleep(0.2)
        bench.offset, beat = int(1.5 * RATE_HZ), bench.map.watermark.beat
        await bench.until(lambda: bench.map.watermark.beat > beat)
        await asyncio.sleep(0.3)
        await bench.change(set={"jet_um": 5.0})

    bench.run(story)


@pytest.mark.parametrize("saves_for_s", [2, 0])
def test_a_counter_that_gains_while_nothing_is_saved_puts_no_frame_under_an_earlier_setting(saves_for_s):
    bench = Leaping()
    bench.check = lambda: Bench.check(bench)

    async def story():
        start_timed_lane(bench)
        await asyncio.sleep(saves_for_s)
        bench.world.kill("lane")
        await gain(bench, for_s=10)
        bench.instrument.turn("jet_um", 5.0)
        await asyncio.sleep(1)
        assert len(bench.map.epochs) < 5

    bench.run(story)


@pytest.mark.parametrize("fault", ["lane", "agent"])
def test_a_sound_counter_keeps_its_epoch_through_a_pause(fault):
    bench = Bench(agents=1)

    async def story():
        start_timed_lane(bench)
        await asyncio.sleep(2)
        steady, name = bench.map.current, fault.replace("agent", "agent0")
        bench.world.pause(name)
        await asyncio.sleep(20 if fault == "lane" else 1.5)
        assert bench.map.watermark.frame < 2.1 * RATE_HZ
        bench.world.resume(name)
        await asyncio.sleep(3)
        assert bench.map.current.number == steady.number
        assert bench.map.watermark.frame > bench.instrument.series()[0].captured - 0.2 * RATE_HZ

    bench.run(story)


def test_a_sound_counter_with_a_generous_lag_keeps_its_epoch_while_nothing_is_saved():
    bench = Bench(counter_lag_s=2.0)

    async def story():
        start_timed_lane(bench)
        await asyncio.sleep(4)
        before = bench.map.current.number
        bench.world.kill("lane")
        await asyncio.sleep(8)
        assert bench.map.current.number == before

    bench.run(story)


@pytest.mark.parametrize("every_s", [4, 0.5])
def test_stray_frames_ahead_of_a_sound_counter_show_no_lag(every_s):
    bench = Bench()

    async def story():
        start_timed_lane(bench)
        log = LogClient(bench.world.host("stray"), bench.cluster.nodes("edge"))
        for _ in range(int(32 / every_s)):
            await asyncio.sleep(every_s)
            await log.save(frame_records(np.array([bench.map.watermark.captured + 5 * RATE_HZ]), hit=False))
        assert "counter_lag_s" not in " ".join(bench.map.current.warnings)

    bench.run(story)


def test_a_stray_frame_does_not_confirm_a_counter_that_gains():
    bench = Leaping()
    bench.check = lambda: Bench.check(bench)

    async def story():
        start_timed_lane(bench)
        await asyncio.sleep(5)
        log = LogClient(bench.world.host("stray"), bench.cluster.nodes("edge"))
        await log.save(frame_records(np.array([bench.map.watermark.captured + 5 * RATE_HZ]), hit=False))
        await gain(bench, for_s=2)
        await bench.change(set={"jet_um": 5.0})

    bench.run(story)


async def gain(bench, for_s):
    for _ in range(round(for_s / 0.05)):
        bench.offset += round(0.08 * 0.05 * RATE_HZ)
        await asyncio.sleep(0.05)


def test_a_gain_in_a_new_series_of_which_nothing_is_saved_puts_no_frame_under_an_earlier_setting():
    bench = Leaping()
    bench.check = lambda: Bench.check(bench)

    async def story():
        start_timed_lane(bench)
        await asyncio.sleep(3)
        bench.world.kill("lane")
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.run == 2)
        await gain(bench, for_s=3)
        await bench.change(set={"jet_um": 5.0})

    bench.run(story)


def test_nor_does_a_first_reading_that_is_too_high():
    bench = Leaping()
    bench.check = lambda: Bench.check(bench)

    async def story():
        start_timed_lane(bench)
        await asyncio.sleep(3)
        bench.world.kill("lane")
        bench.instrument.extra = lambda it: replace(it, captured=it.captured + RATE_HZ // 5 * (it.id == "1"))
        bench.instrument.restart()
        await asyncio.sleep(1)
        await bench.change(set={"jet_um": 5.0})

    bench.run(story)


@pytest.mark.parametrize("lag_s", [0.2, 2])
def test_saved_frames_show_a_counters_undeclared_lag(lag_s):
    bench = Bench()
    bench.instrument.extra = lambda it: replace(it, captured=max(it.captured - int(lag_s * RATE_HZ), 0))

    async def story():
        start_timed_lane(bench)
        await asyncio.sleep(10)
        await bench.change(set={"jet_um": 5.0})
        await asyncio.sleep(1)
        assert "counter_lag_s" in " ".join(bench.map.current.warnings)

    bench.run(story)


def test_a_knob_can_be_moved_after_a_long_glitch():
    bench = Leaping(lane=False)
    bench.check = lambda: None

    async def story():
        bench.offset = 10**9
        await asyncio.sleep(2)
        bench.offset = 0
        await asyncio.sleep(3)
        assert (await bench.send(set={"jet_um": 5.0})).status == "accepted"

    bench.run(story)


def test_moves_after_a_long_glitch_put_no_frame_under_a_wrong_setting():
    bench = Leaping()
    bench.check = lambda: Bench.check(bench)

    async def story():
        await lose_the_lane(bench)
        bench.offset = 30 * RATE_HZ
        await asyncio.sleep(2)
        bench.offset = 0
        await asyncio.sleep(3)
        await bench.change(set={"jet_um": 5.0})
        bench.world.kill(await bench.active_agent())
        await asyncio.sleep(3)
        await bench.change(set={"jet_um": 6.0})
        bench.offset = -bench.instrument.series()[0].captured  # Back into the first steady epoch.
        await asyncio.sleep(0.3)
        assert "fallen back" in (await bench.send(set={"jet_um": 7.0})).reason
        bench.offset = 0
        start_timed_lane(bench)
        await asyncio.sleep(30)
        assert (bench.map.current.kind, bench.map.current.setting["jet_um"]) == ("steady", 6.0)

    bench.run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The watermark has followed an unproven step.")
def test_frames_after_a_long_glitch_count_under_a_setting():
    bench = Leaping(lane=False)

    async def story():
        bench.offset = 10**9
        await asyncio.sleep(2)
        bench.offset = 0
        start_timed_lane(bench)
        await asyncio.sleep(5)
        assert bench.map.locate(1, bench.instrument.series()[0].captured - RATE_HZ).kind == "steady"

    bench.run(story)


def test_a_counter_with_an_undeclared_lag_puts_no_frame_under_a_later_setting():
    bench = Bench(counter_lag_s=InstrumentConfig("counter:1").counter_lag_s)
    bench.instrument.config = replace(bench.instrument.config, counter_lag_s=0.0)
    bench.instrument.extra = lambda it: replace(it, captured=max(it.captured - RATE_HZ // 5, 0))

    async def story():
        moved = await bench.change(set={"jet_um": 5.0})
        await asyncio.sleep(1)
        assert bench.map.final_end(moved) > moved.first_frame

    bench.run(story)
