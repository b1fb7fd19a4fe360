"""Reading every batch again and again, so that damage does not pile up beyond what parity can mend.

Reading is all that it takes: the log mends what fails its checksum, or stops vouching for it, and upkeep and repair do
the rest. Nothing waits on the scrub, so it takes a small share of the time. A busy node reads slowly, so rests long.
"""

import asyncio
from collections.abc import Awaitable
from contextlib import suppress
from typing import NoReturn, TypeVar

from beamloop.storage import segment as files
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.segment import Segment

T = TypeVar("T")

EDGE_SHARE = 0.01
ARCHIVE_SHARE = 0.05
CHUNK_BYTES = 4 << 20
REST_S = 4.0  # Between sweeps, and the most between chunks.


class Scrub:
    def __init__(self, log: Log, share: float) -> None:
        self._log, self._host, self._share = log, log.host, share

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(REST_S)
            for number in self._from_anywhere(sorted(self._log.segments.volumes)):
                async with self._log.volumes.using(number) as segments:
                    for segment in self._from_anywhere(segments):
                        await self._read(segment, segment.whole.copy(), pixels=True)
                        await self._read(segment, segment.batches - segment.whole, pixels=False)
                        await self._paced(self._check_parity(segment))

    def _from_anywhere(self, items: list[T]) -> list[T]:
        """A sweep of a large archive takes weeks. If each began at one end, restarts could starve the other."""
        first = self._host.random.randrange(len(items) + 1)
        return items[first:] + items[:first]

    async def _read(self, segment: Segment, unread: BatchSet, *, pixels: bool) -> None:
        log = self._log

        async def read_some() -> BatchSet:
            entries = await log.choose_in(segment, unread, pixels=pixels, max_bytes=CHUNK_BYTES)
            return BatchSet.of(
                one.header.id for one in await log.read_entries(segment, entries, pixels=pixels)
            )

        while (unread := unread & (segment.whole if pixels else segment.batches)) and segment in log.segments:
            unread -= await self._paced(read_some())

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
        await asyncio.sleep(REST_S if self._log.precedence.short else min(rest_s, REST_S))
        return result
