"""Compares two epochs by what the moves between them did.

For neighbours that is the jump from the end of one to the start of the other, less sure the longer the move took. For
two that lie further apart there are two routes: straight across the gap, or along the jumps of the moves in between.
They differ by what happened within the stays in between. That may be the jet's doing, and then the second route is
right, or it may have ended with those settings, and then the first is. So a call must hold on both.
"""

import math
from collections.abc import Collection, Mapping
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.records import Table
from beamloop.model.results import Call, Interval, Verdict
from beamloop.verdicts.counts import empty_end
from beamloop.verdicts.counts.outcomes import RESOLUTION_WANDER
from beamloop.verdicts.counts.stoppage import is_the_moves_doing
from beamloop.verdicts.estimate import ANY_VARIANCE, Estimate, Standard
from beamloop.verdicts.evidence import QUICK_S, Evidence
from beamloop.verdicts.explanation import Question, Words, explain
from beamloop.verdicts.jet.levels import HORIZON_S, Levels
from beamloop.verdicts.jet.steps import PRIOR_WATCHED_S, SHORTEST_PART_S, STEP_VARIANCE
from beamloop.verdicts.jet.upset import BRIEF_S
from beamloop.verdicts.jet.wander import CRYSTALS, JET, LONGEST_WALK_S
from beamloop.verdicts.lessons import Lessons
from beamloop.verdicts.mixture import Errors
from beamloop.verdicts.ratios import (
    HIT_RATE_AFTER_A_SHORT_WAIT,
    STANDARDS,
    YIELD_AFTER_A_FACTOR,
    ratios_between,
)
from beamloop.verdicts.risk import (
    ALLOWED,
    GAP_RISK,
    QUICK_STRICTNESS,
    STEP_FEAR,
    UNSEEN_STEP_SHARE,
    UNSHOWN_STEPS,
    early_strictness,
)
from beamloop.verdicts.shams import widening
from beamloop.verdicts.shift.between import NOTHING_BETWEEN, Between
from beamloop.verdicts.shift.knob_memory import PRESUMED_UPSET

# Drift too slow for any epoch to show: its variance for each second, and the most that it adds up to.
UNSEEN_WALK, UNSEEN_VARIANCE = 0.005**2, 0.3**2
# A step that the jet makes again: the variance of its size, and the time without any that a shift starts with.
SAME_STEP_VARIANCE, SAME_STEP_PRIOR_S = 0.08**2, 15.0
LEAST_GAP_BOUND = math.log(2)  # The bound on what the jet did in a move. Any jet may make a twofold step.
WIDEST_SHOWN = (
    1000.0  # A ratio whose limits are further apart than this factor says nothing, and is left out.
)
# A jet with a larger deviation runs empty now and then, which looks like any fall on the log scale.
ROUGHEST_FOR_A_FALL = 0.5
HOPEFUL_SHARE = 0.05  # More data may show that the drift lies in this lowest share of what is believed now.
ROUTE_DEVIATIONS = 2.0  # By which a call must hold on the less exact of two routes that conflict.

_ANYTHING = Errors.normal(ANY_VARIANCE)


class Pair(NamedTuple):
    """Two steady epochs, and the time from the end of the earlier to the start of the later."""

    earlier: Evidence
    later: Evidence
    gap_s: float
    between: Between = NOTHING_BETWEEN
    move_s: float | None = None  # The part of the gap that has frames, if one move is all that lies in it.
    # The earlier stay ended within the wait of a move, whose effect may show only in the later one.
    in_doubt: bool = False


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


