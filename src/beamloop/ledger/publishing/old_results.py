"""The results and windows of old epochs, which have left the control store.

The active ledger saves them in the two-copy log, byte for byte as they were published. Every ledger reads those records
like any others, and merges them into its epoch store. A key leaves the control store only in a commit whose progress
names its record. So a successor has the record before it publishes, and an empty disk is filled again from the log.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress

import msgspec
import numpy as np

from beamloop.control.epoch_map import EpochMap
from beamloop.ledger.counting.expiry_record import own_records
from beamloop.ledger.publishing.published import RESULTS_PREFIX, decode_result, epoch_of, result_key
from beamloop.ledger.publishing.published_high_water import merged
from beamloop.model.records import Author, Kind, Records, Table
from beamloop.model.results import Result
from beamloop.model.trials import trial_behind
from beamloop.net.epoch_store import EpochStore, StoredMapping

RECENT_EPOCHS = 500  # The newest so many stay in the control store, and in every ledger's memory.
RECORD_BYTES = 256 << 10

Entries = dict[str, bytes]  # As in the control store.
_ROW = np.dtype([("version", "<i8"), ("included", "<i8"), ("began_unix_s", "<f8")])


class _Record(msgspec.Struct, frozen=True, tag="results-2"):
    epochs: list[Entries]  # Each holds one epoch's result, and some or all of its pages of windows.


def records_of(epochs: Iterable[Entries]) -> Iterator[Records]:
    """Each of the `epochs` holds a result, and then its pages of windows."""
    pieces, size_bytes = list[Entries](), 0
    for entries in epochs:
        result = next(iter(entries.items()))
        pieces.append({})
        for key, value in entries.items():
            if size_bytes >= RECORD_BYTES:
                yield own_records(_Record([piece for piece in pieces if piece]))
                pieces, size_bytes = [dict([result])], 0
            pieces[-1][key], size_bytes = value, size_bytes + len(value)
    if pieces:
        yield own_records(_Record(pieces))


def entries_in(records: Records) -> list[Entries]:
    """Nothing, unless it is a record of old results."""
    if (records.kind, records.run) == (Kind.CONTROL_LOG, Author.LEDGER):
        with suppress(msgspec.DecodeError):
            return msgspec.msgpack.decode(records.rows.tobytes(), type=_Record).epochs
    return []


def fits(result: Result, known: EpochMap) -> bool:
    """Whether it is of this map's epoch. After a backup is put back, the numbers of epochs are used again."""
    if result.epoch >= len(known.epochs):
        return False
    epoch = known.epochs[result.epoch]
    same = _beginning(result) == (epoch.run, epoch.first_frame, epoch.kind)
    end = result.first_frame + result.edge.coverage.captured
    return same and (epoch.open_ended or end <= known.final_end(epoch))


def _beginning(result: Result) -> tuple[int, int, str]:
    return result.run, result.first_frame, result.kind


def _result_in(entries: Entries) -> Result:
    return decode_result(next(value for key, value in entries.items() if key.startswith(RESULTS_PREFIX)))


class OldResults:
    """Records may come in any order, more than once, and before the map has reached their epochs."""

    def __init__(self, store: EpochStore, known: EpochMap) -> None:
        self.on_take: Callable[[Iterable[str], int], None] | None = None  # With the keys, and their version.
        self._map = known
        self._pasts: StoredMapping[list[Entries]] = store.mapping(
            "results", list[Entries], cached=64
        )  # Nearly always there is one.
        self._rows = store.column("results", _ROW)
        self._version = store.column("highest version of the results", np.int64)
        self._of_trials = store.numbers("results of trials")

    def __contains__(self, number: int) -> bool:
        return number in self._pasts

    @property
    def end(self) -> int:
        """No epoch from this one on is here."""
        last = self._pasts.numbers.before(len(self._map.epochs))
        return 0 if last is None else last + 1

    @property
    def version(self) -> int:
        """The highest."""
        return int(self._version.rows(1)[0])

    @property
    def included(self) -> int:
        """The frames that all these results include."""
        return int(self._table["included"].sum())

    def take(self, records: Records) -> None:
        for entries in entries_in(records):
            self._take(entries)

    def entries(self, number: int) -> Entries:
        """An epoch's result and windows, or nothing."""
        for entries in self._pasts.get(number, ()):
            result = _result_in(entries)
            if (
                fits(result, self._map)
                and result.indexing.version <= self._map.epochs[number].indexing.version
            ):
                return entries
        return {}

    def value(self, key: str) -> bytes | None:
        return self.entries(epoch_of(key)).get(key)

    def result(self, number: int) -> Result | None:
        value = self.entries(number).get(result_key(number))
        return decode_result(value) if value else None

    def changed(self, first: int, end: int, since: int) -> list[int]:
        """The epochs in this range whose versions are above `since`."""
        found: list[int] = (first + np.flatnonzero(self._table["version"][first:end] > since)).tolist()
        return found

    def begun_at(self, moments: Sequence[float]) -> list[int]:
        """For each of these clock times, the steady epoch that had last begun."""
        began_unix_s = self._table["began_unix_s"]
        numbers = np.flatnonzero(began_unix_s)
        numbers = numbers[np.argsort(began_unix_s[numbers], kind="stable")]
        places = began_unix_s[numbers].searchsorted(moments, "right")
        found: list[int] = np.unique(numbers[places[places > 0] - 1]).tolist()
        return found

    def of_trials_around(self, numbers: Iterable[int]) -> list[int]:
        """For each of these epochs, the last up to it that a trial has opened, and the next."""
        opened = self._of_trials
        beside = {each for number in numbers for each in (opened.before(number + 1), opened.after(number))}
        return sorted(number for number in beside if number is not None)

    @property
    def _table(self) -> Table:
        return self._rows.rows(self.end)

    def _take(self, entries: Entries) -> None:
        heard = _result_in(entries)
        known, others = Entries(), []
        for past in self._pasts.get(number := heard.epoch, ()):
            if _beginning(_result_in(past)) == _beginning(heard):
                known = past
            else:
                others.append(past)
        both = known | {key: merged(key, known.get(key), value) for key, value in entries.items()}
        self._pasts[number] = [both, *others]
        result = _result_in(self.entries(number) or both)
        is_steady = result.kind == "steady"
        began_unix_s = result.frame_times[0][1] if is_steady and result.frame_times else 0.0
        row = result.version, result.edge.coverage.included, began_unix_s
        self._rows.rows(number + 1)[number] = row
        self._of_trials.mask(number + 1)[number] = bool(trial_behind(result.cause))
        self._version.rows(1)[0] = max(self.version, heard.version)
        if self.on_take:
            self.on_take(entries, heard.version)
