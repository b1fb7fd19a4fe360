"""Runs an indexer plug-in in child processes, one for each busy slot, which stay alive between hits.

Whatever a hit does to a child, the worker goes on: the child's whole process group is killed and another is started.
A plug-in that cannot even start is the machine's fault and not the hit's, so that ends the worker instead.
"""

import asyncio
import os
import signal
import sys
from contextlib import suppress

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.errors import BeamloopError, InputError
from beamloop.model.records import CRYSTAL, Table
from beamloop.refine.plugin import HEADER, TIDY_UP_S, Frame
from beamloop.refine.protocol import Hit
from beamloop.science.cell import read_cell


class IndexerCrashed(BeamloopError):
    """This try at a hit killed the indexer. The engine can still be used."""


class _Child:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self._process = process
        self.cell = ""

    @property
    def alive(self) -> bool:
        return self._process.returncode is None

    async def ask(self, kind: Frame, content: bytes) -> bytes:
        """Unless this returns, the child is killed."""
        requests, replies = self._process.stdin, self._process.stdout
        if requests is None or replies is None:
            raise ValueError("the child has no pipes")
        try:
            requests.write(HEADER.pack(kind, len(content)) + content)
            reply, size = HEADER.unpack(await replies.readexactly(HEADER.size))
            content = await replies.readexactly(size)
            if reply == Frame.ERROR:
                raise IndexerCrashed(content.decode(errors="replace"))
        except BaseException as error:
            requests.close()  # A child that is still starting has no group yet, and ends when it sees this.
            self._signal(signal.SIGINT)
            asyncio.get_running_loop().call_later(TIDY_UP_S, self._signal, signal.SIGKILL)
            if isinstance(error, asyncio.IncompleteReadError):
                raise IndexerCrashed(f"The indexer ended with status {await self._process.wait()}.") from None
            raise
        return content

    async def dismiss(self) -> None:
        if self._process.stdin:
            self._process.stdin.close()
        await self._process.wait()

    def _signal(self, number: int) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)


class PluginEngine:
    def __init__(self, cluster: Cluster) -> None:
        self._config = cluster.indexing
        self._folder = cluster.path(".")
        self._first_cell = read_cell(cluster.path(cluster.indexing.cell)).text()
        self._children: list[_Child] = []
        self._idle: list[_Child] = []

    async def prepare(self) -> None:
        self._idle.append(await self._child_for(self._first_cell))

    async def index(self, hit: Hit) -> Table:
        child = await self._child_for(hit.cell)
        crystals = np.frombuffer(await child.ask(Frame.PEAKS, hit.q.tobytes()), CRYSTAL)
        self._idle.append(child)
        return crystals

    async def close(self) -> None:
        """Wait for the children to end. They also do if the worker is killed."""
        await asyncio.gather(*(child.dismiss() for child in self._children))

    async def _child_for(self, cell: str) -> _Child:
        self._idle = [child for child in self._idle if child.alive]
        child = self._idle.pop() if self._idle else await self._start()
        if child.cell != cell:
            try:
                await child.ask(Frame.CELL, cell.encode())
            except IndexerCrashed as error:
                raise InputError(f"The indexer {self._config.indexer!r} cannot start. {error}") from None
            child.cell = cell
        return child

    async def _start(self) -> _Child:
        command = sys.executable, "-m", "beamloop.refine.plugin", self._config.indexer, *self._config.options
        pipe = asyncio.subprocess.PIPE
        child = _Child(
            await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe, cwd=self._folder)
        )
        self._children = [child, *(other for other in self._children if other.alive)]
        return child
