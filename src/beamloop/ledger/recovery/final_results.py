"""Saves a result in the two-copy log before it is shown as final or under a new indexing version, and finds it after
the control store is lost. The result that an epoch keeps while it is indexed again is saved too, but does not wait.

Counting again does not give such a result back. A call stands on less evidence than it takes to make it, the entries
count only the newest indexing version, and a ledger that reads a long history publishes before it has judged all of it.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from itertools import count, islice, takewhile
from typing import NamedTuple, NoReturn

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.control.epoch_map import EpochMap
from beamloop.errors import Unreachable
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.expiry_record import own_records, read_own
from beamloop.ledger.ingest.two_copy_quorum import TwoCopyQuorum
from beamloop.ledger.publishing.old_results import Entries, fits
from beamloop.ledger.publishing.published import result_key, windows_key, windows_prefix
from beamloop.ledger.publishing.published_high_water import PublishedHighWater
from beamloop.ledger.recovery.saved_results import in_pieces
from beamloop.model.records import Author, BatchId, Kind
from beamloop.model.results import Result
from beamloop.net.epoch_store import EpochStore, StoredMapping
from beamloop.net.host import Host
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.verdicts.ratios import STANDARDS

SAVE_EVERY_S = (
    0.25  # Unless a record is full. Restoring the control store reads every record, so they are few.
)
RESULTS_A_RECORD = 20

_Rank = tuple[int, ...]


class _Record(msgspec.Struct, frozen=True, tag="final-1"):
    results: list[Result]
    counted: BatchSet  # They rest on no other batch.
    windows: Entries = {}  # Pages of theirs that this tenure has not saved before.
    # No epoch from this one on was shown as final by an earlier release, which may not have saved it.
    saved_from: int | None = None


class _OfAnEpoch(msgspec.Struct):
    epoch: int


class _Contents(msgspec.Struct, tag="final-1"):
    results: list[_OfAnEpoch]


class FinalRecords:
    """Which of the counted records hold each epoch's final results. So `recall` need not read those of old epochs."""

    def __init__(self, store: EpochStore) -> None:
        self._batches: StoredMapping[list[BatchId]] = store.mapping("final records", list[BatchId], cached=0)

    def note(self, lot: Lot) -> None:
        if (lot.records.kind, lot.records.run) == (Kind.CONTROL_LOG, Author.LEDGER):
            with suppress(msgspec.DecodeError):
                for result in msgspec.msgpack.decode(lot.records.rows.tobytes(), type=_Contents).results:
                    self._batches[result.epoch] = [
                        *self._batches.get(result.epoch, ()),
                        BatchId(*lot.batches[0]),
                    ]

    def of(self, numbers: Iterable[int]) -> BatchSet:
        return BatchSet.of(batch for number in numbers for batch in self._batches.get(number, ()))


class _Saved(NamedTuple):
    rank: _Rank
    calls: list[object]
    windows: Entries

    @classmethod
    def of(cls, result: Result, windows: Entries) -> "_Saved":
        return cls(_rank(result), _calls(result), windows)


class FinalResults:
    def __init__(self, reports: TwoCopyQuorum, high_water: PublishedHighWater, edge_log: LogClient) -> None:
        self._reports, self._high_water, self._edge_log = reports, high_water, edge_log
        self._saved: dict[int, _Saved] = {}  # By epoch.
        self._due: dict[int, Result] = {}
        self._asked = asyncio.Event()
        self._saved_from = 0

    def may_show(self, new: Result, old: Result | None) -> bool:
        """`old` is published. If `new` may not be yet, `run` saves it.

        A call that changes later, through news of the other epoch, is saved without being held back. Counting again
        at that moment would make it again.
        """
        known = [it for it in (self._saved.get(new.epoch), old and _Saved.of(old, {})) if it]
        if new.state == "final":
            same = [it for it in known if it.rank == _rank(new)]
            may, is_due = bool(same), not same or same[0].calls != _calls(new)
        else:
            may = new.indexing.version <= max((it.rank[0] for it in known), default=0)
            is_superseded = (
                old and old.state != "final" and new.indexing.next_version != old.indexing.next_version
            )
            is_due = not may or bool(is_superseded)
        if is_due:
            self._ask(replace(new, version=self._high_water.version + 1))
        return may

    def note_windows(self, number: int) -> None:
        """The high-water mark has all of this epoch's. Some come after its result, as when they change over with it."""
        saved = self._saved.get(number)
        if saved and number not in self._due and saved.windows != self._windows_of(number):
            result = self._high_water.result(number)
            if result and _rank(result) == saved.rank:
                self._ask(result)

    def is_due(self, number: int) -> bool:
        return number in self._due

    async def run(self, on_saved: Callable[[list[Result]], None]) -> NoReturn:
        high_water, self._saved_from = self._high_water, 0
        for number in range(high_water.newest_epoch, -1, -1):
            result = high_water.result(number)
            if result and (result.state == "final" or result_key(number) not in high_water.values):
                self._saved_from = number + 1
                break
        while True:
            while not self._due:
                self._asked.clear()
                await self._asked.wait()
            results = list(islice(self._due.values(), RESULTS_A_RECORD))
            with suppress(Unreachable):
                await self._save(results)
                on_saved(results)
                if len(self._due) >= RESULTS_A_RECORD:
                    continue
            await asyncio.sleep(SAVE_EVERY_S)

    def _ask(self, result: Result) -> None:
        self._due[result.epoch] = result
        self._asked.set()

    async def _save(self, results: list[Result]) -> None:
        saved = {it.epoch: _Saved.of(it, self._windows_of(it.epoch)) for it in results}
        changed = {
            key: page
            for number, it in saved.items()
            for key, page in it.windows.items()
            if number not in self._saved or self._saved[number].windows.get(key) != page
        }
        counted = self._reports.counted()
        for windows in in_pieces(changed):
            await self._edge_log.save(own_records(_Record(results, counted, windows, self._saved_from)))
        values = self._high_water.values
        self._saved = {
            number: it for number, it in self._saved.items() if result_key(number) in values
        } | saved
        for number in saved:
            del self._due[number]

    def _windows_of(self, number: int) -> Entries:
        keys = (windows_key(number, page) for page in count())
        pages = takewhile(bool, map(self._high_water.value, keys))
        return {windows_key(number, page): value or b"" for page, value in enumerate(pages)}


