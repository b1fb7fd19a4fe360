"""Carries out the scheduler's choices: fetches the vectors, sends them to brokers, and saves what comes back.

Every hit that the scheduler has chosen is in exactly one place until its outcome is counted: outstanding at a broker
(from the moment its vectors are asked for), waiting to be sent again, or answered and due to be checked. None of that
is durable, and none needs to be: a successor finds the same hits without an outcome in its books.
"""

import asyncio
import heapq
import logging
from collections import Counter, defaultdict, deque
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from typing import NoReturn, Protocol

import numpy as np

from beamloop.errors import BeamloopError, Corrupt
from beamloop.model.records import Kind, Records
from beamloop.net.calls import receive_within
from beamloop.net.host import Connection, Host
from beamloop.refine.protocol import (
    SILENCE_S,
    VECTOR_BYTES,
    Hits,
    OfferSlots,
    Priority,
    Rerank,
    WorkCredit,
    WorkCreditSeen,
    WorkDone,
    pack_hits,
    unpack_outcomes,
)
from beamloop.refine.review import Review
from beamloop.refine.scheduler import Order, Scheduler

log = logging.getLogger(__name__)

ROUND_S = 0.01  # Between two looks for room and work.
RETRY_S = (
    0.25  # Before vectors that could not be had are asked for again, and longer when there are many such.
)
RETRIES_HZ = 2000
CONFIRM_S = 15.0  # An outcome that is not in the books by then is taken for lost, and its hit is sent again.
SAVES_AT_ONCE = 4  # So that one slow edge node does not hold up fresh outcomes.
MAX_UNSAVED = 50_000  # Outcomes. Beyond it no more work is sent.
MAX_ABSENT = (
    20_000  # Hits of one epoch whose vectors could not be had. Beyond it that epoch's backfill waits.
)


class Backlog(Protocol):
    async def vectors(self, epoch: int, frames: list[int], /) -> Hits:
        """In the order given, without those of which no holder answers now."""

    async def save_outcomes(self, records: Records, /) -> object:
        """Returns once they are on two nodes."""


@dataclass(slots=True, eq=False)
class _Lot:
    """The hits of one order that are still outstanding."""

    epoch: int
    priority: Priority
    count: int
    bytes_each: int = 0  # On average.


class _Broker:
    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.credit = WorkCredit(0, 0.0, 0, 0, 0.0)
        self.hits: defaultdict[int, dict[int, _Lot]] = defaultdict(dict)  # By run and frame.
        self.outstanding = dict.fromkeys(Priority, 0)
        self.vector_bytes = dict.fromkeys(Priority, 0)

    @property
    def count(self) -> int:
        return sum(self.outstanding.values())

    def add(self, run: int, order: Order) -> _Lot:
        self.release(run, sorted(self.hits[run].keys() & order.frames))
        added = dict.fromkeys(order.frames, lot := _Lot(order.epoch, order.priority, 0))
        self.hits[run].update(added)
        self._grow(lot, len(added))
        return lot

    def amend(self, lot: _Lot, priority: Priority, bytes_each: int) -> None:
        self._grow(lot, -(count := lot.count))
        lot.priority, lot.bytes_each = priority, bytes_each
        self._grow(lot, count)

    def release(self, run: int, frames: Iterable[int]) -> list[Order]:
        """Remove these hits, and return those that were outstanding."""
        hits, by_lot = self.hits[run], defaultdict[_Lot, list[int]](list)
        for frame in frames:
            if lot := hits.pop(frame, None):
                by_lot[lot].append(frame)
        joined: dict[tuple[int, Priority], list[int]] = {}
        for lot, gone in by_lot.items():
            self._grow(lot, -len(gone))
            joined.setdefault((lot.epoch, lot.priority), []).extend(gone)
        return [Order(epoch, each, priority) for (epoch, priority), each in joined.items()]

    def _grow(self, lot: _Lot, count: int) -> None:
        lot.count += count
        self.outstanding[lot.priority] += count
        self.vector_bytes[lot.priority] += count * lot.bytes_each

    def used(self) -> dict[Priority, int]:
        """The credit that each priority has used up: by its count or by its bytes, whichever is more."""
        hits_a_byte = self.credit.hits / max(self.credit.vector_bytes, 1)
        return {
            each: max(self.outstanding[each], int(self.vector_bytes[each] * hits_a_byte)) for each in Priority
        }


