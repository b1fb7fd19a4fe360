"""Learns the tables of `tiles` from the frame itself, while it is coded. No decoder depends on these choices.

Tiles with about the same mean share a level. Each level keeps a histogram of a sample of its pixels, and gets a new
table whenever that has grown enough. The same counts give the same tables on every machine: nothing here uses libm.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.coding.counts import MASKED_CODE, MOST_CODED
from beamloop.science.coding.rans import BINS, ESCAPE, NO_COUNT, SIDE, SYMBOLS, TILE, TOTAL
from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import WIDTH, filled, larger, load, total, where
from beamloop.science.reduction.photons import Array

BASE, SHIFT, FREQUENCIES, TABLE = 0, 1, 2, 2 + SYMBOLS  # The places in a table, and its length.

# Levels are even in the root of the mean, as photon noise is. They are finer where a pixel takes few bits.
_FINE_LEVELS, _FINE_STEP, _COARSE_STEP = 24, 1 / 12, 1 / 4
_LEVELS = 560  # Enough for `MOST_CODED`.
_CELLS = 256  # Of a histogram. Two more count the pixels beyond them, and the masked ones.
_BEYOND, _MASKED = _CELLS, _CELLS + 1
_SAMPLE = SIDE // 2  # Pixels of a tile.
_ESCAPE_BITS = 8  # About what an escaped count takes, besides its symbol.
_GROWTH, _MOST_TILES_A_TABLE = 4, 512


class Levels(NamedTuple):
    histograms: Array  # (levels, cells). Only those of levels with tiles mean anything.
    n_tiles: Array
    due: Array  # With this many tiles, the level needs a new table.
    table: Array  # The number of its newest.
    below: Array  # Room for a histogram's running sum.
    overall: (
        Array  # Of the sample's lowest bytes since `plain_bits` was called. Larger counts are also beyond.
    )


def new_levels() -> Levels:
    sizes = _LEVELS, _LEVELS, _LEVELS, _CELLS + 1, _CELLS + 2
    return Levels(np.zeros((_LEVELS, _CELLS + 2), np.int32), *(np.zeros(size, np.int32) for size in sizes))


@step(forceinline=True)
def level_of(tile: Array) -> int:
    """From the mean of a part of the tile's counts, which spots do not raise much."""
    mean = _mean_up_to(tile, MOST_CODED, 17 * WIDTH)
    root = math.sqrt(max(_mean_up_to(tile, mean + 4 * math.sqrt(abs(mean)) + 4, 5 * WIDTH), 0.0))
    fine = _FINE_LEVELS * _FINE_STEP
    level = root / _FINE_STEP if root < fine else _FINE_LEVELS + (root - fine) / _COARSE_STEP
    return min(int(level), _LEVELS - 1)


@step(forceinline=True)
def _mean_up_to(tile: Array, most: float, stride: int) -> float:
    sums, numbers = filled(0), filled(0)
    for place in range(0, TILE, stride):
        codes = load(tile, place)
        sums += where(codes > MASKED_CODE, where(codes < most, codes, most), 0)
        numbers += where(codes > MASKED_CODE, 1, 0)
    return float(total(sums) / total(larger(numbers, 1e-9)))


