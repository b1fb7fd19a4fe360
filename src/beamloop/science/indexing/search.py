"""From single lattice vectors to a basis: the first on a shell, the second on a cone about it, the third beside them.

Each step keeps only the peaks that fit the vectors so far, so spurious peaks and other crystals fall away. Each vector
is free within the cell's tolerance, so a cell that is a little off costs trial points, not peaks.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import kernel, step
from beamloop.science.compile.simd import WIDTH, bits, filled, lane, larger, load, lowest_bit, store, where
from beamloop.science.indexing.algebra import Floats, cross, determinant, normalise, product
from beamloop.science.indexing.vectors import (
    ARC,
    MAX_ARCS,
    Room,
    Singles,
    empty_points,
    polish,
    room_for,
    scan_rings,
)

MIN_PEAKS = 5
_FITS = 0.22  # A peak fits a vector when q . v is this close to a whole number.
_NEAR_SHAPES = 32  # Strained cells that are tried for one first vector.
_THIRDS = 16  # Of those, the ones that start a third vector.
_SECONDS = 2  # Second vectors that are followed up for one first vector.


class _Work(NamedTuple):
    """The buffers of `_complete`."""

    room: Room
    axes: Floats
    trial: Floats
    cone: Floats
    on_first: Singles
    on_both: Singles
    seconds: Singles
    thirds: Singles


@kernel()
def propose(
    q: Floats, shapes: Floats, to_reduced: Floats, step_turns: float, n_firsts: int
) -> tuple[Floats, Floats]:
    """Up to `n_firsts` reduced bases, and for each about how many peaks it fits. See `lattice.Route`."""
    across = along = 0.0
    for peak in range(len(q)):
        across += (q[peak, 0] ** 2 + q[peak, 1] ** 2) / (2 * len(q))
        along += q[peak, 2] ** 2 / len(q)
    # The Ewald sphere is shallow, so the peaks say less about a vector's component along the beam.
    finest_a, coarsest_a = 2 * math.pi * shapes[-1, 0] / (ARC * MAX_ARCS), shapes[0, 0] / 8
    step_a = min(max(step_turns / math.sqrt(across), finest_a), coarsest_a)
    height_step_a = min(max(step_turns / math.sqrt(along), finest_a), coarsest_a)
    axes = np.zeros((3, 3))
    axes[0, 0] = axes[1, 1] = axes[2, 2] = 1
    rings = shell_rings(shapes[0, 0], shapes[-1, 0], step_a, height_step_a)
    peaks, firsts = np.empty((len(q), 3), np.float32), empty_points(8 * n_firsts)
    for peak in range(len(q)):
        for i in range(3):
            peaks[peak, i] = q[peak, i]
    work = _Work(
        room_for(max(len(rings), _NEAR_SHAPES)),
        axes,
        np.empty((2, 3)),
        np.empty((_NEAR_SHAPES, 2)),
        np.empty((len(q), 3), np.float32),
        np.empty((len(q), 3), np.float32),
        empty_points(WIDTH),
        empty_points(_THIRDS),
    )
    polish(peaks, firsts, scan_rings(peaks, axes, rings, step_a, 8 * n_firsts, work.room, firsts))
    bases, counts = np.zeros((n_firsts, 3, 3)), np.zeros(n_firsts)
    found = np.empty((3, 3))
    for k in range(n_firsts):
        if not _take_best(firsts, step_a, found[0]):
            break
        counts[k] = _complete(peaks, shapes, step_a, found, work)
        basis = product(to_reduced, found)
        hand = math.copysign(1, determinant(basis))
        for i in range(3):
            for j in range(3):
                bases[k, i, j] = hand * basis[i, j]
        if counts[k] > 0.7 * len(q) and counts[k] > 12:
            break
    return bases, counts


@kernel()
def shell_rings(shortest_a: float, longest_a: float, step_a: float, height_step_a: float) -> Floats:
    """Rings that cover the upper half of a thick shell. The lower half holds the same vectors, negated."""
    layers = int(longest_a / height_step_a) + 1
    rings = np.empty((layers * (int(longest_a / step_a) + 2), 2))
    count = 0
    for layer in range(layers):
        low, high = layer * longest_a / layers, (layer + 1) * longest_a / layers
        inner = math.sqrt(max(shortest_a**2 - high**2, 0))
        outer = math.sqrt(longest_a**2 - low**2)
        n = int((outer - inner) / step_a) + 1
        for ring in range(n):
            rings[count, 0], rings[count, 1] = (low + high) / 2, inner + (ring + 0.5) * (outer - inner) / n
            count += 1
    return rings[:count]


@step()
def _take_best(points: Singles, step_a: float, out: Floats) -> float:
    """Copy the best point to `out` and return its score. It and its near copies then score 0."""
    row, highest, score, best = points.shape[1], filled(0), np.float32(0), 0
    for k in range(0, row, WIDTH):
        highest = larger(load(points, 3 * row + k), highest)
    for k in range(WIDTH):
        score = max(score, lane(highest, k))
    for k in range(row - WIDTH, -1, -WIDTH):
        equal = bits(load(points, 3 * row + k) == score)
        best = k + lowest_bit(equal) if equal else best
    for i in range(3):
        out[i] = points[i, best]
    for k in range(0, row, WIDTH):
        x, y, z = load(points, k) - out[0], load(points, row + k) - out[1], load(points, 2 * row + k) - out[2]
        near = x * x + y * y + z * z * (1 / 9) < step_a**2
        store(points, 3 * row + k, where(near, 0, load(points, 3 * row + k)))
    return float(score)


@step(forceinline=True)
def _miss(q: Singles, peak: int, vector: Floats) -> float:
    turns = q[peak, 0] * vector[0] + q[peak, 1] * vector[1] + q[peak, 2] * vector[2]
    return float(turns - np.rint(turns))


@step()
def _keep_fitting(q: Singles, vector: Floats, kept: Singles) -> int:
    count = 0
    for peak in range(len(q)):
        fits = abs(_miss(q, peak, vector)) < _FITS
        for i in range(3):
            kept[np.uint64(count), i] = q[peak, i]
        count += fits
    return count


@step()
def _complete(q: Singles, shapes: Floats, step_a: float, found: Floats, work: _Work) -> float:
    """Fill in `found[1]` and `found[2]`, and return about how many peaks fit all three vectors."""
    axes, trial, seconds, thirds = work.axes, work.trial, work.seconds, work.thirds
    for i in range(3):
        axes[1, i], axes[2, i] = 0, found[0, i]
    length_a = normalise(axes[2])
    on_first = work.on_first[: _keep_fitting(q, found[0], work.on_first)]
    if len(on_first) < MIN_PEAKS or not 0.99 * shapes[0, 0] < length_a < 1.01 * shapes[-1, 0]:
        return 0.0
    start, beyond = 0, len(shapes) - _NEAR_SHAPES
    while start < beyond:
        middle = (start + beyond) // 2
        start, beyond = (
            (middle + 1, beyond) if shapes[middle + _NEAR_SHAPES // 2, 0] < length_a else (start, middle)
        )
    near = shapes[start : start + _NEAR_SHAPES]
    axes[1, int(abs(axes[2, 0]) > 0.5)] = 1
    cross(axes[1], axes[2], axes[0])
    normalise(axes[0])
    cross(axes[2], axes[0], axes[1])
    cone = work.cone[: _fill_cone(near, length_a, step_a, work.cone)]
    polish(on_first, seconds, scan_rings(on_first, axes, cone, step_a, WIDTH, work.room, seconds))
    best = 0.0
    for _ in range(_SECONDS):
        if _take_best(seconds, step_a, trial[0]) <= best:
            break
        on_both = work.on_both[: _keep_fitting(on_first, trial[0], work.on_both)]
        if len(on_both) < MIN_PEAKS:
            break
        _fill_thirds(shapes[start + (_NEAR_SHAPES - _THIRDS) // 2 :], length_a, axes, trial[0], thirds)
        polish(on_both, thirds, _THIRDS)
        _take_best(thirds, step_a, trial[1])
        count = _count(on_both, found[0], trial[0], trial[1])
        if count > best:
            best = count
            for i in range(3):
                found[1, i], found[2, i] = trial[0, i], trial[1, i]
    return best


@step()
def _fill_cone(shapes: Floats, length_a: float, step_a: float, rings: Floats) -> int:
    """Rings for the second vector: those of these shapes, without any that lies close to another."""
    count = 0
    for shape in range(len(shapes)):
        scale = length_a / shapes[shape, 0]
        height, radius = scale * shapes[shape, 1], scale * shapes[shape, 2]
        nearest = step_a**2
        for ring in range(count):
            nearest = min(nearest, (rings[ring, 0] - height) ** 2 + (rings[ring, 1] - radius) ** 2)
        if nearest > 0.4 * step_a**2:
            rings[count, 0], rings[count, 1] = height, radius
            count += 1
    return count


@step()
def _fill_thirds(shapes: Floats, length_a: float, axes: Floats, second: Floats, points: Singles) -> None:
    """Starting points on both sides of the first two vectors, since those may both have come out negated."""
    cross(axes[2], second, axes[1])
    normalise(axes[1])
    cross(axes[1], axes[2], axes[0])
    for k in range(_THIRDS):
        scale, side = length_a / shapes[k, 0], 1 - 2 * (k % 2)
        for i in range(3):
            points[i, k] = scale * (
                shapes[k, 3] * axes[2, i] + shapes[k, 4] * axes[0, i] + side * shapes[k, 5] * axes[1, i]
            )


@step()
def _count(q: Singles, first: Floats, second: Floats, third: Floats) -> float:
    count = 0.0
    for peak in range(len(q)):
        miss = _miss(q, peak, first) ** 2 + _miss(q, peak, second) ** 2 + _miss(q, peak, third) ** 2
        count += max(1 - miss * (1 / 0.3**2), 0) ** 2
    return count
