"""One metric of one epoch, and the test that turns estimates into intervals and calls.

Everything is on the log scale, so that yield is a sum and a comparison is a difference. A value is ruled out when the
data are `odds` times likelier if the truth lies elsewhere than if it is that value. Such a ratio is a martingale, so
under the model the chance that it ever gets there is about 1 / `odds` at most, however often anyone looks.
"""

import dataclasses
import math
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace
from scipy.special import ndtr

from beamloop.model.results import Call, Interval
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.mixture import Errors, Floats

# Counting errors are skewed when counts are small. Each side gets the variance that is exact this many deviations out.
TYPICAL_DEVIATIONS = 3.3  # A normal tail of 0.05%.
# A call that has been made stands while it holds this many deviations out. Otherwise it would flicker at the threshold.
HOLDING_DEVIATIONS = 0.7
# For the limits of a change, and for an epoch's own intervals, which are wide enough for all four to hold together.
CHANGE_ODDS, INTERVAL_ODDS = 20.0, 100.0
ANY_VARIANCE = 100.0  # Of a value that could be anything.

# Where the truth may lie if it is not the value tested: a weight, and a distance either way and a spread in units of
# `Standard.effect`. The broadest part is for counts so small that errors dwarf the rest.
_ANYWHERE = np.array([(0.3, 0, 0.2), (0.55, 0, 1), (0.15, 0, 4)])
# For a move. Most change a rate by a fifth to twofold, and weight on smaller changes mostly makes false calls.
_OF_A_MOVE = np.array([(0.07, 0, 0.2), (0.41, 0.5, 0.2), (0.34, 1, 0.17), (0.14, 3.2, 0.9), (0.04, 0, 3)])
# A jet that a move has disturbed seldom fakes a twofold change. So a wary test asks for more before it calls less.
_OF_A_LARGE_MOVE = _OF_A_MOVE.copy()
_OF_A_LARGE_MOVE[:3, 0] = 0.028, 0.164, 0.391
_AIMS = {"anywhere": _ANYWHERE, "moves": _OF_A_MOVE, "large moves": _OF_A_LARGE_MOVE}
REVERSED_WEIGHT = 0.03  # The most that may be feared of a change in the other direction than is called.
IDLE_SHARE = 1 / 3  # Of the moves are taken to change nothing, where a chance is given.
# The model's errors lean to the safe side, as a call needs. A chance is best calibrated with this share of them.
CHANCE_ERRORS = 0.8
# Of the weight of one normal distribution of a mixture. Leaving one out of the alternatives only makes a call harder.
_NEGLIGIBLE, _NEGLIGIBLE_ELSEWHERE = 1e-6, 1e-3
_FURTHEST = 30.0  # Of a limit from the value.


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
        return Estimate(
            -self.log_value, self.above, self.below, self.errors.negated(), reducible=self.reducible
        )

    def blurred(self, factor: float) -> "Estimate":
        """With random errors that are this many times as large."""
        if factor == 1:
            return self
        below, above = (
            replace(side, variance=factor**2 * side.variance) for side in (self.below, self.above)
        )
        errors = replace(self.errors, variances=factor**2 * self.errors.variances)
        return replace(self, below=below, above=above, errors=errors)

    def without_fear(self) -> "Estimate":
        return replace(self, errors=replace(self.errors, feared=self.errors.expected))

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
    effect: float  # The usual size of a log change.
    higher_is_better: bool = True
    aim: Literal["anywhere", "moves", "large moves"] = "anywhere"  # The changes that it is quickest to call.

    def stricter(self, factor: float) -> "Standard":
        return self if factor == 1 else dataclasses.replace(self, odds=self.odds * factor)

    def interval(self, estimate: Estimate) -> Interval:
        return self._limits(estimate, INTERVAL_ODDS)

    def call(self, ratio: Estimate, margin: float, standing: Call) -> tuple[Call, Interval]:
        """The call on a ratio of two epochs, given the last one, and limits that agree with it."""
        up, down = (1.0, math.inf), (0.0, 1.0)
        claims: dict[Call, tuple[float, float]] = {
            "same": (1 - margin, 1 + margin),
            "better": up if self.higher_is_better else down,
            "worse": down if self.higher_is_better else up,
        }
        limits = self._limits(ratio, CHANGE_ODDS)
        call: Call = "undecided"
        if claims["same"][0] <= limits.low and limits.high <= claims["same"][1]:
            call = "same"
        elif self.differs_from_one(ratio):
            call = "better" if (ratio.log_value > 0) == self.higher_is_better else "worse"
        elif standing in claims and _is_likely(ratio, *claims[standing]):
            call = standing
        if call == "undecided":
            return call, Interval(limits.value, min(limits.low, 0.999), max(limits.high, 1.001))
        low, high = claims[call]
        return call, Interval(limits.value, max(limits.low, low), min(limits.high, high))

    def differs_from_one(self, ratio: Estimate) -> bool:
        sign = 1 if ratio.log_value > 0 else -1
        bound, normals = self._normals(ratio, sign, _AIMS[self.aim])
        error = abs(ratio.log_value) - bound
        if error <= 0 or _excess(error, *normals, self.odds) < 0:
            return False
        # One event may make it a rise and another a fall. Then it surely differs, but has no direction.
        _, centres, sharpness = normals[0].T
        reversed_ = (normals[0][:, 0] / sharpness).dot(ndtr((centres - error) * sharpness))
        return bool(reversed_ < REVERSED_WEIGHT)

    def chances(self, ratio: Estimate) -> tuple[float, float]:
        """That the truth is above 1, and that it is below. The rest is the chance that the move did nothing."""
        ratio = ratio.blurred(CHANCE_ERRORS)
        side = ratio.below if ratio.log_value > 0 else ratio.above
        seen = math.copysign(max(abs(ratio.log_value) - side.unknown - side.scattered, 0.0), ratio.log_value)
        # What is unknown may turn out either way, so it counts as an error too.
        variances = ratio.errors.variances + side.variance + (side.unknown + side.scattered) ** 2 / 4
        changes = seen - ratio.errors.centres

        def density(distances: Floats, variances: Floats) -> Floats:
            return np.asarray(np.exp(-np.minimum(distances**2 / variances / 2, 600)) / np.sqrt(variances))

        weights, centres, spreads = np.r_[_OF_A_MOVE, _OF_A_MOVE * [1, -1, 1]].T[:, :, None]
        centres, spreads = centres * self.effect, (spreads * self.effect) ** 2
        likely = weights / 2 * ratio.errors.expected * density(changes - centres, variances + spreads)
        deviations = (changes * spreads + centres * variances) / np.sqrt(
            spreads * variances * (spreads + variances)
        )
        idle = IDLE_SHARE / (1 - IDLE_SHARE) * ratio.errors.expected.dot(density(changes, variances))
        total = likely.sum() + idle
        return float((likely * ndtr(deviations)).sum() / total), float(
            (likely * ndtr(-deviations)).sum() / total
        )

    def _limits(self, estimate: Estimate, odds: float) -> Interval:
        # Limits allow for what is feared by its share of the weight. Only a call must rule out the whole of it.
        feared = estimate.errors.feared
        allowed = replace(estimate, errors=replace(estimate.errors, feared=feared / feared.sum()))

        def reach(sign: int) -> float:
            bound, normals = self._normals(allowed, sign, _ANYWHERE)
            return bound + _radius(*normals, max(sign * estimate.errors.mean, 0.0), odds)

        centre = estimate.log_value
        return Interval(math.exp(centre), math.exp(centre - reach(1)), math.exp(centre + reach(-1)))

    def _normals(
        self, estimate: Estimate, sign: int, elsewhere: Floats
    ) -> tuple[float, tuple[Floats, Floats]]:
        """What is unknown, and the densities of the rest, for an error of this sign."""
        side, errors = estimate.below if sign > 0 else estimate.above, estimate.errors
        bound = side.unknown + side.scattered
        # Of a real change, only what lies beyond the bound is left to find.
        effect = max(self.effect - bound, self.effect / 2)
        centres, variances = sign * errors.centres, errors.variances + side.variance
        return bound, _densities(errors.feared, errors.expected, centres, variances, elsewhere, effect)


