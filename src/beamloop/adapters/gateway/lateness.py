"""The earliest that images can have been taken. Pure: dates, timestamps and times of arrival go in.

Timestamps count from the start of a series, so they show how far each image has fallen behind the promptest one. They
cannot show how long that one was on its way. That follows from the series' date and the detector's clock, or from a
delay that the site declares. With neither, an image may be of any age.
"""

import math
from dataclasses import dataclass

from beamloop.adapters.gateway.clock import DetectorClock

UNKNOWN_DELAY_S = 3600.0
QUIET_S = 0.3  # Longer than TCP takes to send a lost packet again, or ZeroMQ to connect.
PATIENCE_S = 2.0  # Long enough to learn the offset of a clock that has just been set, or shows whole seconds.
_CONSEQUENCE = "detector: its images cannot be dated, so results are stale, and frames go to transitions."
UNDATED = _CONSEQUENCE + " {cause} Or declare stream_delay_s under [detector]."

_TICK_DRIFT = 2e-4  # The most that timestamps are taken to differ in pace from the gateway's clock.
_REDATED_S = (
    5.0  # Readings of the clock improve a date for so long. Later ones would only add the clock's drift.
)
_DATE_ERROR_S = 0.1  # An image that arrives longer than this before its own date refutes that date.
_DRAINED_AFTER_S = 2.0  # A backlog that gains less than the declared delay in this time is taken to be over.
_NO_DATE = "They have no series_date with a time zone. Let whatever sends them add it."
_JOINED = f"{_CONSEQUENCE} The gateway joined this series midway, so they may be a backlog. Arm it again."
_WRONG_DATE = "Their series_date does not fit the detector's clock. Arm it again."


@dataclass(eq=False)
class Origin:
    """The moment, by the gateway's clock, from which some timestamps count."""

    date_s: float | None  # By the detector's clock.
    after: float  # The earliest that it can be if its series follows the one that was seen before it.
    begun_at: float  # When its first image arrived.
    latest: float  # The promptest image's arrival, less its timestamp.
    time_s: float  # The newest image's timestamp.
    seen_at: float  # The newest image's arrival.
    earliest: float = -math.inf  # By its date, if that is known.
    dated_at: float = math.inf  # When it was first known.
    doubt_s: float = math.inf  # The longest that the promptest image can have been on its way.
    refuted: bool = False  # It was dated, and a later image showed that the date was wrong.
    believed: float = -math.inf  # With a declared delay: what `latest` was when that was last believed.
    draining_until: float = -math.inf  # Its images have lately come faster than they were taken.

    def taken_after(self, time_s: float) -> float:
        """The earliest that the image with this timestamp can have been taken."""
        return self.latest - self.doubt_s + time_s


class Lateness:
    """Dates the series of one stream.

    With `declared_s` it ignores all dates. An image is then taken to reach a waiting receiver within that time.
    """

    def __init__(self, counter_lag_s: float, declared_s: float | None = None) -> None:
        self.counter_lag_s, self.declared_s = counter_lag_s, declared_s
        self.clock = DetectorClock()
        self._origin: Origin | None = None  # Of the newest series.

    def begin(self, time_s: float, date_s: float | None, now: float, *, in_turn: bool) -> Origin:
        """The origin for an image whose timestamp does not follow on from those so far. `note` must follow.

        `in_turn`: no image of a later series has come.
        """
        before = self._origin if in_turn else None
        after = before.taken_after(before.time_s) - time_s if before else -math.inf
        origin = Origin(date_s, after, now, now - time_s, time_s, now)
        self._origin = origin if in_turn else self._origin
        return origin

    def note(self, origin: Origin, time_s: float, idle_at: float, now: float) -> None:
        """Take in the newest image of this origin. Its receiver last had nothing to read at `idle_at`."""
        origin.latest = min(origin.latest + _TICK_DRIFT * (now - origin.seen_at), now - time_s)
        origin.time_s, origin.seen_at = time_s, now
        if self.declared_s is not None:
            since_last_s = max(origin.latest - origin.after, self.declared_s)
            origin.doubt_s = min(origin.doubt_s, since_last_s, self.declared_s + now - idle_at)
            if origin.latest + _TICK_DRIFT * time_s < origin.believed - self.declared_s - _DATE_ERROR_S:
                origin.believed, origin.draining_until = -math.inf, now + _DRAINED_AFTER_S
            if origin.draining_until > -math.inf:
                draining = now < origin.draining_until
                origin.doubt_s = min(since_last_s, UNKNOWN_DELAY_S) if draining else self.declared_s
            if origin.doubt_s < self.counter_lag_s or origin.draining_until > -math.inf:
                origin.believed = max(origin.believed, origin.latest + _TICK_DRIFT * time_s)
        self.date(origin)

    def drift_s(self, origin: Origin) -> float:
        """How much later its timestamps have come to count from than its date says. 0 if it is not dated."""
        if self.declared_s is not None or origin.date_s is None or origin.doubt_s == math.inf:
            return 0.0
        most_s = _TICK_DRIFT * origin.time_s
        before = origin.latest + _DATE_ERROR_S + most_s
        dated = self.clock.earliest(origin.date_s, likely_after=origin.after, before=before)
        return min(max(origin.taken_after(0.0) - dated, -most_s), most_s) if dated > -math.inf else 0.0

    def date(self, origin: Origin) -> None:
        """Bring the origin up to date with what is known of the detector's clock."""
        if self.declared_s is not None or origin.date_s is None or origin.refuted:
            return
        before = origin.latest + _DATE_ERROR_S + _TICK_DRIFT * origin.time_s
        if origin.earliest == -math.inf:
            origin.dated_at = max(origin.seen_at, self.clock.confirmed_at)
        if self.clock.confirmed_at < origin.dated_at + _REDATED_S:
            origin.earliest = self.clock.earliest(origin.date_s, likely_after=origin.after, before=before)
        if -math.inf < origin.earliest <= before:
            drift_s = _TICK_DRIFT * max(origin.seen_at - origin.dated_at, 0.0)
            origin.doubt_s = min(origin.doubt_s, max(origin.latest - origin.earliest + drift_s, 0.0))
        else:
            origin.refuted, origin.doubt_s = origin.doubt_s < math.inf, math.inf

    def awaits_clock(self, origin: Origin) -> bool:
        """Whether its images look late, and the next readings of the detector's clock may show that they are not."""
        dated = self.declared_s is None and origin.date_s is not None
        unconfirmed = (
            self.clock.confirmed_at < origin.begun_at and origin.seen_at < origin.begun_at + PATIENCE_S
        )
        return dated and unconfirmed and origin.doubt_s > self.counter_lag_s

    def warnings(self, origin: Origin, now: float) -> tuple[str, ...]:
        """What the operator must be told if these images cannot be dated."""
        if origin.doubt_s < math.inf:
            return ()
        if self.declared_s is not None:
            return (_JOINED,)
        cause = _NO_DATE if origin.date_s is None else self.clock.trouble(now) or _WRONG_DATE
        return (UNDATED.format(cause=cause),)
