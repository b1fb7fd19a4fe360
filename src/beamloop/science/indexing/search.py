"""From single lattice vectors to a basis: the first on a shell, the second on a cone about it, the third beside them.

Each step keeps only the peaks that fit the vectors so far, so spurious peaks and other crystals fall away. Each vector
is free within the cell's tolerance, so a cell that is a little off costs trial points, not peaks.
"""

import math

import numpy as np

from beamloop.science.indexing.algebra import Floats, cross, determinant, dot, normalise, product
from beamloop.science.indexing.vectors import ARC, MAX_ARCS, Singles, polish, scan_rings
from beamloop.science.jit import kernel

MIN_PEAKS = 5
_FITS = 0.22  # A peak fits a vector when q . v is this close to a whole number.
_NEAR_SHAPES = 32  # Strained cells that are tried for one first vector.
_SECONDS = 2  # Second vectors that are followed up for one first vector.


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
    firsts = scan_rings(q, axes, rings, step_a, 8 * n_firsts)
    scores = polish(q, firsts)
    bases, counts = np.zeros((n_firsts, 3, 3)), np.zeros(n_firsts)
    found = np.empty((3, 3))
    for k in range(n_firsts):
        if not _take_best(firsts, scores, step_a, found[0]):
            break
        counts[k] = _complete(q, shapes, step_a, found)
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


@kernel()
def _take_best(points: Singles, scores: Singles, step_a: float, out: Floats) -> float:
    """Copy the best point to `out` and return its score. It and its near copies then score 0."""
    best = 0
    for k in range(len(scores)):
        if scores[k] > scores[best]:
            best = k
    score = float(scores[best])
    x, y, z = points[0, best], points[1, best], points[2, best]
    out[0], out[1], out[2] = x, y, z
    for k in range(len(scores)):
        if (points[0, k] - x) ** 2 + (points[1, k] - y) ** 2 + (points[2, k] - z) ** 2 / 9 < step_a**2:
            scores[k] = 0
    return score


@kernel()
def _fitting(q: Floats, vector: Floats) -> Floats:
    kept, count = np.empty((len(q), 3)), 0
    for peak in range(len(q)):
        turns = q[peak, 0] * vector[0] + q[peak, 1] * vector[1] + q[peak, 2] * vector[2]
        for i in range(3):
            kept[count, i] = q[peak, i]
        count += abs(turns - np.rint(turns)) < _FITS
    return kept[:count]


@kernel()
def _complete(q: Floats, shapes: Floats, step_a: float, found: Floats) -> float:
    """Fill in `found[1]` and `found[2]`, and return about how many peaks fit all three vectors."""
    axes = np.zeros((3, 3))
    for i in range(3):
        axes[2, i] = found[0, i]
    length_a = normalise(axes[2])
    on_first = _fitting(q, found[0])
    if len(on_first) < MIN_PEAKS or not 0.99 * shapes[0, 0] < length_a < 1.01 * shapes[-1, 0]:
        return 0.0
    start = 0
    while start < len(shapes) - _NEAR_SHAPES and shapes[start + _NEAR_SHAPES // 2, 0] < length_a:
        start += 1
    near = shapes[start : start + _NEAR_SHAPES]
    axes[1, int(abs(axes[2, 0]) > 0.5)] = 1
    cross(axes[1], axes[2], axes[0])
    normalise(axes[0])
    cross(axes[2], axes[0], axes[1])
    seconds = scan_rings(on_first, axes, _cone(near, length_a, step_a), step_a, len(near))
    scores = polish(on_first, seconds)
    best, trial = 0.0, np.empty((2, 3))
    for _ in range(_SECONDS):
        if _take_best(seconds, scores, step_a, trial[0]) <= best:
            break
        on_both = _fitting(on_first, trial[0])
        if len(on_both) < MIN_PEAKS:
            break
        thirds = _thirds(near, length_a, axes, trial[0])
        _take_best(thirds, polish(on_both, thirds), step_a, trial[1])
        count = _count(on_both, found[0], trial[0], trial[1])
        if count > best:
            best = count
            for i in range(3):
                found[1, i], found[2, i] = trial[0, i], trial[1, i]
    return best


@kernel()
def _cone(shapes: Floats, length_a: float, step_a: float) -> Floats:
    """Rings for the second vector: those of these shapes, without any that lies close to another."""
    rings, count = np.empty((len(shapes), 2)), 0
    for shape in range(len(shapes)):
        scale = length_a / shapes[shape, 0]
        height, radius = scale * shapes[shape, 1], scale * shapes[shape, 2]
        nearest = step_a**2
        for ring in range(count):
            nearest = min(nearest, (rings[ring, 0] - height) ** 2 + (rings[ring, 1] - radius) ** 2)
        rings[count, 0], rings[count, 1] = height, radius
        count += nearest > 0.4 * step_a**2
    return rings[:count]


@kernel()
def _thirds(shapes: Floats, length_a: float, axes: Floats, second: Floats) -> Singles:
    """Starting points on both sides of the first two vectors, since those may both have come out negated."""
    cross(axes[2], second, axes[1])
    normalise(axes[1])
    cross(axes[1], axes[2], axes[0])
    points = np.empty((3, len(shapes)), np.float32)
    for k in range(len(shapes)):
        scale, side = length_a / shapes[k, 0], 1 - 2 * (k % 2)
        for i in range(3):
            points[i, k] = scale * (
                shapes[k, 3] * axes[2, i] + shapes[k, 4] * axes[0, i] + side * shapes[k, 5] * axes[1, i]
            )
    return points


@kernel()
def _count(q: Floats, first: Floats, second: Floats, third: Floats) -> float:
    count = 0.0
    for peak in range(len(q)):
        miss = 0.0
        for turns in dot(q[peak], first), dot(q[peak], second), dot(q[peak], third):
            miss += (turns - np.rint(turns)) ** 2
        count += max(1 - miss / 0.3**2, 0) ** 2
    return count
