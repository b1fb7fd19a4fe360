"""Which worker gets which hit. Pure: events and the time come in, and messages for workers go out.

Every hit of the backlog is waiting, leased to one or more workers, or about to be tried again. The first real answer
ends all its leases. Losing a worker puts its hits back, and says nothing about them: only `MAX_TRIES` reported hangs or
crashes fail a hit. Handing out a hit takes the same time however many workers there are.
"""

import math
from collections import OrderedDict, defaultdict
from dataclasses import dataclass, field
from itertools import groupby
from typing import Any

from beamloop.model.records import Reason
from beamloop.net.host import Connection
from beamloop.refine.job_queue import MAX_JOBS, Job, JobQueue, Key
from beamloop.refine.protocol import (
    MAX_VECTOR_BYTES,
    MISHAPS,
    Abandon,
    Answer,
    Priority,
    Rerank,
    WorkCredit,
    pack_work,
)

MAX_TRIES = 3
_HITS_A_PACKET, _PACKET_WORK_S = 8, 0.01  # Packets, not hits, are what a broker pays for.
# Work held beyond a round trip. It covers the scheduler's pace, and is all that a new hit can queue behind.
HOLD_S = 0.15
_VECTOR_BYTES_A_SLOT = 6000  # Hits that are in a slot are in no queue. This is 500 peaks.
# A worker is slow, and a lease overdue, at this many times the usual cost of a hit, plus the slack.
_SLOW_COSTS, _SLOW_SLACK_S, _OVERDUE_SLACK_S = 4, 0.05, 0.3
_HEDGE_EVERY_COSTS = 0.2  # Each search for overdue leases reads them all, and slow hits come with many slots.


@dataclass(eq=False)
class _Worker:
    connection: Connection  # Only handed back in `outbox`.
    credit: WorkCredit
    tried: bool = False  # Until it has had a hit, its cost is a guess.
    answered: bool = False
    timed: bool = False  # Its credit has come since a real answer, so the cost in it was measured.
    leases: list[dict[Key, Job]] = field(default_factory=lambda: [{} for _ in Priority])

    def least_share(self, priority: Priority) -> int:
        """Where no verdict waits, quick hits queue briefly at one worker instead of taking a packet each."""
        turns = 1 if priority == Priority.URGENT else max(int(_PACKET_WORK_S / self.credit.cost_s), 1)
        return min(self.credit.slots * turns, _HITS_A_PACKET)

    def room(self, priority: Priority) -> int:
        return self.credit.hits - sum(map(len, self.leases[: priority + 1]))


@dataclass(slots=True)
class _Flight:
    """A hit that has left the queue."""

    job: Job
    leased_at: float
    holders: list[_Worker] = field(default_factory=list)
    mishaps: tuple[_Worker, ...] = ()  # Where it hung or crashed.
    lacking: tuple[_Worker, ...] = ()  # Where its indexer cannot run. That is no try.

    @property
    def tries(self) -> int:
        """The number of tries that have failed or still run."""
        return len(self.mishaps) + len(self.holders)


