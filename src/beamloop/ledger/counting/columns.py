"""Facts about every epoch, as arrays, so that a question about the whole shift reads only the epochs that changed.

A column is saved under the name of the function that fills it. So that must be a module's own function, and must get
another name when its meaning changes. Ask for a column once when the ledger starts. It is then filled as the epochs go
by, and its first real use need not read the old ones.
"""

from collections.abc import Callable, Hashable, Iterable, Sequence

import numpy as np
import xxhash
from numpy.typing import DTypeLike

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.model.records import Table
from beamloop.net.epoch_store import EpochStore

Reading = Callable[[EpochEntries], Hashable]
_FILLED = "filled rows of "


class Columns:
    """Remembers what functions gave for each epoch. A row is read again after `outdate` has named its epoch."""

    def __init__(self, entries_by_epoch: Sequence[EpochEntries], store: EpochStore) -> None:
        self._entries_by_epoch, self._store = entries_by_epoch, store
        self._fillers: dict[Reading, Callable[[], Table]] = {}
        self._outdated: set[int] = set()  # Not yet marked in the columns.

    def outdate(self, numbers: Iterable[int]) -> None:
        self._outdated.update(numbers)

    def of(self, reading: Reading, dtype: DTypeLike = np.int64) -> Table:
        """What `reading` gives for each epoch, not to be changed. Pass the same function object each time."""
        if reading not in self._fillers:
            self._fillers[reading] = self._filler(_name_of(reading), reading, dtype)
        return self._fillers[reading]()

    def codes(self, reading: Reading) -> Table:
        """For each epoch a small number, which two epochs share if `reading` gives the same for both."""
        if reading not in self._fillers:
            name = f"codes of {_name_of(reading)}"
            digests, known = self._store.sequence(f"digests of {name}", int), dict[int, int]()

            def code_of(epoch_entries: EpochEntries) -> int:
                known.update((digests[code], code) for code in range(len(known), len(digests)))
                digest = xxhash.xxh3_64_intdigest(repr(reading(epoch_entries)).encode())
                if digest not in known:
                    known[digest] = len(digests)
                    digests.append(digest)
                return known[digest]

            self._fillers[reading] = self._filler(name, code_of, np.int32)
        return self._fillers[reading]()

    def fill(self) -> None:
        """Bring every column up to date that this process has asked for. Call it before the store is saved."""
        self._mark_outdated()
        for filler in self._fillers.values():
            filler()

    def _mark_outdated(self) -> None:
        for filled in self._store.numbers_named(_FILLED) if self._outdated else ():
            for number in self._outdated:
                filled.discard(number)
        self._outdated = set()

    def _filler(self, name: str, reading: Reading, dtype: DTypeLike) -> Callable[[], Table]:
        name = f"{name} {np.dtype(dtype)}"
        column, filled = self._store.column(name, dtype), self._store.numbers(_FILLED + name)

        def filled_rows() -> Table:
            self._mark_outdated()
            table = column.rows(count := len(self._entries_by_epoch))
            for number in filled.absent_below(count):
                table[number] = reading(self._entries_by_epoch[number])
                filled.add(number)
            return table

        return filled_rows


def _name_of(reading: Reading) -> str:
    if "<" in (name := reading.__qualname__):
        raise TypeError(f"{name} has no name of its own to be saved under")
    return f"{reading.__module__}.{name}"
