"""The one pass over every pixel: it marks the 3 x 3 sums that may be over the threshold.

It reads the frame and one byte a pixel, and adds up 32 pixels at a time, in 16-bit units of a fraction of a photon.
A sum that is too high for those saturates, and so is always marked.

Two rows are read together, and one sum stands for the two that lie above each other: that of the higher pixels. It is
seldom over the limit, and only there are the two sums worked out.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    WIDTH,
    WORDS,
    Lanes,
    aligned_zeros,
    bits,
    filled,
    filled_words,
    larger,
    load,
    load_clipped,
    load_narrowed,
    load_words,
    multiply_add,
    prefetch,
    prefetch_once,
    rounded,
    shifted,
    shifted_twice,
    store,
    where,
)
from beamloop.science.compile.word_lanes import (
    any_set,
    excess,
    greatest,
    ones_where,
    unsigned_greatest,
    unsigned_least,
    where_positive,
)
from beamloop.science.formats.planes import bring
from beamloop.science.reduction.peaks.plan import CELL_COLUMNS, GAIN_ROWS, Plan
from beamloop.science.reduction.photons import (
    Array,
    Conversion,
    Drift,
    Raw,
    prefetch_constants,
    raw_lanes,
    to_photons,
)
from beamloop.science.reduction.quantised_calibration import Rough

HIGHEST_LIMIT = 28000  # A saturated sum stays over this, though its other pixels be negative.

_SATURATED = 2**15 - 1
_LOWEST = (HIGHEST_LIMIT - _SATURATED) // 8 + 1
_UNITS = 8  # For a photon, where the pixels are not words.
_AHEAD = 4096  # Pixels.


class Sieve(NamedTuple):
    marks: Array  # (n, 3): a row, a first column, and a bit for each sum that is over its limit.
    sums: Array  # 32 for each mark.
    units: Array  # (4, columns): the last four rows.
    suspects: Array  # The first columns of the vectors that may have a mark, in the last two rows.
    limits: Array  # For each column of the band.
    cells: Array  # The same memory, two columns to an element.
    thresholds: Array  # For each cell of the band.
    # Room for a copy of the last rows, where whole vectors would reach past the frame.
    last_words: Array
    last_counts: Array


def new_sieve(plan: Plan) -> Sieve:
    columns = plan.cell_run.shape[1] * CELL_COLUMNS
    rows = aligned_zeros((5, columns), np.int16)
    return Sieve(
        marks=np.zeros((plan.band_rows * columns // WORDS, 3), np.int64),
        sums=np.zeros(plan.band_rows * columns, np.int16),
        units=rows[:4],
        suspects=np.zeros(columns // WORDS, np.int64),
        limits=rows[4],
        cells=rows[4].view(np.uint32),
        thresholds=np.zeros(plan.cell_run.shape[1], np.float32),
        last_words=np.zeros((2, columns), np.uint16),
        last_counts=np.zeros((2, columns), np.int32),
    )


@step(forceinline=True)
def units_a_photon(frame: Raw, conversion: Conversion, rough: Rough) -> float:
    in_words = _in_words(frame, conversion, rough)
    units = 1 / (rough.photons_per_adu * (1 << rough.unit_shift)) if in_words else _UNITS
    return units / conversion.factor  # type: ignore[return-value]


@step(forceinline=True)
def _in_words(frame: Raw, conversion: Conversion, rough: Rough) -> bool:
    """A photon counter's 32 bits are narrowed, since nearly all of its counts fit. Each count is then a unit."""
    return rough.whole and (len(frame.words) > 0 or (len(frame.wide) > 0 and len(conversion.pedestal) == 0))


@step(forceinline=True)
def sift_band(
    frame: Raw, conversion: Conversion, rough: Rough, plan: Plan, thresholds: Array, band: int, sieve: Sieve
) -> int:
    """How many marks are now in `sieve`. Reading a row ends the sums that are centred on the one before."""
    units = units_a_photon(frame, conversion, rough)
    _set_limits(plan, thresholds, conversion.drift, band, np.float32(units), sieve)
    rows, columns = plan.bins.shape
    count, in_words = 0, _in_words(frame, conversion, rough)
    # Values over this have switched gain, or are too high for 15 bits.
    ceiling = min(float(conversion.highest), rough.pedestal_origin + HIGHEST_LIMIT if in_words else np.inf)
    for first in range(band * plan.band_rows, min((band + 1) * plan.band_rows, rows), 2):
        pair, needs_mending = (first, min(first + 1, rows - 1)), False
        if not in_words:
            for row in range(first, pair[1] + 1):
                highest = _read_any(frame, conversion, rough, row * columns, sieve.units[row & 3])
                needs_mending |= bits(highest > ceiling) != 0
            n_suspects = _suspect_all(sieve)
        elif len(frame.wide):  # Each kind of frame gets a loop of its own.
            n_suspects, needs_mending = _sift_words(
                frame, conversion, rough, plan, pair, ceiling, sieve, True
            )
        else:
            n_suspects, needs_mending = _sift_words(
                frame, conversion, rough, plan, pair, ceiling, sieve, False
            )
        suspects = sieve.suspects[:n_suspects]
        for row in range(first, pair[1] + 1 if n_suspects else 0):
            if needs_mending:
                factor, own = units * rough.photons_per_adu, sieve.units[row & 3]
                _mend(frame, row * columns, columns, suspects, conversion, ceiling, factor, own)
            if row >= 2:  # A mended pixel also changes the first sums of the next vector.
                count = _mark(row, suspects, int(needs_mending), sieve, count)
    return count


