"""How much a metric wanders while nothing is changed, learned from the slices themselves.

On the log scale a metric is a constant, plus slow *drift*, plus faster *wander*, plus counting noise. Drift carries on
through a move, but wander may start afresh at one. Nobody knows the size of either or the wander's correlation time, so
a *belief* gives a weight to every point of a grid of the three. The error that they leave in an average is then a
`mixture`. No step keeps only the best fit, because the unlikely rough jets are the ones that cause false verdicts.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.special import ndtr

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.jet.filters import (
    DRIFT_TIME_S,
    LEVEL_VARIANCE,
    TIME,
    WALK,
    WANDER,
    Filtered,
    run_filters,
    slice_average,
)
from beamloop.verdicts.jet.upset import UPSET_VARIANCE, Upsets, fit_upsets
from beamloop.verdicts.mixture import Floats

# Over a gap, drift is taken for a random walk for this long, which allows for a longer correlation time than that.
LONGEST_WALK_S = 90.0
SPREAD = 0.04  # The chance that the drift, or the wander, moves to each neighbouring size between two epochs.
# Wander that is at least this slow can hardly be told from drift. A jet is rarely taken to have both.
SLOW_WANDER_S, BOTH_SLOW_WEIGHT = 2.0, 0.05
STRONG_DRIFT = 0.2  # No stay tells a drift or a slow wander of this size from a slow upset.
# An average near a move gives a slice less weight the further it lies from the move, on one of these time scales.
BANDWIDTHS_S = 0.15 * 1.6 ** np.arange(16)


class Series(NamedTuple):
    """One value for each slice, on the log scale."""

    values: Floats
    noise: Floats  # The variance of counting. Infinite where nothing was seen.


def mean_of(series: Series, first: int = 0, end: int | None = None) -> tuple[float, float]:
    """The mean of these slices, and its variance of counting."""
    weights = 1 / series.noise[first:end]
    if not (total := float(weights.sum())):
        return 0.0, np.inf
    return float(weights.dot(series.values[first:end])) / total, 1 / total


def _spread(axis: dict[float, float]) -> Floats:
    """From each point (a row) to each. Less goes to a rarer one, so that spreading leaves the first belief as it is."""
    usual = np.array(list(axis.values()))
    neighbours = np.eye(len(usual), k=1) + np.eye(len(usual), k=-1)
    chances = SPREAD * neighbours * np.minimum(usual / usual[:, None], 1)
    return np.asarray(chances + np.diag(1 - chances.sum(axis=1)))


@dataclass(eq=False)
class WanderModel:
    """A grid of the ways in which one metric may vary. Each axis maps its points to their weights before any data."""

    sizes: dict[float, float]  # Of the wander, relative to the level. The first stands for no wander.
    times_s: dict[float, float]
    drifts: dict[float, float]  # Relative to the level.
    fresh_start: float  # The chance that a move changes the jet so that the past says nothing about it.
    fear: float = 1.0  # A factor on how much every event at a move is feared.

    def __post_init__(self) -> None:
        axes = self.sizes, self.times_s, self.drifts
        points = (each.ravel() for each in np.meshgrid(*map(list, axes), indexing="ij"))
        self.size, self.time_s, self.drift = points
        self._times_s = np.array(list(self.times_s))
        self._time_index = np.searchsorted(self._times_s, self.time_s)
        self.walk: Floats = 2 * self.drift**2 / DRIFT_TIME_S  # The variance that drift adds in a second.
        self._points = np.stack([self.size**2, self._time_index, self.walk, self.drift**2])
        weights = np.einsum("i,j,k", *(list(axis.values()) for axis in axes)).ravel()
        hides_wander = (self.time_s >= SLOW_WANDER_S) & (self.drift >= self.size) & (self.size > self.size[0])
        weights = weights * np.where(hides_wander, BOTH_SLOW_WEIGHT, 1)
        self.first_belief: Floats = weights / weights.sum()
        slow_size = np.maximum(self.drift, self.size * (self.time_s >= SLOW_WANDER_S))
        self.calmness: Floats = 1 / (
            1 + (slow_size / STRONG_DRIFT) ** 6
        )  # Falls from 1 to 0 with strong drift.
        usual = np.array(list(self.drifts.values())) / sum(self.drifts.values())
        larger = np.triu(np.tile(usual, (len(usual), 1)), k=1)
        self._to_larger_drift = larger - np.diag(larger.sum(axis=1))
        self._size_spread, self._drift_spread = _spread(self.sizes), _spread(self.drifts)

    def after_move(self, belief: Floats) -> Floats:
        by_drift = belief.reshape(-1, len(self.drifts)).dot(self._drift_spread)
        carried = self._size_spread.T.dot(by_drift.reshape(len(self.sizes), -1)).ravel()
        return np.asarray((1 - self.fresh_start) * carried + self.fresh_start * self.first_belief)

    def with_new_drift(self, belief: Floats, chance: float) -> Floats:
        """The belief, if with this chance the drift has taken any size that is larger than it had."""
        by_drift = belief.reshape(-1, len(self.drifts))
        return np.asarray((by_drift + chance * by_drift.dot(self._to_larger_drift)).ravel())

    def walk_at(self, belief: Floats, share: float) -> float:
        """This quantile of the variance that drift adds in a second."""
        by_drift = belief.reshape(-1, len(self.drifts)).sum(axis=0)
        return float(self.walk[by_drift.cumsum().searchsorted(share)])

    def chance_of_change(self, belief: Floats, size: float, within_s: float, lasting_s: float) -> float:
        """The chance that the metric changes by itself by `size`, on the log scale and in one given direction.

        It has `within_s` to get there, and must stay there for `lasting_s`, over which fast wander averages out.
        """
        wander = 2 * self.size**2 * np.minimum(2 * self.time_s / lasting_s, 1)
        return float(belief.dot(ndtr(-abs(size) / np.sqrt(wander + self.walk * (within_s + lasting_s)))))

    def fit(self, series: Series, jumps: Floats, shapes: Floats, slice_s: float) -> Upsets:
        """`jumps` is the variance of a step just before each slice, and is mostly zero. `shapes` are of upsets."""
        widths_s = np.full(len(jumps), slice_s)
        fit = Filtered(*run_filters(*series, jumps, widths_s, shapes, self._points, self._times_s))
        return fit_upsets(fit.log_likelihood, fit.scores, fit.information)

    def fit_apart(self, series: Series, jumps: Floats, upset: int, slice_s: float) -> Floats:
        """For each grid point, the log likelihood if the first `upset` slices may have any noise and level."""

        def of(part: slice) -> Floats:
            values, noise, steps = (each[part] for each in (*series, jumps))
            widths_s, shapes = np.full(len(steps), slice_s), np.zeros((0, len(steps)))
            return run_filters(values, noise, steps, widths_s, shapes, self._points, self._times_s)[0]

        within, beyond = of(slice(upset)), of(slice(upset, None))
        peak, has_both = within.max(), all(np.isfinite(it).any() for it in np.split(series.noise, [upset]))
        # Each filter pays for a level that could be anything, but the two lie an upset's height apart.
        refund = np.log(LEVEL_VARIANCE / UPSET_VARIANCE) / 2 * has_both
        return np.asarray(beyond + peak + np.log(np.exp(within - peak).mean()) + refund)

    def towards_the_move(self, bins: Series, widths_s: Floats, shapes: Floats, points: Table) -> Filtered:
        """Filters bins that are in order of their distance from a move, the furthest first, for these grid points."""
        values, noise, widths_s, shapes = (each[..., ::-1].copy() for each in (*bins, widths_s, shapes))
        jumps, chosen = np.zeros(len(values)), self._points.take(points, axis=1)
        return Filtered(*run_filters(values, noise, jumps, widths_s, shapes, chosen, self._times_s))

    def fading(self, belief: Floats, trials: Floats, noise: float, slice_s: float) -> tuple[Floats, float]:
        """The factors by which slices should count towards the level at a move, and the least variance within reach.

        The slices are in order of their distance from the move, and one trial has a counting variance of `noise`.
        """
        return _fading(belief, self._points, self._times_s, trials, noise, slice_s)

    def variances_of_mean(self, weights: Floats, slice_s: float) -> Floats:
        """For each grid point: how far wander takes a mean from the epoch's own mean level. Gaps only lower that."""
        return _variances_of_mean(weights, self._points, self._times_s, slice_s)


