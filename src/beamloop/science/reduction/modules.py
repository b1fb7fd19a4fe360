"""The parts of a detector whose pedestals may drift apart. A geometry need not make a panel of each."""

import math

import numpy as np

from beamloop.science.geometry import Geometry
from beamloop.science.reduction.masks import Mask
from beamloop.science.reduction.photons import Array

_LARGEST_MODULE = 514 * 1030  # Pixels of a JUNGFRAU's, with the gaps between its chips filled.
_LARGEST_CHIP, _SMALLEST_CHIP = 256, 64  # The side of a JUNGFRAU's, and of an AGIPD's.
_LEAST_CHIPS = 8


def module_map(geometry: Geometry, usable: Mask) -> Array:
    """The number of each pixel's module, or -1. A panel is one, unless it is alone or larger than any module."""
    several = [
        it.area
        for it in geometry.panels
        if len(geometry.panels) == 1 or usable[it.area].size > _LARGEST_MODULE
    ]
    modules = geometry.panel_map.copy() if several else geometry.panel_map
    for area in several:
        sensors = _between_gaps(usable[area])
        parts = _chips(*sensors.shape) * (sensors.max() + 1) + sensors
        numbers = np.cumsum(np.bincount(parts.ravel()) > 0) - 1
        # The first part keeps the panel's number.
        modules[area] = np.where(numbers > 0, modules.max() + numbers, modules[area][0, 0])[parts]
    return modules


def _between_gaps(usable: Mask) -> Array:
    """Numbers from 1 for the pieces of an assembled image. Masked pixels and specks have 0."""
    from scipy import ndimage  # It is slow to import, and few geometries need it.

    pieces, _ = ndimage.label(usable)
    large = np.bincount(pieces[usable], minlength=1) >= _SMALLEST_CHIP**2
    return np.asarray((np.cumsum(large, dtype=np.int32) * large)[pieces])


def _chips(rows: int, columns: int) -> Array:
    """Modules that are stacked without gaps meet where their chips do. All 0 if no size of chip fits."""
    side = math.gcd(rows, columns, _LARGEST_CHIP)
    if side < _SMALLEST_CHIP:
        return np.zeros((1, 1), np.int32)
    while side > _SMALLEST_CHIP and rows * columns < _LEAST_CHIPS * side**2:
        side //= 2
    down, across = np.indices((rows, columns), np.int32, sparse=True)
    return np.asarray(down // side * (columns // side) + across // side)
