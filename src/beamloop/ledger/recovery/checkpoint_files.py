"""The ledger's checkpoint on its disk. Every call blocks.

A checkpoint is a manifest, one file for each epoch, and packs of pages. Files are written once, under new names, and
the manifest last, so a crash leaves the old checkpoint or the new one. All of it can be recomputed from the edge logs:
anything unreadable raises `Corrupt`, and is never repaired. Since no name is used twice, the files are just as good on
another ledger's disk.
"""

import re
from collections import Counter
from collections.abc import Iterable, Mapping
from contextlib import suppress
from itertools import takewhile
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
import xxhash
import zstandard

from beamloop.errors import Corrupt
from beamloop.ledger.counting.epoch_entries import SavedEntries
from beamloop.ledger.counting.page_cache import Key, by_byte, from_by_byte, type_of
from beamloop.ledger.publishing.published_high_water import Progress
from beamloop.model.records import BatchId, Table
from beamloop.net.host import Disk
from beamloop.net.wire import Buffer
from beamloop.storage.batchset import BatchSet

T = TypeVar("T")

MANIFEST = "manifest.ledger"
_SUFFIX = ".ledger"
FILE_NAME = re.compile(r"(pages|book-\d+)-[0-9a-f]+\.ledger")
_MAGIC = b"BLDG\x03\0\0\0"  # The fifth byte is the format's version.
# Where a page lies. Each epoch has a table of them, in the order of their numbers. A pack is named by its stamp.
_EXTENT = np.dtype([("number", "<i8"), ("pack", "<u8"), ("offset", "<u4"), ("size", "<u4")])
_NO_EXTENTS = np.zeros(0, _EXTENT)


class Checkpoint(NamedTuple):
    progress: Progress  # `counted` holds the batches that are wholly in these epochs.
    entries_by_epoch: dict[int, tuple[SavedEntries, bytes]]  # With what the judge knows of each.
    frames: int  # Included in all epochs.


class Contents(NamedTuple):
    """One whole checkpoint on the disk."""

    frames: int
    manifest: bytes
    files: list[str]


class _Manifest(msgspec.Struct):
    meaning: str
    progress: Progress
    entries_files: list[str] = msgspec.field(name="book_files")
    frames: int


class _EntriesFile(msgspec.Struct):
    epoch_entries: SavedEntries = msgspec.field(name="book")
    judged: bytes
    extents: bytes