JET = WanderModel(
    sizes=dict.fromkeys([0.004, 0.02, 0.045, 0.07, 0.1, 0.14, 0.2, 0.3, 0.42, 0.6, 0.95], 1),
    times_s={0.02: 1, 0.06: 1, 0.2: 1, 0.5: 1, 1.0: 1, 2.0: 1, 4.0: 0.4},
    drifts={0.0: 4, 0.05: 1, 0.1: 1, 0.16: 1, 0.23: 1, 0.33: 1, 0.46: 1, 0.7: 0.5},
    fresh_start=0.005,
)
# The quality of the crystals mostly holds still.
CRYSTALS = WanderModel(
    sizes={0.004: 40, 0.02: 4, 0.045: 3, 0.1: 2, 0.2: 0.7, 0.4: 0.3, 0.9: 0.2},
    times_s=dict.fromkeys([0.06, 0.25, 0.8, 2.5], 1),
    drifts={0.0: 50, 0.07: 1, 0.18: 0.5, 0.45: 0.25},
    fresh_start=0.02,
    fear=0.1,  # Their metrics are called at far higher odds, which makes up for it.
)


@kernel(nogil=False)
def effective_count(weights: Floats) -> float:
    """The number of equal weights that would average as well."""
    return float(weights.sum() ** 2 / (weights * weights).sum())


