"""Which photon energy counts for a frame: its own, the knob's or the geometry's.

An epoch's `energy_from` chooses between a frame's own energy and the geometry's. A knob `photon_ev` replaces the
geometry's. Epochs that 0.4.0 or an earlier release stored have no `energy_from`, and are read as they were then.

A calibration in keV counts the photons of a frame that has no energy at the knob's. Its row then has that energy
with a minus sign, so that it is never taken for the frame's own.
"""

import math
from bisect import bisect_right
from collections.abc import Mapping
from operator import itemgetter

import numpy as np
import numpy.typing as npt

from beamloop.model.epochs import Epoch
from beamloop.model.indexing import Indexing
from beamloop.model.records import RowFlag, Table, are_near_misses
from beamloop.science.geometry import Geometry
from beamloop.science.geometry.layout import PHOTON_EV, possible_energies

Overruled = tuple[float, float]  # From the lowest to the highest, in eV.
# Each energy of the knob in eV, after the run and frame from which it applies. Oldest first. 0: there is no such knob.
KnobEnergies = tuple[tuple[tuple[int, int], float], ...]
NONE_OVERRULED, ALL_OVERRULED = (0.0, 0.0), (0.0, PHOTON_EV[1])
SAME_GAIN = 0.01  # Relative. Gains are not known better, and a free-electron laser's jitter stays within it.
FINE_COUNTS_A_PHOTON = 4  # A single photon then survives the rounding, even if the energy fell sevenfold.
_ROUNDING = 0.001
_OLD_BAND = 0.01  # Around the `replaced_ev` of an epoch without `energy_from`.


def same_energy(first_ev: float | None, second_ev: float | None) -> bool:
    """Whether they differ only by rounding."""
    return math.isclose(first_ev or 0.0, second_ev or 0.0, rel_tol=_ROUNDING)


def knob_energy(epoch: Epoch) -> float | None:
    """The energy in eV by which the epoch's knob replaces the geometry's, or None."""
    return energy_in(epoch.setting) if epoch.indexing.energy_from else None


def energy_in(setting: Mapping[str, float | str]) -> float | None:
    """The value of the knob `photon_ev`, or None if there is none that can be an energy in eV."""
    value = setting.get("photon_ev")
    return float(value) if isinstance(value, int | float) and PHOTON_EV[0] <= value <= PHOTON_EV[1] else None


def knob_energies_at(energies: KnobEnergies, run: int, frames: list[int]) -> npt.NDArray[np.float32]:
    """The knob's energy in eV at each of these frames, or NaN where there is none."""
    places = (bisect_right(energies, (run, frame), key=itemgetter(0)) for frame in frames)
    return np.array([(place and energies[place - 1][1]) or np.nan for place in places], np.float32)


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


def counted_energies(rows_ev: npt.NDArray[np.floating], loaded_ev: float) -> npt.NDArray[np.floating]:
    """The energy in eV at which a calibration counted each frame, from its row's and from the loaded geometry's."""
    given = possible_energies(abs(rows_ev))
    return np.where(abs(loaded_ev / given - 1) > SAME_GAIN, given, loaded_ev)


def have_fine_counts(rows: Table) -> npt.NDArray[np.bool_]:
    return np.asarray(are_near_misses(rows) & (rows["flags"] & RowFlag.FINE_COUNTS.value != 0))


def pixel_energies(rows: Table) -> npt.NDArray[np.floating]:
    """Like the rows' `photon_ev`, but for their stored pixels.

    The two differ for a near miss that is a hit only at a lower energy than the knob's. Its row keeps the knob's
    energy, by which a ledger tells whether the frame was judged with the epoch's settings. Its pixels are counted at a
    fraction of that, so that photons of the lower energy are not rounded away.
    """
    return np.where(have_fine_counts(rows), rows["photon_ev"] / FINE_COUNTS_A_PHOTON, rows["photon_ev"])


def counts_per_photon(
    rows_ev: npt.NDArray[np.floating], true_ev: npt.NDArray[np.floating], loaded_ev: float
) -> float:
    """The stored value of one photon, if a calibration in keV was applied to these frames."""
    counts = float(np.median(true_ev / counted_energies(rows_ev, loaded_ev)))
    return round(counts, 3) if abs(counts - 1) > SAME_GAIN else 1.0
