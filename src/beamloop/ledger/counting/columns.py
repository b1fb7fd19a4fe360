"""Facts about every epoch, as arrays, so that a question about the whole shift reads only the epochs that changed."""

from collections.abc import Callable, Hashable, Iterable, Sequence

import numpy as np
from numpy.typing import DTypeLike

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.model.records import Table
from beamloop.verdicts.shift.by_epoch import with_room

Reading = Callable[[EpochEntries], Hashable]


class Columns:
    """Remembers what functions gave for each epoch. A row is read again after `outdate` has named its epoch."""

    def __init__(self, entries_by_epoch: Sequence[EpochEntries]) -> None:
        self._entries_by_epoch = entries_by_epoch
        self._tables: dict[Reading, tuple[Table, int]] = {}  # With the number of rows that were filled.
        self._outdated: dict[Reading, set[int]] = {}
        self._codes: dict[Reading, Reading] = {}

    def outdate(self, numbers: Iterable[int]) -> None:
        for outdated in self._outdated.values():
            outdated.update(numbers)

    def of(self, reading: Reading, dtype: DTypeLike = np.int64) -> Table:
        """What `reading` gives for each epoch, not to be changed. Pass the same function object each time."""
        table, filled = self._tables.get(reading) or (np.zeros(0, dtype), 0)
        table = with_room(table, count := len(self._entries_by_epoch))
        for number in self._outdated.get(reading, set()).union(range(filled, count)):
            table[number] = reading(self._entries_by_epoch[number])
        self._tables[reading], self._outdated[reading] = (table, count), set()
        return table[:count]

    def codes(self, reading: Reading) -> Table:
        """For each epoch a number, which two epochs share if `reading` gives the same for both."""
        if reading not in self._codes:
            known: dict[Hashable, int] = {}
            self._codes[reading] = lambda epoch_entries: known.setdefault(reading(epoch_entries), len(known))
        return self.of(self._codes[reading])
