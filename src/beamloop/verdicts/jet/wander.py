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
from beamloop.verdicts.jet.upset import KIND_VARIANCES, SHAPE_OF, Upsets, fit_upsets
from beamloop.verdicts.mixture import Floats

DRIFT_TIME_S = 25.0  # The correlation time of drift. Real jets have shown 18 to 29 s.
# Over a gap, drift is taken for a random walk for this long, which allows for a longer correlation time than that.
LONGEST_WALK_S = 90.0
SPREAD = 0.04  # The chance that the drift, or the wander, moves to each neighbouring size between two epochs.
# Wander that is at least this slow can hardly be told from drift. A jet is rarely taken to have both.
SLOW_WANDER_S, BOTH_SLOW_WEIGHT = 2.0, 0.05
STRONG_DRIFT = 0.2  # No stay tells a drift or a slow wander of this size from a slow upset.
# An average near a move gives a slice less weight the further it lies from the move, on one of these time scales.
BANDWIDTHS_S = 0.15 * 1.6 ** np.arange(16)

# The rows of a grid's points: the wander's variance and the index of its time, and the drift's walk and variance.
_WANDER, _TIME, _WALK, _DRIFT = range(4)
_FORGOTTEN = 10.0  # After so many correlation times nothing is left of a wander.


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


class Filtered(NamedTuple):
    """What the filters make of a series. The last axis of each array is that of the grid's points."""

    log_likelihood: Floats
    level: Floats  # The constant plus the drift, at the end of the series.
    variance: Floats  # Of that level.
    scores: Floats  # For each shape: the slope of the log likelihood with its height,
    information: Floats  # the curvature,
    shape_levels: Floats  # and the level that a height of 1 would leave.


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
        fit = Filtered(*_filtered(*series, jumps, widths_s, shapes, self._points, self._times_s))
        return fit_upsets(fit.log_likelihood, fit.scores[SHAPE_OF], fit.information[SHAPE_OF], KIND_VARIANCES)

    def towards_the_move(self, bins: Series, widths_s: Floats, shapes: Floats, points: Table) -> Filtered:
        """Filters bins that are in order of their distance from a move, the furthest first, for these grid points."""
        values, noise, widths_s, shapes = (each[..., ::-1].copy() for each in (*bins, widths_s, shapes))
        jumps, chosen = np.zeros(len(values)), self._points.take(points, axis=1)
        return Filtered(*_filtered(values, noise, jumps, widths_s, shapes, chosen, self._times_s))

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
        variances[g] = points[_WANDER, g] * shares[int(points[_TIME, g])] + points[_WALK, g] * walked_s
    return variances


@kernel(nogil=False)
def _variances_of_mean(weights: Floats, points: Floats, times_s: Floats, slice_s: float) -> Floats:
    n, decay = max(effective_count(weights), 1.0), np.exp(-slice_s / times_s)
    shares = (1 + decay) / (n * (1 - decay)) - 2 * decay * (1 - decay**n) / (n * (1 - decay)) ** 2
    gain, white = _slice_average(times_s, slice_s)
    return _of_each_point(points, gain * shares + white / n, 0.0)


@kernel(nogil=False)
def _fading(
    belief: Floats, points: Floats, times_s: Floats, trials: Floats, noise: float, slice_s: float
) -> tuple[Floats, float]:
    wander, walk = np.zeros(len(times_s)), 0.0
    for g in range(len(belief)):
        wander[int(points[_TIME, g])] += belief[g] * points[_WANDER, g]
        walk += belief[g] * points[_WALK, g]
    decay = np.exp(-slice_s / _best_bandwidth(trials, noise, wander, times_s, walk, slice_s))
    factors, factor, has_begun = np.empty(len(trials)), 1.0, False
    for index in range(len(trials)):
        factors[index], has_begun = factor + 1e-9, has_begun or trials[index] > 0
        factor *= decay if has_begun and factor > 1e-30 else 1.0
    # With slices like these for as long as it takes, this is what the best linear filter achieves.
    roughness = noise * len(trials) * slice_s / trials.sum() + 2 * (wander * times_s).sum()
    return factors, float(np.sqrt(walk * roughness))


@kernel(nogil=False)
def _slice_average(times_s: Floats, slice_s: float) -> tuple[Floats, Floats]:
    """A slice averages the wander over its length, and so varies less from its neighbour than an instant does.

    The averages are like instants of wander with `gain` times the variance, plus white noise of the negative variance
    `white`. At high hit rates a filter that ignores this takes the wander for slower than it is, or for drift.
    """
    x = slice_s / times_s
    gain = (np.sinh(np.minimum(x, _FORGOTTEN) / 2) / (x / 2)) ** 2
    return gain, 2 * (x + np.expm1(-x)) / x**2 - gain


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
    gain, white = _slice_average(times_s, slice_s)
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


