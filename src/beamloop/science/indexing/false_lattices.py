"""Fits that the evidence favours, although there is no crystal of this cell.

The evidence compares a lattice with peaks that are scattered evenly. These are the ways in which peaks can be far from
even in only one or two of a lattice's three dimensions.
"""

import itertools
import math

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel
from beamloop.science.indexing.algebra import Floats, determinant, dot
from beamloop.science.indexing.search import MIN_PEAKS

Mask = npt.NDArray[np.bool_]

# Short vectors of a lattice, one in each direction.
_STEPS = np.array(
    [step for step in itertools.product(range(-2, 3), repeat=3) if step > (0, 0, 0) and math.gcd(*step) == 1]
)


@kernel(fastmath=True)
def is_part_of_another_lattice(left_over: Floats, basis: Floats) -> bool:
    """Whether two vectors of this lattice also fit the peaks that no crystal explains.

    Spurious peaks and other crystals know nothing of them. So all the peaks are one crystal's, which has another cell.
    """
    n_fitting, vector = 0, np.empty(3)
    for step in _STEPS:
        for i in range(3):
            vector[i] = step[0] * basis[0, i] + step[1] * basis[1, i] + step[2] * basis[2, i]
        count, total = 0, 0.0
        for peak in range(len(left_over)):
            turns = dot(left_over[peak], vector)
            if abs(turns) > 0.5:  # A streak fits every vector that lies across it.
                count += 1
                total += math.cos(2 * math.pi * (turns - np.rint(turns)))
        n_fitting += total > 0.5 * count and total > 3.5 * math.sqrt(count / 2)
    return n_fitting >= 2


@kernel()
def is_illusion(q: Floats, members: Mask, basis: Floats) -> bool:
    turns, count = np.empty((len(q), 3)), 0
    for peak in range(len(q)):
        count += int(members[peak])
        for i in range(3):
            turns[peak, i] = dot(q[peak], basis[i])
    if count < MIN_PEAKS:
        return True
    spread = _scatter(q, members, False)
    across, area = spread[0, 0] + spread[1, 1], spread[0, 0] * spread[1, 1] - spread[0, 1] ** 2
    if area <= (0.12 * across) ** 2:  # A streak fits any row of the lattice that is laid along it.
        return True
    # Near the beam, every peak lies in a plane of the lattice that is laid across it.
    return determinant(_scatter(turns, members, True)) < 0.5 and count < 0.7 * len(q)


@kernel()
def _scatter(points: Floats, members: Mask, rounded: bool) -> Floats:
    """Second moments about the origin."""
    moments = np.zeros((3, 3))
    for peak in range(len(points)):
        for i in range(3 * members[peak]):
            for j in range(3):
                x, y = points[peak, i], points[peak, j]
                moments[i, j] += np.rint(x) * np.rint(y) if rounded else x * y
    return moments
