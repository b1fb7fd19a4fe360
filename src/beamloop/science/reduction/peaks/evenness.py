"""Tells whether a frame's background is radial, from the sample that gave its radial profile.

A shadow, a gradient or a panel of another gain makes the pixels of one ring differ by more than their noise. So does
a noisy detector, but then neighbouring pixels differ as much as distant ones.
"""

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import WIDTH, Lanes, filled, larger, load, root, total, where
from beamloop.science.reduction.peaks.background import LEAST_VARIANCE, Background
from beamloop.science.reduction.peaks.plan import Plan
from beamloop.science.reduction.photons import Array

_MOST_EXCESS = (
    0.2  # Of the variance, on average over the detector. It raises the radial threshold by a tenth.
)
_HIGHEST_EXCESS = 4.0  # For any one ring, so that a few rings by the beam stop do not decide.
_LEAST_PAIRS = 32
_CLIPPING_ROUNDS = 3


def neighbours_in_sample(plan: Plan) -> Array:
    """For each slot but the last of each bin: 1 if the bin's next slot holds a pixel close beside it."""
    n_bins = len(plan.bin_share)
    one, other = plan.slot_pixel[:-n_bins], plan.slot_pixel[n_bins:]
    return np.asarray((other > one) & (other - one <= 2), np.float32)


@step()
def uneven_noise(share: Array, neighbours: Array, background: Background) -> float:
    """Zero if the background is radial. Otherwise a pixel's variance, as a multiple of photon noise."""
    excess = filled(0)
    for first in range(0, len(share), WIDTH):
        mean = larger(load(background.mean, first), LEAST_VARIANCE)
        excess += load(share, first) * _excess(load(background.variance, first), mean, mean)
    if total(excess) <= _MOST_EXCESS:
        return 0.0
    excess = inverse = filled(0)
    for first in range(0, len(share), WIDTH):
        mean, variance = (
            larger(load(background.mean, first), LEAST_VARIANCE),
            load(background.variance, first),
        )
        close = larger(variance * _share_between_neighbours(first, neighbours, background), mean)
        excess += load(share, first) * _excess(variance, close, mean)
        inverse += load(share, first) * mean / close  # A harmonic mean, which a few rough rings do not raise.
    return float(1 / total(inverse)) if total(excess) > _MOST_EXCESS else 0.0


@step(forceinline=True)
def _excess(variance: Lanes, noise: Lanes, mean: Lanes) -> Lanes:
    """A shadow cannot take more light than there is. A higher excess on a faint background comes from spots."""
    excess = variance / noise - 1
    excess = where(excess < 0.5 * mean, excess, 0.5 * mean)
    return where(excess < _HIGHEST_EXCESS, excess, _HIGHEST_EXCESS)


@step()
def _share_between_neighbours(first: int, neighbours: Array, background: Background) -> float:
    """How much of the variance of sixteen bins is also found between pixels that lie side by side."""
    n_bins, variance = len(background.mean), load(background.variance, first)
    mean, reach = load(background.mean, first), 3 * root(variance) + 2
    floor, limit = where(mean < 0, mean, 0) - reach, mean + reach
    between = np.inf
    for _ in range(_CLIPPING_ROUNDS):  # A few pairs straddle an edge.
        count, squares, widest = filled(0), filled(0), variance * (20 * between) + 9
        for slot in range(first, len(neighbours), n_bins):
            one, other = load(background.samples, slot), load(background.samples, slot + n_bins)
            square = (one - other) * (one - other)
            kept = (load(neighbours, slot) > 0) & (one <= limit) & (other <= limit) & (square <= widest)
            kept = kept & (one >= floor) & (other >= floor)
            count, squares = count + where(kept, 1, 0), squares + where(kept, square, 0)
        if total(count) < _LEAST_PAIRS:
            return 1.0
        between = total(squares / variance) / (2 * total(count))
    return between
