"""Reading every batch again and again, so that damage is found while the other copy is still good.

Reading is all that it takes: the log stops vouching for what fails its checksum, and repair does the rest.
"""

import asyncio
from typing import NoReturn

from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.segment import Segment

BYTES_PER_S = 100e6
BATCHES_PER_S = 4000
CHUNK_BYTES = 4 << 20
REST_S = 5.0


async def scrub_forever(log: Log) -> NoReturn:
    while True:
        await asyncio.sleep(REST_S)
        # Newest first: those are the ones that the archive does not hold yet.
        for segment in log.segments[::-1]:
            await _scrub(log, segment, segment.whole.copy(), pixels=True)
            await _scrub(log, segment, segment.batches - segment.whole, pixels=False)


async def _scrub(log: Log, segment: Segment, unread: BatchSet, *, pixels: bool) -> None:
    while (unread := unread & (segment.whole if pixels else segment.batches)) and segment in log.segments:
        batches = await log.read_from(segment, unread, pixels=pixels, max_bytes=CHUNK_BYTES)
        unread -= BatchSet.of(batch.header.id for batch in batches)
        size_bytes = sum(batch.header.size_bytes for batch in batches)
        await asyncio.sleep(max(size_bytes / BYTES_PER_S, len(batches) / BATCHES_PER_S))
