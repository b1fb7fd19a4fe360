"""Compares two epochs by what the moves between them did.

For neighbours that is the jump from the end of one to the start of the other, less sure the longer the move took. For
two that lie further apart there are two routes: straight across the gap, with all the drift that it may hold, or along
the jumps of the moves in between. The route with the smaller error is taken, whatever it says.

What happened within the stays in between may be the doing of their settings, and have ended with them. So the limits of
the second route take that in, less a trend that both of the compared epochs show too. No trend explains a stay in
which the jet stepped.
"""

import math
from collections.abc import Mapping, Sequence
from functools import lru_cache, reduce
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.results import Call, Interval, Verdict
from beamloop.verdicts.estimate import ANY_VARIANCE, Estimate
from beamloop.verdicts.evidence import Evidence, Lessons
from beamloop.verdicts.explanation import Question, explain
from beamloop.verdicts.mixture import Errors
from beamloop.verdicts.outcomes import RESOLUTION_WANDER
from beamloop.verdicts.ratios import STANDARDS, YIELD_AFTER_A_FACTOR, ratios_between
from beamloop.verdicts.steps import SHORTEST_PART_S, STEP_VARIANCE
from beamloop.verdicts.wander import CRYSTALS, JET, LONGEST_WALK_S

MOST_JUMPS = 12  # A longer route through the moves in between is not tried.
# Drift too slow for any epoch to show: its variance for each second, and the most that it adds up to.
UNSEEN_WALK, UNSEEN_VARIANCE = 0.005**2, 0.3**2
# Before a shift has shown how often its jet steps, it counts as having had this many steps in this time.
PRIOR_STEPS, PRIOR_WATCHED_S = 0.1, 120.0
# A step that the jet makes again: the variance of its size, and the time without any that a shift starts with.
SAME_STEP_VARIANCE, SAME_STEP_PRIOR_S = 0.08**2, 15.0
WIDEST_SHOWN = (
    1000.0  # A ratio whose limits are further apart than this factor says nothing, and is left out.
)

_ANYTHING = Errors.normal(ANY_VARIANCE)


class Pair(NamedTuple):
    """Two steady epochs, and the time from the end of the earlier to the start of the later."""

    earlier: Evidence
    later: Evidence
    gap_s: float


class Terms(NamedTuple):
    """What is asked of a comparison."""

    against: int
    # The last calls on the same question, by metric. They are kept while the evidence still leans their way.
    standing: tuple[Call, ...] = ("undecided", "undecided", "undecided", "undecided")
    resolution_doubt: float = (
        0.0  # The relative change of resolution that an error of the geometry could explain.
    )
    backwards: bool = False  # The earlier epoch is judged against the later.
    is_open: bool = False  # The later epoch is still taking frames.
    hits_differ: bool = False  # The two do not count the same frames as hits. Yield does not depend on that.
    strictness: float = 1.0  # A factor on the odds, for one test of several.


def judge(pair: Pair, moves: Sequence[Pair], terms: Terms, config: VerdictConfig) -> Verdict:
    """`moves` lead from one epoch to the other, and are empty if the two are neighbours or lie too far apart."""
    backwards, standing = terms.backwards, dict(zip(STANDARDS, terms.standing, strict=True))
    ratios = dict(jump(pair))
    jumps = [jump(move) for move in moves]
    smooth_s = pair.gap_s - sum(move.later.mean.seconds for move in moves[:-1] if move.later.steps)
    for metric, across in ratios.items():
        if jumps and all(metric in each for each in jumps):
            along = reduce(Estimate.times, (each[metric] for each in jumps))
            between = across.log_value - along.log_value
            trends = [_trend(each, metric) * smooth_s for each in (pair.earlier, pair.later)]
            own = max(between - max(min(trends), 0.0), 0.0) + min(between - min(max(trends), 0.0), 0.0)
            along = replace(along, log_value=along.log_value + own).reaching(max(own, 0.0), max(-own, 0.0))
            ratios[metric] = min(across, along, key=_error)
    if "resolution" in ratios:
        ratios["resolution"] = ratios["resolution"].widened(math.log1p(terms.resolution_doubt))
    new, old = (pair.earlier.end, pair.later.start) if backwards else (pair.later.start, pair.earlier.end)
    calls: dict[str, Call] = dict.fromkeys(STANDARDS, "undecided")
    limits: dict[str, Interval] = {}
    for metric, ratio in ratios.items():
        if terms.hits_differ and metric in ("hit_rate", "index_rate"):
            continue
        standard = STANDARDS[metric]
        if metric == "yield" and {calls["hit_rate"], calls["index_rate"]} & {"better", "worse"}:
            standard = YIELD_AFTER_A_FACTOR
        margin = config.resolution_margin if metric == "resolution" else config.rate_margin
        calls[metric], found = standard.stricter(terms.strictness).call(
            ratio.inverse() if backwards else ratio, margin, standing[metric]
        )
        nothing_now, nothing_before = (each.estimates[metric].none_seen for each in (new, old))
        limits[metric] = Interval(
            0.0 if nothing_now else math.inf if nothing_before else found.value,
            0.0 if nothing_now else found.low,
            math.inf if nothing_before else found.high,
        )
    drift = _gap_errors(pair)["hit_rate"].variance
    question = Question(
        calls, limits, ratios, pair.earlier.end, pair.later.start, pair.gap_s, drift, terms.is_open
    )
    headline, detail = explain(question)
    return Verdict(
        terms.against,
        calls["hit_rate"],
        calls["index_rate"],
        calls["yield"],
        calls["resolution"],
        headline=headline,
        change={metric: each for metric, each in limits.items() if _says_something(each)},
        detail=detail,
        frames=new.frames,
    )


