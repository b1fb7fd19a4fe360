"""Decides which frames the ports skip when the lanes cannot keep up. No I/O.

Frames are chosen by their numbers before they arrive. So the choice cannot depend on what is in them, every port skips
the same ones, and no time is spent on their pixels.

A short stall may fill the ring, and then costs nothing. In a lasting overload a full ring would only make every result
late, so the lanes are then given no more than they reduce in `_QUEUE_S`.
"""

import math
from collections import deque
from collections.abc import Sequence
from statistics import median_high

import numpy as np

from beamloop.adapters.sls.ring import SKIP_TABLE, Ring

_FULL_SHARE = 3 / 4  # The rest is for the frames that arrive before the ports have been told.
_LASTING_S, _RELIEVED_S = 1.0, 0.5
_QUEUE_S = 0.2
_LEAST_QUEUE_FRAMES, _MOST_SKIPPED_AHEAD = 32, 64


class Admission:
    """Fills in the ring's table of skipped numbers."""

    def __init__(self, ring: Ring) -> None:
        self._ring = ring
        self._returns = deque[tuple[float, int]]()  # When the lanes gave frames back, and how many.
        self._skipping_since, self._skipped_at = math.inf, -math.inf
        self._newest = 0

    def note_returned(self, n_frames: int, now: float) -> None:
        self._returns.append((now, n_frames))

    def decide(self, numbers: Sequence[int], n_in_lanes: int, now: float) -> None:
        """`numbers` has the latest frame number of each port. Call it as often as their reports are read."""
        reach = (
            median_high(numbers) + self._ring.layout.n_slots
        )  # A port beyond that numbers its frames differently.
        newest = max(number for number in numbers if number <= reach)
        step, self._newest = newest - self._newest, newest
        while self._returns and self._returns[0][0] < now - _QUEUE_S:
            self._returns.popleft()
        if self._skipping_since < math.inf and (step < 0 or now > self._skipped_at + _RELIEVED_S):
            self._ring.skipped[:], self._skipping_since = -1, math.inf  # The same numbers may come again.
        most_in_lanes = math.inf
        if self._returns and now > self._skipping_since + _LASTING_S:
            most_in_lanes = max(sum(count for _, count in self._returns), _LEAST_QUEUE_FRAMES)
        n_lent = np.count_nonzero(self._ring.lent) / self._ring.layout.n_ports
        if step > 0 and (n_in_lanes > most_in_lanes or n_lent > _FULL_SHARE * self._ring.layout.n_slots):
            skipped = newest + 1 + np.arange(min(2 * step, _MOST_SKIPPED_AHEAD * self._ring.layout.stride))
            self._ring.skipped[skipped % SKIP_TABLE] = skipped
            self._skipping_since, self._skipped_at = min(self._skipping_since, now), now
