"""How much of the difference between two settings will be left once the upsets of the moves have faded.

Within a short stay, an upset that fades slowly and follows the moves in one direction looks like a change. So the log
of each value is fitted with a lasting difference, plus the slowest upset that is feared at either setting, plus the
jet's own scatter and drift. The wait after a move may hold a brief upset besides. Any other that is quicker than the
slowest fades by more than that one could, and so only weakens the difference.

Short stays leave limits about as wide as an upset may be deep. Long stays narrow them. An upset that is flat at
first shows nothing until it ends, so the limits take in 0 until each setting has had a long stay.
journal/bugs/N650-trials-trusted-a-knob-that-seemed-calm.md gives the reasons for the constants.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.verdicts.mixture import Floats

SLOWEST_S = 30.0  # The time constant of an upset.
DEEPEST_AT_S = 15.0  # Of one that swells before it fades.
LONG_STAY_S = 30.0
# The deviation of an upset's depth, in usual errors. With 5, a fifth of the upsets that halve the yield passed.
USUAL_DEPTH = 15.0
DEVIATIONS = 3.0  # Of the limits. They are looked at after every stay.
NEWEST_VALUES = 240  # Bounds the cost of a fit.
# A grid of variances, in squares of the usual error: of a mean over one second, of the drift in one second, and of an
# upset that is over within the wait.
_SCATTERS, _DRIFTS, _BRIEF_UPSETS = (
    it.reshape(-1, 1)
    for it in np.meshgrid(np.geomspace(0.05, 500, 14), np.geomspace(1e-3, 30, 8), [1e-6, USUAL_DEPTH**2])
)
# For each point of that grid, the precision of what is believed of each term before any value is seen.
_PRIORS = (
    np.eye(6) * ([0, 0, 1, 1, 0, 0] / np.square(USUAL_DEPTH) + [0, 0, 0, 0, 1, 1] / _BRIEF_UPSETS)[:, None]
)


class Moment(NamedTuple):
    """When a value was measured. The times are those of its middle."""

    is_new: bool
    time_s: float  # Since the trial began.
    age_s: float  # Since the last move.
    length_s: float


class Fading:
    """The values of one metric, by their time since a move."""

    def __init__(self, usual_error: float) -> None:
        self._usual_error = usual_error
        self._rows = np.zeros((0, len(Moment._fields) + 1))
        self._limits: Floats | None = None

    def add(self, moment: Moment, value: float) -> None:
        row = *moment, math.log(value) / self._usual_error
        self._rows, self._limits = np.vstack([self._rows, row])[-NEWEST_VALUES:], None

    def limits(self) -> Floats:
        """The least and the most that may last of the log of new over old."""
        if self._limits is None:
            self._limits = self._usual_error * self._past_every_upset()
        return self._limits

    def _past_every_upset(self) -> Floats:
        is_new, _, ages_s, _, _ = self._rows.T
        if len(set(is_new)) < 2:
            return np.array([-np.inf, np.inf])
        ends = self._fit(np.exp(-ages_s / SLOWEST_S))
        if min(ages_s[is_new == it].max() for it in (False, True)) < LONG_STAY_S:
            ends = np.r_[ends, 0.0]
        elif ends.prod() > 0:
            ends = np.r_[ends, self._fit(ages_s / DEEPEST_AT_S * np.exp(1 - ages_s / DEEPEST_AT_S))]
        return np.array([ends.min(), ends.max()])

    def _fit(self, left: Floats) -> Floats:
        """The limits, if this share of a slow upset is `left` in each value.

        Generalised least squares at the points of the grid, which are weighted by their likelihoods.
        """
        is_new, times_s, ages_s, lengths_s, logs = self._rows.T
        side, scale = is_new - 0.5, np.sqrt(lengths_s)[:, None]
        first = ages_s < lengths_s
        # The lasting difference and the level. Then of the slow and the brief upsets, the mean and the difference.
        terms = side, np.ones_like(side), left, side * left, first, side * first
        walks, axes = np.linalg.eigh(scale * (np.minimum.outer(times_s, times_s) - times_s[0]) * scale.T)
        columns = axes.T @ (scale * np.column_stack([*terms, logs - logs.mean()]))
        weights = 1 / (_SCATTERS + _DRIFTS * walks)
        products = np.tensordot(weights, columns[:, :, None] * columns[:, None], 1)
        covariance, scores = np.linalg.inv(products[:, :-1, :-1] + _PRIORS), products[:, :-1, -1]
        fitted = np.einsum("gij,gj->gi", covariance, scores)
        misfit = products[:, -1, -1] - (fitted * scores).sum(axis=1)
        narrowing = np.linalg.slogdet(covariance)[1] + np.linalg.slogdet(_PRIORS[:, 2:, 2:])[1]
        fit = (np.log(weights).sum(axis=1) + narrowing - misfit) / 2
        likelihood = np.exp(fit - fit.max())
        mean = np.average(fitted[:, 0], weights=likelihood)
        variance = np.average(covariance[:, 0, 0] + (fitted[:, 0] - mean) ** 2, weights=likelihood)
        # A difference that grows earns nothing by it, since an upset may swell before it fades.
        seen = mean + left.mean() * np.average(fitted[:, 3], weights=likelihood)
        return np.asarray(np.sort([mean, seen]) + DEVIATIONS * math.sqrt(variance) * np.array([-1, 1]))
