"""Whether the jump that a move made has gone back, and when. It needs no model of an upset.

The whole stay is watched. `knob_memory` decides from the answers how long the verdicts on later moves must wait.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from beamloop.verdicts.counts.outcomes import RESOLUTION_WANDER
from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.jet.levels import HORIZON_S, Levels, Noise, Stretch
from beamloop.verdicts.jet.wander import CRYSTALS, JET, Series, mean_of
from beamloop.verdicts.mixture import Floats
from beamloop.verdicts.ratios import STANDARDS
from beamloop.verdicts.shift.knob_memory import PROMPT_S

WATCHED_SLICES = 6000  # A long epoch keeps all of its first so many slices, which last five minutes.
SETTLED_S = 2.5  # Without a step, a metric must be back for this long.
# On the log scale. The crystals are steadier than the jet, so smaller jumps of theirs are called, and must be watched.
LEAST_JUMPS = {"hit_rate": 0.3, "index_rate": 0.075, "resolution": 0.03}
JUMP_DEVIATIONS, TURN_DEVIATIONS = 3.0, 5.0  # In errors of counting.
GONE_BACK = 2 / 3  # Of a jump.
RARE_CHANCE = 0.03  # Of a change that is not put down to the jet.
UNDOING_STEP_S = 240.0  # Real jets step once in about 120 s, and half of their steps go against a jump.
FOLLOWED_S = 60.0  # A jump that is older at a move is taken to have been a change.


class Jump(NamedTuple):
    """A change of one metric at a move, which is large enough to be called, or nearly so."""

    metric: str
    held_s: float = 0.0  # When it had gone back. 0 if it has not.
    sudden: bool = False  # It went back in a step.
    rose: bool = False  # The direction of a jump that has gone back.
    chance: float = 0.0  # That the jet alone undoes such a jump as soon.


class Unreturned(NamedTuple):
    """A jump of the hit rate that outlasted its stay. The knob's next moves may keep an upset going."""

    log_before: float
    age_s: float


def find_jumps(
    stay: Stretch,
    steps: Sequence[int],
    before: Mapping[str, float],
    beliefs: Mapping[str, Floats],
    start: Levels,
    learn: Callable[[Stretch], Noise],
) -> tuple[Jump, ...]:
    """The jumps from the log values `before` the move to the `start` of its stay, and what became of each.

    `beliefs` are about wander and drift before the move, so that this stay's upset cannot pass for either.
    `steps` are the first slices after the stay's steps, and `learn` fits the noise of a part of it.
    """
    stay, settled = stay.between(0, WATCHED_SLICES), math.ceil(SETTLED_S / stay.slice_s)
    jumps = []
    for metric, series in stay.series().items():
        if metric not in before or not (level := start.estimates.get(metric)):
            continue
        cuts, horizon = [*steps], min([math.ceil(HORIZON_S / stay.slice_s), *steps])
        if metric != "hit_rate" and (turn := _turn_of(series, math.ceil(HORIZON_S / stay.slice_s))):
            # Where no step cuts the stay, its start is blurred with what came after the turn.
            part, cuts, horizon = stay.between(0, turn), [*steps, turn], turn
            level = part.at_start(learn(part)).estimates.get(metric, level)
        size = level.log_value - before[metric]
        if metric == "hit_rate" and (
            early := _early_jump(series, min([settled, *steps]), before[metric], beliefs[metric])
        ):
            size = early
        elif not _is_a_jump(metric, replace(level, log_value=size)):
            continue
        if metric == "resolution":  # Its series has an origin of its own.
            border = mean_of(series, 0, horizon)[0] - GONE_BACK * size / RESOLUTION_WANDER
        else:
            border = math.exp(before[metric] + (1 - GONE_BACK) * size)
        back = _first_return(series, border, size, steps, settled)
        sudden = any(abs(cut - back) <= settled / 2 for cut in cuts)
        if not back:
            jumps.append(Jump(metric))
            continue
        chance = _chance_of_return(metric, beliefs[metric], size, back * stay.slice_s, sudden=sudden)
        # An upset may end in stages, and holds until the last.
        back = max([back, *(step for step in steps if step <= max(1.5 * back, PROMPT_S / stay.slice_s))])
        jumps.append(Jump(metric, round(float(back * stay.slice_s), 2), sudden, bool(size > 0), chance))
    return tuple(jumps)


