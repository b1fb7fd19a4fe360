"""How archive nodes give workers the pixels that they integrate. Saving comes first."""

import asyncio
from typing import TYPE_CHECKING, Annotated

import msgspec

from beamloop.errors import Refused
from beamloop.model.records import BatchId, Kind
from beamloop.net.calls import Answer
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Message
from beamloop.storage.batch import MAX_BATCH_BYTES, Batch, select_rows
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import Fetched
from beamloop.storage.streams import stream_kind

if TYPE_CHECKING:
    from beamloop.storage.service import Storage

READS_AT_ONCE = 2  # However many workers ask, so that they leave the disk's threads to others.
BUSY_WAIT_S = 0.1  # Before each read, while saving is behind.


class FetchHits(Message, frozen=True):
    """The answer is `Fetched`, with these rows of a batch of frames and their pixels. Only archive nodes give it."""

    least_rank = Trust.WORKER

    batch: BatchId
    rows: Annotated[list[int], msgspec.Meta(max_length=64)]
    ticket: bytes = b""  # From the job.


def serve_hits(storage: "Storage") -> None:
    turn, membership = asyncio.Semaphore(READS_AT_ONCE), storage._host.membership

    async def fetch(request: FetchHits, _: memoryview) -> Answer:
        if stream_kind(request.batch.stream) != Kind.FRAMES:
            raise Refused("That is no batch of frames.")
        if membership.lacks_proof(request.ticket, membership.ticket(request.batch, request.rows)):
            raise Refused(
                "No broker has handed out these frames. Upgrade brokers and workers of release 0.7."
            )
        async with turn:
            await storage.opened.wait()
            if storage.writer.late or storage.log.precedence.short:
                await asyncio.sleep(BUSY_WAIT_S)
            batches = await storage.log.read(
                BatchSet.of([request.batch]), pixels=True, max_bytes=MAX_BATCH_BYTES
            )
        chosen = (Batch.of(it.header.id, [select_rows(it.records(), request.rows)]) for it in batches)
        return Fetched(), [part for batch in chosen for part in batch.parts()]

    storage.router.call(FetchHits, fetch)
