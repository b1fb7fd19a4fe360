"""Turns causes that come and go into conditions that hold still. No I/O."""

from collections.abc import Mapping

from msgspec.structs import replace

from beamloop.api.conditions.catalogue import KINDS, OUTAGE
from beamloop.api.conditions.documents import Condition, Event

_ORDER = {code: place for place, code in enumerate(KINDS)}
_TOLERANCE_S = 0.1  # Looks that are a second apart may be a little less so.


class Tracker:
    """A condition begins once its cause has been seen in every look for its `steady_s`, and ends likewise."""

    def __init__(self) -> None:
        self._active: dict[str, Condition] = {}
        # By code: since when the looks have disagreed with `_active`, by the monotonic and by the wall clock.
        self._turning: dict[str, tuple[float, float]] = {}
        self._has_looked = False
        self.outage: Event | None = None  # The one that is going on. Its end is not known.

    @property
    def conditions(self) -> tuple[Condition, ...]:
        return tuple(sorted(self._active.values(), key=lambda it: _ORDER[it.code]))

    def see(
        self, causes: Mapping[str, tuple[str, ...]], now_s: float, unix_s: float
    ) -> tuple[list[Condition], list[Event]]:
        """Returns what has begun, and what has ended. The first look is believed at once."""
        differing = sorted(causes.keys() ^ self._active.keys())
        self._turning = {code: self._turning.get(code, (now_s, unix_s)) for code in differing}
        for code in causes.keys() & self._active.keys():
            self._active[code] = replace(self._active[code], details=causes[code])
        begun, ended = [], []
        for code, (turned_s, turned_unix_s) in list(self._turning.items()):
            kind = KINDS[code]
            if self._has_looked and now_s < turned_s + kind.steady_s - _TOLERANCE_S:
                continue
            del self._turning[code]
            if code in causes:
                words = kind.title, kind.data, kind.action, causes[code]
                self._active[code] = Condition(code, kind.severity, turned_unix_s, *words)
                begun.append(self._active[code])
            else:
                ended.append(as_event(self._active.pop(code), turned_unix_s))
        self._has_looked = True
        return begun, ended + self._follow_outage(unix_s, ended)

    def inherit(self, events: list[Event], unix_s: float) -> list[Event]:
        """Takes over what was going on when this process last ran. Returns those that have ended since."""
        ended = []
        for event in events:
            if event.code in self._active:
                self._active[event.code] = replace(self._active[event.code], since_unix_s=event.since_unix_s)
            elif event.code == OUTAGE and self.outage:
                self.outage = replace(self.outage, since_unix_s=event.since_unix_s)
            else:
                ended.append(replace(event, until_unix_s=unix_s))
        return ended

    def _follow_outage(self, unix_s: float, ended: list[Event]) -> list[Event]:
        risks = [it for it in self.conditions if KINDS[it.code].saving]
        outage = self.outage
        if risks:
            since_unix_s = outage.since_unix_s if outage else min(it.since_unix_s for it in risks)
            titles = dict.fromkeys((*(outage.details if outage else ()), *(it.title for it in risks)))
            self.outage = Event(OUTAGE, since_unix_s, since_unix_s, "Saving was at risk", tuple(titles))
            return []
        self.outage = None
        until_unix_s = max((it.until_unix_s for it in ended), default=unix_s)
        return [replace(outage, until_unix_s=until_unix_s)] if outage else []


def as_event(condition: Condition, until_unix_s: float) -> Event:
    return Event(condition.code, condition.since_unix_s, until_unix_s, condition.title, condition.details)
