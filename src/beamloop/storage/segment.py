"""The files of a log. Every function that takes a disk blocks.

A segment is batches back to back. Only the process that made it appends to it, and what it holds is never
changed. If it is written over a recycled one, old bytes without any batch follow until it is closed. Its index is
written once no more will be added, and lists only batches whose sync succeeded. A segment without a good index is
scanned. Its parity is worked out from memory as it is written, so damage to the file is never taken into it.
"""

import errno
import struct
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import xxhash

from beamloop.errors import Corrupt
from beamloop.model.records import BatchId, Kind, Records, Table
from beamloop.net.host import Disk
from beamloop.net.spare_files import END_MARK
from beamloop.storage.batch import HEADER_BYTES, MAGIC, VERSION, Batch, Header, OtherVersion
from beamloop.storage.batchset import BatchSet
from beamloop.storage.segments.parity import PAGE_BYTES, Parity, covers, mend, parity_bytes, sound_pages

SEGMENT_SUFFIX = ".segment"
INDEX_SUFFIX = ".index"
PARITY_SUFFIX = ".parity"
VOLUME_PLACES = 1024

ENTRY = np.dtype(
    [
        ("stream", "<i8"),
        ("sequence", "<i8"),
        ("offset", "<i8"),
        ("table_end", "<u4"),  # From `offset`.
        ("pixel_bytes", "<u4"),
        ("kind", "u1"),
        ("whole", "?"),
    ]
)
_ENTRY = struct.Struct("<qqqIIB?")
_MOST_ERASED = 1024  # Headers. A segment with more is cheaper to remove than to recycle.
_SALVAGED_BYTES = 1 << 20
_SKIPPED_BYTES = 32 << 10  # Reading across a gap up to this size is quicker than starting another read.
_INDEX_START = struct.pack("<4sH2x", b"BIDX", VERSION)


class _Place(NamedTuple):
    batch: tuple[int, int]
    start: int
    end: int


class Reading(NamedTuple):
    batches: list[Batch | None]  # None where a batch could be neither read nor mended.
    n_mended: int = 0
    certain: bool = True  # No read failed, so what is missing is damaged for good.


class Remains(NamedTuple):
    """What is left of a batch of frames whose table is intact, and whose pixels are not."""

    records: Records
    sound: npt.NDArray[np.bool_]  # For each row, whether its own pixels are, or it has none.


@dataclass(eq=False, slots=True)
class Segment:
    """What stays in memory about one file. Its size does not depend on the number of batches."""

    name: str
    size_bytes: int = 0
    pixel_bytes: int = 0  # Of frames: what trimming would free.
    batches: BatchSet = field(default_factory=BatchSet)
    whole: BatchSet = field(default_factory=BatchSet)
    unindexed: bytearray | None = None  # The entries, for as long as the index file does not match them.
    parity: Parity | None = None  # For as long as it grows, or the parity file does not match it.
    recovered: bool = False  # Found by a scan, so it may hold bytes that are only in the page cache.
    damaged: bool = False  # Some of its bytes are wrong or cannot be read.
    # Batches that could not be read. They may well be intact, so they are not advertised, but the file is kept.
    withheld: BatchSet = field(default_factory=BatchSet)

    @classmethod
    def empty(cls, name: str) -> "Segment":
        return cls(name, unindexed=bytearray(), parity=Parity())

    @property
    def stored_bytes(self) -> int:
        return self.size_bytes + parity_bytes(self.size_bytes)

    @property
    def settled(self) -> bool:
        """Its files are complete and sound, and say all that is known of it."""
        return not (
            self.unindexed is not None or self.parity or self.recovered or self.damaged or self.withheld
        )

    def grow(self, header: Header) -> None:
        """This batch now lies at the end of the file."""
        if self.unindexed is None:
            raise ValueError(f"{self.name} has been sealed")
        self.unindexed += _entry(header, self.size_bytes)
        self.size_bytes += header.size_bytes
        self.pixel_bytes += header.trimmable_bytes
        self.batches.add(batch := header.id)
        if header.whole:
            self.whole.add(batch)

    def hold(self, entries: Table) -> None:
        """No more will be added, and these are all that it advertises."""
        self.batches = self.whole = ids_of(entries).frozen()
        if not entries["whole"].all():
            self.whole = ids_of(entries[entries["whole"]]).frozen()
        self.pixel_bytes = int(entries["pixel_bytes"][entries["kind"] == Kind.FRAMES].sum())


