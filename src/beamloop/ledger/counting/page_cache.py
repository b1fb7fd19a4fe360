"""Which pages of entries are in memory. No I/O: `ledger.recovery.checkpointer` moves them to and from the disk.

A page is *resident*, *spilled* to the last checkpoint, or absent because nothing in it is known. Asking for a spilled
page gives None and puts it on the wanted list, so nothing ever waits for the disk. A page that differs from the last
checkpoint is never evicted.
"""

import asyncio
from collections.abc import Iterable
from itertools import islice
from typing import Any

import numpy as np

from beamloop.model.entries import ENTRY, Fact, Grid
from beamloop.model.records import BatchId, Table
from beamloop.storage.batchset import BatchSet

MAX_CLEAN_BYTES = 128 << 20  # When full, no page is loaded until others have gone unused.
SAVE_AT_BYTES = 24 << 20  # This much unsaved brings the next checkpoint forward.
MAX_UNSAVED_BYTES = 768 << 20  # When full, the logs are not read.

PLOTS_PAGE = -1
PLOTS = np.dtype(
    [
        ("frames", "<i8"),
        ("powder", "<u4", (160, 160)),
        ("radial", "<u4", (200,)),
        ("peakogram", "<u4", (60, 100)),
        ("cell", "<u4", (6, 160)),
    ]
)

Key = tuple[int, int]
"""An epoch, and one of its windows or `PLOTS_PAGE`."""


def type_of(key: Key) -> np.dtype[Any]:
    return PLOTS if key[1] == PLOTS_PAGE else ENTRY


def by_byte(table: Table) -> Table:
    """The first byte of every row, then the second, and so on. Neighbours are then alike, and compress well."""
    return np.ascontiguousarray(table.view(np.uint8).reshape(-1, table.itemsize).T)


def from_by_byte(data: bytes, dtype: np.dtype[Any]) -> Table:
    return np.frombuffer(data, np.uint8).reshape(dtype.itemsize, -1).T.copy().reshape(-1).view(dtype)


def _supersede(key: Key, page: Table, version: int) -> None:
    """Take out the outcomes of earlier versions. This can be done again at every load, so it need not be saved."""
    if key[1] != PLOTS_PAGE:
        old = (page["status"] != 0) & (page["version"] < version)
        page["facts"][old] |= Fact.ONCE_ANSWERED.value
        for field in ("status", "reason", "n_crystals", "outcome_checksum", "resolution_a"):
            page[field][old] = 0


class PageCache:
    def __init__(self, grid: Grid) -> None:
        self.resident: dict[Key, Table] = {}
        self.stored = BatchSet()  # Of keys. As ranges, it does not grow with the length of an epoch.
        self.asked = asyncio.Event()  # Set while a page is wanted.
        self.unsqueezed: set[int] = set()  # The epochs whose slices are not compressed.
        self.cannot_save = False  # The last checkpoint failed.
        self._window_frames = grid.window_frames
        self._wanted: dict[Key, None] = {}
        self._versions: dict[int, int] = {}  # Of the epochs that have been indexed again.
        self._used: set[Key] = set()
        self._unsaved: dict[Key, int] = {}  # With their sizes.
        self._saving: dict[Key, int] = {}
        self._lent: set[Key] = set()  # Their arrays belong to the save that is under way.

    @property
    def unsaved_bytes(self) -> int:
        return sum(self._unsaved.values()) + sum(self._saving.values())

    @property
    def crowded(self) -> bool:
        """Whether work that can wait for the next checkpoint and eviction should."""
        return not self.cannot_save and (
            self.unsaved_bytes > 2 * SAVE_AT_BYTES
            or self.resident_bytes > MAX_CLEAN_BYTES + 2 * SAVE_AT_BYTES
        )

    @property
    def resident_bytes(self) -> int:
        return sum(page.nbytes for page in self.resident.values())

    def get(self, key: Key) -> Table | None:
        if key not in self.resident:
            if BatchId(*key) in self.stored:
                self._wanted[key] = None
                self.asked.set()
                return None
            self.resident[key] = np.zeros(1 if key[1] == PLOTS_PAGE else self._window_frames, type_of(key))
        self._used.add(key)
        return self._own(key)

    def _own(self, key: Key) -> Table:
        if key in self._lent:
            self._lent.remove(key)
            self.resident[key] = self.resident[key].view(np.uint8).copy().view(type_of(key))
        return self.resident[key]

    def wrote(self, key: Key) -> None:
        self._unsaved[key] = self.resident[key].nbytes

    def revise(self, epoch: int, version: int) -> None:
        """From now on, this epoch's entries hold only outcomes of this indexing version."""
        self._versions[epoch] = version
        for key in [key for key in self.resident if key[0] == epoch]:
            _supersede(key, self._own(key), version)

    def forget(self, epoch: int) -> None:
        """Nobody holds this old epoch's entries any more. They say what is stored when they are next loaded."""
        self.stored.bounds.pop(epoch, None)
        self._versions.pop(epoch, None)
        self.unsqueezed.discard(epoch)

    def to_load(self, most: int) -> list[Key]:
        if self.resident_bytes - self.unsaved_bytes > MAX_CLEAN_BYTES:
            return []
        return list(islice(self._wanted, most))

    def loaded(self, pages: Iterable[tuple[Key, Table]]) -> None:
        for key, page in pages:
            del self._wanted[key]
            if key[0] in self._versions:
                _supersede(key, page, self._versions[key[0]])
            self.resident[key] = page
            self._used.add(key)
        if not self._wanted:
            self.asked.clear()

    def begin_saving(self) -> dict[Key, Table]:
        """The pages that differ from the last checkpoint. They stay as they are: `get` copies each at its next use."""
        self._saving, self._unsaved, self._lent = self._unsaved, {}, set(self._unsaved)
        return {key: self.resident[key] for key in self._saving}

    def end_saving(self, *, saved: bool) -> None:
        self._lent = set()
        self.cannot_save = not saved
        if saved:
            self.stored.update(BatchSet.of(BatchId(*key) for key in self._saving))
        else:
            self._unsaved |= self._saving
        self._saving = {}

    def evict(self) -> None:
        """Drop the saved pages that nobody has asked for since the last call."""
        for key in self.resident.keys() - self._used - self._unsaved.keys() - self._saving.keys():
            del self.resident[key]
        self._used = set()
