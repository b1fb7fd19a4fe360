"""Finds the frame rate in the timestamps of saved frames, while they come evenly. Pure.

A counter's readings need many seconds to tell a new rate from a stall and a catching up. The detector's own clock shows
it at once. But a sender may put anything into `time_s`, so that counts only while it keeps step with the agent's clock.
"""

from typing import NamedTuple

from beamloop.control.agent.counter.train_gaps import PAUSE_S

LEAST_S = 4.0
LEAST_SAMPLES = 5
SAMPLE_EVERY_S = 0.5  # Between closer ones, the timestamps' jitter would pass for an uneven pace.
UNEVEN = 0.02  # The pace between two samples may differ by this share from that between the first two.
CLOCK_ERROR = 0.1  # The share by which the two clocks may differ, since frames are found a little late.


class Pace(NamedTuple):
    hz: float
    seconds: float  # For so long the frames have kept to it.


class _Sample(NamedTuple):
    frame: int
    time_s: float
    found_at: float


class EvenPace:
    """Of one run."""

    def __init__(self) -> None:
        self._first: _Sample | None = None  # Of the latest stretch at one pace.
        self._last: _Sample | None = None
        self._hz, self._samples = 0.0, 0

    def note_saved(self, frame: int, time_s: float, now: float) -> Pace | None:
        """`frame` is higher than all before. Returns the pace if it has been even for long enough."""
        if self._last and now < self._last.found_at + SAMPLE_EVERY_S:
            return None
        last, self._last = self._last, _Sample(frame, time_s, now)
        # Regular triggers with pauses between them would pass for one slow rate.
        if last is None or not 0 < time_s - last.time_s <= PAUSE_S:
            self._first = None
            return None
        hz = (frame - last.frame) / (time_s - last.time_s)
        if self._first is None or abs(hz - self._hz) > UNEVEN * self._hz:
            self._first, self._hz, self._samples = last, hz, 1
        self._samples += 1
        first = self._first
        seconds = time_s - first.time_s
        is_a_clock = abs(seconds - (now - first.found_at)) < CLOCK_ERROR * seconds
        if is_a_clock and seconds >= LEAST_S and self._samples >= LEAST_SAMPLES:
            return Pace((frame - first.frame) / seconds, seconds)
        return None