async def recall(
    host: Host,
    nodes: Iterable[Node],
    held: BatchSet,
    known: EpochMap,
    high_water: PublishedHighWater,
    is_left_behind: Callable[[Result], bool],
    entries_by_epoch: Sequence[EpochEntries] = (),
    skipped: BatchSet | None = None,
) -> set[int]:
    """Give the high-water mark the saved results. Returns the epochs of which no other result can have been shown as
    final.

    Only those are taken that fit this map, and that rest on these batches or have the counts of these entries. Others
    are of another past, or of lost frames. Windows are counted again, unless they are of a version that their epoch has
    left behind. The `skipped` batches are not read.
    """
    latest: dict[int, Result] = {}
    windows = defaultdict[int, list[Entries]](list)
    saved_from, left_out = len(known.epochs), set[int]()
    async for records in read_own(host, nodes, skipped):
        with suppress(msgspec.DecodeError):
            record = msgspec.msgpack.decode(records.rows.tobytes(), type=_Record)
            if not (is_held := record.counted <= held):
                left_out.update(result.epoch for result in record.results)
            elif record.saved_from is not None:
                saved_from = min(saved_from, record.saved_from)
            for result in record.results:
                if not (
                    _is_of_a_closed_epoch(result, known)
                    and (is_held or has_the_counts(result, entries_by_epoch))
                ):
                    continue
                if result.indexing.version != known.epochs[number := result.epoch].indexing.version:
                    if not is_left_behind(result):
                        continue
                    prefix = windows_prefix(number)
                    windows[number].append({k: v for k, v in record.windows.items() if k.startswith(prefix)})
                if _is_later(result, latest.get(result.epoch)):
                    latest[result.epoch] = result
    for number, result in latest.items():
        if _is_later(result, high_water.result(number)):
            high_water.raise_result(replace(result, version=high_water.version + 1))
        for pages in windows[number]:
            high_water.restore(pages)
    return set(range(saved_from, len(known.epochs))) - left_out


def _is_of_a_closed_epoch(result: Result, known: EpochMap) -> bool:
    if not fits(result, known):
        return False
    epoch = known.epochs[result.epoch]
    return epoch.open_ended or result.end_frame == epoch.end_frame


def has_the_counts(result: Result, entries_by_epoch: Sequence[EpochEntries]) -> bool:
    """Whether its epoch's entries hold as many frames, hits and outcomes as it does."""
    if result.epoch >= len(entries_by_epoch):
        return False
    totals, edge, remote = entries_by_epoch[result.epoch].totals, result.edge, result.remote
    counted = [totals[name] for name in ("included", "disputed", "hits", "refined", "indexed")]
    return counted == [edge.coverage.included, edge.disputed, edge.hits, remote.hits_refined, remote.indexed]


def _is_later(result: Result, other: Result | None) -> bool:
    return other is None or (_rank(result), result.version) > (_rank(other), other.version)


def _rank(result: Result) -> _Rank:
    """Of two results of one epoch, the later never has the lower."""
    counts = result.edge.coverage.included, result.edge.disputed, result.edge.hits, result.remote.hits_refined
    return result.indexing.version, *counts, result.state == "final"


def _calls(result: Result) -> list[object]:
    verdicts = result.verdict, *(tag.verdict for tag in result.tags)
    calls = [(it.against, it.indexing_versions, *(it[metric] for metric in STANDARDS)) for it in verdicts]
    return [*calls, result.edge.pixels]  # Pixels too may arrive, or be lost, after a result is final.
