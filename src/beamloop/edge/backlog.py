"""The order in which a lane sends blocks for the first time, once it has fallen behind. No I/O.

Oldest first loses nothing that could be saved, but keeps results stale for as long as the backlog lasts. Newest first
keeps them fresh, but lets old frames age out. So new frames go first only while that costs no frame, or while the edge
is too slow for all of them whatever the order.
"""

import math

LIVE_S = 0.3
URGENT_SHARE = 0.5  # Of the resend window. Older blocks go first.
OVERLOADED_AFTER_S = 1.0
QUIET_S = 0.5


class Backlog:
    def __init__(self, window_s: float) -> None:
        self._window_s = window_s
        self._saved_at = self._lost_at = self._losing_since = -math.inf

    def saved(self, now: float) -> None:
        if now > self._saved_at + QUIET_S:
            self._losing_since = now  # Losses during an outage say nothing of the edge's speed.
        self._saved_at = now

    def aged_out(self, now: float) -> None:
        if now > self._lost_at + QUIET_S:
            self._losing_since = now
        self._lost_at = now

    def overloaded(self, now: float) -> bool:
        """Whether frames keep ageing out, though others are being saved."""
        going_on = now < min(self._lost_at, self._saved_at) + QUIET_S
        return going_on and now > self._losing_since + OVERLOADED_AFTER_S

    def newest_first(self, oldest_s: float, newest_s: float, now: float) -> bool:
        """Given how long the oldest and the newest unsent block have waited."""
        if oldest_s < LIVE_S:
            return False
        if self.overloaded(now):
            return True
        return newest_s < LIVE_S and oldest_s < URGENT_SHARE * self._window_s
