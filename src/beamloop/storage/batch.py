"""One batch as bytes. It has the same form on a disk and between nodes, so its checksums hold from end to
end.

A batch is a header, its table (rows, details and any values) and its pixels. Each has its own checksum, so the table
can be read, kept and trusted without the pixels. docs/reference/storage.md gives the layout.
"""

import struct
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple, TypeVar

import numpy as np
import xxhash

from beamloop.errors import Corrupt, InputError
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, BatchId, Kind, Records
from beamloop.model.values import join_values
from beamloop.net.steps import Steps, in_steps
from beamloop.net.wire import Buffer, as_bytes, checksum_of, checksums_of

T = TypeVar("T")

VERSION = 1
WITH_VALUES = 2  # The version of a batch whose table ends with values, and then their length in 4 bytes.
MAGIC = b"BLOG"
MAX_BATCH_BYTES = 200 << 20

_FIELDS = struct.Struct("<4sHB?qqqIIIIQQ")
HEADER_BYTES = _FIELDS.size + 8
# The fields that a reader of tables needs, and the header's checksum.
_READ_FIELDS = struct.Struct("<4sHBxqqqIII4xQ8x8s")
_LAYOUTS = {
    kind.value: (kind, ROW_TYPE[kind].itemsize, DETAIL_TYPE[kind].itemsize, kind == Kind.CONTROL_LOG)
    for kind in ROW_TYPE
}
_DETAIL_COUNT = {Kind.ROWS: "n_peaks", Kind.FRAMES: "n_peaks", Kind.OUTCOMES: "n_crystals"}


class Header(NamedTuple):
    kind: Kind
    whole: bool  # False: this copy leaves out whatever pixels the batch has.
    stream: int
    sequence: int
    run: int
    row_bytes: int
    detail_bytes: int  # With any values.
    pixel_bytes: int  # In this copy.
    signature: int  # Of the edge node that saved it. 0 before release 0.4.
    table_checksum: int
    pixel_checksum: int
    version: int = VERSION

    @property
    def id(self) -> BatchId:
        return BatchId(self.stream, self.sequence)

    @property
    def urgent(self) -> bool:
        """Commands and results wait for it, and it is small. So it never waits behind pixels."""
        return self.kind != Kind.FRAMES and not self.pixel_bytes

    @property
    def trimmable_bytes(self) -> int:
        """A stored file lies where pixels would, but is never trimmed."""
        return self.pixel_bytes if self.kind == Kind.FRAMES else 0

    @property
    def table_end(self) -> int:
        return HEADER_BYTES + self.row_bytes + self.detail_bytes

    @property
    def size_bytes(self) -> int:
        return self.table_end + self.pixel_bytes

    def pack(self) -> bytes:
        fields = _FIELDS.pack(MAGIC, self.version, *self[:-1])
        return fields + xxhash.xxh3_64_digest(fields)

    @classmethod
    def unpack(cls, data: Buffer) -> "Header":
        fields = bytes(data[: _FIELDS.size])
        if xxhash.xxh3_64_digest(fields) != data[_FIELDS.size : HEADER_BYTES] or not fields.startswith(MAGIC):
            raise Corrupt("A batch's header is cut short or fails its checksum.")
        _, version, kind, *rest = _FIELDS.unpack(fields)
        if version not in (VERSION, WITH_VALUES) or kind not in ROW_TYPE:
            raise OtherVersion(
                f"A batch has format version {version} and kind {kind}, and this release reads versions up to "
                f"{WITH_VALUES}. Use the release that wrote it, or a later one."
            )
        return cls._make((Kind(kind), *rest, version))


class OtherVersion(Corrupt):
    """Intact bytes of a format that this release does not read. They must not be taken for damage and
    dropped.
    """


