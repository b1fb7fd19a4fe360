"""When images were taken, from their timestamps and the times of their arrival. Pure.

Timestamps count from the start of a series. Its promptest image shows the latest that this start can have been, but
not how long that image had waited. That doubt lasts until images come at the pace of their timestamps, which those of a
backlog do not: for a while, or until the stream falls quiet. Until then, all that is known is that a series began after
the last image of the one before.

A link that can barely carry the stream keeps that pace now and then by chance. So the pace counts only once it has been
kept for as long as it was missed.

Bursts that the link draws out keep no pace among themselves. But if the stream falls quiet between two, and the second
begins as promptly as any image has come, then the link was waiting for it.

Series that follow each other closely are joined by their dates, so that a delay which grows between them shows too.
"""

import math
from bisect import bisect_right
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import compress, groupby, islice
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table

UNKNOWN_DELAY_S = 3600.0
QUIET_S = 0.3  # Longer than TCP takes to send a lost packet again.
PATIENCE_S = 2.0  # A doubt that lasts longer is most likely a real backlog.

_CLOCK_DRIFT = 2e-4  # The most that the detector's clock is taken to differ in pace from ours.
_PACE_WINDOW_S, _WARY_PACE_WINDOW_S = 0.8, 3.0  # The second after a backlog, which may be draining slowly.
_LONGEST_PACE_WINDOW_S = 5.0  # The wary one grows to this while the stream does not fall quiet.
_JITTER_S = 0.015  # Of the promptest image of a quarter of the window. A shorter span gets less.
_SURPRISE_S = 0.04  # An image that is this much prompter than was believed possible refutes the belief.
_SLOW_START_S = 0.15
_RECENT_S = 0.05
_LEAST_SPAN_S = 0.05  # Images that were taken within less look the same however they come.
_MOST_OWED_S, _FORGIVEN_S = 15.0, 1.0  # The second covers a backlog that was read at once.


@dataclass(eq=False)
class Origin:
    """Bounds on the moment, by our clock, from which some timestamps count."""

    earliest: float
    latest: float
    surely_after: float  # Rests on no belief about these images.
    time_s: float  # Of the newest image.
    seen_at: float
    refuted: bool = False  # Its images were taken for punctual, and later ones showed that they were not.
    date_s: float | None = None  # Of its series, by the detector's clock.

    @property
    def doubt_s(self) -> float:
        return self.latest - self.earliest

    def taken_after(self, time_s: float) -> float:
        return min(self.earliest, self.latest) + time_s

    def latest_of_next(self, date_s: float | None, now: float) -> float:
        """The `latest` of a series with this date, whose first image comes now.

        The detector's clock may be set at any time, and it may wait for a trigger after the date. So dates count only
        across a short break, and only if they leave room for this series.
        """
        if date_s is None or self.date_s is None or date_s - self.date_s <= self.time_s:
            return math.inf
        break_s = now - self.seen_at
        return self.latest + date_s - self.date_s + _CLOCK_DRIFT * break_s if break_s <= QUIET_S else math.inf


class _Arrival(NamedTuple):
    at: float
    origin: Origin
    offset_s: float  # The arrival less the timestamp.


