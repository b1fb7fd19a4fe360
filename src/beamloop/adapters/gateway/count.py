"""The count of one series' images, and how late each step of it was. Pure.

An image is counted once the gateway can say when it was taken, or has waited long enough for that. It is saved
meanwhile. So the start of a series goes to no transition merely because nothing was known of it yet.
"""

import math
from typing import NamedTuple

from beamloop.adapters.gateway.lateness import PATIENCE_S, UNKNOWN_DELAY_S, Lateness, Origin
from beamloop.adapters.gateway.protocol import Sighting
from beamloop.control.instrument import BEHIND_KEPT_S

_SPARE_S = 0.03  # Of the counter's lag: the next image may be this much later than the last.
_PUNCTUAL_S = 0.1  # An image that arrives within this of the end of its exposure has lain in no queue.
_WORST_KEPT_S = 30.0  # For an agent that has missed some readings.
_LONGEST_BATCH_S = 5.0
_WILD_STEP = 1 << 17  # An id so far beyond the count needs a second one near it.


class _Stamp(NamedTuple):
    origin: Origin | None
    time_s: float

    def delay_s(self, now: float) -> float:
        return (
            min(now - self.origin.taken_after(self.time_s), UNKNOWN_DELAY_S)
            if self.origin
            else UNKNOWN_DELAY_S
        )