def segment_name(place: int, unique: int) -> str:
    """Places rise with age. The random part keeps a disk that was rolled back from using a name twice."""
    name = f"{place:010d}-{unique:016x}{SEGMENT_SUFFIX}"
    return f"{folder_of(place // VOLUME_PLACES)}/{name}" if place >= VOLUME_PLACES else name


def place_of(name: str) -> int:
    return int(name.rpartition("/")[2][:10])


def volume_of(name: str) -> int:
    return place_of(name) // VOLUME_PLACES


def folder_of(volume: int) -> str:
    return f"{volume:07d}"


def is_volume(name: str) -> bool:
    return len(name) == len(folder_of(0)) and name.isdecimal()


def index_name(name: str) -> str:
    return name.removesuffix(SEGMENT_SUFFIX) + INDEX_SUFFIX


def parity_name(name: str) -> str:
    return name.removesuffix(SEGMENT_SUFFIX) + PARITY_SUFFIX


def orphans(names: Sequence[str]) -> list[str]:
    """Indexes and parity whose segment is gone. A power loss can undo some removals and keep others."""
    segments = [name for name in names if name.endswith(SEGMENT_SUFFIX)]
    wanted = {*map(index_name, segments), *map(parity_name, segments)}
    return [name for name in names if name.endswith((INDEX_SUFFIX, PARITY_SUFFIX)) and name not in wanted]


def ids_of(entries: Table) -> BatchSet:
    ids = BatchSet()
    if len(entries):
        order = np.lexsort((entries["sequence"], entries["stream"]))
        streams, sequences = entries["stream"][order], entries["sequence"][order]
        firsts = np.flatnonzero(np.append(True, (np.diff(streams) != 0) | (np.diff(sequences) > 1)))
        lasts = np.append(firsts[1:], len(order)) - 1
        for stream, first, last in zip(
            streams[firsts].tolist(), sequences[firsts].tolist(), sequences[lasts].tolist(), strict=True
        ):
            ids.add_range(stream, first, last + 1)
    return ids


def among(entries: Table, wanted: BatchSet) -> npt.NDArray[np.bool_]:
    found = np.zeros(len(entries), bool)
    for stream, bounds in wanted.bounds.items():
        places = np.flatnonzero(entries["stream"] == stream)
        found[places] = np.searchsorted(bounds, entries["sequence"][places], "right") % 2
    return found


def write_index(disk: Disk, name: str, entries: bytes) -> None:
    body = _INDEX_START + entries
    disk.replace(index_name(name), body, xxhash.xxh3_64_digest(body))


def write_parity(disk: Disk, name: str, parity: Parity) -> None:
    disk.replace(parity_name(name), parity.pack())


def finish(disk: Disk, name: str, parity: Parity) -> None:
    """For a segment that has been closed."""
    disk.finish(name)
    write_parity(disk, name, parity)


def renew_parity(disk: Disk, segment: Segment, entries: Table) -> Parity | None:
    """New parity, if the file of a closed segment's is damaged or missing, and every batch is intact."""
    if covers(_stored_parity(disk, segment.name) or b"", segment.size_bytes):
        return None
    data = disk.read(segment.name, 0, segment.size_bytes)
    return None if None in _batches_in(data, _places(entries, pixels=True), pixels=True) else Parity([data])


def is_filled(disk: Disk, segment: Segment) -> bool:
    """Whether the batches that a scan has found are all that has been written to it, also since that scan."""
    entries = np.frombuffer(bytes(segment.unindexed or b""), ENTRY)
    end = _bytes_of(entries)
    following = disk.read(segment.name, end, len(END_MARK))
    if following == END_MARK:
        return bool((entries["offset"] < end).all())
    return not following and end == segment.size_bytes


def seal_recovered(disk: Disk, segment: Segment) -> None:
    """Writes the parity and index of a segment that was left open, unless it has grown. Later damage then shows."""
    if segment.unindexed and is_filled(disk, segment):
        if parity := renew_parity(disk, segment, np.frombuffer(bytes(segment.unindexed), ENTRY)):
            write_parity(disk, segment.name, parity)
        write_index(disk, segment.name, bytes(segment.unindexed))


def read_index(disk: Disk, name: str) -> Table:
    data = disk.read(index_name(name))
    if xxhash.xxh3_64_digest(memoryview(data)[:-8]) != data[-8:]:
        raise Corrupt(f"The index of {name} fails its checksum.")
    if not data.startswith(_INDEX_START):
        raise OtherVersion(
            f"{name} has another format version. Use the release that wrote it, or a later one."
        )
    return np.frombuffer(memoryview(data)[len(_INDEX_START) : -8], ENTRY)