def _is_likely(ratio: Estimate, low: float, high: float) -> bool:
    """Whether it lies between these, by `HOLDING_DEVIATIONS`."""
    below, above = (
        side.unknown + side.scattered + HOLDING_DEVIATIONS * math.sqrt(ratio.errors.variance + side.variance)
        for side in (ratio.below, ratio.above)
    )
    return low <= math.exp(ratio.log_value - below) and math.exp(ratio.log_value + above) <= high


@kernel(nogil=False)
def _radius(here: Floats, elsewhere: Floats, origin: float, odds: float) -> float:
    """The error beyond the `origin` and beyond every mode that the evidence allows, from which on it is ruled out."""
    radius = _edge(here, elsewhere, origin, here[np.argmax(here[:, 0]), 2], odds)
    for row in np.argsort(-here[:, 1]):
        centre, sharpness = here[row, 1], here[row, 2]
        if centre > radius and _excess(centre, here, elsewhere, odds) < 0:
            radius = _edge(here, elsewhere, centre, sharpness, odds)
    return float(radius)


@kernel(nogil=False)
def _edge(here: Floats, elsewhere: Floats, origin: float, sharpness: float, odds: float) -> float:
    """The least error beyond the `origin` that is ruled out, to within about 0.5%."""
    # The ratio may dip again further out, so the search climbs from an error of a usual size.
    inside = outside = origin + least_deviations(odds) / sharpness
    short = over = _excess(outside, here, elsewhere, odds)
    while outside < _FURTHEST and over < 0:
        inside, short = outside, over
        outside = origin + (inside - origin) * 1.25
        over = _excess(outside, here, elsewhere, odds)
    if not short < 0 <= over:
        return float(outside)
    middle = (inside + outside) / 2
    excess = _excess(middle, here, elsewhere, odds)
    if excess < 0:
        return float(middle + (outside - middle) * excess / (excess - over))
    return float(inside + (middle - inside) * short / (short - excess))


