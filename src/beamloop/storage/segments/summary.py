"""A volume's summary: what its segments hold, in one file, so that a start need not read their indexes. Every function
that takes a disk blocks.

A summary only saves time. It counts while the volume's folder has the stamp that it names, which any file that is
added, replaced or removed changes, and so does a copy of the folder. Otherwise the indexes are read.
"""

import struct
from collections.abc import Callable, Sequence
from typing import Any, cast

import msgspec
import xxhash

from beamloop.errors import Corrupt
from beamloop.net.host import Disk
from beamloop.storage import segment as files
from beamloop.storage.batch import VERSION
from beamloop.storage.batchset import BatchSet
from beamloop.storage.segment import Segment
from beamloop.storage.segments.catalog import Group, Part, volume_holding

SUMMARY_SUFFIX = ".summary"

_START = struct.pack("<4sH2x", b"BSUM", VERSION)
_PIECE = struct.Struct("<8sQQ")  # Then the length and the checksum of what follows.
_FIRST_READ_BYTES = 4096


class _Totals(msgspec.Struct, array_like=True):
    """The totals of a segment or a group. The sets are the bounds of a `BatchSet`."""

    size_bytes: int
    pixel_bytes: int
    stored_bytes: int
    batches: dict[int, tuple[int, ...]]
    whole: dict[int, tuple[int, ...]] | None  # None: all of `batches`.

    def sets(self) -> tuple[BatchSet, BatchSet]:
        """Both are frozen."""
        batches, whole = BatchSet(), BatchSet()
        batches.bounds = cast(Any, self.batches)
        whole.bounds = cast(Any, self.whole or {})
        return batches, batches if self.whole is None else whole

    def group(self, first: int, children: list[Part] | Callable[[], list[Part]] | None) -> Group:
        batches, whole = self.sets()
        if children is not None:
            batches, whole = batches.frozen(), whole.frozen()
        return Group(first, children, batches, whole, self.size_bytes, self.pixel_bytes, self.stored_bytes)


class Head(msgspec.Struct, array_like=True):
    """The first piece of a summary, and all that a start reads of it."""

    stamp: str
    listing: int  # The checksum of the names and sizes of the segments.
    n_groups: int
    totals: _Totals

    def volume(self, number: int, children: list[Part] | None = None) -> Group:
        return self.totals.group(number * files.VOLUME_PLACES, children)


class _Piece(msgspec.Struct, array_like=True):
    """One group of the volume. Its segments are unpacked only when a search reaches it."""

    first: int
    totals: _Totals
    segments: bytes

    def unpack(self) -> list[Part]:
        found = msgspec.msgpack.decode(self.segments, type=list[tuple[str, _Totals]])
        return [Segment(name, it.size_bytes, it.pixel_bytes, *it.sets()) for name, it in found]


def segment_sizes(disk: Disk, number: int) -> dict[str, int]:
    sizes = disk.sizes(files.folder_of(number))
    return {name: size for name, size in sizes.items() if name.endswith(files.SEGMENT_SUFFIX)}


def write_summary(
    disk: Disk, number: int, stamp: str, sizes: dict[str, int], segments: Sequence[Segment]
) -> None:
    """`stamp` was taken before `sizes` was listed."""
    volume = volume_holding(number, segments)
    pieces = [
        _Piece(
            group.first, _totals(group), msgspec.msgpack.encode([(one.name, _totals(one)) for one in group])
        )
        for group in volume.children or ()
        if isinstance(group, Group)
    ]
    head = Head(stamp, _checksum_of(sizes), len(pieces), _totals(volume))
    disk.replace(_name(number), _pack(head), *map(_pack, pieces))


def read_head(disk: Disk, number: int) -> Head | None:
    """None if there is no summary that counts."""
    try:
        data = disk.read(_name(number), 0, _FIRST_READ_BYTES)
        if (end := _end_of(memoryview(data))) > len(data):
            data = disk.read(_name(number))[:end]
        head = msgspec.msgpack.decode(_unpack(memoryview(data))[0], type=Head)
        return head if head.stamp == disk.stamp(files.folder_of(number)) else None
    except (OSError, Corrupt, msgspec.DecodeError):
        return None


def read_volume(disk: Disk, number: int) -> Group | None:
    """Loaded. None if there is no summary that counts."""
    groups: list[Part] = []
    if (head := read_head(disk, number)) is None:
        return None
    try:
        _, rest = _unpack(memoryview(disk.read(_name(number))))
        while len(groups) < head.n_groups:
            packed, rest = _unpack(rest)
            piece = msgspec.msgpack.decode(packed, type=_Piece)
            groups.append(piece.totals.group(piece.first, piece.unpack))
    except (OSError, Corrupt, msgspec.DecodeError):
        return None
    return head.volume(number, groups)


def true_head(disk: Disk, number: int) -> Head | None:
    """None unless the files have the sizes that it knows. The stamp does not show one that was cut short in place."""
    try:
        head = read_head(disk, number)
        return head if head and head.listing == _checksum_of(segment_sizes(disk, number)) else None
    except OSError:
        return None


def _name(number: int) -> str:
    return files.folder_of(number) + SUMMARY_SUFFIX


def _totals(part: Part) -> _Totals:
    whole: Any = None if part.batches <= part.whole else part.whole.bounds
    return _Totals(
        part.size_bytes, part.pixel_bytes, part.stored_bytes, cast(Any, part.batches.bounds), whole
    )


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
