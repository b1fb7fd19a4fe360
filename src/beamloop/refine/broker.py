"""Which worker gets which hit. Pure: events and the time come in, and messages for workers go out.

Every hit of the backlog is either waiting or leased to a worker. Losing a worker puts its hits back, and says nothing
about them. Handing out a hit takes the same time however many workers there are.
"""

from collections import OrderedDict, defaultdict
from dataclasses import dataclass, field
from itertools import groupby
from typing import Any

from beamloop.net.host import Connection
from beamloop.refine.backlog import MAX_JOBS, Backlog, Job, Key
from beamloop.refine.protocol import (
    MAX_VECTOR_BYTES,
    Abandon,
    Answer,
    Priority,
    Rerank,
    WorkCredit,
    pack_work,
)

# Work held beyond a round trip. It covers the scheduler's pace, and is all that a new hit can queue behind.
HOLD_S = 0.15


@dataclass(eq=False)
class _Worker:
    connection: Connection  # Only handed back in `outbox`.
    credit: WorkCredit
    leases: list[dict[Key, Job]] = field(default_factory=lambda: [{} for _ in Priority])

    def room(self, priority: int) -> int:
        return self.credit.hits - sum(map(len, self.leases[: priority + 1]))


class Broker:
    def __init__(self) -> None:
        self.backlog = Backlog()
        self.outbox: list[
            tuple[Connection, tuple[Any, ...]]
        ] = []  # The arguments of `send`, for each worker.
        self.workers: dict[Connection, _Worker] = {}
        self._holders: dict[Key, _Worker] = {}
        # For each priority, the workers with room for it, in the order of their turns.
        self._with_room: list[OrderedDict[_Worker, None]] = [OrderedDict() for _ in Priority]

    def credit(self, round_trip_s: float, now: float) -> WorkCredit:
        credits = [worker.credit for worker in self.workers.values()]
        slots = sum(credit.slots for credit in credits)
        rate_hz = sum(credit.slots / credit.cost_s for credit in credits)
        hits = sum(credit.hits for credit in credits) + int(rate_hz * (round_trip_s + HOLD_S))
        cost_s = slots / rate_hz if slots else 1.0
        return WorkCredit(slots, cost_s, min(hits, MAX_JOBS // 8), MAX_VECTOR_BYTES, now)

    def worker_offered(self, connection: Connection, credit: WorkCredit) -> None:
        if (worker := self.workers.get(connection)) is None:
            worker = self.workers[connection] = _Worker(connection, credit)
        worker.credit = credit
        self._review(worker)

    def worker_lost(self, connection: Connection) -> None:
        if (worker := self.workers.pop(connection, None)) is None:
            return
        for turns in self._with_room:
            turns.pop(worker, None)
        for leases in worker.leases:
            for key, job in reversed(leases.items()):
                del self._holders[key]
                self.backlog.put_back(job)

    def worker_answered(
        self, connection: Connection, run: int, answers: list[Answer]
    ) -> list[tuple[Job, Answer]]:
        """Returns the answers that are final."""
        final = []
        for answer in answers:
            key = run, answer.frame
            self._release([key], unless=connection)
            if job := self.backlog.finish(key):
                final.append((job, answer))
        if worker := self.workers.get(connection):
            self._review(worker)
        return final

    def rerank(self, order: Rerank) -> None:
        self.backlog.rerank(order)
        for worker in self.workers.values():
            jobs = [job for leases in worker.leases for job in leases.values()]
            if jobs:
                worker.leases = [{job.key: job for job in jobs if job.priority == p} for p in Priority]
                self.outbox.append((worker.connection, (order,)))
                self._review(worker)

    def forget(self, keys: list[Key]) -> None:
        self._release(keys)

    def deal(self) -> None:
        """Lease waiting hits, in even shares. Workers with nothing ahead of the hit go first."""
        for priority, queue in zip(Priority, self.backlog.waiting, strict=True):
            for level in Priority.BACKFILL, priority:
                turns = self._with_room[level]
                while queue and turns:
                    worker, _ = turns.popitem(last=False)
                    share = min(worker.room(level), -(-len(queue) // (len(turns) + 1)))
                    self._lease(worker, [queue.popitem(last=False)[1] for _ in range(share)], priority)

    def _lease(self, worker: _Worker, jobs: list[Job], priority: Priority) -> None:
        for job in jobs:
            worker.leases[priority][job.key] = job
            self._holders[job.key] = worker
        for _, hits in groupby((job.hit for job in jobs), lambda hit: (hit.run, hit.cell)):
            self.outbox.append((worker.connection, pack_work(list(hits), priority)))
        self._review(worker)

    def _release(self, keys: list[Key], unless: Connection | None = None) -> None:
        """End the leases of these hits, and tell every holder but `unless`."""
        told: defaultdict[tuple[_Worker, int], list[int]] = defaultdict(list)
        for key in keys:
            if worker := self._holders.pop(key, None):
                for leases in worker.leases:
                    leases.pop(key, None)
                if worker.connection is not unless:
                    told[worker, key[0]].append(key[1])
        for (worker, run), frames in told.items():
            self.outbox.append((worker.connection, (Abandon(run, frames),)))
            self._review(worker)

    def _review(self, worker: _Worker) -> None:
        room = worker.credit.hits
        for leases, turns in zip(worker.leases, self._with_room, strict=True):
            room -= len(leases)
            if room > 0:
                turns[worker] = None
            else:
                turns.pop(worker, None)
