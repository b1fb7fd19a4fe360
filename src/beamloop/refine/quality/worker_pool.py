"""A broker's queue of hits to integrate. Each worker takes one job at a time, so a busy one takes few."""

import asyncio
from contextlib import suppress

import msgspec

from beamloop.errors import Corrupt
from beamloop.net.calls import expect, receive_within
from beamloop.net.host import Connection
from beamloop.refine.quality.protocol import (
    IDLE_JOB_EVERY_S,
    JOB_TIMEOUT_S,
    IntegratedHits,
    IntegrateHits,
    Job,
    OfferIntegration,
)

MAX_JOBS = 64  # With their pixels in memory. Further hits wait in the archive.


class WorkerPool:
    """A job stays until a worker has answered it, or nobody waits for it. Callers hold `room` for each."""

    def __init__(self) -> None:
        self.room = asyncio.Semaphore(MAX_JOBS)
        self._jobs = asyncio.Queue[tuple[bytes, asyncio.Future[list[bytes]]]]()

    async def integrate(self, job: Job) -> list[bytes]:
        self._jobs.put_nowait((msgspec.msgpack.encode(job), answer := asyncio.Future[list[bytes]]()))
        return await answer

    async def serve(self, _: OfferIntegration, worker: Connection) -> None:
        while True:
            encoded, answer = b"", asyncio.Future[list[bytes]]()
            with suppress(TimeoutError):
                async with asyncio.timeout(IDLE_JOB_EVERY_S):
                    encoded, answer = await self._jobs.get()
            if answer.done():
                continue
            try:
                worker.send(IntegrateHits(), encoded)
                expect(packet := await receive_within(worker, JOB_TIMEOUT_S), IntegratedHits)
                parts = msgspec.msgpack.decode(packet.payload, type=list[bytes])
                if not answer.done():
                    answer.set_result(parts)
            except msgspec.DecodeError as error:
                raise Corrupt(f"A worker's intensities are damaged: {error}") from None
            finally:
                if encoded and not answer.done():
                    self._jobs.put_nowait((encoded, answer))
