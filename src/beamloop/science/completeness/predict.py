"""From a sample's crystals to its `Prediction`."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from beamloop.errors import InputError
from beamloop.model.completeness import LEAST_AT_A_DISTANCE, Aim, Outlook, Prediction, Shell
from beamloop.model.records import Table
from beamloop.science.cell import Cell, has_volume
from beamloop.science.completeness.counting import GROUPS, Counter
from beamloop.science.completeness.growth import Growth
from beamloop.science.completeness.reflections import symmetry_of, unique_reflections
from beamloop.science.geometry import Geometry

SHELLS = 10  # Of equal volume.
LEAST_IN_A_SHELL = 50
# A number of crystals is given if it is at most so many times those counted, or if it is known to within this factor.
NEAR_AMOUNT, MOST_DOUBT = 3.0, 2.0


@dataclass(frozen=True)
class Exposed:
    """Crystals that met one detector at one distance. Each has a `basis`, a `resolution_a` and a `photon_ev`."""

    crystals: Table
    geometry: Geometry
    distance_mm: float | None = None
    mask: Table | None = None  # True for further bad pixels than the geometry's.


def predict(cell: Cell, exposed: Sequence[Exposed], total: int, aim: Aim, half_width: float) -> Prediction:
    """`exposed` is in the order of time, and is a fair sample of `total` crystals."""
    sound = (replace(each, crystals=each.crystals[has_volume(each.crystals["basis"])]) for each in exposed)
    exposed = [each for each in sound if len(each.crystals)]
    if not exposed:
        raise InputError("The indexer gave only lattices without a volume. Mend it, and index again.")
    limits_a = np.concatenate([each.crystals["resolution_a"] for each in exposed])
    used, resolution_a = len(limits_a), aim.resolution_a or round(float(np.median(limits_a)), 2)
    symmetry = symmetry_of(cell, aim.space_group)
    reflections = unique_reflections(cell, symmetry, resolution_a)
    if not len(reflections.inverse_d):
        raise InputError(
            f"This cell has no reflection within {resolution_a:g} A. Ask for a higher resolution."
        )
    counter, n_groups = Counter(reflections, resolution_a, half_width), min(GROUPS, used)
    groups, random, done = np.arange(used) * n_groups // used, np.random.default_rng(0), 0
    # Further crystals will meet the detector where it is now.
    place = exposed[-1].geometry, exposed[-1].distance_mm
    met_there, used_there = np.zeros(len(reflections.inverse_d)), 0
    for each in exposed:
        before = counter.counts["times"].copy()
        # An indexer may favour one of the labellings that it cannot tell apart. The true one is any of them.
        labellings = symmetry.of_lattice[random.integers(len(symmetry.of_lattice), size=len(each.crystals))]
        bases = labellings.mT.astype(np.float64) @ each.crystals["basis"]
        counter.add(
            bases, each.crystals, groups[done : done + len(bases)], each.geometry, each.distance_mm, each.mask
        )
        done += len(bases)
        if each.geometry is place[0] and each.distance_mm == place[1]:
            met_there, used_there = met_there + (counter.counts["times"] - before), used_there + len(bases)

    counts, amount = counter.counts, max(total / used, 1.0)
    n_shells = min(max(len(counts) // LEAST_IN_A_SHELL, 1), SHELLS)
    numbers = np.minimum((reflections.inverse_d * resolution_a) ** 3 * n_shells, n_shells - 1).astype(int)
    shells: list[Shell] = []
    needs, most, is_reached = [], 0.0, True
    for number in np.unique(numbers).tolist():
        own = counts[numbers == number]
        growth, multiplicity = Growth.of(own, n_groups), float(own["times"].mean())
        shells.append(
            Shell(
                shells[-1].high_a if shells else None,
                round(resolution_a * (n_shells / (number + 1)) ** (1 / 3), 3),
                len(own) * reflections.step**3,
                growth.scaled(amount, aim.completeness),
                multiplicity * amount,
            )
        )
        is_reached &= multiplicity > 0
        full = aim.multiplicity / multiplicity if multiplicity else math.inf
        need, most = (
            max(growth.amount_for(aim.completeness), full),
            max(most, growth.most_for(aim.completeness)),
        )
        if need > amount and used_there >= LEAST_AT_A_DISTANCE and multiplicity:
            pace = float(met_there[numbers == number].mean()) / used_there / (multiplicity / used)
            is_reached &= pace > 0
            need = amount + (need - amount) / pace if pace else math.inf
        needs.append(need)

    met = np.bincount(counts["first"], minlength=n_groups + 1)[1:].cumsum() / len(counts)
    needed = max(needs)
    is_known = needed <= NEAR_AMOUNT * amount or (needed < math.inf and most <= MOST_DOUBT * needed)
    return Prediction(
        symmetry.name,
        symmetry.group is None,
        len(symmetry.of_lattice) // len(symmetry.rotations),
        half_width,
        max(total, used),
        used,
        _joined(shells),
        shells,
        list(zip(np.bincount(groups).cumsum().tolist(), met.round(4).tolist(), strict=True)),
        _outlook(shells, aim, needed) if is_reached else "out_of_reach",
        math.ceil(needed * used) if is_known else None,
    )


def _joined(shells: Sequence[Shell]) -> Shell:
    sizes = [shell.reflections for shell in shells]
    completeness, multiplicity = np.average([(it.completeness, it.multiplicity) for it in shells], 0, sizes)
    return Shell(None, shells[-1].high_a, sum(sizes), float(completeness), float(multiplicity))


def _outlook(shells: Sequence[Shell], aim: Aim, needed: float) -> Outlook:
    if all(it.completeness >= aim.completeness and it.multiplicity >= aim.multiplicity for it in shells):
        return "enough"
    return "rising" if needed < math.inf else "levelled_off"