def followed_up(
    before: Mapping[str, float],
    earlier: Unreturned | None,
    seconds: float,
    jumps_from: Callable[[Mapping[str, float]], tuple[Jump, ...]],
) -> tuple[tuple[Jump, ...], Unreturned | None]:
    """The jumps of a stay of so many `seconds`, with the `earlier` one if that has gone back. Then what is left."""
    jumps = jumps_from(before)
    if own := next((it for it in jumps if it.metric == "hit_rate"), None):
        return jumps, None if own.held_s else Unreturned(before["hit_rate"], seconds)
    if earlier is None or earlier.age_s > FOLLOWED_S:
        return jumps, None
    for it in jumps_from({"hit_rate": earlier.log_before}):
        if it.sudden:
            return (*jumps, it._replace(chance=min((earlier.age_s + it.held_s) / UNDOING_STEP_S, 1.0))), None
    return jumps, earlier._replace(age_s=earlier.age_s + seconds)


def _early_jump(hit_rate: Series, end: int, before: float, belief: Floats) -> float:
    """The jump to the plain mean of the first `end` slices, or 0 if counting or the jet explains it.

    Early calls rest on those slices. Once a smooth upset has worn off, the filters take it for wander, and their level
    at the move no longer shows what was called.
    """
    mean, variance = mean_of(hit_rate, 0, end)
    size = math.log(mean) - before if mean else 0.0
    if abs(size) <= LEAST_JUMPS["hit_rate"] or abs(size) * mean <= JUMP_DEVIATIONS * math.sqrt(variance):
        return 0.0
    return size if JET.chance_of_change(belief, size, 0.0, SETTLED_S) < RARE_CHANCE else 0.0


def _chance_of_return(metric: str, belief: Floats, size: float, held_s: float, *, sudden: bool) -> float:
    """The chance that the jet or the crystals undo a jump of this size by themselves, within `held_s` or `PROMPT_S`."""
    if sudden:
        return held_s / UNDOING_STEP_S if held_s > PROMPT_S else 0.0
    model, scale = (
        JET if metric == "hit_rate" else CRYSTALS,
        RESOLUTION_WANDER if metric == "resolution" else 1,
    )
    return round(
        model.chance_of_change(belief, GONE_BACK * size / scale, max(held_s, PROMPT_S), SETTLED_S), 4
    )


def _is_a_jump(metric: str, change: Estimate) -> bool:
    variance = (change.below if change.log_value > 0 else change.above).variance
    if metric != "hit_rate":  # Wander alone makes jumps this small, at both sides of the move.
        variance += 2 * change.errors.variance
    is_large = abs(change.log_value) > max(LEAST_JUMPS[metric], JUMP_DEVIATIONS * math.sqrt(variance))
    return is_large or STANDARDS[metric].differs_from_one(change)


def _first_return(series: Series, border: float, jump: float, steps: Sequence[int], settled: int) -> int:
    """The first slice from which the series stays on the old side of `border` for a while, or 0.

    Ever longer beginnings of the stay are looked at, so that what the jet does much later cannot hide a return.
    """
    values, noise = series
    beyond = np.cumsum(math.copysign(1, jump) * (values - border) / noise)
    end = settled
    while end < 2 * len(values):
        seen, end = min(end, len(values)), 2 * end
        back = int(beyond[:seen].argmax()) + 1
        has_stepped = any(abs(step - back) <= settled / 10 and step < seen for step in steps)
        if has_stepped or seen - back >= max(settled, back / 5):
            (held, one), (after, other) = mean_of(series, 0, back), mean_of(series, back, seen)
            if math.copysign(1, jump) * (held - after) > JUMP_DEVIATIONS * math.sqrt(one + other):
                return back
    return 0


def _turn_of(series: Series, end: int) -> int:
    """The place that best cuts the first `end` slices into two levels, or 0 if counting explains their difference.

    Unlike a step, a *turn* may be small or gradual. It only tells how long a jump held, and does not cut the epoch.
    """
    values, noise = series
    weights = 1 / noise[:end]
    if np.count_nonzero(weights) < 2:
        return 0
    total, before = weights.sum(), weights.cumsum()[:-1]
    excess = (weights * (values[:end] - np.average(values[:end], weights=weights))).cumsum()[:-1]
    deviations = np.abs(excess) / np.sqrt(np.maximum(before * (1 - before / total), 1e-9 * total))
    return int(deviations.argmax()) + 1 if deviations.max() > TURN_DEVIATIONS else 0
