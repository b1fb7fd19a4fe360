"""A volume's summary: what its segments hold, in one file, so that a start need not read their indexes. Every function
that takes a disk blocks.

A summary only saves time. It counts while the volume's folder has the stamp that it names, which any file that is
added, replaced or removed changes, and so does a copy of the folder. Otherwise the indexes are read.
"""

import struct
from collections.abc import Sequence

import msgspec
import xxhash

from beamloop.errors import Corrupt
from beamloop.net.host import Disk
from beamloop.storage import segment as files
from beamloop.storage.batch import VERSION
from beamloop.storage.batchset import BatchSet
from beamloop.storage.catalog import Group, volume_holding
from beamloop.storage.segment import Segment

SUMMARY_SUFFIX = ".summary"

_START = struct.pack("<4sH2x", b"BSUM", VERSION)
_PIECE = struct.Struct("<8sQQ")  # Then the length and the checksum of what follows.
_FIRST_READ_BYTES = 4096
_SEGMENTS_A_PIECE = 32  # A piece is packed or unpacked without giving up the GIL.


class _Totals(msgspec.Struct, array_like=True):
    size_bytes: int
    pixel_bytes: int
    batches: BatchSet
    whole: BatchSet | None  # None: all of `batches`.


class Head(msgspec.Struct, array_like=True):
    """The first piece of a summary, and all that a start reads of it."""

    stamp: str
    listing: int  # The checksum of the names and sizes of the segments.
    n_segments: int
    stored_bytes: int
    totals: _Totals

    def volume(self, number: int) -> Group:
        """Not loaded. It never changes, so its two sets may be one."""
        it = self.totals
        whole = it.batches if it.whole is None else it.whole
        first = number * files.VOLUME_PLACES
        return Group(first, None, it.batches, whole, it.size_bytes, it.pixel_bytes, self.stored_bytes)


def segment_sizes(disk: Disk, number: int) -> dict[str, int]:
    sizes = disk.sizes(files.folder_of(number))
    return {name: size for name, size in sizes.items() if name.endswith(files.SEGMENT_SUFFIX)}


def write_summary(
    disk: Disk, number: int, stamp: str, sizes: dict[str, int], segments: Sequence[Segment]
) -> None:
    """`stamp` was taken before `sizes` was listed."""
    total = Group(0)
    for segment in segments:
        total.include(segment)
    pieces: list[object] = [
        Head(stamp, _checksum_of(sizes), len(segments), total.stored_bytes, _totals(total))
    ]
    for start in range(0, len(segments), _SEGMENTS_A_PIECE):
        pieces.append([(one.name, _totals(one)) for one in segments[start : start + _SEGMENTS_A_PIECE]])
    disk.replace(_name(number), *map(_pack, pieces))


def read_head(disk: Disk, number: int) -> Head | None:
    """None if there is no summary that counts."""
    try:
        data = disk.read(_name(number), 0, _FIRST_READ_BYTES)
        if (end := _end_of(memoryview(data))) > len(data):
            data = disk.read(_name(number))[:end]
        head = msgspec.msgpack.decode(_unpack(memoryview(data))[0], type=Head)
        return head if head.stamp == disk.stamp(files.folder_of(number)) else None
    except (OSError, Corrupt):
        return None


def read_volume(disk: Disk, number: int) -> Group | None:
    """Loaded. None if there is no summary that counts."""
    segments: list[Segment] = []
    if (head := read_head(disk, number)) is None:
        return None
    try:
        _, rest = _unpack(memoryview(disk.read(_name(number))))
        while len(segments) < head.n_segments:
            piece, rest = _unpack(rest)
            for name, it in msgspec.msgpack.decode(piece, type=list[tuple[str, _Totals]]):
                whole = it.batches if it.whole is None else it.whole
                segments.append(Segment(name, it.size_bytes, it.pixel_bytes, it.batches, whole))
    except (OSError, Corrupt):
        return None
    return volume_holding(number, segments)


def still_true(disk: Disk, number: int) -> bool:
    """The stamp does not show a file that was cut short where it lies. This does."""
    try:
        head = read_head(disk, number)
        return head is not None and head.listing == _checksum_of(segment_sizes(disk, number))
    except OSError:
        return False


def _name(number: int) -> str:
    return files.folder_of(number) + SUMMARY_SUFFIX


def _totals(part: Segment | Group) -> _Totals:
    whole = None if part.whole == part.batches else part.whole
    return _Totals(part.size_bytes, part.pixel_bytes, part.batches, whole)


def _checksum_of(sizes: dict[str, int]) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(sorted(sizes.items())))


def _pack(piece: object) -> bytes:
    body = msgspec.msgpack.encode(piece)
    return _PIECE.pack(_START, len(body), xxhash.xxh3_64_intdigest(body)) + body


def _end_of(data: memoryview) -> int:
    if len(data) < _PIECE.size or data[: len(_START)] != _START:
        raise Corrupt("A summary is cut short, or has another version.")
    return _PIECE.size + int(_PIECE.unpack_from(data)[1])


def _unpack(data: memoryview) -> tuple[memoryview, memoryview]:
    """The first piece, and what follows it."""
    body = data[_PIECE.size : (end := _end_of(data))]
    if xxhash.xxh3_64_intdigest(body) != _PIECE.unpack_from(data)[2]:
        raise Corrupt("A summary fails its checksum.")
    return body, data[end:]
