"""The values that mark dead and saturated pixels in an export for DIALS, which reads no mask for a single frame.

Stored pixels say only that they have no count. So saturation is inferred: a small island of such pixels in a peak.
A dead pixel may lie in a peak too, but it has no count in the hits before it, or in those after it, either.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.science.pixels import MASKED
from beamloop.science.reduction.photons import Array

DEAD, SATURATED = -(2**31), 2**31 - 1
TRUSTED = -(2**30), 2**30  # The lowest and highest value that is a count.
NEIGHBOURS = 8  # So many hits on either side show whether a pixel is dead.
_NEAR, _WINDOW = 2, 8  # An island comes this near to its peak's centre, and ends before this far, in pixels.
_LEAST_RIM_PHOTONS = 25  # A tenth of what saturates a counter of 8 bits.


class WithoutCount(NamedTuple):
    """The pixels of one hit that have no count."""

    bits: Array  # One for each pixel of the frame, the first in the lowest.
    in_peaks: Array  # The flat indices of those that form small islands in peaks, in rising order.
    in_bright_peaks: Array


def without_count(counts: Array, peaks: Table) -> WithoutCount:
    """For the counts and peaks of one hit."""
    return WithoutCount(np.packbits(counts == MASKED, bitorder="little"), *_islands_in_peaks(counts, peaks))


def saturated_pixels(hits: Sequence[WithoutCount], place: int) -> Array:
    """The flat indices of the saturated pixels of `hits[place]`, in rising order.

    The hits before it show a pixel that had died by then, and those after it one that has just died. Where there are
    no others, only a bright peak is taken to saturate.
    """
    hit = hits[place]
    before, after = hits[max(place - NEIGHBOURS, 0) : place], hits[place + 1 : place + 1 + NEIGHBOURS]
    saturated = hit.in_peaks if before or after else hit.in_bright_peaks
    for others in filter(None, (before, after)):
        if len(saturated):
            saturated = saturated[~_are_dead(saturated, hit, others)]
    return saturated


def _are_dead(pixels: Array, hit: WithoutCount, others: Sequence[WithoutCount]) -> Array:
    """A crystal that stays in the beam may saturate a pixel in all the others too, but only in a bright peak."""
    byte, bit = pixels >> 3, pixels & 7
    never_counted = np.bitwise_and.reduce([other.bits[byte] for other in others]) >> bit & 1 == 1
    staying = hit.in_bright_peaks
    for other in others:
        if len(staying):
            staying = np.intersect1d(staying, other.in_peaks, assume_unique=True)
    return np.asarray(never_counted & ~np.isin(pixels, staying))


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
