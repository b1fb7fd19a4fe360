"""Saves in the two-copy log whatever the published results have, and the log lacks. See `result_log`.

It does so every 30 s, which bounds what a ledger must count again after the control store has lost commits.

Counting again does not give a final result back: a call stands on less evidence than it takes to make it. Nor does it
give an earlier indexing version's figures. So a result is saved *before* it is shown as final, or under a new version.
"""

import asyncio
from collections.abc import Callable, Iterator
from itertools import count, islice, takewhile
from typing import NamedTuple, NoReturn

import msgspec
from msgspec.structs import replace

from beamloop.config.members import OLD_EPOCHS_FORMAT
from beamloop.control.store import Writes
from beamloop.errors import Unreachable
from beamloop.ledger.counting.expiry_record import own_records
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.publishing import result_log
from beamloop.ledger.publishing.published import (
    HEAD_KEY,
    decode_head,
    epoch_of,
    result_key,
    windows_key,
)
from beamloop.ledger.publishing.published_high_water import (
    PROGRESS_KEY,
    PublishedHighWater,
    Standing,
    merged,
    progress_in,
)
from beamloop.ledger.publishing.result_log import Commit, Entries, ResultRecord
from beamloop.ledger.recovery import catch_up
from beamloop.ledger.upkeep.loss_rescan import of_kind
from beamloop.model.records import BatchId, Kind
from beamloop.model.results import Result
from beamloop.net.host import Host
from beamloop.net.retries import retried
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.verdicts.ratios import STANDARDS

COPY_EVERY_S = 30.0  # A ledger that counts again reads the last 90 s first in any case.
SAVE_EVERY_S = (
    0.25  # Unless a record is full. Restoring the control store reads every record, so they are few.
)
RESULTS_A_RECORD = 20  # Of those that wait to be shown.
TRIM_EVERY_S, LEAST_EPOCHS = 1.0, 50  # Once so many old epochs are in the control store, they do not wait.
RECORD_BYTES = 256 << 10
EPOCHS_AT_ONCE = 20  # Comparing so many with the log takes about two milliseconds.
COUNTED_WITHIN_S, MOST_PATIENCE_S, LOOK_EVERY_S = 3.0, 60.0, 0.005


class _Unsaved(NamedTuple):
    """An epoch's result, with the pages of windows that the log lacks."""

    epoch: int
    result: bytes
    windows: Entries
    is_committed: bool


