"""One metric of one epoch, and the test that turns estimates into intervals and calls.

Everything is on the log scale, so that yield is a sum and a comparison is a difference. A value is ruled out when the
data are `odds` times likelier if the truth lies elsewhere than if it is that value. Such a ratio is a martingale, so
under the model the chance that it ever gets there is about 1 / `odds` at most, however often anyone looks.
"""

import dataclasses
import math

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.model.results import Call, Interval
from beamloop.science.jit import kernel
from beamloop.verdicts.wander import LADDER, Errors, Floats

# Counting errors are skewed when counts are small. Each side gets the variance that is exact this many deviations out.
TYPICAL_DEVIATIONS = 3.3
# A call that has been made stands until the odds for it fall below this. Otherwise it would flicker at the threshold.
HOLDING_ODDS, HOLDING_RISK = 3.0, 4.0  # The second multiplies a `risk`.
# For an epoch's own intervals. Nobody waits for those, so they are wide enough for all four to hold together.
INTERVAL_ODDS = 100.0

# Where the truth may lie if it is not the value tested: a weight, and a distance either way and a spread in units of
# `Standard.effect`. Changes between the small and the twofold look most like a rough jet, and can wait. The broadest
# part is for counts so small that errors dwarf the rest.
_ELSEWHERE = ((0.05, 0.0, 0.2), (0.04, 0.0, 1.0), (0.7, 1.0, 0.07), (0.17, 1.9, 0.45), (0.04, 0.0, 4.0))
# Of a rung's weight. Leaving a rung out of the alternatives only makes a call harder.
_NEGLIGIBLE, _NEGLIGIBLE_ELSEWHERE = 1e-6, 1e-3
_ALIKE = 1.1  # Rungs whose variances, with that of counting, are within this factor are taken together.


class Side(msgspec.Struct, frozen=True, array_like=True, gc=False):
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


class Estimate(msgspec.Struct, frozen=True, gc=False):
    log_value: float
    below: Side
    above: Side
    errors: Errors
    none_seen: bool = False  # Then `log_value` stands for a fraction of one event, as zero has no logarithm.
    reducible: float = 0.0  # The part of `variance` that more frames or more outcomes could still remove.

    @property
    def variance(self) -> float:
        """A typical figure, for telling larger errors from smaller ones. The test does not use it."""
        return self.errors.variance + (self.below.variance + self.above.variance) / 2

    def times(self, other: "Estimate") -> "Estimate":
        return Estimate(
            self.log_value + other.log_value,
            self.below.plus(other.below),
            self.above.plus(other.above),
            self.errors.plus(other.errors),
            self.none_seen or other.none_seen,
            self.reducible + other.reducible,
        )

    def inverse(self) -> "Estimate":
        return Estimate(-self.log_value, self.above, self.below, self.errors, reducible=self.reducible)

    def with_scattered_share(self, share: float) -> "Estimate":
        if not (self.below.scattered or self.above.scattered):
            return self
        below, above = self.below.with_scattered_share(share), self.above.with_scattered_share(share)
        return replace(self, below=below, above=above)

    def reaching(self, lower: float, higher: float) -> "Estimate":
        return replace(
            self, below=self.below.plus(Side(lower, 0, 0)), above=self.above.plus(Side(higher, 0, 0))
        )

    def widened(self, unknown: float = 0.0, variance: float = 0.0) -> "Estimate":
        more = Side(unknown, variance, 0.0)
        return replace(self, below=self.below.plus(more), above=self.above.plus(more))


@dataclasses.dataclass(frozen=True, slots=True)
class Standard:
    """The standard of proof for one metric."""

    odds: float
    effect: float  # The size of log change that the test is quickest to find.
    higher_is_better: bool = True
    fearful: bool = True  # A call must hold even if the move has made the jet rough.

    def stricter(self, factor: float) -> "Standard":
        return self if factor == 1 else dataclasses.replace(self, odds=self.odds * factor)

    def interval(self, estimate: Estimate) -> Interval:
        return self._limits(estimate, estimate.errors.expected, estimate.errors.expected, INTERVAL_ODDS)

    def call(
        self, ratio: Estimate, margin: float, standing: Call, risk: float = 0.0
    ) -> tuple[Call, Interval]:
        """The call on a ratio of two epochs, given the last one, and limits that agree with it.

        An error of over half the `effect` is also ruled out if one so large has no more than the chance `risk`. That
        is no bound on a test that is repeated, so it is only for an estimate that has nearly stopped changing.
        """
        up, down = (1.0, math.inf), (0.0, 1.0)
        claims: dict[Call, tuple[float, float]] = {
            "same": (1 - margin, 1 + margin),
            "better": up if self.higher_is_better else down,
            "worse": down if self.higher_is_better else up,
        }
        expected = ratio.errors.expected
        limits = self._limits(
            ratio, ratio.errors.feared if self.fearful else expected, expected, self.odds, risk
        )
        for call, (low, high) in claims.items():
            if low <= limits.low and limits.high <= high:
                return call, limits
        if standing in claims:
            (low, high), loose = (
                claims[standing],
                self._limits(ratio, expected, expected, HOLDING_ODDS, HOLDING_RISK * risk),
            )
            if low <= loose.low and loose.high <= high:
                # Limits hold at all times at once, so what they have ruled out before may stay ruled out.
                return standing, Interval(limits.value, max(limits.low, low), min(limits.high, high))
        return "undecided", limits

    def _limits(
        self, estimate: Estimate, feared: Floats, expected: Floats, odds: float, risk: float = 0.0
    ) -> Interval:
        def reach(side: Side) -> float:
            bound = side.unknown + side.scattered
            # Of a real change, only what lies beyond the bound is left to find.
            effect = max(self.effect - bound, self.effect / 2)
            radius = _radius(feared, expected, side.variance, effect, odds, risk)
            if risk and radius < effect / 2:
                radius = min(_radius(feared, expected, side.variance, effect, odds, 0.0), effect / 2)
            return bound + radius

        low, high = reach(estimate.below), reach(estimate.above)
        centre = estimate.log_value
        return Interval(math.exp(centre), math.exp(centre - low), math.exp(centre + high))


