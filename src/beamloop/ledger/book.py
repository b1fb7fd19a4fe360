"""One epoch's entries, and the summaries of its slices.

Entries lie in pages of one window each. A page is *resident*, *spilled* to a checkpoint, or absent because nothing in
it is known. Only resident pages are folded into. Slice summaries always stay in memory, and `settle` makes them agree
with the entries again.
"""

import numpy as np

from beamloop.ledger import kernels
from beamloop.model.entries import ENTRY, SLICE, Grid
from beamloop.model.epochs import Epoch
from beamloop.model.records import Table

_FIELDS = SLICE.names or ()


class Book:
    def __init__(self, epoch: Epoch, grid: Grid) -> None:
        self.epoch = epoch
        self.grid = grid
        self.captured = 0  # Frames that belong to the epoch for good.
        self.expired = 0  # Its first frames, whose resend window has passed.
        self.conflicts = 0
        self.newest_full_slice = -1  # The newest slice with most of its frames included.
        self.pages: dict[int, Table] = {}
        self.spilled: set[int] = set()
        self.wanted: set[int] = set()  # Spilled pages that something is waiting for.
        self.used: set[int] = set()  # Pages read or written since the last checkpoint.
        self.unsaved: set[int] = set()  # Pages written since the last checkpoint.
        self._slices = np.zeros(0, SLICE)
        self._totals = np.zeros(len(_FIELDS), np.int64)
        self._changed: set[int] = set()

    @property
    def slices(self) -> Table:
        """One SLICE for each slice that has begun."""
        return self._slices[: -(-self.captured // self.grid.slice_frames)]

    @property
    def totals(self) -> dict[str, int]:
        """The sum of each field of SLICE."""
        return dict(zip(_FIELDS, self._totals.tolist(), strict=True))

    @property
    def missing(self) -> int:
        """Frames not included, in slices that have expired as a whole."""
        young = self.slices[self.expired_slices :]
        totals = self.totals
        return totals["captured"] - totals["included"] - int((young["captured"] - young["included"]).sum())

    @property
    def final(self) -> bool:
        """Closed, with every frame included or missing, and every hit answered."""
        totals = self.totals
        return (
            self.epoch.end_frame is not None
            and totals["refined"] == totals["hits"]
            and totals["included"] + self.missing == self.captured
        )

    @property
    def expired_slices(self) -> int:
        ended = self.epoch.end_frame is not None and self.expired >= self.captured
        return len(self.slices) if ended else self.expired // self.grid.slice_frames

    def first_frame_of(self, index: int) -> int:
        return self.epoch.first_frame + index * self.grid.slice_frames

    def entries(self, index: int) -> Table | None:
        """A slice's entries, not to be changed. None while they are on disk: they will be loaded, so ask again."""
        number, place = divmod(index, self.grid.window_slices)
        if (page := self.page(number)) is None:
            return None
        first = place * self.grid.slice_frames
        return page[first : first + self._slices["captured"][index]]

    def page(self, number: int) -> Table | None:
        """None while it is spilled, and it is then wanted."""
        if number in self.spilled:
            self.wanted.add(number)
            return None
        if number not in self.pages:
            self.pages[number] = np.zeros(self.grid.window_frames, ENTRY)
        self.used.add(number)
        return self.pages[number]

    def capture(self, captured: int) -> None:
        """The epoch now has this many frames."""
        if captured <= self.captured:
            return
        size = self.grid.slice_frames
        first, end = self.captured // size, -(-captured // size)
        if end > len(self._slices):
            room = -(-(end + end // 4) // self.grid.window_slices) * self.grid.window_slices
            grown = np.zeros(room, SLICE)
            grown[: len(self._slices)] = self._slices
            self._slices = grown
        self._slices["captured"][first:end] = size
        self._slices["captured"][end - 1] = captured - (end - 1) * size
        self._totals[0] = self.captured = captured
        self._changed.update(range(first, end))

    def wrote(self, number: int, places: kernels.Places) -> None:
        """Note that these places of a page, which rise, were folded into."""
        first = number * self.grid.window_slices
        low, high = places[[0, -1]] // self.grid.slice_frames
        self._changed.update(range(first + low, first + high + 1))
        self.unsaved.add(number)

    def settle(self) -> list[int]:
        """Recount the slices that may have changed, and return their indices in order."""
        changed, self._changed = sorted(self._changed), set()
        width = self.grid.window_slices
        by_page: dict[int, list[int]] = {}
        for index in changed:
            by_page.setdefault(index // width, []).append(index % width)
        for number, which in by_page.items():
            if number not in self.pages:
                continue
            slices = self._slices[number * width : (number + 1) * width]
            columns = slices.view(np.int32).reshape(-1, len(_FIELDS))
            self._totals -= columns.sum(axis=0)
            kernels.summarise(self.pages[number], self.grid.slice_frames, np.array(which), slices)
            self._totals += columns.sum(axis=0)
            if len(full := np.flatnonzero(2 * slices["included"] > slices["captured"])):
                self.newest_full_slice = max(self.newest_full_slice, number * width + int(full[-1]))
        return changed