def intact_batches(data: bytes) -> Iterator[tuple[int, Batch]]:
    """Each intact batch and its offset. Torn or damaged bytes cost only the batches that they touch."""
    offset = 0
    while (offset := data.find(MAGIC, offset)) >= 0:
        if batch := _intact(memoryview(data)[offset:], pixels=True):
            yield offset, batch
            offset += batch.header.size_bytes
        else:
            offset += 1


def mended(disk: Disk, segment: Segment) -> tuple[bytes, bool]:
    """The whole file, with what its parity can put right put right, and whether every read succeeded.

    Raises `OSError` if none of it can be read.
    """
    parity = _parity_of(disk, segment)
    try:
        data, certain = disk.read(segment.name), parity is not None
    except OSError:
        data, certain = _salvage(disk, segment), False
    return mend(data, parity or b""), certain


def load(disk: Disk, name: str, size_bytes: int) -> Segment:
    """Only what is durable may be advertised, so a segment that was left open is synced first."""
    segment = Segment(name, size_bytes)
    try:
        entries = read_index(disk, name)
        disk.read(name, 0, 1)
    except OtherVersion:
        raise
    except (Corrupt, OSError):
        disk.sync(name)
        data, certain = mended(disk, segment)
        found = list(intact_batches(data))
        if not certain and sum(batch.header.size_bytes for _, batch in found) < size_bytes:
            raise OSError(errno.EIO, "Part of it cannot be read") from None
        segment.unindexed = bytearray().join(_entry(batch.header, offset) for offset, batch in found)
        segment.recovered = True
        entries = np.frombuffer(bytes(segment.unindexed), ENTRY)
    segment.hold(entries[entries["offset"] + entries["table_end"] + entries["pixel_bytes"] <= size_bytes])
    return segment


def load_again(disk: Disk, name: str, size_bytes: int) -> Segment:
    """For a segment that could not be read. Its index may well be, so the file itself is tried."""
    segment = load(disk, name, size_bytes)
    entries = (
        read_index(disk, name)
        if segment.unindexed is None
        else np.frombuffer(bytes(segment.unindexed), ENTRY)
    )
    entries = entries[among(entries, segment.batches)]
    batches, n_mended, _ = read_entries(disk, segment, entries, pixels=True)
    unread = np.array([batch is None for batch in batches], bool)
    segment.damaged, segment.withheld = bool(n_mended or unread.any()), ids_of(entries[unread])
    segment.hold(entries[~unread])
    return segment


def read_entries(disk: Disk, segment: Segment, entries: Table, pixels: bool, cold: bool = False) -> Reading:
    """`cold`: from the medium, and not from the page cache."""
    places = _places(entries, pixels)
    runs = _runs(places)
    try:
        if cold:
            disk.uncache(
                segment.name, first := min(it.start for it in places), max(it.end for it in places) - first
            )
        pieces = disk.gather(segment.name, [(run[0].start, run[-1].end - run[0].start) for run in runs])
    except OSError:
        pieces = [b""] * len(runs)
    batches = [
        batch
        for run, data in zip(runs, pieces, strict=True)
        for batch in _batches_in(data, run, pixels, run[0].start)
    ]
    if not (n_damaged := batches.count(None)):
        return Reading(batches)
    data, certain = mended(disk, segment)
    batches = [
        batch or again for batch, again in zip(batches, _batches_in(data, places, pixels), strict=True)
    ]
    return Reading(batches, n_damaged - batches.count(None), certain)


