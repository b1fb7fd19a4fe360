"""Fits a share, such as the hit rate, over the slices of one epoch, and finds the steps that it took by itself.

A step cuts the epoch into parts. The verdict on the move rests on the first part alone, and the next move is judged
against the last, so a step can neither make nor overturn a verdict.
"""

from bisect import insort
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel
from beamloop.verdicts.jet.upset import Upsets
from beamloop.verdicts.jet.wander import Series, WanderModel
from beamloop.verdicts.mixture import Floats

STEP_VARIANCE = 0.5  # Of the logarithm of a step's factor.
# How much likelier the slices must be with a step than without. 96% of twofold steps are told in 3 s, with 0.8 false
# reports an hour. Odds of 5,000 gave 89% and 0.2: journal/judging-the-move.md.
STEP_ODDS = 1500.0
LEAST_STEP = 0.2  # On the log scale. A smaller one counts as drift.
SHORTEST_PART_S = 0.25
MOST_STEPS = 12  # That one fit adds.
# Before a shift has shown how often its jet steps, it counts as having had this many steps in this time.
PRIOR_STEPS, PRIOR_WATCHED_S = 0.1, 120.0
# The counting noise of a slice is worked out from its neighbours, within this time or as far as it takes to find this
# many events.
LOCAL_S, LOCAL_EVENTS = 0.5, 60


class Counts(NamedTuple):
    """A share, slice by slice."""

    events: Floats
    trials: Floats
    dispersion: float  # Variance of a count, over what independent trials would give.


class Linearised(NamedTuple):
    """The log of a share, to first order around its local mean."""

    series: Series
    jumps: Floats  # The variance of a step before each slice.
    smooth: Floats  # The log of that local mean.

    def reversed(self) -> "Linearised":
        return Linearised(Series(*(each[::-1] for each in self.series)), self.jumps[::-1], self.smooth[::-1])


class Fit(NamedTuple):
    upsets: Upsets
    steps: list[int]  # The first slice after each step, in rising order.


def fit_share(
    model: WanderModel, prior: Floats, counts: Counts, steps: list[int], shapes: Floats, slice_s: float
) -> Fit:
    """`steps` are known already. `shapes` are those of an upset, which is no step."""
    steps, shortest = sorted(steps), max(round(SHORTEST_PART_S / slice_s), 2)
    series, jumps, _ = log_series(counts, steps, slice_s)
    fit = model.fit(series, jumps, shapes, slice_s)
    for _ in range(MOST_STEPS):
        place, deviance = _likeliest_step(*counts[:2], _bounds(counts, steps), shortest, slice_s)
        if deviance < 2 * np.log(STEP_ODDS) * counts.dispersion:
            break
        # Both explanations are tried on the same series.
        series, jumps, _ = log_series(counts, sorted([*steps, place]), slice_s)
        stepped = model.fit(series, jumps, shapes, slice_s)
        jumps[place] = 0
        smooth = model.fit(series, jumps, shapes, slice_s)
        peak = max(stepped.log_scale, smooth.log_scale)
        with_step, without = (
            (prior * each.likelihood).sum() * np.exp(each.log_scale - peak) for each in (stepped, smooth)
        )
        if with_step < STEP_ODDS * without:
            break
        insort(steps, place)
        fit = stepped
    return Fit(fit, steps)


def _bounds(counts: Counts, steps: list[int]) -> npt.NDArray[np.int64]:
    return np.array([0, *steps, len(counts.trials)], np.int64)


def log_series(counts: Counts, steps: list[int], slice_s: float) -> Linearised:
    values, noise, jumps, smooth = _linearised(
        *counts, _bounds(counts, steps), max(round(LOCAL_S / slice_s), 1)
    )
    return Linearised(Series(values, noise), jumps, smooth)


@kernel(nogil=False)
def _linearised(
    events: Floats, trials: Floats, dispersion: float, bounds: npt.NDArray[np.int64], least_reach: int
) -> tuple[Floats, Floats, Floats, Floats]:
    local = _local_shares(events, trials, bounds, least_reach)
    level, jumps = np.log(local), np.zeros(len(trials))
    for place in bounds[1:-1]:
        jumps[place] = max(STEP_VARIANCE, (level[place] - level[place - 1]) ** 2)
    noise = dispersion * np.maximum(1 - local, 0.02) / (local * trials)
    return level + events / (local * np.maximum(trials, 1e-9)) - 1, noise, jumps, level


@kernel(nogil=False)
def _running_sums(counts: Floats) -> Floats:
    sums = np.zeros(len(counts) + 1)
    sums[1:] = np.cumsum(counts)
    return sums


@kernel(nogil=False)
def _local_shares(events: Floats, trials: Floats, bounds: npt.NDArray[np.int64], least_reach: int) -> Floats:
    event_sums, trial_sums, shares = _running_sums(events), _running_sums(trials), np.empty(len(events))
    for part in range(len(bounds) - 1):
        first, end = bounds[part], bounds[part + 1]
        for index in range(first, end):
            reach = least_reach
            while True:
                low, high = max(index - reach, first), min(index + reach + 1, end)
                seen = event_sums[high] - event_sums[low]
                if seen >= LOCAL_EVENTS or high - low == end - first:
                    break
                reach += reach // 2 + 1
            shares[index] = (seen + 0.5) / (trial_sums[high] - trial_sums[low] + 1)
    return shares


@kernel(nogil=False)
def _likeliest_step(
    events: Floats, trials: Floats, bounds: npt.NDArray[np.int64], shortest: int, slice_s: float
) -> tuple[int, float]:
    """The slice at which the counts on either side differ most, and the deviance of that difference."""
    event_sums, trial_sums = _running_sums(events), _running_sums(trials)
    reach = int(max(4 * LOCAL_S / slice_s, 2 * LOCAL_EVENTS * len(events) / max(event_sums[-1], 1)))
    best, highest = 0, 0.0
    for part in range(len(bounds) - 1):
        for index in range(bounds[part] + shortest, bounds[part + 1] - shortest + 1):
            low, high = max(index - reach, bounds[part]), min(index + reach, bounds[part + 1])
            a, b = event_sums[index] - event_sums[low], event_sums[high] - event_sums[index]
            m, n = trial_sums[index] - trial_sums[low], trial_sums[high] - trial_sums[index]
            if m > 0 and n > 0 and abs(np.log((a + 0.5) * n / ((b + 0.5) * m))) > LEAST_STEP:
                deviance = 2 * (_log_binomial(a, m) + _log_binomial(b, n) - _log_binomial(a + b, m + n))
                if deviance > highest:
                    best, highest = index, deviance
    return best, highest


@kernel(nogil=False)
def _log_binomial(events: float, trials: float) -> float:
    share = min(max(events / trials, 1e-12), 1 - 1e-12)
    return float(events * np.log(share) + max(trials - events, 0) * np.log1p(-share))
