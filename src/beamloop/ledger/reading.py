"""What a frame's record means under its epoch. A pure function of the two, so that a recount agrees."""

import numpy as np
import numpy.typing as npt
import xxhash

from beamloop.config.detector import DetectorConfig
from beamloop.model.entries import Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import Records, RowFlag
from beamloop.science.cell import parse_cell
from beamloop.science.geometry import Geometry

VERSION = 1  # Raise it when a record's marks change, so that checkpoints with the old ones are not used.

Marks = npt.NDArray[np.uint16]
Floats = npt.NDArray[np.floating]


def distance_of(epoch: Epoch) -> float | None:
    distance_mm = epoch.setting.get("distance_mm")
    return None if distance_mm is None else float(distance_mm)


class Reader:
    def __init__(self, geometry: Geometry, cell: str, detector: DetectorConfig) -> None:
        self.geometry = geometry
        self._cell = cell
        parse_cell(cell)
        settings = f"{VERSION} {detector.rate_hz} {cell} {geometry.text()}"
        self.meaning = xxhash.xxh3_64_hexdigest(settings.encode())

    def cell_of(self, epoch: Epoch) -> str:
        return epoch.cell or self._cell

    def inverse_d(self, records: Records, epoch: Epoch) -> Floats:
        """For each peak, in 1/angstrom."""
        rows, peaks = records.rows, records.details
        q = self.geometry.q(
            peaks["fs"], peaks["ss"], distance_of(epoch), rows["photon_ev"].repeat(rows["n_peaks"])
        )
        return np.asarray(np.sqrt(np.einsum("ij,ij->i", q, q)))

    def marks(self, records: Records, epoch: Epoch) -> Marks:
        rows = records.rows
        hit = (rows["flags"] & RowFlag.HIT.value) != 0
        no_beam = rows["monitor"] <= 0
        other = rows["reduction"] != epoch.reduction
        marks: Marks = (
            Mark.INCLUDED.value
            + hit * (Mark.STORED_HIT | Mark.HIT).value
            + no_beam * Mark.NO_BEAM.value
            + other * Mark.OTHER_REDUCTION.value
            + ~(no_beam | other) * Mark.USABLE.value
        ).astype(np.uint16)
        return marks
