"""Which of an epoch's frames that were screened out as salt or ice have been sent for indexing.

They are part of no sample, and hold no ticket, so they neither bias nor delay a verdict. A slice's turn comes once all
its hits are answered. Until then, an outcome of such a frame would seem to extend the slice's sample.
"""

import heapq
from collections.abc import Callable

import numpy as np

from beamloop.ledger.judging.hash_order import Integers
from beamloop.model.entries import Fact
from beamloop.model.records import Table


class Rechecks:
    """A frame is given out once, and then stays pending until its entry has an outcome or needs none."""

    def __init__(self, entries_of: Callable[[int], Table | None]) -> None:
        """`entries_of` gives the entries of a slice, or None while they are read from disk."""
        self._entries_of = entries_of
        self._due: set[int] = set()  # Slices that may have frames to give out.
        self._order: list[int] = []  # A heap of those, and of some that are due no more.
        self._pending: dict[int, set[int]] = {}  # By slice, the rows that were given out.

    @property
    def has_waiting(self) -> bool:
        return bool(self._due)

    @property
    def has_pending(self) -> bool:
        return bool(self._pending)

    def is_pending(self, index: int, row: int) -> bool:
        return row in self._pending.get(index, ())

    def refresh(self, slices: Table, changed: Integers) -> None:
        """Take in the summaries at the `changed` places of `slices`."""
        counts = slices.take(changed)
        unanswered = counts["rechecked"] < counts["to_recheck"]
        due = unanswered & (unanswered_hits(counts) == 0)
        self._due.difference_update(changed[~due].tolist())
        self._add_due(changed[due].tolist())
        for index in self._pending.keys() & changed.tolist():
            if (rows := self._unanswered_rows(index)) is not None:
                self._pending[index].intersection_update(rows)
                if not self._pending[index]:
                    del self._pending[index]

    def take(self, room: int, most_slices: int) -> list[tuple[int, int]]:
        """The slice and row of at most `room` frames, oldest first."""
        taken: list[tuple[int, int]] = []
        unfinished = []
        while self._due and most_slices > 0 and (left := room - len(taken)) > 0:
            if (index := heapq.heappop(self._order)) not in self._due:
                continue
            self._due.remove(index)
            most_slices -= 1
            if (rows := self._unanswered_rows(index)) is None:
                unfinished.append(index)
                continue
            rows = [row for row in rows if not self.is_pending(index, row)]
            if rows:
                self._pending.setdefault(index, set()).update(rows[:left])
                taken += [(index, row) for row in rows[:left]]
            if len(rows) > left:
                unfinished.append(index)
        self._add_due(unfinished)
        return taken

    def _add_due(self, indices: list[int]) -> None:
        for index in set(indices) - self._due:
            heapq.heappush(self._order, index)
        self._due.update(indices)

    def _unanswered_rows(self, index: int) -> list[int] | None:
        if (entries := self._entries_of(index)) is None:
            return None
        unanswered = (entries["facts"] & Fact.TO_RECHECK.value != 0) & (entries["status"] == 0)
        return list(np.flatnonzero(unanswered).tolist())


def unanswered_hits(slices: Table) -> Table:
    """For each SLICE, the hits without an outcome that a sample can take."""
    return np.asarray(
        slices["hits"] - slices["refined"] - (slices["recovered"] - slices["recovered_refined"])
    )