@kernel(nogil=False)
def _radius(
    feared: Floats, expected: Floats, counting: float, effect: float, odds: float, risk: float
) -> float:
    """The least error that is ruled out, to within about 0.5%."""
    here, elsewhere = _normals(feared, expected, counting, effect)
    # The ratio may dip again beyond `effect`, so the search climbs from an error of a usual size.
    median = min(np.searchsorted(np.cumsum(expected), 0.5), len(LADDER) - 1)
    inside = outside = least_deviations(odds) * np.sqrt(LADDER[median] + counting)
    short = over = _excess(outside, here, elsewhere, odds, risk)
    while outside < 30 and over < 0:
        inside, short = outside, over
        outside = inside * 1.25
        over = _excess(outside, here, elsewhere, odds, risk)
    if not short < 0 <= over:
        return float(outside)
    middle = (inside + outside) / 2
    excess = _excess(middle, here, elsewhere, odds, risk)
    if excess < 0:
        return float(middle + (outside - middle) * excess / (excess - over))
    return float(inside + (middle - inside) * short / (short - excess))


@kernel(nogil=False)
def least_deviations(odds: float) -> float:
    """No error is ruled out that is fewer deviations than this. A normal error needs a quarter more."""
    return float(0.8 * np.sqrt(2 * np.log(odds)))


@kernel(nogil=False)
def _normals(feared: Floats, expected: Floats, counting: float, effect: float) -> tuple[Floats, Floats]:
    """The error's distribution if the truth is the value tested, and if it lies elsewhere.

    Each row is a normal density: its height, its centre, and one over its deviation.
    """
    here, elsewhere = np.empty((len(LADDER), 3)), np.empty((2 * len(_ELSEWHERE) * len(LADDER), 3))
    rung = n_here = n_elsewhere = 0
    while rung < len(LADDER):
        limit, fear, usual, variance = _ALIKE * (LADDER[rung] + counting), 0.0, 0.0, 0.0
        while rung < len(LADDER) and not LADDER[rung] + counting > limit:
            fear, usual = fear + feared[rung], usual + expected[rung]
            variance += feared[rung] * (LADDER[rung] + counting)
            rung += 1
        if not fear > _NEGLIGIBLE:
            continue
        sharpness = np.sqrt(fear / variance)
        here[n_here, 0], here[n_here, 1], here[n_here, 2] = fear * sharpness, 0.0, sharpness
        n_here += 1
        if usual > _NEGLIGIBLE_ELSEWHERE:
            for weight, distance, spread in _ELSEWHERE:
                sharpness = 1 / np.sqrt(variance / fear + (spread * effect) ** 2)
                sides = 2 if distance else 1
                for side in range(sides):
                    row = elsewhere[n_elsewhere]
                    row[0], row[2] = usual * weight * sharpness / sides, sharpness
                    row[1] = (1 - 2 * side) * distance * effect
                    n_elsewhere += 1
    return here[:n_here], elsewhere[:n_elsewhere]


@kernel(nogil=False)
def _excess(error: float, here: Floats, elsewhere: Floats, odds: float, risk: float) -> float:
    """The log of the factor by which the evidence against this error exceeds what is asked for."""
    factor = _density(error, elsewhere) / (odds * _density(error, here))
    if risk:
        beyond = 1e-300
        for row in range(len(here)):
            beyond += here[row, 0] / here[row, 2] * math.erfc(error * here[row, 2] / np.sqrt(2))
        factor = max(factor, risk / beyond)
    return float(np.log(factor))


@kernel(nogil=False)
def _density(error: float, normals: Floats) -> float:
    total = 1e-300
    for row in range(len(normals)):
        total += normals[row, 0] * np.exp(
            max(-0.5 * ((error - normals[row, 1]) * normals[row, 2]) ** 2, -600)
        )
    return float(total)
