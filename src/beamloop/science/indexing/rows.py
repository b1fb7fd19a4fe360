"""Whether a fitted lattice beats chance in every direction.

A crystal that shares two vectors with the given cell has all its peaks on rows of the fitted reciprocal lattice, but
anywhere along them. That is strong evidence against "no lattice", and the fit widens its errors until it claims every
peak. So a lattice must also beat each of its own families of rows. Wider errors gain nothing there: they only make the
lattice more like the rows.
"""

import itertools
import math

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.science.indexing.algebra import Floats, determinant, inverse
from beamloop.science.indexing.fit import PEAK_DENSITY, TAIL, Errors

# Short vectors of the reciprocal lattice, one in each direction.
_ROWS = np.array([step for step in itertools.product((-1, 0, 1), repeat=3) if step > (0, 0, 0)], float)
# The search and the fit make the most of chance, and the peaks of one layer all miss alike.
_LEAST_EVIDENCE, _LEAST_FOR_A_PEAK = 7.0, 0.05
# The integral of (1 + x^2) ** -((TAIL + 3) / 2), which is the shape of the errors' density along any line.
_AREA = math.sqrt(math.pi) * math.gamma((TAIL + 2) / 2) / math.gamma((TAIL + 3) / 2)


@kernel(fastmath=True)
def beats_chance_along_every_row(basis: Floats, errors: Errors) -> bool:
    """`basis` is primitive and reduced."""
    reciprocal, row = inverse(basis), np.empty(3)
    for step in _ROWS:
        for i in range(3):
            row[i] = step[0] * reciprocal[0, i] + step[1] * reciprocal[1, i] + step[2] * reciprocal[2, i]
        if not _beats_chance(row, abs(determinant(reciprocal)), errors):
            return False
    return True


@kernel(fastmath=True)
def _beats_chance(row: Floats, volume: float, errors: Errors) -> bool:
    """Weighs "peaks on these rows lie at lattice points" against "they lie anywhere along the rows".

    Either most of them do, or half: a twin has the same rows as its partner.
    """
    misses, normals = errors.misses, errors.normals
    along, across, share = 1 / errors.noise[0] ** 2, 1 / errors.noise[1] ** 2, errors.noise[2]
    height = share * PEAK_DENSITY * along * math.sqrt(across) * volume
    if_most = if_half = count = 0.0
    for peak in range(len(misses)):
        row_row = row_miss = miss_miss = row_across = miss_across = 0.0
        for i in range(3):
            row_row += row[i] ** 2
            row_miss += row[i] * misses[peak, i]
            miss_miss += misses[peak, i] ** 2
            row_across += row[i] * normals[peak, i]
            miss_across += misses[peak, i] * normals[peak, i]
        # From here on, the products are in units of this peak's own widths.
        sharpness = errors.sharpness[peak]
        row_row = sharpness * (along * row_row + (across - along) * row_across**2)
        row_miss = sharpness * (along * row_miss + (across - along) * row_across * miss_across)
        miss_miss = sharpness * (along * miss_miss + (across - along) * miss_across**2)
        turns = row_miss / row_row
        beside = TAIL + miss_miss - turns * row_miss
        width = math.sqrt(beside / row_row)  # In turns.
        density = (
            height * sharpness * math.sqrt(sharpness) * _AREA * width * (TAIL / beside) ** ((TAIL + 3) // 2)
        )
        on_row = density / (1 - share + density)
        ratio = 0.0
        for point in range(-1, 2):
            away = (turns - np.rint(turns) + point) / width
            ratio += (1 / (1 + away**2)) ** ((TAIL + 3) // 2) / (_AREA * width)
        if_most += math.log(1 + 0.9 * on_row * (ratio - 1))
        if_half += math.log(1 + 0.5 * on_row * (ratio - 1))
        count += on_row
    return max(if_most, if_half) > _LEAST_EVIDENCE + _LEAST_FOR_A_PEAK * count
