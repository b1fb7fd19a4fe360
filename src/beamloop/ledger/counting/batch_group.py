"""Batches of one kind and run, joined so that they are folded in a few array operations."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain

import numpy as np
import numpy.typing as npt

from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.kernels import Places
from beamloop.ledger.indexing.vectors import spans_of
from beamloop.model.records import BatchId, Kind, Records, Table
from beamloop.science.compile.jit import kernel
from beamloop.storage.batch import Lot

ORIGIN = np.dtype([("stream", "<i8"), ("sequence", "<u4"), ("row", "<u4"), ("first_detail", "<u4")])

_DETAIL_COUNT = {Kind.ROWS: "n_peaks", Kind.FRAMES: "n_peaks", Kind.OUTCOMES: "n_crystals"}


@dataclass(slots=True)
class BatchGroup:
    kind: Kind
    run: int
    batches: list[BatchId]
    rows: Table
    origins: Table  # ORIGIN: where each row is stored.
    details: Table
    detail_starts: npt.NDArray[np.int64]
    waiting: npt.NDArray[np.int64]  # The places of the rows not yet folded, by rising frame number.

    @classmethod
    def of(cls, lots: Sequence[Lot]) -> "BatchGroup":
        parts, ids, n_rows = zip(*lots, strict=True)
        return cls.joined(_joined_records(parts), list(chain(*ids)), list(chain(*n_rows)))

    @classmethod
    def joined(cls, records: Records, ids: list[BatchId], n_rows: list[int]) -> "BatchGroup":
        """`records` are those of these batches, back to back."""
        kind, run, rows, details = records.kind, records.run, records.rows, records.details
        starts, origins = np.empty(len(rows), np.int64), np.empty(len(rows), ORIGIN)
        numbers = np.fromiter(chain.from_iterable(ids), np.int64, 2 * len(ids))
        _locate(numbers, np.array(n_rows), rows[_DETAIL_COUNT[kind]].astype(np.int64), starts, origins)
        return cls(kind, run, ids, rows, origins, details, starts, rows["frame"].argsort(kind="stable"))

    @property
    def first(self) -> Place:
        """Of the first row that is waiting."""
        return Place(self.run, int(self.rows["frame"][self.waiting[0]]))

    @property
    def size_bytes(self) -> int:
        return self.rows.nbytes + self.origins.nbytes + self.details.nbytes

    def records(self, places: npt.NDArray[np.int64]) -> Records:
        """The rows at these places, with their details."""
        return rows_of(Records(self.kind, self.run, self.rows, self.details), places, self.detail_starts)


def rows_of(records: Records, places: Places, detail_starts: Places | None = None) -> Records:
    """The rows at these places, with their details."""
    counts = records.rows[_DETAIL_COUNT[records.kind]]
    if detail_starts is None:
        detail_starts = counts.cumsum(dtype=np.int64) - counts
    details = spans_of(records.details, detail_starts[places], counts[places].astype(np.int64))
    return Records(records.kind, records.run, records.rows.take(places), details)


def gathered(pieces: Sequence[tuple[BatchGroup, Places]]) -> tuple[Records, Table]:
    """The records at these places of groups of one kind and run, and their origins."""
    records = [group.records(places) for group, places in pieces]
    origins = [group.origins.take(places) for group, places in pieces]
    return (_joined_records(records), joined(origins)) if len(pieces) > 1 else (records[0], origins[0])


def _joined_records(parts: Sequence[Records]) -> Records:
    rows, details = joined([part.rows for part in parts]), joined([part.details for part in parts])
    return Records(parts[0].kind, parts[0].run, rows, details)


def joined(tables: Sequence[Table]) -> Table:
    """Joining bytes is ten times as fast as concatenating structured arrays."""
    return np.frombuffer(bytearray().join([table.tobytes() for table in tables]), tables[0].dtype)


@kernel(nogil=False)
def _locate(ids: Places, n_rows: Places, n_details: Places, detail_starts: Places, origins: Table) -> None:
    """Fills the last two. `ids` holds each batch's stream and then its sequence number."""
    first = detail = 0
    for batch in range(len(n_rows)):
        first_detail = detail
        for row in range(min(n_rows[batch], len(origins) - first)):
            origin = origins[first + row]
            origin.stream, origin.sequence, origin.row = ids[2 * batch], ids[2 * batch + 1], row
            origin.first_detail, detail_starts[first + row] = detail - first_detail, detail
            detail += n_details[first + row]
        first += n_rows[batch]
