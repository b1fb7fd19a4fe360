import math

import pytest

from beamloop.ledger.counting.capture_clock import CaptureClock
from beamloop.model.epochs import Watermark


class Listener:
    """Hears a beat every 50 ms, and reads the store just before each."""

    def __init__(self):
        self.clock, self.now, self.beat = CaptureClock(), 100.0, 0

    def hear(self, *counts, after_s=0.05, reading=True):
        for captured in counts:
            self.now += after_s
            if reading:
                self.clock.bound.read(self.beat, self.now)
            self.beat += 1
            self.clock.hear(Watermark(1, captured, captured, 0.01, self.beat), self.now)
        return self

    def age_s(self, end_frame):
        return self.clock.age_s(1, end_frame, self.now)


def test_a_frame_is_at_most_two_beats_and_the_declared_lag_older_than_the_reading_that_counted_it():
    assert Listener().hear(0, 50, 100, 150).age_s(150) == pytest.approx(0.11)


def test_a_counter_that_has_not_been_seen_to_move_dates_nothing():
    assert Listener().hear(500, 500, 500, 500).age_s(500) == math.inf


def test_an_idle_detector_ages_and_its_next_frame_is_fresh():
    listener = Listener().hear(0, 0, 0, *[50] * 61)
    assert listener.age_s(50) == pytest.approx(3.11)
    assert listener.hear(51).age_s(51) == pytest.approx(0.11)


def test_a_detector_that_stopped_while_the_agent_was_away_is_not_taken_for_fresh():
    listener = Listener().hear(0, 50, 100).hear(150, after_s=3).hear(150, 150, 150)
    assert listener.age_s(150) > 3


def test_readings_that_were_held_up_are_not_taken_for_fresh():
    listener = Listener().hear(0, 50, 100).hear(150, after_s=3, reading=False)
    assert listener.hear(200, 250, 300, after_s=0.03, reading=False).age_s(300) > 3


def test_frames_expire_by_when_they_were_known_to_be_captured():
    clock = Listener().hear(0, 50).hear(100, after_s=3).clock
    assert (clock.captured_before(99.0), clock.captured_before(102.0)) == (None, (1, 50))
