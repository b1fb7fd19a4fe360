"""Estimates of the indexing rate and the resolution, from a sample that is not all answered.

Failures may take far longer than successes, or the reverse, so what has finished is not a fair sample. What was
*sent* is. So every estimate rests on a prefix of the order of sending, and its unanswered hits count as failures for
the lower limit and as successes for the upper one. Each limit takes the prefix that serves it best: the test allows
for looking often.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Status, Table
from beamloop.science.jit import kernel
from beamloop.verdicts.estimate import TYPICAL_DEVIATIONS, Estimate, Side
from beamloop.verdicts.rates import (
    Jet,
    counting_limits,
    effective_count,
    log_share,
    share_series,
    variance_out_to,
)
from beamloop.verdicts.tally import CODE_ORIGIN, CODE_STEP, CODES
from beamloop.verdicts.wander import CRYSTALS, Floats

# Hits in the order of sending, from the first that is unanswered. Their outcomes are not in the tallies.
SENT = np.dtype([("slice", "<i4"), ("status", "u1"), ("usable", "?"), ("resolution", "<u2")], align=True)

MIN_PREFIX = 40  # A shorter one would be chosen only for a lucky run of quick outcomes.
MIN_CRYSTALS = 8  # Fewer have no median worth showing.
RESOLUTION_WANDER = 0.15  # Resolution wanders on the same grid as the indexing rate, scaled by this.

_INDEXED, _NONE = Status.INDEXED.value, Status.NONE.value


class Prefix(NamedTuple):
    """The tallied hits and the first `length` of those sent since, weighted by each slice's count of hits."""

    length: int
    weights: Floats  # For each slice: the hits that one sampled hit stands for.
    indexed: float
    unanswered: float
    trials: float  # The number of independent hits that would tell as much.
    n_slices: float


class Study(NamedTuple):
    estimate: Estimate | None
    belief: Floats


class Outcomes:
    def __init__(self, tallies: Table, sent: Table, jet: Jet, slice_s: float) -> None:
        self._tallies, self._sent, self._jet, self._slice_s = tallies, sent[sent["usable"]], jet, slice_s
        self._hits, self._unanswered, self._answered, self._indexed = (
            tallies[name].astype(np.float64) for name in ("hits", "unanswered", "answered", "indexed")
        )
        self._prefixes: list[Prefix] = []
        if self._answered.any() or self._sent["status"].any():
            lengths = _best_lengths(self._sent, self._answered.sum(), self._indexed.sum(), TYPICAL_DEVIATIONS)
            by_length = {length: self._prefix(length) for length in set(lengths)}
            self._prefixes = [by_length[length] for length in lengths]

    def index_rate(self, prior: Floats) -> Study:
        if not self._prefixes:
            return Study(None, prior)
        lower, middle, upper = self._prefixes
        dispersion = self._dispersion(float(self._answered.sum()))
        # What has finished in a slice that is still open says little about its rate.
        settled = self._unanswered == 0
        belief = CRYSTALS.learn(
            prior, *share_series(self._indexed * settled, self._answered * settled, dispersion), self._slice_s
        )
        least, most = lower.indexed, min(upper.indexed + upper.unanswered, 1.0)
        log_least, log_most = log_share(least, lower.trials), log_share(most, upper.trials)
        guess = (self._indexed.sum() + 0.5) / (self._answered.sum() + 1)
        centre = log_share(middle.indexed + guess * middle.unanswered, middle.trials)
        centre = min(max(centre, log_least), log_most)
        hidden = self._jet.hidden_hits
        below = Side(
            centre - log_least,
            variance_out_to(log_least - math.log(counting_limits(least, lower.trials)[0])),
            -math.log1p(-hidden),
        )
        above = Side(
            log_most - centre,
            variance_out_to(math.log(counting_limits(most, upper.trials)[1]) - log_most),
            math.log1p(hidden * math.expm1(-log_most)),
        )
        error = CRYSTALS.errors(belief, min(lower.n_slices, upper.n_slices), self._slice_s)
        return Study(Estimate(centre, below, above, error, most == 0), belief)

    def resolution(self, prior: Floats) -> Study:
        """The median. Its limits are quantiles of the crystals seen, so they assume no shape of distribution."""
        if not self._prefixes:
            return Study(None, prior)
        prefix = self._prefixes[1]
        weights, squares = _histogram(self._tallies, self._sent[: prefix.length], prefix.weights)
        cumulative = np.cumsum(weights)
        crystals = cumulative[-1] ** 2 / max(squares, 1e-9) / self._dispersion(float(self._answered.sum()))
        if crystals < MIN_CRYSTALS:
            return Study(None, prior)
        unknown = 0.5 * prefix.unanswered / prefix.indexed
        counting = counting_limits(0.5, crystals)[1] - 0.5
        scattered = 0.5 * self._jet.hidden_hits / (1 - self._jet.hidden_hits) / prefix.indexed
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
        belief = self._learn_resolution(prior, float(highs[4] - lows[4]) / 2)
        error = CRYSTALS.errors(belief, prefix.n_slices, self._slice_s, RESOLUTION_WANDER)
        return Study(Estimate(float(lows[0]), below, above, error), belief)

    def _learn_resolution(self, prior: Floats, spread: float) -> Floats:
        counts, means = (self._tallies[name].astype(np.float64) for name in ("measured", "log_resolution"))
        seen = counts > 0
        if seen.sum() < 3:
            return prior
        # Neighbouring slices differ by little but counting noise, which shows it even when the distribution has far
        # tails.
        steps = np.diff(means[seen]) ** 2 / (1 / counts[seen][1:] + 1 / counts[seen][:-1])
        variance = max(float(steps.mean()), spread**2, CODE_STEP**2) / RESOLUTION_WANDER**2
        with np.errstate(divide="ignore"):
            return CRYSTALS.learn(
                prior, (means - means[seen][0]) / RESOLUTION_WANDER, variance / counts, self._slice_s
            )

    def _dispersion(self, sampled: float) -> float:
        """Frames of one crystal share an outcome, which matters if the sample is dense enough to take several."""
        return 1 + (self._jet.dispersion - 1) * min(sampled / max(float(self._hits.sum()), 1), 1)

    def _prefix(self, length: int) -> Prefix:
        sent, size = self._sent[:length], len(self._hits)
        sampled = self._answered + self._unanswered + np.bincount(sent["slice"], minlength=size)
        weights = np.where(sampled > 0, np.maximum(self._hits / np.maximum(sampled, 1), 1), 0.0)
        # A slice whose sample has only begun would otherwise let one hit outvote hundreds.
        ranked = np.sort(weights[sampled > 0])
        weights = np.minimum(weights, 2 * ranked[(len(ranked) - 1) * 3 // 4])
        stands_for = weights * sampled
        total, each = stands_for.sum(), weights[sent["slice"]]
        indexed = weights @ self._indexed + each[sent["status"] == _INDEXED].sum()
        unanswered = weights @ self._unanswered + each[sent["status"] == _NONE].sum()
        density = float(sampled.sum() / total)
        trials = total**2 / (weights @ stands_for) / (1 + (self._jet.dispersion - 1) * density)
        shares = min(float(indexed / total), 1.0), min(float(unanswered / total), 1.0)
        return Prefix(length, weights, *shares, float(trials), effective_count(stands_for))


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
