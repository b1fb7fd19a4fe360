"""Sending a log to one follower: new batches at once, older ones in between, and each of them once.

On a full network, a frame's rows and peaks are in the log twice: once ahead of their pixels, and once with them.
One compressed stream for the whole session then sends the repeats almost for free.
"""

import asyncio
from collections.abc import Callable
from functools import cached_property
from typing import NoReturn

import zstandard

from beamloop.config.members import MemberList
from beamloop.net.host import Connection
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.hedge import abandon
from beamloop.storage.log import Log
from beamloop.storage.protocol import HEARTBEAT_S, Followed, FollowLog
from beamloop.storage.streams import of_streams, stream_kind

MAX_LIVE_BYTES = 16 << 20  # A follower that is further behind gets the rest from the disk.
BACKLOG_CHUNK_BYTES = 1 << 20
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, window_log=22, hash_log=18)


def until_next_delivery_s(unix_s: float, pause_s: float) -> float:
    """All nodes deliver at the same ticks of the wall clock, so that a follower of many wakes and folds once for all.

    Nothing but its processor time rests on their clocks agreeing. A timer may fire early, so a near tick is left out.
    """
    return pause_s and pause_s / 8 + (-unix_s - pause_s / 8) % pause_s


class Feed:
    def __init__(self, name: str, log: Log, request: FollowLog, is_narrow: Callable[[], bool]) -> None:
        self._compresses = is_narrow if request.expands else lambda: False
        self._name, self._log = name, log
        self._kinds, self._pause_s = request.kinds, request.pause_s
        self._done = request.have
        self._told = MemberList()
        self._live: list[Batch] = []
        self._live_bytes = 0
        self._arrived = asyncio.Event()
        self._reading: asyncio.Task[list[Batch]] | None = None  # Of the backlog.

    async def serve(self, connection: Connection) -> NoReturn:
        self._log.listeners.append(self._hear)
        try:
            while True:
                await connection.drain()
                batches = self._take_live()
                if backlog := of_streams(self._log.batches - self._done, self._follows):
                    batches += await self._take_old(backlog, at_once=bool(batches))
                    if self._reading and not batches:
                        continue  # A new batch has arrived first. Without one, a disk that hangs must mean silence.
                known = self._log.host.membership.members.known
                news, self._told = (None if known == self._told else known), known
                parts = [part for batch in batches for part in batch.stored]
                if compressed := bool(parts) and self._compresses():
                    stream = self._compressor
                    parts = [
                        stream.compress(b"".join(parts)),
                        stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK),
                    ]
                connection.send(Followed(self._name, not backlog, news, compressed), *parts)
                if not backlog:
                    await self._until_due()
        finally:
            self._log.listeners.remove(self._hear)
            if self._reading:
                abandon(self._reading)

    async def _until_due(self) -> None:
        """Wait for a batch or a heartbeat, and for the next tick. The tick has mostly passed, which saves a waking."""
        loop, pause_s = (
            asyncio.get_running_loop(),
            until_next_delivery_s(self._log.host.unix_time(), self._pause_s),
        )
        tick_at, heartbeat = loop.time() + pause_s, loop.call_later(pause_s + HEARTBEAT_S, self._arrived.set)
        await self._arrived.wait()
        heartbeat.cancel()
        await asyncio.sleep(max(tick_at - loop.time(), 0))

    @cached_property
    def _compressor(self) -> "zstandard.ZstdCompressionObj":
        return zstandard.ZstdCompressor(compression_params=_COMPRESSION).compressobj()

    def _follows(self, stream: int) -> bool:
        return stream_kind(stream) in self._kinds

    def _hear(self, batches: list[Batch]) -> None:
        for batch in batches:
            if self._follows(batch.header.stream) and self._live_bytes < MAX_LIVE_BYTES:
                self._live.append(batch)
                self._live_bytes += batch.header.size_bytes
                self._arrived.set()

    def _take_live(self) -> list[Batch]:
        batches, self._live, self._live_bytes = self._live, [], 0
        self._arrived.clear()
        return self._unsent(batches)

    async def _take_old(self, backlog: BatchSet, *, at_once: bool) -> list[Batch]:
        """The next of them, unless new ones are ready first. A busy disk can take seconds to gather them."""
        if self._reading is None:
            read = self._log.read(backlog, pixels=False, max_bytes=BACKLOG_CHUNK_BYTES, oldest_first=True)
            self._reading = asyncio.create_task(read)
            self._reading.add_done_callback(lambda _: self._arrived.set())
        if not (at_once or self._reading.done()):
            await self._arrived.wait()
        if not self._reading.done():
            return []
        reading, self._reading = self._reading, None
        return self._unsent(reading.result())

    def _unsent(self, batches: list[Batch]) -> list[Batch]:
        unsent = []
        for batch in batches:
            if batch.header.id not in self._done:
                self._done.add(batch.header.id)
                unsent.append(batch)
        return unsent
