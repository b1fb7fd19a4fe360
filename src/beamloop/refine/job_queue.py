"""The hits that a broker or a worker has taken on and not yet answered.

A hit is held once, however many givers sent it, and only while one of them still wants it. Credit keeps the backlog
short. A giver that ignores its credit and fills `MAX_JOBS` is disconnected.
"""

from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TypeAlias

from beamloop.errors import Refused
from beamloop.net.host import Connection
from beamloop.refine.protocol import Hit, Priority, Rerank

MAX_JOBS = 800_000

Key: TypeAlias = tuple[int, int]
"""Run and frame."""


@dataclass(slots=True)
class Job:
    key: Key
    hit: Hit
    priority: Priority
    last_try: bool = False
    stopped: bool = False  # A try at it has given its slot to an urgent hit.
    givers: list[Connection] = field(default_factory=list)  # Only compared here, never used.


class JobQueue:
    def __init__(self) -> None:
        self.jobs: dict[Key, Job] = {}
        self.waiting: list[OrderedDict[Key, Job]] = [
            OrderedDict() for _ in Priority
        ]  # Those not yet started.

    def add(
        self, giver: Connection, hits: Iterable[Hit], priority: Priority, *, last_try: bool = False
    ) -> None:
        if len(self.jobs) >= MAX_JOBS:
            raise Refused(f"{len(self.jobs)} hits are outstanding, which is far beyond the credit.")
        for hit in hits:
            key = hit.run, hit.frame
            if (job := self.jobs.get(key)) is None:
                job = self.jobs[key] = self.waiting[priority][key] = Job(key, hit, priority, last_try)
            elif priority < job.priority:
                self._move(job, priority)
            if giver not in job.givers:
                job.givers.append(giver)

    def rerank(self, order: Rerank) -> None:
        for (run, frame), job in self.jobs.items():
            if run == order.run and order.first_frame <= frame < order.end_frame:
                self._move(job, order.priority)

    def withdraw(self, giver: Connection, keys: Iterable[Key]) -> list[Key]:
        """Returns those that nobody wants any more."""
        unwanted = []
        for key in list(keys):
            if (job := self.jobs.get(key)) and giver in job.givers:
                job.givers.remove(giver)
                if not job.givers:
                    self.finish(key)
                    unwanted.append(key)
        return unwanted

    def start_next(self) -> Job | None:
        return next((queue.popitem(last=False)[1] for queue in self.waiting if queue), None)

    def put_back(self, job: Job) -> None:
        """Put a job at the front of its priority, since it has waited its turn already."""
        queue = self.waiting[job.priority]
        queue[job.key] = job
        queue.move_to_end(job.key, last=False)

    def finish(self, key: Key) -> Job | None:
        if job := self.jobs.pop(key, None):
            self.waiting[job.priority].pop(key, None)
        return job

    def _move(self, job: Job, priority: Priority) -> None:
        if priority != job.priority and self.waiting[job.priority].pop(job.key, None) is not None:
            self.waiting[priority][job.key] = job
        job.priority = priority
