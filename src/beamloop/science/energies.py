"""Which of the frames' own photon energies give way to a corrected geometry's."""

import math

import numpy as np
import numpy.typing as npt

from beamloop.science.geometry import Geometry
from beamloop.science.geometry.layout import PHOTON_EV, possible_energies

Overruled = tuple[float, float]  # From the lowest to the highest, in eV.
NONE_OVERRULED = 0.0, 0.0
_ROUNDING, _JITTER = 0.001, 0.01


def overruled_by(loaded: Geometry, opened: Geometry, present: Geometry) -> Overruled:
    """For an epoch that the edge nodes reduced with the first, that opened with the second, and now has the third.

    A correction overrules all frames of the epochs that it indexes again. In later ones it replaces only the old value.
    """
    old, then, new = (each.photon_ev or 0.0 for each in (loaded, opened, present))
    if math.isclose(old, new, rel_tol=_ROUNDING):
        return NONE_OVERRULED
    if math.isclose(then, new, rel_tol=_ROUNDING):
        return old * (1 - _JITTER), old * (1 + _JITTER)
    return 0.0, float(PHOTON_EV[1])


def own_energies(photon_ev: npt.NDArray[np.floating], overruled: Overruled) -> npt.NDArray[np.floating]:
    """NaN where the geometry's counts."""
    own = possible_energies(photon_ev)
    return np.where((overruled[0] <= own) & (own <= overruled[1]), np.float32("nan"), own)
