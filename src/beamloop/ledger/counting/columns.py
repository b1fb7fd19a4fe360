"""Facts about every epoch, as arrays, so that a question about the whole shift reads only the epochs that changed.

A column is saved under the name of the function that fills it. So that must be a module's own function, and must get
another name when its meaning changes. Ask for a column once when the ledger starts. It is then filled as the epochs go
by, and its first real use need not read the old ones.

A column that `of` gives stays in memory. Use `total` if only its sum is wanted, and `paged` if it is seldom read.
"""

from collections.abc import Callable, Collection, Hashable, Iterable, Sequence
from dataclasses import dataclass
from itertools import chain
from typing import Any

import numpy as np
import xxhash
from numpy.typing import DTypeLike

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.model.records import Table
from beamloop.net.epoch_store import Column, EpochStore, PagedColumn

Reading = Callable[[EpochEntries], Hashable]
_UNFILLED = "unfilled rows of "


class _Unfilled:
    """The saved note of the epochs that a column has yet to read: all from some number on, and some earlier ones."""

    def __init__(self, saved: Column) -> None:
        self._saved = saved  # That number, how many earlier ones there are, and their numbers.

    def read(self) -> tuple[int, list[int]]:
        end, length = self._saved.rows(2).tolist()
        return end, self._saved.rows(2 + length)[2:].tolist() if length else []

    def write(self, end: int, earlier: Iterable[int] = ()) -> None:
        numbers = sorted(number for number in earlier if number < end)
        self._saved.rows(2 + len(numbers))[:] = end, len(numbers), *numbers


@dataclass
class _Kept:
    """A column that this process has asked for."""

    column: Any
    fill_row: Callable[[EpochEntries, int], None]
    unfilled: _Unfilled
    outdated: set[int]  # Besides those that `unfilled` names.


class Columns:
    """Remembers what functions gave for each epoch. A row is read again after `outdate` has named its epoch."""

    def __init__(self, entries_by_epoch: Sequence[EpochEntries], store: EpochStore) -> None:
        self._entries_by_epoch, self._store = entries_by_epoch, store
        self._kept: dict[Reading, _Kept] = {}
        self._names: set[str] = set()  # Those of the kept columns' notes.
        self._outdated: set[int] = set()  # Since the last `fill`, for the columns that are not kept yet.

    def outdate(self, numbers: Collection[int]) -> None:
        self._outdated.update(numbers)
        for kept in self._kept.values():
            kept.outdated.update(numbers)

    def of(self, reading: Reading, dtype: DTypeLike = np.int64) -> Table:
        """What `reading` gives for each epoch, not to be changed. Pass the same function object each time."""
        if reading not in self._kept:
            self._keep_in_memory(reading, _name_of(reading), reading, dtype)
        return self._rows(reading)

    def codes(self, reading: Reading) -> Table:
        """For each epoch a small number, which two epochs share if `reading` gives the same for both."""
        if reading not in self._kept:
            name = f"codes of {_name_of(reading)}"
            digests, known = self._store.sequence(f"digests of {name}", int), dict[int, int]()

            def code_of(epoch_entries: EpochEntries) -> int:
                known.update((digests[code], code) for code in range(len(known), len(digests)))
                digest = xxhash.xxh3_64_intdigest(repr(reading(epoch_entries)).encode())
                if digest not in known:
                    known[digest] = len(digests)
                    digests.append(digest)
                return known[digest]

            self._keep_in_memory(reading, name, code_of, np.int32)
        return self._rows(reading)

    def paged(self, reading: Reading, dtype: DTypeLike = np.int64) -> PagedColumn:
        """Like `of`, but the rows lie on the disk."""
        if reading not in self._kept:
            rows = self._store.paged_column(name := f"{_name_of(reading)} {np.dtype(dtype)}", dtype)

            def fill_row(epoch_entries: EpochEntries, number: int) -> None:
                rows[number] = reading(epoch_entries)

            self._keep(reading, f"paged {name}", rows, fill_row)
        paged: PagedColumn = self._filled(self._kept[reading])
        return paged

    def total(self, reading: Callable[[EpochEntries], int]) -> int:
        """The sum of what `reading` gives for all epochs."""
        if reading not in self._kept:
            name = f"total of {_name_of(reading)}"
            parts, total = self._store.paged_column(name, np.int64), self._store.column(name, np.int64)

            def fill_row(epoch_entries: EpochEntries, number: int) -> None:
                if change := (part := reading(epoch_entries)) - parts[number]:
                    parts[number] = part
                    total.rows(1)[0] += change

            self._keep(reading, name, total, fill_row)
        return int(self._filled(self._kept[reading]).rows(1)[0])

    def fill(self) -> None:
        """Bring every column up to date that this process has asked for. Call it before the store is saved."""
        for kept in self._kept.values():
            self._filled(kept)
        for name, saved in self._store.columns_named(_UNFILLED, np.int32).items():
            if name not in self._names:
                end, earlier = (unfilled := _Unfilled(saved)).read()
                unfilled.write(end, self._outdated.union(earlier))
        self._outdated = set()

    def _keep_in_memory(self, key: Reading, name: str, reading: Reading, dtype: DTypeLike) -> None:
        column = self._store.column(name := f"{name} {np.dtype(dtype)}", dtype)

        def fill_row(epoch_entries: EpochEntries, number: int) -> None:
            column.rows(len(self._entries_by_epoch))[number] = reading(epoch_entries)

        self._keep(key, name, column, fill_row)

    def _keep(
        self, key: Reading, name: str, column: Any, fill_row: Callable[[EpochEntries, int], None]
    ) -> None:
        self._names.add(name := _UNFILLED + name)
        unfilled = _Unfilled(self._store.column(name, np.int32))
        self._kept[key] = _Kept(column, fill_row, unfilled, set(self._outdated))

    def _rows(self, key: Reading) -> Table:
        column: Column = self._filled(self._kept[key])
        return column.rows(len(self._entries_by_epoch))

    def _filled(self, kept: _Kept) -> Any:
        (end, earlier), count = kept.unfilled.read(), len(self._entries_by_epoch)
        if count < end:  # The store has been opened, but its epochs are not restored yet.
            return kept.column
        again = sorted(number for number in kept.outdated.union(earlier) if number < end)
        for number in chain(again, range(end, count)):
            kept.fill_row(self._entries_by_epoch[number], number)
        if earlier or end < count:
            kept.unfilled.write(count)
        kept.outdated.clear()
        return kept.column


def _name_of(reading: Reading) -> str:
    if "<" in (name := reading.__qualname__):
        raise TypeError(f"{name} has no name of its own to be saved under")
    return f"{reading.__module__}.{name}"
