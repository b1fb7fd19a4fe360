"""Turns dates of the detector's wall clock into times of the gateway's monotonic clock. Pure: readings go in.

A reading shows the detector's clock at some instant between the question and the answer, so it bounds the offset of
the two clocks from both sides. Readings that agree narrow those bounds. One that disagrees shows that the detector's
clock was set, and the offset from before is kept for the series that were dated by it.
"""

import math
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

_MOST_SLEW = 1e-3  # Seconds a second between the two clocks: twice what NTP may slew.
_TRUSTED_S = 10.0  # An offset dates no series that began longer than this after its last reading.
_OFFSETS_KEPT = 4


class ClockReading(NamedTuple):
    """The detector's Unix time, which is cut off to a multiple of `resolution_s`."""

    unix_s: float
    resolution_s: float


ReadClock = Callable[[], Awaitable[ClockReading]]
"""Asks the detector for its time. Raises `BeamloopError` with the cause if it gives none."""


@dataclass
class _Offset:
    """Bounds on the gateway's time less the detector's, between two settings of the detector's clock."""

    least_s: float
    most_s: float
    first_unix_s: float
    read_at: float
    valid_from: float = -math.inf
    valid_until: float = math.inf


class DetectorClock:
    """What one gateway knows of the detector's clock. It uses an offset only once it has seen the clock run."""

    def __init__(self) -> None:
        self.failure = ""  # Why the latest question got no reading.
        self._offsets: deque[_Offset] = deque(maxlen=_OFFSETS_KEPT)
        self._newest: _Offset | None = None

    @property
    def confirmed_at(self) -> float:
        """When a reading that agreed with an offset in use was last asked for."""
        return self._offsets[-1].read_at if self._offsets else -math.inf

    def trouble(self, now: float) -> str:
        """A sentence on why a series that begins now cannot be dated. Empty if it can."""
        if now <= self.confirmed_at + _TRUSTED_S:
            return ""
        return self.failure or "The detector's clock has not been seen to run steadily."

    def note(self, reading: ClockReading, sent: float, received: float) -> None:
        """Take in a reading that was asked for at `sent`, and answered at `received`."""
        self.failure = ""
        least_s, most_s = sent - reading.unix_s - reading.resolution_s, received - reading.unix_s
        offset = self._newest
        slew_s = _MOST_SLEW * (received - offset.read_at) if offset else 0.0
        if offset is None or least_s > offset.most_s + slew_s or most_s < offset.least_s - slew_s:
            self._newest = _Offset(least_s, most_s, reading.unix_s, sent)
            return
        offset.least_s = max(offset.least_s - slew_s, least_s)
        offset.most_s = min(offset.most_s + slew_s, most_s)
        offset.read_at = sent
        if reading.unix_s > offset.first_unix_s and offset not in self._offsets:
            if self._offsets:
                offset.valid_from = self.confirmed_at
                self._offsets[-1].valid_until = offset.first_unix_s + reading.resolution_s + offset.most_s
            self._offsets.append(offset)

    def earliest(self, date_s: float, *, likely_after: float, before: float) -> float:
        """The earliest time of the gateway's that this date can stand for. Minus infinity if that is unknown.

        It is known to lie before `before`. If the clock was set, a date may stand for several times. Then those are
        preferred at which their offset was in force, and next those from `likely_after` on.
        """
        ranked = [
            (not it.valid_from <= time <= it.valid_until, time < likely_after, time)
            for it in self._offsets
            if (time := date_s + it.least_s) <= min(before, it.read_at + _TRUSTED_S)
        ]
        return min(ranked)[-1] if ranked else -math.inf
