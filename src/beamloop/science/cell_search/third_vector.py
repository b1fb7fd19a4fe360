"""Finds a long lattice vector once two others are known.

A search of all directions can afford only the innermost peaks for a long vector. Those show too few layers if it lies
near the beam, as in plates on a chip. But two vectors give each peak two indices, so one Fourier transform over those
tries every third vector of one height above their plane, with all the peaks.
"""

import numpy as np
from scipy import fft

from beamloop.science.indexing.algebra import Floats

_GRID = 64  # Trials along each known vector. A third of it is the highest index that they suit.
_FITS = 0.2  # In turns.
_FEWEST_PEAKS = 15
# How far the peaks must spread across the layers, and how much that grows from one height to the next. In turns.
_LEAST_SPREAD, _STEP = 0.4, 0.1
_VECTORS = 3


def third_vectors(q: Floats, pair: Floats, longest_a: float) -> Floats:
    """The (n, 3) vectors outside the plane of `pair` that fit its peaks best."""
    hk = np.rint(turns := q @ pair.T)
    own = (abs(turns - hk).max(axis=1) < _FITS) & (abs(hk).max(axis=1) < _GRID / 3)
    if own.sum() < _FEWEST_PEAKS:
        return np.empty((0, 3))
    q, hk = q[own], hk[own]
    normal = np.cross(*pair) / (np.linalg.norm(np.cross(*pair)) + 1e-9)
    # What the two indices foretell of a peak's depth says nothing about a third.
    slant = np.linalg.lstsq(hk, q @ normal)[0]
    depths = q @ normal - hk @ slant
    heights_a = np.arange(_LEAST_SPREAD, longest_a * depths.std(), _STEP) / depths.std()
    waves = np.zeros((len(heights_a), _GRID, _GRID), np.complex64)
    for (h, k), depth in zip(hk.astype(int), depths, strict=True):
        waves[:, h, k] += np.exp(2j * np.pi * heights_a * depth)
    scores = fft.fft2(waves).real.reshape(-1, _GRID**2)
    best = np.pad(scores.max(axis=1), 1)
    tops = np.flatnonzero((best[1:-1] > best[:-2]) & (best[1:-1] >= best[2:]))
    tops = tops[np.argsort(-best[1:-1][tops])[:_VECTORS]]
    shares = np.column_stack(np.divmod(scores[tops].argmax(axis=1), _GRID)) / _GRID
    shares += heights_a[tops, None] * slant
    return np.asarray(heights_a[tops, None] * normal - (shares - np.rint(shares)) @ pair)
