"""The values that mark dead and saturated pixels in an export for DIALS, which reads no mask for a single frame.

Stored pixels say only that they have no count. So saturation is inferred: a small island of such pixels in a peak.
"""

import numpy as np

from beamloop.model.records import Table
from beamloop.science.pixels import MASKED
from beamloop.science.reduction.photons import Array

DEAD, SATURATED = -(2**31), 2**31 - 1
TRUSTED = -(2**30), 2**30  # The lowest and highest value that is a count.
_NEAR, _WINDOW = 2, 8  # An island comes this near to its peak's centre, and ends before this far, in pixels.


def saturated_pixels(counts: Array, peaks: Table) -> Array:
    """The flat indices, in rising order, of the pixels that are taken to be saturated."""
    from scipy import ndimage

    found, last = [np.empty(0, np.int64)], np.array(counts.shape) - 1
    centres = np.rint(np.nan_to_num(np.stack([peaks["ss"], peaks["fs"]], 1))).clip(0, last).astype(np.int64)
    steps = np.mgrid[-_NEAR : _NEAR + 1, -_NEAR : _NEAR + 1].reshape(2, -1).T
    near = (centres[:, None] + steps).clip(0, last)
    for peak in np.flatnonzero((counts[near[..., 0], near[..., 1]] == MASKED).any(axis=1)):
        first, end = (centres[peak] - _WINDOW).clip(0), centres[peak] + _WINDOW + 1
        islands, _ = ndimage.label(counts[first[0] : end[0], first[1] : end[1]] == MASKED)
        unbounded = np.concatenate([[0], islands[0], islands[-1], islands[:, 0], islands[:, -1]])
        rows, columns = np.nonzero(
            np.isin(islands, np.setdiff1d(islands[tuple((near[peak] - first).T)], unbounded))
        )
        found.append((rows + first[0]) * counts.shape[1] + columns + first[1])
    return np.unique(np.concatenate(found))
