"""Reading every batch again and again, so that damage does not pile up beyond what parity can mend.

Reading is all that it takes: the log mends what fails its checksum, or stops advertising it, and upkeep and repair do
the rest. Nothing waits on the scrub, so it takes a small share of the time. A busy node reads slowly, so rests long.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn, TypeVar

from beamloop.net.host import Host
from beamloop.storage import segment as files
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.segment import Segment
from beamloop.storage.upkeep.precedence import Precedence

T = TypeVar("T")

EDGE_SHARE = 0.01
ARCHIVE_SHARE = 0.05
CHUNK_BYTES = 4 << 20
REST_S = 4.0  # Between sweeps, and the most between chunks.


def from_anywhere(host: Host, items: list[T]) -> list[T]:
    """A sweep of a large archive takes weeks. If each began at one end, restarts could starve the other."""
    first = host.random.randrange(len(items) + 1)
    return items[first:] + items[:first]


class Scrub:
    def __init__(self, log: Log, share: float, precedence: Precedence | None = None) -> None:
        """`precedence` says when the node is short, if that is not the log's own."""
        self._log, self._host, self._share = log, log.host, share
        self._precedence = precedence or log.precedence

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(REST_S)
            await self.sweep()

    async def sweep(self, tell: Callable[[Segment, BatchSet], Awaitable[None]] | None = None) -> None:
        """`tell` is given each segment once it has been read, with the batches that could not be."""
        for number in from_anywhere(self._host, sorted(self._log.segments.volumes)):
            async with self._log.volumes.using(number) as segments:
                for segment in from_anywhere(self._host, segments):
                    if tell and segment.damaged:  # It was read when the log was opened.
                        continue
                    lost = await self._read(segment, self._paced)
                    await self._paced(self._check_parity(segment))
                    if tell:
                        await tell(segment, lost)

    async def read_at_once(self, name: str) -> tuple[Segment | None, BatchSet]:
        """The segment of this name, if the log has it, and the batches that could not be read."""
        async with self._log.volumes.using(files.volume_of(name)) as segments:
            segment = next((it for it in segments if it.name == name), None)
            return segment, await self._read(segment, lambda work: work) if segment else BatchSet()

    async def _read(
        self, segment: Segment, pace: Callable[[Awaitable[BatchSet]], Awaitable[BatchSet]]
    ) -> BatchSet:
        """Returns what could not be read."""
        log, before = self._log, segment.batches.copy()

        async def read_some(unread: BatchSet, pixels: bool) -> BatchSet:
            entries = await log.choose_in(segment, unread, pixels=pixels, max_bytes=CHUNK_BYTES)
            # After an error, the page cache may have the only good bytes.
            cold = not (log.disk_error or segment.recovered or segment.damaged)
            batches = await log.read_entries(segment, entries, pixels=pixels, cold=cold)
            return BatchSet.of(one.header.id for one in batches)

        for pixels in True, False:
            unread = segment.whole.copy() if pixels else segment.batches - segment.whole
            while (
                unread := unread & (segment.whole if pixels else segment.batches)
            ) and segment in log.segments:
                unread -= await pace(read_some(unread, pixels))
        return before - segment.batches if segment in log.segments else before

    async def _check_parity(self, segment: Segment) -> None:
        if segment in self._log.segments and not (segment.parity or segment.recovered or segment.damaged):
            if not len(entries := await self._log.entries(segment)):
                return
            with suppress(OSError):
                segment.parity = await self._log.on_disk(
                    files.renew_parity, self._host.disk, segment, entries
                )
            if segment.parity and segment in self._log.segments:
                self._log.volumes.note_change(segment)

    async def _paced(self, work: Awaitable[T]) -> T:
        began = self._host.now()
        result = await work
        rest_s = (self._host.now() - began) * (1 / self._share - 1)
        await asyncio.sleep(REST_S if self._precedence.short else min(rest_s, REST_S))
        return result
