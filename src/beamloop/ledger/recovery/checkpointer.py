"""Takes checkpoints, and loads and evicts pages, so that memory and restart time do not grow with the shift.

A checkpoint is a copy of one instant. It is only a cache of the edge logs: when it cannot be written, counting goes on
in memory, and when it cannot be read, `Corrupt` ends this ledger's state and the logs are read again.
"""

import asyncio
import ctypes
import logging
from collections.abc import Callable
from operator import attrgetter
from typing import NoReturn

from beamloop.errors import Corrupt
from beamloop.ledger.counting.page_cache import MAX_CLEAN_BYTES, SAVE_AT_BYTES
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.publishing.published_high_water import Progress
from beamloop.ledger.recovery.checkpoint_files import Checkpoint, CheckpointFiles
from beamloop.ledger.recovery.checkpoint_transfer import CheckpointTransfer
from beamloop.net.calls import Router
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient

log = logging.getLogger(__name__)

CHECKPOINT_EVERY_S = 5.0
MOST_TIME_COPYING = 0.005  # An epoch of many hours takes long to copy, and results wait meanwhile.
EVICT_EVERY_S = 3.0
RELEASE_EVERY_S = 10.0
LOOK_EVERY_S = 0.1
PAGES_A_LOAD = 16
SLICES_A_SQUEEZE = 20_000  # A few milliseconds.

_INCLUDED = attrgetter("included")


class Overtaken(Exception):
    """Another ledger's checkpoint is far ahead of what this one has counted so far."""


class Checkpointer:
    def __init__(
        self,
        host: Host,
        checkpoint_files: CheckpointFiles,
        lending: CheckpointTransfer,
        ledger_state: LedgerState,
    ) -> None:
        self.trouble = ""
        self._host = host
        self._copying_s = 0.0
        self._checkpoint_files = checkpoint_files
        self._lending = lending
        self._squeezable: list[int] = []
        self._ledger_state = ledger_state
        self._pages = ledger_state.join.pages

    def register(self, router: Router) -> None:
        self._lending.register(router, self._checkpoint_files)

    async def restore(self, edge_log: LogClient) -> None:
        try:
            checkpoint = await self._host.offload(self._checkpoint_files.restore)
        except OSError as error:
            log.warning("starting without a checkpoint: %s", error)
            return
        if leader := await self._leader(self._checkpoint_files.contents.frames):
            await self._lending.borrow(leader, self._checkpoint_files)
            try:
                checkpoint = await self._host.offload(self._checkpoint_files.restore)
            except OSError as error:
                raise Corrupt(f"the copied checkpoint cannot be read: {error}") from None
        if checkpoint is not None:
            await _require_some_of(checkpoint.progress.counted, edge_log)
            self._pages.stored = self._checkpoint_files.stored()
            self._ledger_state.restore(checkpoint.progress, checkpoint.entries_by_epoch)
        await self._host.offload(self._checkpoint_files.tidy)

    async def run(self, to_beat: Callable[[int], int | None]) -> None:
        """Ends with `Overtaken` if another checkpoint has more frames than `to_beat` gives for this one's.

        No save is under way then.
        """
        async with asyncio.TaskGroup() as tasks:
            for work in (self._keep_loading(), self._keep_saving(to_beat), self._keep_evicting()):
                tasks.create_task(work)

    async def _keep_loading(self) -> NoReturn:
        while True:
            await self._pages.asked.wait()
            if keys := self._pages.to_load(PAGES_A_LOAD):
                self._pages.loaded(await self._host.offload(self._checkpoint_files.load, keys))
                self._ledger_state.fold()
            else:
                await asyncio.sleep(LOOK_EVERY_S / 4)

    async def _keep_evicting(self) -> NoReturn:
        evicted_at = released_at = self._host.now()
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            crowded = self._pages.resident_bytes - self._pages.unsaved_bytes > MAX_CLEAN_BYTES / 2
            if crowded or self._host.now() >= evicted_at + EVICT_EVERY_S:
                self._pages.evict()
                evicted_at = self._host.now()
                self._squeezable = sorted(self._pages.unsqueezed)
            squeezed_all = self._squeeze_some() and not self._squeezable
            if squeezed_all or self._host.now() >= released_at + RELEASE_EVERY_S:
                await self._host.offload(_release_free_memory)
                released_at = self._host.now()

    def _squeeze_some(self) -> bool:
        ledger_state, left = self._ledger_state, SLICES_A_SQUEEZE
        while self._squeezable and left > 0:
            number = self._squeezable.pop()
            if number in ledger_state.judge.retired and number not in ledger_state.unsaved:
                epoch_entries = ledger_state.join.entries_by_epoch[number]
                left -= epoch_entries.squeeze() * epoch_entries.slice_count
        return left < SLICES_A_SQUEEZE

    async def _keep_saving(self, to_beat: Callable[[int], int | None]) -> NoReturn:
        while True:
            due_at = self._host.now() + max(CHECKPOINT_EVERY_S, self._copying_s / MOST_TIME_COPYING)
            while self._host.now() < due_at and (self.trouble or self._pages.unsaved_bytes < SAVE_AT_BYTES):
                await asyncio.sleep(LOOK_EVERY_S)
            await self._save()
            frames = self._checkpoint_files.contents.frames
            if (
                (least := to_beat(frames)) is not None
                and await self._leader(least)
                and to_beat(frames) is not None
            ):
                raise Overtaken

    async def _leader(self, frames: int) -> str | None:
        return await self._lending.leader(self._checkpoint_files.meaning, frames)

    async def _save(self) -> None:
        ledger_state = self._ledger_state
        ledger_state.fold()
        changed, ledger_state.unsaved, began = ledger_state.unsaved, set(), self._host.now()
        counted = ledger_state.reports.accepted - ledger_state.join.unfolded()
        progress = Progress(
            counted,
            ledger_state.join.expired,
            strays=ledger_state.join.aside.copy(),
            pixels_expired=ledger_state.join.pixels_expired,
        )
        entries_by_epoch = {
            n: (ledger_state.join.entries_by_epoch[n].saved(), ledger_state.judge.saved(n))
            for n in sorted(changed)
        }
        frames = int(ledger_state.join.columns.of(_INCLUDED).sum())
        self._copying_s = min(self._host.now() - began, 60 * MOST_TIME_COPYING)
        stamp = self._host.random.getrandbits(64)
        try:
            await self._host.offload(
                self._checkpoint_files.save,
                stamp,
                Checkpoint(progress, entries_by_epoch, frames),
                self._pages.begin_saving(),
            )
        except OSError as error:
            self.trouble = f"disk: checkpoints cannot be written ({error}), so memory grows. Check the disk."
            ledger_state.unsaved |= changed
            self._pages.end_saving(saved=False)
            await self._host.offload(self._checkpoint_files.tidy)
        else:
            self._pages.end_saving(saved=True)
            if self.trouble:
                self.trouble = ""
                await self._host.offload(self._checkpoint_files.tidy)


def _release_free_memory() -> None:
    """What is kept of each epoch lies scattered among pages long freed, so glibc's heap cannot shrink by itself."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


async def _require_some_of(counted: BatchSet, edge_log: LogClient) -> None:
    """A checkpoint that has outlived every record behind it belongs to another beam time."""
    while counted:
        holdings = await edge_log.holdings(timeout_s=0.5)
        answers = [held for held in holdings.values() if held]
        if any(held.batches & counted for held in answers):
            return
        if 2 * len(answers) > len(holdings):
            raise Corrupt("the edge nodes hold none of the records that it counted")
        await asyncio.sleep(LOOK_EVERY_S)
