"""Joins a PV that counts the images of the present acquisition to the series that the gateway lists. Pure.

The gateway knows only the frames that reached it. The PV knows all that were taken, but not which series they belong
to. It is read before the gateway, and believed only between its lag after a series first showed and its next reset.
A PV that stays behind the gateway does not count the detector's images, which a warning says.
"""

from msgspec.structs import replace

from beamloop.control.agent.evidence import Span
from beamloop.control.instrument import Series

_BEHIND_FOR_S = 1.0  # Beyond the PV's lag.
_UNDERCOUNTS = (
    "detector: `counter_pv` counts fewer images than have arrived, so it cannot show any that were lost. "
    "It probably counts only those that its IOC receives. Name the detector's own count, or remove `counter_pv`."
)


class ImageCount:
    """The highest count that the PV has shown for the newest series."""

    def __init__(self, lag_s: float) -> None:
        self._lag_s = lag_s
        self._seen: tuple[str, bool] | None = None
        self._believed_from = 0.0
        self._images = 0
        self._reset = False
        self._ahead: tuple[int, float] | None = (
            None  # A count of the gateway's that the PV lacks, and since when.
        )

    def join(self, images: int, listed: tuple[Series, ...], span: Span) -> tuple[Series, ...] | None:
        """None: the PV may not have caught up with the series' start or end. Read both again."""
        if not listed:
            return listed
        series = listed[-1]
        if self._seen != (series.id, series.ended):
            if self._seen is None or self._seen[0] != series.id:
                self._images, self._reset, self._ahead = 0, False, None
            self._seen, self._believed_from = (series.id, series.ended), span.received + self._lag_s
            return None
        if span.sent < self._believed_from:
            return None
        self._reset |= images < self._images
        if not self._reset:
            self._images = images
        counted = self._images + (0 if series.joined_late else series.first_frame)
        if self._reset or counted >= series.captured:
            self._ahead = None
        elif self._ahead is None or counted >= self._ahead[0]:
            self._ahead = series.captured, span.received
        elif span.sent > self._ahead[1] + self._lag_s + _BEHIND_FOR_S:
            series = replace(series, warnings=(*series.warnings, _UNDERCOUNTS))
        return *listed[:-1], replace(series, captured=max(series.captured, counted))
