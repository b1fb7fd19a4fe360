"""Which half of a merge a crystal is in.

It goes by the crystal's orientation, so that one which stays in the beam, or comes back, is not compared with itself.
"""

import numpy as np

from beamloop.model.records import Table
from beamloop.science.cell import has_volume
from beamloop.science.completeness.reflections import Symmetry
from beamloop.science.merging.unique import Floats, Integers, Uniques

GROUPS = 4  # `group % 2` is the half. Each half is split again, to shuffle tags.
# Over the root of the lattice's number of symmetries, so 3 degrees or more: far more than the error of an orientation.
# There are then about eight bands in any lattice.
_BAND_DEG = 21.0
# Neither lies along an axis, which a jet or a chip may give to all crystals.
_REFLECTION, _DIRECTION = np.array([1, 2, 4]), np.array([6, 3, 2]) / 7


def reciprocal_bases(crystals: Table) -> Floats:
    """a*, b* and c* of each INTEGRATED crystal, as rows. All 0 if its basis has no volume."""
    bases = crystals["basis"].astype(np.float64)
    stars, sound = np.zeros_like(bases), has_volume(bases)
    stars[sound] = np.linalg.inv(bases[sound]).mT
    return np.asarray(stars)


def groups_of(crystals: Table, symmetry: Symmetry, uniques: Uniques) -> Integers:
    """The halves take turns in bands of an angle that is the same however a crystal is indexed.

    It is that between a fixed direction and the nearest of the reflections that indexing could take for a fixed one.
    """
    mates = (_REFLECTION @ (uniques.lookup.labellings[:, None] @ symmetry.rotations)).reshape(-1, 3)
    points = mates @ reciprocal_bases(crystals)
    cosines = points @ _DIRECTION / np.maximum(np.linalg.norm(points, axis=-1), 1e-30)
    band_deg = _BAND_DEG / np.sqrt(len(mates))
    steps = (np.degrees(np.arccos(cosines.max(axis=1).clip(-1, 1))) * 2 / band_deg).astype(np.int64)
    return np.asarray(steps // 2 % 2 + steps % 2 * 2)
