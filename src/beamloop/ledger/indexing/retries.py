"""Hits that were chosen for indexing, and must be sent again. Pure.

A hit cannot be done while its peaks are out of reach, or no worker can run its indexer. One that this has befallen
twice is *stuck*, and takes no credit from work that can be done: it gets only room that nothing else wants. So that a
busy centre, too, finds out when the trouble is over, a few go first. Each that then succeeds lets two more go.
"""

import heapq
import math
from collections import Counter, defaultdict, deque
from collections.abc import Container

from beamloop.ledger.indexing.scheduler import Order
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.refine.protocol import Priority

RETRY_S = 0.25  # Before a hit that could not be done is tried again, and longer when there are many such.
RETRIES_HZ = 2000
PROBES_HZ = 0.5
JOINED_FOR_S = 0.1


class Retries:
    def __init__(self, review: VerdictState) -> None:
        self.absent: Counter[int] = Counter()  # By epoch: the hits that wait because they could not be done.
        self._review = review
        self._again: deque[Order] = deque()  # They keep their place in the sample, and go first.
        self._stuck: deque[Order] = deque()
        # A heap by time, which also says how often they could not be done. Those still pending then are sent again.
        self._later: list[tuple[float, Order, int]] = []
        self._joining: dict[tuple[int, Priority], Order] = {}  # The newest orders in it that await outcomes.
        self._joining_until = -math.inf
        self._undone: defaultdict[int, Counter[int]] = defaultdict(Counter)  # How often, by epoch and frame.
        self._stuck_hits: Counter[int] = Counter()  # By epoch, wherever they are now.
        self._probes, self._probed_at = 0.0, 0.0

    def __bool__(self) -> bool:
        return bool(self._again or self._stuck)

    @property
    def stuck_epochs(self) -> set[int]:
        return set(self._stuck_hits)

    def send_again(self, orders: list[Order]) -> None:
        self._again += orders

    def expect_outcomes(self, order: Order, by: float) -> None:
        """Orders that are due together are joined. The garbage collector would otherwise walk tens of thousands."""
        if by > self._joining_until:
            self._joining, self._joining_until = {}, by + JOINED_FOR_S
        if (key := (order.epoch, order.priority)) not in self._joining:
            self._joining[key] = joined = order._replace(frames=[])
            heapq.heappush(self._later, (self._joining_until, joined, 0))
        self._joining[key].frames.extend(order.frames)

    def note_done(self, order: Order) -> None:
        self._probes += 2 * self._forget(order.epoch, order.frames)

    def put_off(self, order: Order, now: float) -> None:
        """Plan another try at hits that could not be done."""
        undone = self._undone[order.epoch]
        undone.update(order.frames)
        self._stuck_hits += Counter({order.epoch: sum(undone[frame] == 2 for frame in order.frames)})
        due_at = now + RETRY_S + self.absent[order.epoch] / RETRIES_HZ
        heapq.heappush(self._later, (due_at, order, min(undone[frame] for frame in order.frames)))
        self.absent[order.epoch] += len(order.frames)

    def take_back_due(self, urgent: Container[int], now: float) -> None:
        """A verdict waits for the `urgent` epochs, so their hits go first however often they have failed."""
        self._probes = max(self._probes, min(self._probes + PROBES_HZ * (now - self._probed_at), 1))
        self._probes, self._probed_at = self._probes * bool(self._stuck_hits), now
        while self._later and self._later[0][0] <= now:
            _, order, failures = heapq.heappop(self._later)
            if failures > 1 and order.epoch not in urgent:
                self._stuck.append(order._replace(priority=Priority.BACKFILL))
            elif (order := self._pending(order, was_absent=failures > 0)).frames:
                self._again.append(order)

    def take_first(self, credit: int, used: dict[Priority, int], most: int) -> list[Order]:
        """For a broker with this `credit`. What they take of it is added to `used`."""
        if self._probes >= 1 and not self._again:
            self._again += (probes := self.take_stuck(min(int(self._probes), credit)))
            self._probes -= sum(len(order.frames) for order in probes)
        orders = []
        for _ in range(len(self._again)):
            epoch, frames, priority = order = self._again.popleft()
            room = min(credit - sum(used[each] for each in Priority if each <= priority), most)
            if epoch not in self._review.samples:
                self._forget(epoch, frames)
            elif room <= 0:
                self._again.append(order)
            else:
                orders.append(Order(epoch, taken := frames[:room], priority))
                used[priority], most = used[priority] + len(taken), most - len(taken)
                self._again += [Order(epoch, frames[room:], priority)] if len(frames) > room else []
        return orders

    def take_stuck(self, room: int) -> list[Order]:
        orders = []
        while self._stuck and room > 0:
            order = self._stuck.popleft()
            if len(order.frames) > room:
                self._stuck.append(order._replace(frames=order.frames[room:]))
            if (order := self._pending(order._replace(frames=order.frames[:room]), was_absent=True)).frames:
                orders.append(order)
                room -= len(order.frames)
        return orders

    def _pending(self, order: Order, *, was_absent: bool) -> Order:
        frames = self._review.pending_among(order.epoch, order.frames)
        if was_absent:
            self.absent -= Counter({order.epoch: len(order.frames)})
            self._forget(order.epoch, list(set(order.frames).difference(frames)))
        return order._replace(frames=frames)

    def _forget(self, epoch: int, frames: list[int]) -> int:
        """Returns how many of them were stuck."""
        if (undone := self._undone.get(epoch)) is None:
            return 0
        stuck = sum(undone.pop(frame, 0) > 1 for frame in frames)
        self._stuck_hits -= Counter({epoch: stuck})
        if not undone:
            del self._undone[epoch]
        return stuck
