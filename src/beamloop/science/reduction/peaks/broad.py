"""Finds the spots that are too broad for `measure`, whose rim would lie on the spot itself.

Pixels are added up in ever larger blocks. A spot is an island: light over the radial background that falls off on every
side, as that of a streak, a ring or a bright panel does not.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    WIDTH,
    Lanes,
    aligned_zeros,
    bits,
    filled,
    larger,
    load,
    load_clipped,
    look_up,
    magnitude,
    places,
    store,
    where,
)
from beamloop.science.reduction.peaks.background import Background
from beamloop.science.reduction.peaks.measure import MOST_SHIFT, Shape, exceeds, prefetch_run
from beamloop.science.reduction.peaks.scan import BROAD_APART, ROW_SHIFT, Scan, keep_summits
from beamloop.science.reduction.photons import Array, Conversion, Raw, raw_lanes, to_photons

_BLOCK_SIDES = 3, 5, 8  # In pixels. Each suits spots whose standard deviation is up to twice that.
_REACH = 4  # In blocks, from the middle one.
_RIM = _REACH - 1  # Where the boxes of 3 x 3 blocks lie that the middle box is compared with.
_LEAST_RIM_BOXES = 15  # Of 24.
_LEAST_CONTRAST = 0.25  # Of the background. A mottled one, or an uneven response, makes lower islands.
_OVER_A_RING = 1.5
_OUT_OF_ORDER = 2 * MOST_SHIFT + 1  # In rows. No peak lies so far beyond one that follows it.
_ROWS_AHEAD = 8
_BLOCKS = 2 * _REACH + 1
_COLUMNS = (_BLOCKS * max(_BLOCK_SIDES) // WIDTH + 2) * WIDTH  # The last vector of a row sticks out.
_EXCESS, _MEAN, _VARIANCE, _COUNT = range(4)


class Blocks(NamedTuple):
    """Room to work."""

    sums: Array  # For each block: photons over the background, its mean and variance, and pixels.
    by_column: Array  # The same four, for each column of pixels in one row of blocks.
    tops: Array  # The highest excess in each of those columns.
    looked_up: Array  # Two vectors.


def new_blocks() -> Blocks:
    return Blocks(
        np.zeros((_BLOCKS, _BLOCKS, 4)),
        aligned_zeros((4, _COLUMNS), np.float32),
        aligned_zeros((_COLUMNS,), np.float32),
        aligned_zeros((2 * WIDTH,), np.float32),
    )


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
    """Add those at `tops` to the `count` that one frame has in `found`, and return the new count.

    Those are in the order of their candidates' rows.
    """
    n_sorted = count
    for top in tops.place[: keep_summits(tops, n_tops, BROAD_APART, BROAD_APART)]:
        ss, fs = float(top >> ROW_SHIFT), float(top & (1 << ROW_SHIFT) - 1)
        for side in _BLOCK_SIDES:
            if _has_spot(found[:count], n_sorted, fs, ss, 2 * side):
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
                if not _has_spot(found[:count], n_sorted, fs, ss, 2 * side):
                    _drop_streaks(found[:count], fs, ss, _REACH * side)
                    peak, count = found[count], count + 1
                    peak["fs"], peak["ss"], peak["shape"] = fs, ss, Shape.BROAD.value
                    peak["intensity"] = _over(blocks.sums, _REACH, max(lowest, 0.0))
                break
            if not lowest > 0:  # A spot that is broader still would light all of the rim.
                break
    return count


@step()
def _has_spot(found: Table, n_sorted: int, fs: float, ss: float, reach: int) -> bool:
    first = _first_from(found[:n_sorted], ss - reach - _OUT_OF_ORDER)
    end = _first_from(found[:n_sorted], ss + reach + _OUT_OF_ORDER)
    return _any_near(found[first:end], fs, ss, reach) or _any_near(found[n_sorted:], fs, ss, reach)


@step()
def _first_from(found: Table, ss: float) -> int:
    """Bisect by row."""
    low, high = 0, len(found)
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if found[middle]["ss"] < ss else (low, middle)
    return low


@step()
def _any_near(found: Table, fs: float, ss: float, reach: int) -> bool:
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
    """Fill in `blocks.sums`, for blocks of `side` pixels around this one."""
    by_column, tops, (rows, columns) = blocks.by_column, blocks.tops, radial.shape
    width, middle = _BLOCKS * side, radial[row, column]
    up, left = row - width // 2, column - width // 2
    first, end = max(left, 0), min(left + width, columns)
    for y in range(up, up + _ROWS_AHEAD):
        prefetch_run(frame, conversion, radial, y * columns + first, end - first)
    for down in range(_BLOCKS):
        top, bottom = max(up + down * side, 0), min(up + (down + 1) * side, rows)
        for y in range(top + _ROWS_AHEAD, min(bottom + _ROWS_AHEAD, up + width)):
            prefetch_run(frame, conversion, radial, y * columns + first, end - first)
        if end - first < width:
            by_column.fill(0)
            tops.fill(0)
        for x in range(first, end, WIDTH):
            excesses = means = variances = counts = highest = filled(0)
            for y in range(top, bottom):
                pixel = y * columns + x
                rings = load_clipped(radial, pixel)
                # A neighbour in the array that lies at quite another radius is on another panel.
                wanted = (places() < end - x) & (magnitude(rings - middle) <= width)
                # Taken from the lanes, these two would come too late for the look-up that waits for them.
                ends = (
                    radial[np.uint64(y), np.uint64(x)]
                    + radial[np.uint64(y), np.uint64(min(x + WIDTH, end) - 1)]
                )
                mean, variance = _background_at(
                    rings, int(np.int64(ends)) >> 1, wanted, background, blocks.looked_up
                )
                excess = to_photons(raw_lanes(frame, pixel), conversion, pixel) - mean
                known = wanted & (excess == excess)
                excess = where(known, excess, 0)
                excesses, highest = excesses + excess, larger(excess, highest)
                means, variances = means + where(known, mean, 0), variances + where(known, variance, 0)
                counts += where(known, 1, 0)
            store(by_column, _EXCESS * _COLUMNS + x - left, excesses)
            store(by_column, _MEAN * _COLUMNS + x - left, means)
            store(by_column, _VARIANCE * _COLUMNS + x - left, variances)
            store(by_column, _COUNT * _COLUMNS + x - left, counts)
            store(tops, x - left, highest)
        _join_columns(by_column, tops, side, blocks.sums[down])


@step(forceinline=True)
def _background_at(
    rings: Lanes, middle: int, wanted: Lanes, background: Background, room: Array
) -> tuple[Lanes, Lanes]:
    """Mean and variance of the wanted lanes. Within a panel, sixteen pixels in a row span at most sixteen bins."""
    mean, variance = background.mean, background.variance
    first = middle - (WIDTH // 2 - 1)
    first = 0 if first < 0 else first if first < len(mean) - WIDTH else len(mean) - WIDTH
    bins = rings - first
    if not bits(wanted & ((bins < 0) | (bins >= WIDTH))):
        return look_up(load(mean, first), bins), look_up(load(variance, first), bins)
    store(room, 0, rings)
    for place in range(WIDTH):
        ring = np.uint32(room[place])
        room[place], room[WIDTH + place] = mean[ring], variance[ring]
    return load(room, 0), load(room, WIDTH)


@step(forceinline=True)
def _join_columns(by_column: Array, tops: Array, side: int, sums: Array) -> None:
    for across in range(_BLOCKS):
        excess = mean = variance = count = top = 0.0
        for x in range(np.uint32(across * side), np.uint32((across + 1) * side)):
            excess, mean = excess + by_column[_EXCESS, x], mean + by_column[_MEAN, x]
            variance, count = variance + by_column[_VARIANCE, x], count + by_column[_COUNT, x]
            top = tops[x] if tops[x] > top else top
        if top > 0.6 * excess + 2 * math.sqrt(variance) + 3:
            excess -= top  # A hot pixel.
        block = sums[across]
        block[_EXCESS], block[_MEAN], block[_VARIANCE], block[_COUNT] = excess, mean, variance, count


@step(forceinline=True)
def _box(sums: Array, down: int, across: int, reach: int, what: int) -> float:
    total = 0.0
    for y in range(-reach, reach + 1):
        for x in range(-reach, reach + 1):
            total += sums[np.uint32(_REACH + down + y), np.uint32(_REACH + across + x), what]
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
        for across in range(-_RIM, _RIM + 1, 1 if abs(down) == _RIM else 2 * _RIM):
            pixels = _box(sums, down, across, 1, _COUNT)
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
