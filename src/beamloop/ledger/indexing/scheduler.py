"""Decides which hits to send next, at the moment when there is room for them.

There is no queue: the backlog is the saved hits that have no outcome, read from the ledger's entries. In order of
urgency:

1. the current epoch until its verdict is settled, and the epoch that it is compared with if that one's sample is thin;
2. a steady sample of the current epoch, spread evenly over its slices;
3. backfill, oldest first. It also gets a share at each of those priorities, so that nothing can starve it.

Frames that were screened out as salt or ice are sent like hits: `ledger.judging.hash_order` gives their places.
Backfill takes those that come after every hit of their slice only when no hit is left.
"""

import heapq
import itertools
import math
import sys
from collections.abc import Callable, Container, Mapping
from typing import NamedTuple, TypeGuard

import numpy as np

from beamloop.ledger.counting.rules import candidates_in
from beamloop.ledger.judging.sample import Sample
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.refine.protocol import Priority

# Of beam time. A change that has not shown by then is small, and more hits would not hurry it.
URGENT_S = 6.0
ENOUGH_HITS = 600  # A sample of this size knows an indexing rate to a few percent.
STEADY_SHARE = 0.4  # Of the credit, and of what the ledger has time for.
BACKFILL_FOR_ONE_HIT = {Priority.URGENT: 1 / 19, Priority.SAMPLE: 1 / 3}
RECENT_SLICES = 2400  # Older slices of a long epoch are left to backfill.
# One choice reads this many slices, and one more for every so many hits. A slice costs as much as a few dozen hits.
SLICES_AT_ONCE = 16
HITS_A_SLICE = {Priority.URGENT: 4, Priority.SAMPLE: 32}


class Order(NamedTuple):
    epoch: int
    frames: list[int]
    priority: Priority