def _trend(evidence: Evidence, metric: str) -> float:
    """How far the metric went in each second of a stay, on the log scale."""
    start, end = (each.estimates.get(metric) for each in (evidence.start, evidence.end))
    return (end.log_value - start.log_value) / evidence.mean.seconds if start and end else 0.0


def _says_something(ratio: Interval) -> bool:
    return ratio.high < WIDEST_SHOWN * (ratio.low or 1 / math.sqrt(WIDEST_SHOWN))


def _error(ratio: Estimate) -> float:
    bounds = sum(side.unknown + side.scattered for side in (ratio.below, ratio.above)) / 2
    return bounds + 3 * math.sqrt(ratio.variance)


@lru_cache(maxsize=128)
def jump(pair: Pair) -> Mapping[str, Estimate]:
    """For each metric, the later epoch's level at its start over the earlier one's at its end."""
    ratios, gap = (
        ratios_between(pair.later.start, pair.earlier.end, pair.later.lessons.profile),
        _gap_errors(pair),
    )
    if not pair.later.has_settled:
        gap = dict.fromkeys(gap, _ANYTHING)
    return {metric: replace(ratio, errors=ratio.errors.plus(gap[metric])) for metric, ratio in ratios.items()}


def least_drift(walk: float, gap_s: float) -> float:
    """No ratio across this gap has a smaller median variance, even when rounded to a rung."""
    return (walk * min(gap_s, LONGEST_WALK_S) + _unseen_drift(gap_s)) / 1.2


def _unseen_drift(gap_s: float) -> float:
    return min(UNSEEN_WALK * gap_s, UNSEEN_VARIANCE)


@lru_cache(maxsize=4)
def _gap_errors(pair: Pair) -> dict[str, Errors]:
    """How far each metric may have gone by itself between the two epochs."""
    before, after = pair.earlier.lessons, pair.later.lessons
    walk_s, unseen = min(pair.gap_s, LONGEST_WALK_S), _unseen_drift(pair.gap_s)
    # Steps in the steady epochs between were seen. One during a move cannot be told from its effect.
    unwatched_s = max(pair.gap_s - max(after.watched_s - pair.later.mean.seconds - before.watched_s, 0), 0)
    chance = -math.expm1(-unwatched_s * (after.steps + PRIOR_STEPS) / (after.watched_s + PRIOR_WATCHED_S))
    if after.steps - len(pair.later.steps) > before.steps and pair.gap_s > unwatched_s + 1:
        chance = 1.0
    step = _step_errors(chance, unwatched_s, after)
    hits = Errors.around_zero(after.jet.belief, JET.walk * walk_s + unseen).plus(step)
    indexing = Errors.around_zero(after.index_rate, CRYSTALS.walk * walk_s)
    resolution = Errors.around_zero(after.resolution, CRYSTALS.walk * walk_s * RESOLUTION_WANDER**2)
    return {"hit_rate": hits, "index_rate": indexing, "yield": hits.plus(indexing), "resolution": resolution}


def _step_errors(chance: float, unwatched_s: float, lessons: Lessons) -> Errors:
    """`chance` is that of a step of any size. A jet that flips between two levels also makes the same ones again."""
    sizes = np.array([size for size in lessons.step_sizes if size])
    alike = abs(abs(sizes) - abs(sizes)[:, None]) < 3 * math.sqrt(2 * SAME_STEP_VARIANCE)
    sizes = sizes[alike.sum(axis=1) > 1]  # One step is no habit.
    blind_s = unwatched_s + 2 * SHORTEST_PART_S  # No step is found that lies right beside a move.
    count = lessons.steps * len(sizes) / max(len(lessons.step_sizes), 1)
    again = -math.expm1(-blind_s * count / (lessons.watched_s + SAME_STEP_PRIOR_S))
    weights = np.r_[(1 - again) * np.array([1 - chance, chance]), np.full(len(sizes), again) / len(sizes)]
    variances = np.r_[0.0, STEP_VARIANCE, np.full(len(sizes), SAME_STEP_VARIANCE)]
    return Errors.of(weights, weights, np.r_[0.0, 0.0, sizes], variances)
