"""Serves a database to the store's clients.

Nothing is answered from a copy that is not known to be current.
"""

import asyncio
from contextlib import suppress
from typing import NoReturn, Protocol

import msgspec

from beamloop.control.store.protocol import (
    HEARTBEAT_S,
    StoreCommit,
    StoreCommitted,
    StoreEntries,
    StoreRead,
    StoreWatch,
    Writes,
)
from beamloop.control.store.table import Table
from beamloop.net.calls import Answer, Router
from beamloop.net.health import Health
from beamloop.net.host import Connection


class Database(Protocol):
    """`confirm` and `commit` raise `Unreachable` when the outcome is unknown."""

    table: Table

    async def run(self) -> NoReturn:
        """Keep `table` up to date."""

    async def confirm(self) -> None:
        """Return once `table` holds every commit that had finished when this was called."""

    async def commit(self, expected: Writes, writes: Writes) -> bool: ...

    def health(self) -> Health: ...


class StoreServer:
    def __init__(self, database: Database, router: Router) -> None:
        self._database = database
        router.call(StoreRead, self._read)
        router.call(StoreCommit, self._commit)
        router.session(StoreWatch, self._watch)

    async def _read(self, request: StoreRead, _: memoryview) -> Answer:
        await self._database.confirm()
        entries = self._database.table.select(request.keys, request.prefixes)
        return StoreEntries(), [msgspec.msgpack.encode(entries)]

    async def _commit(self, request: StoreCommit, _: memoryview) -> Answer:
        return StoreCommitted(await self._database.commit(request.expect, request.writes))

    async def _watch(self, request: StoreWatch, connection: Connection) -> None:
        await self._database.confirm()
        with self._database.table.watched(request.prefixes) as watcher:
            while True:
                connection.send(StoreEntries(), msgspec.msgpack.encode(watcher.take()))
                await connection.drain()
                with suppress(TimeoutError):
                    async with asyncio.timeout(HEARTBEAT_S):
                        await watcher.changed.wait()
                if not watcher.unsent:
                    # A member that is cut off hears of no changes either. It must not pass for a quiet one.
                    await self._database.confirm()