class Broker:
    """The leases of one broker's workers."""

    def __init__(self) -> None:
        self.backlog = JobQueue()
        self.outbox: list[
            tuple[Connection, tuple[Any, ...]]
        ] = []  # The arguments of `send`, for each worker.
        self.workers: OrderedDict[Connection, _Worker] = (
            OrderedDict()
        )  # The last to give a real answer is last.
        self.hedges = self.mishaps = 0
        self._flights: dict[Key, _Flight] = {}
        self._to_retry: dict[Key, _Flight] = {}
        self._usual_cost_s = 1.0
        self._hedged_at = -math.inf
        # The workers with room, in the order of their turns: for each priority, and the slow ones apart.
        self._with_room: list[OrderedDict[_Worker, None]] = [OrderedDict() for _ in Priority]
        self._slow_with_room: OrderedDict[_Worker, None] = OrderedDict()

    def credit(self, round_trip_s: float, now: float) -> WorkCredit:
        credits = [worker.credit for worker in self.workers.values()]
        slots, cost_s = sum(credit.slots for credit in credits), _mean_cost_s(credits)
        hits = sum(credit.hits for credit in credits) + int(slots / cost_s * (round_trip_s + HOLD_S))
        vector_bytes = MAX_VECTOR_BYTES + slots * _VECTOR_BYTES_A_SLOT
        return WorkCredit(slots, cost_s, min(hits, MAX_JOBS // 8), vector_bytes, now)

    def worker_offered(self, connection: Connection, credit: WorkCredit) -> None:
        if (worker := self.workers.get(connection)) is None:
            worker = self.workers[connection] = _Worker(connection, credit)
            self.workers.move_to_end(connection, last=False)
        worker.credit, worker.timed = credit, worker.answered
        self._review(worker)

    def worker_lost(self, connection: Connection) -> None:
        if (worker := self.workers.pop(connection, None)) is None:
            return
        for turns in *self._with_room, self._slow_with_room:
            turns.pop(worker, None)
        for leases in worker.leases:
            for key in reversed(list(leases)):
                self._end_lease(self._flights[key], worker)

    def worker_answered(
        self, connection: Connection, run: int, answers: list[Answer]
    ) -> list[tuple[Job, Answer]]:
        """Returns the answers that are final."""
        worker, final = self.workers.get(connection), []
        if worker is None:
            return []
        for answer in answers:
            key = run, answer.frame
            if answer.reason not in MISHAPS:
                self.workers.move_to_end(connection)
                worker.answered = True
            elif (flight := self._flights.get(key)) is None or worker not in flight.holders:
                continue
            elif answer.reason == Reason.UNAVAILABLE:
                flight.lacking += (worker,)
                able = (it for it in self.workers.values() if it not in flight.lacking)
                if (flight.mishaps or len(flight.lacking) < MAX_TRIES) and any(able):
                    self._end_lease(flight, worker)
                    continue
            else:
                self.mishaps += 1
                flight.mishaps += (worker,)
                if len(flight.mishaps) < MAX_TRIES:
                    self._end_lease(flight, worker)
                    continue
            self._land([key], unless=worker)
            if job := self.backlog.finish(key):
                final.append((job, answer))
        self._review(worker)
        return final

    def rerank(self, order: Rerank) -> None:
        self.backlog.rerank(order)
        for worker in self.workers.values():
            if jobs := [job for leases in worker.leases for job in leases.values()]:
                worker.leases = [{job.key: job for job in jobs if job.priority == p} for p in Priority]
                self.outbox.append((worker.connection, (order,)))
                self._review(worker)

    def forget(self, keys: list[Key]) -> None:
        self._land(keys)

    def deal(self, now: float) -> None:
        """Lease waiting hits, in even shares. Workers with nothing ahead of the hit go first. No verdict waits
        for a slow worker."""
        while self._to_retry and self.workers:
            _, flight = self._to_retry.popitem()
            self._lease(self._worker_to_retry(flight), [flight.job], now)
        for priority, queue in zip(Priority, self.backlog.waiting, strict=True):
            pools = [(self._with_room[level], level) for level in (Priority.BACKFILL, priority)]
            if priority != Priority.URGENT:
                pools.append((self._slow_with_room, Priority.BACKFILL))
            for turns, level in pools:
                while queue and turns:
                    worker, _ = turns.popitem(last=False)
                    even = max(-(-len(queue) // (len(turns) + 1)), worker.least_share(priority))
                    share = min(even, worker.room(level), len(queue))
                    self._lease(worker, [queue.popitem(last=False)[1] for _ in range(share)], now)

    def hedge(self, now: float) -> None:
        """Lease overdue hits to a further worker. Backfill only gets room that nothing else wants.

        Nothing is overdue until some worker has timed a hit.
        """
        timed = [worker.credit for worker in self.workers.values() if worker.timed]
        self._usual_cost_s = _mean_cost_s(timed or [worker.credit for worker in self.workers.values()])
        if not timed or now < self._hedged_at + _HEDGE_EVERY_COSTS * self._usual_cost_s:
            return
        self._hedged_at, overdue_s = now, _SLOW_COSTS * self._usual_cost_s + _OVERDUE_SLACK_S
        due_before, any_waiting = now - overdue_s, any(self.backlog.waiting)
        for flight in [it for it in self._flights.values() if it.leased_at <= due_before]:
            held = len(flight.holders)
            if not held or now - flight.leased_at < held**2 * overdue_s or flight.tries >= MAX_TRIES:
                continue
            if (priority := flight.job.priority) != Priority.BACKFILL or not any_waiting:
                tried = *flight.holders, *flight.mishaps, *flight.lacking
                if worker := next((it for it in self._with_room[priority] if it not in tried), None):
                    self._with_room[priority].move_to_end(worker)
                    self._lease(worker, [flight.job], now)
                    self.hedges += 1

    def _worker_to_retry(self, flight: _Flight) -> _Worker:
        """A worker that fails every hit must not use up this one's tries."""
        return min(
            reversed(self.workers.values()), key=lambda it: (it in flight.lacking, it in flight.mishaps)
        )

    def _lease(self, worker: _Worker, jobs: list[Job], now: float) -> None:
        """The jobs share one priority. A hit that has been tried before comes alone."""
        priority, worker.tried = jobs[0].priority, True
        for job in jobs:
            worker.leases[priority][job.key] = job
            if (flight := self._flights.get(job.key)) is None:
                flight = self._flights[job.key] = _Flight(job, now)
            flight.leased_at = now
            flight.holders.append(worker)
        last_try = self._flights[jobs[0].key].tries >= MAX_TRIES
        for _, hits in groupby((job.hit for job in jobs), lambda hit: (hit.run, hit.cell, hit.indexing)):
            self.outbox.append((worker.connection, pack_work(list(hits), priority, last_try=last_try)))
        self._review(worker)

    def _end_lease(self, flight: _Flight, worker: _Worker) -> None:
        """The hit is still unanswered."""
        key = flight.job.key
        flight.holders.remove(worker)
        for leases in worker.leases:
            leases.pop(key, None)
        if flight.holders:
            return
        if flight.mishaps or flight.lacking:
            self._to_retry[key] = flight
        else:
            del self._flights[key]
            self.backlog.put_back(flight.job)

    def _land(self, keys: list[Key], unless: _Worker | None = None) -> None:
        """End every lease of these hits, and tell each holder but `unless`."""
        told: defaultdict[tuple[_Worker, int], list[int]] = defaultdict(list)
        for key in keys:
            self._to_retry.pop(key, None)
            for worker in flight.holders if (flight := self._flights.pop(key, None)) else ():
                for leases in worker.leases:
                    leases.pop(key, None)
                if worker is not unless:
                    told[worker, key[0]].append(key[1])
        for (worker, run), frames in told.items():
            self.outbox.append((worker.connection, (Abandon(run, frames),)))
            self._review(worker)

    def _review(self, worker: _Worker) -> None:
        slow = worker.tried and worker.credit.cost_s > _SLOW_COSTS * self._usual_cost_s + _SLOW_SLACK_S
        room = worker.credit.hits
        for leases, turns in zip(worker.leases, self._with_room, strict=True):
            room -= len(leases)
            _keep_in(turns, worker, room > 0 and not slow)
        _keep_in(self._slow_with_room, worker, room > 0 and slow)


def _mean_cost_s(credits: list[WorkCredit]) -> float:
    rate_hz = sum(credit.slots / credit.cost_s for credit in credits)
    return sum(credit.slots for credit in credits) / rate_hz if rate_hz else 1.0


def _keep_in(turns: OrderedDict[_Worker, None], worker: _Worker, wanted: bool) -> None:
    if wanted:
        turns[worker] = None
    else:
        turns.pop(worker, None)
