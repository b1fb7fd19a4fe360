"""Keeps a counter that reads too high, by however little, from putting later frames into a steady epoch. Pure.

A steady epoch reaches only as far as the saved frames bear out: to the newest, and on at their pace for the time since
it was taken. Their timestamps give both, so lanes that fall behind hold up nothing. That time ends with the counter's
last rise, since the detector may have paused. Until a frame of the run is saved, nothing checks the counter, so a
steady epoch takes no frame. It stays open, and takes the waiting frames once one of them is saved.
"""

import math
from collections import deque
from statistics import median_low

FASTEST_CLOCK = 2  # Timestamps that outrun the agent's clock by this factor, or stand still, tell nothing.
PACES_KEPT = 9  # Each is between two frames that were found. The median ignores a pause among them.


class Gains:
    """Of one run, as one agent has seen it."""

    def __init__(self) -> None:
        self.newest = -1  # The highest frame known to be saved.
        self.found_at = self.counter_rose_at = -math.inf
        self._running_at = -math.inf  # The detector had not paused for good by then.
        self._time_s = math.nan  # The timestamp of `newest`.
        self._taken_by = -math.inf  # The latest that it can have been taken, on the agent's clock.
        self._paces: deque[float] = deque(maxlen=PACES_KEPT)

    def note_rise(self, after: float, now: float) -> None:
        """The counter has risen, by frames that were taken after that time."""
        self._running_at, self.counter_rose_at = max(self._running_at, after), now

    def note_saved(self, frame: int, time_s: float, now: float) -> None:
        if frame <= self.newest:
            return
        if 0 < (since_s := time_s - self._time_s) < FASTEST_CLOCK * (now - self._taken_by):
            self._paces.append((frame - self.newest) / since_s)
            self._taken_by = min(self._taken_by + since_s, now)
        else:
            self._taken_by = now
        self.newest, self._time_s, self.found_at = frame, time_s, now

    def confirmed(self, count: int, time: float, rate_hz: float) -> int:
        """How many of the counted frames are known to have been taken by this time."""
        if self.newest < 0:
            return 0
        known, known_at, pace_hz = self.newest + 1, self._taken_by, median_low(self._paces or [rate_hz])
        since_s = min(time, max(self._running_at, known_at)) - known_at
        return known + math.floor(max(min(count - known, pace_hz * since_s), -known))
