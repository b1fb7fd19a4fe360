"""Turns causes that come and go into conditions that hold still. No I/O."""

import re
from collections.abc import Mapping

from msgspec.structs import replace

from beamloop.api.conditions.catalogue import DATA_LOST, KINDS, OUTAGE, OUTAGE_TITLE
from beamloop.api.conditions.documents import Condition, Event, Place, Span

_ORDER = {code: place for place, code in enumerate(KINDS)}
_TOLERANCE_S = 0.1  # Looks that are a second apart may be a little less so.
_MOST_REMEMBERED = 12  # Of a condition's details.
_FIGURE = re.compile(r"(?<![\w.-])\d[\d,.]*")  # Not the end of a name such as edge-1.


class Tracker:
    """A condition begins once its cause has been seen in every look for its `steady_s`, and ends likewise."""

    def __init__(self) -> None:
        self._active: dict[str, Condition] = {}
        # By code: since when the looks have disagreed with `_active`, by the monotonic and by the wall clock.
        self._turning: dict[str, tuple[float, float]] = {}
        # By code: what its details have said so far. Of those that differ only in figures, the last is kept.
        self._said: dict[str, dict[str, str]] = {}
        self._has_looked = False
        self.outage: Event | None = None  # The one that is going on. Its end is not known.

    @property
    def conditions(self) -> tuple[Condition, ...]:
        return tuple(sorted(self._active.values(), key=lambda it: _ORDER[it.code]))

    def see(
        self, causes: Mapping[str, tuple[str, ...]], now_s: float, unix_s: float, start: Place | None = None
    ) -> tuple[list[Condition], list[Event]]:
        """Returns what has begun, and what has ended. The first look is believed at once.

        An outage that begins now concerns the frames from `start` on.
        """
        differing = sorted(causes.keys() ^ self._active.keys())
        self._turning = {code: self._turning.get(code, (now_s, unix_s)) for code in differing}
        self._said = {code: self._said.get(code, {}) for code in causes.keys() | self._active.keys()}
        for code, details in causes.items():
            said = self._said[code] | {_FIGURE.sub("", it): it for it in details}
            self._said[code] = dict(list(said.items())[:_MOST_REMEMBERED])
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
                event = as_event(self._active.pop(code), turned_unix_s)
                ended.append(replace(event, details=tuple(self._said.pop(code).values())))
        ended += self._follow_outage(unix_s, ended, start)
        self._has_looked = True
        return begun, ended

    def goes_on(self, event: Event) -> bool:
        """Another process may have taken for ended what this one still sees, and frames go missing before the end."""
        if event.code != OUTAGE:
            return event.code in self._active and event.until_unix_s >= self._active[event.code].since_unix_s
        if not (self.outage and self.outage.span and (start := self.outage.span.start) and event.span):
            return False
        # A lesser risk can last for hours, and must not hide a loss meanwhile.
        is_losing = not self._active.keys().isdisjoint(("not_saving", "frames_dropped"))
        return (event.span.end or start) >= start and (is_losing or not (event.loss and event.loss.frames))

    def inherit(self, events: list[Event], unix_s: float) -> list[Event]:
        """Takes over what was going on when this process last ran. Returns those that have ended since."""
        ended = []
        for event in events:
            span = replace(event.span or Span(), unwatched=True) if event.code == OUTAGE else None
            if event.code in self._active:
                self._active[event.code] = replace(self._active[event.code], since_unix_s=event.since_unix_s)
            elif event.code == OUTAGE and self.outage:
                self.outage = replace(self.outage, since_unix_s=event.since_unix_s, span=span)
            else:
                ended.append(replace(event, until_unix_s=unix_s, span=span))
        return ended

    def _follow_outage(self, unix_s: float, ended: list[Event], start: Place | None) -> list[Event]:
        # An outage is about new frames. Saved ones may stay lost for ever, and no count of missing frames has them.
        risks = [it for it in self.conditions if KINDS[it.code].saving and it.code != DATA_LOST]
        outage = self.outage
        if risks:
            since_unix_s = outage.since_unix_s if outage else min(it.since_unix_s for it in risks)
            titles = dict.fromkeys((*(outage.details if outage else ()), *(it.title for it in risks)))
            span = (outage and outage.span) or Span(unwatched=not self._has_looked)
            span = Span(span.start or start, None, span.unwatched or "gateway_down" in self._active)
            self.outage = Event(OUTAGE, since_unix_s, since_unix_s, OUTAGE_TITLE, tuple(titles), span=span)
            return []
        self.outage = None
        until_unix_s = max((it.until_unix_s for it in ended), default=unix_s)
        return [replace(outage, until_unix_s=until_unix_s)] if outage else []


def as_event(condition: Condition, until_unix_s: float) -> Event:
    return Event(condition.code, condition.since_unix_s, until_unix_s, condition.title, condition.details)
