"""Runs an indexer plug-in in child processes, one for each busy slot, which stay alive between hits.

Whatever a hit does to a child, the worker goes on: the child's whole process group is killed and another is started.
A plug-in that cannot even start is the machine's fault and not the hit's, so that ends the worker instead.
One that only refuses a cell which it has never loaded leaves that cell's hits waiting.
Children start in the background, where no time limit of a hit and no cancelled try can touch them.
"""

import asyncio
import logging
import os
from collections import Counter
from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.errors import BeamloopError, InputError
from beamloop.model.records import CRYSTAL, Table
from beamloop.net.children import Child
from beamloop.refine.plugin import Frame
from beamloop.refine.protocol import Hit
from beamloop.refine.time_limit import within
from beamloop.science.first_cell import first_cell

log = logging.getLogger(__name__)

START_S = 600.0  # The longest that a plug-in may take to load a cell.
REFUSED_FOR_S = 30.0  # Then the cell is offered again.


class IndexerCrashed(BeamloopError):
    """This try at a hit killed the indexer. The engine can still be used."""


class CellRefused(InputError):
    """The plug-in does not start with this cell. The engine can still be used."""


class _Child(Child):
    noun, crashed = "indexer", IndexerCrashed
    cell = ""  # The one that it has loaded.


class PluginEngine:
    def __init__(self, cluster: Cluster) -> None:
        self._config = cluster.indexing
        self._folder = cluster.path(".")
        self._cluster = cluster
        self._children: list[_Child] = []
        self._idle: list[_Child] = []
        self._wanted: Counter[str] = Counter()  # By cell: the hits that wait for a child.
        self._readying: dict[asyncio.Task[None], str] = {}  # With the cell that each loads.
        self._most_readying = len(os.sched_getaffinity(0))
        self._failure: InputError | None = None
        self._loaded: set[str] = set()
        self._refused: dict[str, CellRefused] = {}
        self._changed = asyncio.Event()
        self.start_s = 0.0  # What the latest child took to get ready.

    async def prepare(self) -> None:
        child = await self._child_for(first_cell(self._cluster).text())
        self._idle.append(child)  # Not in one statement: the wait replaces the list.

    async def index(self, hit: Hit, limit_s: Callable[[], float] | None = None) -> Table:
        """Raises `TimeoutError` once a child has spent that long on the hit, by default `timeout_s`."""
        return np.frombuffer(await self._ask(hit.cell, Frame.PEAKS, hit.q.tobytes(), limit_s), CRYSTAL)

    async def index_all(self, hits: Sequence[Hit]) -> list[Table]:
        """One child takes these hits of one cell in turn, and has `timeout_s` for them all."""
        request = msgspec.msgpack.encode([hit.q.tobytes() for hit in hits])
        replies = msgspec.msgpack.decode(await self._ask(hits[0].cell, Frame.MANY_PEAKS, request, None))
        return [np.frombuffer(it, CRYSTAL) for it in replies]

    async def _ask(
        self, cell: str, kind: Frame, request: bytes, limit_s: Callable[[], float] | None
    ) -> bytes:
        child = await self._child_for(cell)
        try:
            async with within(limit_s or (lambda: self._config.timeout_s)):
                reply = await child.ask(kind, request)
            self._idle.append(child)
        finally:
            self._changed.set()
        return reply

    async def close(self) -> None:
        """Wait for the children to end. They also do if the worker is killed."""
        for task in self._readying:
            task.cancel()
        await asyncio.gather(*self._readying, return_exceptions=True)
        await asyncio.gather(*(child.dismiss() for child in self._children))

    async def _child_for(self, cell: str) -> _Child:
        """Whichever is first to be idle with that cell."""
        self._wanted[cell] += 1
        try:
            while self._failure is None:
                self._idle = [child for child in self._idle if child.alive]
                if child := self._take_idle(lambda its: its == cell):
                    return child
                if cell in self._refused:
                    raise CellRefused(str(self._refused[cell]))
                coming = list(self._readying.values())
                if coming.count(cell) < self._wanted[cell] and len(coming) < self._most_readying:
                    spare = self._take_idle(lambda its: not self._wanted[its])
                    self._readying[task := asyncio.create_task(self._make_ready(spare, cell))] = cell
                    task.add_done_callback(self._note_ready)
                self._changed.clear()
                await self._changed.wait()
            raise self._failure
        finally:
            self._wanted[cell] -= 1

    def _take_idle(self, suits: Callable[[str], bool]) -> _Child | None:
        if child := next((child for child in reversed(self._idle) if suits(child.cell)), None):
            self._idle.remove(child)
        return child

    async def _make_ready(self, child: _Child | None, cell: str) -> None:
        loop = asyncio.get_running_loop()
        began, is_new = loop.time(), child is None
        try:
            child = child or await self._start()
            async with asyncio.timeout(START_S):
                await child.ask(Frame.CELL, cell.encode())
        except (IndexerCrashed, OSError) as error:
            reason = f"It took over {START_S:g} s." if isinstance(error, TimeoutError) else error
            failure = CellRefused(f"The indexer {self._config.indexer!r} cannot start. {reason}")
            if cell in self._loaded:
                self._failure = InputError(str(failure))
            elif self._refused.setdefault(cell, failure) is failure:
                log.error("hits with one cell are left to other workers: %s", failure)
                loop.call_later(REFUSED_FOR_S, self._refused.pop, cell)
        else:
            self._loaded.add(cell)
            self.start_s = loop.time() - began if is_new else self.start_s
            child.cell = cell
            self._idle.append(child)

    def _note_ready(self, task: asyncio.Task[None]) -> None:
        del self._readying[task]
        self._changed.set()

    async def _start(self) -> _Child:
        arguments = self._config.indexer, *self._config.options
        child = await _Child.start("beamloop.refine.plugin", arguments, self._folder)
        self._children = [child, *(other for other in self._children if not other.ended)]
        return child
