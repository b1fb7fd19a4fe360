"""Dates what a node says on one connection by the lane's own clock. No I/O.

The time of arrival proves nothing, since the path may hold every packet back. But a node speaks only after the lane has
dialled, and answers for a block only after that was sent. From there on, the node's clock dates its later words.
"""

import math

CLOCK_ERROR = 1e-4  # The share by which the node's clock may run faster than the lane's.


class Delay:
    def __init__(self, dialled_at: float = -math.inf) -> None:
        self._said_after, self._clock_s = dialled_at, math.inf

    def said_after(self, clock_s: float, asked_at: float, now: float) -> float:
        """The earliest that the node can have spoken, at its `clock_s`, in answer to what left at `asked_at`."""
        later_s = max(clock_s - self._clock_s, 0.0) * (1 - CLOCK_ERROR)
        self._said_after, self._clock_s = min(max(self._said_after + later_s, asked_at), now), clock_s
        return self._said_after
