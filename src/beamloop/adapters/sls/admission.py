"""Decides how much of the ring the ports may fill. They skip the frames that would go beyond that. No I/O.

A short stall may fill the whole ring, and then costs nothing. In a lasting overload a full ring would only make every
result late, so it then holds no more than the lanes reduce in `_QUEUE_S`. That includes the frames which wait for a
slow port, so such a port is relieved too.
"""

import math
from collections import deque

from beamloop.adapters.sls.ring import Ring

_LASTING_S, _RELIEVED_S = 1.0, 0.5
_QUEUE_S, _AVERAGED_S = 0.3, 0.6
_LEAST_QUEUE_FRAMES = 32


class Admission:
    """Sets the ring's `most_lent`."""

    def __init__(self, ring: Ring) -> None:
        self._ring = ring
        self._returns = deque[tuple[float, int]]()  # When the lanes gave frames back, and how many.
        self._skipping_since, self._skipped_at = math.inf, -math.inf

    def note_returned(self, n_frames: int, now: float) -> None:
        self._returns.append((now, n_frames))

    def note_skipped(self, now: float) -> None:
        self._skipping_since, self._skipped_at = min(self._skipping_since, now), now

    def decide(self, now: float) -> None:
        while self._returns and self._returns[0][0] < now - _AVERAGED_S:
            self._returns.popleft()
        if now > self._skipped_at + _RELIEVED_S:
            self._skipping_since = math.inf
        most = self._ring.layout.n_slots
        if self._returns and now > self._skipping_since + _LASTING_S:
            queue = sum(count for _, count in self._returns) * _QUEUE_S / _AVERAGED_S
            most = min(most, max(round(queue), _LEAST_QUEUE_FRAMES))
        self._ring.most_lent[0] = most
