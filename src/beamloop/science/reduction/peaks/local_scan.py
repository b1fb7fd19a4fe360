"""The scan for a background that is not radial: each 3 x 3 box is compared with the eight boxes around it.

It calibrates every pixel exactly, so it costs several times as much as the sieve.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    WIDTH,
    aligned_zeros,
    bits,
    filled,
    larger,
    load,
    lowest_bit,
    places,
    root,
    shifted,
    store,
    where,
)
from beamloop.science.reduction.peaks.background import LEAST_VARIANCE
from beamloop.science.reduction.peaks.plan import Plan
from beamloop.science.reduction.peaks.scan import APART, ROW_SHIFT, Scan, keep_summits
from beamloop.science.reduction.photons import Array, Conversion, Raw, raw_lanes, to_photons

_STRIDE = 3  # From a box to its neighbours.
_BOX_ROWS = 2 * _STRIDE + 1
_LEAST_PIXELS = 4
_CELL = 2 * _STRIDE  # The side of a cell of the coarse picture.
_CELLS_AWAY = 3  # From the top of a broad spot to what it is compared with.
# The rows are written one column to the right of their centres, and after a margin of one vector.
_FIRST = WIDTH + 1


class Boxes(NamedTuple):
    """The latest rows of a frame. Row `r` of each is kept at `r` modulo their number."""

    photons: Array  # Sums of three pixels side by side.
    counts: Array  # How many of those are known.
    means: Array  # Photons a pixel in each box. NaN where there is no box.
    coarse: Array  # The whole frame: likewise for each cell of four boxes.


def new_boxes(plan: Plan) -> Boxes:
    columns = (plan.bins.shape[1] // WIDTH + 3) * WIDTH
    photons, counts, means = (aligned_zeros((rows, columns), np.float32) for rows in (3, 3, _BOX_ROWS))
    return Boxes(photons, counts, means, np.zeros(np.array(plan.bins.shape) // _CELL, np.float32))


@step()
def find_local_candidates(
    frame: Raw,
    conversion: Conversion,
    rows: int,
    columns: int,
    noise: float,
    sigmas: float,
    scan: Scan,
    boxes: Boxes,
) -> int:
    """As `find_candidates`. `noise` is a pixel's variance as a multiple of photon noise."""
    while True:
        count = 0
        boxes.means[:] = np.nan
        for row in range(rows + _STRIDE):
            if count + columns > len(scan.place):
                break
            if row < rows:
                _add_row(frame, conversion, row, columns, boxes)
            if not 2 <= row < rows:
                boxes.means[(row - 1) % _BOX_ROWS] = np.nan
            elif row % _CELL == _CELL - 1:
                _add_cells(row - 1, boxes.means, boxes.coarse[row // _CELL])
            if row - 1 - _STRIDE >= 1:
                count = _list_row(row - 1 - _STRIDE, columns, noise, sigmas, boxes.means, scan, count)
        else:
            return keep_summits(scan, count, APART, APART)
        sigmas *= 2


@step()
def find_local_tops(coarse: Array, noise: float, sigmas: float, tops: Scan) -> int:
    """How many cells of the latest scan may lie on a broad spot, which covers all the boxes that it compares."""
    count, (rows, columns) = 0, coarse.shape
    for row in range(rows):
        for column in range(columns):
            own = coarse[row, column]
            bar = own - sigmas * math.sqrt(noise * max(own, LEAST_VARIANCE)) / _CELL
            over = own == own
            for place in range(9):
                y, x = row + _CELLS_AWAY * (place // 3 - 1), column + _CELLS_AWAY * (place % 3 - 1)
                if place != 4 and 0 <= y < rows and 0 <= x < columns and coarse[y, x] >= bar:
                    over = False
                    break
            if over:
                tops.place[count] = (row * _CELL + _STRIDE << ROW_SHIFT) + column * _CELL + _STRIDE
                tops.height[count], count = own, count + 1
    return count


@step(forceinline=True)
def _add_cells(row: int, means: Array, cells: Array) -> None:
    """From the boxes that are centred on this row, and those above them."""
    upper, lower = means[(row - _STRIDE) % _BOX_ROWS], means[row % _BOX_ROWS]
    for cell in range(len(cells)):
        at = _FIRST + 1 + cell * _CELL
        cells[cell] = (upper[at] + upper[at + _STRIDE] + lower[at] + lower[at + _STRIDE]) / 4


@step(forceinline=True)
def _add_row(frame: Raw, conversion: Conversion, row: int, columns: int, boxes: Boxes) -> None:
    """This completes the boxes that are centred on the row before."""
    photons, counts, means = boxes.photons, boxes.counts, boxes.means[(row - 1) % _BOX_ROWS]
    own, second, third = row % 3, (row + 1) % 3, (row + 2) % 3
    values_before = pairs_before = known_before = known_pairs_before = filled(0)
    for column in range(0, columns, WIDTH):
        pixel, at, across = row * columns + column, WIDTH + column, places() + column
        values = to_photons(raw_lanes(frame, pixel), conversion, pixel)
        known, values = where(values == values, 1, 0), where(values == values, values, 0)
        pairs, known_pairs = values + shifted(values_before, values), known + shifted(known_before, known)
        total, count = values + shifted(pairs_before, pairs), known + shifted(known_pairs_before, known_pairs)
        values_before, pairs_before, known_before, known_pairs_before = values, pairs, known, known_pairs
        store(photons[own], at, total)
        store(counts[own], at, count)
        total += load(photons[second], at) + load(photons[third], at)
        count += load(counts[second], at) + load(counts[third], at)
        whole = (count >= _LEAST_PIXELS) & (across >= 2) & (across < columns)
        store(means, at, where(whole, total / count, np.nan))


@step(forceinline=True)
def _list_row(
    row: int, columns: int, noise: float, sigmas: float, means: Array, scan: Scan, count: int
) -> int:
    """Add the boxes that stand out, and that no adjoining one exceeds."""
    above, own, below = (
        means[(row - _STRIDE) % _BOX_ROWS],
        means[row % _BOX_ROWS],
        means[(row + _STRIDE) % _BOX_ROWS],
    )
    # The second allows for the long tail of photon noise.
    factor, margin = np.float32(sigmas * np.sqrt(noise) / 3), np.float32(sigmas**2 / 54)
    for at in range(WIDTH, WIDTH + columns, WIDTH):
        total = known = highest = filled(0)
        for box in (
            load(above, at - _STRIDE),
            load(above, at),
            load(above, at + _STRIDE),
            load(own, at - _STRIDE),
            load(own, at + _STRIDE),
            load(below, at - _STRIDE),
            load(below, at),
            load(below, at + _STRIDE),
        ):
            total, known = total + where(box == box, box, 0), known + where(box == box, 1, 0)
            highest = larger(box, highest)
        # The highest is left out, since it may hold another spot.
        level, centre = (total - highest) / (known - 1), load(own, at)
        over = bits(centre > level + factor * root(larger(level, LEAST_VARIANCE)) + margin)
        if not over:
            continue
        for down in range(-1, 2):
            for across in range(-1, 2):
                over &= ~bits(load(means[(row + down) % _BOX_ROWS], at + across) > centre)
        while over:
            place, over = at + lowest_bit(over), over & (over - 1)
            scan.place[count], scan.height[count] = (row << ROW_SHIFT) + place - _FIRST, own[place]
            count += 1
    return count
