"""A broker's queue of hits to integrate. A worker's session takes one job at a time, so a busy one takes few."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from beamloop.net.calls import expect, receive_within
from beamloop.net.host import Connection
from beamloop.refine.quality.protocol import (
    IDLE_JOB_EVERY_S,
    JOB_TIMEOUT_S,
    IntegratedHits,
    IntegrateHits,
    OfferIntegration,
)

MAX_JOBS = 512  # Whose intensities may be in memory. Further hits wait in the archive.
HEDGE_AFTER_S = 2.0  # A job that a worker has held so long is offered to another too.
REST_AFTER_TROUBLE_S = 1.0  # Or a worker that fails at once would take most jobs.

_Answer = tuple[IntegratedHits, bytes]


class WorkerPool:
    """A job stays until a worker has answered it, or nobody waits for it. Callers hold `room` for each."""

    def __init__(self) -> None:
        self.room = asyncio.Semaphore(MAX_JOBS)
        self.workers = 0
        self._jobs = asyncio.Queue[tuple[IntegrateHits, asyncio.Future[_Answer]]]()

    async def integrate(self, job: IntegrateHits) -> _Answer:
        """The first answer, with its payload."""
        self._jobs.put_nowait((job, answer := asyncio.Future[_Answer]()))
        return await answer

    async def serve(self, _: OfferIntegration, worker: Connection) -> None:
        self.workers += 1
        try:
            await self._give_jobs(worker)
        finally:
            self.workers -= 1

    async def _give_jobs(self, worker: Connection) -> None:
        layout = None
        while True:
            job, answer, hedge = IntegrateHits(), asyncio.Future[_Answer](), None
            with suppress(TimeoutError):
                async with asyncio.timeout(IDLE_JOB_EVERY_S):
                    while (taken := await self._jobs.get())[1].done():
                        pass
                job, answer = taken
                hedge = asyncio.get_running_loop().call_later(HEDGE_AFTER_S, self._jobs.put_nowait, taken)
            worker.send(replace(job, layout=None) if job.layout == layout else job)
            layout = job.layout or layout
            reply = expect(packet := await receive_within(worker, JOB_TIMEOUT_S), IntegratedHits)
            if hedge:
                hedge.cancel()
            if not answer.done():
                answer.set_result((reply, bytes(packet.payload)))
            if reply.trouble:
                await asyncio.sleep(REST_AFTER_TROUBLE_S)
