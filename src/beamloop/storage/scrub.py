"""Reading every batch again and again, so that damage is found while another copy is still good.

Reading is all that it takes: the log stops vouching for what fails its checksum, and repair does the rest. The scrub
takes a fixed share of the time, so it is fast on a disk with room to spare and gives way on a busy one.
"""

import asyncio
from collections.abc import Callable
from typing import NoReturn

from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.segment import Segment

TWO_COPIES_SHARE = 0.25
FOUR_COPIES_SHARE = 0.02  # For what an edge node holds and the archive does too.
CHUNK_BYTES = 4 << 20
REST_S = 4.0


async def scrub(log: Log, archived: Callable[[], BatchSet]) -> None:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_sweep(log, lambda segment: not segment.batches <= archived(), TWO_COPIES_SHARE))
        tasks.create_task(_sweep(log, lambda segment: segment.batches <= archived(), FOUR_COPIES_SHARE))


async def _sweep(log: Log, chosen: Callable[[Segment], bool], share: float) -> NoReturn:
    while True:
        await asyncio.sleep(REST_S)
        for segment in log.segments[::-1]:
            if chosen(segment):
                await _read(log, segment, segment.whole.copy(), share, pixels=True)
                await _read(log, segment, segment.batches - segment.whole, share, pixels=False)


async def _read(log: Log, segment: Segment, unread: BatchSet, share: float, *, pixels: bool) -> None:
    while (unread := unread & (segment.whole if pixels else segment.batches)) and segment in log.segments:
        began = log.host.now()
        batches = await log.read_from(segment, unread, pixels=pixels, max_bytes=CHUNK_BYTES)
        unread -= BatchSet.of(batch.header.id for batch in batches)
        del batches
        await asyncio.sleep(min((log.host.now() - began) * (1 / share - 1), REST_S))
