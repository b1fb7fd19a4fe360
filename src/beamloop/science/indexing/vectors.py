"""Finding real-space vectors v for which q . v is nearly a whole number at many peaks.

Trial vectors lie on rings. Along a ring, q . v is `offset + a cos + b sin`, and only its fraction matters. So it
is computed in 16-bit integers, where 65536 is one turn and overflow does the rounding. Opposite points of a ring share
both products.
"""

import math
from typing import NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel, step
from beamloop.science.compile.simd import (
    WIDTH,
    WORDS,
    Lanes,
    above,
    filled,
    filled_words,
    larger,
    load,
    load_words,
    multiply_add,
    places,
    rounded,
    store,
    where,
)
from beamloop.science.indexing.algebra import Floats

Singles: TypeAlias = npt.NDArray[np.float32]
Shorts: TypeAlias = npt.NDArray[np.int16]
Vector: TypeAlias = tuple[float, float, float]

ARC = (
    2 * WORDS
)  # Half of an arc's points lie side by side, and half opposite them. It nominates one candidate.
MAX_ARCS = 48
_MAX_PEAKS = 252  # Their penalties fit 16 bits.
_RADIUS = 1024  # Of the circles below. Balances their rounding against that of `a` and `b`.

# Cosines and sines for rings of 1, 2, ... MAX_ARCS arcs, back to back.
_ANGLES = np.concatenate(
    [np.arange(n * ARC).reshape(2, n, WORDS).swapaxes(0, 1).ravel() / n for n in range(1, MAX_ARCS + 1)]
) * (2 * np.pi / ARC)
_COS, _SIN = (np.rint(_RADIUS * wave(_ANGLES)).astype(np.int16) for wave in (np.cos, np.sin))
_WIDTHS = (0.35, 0.28, 0.23, 0.2)  # In turns. At each step of `polish`, a peak further off has no say.


class Room(NamedTuple):
    """The buffers of `scan_rings`. A search scans hundreds of times, and each allocation costs as much as a ring."""

    along: Singles
    terms: Shorts
    penalties: npt.NDArray[np.uint16]
    nominees: npt.NDArray[np.int64]  # Penalty, ring and point, packed to sort as one.


@kernel()
def room_for(n_rings: int) -> Room:
    return Room(
        np.empty((3, _MAX_PEAKS + WIDTH), np.float32),
        np.empty((3, _MAX_PEAKS + WIDTH), np.int16),
        np.empty(MAX_ARCS * ARC, np.uint16),
        np.empty(n_rings * MAX_ARCS, np.int64),
    )


