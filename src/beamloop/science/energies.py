"""Which of the frames' own photon energies give way to a corrected geometry's."""

import math

import numpy as np
import numpy.typing as npt

from beamloop.science.geometry import Geometry
from beamloop.science.geometry.layout import PHOTON_EV, possible_energies

Overruled = tuple[float, float]  # From the lowest to the highest, in eV.
NONE_OVERRULED = 0.0, 0.0
_ROUNDING, _JITTER = 0.001, 0.01


def same_energy(first_ev: float | None, second_ev: float | None) -> bool:
    return math.isclose(first_ev or 0.0, second_ev or 0.0, rel_tol=_ROUNDING)


def bears_out(sender_ev: float, old_ev: float | None, new_ev: float | None) -> bool:
    """Whether a sender, whose shots may jitter, gives the corrected energy and not the old or a third one."""
    off_ev = abs(sender_ev - (new_ev or 0.0))
    return off_ev <= _JITTER * sender_ev and off_ev < abs(sender_ev - (old_ev or 0.0))


def overruled_by(loaded: Geometry, opened: Geometry, present: Geometry, replaced_ev: float) -> Overruled:
    """For an epoch that the edge nodes reduced with the first, that opened with the second, and now has the third.

    A correction overrules all frames of the epochs that it indexes again. In later ones it overrules only the value
    that the sender gave when it was made, which is `replaced_ev`.
    """
    if not any(same_energy(each.photon_ev, present.photon_ev) for each in (loaded, opened)):
        return 0.0, float(PHOTON_EV[1])
    if same_energy(replaced_ev, present.photon_ev):
        return NONE_OVERRULED
    return replaced_ev * (1 - _JITTER), replaced_ev * (1 + _JITTER)


def usual_energy(photon_ev: npt.NDArray[np.floating]) -> float | None:
    """None if no frame has its own."""
    own = possible_energies(photon_ev)
    return float(np.median(known)) if len(known := own[~np.isnan(own)]) else None


def own_energies(photon_ev: npt.NDArray[np.floating], overruled: Overruled) -> npt.NDArray[np.floating]:
    """NaN where the geometry's counts."""
    own = possible_energies(photon_ev)
    return np.where((overruled[0] <= own) & (own <= overruled[1]), np.float32("nan"), own)