def judge(pair: Pair, terms: Terms, config: VerdictConfig) -> Verdict:
    """The verdict on the later epoch against the earlier, or the other way round."""
    if _stopped_the_jet(pair):
        return _on_a_stopped_jet(pair.later, terms)
    backwards, standing = terms.backwards, dict(zip(STANDARDS, terms.standing, strict=True))
    strictness = early_strictness(pair.later.seconds) * ALLOWED / (ALLOWED - pair.later.wait_risk)
    terms = terms._replace(strictness=terms.strictness * strictness)
    ends = _ends(pair, pair.later.start)
    if "resolution" in ends:
        ends["resolution"] = ends["resolution"].widened(math.log1p(terms.resolution_doubt))
    changes = {metric: _on_both_routes(pair, metric, ratio) for metric, ratio in ends.items()}
    if pair.in_doubt or not pair.later.has_settled:
        changes = {metric: _Change.of(change.ends, _ANYTHING) for metric, change in changes.items()}
    ratios = {metric: change.ratio for metric, change in changes.items()}
    new, old = (pair.earlier.end, pair.later.start) if backwards else (pair.later.start, pair.earlier.end)
    calls: dict[str, Call] = dict.fromkeys(STANDARDS, "undecided")
    limits: dict[str, Interval] = {}
    for metric, change in changes.items():
        if terms.hits_differ and metric in ("hit_rate", "index_rate"):
            continue
        standard, change = _to_test(metric, change, calls, pair.later.wait_s)
        margin = config.resolution_margin if metric == "resolution" else config.rate_margin
        calls[metric], found = _call(change, standard, margin, standing[metric], terms)
        nothing_now, nothing_before = (each.estimates[metric].none_seen for each in (new, old))
        limits[metric] = Interval(
            0.0 if nothing_now else math.inf if nothing_before else found.value,
            0.0 if nothing_now else found.low,
            math.inf if nothing_before else found.high,
        )
    drift = changes["hit_rate"].gap.variance if changes else 0.0
    least = float(least_drift(JET.walk_at(pair.later.lessons.jet.belief, HOPEFUL_SHARE), pair.gap_s))
    question = Question(
        calls,
        limits,
        ratios,
        pair.earlier,
        pair.later,
        pair.gap_s,
        drift,
        least,
        terms.is_open,
        pair.in_doubt,
    )
    empty = _on_an_empty_stay(pair, terms)
    words = Words(*empty, "see_detail") if empty else explain(question)
    chances: tuple[float | None, float | None] = None, None
    if calls["yield"] == "undecided" and "yield" in limits and _says_something(limits["yield"]):
        higher, lower = STANDARDS["yield"].chances(
            ratios["yield"].inverse() if backwards else ratios["yield"]
        )
        chances = round(higher, 2), round(lower, 2)
    return Verdict(
        terms.against,
        calls["hit_rate"],
        calls["index_rate"],
        calls["yield"],
        calls["resolution"],
        headline=words.headline,
        change={metric: each for metric, each in limits.items() if _says_something(each)},
        detail=words.detail,
        frames=new.frames,
        held_s=round(question.went_back_s or pair.later.seconds, 1),
        wait_s=round(pair.later.wait_s, 1),
        chance_better=chances[0],
        chance_worse=chances[1],
        settled_by=words.settled_by,
    )


def quick_signs(pair: Pair, metrics: Collection[str]) -> dict[str, float]:
    """The sign of each of these rates that would be called, if the move could make no upset."""
    ends, calls, signs = _ends(pair, pair.later.quick or pair.later.start), dict[str, Call](), {}
    # Its looks end so much sooner.
    strictness = QUICK_STRICTNESS * early_strictness(pair.later.seconds * HORIZON_S / QUICK_S)
    may_hide_a_step = (pair.move_s or 0.0) > UNSEEN_STEP_SHARE * pair.earlier.lessons.watched_s
    for metric in (metric for metric in STANDARDS if metric in ends and metric != "resolution"):
        ratio = ends[metric].without_fear().widened(LEAST_GAP_BOUND * may_hide_a_step)
        standard, change = _to_test(metric, _on_both_routes(pair, metric, ratio), calls)
        is_telling = change.ratio.log_value > 0 or change.ratio.errors.variance < ROUGHEST_FOR_A_FALL**2
        if is_telling and standard.stricter(strictness).differs_from_one(change.ratio):
            signs[metric] = math.copysign(1.0, change.ratio.log_value)
            calls[metric] = "better" if signs[metric] > 0 else "worse"
    return {metric: sign for metric, sign in signs.items() if metric in metrics}


def _ends(pair: Pair, start: Levels) -> dict[str, Estimate]:
    """This level of the later stay over that at the end of the earlier one, without the drift in between."""
    ratios = ratios_between(start, pair.earlier.end, pair.later.lessons.profile)
    factor = widening(pair.earlier.lessons, start.seconds)
    return {
        metric: ratio.blurred(1.0 if metric == "resolution" else factor) for metric, ratio in ratios.items()
    }