@kernel()
def empty_points(count: int) -> Singles:
    """Rows of x, y, z and the score, with room for whole lanes."""
    return np.zeros((4, -(-count // WIDTH) * WIDTH), np.float32)


@step(forceinline=True)
def _distance(phase: Lanes) -> Lanes:
    """To the nearest whole turn, but at most a quarter: a peak of another lattice can cost no more than that."""
    size = where(phase < 0, 0 - phase, phase)
    return where(above(size, 16383), 16383, size)


@step(forceinline=True)
def _terms_of(terms: Shorts, peak: int) -> tuple[Lanes, Lanes, Lanes]:
    at = np.uint64(peak)
    return filled_words(terms[0, at]), filled_words(terms[1, at]), filled_words(terms[2, at])


@step(forceinline=True)
def _charge(terms: tuple[Lanes, Lanes, Lanes], cos: Lanes, sin: Lanes, near: Lanes, far: Lanes) -> Lanes:
    """Takes one peak's distances from those of the near points, and of the opposite ones."""
    offset, a, b = terms
    around = a * cos - (0 - b) * sin
    return near - _distance(around - (0 - offset)), far - _distance(around - offset)


@step(forceinline=True)
def _add_penalties(
    terms: Shorts, n_peaks: int, first: int, n_arcs: int, total: npt.NDArray[np.uint16]
) -> None:
    zero = filled_words(0)
    for point in range(0, n_arcs * ARC, WORDS):
        store(total, point, zero)
    for peak in range(0, n_peaks, 4):
        one, two = _terms_of(terms, peak), _terms_of(terms, peak + 1)
        three, four = _terms_of(terms, peak + 2), _terms_of(terms, peak + 3)
        for arc in range(n_arcs):
            point = arc * ARC
            cos, sin = load_words(_COS, first + point), load_words(_SIN, first + point)
            near, far = _charge(one, cos, sin, zero, zero)
            near, far = _charge(two, cos, sin, near, far)
            near, far = _charge(three, cos, sin, near, far)
            near, far = _charge(four, cos, sin, near, far)
            # `+` would saturate.
            store(total, point, load_words(total, point) - (0 - ((0 - near) >> 6 & 1023)))
            store(total, point + WORDS, load_words(total, point + WORDS) - (0 - ((0 - far) >> 6 & 1023)))


@step()
def scan_rings(
    q: Singles, axes: Floats, rings: Floats, step_a: float, keep: int, room: Room, points: Singles
) -> int:
    """Puts up to `keep` of the most promising points on rings about `axes[2]` in `points`, and says how many.

    A ring is (height, radius). `q` has at most `_MAX_PEAKS` rows.
    """
    along, terms, total, nominees = room
    n, count = len(q), 0
    for axis in range(3):
        x, y, z = 65536 * axes[axis, 0], 65536 * axes[axis, 1], 65536 * axes[axis, 2]
        for peak in range(n):
            along[axis, peak] = x * q[peak, 0] + y * q[peak, 1] + z * q[peak, 2]
        store(along, axis * along.shape[1] + n, filled(0))
    for ring in range(len(rings)):
        for axis in range(3):
            scale = rings[ring, 0] if axis == 2 else rings[ring, 1] / _RADIUS
            for peak in range(0, n, WIDTH):
                term = rounded(load(along, axis * along.shape[1] + peak) * scale)
                store(terms, (axis + 1) % 3 * terms.shape[1] + peak, term)  # It keeps the low 16 bits.
        arcs = min(MAX_ARCS, int(2 * math.pi * rings[ring, 1] / step_a / ARC + 0.7) or 1)
        first = arcs * (arcs - 1) // 2 * ARC
        _add_penalties(terms, n, first, arcs, total)
        for arc in range(arcs):
            best = np.uint32(0xFFFFFFFF)
            for point in range(ARC):
                best = min(best, np.uint32(total[np.uint64(arc * ARC + point)] << 8 | point))
            nominees[count] = (np.int64(best) >> 8 << 40) + (ring << 20) + first + arc * ARC + (best & 255)
            count += 1
    _put_smallest_first(nominees[:count], keep)
    for k in range(min(keep, count)):
        ring, point = nominees[k] >> 20 & 0xFFFFF, nominees[k] & 0xFFFFF
        x, y = rings[ring, 1] * _COS[point] / _RADIUS, rings[ring, 1] * _SIN[point] / _RADIUS
        for i in range(3):
            points[i, k] = x * axes[0, i] + y * axes[1, i] + rings[ring, 0] * axes[2, i]
    return min(keep, count)


@step()
def _put_smallest_first(keys: npt.NDArray[np.int64], keep: int) -> None:
    """The `keep` smallest, in no order."""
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


@step()
def polish(q: Singles, points: Singles, count: int) -> None:
    """Moves the first `count` points to where their peaks fit best. A score is about how many peaks then fit.

    These are steps of reweighted least squares. All points share one curvature, so that they move side by side
    in vector registers.
    """
    move, row = _mobility(q), points.shape[1]
    for first in range(0, row, WIDTH):
        point = load(points, first), load(points, row + first), load(points, 2 * row + first)
        pull = nothing = filled(0), filled(0), filled(0), filled(0)
        for width in _WIDTHS:
            pull, sharpness = nothing, filled(-1 / width**2)
            for peak in range(len(q) if first < count else 0):
                at = filled(q[peak, 0]), filled(q[peak, 1]), filled(q[peak, 2])
                pull = _pulled(at, point, sharpness, pull)
            point = _moved(point, pull, move)
        for i in range(3):
            store(points, i * row + first, point[i])
        store(points, 3 * row + first, where(places() < count - first, pull[3], 0))


@step(forceinline=True)
def _mobility(q: Singles) -> tuple[Vector, Vector, Vector]:
    """The inverse of the curvature for one peak."""
    xx = yy = zz = 1e-4 * len(q)  # Holds a point still along a direction that the peaks say little about.
    xy = xz = yz = 0.0
    for peak in range(len(q)):
        x, y, z = q[peak, 0], q[peak, 1], q[peak, 2]
        xx, yy, zz, xy, xz, yz = xx + x * x, yy + y * y, zz + z * z, xy + x * y, xz + x * z, yz + y * z
    a, b, c = yy * zz - yz * yz, xz * yz - xy * zz, xy * yz - xz * yy
    d, e, f = xx * zz - xz * xz, xy * xz - xx * yz, xx * yy - xy * xy
    s = len(q) / (xx * a + xy * b + xz * c)
    return (s * a, s * b, s * c), (s * b, s * d, s * e), (s * c, s * e, s * f)


@step(forceinline=True)
def _dot(one: Lanes, other: Lanes) -> Lanes:
    return multiply_add(one[0], other[0], multiply_add(one[1], other[1], one[2] * other[2]))


@step(forceinline=True)
def _pulled(peak: Lanes, point: Lanes, sharpness: Lanes, pull: Lanes) -> Lanes:
    """Adds one peak to the three components of `pull`, and its weight to the fourth."""
    turns = _dot(peak, point)
    miss = turns - rounded(turns)
    root = larger(multiply_add(sharpness * miss, miss, 1), 0)
    weight = root * root
    force = weight * miss
    return (
        multiply_add(force, peak[0], pull[0]),
        multiply_add(force, peak[1], pull[1]),
        multiply_add(force, peak[2], pull[2]),
        pull[3] + weight,
    )


@step(forceinline=True)
def _moved(point: Lanes, pull: Lanes, move: tuple[Vector, Vector, Vector]) -> Lanes:
    scale = 1 / (pull[3] + 1)
    return (
        point[0] - scale * _dot(pull, move[0]),
        point[1] - scale * _dot(pull, move[1]),
        point[2] - scale * _dot(pull, move[2]),
    )
