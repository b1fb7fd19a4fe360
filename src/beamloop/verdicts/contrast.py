"""Compares two tags within one epoch, such as laser on with laser off.

Their frames are interleaved, so the jet does the same to both. Slices are joined into the shortest groups that hold a
fair share of each tag, and the two are compared only within a group (Mantel and Haenszel). The error is the larger of
that of counting and of what the groups' own scatter shows, so it needs no model of the jet.
"""

import math
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.records import Table
from beamloop.model.results import Call, Contrast
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.counts.outcomes import MIN_CRYSTALS, SENT, Outcomes
from beamloop.verdicts.counts.rates import hit_counts, hit_rate, log_share
from beamloop.verdicts.counts.screened import Recovered, allowing_for_screening
from beamloop.verdicts.counts.tally import screened_weight
from beamloop.verdicts.estimate import ANY_VARIANCE, Estimate, Side, Standard
from beamloop.verdicts.jet.levels import USUAL_SPREAD
from beamloop.verdicts.mixture import Errors, Floats
from beamloop.verdicts.ratios import STANDARDS

LEAST_GROUPS = 8  # Fewer say too little of their own scatter.
FAIR_SHARE = 0.5  # In a group, no tag has less than this part of what its usual share would give it.
ODDS = 80.0  # The four metrics share 5%, and the tags of an epoch share that again.
CHANGE_ODDS = 200.0
# A mean of 7.6 events gives none with a chance of 0.05%. With this variance, it lies as far above half an event.
ABOVE_NONE_VARIANCE = 0.68
EFFECT = {"hit_rate": 0.2, "index_rate": 0.2, "yield": 0.2, "resolution": 0.03}

_FRAMES, _HITS, _ANSWERED, _INDEXED, _MEASURED, _LOG_RESOLUTIONS = range(6)
_NO_WANDER = Errors.normal(0.0)


def tag_ratios(own: Table, other: Table) -> dict[str, Estimate]:
    """For each metric that both have enough of, one tag's value over the other's. The slices are the same."""
    a, b = _groups(own, other, screened_weight(own), screened_weight(other))
    found = {
        "hit_rate": _rate_ratio(a[_HITS], a[_FRAMES], b[_HITS], b[_FRAMES]),
        "index_rate": _rate_ratio(a[_INDEXED], a[_ANSWERED], b[_INDEXED], b[_ANSWERED]),
        "resolution": _resolution_ratio(a, b),
    }
    ratios = {metric: ratio for metric, ratio in found.items() if ratio}
    if "hit_rate" in ratios:
        ratios["hit_rate"] = ratios["hit_rate"].reaching(_hidden(other), _hidden(own))
    if "index_rate" in ratios:
        ratios["index_rate"] = ratios["index_rate"].reaching(_given_up(other), _given_up(own))
    if {"hit_rate", "index_rate"} <= ratios.keys():
        ratios["yield"] = ratios["hit_rate"].times(ratios["index_rate"])
    elif "hit_rate" in ratios and not a[_HITS].any() and b[_INDEXED].any():
        ratios["yield"] = ratios["hit_rate"].times(_most_over_indexing(b))
    elif "hit_rate" in ratios and not b[_HITS].any() and a[_INDEXED].any():
        ratios["yield"] = ratios["hit_rate"].times(_most_over_indexing(a).inverse())
    if own["screened"]["hits"].any() or other["screened"]["hits"].any():
        (hits, yield_), (other_hits, other_yield) = _screening_factors(own), _screening_factors(other)
        ratios = allowing_for_screening(ratios, hits, other_hits)
        if "yield" in ratios:
            ratios["yield"] = ratios["yield"].times(yield_).times(other_yield.inverse())
    return ratios


def contrast(
    against: str, ratios: Mapping[str, Estimate], last: Contrast | None, tests: int, config: VerdictConfig
) -> Contrast:
    """`tests` counts the tags that are compared with that one. The `last` calls may stand."""
    calls: dict[str, Call] = dict.fromkeys(STANDARDS, "undecided")
    limits = {}
    for metric in filter(ratios.__contains__, STANDARDS):
        standard = Standard(ODDS * tests, EFFECT[metric], STANDARDS[metric].higher_is_better)
        margin = config.resolution_margin if metric == "resolution" else config.rate_margin
        calls[metric], limits[metric] = standard.call(
            ratios[metric], margin, last[metric] if last else "undecided"
        )
    return Contrast(
        against, calls["hit_rate"], calls["index_rate"], calls["yield"], calls["resolution"], limits
    )


def has_changed(earlier: Mapping[str, Estimate], later: Mapping[str, Estimate], tests: int) -> bool:
    """Whether a tag surely stands otherwise to the first in one epoch than in the other."""
    for metric in earlier.keys() & later.keys():
        standard = Standard(CHANGE_ODDS * tests, STANDARDS[metric].effect)
        if standard.call(later[metric].times(earlier[metric].inverse()), 0.0, "undecided")[0] != "undecided":
            return True
    return False


def _most_over_indexing(groups: Floats) -> Estimate:
    """The indexing rate of a tag without hits, which may be anything up to 1, over that of these groups."""
    indexed, answered = groups[_INDEXED].sum(), groups[_ANSWERED].sum()
    side = Side(0.0, float(1 / indexed), 0.0)
    return Estimate(math.log(answered / indexed), side, side, _NO_WANDER).reaching(
        math.sqrt(ANY_VARIANCE), 0.0
    )


