"""Decides how much of the ring the ports may fill. They skip the frames that would go beyond that. No I/O.

A short stall may fill the whole ring, and then costs nothing. In a lasting overload a full ring would only make every
result late, so it is then limited to what the lanes reduce in `_QUEUE_S`. That includes the frames which wait for a
slow port, so such a port is relieved too.

But frames also stay in the ring without being worked on, as while a knob is read back. A limit can then itself be why
few frames get through. So it keeps changing between that and half as much, and is doubled beyond it only while the
lanes give back more frames under the higher limit.
"""

import math
from collections import deque

from beamloop.adapters.sls.ring import Ring

_LASTING_S, _RELIEVED_S = 1.0, 0.5
_QUEUE_S, _AVERAGED_S = 0.3, 0.6
_LEAST_QUEUE_FRAMES = 64
_LEAST_GAIN = 1.25
_LONGEST_STAY_S = 2.0


class Admission:
    """Sets the ring's `most_lent`."""

    def __init__(self, ring: Ring) -> None:
        self._ring = ring
        self._returns = deque[tuple[float, int]]()  # When the lanes gave frames back, and how many.
        self._skipping_since, self._skipped_at = math.inf, -math.inf
        self._most, self._review_at = math.inf, -math.inf
        self._rate_before, self._was_raised = 0.0, False  # Of the limit's latest change.

    def note_returned(self, n_frames: int, now: float) -> None:
        self._returns.append((now, n_frames))

    def note_skipped(self, now: float) -> None:
        self._skipping_since, self._skipped_at = min(self._skipping_since, now), now

    def decide(self, now: float) -> None:
        while self._returns and self._returns[0][0] < now - _AVERAGED_S:
            self._returns.popleft()
        if now > self._skipped_at + _RELIEVED_S:
            self._skipping_since = math.inf
        if not self._returns or now <= self._skipping_since + _LASTING_S:
            self._most, self._review_at = math.inf, -math.inf
        elif now >= self._review_at:
            self._review(sum(count for _, count in self._returns) / _AVERAGED_S, now)
        self._ring.most_lent[0] = min(self._most, self._ring.layout.n_slots)

    def _review(self, rate: float, now: float) -> None:
        before, usual = min(self._most, self._ring.layout.n_slots), max(rate * _QUEUE_S, _LEAST_QUEUE_FRAMES)
        if self._most == math.inf:
            self._most = usual
        elif (rate / self._rate_before if self._was_raised else self._rate_before / rate) > _LEAST_GAIN:
            self._most = 2 * before
        elif not self._was_raised and before < _LEAST_GAIN * usual / 2:
            self._most = usual
        else:
            self._most = max(before / 2, usual / 2)
        self._rate_before, self._was_raised = rate, self._most > before
        # The new limit shows in the rate once the frames that are in the ring have left it.
        self._review_at = now + min(before / rate, _LONGEST_STAY_S) + _AVERAGED_S
