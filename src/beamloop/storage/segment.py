"""The files of a log. Every function that takes a disk blocks.

A segment is batches back to back. Only the process that made it appends to it, and it is never cut or
changed. Its index is written once no more will be added, and lists only batches whose sync succeeded. A
segment without a good index is scanned.
"""

import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np
import numpy.typing as npt
import xxhash

from beamloop.errors import Corrupt
from beamloop.model.records import Table
from beamloop.net.host import Disk
from beamloop.storage.batch import MAGIC, VERSION, Batch, Header, OtherVersion
from beamloop.storage.batchset import BatchSet

SEGMENT_SUFFIX = ".segment"
INDEX_SUFFIX = ".index"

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
_SKIPPED_BYTES = 32 << 10  # Reading across a gap up to this size is quicker than starting another read.
_INDEX_START = struct.pack("<4sH2x", b"BIDX", VERSION)


@dataclass(eq=False, slots=True)
class Segment:
    """What stays in memory about one file. Its size does not depend on the number of batches."""

    name: str
    size_bytes: int = 0
    pixel_bytes: int = 0
    batches: BatchSet = field(default_factory=BatchSet)
    whole: BatchSet = field(default_factory=BatchSet)
    unindexed: Table | None = None  # The entries, for as long as the index file does not match them.
    recovered: bool = False  # Found by a scan, so it may hold bytes that are only in the page cache.

    def include(self, entries: Table) -> None:
        self.batches.update(ids_of(entries))
        self.whole.update(ids_of(entries[entries["whole"]]))
        self.pixel_bytes += int(entries["pixel_bytes"].sum())


def segment_name(place: int, unique: int) -> str:
    """Names sort by age. The random part keeps a disk that was rolled back from using a name twice."""
    return f"{place:010d}-{unique:016x}{SEGMENT_SUFFIX}"


def place_of(name: str) -> int:
    return int(name[:10])


def index_name(name: str) -> str:
    return name.removesuffix(SEGMENT_SUFFIX) + INDEX_SUFFIX


def entries_for(batches: Sequence[Batch], offset: int) -> Table:
    """For batches that lie back to back from `offset`."""
    entries = []
    for batch in batches:
        entries.append(_entry(batch.header, offset))
        offset += batch.header.size_bytes
    return np.array(entries, ENTRY)


def ids_of(entries: Table) -> BatchSet:
    ids = BatchSet()
    if len(entries) > 16:
        order = np.lexsort((entries["sequence"], entries["stream"]))
        streams, sequences = entries["stream"][order], entries["sequence"][order]
        firsts = np.flatnonzero(np.r_[True, (np.diff(streams) != 0) | (np.diff(sequences) > 1)])
        lasts = np.r_[firsts[1:], len(order)] - 1
        ranges = zip(
            streams[firsts].tolist(), sequences[firsts].tolist(), sequences[lasts].tolist(), strict=True
        )
    else:
        sequence_list = entries["sequence"].tolist()
        ranges = zip(entries["stream"].tolist(), sequence_list, sequence_list, strict=True)
    for stream, first, last in ranges:
        ids.add_range(stream, first, last + 1)
    return ids


def among(entries: Table, wanted: BatchSet) -> npt.NDArray[np.bool_]:
    found = np.zeros(len(entries), bool)
    for stream, bounds in wanted.bounds.items():
        places = np.flatnonzero(entries["stream"] == stream)
        found[places] = np.searchsorted(bounds, entries["sequence"][places], "right") % 2
    return found


def write_index(disk: Disk, name: str, entries: Table) -> None:
    body = _INDEX_START + entries.tobytes()
    disk.replace(index_name(name), body, xxhash.xxh3_64_digest(body))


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


def scan(disk: Disk, name: str) -> Table:
    return np.array(
        [_entry(batch.header, offset) for offset, batch in intact_batches(disk.read(name))], ENTRY
    )


def load(disk: Disk, name: str, size_bytes: int) -> Segment:
    """Only what is durable may be vouched for, so a segment that was left open is synced first."""
    segment = Segment(name, size_bytes)
    try:
        entries = read_index(disk, name)
    except OtherVersion:
        raise
    except (Corrupt, FileNotFoundError):
        disk.sync(name)
        segment.unindexed = entries = scan(disk, name)
        segment.recovered = True
    segment.include(entries[entries["offset"] + entries["table_end"] + entries["pixel_bytes"] <= size_bytes])
    return segment


def read_entries(disk: Disk, name: str, entries: Table, pixels: bool) -> list[Batch | None]:
    """None stands for a damaged batch."""
    batches: list[Batch | None] = []
    start, data = 0, memoryview(b"")
    for (stream, sequence, offset, table_end, pixel_bytes, _, _), reach in zip(
        entries.tolist(), _reaches(entries, pixels), strict=True
    ):
        size_bytes = table_end + pixel_bytes * pixels
        if not start <= offset <= start + len(data) - size_bytes:
            start, data = offset, memoryview(disk.read(name, offset, reach - offset))
        batch = _intact(data[offset - start : offset - start + size_bytes], pixels)
        if batch is None or batch.header.id != (stream, sequence):
            batches.append(None)
        else:
            batches.append(batch if pixels else batch.without_pixels())
    return batches


def rewrite(
    disk: Disk, sources: Sequence[tuple[str, Table]], name: str, pixels: bool
) -> tuple[list[Segment], int]:
    """Copy these entries into a new, durable segment, if any is intact. Also returns how many were damaged."""
    found = [batch for source, entries in sources for batch in read_entries(disk, source, entries, pixels)]
    batches = [batch for batch in found if batch]
    if not batches:
        return [], len(found)
    segment, entries = (
        Segment(name, sum(batch.header.size_bytes for batch in batches)),
        entries_for(batches, 0),
    )
    segment.include(entries)
    disk.replace(name, *(part for batch in batches for part in batch.parts()))
    try:
        write_index(disk, name, entries)
    except OSError:
        segment.unindexed = entries
    return [segment], len(found) - len(batches)


def remove(disk: Disk, name: str) -> None:
    disk.remove(index_name(name))
    disk.remove(name)


def _reaches(entries: Table, pixels: bool) -> list[int]:
    """For each entry, where a read that starts there should end, so that one read takes in its close neighbours."""
    ends = entries["offset"] + entries["table_end"] + entries["pixel_bytes"] * pixels
    lasts = np.flatnonzero(np.append(entries["offset"][1:] - ends[:-1] > _SKIPPED_BYTES, True))
    reaches: list[int] = ends[lasts[np.searchsorted(lasts, np.arange(len(entries)))]].tolist()
    return reaches


def _intact(data: memoryview, pixels: bool) -> Batch | None:
    try:
        batch = Batch.parse(data)
    except OtherVersion:
        raise
    except Corrupt:
        return None
    return batch if not pixels or batch.pixels_intact() else None


def _entry(header: Header, offset: int) -> tuple[int, ...]:
    return (*header.id, offset, header.table_end, header.pixel_bytes, header.kind, header.whole)
