"""Reading every batch again and again, so that damage is found while another copy is still good.

Reading is all that it takes: the log stops vouching for what fails its checksum, and repair does the rest. The scrub
takes a fixed share of the time, so it is fast on a disk with room to spare and gives way on a busy one.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple, NoReturn

from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.segment import Segment

REST_S = 4.0


class Pace(NamedTuple):
    share: float  # Of the time.
    chunk_bytes: int  # On a busy node, each chunk also waits its turn, and that counts against the share.


TWO_COPIES = Pace(0.25, 4 << 20)
FOUR_COPIES = Pace(0.02, 4 << 20)  # For what an edge node holds and the archive does too.
# After trimming these are the last two copies, and no acknowledgement waits behind their scrub.
ARCHIVE = Pace(0.6, 32 << 20)


async def scrub(log: Log, archived: Callable[[], BatchSet], pace: Pace) -> None:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_sweep(log, lambda segment: not segment.batches <= archived(), pace))
        tasks.create_task(_sweep(log, lambda segment: segment.batches <= archived(), FOUR_COPIES))


async def _sweep(log: Log, chosen: Callable[[Segment], bool], pace: Pace) -> NoReturn:
    while True:
        await asyncio.sleep(REST_S)
        for segment in log.segments[::-1]:
            if chosen(segment):
                await _read(log, segment, segment.whole.copy(), pace, pixels=True)
                await _read(log, segment, segment.batches - segment.whole, pace, pixels=False)


async def _read(log: Log, segment: Segment, unread: BatchSet, pace: Pace, *, pixels: bool) -> None:
    while (unread := unread & (segment.whole if pixels else segment.batches)) and segment in log.segments:
        began = log.host.now()
        batches = await log.read_from(segment, unread, pixels=pixels, max_bytes=pace.chunk_bytes)
        unread -= BatchSet.of(batch.header.id for batch in batches)
        del batches
        await asyncio.sleep(min((log.host.now() - began) * (1 / pace.share - 1), REST_S))
