"""The entries of every epoch, of which only the recent ones stay in memory.

An epoch is *recent* until the ledger puts it away, and *old* from then on. An old epoch is read from the store whenever
somebody asks for it. Anything that changes it, such as a late frame or a new indexing version, makes it recent again.
"""

import asyncio
import sys
import weakref
from array import array
from bisect import bisect_right, insort
from collections import OrderedDict
from collections.abc import Iterator, Mapping, Sequence
from typing import overload

import msgspec
import numpy as np

from beamloop.ledger.counting.epoch_entries import EpochEntries, SavedEntries
from beamloop.ledger.counting.page_cache import PageCache
from beamloop.model.entries import Grid
from beamloop.model.exclusions import Spans
from beamloop.model.records import Table
from beamloop.net.epoch_store import EpochStore
from beamloop.net.host import Host

CACHED_OLD_EPOCHS = 64  # When full, the one that was used longest ago goes.
NEIGHBOURS = 8  # On either side. To judge an epoch, one looks for the nearest steady ones with frames.
_PLACE = np.dtype([("run", "<i8"), ("first_frame", "<i8")])


class _Stored(msgspec.Struct, frozen=True):
    entries: SavedEntries
    pages: list[int]  # The first and the end of each range of page numbers that the store holds.


class AllEpochs(Sequence[EpochEntries]):
    """`epochs[n].epoch.number == n`. An epoch never has two objects at once."""

    def __init__(self, store: EpochStore, grid: Grid, pages: PageCache) -> None:
        self.recent: dict[int, EpochEntries] = {}
        self.left_out: Mapping[int, Spans] = {}  # As the map has it.
        self.wanted: set[int] = set()  # Old epochs for which rows wait, until somebody has called `load`.
        self.asked = asyncio.Event()  # Set when one is wanted.
        self._store, self._grid, self._pages = store, grid, pages
        self._stored = store.mapping("entries", _Stored, cached=0)
        self._old = store.numbers("old epochs")
        self._places = store.column("places", _PLACE)
        self._by_place = array("i")  # The numbers, in the order of their frames.
        self._cached = OrderedDict[int, EpochEntries]()
        self._in_use: dict[int, weakref.ref[EpochEntries]] = {}  # The old ones that somebody may still hold.

    def __len__(self) -> int:
        return len(self._by_place)

    @overload
    def __getitem__(self, index: int) -> EpochEntries: ...
    @overload
    def __getitem__(self, index: slice) -> list[EpochEntries]: ...
    def __getitem__(self, index: int | slice) -> EpochEntries | list[EpochEntries]:
        if isinstance(index, slice):
            return [self[number] for number in range(len(self))[index]]
        if epoch_entries := self.recent.get(index):
            return epoch_entries
        if epoch_entries := self.recent.get(number := range(len(self))[index]):
            return epoch_entries
        self._cached[number] = epoch_entries = self.in_memory(number) or self._load_old(number)
        self._cached.move_to_end(number)
        if len(self._cached) > CACHED_OLD_EPOCHS:
            self._cached.popitem(last=False)
        return epoch_entries

    @property
    def places(self) -> Table:
        """Each epoch's `run` and `first_frame`."""
        return self._places.rows(len(self))

    @property
    def numbers_by_place(self) -> Sequence[int]:
        return self._by_place

    def index_at(self, run: int, frame: int) -> int:
        """The index in `numbers_by_place` of the last epoch that begins at this frame or before it, or -1."""
        last = self.recent.get(self._by_place[-1]) if self._by_place else None
        if last and last.epoch.place <= (run, frame):
            return len(self) - 1
        return bisect_right(self._by_place, (run, frame), key=self.places.item) - 1

    def at_place(self, index: int) -> EpochEntries:
        return self[self._by_place[index]]

    def recent_from(self, first: int = 0) -> Iterator[EpochEntries]:
        """The recent epochs from this number on, in order."""
        numbers = range(first, len(self)) if len(self) - first < len(self.recent) else sorted(self.recent)
        return iter([self.recent[number] for number in numbers if number >= first and number in self.recent])

    def in_memory(self, number: int) -> EpochEntries | None:
        return self.recent.get(number) or (self._in_use[number]() if number in self._in_use else None)

    async def load(self, host: Host, number: int) -> None:
        """Bring an old epoch into memory, with what is stored of it and its neighbours. The loop goes on meanwhile."""
        if 0 <= number < len(self) and number not in self.recent:
            await self._store.read_ahead(host, range(max(number - NEIGHBOURS, 0), number + NEIGHBOURS + 1))
            _ = self[number]

    def append(self, epoch_entries: EpochEntries) -> None:
        self.recent[number := len(self)] = epoch_entries
        (places := self._places.rows(number + 1))[number] = epoch_entries.epoch.place
        insort(self._by_place, number, key=places.item)

    def make_recent(self, number: int) -> None:
        """Call it before the next await whenever an epoch has been changed."""
        if number not in self.recent:
            self.recent[number] = self[number]
            del self._cached[number], self._in_use[number]
            self._old.discard(number)

    def put_away(self, number: int) -> None:
        """It must be saved as it is, and all of its frames and pixels must have expired."""
        self._in_use[number] = weakref.ref(self.recent.pop(number))
        self._old.add(number)

    def forget_unused(self) -> None:
        for number in [number for number, reference in self._in_use.items() if reference() is None]:
            del self._in_use[number]
            self._pages.forget(number)

    def save(self, number: int, pages: list[int]) -> None:
        """Have the store's next save take this epoch, with the bounds of its pages."""
        self._stored[number] = _Stored(self[number].saved(), pages)

    def restore(self) -> None:
        """Load the recent epochs of a store that has just been opened."""
        places = self._places.rows(count := len(self._stored))
        self._by_place = array("i", np.lexsort((places["first_frame"], places["run"])).astype("i").tobytes())
        self.recent |= {
            number: self._load(number) for number in np.flatnonzero(~self._old.mask(count)).tolist()
        }

    def _load(self, number: int) -> EpochEntries:
        stored = self._stored[number]
        for first, end in zip(stored.pages[::2], stored.pages[1::2], strict=True):
            self._pages.stored.add_range(number, first, end)
        epoch_entries = EpochEntries.restored(stored.entries, self._grid, self._pages)
        epoch_entries.left_out = self.left_out.get(number, ())
        return epoch_entries

    def _load_old(self, number: int) -> EpochEntries:
        epoch_entries = self._load(number)
        epoch_entries.expired = epoch_entries.captured
        epoch_entries.expire_pixels(sys.maxsize)
        self._in_use[number] = weakref.ref(epoch_entries)
        return epoch_entries
