"""Joins a PV that counts the images of the present acquisition to the series that the gateway lists. Pure.

The gateway knows only the frames that reached it. The PV knows all that were taken, but not which series they belong
to. It is read before the gateway, and believed only between its lag after a series first showed and its next reset.
"""

from msgspec.structs import replace

from beamloop.control.agent.evidence import Span
from beamloop.control.instrument import Series


class ImageCount:
    def __init__(self, lag_s: float) -> None:
        self._lag_s = lag_s
        self._seen: tuple[str, bool] | None = None
        self._believed_from = 0.0
        self._images = 0
        self._reset = False

    def join(self, images: int, listed: tuple[Series, ...], span: Span) -> tuple[Series, ...] | None:
        """None: the PV may not have caught up with the series' start or end. Read both again."""
        if not listed:
            return listed
        series = listed[-1]
        if self._seen != (series.id, series.ended):
            if self._seen is None or self._seen[0] != series.id:
                self._images, self._reset = 0, False
            self._seen, self._believed_from = (series.id, series.ended), span.received + self._lag_s
            return None
        if span.sent < self._believed_from:
            return None
        self._reset |= images < self._images
        if not self._reset:
            self._images = images
        return (
            *listed[:-1],
            replace(series, captured=max(series.captured, series.first_frame + self._images)),
        )