@step(forceinline=True)
def _suspect_all(sieve: Sieve) -> int:
    for place in range(len(sieve.suspects)):
        sieve.suspects[place] = place * WORDS
    return len(sieve.suspects)


@step(forceinline=True)
def _set_limits(
    plan: Plan, thresholds: Array, drift: Drift, band: int, units: np.float32, sieve: Sieve
) -> None:
    runs, gains = plan.cell_run[band], plan.cell_gain[band * plan.band_rows // GAIN_ROWS]
    highest = np.float32(HIGHEST_LIMIT)
    for cell in range(len(runs)):  # On its own, since it would keep the next loop from being vectorised.
        sieve.thresholds[cell] = thresholds[runs[cell]]
    if len(drift.by_module):
        lowest = drift.by_module[0]
        for own in drift.by_module:
            lowest = min(lowest, own)
        for cell, module in enumerate(plan.cell_module[band]):
            sieve.thresholds[cell] += np.float32(9) * (drift.by_module[module] if module >= 0 else lowest)
    for cell in range(len(runs)):
        limit = min(max(sieve.thresholds[cell] * gains[cell] * units, -highest), highest)
        sieve.cells[2 * cell] = sieve.cells[2 * cell + 1] = np.uint16(np.int32(limit)) * np.uint32(
            0x0001_0001
        )


@step(forceinline=True)
def _highest_count(conversion: Conversion) -> float:
    return float(0xFFFE if len(conversion.scale) == 3 else conversion.highest)


@step(forceinline=True)
def _sift_words(
    frame: Raw,
    conversion: Conversion,
    rough: Rough,
    plan: Plan,
    pair: tuple[int, int],
    ceiling: float,
    sieve: Sieve,
    wide: bool,
) -> tuple[int, bool]:
    """Fill in the `units` of these two rows. Returns how many `suspects` it has listed, and if one needs mending.

    Those are the vectors with a sum that may be over its limit, or with a value that is over the `ceiling`.
    """
    (upper, lower), columns, units = pair, plan.bins.shape[1], sieve.units
    start = bring(frame.planes, upper * columns, columns + len(sieve.limits))
    starts = start, start + (lower - upper) * columns
    values, counts = (frame.words, frame.words), (frame.wide, frame.wide)
    if wide:
        counts = _padded(frame.wide, starts, sieve.last_counts)
    else:
        values = _padded(frame.words, starts, sieve.last_words)
    codes = rough.pedestal[plan.code_start[upper] :], rough.pedestal[plan.code_start[lower] :]
    lowest, ahead = math.ceil(conversion.lowest), max(_AHEAD, 2 * columns)
    highest = filled_words(int(ceiling if wide else max(ceiling + 1 - lowest, 0)))
    limits, before, n_suspects, needs_mending = sieve.limits, filled_words(0), 0, False
    for column in range(0, len(limits), WORDS):
        prefetch(codes[0], ahead + 2 * column)
        third, one = _in_units(values[0], counts[0], codes[0], column, ahead, lowest, rough, wide)
        store(units[upper & 3], column, third)
        fourth, other = _in_units(values[1], counts[1], codes[1], column, ahead, lowest, rough, wide)
        store(units[upper + 1 & 3], column, fourth)
        first, second = load_words(units[upper - 2 & 3], column), load_words(units[upper - 1 & 3], column)
        down = second + third + greatest(first, fourth)
        over, before = ones_where(_across(before, down) > load_words(limits, column)), down
        beyond = excess(unsigned_greatest(one, other), highest)
        if any_set(over | beyond):
            needs_mending |= any_set(beyond)
            sieve.suspects[np.uint64(n_suspects)], n_suspects = column, n_suspects + 1
    return n_suspects, needs_mending


@step(forceinline=True)
def _in_units(
    values: Array,
    counts: Array,
    codes: Array,
    column: int,
    ahead: int,
    lowest: int,
    rough: Rough,
    wide: bool,
) -> tuple[Lanes, Lanes]:
    """The units of 32 pixels, and their values. Both are zero where a pixel is masked.

    Words are given from 1 for the `lowest`. So the commonest flag becomes zero too, and the others need mending.
    """
    code = load_words(codes, column)
    is_usable = code if np.iinfo(codes.dtype).max <= _SATURATED else unsigned_least(code, filled_words(1))
    if wide:
        prefetch(counts, ahead + column)
        prefetch(counts, ahead + column + WIDTH)
        value = load_narrowed(counts, column)
        value = where_positive(where(value < min(max(lowest, -_SATURATED), _SATURATED), 0, value), is_usable)
        return value, value
    prefetch_once(values, ahead + column)  # So that the codes can stay in the cache.
    value, shift = where_positive(load_words(values, column) - (lowest - 1), is_usable), rough.unit_shift
    origin = int(rough.pedestal_origin) - (lowest - 1) - (1 << shift >> 1)  # So that the shift rounds.
    return where(value == 0, 0, (value - origin - code * int(rough.pedestal_step)) >> shift), value


@step(forceinline=True)
def _across(before: Lanes, down: Lanes) -> Lanes:
    """The sums of three columns that end in these."""
    return down + (shifted(before, down) + shifted_twice(before, down))


@step(forceinline=True)
def _padded(pixels: Array, starts: tuple[int, int], room: Array) -> tuple[Array, Array]:
    """The two rows that begin at `starts`."""
    if len(pixels) - starts[1] >= room.shape[1]:
        return pixels[starts[0] :], pixels[starts[1] :]
    for row, start in enumerate(starts):
        for column in range(min(len(pixels) - start, room.shape[1])):
            room[row, column] = pixels[start + column]
    return room[0], room[1]


@step(forceinline=True)
def _read_any(frame: Raw, conversion: Conversion, rough: Rough, start: int, units: Array) -> Lanes:
    """Fill in a row's `units`, and return its highest values."""
    top, factor = filled(0), _UNITS * rough.photons_per_adu
    for pixel in range(start, start + len(units), WIDTH):
        prefetch(rough.pedestal, pixel + _AHEAD)
        if len(frame.wide):
            prefetch(frame.wide, pixel + _AHEAD)
        else:
            prefetch(frame.real, pixel + _AHEAD)
        value, code = raw_lanes(frame, pixel), load(rough.pedestal, pixel)
        known = (code != 0) & (value >= conversion.lowest) & (value <= _highest_count(conversion))
        adu = multiply_add(code, -rough.pedestal_step, value - rough.pedestal_origin)
        store(units, pixel - start, where(known, _clamped(adu * factor), 0))
        top = larger(where(known, value, 0), top)
    return top


@step(forceinline=True)
def _mark(row: int, suspects: Array, n_after: int, sieve: Sieve, count: int) -> int:
    """Note the sums that end in this row and are over their limits, in each suspect and `n_after` vectors beyond."""
    column, before = 0, filled_words(0)
    for suspect in suspects:
        if suspect > column:
            column, before = suspect, _down(row, suspect - WORDS, sieve.units)
        while column <= suspect + n_after * WORDS and column < len(sieve.limits):
            down = _down(row, column, sieve.units)
            sums = _across(before, down)
            over = bits(sums > load_words(sieve.limits, column))
            if over:
                mark = sieve.marks[np.uint64(count)]
                mark[0], mark[1], mark[2] = row - 1, column - 1, over
                store(sieve.sums, count * WORDS, sums)
                count += 1
            column, before = column + WORDS, down
    return count


@step(forceinline=True)
def _down(row: int, column: int, units: Array) -> Lanes:
    """The sums of three rows that end in this one. They saturate in the same order as in `_sift_words`."""
    upper = row & -2
    outer = upper - 2 if row == upper else row
    middle = load_words(units[upper - 1 & 3], column) + load_words(units[upper & 3], column)
    return middle + load_words(units[outer & 3], column)


@step(forceinline=True)
def _mend(
    frame: Raw,
    start: int,
    columns: int,
    suspects: Array,
    conversion: Conversion,
    ceiling: float,
    factor: float,
    units: Array,
) -> None:
    """Where the rough constants do not apply, put in what the first stage would have given."""
    for suspect in suspects:
        for column in range(suspect, min(suspect + WORDS, columns), WIDTH):
            pixel = start + column
            value = raw_lanes(frame, pixel)
            flagged = (value < conversion.lowest) | (value > _highest_count(conversion))
            if bits(flagged):
                store(units, column, where(flagged, 0, load(units, column)))
            beyond = (value > ceiling) & (value <= _highest_count(conversion))
            if bits(beyond):
                prefetch_constants(conversion, pixel + columns)  # Such pixels come in patches.
                prefetch_constants(conversion, pixel + 2 * columns)
                adu = to_photons(value, conversion, pixel) / load_clipped(conversion.scale, pixel)
                exact = where(adu == adu, _clamped(adu * factor), 0)
                store(units, column, where(beyond, exact, load(units, column)))


@step(forceinline=True)
def _clamped(units: Lanes) -> Lanes:
    return rounded(larger(where(units < _SATURATED, units, _SATURATED), _LOWEST))
