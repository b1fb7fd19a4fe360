"""Whether peaks lie on any lattice at all, with no cell to go by.

It looks for two real-space vectors, not in line, that each fit most of the peaks at low resolution. A "no" is weak: the
list may be short, or hold several crystals. A "yes" is meant to be safe from ice, streaks and noise.
"""

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.science.indexing.algebra import Floats
from beamloop.science.indexing.search import shell_rings
from beamloop.science.indexing.vectors import Singles, empty_points, polish, room_for, scan_rings

_PEAKS = (16, 40)  # The fewest that can tell, and the most that are used.
_LENGTHS_A = (25.0, 160.0)
_LEAST_STEP_A = 0.8
_CHANCE, _CHANCE_SPREAD = 0.21, 0.34  # The mean and deviation of a random peak's score in `polish`.
_SIGMAS = 7.8
_POINTS = 128


def is_periodic(q: Floats) -> bool:
    """`q` is sorted by length."""
    if len(q := q[: _PEAKS[1]]) < _PEAKS[0]:
        return False
    vectors, sigmas = likely_vectors(q, *_LENGTHS_A)
    good = vectors[sigmas > _SIGMAS]
    return len(good) > 1 and bool(
        np.linalg.svd(good / np.linalg.norm(good, axis=1, keepdims=True))[1][1] > 0.3
    )


def likely_vectors(q: Floats, shortest_a: float, longest_a: float) -> tuple[Floats, Floats]:
    """The (n, 3) vectors of about these lengths that fit the peaks best, and how many deviations above chance."""
    narrow, wide = np.sqrt(np.linalg.eigvalsh(q[:, :2].T @ q[:, :2] / len(q)).clip(0))
    spreads = np.array([wide, np.sqrt((q[:, 2] ** 2).mean())]) + 1e-9
    step_a, height_step_a = np.clip(0.25 / spreads, _LEAST_STEP_A, 10).tolist()
    rings = shell_rings(shortest_a, longest_a, step_a, height_step_a)
    # Along the beam, a vector fits any peaks that lie on rings, or close to the beam.
    rings = rings[rings[:, 1] * narrow > 1]
    if narrow <= 0.3 * wide or not len(rings):
        return np.empty((0, 3)), np.empty(0)
    points = _best_points(q.astype(np.float32), np.eye(3), rings, step_a).astype(np.float64)
    return points[:3].T, (points[3] - _CHANCE * len(q)) / (_CHANCE_SPREAD * np.sqrt(len(q)))


@kernel()
def _best_points(q: Singles, axes: Floats, rings: Floats, step_a: float) -> Singles:
    points = empty_points(_POINTS)
    polish(q, points, scan_rings(q, axes, rings, step_a, _POINTS, room_for(len(rings)), points))
    return points
