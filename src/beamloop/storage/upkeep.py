"""A log's chores, off the path that saves: indexes, trimming, and coming back from disk errors.

A segment is removed only after what is kept of it is durable in another. Pixels are left out only if the archive
holds them twice. Rows, peaks and outcomes are never left out, so results can be rebuilt, and shed hits indexed,
without the link.
"""

import asyncio
import logging
from collections.abc import Sequence
from typing import NoReturn

from beamloop.errors import Corrupt
from beamloop.storage import segment as files
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.retention import pinned_bytes, to_merge, to_trim
from beamloop.storage.segment import Segment

logger = logging.getLogger(__name__)

PERIOD_S = 0.5
PROBE_NAME = "probe"


class Upkeep:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._host = log.host
        self.archived = BatchSet()  # The newest word from the archive. Forgetting it only delays trimming.
        self.trimmed_bytes = 0

    async def run(self) -> NoReturn:
        chores = (self._check_disk, self._write_indexes, self._trim, self._renew_recovered, self._merge)
        while True:
            for chore in chores:
                try:
                    await chore()
                except (OSError, Corrupt) as error:
                    logger.debug("%s: upkeep will try again: %s", self._host.name, error)
            await asyncio.sleep(PERIOD_S)

    async def _check_disk(self) -> None:
        log, disk = self._log, self._host.disk
        log.space.free_bytes = await self._host.offload(disk.free_bytes)
        log.space.observe(pinned_bytes(log.segments, log.whole - self.archived), self._host.now())
        if log.unreadable:
            await log.load()
        if log.disk_error:
            await self._host.offload(disk.replace, PROBE_NAME, bytes(4096))
            await self._host.offload(disk.read, PROBE_NAME)
            log.disk_error = ""

    async def _write_indexes(self) -> None:
        for segment in self._closed():
            if (entries := segment.unindexed) is not None and not segment.recovered:
                await self._host.offload(files.write_index, self._host.disk, segment.name, entries)
                if segment.unindexed is entries:
                    segment.unindexed = None
                    self._log.cache_index(segment, entries)

    async def _trim(self) -> None:
        while group := to_trim(self._closed(), self.archived, self._log.space.excess_bytes):
            await self._rewrite(group, pixels=False)
            self.trimmed_bytes += sum(segment.pixel_bytes for segment in group)
            await self._check_disk()

    async def _renew_recovered(self) -> None:
        """After a failed sync, the page cache can show a later process bytes that never reached the disk."""
        for segment in self._closed():
            if segment.recovered and segment.size_bytes < self._log.space.free_bytes:
                # An earlier try may have got as far as writing the new file.
                renewed = BatchSet.union(other.whole for other in self._log.segments if not other.recovered)
                await self._rewrite([segment], pixels=True, leaving_out=renewed)

    async def _merge(self) -> None:
        if group := to_merge(self._closed()):
            await self._rewrite(group, pixels=False)

    async def _rewrite(
        self, old: Sequence[Segment], *, pixels: bool, leaving_out: BatchSet | None = None
    ) -> None:
        log, disk, sources = self._log, self._host.disk, []
        for segment in old:
            entries = await log.entries(segment)
            sources.append((segment.name, entries[~files.among(entries, leaving_out or BatchSet())]))
        name = log.new_name(files.place_of(old[0].name))
        new, damaged = await self._host.offload(files.rewrite, disk, sources, name, pixels)
        log.damaged_batches += damaged
        log.exchange(old, new)
        for segment in old:
            await self._host.offload(files.remove, disk, segment.name)

    def _closed(self) -> list[Segment]:
        return [segment for segment in self._log.segments if segment is not self._log.open_segment]
