"""The one pass over every pixel: it marks the 3 x 3 sums that may be over the threshold.

It reads the frame and one byte a pixel, and adds up 32 pixels at a time, in 16-bit units of a fraction of a photon.
A sum that is too high for those saturates, and so is always marked.
"""

from typing import NamedTuple

import numpy as np

from beamloop.science.jit import step
from beamloop.science.peaks.plan import CELL_COLUMNS, GAIN_ROWS, Plan
from beamloop.science.photons import Array, Conversion, Raw, prefetch_constants, raw_lanes, to_photons
from beamloop.science.rough import Rough
from beamloop.science.simd import (
    WIDTH,
    WORDS,
    Lanes,
    above,
    as_words,
    bits,
    filled_words,
    load,
    load_clipped,
    load_words,
    load_words_clipped,
    lowest_bit,
    prefetch,
    rounded,
    shifted,
    store,
    where,
)

HIGHEST_LIMIT = 28000  # A saturated sum stays over this, though its other pixels be negative.

_SATURATED = 2**15 - 1
_LOWEST = (HIGHEST_LIMIT - _SATURATED) // 8 + 1
_UNITS = 8  # For a photon, where the pixels are not words.
_AHEAD = 4096  # Pixels.


class Sieve(NamedTuple):
    marks: (
        Array  # (n, 3): a row, a first column, and a bit for each sum from there on that is over its limit.
    )
    sums: Array  # 32 for each mark.
    rows: Array  # (2, columns): the last two rows, each pixel added to the two before it.
    limits: Array  # For each column of the band.
    cells: Array  # The same memory, a cell to an element.
    mended: Array


