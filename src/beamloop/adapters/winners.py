"""Of all stored records of some frames, the ones that count. The order in which they are added does not matter."""

from typing import IO

import numpy as np
import numpy.typing as npt

from beamloop.ledger.counting.rules import row_rank, winning_places
from beamloop.model.records import (
    CRYSTAL,
    OUTCOME,
    ROW,
    BatchId,
    Kind,
    Records,
    Table,
    outcome_rank,
)
from beamloop.storage.batch import Lot

WINNER = np.dtype(
    [
        ("row", ROW),
        ("stream", "<i8"),  # With `sequence` and `place`: where the record is stored.
        ("sequence", "<i8"),
        ("place", "<i4"),
        ("kind", "u1"),  # Of that batch.
        ("first_peak", "<i8"),  # In the file of peaks.
        ("first_crystal", "<i8"),
        ("n_crystals", "u1"),
    ]
)


class Winners:
    """For one run. It keeps about a hundred bytes a frame, and no pixels. Peaks go to the file, if one is given."""

    def __init__(self, peaks: IO[bytes] | None = None) -> None:
        self._frames, self._outcomes, self._crystals = bytearray(), bytearray(), bytearray()
        self._peaks, self._n_peaks = peaks, 0
        self.n_refined = 0  # Of the winners, those that have an outcome. `tables` counts them.
        self.spares = np.empty(
            0, WINNER
        )  # The whole records that have not won, by frame. `tables` finds them.

    def add(self, batch: BatchId, records: Records, chosen: npt.NDArray[np.bool_]) -> None:
        self.add_lot(Lot(records, [batch], [len(records.rows)]), chosen)

    def add_lot(self, lot: Lot, chosen: npt.NDArray[np.bool_]) -> None:
        records, rows = lot.records, lot.records.rows.compress(chosen)
        if records.kind == Kind.OUTCOMES:
            self._outcomes += rows.tobytes()
            self._crystals += records.details.compress(chosen.repeat(records.rows["n_crystals"])).tobytes()
            return
        frames, owners = (
            np.zeros(len(rows), WINNER),
            np.repeat(np.arange(len(lot.batches)), lot.n_rows)[chosen],
        )
        frames["row"], frames["kind"] = rows, records.kind
        frames["place"] = np.flatnonzero(chosen) - (np.cumsum(lot.n_rows) - lot.n_rows)[owners]
        frames["stream"], frames["sequence"] = np.array(lot.batches, np.int64)[owners].T
        frames["first_peak"] = self._n_peaks + np.cumsum(rows["n_peaks"], dtype=np.int64) - rows["n_peaks"]
        self._frames += frames.tobytes()
        if self._peaks:
            peaks = records.details.compress(chosen.repeat(records.rows["n_peaks"]))
            self._peaks.write(peaks.tobytes())
            self._n_peaks += len(peaks)

    def take_out(self, frames: Table) -> Table:
        """Remove the records with these frame numbers. Returns a WINNER for each distinct whole one, by frame."""
        records = np.frombuffer(self._frames, WINNER)
        taken = np.isin(records["row"]["frame"], frames)
        if taken.any():
            self._frames = bytearray(records.compress(~taken).tobytes())
        records = records.compress(taken & (records["kind"] == Kind.FRAMES))
        records = records.take(np.lexsort((records["sequence"], records["stream"])))
        keys = np.column_stack(
            [records["row"]["frame"], row_rank(records["row"], Kind.FRAMES).astype(np.int64)]
        )
        return records.take(np.unique(keys, axis=0, return_index=True)[1])

    def tables(self) -> tuple[Table, Table]:
        """WINNER in the order of the frames, and the CRYSTAL table that they point into. Call it once, at the end."""
        frames, outcomes = np.frombuffer(self._frames, WINNER), np.frombuffer(self._outcomes, OUTCOME)
        self._frames = bytearray()
        # Where one record is stored in two batches, every reading must choose the same.
        ranks = row_rank(frames["row"], frames["kind"]), frames["stream"], frames["sequence"]
        is_spare = frames["kind"] == Kind.FRAMES
        is_spare[won := winning_places(frames["row"]["frame"], *ranks)] = False
        spares, frames = frames.compress(is_spare), frames.take(won)
        self.spares = spares.take(np.argsort(spares["row"]["frame"]))
        first_crystal = np.cumsum(outcomes["n_crystals"], dtype=np.int64) - outcomes["n_crystals"]
        best = winning_places(outcomes["frame"], outcome_rank(outcomes))
        _, ours, theirs = np.intersect1d(frames["row"]["frame"], outcomes["frame"][best], return_indices=True)
        frames["first_crystal"][ours] = first_crystal[best[theirs]]
        frames["n_crystals"][ours] = outcomes["n_crystals"][best[theirs]]
        self.n_refined = len(ours)
        return frames, np.frombuffer(self._crystals, CRYSTAL)


def crystals_of(winner: np.void, crystals: Table) -> Table:
    return crystals[winner["first_crystal"] : winner["first_crystal"] + winner["n_crystals"]]
