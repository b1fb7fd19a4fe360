"""How much a metric wanders while nothing is changed, learned from the slices themselves.

A metric is a level that drifts as a random walk, plus wander of some size and correlation time, plus counting noise.
Nobody knows the size, the time or the drift, so a *belief* gives a weight to every point of a grid of the three. The
error that they leave in an epoch's mean is then a *mixture*: a weight for each rung of a ladder of variances. No step
keeps only the best fit, because the unlikely rough jets are the ones that cause false verdicts.
"""

from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt

from beamloop.science.jit import kernel

Floats: TypeAlias = npt.NDArray[np.float64]
Rungs: TypeAlias = npt.NDArray[np.intp]

FIT_SLICES = 1200  # Only the newest slices of a long epoch are fitted, which bounds the cost of an update.
MAX_DRIFT_S = 90.0  # Drift over more of an epoch than this counts as part of what that epoch was like.

_RUNG = np.log(2) / 2
LADDER = np.exp(np.arange(-42, 3) * _RUNG)


def _rungs(variances: Floats) -> Rungs:
    rungs = np.rint(np.log(variances / LADDER[0]) / _RUNG)
    return np.asarray(rungs.clip(0, len(LADDER) - 1), np.intp)


_SUM_RUNGS = _rungs(np.add.outer(LADDER, LADDER))


class Errors(NamedTuple):
    """Three mixtures for one mean."""

    of_level: Floats  # From the epoch's own mean level.
    at_move: Floats  # From the level at the epoch's start or end, where it meets its neighbour.
    # The same, with more weight on the jets that could fake a change. A call must rule out all of it, so it may add up
    # to more than 1.
    feared: Floats

    def plus(self, other: "Errors") -> "Errors":
        """For the sum, or the difference, of two independent means."""
        return Errors(*(_add(own, theirs, _SUM_RUNGS) for own, theirs in zip(self, other, strict=True)))


def posterior(prior: Floats, likelihood: Floats) -> Floats:
    belief = prior * likelihood
    return np.asarray(belief / belief.sum())


@dataclass(eq=False)
class WanderModel:
    """Each axis maps its points to their weights before any data."""

    sizes: dict[float, float]  # Relative to the level.
    times_s: dict[float, float]
    drifts: dict[float, float]  # Relative to the level, for each square root of a second.
    fresh_start: float  # The chance that a move changes the wander so that the past says nothing about it.

    def __post_init__(self) -> None:
        axes = self.sizes, self.times_s, self.drifts
        self.size, self.time_s, self.drift = (
            each.ravel() for each in np.meshgrid(*map(list, axes), indexing="ij")
        )
        weights = np.einsum("i,j,k", *(list(axis.values()) for axis in axes)).ravel()
        self.first_belief: Floats = weights / weights.sum()
        self._rungs_for = lru_cache(maxsize=256)(self._work_out_rungs)

    def after_move(self, belief: Floats) -> Floats:
        return (1 - self.fresh_start) * belief + self.fresh_start * self.first_belief

    def likelihood(self, values: Floats, noise: Floats, slice_s: float) -> Floats:
        """Of each grid point, given one value a slice, each with its counting variance (infinite: not seen)."""
        decay, steps = np.exp(-slice_s / self.time_s), self.drift**2 * slice_s
        fit = _log_likelihoods(values[-FIT_SLICES:], noise[-FIT_SLICES:], self.size**2, decay, steps)
        return np.asarray(np.exp(fit - fit.max()))

    def learn(self, prior: Floats, values: Floats, noise: Floats, slice_s: float) -> Floats:
        return posterior(prior, self.likelihood(values, noise, slice_s))

    def errors(self, belief: Floats, n_slices: float, slice_s: float, scale: float = 1.0) -> Errors:
        """For a mean over `n_slices`. Gaps between them only lower the variance that wander leaves."""
        both = self._rungs_for(max(round(n_slices), 1), slice_s, scale)
        of_level, at_move = (
            np.asarray(np.bincount(rungs, belief, len(LADDER)), np.float64) for rungs in both
        )
        return Errors(of_level, at_move, at_move)

    def _work_out_rungs(self, n: int, slice_s: float, scale: float) -> tuple[Rungs, Rungs]:
        decay = np.exp(-slice_s / self.time_s)
        share = (1 + decay) / (n * (1 - decay)) - 2 * decay * (1 - decay**n) / (n * (1 - decay)) ** 2
        wandered, drifted = self.size**2 * share, self.drift**2 * min(n * slice_s, MAX_DRIFT_S) / 3
        return _rungs(wandered * scale**2), _rungs((wandered + drifted) * scale**2)


JET = WanderModel(
    sizes=dict.fromkeys([0.004, 0.02, 0.045, 0.07, 0.1, 0.14, 0.2, 0.3, 0.42, 0.6], 1),
    times_s=dict.fromkeys([0.02, 0.06, 0.2, 0.5, 1.0, 2.0, 4.0], 1),
    drifts={0.0: 6, 0.008: 2, 0.02: 1, 0.05: 1},
    fresh_start=0.005,
)
# The quality of the crystals mostly holds still.
CRYSTALS = WanderModel(
    sizes={0.004: 40, 0.02: 4, 0.045: 3, 0.1: 2, 0.2: 0.7, 0.4: 0.3},
    times_s=dict.fromkeys([0.06, 0.25, 0.8, 2.5], 1),
    drifts={0.0: 50, 0.02: 1},
    fresh_start=0.02,
)


@kernel()
def _add(first: Floats, second: Floats, sum_rungs: Rungs) -> Floats:
    total = np.zeros(len(first))
    for one in range(len(first)):
        if first[one] > 0:
            for other in range(len(second)):
                total[sum_rungs[one, other]] += first[one] * second[other]
    return total


@kernel(fastmath={"contract", "reassoc", "arcp"})
def _log_likelihoods(values: Floats, noise: Floats, variance: Floats, decay: Floats, steps: Floats) -> Floats:
    """One Kalman filter for each grid point. Its state is the level, unknown at first, and the wander."""
    size = len(variance)
    level, wander, misfit, product = np.zeros(size), np.zeros(size), np.zeros(size), np.ones(size)
    level_variance, covariance, wander_variance = np.full(size, 100.0), np.zeros(size), variance.copy()
    for step in range(len(values)):
        value, counting = values[step], min(noise[step], 1e30)
        for g in range(size):
            with_level, with_wander = level_variance[g] + covariance[g], covariance[g] + wander_variance[g]
            inverse = 1.0 / (with_level + with_wander + counting)
            surprise = value - level[g] - wander[g]
            misfit[g] += surprise * surprise * inverse
            product[g] *= counting * inverse
            level[g] += with_level * inverse * surprise
            wander[g] = decay[g] * (wander[g] + with_wander * inverse * surprise)
            level_variance[g] += steps[g] - with_level * with_level * inverse
            covariance[g] = decay[g] * (covariance[g] - with_level * with_wander * inverse)
            excess = wander_variance[g] - with_wander * with_wander * inverse - variance[g]
            wander_variance[g] = variance[g] + decay[g] * decay[g] * excess
        # Logarithms cost more than all the rest, so they are taken of products that are too short to underflow.
        if step % 32 == 31 or step == len(values) - 1:
            for g in range(size):
                misfit[g] -= np.log(product[g])
                product[g] = 1.0
    for g in range(size):
        misfit[g] *= -0.5
    return misfit
