"""A worker: it dials one broker, and keeps its slots filled with the most urgent hits that it holds.

It keeps nothing on disk, so it may be started, killed or moved at any time.
"""

import asyncio
import logging
import time

import numpy as np

from beamloop.config.cluster import Cluster, Node
from beamloop.model.records import CRYSTAL, Reason, Table
from beamloop.net.host import Host
from beamloop.refine.engine import BuiltinEngine, Engine, IndexerCrashed, OtherLattice
from beamloop.refine.engines import Engines
from beamloop.refine.homing import keep_taking, preferred_brokers
from beamloop.refine.intake import Intake
from beamloop.refine.job_queue import Job, JobQueue, Key
from beamloop.refine.plugin_engine import CellRefused, PluginEngine
from beamloop.refine.protocol import MISHAPS, Answer, Rerank, WorkCredit
from beamloop.refine.quality.integrating import keep_integrating
from beamloop.refine.slots import Slots
from beamloop.refine.time_limit import TimeLimit, within

log = logging.getLogger(__name__)


async def run(host: Host, cluster: Cluster, node: Node, *, engine: Engine | None = None) -> None:
    brokers = preferred_brokers(cluster, node)
    engines = Engines(host, cluster, node, engine)
    try:
        await engines.own.prepare()
        async with asyncio.TaskGroup() as tasks:
            worker = _Worker(host, engines, node.slots, cluster.indexing.timeout_s, tasks)
            tasks.create_task(keep_integrating(host, brokers, node.slots, worker.intake.merging))
            await keep_taking(host, worker.intake, brokers)
    finally:
        await engines.close()


class _Worker:
    def __init__(
        self, host: Host, engines: Engines, slots: int, timeout_s: float, tasks: asyncio.TaskGroup
    ) -> None:
        self.backlog = JobQueue()
        self.intake = Intake(host, self, self.fill_slots, one_of_many=True)
        self._slots = Slots(self.backlog, slots, timeout_s)
        self._host = host
        self._engines = engines
        self._limit = TimeLimit(timeout_s)
        self._tasks = tasks
        self._tries: dict[Key, asyncio.Task[None]] = {}

    def credit(self, round_trip_s: float, now: float) -> WorkCredit:
        self._limit.awake(now)
        self._slots.note_machine(time.process_time(), now, is_claimed=self._host.cores_are_claimed())
        self.fill_slots()  # Slots also come free as time passes.
        return self._slots.credit(round_trip_s, now)

    def rerank(self, order: Rerank) -> None:
        self.backlog.rerank(order)

    def forget(self, keys: list[Key]) -> None:
        for key in keys:
            if task := self._tries.pop(key, None):
                self._slots.stopped(key, self._host.now())
                task.cancel()

    def fill_slots(self) -> None:
        now = self._host.now()
        self.forget(self._slots.take_back(self._engines.start_s))
        for job in self._slots.fill(now):
            self._tries[job.key] = self._tasks.create_task(self._try(job))

    async def _index(self, engine: Engine, job: Job) -> Table:
        asked_at: list[float] = []  # The limit is first asked for when the indexer takes the hit.

        def limit_s() -> float:
            asked_at.append(self._host.now())
            return self._limit.of_try(last=job.last_try)

        # Only a plug-in's engine knows when its wait for a child has ended, so it keeps the time itself.
        if isinstance(engine, PluginEngine):
            crystals = await engine.index(job.hit, limit_s)
        elif isinstance(engine, BuiltinEngine) and engine.in_place:  # No timer could interrupt it.
            asked_at.append(self._host.now())
            crystals = await engine.index(job.hit)
        else:
            async with within(limit_s):
                crystals = await engine.index(job.hit)
        self._limit.completed(asked_at[0], self._host.now())
        return crystals

    async def _try(self, job: Job) -> None:
        began, crystals = self._host.now(), np.empty(0, CRYSTAL)
        engines, indexer = self._engines, job.hit.indexing.indexer
        try:
            if engine := engines.own if engines.is_own(indexer) else await engines.other(indexer):
                crystals = await self._index(engine, job)
                reason = Reason.NONE if len(crystals) else Reason.NO_LATTICE
            else:
                reason = Reason.UNAVAILABLE
        except OtherLattice:
            reason = Reason.OTHER_LATTICE
        except CellRefused:
            reason = Reason.UNAVAILABLE
        except TimeoutError:
            waited_s = self._host.now() - began
            log.warning("run %d, frame %d: the indexer gave no answer in %.0f s", *job.key, waited_s)
            reason = Reason.HUNG
        except IndexerCrashed as error:
            log.warning("run %d, frame %d: %s", *job.key, error)
            reason = Reason.CRASHED
        held_s = self._host.now() - began
        del self._tries[job.key]
        self._slots.finished(job.key, self._host.now(), reason not in MISHAPS)
        self.backlog.finish(job.key)
        self.intake.answer(job, Answer(job.hit.frame, reason, crystals, held_s, job.hit.indexing.version))
        self.fill_slots()
