"""One metric of one epoch, and the test that turns estimates into intervals and calls.

Everything is on the log scale, so that yield is a sum and a comparison is a difference. A value is ruled out when the
data are `odds` times likelier if the truth lies elsewhere than if it is that value. That ratio is a martingale under
the model, so the chance that it ever gets there is at most 1 / `odds`, however often anyone looks.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from beamloop.model.results import Call, Interval
from beamloop.science.jit import kernel
from beamloop.verdicts.wander import LADDER, Floats, add_errors

# Counting errors are skewed when counts are small. Each side gets the variance that is exact this many deviations out.
TYPICAL_DEVIATIONS = 3.3


class Side(NamedTuple):
    """How far the truth may lie from the value in one direction."""

    unknown: float  # If all that is unanswered or missing in blocks turns out that way.
    variance: float  # Of counting, beyond that.
    scattered: float  # Further, if the frames that went missing one by one were picked for their content.

    def plus(self, other: "Side") -> "Side":
        return Side(
            self.unknown + other.unknown, self.variance + other.variance, self.scattered + other.scattered
        )

    def with_scattered_share(self, share: float) -> "Side":
        return Side(self.unknown, self.variance, math.log1p(share * math.expm1(self.scattered)))


@dataclass(frozen=True, slots=True)
class Estimate:
    log_value: float
    below: Side
    above: Side
    wander: Floats  # A mixture over `wander.LADDER`.
    none_seen: bool = False  # Then `log_value` stands for a fraction of one event, as zero has no logarithm.

    def times(self, other: "Estimate") -> "Estimate":
        return Estimate(
            self.log_value + other.log_value,
            self.below.plus(other.below),
            self.above.plus(other.above),
            add_errors(self.wander, other.wander),
            self.none_seen or other.none_seen,
        )

    def inverse(self) -> "Estimate":
        return Estimate(-self.log_value, self.above, self.below, self.wander)

    def with_scattered_share(self, share: float) -> "Estimate":
        below, above = self.below.with_scattered_share(share), self.above.with_scattered_share(share)
        return Estimate(self.log_value, below, above, self.wander)


@dataclass(frozen=True, slots=True)
class Standard:
    """The standard of proof for one metric."""

    odds: float
    effect: float  # The size of log change that the test is quickest to find.
    margin: float  # A ratio that is surely within this of 1 is "same".
    higher_is_better: bool = True

    def interval(self, estimate: Estimate) -> Interval:
        low, high = (
            side.unknown
            + side.scattered
            + _radius(estimate.wander, LADDER, side.variance, self.effect, self.odds)
            for side in (estimate.below, estimate.above)
        )
        centre = estimate.log_value
        return Interval(math.exp(centre), math.exp(centre - low), math.exp(centre + high))

    def call(self, ratio: Interval) -> Call:
        if 1 - self.margin <= ratio.low and ratio.high <= 1 + self.margin:
            return "same"
        if ratio.low <= 1 <= ratio.high:
            return "undecided"
        return "better" if (ratio.low > 1) == self.higher_is_better else "worse"


@kernel()
def _radius(weights: Floats, ladder: Floats, counting: float, effect: float, odds: float) -> float:
    """The least error at which the likelihood ratio reaches `odds`, rounded up by at most 0.2%."""
    inside, outside = 1e-4, 30.0
    for _ in range(13):
        error = np.sqrt(inside * outside)
        here = elsewhere = 0.0
        for rung in range(len(weights)):
            if weights[rung] > 1e-7:
                null = ladder[rung] + counting
                # The second, broad alternative keeps the test sharp when counts are so small that errors dwarf
                # `effect`.
                near, far = null + effect**2, null + 16 * effect**2
                here += weights[rung] * np.exp(-0.5 * error**2 / null) / np.sqrt(null)
                elsewhere += weights[rung] * 0.9 * np.exp(-0.5 * error**2 / near) / np.sqrt(near)
                elsewhere += weights[rung] * 0.1 * np.exp(-0.5 * error**2 / far) / np.sqrt(far)
        if elsewhere >= odds * here:
            outside = error
        else:
            inside = error
    return outside