class Batch(NamedTuple):
    header: Header
    table: Buffer
    pixels: tuple[Buffer, ...]
    stored: tuple[Buffer, ...]  # All of it, in as few parts as it came in.

    @classmethod
    def of(
        cls, batch: BatchId, pieces: Sequence[Records], sign: Callable[[Header, Buffer], int] | None = None
    ) -> "Batch":
        """Join pieces of one kind and run. Their pixels are not copied."""
        return new_batches({batch: pieces}, sign)[0]

    @classmethod
    def parse(cls, data: Buffer, header: Header | None = None) -> "Batch":
        """The batch at the start of `data`, pointing into it. Header and table are checked; see
        `pixels_intact`.
        """
        view = as_bytes(data)
        header = header or Header.unpack(view)
        table = view[HEADER_BYTES : header.table_end]
        if len(view) < header.table_end or xxhash.xxh3_64_intdigest(table) != header.table_checksum:
            raise Corrupt(f"Batch {header.id} is cut short or fails its checksum.")
        pixels = (view[header.table_end : header.size_bytes],) if header.pixel_bytes else ()
        return cls(header, table, pixels, (view[: header.size_bytes],))

    def pixels_intact(self, checksum: int | None = None) -> bool:
        """`checksum` is that of `pixels`, if it has been taken already."""
        checksum = checksum_of(self.pixels) if checksum is None else checksum
        present = sum(map(len, self.pixels)) == self.header.pixel_bytes
        return present and (checksum == self.header.pixel_checksum if self.header.whole else not self.pixels)

    def without_pixels(self) -> "Batch":
        """The table is copied, so that it does not keep a large buffer alive."""
        return self._with(
            self.header._replace(whole=False, pixel_bytes=0) if self.header.pixel_bytes else self.header
        )

    def trimmed(self) -> "Batch":
        """The copy to keep of one that the archive holds twice. Only frames lose anything.

        Frames are then not whole even if they never had pixels. At a low hit rate most have none, and the set of whole
        ones would otherwise gain a range for every hit.
        """
        if self.header.kind != Kind.FRAMES:
            return self
        return self._with(self.header._replace(whole=False, pixel_bytes=0))

    def _with(self, header: Header) -> "Batch":
        stored = header.pack() + self.table
        return Batch(header, memoryview(stored)[HEADER_BYTES:], (), (stored,))

    def parts(self) -> list[Buffer]:
        return list(self.stored)

    def split_table(self) -> tuple[memoryview, memoryview, bytes]:
        """Its rows, its details and its values."""
        table, start = memoryview(self.table), self.header.row_bytes
        if self.header.version == VERSION:
            return table[:start], table[start:], b""
        end = _start_of_values(table, start, len(table))
        return table[:start], table[start:end], bytes(table[end:-4])

    def records(self) -> Records:
        """Read-only views. `bulk` is empty unless this copy is whole."""
        header, (rows, details, values) = self.header, self.split_table()
        row_type, detail_type = ROW_TYPE[header.kind], DETAIL_TYPE[header.kind]
        if len(rows) % row_type.itemsize or len(details) % detail_type.itemsize:
            raise Corrupt(f"Batch {header.id} does not hold whole rows.")
        tables = np.frombuffer(rows, row_type), np.frombuffer(details, detail_type)
        bulk = self.pixels[0] if len(self.pixels) == 1 else b"".join(self.pixels)
        return Records(header.kind, header.run, *tables, bulk, values)


def _start_of_values(data: memoryview, details_start: int, table_end: int) -> int:
    start = table_end - 4 - int.from_bytes(data[table_end - 4 : table_end], "little")
    if start < details_start:
        raise Corrupt("A batch's values are longer than its table.")
    return start


@in_steps
def new_batches(
    named: Mapping[BatchId, Sequence[Records]], sign: Callable[[Header, Buffer], int] | None = None
) -> Steps[list[Batch]]:
    """As `Batch.of` for each. The checksums of all their pixels are taken in one call."""
    all_pixels = [tuple(as_bytes(it.bulk) for it in pieces if len(it.bulk)) for pieces in named.values()]
    batches, checksums = [], (yield from checksums_of.steps(all_pixels))
    for (name, pieces), pixels, checksum in zip(named.items(), all_pixels, checksums, strict=True):
        rows = [as_bytes(np.ascontiguousarray(piece.rows)) for piece in pieces]
        details = [as_bytes(np.ascontiguousarray(piece.details)) for piece in pieces]
        version = VERSION
        if with_values := [piece.values for piece in pieces if piece.values]:
            values, version = join_values(with_values), WITH_VALUES
            details.append(as_bytes(values + len(values).to_bytes(4, "little")))
        table = b"".join(rows + details)
        sizes = [sum(map(len, parts)) for parts in (rows, details, pixels)]
        kind, run = pieces[0].kind, pieces[0].run
        header = Header(
            kind, True, *name, run, sizes[0], sizes[1], sizes[2], 0, checksum_of([table]), checksum, version
        )
        if sign:
            header = header._replace(signature=sign(header, table))
        batches.append(Batch(header, table, pixels, (header.pack(), table, *pixels)))
    return batches


