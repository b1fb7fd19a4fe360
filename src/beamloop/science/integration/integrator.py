"""From a hit's photon counts, peaks and crystals to its `Intensities`."""

import math

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.model.records import CRYSTAL, PEAK, Table
from beamloop.science.cell import Cell
from beamloop.science.geometry import EV_ANGSTROM, Geometry
from beamloop.science.geometry.layout import PHOTON_EV
from beamloop.science.integration import summation
from beamloop.science.integration.intensities import INTEGRATED, REFLECTION, Intensities
from beamloop.science.integration.prediction import PLACE, Floats, Model, project

BEYOND_PEAKS = (
    1.5  # A merge finds signal well beyond a crystal's last peaks. Reflections are measured so far.
)
LEAST_PEAKS = 6
_MOST_MISS = 0.3  # Of a peak from its lattice point, in fractions of an index.
_MOST_STRAIN = 0.2  # A crystal whose cell's volume is further off than this is not of this cell.


class Integrator:
    """Integrates crystals of one cell on one detector at one distance. Threads may share it.

    The answer depends only on the arguments, and the work for one hit is bounded.
    """

    def __init__(self, geometry: Geometry, cell: Cell) -> None:
        """Raises `InputError` if the geometry lacks its distance or energy. `Geometry.supplied` sets them."""
        geometry.require_complete()
        self._geometry, self._to_primitive = geometry, cell.to_primitive
        self._basis, self._volume = cell.basis, abs(np.linalg.det(cell.basis))
        self._projections = np.ascontiguousarray(geometry.projections())
        self._areas = np.array(
            [(p.columns.start, p.columns.stop, p.rows.start, p.rows.stop) for p in geometry.panels]
        )
        fs, ss = (self._areas - (0, 1, 0, 1))[:, [[0, 1, 0, 1], [2, 2, 3, 3]]].transpose(1, 0, 2)
        corners = geometry.q(fs.ravel(), ss.ravel(), photon_ev=EV_ANGSTROM)
        self._reach = min(
            float(np.linalg.norm(corners, axis=1).max()), 1.4
        )  # In wavenumbers. Forward rays only.

    def integrate(
        self,
        counts: npt.NDArray[np.int32],
        peaks: Table,
        crystals: Table,
        photon_ev: float = math.nan,
        *,
        run: int = 0,
        frame: int = 0,
        tag: int = 0,
    ) -> Intensities:
        """One row for each of the hit's `crystals`, in order. One that does not fit its peaks has no reflections.

        `counts` is as `pixels.decompress` gives it, with `MASKED` for masked and saturated pixels. `peaks` and
        `crystals` are PEAK and CRYSTAL rows. A `photon_ev` of NaN means the geometry's.
        Raises `InputError` if `counts` has the wrong shape or type, or the energy is impossible.
        """
        if counts.shape != self._geometry.shape or counts.dtype != np.int32:
            raise InputError(
                f"The frame holds {counts.dtype} in the shape {counts.shape}. "
                f"Give photon counts as int32 in the geometry's shape, {self._geometry.shape}."
            )
        photon_ev = (self._geometry.photon_ev or 0.0) if math.isnan(photon_ev) else photon_ev
        if not PHOTON_EV[0] <= photon_ev <= PHOTON_EV[1]:
            raise InputError(
                f"A photon energy of {photon_ev:g} eV is impossible. Give NaN for the geometry's."
            )
        rows = np.zeros(len(crystals), INTEGRATED)
        rows["run"], rows["frame"], rows["tag"], rows["photon_ev"] = run, frame, tag, photon_ev
        rows["lattice"] = np.arange(len(rows))
        rows["basis"], rows["resolution_a"] = crystals["basis"], crystals["resolution_a"]
        peaks = peaks[np.isfinite(peaks["fs"] + peaks["ss"])]
        q, wavenumber = (
            self._geometry.q(peaks["fs"], peaks["ss"], photon_ev=photon_ev),
            photon_ev / EV_ANGSTROM,
        )
        counts, bases = np.ascontiguousarray(counts), crystals["basis"].astype(np.float64)
        owners, points = self._owners(q, bases, crystals["n_indexed"])

        found, variances = {}, np.zeros((2, 2))
        for number in np.unique(owners[owners >= 0]).tolist():
            own = points[owners == number]
            limit = float(np.sort(np.linalg.norm(own, axis=1))[len(own) * 19 // 20])
            model = Model.fitted(own, q[owners == number], wavenumber, limit)
            rows["width"][number] = model.width_at(limit / 2)
            strong = self._places(model.rays(own, model.offsets(own)))
            variances = summation.spot_variances(counts, self._areas, strong)
            near, offsets = model.reflections(
                self._to_primitive @ bases[number], min(BEYOND_PEAKS * limit, self._reach * wavenumber)
            )
            places = self._places(model.rays(near, offsets))
            lands = np.flatnonzero(places["panel"] >= 0)
            hkl = np.rint(near[lands] @ bases[number].T)
            found[number] = hkl, offsets[lands], _spots(places.take(lands), variances, summation.MEASURED)
        strays = self._places(q[owners < 0, :2] / wavenumber)
        strays = _spots(strays.compress(strays["panel"] >= 0), variances, summation.STRAY)
        spots = _joined([*(own for _, _, own in found.values()), strays], summation.SPOT)
        summation.measure(counts, self._areas, spots, np.argsort(spots["ss"]))

        parts = []
        for number, (hkl, offsets, _) in found.items():
            own, spots = spots[: len(hkl)], spots[len(hkl) :]
            tally = np.bincount(own["state"], minlength=3)
            rows["n_reflections"][number], rows["n_masked"][number], rows["n_overlapped"][number] = tally
            parts.append(_reflections(hkl, offsets, own))
        return Intensities(rows, _joined(parts, REFLECTION))

    def warm_up(self) -> None:
        """Load the kernels, or on the first use after installing, compile them."""
        peaks, crystals = np.zeros(400, PEAK), np.zeros(1, CRYSTAL)
        peaks["ss"], peaks["fs"] = (
            np.random.default_rng(0).random((2, 400)) * np.c_[list(self._geometry.shape)]
        )
        crystals["basis"] = self._basis
        self.integrate(np.zeros(self._geometry.shape, np.int32), peaks, crystals)

    def _owners(self, q: Floats, bases: Floats, n_indexed: Table) -> tuple[Table, Floats]:
        """The number of each peak's crystal, or -1, and its lattice point. `n_indexed` is 0 where it is unknown."""
        owners, points = np.full(len(q), -1), np.zeros_like(q)
        for number, basis in enumerate(bases):
            if not (
                np.isfinite(basis).all() and abs(abs(np.linalg.det(basis)) / self._volume - 1) < _MOST_STRAIN
            ):
                continue
            if np.linalg.norm(basis) > 2 * np.linalg.norm(self._basis):
                continue
            primitive = self._to_primitive @ basis
            indices = q @ primitive.T
            whole = np.rint(indices)
            nearest = whole @ np.linalg.inv(primitive).T
            free = np.flatnonzero(
                (owners < 0) & (abs(indices - whole).max(axis=1) < _MOST_MISS) & whole.any(axis=1)
            )
            own = free[np.argsort(np.square(nearest - q)[free].sum(axis=1))[: n_indexed[number] or None]]
            if len(own) >= LEAST_PEAKS:
                owners[own], points[own] = number, nearest[own]
        return owners, points

    def _places(self, rays: Floats) -> Table:
        places = np.zeros(len(rays), PLACE)
        project(np.ascontiguousarray(rays), self._projections, self._areas, places)
        return places


def _spots(places: Table, variances: Floats, state: int) -> Table:
    spots = np.zeros(len(places), summation.SPOT)
    summation.shape_spots(places, variances, state, spots)
    return spots


def _joined(parts: list[Table], dtype: np.dtype[np.void]) -> Table:
    """As bytes, which is several times faster than field by field."""
    return np.concatenate([np.empty(0, np.uint8), *(part.view(np.uint8) for part in parts)]).view(dtype)


def _reflections(hkl: Floats, offsets: Floats, spots: Table) -> Table:
    reflections = np.empty(len(spots), REFLECTION)
    reflections["hkl"], reflections["offset"] = hkl, offsets
    for name in "intensity", "sigma", "background", "fs", "ss":
        reflections[name] = spots[name]
    return reflections.compress(spots["state"] == summation.MEASURED)