@kernel(nogil=False)
def _of_each_point(points: Floats, shares: Floats, walked_s: float) -> Floats:
    variances = np.empty(points.shape[1])
    for g in range(len(variances)):
        variances[g] = points[WANDER, g] * shares[int(points[TIME, g])] + points[WALK, g] * walked_s
    return variances


@kernel(nogil=False)
def _variances_of_mean(weights: Floats, points: Floats, times_s: Floats, slice_s: float) -> Floats:
    n, decay = max(effective_count(weights), 1.0), np.exp(-slice_s / times_s)
    shares = (1 + decay) / (n * (1 - decay)) - 2 * decay * (1 - decay**n) / (n * (1 - decay)) ** 2
    gain, white = slice_average(times_s, slice_s)
    return _of_each_point(points, gain * shares + white / n, 0.0)


@kernel(nogil=False)
def _fading(
    belief: Floats, points: Floats, times_s: Floats, trials: Floats, noise: float, slice_s: float
) -> tuple[Floats, float]:
    wander, walk = np.zeros(len(times_s)), 0.0
    for g in range(len(belief)):
        wander[int(points[TIME, g])] += belief[g] * points[WANDER, g]
        walk += belief[g] * points[WALK, g]
    decay = np.exp(-slice_s / _best_bandwidth(trials, noise, wander, times_s, walk, slice_s))
    factors, factor, has_begun = np.empty(len(trials)), 1.0, False
    for index in range(len(trials)):
        factors[index], has_begun = factor + 1e-9, has_begun or trials[index] > 0
        factor *= decay if has_begun and factor > 1e-30 else 1.0
    # With slices like these for as long as it takes, this is what the best linear filter achieves.
    roughness = noise * len(trials) * slice_s / trials.sum() + 2 * (wander * times_s).sum()
    return factors, float(np.sqrt(walk * roughness))


@kernel(nogil=False)
def _noise_shares(weights: Floats, times_s: Floats, slice_s: float) -> tuple[Floats, float]:
    """What an average keeps of wander of each correlation time, and of a random walk, in seconds of it."""
    decay, nearer, shares = np.exp(-slice_s / times_s), np.zeros(len(times_s)), np.zeros(len(times_s))
    beyond, walked_s = 1.0, 0.0
    for weight in weights:
        for k in range(len(times_s)):
            shares[k] += weight * (weight + 2 * nearer[k])
            nearer[k] = decay[k] * (nearer[k] + weight)
        walked_s += (beyond - weight / 2) ** 2 * slice_s
        beyond -= weight
    gain, white = slice_average(times_s, slice_s)
    return gain * shares + white * np.sum(weights * weights), walked_s


@kernel(nogil=False)
def _best_bandwidth(
    trials: Floats, noise: float, wander: Floats, times_s: Floats, walk: float, slice_s: float
) -> float:
    best_s, least, weights = BANDWIDTHS_S[-1], np.inf, np.empty(len(trials))
    for bandwidth_s in BANDWIDTHS_S[::-1]:
        factor, decay, squares = 1.0, np.exp(-slice_s / bandwidth_s), 0.0
        for index in range(len(trials)):
            weights[index] = factor * trials[index]
            squares += factor * weights[index]
            factor *= decay if squares else 1.0
        total = weights.sum()
        shares, walked_s = _noise_shares(weights / total, times_s, slice_s)
        variance = noise * squares / total**2 + (wander * shares).sum() + walk * walked_s
        if not variance < least:
            break
        best_s, least = bandwidth_s, variance
    return float(best_s)
