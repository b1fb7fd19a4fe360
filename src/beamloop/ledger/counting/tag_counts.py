"""An epoch's exact counts for each tag. Like its summaries, they are recounted from the entries that were written."""

import numpy as np

from beamloop.ledger.counting.rules import counts_as_hit
from beamloop.model.records import Status, Table
from beamloop.science.compile.jit import kernel

INCLUDED, HITS, REFINED, INDEXED = range(4)
_INDEXED = Status.INDEXED.value


class TagCounts:
    """Four counts for each window and tag. Without tags it holds nothing."""

    def __init__(self, tags: int, saved: bytes = b"") -> None:
        self._windows = np.zeros((0, tags, 4), np.int32)
        if saved:
            self._windows = np.frombuffer(bytearray(saved), np.int32).reshape(-1, tags, 4)
        self.totals: Table = self._windows.sum(axis=0, dtype=np.int64)

    def saved(self) -> bytes:
        return self._windows.tobytes()

    def recount(self, place: int, page: Table) -> None:
        """`place` is that of the page's window among the epoch's summaries."""
        if not len(self.totals):
            return
        if place >= len(self._windows):
            self._windows = np.pad(
                self._windows, ((0, place + place // 8 + 1 - len(self._windows)), (0, 0), (0, 0))
            )
        self.totals -= self._windows[place]
        _count(page, self._windows[place])
        self.totals += self._windows[place]

    def forget_outcomes(self) -> None:
        self._windows[:, :, REFINED:] = self.totals[:, REFINED:] = 0


@kernel()
def _count(page: Table, counts: Table) -> None:
    counts[:] = 0
    for entry in page:
        if entry.marks:
            counts[entry.tag, INCLUDED] += 1
            if counts_as_hit(entry):
                counts[entry.tag, HITS] += 1
                counts[entry.tag, REFINED] += entry.status != 0
                counts[entry.tag, INDEXED] += entry.status == _INDEXED
