"""Kalman filters for a constant, plus slow drift, plus faster wander, plus counting noise.

There is one filter for each point of a grid of such noises. `wander` has the grids, and what is believed of them.
"""

from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.verdicts.mixture import Floats

DRIFT_TIME_S = 25.0  # The correlation time of drift. Real jets have shown 18 to 29 s.
LEVEL_VARIANCE = 100.0  # Of the constant, before any value.
# The rows of a grid's points: the wander's variance and the index of its time, and the drift's walk and variance.
WANDER, TIME, WALK, DRIFT = range(4)

_FORGOTTEN = 10.0  # After so many correlation times nothing is left of a wander.
# So many filters run together. All their numbers lie in one array, at fixed distances, which lets the compiler use
# vector instructions. The names below are where each number starts.
_BLOCK = 16
_C, _D, _W, _CC, _DD, _WW, _CD, _CW, _DW, _MISFIT, _PRODUCT = range(0, 11 * _BLOCK, _BLOCK)
_GAIN_C, _GAIN_D, _GAIN_W, _INVERSE, _SURPRISE = range(11 * _BLOCK, 16 * _BLOCK, _BLOCK)
_OF_WANDER, _OF_DRIFT, _LOADING, _WHITE, _DECAY, _SHAPES = range(16 * _BLOCK, 22 * _BLOCK, _BLOCK)
# Each shape then has its own _C, _D and _W, and these two.
_SCORE, _INFORMATION, _A_SHAPE = range(3 * _BLOCK, 6 * _BLOCK, _BLOCK)


class Filtered(NamedTuple):
    """What the filters make of a series. The last axis of each array is that of the grid's points."""

    log_likelihood: Floats
    level: Floats  # The constant plus the drift, at the end of the series.
    variance: Floats  # Of that level.
    scores: Floats  # For each shape: the slope of the log likelihood with its height,
    information: Floats  # the curvature,
    shape_levels: Floats  # and the level that a height of 1 would leave.


@kernel(nogil=False)
def slice_average(times_s: Floats, slice_s: float) -> tuple[Floats, Floats]:
    """A slice averages the wander over its length, and so varies less from its neighbour than an instant does.

    The averages are like instants of wander with `gain` times the variance, plus white noise of the negative variance
    `white`. At high hit rates a filter that ignores this takes the wander for slower than it is, or for drift.
    """
    x = slice_s / times_s
    gain = (np.sinh(np.minimum(x, _FORGOTTEN) / 2) / (x / 2)) ** 2
    return gain, 2 * (x + np.expm1(-x)) / x**2 - gain


@kernel(fastmath={"contract", "reassoc", "arcp"})
def run_filters(
    values: Floats,
    noise: Floats,
    jumps: Floats,
    widths_s: Floats,
    shapes: Floats,
    points: Floats,
    times_s: Floats,
) -> tuple[Floats, Floats, Floats, Floats, Floats, Floats]:
    """The state of a filter is the constant c, the drift d and the wander w.

    Each value is a mean over its width. Each shape goes through the same filters as the values. The results are the
    fields of `Filtered`.
    """
    size, steps = points.shape[1], len(values)
    found, of_shapes = np.empty((3, size)), np.empty((3, len(shapes), size))
    is_new, slows, by_time = _by_width(widths_s, times_s)
    countings = np.minimum(noise, 1e30)
    log_counting, s = np.log(countings).sum(), np.empty(_SHAPES + len(shapes) * _A_SHAPE)
    for first in range(0, size, _BLOCK):
        s[:] = 0.0
        for g in range(_BLOCK):
            point = min(first + g, size - 1)
            s[_CC + g], s[_PRODUCT + g] = LEVEL_VARIANCE, 1.0
            s[_WW + g] = s[_OF_WANDER + g] = points[WANDER, point]
            s[_DD + g] = s[_OF_DRIFT + g] = points[DRIFT, point]
        for step in range(steps):
            if is_new[step]:
                # A mean over some time varies less than the drift at an instant, by this share.
                x = widths_s[step] / DRIFT_TIME_S
                lost = 1 - 2 * (x + np.expm1(-x)) / x**2
                for g in range(_BLOCK):
                    point = min(first + g, size - 1)
                    time = int(points[TIME, point])
                    s[_LOADING + g], s[_DECAY + g] = by_time[step, 0, time], by_time[step, 1, time]
                    s[_WHITE + g] = s[_OF_WANDER + g] * by_time[step, 2, time] - s[_OF_DRIFT + g] * lost
            _take_value(s, values[step], countings[step], jumps[step], slows[step])
            for shape in range(len(shapes)):
                _take_height(s, np.uint64(_SHAPES + shape * _A_SHAPE), shapes[shape, step], slows[step])
            # Logarithms cost more than all the rest, so they are taken of products that are too short to underflow.
            if step % 32 == 31 or step == steps - 1:
                for g in range(_BLOCK):
                    s[_MISFIT + g] -= np.log(s[_PRODUCT + g])
                    s[_PRODUCT + g] = 1.0
        for g in range(min(_BLOCK, size - first)):
            found[0, first + g] = -0.5 * (s[_MISFIT + g] + log_counting)
            found[1, first + g] = s[_C + g] + s[_D + g]
            found[2, first + g] = s[_CC + g] + 2 * s[_CD + g] + s[_DD + g]
            for shape in range(len(shapes)):
                own = _SHAPES + shape * _A_SHAPE + g
                of_shapes[0, shape, first + g] = s[own + _SCORE]
                of_shapes[1, shape, first + g] = s[own + _INFORMATION]
                of_shapes[2, shape, first + g] = s[own + _C] + s[own + _D]
    return found[0], found[1], found[2], of_shapes[0], of_shapes[1], of_shapes[2]


