"""The quick statement on a move: whether each rate is higher or lower than the jet would have given, and for how long.

A direction is stated once the mean since the move has left the `band`. It then stands until the rate has surely gone
back, or no longer leans that way. It says nothing of whether the change lasts, so it does not wait for an upset to end.
"""

import math
from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.model.results import SoFar, Statement
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.band import (
    EVENTS,
    FACTORS,
    TRIALS,
    Sums,
    contrast,
    deviations,
    forecast_variances,
    motion_of,
)
from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.evidence import Evidence
from beamloop.verdicts.mixture import Floats
from beamloop.verdicts.ratios import ratios_between
from beamloop.verdicts.risk import SO_FAR_DEVIATIONS
from beamloop.verdicts.shams import GAP_S, SPANS_S, Record, Shams
from beamloop.verdicts.upset import UNSETTLED_S

STATED_BY_S = float(SPANS_S[-1])  # No direction is stated later in a stay.
FOLLOWED_S = 60.0  # What the jet does later than this is news of its own.
ANY_STEP = math.log(2)  # Any jet may make a step of this size, before the shams have shown whether it does.
# In a young shift, slow wander that starts afresh at a move looks like drift. So the move counts as longer: by this
# over the steady seconds so far.
FRESH_START_S2 = 20.0
# A shorter stay may have ended during the upset that its own move made. So may one that is shorter than this many
# times the age of the next, or than its verdict had to wait.
UPSET_S, UPSET_AGES = 7.0, 3.0
RETURN_DEVIATIONS = (
    3.4  # By which the newest frames must differ from those before, for a change to have gone back.
)
FADED_DEVIATIONS = 2.2  # That is enough once the statement could not stand anyway.
LEANING_DEVIATIONS = (
    1.0  # By which the later half of the stay must lean a statement's way, for that to stand.
)

_NEWEST_S = np.array(
    [0.3, 0.4, 0.5, 0.65, 0.85, 1.2, 1.8, 2.7, 4.0, 6.0, 10.0]
)  # Stretches that may have gone back.
_AWAY_S = np.array([0.15, 0.3, 0.6, 1.2, 2.4, 4.8])  # Stretches that they are compared with.
_SIGNS = {"higher": 1.0, "lower": -1.0}


class Before(NamedTuple):
    """A stay before the move, and the time from its end to the start of the new one."""

    evidence: Evidence
    gap_s: float


class Stay(NamedTuple):
    """The one after the move."""

    evidence: Evidence
    tallies: Table
    slice_s: float

    @property
    def age_s(self) -> float:
        return len(self.tallies) * self.slice_s


def state(
    stay: Stay, befores: Iterable[Before], shams: Record, last: SoFar, metrics: Collection[str]
) -> SoFar:
    """The statements on these `metrics`, given the `last` ones. `befores` go back in time, and are read only as needed."""
    befores = iter(befores)
    earlier = [next(befores)]
    statements = {metric: last[metric] if metric in metrics else Statement() for metric in FACTORS}
    is_early = stay.age_s <= STATED_BY_S and earlier[0].evidence.seconds >= UNSETTLED_S
    open_ = [it for it in metrics if statements[it].call == "undecided" and is_early]
    standing = [it for it in metrics if statements[it].call in _SIGNS and stay.age_s <= FOLLOWED_S]
    if not (stay.evidence.mean.estimates and (open_ or standing)):
        return SoFar(*statements.values())
    ratios = _ratios(stay, earlier[0])
    if open_ and (signs := _outside(stay, earlier[0], ratios, shams, open_, is_newest=True)):
        # The end of an earlier move's upset is not this move's doing. So the rate must also have left the levels that
        # it had before any such move.
        while (
            signs
            and _may_be_upset(earlier[-1], earlier[0].gap_s, stay.age_s)
            and (older := next(befores, None))
        ):
            earlier.append(older)
            signs = dict(signs.items() & _outside(stay, older, _ratios(stay, older), shams, signs).items())
        for metric, sign in signs.items():
            statements[metric] = Statement("higher" if sign > 0 else "lower", round(stay.evidence.seconds, 2))
    if standing := [it for it in standing if it in ratios]:
        statements |= _followed(stay, earlier[0], ratios, shams, {it: statements[it] for it in standing})
    return SoFar(*statements.values())


def compile_so_far(stay: Stay) -> None:
    """Run the kernels of this module and of `shams` on any stay that has frames."""
    before = Before(evidence := stay.evidence, GAP_S)
    shams = Record.of(
        [Shams.of(Sums.of(stay.tallies, evidence.lessons), 0, motion_of(evidence), stay.slice_s)]
    )
    _followed(stay, before, _ratios(stay, before), shams, {"hit_rate": Statement("higher")})


def _ratios(stay: Stay, before: Before) -> dict[str, Estimate]:
    return ratios_between(stay.evidence.mean, before.evidence.end, stay.evidence.lessons.profile)


def _may_be_upset(before: Before, move_s: float, age_s: float) -> bool:
    """Whether an upset from the move that began this stay could still end within `age_s` after the newest move."""
    earlier = before.evidence
    return earlier.seconds + before.gap_s - move_s < max(UPSET_S, UPSET_AGES * age_s, earlier.wait_s)


