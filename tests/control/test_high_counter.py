"""A counter that reads a little too high, on a detector that does not keep its pace."""

import math

import numpy as np
import pytest

from beamloop.control.agent.counter.gains import Gains

RATE_HZ, BEAT_S, TOO_HIGH = 200.0, 0.025, 80
EVEN = np.arange(0, 10, 1 / RATE_HZ)


def reaches(
    times,
    *,
    lag_s=0.0,
    saved_after_s=0.02,
    gains=None,
    start_s=0.0,
    too_high=TOO_HIGH,
    stamps=None,
    counted=None,
):
    """For each beat: how far a steady epoch may reach, and how many frames have been taken.

    The frames' `stamps`, and the times at which they are `counted`, are their true `times` unless they are given.
    """
    gains, count, read_at = gains or Gains(), 0, start_s
    stamps, counted = (times if it is None else it for it in (stamps, counted))
    for beat, now in enumerate(np.arange(start_s + BEAT_S, times[-1], BEAT_S)):
        if (reading := int(np.searchsorted(counted, now - lag_s)) + too_high) > count:
            gains.note_rise(count, read_at - lag_s, now)
        count, read_at = reading, now
        if beat % 20 == 0 and (saved := int(np.searchsorted(times, now - saved_after_s))):
            gains.note_saved(saved - 1, 1000 + stamps[saved - 1], now)
        yield gains.confirmed(count, now, RATE_HZ), int(np.searchsorted(times, now))


PATTERNS = {
    **{f"a pause of {it} s": EVEN + it * (EVEN > 3.1) for it in (0.03, 0.1, 0.3, 1, 5, 60)},
    "a falling rate": EVEN + 9 * np.maximum(EVEN - 3.1, 0),
    "a rate that fades": EVEN**2,
    "bursts": EVEN + 0.7 * (EVEN // 0.3),
    "chance": np.random.default_rng(1).pareto(1.2, 2000).cumsum() / RATE_HZ,
}


@pytest.mark.parametrize("pattern", PATTERNS)
@pytest.mark.parametrize("saved_after_s", [0.02, 1.5])
@pytest.mark.parametrize("lag_s", [0, 0.25])
def test_no_frame_is_confirmed_before_it_is_taken(pattern, saved_after_s, lag_s):
    found = list(reaches(PATTERNS[pattern], lag_s=lag_s, saved_after_s=saved_after_s))
    assert max(reach - taken for reach, taken in found) <= 0
    assert found[-1][0] > 0.8 * found[-1][1]


@pytest.mark.parametrize(("clock_goes_on", "trail_s"), [(True, 0.05), (False, 0.45)])
def test_a_series_that_begins_while_saving_is_slow_is_dated_by_the_one_before(clock_goes_on, trail_s):
    list(reaches(EVEN, gains=(before := Gains()), too_high=0))
    gains = Gains(before, 11.0 if clock_goes_on else -math.inf)
    *_, (reach, taken) = reaches(EVEN + 11, saved_after_s=0.4, gains=gains, start_s=11.0, too_high=0)
    assert (taken - reach) / RATE_HZ == pytest.approx(trail_s, abs=0.04)


@pytest.mark.parametrize("time_s", [0.6, 1000.6], ids=["begins again", "stood still"])
def test_timestamps_that_do_not_span_two_series_date_nothing_too_early(time_s):
    (before := Gains()).note_saved(40, time_s - 0.4, 0.25)
    (gains := Gains(before, 100.0)).note_saved(120, time_s, 100.7)
    assert gains.confirmed(500, 100.6, RATE_HZ) == 0


def test_a_steady_epoch_follows_the_counter_through_a_long_outage_of_saving():
    times = np.arange(0, 400, 1 / RATE_HZ)
    note_saved = (gains := Gains()).note_saved
    gains.note_saved = lambda frame, time_s, now: 5 < now < 300 or note_saved(frame, time_s, now)
    trails = [taken - reach for reach, taken in reaches(times, gains=gains)][100:]
    assert 0 <= min(trails) <= max(trails) < 0.1 * RATE_HZ


def test_a_detectors_clock_that_is_slightly_slow_does_not_wear_the_check_away():
    times = np.arange(0, 600, 1 / RATE_HZ)
    assert max(reach - taken for reach, taken in reaches(times, stamps=times * (1 - 150e-6))) <= 0


def beyond_after_a_pause_without_time(from_s):
    """The pause begins at each phase of the agent's questions, and lasts for 5 s."""
    for pause_s in np.arange(3, 3.5, 0.1):
        found = list(reaches(EVEN + 5 * (pause_s < EVEN), stamps=EVEN))
        yield max(reach - taken for reach, taken in found[round((pause_s + 5 + from_s) / BEAT_S) :])


def test_timestamps_that_stood_still_in_a_pause_mislead_only_until_the_counter_belies_them():
    assert max(beyond_after_a_pause_without_time(from_s=TOO_HIGH / RATE_HZ + 0.6)) <= 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Until they are belied, its frames look like a backlog from before the pause.",
)
def test_timestamps_that_stood_still_in_a_pause_never_mislead():
    assert max(beyond_after_a_pause_without_time(from_s=0)) <= 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="It gives the same readings and records as a sound counter whose lanes are behind.",
)
def test_a_counter_that_counts_on_in_a_pause_confirms_no_frame_before_it_is_taken():
    found = reaches(PATTERNS["a pause of 1 s"], counted=EVEN, too_high=0)
    assert max(reach - taken for reach, taken in found) <= 0
