"""Keeps one data set merged on a broker, and sends its figures to the ledger.

The backlog is whatever differs between the ledger's digests and those of what is merged: first by blocks of epochs,
then by epochs, and then by one-second windows. Digests follow from the records, so a new ledger changes nothing, and
whatever fails is simply found to be lacking again.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import lru_cache, partial
from itertools import islice
from typing import NoReturn

import numpy as np
from msgspec.structs import replace

from beamloop.errors import Refused
from beamloop.model.records import Table
from beamloop.net.calls import Caller, expect, keep_trying
from beamloop.net.host import Host
from beamloop.refine.quality import protocol
from beamloop.refine.quality.archive_reader import ArchiveIndex, in_jobs
from beamloop.refine.quality.epoch_list import EpochList
from beamloop.refine.quality.merge_child import MergeChild
from beamloop.refine.quality.order import PASSING_ERRORS, Order
from beamloop.refine.quality.protocol import ASK_EVERY_S, CALL_TIMEOUT_S, EpochLayout, EpochVersion, Plan
from beamloop.refine.quality.window_queue import FIRST_RETRY_S, OpenEpoch, Turn, WindowQueue
from beamloop.refine.quality.worker_pool import WorkerPool

# At once. The first bounds the calls to the ledger and the archive, and the second the memory for lists of frames.
MAX_WINDOWS, MAX_FRAMES = 32, 32_000
EPOCHS_AT_ONCE = 32  # That are listed together.
TROUBLE_SHOWN_AFTER_S = 15.0  # In which workers have reported nothing else.
# The child takes no intensities while it works out figures. So a backlog then gets this many times as long.
BACKLOG_TURNS, LONGEST_BACKLOG_TURN_S = 4, 10.0
NO_WORKER = "No worker integrates for any broker. Start one."

TakeAnswer = Callable[[Table, bytes], Awaitable[None]]
"""Takes the LISTED frames that a worker has tried, and the payload of its answer."""


class DataSetMerge:
    """At most one task works on a window. An epoch's `merged` holds only what the child has taken."""

    def __init__(
        self, host: Host, order: Order, child: MergeChild, archive: ArchiveIndex, workers: WorkerPool
    ) -> None:
        self._host, self._order, self._child = host, order, child
        self._archive, self._workers = archive, workers
        self._epochs, self._windows = EpochList(), WindowQueue()
        self._open: dict[int, OpenEpoch] = {}
        self._followed: tuple[Plan, Caller] | None = (
            None  # The newest plan that `_epochs` is up to date with.
        )
        self._busy_windows = self._busy_frames = 0
        self._has_room = asyncio.Event()
        self._trouble: tuple[float, str] | None = None  # Since when every job has met some, and the first.
        self._anchors: tuple[protocol.Anchor, ...] = ()  # Those that the child has.
        self._had_workers_s = host.now()

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(keep_trying(self._answer, ASK_EVERY_S))
            tasks.create_task(keep_trying(self._merge_all, ASK_EVERY_S))
            tasks.create_task(keep_trying(self._fetch_anchors, ASK_EVERY_S / 2))
            tasks.create_task(keep_trying(self._follow_plans, ASK_EVERY_S / 2))
            tasks.create_task(keep_trying(self._archive.probe, 2 * ASK_EVERY_S))
            while True:
                self._has_room.clear()
                while not self._is_full() and (turn := self._windows.take(self._host.now())):
                    frames = int(turn.open_epoch.listed["count"][turn.window])
                    self._busy_windows, self._busy_frames = self._busy_windows + 1, self._busy_frames + frames
                    tasks.create_task(self._take_turn(turn, frames))
                with suppress(TimeoutError):
                    async with asyncio.timeout(ASK_EVERY_S / 2):
                        await self._has_room.wait()

    def _is_full(self) -> bool:
        return self._busy_windows >= MAX_WINDOWS or self._busy_frames >= MAX_FRAMES

    async def _follow_plans(self) -> NoReturn:
        """Only this task opens and closes epochs."""
        while True:
            self._order.is_renewed.clear()
            if self._followed is None or self._followed[0] is not self._order.plan:
                await self._update_rows(self._order.plan, self._order.ledger)
            await self._list_all(
                [
                    number
                    for number, own in self._open.items()
                    if own.digests != self._epochs.digests_of(number)
                ]
            )
            await self._close_merged_epochs()
            wait_s = ASK_EVERY_S / 2
            if self._epochs.unmerged:
                wait_s = ASK_EVERY_S / 25
                if not self._windows.has_untried():
                    await self._list_all(list(islice(self._epochs.unmerged, EPOCHS_AT_ONCE)))
            with suppress(TimeoutError):
                async with asyncio.timeout(wait_s):
                    await self._order.is_renewed.wait()

    async def _update_rows(self, plan: Plan, ledger: Caller) -> None:
        outdated = self._epochs.outdated_blocks(plan.blocks)
        for first in range(0, len(outdated), protocol.MAX_BLOCKS_ASKED):
            blocks = outdated[first : first + protocol.MAX_BLOCKS_ASKED]
            rows = await self._order.ask(protocol.AskEpochRows(plan.key, plan.epoch, blocks))
            if superseded := self._epochs.replace(blocks, np.frombuffer(rows, protocol.EPOCH_ROW)):
                for number in self._open.keys() & superseded:
                    self._open.pop(number).is_superseded = True
                await self._child.drop(superseded)
        self._followed = plan, ledger

    async def _list_all(self, numbers: list[int]) -> None:
        """No failure cancels the others, since that would end the child."""
        for first in range(0, len(numbers), EPOCHS_AT_ONCE):
            listings = map(self._list, numbers[first : first + EPOCHS_AT_ONCE])
            for error in filter(None, await asyncio.gather(*listings, return_exceptions=True)):
                raise error

    async def _list(self, number: int) -> None:
        """Queues the windows of an epoch that are not merged as the ledger has them now."""
        ask = protocol.AskEpochWindows(number, self._order.plan.tags)
        packet = await self._order.ledger.exchange(ask, timeout_s=CALL_TIMEOUT_S)
        windows, known = expect(packet, protocol.EpochWindows), self._epochs.digests_of(number)
        if known is None or known[0] != windows.version:
            raise Refused("That epoch has changed since the last plan.")
        if number not in self._open:
            layout = await self._layout(windows.epoch)
            self._open[number] = OpenEpoch(windows.epoch, layout, await self._child.noted_windows(number))
        self._open[number].digests = windows.version, windows.content
        self._windows.relist(self._open[number], np.frombuffer(packet.payload, protocol.WINDOW))
        self._epochs.unmerged.pop(number, None)
        self._has_room.set()

    async def _layout(self, epoch: EpochVersion) -> EpochLayout:
        ask = protocol.AskEpochLayout(epoch)
        return _shared(await self._order.ledger.call(ask, EpochLayout, timeout_s=CALL_TIMEOUT_S))

    def _is_merged(self, open_epoch: OpenEpoch) -> bool:
        return not open_epoch.queued and open_epoch.digests == self._epochs.digests_of(
            open_epoch.epoch.number
        )

    async def _close_merged_epochs(self) -> None:
        for number in [number for number, own in self._open.items() if self._is_merged(own)]:
            await self._child.note_merged(number, self._open.pop(number).merged)

    async def _take_turn(self, turn: Turn, frames: int) -> None:
        own, window = turn.open_epoch, turn.window
        (count, digest), is_done = own.listed[window].item(), False
        with suppress(*PASSING_ERRORS):
            listed = await self._listed(own.epoch, window)
            _require_current(own)
            if len(lacking := await self._child.lacking(own.epoch.number, window, listed)):
                own.merged["count"][window] = -1
            if await self._integrate(own.epoch, own.layout, lacking, partial(self._add, own, window)):
                own.merged[window], is_done = (len(listed), digest), True
        self._busy_frames -= frames
        self._has_room.set()
        # The window keeps its turn for a while, which bounds the lists that are made in vain.
        if not is_done or len(listed) != count:
            await asyncio.sleep(FIRST_RETRY_S)
        self._windows.finish(turn, self._host.now(), has_failed=not is_done)
        self._busy_windows -= 1
        self._has_room.set()

    async def _listed(self, epoch: EpochVersion, window: int) -> Table:
        return np.frombuffer(await self._order.ask(protocol.AskIndexedFrames(epoch, window)), protocol.LISTED)

    async def _add(self, open_epoch: OpenEpoch, window: int, tried: Table, answer: bytes) -> None:
        _require_current(open_epoch)
        await self._child.add(open_epoch.epoch.number, window, open_epoch.epoch.run, tried, answer)

    async def _integrate(
        self, epoch: EpochVersion, layout: EpochLayout, listed: Table, take: TakeAnswer
    ) -> bool:
        """Whether all of these LISTED frames have been dealt with."""

        async def one_job(stored: list[protocol.StoredHits]) -> int:
            async with self._workers.room:
                reply, answer = await self._workers.integrate(
                    protocol.IntegrateHits(epoch.run, stored, layout)
                )
                tried = sorted({frame for hits in stored for frame in hits.frames}.difference(reply.untried))
                self._trouble = None if tried else self._trouble or (self._host.now(), reply.trouble)
                with suppress(*PASSING_ERRORS):
                    await take(listed.take(np.searchsorted(frames, tried)), answer)
                    return len(tried)
            return 0

        if not len(listed):
            return True
        frames, found = listed["frame"].copy(), await self._archive.find(epoch, listed)
        async with asyncio.TaskGroup() as tasks:
            jobs = [tasks.create_task(one_job(stored)) for stored in in_jobs(found)]
        return sum(job.result() for job in jobs) == len(listed)

    async def _fetch_anchors(self) -> None:
        async def keep(_: Table, answer: bytes) -> None:
            answers.append(answer)

        if (anchors := self._order.plan.anchors) == self._anchors:
            return
        answers: list[bytes] = []
        for anchor in anchors:
            layout, listed = await self._layout(anchor.epoch), await self._listed(anchor.epoch, anchor.window)
            if not await self._integrate(anchor.epoch, layout, listed[: anchor.frames], keep):
                return
        await self._child.anchor(answers)
        self._anchors = anchors

    async def _answer(self) -> None:
        if self._followed is None or self._followed[1] is not self._order.ledger:
            return
        plan, began = self._followed[0], self._host.now()
        if self._workers.workers:
            self._had_workers_s = began
        for question in plan.questions:
            # Nothing is awaited between here and the call, so the child has dropped and taken all that this says.
            plan, is_anchored = replace(plan, extent=self._epochs.extent()), self._anchors == plan.anchors
            is_whole = not self._epochs.unmerged and all(map(self._is_merged, self._open.values()))
            figures = await self._child.figures(plan.cell, question, plan.questions)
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
        while self._host.now() < until and (self._is_full() or self._epochs.unmerged):
            await asyncio.sleep(ASK_EVERY_S / 2)

    async def _merge_all(self) -> None:
        while await self._child.catch_up():
            await asyncio.sleep(ASK_EVERY_S / 10)


def _require_current(open_epoch: OpenEpoch) -> None:
    """The child has dropped the frames of a superseded epoch, and must not get them again."""
    if open_epoch.is_superseded:
        raise Refused("That epoch has changed.")


@lru_cache(maxsize=16)
def _shared(layout: EpochLayout) -> EpochLayout:
    """One object for equal layouts, since the text of a geometry may be long."""
    return layout
