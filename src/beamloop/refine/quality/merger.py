"""A broker's part: it keeps the data sets that the ledger gives it merged, and sends back their figures.

The backlog is the windows whose indexed frames the ledger counts differently from what has been merged. So nothing is
queued or stored, and whatever fails is simply found to be lacking again.
"""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NoReturn

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.errors import Corrupt, Refused, Unreachable
from beamloop.model.records import Table
from beamloop.net.access import folder_of
from beamloop.net.background import Background, BackgroundFailed
from beamloop.net.calls import Caller, Done, expect, keep_trying
from beamloop.net.host import Host
from beamloop.net.wire import Message
from beamloop.refine.quality import protocol
from beamloop.refine.quality.archive_reader import ArchiveReader, in_jobs
from beamloop.refine.quality.merge_child import MergeChild
from beamloop.refine.quality.protocol import ASK_EVERY_S, CALL_TIMEOUT_S, EpochLayout, EpochVersion, Plan
from beamloop.refine.quality.worker_pool import WorkerPool

log = logging.getLogger(__name__)

MAX_WINDOWS = 8  # Of one data set, at once.
LONGEST_RETRY_S = (
    5.0  # A window that the archive lacks is tried again after twice as long each time, up to this.
)
PAUSE_FACTOR = 2  # After working out figures, the child takes only intensities for so many times as long.
RESTART_AFTER_S = 5.0
_PASSING = (Unreachable, Refused, Corrupt)


@dataclass
class _Order:
    """The newest plan of a data set, and the ledger that gave it."""

    plan: Plan
    ledger: Caller


class Merger:
    def __init__(self, host: Host, cluster: Cluster) -> None:
        self.workers = WorkerPool()
        self.wanted = asyncio.Event()  # Until it is set, nothing is sent.
        self._host, self._cluster = host, cluster
        self._held: dict[str, tuple[_Order, asyncio.Task[NoReturn]]] = {}

    async def run(self) -> None:
        await self.wanted.wait()
        async with asyncio.TaskGroup() as tasks:
            for ledger in self._cluster.nodes("ledger"):
                tasks.create_task(self._follow(ledger.address, tasks))

    async def _follow(self, address: str, tasks: asyncio.TaskGroup) -> NoReturn:
        with closing(Caller(self._host, address)) as ledger:
            await keep_trying(partial(self._take_plans, ledger, tasks), ASK_EVERY_S)

    async def _take_plans(self, ledger: Caller, tasks: asyncio.TaskGroup) -> None:
        held = {key: order.plan.epochs[0][0].number for key, (order, _) in self._held.items()}
        ask = protocol.AskMergePlans(self._host.name, held)
        plans = (await ledger.call(ask, protocol.MergePlans, timeout_s=CALL_TIMEOUT_S)).plans
        for key in sorted(self._held.keys() - {plan.key for plan in plans}):
            self._held.pop(key)[1].cancel()
        for plan in plans:
            if plan.key not in self._held:
                order = _Order(plan, ledger)
                self._held[plan.key] = order, tasks.create_task(self._keep_merged(order))
            order = self._held[plan.key][0]
            order.plan, order.ledger = plan, ledger

    async def _keep_merged(self, order: _Order) -> NoReturn:
        """No fault in a merge may end the broker, which verdicts depend on."""
        folder = folder_of(self._cluster, self._host.name)
        while True:
            try:
                async with Background() as child:
                    with closing(ArchiveReader(self._host, self._cluster.nodes("archive"))) as archive:
                        await _DataSet(
                            self._host, order, MergeChild(child, folder), archive, self.workers
                        ).run()
            except* BackgroundFailed as errors:
                log.warning("a merge failed, and begins again: %s", errors.exceptions[0])
            except* Exception:
                log.exception("a merge failed, and begins again")
            await asyncio.sleep(RESTART_AFTER_S)


@dataclass
class _Epoch:
    layout: EpochLayout
    counts: Table = field(
        default_factory=lambda: np.zeros(0, np.int32)
    )  # By window, as the ledger gave them.
    merged: Table = field(default_factory=lambda: np.zeros(0, np.int32))  # -1: only a part of its frames.
    counted_at: int = -1  # The epoch's total in the plan when `counts` was asked for.
    retries: dict[int, tuple[float, float]] = field(
        default_factory=dict
    )  # By window: when, and after how long.


