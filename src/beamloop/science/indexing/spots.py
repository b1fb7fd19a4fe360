"""Where a crystal's reflections should fall on the detector."""

import numpy as np
import numpy.typing as npt

from beamloop.model.records import Table
from beamloop.science.cell import Cell
from beamloop.science.geometry import EV_ANGSTROM, Geometry

# Array indices, as for peaks. `offset` is the distance from the Ewald sphere, in 1/angstrom.
SPOT = np.dtype([("hkl", "<i2", 3), ("fs", "<f4"), ("ss", "<f4"), ("offset", "<f4")])


def predict_spots(
    basis: npt.NDArray[np.floating],
    cell: Cell,
    geometry: Geometry,
    resolution_a: float,
    max_offset: float = 5e-4,
) -> Table:
    """The SPOTs of the lattice points near the Ewald sphere. `Geometry.supplied` sets a frame's distance and energy."""
    geometry.require_complete()
    wavenumber = (geometry.photon_ev or 0) / EV_ANGSTROM
    reciprocal = np.linalg.inv(np.asarray(basis, np.float64)).T
    # Each row of points along the axis nearest the beam meets the near side of the sphere once.
    along = int(np.argmax(abs(reciprocal[:, 2]) / np.linalg.norm(reciprocal, axis=1)))
    limits = (np.linalg.norm(basis, axis=1) / resolution_a).astype(int)
    limits[along] = 0
    hkl = np.stack(np.meshgrid(*(np.arange(-n, n + 1) for n in limits)), axis=-1).reshape(-1, 3)
    start, step = hkl @ reciprocal + (0, 0, wavenumber), reciprocal[along]
    middle = start @ step / (step @ step)
    half_squared = middle**2 + (wavenumber**2 - (start**2).sum(axis=1)) / (step @ step)
    hkl, middle, half = (
        hkl[half_squared >= 0],
        middle[half_squared >= 0],
        np.sqrt(half_squared[half_squared >= 0]),
    )
    hkl = np.concatenate([hkl, hkl])
    hkl[:, along] = np.rint(np.concatenate([half - middle, -half - middle]))
    q = hkl @ reciprocal
    offsets = np.linalg.norm(q + np.array([0, 0, wavenumber]), axis=1) - wavenumber
    near = (abs(offsets) <= max_offset) & (np.linalg.norm(q, axis=1) * resolution_a <= 1) & hkl.any(axis=1)
    near[near] = cell.allows(hkl[near])
    spots = np.empty(near.sum(), SPOT)
    spots["hkl"], spots["offset"] = hkl[near], offsets[near]
    spots["fs"], spots["ss"] = geometry.pixels(q[near])
    return np.compress(~np.isnan(spots["fs"]), spots)
