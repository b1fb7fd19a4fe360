"""How much a metric wanders while nothing is changed, learned from the slices themselves.

A metric is its epoch's level, plus wander of some size and correlation time, plus counting noise. Nobody knows the size
or the time, so a *belief* gives a weight to every pair on a grid. The error that wander leaves in an epoch's mean is
then a *mixture*: a weight for each rung of a ladder of variances. No step keeps only the best fit, because the
unlikely rough jets are the ones that cause false verdicts.
"""

from typing import TypeAlias

import numpy as np
import numpy.typing as npt

from beamloop.science.jit import kernel

Floats: TypeAlias = npt.NDArray[np.float64]

SIZES = np.array([0.004, 0.012, 0.025, 0.045, 0.07, 0.1, 0.14, 0.2, 0.3, 0.42, 0.6])  # Relative to the level.
TIMES_S = np.array([0.02, 0.06, 0.15, 0.3, 0.6, 1.2, 2.5, 5.0])
FIT_SLICES = 1200  # Only the newest slices of a long epoch are fitted, which bounds the cost of an update.

_VARIANCE = np.repeat(SIZES**2, len(TIMES_S))
_TIME_S = np.tile(TIMES_S, len(SIZES))

_RUNG = np.log(2) / 2
LADDER = np.exp(np.arange(-42, 3) * _RUNG)


def _rungs(variances: Floats) -> npt.NDArray[np.intp]:
    rungs = np.rint(np.log(variances / LADDER[0]) / _RUNG)
    return np.asarray(rungs.clip(0, len(LADDER) - 1), np.intp)


_SUM_RUNGS = _rungs(np.add.outer(LADDER, LADDER).ravel())


def belief_from(size_weights: Floats) -> Floats:
    """A belief with these weights on `SIZES`, and no view on the correlation time."""
    belief = np.repeat(size_weights, len(TIMES_S))
    return np.asarray(belief / belief.sum())


def learn(prior: Floats, values: Floats, noise: Floats, slice_s: float) -> Floats:
    """The belief after seeing one value a slice, each with its counting variance (infinite: not seen)."""
    decay = np.exp(-slice_s / _TIME_S)
    fit = _log_likelihoods(values[-FIT_SLICES:], noise[-FIT_SLICES:], _VARIANCE, decay)
    belief = prior * np.exp(fit - fit.max())
    return np.asarray(belief / belief.sum())


def error_of_mean(belief: Floats, n_slices: float, slice_s: float, scale: float = 1.0) -> Floats:
    """The mixture for a mean over `n_slices`. Gaps between them only lower the true variance."""
    n, decay = max(n_slices, 1.0), np.exp(-slice_s / _TIME_S)
    share = (1 + decay) / (n * (1 - decay)) - 2 * decay * (1 - decay**n) / (n * (1 - decay)) ** 2
    return np.bincount(_rungs(_VARIANCE * share * scale**2), belief, len(LADDER)).astype(np.float64)


def add_errors(first: Floats, second: Floats) -> Floats:
    """The mixture for the sum, or the difference, of two independent errors."""
    return np.bincount(_SUM_RUNGS, np.outer(first, second).ravel(), len(LADDER)).astype(np.float64)


@kernel(fastmath={"contract", "reassoc", "arcp"})
def _log_likelihoods(values: Floats, noise: Floats, variance: Floats, decay: Floats) -> Floats:
    """One Kalman filter for each grid point, with the unknown level integrated out.

    Each filter runs on the values and on a constant at once. The level is the regression of the first's innovations on
    the second's, so what that leaves unexplained is the evidence about the wander.
    """
    size = len(variance)
    spread, state, unit = variance.copy(), np.zeros(size), np.zeros(size)
    squares, cross, information = np.zeros(size), np.zeros(size), np.zeros(size)
    product, log_sum = np.ones(size), np.zeros(size)
    for step in range(len(values)):
        value, counting = values[step], noise[step]
        if counting < np.inf:
            for g in range(size):
                inverse = 1.0 / (spread[g] + counting)
                surprise, unit_surprise = value - state[g], 1.0 - unit[g]
                squares[g] += surprise * surprise * inverse
                cross[g] += surprise * unit_surprise * inverse
                information[g] += unit_surprise * unit_surprise * inverse
                product[g] *= counting * inverse
                state[g] += spread[g] * inverse * surprise
                unit[g] += spread[g] * inverse * unit_surprise
                spread[g] *= counting * inverse
        for g in range(size):
            state[g] *= decay[g]
            unit[g] *= decay[g]
            spread[g] = variance[g] + decay[g] * decay[g] * (spread[g] - variance[g])
        # Logarithms cost more than all the rest, so they are taken of products that are too short to underflow.
        if step % 16 == 15 or step == len(values) - 1:
            for g in range(size):
                log_sum[g] += np.log(product[g])
                product[g] = 1.0
    for g in range(size):
        if information[g] > 0:
            log_sum[g] -= np.log(information[g]) + squares[g] - cross[g] ** 2 / information[g]
        log_sum[g] /= 2
    return log_sum
