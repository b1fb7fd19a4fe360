"""A compute centre in virtual time: one broker that serves its slots in order of priority, behind a link."""

from collections import deque
from dataclasses import dataclass

import numba
import numpy as np

from beamloop.refine.protocol import Priority


@dataclass(frozen=True)
class Indexer:
    slots: int
    ok_s: float  # Medians of log-normal costs.
    fail_s: float
    round_trip_s: float = 0.04
    link_down_s: tuple[float, float] | None = None  # The link fails between these times after each move.


BUILT_IN = Indexer(8, 0.0015, 0.004)
EXPENSIVE = Indexer(1024, 0.4, 1.2)
SLOW_FAILURES = Indexer(1024, 0.2, 2.0)
SLOW_SUCCESSES = Indexer(1024, 2.0, 0.2)


class Centre:
    def __init__(self, indexer: Indexer, random: np.random.Generator) -> None:
        self.indexer, self.random = indexer, random
        self._free_at_s = np.zeros(indexer.slots)
        self.forget()

    def credit(self, tick_s: float) -> int:
        indexer = self.indexer
        mean_cost_s = (indexer.ok_s + indexer.fail_s) / 2
        return round(indexer.slots * (1 + (indexer.round_trip_s + 2 * tick_s) / mean_cost_s))

    def send(self, now_s: float, frames: np.ndarray, indexable: np.ndarray, priority: Priority) -> None:
        costs_s = np.where(indexable, self.indexer.ok_s, self.indexer.fail_s)
        costs_s = costs_s * np.exp(0.5 * self.random.normal(size=len(frames)))
        self._queues[priority].append((now_s + self.indexer.round_trip_s / 2, frames, costs_s))
        self.outstanding[priority] += len(frames)

    def forget(self) -> None:
        """The ledger is gone, and with it whatever was outstanding. Slots stay busy until their hits end."""
        self.outstanding = dict.fromkeys(Priority, 0)
        self._queues = {priority: deque() for priority in Priority}
        self._running = np.zeros((0, 3))  # Frame, priority, and when the answer is back at the ledger.

    def demote(self) -> None:
        """What was urgent now waits its turn with the steady sample."""
        self._queues[Priority.SAMPLE].extend(self._queues[Priority.URGENT])
        self._queues[Priority.URGENT].clear()
        self._running[self._running[:, 1] == Priority.URGENT, 1] = Priority.SAMPLE
        self.outstanding[Priority.SAMPLE] += self.outstanding[Priority.URGENT]
        self.outstanding[Priority.URGENT] = 0

    def answers(self, now_s: float) -> np.ndarray:
        """The frames whose outcomes have come back by now."""
        started, half_trip_s = [self._running], self.indexer.round_trip_s / 2
        for priority, queue in self._queues.items():
            while queue and queue[0][0] <= now_s + half_trip_s:
                arrival_s, frames, costs_s = queue.popleft()
                ends_s = _start(self._free_at_s, costs_s, arrival_s, now_s + half_trip_s)
                count = len(ends_s)
                started.append(
                    np.column_stack([frames[:count], np.full(count, priority), ends_s + half_trip_s])
                )
                if count < len(frames):
                    queue.appendleft((arrival_s, frames[count:], costs_s[count:]))
                    break
        running = np.concatenate(started)
        done = running[:, 2] <= now_s
        self._running, finished = running[~done], running[done].astype(np.int64)
        for priority, count in zip(Priority, np.bincount(finished[:, 1], minlength=3).tolist(), strict=True):
            self.outstanding[priority] -= count
        return finished[:, 0]


@numba.njit(cache=True)
def _start(free_at_s, costs_s, arrival_s, until_s):
    """Give each hit in turn the slot that is free first. Returns the ends of those that start before `until_s`."""
    ends_s = np.empty(len(costs_s))
    for place in range(len(costs_s)):
        slot = free_at_s.argmin()
        start_s = max(free_at_s[slot], arrival_s)
        if start_s >= until_s:
            return ends_s[:place]
        free_at_s[slot] = ends_s[place] = start_s + costs_s[place]
    return ends_s
