"""Takes checkpoints, puts old epochs away, and loads and evicts pages. So neither memory nor the time that a restart
takes grows with the shift.

A checkpoint is one commit of the epoch store. It is only a cache of the edge logs. When it cannot be written, counting
goes on in memory. When it cannot be read, `Corrupt` ends this ledger's state. Only if it is damaged are the logs
read again.
"""

import asyncio
import ctypes
import logging
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

import msgspec

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.page_cache import (
    MAX_CLEAN_BYTES,
    SAVE_AT_BYTES,
    Key,
    by_byte,
    from_by_byte,
    type_of,
)
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.publishing.published import result_key
from beamloop.ledger.publishing.published_high_water import Progress, PublishedHighWater
from beamloop.ledger.recovery.checkpoint_transfer import CheckpointTransfer
from beamloop.model.records import BatchId, Table
from beamloop.model.results import Result
from beamloop.net.calls import Router
from beamloop.net.database import CheckpointDamaged
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient

log = logging.getLogger(__name__)

CHECKPOINT_EVERY_S = 5.0
MOST_TIME_COPYING = 0.005  # An epoch of many hours takes long to copy, and results wait meanwhile.
EVICT_EVERY_S = 3.0
RELEASE_EVERY_S = 10.0
LOOK_EVERY_S = 0.1
EPOCHS_A_LOAD = 8
PAGES_A_LOAD = 16
SLICES_A_SQUEEZE = 20_000  # A few milliseconds.

EPOCHS_PUT_AWAY_AT_ONCE = 5  # A few milliseconds.
FORMAT = 7  # Raise it when anything in the epoch store changes its meaning. The logs are then read again.


class _Manifest(msgspec.Struct, frozen=True):
    progress: Progress  # `counted` holds the batches that are wholly in the store.
    frames: int  # Included in all epochs.


def _included(epoch_entries: EpochEntries) -> int:
    return epoch_entries.included


class Overtaken(Exception):
    """Another ledger's checkpoint is far ahead of what this one has counted so far."""


