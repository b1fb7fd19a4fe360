"""Each frame gets the epoch in force when it was captured. `Bench.run` checks every steady frame against the truth."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.instrument import KnobConfig
from tests.control.bench import RECORDED_AND_LIVE, START, Bench

LAGS = [{}, {"readback_lag_s": 0.2, "counter_lag_s": 0.1}]


def most_settled_ms(bench):
    """In any one transition."""
    instrument, settled_ms = bench.instrument, []
    for epoch in bench.map.epochs:
        if epoch.kind == "transition":
            times = np.arange(*bench.times(epoch), 0.001)
            busy = [(it.began <= times) & (times < instrument.effective_at(it)) for it in instrument.motions]
            settled_ms.append((~np.any(busy, axis=0)).sum())
    return max(settled_ms)


@RECORDED_AND_LIVE
def test_a_detector_that_waits_for_its_run_starts_in_a_steady_epoch(recorded, unsaved_s):
    bench = Bench(recorded=recorded)

    async def story():
        await asyncio.sleep(1)
        [epoch] = bench.map.epochs
        assert (epoch.number, epoch.run, epoch.first_frame, epoch.setting) == (0, 1, 0, START)
        assert bench.world.now() - bench.times(epoch)[1] < 0.04 + unsaved_s

    bench.run(story)


def test_frames_from_before_the_agent_started_go_to_a_transition():
    bench = Bench()
    bench.instrument.armings[0].began = -5.0

    async def story():
        assert [epoch.kind for epoch in bench.map.epochs] == ["transition", "steady"]
        assert bench.map.current.first_frame > 50_000

    bench.run(story)


@pytest.mark.parametrize("lags", LAGS)
@pytest.mark.parametrize("by_hand", [False, True])
@pytest.mark.parametrize(("knob", "value"), [("jet_um", 5.0), ("dilution", 8.0), ("sample", "thaumatin")])
@RECORDED_AND_LIVE
def test_a_transition_takes_few_settled_frames_beyond_the_declared_lags(
    lags, by_hand, knob, value, recorded, unsaved_s
):
    bench = Bench(recorded=recorded, **lags)

    async def story():
        await asyncio.sleep(1)
        if by_hand:
            bench.instrument.turn(knob, value)
            epoch = await bench.settled(0)
        else:
            epoch = await bench.change(set={knob: value})
        assert (epoch.number, epoch.setting) == (2, START | {knob: value})
        assert ["by hand" in warning for warning in epoch.warnings] == [True] * by_hand
        first, last = bench.times(bench.map.epochs[1])
        [motion] = bench.instrument.motions
        given_away_s = motion.began - first + last - bench.instrument.effective_at(motion)
        assert given_away_s < 0.05 + unsaved_s + 2 * sum(lags.values())
        await asyncio.sleep(1)

    bench.run(story)


@RECORDED_AND_LIVE
def test_the_new_epoch_has_its_first_watermark_within_50_ms_of_settling(recorded, unsaved_s):
    bench = Bench(recorded=recorded)

    async def story():
        epoch = await bench.change(set={"jet_um": 5.0})
        await bench.until(lambda: bench.map.final_end(epoch) > epoch.first_frame)
        assert bench.world.now() - bench.instrument.motions[0].ended < 0.05 + unsaved_s

    bench.run(story)


def test_a_stalled_motor_opens_an_epoch_at_the_real_position():
    bench = Bench()
    bench.instrument.stalls_at = 3.0

    async def story():
        epoch = await bench.change(id="far", set={"jet_um": 50.0})
        assert epoch.setting["jet_um"] == 3.0
        assert epoch.warnings == ("readback: jet_um stopped at 3, not at 50.",)
        assert (await bench.decision("far")).state == "failed"
        assert bench.times(epoch)[0] - bench.instrument.motions[0].ended < 0.02

    bench.run(story)


def test_a_move_that_is_stopped_short_of_its_target_is_warned_of_and_the_stop_settles():
    bench = Bench()

    async def story():
        await bench.send(set={"jet_um": 50.0})
        await asyncio.sleep(0.1)
        [warning] = (await bench.change(id="halt", stop=True)).warnings
        assert warning.startswith("readback: jet_um stopped at") and warning.endswith("not at 50.")
        assert (await bench.decision("halt")).state == "settled"

    bench.run(story)


def test_a_move_that_never_ends_is_stopped():
    bench = Bench(move_timeout_s=2.0)
    bench.instrument.move_s = 1000.0

    async def story():
        epoch = await bench.change(id="slow", set={"jet_um": 100.0})
        assert epoch.setting["jet_um"] == pytest.approx(0.2, abs=0.01)
        assert bench.instrument.actuations == [("slow", {"jet_um": 100.0}), ("slow", {})]
        assert "more than 2 s" in (await bench.decision("slow")).failure

    bench.run(story)


def test_a_motor_that_reports_done_on_the_way_opens_one_epoch():
    bench = Bench()
    bench.instrument.stalls_at = 2.0

    async def story():
        await bench.send(set={"jet_um": 5.0})
        await asyncio.sleep(0.45)
        bench.instrument.turn("jet_um", 5.0)
        epoch = await bench.settled(0)
        assert (epoch.number, epoch.setting["jet_um"], epoch.warnings) == (2, 5.0, ())

    bench.run(story)


@pytest.mark.parametrize("commanded", [{}, {"jet_um": 90.0}, {"dilution": 8.0}])
@pytest.mark.parametrize("rest_s", [0.03, 0.07, 0.12, 0.23])
@RECORDED_AND_LIVE
def test_a_person_who_stops_and_starts_gives_no_transition_150_ms_of_settled_frames(
    commanded, rest_s, recorded, unsaved_s
):
    bench = Bench(recorded=recorded)
    instrument = bench.instrument

    async def story():
        await asyncio.sleep(1)
        instrument.move_s = 0.1
        if commanded:
            await bench.send(set=commanded)
            await asyncio.sleep(0.05)
        for position in range(1, 9):
            instrument.turn("jet_um", 10.0 * position)
            await asyncio.sleep(0.1 + rest_s)
        await asyncio.sleep(1)
        assert most_settled_ms(bench) <= 150 + 1000 * unsaved_s

    bench.run(story)


def test_a_turn_just_after_a_move_has_arrived_is_not_taken_for_its_retry():
    bench = Bench(counter_lag_s=0.1)
    instrument = bench.instrument

    async def story():
        await bench.send(set={"jet_um": 5.0})
        for wait_s, position in ((0.35, 7.0), (0.53, 9.0)):
            await asyncio.sleep(wait_s)
            instrument.turn("jet_um", position)
        await asyncio.sleep(1)
        assert [epoch.setting["jet_um"] for epoch in bench.map.epochs if epoch.kind == "steady"] == [0, 7, 9]

    bench.run(story)


def test_a_lag_that_the_instrument_announced_outlasts_the_next_motion():
    bench = Bench()
    instrument, read = bench.instrument, bench.instrument.read
    instrument.read = lambda: replace(read(), lag_s=3.0 * (len(instrument.motions) == 1))

    async def story():
        await bench.send(set={"sample": "thaumatin"})
        await asyncio.sleep(0.5)
        instrument.turn("jet_um", 5.0)
        assert bench.times(await bench.settled(0))[0] >= instrument.motions[0].ended + 3.0

    bench.run(story)


def test_a_knob_that_left_and_came_back_while_no_agent_looked_is_noticed():
    bench = Bench(agents=1)

    async def story():
        await asyncio.sleep(1)
        bench.world.kill("agent0")
        for value in (9.0, 0.0):
            bench.instrument.turn("jet_um", value)
            await asyncio.sleep(0.5)
        bench.world.start("agent0")
        assert (await bench.settled(0)).setting == START

    bench.run(story)


@pytest.mark.parametrize("lags", LAGS)
@pytest.mark.parametrize("moving", [False, True])
def test_a_detector_restart_mints_a_run_and_keeps_every_frame(lags, moving):
    bench = Bench(**lags)
    bench.instrument.extra = lambda series: replace(series, ended=False)

    async def story():
        await asyncio.sleep(1)
        if moving:
            await bench.send(set={"jet_um": 5.0})
        bench.instrument.restart(gap_s=0.1)
        await asyncio.sleep(2)
        assert [epoch.kind for epoch in bench.map.epochs if epoch.run == 1] == ["steady", "transition"]
        assert [epoch.kind for epoch in bench.map.epochs if epoch.run == 2] == ["transition"] * moving + [
            "steady"
        ]

    bench.run(story)


@pytest.mark.parametrize("lags", LAGS)
@pytest.mark.parametrize("moving", [False, True])
def test_a_restart_of_a_detector_that_says_that_it_ended_has_a_transition_only_for_a_move(lags, moving):
    bench = Bench(**lags)

    async def story():
        await asyncio.sleep(1)
        if moving:
            await bench.send(set={"jet_um": 5.0})
        bench.instrument.end()
        await asyncio.sleep(lags.get("counter_lag_s", 0))
        bench.instrument.restart(gap_s=0.1)
        await asyncio.sleep(2)
        between = [(1, "transition"), (2, "transition")] * moving
        assert [(it.run, it.kind) for it in bench.map.epochs] == [(1, "steady"), *between, (2, "steady")]

    bench.run(story)


def test_series_that_came_and_went_while_no_agent_looked_each_get_a_run():
    bench = Bench(agents=1)

    async def story():
        bench.world.kill("agent0")
        for _ in range(3):
            await asyncio.sleep(0.5)
            bench.instrument.restart()
        bench.world.start("agent0")
        await asyncio.sleep(1)
        assert [arming.run for arming in bench.instrument.armings] == [1, 2, 3, 4]

    bench.run(story)


def test_a_silent_counter_stops_the_watermark_and_costs_no_epoch():
    bench = Bench()

    async def story():
        await asyncio.sleep(1)
        bench.world.pause("instrument")
        await asyncio.sleep(0.1)
        mark = bench.map.watermark
        await asyncio.sleep(1.2)
        assert bench.map.watermark == mark
        bench.world.resume("instrument")
        await bench.until(lambda: bench.map.watermark.frame > mark.frame + 12_000)
        assert len(bench.map.epochs) == 1

    bench.run(story)


@pytest.mark.parametrize("lags", LAGS)
def test_the_end_of_a_series_closes_its_epoch_and_the_knobs_can_still_be_moved(lags):
    bench = Bench(**lags)

    async def story():
        await asyncio.sleep(1)
        bench.instrument.end()
        await bench.until(lambda: bench.map.current.end_frame is not None)
        [epoch] = bench.map.epochs
        assert epoch.end_frame == bench.instrument.armings[0].captured(bench.world.now())
        await bench.change(set={"jet_um": 5.0})
        bench.instrument.restart(gap_s=0.5)
        await asyncio.sleep(2)
        epoch = bench.map.current
        assert (epoch.kind, epoch.run, epoch.first_frame, epoch.setting["jet_um"]) == ("steady", 2, 0, 5.0)

    bench.run(story)


@pytest.mark.parametrize("moved", [False, True])
def test_frames_that_were_counted_late_reach_no_epoch_that_began_after_their_capture(moved):
    bench = Bench()
    instrument = bench.instrument

    async def story():
        await asyncio.sleep(5)
        counted = stuck = instrument.series()[0].captured
        instrument.extra = lambda series: replace(series, captured=stuck)
        began = bench.world.now()
        await asyncio.sleep(0.5)
        if moved:
            await bench.change(set={"jet_um": 5.0})
        await asyncio.sleep(0.5)
        late_s = bench.world.now() - began

        def draining(series):
            nonlocal counted
            counted = min(series.captured, counted + 400)
            late_below = counted if counted < series.captured else 0
            return replace(series, captured=counted, late_below=late_below, late_s=late_s)

        instrument.extra = draining
        await asyncio.sleep(6)
        assert bench.map.current.kind == "steady"
        assert len(bench.map.epochs) == (5 if moved else 1)

    bench.run(story)


def test_a_detectors_warning_is_added_to_each_epoch_once():
    bench = Bench()
    bench.instrument.extra = lambda series: replace(
        series, warnings=(f"detector: {series.captured} are missing.",)
    )

    async def story():
        await bench.change(set={"jet_um": 5.0})
        await asyncio.sleep(1)
        assert [len(epoch.warnings) for epoch in bench.map.epochs[1:]] == [1, 1]
        assert int(await bench.store.get("agent/sequence")) < 12

    bench.run(story)


@RECORDED_AND_LIVE
def test_slow_disks_delay_a_move_without_giving_settled_frames_to_its_transition(recorded, unsaved_s):
    bench = Bench(recorded=recorded)

    async def story():
        for disk in bench.world.disks.values():
            disk.sync_s = 0.1
        await asyncio.sleep(1)
        await bench.change(set={"jet_um": 5.0})
        first, last = bench.times(bench.map.epochs[1])
        [motion] = bench.instrument.motions
        saving_s = 0.0 if recorded else unsaved_s + 0.1
        assert motion.began - first + last - motion.ended < 0.05 + saving_s

    bench.run(story)


def test_frames_that_a_restarted_counter_finds_already_taken_go_to_a_transition():
    bench = Bench()
    instrument = bench.instrument

    async def story():
        await asyncio.sleep(1)
        instrument.end()
        await asyncio.sleep(0.1)
        series, instrument.series = instrument.series, list
        instrument.restart()
        await bench.change(set={"jet_um": 5.0})
        instrument.series = lambda: series()[1:]
        await asyncio.sleep(2)
        assert [epoch.kind for epoch in bench.map.epochs if epoch.run == 2] == ["transition", "steady"]

    bench.run(story)


@pytest.mark.parametrize("turned_to", [None, "away", "back"])
def test_a_restarted_counter_waits_for_a_lag_only_if_a_knob_has_moved(turned_to):
    bench = Bench()
    instrument = bench.instrument

    async def story():
        await asyncio.sleep(2)
        instrument.end()
        await asyncio.sleep(0.1)
        series, instrument.series = instrument.series, list
        instrument.restart()
        await asyncio.sleep(0.1)
        instrument.series, found_at = lambda: series()[1:], bench.world.now()
        if turned_to:
            await asyncio.sleep(0.05)
            instrument.move_s = 0.001
            instrument.turn("dilution", 8.0 if turned_to == "away" else instrument.values(0)["dilution"])
        await asyncio.sleep(2)
        assert [epoch.kind for epoch in bench.map.epochs if epoch.run == 2] == ["transition", "steady"]
        began = bench.times(bench.map.current)[0]
        assert (
            began >= instrument.effective_at(instrument.motions[0]) if turned_to else began < found_at + 0.15
        )

    bench.run(story)


@pytest.mark.parametrize("change", [{"nozzle_um": 75.0}, {"dilution": 8.0}])
def test_a_nudge_that_only_the_stamp_shows_is_waited_for_in_another_knobs_transition(change):
    bench = Bench(more_knobs={"nozzle_um": KnobConfig((10.0, 200.0), manual=True, start=50.0)})
    instrument = bench.instrument

    async def story():
        await bench.send(set=change)
        await asyncio.sleep(0.4)
        instrument.move_s = 0.001
        instrument.turn("sample", START["sample"])
        if "nozzle_um" in change:
            await bench.send(confirm=True)
        await asyncio.sleep(2)
        assert 0 <= bench.times(bench.map.current)[0] - instrument.effective_at(instrument.motions[-1]) < 0.15

    bench.run(story)


def test_a_stop_that_finds_the_knobs_at_rest_does_not_start_their_lag_again():
    bench = Bench()

    async def story():
        await bench.send(set={"sample": "thaumatin"})
        await asyncio.sleep(0.7)
        epoch = await bench.change(stop=True)
        assert bench.times(epoch)[0] - bench.instrument.effective_at(bench.instrument.motions[0]) < 0.02

    bench.run(story)


@pytest.mark.parametrize("seed", range(5))
def test_a_late_readback_that_still_shows_the_move_is_not_taken_for_a_new_one(seed):
    bench = Bench(seed, readback_lag_s=0.2)

    async def story():
        for position in range(1, 6):
            await bench.change(set={"jet_um": float(position)})
            await asyncio.sleep(0.5)
        assert [epoch.cause for epoch in bench.map.epochs if epoch.cause == "hand"] == []

    bench.run(story)


@pytest.mark.parametrize("lags", LAGS)
@pytest.mark.parametrize("moves_again", [False, True])
def test_a_restart_while_a_stall_is_being_confirmed_gives_no_settled_frames_away(lags, moves_again):
    bench = Bench(**lags)
    instrument = bench.instrument
    instrument.stalls_at = 2.0

    async def story():
        await bench.send(set={"jet_um": 5.0})
        await bench.until(lambda: instrument.motions)
        rest_at = instrument.motions[0].ended
        await asyncio.sleep(rest_at + 0.24 - bench.world.now())
        instrument.restart()
        if moves_again:
            await asyncio.sleep(0.005)
            instrument.move_s = 0.001
            instrument.turn("jet_um", 3.0)
        await asyncio.sleep(2)
        assert (bench.map.current.kind, bench.map.current.run) == ("steady", 2)
        if not moves_again:
            assert bench.times(bench.map.epochs[1])[1] < rest_at + 0.15 + sum(lags.values())

    bench.run(story)


@pytest.mark.parametrize("seed", range(20))
def test_late_readbacks_from_before_a_change_by_hand_open_no_epoch_at_the_old_setting(seed):
    bench = Bench(seed, readback_lag_s=0.4)

    async def story():
        await asyncio.sleep(1)
        before = bench.map.current.number
        bench.instrument.turn("jet_um", 5.0)
        assert (await bench.settled(before)).setting["jet_um"] == 5.0

    bench.run(story)


@pytest.mark.parametrize("rest_s", [0.012, 0.015, 0.018])
def test_rests_that_last_for_few_readings_count_in_full(rest_s):
    bench = Bench()
    instrument = bench.instrument

    async def story():
        instrument.move_s = 0.05
        for position in range(1, 41):
            instrument.turn("jet_um", float(position))
            await asyncio.sleep(instrument.move_s + rest_s)
        await asyncio.sleep(1)
        assert most_settled_ms(bench) <= 150

    bench.run(story)


@pytest.mark.parametrize("counter", ["says that it ended", "lists the next", "forgets it"])
def test_the_last_transition_of_a_run_is_open_ended_unless_the_counter_saw_the_end(counter):
    bench = Bench()
    instrument, series = bench.instrument, bench.instrument.series

    async def story():
        await asyncio.sleep(1)
        if moving := counter == "says that it ended":  # Otherwise a readback confirms the last frames.
            await bench.send(set={"jet_um": 5.0})
        instrument.restart(gap_s=0.1)
        if counter == "lists the next":
            instrument.extra = lambda listed: replace(listed, ended=False)
        elif counter == "forgets it":
            instrument.series = lambda: series()[1:]
            bench.check = lambda: None  # Its last frames were never counted.
        await asyncio.sleep(1)
        assert [(epoch.run, epoch.kind, epoch.open_ended) for epoch in bench.map.epochs] == [
            (1, "steady", False),
            (1, "transition", counter != "says that it ended"),
            *[(2, "transition", False)] * moving,
            (2, "steady", False),
        ]

    bench.run(story)