def _to_test(
    metric: str, change: "_Change", calls: Mapping[str, Call], wait_s: float = 0.0
) -> tuple[Standard, "_Change"]:
    """The standard for a metric and what it is applied to, given the calls on the metrics before it."""
    if metric == "hit_rate" and 0 < wait_s < PRESUMED_UPSET.wait_s:
        return HIT_RATE_AFTER_A_SHORT_WAIT, change
    factors = {calls.get("hit_rate"), calls.get("index_rate")} & {"better", "worse"}
    if metric != "yield" or not factors:
        return STANDARDS[metric], change
    # A call on the hit rate has ruled out the fears, unless the indexing rate speaks against it.
    return YIELD_AFTER_A_FACTOR, change.without_fear() if factors == {calls.get("hit_rate")} else change


def _last_hit_rate(stay: Evidence) -> float:
    """0 if it had no hit."""
    level = stay.end.estimates.get("hit_rate")
    return 0.0 if level is None or level.none_seen else math.exp(level.log_value)


def _on_an_empty_stay(pair: Pair, terms: Terms) -> tuple[str, str] | None:
    """The headline and the detail, if the later stay lost its jet or its beam before it could be judged."""
    if terms.backwards or pair.later.seconds >= max(pair.later.wait_s, BRIEF_S):
        return None
    return empty_end.describe(
        pair.later.empty_end, _last_hit_rate(pair.earlier), follows_a_move=pair.move_s is not None
    )


def _stopped_the_jet(pair: Pair) -> bool:
    earlier, later, hit_rate = pair.earlier, pair.later, _last_hit_rate(pair.earlier)
    if pair.move_s is None or pair.in_doubt or not hit_rate:
        return False
    old = earlier.stoppage._replace(unseen_s=earlier.stoppage.unseen_s + pair.gap_s - pair.move_s)
    wait_s, watched_s = max(later.wait_s, BRIEF_S), earlier.lessons.watched_s
    return is_the_moves_doing(
        later.stoppage, old, pair.move_s, wait_s, watched_s=watched_s, hit_rate=hit_rate
    )


def _on_a_stopped_jet(later: Evidence, terms: Terms) -> Verdict:
    call: Call = "better" if terms.backwards else "worse"
    return Verdict(
        terms.against,
        hit_rate="undecided" if terms.hits_differ else call,
        yield_=call,
        headline="Better: the jet runs" if terms.backwards else "Worse: no jet",
        detail="The jet has been gone since the move to the later setting. It misses the beam, or has stopped.",
        held_s=round(later.stoppage.lasted_s, 1),
        wait_s=round(later.wait_s, 1),
    )


class _Change(NamedTuple):
    """One metric's later level over its earlier one."""

    ends: Estimate  # With the errors of the two levels alone.
    gap: Errors  # How far it may have gone by itself in between.
    ratio: Estimate  # With both.

    @classmethod
    def of(cls, ends: Estimate, gap: Errors) -> "_Change":
        return cls(ends, gap, replace(ends, errors=ends.errors.plus(gap)))

    def without_fear(self) -> "_Change":
        return _Change(self.ends.without_fear(), self.gap, self.ratio.without_fear())


def _on_both_routes(pair: Pair, metric: str, ends: Estimate) -> _Change:
    """The ratio across the gap, with the errors of the more exact route and limits that take in both."""
    gap, between = _gap_errors(pair, along=False)[metric], pair.between
    if between.stays:
        within, variance, unclear = between.of(metric)
        along = _gap_errors(pair, along=True)[metric].plus(Errors.normal(variance))
        deviations = [math.sqrt(ends.variance + each.variance) for each in (gap, along)]
        # How far the route along the moves ends below the straight one, with and without its unclear jumps.
        least, most = sorted((within, within + unclear))
        # The more the routes conflict, the more of the less exact one's own error counts too.
        straight, by_moves = (
            min(ROUTE_DEVIATIONS * (it - min(deviations)), abs(within)) for it in deviations
        )
        ends = ends.reaching(max(straight, by_moves + most), max(straight, by_moves - least))
        gap = min(gap, along, key=lambda errors: errors.variance)
    return _Change.of(ends, gap)


