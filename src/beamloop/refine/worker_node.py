"""A worker: it dials one broker, and keeps its slots filled with the most urgent hits that it holds.

It keeps nothing on disk, so it may be started, killed or moved at any time.
"""

import asyncio
import itertools
import logging
import zlib

import numpy as np

from beamloop.config.cluster import Cluster, Node
from beamloop.errors import InputError
from beamloop.model.records import CRYSTAL, Reason
from beamloop.net.calls import keep_trying
from beamloop.net.host import Host
from beamloop.refine.backlog import Backlog, Job, Key
from beamloop.refine.engine import Engine, IndexerCrashed, engine_for
from beamloop.refine.intake import Intake
from beamloop.refine.protocol import MAX_VECTOR_BYTES, Answer, Rerank, WorkCredit

log = logging.getLogger(__name__)

_SPARE_S = 0.02  # Work held beyond a round trip, for the moments when the broker is busy.
_MAX_SPARE_HITS = 1000
_COST_MEMORY_HITS = 100


async def run(host: Host, cluster: Cluster, node: Node, *, engine: Engine | None = None) -> None:
    addresses = [broker.address for broker in cluster.nodes("broker")]
    if not addresses:
        raise InputError('The cluster has workers but no broker. Add a node with role = "broker".')
    # Workers spread themselves over the brokers, and move on to the next when theirs is lost.
    brokers = itertools.islice(
        itertools.cycle(addresses), zlib.crc32(node.name.encode()) % len(addresses), None
    )
    engine = engine or engine_for(host, cluster, node)
    await engine.prepare()
    async with asyncio.TaskGroup() as tasks:
        worker = _Worker(host, engine, node.slots, cluster.indexing.timeout_s, tasks)
        await keep_trying(lambda: worker.intake.take_from(next(brokers)))


class _Worker:
    def __init__(
        self, host: Host, engine: Engine, slots: int, timeout_s: float, tasks: asyncio.TaskGroup
    ) -> None:
        self.backlog = Backlog()
        self.intake = Intake(host, self, self._fill_slots)
        self._host = host
        self._engine = engine
        self._slots = slots
        self._timeout_s = timeout_s
        self._tasks = tasks
        self._running: dict[Key, asyncio.Task[None]] = {}
        self._cost_s = 1.0  # Until it is known, nothing is held beyond the slots.
        self._timed = 0

    def credit(self, round_trip_s: float, now: float) -> WorkCredit:
        spare = min(int(self._slots * (round_trip_s + _SPARE_S) / self._cost_s), _MAX_SPARE_HITS)
        return WorkCredit(self._slots, self._cost_s, self._slots + spare, MAX_VECTOR_BYTES, now)

    def rerank(self, order: Rerank) -> None:
        self.backlog.rerank(order)

    def forget(self, keys: list[Key]) -> None:
        for key in keys:
            if task := self._running.pop(key, None):
                task.cancel()

    def _fill_slots(self) -> None:
        while len(self._running) < self._slots and (job := self.backlog.start_next()):
            self._running[job.key] = self._tasks.create_task(self._try(job))

    async def _try(self, job: Job) -> None:
        began, crystals = self._host.now(), np.empty(0, CRYSTAL)
        try:
            async with asyncio.timeout(self._timeout_s):
                crystals = await self._engine.index(job.hit)
            reason = Reason.NONE if len(crystals) else Reason.NO_LATTICE
        except TimeoutError:
            reason = Reason.HUNG
        except IndexerCrashed as error:
            log.warning("run %d, frame %d: %s", *job.key, error)
            reason = Reason.CRASHED
        held_s = self._host.now() - began
        if reason != Reason.HUNG:
            self._timed = min(self._timed + 1, _COST_MEMORY_HITS)
            self._cost_s += (max(held_s, 1e-5) - self._cost_s) / self._timed
        del self._running[job.key]
        self.backlog.finish(job.key)
        self.intake.answer(job, Answer(job.hit.frame, reason, crystals, held_s))
        self._fill_slots()
