"""How archive nodes give workers the pixels that they integrate. Saving comes first."""

import asyncio
from typing import TYPE_CHECKING, Annotated

import msgspec

from beamloop.errors import Refused
from beamloop.model.records import BatchId, Kind
from beamloop.net.calls import Answer
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import MAX_PAYLOAD_BYTES, Message
from beamloop.storage.batch import Batch, select_rows
from beamloop.storage.protocol import Fetched
from beamloop.storage.streams import stream_kind

if TYPE_CHECKING:
    from beamloop.storage.service import Storage

READS_AT_ONCE = 2  # However many workers ask, so that they leave the disk's threads to others.


class FetchHits(Message, frozen=True):
    """The answer is `Fetched`, with these rows of a batch of frames and their pixels. Only archive nodes give it."""

    least_rank = Trust.WORKER

    batch: BatchId
    rows: Annotated[list[int], msgspec.Meta(max_length=64)]


def serve_hits(storage: "Storage") -> None:
    turn = asyncio.Semaphore(READS_AT_ONCE)

    async def fetch(request: FetchHits, _: memoryview) -> Answer:
        if stream_kind(request.batch.stream) != Kind.FRAMES:
            raise Refused("That is no batch of frames.")
        async with turn:
            if storage.writer.late or not storage.opened.is_set():
                raise Refused("It is busy with saving, or is still starting.")
            batches = await storage.log.read([request.batch], pixels=True, max_bytes=MAX_PAYLOAD_BYTES)
        chosen = (Batch.of(it.header.id, [select_rows(it.records(), request.rows)]) for it in batches)
        return Fetched(), [part for batch in chosen for part in batch.parts()]

    storage.router.call(FetchHits, fetch)
