"""Of all stored records of some frames, the ones that count. The order in which they are added does not matter."""

import numpy as np
import numpy.typing as npt

from beamloop.model.records import (
    CRYSTAL,
    OUTCOME,
    ROW,
    BatchId,
    Kind,
    Records,
    Table,
    outcome_rank,
    row_rank,
)

WINNER = np.dtype(
    [
        ("row", ROW),
        ("stream", "<i8"),  # With `sequence` and `place`: where the record is stored.
        ("sequence", "<i8"),
        ("place", "<i4"),
        ("first_crystal", "<i8"),
        ("n_crystals", "u1"),
    ]
)


class Winners:
    """For one run. It keeps about a hundred bytes a frame: neither peaks nor pixels."""

    def __init__(self) -> None:
        self._frames = [np.empty(0, WINNER)]
        self._outcomes = [np.empty(0, OUTCOME)]
        self._crystals = [np.empty(0, CRYSTAL)]

    def add(self, batch: BatchId, records: Records, chosen: npt.NDArray[np.bool_]) -> None:
        if not chosen.any():
            return
        if records.kind == Kind.OUTCOMES:
            self._outcomes.append(records.rows[chosen])
            self._crystals.append(records.details[np.repeat(chosen, records.rows["n_crystals"])])
            return
        frames = np.zeros(np.count_nonzero(chosen), WINNER)
        frames["row"], frames["place"] = records.rows[chosen], np.flatnonzero(chosen)
        frames["stream"], frames["sequence"] = batch
        self._frames.append(frames)

    def tables(self) -> tuple[Table, Table]:
        """WINNER in the order of the frames, and the CRYSTAL table that they point into."""
        frames, outcomes = np.concatenate(self._frames), np.concatenate(self._outcomes)
        frames = frames[_best(frames["row"]["frame"], row_rank(frames["row"]))]
        first_crystal = np.cumsum(outcomes["n_crystals"], dtype=np.int64) - outcomes["n_crystals"]
        best = _best(outcomes["frame"], outcome_rank(outcomes))
        _, ours, theirs = np.intersect1d(frames["row"]["frame"], outcomes["frame"][best], return_indices=True)
        frames["first_crystal"][ours] = first_crystal[best[theirs]]
        frames["n_crystals"][ours] = outcomes["n_crystals"][best[theirs]]
        return frames, np.concatenate(self._crystals)


def crystals_of(winner: np.void, crystals: Table) -> Table:
    return crystals[winner["first_crystal"] : winner["first_crystal"] + winner["n_crystals"]]


def _best(frames: Table, ranks: Table) -> npt.NDArray[np.intp]:
    order = np.lexsort((ranks, frames))
    return order[np.unique(frames[order], return_index=True)[1]]
