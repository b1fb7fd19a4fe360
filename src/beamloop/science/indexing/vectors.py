"""Finding real-space vectors v for which q . v is nearly a whole number at many peaks.

Trial vectors lie on rings. Along a ring, q . v is `offset + a cos + b sin`, and only its fraction matters. So it
is computed in 16-bit integers, where 65536 is one turn and overflow does the rounding. The casts after every
operation are what lets the compiler keep 16-bit lanes.
"""

import math
from typing import TypeAlias

import numpy as np
import numpy.typing as npt

from beamloop.science.indexing.algebra import Floats, dot, inverse
from beamloop.science.jit import kernel

Singles: TypeAlias = npt.NDArray[np.float32]
Shorts: TypeAlias = npt.NDArray[np.int16]

ARC = 64  # Points of a ring are handled, and nominate one candidate, in arcs of this many.
MAX_ARCS = 48
_RADIUS = 1024  # Of the circles below. Balances their rounding against that of `a` and `b`.

# Cosines and sines for rings of 1, 2, ... MAX_ARCS arcs, back to back.
_ANGLES = np.concatenate([np.arange(n * ARC) * (2 * np.pi / (n * ARC)) for n in range(1, MAX_ARCS + 1)])
_COS, _SIN = (np.rint(_RADIUS * wave(_ANGLES)).astype(np.int16) for wave in (np.cos, np.sin))
_LANES = 32
_WIDTHS = (0.35, 0.3, 0.25, 0.22, 0.2)  # In turns. At each step of `polish`, a peak further off has no say.


@kernel()
def _distance(turns: int) -> np.uint16:
    """To the nearest whole turn, but at most a quarter: a peak of another lattice can cost no more than that."""
    phase = np.int16(turns)
    return min(np.uint16(max(phase, np.int16(-phase))), np.uint16(16383))


@kernel()
def _add_penalties(terms: Shorts, cos: Shorts, sin: Shorts, total: npt.NDArray[np.uint16]) -> None:
    for point in range(len(cos)):
        total[point] = 0
    for peak in range(0, terms.shape[1], 4):
        o0, a0, b0 = terms[0, peak], terms[1, peak], terms[2, peak]
        o1, a1, b1 = terms[0, peak + 1], terms[1, peak + 1], terms[2, peak + 1]
        o2, a2, b2 = terms[0, peak + 2], terms[1, peak + 2], terms[2, peak + 2]
        o3, a3, b3 = terms[0, peak + 3], terms[1, peak + 3], terms[2, peak + 3]
        for point in range(len(cos)):
            c, s = cos[point], sin[point]
            four = (
                _distance(o0 + a0 * c + b0 * s)
                + _distance(o1 + a1 * c + b1 * s)
                + _distance(o2 + a2 * c + b2 * s)
                + _distance(o3 + a3 * c + b3 * s)
            )
            total[point] += np.uint16(four) >> np.uint16(6)


