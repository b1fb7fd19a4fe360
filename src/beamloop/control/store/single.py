"""The store on one machine: one process orders all commits, and syncs those that wait together in one write.

Only this process opens the file, so a paused client holds no lock. A commit is visible only once it is
durable. After a failed write nobody knows what the file holds, so it is read again before anything more is
answered.
"""

import asyncio
import logging
from typing import NamedTuple, NoReturn, Protocol

from beamloop.control.store.protocol import Writes
from beamloop.control.store.table import Table
from beamloop.errors import Unreachable
from beamloop.model.alarms import Alarm, Code
from beamloop.net.health import Health
from beamloop.net.host import Host

log = logging.getLogger(__name__)

MAX_WAITING_COMMITS = 1024  # Beyond it, commits are refused.
REOPEN_S = 0.2


class File(Protocol):
    """Both calls block, and raise `OSError` when the disk fails."""

    def load(self) -> dict[str, bytes]: ...

    def write(self, writes: Writes) -> None:
        """Atomic, and durable on return."""


class _Commit(NamedTuple):
    expected: Writes
    writes: Writes
    applied: asyncio.Future[bool | None]  # None: unknown.


class SingleDatabase:
    def __init__(self, host: Host, file: File) -> None:
        self.table = Table()
        self._host = host
        self._file = file
        self._waiting: list[_Commit] = []
        self._work = asyncio.Event()
        self._doubted = True
        self._trouble: str | None = "The control store is starting."

    async def run(self) -> NoReturn:
        while True:
            try:
                entries = await self._host.offload(self._file.load)
                self.table.apply(dict.fromkeys(self.table.entries) | entries)
                self._trouble, self._doubted = None, True
                while True:
                    await self._work.wait()
                    self._work.clear()
                    await self._write_waiting()
            except OSError as error:
                trouble = f"The control store's disk is failing ({error}). Free or replace it."
                if trouble != self._trouble:
                    log.error(trouble)
                self._trouble = trouble
                self._answer([None] * len(self._waiting))
            await asyncio.sleep(REOPEN_S)

    async def confirm(self) -> None:
        if self._trouble:
            raise Unreachable(self._trouble)

    async def commit(self, expected: Writes, writes: Writes) -> bool:
        await self.confirm()
        if len(self._waiting) >= MAX_WAITING_COMMITS:
            raise Unreachable(f"{MAX_WAITING_COMMITS} commits are waiting for the control store's disk.")
        commit = _Commit(expected, writes, asyncio.get_running_loop().create_future())
        self._waiting.append(commit)
        self._work.set()
        if (applied := await commit.applied) is None:
            raise Unreachable(self._trouble)
        return applied

    def doubted(self) -> bool:
        return self._doubted

    async def confirmed_current(self) -> bool:
        return False

    def trust(self) -> None:
        self._doubted = False

    def health(self) -> Health:
        health = Health(ready=not self._trouble, gauges={"keys": len(self.table.entries)})
        return health.raising(Alarm(Code.STORE, self._trouble or ""))

    async def _write_waiting(self) -> None:
        merged: dict[str, bytes | None] = {}
        outcomes: list[bool | None] = []
        for commit in self._waiting:
            holds = all(
                merged.get(key, self.table.entries.get(key)) == value
                for key, value in commit.expected.items()
            )
            if holds:
                merged.update(commit.writes)
            outcomes.append(holds)
        if merged:
            await self._host.offload(self._file.write, merged)
            self.table.apply(merged)
        self._answer(outcomes)

    def _answer(self, outcomes: list[bool | None]) -> None:
        for commit, outcome in zip(self._waiting, outcomes, strict=False):
            if not commit.applied.done():
                commit.applied.set_result(outcome)
        del self._waiting[: len(outcomes)]
