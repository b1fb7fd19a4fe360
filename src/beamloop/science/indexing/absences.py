"""Whether a fitted lattice is only a multiple of the crystal's.

A cell with a doubled edge holds every peak of the true one, all with an even index. So do a real crystal's strongest
peaks if its cell has two halves that are nearly alike. But one sharp peak with an odd index vouches for that cell.

The edges are examined, and for thirds also the diagonals of the faces: a tripled cube holds the true one in turned
positions too. A cell that merely leaves out the centering gives the right edges and indices, and passes.
"""

import math

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel
from beamloop.science.indexing.algebra import Floats, dot
from beamloop.science.indexing.fit import Errors

# Log likelihood ratios: that the other indices are rare, and that the peaks which have them are no strays.
_RARE, _REAL = 7.0, 4.0
_DIRECTIONS = np.array(
    [*np.eye(3), (1, 1, 0), (1, -1, 0), (1, 0, 1), (1, 0, -1), (0, 1, 1), (0, 1, -1)], float
)
_FEWEST_LAYERS = 4  # The peaks of one layer all have the same index.


@kernel()
def has_a_multiplied_edge(basis: Floats, to_conventional: Floats, errors: Errors) -> bool:
    """`basis` is primitive."""
    indices, step, edge = np.zeros(len(errors.hkl), np.int64), np.empty(3), np.empty(3)
    for number in range(len(_DIRECTIONS)):
        for i in range(3):
            step[i] = dot(_DIRECTIONS[number], to_conventional[:, i])
        for i in range(3):
            edge[i] = dot(step, basis[:, i])
        for peak in range(len(indices)):
            indices[peak] = round(dot(step, errors.hkl[peak]))
        for factor in range(2 if number < 3 else 3, 4):
            if _others_are_rare(indices, factor, errors) and not _others_are_real(
                indices, factor, edge, errors
            ):
                return True
    return False


@kernel()
def _others_are_rare(indices: npt.NDArray[np.int64], factor: int, errors: Errors) -> bool:
    count = others = lowest = highest = 0
    for peak, index in enumerate(indices):
        if index and errors.densities[peak] > 1:
            count, others = count + 1, others + (index % factor != 0)
            lowest, highest = min(lowest, index), max(highest, index)
    usual = 1 - 1 / factor
    if highest - lowest < _FEWEST_LAYERS * factor or others >= usual * count:
        return False
    share = max(others / count, 1e-9)
    return bool(others * math.log(share / usual) + (count - others) * math.log((1 - share) * factor) > _RARE)


@kernel()
def _others_are_real(indices: npt.NDArray[np.int64], factor: int, edge: Floats, errors: Errors) -> bool:
    """Strays lie anywhere. Peaks that have missed a neighbouring point lie on its row, but off their own."""
    if_few = if_most = centred = 0.0
    for peak, index in enumerate(indices):
        if index % factor:
            density = errors.densities[peak]
            if_few, if_most = if_few + math.log(0.9 + 0.1 * density), if_most + math.log(0.2 + 0.8 * density)
            centred += (density > 1) * math.cos(2 * math.pi * dot(errors.misses[peak], edge))
    return max(if_few, if_most) > _REAL and centred > 0
