import pytest

from beamloop.ledger.capture_clock import CaptureClock
from beamloop.model.epochs import Watermark


def clock_after(*readings, lag_s=0.01):
    clock = CaptureClock(1000)
    for beat, (now, captured) in enumerate(readings):
        clock.hear(Watermark(1, captured, captured, lag_s, beat), now, live=beat > 0)
    return clock


def test_a_frame_is_dated_by_the_counter_and_its_declared_lag():
    clock = clock_after((100.0, 0), (100.05, 50), (100.1, 100))
    assert clock.age_s(1, 80, 100.3) == pytest.approx(0.23)


def test_a_counter_that_has_not_been_seen_to_move_dates_nothing():
    assert clock_after((100.0, 500), (100.05, 500)).age_s(1, 500, 100.05) is None


def test_an_idle_detector_ages():
    clock = clock_after((100.0, 0), *((100 + n / 20, 50) for n in range(1, 60)))
    assert clock.age_s(1, 50, 103.05) == pytest.approx(3.01)


def test_a_reading_that_was_held_up_is_not_taken_for_fresh():
    clock = clock_after((100.0, 0), (100.05, 50), (103.0, 100))
    assert clock.age_s(1, 100, 103.0) > 2.8


def test_frames_expire_by_when_they_were_known_to_be_captured():
    clock = clock_after((100.0, 0), (100.05, 50), (103.0, 100))
    assert (clock.captured_before(99.0), clock.captured_before(102.0)) == (None, (1, 50))
