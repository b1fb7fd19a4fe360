"""Past events in the control store, where they outlast restarts and every API process sees them.

Each process writes only keys of its own, so two that disagree never fight. A reader joins their events.
"""

import asyncio
from collections.abc import Iterable, Mapping
from contextlib import aclosing, suppress
from itertools import islice
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from beamloop.api.conditions.documents import Event
from beamloop.control.store import Store
from beamloop.errors import Unreachable

PREFIX = "conditions/"
EVENT_PREFIX = PREFIX + "past/"  # Followed by the time of its beginning, so the keys are in order.
MOST_EVENTS = 5000  # Beyond it, the oldest are deleted.
KEYS_A_COMMIT = 50
RETRY_S = 1.0

_ACKNOWLEDGED_KEY = PREFIX + "acknowledged"


def joined(events: Iterable[Event]) -> list[Event]:
    """Oldest first. Events with one code that overlap are the same event, as several processes saw it."""
    found: list[Event] = []
    newest: dict[str, int] = {}  # By code: its place in `found`.
    for event in sorted(events, key=lambda it: it.since_unix_s):
        place = newest.get(event.code)
        if place is None or event.since_unix_s > found[place].until_unix_s:
            newest[event.code] = len(found)
            found.append(event)
        elif event.until_unix_s > found[place].until_unix_s:
            found[place] = replace(event, since_unix_s=found[place].since_unix_s)
    return found


def events_among(entries: Mapping[str, bytes]) -> list[Event]:
    stored = (value for key, value in entries.items() if key.startswith(EVENT_PREFIX))
    return joined(msgspec.json.decode(value, type=Event) for value in stored)


class Past:
    """Writes wait in memory while the store is away. Events that a store has lost are put back."""

    def __init__(self, store: Store, process: str) -> None:
        self._store, self._process = store, process
        self._ongoing_key = f"{PREFIX}ongoing/{process}"
        self._events: dict[str, Event] = {}
        self._joined: list[Event] | None = None
        self._unwritten: dict[str, bytes | None] = {}
        self._ongoing = b"[]"
        self._wake = asyncio.Event()
        self.acknowledged_unix_s = 0.0
        self.inherited: list[Event] | None = None  # What was going on when this process last ran, once read.

    @property
    def events(self) -> list[Event]:
        if self._joined is None:
            self._joined = joined(self._events.values())
        return self._joined

    def add(self, event: Event) -> None:
        """It replaces this process's event with the same code and beginning."""
        key = f"{EVENT_PREFIX}{event.since_unix_s:015.3f}/{event.code}/{self._process}"
        self._events[key], self._joined = event, None
        self._write(key, msgspec.json.encode(event))
        for oldest in sorted(self._events)[:-MOST_EVENTS]:
            del self._events[oldest]
            self._write(oldest, None)

    def note_ongoing(self, events: list[Event]) -> None:
        if (encoded := msgspec.json.encode(events)) != self._ongoing:
            self._ongoing = encoded
            self._write(self._ongoing_key, encoded)

    def acknowledge(self, until_unix_s: float) -> None:
        if until_unix_s > self.acknowledged_unix_s:
            self.acknowledged_unix_s = until_unix_s
            self._write(_ACKNOWLEDGED_KEY, msgspec.json.encode(until_unix_s))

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

    def _take(self, key: str, value: bytes | None) -> None:
        if key == _ACKNOWLEDGED_KEY and value:
            self.acknowledged_unix_s = max(self.acknowledged_unix_s, float(value))
        elif key.startswith(EVENT_PREFIX) and key not in self._unwritten:
            self._joined = None
            if value:
                self._events[key] = msgspec.json.decode(value, type=Event)
            else:
                self._events.pop(key, None)
