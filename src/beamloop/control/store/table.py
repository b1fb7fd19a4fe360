"""A store node's copy of all entries, from which it answers reads and feeds watches.

It holds only what is durable, and changes by whole commits. A watcher's backlog is bounded by the size of the
store, because later writes to a key replace earlier ones.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from beamloop.control.store.protocol import Writes


class Watcher:
    def __init__(self, prefixes: tuple[str, ...]) -> None:
        self.prefixes = prefixes
        self.unsent: dict[str, bytes | None] = {}
        self.changed = asyncio.Event()

    def take(self) -> dict[str, bytes | None]:
        entries, self.unsent = self.unsent, {}
        self.changed.clear()
        return entries


class Table:
    def __init__(self) -> None:
        self.entries: dict[str, bytes] = {}
        self._watchers: list[Watcher] = []

    def select(self, keys: tuple[str, ...], prefixes: tuple[str, ...]) -> dict[str, bytes]:
        found = [key for key in keys if key in self.entries]
        if prefixes:
            found += [key for key in self.entries if key.startswith(prefixes)]
        return {key: self.entries[key] for key in sorted(found)}

    def apply(self, writes: Writes) -> None:
        for key, value in writes.items():
            if value is None:
                self.entries.pop(key, None)
            else:
                self.entries[key] = value
            for watcher in self._watchers:
                if key.startswith(watcher.prefixes):
                    watcher.unsent[key] = value
                    watcher.changed.set()

    @contextmanager
    def watched(self, prefixes: tuple[str, ...]) -> Iterator[Watcher]:
        """The watcher starts with all the present entries unsent."""
        watcher = Watcher(prefixes)
        watcher.unsent.update(self.select((), prefixes))
        self._watchers.append(watcher)
        try:
            yield watcher
        finally:
            self._watchers.remove(watcher)