class Checkpointer:
    def __init__(
        self,
        host: Host,
        lending: CheckpointTransfer,
        ledger_state: LedgerState,
        high_water: PublishedHighWater,
    ) -> None:
        self.trouble = ""
        self._host = host
        self._copying_s = 0.0
        self._frames = 0  # Included in the last checkpoint.
        self._lending = lending
        self._squeezable: list[int] = []
        self._ledger_state = ledger_state
        self._high_water = high_water
        self._pages = ledger_state.join.pages
        self._store = ledger_state.join.store
        self._manifest = self._store.mapping("manifest", _Manifest, cached=0)

    def register(self, router: Router) -> None:
        self._lending.register(router, self._store, lambda: self._frames)

    async def restore(self, edge_log: LogClient) -> None:
        await self._host.offload(self._remove_earlier_format)
        manifest = await self._host.offload(self._open)
        if leader := await self._leader(frames := manifest.frames if manifest else 0):
            await self._lending.borrow(leader, self._store, frames)
            manifest = await self._host.offload(self._open)
        if manifest:
            await _require_some_of(manifest.progress.counted, edge_log)
            self._ledger_state.restore(manifest.progress)
            self._frames = manifest.frames

    def _open(self) -> _Manifest | None:
        try:
            return self._manifest[0] if self._store.open() else None
        except OSError as error:
            log.warning("starting without a checkpoint: %s", error)
            return None

    def _remove_earlier_format(self) -> None:
        """Releases up to 0.6 kept their checkpoints in many files."""
        with suppress(OSError):
            for name in self._host.disk.sizes():
                if name.endswith(".ledger"):
                    self._host.disk.remove(name)

    async def run(self, to_beat: Callable[[int], int | None]) -> None:
        """Ends with `Overtaken` if another checkpoint has more frames than `to_beat` gives for this one's.

        No save is under way then.
        """
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_loading_epochs())
            for work in (self._keep_loading(), self._keep_saving(to_beat), self._keep_evicting()):
                tasks.create_task(work)

    async def _keep_loading(self) -> NoReturn:
        while True:
            await self._pages.asked.wait()
            if keys := self._pages.to_load(PAGES_A_LOAD):
                self._pages.loaded(await self._host.offload(self._load, keys))
                self._ledger_state.fold()
            else:
                await asyncio.sleep(LOOK_EVERY_S / 4)

    async def _keep_loading_epochs(self) -> NoReturn:
        epochs = self._ledger_state.join.entries_by_epoch
        while True:
            await epochs.asked.wait()
            for number in sorted(epochs.wanted)[:EPOCHS_A_LOAD]:
                await epochs.load(self._host, number)
            epochs.wanted.clear()  # The fold asks for the others again.
            epochs.asked.clear()
            self._ledger_state.fold()

    def _load(self, keys: list[Key]) -> list[tuple[Key, Table]]:
        return [(key, from_by_byte(self._store.read(*_row_of(key)), type_of(key))) for key in keys]

    async def _keep_evicting(self) -> NoReturn:
        evicted_at = released_at = self._host.now()
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            crowded = self._pages.resident_bytes - self._pages.unsaved_bytes > MAX_CLEAN_BYTES / 2
            if crowded or self._host.now() >= evicted_at + EVICT_EVERY_S:
                self._pages.evict()
                self._ledger_state.join.entries_by_epoch.forget_unused()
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
            epoch_entries = ledger_state.join.entries_by_epoch.in_memory(number)
            if epoch_entries and number in ledger_state.judge.retired and number not in ledger_state.unsaved:
                left -= epoch_entries.squeeze() * epoch_entries.slice_count
        return left < SLICES_A_SQUEEZE

    async def _keep_saving(self, to_beat: Callable[[int], int | None]) -> NoReturn:
        while True:
            due_at = self._host.now() + max(CHECKPOINT_EVERY_S, self._copying_s / MOST_TIME_COPYING)
            while self._host.now() < due_at and (self.trouble or self._pages.unsaved_bytes < SAVE_AT_BYTES):
                await asyncio.sleep(LOOK_EVERY_S)
            await self._save()
            if not self.trouble:
                await self._put_old_epochs_away()
            frames = self._frames
            if (
                (least := to_beat(frames)) is not None
                and await self._leader(least)
                and to_beat(frames) is not None
            ):
                raise Overtaken

    async def _leader(self, frames: int) -> str | None:
        return await self._lending.leader(self._store.meaning, frames)

    async def _save(self) -> None:
        ledger_state = self._ledger_state
        ledger_state.fold(older_pages=0)
        if ledger_state.judge.lacks_evidence():
            await ledger_state.judge.weigh_all()
            ledger_state.fold(older_pages=0)
        changed, ledger_state.unsaved, began = ledger_state.unsaved, set(), self._host.now()
        counted = ledger_state.reports.accepted - ledger_state.join.unfolded()
        progress = Progress(
            counted,
            ledger_state.join.expired,
            strays=ledger_state.join.aside.copy(),
            pixels_expired=ledger_state.join.pixels_expired,
        )
        pages = self._pages.begin_saving()
        stored = self._pages.stored | BatchSet.of(BatchId(*key) for key in pages)
        for number in sorted(changed):
            ledger_state.join.entries_by_epoch.save(number, stored.bounds.get(number, []))
            ledger_state.judge.save(number)
        frames = ledger_state.join.columns.total(_included)
        ledger_state.join.columns.fill()
        self._manifest[0] = _Manifest(progress, frames)
        self._copying_s = min(self._host.now() - began, 60 * MOST_TIME_COPYING)
        try:
            await self._store.save(
                self._host, ((*_row_of(key), by_byte(page).data) for key, page in pages.items())
            )
        except OSError as error:
            self.trouble = f"disk: checkpoints cannot be written ({error}), so memory grows. Check the disk."
            self._pages.end_saving(saved=False)
        else:
            self._pages.end_saving(saved=True)
            self.trouble, self._frames = "", frames

    async def _put_old_epochs_away(self) -> None:
        """Only an epoch whose result has left the control store, and says all that there is to say, is put away.

        So a ledger that takes over need look only at the recent ones.
        """
        ledger_state, join, high_water = self._ledger_state, self._ledger_state.join, self._high_water
        saved = ledger_state.result_log
        await high_water.forget_old(high_water.has_left_the_store)
        numbers = list(filter(saved.is_old, sorted(join.entries_by_epoch.recent)))
        for first in range(0, len(numbers), EPOCHS_PUT_AWAY_AT_ONCE):
            await asyncio.sleep(0)
            for number in numbers[first : first + EPOCHS_PUT_AWAY_AT_ONCE]:
                if number in ledger_state.unsaved or result_key(number) in self._high_water.values:
                    continue
                result = saved.result(number)
                is_over = result and join.is_at_rest(number) and self._says_all(result)
                if result and is_over and ledger_state.judge.put_away(result):
                    join.entries_by_epoch.put_away(number)

    def _says_all(self, result: Result) -> bool:
        epoch_entries, edge = self._ledger_state.join.entries_by_epoch[result.epoch], result.edge
        totals, indexing = epoch_entries.totals, result.indexing
        refined = indexing.next_hits_refined if indexing.next_version else result.remote.hits_refined
        return (
            (indexing.next_version or indexing.version) == epoch_entries.epoch.indexing.version
            and (result.state == "final" or not self._ledger_state.judge.is_final(result.epoch))
            and edge.coverage.included >= totals["included"]
            and edge.disputed >= totals["disputed"]
            and edge.hits >= totals["hits"]
            and refined >= totals["refined"]
            and edge.pixels.two == epoch_entries.pixels.two
        )


def _row_of(key: Key) -> tuple[str, int]:
    return f"pages of {key[0]}", key[1]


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
            raise CheckpointDamaged("the edge nodes hold none of the records that it counted")
        await asyncio.sleep(LOOK_EVERY_S)