def _outside(
    stay: Stay,
    before: Before,
    ratios: dict[str, Estimate],
    shams: Record,
    metrics: Iterable[str],
    *,
    is_newest: bool = False,
) -> dict[str, float]:
    """The sign of each of these metrics that has left its band around the level at the end of the stay `before`."""
    since_s, seen_s = before.gap_s + stay.age_s, stay.evidence.seconds
    unseen_s = since_s - seen_s + FRESH_START_S2 / max(shams.seconds, 1.0)
    variances = forecast_variances(motion_of(before.evidence), seen_s, unseen_s)
    widening = shams.widening(since_s) if is_newest else 1.0
    is_known, signs = shams.vouch_for(since_s) or not is_newest, {}
    for metric in (it for it in metrics if it in ratios):
        ratio, bar = ratios[metric], SO_FAR_DEVIATIONS[metric]
        variance = variances[metric] + before.evidence.end.estimates[metric].errors.variance
        # Without shams, allow for a step. A jet so rough that it may stop for a moment gets no statement at all.
        is_sure = is_known or (abs(deviations(ratio, variance, ANY_STEP)) > bar and bar**2 * variance < 1)
        if is_sure and abs(deviations(ratio, variance)) > bar * widening:
            signs[metric] = math.copysign(1.0, ratio.log_value)
    return signs


def _followed(
    stay: Stay, before: Before, ratios: dict[str, Estimate], shams: Record, standing: dict[str, Statement]
) -> dict[str, Statement]:
    """What has become of these directions."""
    sums, motion, size = (
        Sums.of(stay.tallies, stay.evidence.lessons),
        motion_of(before.evidence),
        len(stay.tallies),
    )
    newest, away = (
        np.maximum(np.round(it / stay.slice_s), 1).astype(np.int64) for it in (_NEWEST_S, _AWAY_S)
    )
    variances = motion.variances(newest * stay.slice_s), motion.variances(away * stay.slice_s)
    half = np.array([max(size // 2, 1) * stay.slice_s])
    wander = motion.variances(half)[:, 0] - motion.walk * half / 3
    bar, found = RETURN_DEVIATIONS * shams.widening(GAP_S), {}
    for metric, statement in standing.items():
        sign, factors = _SIGNS[statement.call], np.array(FACTORS[metric])
        change = sign * ratios[metric].log_value
        sureness, place, later, counting = _return(
            *sums, factors, sign, change, newest, away, *variances, motion.walk * stay.slice_s
        )
        has_faded = stay.age_s > STATED_BY_S and (
            later < LEANING_DEVIATIONS * math.sqrt(counting + wander[factors].sum()) < math.inf
        )
        if sureness > (FADED_DEVIATIONS if has_faded else bar):
            found[metric] = Statement("gone_back", round(place * stay.slice_s, 2))
        elif has_faded:
            found[metric] = Statement()
        else:
            found[metric] = Statement(statement.call, round(stay.evidence.seconds, 2))
    return found


@kernel(inline="always")
def _log_share(counts: Floats, first: int, end: int) -> float:
    events, trials = counts[EVENTS, end] - counts[EVENTS, first], counts[TRIALS, end] - counts[TRIALS, first]
    return float(np.log((events + 0.5) / (trials + 0.5)))


@kernel(nogil=False)
def _return(
    counts: Floats,
    dispersions: Floats,
    factors: Floats,
    sign: float,
    change: float,
    newest: Floats,
    away: Floats,
    newest_variances: Floats,
    away_variances: Floats,
    walks: Floats,
) -> tuple[float, int, float, float]:
    """The surest return of a metric whose mean lies `change` from its old level: its deviations, and its slice.

    It has returned if the newest slices are over half way back from the first ones of the stay, or from those just
    before them. Also gives how far the later half of the stay lies from the old level, and the counting variance of that.
    """
    size, surest, place = counts.shape[2] - 1, 0.0, 0
    for recent, length in enumerate(newest):
        split, level = size - length, change
        if split < 1:
            break
        for factor in factors:
            level += sign * (_log_share(counts[factor], split, size) - _log_share(counts[factor], 0, size))
        for option, reach in enumerate(away):
            if option and reach > split:
                break
            for first in (0, max(split - reach, 0)):
                end, fall, variance = min(first + reach, split), 0.0, 0.0
                for factor in factors:
                    log_ratio, counting = contrast(
                        counts[factor], dispersions[factor], (first, end), (split, size)
                    )
                    fall -= sign * log_ratio
                    variance += counting + walks[factor] * (split - end)
                    variance += newest_variances[factor, recent] + away_variances[factor, option]
                if fall > level and fall / np.sqrt(variance) > surest:
                    surest, place = fall / np.sqrt(variance), split
    later, of_later = change, 0.0
    for factor in factors:
        log_ratio, counting = contrast(counts[factor], dispersions[factor], (0, size), (size // 2, size))
        later, of_later = later + sign * log_ratio, of_later + counting
    return surest, place, later, of_later