def remains_of(disk: Disk, segment: Segment, entries: Table) -> dict[BatchId, Remains]:
    """`entries` are of batches that could not be mended."""
    parity = _parity_of(disk, segment) or b""  # First, so that it covers no more than is read.
    data, found = mended(disk, segment)[0], {}
    pages = sound_pages(data, parity)
    # A page that the parity covers only in part has not been checked beyond that.
    checked = len(pages) if covers(parity, len(data)) else max(len(pages) - 1, 0)
    for name, start, end in _places(entries, pixels=True):
        batch = _intact(memoryview(data[start:end].ljust(end - start, b"\0")), pixels=False)
        if batch and batch.header.id == name and batch.header.kind == Kind.FRAMES and batch.header.whole:
            sizes = (records := batch.records()).rows["pixel_bytes"].astype(np.int64)
            ends = start + batch.header.table_end + np.cumsum(sizes)
            spans = zip((ends - sizes) // PAGE_BYTES, -(-ends // PAGE_BYTES), strict=True)
            sound = np.array([last <= checked and pages[first:last].all() for first, last in spans], bool)
            found[batch.header.id] = Remains(records, sound | (sizes == 0))
    return found


def write(disk: Disk, name: str, batches: Iterable[Batch]) -> Segment:
    """A new, durable segment. If its parity and index cannot be written, they wait in it."""
    segment, data = Segment(name, unindexed=(entries := bytearray())), bytearray()
    for batch in batches:
        segment.grow(batch.header)
        for part in batch.stored:
            data += part
    segment.parity = parity = Parity([data])
    disk.replace(name, data)
    with suppress(OSError):
        write_parity(disk, name, parity)
        write_index(disk, name, bytes(entries))
        segment.unindexed = segment.parity = None
    return segment


def remove(disk: Disk, name: str) -> None:
    for file in (name, index_name(name), parity_name(name)):
        disk.remove(file)


def recycle(disk: Disk, segment: Segment, entries: Table) -> None:
    """As `remove`. Its file may be written over if `entries` fill it, since then no header escapes being erased."""
    is_plain = segment.settled and segment.pixel_bytes and len(entries) <= _MOST_ERASED
    if is_plain and _bytes_of(entries) == segment.size_bytes:
        with suppress(OSError):
            if not disk.read(segment.name, segment.size_bytes, 1):  # A failed write may have left more.
                disk.recycle(segment.name, [(offset, HEADER_BYTES) for offset in entries["offset"].tolist()])
    remove(disk, segment.name)


def _bytes_of(entries: Table) -> int:
    return int(entries["table_end"].sum()) + int(entries["pixel_bytes"].sum())


def _parity_of(disk: Disk, segment: Segment) -> bytes | None:
    return growing.pack() if (growing := segment.parity) else _stored_parity(disk, segment.name)


def _stored_parity(disk: Disk, name: str) -> bytes | None:
    """Empty if there is none, and None if it cannot be read."""
    try:
        return disk.read(parity_name(name))
    except FileNotFoundError:
        return b""
    except OSError:
        return None


def _salvage(disk: Disk, segment: Segment) -> bytes:
    """The file, with zeros for the pages that cannot be read."""

    def read(start: int, size_bytes: int) -> bytes | None:
        try:
            return disk.read(segment.name, start, size_bytes)
        except FileNotFoundError:
            raise
        except OSError:
            return None

    def by_pages(start: int) -> bytes:
        pages = range(start, min(start + _SALVAGED_BYTES, segment.size_bytes), PAGE_BYTES)
        return b"".join(read(page, PAGE_BYTES) or bytes(PAGE_BYTES) for page in pages)

    if read(0, 1) is None and read(segment.size_bytes // 2, 1) is None:
        disk.read(
            segment.name, max(segment.size_bytes - 1, 0), 1
        )  # Raises if the whole file is out of reach.
    starts = range(0, segment.size_bytes, _SALVAGED_BYTES)
    return b"".join(read(start, _SALVAGED_BYTES) or by_pages(start) for start in starts)


def _batches_in(data: bytes, places: Sequence[_Place], pixels: bool, offset: int = 0) -> list[Batch | None]:
    """`data` is the file from `offset` on."""
    view, batches = memoryview(data), list[Batch | None]()
    for name, start, end in places:
        batch = _intact(view[start - offset : end - offset], pixels)
        if batch is None or batch.header.id != name:
            batches.append(None)
        else:
            batches.append(batch if pixels else batch.without_pixels())
    return batches


def _places(entries: Table, pixels: bool) -> list[_Place]:
    return [
        _Place((stream, sequence), offset, offset + table_end + pixel_bytes * pixels)
        for stream, sequence, offset, table_end, pixel_bytes, _, _ in entries.tolist()
    ]


def _runs(places: Sequence[_Place]) -> list[list[_Place]]:
    """Groups of places that lie so close together that one read should take them in."""
    runs: list[list[_Place]] = []
    for place in places:
        if runs and place.start - runs[-1][-1].end <= _SKIPPED_BYTES:
            runs[-1].append(place)
        else:
            runs.append([place])
    return runs


def _intact(data: memoryview, pixels: bool) -> Batch | None:
    try:
        batch = Batch.parse(data)
    except OtherVersion:
        raise
    except Corrupt:
        return None
    return batch if not pixels or batch.pixels_intact() else None


def _entry(header: Header, offset: int) -> bytes:
    return _ENTRY.pack(*header.id, offset, header.table_end, header.pixel_bytes, header.kind, header.whole)
