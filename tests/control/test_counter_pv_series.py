"""When a `counter_pv` is believed to count the newest series."""

import pytest

from beamloop.control.agent.evidence import Span
from beamloop.control.epics.counter import ImageCount
from beamloop.control.instrument import Series
from beamloop.control.series_ids import series_id


def readings(story, seconds, lag_s=0.3):
    """`story(t)` gives the PV's value and the gateway's list, or None while the gateway is silent."""
    count = ImageCount(lag_s, rate_hz=100)
    told = ((tick / 20, story(tick / 20)) for tick in range(20 * seconds))
    return [count.join(*it, Span(t, t)) for t, it in told if it]


def test_series_that_follow_each_other_within_the_lag_are_all_listed():
    listed = readings(lambda t: (0, tuple(Series(str(n), 0, 20) for n in range(int(t / 0.25) + 1))), 5)
    assert {joined[-1].id for joined in listed} == {str(n) for n in range(20)}


def test_frames_that_never_reach_the_gateway_are_counted_until_the_pv_is_reset():
    listed = readings(lambda t: (round(100 * t) % 400, (Series("a", 0, min(round(100 * t), 100)),)), 9)
    assert listed[-1][-1].captured == 395


@pytest.mark.parametrize("stalls", [False, True])
def test_the_pv_of_a_later_series_does_not_hide_a_backlog(stalls):
    def story(t):
        arrived = min(round(30 * t), 60 if stalls else 1000) + 1
        behind_s = 0.0 if stalls and t > 2 else 16.0
        return 600 + round(100 * t), (
            Series("a", 0, arrived, late_below=arrived, late_s=16.0, behind_s=behind_s),
        )

    assert all(series.captured == series.late_below for [series] in readings(story, 5))


def test_a_reset_that_falls_into_a_gap_in_the_readings_adds_nothing_to_the_last_series():
    def story(t):
        if not 1 < t < 4:
            return (min(round(100 * t), 50) if t <= 1 else round(100 * t) - 100), (
                Series("a", 0, min(round(100 * t), 50)),
            )
        return None

    assert readings(story, 5)[-1][-1].captured == 50


def test_series_are_listed_but_not_confirmed_current_while_the_pv_is_silent():
    [series] = readings(lambda t: (None, (Series("a", 0, 7),)), 1)[0]
    assert series.captured == 7 and series.behind_s > 1


@pytest.mark.parametrize("ended", [False, True])
@pytest.mark.parametrize("images", [0, 4, 12, 25, 200])
@pytest.mark.parametrize("updates_hz", [4, 100])
def test_a_series_never_gets_the_count_of_the_next_which_the_gateway_has_not_heard_of(
    images, ended, updates_hz
):
    def story(t):
        next_at, shown_t = images / 100 + 0.02, int(t * updates_hz) / updates_hz
        pv = min(int(100 * shown_t), images) if shown_t < next_at else int(100 * (shown_t - next_at))
        return pv, (Series(series_id("a", 1), 0, min(int(100 * t), images), ended=ended and t > next_at),)

    assert readings(story, 6)[-1][-1].captured == images


def test_an_agent_that_takes_over_while_the_stream_is_away_does_not_believe_the_pv():
    assert readings(lambda t: (500 + round(100 * t), (Series("a", 0, 222),)), 5)[-1][-1].captured == 222


@pytest.mark.parametrize("old_count", [700, 1500])
def test_the_first_answers_of_an_ioc_that_wakes_are_not_believed(old_count):
    def story(t):
        pv = None if t < 2 else old_count if t < 2.2 else round(100 * t)
        return pv, (Series("b", 0, round(100 * t)),)

    assert readings(story, 4)[-1][-1].captured == 395


def test_a_counter_that_only_names_the_series_has_the_pvs_count_or_none_that_it_vouches_for():
    def story(t):
        return None if 2 < t < 3 else 5 + round(10 * t), (Series("a", 0, 0),)

    listed = readings(story, 5)
    for tick, [series] in enumerate(listed):
        assert series.behind_s or series.captured == story(tick / 20)[0]
    assert not listed[20][0].behind_s and not listed[-1][0].behind_s


def test_a_pv_that_is_reset_only_by_the_trigger_gives_a_stream_no_earlier_count():
    def story(t):
        images = 600 if t < 2.2 else round(100 * (t - 2.2))
        return images, (Series(series_id("a/2", 1), 0, max(round(100 * (t - 2)), 0)),)

    assert readings(story, 4)[-1][-1].captured == 195


@pytest.mark.xfail(strict=True, reason="So low a count may be that of the next series.")
def test_the_pv_shows_the_lost_last_images_of_a_series_of_under_two_lags():
    def story(t):
        taken = min(int(100 * t), 40)
        return taken, (Series(series_id("a", 1), 0, min(taken, 35), ended=t > 0.4),)

    assert readings(story, 3)[-1][-1].captured == 40