class _Pace:
    """For how long the stream must still keep its pace, after it has missed it.

    Punctual images keep coming back to one level of their offsets, and never get below it. A backlog wanders.
    """

    def __init__(self) -> None:
        self.owed_s = 0.0
        self._held_s = 0.0  # At a new level. It is owed only because that level may yet be left.
        self._lowest_s = self._highest_s = 0.0  # Of the offsets of this series.
        self.begin(0.0, 0.0, 0.0)

    def begin(self, offset_s: float, break_s: float, now: float) -> None:
        """A level that has lasted to the end of its series was kept, so that time pays instead of being owed.

        That is only so after a slow start. Offsets that range more widely are those of a backlog.
        """
        kept_s = 2 * self._held_s if self._highest_s - self._lowest_s < _SLOW_START_S else 0.0
        self.owed_s = max(self.owed_s - kept_s - break_s, 0.0)
        self._lowest_s = self._highest_s = offset_s
        self._paid_s = self._held_s = 0.0  # The first, at the present level.
        self._level_s, self._noted_at, self._reached_at, self._moved_at = offset_s, now, now, -math.inf

    def note(self, offset_s: float, now: float) -> None:
        step_s, self._noted_at = now - self._noted_at, now
        above_s = offset_s - self._level_s
        self._lowest_s, self._highest_s = min(self._lowest_s, offset_s), max(self._highest_s, offset_s)
        self._level_s += math.copysign(_CLOCK_DRIFT * step_s, above_s)
        if abs(above_s) <= _JITTER_S:
            self._reached_at = now
            if now <= self._moved_at + _PACE_WINDOW_S:
                self._held_s = now - self._moved_at
        elif above_s < 0 or now > self._reached_at + _WARY_PACE_WINDOW_S:
            self._level_s, self._reached_at, self._moved_at = offset_s, now, now
            self.owed_s, self._paid_s = self.owed_s + self._paid_s, 0.0
            self._held_s = 0.0
        if not self._moved_at < now - _PACE_WINDOW_S < self._reached_at:
            self.owed_s = min(self.owed_s + min(step_s, QUIET_S), _MOST_OWED_S)
        elif step_s < self.owed_s:
            self.owed_s, self._paid_s = self.owed_s - step_s, self._paid_s + step_s
        else:
            self.owed_s = self._paid_s = 0.0