class Scheduler:
    """Chooses hits from the review's samples, and keeps count of the backfill that each priority owes."""

    def __init__(self, review: VerdictState, awaited: Callable[[], Container[int]] = tuple) -> None:
        """The `awaited` epochs are backfilled before older ones."""
        self.backfill_at: tuple[int, int] | None = None  # The epoch and a frame of the last backfill chosen.
        self._review, self._awaited = review, awaited
        self._backfill_owed = dict.fromkeys(BACKFILL_FOR_ONE_HIT, 0.0)

    def choose(
        self,
        credit: int,
        outstanding: Mapping[Priority, int],
        stalled: Container[int] = (),
        most: int = sys.maxsize,
    ) -> list[Order]:
        """Fill one broker's credit, with at `most` so many hits. The `stalled` epochs get no backfill.

        The hits count as pending from now on, so the caller must see them answered.
        """
        if most <= 0 or not self.has_work():
            return []
        urgent, sampled, backfilled = (outstanding[priority] for priority in Priority)
        room, focus = min(credit - urgent, most), self.urgent_epochs()
        orders = self._inherited(room)
        for place, number in enumerate(focus):
            orders += self._sample(
                number, (room - size_of(orders)) // (len(focus) - place), Priority.URGENT, stalled
            )
        urgent += size_of(orders)
        if (current := self._current()) is not None and current not in focus:
            room = min(credit - urgent, max(round(STEADY_SHARE * credit), 1)) - sampled
            room = min(room, math.ceil(STEADY_SHARE * (most - size_of(orders))))
            steady = self._sample(current, room, Priority.SAMPLE, stalled)
            orders, sampled = orders + steady, sampled + size_of(steady)
        room = min(credit - urgent - sampled - backfilled, most - size_of(orders))
        orders += self._backfill(room, Priority.BACKFILL, stalled)
        return [order for order in orders if order.frames]

    def backfill(self, room: int) -> list[Order]:
        """Orders for hits of any epoch, for room that nothing else wants."""
        return [order for order in self._backfill(room, Priority.BACKFILL, ()) if order.frames]

    def has_work(self, besides: Container[int] = ()) -> bool:
        samples = (it for number, it in self._review.samples.items() if number not in besides)
        return any(it.has_waiting() and it.epoch_entries.epoch.has_cell for it in samples)

    def urgent_epochs(self) -> list[int]:
        """The epochs that a verdict is waiting for."""
        review, current = self._review, self._current()
        if current is None:
            return []
        sample = review.samples[current]
        beam_s = np.count_nonzero(sample.tallies["frames"][-RECENT_SLICES:]) * sample.epoch_entries.slice_s
        settled = review.last_verdict(current).yield_ != "undecided" and not _is_thin(sample)
        if settled or (beam_s > URGENT_S and not _is_thin(sample)):
            return []
        against = review.reference_of(current)
        if (
            self._can_index(against)
            and _is_thin(reference := review.samples[against])
            and reference.has_waiting()
        ):
            return [against, current]
        return [current]

    def _current(self) -> int | None:
        """During a transition this is still the steady epoch before it, which the next will be compared with."""
        number = self._review.current
        return number if self._can_index(number) else None

    def _can_index(self, number: int | None) -> TypeGuard[int]:
        return number in self._review.samples and self._review.samples[number].epoch_entries.epoch.has_cell

    def _inherited(self, room: int) -> list[Order]:
        """After a failover, the holes in the two samples of the current verdict."""
        if (current := self._current()) is None:
            return []
        orders: list[Order] = []
        for number in (current, self._review.reference_of(current)):
            if self._can_index(number):
                frames = self._review.samples[number].take_inherited(room - size_of(orders))
                orders.append(Order(number, frames, Priority.URGENT))
        return orders

    def _sample(self, number: int, room: int, priority: Priority, stalled: Container[int]) -> list[Order]:
        """Hits of one epoch, and the backfill that the last ones have earned."""
        due = max(min(int(self._backfill_owed[priority]), room), 0)
        backfill = self._backfill(due, priority, stalled)
        frames = _spread(self._review.samples[number], room - size_of(backfill), HITS_A_SLICE[priority])
        self._backfill_owed[priority] += len(frames) * BACKFILL_FOR_ONE_HIT[priority] - due
        return [Order(number, frames, priority), *backfill]

    def _backfill(self, room: int, priority: Priority, stalled: Container[int]) -> list[Order]:
        orders: list[Order] = []
        slices_left = SLICES_AT_ONCE + room // 4
        due, awaited = (
            (it for it in self._review.samples if it not in stalled and self._can_index(it)),
            self._awaited(),
        )
        numbers = sorted(due, key=lambda it: (it not in awaited, it))
        for hits_first, number in itertools.product((True, False), numbers):
            if room <= 0 or slices_left <= 0:
                break
            sample, frames = self._review.samples[number], list[int]()
            oldest = sample.oldest_with_passed_hits if hits_first else sample.oldest_waiting
            for index in oldest(slices_left):
                if len(frames) == room:
                    break
                frames += sample.take(index, room - len(frames), to_last_hit=hits_first)
                slices_left -= 1
            if frames:
                self.backfill_at = number, frames[-1]
            orders.append(Order(number, frames, priority))
            room -= len(frames)
        return orders


def size_of(orders: list[Order]) -> int:
    return sum(len(order.frames) for order in orders)


def _is_thin(sample: Sample) -> bool:
    return int(sample.tallies["answered"][-RECENT_SLICES:].sum()) + len(sample.sent) < ENOUGH_HITS


def _spread(sample: Sample, room: int, hits_a_slice: int) -> list[int]:
    """Take hits from whichever slices have had the smallest share taken."""
    if room <= 0:
        return []
    waiting = sample.waiting
    oldest = max(len(waiting) - RECENT_SLICES, 0)
    indices = oldest + np.flatnonzero(waiting[oldest:] > 0)
    hits, waiting = candidates_in(sample.epoch_entries.slices.take(indices)), waiting[indices]
    # Among equals the newest goes first: its peaks are still in memory.
    thinnest = np.lexsort((-indices, -waiting / hits))[: SLICES_AT_ONCE + room // hits_a_slice]
    columns = (column[thinnest].tolist() for column in (indices, waiting, hits))
    heap = [(-left / size, -index, left, size) for index, left, size in zip(*columns, strict=True)]
    counts: dict[int, int] = {}
    if sum(left for _, _, left, _ in heap) <= room:
        counts, heap = {-key: left for _, key, left, _ in heap}, []
    while heap and room:
        _, key, left, size = heapq.heappop(heap)
        counts[-key] = counts.get(-key, 0) + 1
        room -= 1
        if left > 1:
            heapq.heappush(heap, (-(left - 1) / size, key, left - 1, size))
    return [frame for index, count in counts.items() for frame in sample.take(index, count)]
