"""Joins a PV that counts the images of the present acquisition to the series that the gateway lists. Pure.

The gateway knows only the frames that reached it. The PV knows all that were taken, but not which series they belong
to. It is read before the gateway, and believed only while it is known to count the newest listed series: from a moment
at which the gateway was punctual with that series, until a reset, or a gap in the readings that could hide one. At
other times the gateway's own count stands. A PV that stays behind the gateway does not count the detector's images,
which a warning says.
"""

import math
from dataclasses import dataclass

from msgspec.structs import replace

from beamloop.control.agent.evidence import Span
from beamloop.control.instrument import Series

_BEHIND_FOR_S = 1.0  # Beyond the PV's lag.
_GAP_S = 0.25  # Likewise.
_UNREAD_S = 3600.0  # Without the PV, nobody knows how many frames the gateway lacks.
_UNDERCOUNTS = (
    "detector: `counter_pv` counts fewer images than have arrived, so it cannot show any that were lost. "
    "It probably counts only those that its IOC receives. Name the detector's own count, or remove `counter_pv`."
)


@dataclass
class _Watched:
    """What the PV has shown since a series was first listed."""

    before: Series  # As the last reading listed it.
    reset_by: float  # Until then the PV may still show the series before.
    first: int | None  # The PV's value when the series was first listed.
    last: int = 0  # Its latest value since `reset_by`.
    believed: int = 0  # The highest that is known to be of this series.
    tied: bool = False
    unbroken: bool = True  # There has been no gap.
    still: bool = True  # The PV has had one value throughout.
    reset: bool = False
    ended_at: float = math.inf
    ahead: tuple[int, float] | None = None  # A count of the gateway's that the PV lacks, and since when.


class ImageCount:
    def __init__(self, lag_s: float) -> None:
        self._lag_s = lag_s
        self._watched: _Watched | None = None
        self._read_at = self._first_at = math.inf

    def join(self, images: int | None, listed: tuple[Series, ...], span: Span) -> tuple[Series, ...] | None:
        """`images` is None if the PV does not answer. Returns None for one lag at first: read both again.

        A predecessor may have counted more than the gateway has, so this agent does not begin without the PV's word.
        """
        if not listed:
            return listed
        series, watched = listed[-1], self._watched
        if watched is None or watched.before.id != series.id:
            watched = self._watched = _Watched(series, span.received + self._lag_s, images)
        elif span.received > self._read_at + self._lag_s + _GAP_S:
            watched.tied = watched.unbroken = False
        self._first_at = min(self._first_at, span.received)
        if images is None:
            series = replace(series, behind_s=_UNREAD_S)
        else:
            self._read_at = span.sent
            self._see(watched, images, series, span)
        if images is not None and span.sent < self._first_at + self._lag_s:
            return None
        return *listed[:-1], self._raised(watched, series, span)

    def _see(self, watched: _Watched, images: int, series: Series, span: Span) -> None:
        advanced, watched.before = series.captured > watched.before.captured, series
        watched.still &= images == watched.first
        if span.sent < watched.reset_by:
            return
        watched.reset, watched.last = watched.reset or images < watched.last, images
        punctual = not series.behind_s and not 0 < series.late_below >= series.captured
        watched.tied |= punctual and (advanced or (watched.unbroken and (watched.still or not series.ended)))
        if watched.tied and not watched.reset:
            watched.believed = images

    def _raised(self, watched: _Watched, series: Series, span: Span) -> Series:
        counted = watched.believed + (0 if series.joined_late else series.first_frame)
        if watched.reset or not watched.tied or counted >= series.captured:
            watched.ahead = None
        elif watched.ahead is None or counted >= watched.ahead[0]:
            watched.ahead = series.captured, span.received
        elif span.sent > watched.ahead[1] + self._lag_s + _BEHIND_FOR_S:
            series = replace(series, warnings=(*series.warnings, _UNDERCOUNTS))
        watched.ended_at = min(watched.ended_at, span.received) if series.ended else math.inf
        ended = span.sent >= watched.ended_at + self._lag_s  # The PV may still have to show the last images.
        return replace(series, captured=max(series.captured, counted), ended=ended)