class Dispatcher:
    def __init__(self, host: Host, review: Review, backlog: Backlog) -> None:
        self._host, self._review, self._backlog = host, review, backlog
        self._scheduler = Scheduler(review)
        self._brokers: list[_Broker] = []
        self._again: deque[Order] = deque()  # They keep their place in the sample, and go first.
        # A heap by time. Whichever of these hits are still pending then are sent again.
        self._later: list[tuple[float, Order, bool]] = []
        self._absent: Counter[int] = Counter()  # By epoch: how many of those are there for want of vectors.
        self._unsaved: deque[Records] = deque()
        self._n_unsaved = 0
        self._has_unsaved = asyncio.Event()
        self._urgent: list[int] = []

    def gauges(self) -> dict[str, float]:
        return {
            "brokers": len(self._brokers),
            "slots": sum(broker.credit.slots for broker in self._brokers),
            "hit_cost_s": max((it.credit.cost_s for it in self._brokers if it.credit.slots), default=0.0),
            "hits_outstanding": sum(broker.count for broker in self._brokers),
            "outcomes_unsaved": self._n_unsaved,
        }

    async def serve(self, offer: OfferSlots, connection: Connection) -> NoReturn:
        """One broker's session. A standby keeps it open, so that work flows the moment it takes over."""
        self._brokers.append(broker := _Broker(connection))
        try:
            while True:
                message, payload, _ = await receive_within(connection, SILENCE_S)
                if isinstance(message, WorkCredit):
                    broker.credit = message
                    connection.send(WorkCreditSeen(message.stamp))
                elif isinstance(message, WorkDone):
                    self._receive(broker, unpack_outcomes(message, bytes(payload)))
                else:
                    raise Corrupt(f"Broker {offer.name} sent {type(message).__name__}.")
        finally:
            self._brokers.remove(broker)
            for run, hits in broker.hits.items():
                self._again += broker.release(run, list(hits))

    async def run(self) -> NoReturn:
        """Give out work until cancelled. Only the ledger that holds the lease runs this."""
        async with asyncio.TaskGroup() as tasks:
            for _ in range(SAVES_AT_ONCE):
                tasks.create_task(self._save())
            while True:
                self._demote_old_work()
                self._take_back_due()
                # The emptiest broker chooses first, so that a trickle of work is spread over all of them.
                for broker in sorted(self._brokers, key=lambda each: each.count / max(each.credit.hits, 1)):
                    for order in self._choose(broker):
                        run = self._review.samples[order.epoch].book.epoch.run
                        tasks.create_task(self._send(broker, run, order, broker.add(run, order)))
                await asyncio.sleep(ROUND_S)

    def _choose(self, broker: _Broker) -> list[Order]:
        if not broker.credit.slots or self._n_unsaved > MAX_UNSAVED:
            return []
        used, orders = broker.used(), []
        for _ in range(len(self._again)):
            epoch, frames, priority = self._again.popleft()
            if epoch in self._review.samples:
                room = max(broker.credit.hits - sum(used[each] for each in Priority if each <= priority), 0)
                used[priority] += len(frames[:room])
                orders += [Order(epoch, frames[:room], priority)] if room else []
                self._again += [Order(epoch, frames[room:], priority)] if frames[room:] else []
        stalled = [epoch for epoch, count in self._absent.items() if count > MAX_ABSENT]
        return orders + self._scheduler.choose(broker.credit.hits, used, stalled)

    def _put_off(self, order: Order, delay_s: float, absent: bool) -> None:
        heapq.heappush(self._later, (self._host.now() + delay_s, order, absent))
        if absent:
            self._absent[order.epoch] += len(order.frames)

    def _take_back_due(self) -> None:
        while self._later and self._later[0][0] <= self._host.now():
            _, (epoch, frames, priority), absent = heapq.heappop(self._later)
            if absent:
                self._absent -= Counter({epoch: len(frames)})
            if frames := self._review.pending_among(epoch, frames):
                self._again.append(Order(epoch, frames, priority))

    def _demote_old_work(self) -> None:
        """When the verdict that people wait for changes, what was urgent for the last one must not stand in its way."""
        urgent, before = self._scheduler.urgent_epochs(), self._urgent
        self._urgent = urgent
        for number in before:
            if number not in urgent and (sample := self._review.samples.get(number)):
                book = sample.book
                end_frame = book.first_frame_of(len(book.slices))
                end_frame = end_frame if book.epoch.end_frame is None else book.epoch.end_frame
                for broker in self._brokers:
                    broker.connection.send(
                        Rerank(book.epoch.run, book.epoch.first_frame, end_frame, Priority.SAMPLE)
                    )
                    for lot in dict.fromkeys(broker.hits[book.epoch.run].values()):
                        if lot.epoch == number:
                            broker.amend(lot, Priority.SAMPLE, lot.bytes_each)

    async def _send(self, broker: _Broker, run: int, order: Order, lot: _Lot) -> None:
        sent: list[int] = []
        try:
            with suppress(BeamloopError, TimeoutError):
                hits = await self._backlog.vectors(order.epoch, order.frames)
                if sent := hits.frames:
                    broker.amend(lot, lot.priority, len(hits.q) * VECTOR_BYTES // len(sent))
                    broker.connection.send(*pack_hits(hits, lot.priority))
        finally:
            if len(sent) < len(order.frames):
                # If the session has ended meanwhile, it has handed them on, and none is outstanding.
                for absent in broker.release(run, sorted(set(order.frames).difference(sent))):
                    self._put_off(absent, RETRY_S + self._absent[order.epoch] / RETRIES_HZ, absent=True)

    def _receive(self, broker: _Broker, records: Records) -> None:
        for order in broker.release(records.run, records.rows["frame"].tolist()):
            self._put_off(order, CONFIRM_S, absent=False)
        self._unsaved.append(records)
        self._n_unsaved += len(records.rows)
        self._has_unsaved.set()

    async def _save(self) -> NoReturn:
        while True:
            while not self._unsaved:
                self._has_unsaved.clear()
                await self._has_unsaved.wait()
            parts = [self._unsaved.popleft()]
            while self._unsaved and self._unsaved[0].run == parts[0].run:
                parts.append(self._unsaved.popleft())
            rows = np.concatenate([part.rows for part in parts])
            records = Records(
                Kind.OUTCOMES, parts[0].run, rows, np.concatenate([part.details for part in parts])
            )
            saved = False
            try:
                await self._backlog.save_outcomes(records)
                saved = True
                self._n_unsaved -= len(rows)
            except (BeamloopError, TimeoutError) as error:
                log.debug("outcomes are not saved yet: %s", error)
            finally:
                if not saved:
                    self._unsaved.appendleft(records)
            await asyncio.sleep(SAVES_AT_ONCE * ROUND_S if saved else RETRY_S)
