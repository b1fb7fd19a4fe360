"""A log's chores, off the path that saves: indexes, and coming back from disk errors."""

import asyncio
import logging
from typing import NoReturn

from beamloop.storage import segment as files
from beamloop.storage.log import Log

logger = logging.getLogger(__name__)

PERIOD_S = 0.5
PROBE_NAME = "probe"


class Upkeep:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._host = log.host

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(PERIOD_S)
            try:
                await self._round()
            except OSError as error:
                logger.debug("%s: upkeep will try again: %s", self._host.name, error)

    async def _round(self) -> None:
        log, disk = self._log, self._host.disk
        log.space.free_bytes = await self._host.offload(disk.free_bytes)
        if log.write_error:
            await self._host.offload(disk.replace, PROBE_NAME, bytes(4096))
            log.write_error = ""
        if log.unreadable:
            await log.load()
        await self._write_indexes()

    async def _write_indexes(self) -> None:
        for segment in list(self._log.segments):
            entries = segment.unindexed
            if entries is not None and segment is not self._log.open_segment:
                await self._host.offload(files.write_index, self._host.disk, segment.name, entries)
                if segment.unindexed is entries:
                    segment.unindexed = None
                    self._log.cache_index(segment, entries)