class CheckpointFiles:
    def __init__(self, disk: Disk, meaning: str, *, restorable: bool = True) -> None:
        """`meaning` stands for all settings that entries depend on. A checkpoint made under others is of no use."""
        self.disk = disk
        self.meaning = meaning
        self.contents = Contents(0, b"", [])
        self.readers = 0  # While there are any, no file is removed. Raise it before looking at `contents`.
        self._restorable = restorable
        self._superseded: set[str] = set()
        self._entries_files: dict[int, str] = {}
        self._extents: dict[int, Table] = {}
        self._packs = Counter[str]()  # With the number of epochs that have a page in each.

    def stored(self) -> BatchSet:
        """The keys of the pages."""
        numbers = {epoch: extents["number"].tolist() for epoch, extents in self._extents.items()}
        return BatchSet.of(BatchId(epoch, number) for epoch in numbers for number in numbers[epoch])

    def restore(self) -> Checkpoint | None:
        if not self._restorable:
            self.disk.remove(MANIFEST)
            self._restorable = True
        sizes = self.disk.sizes()
        if MANIFEST not in sizes:
            return None
        manifest = self._decode(MANIFEST, _Manifest)
        if manifest.meaning != self.meaning:
            raise Corrupt("it was made with another geometry, frame rate or screening")
        files = [self._decode(name, _EntriesFile) for name in manifest.entries_files]
        extents = {epoch: np.frombuffer(file.extents, _EXTENT) for epoch, file in enumerate(files)}
        for _, pack, offset, size in (extent for table in extents.values() for extent in table.tolist()):
            if sizes.get(_pack_name(pack), 0) < offset + size:
                raise Corrupt(f"{_pack_name(pack)} is missing or cut short")
        self._entries_files = dict(enumerate(manifest.entries_files))
        self._extents, self._packs = extents, _packs_in(extents.values())
        self.contents = Contents(manifest.frames, _seal(msgspec.msgpack.encode(manifest)), self._files())
        entries_by_epoch = {n: (file.epoch_entries, file.judged) for n, file in enumerate(files)}
        return Checkpoint(manifest.progress, entries_by_epoch, manifest.frames)

    def load(self, keys: Iterable[Key]) -> list[tuple[Key, Table]]:
        pages = []
        for key in keys:
            extents = self._extents[key[0]]
            _, pack, offset, size = extents[extents["number"].searchsorted(key[1])].item()
            pages.append((key, from_by_byte(self._read(_pack_name(pack), offset, size), type_of(key))))
        return pages

    def save(self, stamp: int, checkpoint: Checkpoint, pages: Mapping[Key, Table]) -> None:
        """Add these epochs and pages to the last checkpoint. Each page's epoch is among them, and `stamp` is new."""
        added: dict[int, list[tuple[int, int, int, int]]] = {
            epoch: [] for epoch in checkpoint.entries_by_epoch
        }
        sealed, offset = [], 0
        for (epoch, number), page in pages.items():
            sealed.append(_seal(by_byte(page)))
            added[epoch].append((number, stamp, offset, len(sealed[-1])))
            offset += len(sealed[-1])
        extents = {epoch: _with(self._extents.get(epoch, _NO_EXTENTS), added[epoch]) for epoch in added}
        entries_files = self._entries_files | {epoch: f"book-{epoch}-{stamp:x}{_SUFFIX}" for epoch in extents}
        names = [entries_files[n] for n in sorted(entries_files)]
        manifest = _seal(
            msgspec.msgpack.encode(_Manifest(self.meaning, checkpoint.progress, names, checkpoint.frames))
        )
        if sealed:
            self.disk.replace(_pack_name(stamp), *sealed)
        for epoch, (epoch_entries, judged) in checkpoint.entries_by_epoch.items():
            content = msgspec.msgpack.encode(_EntriesFile(epoch_entries, judged, extents[epoch].tobytes()))
            self.disk.replace(entries_files[epoch], _seal(content))
        self.disk.replace(MANIFEST, manifest)
        earlier = _packs_in(self._extents.get(epoch, _NO_EXTENTS) for epoch in extents)
        self._packs.update(_packs_in(extents.values()))
        self._packs.subtract(earlier)
        for name in [name for name in earlier if not self._packs[name]]:
            self._superseded.add(name)
            del self._packs[name]
        self._superseded.update(
            self._entries_files[epoch] for epoch in extents if epoch in self._entries_files
        )
        self._entries_files = entries_files
        self._extents |= extents
        self.contents = Contents(checkpoint.frames, manifest, self._files())
        with suppress(OSError):
            for name in takewhile(lambda _: not self.readers, sorted(self._superseded)):
                self.disk.remove(name)
                self._superseded.remove(name)

    def tidy(self) -> None:
        """Remove what checkpoints that did not finish have left behind."""
        with suppress(OSError, Corrupt):
            # A manifest whose sync failed may be on the disk all the same, and then its files are needed.
            on_disk = self._decode(MANIFEST, _Manifest).entries_files if MANIFEST in self.disk.sizes() else []
            if on_disk == [self._entries_files[n] for n in sorted(self._entries_files)] and not self.readers:
                for name in sorted(self.disk.sizes().keys() - {MANIFEST, *self.contents.files}):
                    if name.endswith(_SUFFIX):
                        self.disk.remove(name)

    def _files(self) -> list[str]:
        return [*self._entries_files.values(), *self._packs]

    def _decode(self, name: str, kind: type[T]) -> T:
        try:
            return msgspec.msgpack.decode(self._read(name), type=kind)
        except msgspec.DecodeError as error:
            raise Corrupt(f"{name} was written by another release: {error}") from None

    def _read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        try:
            sealed = self.disk.read(name, offset, size)
        except OSError as error:
            raise Corrupt(f"{name} cannot be read: {error}") from None
        if sealed[:8] != _MAGIC or sealed[8:16] != xxhash.xxh3_64_digest(sealed[16:]):
            raise Corrupt(f"{name} fails its checksum, or was written by another release")
        return zstandard.decompress(sealed[16:])


def _pack_name(stamp: int) -> str:
    return f"pages-{stamp:x}{_SUFFIX}"


def _packs_in(extents: Iterable[Table]) -> Counter[str]:
    return Counter(_pack_name(pack) for table in extents for pack in set(table["pack"].tolist()))


def _with(extents: Table, newer: list[tuple[int, int, int, int]]) -> Table:
    both = np.concatenate([np.array(newer, _EXTENT), extents])
    return both.take(np.unique(both["number"], return_index=True)[1])


def _seal(content: Buffer) -> bytes:
    packed = zstandard.compress(content, 1)
    return _MAGIC + xxhash.xxh3_64_digest(packed) + packed