@kernel(nogil=False)
def least_deviations(odds: float) -> float:
    """No error is ruled out that is fewer deviations than this. A normal error needs a quarter more."""
    return float(0.8 * np.sqrt(2 * np.log(odds)))


@kernel(nogil=False)
def _densities(
    feared: Floats, expected: Floats, centres: Floats, variances: Floats, truths: Floats, effect: float
) -> tuple[Floats, Floats]:
    """The error's distribution if the truth is the value tested, and if it lies elsewhere.

    Each row is a normal density: its height, its centre, and one over its deviation.
    """
    here, elsewhere = np.empty((len(feared), 3)), np.empty((2 * len(truths) * len(feared), 3))
    n_here = n_elsewhere = 0
    for part in np.flatnonzero(feared > _NEGLIGIBLE):
        sharpness = 1 / np.sqrt(variances[part])
        here[n_here, 0], here[n_here, 1], here[n_here, 2] = feared[part] * sharpness, centres[part], sharpness
        n_here += 1
        if expected[part] > _NEGLIGIBLE_ELSEWHERE:
            for weight, distance, spread in truths:
                sharpness = 1 / np.sqrt(variances[part] + (spread * effect) ** 2)
                sides = 2 if distance else 1
                for side in range(sides):
                    row = elsewhere[n_elsewhere]
                    row[0], row[2] = expected[part] * weight * sharpness / sides, sharpness
                    row[1] = centres[part] + (1 - 2 * side) * distance * effect
                    n_elsewhere += 1
    return here[:n_here], elsewhere[:n_elsewhere]


@kernel(nogil=False)
def _excess(error: float, here: Floats, elsewhere: Floats, odds: float) -> float:
    """The log of the factor by which the evidence against this error exceeds what is asked for."""
    return float(np.log(_density(error, elsewhere) / (odds * _density(error, here))))


@kernel(nogil=False)
def _density(error: float, normals: Floats) -> float:
    total = 1e-300
    for row in range(len(normals)):
        total += normals[row, 0] * np.exp(
            max(-0.5 * ((error - normals[row, 1]) * normals[row, 2]) ** 2, -600)
        )
    return float(total)
