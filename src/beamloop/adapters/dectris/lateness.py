"""Finds the images that reached the gateway later than the counter's declared lag allows. Pure."""

import math

_CLOCK_DRIFT = 2e-4  # The most that the detector's clock is taken to lose against ours.
UNKNOWN_DELAY_S = 3600.0
_LATENESS_KEPT_S = 30.0  # For an agent that has missed some readings.


class Lateness:
    """An image's delay is its arrival less its timestamp, less the smallest such offset so far.

    The first image has none to compare with, so it may have waited any time.
    """

    def __init__(self, allowed_s: float) -> None:
        self.below, self.worst_s = 0, 0.0
        self._allowed_s = allowed_s
        self._offset_s = self._believed_offset_s = math.inf
        self._newest_s, self._seen_at, self._late_at = -math.inf, 0.0, -math.inf

    def note(self, captured: int, times_s: tuple[float, float], now: float) -> None:
        """For images that raise the count to `captured`. Timestamps that stand still say nothing."""
        if times_s[1] <= self._newest_s:
            return
        drift_s = _CLOCK_DRIFT * (now - self._seen_at)
        self._offset_s = min(self._offset_s + drift_s, now - times_s[1])
        self._believed_offset_s += drift_s
        delay_s = now - max(times_s[0], self._newest_s) - self._offset_s
        # Images that come faster than they were taken are a backlog of unknown depth.
        if self._believed_offset_s - self._offset_s > self._allowed_s / 4:
            delay_s, self._believed_offset_s = max(delay_s, UNKNOWN_DELAY_S), self._offset_s
        self.judge(captured, delay_s, now)
        self._newest_s, self._seen_at = times_s[1], now

    def judge(self, captured: int, delay_s: float, now: float) -> None:
        if delay_s > self._allowed_s:
            recent_s = self.worst_s if now < self._late_at + _LATENESS_KEPT_S else 0.0
            self.below, self.worst_s, self._late_at = captured, max(recent_s, delay_s), now
