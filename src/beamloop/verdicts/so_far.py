"""The quick statement on a move: whether each rate is higher or lower than the jet would have given, and for how long.

A direction is stated once the verdict's model would call it, if the move could make no upset. It then stands until the
rate has surely gone back, or no longer leans that way. It says nothing of whether the change lasts.
"""

import math
from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.model.results import SoFar, Statement
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.comparison import Pair, quick_signs
from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.evidence import QUICK_S, Evidence
from beamloop.verdicts.jet.upset import BRIEF_S, UpsetBound
from beamloop.verdicts.mixture import Floats
from beamloop.verdicts.ratios import ratios_between
from beamloop.verdicts.shams import GAP_S, widening
from beamloop.verdicts.shift.knob_memory import PRESUMED_UPSET
from beamloop.verdicts.stretch_means import FACTORS, SEEN, Sums, contrast, in_slices, motion_of

FOLLOWED_S = 60.0  # What the jet does later than this is news of its own.
# A shorter stay may have ended during the upset that its own move made. So may one that is shorter than this many
# times the age of the next, or than its verdict had to wait.
UPSET_S, UPSET_AGES = 7.0, 3.0
DECLARED_UPSET_S = PRESUMED_UPSET.wait_s  # In place of `UPSET_S`. A declaration may be somewhat short.
YOUNG_S, YOUNG_UPSET_AGES = 60.0, 5.0  # In a younger shift no knob has shown how long its upsets are.
# For a change to have gone back, the newest frames must differ from those before by this much and these deviations.
LEAST_RETURN, RETURN_DEVIATIONS = 0.1, 3.0
FADED_DEVIATIONS = 1.5  # That is enough once the statement could not stand anyway.
LEANING_DEVIATIONS = (
    1.0  # By which the later half of the stay must lean a statement's way, for that to stand.
)

# The newest stretches that may have gone back, and the stretches that they are compared with.
_NEWEST_S, _AWAY_S = (
    np.array([0.4, 0.55, 0.7, 0.85, 1.2, 1.8, 2.7, 4.0, 6.0, 10.0]),
    0.3 * 2.0 ** np.arange(5),
)
_SIGNS = {"higher": 1.0, "lower": -1.0}


class Before(NamedTuple):
    """A stay before the move, and the time from its end to the start of the new one."""

    evidence: Evidence
    gap_s: float
    is_declared: bool = False  # The knobs whose move began it all declare how long they may upset the jet.


class Stay(NamedTuple):
    """The one after the move."""

    evidence: Evidence
    tallies: Table
    slice_s: float

    @property
    def age_s(self) -> float:
        return len(self.tallies) * self.slice_s


def state(stay: Stay, befores: Iterable[Before], last: SoFar, metrics: Collection[str]) -> SoFar:
    """The statements on these `metrics`, given the `last` ones. `befores` go back in time, and are read as needed."""
    befores = iter(befores)
    earlier = [next(befores)]
    statements = {metric: last[metric] if metric in metrics else Statement() for metric in FACTORS}
    is_early = stay.age_s <= QUICK_S and earlier[0].evidence.seconds >= BRIEF_S
    open_ = [it for it in metrics if statements[it].call == "undecided" and is_early]
    standing = [it for it in metrics if statements[it].call in _SIGNS and stay.age_s <= FOLLOWED_S]
    if open_ and (signs := _signs(stay, earlier[0], open_, is_newest=True)):
        # The end of an earlier move's upset is not this move's doing. So the rate must also have left the levels that
        # it had before any such move.
        is_young = earlier[0].evidence.lessons.watched_s < YOUNG_S
        reach_s = stay.age_s * (YOUNG_UPSET_AGES if is_young else UPSET_AGES)
        # A yield whose outcomes come late is spared that, if its hit rate passed it while the stay was younger.
        led = {"yield": signs.pop("yield")} if signs.get("yield", 0) == _SIGNS.get(last.hit_rate.call) else {}
        while (
            signs and _may_be_upset(earlier[-1], earlier[0].gap_s, reach_s) and (older := next(befores, None))
        ):
            signs = dict(signs.items() & _signs(stay, older, signs).items())
            signs = dict(signs.items() - _hidden_signs(earlier[-1], older, signs).items())
            earlier.append(older)
        for metric, sign in (signs | led).items():
            statements[metric] = Statement("higher" if sign > 0 else "lower", round(stay.evidence.seconds, 2))
    if standing:
        ratios = _ratios(stay, earlier[0])
        statements |= _followed(
            stay, earlier[0], ratios, {it: statements[it] for it in standing if it in ratios}
        )
    return SoFar(*statements.values())


def may_change(stay: Stay, last: SoFar) -> bool:
    """Whether `state` has anything to work out."""
    return stay.age_s <= (FOLLOWED_S if any(last[it].call in _SIGNS for it in FACTORS) else QUICK_S)


def compile_so_far(stay: Stay) -> None:
    """Run the kernels of this module on any stay that has frames."""
    before = Before(evidence := stay.evidence, GAP_S)
    _followed(stay, before, _ratios(stay, before), {"hit_rate": Statement("higher")})
    _turning_point(*Sums.of(stay.tallies, evidence.lessons), np.array([0]), 1.0, 1.0)


def _ratios(stay: Stay, before: Before) -> dict[str, Estimate]:
    return ratios_between(stay.evidence.mean, before.evidence.end, stay.evidence.lessons.profile)