def _screening_factors(tallies: Table) -> tuple[Estimate, Estimate]:
    """By how much the crystals in a tag's screened frames raise its hit rate, and its yield."""
    frames, hits, answered, indexed = (
        int(tallies[it].sum()) for it in ("frames", "hits", "answered", "indexed")
    )
    screened, outcomes = (
        int(tallies["screened"]["hits"].sum()),
        Outcomes(tallies, np.zeros(0, SENT), 1.0, screened=True),
    )
    recovered = Recovered.of(screened / max(frames, 1), 1 / max(screened, 1), outcomes, np.ones(len(tallies)))
    rate, index_rate = (
        math.exp(log_share(a / max(n, 1), n)) for a, n in ((hits, frames), (indexed, answered))
    )
    return recovered.factor_on_hits(rate, index_rate), recovered.factor_on(rate * index_rate)


def _hidden(tallies: Table) -> float:
    """How far the log of a tag's hit rate would rise, if all its scattered loss were hits."""
    if not tallies["scattered"].any():
        return 0.0
    counts, _ = hit_counts(tallies, 0.0)
    return hit_rate(tallies, counts, np.ones(len(tallies)), _NO_WANDER)[0].above.scattered


def _given_up(tallies: Table) -> float:
    """How far the log of a tag's indexing rate would rise, if all its hits that were given up had lattices."""
    return math.log1p(int(tallies["given_up"].sum()) / (int(tallies["indexed"].sum()) + 0.5))


def _rate_ratio(
    events: Floats, trials: Floats, other_events: Floats, other_trials: Floats
) -> Estimate | None:
    both = np.maximum(trials + other_trials, 1)
    ours, theirs, weights = (
        events * other_trials / both,
        other_events * trials / both,
        trials * other_trials / both,
    )
    groups = int(np.count_nonzero(weights))
    if groups < LEAST_GROUPS or not (ours.any() or theirs.any()):
        return None
    # Half an event for each tag keeps the ratio finite, and draws it towards 1 while counts are small.
    log_value = counting = 0.0
    scatter = np.zeros(len(both))
    for sign, weighted, n in (1, ours, trials), (-1, theirs, other_trials):
        independent = weights.sum() ** 2 / (weights**2 / np.maximum(n, 1)).sum()
        rate = (weighted.sum() / weights.sum() * independent + 0.5) / (independent + 1)
        log_value += sign * math.log(rate)
        counting += (1 - rate) / (rate * independent)
        scatter += sign * (weighted / weighted.sum() if weighted.any() else weights / weights.sum())
    ratio = _estimate(log_value, counting, scatter, groups)
    # Half an event has a variance of 2, but where none was seen the truth cannot be much higher.
    if not ours.any():
        return replace(ratio, above=_above_none(ratio.above))
    if not theirs.any():
        return replace(ratio, below=_above_none(ratio.below))
    return ratio


def _above_none(side: Side) -> Side:
    return replace(side, variance=max(side.variance - 2, 0.0) + ABOVE_NONE_VARIANCE)


def _resolution_ratio(a: Floats, b: Floats) -> Estimate | None:
    """Of the geometric means."""
    shared = (a[_MEASURED] > 0) & (b[_MEASURED] > 0)
    a, b = a[:, shared], b[:, shared]
    if (groups := int(shared.sum())) < max(LEAST_GROUPS, MIN_CRYSTALS):
        return None
    weights = a[_MEASURED] * b[_MEASURED] / (a[_MEASURED] + b[_MEASURED])
    differences = a[_LOG_RESOLUTIONS] / a[_MEASURED] - b[_LOG_RESOLUTIONS] / b[_MEASURED]
    mean = float((weights * differences).sum() / weights.sum())
    scatter = weights * (differences - mean) / weights.sum()
    return _estimate(mean, (USUAL_SPREAD / 2) ** 2 / weights.sum(), scatter, groups)


def _estimate(log_value: float, counting: float, scatter: Floats, groups: int) -> Estimate:
    """A scatter that is read from few groups may be too low, and is widened about as Student's tail would have it."""
    # Not by `@`, which wakes the threads of BLAS for a long epoch and then takes 10 ms.
    side = Side(0.0, float(max(counting, np.square(scatter).sum() * groups / (groups - 6))), 0.0)
    return Estimate(log_value, side, side, _NO_WANDER)


@kernel()
def _groups(own: Table, other: Table, own_weight: float, other_weight: float) -> Floats:
    """For each tag, its sums in each group. Where groups end depends on the numbers of frames alone.

    The weights are each tag's `screened_weight`.
    """
    sums, count = np.zeros((2, 6, len(own) + 1)), 0
    totals = max(own["frames"].sum(), 1), max(other["frames"].sum(), 1)
    for index in range(len(own)):
        # What has finished in a slice that is still open is a biased sample.
        settled = own[index]["unanswered"] + other[index]["unanswered"] == 0
        for side in range(2):
            tally, group = other[index] if side else own[index], sums[side, :, count]
            group[_FRAMES] += tally["frames"]
            group[_HITS] += tally["hits"]
            if settled:
                group[_ANSWERED] += tally["answered"]
                group[_INDEXED] += tally["indexed"]
                group[_MEASURED] += tally["measured"]
                group[_LOG_RESOLUTIONS] += tally["measured"] * np.float64(tally["log_resolution"])
                recovered = tally["screened"]["measured"] * (other_weight if side else own_weight)
                group[_MEASURED] += recovered
                group[_LOG_RESOLUTIONS] += recovered * tally["screened"]["log_resolution"]
        ours, theirs = sums[0, _FRAMES, count] / totals[0], sums[1, _FRAMES, count] / totals[1]
        count += min(ours, theirs) >= FAIR_SHARE * max(ours, theirs) > 0
    return sums[:, :, :count]
