"""The results that are saved in the two-copy log, where they outlive the control store. No I/O.

The active ledger saves them byte for byte: see `ResultSaver`. Every ledger reads those records like frames, and merges
them into its epoch store. A ledger publishes nothing below them, and puts them back into a control store that has
lost them. The results of old epochs are only here. A key leaves the control store only in a commit whose progress names
its record, so a successor has read that record before it publishes.

The log has no fence, and some results are saved before they are shown. So it also holds results that never were. Only
the *committed* ones count as published. The others matter when the store has lost commits, which they may have been in.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.control.epoch_map import EpochMap
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.publishing.published import decode_result, epoch_of, result_key
from beamloop.ledger.publishing.published_high_water import Progress, furthest, merged
from beamloop.ledger.publishing.reindexing import is_left_behind
from beamloop.model.records import Author, Kind, Records, Table
from beamloop.model.results import Result
from beamloop.model.trials import trial_behind
from beamloop.net.epoch_store import StoredMapping
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet

RECENT_EPOCHS = 500  # The newest so many stay in the control store, and in every ledger's memory.

Entries = dict[str, bytes]  # As in the control store.
_ROW = np.dtype([("version", "<i8"), ("included", "<i4"), ("began_unix_s", "<f8")])


class Commit(msgspec.Struct, frozen=True):
    """A commit to the control store, whose results held all that its ledger had counted."""

    progress: Progress
    current: Result


class ResultRecord(msgspec.Struct, frozen=True, tag="final-1"):
    """Releases up to 0.6 wrote it only for final results, and read no field after `windows`."""

    results: list[msgspec.Raw]
    counted: BatchSet  # The results rest on no other batch.
    windows: Entries = {}  # Pages of those results' epochs.
    old_before: int = 0  # The epochs before this one may leave the control store.
    covers: Commit | None = None  # With this record, the log has all that the store had after that commit.
    # The epochs of which it holds what the store had not confirmed. Releases up to 0.7.0 do not say.
    uncommitted: list[int] | None = None

    @classmethod
    def read(cls, records: Records) -> "ResultRecord | None":
        if (records.kind, records.run) == (Kind.CONTROL_LOG, Author.LEDGER):
            with suppress(msgspec.DecodeError):
                return msgspec.msgpack.decode(records.rows.tobytes(), type=cls)
        return None


class _Past(msgspec.Struct, frozen=True, array_like=True):
    """The saved results of one epoch that agree on its frames and its indexing, merged."""

    result: bytes
    windows: Entries
    lacking: BatchSet  # They rest on these batches, which this ledger did not have when it last looked.
    is_committed: bool = True
    # A release up to 0.7.0 saved it, and left out the pages that the log had already, committed or not.
    omits_pages: bool = False


def fits(result: Result, known: EpochMap) -> bool:
    """Whether it is of this map's epoch. After a backup is put back, the numbers of epochs are used again."""
    if not _begins_alike(result, known):
        return False
    epoch, end = known.epochs[result.epoch], result.first_frame + result.edge.coverage.captured
    has_its_frames = result.end_frame in (None, epoch.end_frame) and end <= known.final_end(epoch)
    return (epoch.open_ended or has_its_frames) and result.indexing.version <= epoch.indexing.version


def has_the_counts(result: Result, entries_by_epoch: Sequence[EpochEntries]) -> bool:
    """Whether its epoch's entries hold as many frames, hits and outcomes as it does."""
    if result.epoch >= len(entries_by_epoch):
        return False
    totals, edge, remote = entries_by_epoch[result.epoch].totals, result.edge, result.remote
    counted = [totals[name] for name in ("included", "disputed", "hits", "refined", "indexed")]
    return counted == [edge.coverage.included, edge.disputed, edge.hits, remote.hits_refined, remote.indexed]


