"""Past events in the control store, where they outlast restarts and every API process sees them.

Each process adds what it saw under keys of its own, and a reader joins their events. An acknowledgement names the
events that it is for, so no clock can make it hide a later one.
"""

import asyncio
from collections.abc import Mapping
from contextlib import aclosing, suppress
from itertools import islice
from typing import NamedTuple, NoReturn

import msgspec
from msgspec.structs import replace

from beamloop.api.conditions.catalogue import OUTAGE
from beamloop.api.conditions.documents import Event, Loss, Span
from beamloop.control.store import Store
from beamloop.errors import Unreachable

PREFIX = "conditions/"
EVENT_PREFIX = PREFIX + "past/"  # Followed by the time of its beginning, so the keys are in order.
MOST_EVENTS = 5000  # Beyond it, the oldest are deleted.
KEYS_A_COMMIT = 50
RETRY_S = 1.0
NOTICED_APART_S = 5.0  # Two processes notice one beginning within so long of each other.

ONGOING_PREFIX = PREFIX + "ongoing/"  # Followed by the process's name.
_SEEN_PREFIX = PREFIX + "seen/"  # Followed by an acknowledged event's key. It holds the loss that was told.
_KNOWN_LOSSES_KEY = PREFIX + "known-losses"
_ACKNOWLEDGED_UNTIL_KEY = PREFIX + "acknowledged"  # Release 0.7.0 kept one time for all.
_NO_LOSS = Loss(0, 0)


class Joined(NamedTuple):
    event: Event
    keys: tuple[str, ...]  # Of the stored events that it is made of.


def joined(events: Mapping[str, Event]) -> list[Joined]:
    """Oldest first. Events with one code that overlap, in time or in frames, are one as several processes saw it."""
    found: list[Joined] = []
    newest: dict[str, int] = {}  # By code: its place in `found`.
    for key, event in sorted(events.items(), key=lambda it: it[1].since_unix_s):
        place = newest.get(event.code)
        if place is None or not _are_of_one_time(found[place].event, event):
            newest[event.code] = len(found)
            found.append(Joined(event, (key,)))
        else:
            found[place] = _both(found[place], Joined(event, (key,)))
    whole = [it for it in found if not _span(it).start]
    for outage in sorted((it for it in found if _span(it).start), key=lambda it: _span(it).start or ()):
        if whole and (_span(outage).start or ()) < (_span(whole[-1]).end or ()):
            outage = _both(whole.pop(), outage)
        whole.append(outage)
    return sorted(whole, key=lambda it: it.event.since_unix_s)


def _are_of_one_time(earlier: Event, later: Event) -> bool:
    """Frames that lie apart outweigh the clocks."""
    one, other = earlier.span or Span(), later.span or Span()
    are_apart = any(a.end and b.start and a.end < b.start for a, b in ((one, other), (other, one)))
    return later.since_unix_s <= earlier.until_unix_s and not are_apart


def _span(it: Joined) -> Span:
    return it.event.span or Span()


def _both(one: Joined, other: Joined) -> Joined:
    events = one.event, other.event
    spans = [it.span for it in events if it.span]
    ends = [it.end for it in spans if it.end]
    span = Span(
        min((it.start for it in spans if it.start), default=None),
        max(ends) if ends and len(ends) == len(spans) else None,
        any(it.unwatched for it in spans),
    )
    losses = [it.loss for it in events if it.loss and (it.loss.frames or all(each.loss for each in events))]
    event = replace(
        one.event,
        since_unix_s=min(it.since_unix_s for it in events),
        until_unix_s=max(it.until_unix_s for it in events),
        details=max((it.details for it in events), key=len),
        loss=max(losses, key=lambda it: it.frames, default=None),
        span=span if spans else None,
    )
    return Joined(event, one.keys + other.keys)


def events_among(entries: Mapping[str, bytes]) -> list[Event]:
    stored = {
        key: msgspec.json.decode(value, type=Event)
        for key, value in entries.items()
        if key.startswith(EVENT_PREFIX)
    }
    return [it.event for it in joined(stored)]


def ongoing_among(entries: Mapping[str, bytes]) -> list[Event]:
    """What the processes last noted as going on, once for each code, unless another process has seen it end."""
    ended = {it.code: it.until_unix_s for it in sorted(events_among(entries), key=lambda it: it.until_unix_s)}
    noted = (
        event
        for key, value in entries.items()
        if key.startswith(ONGOING_PREFIX)
        for event in msgspec.json.decode(value, type=list[Event])
        if event.since_unix_s >= ended.get(event.code, 0.0)
    )
    return list({it.code: it for it in sorted(noted, key=lambda it: -it.since_unix_s)}.values())