class ResultSaver:
    def __init__(
        self, host: Host, ledger_state: LedgerState, high_water: PublishedHighWater, edge_log: LogClient
    ) -> None:
        self._host, self._high_water, self._edge_log = host, high_water, edge_log
        self._log, self._reports = ledger_state.result_log, ledger_state.reports
        self._due: dict[int, Result] = {}  # By epoch.
        self._asked = asyncio.Event()
        self._patience_s = COUNTED_WITHIN_S
        self._commit: Writes | None = None  # The latest of this tenure.
        self._covered = BatchSet()  # The frames and outcomes behind the latest copy.

    def may_show(self, new: Result, old: Result | None) -> bool:
        """`old` is published. If `new` may not be yet, `run` saves it.

        A call that changes later, through news of the other epoch, is saved without being held back. Counting again
        at that moment would make it again. So is the result that an epoch keeps while it is indexed again.
        """
        if new.state == "final":
            known = self._log.result(new.epoch, uncommitted=True), old
            same = [each for each in known if each and Standing.of(each) == Standing.of(new)]
            is_due = not same or _calls(same[0]) != _calls(new)
            # Without a cell, the centre's coverage of a final epoch can rise. That does not reopen it.
            standings = {Standing.of(each)._replace(covered=0) for each in known if each}
            may = Standing.of(new)._replace(covered=0) in standings
        else:
            may = new.indexing.version <= (old.indexing.version if old else 0)
            if not may and (saved := self._log.result(new.epoch, uncommitted=True)):
                may = new.indexing.version <= saved.indexing.version
            is_superseded = (
                old and old.state != "final" and new.indexing.next_version != old.indexing.next_version
            )
            is_due = not may or bool(is_superseded)
        if is_due:
            self._ask(replace(new, version=self._high_water.version + 1))
        return may

    def note_windows(self, result: Result) -> None:
        """The high-water mark has all windows of this result. They change over to a new version only after it."""
        if (number := result.epoch) not in self._due:
            saved = self._log.result(number, uncommitted=True)
            if saved and Standing.of(saved) == Standing.of(result) and self._early(result).windows:
                self._ask(result)

    def note_commit(self, writes: Writes) -> None:
        self._commit = writes

    def is_due(self, number: int) -> bool:
        return number in self._due

    async def run(self, on_saved: Callable[[list[Result]], None], is_due: Callable[[int], bool]) -> None:
        """For one tenure. An epoch that `is_due` to be published again stays in the control store for now."""
        self._commit, turn = None, asyncio.Lock()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_saving_due(turn, on_saved))
            tasks.create_task(self._keep_copying(turn, is_due))

    def _ask(self, result: Result) -> None:
        self._due[result.epoch] = result
        self._asked.set()

    async def _keep_saving_due(
        self, turn: asyncio.Lock, on_saved: Callable[[list[Result]], None]
    ) -> NoReturn:
        while True:
            while not self._due:
                self._asked.clear()
                await self._asked.wait()
            with retried("Saving results before they are shown as final", Unreachable):
                async with turn:
                    await self._save_due(results := list(islice(self._due.values(), RESULTS_A_RECORD)))
                for result in results:
                    del self._due[result.epoch]
                on_saved(results)
                if len(self._due) >= RESULTS_A_RECORD:
                    continue
            await asyncio.sleep(SAVE_EVERY_S)

    async def _save_due(self, results: list[Result]) -> None:
        await self._save([*map(self._early, results)])

    def _early(self, result: Result) -> _Unsaved:
        windows = self._unsaved_windows(result.epoch, self._log.entries(result.epoch, uncommitted=True))
        return _Unsaved(result.epoch, msgspec.msgpack.encode(result), windows, is_committed=False)

    async def _keep_copying(self, turn: asyncio.Lock, is_due: Callable[[int], bool]) -> NoReturn:
        """The first copy of all results comes early, since tenures may be short."""
        high_water, members = self._high_water, self._host.membership.members
        all_due_at = self._host.now() + COPY_EVERY_S / 10
        while True:
            await asyncio.sleep(TRIM_EVERY_S)
            may_trim = members.known.stored_format >= OLD_EPOCHS_FORMAT
            old_before = max(high_water.newest_epoch + 1 - result_log.RECENT_EPOCHS, 0) if may_trim else 0
            old = {n for n in map(epoch_of, high_water.values) if n < old_before and not is_due(n)}
            with retried("Copying the results into the log", Unreachable):
                if self._host.now() >= all_due_at and (counted := self._uncopied()):
                    commit = await self._whole_commit()
                    await self._copy(turn, set(map(epoch_of, high_water.values)), old_before, commit)
                    all_due_at = self._host.now() + COPY_EVERY_S
                    self._covered = counted if commit else self._covered
                elif len(old) >= LEAST_EPOCHS:
                    await self._copy(turn, old, old_before, None)
                else:
                    continue
                await high_water.forget_old(lambda key: not is_due(epoch_of(key)))

    def _uncopied(self) -> BatchSet | None:
        """The frames and outcomes that are counted, if a copy is of use. A short history is counted again at once."""
        counted = self._reports.counted()
        frames_and_outcomes = counted - of_kind(counted, Kind.CONTROL_LOG)
        is_of_use = len(counted) >= catch_up.LEAST_BATCHES and frames_and_outcomes != self._covered
        return frames_and_outcomes if is_of_use else None

    async def _whole_commit(self) -> Commit | None:
        """One whose results hold all that was counted, if that comes soon. A ledger with a backlog makes none."""
        for _ in range(100):
            if (writes := self._commit) and (head := writes[HEAD_KEY]):
                progress = progress_in({PROGRESS_KEY: writes[PROGRESS_KEY] or b""})
                if progress and progress.shown:
                    return Commit(progress, decode_head(head).current)
            await asyncio.sleep(COPY_EVERY_S / 600)
        return None

    async def _copy(
        self, turn: asyncio.Lock, numbers: set[int], old_before: int, covers: Commit | None
    ) -> None:
        left = sorted(numbers, reverse=True)
        while left:
            async with turn:
                epochs, size_bytes = list[_Unsaved](), 0
                while left and size_bytes < RECORD_BYTES:
                    if len(left) % EPOCHS_AT_ONCE == 0:
                        await asyncio.sleep(0)
                    await self._log.read_ahead(
                        self._host, left[-(len(left) % EPOCHS_AT_ONCE or EPOCHS_AT_ONCE) :]
                    )
                    if unsaved := self._unsaved(left.pop()):
                        epochs.append(unsaved)
                        size_bytes += len(unsaved.result) + sum(map(len, unsaved.windows.values()))
                if left:
                    await self._save(epochs, min(left[-1], old_before))
                elif epochs or covers or old_before > self._log.old_before:
                    await self._save(epochs, old_before, covers)

    def _unsaved(self, number: int) -> _Unsaved | None:
        """What the high-water mark has of an epoch. None if the log lacks nothing of that."""
        if not (result := self._high_water.value(key := result_key(number))):
            return None
        is_committed = number not in map(epoch_of, self._high_water.unwritten)
        saved = self._log.entries(number, uncommitted=not is_committed)
        windows = self._unsaved_windows(number, saved)
        is_news = merged(key, saved.get(key), result) != saved.get(key)
        return _Unsaved(number, result, windows, is_committed) if windows or is_news else None

    def _unsaved_windows(self, number: int, saved: Entries) -> Entries:
        keys = (windows_key(number, page) for page in count())
        pages = takewhile(lambda pair: pair[1], ((key, self._high_water.value(key) or b"") for key in keys))
        return {key: page for key, page in pages if saved.get(key) != page}

    async def _save(self, epochs: list[_Unsaved], old_before: int = 0, covers: Commit | None = None) -> None:
        """Returns once this ledger has read them back, as every other one will."""
        results = [msgspec.Raw(it.result) for it in epochs]
        uncommitted = [it.epoch for it in epochs if not it.is_committed]
        *first, last = _in_pieces({key: page for it in epochs for key, page in it.windows.items()})
        for windows in (*first, last):
            record = ResultRecord(results, self._reports.counted(), windows, uncommitted=uncommitted)
            if windows is last:
                record = replace(record, old_before=old_before, covers=covers)
            await self._read_back(await self._edge_log.save(own_records(record)))

    async def _read_back(self, batch: BatchId) -> None:
        """Each failure leaves a record in a log that is never trimmed, so it waits ever longer."""
        give_up_at = self._host.now() + self._patience_s
        while batch not in self._reports.accepted:
            if self._host.now() > give_up_at:
                self._patience_s = min(2 * self._patience_s, MOST_PATIENCE_S)
                raise Unreachable("The edge nodes have taken the record, but do not give it back.")
            await asyncio.sleep(LOOK_EVERY_S)
        self._patience_s = COUNTED_WITHIN_S


def _in_pieces(entries: Entries) -> Iterator[Entries]:
    piece, size_bytes = Entries(), 0
    for key, value in entries.items():
        if size_bytes >= RECORD_BYTES:
            yield piece
            piece, size_bytes = {}, 0
        piece[key], size_bytes = value, size_bytes + len(value)
    yield piece


def _calls(result: Result) -> list[object]:
    verdicts = result.verdict, *(tag.verdict for tag in result.tags)
    calls = [(it.against, it.indexing_versions, *(it[metric] for metric in STANDARDS)) for it in verdicts]
    return [*calls, result.edge.pixels]  # Pixels too may arrive, or be lost, after a result is final.
