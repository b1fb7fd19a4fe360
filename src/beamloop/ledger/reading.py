"""What a frame's record means under its epoch. A pure function of the two, so that a recount agrees."""

import numpy as np
import numpy.typing as npt
import xxhash

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.model.entries import FINDINGS_SHIFT, Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import Records, RowFlag
from beamloop.science.cell import read_cell
from beamloop.science.geometry import Geometry, geometry_for
from beamloop.science.screening import Finding, Screener

VERSION = 2  # Raise it when a record's marks change, so that checkpoints with the old ones are not used.

Marks = npt.NDArray[np.uint16]
Floats = npt.NDArray[np.floating]


def distance_of(epoch: Epoch) -> float | None:
    distance_mm = epoch.setting.get("distance_mm")
    return None if distance_mm is None else float(distance_mm)


class Reader:
    def __init__(self, geometry: Geometry, cell: str, detector: DetectorConfig) -> None:
        self.geometry = geometry
        self._cell = cell
        self._screener = Screener(geometry)
        self._min_peaks = detector.min_peaks
        settings = f"{VERSION} {detector.rate_hz} {detector.min_peaks} {cell} {geometry.text()}"
        self.meaning = xxhash.xxh3_64_hexdigest(settings.encode())

    def cell_of(self, epoch: Epoch) -> str:
        return epoch.cell or self._cell

    def vectors(self, records: Records, epoch: Epoch) -> npt.NDArray[np.float32]:
        """(n, 3) scattering vectors of the peaks, in 1/angstrom."""
        rows, peaks = records.rows, records.details
        photon_ev = rows["photon_ev"].repeat(rows["n_peaks"])
        return self.geometry.q(peaks["fs"], peaks["ss"], distance_of(epoch), photon_ev).astype(np.float32)

    def marks(self, records: Records, epoch: Epoch, q: Floats) -> Marks:
        """`q` holds the `vectors` of these records."""
        rows, min_peaks = records.rows, int(epoch.setting.get("min_peaks", self._min_peaks))
        findings = self._screener.screen(rows, q, distance_of(epoch), min_peaks)
        no_beam = rows["monitor"] <= 0
        # A dark frame has no solvent ring either, and says nothing about the jet or the detector.
        findings[no_beam] &= Finding.NOT_A_CRYSTAL.value
        stored_hit = (rows["flags"] & RowFlag.HIT.value) != 0
        no_jet = (findings & Finding.NO_JET.value) != 0
        other = rows["reduction"] != epoch.reduction
        marks = (findings.astype(np.intp) << FINDINGS_SHIFT | Mark.INCLUDED.value).astype(np.uint16)
        for mark, where in (
            (Mark.STORED_HIT, stored_hit),
            (Mark.HIT, stored_hit & (findings & Finding.NOT_A_CRYSTAL.value == 0)),
            (Mark.NO_BEAM, no_beam),
            (Mark.NO_JET, no_jet),
            (Mark.OTHER_REDUCTION, other),
            (Mark.USABLE, ~(no_beam | no_jet | other)),
        ):
            marks |= where * np.uint16(mark.value)
        return marks


def reader_for(cluster: Cluster, geometry: Geometry | None = None, cell: str | None = None) -> Reader:
    """`geometry` and `cell`, which is a text, stand in for the files that the cluster names."""
    cell = read_cell(cluster.path(cluster.indexing.cell)).text() if cell is None else cell
    return Reader(geometry or geometry_for(cluster), cell, cluster.detector)