@step(forceinline=True)
def _cells_of(level: int) -> tuple[int, int]:
    """The count at which its histogram starts, and the bits of a count that one cell spans."""
    root = min(level, _FINE_LEVELS) * _FINE_STEP + max(level - _FINE_LEVELS, 0) * _COARSE_STEP
    shift = (root > 8) + (root > 16) + (root > 32) + (root > 64)
    return int(root * root) - (_CELLS // 2 << shift), shift


@step(forceinline=True)
def add_sample(levels: Levels, level: int, tile: Array, has_mask: bool, number: int, run: int) -> None:
    """Pixels from all over the frame's tile of this number; more of them while the level is new.

    `run` is 8, 16 or 32: so many equal pixels in a row would cost format 1 next to nothing.
    """
    histogram, (origin, shift) = levels.histograms[level], _cells_of(level)
    if not levels.n_tiles[level]:
        levels.due[level] = 0
        histogram.fill(0)
    levels.n_tiles[level] += 1
    overall, fours = levels.overall, tile.view(np.uint64)
    for turn in range(8 if levels.n_tiles[level] <= 16 else 1):
        first = (number + number // SIDE + turn & 1) * SIDE + (number + 4 * turn) % SIDE
        for pair in range(_SAMPLE):
            place = pair * 2 * SIDE + (first + 13 * pair & 2 * SIDE - 1)
            code = tile[np.uint64(place)]
            cell = min(np.uint64(code - origin >> shift), np.uint64(_BEYOND))
            byte = np.uint64(code & _CELLS - 1)
            if code == MASKED_CODE:
                if has_mask:
                    continue
                cell = byte = np.uint64(_MASKED)
            histogram[cell] += 1
            if not turn and _has_other(fours, (place & -run) >> 2, run >> 2, code):
                overall[byte] += 1
                if code & -_CELLS and code != MASKED_CODE:
                    overall[_BEYOND] += 1


@step(forceinline=True)
def _has_other(fours: Array, first: int, count: int, code: int) -> bool:
    """Whether any of so many times four codes differs from this one."""
    same, place = np.uint64(code & 0xFFFF) * np.uint64(0x0001_0001_0001_0001), np.uint64(first)
    if (fours[place] ^ same) | (fours[place + np.uint64(1)] ^ same):
        return True
    while (count := count - 1) > 1:
        if fours[place + np.uint64(count)] != same:
            return True
    return False


@step()
def plain_bits(levels: Levels, n_pixels: int) -> float:
    """About the fewest that format 1 could take for these pixels, whose tiles were sampled since the last call.

    It has one table for many rows, so it takes at least their entropy. It takes more for counts that do not fit a
    byte, and where the entropy is too low for codes of whole bits.
    """
    overall, weighted, number, n_values = levels.overall, 0.0, 0, 0
    for cell in range(len(overall)):
        if overall[cell] and cell != _BEYOND:
            weighted, number, n_values = (
                weighted + _times_log(overall[cell]),
                number + overall[cell],
                n_values + 1,
            )
    # A sample's own entropy is too low, by half a nat for each value but one.
    entropy = _times_log(number) - weighted + 0.7 * max(n_values - 1, 0)
    least = (entropy + min(4.0 * overall[_BEYOND], entropy)) * (TILE // _SAMPLE)
    overall.fill(0)
    return float(least * (1 + min(max(0.6 - least / n_pixels, 0.0), 0.35)))


@step()
def sampling_error_bits(entropy_bits: float, n_pixels: int) -> float:
    """The standard deviation of a frame's `plain_bits`, for photon noise."""
    return math.sqrt(min(1.5 * n_pixels, 8 * max(entropy_bits, 0.0)) * (TILE // _SAMPLE))


@step()
def _times_log(number: int) -> float:
    """`number * log2(number)`, to five digits."""
    fraction, exponent = math.frexp(float(max(number, 1)))
    x = (fraction - 1) / (fraction + 1)
    square = x * x
    return number * (exponent + 2.885390082 * x * (1 + square * (1 / 3 + square * (1 / 5 + square / 7))))


@step()
def learn(levels: Levels, level: int, table: Array) -> None:
    """Fill in a table for this level's tiles. The bins in use come first, and every count can be coded with it."""
    histogram, below, (origin, cell_shift) = levels.histograms[level], levels.below, _cells_of(level)
    levels.due[level] = min(_GROWTH * levels.n_tiles[level], levels.n_tiles[level] + _MOST_TILES_A_TABLE)
    for cell in range(_CELLS):
        below[cell + 1] = below[cell] + histogram[cell]
    n_counts, first, shift, least = below[_CELLS] + histogram[_BEYOND], 0, 0, np.inf
    for wider in range(5):
        start, cost, n_escaped = _best_bins(below, n_counts, wider)
        if cost < least:
            first, shift, least = start, wider, cost
        if 1000 * n_escaped <= n_counts:
            break
    table[BASE], table[SHIFT] = origin + (first << cell_shift), shift + cell_shift
    frequencies, n_bins = table[FREQUENCIES:], 1
    frequencies[NO_COUNT], frequencies[ESCAPE] = histogram[_MASKED], n_counts
    for symbol in range(BINS):
        frequencies[symbol] = _in_bin(below, first + (symbol << shift), shift)
        frequencies[ESCAPE] -= frequencies[symbol]
        if frequencies[symbol]:
            n_bins = symbol + 3
    left, commonest, n_sampled = TOTAL, 0, max(n_counts + histogram[_MASKED], 1)
    for symbol in range(SYMBOLS):
        if symbol < n_bins or symbol >= BINS:
            frequencies[symbol] = max((frequencies[symbol] * TOTAL + n_sampled // 2) // n_sampled, 1)
        left -= frequencies[symbol]
        if frequencies[symbol] > frequencies[commonest]:
            commonest = symbol
    frequencies[commonest] += left


@step(forceinline=True)
def _in_bin(below: Array, first: int, shift: int) -> int:
    return int(below[min(first + (1 << shift), _CELLS)] - below[min(first, _CELLS)])


@step()
def _best_bins(below: Array, n_counts: int, shift: int) -> tuple[int, float, int]:
    """For bins of `2 ** shift` cells: the first cell, the sample's bits less a constant, and the counts that escape."""
    span, first, last, most = BINS << shift, 0, 0, -1
    for start in range(_CELLS - span + 1):
        inside = below[start + span] - below[start]
        if inside > most:
            first, most = start, inside
        if inside == most and below[start] == below[first]:
            last = start
    # With room to spare, counts a little under the sample's lowest still find a bin.
    first = last - min((last - first) // 2, 1 << shift)
    n_escaped = n_counts - most
    cost = most * shift + n_escaped * _ESCAPE_BITS - _times_log(n_escaped)
    for symbol in range(BINS):
        cost -= _times_log(_in_bin(below, first + (symbol << shift), shift))
    return first, cost, n_escaped
