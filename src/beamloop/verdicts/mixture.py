"""The error that the jet leaves in an average, as a mixture of normal distributions.

Each way in which the jet may behave gives one. Those that are alike are merged, so that a mixture has some dozens.
"""

import math
from bisect import bisect_left
from typing import TypeAlias

import msgspec
import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel

Floats: TypeAlias = npt.NDArray[np.float64]

# Variances are merged if they lie nearest to the same rung of this ladder, and their centres lie close together.
_LADDER = np.exp(np.arange(-42, 3) * np.log(2) / 2)
_RUNGS, _CENTRES = len(_LADDER), 6  # The second counts the classes of centres on each side of the middle one.
_NEGLIGIBLE = 1e-7  # Of a weight.
_BOUNDS = np.arange(0, 30, 0.002)


class Errors(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Two sets of weights for the same normal distributions. An error is the estimate less the truth."""

    expected: Floats
    # With more weight on the jets that could fake a change. A call must rule out all of it, so it may add up to more
    # than 1.
    feared: Floats
    # Checkpoints of 0.3.0 hold only the weights, one for each rung.
    centres: Floats = np.zeros(_RUNGS)
    variances: Floats = _LADDER

    @staticmethod
    def of(expected: Floats, feared: Floats, centres: Floats, variances: Floats) -> "Errors":
        return Errors(*_merged(expected, feared, centres, variances))

    @staticmethod
    def normal(variance: float) -> "Errors":
        return Errors(np.ones(1), np.ones(1), np.zeros(1), np.array([variance]))

    @staticmethod
    def around_zero(weights: Floats, variances: Floats) -> "Errors":
        return Errors.of(weights, weights, np.zeros(len(weights)), variances)

    def plus(self, other: "Errors") -> "Errors":
        """For the sum of two independent averages. What is feared of each is not feared of both at once."""
        return Errors(*_sums(*msgspec.structs.astuple(self), *msgspec.structs.astuple(other)))

    def fearing(self, weight: float, variance: float) -> "Errors":
        """With this further error, which is not expected but feared with this weight."""
        more = 0.0, weight, self.mean, self.variance + variance
        return Errors(*map(np.append, msgspec.structs.astuple(self), more))

    def negated(self) -> "Errors":
        return Errors(self.expected, self.feared, -self.centres, self.variances)

    def less(self, amount: float) -> "Errors":
        return Errors(self.expected, self.feared, self.centres - amount, self.variances)

    def bound(self, risk: float) -> float:
        """The size that an error is expected to exceed with this chance, to within 0.002."""
        parts = [*zip(self.expected, self.centres, np.sqrt(2 * self.variances + 1e-12), strict=True)]

        def is_rare(size: float) -> bool:
            tails = (w * math.erfc((size + side * c) / s) for w, c, s in parts for side in (1, -1))
            return bool(sum(tails) / 2 <= risk)

        return float(_BOUNDS[bisect_left(_BOUNDS, True, hi=len(_BOUNDS) - 1, key=is_rare)])

    @property
    def mean(self) -> float:
        return float(self.expected.dot(self.centres))

    @property
    def fear(self) -> float:
        """The variance that is feared, beyond what is expected."""
        return float((self.feared - self.expected).dot(self.variances + self.centres**2))

    @property
    def variance(self) -> float:
        return float(self.expected.dot(self.variances + (self.centres - self.mean) ** 2))


@kernel(nogil=False)
def _merged(
    expected: Floats, feared: Floats, centres: Floats, variances: Floats
) -> tuple[Floats, Floats, Floats, Floats]:
    """Each class keeps its weights, its mean and its variance."""
    middle, width = (expected * centres).sum(), 2 * _CENTRES + 1
    # Rungs are half an octave apart, so the exponent of the square gives the rung without a logarithm.
    squares = np.sqrt(2) * np.maximum(variances / _LADDER[0], 1.0) ** 2
    bits = squares.view(np.int64)
    sums = np.zeros((_RUNGS * width, 4))
    for place in range(len(feared)):
        weight = feared[place]
        if weight > _NEGLIGIBLE / 100:
            rung, offset = min((bits[place] >> 52) - 1023, _RUNGS - 1), centres[place] - middle
            away = int(min(np.sqrt(4 * abs(offset) / np.sqrt(_LADDER[rung])), _CENTRES))
            row = rung * width + _CENTRES + (away if offset > 0 else -away)
            sums[row, 0] += expected[place]
            sums[row, 1] += weight
            sums[row, 2] += weight * offset
            sums[row, 3] += weight * (variances[place] + offset * offset)
    kept = sums[sums[:, 1] > _NEGLIGIBLE]
    offsets = kept[:, 2] / kept[:, 1]
    spreads = np.maximum(kept[:, 3] / kept[:, 1] - offsets**2, 0.0)
    return _short(kept[:, 0].copy()), _short(kept[:, 1].copy()), _short(middle + offsets), _short(spreads)


@kernel(nogil=False)
def _short(values: Floats) -> Floats:
    """To four digits, so that an epoch's evidence packs well."""
    short = values.copy()
    bits = short.view(np.int64)
    for place in range(len(bits)):
        bits[place] = (bits[place] + (1 << 39)) >> 40 << 40
    return short


@kernel(nogil=False)
def _sums(
    expected: Floats,
    feared: Floats,
    centres: Floats,
    variances: Floats,
    other_expected: Floats,
    other_feared: Floats,
    other_centres: Floats,
    other_variances: Floats,
) -> tuple[Floats, Floats, Floats, Floats]:
    pairs, count = np.empty((4, len(feared) * len(other_feared))), 0
    for one in range(len(feared)):
        for other in range(len(other_feared)):
            if feared[one] * other_feared[other] > _NEGLIGIBLE:
                pairs[0, count] = expected[one] * other_expected[other]
                pairs[1, count] = (
                    expected[one] * other_feared[other]
                    + (feared[one] - expected[one]) * other_expected[other]
                )
                pairs[2, count] = centres[one] + other_centres[other]
                pairs[3, count] = variances[one] + other_variances[other]
                count += 1
    return _merged(pairs[0, :count], pairs[1, :count], pairs[2, :count], pairs[3, :count])
