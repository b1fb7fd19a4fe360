"""The one pass over every pixel: it marks the 3 x 3 sums that may be over the threshold.

It reads the frame and one byte a pixel, and adds up 32 pixels at a time, in 16-bit units of a fraction of a photon.
A sum that is too high for those saturates, and so is always marked.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    WIDTH,
    WORDS,
    Lanes,
    above,
    aligned_zeros,
    bits,
    fenced,
    filled,
    filled_words,
    larger,
    load,
    load_clipped,
    load_narrowed,
    load_words,
    multiply_add,
    outside,
    prefetch,
    prefetch_once,
    rounded,
    shifted,
    shifted_twice,
    store,
    where,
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
_NO_COUNT = 0xFFFF
_AHEAD = 4096  # Pixels.


class Sieve(NamedTuple):
    marks: Array  # (n, 3): a row, a first column, and a bit for each sum that is over its limit.
    sums: Array  # 32 for each mark.
    units: Array  # (3, columns): the last three rows.
    limits: Array  # For each column of the band.
    cells: Array  # The same memory, two columns to an element.
    thresholds: Array  # For each cell of the band.
    # Room for a copy of the last row, where whole vectors would reach past the frame.
    last_words: Array
    last_counts: Array


def new_sieve(plan: Plan) -> Sieve:
    columns = plan.cell_run.shape[1] * CELL_COLUMNS
    rows = aligned_zeros((4, columns), np.int16)
    return Sieve(
        marks=np.zeros((plan.band_rows * columns // WORDS, 3), np.int64),
        sums=np.zeros(plan.band_rows * columns, np.int16),
        units=rows[:3],
        limits=rows[3],
        cells=rows[3].view(np.uint32),
        thresholds=np.zeros(plan.cell_run.shape[1], np.float32),
        last_words=np.zeros(columns, np.uint16),
        last_counts=np.zeros(columns, np.int32),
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
    for row in range(band * plan.band_rows, min((band + 1) * plan.band_rows, rows)):
        start = bring(frame.planes, row * columns, len(sieve.limits))
        if in_words:
            # Each kind of frame gets a loop of its own.
            if len(frame.wide):
                marked, top = _sift_words(frame, conversion, rough, plan, row, start, sieve, count, True)
            else:
                marked, top = _sift_words(frame, conversion, rough, plan, row, start, sieve, count, False)
            beyond = bits(above(top, int(ceiling)))
        else:
            highest = _read_any(frame, conversion, rough, row * columns, sieve.units[row % 3])
            marked, beyond = count, bits(highest > ceiling)
        if beyond:
            factor = units * rough.photons_per_adu
            _mend(frame, row * columns, columns, conversion, ceiling, factor, sieve.units[row % 3])
        if beyond or not in_words:
            marked = _mark_row(plan, row, sieve, count)
        count = marked if row >= 2 else 0
    return count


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
    row: int,
    start: int,
    sieve: Sieve,
    count: int,
    wide: bool,
) -> tuple[int, Lanes]:
    """Read and mark a row in one loop, with no rare path. Returns the new count of marks, and the highest words."""
    lowest, codes = int(conversion.lowest), rough.pedestal[plan.code_start[row] :]
    values, counts = frame.words[start:], frame.wide[start:]
    span = int(_highest_count(conversion)) - lowest
    least, most = math.ceil(conversion.lowest), math.floor(conversion.highest)
    if wide:
        counts = _padded(counts, sieve.last_counts)
    else:
        values = _padded(values, sieve.last_words)
    shift, step = rough.unit_shift, int(rough.pedestal_step)
    origin = int(rough.pedestal_origin) - (1 << shift >> 1)  # So that the shift rounds.
    before = top = filled_words(0)
    for column in range(0, len(sieve.limits), WORDS):
        if wide:
            prefetch(counts, column + _AHEAD)
            prefetch(counts, column + _AHEAD + WIDTH)
            value = load_narrowed(counts, column, least, most)
        else:
            prefetch_once(values, column + _AHEAD)  # So that the codes can stay in the cache.
            value = load_words(values, column)
        prefetch(codes, column + _AHEAD)
        code = load_words(codes, column)
        unknown = (code == 0) | (value == _NO_COUNT if wide else outside(value, lowest, span))
        value = fenced(where(unknown, 0, value))
        units = value if wide else where(unknown, 0, (value - origin - code * step) >> shift)
        store(sieve.units[row % 3], column, units)
        top = where(above(value, top), value, top)
        before, count = _mark(units, before, row, column, plan, sieve, count)
    return count, top


@step(forceinline=True)
def _padded(pixels: Array, room: Array) -> Array:
    if len(pixels) >= len(room):
        return pixels
    for column in range(len(pixels)):
        room[column] = pixels[column]
    return room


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
def _mark_row(plan: Plan, row: int, sieve: Sieve, count: int) -> int:
    before = filled_words(0)
    for column in range(0, len(sieve.limits), WORDS):
        units = load_words(sieve.units[row % 3], column)
        before, count = _mark(units, before, row, column, plan, sieve, count)
    return count


@step(forceinline=True)
def _mark(
    units: Lanes,
    before: Lanes,
    row: int,
    column: int,
    plan: Plan,
    sieve: Sieve,
    count: int,
) -> tuple[Lanes, int]:
    """Note the sums that end in these pixels and are over their limits. Also returns what the next pixels need."""
    first, second = sieve.units[(row + 1) % 3], sieve.units[(row + 2) % 3]
    down = load_words(first, column) + load_words(second, column) + units
    sums = down + (shifted(before, down) + shifted_twice(before, down))
    over = bits(sums > load_words(sieve.limits, column))
    if over:
        mark = sieve.marks[np.uint64(count)]
        mark[0], mark[1], mark[2] = row - 1, column - 1, over
        store(sieve.sums, count * WORDS, sums)
        count += 1
    return down, count


@step()
def _mend(
    frame: Raw, start: int, columns: int, conversion: Conversion, ceiling: float, factor: float, units: Array
) -> None:
    """Where the rough constants do not apply, put in what the first stage would have given."""
    for column in range(0, columns, WIDTH):
        pixel = start + column
        value = raw_lanes(frame, pixel)
        beyond = (value > ceiling) & (value <= _highest_count(conversion))
        if bits(beyond):
            prefetch_constants(conversion, pixel + columns)  # Such pixels come in patches.
            adu = to_photons(value, conversion, pixel) / load_clipped(conversion.scale, pixel)
            exact = where(adu == adu, _clamped(adu * factor), 0)
            store(units, column, where(beyond, exact, load(units, column)))


@step(forceinline=True)
def _clamped(units: Lanes) -> Lanes:
    return rounded(larger(where(units < _SATURATED, units, _SATURATED), _LOWEST))