class Lateness:
    """One view of one stream, across its series."""

    def __init__(self) -> None:
        self.doubted_since = -math.inf  # Minus infinity while no backlog is suspected.
        self.origin: Origin | None = None  # Of the newest image.
        self._arrivals: deque[_Arrival] = deque()
        self._pace, self._wary = _Pace(), False
        self._paced_at = self._quiet_after = self._resumed_at = -math.inf

    def begin(self, time_s: float, date_s: float | None, now: float) -> Origin:
        """For an image whose timestamp does not follow on from those so far. `note` must follow."""
        offset_s, before = now - time_s, self.origin
        last_taken = before.taken_after(before.time_s) if before else -math.inf
        latest = min(offset_s, before.latest_of_next(date_s, now)) if before else offset_s
        earliest = last_taken - time_s
        self.origin = origin = Origin(earliest, latest, earliest, time_s, now, date_s=date_s)
        self._pace.begin(offset_s, now - before.seen_at if before else 0.0, now)
        if before is None or origin.doubt_s > QUIET_S:
            self._doubt(now, wary=before is not None and before.seen_at > last_taken + QUIET_S)
        elif self._paced(now - _PACE_WINDOW_S):
            # With so short a break, a stream that keeps its pace is no later than it was.
            recent = [
                it for it in self._arrivals if it.origin is before and it.at >= before.seen_at - _RECENT_S
            ]
            late_s = min((it.offset_s for it in recent), default=before.latest) - before.taken_after(0.0)
            origin.earliest = max(earliest, min(offset_s - late_s * (late_s > _JITTER_S), latest))
        return origin

    def note(self, origin: Origin, time_s: float, now: float) -> None:
        """For the newest image that has come with this origin."""
        drift_s, latest = _CLOCK_DRIFT * (now - origin.seen_at), origin.latest
        rested = origin.seen_at == self._quiet_after and time_s > origin.time_s + QUIET_S
        origin.time_s, origin.seen_at = time_s, now
        origin.latest, origin.surely_after = (
            min(latest + drift_s, now - time_s),
            origin.surely_after - drift_s,
        )
        if origin.doubt_s >= 0:
            origin.earliest += max(origin.latest - latest, 0.0)
        elif origin.doubt_s >= -_SURPRISE_S:
            origin.earliest = max(origin.earliest - drift_s, origin.latest)
        else:
            origin.refuted = True
            origin.earliest = origin.surely_after if origin.surely_after <= origin.latest else -math.inf
            if origin is self.origin and origin.doubt_s > QUIET_S:
                self._doubt(now, wary=True)
        if origin is self.origin:
            if self._resumed_at <= self._quiet_after:
                self._resumed_at = now
            self._arrivals.append(_Arrival(now, origin, now - time_s))
            self._pace.note(now - time_s, now)
            self._weigh_pace(origin, now)
            if rested and abs(now - time_s - latest) <= _JITTER_S:
                self._believe(origin)

    def on_empty(self, until: float) -> bool:
        """No socket had anything more by then. Returns whether the stream is quiet."""
        if (origin := self.origin) and until < origin.seen_at + QUIET_S:
            return False
        if origin and origin.seen_at > self._quiet_after:
            self._believe_if_paced(self._window_start(origin.seen_at))
            self.doubted_since, self._quiet_after = -math.inf, origin.seen_at
        return True

    def _doubt(self, now: float, *, wary: bool) -> None:
        if self.doubted_since == -math.inf:
            self.doubted_since, self._wary = now, wary
            self._arrivals.clear()

    def _weigh_pace(self, newest: Origin, now: float) -> None:
        self._wary |= -math.inf < self.doubted_since < now - PATIENCE_S
        since, arrivals = self._window_start(now), self._arrivals
        while len(arrivals) > 1 and arrivals[1].at <= now - _LONGEST_PACE_WINDOW_S:
            arrivals.popleft()
        if newest.doubt_s > 0 and arrivals[0].at <= since and now >= self._paced_at + _RECENT_S:
            self._paced_at = now
            self._believe_if_paced(since)

    def _window_start(self, end: float) -> float:
        if not self._wary:
            return end - _PACE_WINDOW_S
        return min(max(self._resumed_at, end - _LONGEST_PACE_WINDOW_S), end - _WARY_PACE_WINDOW_S)

    def _believe_if_paced(self, since: float) -> None:
        for origin in self._paced(since) if self._pace.owed_s <= _FORGIVEN_S else ():
            self._believe(origin)

    def _believe(self, origin: Origin) -> None:
        self.doubted_since, self._wary = -math.inf, False
        origin.earliest = max(origin.earliest, origin.latest)

    def _paced(self, since: float) -> list[Origin]:
        """Those of the images that have come since then, if they kept their pace.

        Nothing is known of the breaks between series, so the changes of pace within each are added up. A series speaks
        for itself and for those that follow it, never for the one before, which may have ended a backlog.
        Nor does it speak across a long break, which may have been a pause of the reader.
        """
        first = max(bisect_right(self._arrivals, since, key=lambda it: it.at) - 1, 0)
        window = groupby(islice(self._arrivals, first, None), lambda it: it.origin)
        arrivals = {origin: np.array([(it.at, it.offset_s) for it in its]) for origin, its in window}
        if not arrivals:
            return []
        spans_s = np.cumsum([np.ptp(it[:, 0] - it[:, 1]) for it in arrivals.values()])
        changes_s = np.array([_promptest_of_quarters(*it.T) for it in arrivals.values()])
        worst_s = np.maximum(
            np.ptp(changes_s.cumsum(axis=0), axis=1), np.maximum.accumulate(np.ptp(changes_s, axis=1))
        )
        # Steps from one image to the next vary by jitter alone, and not by a steady change of pace.
        scatter_s = np.sqrt(
            np.cumsum([np.diff(it[:, 1]).var() if len(it) > 1 else 0 for it in arrivals.values()])
        )
        allowed_s = np.minimum(_JITTER_S * spans_s / _PACE_WINDOW_S + 2 * scatter_s, _JITTER_S)
        paced = (_spans_since_a_break(arrivals.values()) >= _LEAST_SPAN_S) & (worst_s <= allowed_s)
        return list(compress(arrivals, paced)) if paced[-1] else []


def _spans_since_a_break(arrivals: Iterable[Table]) -> Table:
    """For each series, the time that its timestamps span, with those of the series that it follows closely."""
    spans_s, span_s, last_taken = [], 0.0, -math.inf
    for its in arrivals:
        times_s, began = its[:, 0] - its[:, 1], its[:, 1].min()
        span_s = np.ptp(times_s) + span_s * (began <= last_taken + QUIET_S)
        spans_s.append(span_s)
        last_taken = began + times_s[-1]
    return np.array(spans_s)


def _promptest_of_quarters(arrivals: Table, offsets_s: Table) -> list[float]:
    """Quarters of the time that the timestamps span. An empty one takes the next image."""
    times_s = arrivals - offsets_s
    starts = np.searchsorted(times_s, np.linspace(times_s[0], times_s[-1], 4, endpoint=False))
    return list(np.minimum.reduceat(offsets_s, np.minimum(starts, len(times_s) - 1)))
