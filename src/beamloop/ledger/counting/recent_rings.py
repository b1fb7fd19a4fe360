"""The solvent ring of each frame of the last few seconds. It serves tunes, and reaches no result or checkpoint."""

import math

import numpy as np

from beamloop.model.live import DARK_PHOTONS
from beamloop.model.records import Table
from beamloop.model.trials import Ring
from beamloop.science.compile.jit import kernel

KEPT_S = 8.0
_KEPT = np.dtype([("run", "i8"), ("frame", "i8"), ("solvent", "f4"), ("monitor", "f4"), ("background", "f4")])


class RecentRings:
    """A frame has the place of its number modulo the size, so a frame that comes twice counts once."""

    def __init__(self, rate_hz: float) -> None:
        self._kept = np.zeros(math.ceil(KEPT_S * rate_hz), _KEPT)

    def note(self, run: int, rows: Table) -> None:
        _keep(self._kept, run, rows)

    def of(self, run: int, first_frame: int, end_frame: int) -> Ring | None:
        """The ring of those of these frames that had beam. None unless several of them are still kept."""
        frames = np.arange(first_frame, end_frame)
        kept = self._kept[frames % len(self._kept)]
        are_these = (kept["run"] == run) & (kept["frame"] == frames)
        kept = kept[are_these & ~(kept["monitor"] <= 0) & np.isfinite(kept["solvent"])]
        if len(kept) < 2:
            return None
        heights, monitor = kept["solvent"].astype(float), float(kept["monitor"].mean(dtype=float))
        error = float(heights.std(ddof=1)) / math.sqrt(len(kept))
        dark = not math.isfinite(monitor) and bool(
            max(kept["background"].mean(), heights.mean()) < DARK_PHOTONS
        )
        return Ring(float(heights.mean()), error, monitor if math.isfinite(monitor) else 1.0, dark)


@kernel(nogil=False)
def _keep(kept: Table, run: int, rows: Table) -> None:
    for row in rows:
        it = kept[row.frame % len(kept)]
        it.run, it.frame = run, row.frame
        it.solvent, it.monitor, it.background = row.solvent, row.monitor, row.background
