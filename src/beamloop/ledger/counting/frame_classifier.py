"""What a frame's record means under its epoch. A pure function of the two, so that a recount agrees."""

from collections.abc import Callable, Mapping
from functools import cache, lru_cache

import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.control.epoch_map import INHERITED, geometry_name
from beamloop.control.readable import distance_in
from beamloop.errors import Corrupt, InputError
from beamloop.model.entries import FINDINGS_SHIFT, Mark
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import Indexing
from beamloop.model.records import JOIN_IN_DOUBT, Records, RowFlag, Table, sent_tags
from beamloop.model.results import UnitCell
from beamloop.science.cell import parse_cell, read_cell
from beamloop.science.compile.jit import kernel
from beamloop.science.energies import (
    NONE_OVERRULED,
    Overruled,
    counted_energies,
    knob_energy,
    overruled_by,
    own_energies,
)
from beamloop.science.geometry import Geometry, geometry_for, stored_geometry
from beamloop.science.screening.screening import DRIFT_PHOTONS, Finding, Screener

VERSION = 10  # Raise it when marks or tallies change, so that checkpoints with the old ones are not used.

Marks = npt.NDArray[np.uint16]
Floats = npt.NDArray[np.floating]


def distance_of(epoch: Epoch) -> float | None:
    return distance_in(epoch.setting["distance_mm"]) if "distance_mm" in epoch.setting else None


def may_be_dark(rows: Table) -> Table:
    """Which frames have no more background than an error of the pedestal could give behind a closed shutter.

    A beam monitor above 0 does not rule that out, since the shutter may lie between the monitor and the sample.
    """
    return np.asarray(
        ~(rows["background"] > DRIFT_PHOTONS) | (rows["flags"] & RowFlag.MODULE_DRIFT.value != 0)
    )


class FrameClassifier:
    """Takes geometry, cell and thresholds from each epoch.

    The arguments serve only an epoch that lacks its own. `geometry` and `cell` may be functions that read a file, and
    these are not called before such an epoch is met.
    """

    def __init__(
        self,
        geometry: Geometry | Callable[[], Geometry],
        cell: str | Callable[[], str],
        detector: DetectorConfig,
        *,
        has_jet: bool = True,
    ) -> None:
        """Without a jet, as on a chip, a frame without solvent is an empty well, and counts like any other blank."""
        self._has_jet = has_jet
        self.geometries: Mapping[str, str] = {}  # To be set to those of the epoch map.
        self.meaning = xxhash.xxh3_64_hexdigest(
            f"{VERSION} {detector.rate_hz}{'' if has_jet else ' chip'}".encode()
        )
        self._file_geometry: Callable[[], Geometry] = (
            cache(geometry) if callable(geometry) else lambda: geometry
        )
        self._file_cell: Callable[[], str] = cache(cell) if callable(cell) else lambda: cell
        self._min_peaks = detector.min_peaks
        self._text_at = lru_cache(maxsize=64)(
            lambda text, ev: self.geometry_from(text).supplied(None, ev).text()
        )
        self._screener_for = lru_cache(maxsize=8)(lambda text: Screener(self.geometry_from(text)))

    def geometry_text(self, epoch: Epoch) -> str:
        """With the photon energy of its knob. Empty if the epoch follows the file."""
        text = self.geometries.get(name := geometry_name(epoch), "")
        if name != INHERITED and not text:
            raise Corrupt(f"The epoch map lacks the geometry {name} of epoch {epoch.number}.")
        return self._text_at(text, photon_ev) if (photon_ev := knob_energy(epoch)) else text

    def geometry_from(self, text: str) -> Geometry:
        return stored_geometry(text) if text else self._file_geometry()

    def geometry_of(self, epoch: Epoch) -> Geometry:
        """With its own camera length, which `distance_of` the epoch may replace."""
        return self.geometry_from(self.geometry_text(epoch))

    def cell_of(self, epoch: Epoch) -> str:
        """Empty if it has none yet."""
        return (epoch.cell or self._file_cell()) if epoch.has_cell else ""

    def unit_cell_of(self, epoch: Epoch) -> UnitCell | None:
        return _unit_cell(self.cell_of(epoch)) if epoch.has_cell else None

    def min_peaks_of(self, epoch: Epoch) -> int:
        return epoch.setup.min_peaks if epoch.setup else int(epoch.setting.get("min_peaks", self._min_peaks))

    def sees_solvent_ring(self, epoch: Epoch) -> bool:
        """Whether the ring falls on the detector at this epoch's distance."""
        return self._screener_for(self.geometry_text(epoch)).view(distance_of(epoch), epoch.screening_rules)[
            1
        ]

    def overruled_ev(self, epoch: Epoch) -> Overruled:
        indexing = epoch.indexing
        if not (indexing.geometry or indexing.replaced_ev or indexing.energy_from == "geometry"):
            return NONE_OVERRULED
        as_loaded = msgspec.structs.replace(epoch, indexing=Indexing())
        loaded, opened, present = map(self.geometry_of, (as_loaded, epoch.at_version(0), epoch))
        return overruled_by(loaded, opened, present, indexing)

    def energies(self, rows: Table, epoch: Epoch) -> Floats:
        """Each frame's own photon energy, or NaN for the geometry's."""
        return own_energies(rows["photon_ev"], self.overruled_ev(epoch))

    def vectors(self, records: Records, epoch: Epoch) -> npt.NDArray[np.float32]:
        """(n, 3) scattering vectors of the peaks, in 1/angstrom."""
        rows, peaks = records.rows, records.details
        photon_ev = None  # Most detectors give none, and one for each peak takes as long as all the rest.
        if np.count_nonzero(rows["photon_ev"] > 0) or not len(peaks):
            photon_ev = self.energies(rows, epoch).repeat(rows["n_peaks"])
        q = self.geometry_of(epoch).q(peaks["fs"], peaks["ss"], distance_of(epoch), photon_ev)
        return q.astype(np.float32)

    def _miscounted(self, rows: Table, epoch: Epoch) -> npt.NDArray[np.bool_] | bool:
        """Which frames have no energy, and were counted at another than the knob's, as by a cut-off node."""
        knob_ev = knob_energy(epoch)
        if not (knob_ev and epoch.setup and "calibration.npz" in epoch.setup.files):
            return False
        loaded_ev = self.geometry_of(msgspec.structs.replace(epoch, indexing=Indexing())).photon_ev or knob_ev
        right_ev = counted_energies(np.array(knob_ev, np.float32), loaded_ev)
        differs: npt.NDArray[np.bool_] = counted_energies(rows["photon_ev"], loaded_ev) != right_ev
        return differs & ~(rows["photon_ev"] > 0)

    def marks(self, records: Records, epoch: Epoch, q: Floats) -> Marks:
        """`q` holds the `vectors` of these records. Indexing an epoch again changes none of its marks."""
        opened = epoch.at_version(0)
        if (
            geometry_name(opened) != geometry_name(epoch)
            or opened.indexing.energy_from != epoch.indexing.energy_from
        ):
            epoch, q = opened, self.vectors(records, opened)
        rows, screener = records.rows, self._screener_for(self.geometry_text(epoch))
        findings = screener.screen(
            rows, q, distance_of(epoch), self.min_peaks_of(epoch), epoch.screening_rules
        )
        # Such a frame may hold two shots. Where the sender gives the tags, the number is only one without a name.
        in_doubt = (sent_tags(rows) == JOIN_IN_DOUBT) & (
            not epoch.tagging.names or epoch.tagging.by != "sender"
        )
        other = (rows["reduction"] != epoch.reduction) | self._miscounted(rows, opened)
        return _marks(rows["flags"].copy(), rows["monitor"].copy(), findings, in_doubt, other, self._has_jet)


