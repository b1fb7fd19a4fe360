"""Estimates of the indexing rate and the resolution, from a sample that is not all answered.

Failures may take far longer than successes, or the reverse, so what has finished is not a fair sample. What was
*sent* is. So every estimate rests on a prefix of the order of sending, and its unanswered hits count as failures for
the lower limit and as successes for the upper one. Each limit takes the prefix that serves it best: the test allows
for looking often.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Status, Table
from beamloop.science.jit import kernel
from beamloop.verdicts.estimate import TYPICAL_DEVIATIONS, Estimate, Side
from beamloop.verdicts.rates import counting_limits, effective_count, log_share, variance_out_to
from beamloop.verdicts.steps import Counts
from beamloop.verdicts.tally import CODE_ORIGIN, CODE_STEP, CODES
from beamloop.verdicts.wander import Errors, Floats, Series

# Hits in the order of sending, from the first that is unanswered. Their outcomes are not in the tallies.
SENT = np.dtype([("slice", "<i4"), ("status", "u1"), ("usable", "?"), ("resolution", "<u2")], align=True)

MIN_PREFIX = 40  # A shorter one would be chosen only for a lucky run of quick outcomes.
MIN_CRYSTALS = 8  # Fewer have no median worth showing.
RESOLUTION_WANDER = 0.15  # Resolution wanders on the same grid as the indexing rate, scaled by this.
LEAST_SPREAD = 0.005  # Of the crystals' resolutions, relative to their mean.

_INDEXED, _NONE = Status.INDEXED.value, Status.NONE.value


class Prefix(NamedTuple):
    """The tallied hits and the first `length` of those sent since, weighted by each slice's count of hits."""

    length: int
    weights: Floats  # For each slice: the hits that one sampled hit stands for.
    stands_for: Floats  # For each slice: the hits that its whole sample stands for.
    indexed: float
    unanswered: float
    trials: float  # The number of independent hits that would tell as much.


# Gives the errors that wander leaves in an average with these weights for the slices.
ErrorsOf = Callable[[Floats], Errors]


