"""Finds the spots that are too broad for `measure`, whose rim would lie on the spot itself.

Pixels are added up in ever larger blocks. A spot is an island: light over the radial background that falls off on every
side, as that of a streak, a ring or a bright panel does not.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import WIDTH, store
from beamloop.science.reduction.peaks.background import Background
from beamloop.science.reduction.peaks.measure import Shape, exceeds
from beamloop.science.reduction.peaks.scan import BROAD_APART, ROW_SHIFT, Scan, keep_summits
from beamloop.science.reduction.photons import Array, Conversion, Raw, raw_lanes, to_photons

_BLOCK_SIDES = 3, 5, 8  # In pixels. Each suits spots whose standard deviation is up to twice that.
_REACH = 4  # In blocks, from the middle one.
_RIM = _REACH - 1  # Where the boxes of 3 x 3 blocks lie that the middle box is compared with.
_LEAST_RIM_BOXES = 15  # Of 24.
_LEAST_CONTRAST = 0.25  # Of the background. A mottled one, or an uneven response, makes lower islands.
_OVER_A_RING = 1.5
_EXCESS, _MEAN, _VARIANCE, _COUNT, _TOP = range(5)


class Blocks(NamedTuple):
    """Room to work."""

    sums: Array  # For each block: photons over the background, its mean and variance, pixels, and the top excess.
    photons: Array  # Of one row.


def new_blocks() -> Blocks:
    side = 2 * _REACH + 1
    return Blocks(np.zeros((side, side, 5)), np.zeros(side * max(_BLOCK_SIDES) + WIDTH, np.float32))


@step()
def add_broad_spots(
    frame: Raw,
    conversion: Conversion,
    radial: Array,
    background: Background,
    sigmas: float,
    tops: Scan,
    n_tops: int,
    blocks: Blocks,
    found: Table,
    count: int,
) -> int:
    """Add those at `tops` to the `count` that one frame has in `found`, and return the new count."""
    for top in tops.place[: keep_summits(tops, n_tops, BROAD_APART, BROAD_APART)]:
        ss, fs = float(top >> ROW_SHIFT), float(top & (1 << ROW_SHIFT) - 1)
        for side in _BLOCK_SIDES:
            if _has_spot(found[:count], fs, ss, 2 * side):
                break
            for _ in range(2):  # The brightest pixels of a faint spot need not be in its middle.
                row, column = round(ss), round(fs)
                _add_up(frame, conversion, radial, background, row, column, side, blocks)
                level, lowest, highest = _rim(blocks.sums)
                x, y = _centroid(blocks.sums, level)
                fs = min(max(column + side * x - (side + 1) % 2 / 2, 0.0), radial.shape[1] - 1.0)
                ss = min(max(row + side * y - (side + 1) % 2 / 2, 0.0), radial.shape[0] - 1.0)
                if abs(x) + abs(y) < 0.3 or not _is_lit(blocks.sums, min(level, 0.0), sigmas):
                    break
            if _is_island(blocks.sums, level, highest, sigmas):
                if not _has_spot(found[:count], fs, ss, 2 * side):
                    _drop_streaks(found[:count], fs, ss, _REACH * side)
                    peak, count = found[count], count + 1
                    peak["fs"], peak["ss"], peak["shape"] = fs, ss, Shape.BROAD.value
                    peak["intensity"] = _over(blocks.sums, _REACH, max(lowest, 0.0))
                break
            if not lowest > 0:  # A spot that is broader still would light all of the rim.
                break
    return count


@step()
def _has_spot(found: Table, fs: float, ss: float, reach: int) -> bool:
    for peak in found:
        near = abs(peak["ss"] - ss) <= reach and abs(peak["fs"] - fs) <= reach
        if near and peak["shape"] not in (Shape.NOTHING.value, Shape.LONE.value, Shape.STREAK.value):
            return True
    return False


@step()
def _drop_streaks(found: Table, fs: float, ss: float, reach: int) -> None:
    """From near by, the top of a broad spot looks like part of a line."""
    for peak in found:
        if peak["shape"] == Shape.STREAK.value and max(abs(peak["ss"] - ss), abs(peak["fs"] - fs)) <= reach:
            peak["shape"] = Shape.NOTHING.value


@step()
def _add_up(
    frame: Raw,
    conversion: Conversion,
    radial: Array,
    background: Background,
    row: int,
    column: int,
    side: int,
    blocks: Blocks,
) -> None:
    sums, photons, (rows, columns) = blocks.sums, blocks.photons, radial.shape
    sums[:] = 0
    width = len(sums) * side
    up, left = row - width // 2, column - width // 2
    first, end = max(left, 0), min(left + width, columns)
    for y in range(max(up, 0), min(up + width, rows)):
        for x in range(first, end, WIDTH):
            store(
                photons, x - first, to_photons(raw_lanes(frame, y * columns + x), conversion, y * columns + x)
            )
        down = (y - up) // side
        for across in range(len(sums)):
            excesses = means = variances = count = top = 0.0
            for x in range(max(left + across * side, first), min(left + (across + 1) * side, end)):
                ring = radial[y, x]
                excess = photons[x - first] - background.mean[ring]
                # A neighbour in the array that lies at quite another radius is on another panel.
                if excess == excess and abs(float(ring) - radial[row, column]) <= width:
                    excesses, means = excesses + excess, means + background.mean[ring]
                    variances, count, top = variances + background.variance[ring], count + 1, max(top, excess)
            block = sums[down, across]
            block[_EXCESS] += excesses
            block[_MEAN] += means
            block[_VARIANCE] += variances
            block[_COUNT] += count
            block[_TOP] = max(block[_TOP], top)
    for down in range(len(sums)):
        for block in sums[down]:
            if block[_TOP] > 0.6 * block[_EXCESS] + 2 * math.sqrt(block[_VARIANCE]) + 3:
                block[_EXCESS] -= block[_TOP]  # A hot pixel.


@step()
def _box(sums: Array, down: int, across: int, reach: int, what: int) -> float:
    total = 0.0
    for y in range(_REACH + down - reach, _REACH + down + reach + 1):
        for x in range(_REACH + across - reach, _REACH + across + reach + 1):
            total += sums[y, x, what]
    return total


@step()
def _over(sums: Array, reach: int, level: float) -> float:
    """The photons around the middle, over this excess a pixel."""
    return _box(sums, 0, 0, reach, _EXCESS) - level * _box(sums, 0, 0, reach, _COUNT)


@step()
def _rim(sums: Array) -> tuple[float, float, float]:
    """The mean, lowest and highest excess a pixel, of the boxes around the middle one."""
    enough = max(_box(sums, 0, 0, 1, _COUNT) / 3, 1.0)
    total, count, lowest, highest = 0.0, 0, np.inf, -np.inf
    for down in range(-_RIM, _RIM + 1):
        for across in range(-_RIM, _RIM + 1):
            pixels = _box(sums, down, across, 1, _COUNT) if max(abs(down), abs(across)) == _RIM else 0.0
            if pixels >= enough:
                level = _box(sums, down, across, 1, _EXCESS) / pixels
                total, count = total + level, count + 1
                lowest, highest = min(lowest, level), max(highest, level)
    if count < _LEAST_RIM_BOXES:
        return 0.0, 0.0, np.inf
    return total / count, lowest, highest


@step()
def _is_lit(sums: Array, level: float, sigmas: float) -> bool:
    return exceeds(_over(sums, 1, level), _box(sums, 0, 0, 1, _VARIANCE), sigmas)


@step()
def _is_island(sums: Array, level: float, highest: float, sigmas: float) -> bool:
    if highest == np.inf:
        return False
    rise, under = _over(sums, 1, highest), max(highest, 0.0) * _box(sums, 0, 0, 1, _COUNT)
    return (
        2 * rise > _over(sums, 1, level)
        and rise > _LEAST_CONTRAST * (_box(sums, 0, 0, 1, _MEAN) + under)
        and _over(sums, 1, _OVER_A_RING * _height_of_ring(sums)) > 0
        and exceeds(rise, _box(sums, 0, 0, 1, _VARIANCE) + under, sigmas)
    )


@step()
def _height_of_ring(sums: Array) -> float:
    """How far the radial background in the middle lies over that on two opposite sides, for each pixel.

    A ring of uneven brightness has islands of its own, up to about that far over its mean.
    """
    middle, highest = _box(sums, 0, 0, 1, _MEAN) / max(_box(sums, 0, 0, 1, _COUNT), 1.0), 0.0
    for down, across in (0, _RIM), (_RIM, 0), (_RIM, _RIM), (_RIM, -_RIM):
        one, other = _box(sums, down, across, 1, _COUNT), _box(sums, -down, -across, 1, _COUNT)
        if one and other:
            sides = _box(sums, down, across, 1, _MEAN) / one + _box(sums, -down, -across, 1, _MEAN) / other
            highest = max(highest, middle - sides / 2)
    return highest


@step()
def _centroid(sums: Array, level: float) -> tuple[float, float]:
    """Of the light over `level`, in blocks from the middle."""
    mass = x_moment = y_moment = 0.0
    for down in range(-_RIM, _RIM + 1):
        for across in range(-_RIM, _RIM + 1):
            if down * down + across * across <= _RIM * _RIM + 1:
                block = sums[_REACH + down, _REACH + across]
                photons = max(block[_EXCESS] - level * block[_COUNT], 0.0)
                mass, x_moment, y_moment = (
                    mass + photons,
                    x_moment + photons * across,
                    y_moment + photons * down,
                )
    return (x_moment / mass, y_moment / mass) if mass > 0 else (0.0, 0.0)
