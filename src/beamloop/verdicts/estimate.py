"""One metric of one epoch, and the test that turns estimates into intervals and calls.

Everything is on the log scale, so that yield is a sum and a comparison is a difference. A value is ruled out when the
data are `odds` times likelier if the truth lies elsewhere than if it is that value. Such a ratio is a martingale, so
under the model the chance that it ever gets there is about 1 / `odds` at most, however often anyone looks.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from beamloop.model.results import Call, Interval
from beamloop.science.jit import kernel
from beamloop.verdicts.wander import LADDER, Errors, Floats

# Counting errors are skewed when counts are small. Each side gets the variance that is exact this many deviations out.
TYPICAL_DEVIATIONS = 3.3
# A call that has been made stands until the odds for it fall below this. Otherwise it would flicker at the threshold.
HOLDING_ODDS = 3.0
# For an epoch's own intervals. Nobody waits for those, so they are wide enough for all four to hold together.
INTERVAL_ODDS = 100.0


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
    errors: Errors
    none_seen: bool = False  # Then `log_value` stands for a fraction of one event, as zero has no logarithm.

    def times(self, other: "Estimate") -> "Estimate":
        return Estimate(
            self.log_value + other.log_value,
            self.below.plus(other.below),
            self.above.plus(other.above),
            self.errors.plus(other.errors),
            self.none_seen or other.none_seen,
        )

    def inverse(self) -> "Estimate":
        return Estimate(-self.log_value, self.above, self.below, self.errors)

    def with_scattered_share(self, share: float) -> "Estimate":
        below, above = self.below.with_scattered_share(share), self.above.with_scattered_share(share)
        return Estimate(self.log_value, below, above, self.errors)


@dataclass(frozen=True, slots=True)
class Standard:
    """The standard of proof for one metric."""

    odds: float
    effect: float  # The size of log change that the test is quickest to find.
    higher_is_better: bool = True

    def interval(self, estimate: Estimate) -> Interval:
        return self._limits(estimate, estimate.errors.of_level, INTERVAL_ODDS)

    def call(self, ratio: Estimate, margin: float, standing: Call) -> tuple[Call, Interval]:
        """The call on a ratio of two epochs, given the last one, and limits that agree with it."""
        up, down = (1.0, math.inf), (0.0, 1.0)
        claims: dict[Call, tuple[float, float]] = {
            "same": (1 - margin, 1 + margin),
            "better": up if self.higher_is_better else down,
            "worse": down if self.higher_is_better else up,
        }
        limits = self._limits(ratio, ratio.errors.at_move, self.odds)
        for call, (low, high) in claims.items():
            if low <= limits.low and limits.high <= high:
                return call, limits
        if standing in claims:
            (low, high), loose = claims[standing], self._limits(ratio, ratio.errors.at_move, HOLDING_ODDS)
            if low <= loose.low and loose.high <= high:
                # Limits hold at all times at once, so what they have ruled out before may stay ruled out.
                return standing, Interval(limits.value, max(limits.low, low), min(limits.high, high))
        return "undecided", limits

    def _limits(self, estimate: Estimate, mixture: Floats, odds: float) -> Interval:
        low, high = (
            side.unknown + side.scattered + _radius(mixture, LADDER, side.variance, self.effect, odds)
            for side in (estimate.below, estimate.above)
        )
        centre = estimate.log_value
        return Interval(math.exp(centre), math.exp(centre - low), math.exp(centre + high))


@kernel()
def _radius(weights: Floats, ladder: Floats, counting: float, effect: float, odds: float) -> float:
    """The least error at which the likelihood ratio reaches `odds`, rounded up by at most 0.4%."""
    inside, outside = 1e-4, 30.0
    for _ in range(12):
        error = np.sqrt(inside * outside)
        here = elsewhere = 0.0
        for rung in range(len(weights)):
            if weights[rung] > 1e-6:
                variance = ladder[rung] + counting
                here += weights[rung] * _density(error, variance)
                # "Elsewhere" is most likely one `effect` away. The broadest part is for counts so small that errors
                # dwarf that.
                narrow = variance + 0.04 * effect**2
                elsewhere += weights[rung] * (
                    0.3 * (_density(error - effect, narrow) + _density(error + effect, narrow))
                    + 0.3 * _density(error, variance + effect**2)
                    + 0.1 * _density(error, variance + 16 * effect**2)
                )
        if elsewhere >= odds * here:
            outside = error
        else:
            inside = error
    return outside


@kernel()
def _density(error: float, variance: float) -> float:
    return float(np.exp(-0.5 * error**2 / variance) / np.sqrt(variance))
