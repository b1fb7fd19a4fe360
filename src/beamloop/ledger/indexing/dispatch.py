"""Carries out the scheduler's choices: fetches the vectors, sends them to brokers, and saves what comes back.

Every hit that the scheduler has chosen is in exactly one place until its outcome is counted: in a broker's account
(first while its vectors are fetched, which is brief, and then outstanding), waiting to be sent again, being saved, or
due to be checked. None of that is durable, and none needs to be: a successor finds the same hits without an outcome in
its entries.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from dataclasses import dataclass
from typing import NoReturn, Protocol

import numpy as np

from beamloop.errors import BeamloopError, Corrupt
from beamloop.ledger.indexing.dispatch_limit import DispatchLimit
from beamloop.ledger.indexing.outcome_saver import SAVES_AT_ONCE, OutcomeSaver
from beamloop.ledger.indexing.retries import Retries
from beamloop.ledger.indexing.scheduler import Order, Scheduler, size_of
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.records import REASON_BITS, Reason, Records, outcome_version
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
from beamloop.storage.batch import select_rows

ROUND_S = 0.02  # Between two looks for room and work.
CONFIRM_S = 15.0  # An outcome that is not counted so long after its save is lost, and its hit is sent again.
# Unless a verdict waits, a broker that holds this share of its credit gets more only so often, in larger orders.
WELL_STOCKED, TOP_UP_EVERY_S = 0.75, 0.04
# An outcome may wait for its save for this share of what a hit costs, or for the second if a verdict waits for it.
HOLD_COSTS, URGENT_HOLD_COSTS, LONGEST_HOLD_S = 0.1, 0.05, 0.5
MAX_UNSAVED = 50_000  # Outcomes. Beyond it no more work is sent.
MAX_ABSENT = 20_000  # Hits that cannot be done. Beyond it, the backfill of their epochs waits.
BROKER_MISSED_AFTER_S = 0.6  # Six of its credits.
HEALTHIER_S = 5.0  # A broker that has given real answers for this much longer than another is the sounder.


class HitSource(Protocol):
    async def vectors(self, epoch: int, frames: list[int], /) -> Hits:
        """In the order given, without those that cannot be had within a fraction of a second."""

    def read_ahead(self, epoch: int, frame: int, /) -> None:
        """Backfill has reached this frame, and will soon want the hits that follow it."""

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
    """One broker's credit, and the hits that count against it."""

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.credit = WorkCredit(0, 0.0, 0, 0, 0.0)
        self.hits: dict[int, dict[int, _Lot]] = {}  # By run and frame. A run without any is left out.
        self.outstanding = dict.fromkeys(Priority, 0)
        self.vector_bytes = dict.fromkeys(Priority, 0)
        self.fetching: set[_Lot] = set()  # They have room kept for them, and are not sent yet.
        self.served_at = self.answered_at = -math.inf  # The second is of an answer that was no mishap.
        self.heard_at = -math.inf
        self.referred: list[Order] = []  # Hits that have failed at another broker, and come here next.

    @property
    def count(self) -> int:
        return sum(self.outstanding.values())

    def add(self, run: int, order: Order) -> _Lot:
        added = dict.fromkeys(order.frames, lot := _Lot(order.epoch, order.priority, 0))
        self.hits.setdefault(run, {}).update(added)
        self._grow(lot, len(added))
        self.fetching.add(lot)
        return lot

    def amend(self, lot: _Lot, priority: Priority, bytes_each: int) -> None:
        self._grow(lot, -(count := lot.count))
        lot.priority, lot.bytes_each = priority, bytes_each
        self._grow(lot, count)

    def release(self, run: int, frames: Iterable[int]) -> list[Order]:
        """Remove these hits, and return those that were outstanding."""
        hits, by_lot = self.hits.get(run, {}), defaultdict[_Lot, list[int]](list)
        for frame in frames:
            if lot := hits.pop(frame, None):
                by_lot[lot].append(frame)
        if not hits:
            self.hits.pop(run, None)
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
    """Keeps every broker's credit filled, as far as the ledger has time for that."""

    def __init__(
        self,
        host: Host,
        review: VerdictState,
        backlog: HitSource,
        awaited: Callable[[], Container[int]] = tuple,
    ) -> None:
        self._host, self._review, self._backlog = host, review, backlog
        self._scheduler = Scheduler(review, awaited)
        self._brokers: list[_Broker] = []
        self._retries = Retries(review)
        self._crashed_once: set[tuple[int, int]] = set()  # Run and frame, until another broker has tried.
        self._saver = OutcomeSaver(backlog.save_outcomes)
        self._pace = DispatchLimit()
        self._urgent: list[int] = []
        self.unavailable: dict[
            int, float
        ] = {}  # By epoch: when workers last said that they lack its indexer.

    @property
    def stuck_epochs(self) -> set[int]:
        """The epochs with hits that cannot be done for now."""
        return self._retries.stuck_epochs

    @property
    def has_broker(self) -> bool:
        """Whether any broker has been heard lately. A session outlasts a lost path by longer."""
        return any(self._host.now() < it.heard_at + BROKER_MISSED_AFTER_S for it in self._brokers)

    def gauges(self) -> dict[str, float]:
        fetching = sum(lot.count for broker in self._brokers for lot in broker.fetching)
        return {
            "brokers": len(self._brokers),
            "slots": sum(broker.credit.slots for broker in self._brokers),
            "hit_cost_s": max((it.credit.cost_s for it in self._brokers if it.credit.slots), default=0.0),
            "hits_outstanding": sum(broker.count for broker in self._brokers) - fetching,
            "hits_fetching": fetching,
            "hits_unfetchable": self._retries.absent.total(),
            "hits_allowed_hz": self._pace.hits_hz,
            "outcomes_unsaved": self._saver.unsaved,
        }

    async def serve(self, offer: OfferSlots, connection: Connection) -> None:
        """One broker's session. A standby keeps it open, so that work flows the moment it takes over.

        It also saves the outcomes of what it gave out while it held the lease.
        """
        self._brokers.append(broker := _Broker(connection))
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._saver.run())
                await self._listen(offer.name, broker)
        finally:
            self._brokers.remove(broker)
            self._retries.send_again(broker.referred)
            for run, hits in list(broker.hits.items()):
                self._retries.send_again(broker.release(run, list(hits)))

    async def run(self) -> NoReturn:
        """Give out work until cancelled. Only the ledger that holds the lease runs this."""
        async with asyncio.TaskGroup() as tasks:
            for _ in range(SAVES_AT_ONCE):
                tasks.create_task(self._saver.run())
            while True:
                began = self._host.now()
                self._demote_old_work()
                self._retries.take_back_due(self._urgent, began)
                # The emptiest broker chooses first, so that a trickle of work is spread over all of them.
                for broker in sorted(self._brokers, key=lambda each: each.count / max(each.credit.hits, 1)):
                    if not (self._retries or broker.referred or self._scheduler.has_work()):
                        continue
                    for epoch, frames, priority in self._choose(broker, began):
                        self._pace.allowed -= len(frames)
                        run = self._review.samples[epoch].epoch_entries.epoch.run
                        if frames := self._not_outstanding(run, frames):
                            order = Order(epoch, frames, priority)
                            tasks.create_task(self._send(broker, run, order, broker.add(run, order)))
                if self._scheduler.backfill_at:
                    self._backlog.read_ahead(*self._scheduler.backfill_at)
                due_at = self._host.now() + ROUND_S
                await asyncio.sleep(ROUND_S)
                self._pace.begin_round(self._host.now() - began, self._host.now() - due_at)

    async def _listen(self, name: str, broker: _Broker) -> NoReturn:
        while True:
            message, payload, _ = await receive_within(broker.connection, SILENCE_S)
            broker.heard_at = self._host.now()
            if isinstance(message, WorkCredit):
                broker.credit = message
                broker.connection.send(WorkCreditSeen(message.stamp))
            elif isinstance(message, WorkDone):
                self._receive(broker, unpack_outcomes(message, bytes(payload)))
            else:
                raise Corrupt(f"Broker {name} sent {type(message).__name__}.")

    def _choose(self, broker: _Broker, now: float) -> list[Order]:
        credit, most = broker.credit, self._pace.allowed
        if not credit.slots:
            self._retries.send_again(broker.referred)
            broker.referred = []
        if not credit.slots or most <= 0 or self._saver.unsaved > MAX_UNSAVED:
            return []
        stocked = broker.count > WELL_STOCKED * credit.hits and now < broker.served_at + TOP_UP_EVERY_S
        if stocked and not self._urgent:
            return []
        used, retries, broker.served_at = broker.used(), self._retries, now
        orders, broker.referred = [it for it in broker.referred if it.epoch in self._review.samples], []
        orders += retries.take_first(credit.hits, used, most)
        stuck = retries.stuck_epochs | {
            epoch for epoch, count in retries.absent.items() if count > MAX_ABSENT
        }
        chosen = self._scheduler.choose(credit.hits, used, stuck, most - size_of(orders))
        room = min(credit.hits - sum(used.values()), most - size_of(orders)) - size_of(chosen)
        if stuck and room > 0 and not self._scheduler.has_work(besides=stuck):
            # Hits that have not been tried go before those that have failed.
            if retries.absent.total() <= MAX_ABSENT:
                chosen += (untried := self._scheduler.backfill(room))
                room -= size_of(untried)
            chosen += retries.take_stuck(room)
        return orders + chosen

    def _not_outstanding(self, run: int, frames: list[int]) -> list[int]:
        """A hit that is so slow that its sample has moved on is chosen again, while a broker still has it."""
        chosen = set(frames)
        held = set[int]().union(*(broker.hits.get(run, {}).keys() & chosen for broker in self._brokers))
        return [frame for frame in frames if frame not in held] if held else frames

    def _demote_old_work(self) -> None:
        """When the verdict that people wait for changes, what was urgent for the last one must not stand in its way."""
        urgent, before = self._scheduler.urgent_epochs(), self._urgent
        self._urgent = urgent
        for number in before:
            if number not in urgent and (sample := self._review.samples.get(number)):
                epoch_entries = sample.epoch_entries
                end_frame = epoch_entries.first_frame_of(len(epoch_entries.slices))
                end_frame = (
                    end_frame if epoch_entries.epoch.end_frame is None else epoch_entries.epoch.end_frame
                )
                for broker in self._brokers:
                    broker.connection.send(
                        Rerank(
                            epoch_entries.epoch.run,
                            epoch_entries.epoch.first_frame,
                            end_frame,
                            Priority.SAMPLE,
                        )
                    )
                    for lot in dict.fromkeys(broker.hits.get(epoch_entries.epoch.run, {}).values()):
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
            broker.fetching.remove(lot)
            if len(sent) < len(order.frames):
                # If the session has ended meanwhile, it has handed them on, and none is outstanding.
                for absent in broker.release(run, sorted(set(order.frames).difference(sent))):
                    self._retries.put_off(absent, self._host.now())

    def _receive(self, broker: _Broker, records: Records) -> None:
        answered = broker.release(records.run, records.rows["frame"].tolist())
        highest = int(records.rows["reason"].max(initial=0))
        if highest >= Reason.UNAVAILABLE or any(self._review.version_of(it.epoch) for it in answered):
            records, answered = self._without_void(records, answered)
        records, answered = self._without_doubted(broker, records, answered)
        if not len(records.rows):
            return

        def expect_outcomes() -> None:
            for order in answered:
                self._retries.expect_outcomes(order, self._host.now() + CONFIRM_S)

        for order in answered:
            self._retries.note_done(order)
        urgent = any(order.priority == Priority.URGENT for order in answered)
        may_wait_s = min((URGENT_HOLD_COSTS if urgent else HOLD_COSTS) * broker.credit.cost_s, LONGEST_HOLD_S)
        self._saver.add(records, may_wait_s, expect_outcomes)

    def _without_doubted(
        self, broker: _Broker, records: Records, answered: list[Order]
    ) -> tuple[Records, list[Order]]:
        """All of a broker's workers may be broken. So a hit that has failed there goes to the soundest other one, if
        that is plainly sounder. A crash is quick, so it always gets a second opinion."""
        frames, reasons = records.rows["frame"], records.rows["reason"] & REASON_BITS
        failed = (reasons == Reason.HUNG.value) | (reasons == Reason.CRASHED.value)
        if not failed.all():
            broker.answered_at = self._host.now()
        if not (self._crashed_once or failed.any()):
            return records, answered
        others = [it for it in self._brokers if it is not broker and it.credit.slots]
        again = [(records.run, frame) in self._crashed_once for frame in frames.tolist()]
        self._crashed_once.difference_update((records.run, frame) for frame in frames.tolist())
        if not (soundest := max(others, key=lambda it: it.answered_at, default=None)):
            return records, answered
        if soundest.answered_at <= broker.answered_at + HEALTHIER_S:
            failed &= (reasons == Reason.CRASHED.value) & ~np.array(again, bool)
        doubted, kept = set(frames[failed].tolist()), []
        for order in answered:
            kept.append(order._replace(frames=[it for it in order.frames if it not in doubted]))
            if referred := [it for it in order.frames if it in doubted]:
                soundest.referred.append(order._replace(frames=referred))
                self._crashed_once.update((records.run, frame) for frame in referred)
        return select_rows(records, np.flatnonzero(~failed).tolist()) if doubted else records, kept

    def _without_void(self, records: Records, answered: list[Order]) -> tuple[Records, list[Order]]:
        """Send again the hits that were answered under another indexing version, or whose indexer could not run."""
        frames, versions = records.rows["frame"], outcome_version(records.rows)
        unavailable = records.rows["reason"] & REASON_BITS == Reason.UNAVAILABLE.value
        counts, kept = np.zeros(len(frames), bool), []
        for order in answered:
            its = np.isin(frames, order.frames)
            good = its & ~unavailable & (versions == self._review.version_of(order.epoch))
            counts |= good
            kept.append(order._replace(frames=frames[good].tolist()))
            if (its & unavailable).any():
                self.unavailable[order.epoch] = self._host.now()
            if void := frames[its & ~good].tolist():
                self._retries.put_off(order._replace(frames=void), self._host.now())
        return records if counts.all() else select_rows(records, np.flatnonzero(counts).tolist()), kept
