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
    bits,
    filled,
    filled_words,
    larger,
    load,
    load_clipped,
    load_words,
    lowest_bit,
    multiply_add,
    prefetch,
    rounded,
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
    units: Array  # (2, columns and a vector at each end): the last two rows.
    across: Array  # (2, the same): for the two rows before the last, each pixel added to those beside it.
    limits: Array  # For each column of the band.
    cells: Array  # The same memory, a cell to an element.
    last_row: Array  # A copy of the words, where whole vectors would reach past the frame.


def new_sieve(plan: Plan) -> Sieve:
    columns = plan.cell_run.shape[1] * CELL_COLUMNS
    room = np.zeros((6, columns + 2 * WORDS), np.int16)
    rows = room.ravel()[-room.ctypes.data % 64 // 2 :][: room[1:].size].reshape(5, -1)  # On a cache line.
    return Sieve(
        marks=np.zeros((plan.band_rows * columns // WORDS, 3), np.int64),
        sums=np.zeros(plan.band_rows * columns, np.int16),
        units=rows[:2],
        across=rows[2:4],
        limits=rows[4, :columns],
        cells=rows[4, :columns].view(np.uint64),
        last_row=np.zeros(columns, np.uint16),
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
    """How many marks are now in `sieve`."""
    runs, gains = plan.cell_run[band], plan.cell_gain[band * plan.band_rows // GAIN_ROWS]
    units = np.float32(units_a_photon(frame, rough))
    for cell in range(len(runs)):
        limit = min(
            max(thresholds[runs[cell]] * gains[cell] * units, np.float32(-HIGHEST_LIMIT)),
            np.float32(HIGHEST_LIMIT),
        )
        sieve.cells[cell] = np.uint64(np.uint16(np.int32(limit))) * np.uint64(0x0001_0001_0001_0001)
    rows, count, in_words = len(plan.bins), 0, len(frame.words) > 0 and rough.whole
    # Values over this have switched gain, or are too high for 15 bits.
    ceiling = min(float(conversion.highest), rough.pedestal_origin + HIGHEST_LIMIT if in_words else np.inf)
    for centre in range(band * plan.band_rows if band else -2, min((band + 1) * plan.band_rows, rows - 1)):
        # One loop reads a row and adds up those before it, so that the arithmetic hides the wait for memory.
        start = min(centre + 2, rows - 1) * plan.bins.shape[1]
        if in_words:
            marked, top = _sift_words(frame.words, start, conversion, rough, plan, centre, sieve, count)
            beyond = bits(above(top, int(ceiling)))
        else:
            marked, highest = _sift_any(frame, start, conversion, rough, plan, centre, sieve, count)
            beyond = bits(highest > ceiling)
        if beyond:
            factor, row = float(units) * rough.photons_per_adu, sieve.units[centre & 1][WORDS:]
            _mend(frame, start, plan.bins.shape[1], conversion, ceiling, factor, row)
        count = marked if centre > 0 else 0
    return count


@step(forceinline=True)
def _highest_count(conversion: Conversion) -> float:
    return float(0xFFFE if len(conversion.scale) == 3 else conversion.highest)


@step(forceinline=True)
def _sift_words(
    words: Array,
    start: int,
    conversion: Conversion,
    rough: Rough,
    plan: Plan,
    centre: int,
    sieve: Sieve,
    count: int,
) -> tuple[int, Lanes]:
    """The new count of marks, and the row's highest counts."""
    values, codes, units = words[start:], rough.pedestal[start:], sieve.units[centre & 1]
    if len(values) < len(sieve.limits):
        for column in range(len(values)):
            sieve.last_row[column] = values[column]
        values = sieve.last_row
    shift, step, lowest = rough.unit_shift, int(rough.pedestal_step), int(conversion.lowest)
    origin = int(rough.pedestal_origin) - (1 << shift >> 1)  # So that the shift rounds.
    span, top = int(_highest_count(conversion)) - lowest, filled_words(0)
    for column in range(0, len(sieve.limits), WORDS):
        prefetch(values, column + _AHEAD)
        prefetch(codes, column + _AHEAD)
        value, code = load_words(values, column), load_words(codes, column)
        unknown = (code == 0) | above(value - lowest, span)
        store(units, WORDS + column, where(unknown, 0, (value - origin - code * step) >> shift))
        value = where(unknown, 0, value)
        top = where(above(value, top), value, top)
        count = _mark(centre, column, plan, sieve, count)
    return count, top


@step(forceinline=True)
def _sift_any(
    frame: Raw,
    start: int,
    conversion: Conversion,
    rough: Rough,
    plan: Plan,
    centre: int,
    sieve: Sieve,
    count: int,
) -> tuple[int, Lanes]:
    units, top = sieve.units[centre & 1], filled(0)
    factor = _UNITS * rough.photons_per_adu
    for column in range(0, len(sieve.limits), WORDS):
        for half in range(column, column + WORDS, WIDTH):
            if len(frame.wide):
                prefetch(frame.wide, start + half + _AHEAD)
            else:
                prefetch(frame.real, start + half + _AHEAD)
            value, code = raw_lanes(frame, start + half), load(rough.pedestal, start + half)
            known = (code != 0) & (value >= conversion.lowest) & (value <= _highest_count(conversion))
            adu = multiply_add(code, -rough.pedestal_step, value - rough.pedestal_origin)
            store(units, WORDS + half, where(known, _clamped(adu * factor), 0))
            top = larger(where(known, value, 0), top)
        prefetch(rough.pedestal, start + column + _AHEAD)
        count = _mark(centre, column, plan, sieve, count)
    return count, top


@step(forceinline=True)
def _mark(centre: int, column: int, plan: Plan, sieve: Sieve, count: int) -> int:
    """Note the sums about these pixels that are over their limits. The row below them is the last but one read."""
    width = sieve.units.shape[1]
    below, oldest = (~centre & 1) * width + WORDS + column, (centre & 1) * width + column
    across = (
        load_words(sieve.units, below - 1)
        + load_words(sieve.units, below)
        + load_words(sieve.units, below + 1)
    )
    sums = across + load_words(sieve.across, column) + load_words(sieve.across, width + column)
    store(sieve.across, oldest, across)
    over = bits(sums > load_words(sieve.limits, column))
    if over:
        prefetch(plan.bins, centre * plan.bins.shape[1] + column + lowest_bit(over))
        mark = sieve.marks[np.uint64(count)]
        mark[0], mark[1], mark[2] = centre, column, over
        store(sieve.sums, count * WORDS, sums)
        count += 1
    return count


@step()
def _mend(
    frame: Raw, start: int, columns: int, conversion: Conversion, ceiling: float, factor: float, units: Array
) -> None:
    """Where the rough constants do not apply, put in what the first stage would have given."""
    for column in range(0, columns, WIDTH):
        value = raw_lanes(frame, start + column)
        beyond = (value > ceiling) & (value <= _highest_count(conversion))
        if bits(beyond):
            prefetch_constants(conversion, start + column + columns)  # Such pixels come in patches.
            adu = to_photons(value, conversion, start + column) / load_clipped(
                conversion.scale, start + column
            )
            store(
                units,
                column,
                where(beyond, where(adu == adu, _clamped(adu * factor), 0), load(units, column)),
            )


@step(forceinline=True)
def _clamped(units: Lanes) -> Lanes:
    return rounded(larger(where(units < _SATURATED, units, _SATURATED), _LOWEST))
