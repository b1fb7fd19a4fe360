"""Learns the tables of `tiles` from the frame itself, while it is coded. No decoder depends on these choices.

Tiles with about the same mean share a level. Each level keeps a histogram of a sample of its pixels, and gets a new
table whenever that has grown enough. The same counts give the same tables on every machine: nothing here uses libm.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.coding.counts import MASKED_CODE, MOST_CODED
from beamloop.science.coding.rans import (
    BINS,
    ESCAPE,
    NO_COUNT,
    PRECISION,
    SIDE,
    SYMBOLS,
    TILE,
    TOTAL,
    round_step,
)
from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    above,
    aligned_zeros,
    bits,
    filled_words,
    load_words,
    shifted,
    store,
    where,
)
from beamloop.science.compile.word_lanes import count_true, greatest, plus, unsigned_least, unsigned_total
from beamloop.science.reduction.photons import Array

BASE, SHIFT, FREQUENCIES, TABLE = 0, 1, 2, 2 + SYMBOLS  # The places in a table, and its length.

# Levels are even in the root of the mean, as photon noise is. They are finer where a pixel takes few bits.
_FINE_LEVELS, _FINE_STEP, _COARSE_STEP = 24, 1 / 12, 1 / 5
LEVELS = 660  # Enough for `MOST_CODED`.
_CELLS = (
    256  # Of a histogram. More count the pixels beyond them, the masked ones, and those under a tile's mask.
)
_BEYOND, _MASKED, _UNCODED = range(_CELLS, _CELLS + 3)
_SAMPLE = SIDE // 2  # Pixels of a tile: every other one of a row.
_FIRST_TURNS = 64  # A level's first tile gives half as many samples, its second a third, and so on.
_GOLDEN_STEP = 40503  # Its multiples spread evenly over 16 bits.
_ESCAPE_BITS = 8  # About what an escaped count takes, besides its symbol.
_ROUNDING_LOSS = 0.004  # The most, as a share of the bits, for which a table gets round frequencies.
_NATS_A_BIT = 0.693
_GROWTH, _MOST_TILES_A_TABLE = 4, 512


class Levels(NamedTuple):
    histograms: Array  # (levels, cells). Only those of levels with tiles mean anything.
    n_tiles: Array
    due: Array  # With this many tiles, the level needs a new table.
    table: Array  # The number of its newest.
    below: Array  # Room for a histogram's running sum.
    overall: Array  # Of the sample's lowest bytes since `plain_bits`. Larger counts are also beyond.
    cells: Array  # Room for those of a row's pixels.


def new_levels() -> Levels:
    n_tiles, due, table = np.zeros((3, LEVELS), np.int32)
    histograms, overall = np.zeros((LEVELS, _UNCODED + 1), np.int32), np.zeros(_UNCODED + 1, np.int32)
    below, cells = np.zeros(_CELLS + 1, np.int32), aligned_zeros((SIDE,), np.uint16)
    return Levels(histograms, n_tiles, due, table, below, overall, cells)


@step(forceinline=True)
def level_of(tile: Array) -> int:
    """From the mean of a part of the tile's counts, which spots do not raise much."""
    photons, n_pixels = _add_up(tile, 0, 31, MOST_CODED)
    mean = photons / max(n_pixels, 1)
    most = min(int(mean + 4 * math.sqrt(mean) + 4), MOST_CODED)
    (photons, n_pixels), (more_photons, more_pixels) = _add_up(tile, 1, 8, most), _add_up(tile, 6, 8, most)
    root = math.sqrt((photons + more_photons) / max(n_pixels + more_pixels, 1))
    fine = _FINE_LEVELS * _FINE_STEP
    level = root * (1 / _FINE_STEP) if root < fine else _FINE_LEVELS + (root - fine) / _COARSE_STEP
    return min(int(level), LEVELS - 1)


@step(forceinline=True)
def _add_up(tile: Array, first: int, stride: int, most: int) -> tuple[int, int]:
    """The photons of up to four rows, each count taken as 0 to `most`, and the pixels that have a count."""
    photons, n_masked, n_rows = filled_words(0), 0, 0
    for row in range(first, SIDE, stride):
        codes = load_words(tile, row * SIDE)
        photons = plus(photons, unsigned_least(greatest(codes, filled_words(0)), filled_words(most)))
        n_masked, n_rows = n_masked + count_true(bits(codes == MASKED_CODE)), n_rows + 1
    return unsigned_total(photons), n_rows * SIDE - n_masked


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
    no_count, cells = _UNCODED if has_mask else _MASKED, levels.cells
    for turn in range(max(_FIRST_TURNS // (levels.n_tiles[level] + 1) - 1, 0), -1, -1):
        row, odd = divmod((number * _GOLDEN_STEP >> 10) + 13 * turn & 2 * SIDE - 1, 2)
        codes = load_words(tile, row * SIDE)
        masked = codes == MASKED_CODE
        store(
            cells, 0, where(masked, no_count, unsigned_least(codes - origin >> shift, filled_words(_BEYOND)))
        )
        for pair in range(_SAMPLE):
            histogram[cells[np.uint64(2 * pair + odd)]] += 1
    # The last turn's pixels also go into the estimate for format 1.
    store(cells, 0, where(masked, no_count, codes & _CELLS - 1))
    changes = bits(codes != shifted(codes, codes))
    large = bits(above(codes, _CELLS - 1) & (codes != MASKED_CODE)) & 0x5555_5555 << odd
    for first in range(0, SIDE, 8):
        if changes >> (first & -run) & (1 << run) - 2:
            for pair in range(4):
                levels.overall[cells[np.uint64(first + 2 * pair + odd)]] += 1
            if large:
                levels.overall[_BEYOND] += count_true(large >> first & 0xFF)


@step()
def plain_bits(levels: Levels, n_pixels: int) -> float:
    """About the fewest that format 1 could take for these pixels, whose tiles were sampled since the last call.

    It has one table for many rows, so it takes at least their entropy. It takes more for counts that do not fit a
    byte, and where the entropy is too low for codes of whole bits.
    """
    overall, weighted, number, n_values = levels.overall, 0.0, 0, 0
    for cell in range(_UNCODED):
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
    _make_round(frequencies, below[1:])


@step()
def _make_round(frequencies: Array, rounded: Array) -> None:
    """Unless that costs too many bits, as it does where nearly all pixels are empty. `rounded` is room to work."""
    left, bits_before, bits_lost = TOTAL, 0.0, 0.0
    for symbol in range(SYMBOLS):
        rounded[symbol] = frequencies[symbol] & -round_step(frequencies[symbol])
        left -= rounded[symbol]
    while left:  # It is a multiple of the least step, so there is always one that fits.
        neediest, highest = 0, 0.0
        for symbol in range(SYMBOLS):
            size = round_step(rounded[symbol])
            need = frequencies[symbol] / (rounded[symbol] + size / 2)
            if size <= left and need > highest:
                neediest, highest = symbol, need
        size = round_step(rounded[neediest])
        rounded[neediest], left = rounded[neediest] + size, left - size
    for symbol in range(SYMBOLS):
        frequency = frequencies[symbol]
        if frequency:
            bits_before += frequency * PRECISION - _times_log(frequency)
            bits_lost += (frequency - rounded[symbol]) ** 2 / ((frequency + rounded[symbol]) * _NATS_A_BIT)
    if bits_lost <= _ROUNDING_LOSS * bits_before:
        for symbol in range(SYMBOLS):
            frequencies[symbol] = rounded[symbol]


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
