"""The whole photons by which a module's pedestal has moved, where the light is too bright to leave pixels empty.

The variance of counted photons equals their mean, and a drift adds only to the mean. It takes thousands of pixels to
see one photon so, more than the background's sample has. So blocks of the frame are read until the answer is sure.
"""

import math

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import WIDTH, bits, filled, larger, magnitude, rounded, total, where
from beamloop.science.reduction.peaks.plan import Plan
from beamloop.science.reduction.photons import Array, Conversion, Raw, prefetch_pixel, raw_lanes, to_photons

SURE_ERRORS = 5.0

_ROWS = 4  # Light hardly changes down a column of a block.
_LEAST_COLUMNS, _MOST_BLOCKS = 128, 1024
_BLOCKS_AHEAD = 3
# The mean distance of the values from whole photons. Shared charge and a wrong gain lower the variance, as a drift
# seems to, but they also spread the values further than this.
_SHARP = 0.15
# A real detector's variance is a few percent below its mean. So this share of the mean counts as error too.
_NOT_POISSON = 0.01


def module_blocks(plan: Plan, n_modules: int) -> Array:
    """(modules, blocks, rows): the first pixel of each row of some blocks of each module, in random order, or -1."""
    n_rows, n_columns = plan.bins.shape
    corners = np.add.outer(
        np.arange(0, n_rows - _ROWS + 1, _ROWS) * n_columns, np.arange(0, n_columns - WIDTH + 1, WIDTH)
    )
    starts = np.add.outer(np.random.default_rng(0).permutation(corners.ravel()), np.arange(_ROWS) * n_columns)
    module = plan.module_map[starts[:, 0]]
    is_inside = module == plan.module_map[starts[:, -1] + WIDTH - 1]
    blocks = np.full((n_modules, _MOST_BLOCKS, _ROWS), -1, np.int32)
    for number, own in enumerate(blocks):
        first = starts[is_inside & (module == number)][:_MOST_BLOCKS]
        own[: len(first)] = first
    return blocks


@step()
def mean_less_variance(
    frame: Raw, conversion: Conversion, blocks: Array, drift: float
) -> tuple[float, float]:
    """Of one module's counts once `drift` is off, with its standard error. Spots and uneven light can only lower it."""
    n_columns = excess = squared_error = blur = light = 0.0
    for block in range(-_BLOCKS_AHEAD, len(blocks)):
        for pixel in blocks[min(block + _BLOCKS_AHEAD, len(blocks) - 1)]:
            prefetch_pixel(frame, conversion, pixel + 0)
            prefetch_pixel(frame, conversion, pixel + WIDTH - 1)
        if block < 0:
            continue
        if blocks[block, 0] < 0:
            break
        sums = squares = distances = highest = filled(0)
        for row in range(_ROWS):
            pixel = blocks[block, row] + 0  # In 64 bits, as other callers pass it.
            photons = to_photons(raw_lanes(frame, pixel), conversion, pixel) - np.float32(drift)
            counts = rounded(photons)
            sums, squares, highest = sums + counts, squares + counts * counts, larger(highest, counts)
            distances += magnitude(photons - counts)
        known = sums == sums
        mean = where(known, sums / _ROWS, 0)
        variance = where(known, (squares - sums * mean) / (_ROWS - 1), 0)
        n_known = total(where(known, 1, 0))
        level = max(total(mean) / max(n_known, 1.0), 0.0)
        if bits(known & (highest > np.float32(level + 4 * math.sqrt(level) + 2))):
            continue  # It has a spot.
        n_columns += n_known
        light += level * n_known
        excess += total(mean - variance)
        squared_error += total(variance * variance) * 2 / (_ROWS + 1)
        blur += total(where(known, distances, 0))
        # Only "no drift" may be concluded early. A chance excess in the first blocks must not move a module.
        is_level = n_columns - abs(excess) > max(SURE_ERRORS * math.sqrt(squared_error), n_columns / 2)
        if n_columns >= _LEAST_COLUMNS and is_level:
            break
    if n_columns < _LEAST_COLUMNS or blur > _SHARP * _ROWS * n_columns:
        return 0.0, math.inf
    return excess / n_columns, math.hypot(math.sqrt(squared_error), _NOT_POISSON * light) / n_columns