class Count:
    """`captured` never falls, and never passes `seen`."""

    def __init__(self, first_frame: int, stream: Lateness, drift_s: float = 0.0) -> None:
        """`drift_s` is what an earlier gateway had found for this series."""
        self._earlier_drift_s = drift_s
        self.seen = self.captured = (
            first_frame  # One more than the highest id that came, and that is counted.
        )
        self.late_below, self.worst_s = 0, 0.0
        self.warnings: tuple[str, ...] = ()  # About the images that were counted last.
        self._stream = stream
        self._newest = _Stamp(None, 0.0)
        # The first image that is not counted was taken no earlier than this, and exactly then if it has come itself.
        self._next, self._next_came = self._newest, False
        self._waits_since = math.inf
        self._period_s = math.inf  # The shortest time from one image to the next. No exposure is longer.
        self._late: list[tuple[float, float]] = []  # Recent late steps: when, and how late.
        self._retriggered_at = 0  # From this id on, timestamps surely count from the newest origin.
        self._wild = -_WILD_STEP  # The newest id that lay far beyond the count.

    def note(self, sighting: Sighting, idle_at: float, now: float, *, in_turn: bool) -> None:
        """Take in some images, whose receiver last had nothing to read at `idle_at`.

        `in_turn`: no image of a later series has come.
        """
        (lowest, highest), (first_s, last_s) = sighting.numbers, sighting.times_s
        if not self._is_believed(lowest, highest):
            highest, last_s = lowest if lowest < self.seen + _WILD_STEP else -1, first_s
        origin = self._newest.origin
        if highest >= self.seen:
            if origin is None or last_s <= self._newest.time_s:
                self._retriggered_at = highest if origin else 0
                date_s = sighting.series_date_s and sighting.series_date_s + self._earlier_drift_s
                origin = self._stream.begin(last_s, date_s, now, in_turn=in_turn)
            else:
                period_s = (last_s - self._newest.time_s) / (highest + 1 - self.seen)
                self._period_s = min(self._period_s, period_s)
            self._stream.note(origin, last_s, idle_at, now)
            self._newest, self.seen = _Stamp(origin, last_s), highest + 1
            if self._next.origin is None:
                self._next = _Stamp(origin, 0.0)
        if lowest <= self.captured <= highest and not self._next_came:
            self._next, self._next_came = _Stamp(self._newest.origin, first_s), True

    def note_undated(self, seen: int, *, sure: bool = False) -> None:
        """Another register was told of these images. `sure`: it believed their ids."""
        if seen > self.seen and (sure or self._is_believed(seen - 1, seen - 1)):
            self.seen = seen

    def catch_up(self, now: float) -> bool:
        """Count what has come, unless a moment's wait may show that it was punctual. Returns whether all is."""
        if self.captured == self.seen:
            return True
        self._waits_since, origin = min(self._waits_since, now), self._newest.origin
        if origin:
            self._stream.date(origin)
            self._stream.date(self._next.origin or origin)
            if self._stream.awaits_clock(origin) and now < self._waits_since + PATIENCE_S:
                return False
            self.warnings = self._stream.warnings(origin, now)
        if late_s := self._lateness_s(self._next, now):
            # The next image may only have been overtaken.
            if origin and not self._next_came and now < self._waits_since + self._stream.counter_lag_s / 2:
                return False
            recent = self._late and now < self._late[-1][0] + _WORST_KEPT_S
            self.late_below, self.worst_s = self.seen, max(late_s, self.worst_s if recent else 0.0)
            self._late = [*(it for it in self._late if it[0] > now - BEHIND_KEPT_S), (now, late_s)]
        self.captured, self._waits_since = self.seen, math.inf
        self._next, self._next_came = self._newest, False
        return True

    @property
    def drift_s(self) -> float:
        """Of its timestamps against the detector's clock. A gateway that joins could not tell that from a delay."""
        origin = self._newest.origin
        return self._earlier_drift_s + (self._stream.drift_s(origin) if origin else 0.0)

    @property
    def misjudged(self) -> bool:
        return bool(self._newest.origin and self._newest.origin.refuted)

    @property
    def in_doubt(self) -> bool:
        return self._newest.origin is None or self._newest.origin.doubt_s > self._stream.counter_lag_s

    def newest_age(self, now: float) -> tuple[int, float] | None:
        """The id of the newest image, and about how long ago it was taken. An undated one counts as prompt."""
        if (origin := self._newest.origin) is None:
            return None
        doubt_s = origin.doubt_s if origin.doubt_s < math.inf else 0.0
        return self.seen - 1, now - origin.latest - origin.time_s + doubt_s

    def age_s(self, sighting: Sighting, now: float) -> float:
        """The longest that any of these images, which have just been noted, can have been on its way."""
        origin = self._newest.origin
        if not sighting.images or origin is None:
            return UNKNOWN_DELAY_S
        age_s = now - origin.taken_after(sighting.times_s[0])
        if age_s == math.inf:
            age_s = min(now - origin.after - sighting.times_s[0], UNKNOWN_DELAY_S)
        # The timestamps of an image that another has overtaken may count from an earlier trigger.
        return age_s if sighting.numbers[0] >= self._retriggered_at else max(age_s, UNKNOWN_DELAY_S)

    def is_punctual(self, time_s: float, now: float) -> bool:
        """Whether the image with this timestamp, which has just been noted, came too soon to have lain in a queue."""
        origin, stream = self._newest.origin, self._stream
        usual_s = (stream.declared_s or min(self._period_s, stream.counter_lag_s)) + _PUNCTUAL_S
        return _Stamp(origin if time_s <= self._newest.time_s else None, time_s).delay_s(now) <= usual_s

    def waiting_s(self, now: float) -> float:
        """How late the images that have come, and are not counted, are by now."""
        return self._lateness_s(self._next, now) if self.captured < self.seen else 0.0

    def behind_s(self, now: float, *, quiet: bool) -> float:
        """The worst lateness of the last moment, and of images that may still be queued behind the latest."""
        late_s = [late_s for at, late_s in self._late if not self._is_over(at, late_s, now)]
        if not quiet and (origin := self._newest.origin):
            late_s.append(self._lateness_s(self._newest, origin.seen_at))
        return max(self.waiting_s(now), *late_s, 0.0)

    def _is_over(self, at: float, late_s: float, now: float) -> bool:
        """Prompt images end a lateness. A silence of about its own length may be only the wait for the next batch."""
        wait_s = min(1.5 * (late_s + self._stream.counter_lag_s), _LONGEST_BATCH_S)
        origin = self._newest.origin
        return at <= (origin.seen_at if origin and now < at + wait_s else now) - BEHIND_KEPT_S

    def _lateness_s(self, stamp: _Stamp, now: float) -> float:
        """How much older the image may be than the counter's lag allows."""
        return max(stamp.delay_s(now) + _SPARE_S - self._stream.counter_lag_s, 0.0)

    def _is_believed(self, lowest: int, highest: int) -> bool:
        """The count never comes back, so one damaged id must not take it beyond the rest of the series."""
        if highest < self.seen + _WILD_STEP:
            return True
        before, self._wild = self._wild, highest
        return any(0 < abs(highest - other) < _WILD_STEP for other in (lowest, before))
