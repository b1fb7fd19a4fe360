"""Tells whether the detector still has messages queued for one socket. Pure: what was fetched, and the time, go in.

ZeroMQ drops that queue when the socket hangs up, and never says how long it is. But a socket with nothing queued is
either quiet, or gets images that are known to be punctual. Its share of a short series may be too small to show that,
so the word of the book, which sees every share, counts too.
"""

from beamloop.adapters.dectris.lateness import Lateness, Origin

_CALM_S = 0.25
_LATE_S = 0.1


class Backlog:
    """What one receiver can tell of the queue behind its socket."""

    def __init__(self, now: float) -> None:
        self._lateness = Lateness()
        self._newest: tuple[str, Origin] | None = None  # The series of the latest image.
        self._punctual, self._vouched = True, False  # Its latest image: by its own share, and by the book.
        self._doubted_at = self._looked_at = now

    def is_clear(self, now: float) -> bool:
        punctual = self._punctual or self._vouched
        return punctual and self._doubted_at + _CALM_S <= self._looked_at >= now - _CALM_S

    def on_empty(self, now: float) -> None:
        self._look(now)
        self._punctual |= self._lateness.on_empty(now)

    def doubt(self, now: float) -> None:
        """Only what is fetched from now on can show that nothing is queued."""
        self._doubted_at = now

    def on_image(self, series: str, time_s: float, date_s: float | None, now: float) -> None:
        self._look(now)
        if self._newest is None or self._newest[0] != series or time_s < self._newest[1].time_s:
            self._newest = series, self._lateness.begin(time_s, date_s, now)
        self._lateness.note(origin := self._newest[1], time_s, now)
        self._punctual = now <= origin.taken_after(time_s) + _LATE_S

    def on_judged(self, delay_s: float, now: float) -> None:
        """After `on_image`: the most that the book takes the latest image to have been delayed."""
        self._vouched = delay_s <= _LATE_S
        if not (self._punctual or self._vouched):
            self.doubt(now)

    def _look(self, now: float) -> None:
        if now > self._looked_at + _CALM_S:
            self.doubt(now)
        self._looked_at = now
