"""How long a move that changes nothing has upset the jet, by the same model as the verdicts'.

Such a move goes somewhere and back, so the level after any upset must be the level before it.
"""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.verdicts.jet.beliefs import UPSET_WEIGHT
from beamloop.verdicts.jet.move_model import Grid, level_at_move
from beamloop.verdicts.jet.steps import Counts, fit_share, log_series
from beamloop.verdicts.jet.upset import BRIEF_S, KIND_VARIANCES, NO_UPSET, UpsetBound, upset_shapes
from beamloop.verdicts.jet.wander import JET
from beamloop.verdicts.mixture import Floats

LOOKED_AT_SHARE = 0.75  # Of the stay after the move. The rest must show that an upset has ended.
NO_UPSET_CHANCE = 0.05  # An upset is reported once a stay without one is less likely than this.
# That the upset is no longer than the length that is reported. The longest of many such lengths has a margin besides.
SHORTER_CHANCE = 0.6
# The level has not come back if it lies this many deviations away, whatever the upset was.
STAYED_AWAY_DEVIATIONS = 4.5
SEEN_DEVIATIONS = 4.0  # An upset is found if it is about this far out.

HitsAndFrames = tuple[npt.ArrayLike, npt.ArrayLike]
"""For each slice of a stay, its hits and its frames with beam."""


class UpsetLength(NamedTuple):
    seconds: float  # 0 if there was none. The length of the whole stay if the level did not come back.
    least_seen: float  # The smallest factor by which an upset of one second would have been found.


def upset_length_s(
    before: HitsAndFrames, after: HitsAndFrames, slice_s: float, gap_s: float = 1.0
) -> UpsetLength:
    """`before` is steady time just before the move, which took `gap_s`. Ten seconds of it teach the noise well."""
    old, new = (
        Counts(np.asarray(hits, float), np.asarray(frames, float), 1.0) for hits, frames in (before, after)
    )
    stay_s = len(new.trials) * slice_s
    if not (old.events.any() and new.trials.any()):
        return UpsetLength(stay_s, math.inf)
    belief, steps = _learn(old, JET.first_belief, slice_s)
    since = max(steps, default=0)
    last = Counts(old.events[since:][::-1].copy(), old.trials[since:][::-1].copy(), old.dispersion)
    grid = Grid(JET, belief, belief, belief)
    end = level_at_move(grid, log_series(last, [], slice_s), last.trials, slice_s, NO_UPSET)
    old_level = float((end.expected * end.centres).sum())
    variance = float((end.expected * (end.variances + (end.centres - old_level) ** 2)).sum())
    variance += float(belief.dot(JET.walk)) * gap_s

    prior = JET.after_move(belief)
    learnt, steps = _learn(new, prior, slice_s)
    series, bound = log_series(new, steps, slice_s), UpsetBound(LOOKED_AT_SHARE * stay_s)
    start = level_at_move(Grid(JET, prior, prior, learnt), series, new.trials, slice_s, bound, steps)
    # An early step is no sign that the level came back, and nor is a decay that outlasts the stay.
    events = start.events
    weights = (
        start.expected
        * ~(events.is_slow | (events.step_at > 0) & (events.step_at * slice_s < BRIEF_S))[:, None]
    )
    errors = np.sqrt(start.variances + variance)
    deviations = (start.centres - old_level) / errors
    chances = (weights * np.exp(-np.minimum(deviations**2 / 2, 500)) / errors).sum(axis=1)
    second = np.ones(max(round(1 / slice_s), 1))
    of_second = belief.dot(JET.variances_of_mean(second, slice_s)) + stay_s / (new.events.sum() + 0.5)
    least_seen = math.exp(min(SEEN_DEVIATIONS * math.sqrt(variance + of_second), 10.0))
    if (weights * (abs(deviations) < STAYED_AWAY_DEVIATIONS)).sum() < NO_UPSET_CHANCE:
        return UpsetLength(stay_s, least_seen)
    if chances[events.lengths == 0].sum() > NO_UPSET_CHANCE * chances.sum():
        return UpsetLength(0.0, least_seen)
    order = events.lengths.argsort()
    slices = events.lengths[order][chances[order].cumsum().searchsorted(SHORTER_CHANCE * chances.sum())]
    return UpsetLength(round(float(slices) * slice_s, 2), least_seen)


def _learn(counts: Counts, prior: Floats, slice_s: float) -> tuple[Floats, list[int]]:
    """The belief about the noise after these slices, and the steps among them."""
    weights = np.where(KIND_VARIANCES, UPSET_WEIGHT, 1.0)[:, None] * prior
    shapes = upset_shapes((np.arange(len(counts.trials)) + 0.5) * slice_s)
    upsets, steps = fit_share(JET, weights, counts, [], shapes, slice_s)
    belief = (weights * upsets.likelihood).sum(axis=0)
    return belief / belief.sum(), steps