@kernel(fastmath={"contract", "reassoc", "arcp"})
def _filtered(
    values: Floats,
    noise: Floats,
    jumps: Floats,
    widths_s: Floats,
    shapes: Floats,
    points: Floats,
    times_s: Floats,
) -> tuple[Floats, Floats, Floats, Floats, Floats, Floats]:
    """One Kalman filter for each grid point. Its state is the constant c, the drift d and the wander w.

    Each value is a mean over its width. Each shape goes through the same filters as the values. The results are the
    fields of `Filtered`.
    """
    wander, drift, size = points[_WANDER].copy(), points[_DRIFT].copy(), points.shape[1]
    c, d, w, misfit, product = np.zeros(size), np.zeros(size), np.zeros(size), np.zeros(size), np.ones(size)
    cc, dd, ww = np.full(size, 100.0), drift.copy(), wander.copy()
    cd, cw, dw = np.zeros(size), np.zeros(size), np.zeros(size)
    gains_c, gains_d, gains_w = np.empty(size), np.empty(size), np.empty(size)
    inverses, surprises = np.empty(size), np.empty(size)
    of_shapes = np.zeros((len(shapes), 5, size))  # Each one's c, d and w, its score and its information.
    loading, white, decay, slow = np.empty(size), np.empty(size), np.empty(size), 1.0
    widths, log_counting = (0.0, 0.0), 0.0
    for step in range(len(values)):
        value, counting, jump = values[step], min(noise[step], 1e30), jumps[step]
        own_and_next = widths_s[step], widths_s[step + 1] if step + 1 < len(values) else 0.0
        if own_and_next != widths:
            widths, slow = own_and_next, np.exp(-(own_and_next[0] + own_and_next[1]) / 2 / DRIFT_TIME_S)
            _set_widths(widths[0], widths[1], points, times_s, loading, white, decay)
        for g in range(size):
            with_c = cc[g] + jump + cd[g] + loading[g] * cw[g]
            with_d = cd[g] + dd[g] + loading[g] * dw[g]
            with_w = cw[g] + dw[g] + loading[g] * ww[g]
            inverse = 1.0 / (with_c + with_d + loading[g] * with_w + counting + white[g])
            surprise = value - c[g] - d[g] - loading[g] * w[g]
            gain_c, gain_d, gain_w = with_c * inverse, with_d * inverse, with_w * inverse
            misfit[g] += surprise * surprise * inverse
            product[g] *= counting * inverse
            gains_c[g], gains_d[g], gains_w[g] = gain_c, gain_d, gain_w
            inverses[g], surprises[g] = inverse, surprise
            c[g] += gain_c * surprise
            d[g] = slow * (d[g] + gain_d * surprise)
            w[g] = decay[g] * (w[g] + gain_w * surprise)
            cc[g] += jump - gain_c * with_c
            cd[g] = slow * (cd[g] - gain_c * with_d)
            cw[g] = decay[g] * (cw[g] - gain_c * with_w)
            dw[g] = slow * decay[g] * (dw[g] - gain_d * with_w)
            dd[g] = drift[g] + slow * slow * (dd[g] - gain_d * with_d - drift[g])
            ww[g] = wander[g] + decay[g] * decay[g] * (ww[g] - gain_w * with_w - wander[g])
        for shape in range(len(shapes)):
            height, own = shapes[shape, step], of_shapes[shape]
            own_c, own_d, own_w, score, information = own[0], own[1], own[2], own[3], own[4]
            for g in range(size):
                news = height - own_c[g] - own_d[g] - loading[g] * own_w[g]
                score[g] += news * inverses[g] * surprises[g]
                information[g] += news * inverses[g] * news
                own_c[g] += gains_c[g] * news
                own_d[g] = slow * (own_d[g] + gains_d[g] * news)
                own_w[g] = decay[g] * (own_w[g] + gains_w[g] * news)
        log_counting += np.log(counting)
        # Logarithms cost more than all the rest, so they are taken of products that are too short to underflow.
        if step % 32 == 31 or step == len(values) - 1:
            for g in range(size):
                misfit[g] -= np.log(product[g])
                product[g] = 1.0
    return (
        -0.5 * (misfit + log_counting),
        c + d,
        cc + 2 * cd + dd,
        of_shapes[:, 3].copy(),
        of_shapes[:, 4].copy(),
        of_shapes[:, 0] + of_shapes[:, 1],
    )


@kernel(nogil=False)
def _set_widths(
    width_s: float,
    next_s: float,
    points: Floats,
    times_s: Floats,
    loading: Floats,
    white: Floats,
    decay: Floats,
) -> None:
    """For each grid point: the share of the wander in a mean, its white noise, and the decay to the next mean."""
    gains, whites = _slice_average(times_s, width_s)
    apart = np.minimum(width_s / times_s, _FORGOTTEN) + np.minimum(next_s / times_s, _FORGOTTEN)
    loadings, decays = np.sqrt(gains), np.exp(-apart / 2)
    for g in range(len(loading)):
        time = int(points[_TIME, g])
        loading[g], decay[g] = loadings[time], decays[time]
        white[g] = points[_WANDER, g] * whites[time] - points[_WALK, g] * width_s / 6
