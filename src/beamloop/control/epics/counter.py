"""Joins a PV that counts the images of the present acquisition to the series that the gateway lists. Pure.

The gateway knows only the frames that reached it. The PV knows all that were taken, but not which series they belong
to. It is read before the gateway, and a reset need not show as a fall. So a value is believed only if a new series
could not have reached it since the last reading, and if that reading was believed or a punctual image of the newest
listed series has come since. Otherwise the gateway's own count stands. A PV that stays behind the gateway does not
count the detector's images, which a warning says.

A counter may also leave all counting to the PV. It then tells of each new series itself, so the PV is believed.
"""

import math
from dataclasses import dataclass

from msgspec.structs import replace

from beamloop.control.agent.evidence import Span
from beamloop.control.instrument import Series, is_of_a_stream

_BEHIND_FOR_S = 1.0  # Beyond the PV's lag.
_RATE_MARGIN = 2.0  # The detector may run so much faster than `rate_hz`.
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
    last: int = 0  # Its latest value since `reset_by`.
    believed: int = 0  # The highest that is known to be of this series.
    tied: bool = False
    fell: bool = False
    ended_at: float = math.inf
    ahead: tuple[int, float] | None = None  # A count of the gateway's that the PV lacks, and since when.


class ImageCount:
    def __init__(self, lag_s: float, rate_hz: float) -> None:
        self._lag_s, self._rate_hz = lag_s, rate_hz
        self._watched: _Watched | None = None
        self._read_at = -math.inf
        self._awake_at = math.inf  # For one lag, an IOC that wakes may answer with what it knew before.

    def join(self, images: int | None, listed: tuple[Series, ...], span: Span) -> tuple[Series, ...]:
        """`images` is None if the PV does not answer."""
        self._awake_at = math.inf if images is None else min(self._awake_at, span.received + self._lag_s)
        if not listed:
            return listed
        series, watched = listed[-1], self._watched
        if watched is None or watched.before.id != series.id:
            watched = self._watched = _Watched(series, span.received + self._lag_s)
        if images is None or span.sent < self._awake_at:
            watched.tied, watched.before, watched.ahead = False, series, None
            series = replace(series, behind_s=_UNREAD_S)
        else:
            self._see(watched, images, series, span)
        self._read_at = span.sent
        return *listed[:-1], self._raised(watched, series, span)

    def _see(self, watched: _Watched, images: int, series: Series, span: Span) -> None:
        punctual = not series.behind_s and not 0 < series.late_below >= series.captured
        running, watched.before = punctual and series.captured > watched.before.captured, series
        if span.sent < watched.reset_by:
            return
        of_a_new_series = _RATE_MARGIN * self._rate_hz * (span.received - self._read_at + self._lag_s)
        watched.tied = images > of_a_new_series and (running or (watched.tied and images >= watched.last))
        watched.fell, watched.last = watched.fell or images < watched.last, images
        only_names_series = series.captured == series.first_frame and not is_of_a_stream(series)
        if watched.tied or (only_names_series and not watched.fell):
            watched.believed = max(watched.believed, images)
        if watched.fell or (watched.ahead and _as_count(images, series) >= watched.ahead[0]):
            watched.ahead = None
        elif running and watched.ahead is None:
            watched.ahead = series.captured, span.received

    def _raised(self, watched: _Watched, series: Series, span: Span) -> Series:
        if watched.ahead and span.sent > watched.ahead[1] + self._lag_s + _BEHIND_FOR_S:
            series = replace(series, warnings=(*series.warnings, _UNDERCOUNTS))
        watched.ended_at = min(watched.ended_at, span.received) if series.ended else math.inf
        ended = span.sent >= watched.ended_at + self._lag_s  # The PV may still have to show the last images.
        return replace(
            series, captured=max(series.captured, _as_count(watched.believed, series)), ended=ended
        )


def _as_count(images: int, series: Series) -> int:
    return images + (0 if series.joined_late else series.first_frame)
