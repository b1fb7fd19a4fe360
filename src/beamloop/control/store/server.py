"""Serves a database to the store's clients. Nothing is answered from a copy that is not known to be current.

A disk that was rolled back looks healthy. So whenever a database cannot confirm its past, a seal is written before
any client is answered. While the seal is there, only an agent that restores the store from the control log is served.
"""

import asyncio
from contextlib import suppress
from random import Random
from typing import NoReturn, Protocol

import msgspec

from beamloop.control.store.protocol import (
    HEARTBEAT_S,
    SEAL_KEY,
    StoreCommit,
    StoreCommitted,
    StoreEntries,
    StoreRead,
    StoreWatch,
    Writes,
)
from beamloop.control.store.table import Table
from beamloop.errors import BeamloopError, Refused
from beamloop.net.calls import Answer, Router
from beamloop.net.host import Connection

ASK_PEERS_EVERY_S = 2.0


class Database(Protocol):
    """`confirm` and `commit` raise `Unreachable` when the outcome is unknown, and `Refused` if they did not try."""

    table: Table

    async def confirm(self) -> None:
        """Return once `table` holds every commit that had finished when this was called."""

    async def commit(self, expected: Writes, writes: Writes) -> bool: ...

    def doubted(self) -> bool:
        """Whether it may have forgotten commits since `trust` was last called. True at first."""

    async def confirmed_current(self) -> bool:
        """Whether another node serves the same entries and has no doubt."""

    def trust(self) -> None: ...


class StoreServer:
    def __init__(self, database: Database, router: Router, random: Random, *, logged: bool) -> None:
        """Without a control log there is nothing to compare with, and the store never seals itself."""
        self._database = database
        self._random = random
        self._logged = logged
        self._sealing = asyncio.Lock()
        router.call(StoreRead, self._read)
        router.call(StoreCommit, self._commit)
        router.session(StoreWatch, self._watch)

    async def keep_asking_peers(self) -> NoReturn:
        """Have a doubt cleared while other nodes can do that. By the time a client asks, they may be gone."""
        while True:
            await asyncio.sleep(ASK_PEERS_EVERY_S)
            if self._logged and self._database.doubted():
                with suppress(BeamloopError):
                    await self._database.confirm()
                    async with self._sealing:
                        if self._database.doubted() and await self._database.confirmed_current():
                            self._database.trust()

    async def _read(self, request: StoreRead, _: memoryview) -> Answer:
        await self._confirm(request.restoring)
        entries = self._database.table.select(request.keys, request.prefixes)
        return StoreEntries(), [msgspec.msgpack.encode(entries)]

    async def _commit(self, request: StoreCommit, _: memoryview) -> Answer:
        await self._settle_doubt()
        if request.restoring:
            return StoreCommitted(await self._database.commit(request.expect, request.writes))
        self._refuse_if_sealed()
        applied = await self._database.commit(request.expect | {SEAL_KEY: None}, request.writes)
        if not applied:
            await self._confirm(restoring=False)
        return StoreCommitted(applied)

    async def _watch(self, request: StoreWatch, connection: Connection) -> None:
        await self._confirm(restoring=False)
        with self._database.table.watched(request.prefixes) as watcher:
            while True:
                connection.send(StoreEntries(), msgspec.msgpack.encode(watcher.take()))
                await connection.drain()
                with suppress(TimeoutError):
                    async with asyncio.timeout(HEARTBEAT_S):
                        await watcher.changed.wait()
                # A member that is cut off hears of no changes either. It must not pass for a quiet one.
                if not watcher.unsent or self._database.doubted():
                    await self._confirm(restoring=False)
                self._refuse_if_sealed()

    async def _confirm(self, restoring: bool) -> None:
        await self._database.confirm()
        while self._database.doubted():
            await self._settle_doubt()
            await self._database.confirm()
        if not restoring:
            self._refuse_if_sealed()

    async def _settle_doubt(self) -> None:
        if not self._database.doubted():
            return
        await self._database.confirm()
        async with self._sealing:
            if self._database.doubted():
                needs_seal = self._logged and not await self._database.confirmed_current()
                if needs_seal and not await self._database.commit({}, {SEAL_KEY: self._random.randbytes(8)}):
                    raise Refused("It has lost its entries, and is being sealed.")
                self._database.trust()

    def _refuse_if_sealed(self) -> None:
        if SEAL_KEY in self._database.table.entries:
            raise Refused(
                "It stays closed until an agent has compared it with the witness on the edge nodes."
            )