class ResultLog:
    """Records may come in any order, more than once, and before the map has reached their epochs.

    After a backup or a recovery from the archive, the log also holds results of another past, or of frames that are
    gone. So results that may differ in that way are kept apart, and each reading chooses among them.
    """

    def __init__(self, join: EpochJoin, known: EpochMap, held: Callable[[], BatchSet]) -> None:
        """`held` gives the batches that this ledger has counted, or is going to."""
        self._join, self._map, self._held = join, known, held
        self._pasts: StoredMapping[list[_Past]] = join.store.mapping("results", list[_Past])
        self._rows = join.store.column("results", _ROW)
        self._old_before = join.store.column("end of the old results", np.int64)
        self._of_trials = join.store.numbers("results of trials")
        self._last_read: tuple[list[_Past], Entries] = [], {}
        self._old_version: tuple[int, int] | None = None  # An end of the old epochs, and their highest.

    def take(self, records: Records) -> None:
        if not (record := ResultRecord.read(records)):
            return
        held, pages = self._held(), defaultdict[int, Entries](dict)
        for key, page in record.windows.items():
            pages[epoch_of(key)][key] = page
        lacking, unconfirmed = record.counted - held, record.uncommitted or ()
        for value in map(bytes, record.results):
            with suppress(msgspec.DecodeError):
                number = decode_result(value).epoch
                past = _Past(
                    value, pages[number], lacking, number not in unconfirmed, record.uncommitted is None
                )
                self._take(number, past, held)
        self._old_before.rows(1)[0] = max(self._old_before.rows(1)[0], record.old_before)
        self._old_version = None

    def entries(self, number: int, *, uncommitted: bool = False) -> Entries:
        """An epoch's result and then its windows, or nothing. They must not be changed.

        With `uncommitted`, those count too that may never have been shown.
        """
        pasts = [past for past in self._pasts.get(number, ()) if self._is_ours(past)]
        ours = [past for past in pasts if uncommitted or past.is_committed or _is_borne_out(past, pasts)]
        if ours != self._last_read[0]:
            entries = Entries()
            for past in ours:
                entries = _merged(entries, {result_key(number): past.result} | past.windows)
            self._last_read = ours, entries
        return self._last_read[1]

    async def read_ahead(self, host: Host, numbers: Sequence[int]) -> None:
        """So that the `entries` of these epochs do not wait for the disk."""
        await self._pasts.read_ahead(host, numbers)

    def result(self, number: int, *, uncommitted: bool = False) -> Result | None:
        value = self.entries(number, uncommitted=uncommitted).get(result_key(number))
        return decode_result(value) if value else None

    @property
    def version(self) -> int:
        """The highest."""
        return int(self._rows.rows(len(self._map.epochs))["version"].max(initial=0))

    @property
    def old_before(self) -> int:
        """The epochs before this one are old. Their keys may have left the control store."""
        return max(min(int(self._old_before.rows(1)[0]), len(self._map.epochs) - RECENT_EPOCHS), 0)

    def is_old(self, number: int) -> bool:
        return number < self.old_before and number in self._pasts

    def old_value(self, key: str) -> bytes | None:
        return self.entries(number).get(key) if self.is_old(number := epoch_of(key)) else None

    @property
    def old_version(self) -> int:
        """The highest of the old epochs."""
        if self._old_version is None or self._old_version[0] != self.old_before:
            self._old_version = self.old_before, int(self._old_rows["version"].max(initial=0))
        return self._old_version[1]

    @property
    def old_included(self) -> int:
        """The frames that the results of the old epochs include."""
        return int(self._old_rows["included"].sum())

    def changed(self, first: int, end: int, since: int) -> list[int]:
        """The old epochs in this range whose versions are above `since`."""
        found: list[int] = (first + np.flatnonzero(self._old_rows["version"][first:end] > since)).tolist()
        return found

    def begun_at(self, moments: Sequence[float]) -> list[int]:
        """For each of these clock times, the old steady epoch that had last begun."""
        began_unix_s = self._old_rows["began_unix_s"]
        numbers = np.flatnonzero(began_unix_s)
        numbers = numbers[np.argsort(began_unix_s[numbers], kind="stable")]
        places = began_unix_s[numbers].searchsorted(moments, "right")
        found: list[int] = np.unique(numbers[places[places > 0] - 1]).tolist()
        return found

    def of_trials_around(self, numbers: Iterable[int]) -> list[int]:
        """For each of these epochs, the last old one up to it that a trial has opened, and the next."""
        opened, end = self._of_trials, self.old_before
        beside = {each for n in numbers for each in (opened.before(min(n + 1, end)), opened.after(n))}
        return sorted(number for number in beside if number is not None and number < end)

    @property
    def _old_rows(self) -> Table:
        return self._rows.rows(self.old_before)

    def _is_ours(self, past: _Past) -> bool:
        result, epochs = decode_result(past.result), self._map.epochs
        if not fits(result, self._map):
            return False
        is_latest = result.indexing.version == epochs[result.epoch].indexing.version
        if not (is_latest or is_left_behind(result, epochs, self._join.reader)):
            return False
        is_held = not past.lacking or past.lacking <= self._held()
        return is_held or has_the_counts(result, self._join.entries_by_epoch)

    def _take(self, number: int, heard: _Past, held: BatchSet) -> None:
        by_kind, committed = dict[tuple[bytes, bool], _Past](), list[Result]()
        for past in (*self._pasts.get(number, ()), heard):
            result = decode_result(past.result)
            committed += [result] * past.is_committed
            past = replace(past, lacking=past.lacking - held) if past.lacking else past
            key = _kind_of(result, past.lacking), past.is_committed
            by_kind[key] = _joined(number, by_kind[key], past) if key in by_kind else past
        self._pasts[number] = [
            past
            for (kind, is_committed), past in by_kind.items()
            if is_committed
            or not (shown := by_kind.get((kind, True)))
            or _joined(number, shown, past) != shown
        ]
        if not committed:
            return
        newest = max(committed, key=lambda each: (_begins_alike(each, self._map), each.version))
        began_unix_s = newest.frame_times[0][1] if newest.kind == "steady" and newest.frame_times else 0.0
        included = min(newest.edge.coverage.included, np.iinfo(np.int32).max)
        self._rows.rows(number + 1)[number] = newest.version, included, began_unix_s
        self._of_trials.mask(number + 1)[number] = bool(trial_behind(newest.cause))