@kernel(nogil=False)
def _marks(
    flags: Table, monitor: Table, findings: Table, in_doubt: Table, other: Table, has_jet: bool
) -> Marks:
    """`other` says which frames were reduced under other settings than their epoch's."""
    marks = np.empty(len(flags), np.uint16)
    for i in range(len(flags)):
        found, no_beam = np.int64(findings[i]), monitor[i] <= 0
        if (
            no_beam
        ):  # A dark frame has no solvent ring either, and says nothing about the jet or the detector.
            found &= Finding.NOT_A_CRYSTAL.value
        if not has_jet:
            found &= ~Finding.NO_JET.value
        if in_doubt[i]:  # Or it might be indexed, to check the screening.
            found = np.int64(0)
        stored_hit, no_jet = flags[i] & RowFlag.HIT.value != 0, found & Finding.NO_JET.value != 0
        is_other = other[i] | in_doubt[i]
        marks[i] = (
            found << FINDINGS_SHIFT
            | Mark.INCLUDED.value
            | Mark.STORED_HIT.value * stored_hit
            | Mark.HIT.value * (stored_hit & (found & Finding.NOT_A_CRYSTAL.value == 0) & (not in_doubt[i]))
            | Mark.NO_BEAM.value * no_beam
            | Mark.NO_JET.value * no_jet
            | Mark.OTHER_REDUCTION.value * is_other
            | Mark.USABLE.value * (not (no_beam | no_jet | is_other))
        )
    return marks


@lru_cache(maxsize=64)
def _unit_cell(text: str) -> UnitCell:
    return msgspec.convert(parse_cell(text), UnitCell, from_attributes=True)


def reader_for(
    cluster: Cluster, geometry: Geometry | None = None, cell: str | None = None
) -> FrameClassifier:
    """`geometry` and `cell`, which is a text, stand in for the files that the cluster names."""

    def file_cell() -> str:
        if cluster.indexing.cell is None:
            raise InputError(
                "Some epochs follow the cluster file's cell. Name it again, as `cell` under [indexing]."
            )
        return read_cell(cluster.path(cluster.indexing.cell)).text()

    return FrameClassifier(
        geometry or (lambda: geometry_for(cluster)),
        cell or file_cell,
        cluster.detector,
        has_jet=cluster.instrument.delivery == "jet",
    )