class Outcomes:
    """The sample of some consecutive slices. Each estimate takes a factor by which each slice is to count."""

    def __init__(self, tallies: Table, sent: Table, dispersion: float) -> None:
        """`dispersion` is that of the hits."""
        self._tallies, self._sent, self._dispersion = tallies, sent.compress(sent["usable"]), dispersion
        self._hits, self._unanswered, self._answered, self._indexed = (
            tallies[name].astype(np.float64) for name in ("hits", "unanswered", "answered", "indexed")
        )
        self.has_answers = bool(self._answered.any() or self._sent["status"].any())
        self._lengths = _best_lengths(
            self._sent, self._answered.sum(), self._indexed.sum(), TYPICAL_DEVIATIONS
        )
        self.sampled = self._sampled(self._lengths[1])  # For each slice.
        self.rate_guess = float((self._indexed.sum() + 0.5) / (self._answered.sum() + 1))

    def index_counts(self) -> Counts:
        # What has finished in a slice that is still open says little about its rate.
        settled = self._unanswered == 0
        return Counts(self._indexed * settled, self._answered * settled, self.sample_dispersion)

    def resolution_series(self) -> Series:
        """In units of `RESOLUTION_WANDER`."""
        counts, means = (self._tallies[name].astype(np.float64) for name in ("measured", "log_resolution"))
        seen = counts > 0
        if seen.sum() < 3:
            return Series(np.zeros(0), np.zeros(0))
        # Neighbouring slices differ by little but counting noise, which shows it even when the distribution has far
        # tails.
        steps = np.diff(means[seen]) ** 2 / (1 / counts[seen][1:] + 1 / counts[seen][:-1])
        variance = max(float(steps.mean()), LEAST_SPREAD**2) / RESOLUTION_WANDER**2
        with np.errstate(divide="ignore"):
            return Series((means - means[seen][0]) / RESOLUTION_WANDER, variance / counts)

    @property
    def sample_dispersion(self) -> float:
        """Frames of one crystal share an outcome, which matters if the sample is dense enough to take several."""
        return 1 + (self._dispersion - 1) * min(float(self._answered.sum() / max(self._hits.sum(), 1)), 1)

    def index_rate(self, factors: Floats, hidden_hits: float, errors_of: ErrorsOf) -> Estimate:
        by_length = {length: self._prefix(length, factors) for length in set(self._lengths)}
        lower, middle, upper = (by_length[length] for length in self._lengths)
        least, most = lower.indexed, min(upper.indexed + upper.unanswered, 1.0)
        log_least, log_most = log_share(least, lower.trials), log_share(most, upper.trials)
        centre = log_share(middle.indexed + self.rate_guess * middle.unanswered, middle.trials)
        centre = min(max(centre, log_least), log_most)
        below = Side(
            centre - log_least,
            variance_out_to(log_least - math.log(counting_limits(least, lower.trials)[0])),
            -math.log1p(-hidden_hits),
        )
        above = Side(
            log_most - centre,
            variance_out_to(math.log(counting_limits(most, upper.trials)[1]) - log_most),
            math.log1p(hidden_hits * math.expm1(-log_most)),
        )
        narrowest = min(lower, upper, key=lambda prefix: effective_count(prefix.stands_for))
        return Estimate(centre, below, above, errors_of(narrowest.stands_for), most == 0)

    def resolution(
        self, factors: Floats, hidden_hits: float, errors_of: ErrorsOf
    ) -> tuple[Estimate, float] | None:
        """The median, and the spread of the crystals around it.

        Its limits are quantiles of the crystals seen, so they assume no shape of distribution.
        """
        prefix = self._prefix(self._lengths[1], factors)
        weights, squares = _histogram(self._tallies, self._sent[: prefix.length], prefix.weights)
        cumulative = np.cumsum(weights)
        crystals = cumulative[-1] ** 2 / max(squares, 1e-300) / self.sample_dispersion
        if crystals < MIN_CRYSTALS:
            return None
        unknown = 0.5 * prefix.unanswered / prefix.indexed
        counting = counting_limits(0.5, crystals)[1] - 0.5
        scattered = 0.5 * hidden_hits / (1 - hidden_hits) / prefix.indexed
        reach = np.array([0, unknown, unknown + counting, unknown + scattered, 0.34])
        # Past the ends of the histogram, the median could be anything.
        lows, highs = (
            CODE_ORIGIN + CODE_STEP * np.searchsorted(cumulative, (0.5 + sign * reach) * cumulative[-1])
            for sign in (-1, 1)
        )
        below, above = (
            Side(float(out[1]), variance_out_to(float(out[2] - out[1]) + CODE_STEP), float(out[3] - out[1]))
            for out in (lows[0] - lows, highs - highs[0])
        )
        return Estimate(float(lows[0]), below, above, errors_of(prefix.stands_for)), float(
            highs[4] - lows[4]
        ) / 2

    def _sampled(self, length: int) -> Floats:
        sent = np.bincount(self._sent["slice"][:length], minlength=len(self._hits))
        return np.asarray(self._answered + self._unanswered + sent)

    def _prefix(self, length: int, factors: Floats) -> Prefix:
        sent, sampled = self._sent[:length], self._sampled(length)
        weights = np.where(sampled > 0, np.maximum(self._hits / np.maximum(sampled, 1), 1), 0.0)
        # A slice whose sample has only begun would otherwise let one hit outvote hundreds.
        ranked = np.sort(weights[sampled > 0])
        weights = np.minimum(weights, 2 * ranked[(len(ranked) - 1) * 3 // 4])
        density = float(sampled.sum() / (weights @ sampled))
        weights *= factors
        stands_for = weights * sampled
        total, each = stands_for.sum(), weights[sent["slice"]]
        indexed = weights @ self._indexed + each[sent["status"] == _INDEXED].sum()
        unanswered = weights @ self._unanswered + each[sent["status"] == _NONE].sum()
        trials = total**2 / (weights @ stands_for) / (1 + (self._dispersion - 1) * density)
        shares = min(float(indexed / total), 1.0), min(float(unanswered / total), 1.0)
        return Prefix(length, weights, stands_for, *shares, float(trials))


@kernel()
def _best_lengths(sent: Table, answered: float, indexed: float, deviations: float) -> tuple[int, int, int]:
    """The prefixes with the highest lower limit, the narrowest limits and the lowest upper limit.

    The choice looks at which hits are unanswered, but not at which of the answered ones were indexed.
    """
    finished, successes = answered, indexed
    for place in range(len(sent)):
        finished += sent[place]["status"] != _NONE
        successes += sent[place]["status"] == _INDEXED
    # What has finished may be all of one kind, so it is only a hint.
    rate = min(max((successes + 1) / (finished + 2), 0.25), 0.75)
    spread = deviations * np.sqrt(rate * (1 - rate))
    # What an unanswered hit costs each of the three, on the scale of one limit's counting error.
    prices = (rate, 0.5, 1 - rate)
    costs, lengths, unanswered = [np.inf, np.inf, np.inf], [0, 0, 0], 0
    for length in range(len(sent) + 1):
        unanswered += length > 0 and sent[length - 1]["status"] == _NONE
        size = answered + length
        if size > unanswered and (size >= MIN_PREFIX or length == len(sent)):
            for goal in range(3):
                cost = spread / np.sqrt(size) + (3 + prices[goal] * unanswered) / size
                if cost <= costs[goal]:
                    costs[goal], lengths[goal] = cost, length
    return lengths[0], lengths[1], lengths[2]


@kernel()
def _histogram(tallies: Table, sent: Table, weights: Floats) -> tuple[Floats, float]:
    """The weight of each resolution code, and the sum of the squares of the crystals' weights."""
    histogram, squares = np.zeros(CODES), 0.0
    for index in range(len(tallies)):
        codes, measured = tallies[index]["resolutions"], tallies[index]["measured"]
        kept = min(measured, len(codes))
        weight = weights[index] * measured / max(kept, 1)
        squares += kept * weight**2
        for place in range(kept):
            histogram[codes[place]] += weight
    for place in range(len(sent)):
        if sent[place]["status"] == _INDEXED and sent[place]["resolution"]:
            weight = weights[sent[place]["slice"]]
            histogram[sent[place]["resolution"]] += weight
            squares += weight**2
    return histogram, squares
