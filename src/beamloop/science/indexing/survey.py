"""Whether peaks lie on any lattice at all, with no cell to go by.

It looks for two real-space vectors, not in line, that each fit most of the peaks at low resolution. A "no" is weak: the
list may be short, or hold several crystals. A "yes" is meant to be safe from ice, streaks and noise.
"""

import numpy as np

from beamloop.science.indexing.algebra import Floats
from beamloop.science.indexing.search import shell_rings
from beamloop.science.indexing.vectors import Singles, empty_points, polish, room_for, scan_rings
from beamloop.science.jit import kernel

_PEAKS = (16, 40)  # The fewest that can tell, and the most that are used.
_LENGTHS_A = (25.0, 160.0)
_LEAST_STEP_A = 0.8
_CHANCE, _CHANCE_SPREAD = 0.21, 0.34  # The mean and deviation of a random peak's score in `polish`.
_SIGMAS = 7.8
_POINTS = 128


def is_periodic(q: Floats) -> bool:
    """`q` is sorted by length."""
    q = q[: _PEAKS[1]]
    if len(q) < _PEAKS[0]:
        return False
    narrow, wide = np.sqrt(np.linalg.eigvalsh(q[:, :2].T @ q[:, :2] / len(q)).clip(0))
    if narrow <= 0.3 * wide:
        return False
    spreads = np.array([wide, np.sqrt((q[:, 2] ** 2).mean()) + 1e-9])
    step_a, height_step_a = np.clip(0.25 / spreads, _LEAST_STEP_A, 10).tolist()
    rings = shell_rings(*_LENGTHS_A, step_a, height_step_a)
    # Along the beam, a vector fits any peaks that lie on rings, or close to the beam.
    points = _best_points(q.astype(np.float32), np.eye(3), rings[rings[:, 1] * narrow > 1], step_a)
    good = points[:3, points[3] > _CHANCE * len(q) + _SIGMAS * _CHANCE_SPREAD * np.sqrt(len(q))].T
    return len(good) > 1 and bool(
        np.linalg.svd(good / np.linalg.norm(good, axis=1, keepdims=True))[1][1] > 0.3
    )


@kernel()
def _best_points(q: Singles, axes: Floats, rings: Floats, step_a: float) -> Singles:
    points = empty_points(_POINTS)
    polish(q, points, scan_rings(q, axes, rings, step_a, _POINTS, room_for(len(rings)), points))
    return points