class Past:
    """Writes wait in memory while the store is away. Events that a store has lost are put back."""

    def __init__(self, store: Store, process: str) -> None:
        self._store, self._process = store, process
        self._ongoing_key = ONGOING_PREFIX + process
        self._events: dict[str, Event] = {}
        self._joined: list[Joined] | None = None
        self._unwritten: dict[str, bytes | None] = {}
        self._ongoing = b"[]"
        self._wake = asyncio.Event()
        self._seen: dict[str, Loss] = {}  # By the key of an event.
        self.known_losses = frozenset[str]()  # What was said of lost data when somebody acknowledged that.
        self.inherited: list[Event] | None = None  # What was going on when this process last ran, once read.

    @property
    def joined(self) -> list[Joined]:
        if self._joined is None:
            self._joined = joined(self._events)
        return self._joined

    @property
    def events(self) -> list[Event]:
        return [it.event for it in self.joined]

    def add(self, event: Event) -> None:
        """It replaces this process's event with the same code and beginning."""
        self._put(f"{EVENT_PREFIX}{event.since_unix_s:015.3f}/{event.code}/{self._process}", event)
        for oldest in sorted(self._events)[:-MOST_EVENTS]:
            del self._events[oldest]
            self._write(oldest, None)
            if self._seen.pop(oldest, None) is not None:
                self._write(_SEEN_PREFIX + oldest, None)

    def revise(self, old: Joined, event: Event) -> None:
        """Puts it in the place of each part of the old one. It is added if that has none."""
        if not old.keys:
            self.add(event)
        for key in old.keys:
            if self._events.get(key, event) != event:
                self._put(key, event)

    def is_acknowledged(self, it: Joined) -> bool:
        """An outage comes back only if it turns out to have cost more than was told, whatever parts it gains."""
        told = [self._seen[key] for key in it.keys if key in self._seen]
        if it.event.code == OUTAGE:
            return any(_covers(loss, it.event.loss or _NO_LOSS) for loss in told)
        return len(told) == len(it.keys)

    def has_seen_end(self, ongoing: Event) -> bool:
        """Whether some process has watched it to its end. An outage without details is known only by its gaps."""
        return any(
            it.code == ongoing.code
            and (it.code != OUTAGE or it.details)
            and it.since_unix_s - NOTICED_APART_S <= ongoing.since_unix_s < it.until_unix_s
            for it in self._events.values()
        )

    def note_ongoing(self, events: list[Event]) -> None:
        if (encoded := msgspec.json.encode(events)) != self._ongoing:
            self._ongoing = encoded
            self._write(self._ongoing_key, encoded)

    def acknowledge(self, until_unix_s: float) -> None:
        """Of the events that there are now, those that had ended by then."""
        for it in self.joined:
            if it.event.until_unix_s <= until_unix_s and not self.is_acknowledged(it):
                for key in it.keys:
                    self._seen[key] = it.event.loss or _NO_LOSS
                    self._write(_SEEN_PREFIX + key, msgspec.json.encode(self._seen[key]))

    def acknowledge_losses(self, sentences: frozenset[str]) -> None:
        self.known_losses = sentences
        self._write(_KNOWN_LOSSES_KEY, msgspec.json.encode(sorted(sentences)))

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow())
            while True:
                await self._wake.wait()
                writes = dict(islice(self._unwritten.items(), KEYS_A_COMMIT))
                with suppress(Unreachable):
                    await self._store.commit({}, writes)
                    self._unwritten = dict(self._unwritten.items() - writes.items())
                if self._unwritten:
                    await asyncio.sleep(RETRY_S)
                else:
                    self._wake.clear()

    def _put(self, key: str, event: Event) -> None:
        self._events[key], self._joined = event, None
        self._write(key, msgspec.json.encode(event))

    def _write(self, key: str, value: bytes | None) -> None:
        self._unwritten[key] = value
        self._wake.set()

    async def _follow(self) -> None:
        async with aclosing(self._store.watch(PREFIX)) as updates:
            async for entries, whole in updates:
                if self.inherited is None:
                    self._ongoing = entries.get(self._ongoing_key) or b"[]"
                    self.inherited = msgspec.json.decode(self._ongoing, type=list[Event])
                for key in self._events.keys() - entries.keys() if whole else ():
                    self._write(key, msgspec.json.encode(self._events[key]))
                for key, value in entries.items():
                    self._take(key, value)
                if until := entries.get(_ACKNOWLEDGED_UNTIL_KEY):
                    self.acknowledge(float(until))
                    self._write(_ACKNOWLEDGED_UNTIL_KEY, None)

    def _take(self, key: str, value: bytes | None) -> None:
        if key.startswith(_SEEN_PREFIX):
            if value:
                self._seen[key.removeprefix(_SEEN_PREFIX)] = msgspec.json.decode(value, type=Loss)
            else:
                self._seen.pop(key.removeprefix(_SEEN_PREFIX), None)
        elif key == _KNOWN_LOSSES_KEY and key not in self._unwritten:
            self.known_losses = msgspec.json.decode(value or b"[]", type=frozenset[str])
        elif key.startswith(EVENT_PREFIX) and key not in self._unwritten:
            self._joined = None
            if value:
                self._events[key] = msgspec.json.decode(value, type=Event)
            else:
                self._events.pop(key, None)


def _covers(told: Loss, loss: Loss) -> bool:
    return (
        told.frames >= loss.frames
        and told.hits_without_pixels >= loss.hits_without_pixels
        and told.uncounted >= loss.uncounted
    )