def cut_by_size(items: Iterable[T], size_of: Callable[[T], int], most_bytes: float) -> list[list[T]]:
    """The items in order, in groups. The item that takes a group past `most_bytes` is its last."""
    groups: list[list[T]] = []
    size_bytes = 0
    for item in items:
        if not groups or size_bytes > most_bytes:
            groups.append([])
            size_bytes = 0
        groups[-1].append(item)
        size_bytes += size_of(item)
    return groups


def parse_all(data: Buffer) -> Iterator[Batch]:
    """Batches that lie back to back, as in a packet."""
    view = as_bytes(data)
    while view:
        header = Header.unpack(view)
        if len(view) < header.size_bytes:
            raise Corrupt(f"Batch {header.id} is cut short.")
        yield Batch.parse(view, header)
        view = view[header.size_bytes :]


class Lot(NamedTuple):
    """The rows and details of many batches of one kind and run, joined. A batch of the control log is a lot by
    itself.
    """

    records: Records
    batches: list[BatchId]
    n_rows: list[int]  # Of each batch.

    @classmethod
    def of(cls, batch: BatchId, records: Records) -> "Lot":
        return cls(records, [batch], [len(records.rows)])


def parse_lots(
    data: Buffer, wanted: Callable[[BatchId], bool] | None = None, *, with_values: bool = False
) -> list[Lot]:
    """As `parse_all`, without pixels. With no arrays for each batch, it is several times as fast.

    `wanted` sees each id, and may leave that batch out.
    """
    view, end, digest = as_bytes(data), 0, xxhash.xxh3_64_intdigest
    size = len(view)
    found = defaultdict[tuple[Kind, int, int], list[tuple[BatchId, int, memoryview, memoryview]]](list)
    values = defaultdict[tuple[Kind, int], list[memoryview]](list)
    while (at := end) < size:
        if (start := at + HEADER_BYTES) > size:
            raise Corrupt("A batch's header is cut short.")
        magic, version, number, stream, sequence, run, n_row, n_detail, n_pixel, checksum, sealed = (
            _READ_FIELDS.unpack_from(view, at)
        )
        intact = xxhash.xxh3_64_digest(view[at : start - 8]) == sealed and magic == MAGIC
        if not intact or not VERSION <= version <= WITH_VALUES or number not in _LAYOUTS:
            Header.unpack(view[at:start])  # It raises the error that fits.
        batch, middle = BatchId(stream, sequence), start + n_row
        if (end := (table_end := middle + n_detail) + n_pixel) > size:
            raise Corrupt(f"Batch {batch} is cut short.")
        if wanted is None or wanted(batch):
            kind, row_bytes, detail_bytes, alone = _LAYOUTS[number]
            if digest(view[start:table_end]) != checksum:
                raise Corrupt(f"Batch {batch} fails its checksum.")
            details_end = table_end
            if version == WITH_VALUES:
                details_end = _start_of_values(view, middle, table_end)
                if with_values:
                    values[kind, run].append(view[details_end : table_end - 4])
            if n_row % row_bytes or (details_end - middle) % detail_bytes:
                raise Corrupt(f"Batch {batch} does not hold whole rows.")
            found[kind, run, at * alone].append(
                (batch, n_row // row_bytes, view[start:middle], view[middle:details_end])
            )
    lots = []
    for (kind, run, _), parts in found.items():
        batches, n_rows, rows, details = zip(*parts, strict=True)
        tables = (
            np.frombuffer(b"".join(rows), ROW_TYPE[kind]),
            np.frombuffer(b"".join(details), DETAIL_TYPE[kind]),
        )
        lots.append(
            Lot(Records(kind, run, *tables, b"", b"".join(values[kind, run])), list(batches), list(n_rows))
        )
    return lots


def select_rows(records: Records, chosen: Sequence[int]) -> Records:
    """The rows at these places, in this order, with their details and whatever pixels `records` has for them.

    The values are left out.
    """
    rows = records.rows
    if records.kind not in _DETAIL_COUNT or not all(0 <= row < len(rows) for row in chosen):
        raise InputError(f"Those rows cannot be chosen from a {records.kind.name} batch of {len(rows)} rows.")
    detail_ends = np.cumsum(counts := rows[_DETAIL_COUNT[records.kind]], dtype=np.int64)
    details = [records.details[detail_ends[row] - counts[row] : detail_ends[row]] for row in chosen]
    bulk = b""
    if len(records.bulk):
        ends = np.cumsum(sizes := rows["pixel_bytes"], dtype=np.int64)
        bulk = b"".join(records.bulk[ends[row] - sizes[row] : ends[row]] for row in chosen)
    return Records(
        records.kind, records.run, rows[list(chosen)], np.concatenate([records.details[:0], *details]), bulk
    )
