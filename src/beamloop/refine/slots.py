"""Which of a worker's hits run now. Pure: the caller starts and stops the tries.

The most urgent hit gets the next free slot. Slow work of another priority gives its slot back when urgent hits would
otherwise wait, but only once, or a hit that hangs might never reach its limit. The next time, and once a try has
overrun badly, it steps aside: it goes on until its time limit, but no longer counts, so that hits which hang cannot
block the worker. At most `max(slots, 8)` tries stand aside at once.

While a lane on the machine claims its cores, hits only trickle, and those that a verdict waits for get a small share of
a core. They can be indexed later, and the lane's frames cannot. On a machine that is too small for good, the
worker takes turns with the lane, so that results still become final.
"""

import math

from beamloop.refine.job_queue import Job, JobQueue, Key
from beamloop.refine.protocol import MAX_VECTOR_BYTES, Priority, WorkCredit

_SPARE_S = 0.02  # Work held beyond a round trip, for the moments when the broker is busy.
_MAX_SPARE_HITS = 1000
_COST_MEMORY_HITS = 100
_URGENT_WAIT_S = 0.2  # A shorter wait is not worth the work that would be thrown away.
_OVERTAKEN_COSTS = 4
_LEAST_ASIDE = 8
TRICKLE_EVERY_S = 1.0  # Or as often as one hit takes. A worker that answered nothing would be called stuck.
# Urgent hits may take this share of a core, and save up so much processor time. Beyond that they trickle too.
URGENT_SHARE, URGENT_PROCESSOR_S = 0.025, 0.15
# After giving way for so long, a worker takes a turn. In a short one it would fill all its slots, and lose no speed.
MOST_GIVEN_S, TURN_S = 20.0, 2.0
_OVERRUN_COSTS, _LEAST_OVERRUN_S = 8, 0.15


class Slots:
    """The tries that run, and what a hit has lately cost."""

    def __init__(self, backlog: JobQueue, count: int, first_overrun_s: float) -> None:
        """Until a hit has been timed, a try overruns after `first_overrun_s`."""
        self._first_overrun_s = first_overrun_s
        self._backlog = backlog
        self._count = count
        self._running: dict[Key, tuple[Job, float]] = {}  # With their starting times, oldest first.
        self._aside: dict[Key, float] = {}
        self.cost_s = 1.0  # Until it is known, nothing is held beyond the slots.
        self._timed = 0
        self._giving_way = self._has_turn = False
        self._trickled_at = -math.inf
        self._processor_s = self._given_s = 0.0
        self._for_urgent_s = URGENT_PROCESSOR_S  # The processor time that is left to them.
        self._noted_at = math.inf

    def note_machine(self, processor_s: float, now: float, *, is_claimed: bool) -> None:
        """`processor_s` is what the whole worker has used so far."""
        passed_s = max(now - self._noted_at, 0.0)
        self._given_s = max(
            self._given_s + passed_s * (1 if self._giving_way else -MOST_GIVEN_S / TURN_S), 0.0
        )
        self._has_turn = self._given_s > (0.0 if self._has_turn else MOST_GIVEN_S)
        has_urgent = self._backlog.waiting[Priority.URGENT] or any(
            job.priority == Priority.URGENT for job, _ in self._running.values()
        )
        used_s = processor_s - self._processor_s if self._giving_way and has_urgent else 0.0
        self._for_urgent_s = min(self._for_urgent_s + URGENT_SHARE * passed_s, URGENT_PROCESSOR_S) - used_s
        self._giving_way = is_claimed and not self._has_turn
        self._processor_s, self._noted_at = processor_s, now

    def credit(self, round_trip_s: float, now: float) -> WorkCredit:
        spare = min(int(self._count * (round_trip_s + _SPARE_S) / self.cost_s), _MAX_SPARE_HITS)
        hits = self._count + len(self._aside) + spare * (not self._giving_way)
        return WorkCredit(self._count, self.cost_s, hits, MAX_VECTOR_BYTES, now)

    def take_back(self, start_s: float = 0.0) -> list[Key]:
        """The tries to stop, newest first since they lose least. Their hits wait again.

        None, if the indexer would need longer to start again than they need to end.
        """
        may_wait = int(_URGENT_WAIT_S * self._count / self.cost_s) + self._count - len(self._running)
        wanted = len(self._backlog.waiting[Priority.URGENT]) - may_wait
        if wanted <= 0 or self.cost_s <= max(_URGENT_WAIT_S, start_s):
            return []
        stopped: list[Key] = []
        for job, began in [
            it for it in reversed(self._running.values()) if it[0].priority != Priority.URGENT
        ][:wanted]:
            if not job.stopped:
                job.stopped = True
                self._backlog.put_back(job)
                stopped.append(job.key)
            elif len(self._aside) < max(self._count, _LEAST_ASIDE):
                del self._running[job.key]
                self._aside[job.key] = began
        return stopped

    def fill(self, now: float) -> list[Job]:
        """The tries to start."""
        overrun_s = max(_OVERRUN_COSTS * self.cost_s, _LEAST_OVERRUN_S)
        overrun_before = now - (overrun_s if self._timed else max(overrun_s, self._first_overrun_s))
        while self._running and len(self._aside) < max(self._count, _LEAST_ASIDE):
            key, (_, began) = next(iter(self._running.items()))
            if began > overrun_before:
                break
            del self._running[key]
            self._aside[key] = began
        started = []
        while len(self._running) < self._count and (job := self._start_next(now)):
            self._running[job.key] = job, now
            started.append(job)
        return started

    def finished(self, key: Key, now: float, completed: bool) -> None:
        """A try that hung or crashed is not `completed`, and says nothing about this machine's speed."""
        began = self._vacate(key)
        if completed:
            self._learn(now - began)

    def stopped(self, key: Key, now: float) -> None:
        """On a machine that has turned slow, every try is overtaken by a hedge. So a long one counts as it is."""
        held_s = now - self._vacate(key)
        if held_s > _OVERTAKEN_COSTS * self.cost_s:
            self._learn(held_s, memory=self._count)

    def _start_next(self, now: float) -> Job | None:
        if self._giving_way and not (self._backlog.waiting[Priority.URGENT] and self._for_urgent_s > 0):
            if now < self._trickled_at + max(TRICKLE_EVERY_S, self.cost_s):
                return None
            self._trickled_at = now
        return self._backlog.start_next()

    def _vacate(self, key: Key) -> float:
        return self._aside.pop(key) if key in self._aside else self._running.pop(key)[1]

    def _learn(self, held_s: float, memory: int = _COST_MEMORY_HITS) -> None:
        self._timed = min(self._timed + 1, memory)
        self.cost_s += (max(held_s, 1e-5) - self.cost_s) / self._timed
        self._timed -= memory < _COST_MEMORY_HITS  # The next whole try outweighs such a guess.
