"""Tells whether the detector still has messages queued for one socket. Pure: what was fetched, and the time, go in.

ZeroMQ drops that queue when the socket hangs up, and never says how long it is. But a socket with nothing queued is
either empty or gets its images at the pace of their timestamps: neither later than before, nor faster than
they were taken.
"""

import math

_CALM_S = 0.25
_LATE_S, _EARLY_S = 0.1, 0.02
_CLOCK_DRIFT = 2e-4


class Backlog:
    """What one receiver can tell of the queue behind its socket."""

    def __init__(self, now: float) -> None:
        self._series = ""
        self._offset_s = math.inf  # The arrival of a punctual image, less its timestamp.
        self._behind_at = self._looked_at = self._imaged_at = now

    def is_clear(self, now: float) -> bool:
        return self._behind_at + _CALM_S <= self._looked_at and now <= self._looked_at + _CALM_S

    def on_empty(self, now: float) -> None:
        self._look(now)
        if now > max(self._imaged_at, self._behind_at) + _CALM_S:
            self._offset_s = math.inf

    def doubt(self, now: float) -> None:
        """Only what is fetched from now on can show that nothing is queued."""
        self._behind_at = now

    def on_image(self, series: str, time_s: float, now: float) -> None:
        offset_s = now - time_s
        self._look(now)
        self._offset_s += _CLOCK_DRIFT * (now - self._imaged_at)
        if self._offset_s == math.inf:
            self._offset_s = offset_s
        elif series != self._series or offset_s < self._offset_s - _EARLY_S:
            self._offset_s, self._behind_at = offset_s, now
        elif offset_s > self._offset_s + _LATE_S:
            self._behind_at = now
        self._series, self._imaged_at = series, now

    def _look(self, now: float) -> None:
        if now > self._looked_at + _CALM_S:
            self.doubt(now)
        self._looked_at = now