@kernel()
def scan_rings(q: Floats, axes: Floats, rings: Floats, step_a: float, keep: int) -> Singles:
    """The `keep` most promising points, as (3, keep), on rings about `axes[2]`. A ring is (height, radius).

    The penalties of at most 255 peaks fit their 16 bits.
    """
    n = len(q)
    along = np.empty((3, n), np.float32)
    for axis in range(3):
        for peak in range(n):
            along[axis, peak] = 65536 * dot(q[peak], axes[axis])
    terms = np.zeros((3, (n + 3) // 4 * 4), np.int16)
    total = np.empty(MAX_ARCS * ARC, np.uint16)
    nominees = np.empty(len(rings) * MAX_ARCS, np.int64)  # Penalty, ring and point, packed to sort as one.
    count = 0
    for ring in range(len(rings)):
        height, radius = np.float32(rings[ring, 0]), np.float32(rings[ring, 1] / _RADIUS)
        for peak in range(n):
            terms[0, peak] = np.int32(along[2, peak] * height)
            terms[1, peak] = np.int32(np.rint(along[0, peak] * radius))
            terms[2, peak] = np.int32(np.rint(along[1, peak] * radius))
        arcs = min(MAX_ARCS, int(2 * math.pi * rings[ring, 1] / step_a / ARC + 0.7) or 1)
        first = arcs * (arcs - 1) // 2 * ARC
        _add_penalties(terms, _COS[first : first + arcs * ARC], _SIN[first : first + arcs * ARC], total)
        for arc in range(arcs):
            penalties = total[arc * ARC :]
            best = np.uint32(0xFFFFFFFF)
            for point in range(ARC):
                best = min(best, np.uint32(penalties[point] << 8 | point))
            nominees[count] = (np.int64(best) >> 8 << 40) + (ring << 20) + first + arc * ARC + (best & 255)
            count += 1
    chosen = smallest(nominees[:count], keep)
    points = np.empty((3, len(chosen)), np.float32)
    for k in range(len(chosen)):
        ring, point = chosen[k] >> 20 & 0xFFFFF, chosen[k] & 0xFFFFF
        x, y = rings[ring, 1] * _COS[point] / _RADIUS, rings[ring, 1] * _SIN[point] / _RADIUS
        for i in range(3):
            points[i, k] = x * axes[0, i] + y * axes[1, i] + rings[ring, 0] * axes[2, i]
    return points


@kernel()
def smallest(keys: npt.NDArray[np.int64], keep: int) -> npt.NDArray[np.int64]:
    """The `keep` smallest keys, in no order. Rearranges `keys`."""
    low, high = 0, len(keys) - 1
    while low < high and keep <= high:
        pivot, below = keys[(low + high) // 2], low
        keys[(low + high) // 2] = keys[high]
        for i in range(low, high):
            key = keys[i]
            keys[i] = keys[below]
            keys[below] = key
            below += key < pivot
        keys[high] = keys[below]
        keys[below] = pivot
        if below < keep:
            low = below + 1
        else:
            high = below - 1
    return keys[:keep]


@kernel(fastmath=True)
def polish(q: Floats, points: Singles) -> Singles:
    """Move each of the (3, m) points to where its peaks fit best. Returns about how many peaks each then fits.

    These are steps of reweighted least squares. All points share one curvature, so that they move side by side
    in vector registers.
    """
    n, m = len(q), points.shape[1]
    curvature = np.zeros((3, 3))
    for i in range(3):
        curvature[i, i] = 1e-4 * n  # Holds a point still along a direction that the peaks say little about.
        for j in range(3):
            for peak in range(n):
                curvature[i, j] += q[peak, i] * q[peak, j]
    move = inverse(curvature)
    scores = np.empty(m, np.float32)
    # Rows of one flat array: x, y, z, their three pulls, and the weight. So the compiler sees that none overlap.
    work = np.zeros(7 * _LANES, np.float32)
    for first in range(0, m, _LANES):
        used = min(_LANES, m - first)
        for i in range(3):
            for k in range(used):
                work[i * _LANES + k] = points[i, first + k]
        for width in _WIDTHS:
            _pull(q, np.float32(1 / width**2), work)
            for i in range(3):
                mx, my, mz = (
                    np.float32(n * move[i, 0]),
                    np.float32(n * move[i, 1]),
                    np.float32(n * move[i, 2]),
                )
                for k in range(_LANES):
                    pull = mx * work[3 * _LANES + k] + my * work[4 * _LANES + k] + mz * work[5 * _LANES + k]
                    work[i * _LANES + k] -= pull / (work[6 * _LANES + k] + np.float32(1))
        for k in range(used):
            scores[first + k] = work[6 * _LANES + k]
            for i in range(3):
                points[i, first + k] = work[i * _LANES + k]
    return scores


@kernel(fastmath=True)
def _pull(q: Floats, sharpness: np.float32, work: Singles) -> None:
    for k in range(3 * _LANES, 7 * _LANES):
        work[k] = 0
    for peak in range(len(q)):
        x, y, z = np.float32(q[peak, 0]), np.float32(q[peak, 1]), np.float32(q[peak, 2])
        for k in range(_LANES):
            miss = x * work[k] + y * work[_LANES + k] + z * work[2 * _LANES + k]
            miss -= np.rint(miss)
            weight = max(np.float32(1) - sharpness * miss * miss, np.float32(0))
            weight *= weight
            work[3 * _LANES + k] += weight * miss * x
            work[4 * _LANES + k] += weight * miss * y
            work[5 * _LANES + k] += weight * miss * z
            work[6 * _LANES + k] += weight
