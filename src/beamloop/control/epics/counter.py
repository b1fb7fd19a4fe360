"""Joins a PV that counts the images of the present acquisition to the series that the gateway lists. Pure.

The gateway knows only the frames that reached it. The PV knows all that were taken, but not which series they belong
to. It is read before the gateway, and a reset need not show as a fall. So a value is believed only if a new series
could not have reached it since the last reading, and if that reading was believed or a punctual image of the newest
listed series has come since. Otherwise the gateway's own count stands. A PV that stays behind the gateway does not
count the detector's images, which a warning says.

A counter that is no stream tells of each new series itself, and need not count. Until it counts a frame of the series,
the PV may still show the last count of the series before, which would stand still. So it is believed from when it shows
0 or changes, or once a saved frame shows that this series began over a lag ago. Frames that were taken by then are
late. A series whose last count nobody has read may grow.
"""

import math
from dataclasses import dataclass

from msgspec.structs import replace

from beamloop.control.agent.evidence import Span
from beamloop.control.instrument import Series
from beamloop.control.series_ids import is_of_a_stream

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
    began_after: float
    old: tuple[int, float] = (
        0,
        math.inf,
    )  # The least and the most that the series before can have left in the PV.
    saved_at: float = math.inf  # By then, an edge node had one of its frames.
    last: int = 0  # Its latest value since `reset_by`.
    last_at: float | None = None
    started: bool = False  # It has left the series before behind.
    late: tuple[int, float] = 0, 0.0  # What it showed by then, and how late that may have been.
    final: bool = False  # It has shown the last count.
    believed: int = 0  # The highest that is known to be of this series.
    tied: bool = False
    fell: bool = False
    ended_at: float = math.inf
    ahead: tuple[int, float] | None = None  # A count of the gateway's that the PV lacks, and since when.