def _begins_alike(result: Result, known: EpochMap) -> bool:
    if result.epoch >= len(known.epochs):
        return False
    epoch = known.epochs[result.epoch]
    return (result.run, result.first_frame, result.kind) == (epoch.run, epoch.first_frame, epoch.kind)


def _is_borne_out(past: _Past, pasts: Iterable[_Past]) -> bool:
    """Whether an earlier release has published as much as this uncommitted result, and so relied on its pages."""
    results = (it.result for it in pasts if it.omits_pages)
    return any(furthest((result, past.result)) == result for result in results)


def _kind_of(result: Result, lacking: BatchSet) -> bytes:
    """All that two results must share to be of the same past for certain."""
    frames = result.run, result.first_frame, result.end_frame, result.kind
    indexing = replace(result.indexing, next_version=None, next_hits_refined=0), result.geometry, result.cell
    return msgspec.msgpack.encode((frames, indexing, sorted(lacking.ranges())))


def _joined(number: int, known: _Past, heard: _Past) -> _Past:
    result = merged(result_key(number), known.result, heard.result)
    windows = _merged(known.windows, heard.windows)
    return replace(known, result=result, windows=windows, omits_pages=known.omits_pages or heard.omits_pages)


def _merged(known: Entries, heard: Entries) -> Entries:
    return known | {key: merged(key, known.get(key), value) for key, value in heard.items()}
