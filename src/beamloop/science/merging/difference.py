"""Whether two tags' intensities differ.

A real difference is the same in both halves of the crystals, and noise is not. So the statistic is the correlation of
the halves' differences. Its standard error comes from its own terms, and is widened if shuffled tags scatter by more.
"""

import math

import numpy as np

from beamloop.model.quality import Difference
from beamloop.science.merging.merge import Merge, Merged
from beamloop.science.merging.scaling import Floats
from beamloop.science.merging.unique import Integers

# Watched without a break from 100 crystals to 100 million, noise passes this once in 10,000 times. That leaves room
# for 500 pairs of tags or data sets in a shift.
SIGNAL_SIGMAS = 5.0
_SHELLS = 10


def difference(merge: Merge, first: int, second: int) -> Difference:
    a, b = merge.sums[first], merge.sums[second]
    shells = np.arange(a.shape[1]) * _SHELLS // max(a.shape[1], 1)
    # For each half: the tags as they are, swapped in one of its two groups, and ignored.
    one, other = (
        [
            _differences(a[i] + a[j], b[i] + b[j], shells),
            _differences(a[i] + b[j], b[i] + a[j], shells),
            _differences(a[i] + b[i], a[j] + b[j], shells),
        ]
        for i, j in ((0, 2), (1, 3))
    )
    cc, sigmas = _correlation(one[0], other[0])
    shuffled = [_correlation(x, y) for x in one[1:] for y in other[1:]]
    shuffled_cc, scatter = np.sqrt(np.square(shuffled).mean(axis=0)).tolist()
    sigmas /= max(scatter, 1.0)
    crystals = int(merge.tallies[first][0]), int(merge.tallies[second][0])
    return Difference(
        (first, second),
        crystals,
        round(cc, 4),
        round(shuffled_cc, 4),
        round(sigmas, 2),
        sigmas >= SIGNAL_SIGMAS,
    )


def _differences(first: Integers, second: Integers, shells: Integers) -> Floats:
    """Each reflection's difference times its weight, less what a scale between the two would explain in its shell."""
    a, b = Merged.of(first), Merged.of(second)
    weights = a.weights * b.weights / np.maximum(a.weights + b.weights, 1e-30)
    change, mean = a.relative - b.relative, Merged.of(first + second).relative
    slopes = np.bincount(shells, weights * change * mean) / (np.bincount(shells, weights * mean**2) + 1e-30)
    return np.asarray(weights * (change - slopes[shells] * mean))


def _correlation(x: Floats, y: Floats) -> tuple[float, float]:
    """Over the reflections that both have, and the same in standard errors."""
    products = x * y
    if not (both := products != 0).any():
        return 0.0, 0.0
    total = float(products.sum())
    norm = math.sqrt(np.square(x[both]).sum() * np.square(y[both]).sum())
    return total / norm, total / math.sqrt(np.square(products).sum())