def _signs(
    stay: Stay, before: Before, metrics: Collection[str], *, is_newest: bool = False
) -> dict[str, float]:
    pair = Pair(before.evidence, stay.evidence, before.gap_s, move_s=before.gap_s if is_newest else None)
    return quick_signs(pair, metrics)


def _hidden_signs(before: Before, older: Before, metrics: Collection[str]) -> dict[str, float]:
    """A stay that went one way and ended within its wait may have been upset, and hide a change the other way."""
    if not metrics or before.evidence.has_settled:
        return {}
    gap_s = max(older.gap_s - before.gap_s - before.evidence.seconds, 0.0)
    shown = quick_signs(Pair(older.evidence, before.evidence, gap_s), metrics)
    return {metric: -sign for metric, sign in shown.items()}


def _may_be_upset(before: Before, move_s: float, reach_s: float) -> bool:
    """Whether an upset from the move that began this stay may outlast the newest move. Any may last `reach_s`."""
    earlier, least_s = before.evidence, DECLARED_UPSET_S if before.is_declared else UPSET_S
    wait_s = UpsetBound(earlier.wait_s, is_known=False).wait_s if before.is_declared else earlier.wait_s
    return earlier.seconds + before.gap_s - move_s < max(least_s, reach_s, wait_s)


def _followed(
    stay: Stay, before: Before, ratios: dict[str, Estimate], standing: dict[str, Statement]
) -> dict[str, Statement]:
    """What has become of these directions."""
    sums, motion = Sums.of(stay.tallies, stay.evidence.lessons), motion_of(before.evidence.lessons)
    newest, away = in_slices(_NEWEST_S, stay.slice_s), in_slices(_AWAY_S, stay.slice_s)
    of_newest, of_away = motion.variances(newest * stay.slice_s), motion.variances(away * stay.slice_s)
    of_pairs = of_newest[:, :, None] + of_away[:, None]
    of_half = motion._replace(walk=0 * motion.walk).variances(np.array([stay.age_s / 2]))
    bar, found = RETURN_DEVIATIONS * widening(before.evidence.lessons, GAP_S), {}
    for metric, statement in standing.items():
        sign, factors, change = _SIGNS[statement.call], np.array(FACTORS[metric]), ratios[metric].log_value
        jet = of_pairs[factors].sum(axis=0), motion.walk[factors].sum() * stay.slice_s
        sureness, later, counting = _return(*sums, factors, change, sign, newest, away, *jet)
        leaning = LEANING_DEVIATIONS * math.sqrt(counting + of_half[factors].sum())
        has_faded = stay.age_s > QUICK_S and later < leaning < math.inf
        if sureness > (FADED_DEVIATIONS if has_faded else bar):
            found[metric] = Statement(
                "gone_back", round(_turning_point(*sums, factors, change, sign) * stay.slice_s, 2)
            )
        else:
            found[metric] = (
                Statement() if has_faded else Statement(statement.call, round(stay.evidence.seconds, 2))
            )
    return found


@kernel(nogil=False)
def _contrast_of(
    counts: Floats, dispersions: Floats, factors: Floats, old: tuple[int, int], new: tuple[int, int]
) -> tuple[float, float]:
    """`contrast`, for a metric."""
    log_ratio = variance = 0.0
    for factor in factors:
        own, counting = contrast(counts[factor], dispersions[factor], old, new)
        log_ratio, variance = log_ratio + own, variance + counting
    return log_ratio, variance


@kernel(nogil=False)
def _return(
    counts: Floats,
    dispersions: Floats,
    factors: Floats,
    change: float,
    sign: float,
    newest: Table,
    away: Table,
    variances: Floats,
    walk: float,
) -> tuple[float, float, float]:
    """The deviations of the surest return of a metric whose mean lies `change` from its old level.

    The `newest` slices must be over half way back from all those before them. How sure that is, is measured against the
    first slices of the stay and against those just before, for each length `away`. `variances` are the jet's, for each
    pair of lengths. Also gives how far the later half of the stay lies from the old level, and its counting variance.
    """
    size, surest = counts.shape[2] - 1, 0.0
    for recent, length in enumerate(newest[newest < size]):
        split = size - length
        now = sign * (change + _contrast_of(counts, dispersions, factors, (0, size), (split, size))[0])
        then = sign * (change + _contrast_of(counts, dispersions, factors, (0, size), (0, split))[0])
        if 2 * now < then:
            for option, reach in enumerate(away):
                for first in (0, max(split - reach, 0)):
                    end = min(first + reach, split)
                    rise, counting = _contrast_of(counts, dispersions, factors, (first, end), (split, size))
                    variance = counting + variances[recent, option] + walk * (split - end)
                    surest = max(surest, (-sign * rise - LEAST_RETURN) / np.sqrt(variance))
                if 2 * reach > split:
                    break
    rise, counting = _contrast_of(counts, dispersions, factors, (0, size), (size // 2, size))
    return surest, sign * (change + rise), counting


@kernel(nogil=False)
def _turning_point(counts: Floats, dispersions: Floats, factors: Floats, change: float, sign: float) -> int:
    """How many of the first slices were away from the old level, if all the others are back at it."""
    size, surest, place = counts.shape[2] - 1, 0.0, 1
    for split in range(1, size):
        then = sign * (change + _contrast_of(counts, dispersions, factors, (0, size), (0, split))[0])
        if then * np.sqrt(counts[0, SEEN, split]) > surest:
            surest, place = then * np.sqrt(counts[0, SEEN, split]), split
    return place
