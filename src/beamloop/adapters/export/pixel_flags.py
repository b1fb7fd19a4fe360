"""The values that mark dead and saturated pixels in an export for DIALS, which reads no mask for a single frame.

Stored pixels say only that they have no count. So saturation is inferred: a small island of such pixels in a peak.
A dead pixel may lie in a peak too, but it has no count in other frames either.
"""

from collections.abc import Iterable
from functools import reduce
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.science.pixels import MASKED
from beamloop.science.reduction.photons import Array

DEAD, SATURATED = -(2**31), 2**31 - 1
TRUSTED = -(2**30), 2**30  # The lowest and highest value that is a count.
_NEAR, _WINDOW = 2, 8  # An island comes this near to its peak's centre, and ends before this far, in pixels.
_LEAST_RIM_PHOTONS = 25  # A tenth of what saturates a counter of 8 bits.


class NeverCounted(NamedTuple):
    """The pixels that had no count in any of several frames."""

    bits: Array  # One for each pixel, the first in the lowest.
    in_peaks: (
        Array  # The flat indices of those that lay in a peak each time, as when a crystal stays in the beam.
    )


def never_counted(frames: Iterable[tuple[Array, Table]]) -> NeverCounted:
    """From the counts and peaks of at least one frame."""
    each = [
        NeverCounted(np.packbits(counts == MASKED, bitorder="little"), _islands_in_peaks(counts, peaks)[0])
        for counts, peaks in frames
    ]
    bits, in_peaks = zip(*each, strict=True)
    return NeverCounted(reduce(np.bitwise_and, bits), reduce(np.intersect1d, in_peaks))


def saturated_pixels(counts: Array, peaks: Table, others: NeverCounted | None = None) -> Array:
    """Their flat indices, in rising order. Where `others` cannot tell, only a bright peak is taken to saturate."""
    pixels, bright = _islands_in_peaks(counts, peaks)
    if others is None:
        return bright
    alive = pixels[others.bits[pixels >> 3] >> (pixels & 7) & 1 == 0]
    return np.union1d(alive, np.intersect1d(bright, others.in_peaks))


def _islands_in_peaks(counts: Array, peaks: Table) -> tuple[Array, Array]:
    """The flat indices of their pixels, in all peaks and in the bright ones."""
    from scipy import ndimage

    found, last = [np.empty(0, np.int64)], np.array(counts.shape) - 1
    bright = found.copy()
    centres = np.rint(np.nan_to_num(np.stack([peaks["ss"], peaks["fs"]], 1))).clip(0, last).astype(np.int64)
    steps = np.mgrid[-_NEAR : _NEAR + 1, -_NEAR : _NEAR + 1].reshape(2, -1).T
    near = (centres[:, None] + steps).clip(0, last)
    for peak in np.flatnonzero((counts[near[..., 0], near[..., 1]] == MASKED).any(axis=1)):
        first, end = (centres[peak] - _WINDOW).clip(0), centres[peak] + _WINDOW + 1
        window = counts[first[0] : end[0], first[1] : end[1]]
        islands, _ = ndimage.label(window == MASKED)
        unbounded = np.concatenate([[0], islands[0], islands[-1], islands[:, 0], islands[:, -1]])
        rows, columns = np.nonzero(
            np.isin(islands, np.setdiff1d(islands[tuple((near[peak] - first).T)], unbounded))
        )
        found.append((rows + first[0]) * counts.shape[1] + columns + first[1])
        if len(rows) and window.max() - np.median(window[islands == 0]) >= _LEAST_RIM_PHOTONS:
            bright.append(found[-1])
    return np.unique(np.concatenate(found)), np.unique(np.concatenate(bright))
