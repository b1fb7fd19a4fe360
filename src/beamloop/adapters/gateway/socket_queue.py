"""Tells whether the detector still has messages queued for one socket. Pure: what was fetched, and the time, go in.

ZeroMQ drops that queue when the socket hangs up, and never says how long it is. But a socket with nothing queued is
either quiet, or gets images that the register of series knows to be punctual.
"""

import math

from beamloop.adapters.gateway.lateness import QUIET_S

_CALM_S = 0.25


class SocketQueue:
    """What one receiver can tell of the queue behind its socket."""

    def __init__(self, now: float) -> None:
        self._late_at = -math.inf  # When its latest image came, unless that was punctual.
        self._doubted_at = self._looked_at = now

    def is_clear(self, now: float) -> bool:
        """Whether the socket can hang up now without losing a queue."""
        clear_at = max(self._late_at + QUIET_S, self._doubted_at + _CALM_S)
        return clear_at <= self._looked_at >= now - _CALM_S

    def doubt(self, now: float) -> None:
        """Only what is fetched from now on can show that nothing is queued."""
        self._doubted_at = now

    def on_fetched(self, now: float, *, images: bool) -> None:
        """The socket has been read. Its images count as late until `on_judged` says otherwise."""
        if now > self._looked_at + _CALM_S:
            self.doubt(now)
        self._looked_at = now
        if images:
            self._late_at = now

    def on_judged(self, now: float, *, punctual: bool) -> None:
        """The register has answered for the latest image."""
        if punctual:
            self._late_at = -math.inf
        else:
            self.doubt(now)
