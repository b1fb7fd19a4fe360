"""What the lanes say became of each frame, and the truth table that follows from it."""

import numpy as np

from beamloop.model.records import Table
from beamloop.sim.record import TRUTH


class Deliveries:
    def __init__(self, ticks: int) -> None:
        self._sent = np.zeros(ticks, bool)
        self._acked_t = np.full(ticks, np.nan)

    def note(self, deliveries: Table) -> None:
        """Takes `DELIVERY` rows. The earliest acknowledgement of a frame counts."""
        self._sent[deliveries["tick"]] = True
        np.fmin.at(self._acked_t, deliveries["tick"], deliveries["acked_t"])

    def truth_table(self, frames: Table, runs: list[int]) -> Table:
        """A `TRUTH` row for each of these `FRAME_TRUTH` rows."""
        table = np.zeros(len(frames), TRUTH)
        for name in ("frame", "t", "setting", "crystals", "beam", "jet", "indexable", "lane"):
            table[name] = frames[name]
        table["run"] = np.array([*runs, 0])[np.minimum(frames["series"], len(runs))]
        table["sent"], table["acked_t"] = self._sent[frames["tick"]], self._acked_t[frames["tick"]]
        return table