class ImageCount:
    def __init__(self, lag_s: float, rate_hz: float) -> None:
        self.rate_hz = rate_hz  # The highest at which the detector is known to run.
        self._lag_s = lag_s
        self._watched: _Watched | None = None
        self._read_at = -math.inf
        self._awake_at = math.inf  # For one lag, an IOC that wakes may answer with what it knew before.
        self._counter_counts = False
        self._final: dict[str, Series] = {}  # The listed series whose last count the PV has shown.

    @property
    def counts_alone(self) -> bool:
        """Whether the counter has so far left all counting to the PV."""
        return self._watched is not None and not self._counter_counts

    @property
    def unproven_run(self) -> int | None:
        """The run of a series that only a saved frame can show to have begun."""
        watched = self._watched
        if watched and _is_uncounted(watched.before) and not watched.started and watched.saved_at == math.inf:
            return watched.before.run
        return None

    def on_frame_saved(self, run: int, now: float) -> None:
        if self._watched and run == self.unproven_run:
            self._watched.saved_at = now

    def join(self, images: int | None, listed: tuple[Series, ...], span: Span) -> tuple[Series, ...]:
        """`images` is None if the PV does not answer."""
        self._awake_at = math.inf if images is None else min(self._awake_at, span.received + self._lag_s)
        if not listed:
            return listed
        self._counter_counts = self._counter_counts or not all(map(_is_uncounted, listed))
        series, watched = listed[-1], self._watched
        if watched is None or watched.before.id != series.id:
            began_after = max(self._read_at, span.sent - _UNREAD_S)
            before, watched = watched, _Watched(series, span.received + self._lag_s, began_after)
            if before and not self._counter_counts and [before.before.id] == [it.id for it in listed[-2:-1]]:
                watched.old = before.believed, before.believed if before.final else math.inf
            self._watched = watched
        watched.ended_at = min(watched.ended_at, span.received) if series.ended else math.inf
        if images is None or span.sent < self._awake_at:
            watched.tied, watched.before, watched.ahead = False, series, None
            series = replace(series, behind_s=_UNREAD_S)
        else:
            self._see(watched, images, series, span)
        self._read_at = span.sent
        newest = self._raised(watched, series, span)
        if self._counter_counts:
            return *listed[:-1], newest
        return *self._earlier(listed, newest), newest

    def _earlier(self, listed: tuple[Series, ...], newest: Series) -> list[Series]:
        """All but the newest, for a counter that has never counted. Those before one with a run are settled."""
        self._final = {it.id: self._final[it.id] for it in listed[:-1] if it.id in self._final}
        if newest.ended:
            self._final[newest.id] = newest
        with_run = max((n for n, it in enumerate(listed) if it.run is not None), default=0)
        return [
            replace(self._final[it.id], run=it.run)
            if it.id in self._final
            else replace(it, ended=False, may_grow=n >= with_run)
            for n, it in enumerate(listed[:-1])
        ]

    def _see(self, watched: _Watched, images: int, series: Series, span: Span) -> None:
        punctual = not series.behind_s and not 0 < series.late_below >= series.captured
        of_a_new_series = _RATE_MARGIN * self.rate_hz * (span.received - self._read_at + self._lag_s)
        if (
            is_of_a_stream(series.id)
            and watched.before.captured == series.first_frame
            and images > of_a_new_series
        ):
            watched.reset_by = span.received + self._lag_s  # Some PVs are reset only by the trigger.
        running, watched.before = punctual and series.captured > watched.before.captured, series
        if span.sent < watched.reset_by and not (watched.started or _is_reset(watched, images)):
            return
        watched.tied = images > of_a_new_series and (running or (watched.tied and images >= watched.last))
        if _is_uncounted(series) and not watched.started:
            self._look_for_start(watched, images, series, span)
        else:
            watched.fell = watched.fell or images < watched.last
        watched.last, watched.last_at = images, span.sent
        if watched.tied or (_is_uncounted(series) and watched.started and not watched.fell):
            watched.believed = max(watched.believed, images)
            # A 0 may be a reset that came after frames which nobody saw counted.
            watched.final = images > 0 and span.sent >= watched.ended_at + self._lag_s
        if watched.fell or (watched.ahead and _as_count(images, series) >= watched.ahead[0]):
            watched.ahead = None
        elif running and watched.ahead is None:
            watched.ahead = series.captured, span.received

    def _look_for_start(self, watched: _Watched, images: int, series: Series, span: Span) -> None:
        if watched.last_at is not None and images < watched.last:
            watched.began_after = watched.last_at
        changed = watched.last_at is not None and images != watched.last
        begun_by = min(watched.saved_at, watched.ended_at) if watched.saved_at < math.inf else math.inf
        proven = span.sent >= begun_by + self._lag_s
        watched.started = images == 0 or changed or proven or _is_reset(watched, images)
        if watched.started and images:
            watched.late = _as_count(images, series), self._read_at - watched.began_after

    def _raised(self, watched: _Watched, series: Series, span: Span) -> Series:
        # By then, a PV that is counting has been seen to change.
        if _is_uncounted(series) and not watched.started and span.sent <= watched.reset_by + 2 * self._lag_s:
            series = replace(series, behind_s=max(series.behind_s, span.sent - watched.began_after))
        series = replace(
            series,
            late_below=max(series.late_below, watched.late[0]),
            late_s=max(series.late_s, watched.late[1]),
        )
        if watched.ahead and span.sent > watched.ahead[1] + self._lag_s + _BEHIND_FOR_S:
            series = replace(series, warnings=(*series.warnings, _UNDERCOUNTS))
        ended = span.sent >= watched.ended_at + self._lag_s  # The PV may still have to show the last images.
        ended = ended and (self._counter_counts or watched.final)
        return replace(
            series, captured=max(series.captured, _as_count(watched.believed, series)), ended=ended
        )


def _is_reset(watched: _Watched, images: int) -> bool:
    return not watched.old[0] <= images <= watched.old[1]


def _is_uncounted(series: Series) -> bool:
    """Whether a counter that tells of each series in time has counted no frame of this one."""
    return series.captured == series.first_frame and not is_of_a_stream(series.id)


def _as_count(images: int, series: Series) -> int:
    return images + (0 if series.joined_late else series.first_frame)
