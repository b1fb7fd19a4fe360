"""Which photon energy counts for a frame: its own, the knob's or the geometry's.

An epoch's `energy_from` chooses between a frame's own energy and the geometry's. A knob `photon_ev` replaces the
geometry's. Epochs that 0.4.0 or an earlier release stored have no `energy_from`, and are read as they were then.
"""

import math

import numpy as np
import numpy.typing as npt

from beamloop.model.epochs import Epoch
from beamloop.model.indexing import Indexing
from beamloop.science.geometry import Geometry
from beamloop.science.geometry.layout import PHOTON_EV, possible_energies

Overruled = tuple[float, float]  # From the lowest to the highest, in eV.
NONE_OVERRULED, ALL_OVERRULED = (0.0, 0.0), (0.0, PHOTON_EV[1])
SAME_GAIN = 0.01  # Relative. Gains are not known better, and a free-electron laser's jitter stays within it.
_ROUNDING = 0.001
_OLD_BAND = 0.01  # Around the `replaced_ev` of an epoch without `energy_from`.


def same_energy(first_ev: float | None, second_ev: float | None) -> bool:
    """Whether they differ only by rounding."""
    return math.isclose(first_ev or 0.0, second_ev or 0.0, rel_tol=_ROUNDING)


def knob_energy(epoch: Epoch) -> float | None:
    """The energy in eV by which the epoch's knob replaces the geometry's, or None."""
    value = epoch.setting.get("photon_ev") if epoch.indexing.energy_from else None
    return float(value) if isinstance(value, int | float) and PHOTON_EV[0] <= value <= PHOTON_EV[1] else None


def overruled_by(loaded: Geometry, opened: Geometry, present: Geometry, indexing: Indexing) -> Overruled:
    """The frames' own energies that give way under this indexing.

    The edge nodes reduced the epoch with the first geometry, it opened with the second, and it now has the third.
    They matter only without `energy_from`. Then a correction overruled all frames of the epochs that it indexed again,
    and in later ones only those near `replaced_ev`.
    """
    if indexing.energy_from:
        return ALL_OVERRULED if indexing.energy_from == "geometry" else NONE_OVERRULED
    if not any(same_energy(each.photon_ev, present.photon_ev) for each in (loaded, opened)):
        return ALL_OVERRULED
    if same_energy(indexing.replaced_ev, present.photon_ev):
        return NONE_OVERRULED
    return indexing.replaced_ev * (1 - _OLD_BAND), indexing.replaced_ev * (1 + _OLD_BAND)


def own_energies(photon_ev: npt.NDArray[np.floating], overruled: Overruled) -> npt.NDArray[np.floating]:
    """NaN where the geometry's counts."""
    own = possible_energies(photon_ev)
    return np.where((overruled[0] <= own) & (own <= overruled[1]), np.float32("nan"), own)


def counts_per_photon(
    sent_ev: npt.NDArray[np.floating], true_ev: npt.NDArray[np.floating], loaded_ev: float
) -> float:
    """The stored value of one photon, if a calibration in keV was applied to these frames.

    Reduction knows no epoch, so it divided by a frame's own energy or by that of the geometry which it had loaded.
    """
    own = possible_energies(sent_ev)
    counts = float(np.median(true_ev / np.where(abs(loaded_ev / own - 1) > SAME_GAIN, own, loaded_ev)))
    return round(counts, 3) if abs(counts - 1) > SAME_GAIN else 1.0