def new_sieve(plan: Plan) -> Sieve:
    columns = plan.cell_run.shape[1] * CELL_COLUMNS
    room = np.zeros(3 * columns + WORDS, np.int16)
    rows = room[-room.ctypes.data % 64 // 2 :][: 3 * columns].reshape(3, columns)  # On a cache line.
    return Sieve(
        marks=np.zeros((plan.band_rows * columns // WORDS, 3), np.int64),
        sums=np.zeros(plan.band_rows * columns, np.int16),
        rows=rows[:2],
        limits=rows[2],
        cells=rows[2].view(np.uint64),
        mended=np.zeros(WORDS, np.int16),
    )


@step()
def units_a_photon(frame: Raw, rough: Rough) -> float:
    return (
        1 / (rough.photons_per_adu * (1 << rough.unit_shift)) if len(frame.words) and rough.whole else _UNITS
    )


@step(forceinline=True)
def sift_band(
    frame: Raw, conversion: Conversion, rough: Rough, plan: Plan, thresholds: Array, band: int, sieve: Sieve
) -> int:
    """How many marks are now in `sieve`. Reading a row ends the sums that are centred on the one before."""
    runs, gains = plan.cell_run[band], plan.cell_gain[band * plan.band_rows // GAIN_ROWS]
    units = np.float32(units_a_photon(frame, rough))
    for cell in range(len(runs)):
        limit = min(
            max(thresholds[runs[cell]] * gains[cell] * units, np.float32(-HIGHEST_LIMIT)),
            np.float32(HIGHEST_LIMIT),
        )
        sieve.cells[cell] = np.uint64(np.uint16(np.int32(limit))) * np.uint64(0x0001_0001_0001_0001)
    if len(frame.words) and rough.whole:
        return _sift_words(frame, conversion, rough, plan, band, sieve)
    return _sift_any(frame, conversion, rough, plan, band, sieve)


@step(forceinline=True)
def _highest_count(conversion: Conversion) -> float:
    return float(0xFFFE if len(conversion.scale) == 3 else conversion.highest)


@step()
def _sift_words(frame: Raw, conversion: Conversion, rough: Rough, plan: Plan, band: int, sieve: Sieve) -> int:
    rows, columns = plan.bins.shape
    shift, step = rough.unit_shift, int(rough.pedestal_step)
    origin = int(rough.pedestal_origin) - (1 << shift >> 1)  # So that the shift rounds.
    highest, ceiling = int(_highest_count(conversion)), min(int(conversion.highest), _SATURATED + origin)
    lowest, count = int(conversion.lowest), 0
    for row in range(band * plan.band_rows, min((band + 1) * plan.band_rows, rows)):
        before = pairs = filled_words(0)
        for column in range(0, columns, WORDS):
            pixel = row * columns + column
            prefetch(frame.words, pixel + _AHEAD)
            prefetch(rough.pedestal, pixel + _AHEAD)
            value, code = load_words_clipped(frame.words, pixel), load_words(rough.pedestal, pixel)
            known = (code != 0) & above(highest - lowest + 1, value - lowest)
            units = where(known, (value - origin - code * step) >> shift, 0)
            beyond = known & above(value, ceiling)
            if bits(beyond):
                _exact_units(frame, conversion, pixel, columns, 1 / (1 << shift), sieve.mended)
                units = where(beyond, load_words(sieve.mended, 0), units)
            pairs, count = _add(units, before, pairs, row, column, plan, sieve, count)
            before = units
    return count


@step()
def _exact_units(
    frame: Raw, conversion: Conversion, first: int, columns: int, units_an_adu: float, units: Array
) -> None:
    """For words that have switched gain, or are too high for 15 bits: what the first stage would have given."""
    for pixel in range(first, first + WORDS, WIDTH):
        prefetch_constants(conversion, pixel + columns)  # Such pixels come in patches.
        adu = to_photons(raw_lanes(frame, pixel), conversion, pixel) / load_clipped(conversion.scale, pixel)
        store(units, pixel - first, where(adu == adu, _clamped(adu * units_an_adu), 0))


@step(forceinline=True)
def _clamped(units: Lanes) -> Lanes:
    return where(units < _SATURATED, where(units > _LOWEST, rounded(units), _LOWEST), _SATURATED)


@step()
def _sift_any(frame: Raw, conversion: Conversion, rough: Rough, plan: Plan, band: int, sieve: Sieve) -> int:
    rows, columns = plan.bins.shape
    count = 0
    for row in range(band * plan.band_rows, min((band + 1) * plan.band_rows, rows)):
        before = pairs = filled_words(0)
        for column in range(0, columns, WORDS):
            pixel = row * columns + column
            units = as_words(
                _units(frame, conversion, rough, pixel), _units(frame, conversion, rough, pixel + WIDTH)
            )
            pairs, count = _add(units, before, pairs, row, column, plan, sieve, count)
            before = units
    return count


@step(forceinline=True)
def _units(frame: Raw, conversion: Conversion, rough: Rough, pixel: int) -> Lanes:
    if len(frame.wide):
        prefetch(frame.wide, pixel + _AHEAD)
    value, code = raw_lanes(frame, pixel), load(rough.pedestal, pixel)
    adu = value - rough.pedestal_origin - code * rough.pedestal_step
    units = where(value <= conversion.highest, _clamped(adu * (_UNITS * rough.photons_per_adu)), _SATURATED)
    return where((code != 0) & (value >= conversion.lowest) & (value <= _highest_count(conversion)), units, 0)


@step(forceinline=True)
def _add(
    units: Lanes,
    before: Lanes,
    pairs_before: Lanes,
    row: int,
    column: int,
    plan: Plan,
    sieve: Sieve,
    count: int,
) -> tuple[Lanes, int]:
    pairs = units + shifted(before, units)
    across = units + shifted(pairs_before, pairs)
    sums = across + load_words(sieve.rows, column) + load_words(sieve.rows, len(sieve.limits) + column)
    store(sieve.rows, (row & 1) * len(sieve.limits) + column, across)
    over = bits(sums > load_words(sieve.limits, column))
    if over and row >= 2:
        prefetch(plan.bins, (row - 1) * plan.bins.shape[1] + column + lowest_bit(over))
        mark = sieve.marks[np.uint64(count)]
        mark[0], mark[1], mark[2] = row - 1, column - 1, over
        store(sieve.sums, count * WORDS, sums)
        count += 1
    return pairs, count
