"""A broker's part: it keeps the data sets that the ledger gives it merged, and sends back their figures.

The backlog is the windows that have changed in the ledger since they were merged. So nothing is
queued or stored, and whatever fails is simply found to be lacking again.
"""

import asyncio
import heapq
import logging
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NoReturn

import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.errors import Corrupt, Refused, Unreachable
from beamloop.model.records import Table
from beamloop.net.access import folder_of
from beamloop.net.background import Background, BackgroundFailed
from beamloop.net.calls import Caller, Done, expect, keep_trying
from beamloop.net.host import Host
from beamloop.net.wire import Message
from beamloop.refine.quality import protocol
from beamloop.refine.quality.archive_reader import ArchiveIndex, in_jobs
from beamloop.refine.quality.merge_child import MergeChild
from beamloop.refine.quality.protocol import (
    ASK_EVERY_S,
    CALL_TIMEOUT_S,
    EpochLayout,
    EpochVersion,
    Figures,
    Plan,
)
from beamloop.refine.quality.worker_pool import WorkerPool

log = logging.getLogger(__name__)

MAX_WINDOWS = 8  # Of one data set, at once.
# A window that the archive lacks a part of keeps its turn so long, which bounds the lists that are made in vain.
FIRST_RETRY_S = 0.5
RETRY_GROWTH, LONGEST_RETRY_S = 1.3, 5.0
TROUBLE_SHOWN_AFTER_S = 15.0  # In which workers have reported nothing else.
RESTART_AFTER_S = 5.0
# The child takes no intensities while it works out figures. So a backlog then gets this many times as long.
BACKLOG_TURNS, LONGEST_BACKLOG_TURN_S = 4, 10.0
NO_WORKER = "No worker integrates for any broker. Start one."
_PASSING = (Unreachable, Refused, Corrupt)


@dataclass
class _Order:
    """The newest plan of a data set, and the ledger that gave it."""

    plan: Plan
    ledger: Caller
    broker: str
    failures: int = 0  # Since it was last merged whole.
    failure: str = ""  # The last, from the second on.

    async def report(self, plan: Plan, question: protocol.Question, figures: Figures, is_whole: bool) -> None:
        if is_whole:
            self.failures, self.failure = 0, ""
        body, payload = protocol.body_and_payload(figures.mtz)
        figures = replace(figures, mtz=body, reason=figures.reason or self.failure)
        answer = protocol.MergedFigures(
            self.broker, plan.key, plan.epochs, plan.at_s, is_whole, question, figures
        )
        expect(await self.ledger.exchange(answer, payload, timeout_s=CALL_TIMEOUT_S), Done)

    async def report_failure(self, error: BaseException) -> None:
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        self.failures += 1
        if self.failures > 1:
            self.failure = f"The merge keeps failing on {self.broker}, and is tried again. {error}"
            with suppress(*_PASSING):
                for question in (plan := self.plan).questions:
                    await self.report(plan, question, Figures(), is_whole=False)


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
        ask = protocol.AskMergePlans(
            self._host.name, held, self.workers.workers > 0, self._cluster.detector.polarisation
        )
        answer = await ledger.call(ask, protocol.MergePlans, timeout_s=CALL_TIMEOUT_S)
        self._host.membership.members.learn(answer.members)
        plans = answer.plans
        for key in sorted(self._held.keys() - {plan.key for plan in plans}):
            self._held.pop(key)[1].cancel()
        for plan in plans:
            if plan.key not in self._held:
                order = _Order(plan, ledger, self._host.name)
                self._held[plan.key] = order, tasks.create_task(self._keep_merged(order))
            order = self._held[plan.key][0]
            order.plan, order.ledger = plan, ledger

    async def _keep_merged(self, order: _Order) -> NoReturn:
        """No fault in a merge may end the broker, which verdicts depend on."""
        folder = folder_of(self._cluster, self._host.name)
        while True:
            try:
                async with Background() as child:
                    archive = ArchiveIndex(self._host, self._cluster.nodes("archive"))
                    merge = MergeChild(child, folder, self._cluster.detector.polarisation)
                    await _DataSet(self._host, order, merge, archive, self.workers).run()
            except* BackgroundFailed as errors:
                log.warning("a merge failed, and begins again: %s", errors.exceptions[0])
                await order.report_failure(errors)
            except* Exception as errors:
                log.exception("a merge failed, and begins again")
                await order.report_failure(errors)
            await asyncio.sleep(RESTART_AFTER_S)