def _call(
    change: _Change, standard: Standard, margin: float, standing: Call, terms: Terms
) -> tuple[Call, Interval]:
    """The usual test never rules out a rare, large step during a long move, so a bound on the gap is tried too."""

    def test(ratio: Estimate) -> tuple[Call, Interval]:
        asked = ratio.inverse() if terms.backwards else ratio
        return standard.stricter(terms.strictness).call(asked, margin, standing)

    usual = test(change.ratio)
    if usual[0] != "undecided" or abs(change.ends.log_value) <= LEAST_GAP_BOUND:
        return usual
    bounded = test(change.ends.widened(max(change.gap.bound(GAP_RISK / terms.strictness), LEAST_GAP_BOUND)))
    return usual if bounded[0] == "undecided" else bounded


def _says_something(ratio: Interval) -> bool:
    return ratio.high < WIDEST_SHOWN * (ratio.low or 1 / math.sqrt(WIDEST_SHOWN))


def least_drift(walk: Table | float, gap_s: Table | float) -> Table:
    """No ratio across this gap has a smaller median variance, even when rounded to a rung."""
    unseen = np.minimum(UNSEEN_WALK * gap_s, UNSEEN_VARIANCE)
    return np.asarray((walk * np.minimum(gap_s, LONGEST_WALK_S) + unseen) / 1.2)


def _unseen_drift(gap_s: float) -> float:
    return min(UNSEEN_WALK * gap_s, UNSEEN_VARIANCE)


@lru_cache(maxsize=4)
def _gap_errors(pair: Pair, *, along: bool) -> Mapping[str, Errors]:
    """How far each metric may have gone by itself in the whole gap, or, `along` the moves, during those alone."""
    before, after = pair.earlier.lessons, pair.later.lessons
    # Steps in the steady epochs between were seen. One during a move cannot be told from its effect.
    unwatched_s = max(pair.gap_s - pair.between.seconds, 0.0)
    gap_s = unwatched_s if along else pair.gap_s
    walk_s, unseen = min(gap_s, LONGEST_WALK_S), _unseen_drift(gap_s)
    chance = after.chance_of_step(unwatched_s)
    seen = after.steps + after.upset_steps - before.steps - before.upset_steps
    if not along and seen > len(pair.later.steps) and pair.between.seconds > 1:
        chance = 1.0
    # No step is found that lies right beside a move.
    blind_s = unwatched_s + 2 * SHORTEST_PART_S * (pair.between.stays + 1)
    # Such a step is one chance of a false call, and not one for each look. So the early odds cover a part of its fear.
    fear = max(STEP_FEAR / early_strictness(pair.later.seconds), 1.0)
    step = _step_errors(chance, blind_s, after, fear)
    if unwatched_s > BRIEF_S:  # A jet that has not stepped yet may still do so in a long move.
        unshown = (unwatched_s - BRIEF_S) * UNSHOWN_STEPS / (after.watched_s + PRIOR_WATCHED_S)
        step = step.fearing(fear * min(unshown, 1 - chance), STEP_VARIANCE)
    hits = Errors.around_zero(after.jet.belief, JET.walk * walk_s + unseen).plus(step)
    indexing = Errors.around_zero(after.index_rate, CRYSTALS.walk * walk_s)
    resolution = Errors.around_zero(after.resolution, CRYSTALS.walk * walk_s * RESOLUTION_WANDER**2)
    return {"hit_rate": hits, "index_rate": indexing, "yield": hits.plus(indexing), "resolution": resolution}


def _step_errors(chance: float, blind_s: float, lessons: Lessons, fear: float) -> Errors:
    """`chance` is that of a step of any size. A jet that flips between two levels also makes the same ones again."""
    sizes = np.array([size for size in lessons.step_sizes if size])
    alike = abs(abs(sizes) - abs(sizes)[:, None]) < 3 * math.sqrt(2 * SAME_STEP_VARIANCE)
    sizes = sizes[alike.sum(axis=1) > 1]  # One step is no habit.
    count = lessons.steps * len(sizes) / max(len(lessons.step_sizes), 1)
    again = -math.expm1(-blind_s * count / (lessons.steps_watched_s + SAME_STEP_PRIOR_S))
    weights = np.r_[(1 - again) * np.array([1 - chance, chance]), np.full(len(sizes), again) / len(sizes)]
    variances = np.r_[0.0, STEP_VARIANCE, np.full(len(sizes), SAME_STEP_VARIANCE)]
    return Errors.of(weights, np.r_[weights[0], fear * weights[1:]], np.r_[0.0, 0.0, sizes], variances)
