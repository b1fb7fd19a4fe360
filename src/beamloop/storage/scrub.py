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

SHARE = 0.05
CHUNK_BYTES = 4 << 20
REST_S = 4.0  # Between sweeps, and the most between chunks.


async def scrub(log: Log) -> NoReturn:
    while True:
        await asyncio.sleep(REST_S)
        # A sweep of a large archive takes days. If each began at one end, restarts could starve the other.
        first = log.host.random.randrange(len(log.segments) + 1)
        for segment in log.segments[first:] + log.segments[:first]:
            await _read(log, segment, segment.whole.copy(), pixels=True)
            await _read(log, segment, segment.batches - segment.whole, pixels=False)
            await _paced(log, _check_parity(log, segment))


async def _read(log: Log, segment: Segment, unread: BatchSet, *, pixels: bool) -> None:
    async def read_some() -> BatchSet:
        entries = await log.choose_in(segment, unread, pixels=pixels, max_bytes=CHUNK_BYTES)
        batches = await log.read_entries(segment, entries, pixels=pixels)
        return BatchSet.of(batch.header.id for batch in batches)

    while (unread := unread & (segment.whole if pixels else segment.batches)) and segment in log.segments:
        unread -= await _paced(log, read_some())


async def _check_parity(log: Log, segment: Segment) -> None:
    if segment in log.segments and not (segment.parity or segment.recovered or segment.damaged):
        entries = await log.entries(segment)
        with suppress(OSError):
            segment.parity = await log.host.offload(files.renew_parity, log.host.disk, segment, entries)


async def _paced(log: Log, work: Awaitable[T]) -> T:
    began = log.host.now()
    result = await work
    await asyncio.sleep(min((log.host.now() - began) * (1 / SHARE - 1), REST_S))
    return result