@dataclass
class _Epoch:
    layout: EpochLayout
    # WINDOWs: as the ledger gave them, and as they were merged. A count of -1 means only a part of its frames.
    listed: Table = field(default_factory=lambda: np.zeros(0, protocol.WINDOW))
    merged: Table = field(default_factory=lambda: np.zeros(0, protocol.WINDOW))
    stamp: int = -1  # The epoch's in the plan, when `listed` was asked for.
    retries: dict[int, tuple[float, float]] = field(
        default_factory=dict
    )  # By window: the pause, and its end.

    def is_whole(self, total: int) -> bool:
        counts = self.listed["count"]
        return bool(counts.sum() == total and (counts == self.merged["count"]).all())

    def changed(self) -> list[int]:
        has_frames = (self.listed["count"] != 0) | (self.merged["count"] != 0)
        return [*np.flatnonzero(has_frames & (self.listed != self.merged)).tolist()]


class _DataSet:
    """At most one task works on a window. `merged` holds only what the child has taken."""

    def __init__(
        self, host: Host, order: _Order, merge: MergeChild, archive: ArchiveIndex, workers: WorkerPool
    ) -> None:
        self._host, self._order, self._merge = host, order, merge
        self._archive, self._workers = archive, workers
        self._epochs: dict[EpochVersion, _Epoch] = {}
        self._busy: set[tuple[EpochVersion, int]] = set()
        self._has_room = asyncio.Event()
        self._trouble: tuple[float, str] | None = None  # Since when every job has met some, and the first.
        self._anchors: tuple[protocol.Anchor, ...] | None = ()  # Those that the child has. None: only a part.
        self._had_workers_s = host.now()

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(keep_trying(self._answer, ASK_EVERY_S))
            tasks.create_task(keep_trying(self._merge_all, ASK_EVERY_S))
            tasks.create_task(keep_trying(self._fetch_anchors, ASK_EVERY_S / 2))
            tasks.create_task(keep_trying(self._count, ASK_EVERY_S / 2))
            tasks.create_task(keep_trying(self._archive.probe, 2 * ASK_EVERY_S))
            while True:
                self._has_room.clear()
                for epoch, window in self._backlog()[: MAX_WINDOWS - len(self._busy)]:
                    self._busy.add((epoch, window))
                    tasks.create_task(self._catch_up(epoch, self._epochs[epoch], window))
                with suppress(TimeoutError):
                    async with asyncio.timeout(ASK_EVERY_S / 2):
                        await self._has_room.wait()

    def _backlog(self) -> list[tuple[EpochVersion, int]]:
        """Oldest first, since the reference rests on the earliest frames. Those that were tried in vain come last."""
        now, fresh, again = self._host.now(), [], []
        known = ((epoch, own) for epoch, _ in self._order.plan.epochs if (own := self._epochs.get(epoch)))
        for epoch, own in known:
            busy = {window for each, window in self._busy if each == epoch}
            for window in (it for it in own.changed() if it not in busy):
                if (retry := own.retries.get(window)) is None:
                    fresh.append((epoch, window))
                    if len(fresh) == MAX_WINDOWS:
                        return fresh
                elif retry[1] <= now:
                    again.append((retry, (epoch, window)))
        return fresh + [it for _, it in heapq.nsmallest(MAX_WINDOWS, again, key=lambda it: it[0])]

    async def _count(self) -> None:
        plan = self._order.plan
        for (epoch, total), stamp in zip(plan.epochs, plan.stamps, strict=True):
            if epoch not in self._epochs:
                ask = protocol.AskEpochLayout(epoch)
                layout = await self._order.ledger.call(ask, EpochLayout, timeout_s=CALL_TIMEOUT_S)
                self._epochs[epoch] = _Epoch(layout)
            own = self._epochs[epoch]
            if own.stamp != stamp or own.listed["count"].sum() != total:
                listed = np.frombuffer(await self._ask(protocol.AskIndexedCounts(epoch)), protocol.WINDOW)
                size = max(len(listed), len(own.merged))  # A ledger that has taken over may know fewer.
                own.listed, own.merged = (
                    np.append(it, np.zeros(size - len(it), protocol.WINDOW)) for it in (listed, own.merged)
                )
                own.stamp = stamp
                self._has_room.set()

    async def _fetch_anchors(self) -> None:
        if (anchors := self._order.plan.anchors) == self._anchors:
            return
        self._anchors = None
        for it in anchors:
            ask = protocol.AskEpochLayout(it.epoch)
            layout = await self._order.ledger.call(ask, EpochLayout, timeout_s=CALL_TIMEOUT_S)
            listed = np.frombuffer(
                await self._ask(protocol.AskIndexedFrames(it.epoch, it.window)), protocol.LISTED
            )
            lacking = await self._merge.lacking(it.epoch, ~it.window, listed[: it.frames])
            if len(lacking) and not await self._integrate(it.epoch, layout, ~it.window, lacking):
                return
        await self._merge.anchor([(it.epoch, ~it.window) for it in anchors])
        self._anchors = anchors

    async def _catch_up(self, epoch: EpochVersion, own: _Epoch, window: int) -> None:
        (count, stamp), is_done = own.listed[window].item(), False
        with suppress(*_PASSING):
            listed = np.frombuffer(await self._ask(protocol.AskIndexedFrames(epoch, window)), protocol.LISTED)
            if len(lacking := await self._merge.lacking(epoch, window, listed)):
                own.merged["count"][window] = -1
            if not len(lacking) or await self._integrate(epoch, own.layout, window, lacking):
                own.merged[window], is_done = (len(listed), stamp), True
        if not is_done or len(listed) != count:
            await asyncio.sleep(FIRST_RETRY_S)
        pause_s = min(RETRY_GROWTH * own.retries.pop(window, (FIRST_RETRY_S, 0))[0], LONGEST_RETRY_S)
        if not is_done:
            own.retries[window] = pause_s, self._host.now() + pause_s - FIRST_RETRY_S
        self._busy.remove((epoch, window))
        self._has_room.set()

    async def _integrate(self, epoch: EpochVersion, layout: EpochLayout, window: int, listed: Table) -> bool:
        """Whether all of these LISTED frames have been dealt with."""

        async def one_job(stored: list[protocol.StoredHits]) -> int:
            async with self._workers.room:
                reply, parts = await self._workers.integrate(
                    protocol.IntegrateHits(epoch.run, stored, layout)
                )
                tried = sorted({frame for it in stored for frame in it.frames}.difference(reply.untried))
                self._trouble = None if tried else self._trouble or (self._host.now(), reply.trouble)
                with suppress(*_PASSING):
                    await self._merge.add(epoch, window, listed[np.searchsorted(frames, tried)], parts)
                    return len(tried)
            return 0

        frames, found = listed["frame"].copy(), await self._archive.find(epoch, listed)
        async with asyncio.TaskGroup() as tasks:
            jobs = [tasks.create_task(one_job(stored)) for stored in in_jobs(found)]
        return sum(job.result() for job in jobs) == len(listed)

    async def _answer(self) -> None:
        plan, began = self._order.plan, self._host.now()
        if self._workers.workers:
            self._had_workers_s = began
        epochs = [epoch for epoch, _ in plan.epochs]
        for question in plan.questions:
            # Together with the child, which drops the same epochs.
            self._epochs = {epoch: self._epochs[epoch] for epoch in epochs if epoch in self._epochs}
            is_whole = all(
                (own := self._epochs.get(epoch)) and own.is_whole(total) for epoch, total in plan.epochs
            )
            is_anchored = self._anchors == plan.anchors
            figures = await self._merge.figures(epochs, plan.cell, question, plan.questions)
            if figures.quality and figures.quality.ambiguity != "none" and not is_anchored:
                figures, is_whole = replace(figures, mtz=b""), False
            if is_whole:
                self._trouble = None
            elif began > self._had_workers_s + TROUBLE_SHOWN_AFTER_S and not figures.reason:
                figures = replace(figures, reason=NO_WORKER)
            elif self._trouble and began > self._trouble[0] + TROUBLE_SHOWN_AFTER_S and not figures.reason:
                figures = replace(figures, reason=f"Workers cannot integrate the rest. {self._trouble[1]}")
            await self._order.report(plan, question, figures, is_whole and figures.is_settled)
        until = (now := self._host.now()) + min(BACKLOG_TURNS * (now - began), LONGEST_BACKLOG_TURN_S)
        while self._host.now() < until and len(self._backlog()) >= MAX_WINDOWS:
            await asyncio.sleep(ASK_EVERY_S / 2)

    async def _merge_all(self) -> None:
        while await self._merge.catch_up():
            await asyncio.sleep(ASK_EVERY_S / 10)

    async def _ask(self, question: Message) -> memoryview:
        expect(packet := await self._order.ledger.exchange(question, timeout_s=CALL_TIMEOUT_S), Done)
        return packet.payload
