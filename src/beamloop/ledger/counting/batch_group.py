"""Batches of one kind and run, joined so that they are folded in a few array operations."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain

import numpy as np
import numpy.typing as npt

from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.kernels import Places
from beamloop.ledger.indexing.vectors import spans_of
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, BatchId, Kind, Records, Table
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
        kind, run = parts[0].kind, parts[0].run
        # Joining bytes is ten times as fast as concatenating structured arrays.
        rows = np.frombuffer(bytearray().join([part.rows.tobytes() for part in parts]), ROW_TYPE[kind])
        details = np.frombuffer(
            bytearray().join([part.details.tobytes() for part in parts]), DETAIL_TYPE[kind]
        )
        return cls.joined(Records(kind, run, rows, details), list(chain(*ids)), list(chain(*n_rows)))

    @classmethod
    def joined(cls, records: Records, ids: list[BatchId], n_rows: list[int]) -> "BatchGroup":
        """`records` are those of these batches, back to back."""
        kind, run, rows, details = records.kind, records.run, records.rows, records.details
        counts = rows[_DETAIL_COUNT[kind]]
        starts = np.cumsum(counts, dtype=np.int64) - counts
        origins = np.empty(len(rows), ORIGIN)
        _locate(
            np.fromiter(chain.from_iterable(ids), np.int64, 2 * len(ids)), np.array(n_rows), starts, origins
        )
        return cls(kind, run, ids, rows, origins, details, starts, np.argsort(rows["frame"], kind="stable"))

    @property
    def first(self) -> Place:
        """Of the first row that is waiting."""
        return Place(self.run, int(self.rows["frame"][self.waiting[0]]))

    @property
    def size_bytes(self) -> int:
        return self.rows.nbytes + self.origins.nbytes + self.details.nbytes

    def records(self, places: npt.NDArray[np.int64]) -> Records:
        """The rows at these places, with their details."""
        rows = self.rows.take(places)
        counts = rows[_DETAIL_COUNT[self.kind]].astype(np.int64)
        details = spans_of(self.details, self.detail_starts[places], counts)
        return Records(self.kind, self.run, rows, details)


@kernel(nogil=False)
def _locate(ids: Places, n_rows: Places, detail_starts: Places, origins: Table) -> None:
    """`ids` holds each batch's stream and then its sequence number."""
    first = 0
    for batch in range(len(n_rows)):
        for row in range(min(n_rows[batch], len(origins) - first)):
            origin = origins[first + row]
            origin.stream, origin.sequence, origin.row = ids[2 * batch], ids[2 * batch + 1], row
            origin.first_detail = detail_starts[first + row] - detail_starts[first]
        first += n_rows[batch]