@kernel(inline="always")
def _take_value(s: Floats, value: float, counting: float, jump: float, slow: float) -> None:
    for g in range(_BLOCK):
        loading, decay, drift, wander = s[_LOADING + g], s[_DECAY + g], s[_OF_DRIFT + g], s[_OF_WANDER + g]
        with_c = s[_CC + g] + jump + s[_CD + g] + loading * s[_CW + g]
        with_d = s[_CD + g] + s[_DD + g] + loading * s[_DW + g]
        with_w = s[_CW + g] + s[_DW + g] + loading * s[_WW + g]
        inverse = 1.0 / (with_c + with_d + loading * with_w + counting + s[_WHITE + g])
        surprise = value - s[_C + g] - s[_D + g] - loading * s[_W + g]
        gain_c, gain_d, gain_w = with_c * inverse, with_d * inverse, with_w * inverse
        s[_MISFIT + g] += surprise * surprise * inverse
        s[_PRODUCT + g] *= counting * inverse
        s[_GAIN_C + g], s[_GAIN_D + g], s[_GAIN_W + g] = gain_c, gain_d, gain_w
        s[_INVERSE + g], s[_SURPRISE + g] = inverse, surprise
        s[_C + g] += gain_c * surprise
        s[_D + g] = slow * (s[_D + g] + gain_d * surprise)
        s[_W + g] = decay * (s[_W + g] + gain_w * surprise)
        s[_CC + g] += jump - gain_c * with_c
        s[_CD + g] = slow * (s[_CD + g] - gain_c * with_d)
        s[_CW + g] = decay * (s[_CW + g] - gain_c * with_w)
        s[_DW + g] = slow * decay * (s[_DW + g] - gain_d * with_w)
        s[_DD + g] = drift + slow * slow * (s[_DD + g] - gain_d * with_d - drift)
        s[_WW + g] = wander + decay * decay * (s[_WW + g] - gain_w * with_w - wander)


@kernel(inline="always")
def _take_height(s: Floats, start: np.uint64, height: float, slow: float) -> None:
    """The shape's own numbers begin at `start`. An unsigned index spares the test for a negative one."""
    for g in range(_BLOCK):
        own = start + np.uint64(g)
        c, d, w = own + np.uint64(_C), own + np.uint64(_D), own + np.uint64(_W)
        news = height - s[c] - s[d] - s[_LOADING + g] * s[w]
        s[own + np.uint64(_SCORE)] += news * s[_INVERSE + g] * s[_SURPRISE + g]
        s[own + np.uint64(_INFORMATION)] += news * s[_INVERSE + g] * news
        s[c] += s[_GAIN_C + g] * news
        s[d] = slow * (s[d] + s[_GAIN_D + g] * news)
        s[w] = s[_DECAY + g] * (s[w] + s[_GAIN_W + g] * news)


@kernel(nogil=False)
def _by_width(widths_s: Floats, times_s: Floats) -> tuple[Floats, Floats, Floats]:
    """For each value: whether its width or the next differs from those before, and the drift's decay to the next.

    Where they differ, also for each correlation time: the share of the wander in the mean, its decay to the next mean,
    and its white noise.
    """
    steps, last = len(widths_s), (0.0, 0.0)
    is_new, slows, by_time = np.zeros(steps), np.empty(steps), np.empty((steps, 3, len(times_s)))
    for step in range(steps):
        width_s, next_s = widths_s[step], widths_s[step + 1] if step + 1 < steps else 0.0
        if (width_s, next_s) == last:
            slows[step] = slows[step - 1]
            continue
        last, is_new[step], slows[step] = (width_s, next_s), 1, np.exp(-(width_s + next_s) / 2 / DRIFT_TIME_S)
        gains, whites = slice_average(times_s, width_s)
        for time, time_s in enumerate(times_s):
            apart = min(width_s / time_s, _FORGOTTEN) + min(next_s / time_s, _FORGOTTEN)
            by_time[step, 0, time], by_time[step, 1, time] = np.sqrt(gains[time]), np.exp(-apart / 2)
            by_time[step, 2, time] = whites[time]
    return is_new, slows, by_time