class _DataSet:
    """At most one task works on a window. `merged` holds only what the child has taken."""

    def __init__(
        self, host: Host, order: _Order, merge: MergeChild, archive: ArchiveReader, workers: WorkerPool
    ) -> None:
        self._host, self._order, self._merge = host, order, merge
        self._archive, self._workers = archive, workers
        self._epochs: dict[EpochVersion, _Epoch] = {}
        self._busy: set[tuple[EpochVersion, int]] = set()
        self._has_room = asyncio.Event()

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(keep_trying(self._answer, ASK_EVERY_S))
            tasks.create_task(keep_trying(self._count, ASK_EVERY_S / 2))
            while True:
                self._has_room.clear()
                for epoch, window in self._backlog():
                    if len(self._busy) >= MAX_WINDOWS:
                        break
                    self._busy.add((epoch, window))
                    tasks.create_task(self._catch_up(epoch, self._epochs[epoch], window))
                with suppress(TimeoutError):
                    async with asyncio.timeout(ASK_EVERY_S / 2):
                        await self._has_room.wait()

    def _backlog(self) -> Iterator[tuple[EpochVersion, int]]:
        """Oldest first, since the reference rests on the earliest frames."""
        now = self._host.now()
        known = ((epoch, own) for epoch, _ in self._order.plan.epochs if (own := self._epochs.get(epoch)))
        for epoch, own in known:
            for window in np.flatnonzero(own.counts != own.merged).tolist():
                if (epoch, window) not in self._busy and own.retries.get(window, (now,))[0] <= now:
                    yield epoch, window

    async def _count(self) -> None:
        for epoch, total in self._order.plan.epochs:
            if epoch not in self._epochs:
                ask = protocol.AskEpochLayout(epoch)
                layout = await self._order.ledger.call(ask, EpochLayout, timeout_s=CALL_TIMEOUT_S)
                self._epochs[epoch] = _Epoch(layout)
            own = self._epochs[epoch]
            if own.counted_at != total or own.counts.sum() != total:
                counts = np.frombuffer(await self._ask(protocol.AskIndexedCounts(epoch)), "<i4")
                size = max(len(counts), len(own.merged))  # A ledger that has taken over may know fewer.
                own.counts, own.merged = (np.pad(it, (0, size - len(it))) for it in (counts, own.merged))
                own.counted_at = total

    async def _catch_up(self, epoch: EpochVersion, own: _Epoch, window: int) -> None:
        own.merged[window] = -1
        with suppress(*_PASSING):
            listed = np.frombuffer(await self._ask(protocol.AskIndexedFrames(epoch, window)), protocol.LISTED)
            if await self._integrate(
                epoch, own.layout, window, await self._merge.lacking(epoch, window, listed)
            ):
                own.merged[window] = len(listed)
                own.retries.pop(window, None)
        pause_s = min(2 * own.retries.get(window, (0, ASK_EVERY_S / 4))[1], LONGEST_RETRY_S)
        if own.merged[window] != own.counts[window]:
            own.retries[window] = self._host.now() + pause_s, pause_s
        self._busy.remove((epoch, window))
        self._has_room.set()

    async def _integrate(self, epoch: EpochVersion, layout: EpochLayout, window: int, listed: Table) -> bool:
        """Whether all of these LISTED frames have been dealt with."""
        if not len(listed):
            return True
        crystals = await self._archive.crystals(epoch, listed)

        async def one_job(own: Table) -> int:
            async with self._workers.room:
                with suppress(*_PASSING):
                    job = protocol.Job(layout, epoch.run, await self._archive.hits(own, crystals))
                    await self._merge.add(epoch, window, own, await self._workers.integrate(job))
                    return len(own)
            return 0

        async with asyncio.TaskGroup() as tasks:
            found = listed[np.isin(listed["frame"], [*crystals])]
            jobs = [tasks.create_task(one_job(own)) for own in in_jobs(found)]
        return sum(job.result() for job in jobs) == len(listed)

    async def _answer(self) -> None:
        plan, ledger, began = self._order.plan, self._order.ledger, self._host.now()
        epochs = [epoch for epoch, _ in plan.epochs]
        for question in plan.questions:
            # Together with the child, which drops the same epochs.
            self._epochs = {epoch: self._epochs[epoch] for epoch in epochs if epoch in self._epochs}
            is_whole = all(
                (own := self._epochs.get(epoch))
                and own.counts.sum() == total
                and (own.counts == own.merged).all()
                for epoch, total in plan.epochs
            )
            figures = await self._merge.figures(epochs, plan.cell, question)
            answer = protocol.MergedFigures(
                self._host.name, plan.key, plan.epochs, plan.at_s, is_whole, question, figures
            )
            await ledger.call(answer, Done, timeout_s=CALL_TIMEOUT_S)
        await asyncio.sleep(min(PAUSE_FACTOR * (self._host.now() - began), LONGEST_RETRY_S))

    async def _ask(self, question: Message) -> memoryview:
        expect(packet := await self._order.ledger.exchange(question, timeout_s=CALL_TIMEOUT_S), Done)
        return packet.payload
