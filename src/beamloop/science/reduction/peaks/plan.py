"""Tables that peak finding needs and that depend only on the detector. They are built once and never written.

Radial bins are one pixel wide, and measured across the beam, so they do not depend on the detector's distance.
"""

from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.science.compile.simd import WIDTH, WORDS
from beamloop.science.geometry import Geometry
from beamloop.science.reduction.photons import Array, Converter
from beamloop.science.reduction.shared_tables import shared

SAMPLES_PER_BIN = 48
CELL_COLUMNS = 4  # A cell, which is one band high, has one limit in the scan.
GAIN_ROWS = 32
LINE = 32  # Pixels that share a cache line.

_MAX_BINS = 8192
_SAMPLES_PER_LINE_AND_BIN = 3
_PROBES_PER_BLOCK = 5
_BLOCK = 256


class Plan(NamedTuple):
    bins: Array  # (rows, columns): each pixel's radial bin.
    bin_share: Array  # The share of usable pixels in each bin.
    # The background's sample has slots in a (SAMPLES_PER_BIN, bins) table. Its pixels lie in few lines.
    slot_pixel: Array  # -1 for an empty slot.
    lines: Array  # Their first pixels, in the order of memory.
    slot_place: Array  # Where each slot's pixel is, with those lines side by side.
    band_rows: int
    # (bands, cells), padded to whole vectors: 1 + k * bins + the first of 2**k bins that cover the cell's. 0: none.
    cell_run: Array
    levels: int  # Values of k.
    cell_gain: Array  # (rows / GAIN_ROWS, cells): ADU a photon, relative to the median pixel's.
    cell_module: Array  # Like `cell_run`: the module of all the pixels in its sums, or -1.
    module_map: Array  # Flattened.
    code_start: Array  # For each row, where the first row with the same rough pedestals begins.
    probes: Array  # (blocks, probes): the first pixels of short runs, by which a dark module shows.
    probe_bins: Array
    probe_panel: Array


def make_plan(geometry: Geometry, converter: Converter, modules: Array) -> Plan:
    usable, radius_mm = converter.usable, geometry.radius_mm()
    inner_mm, outer_mm = radius_mm.min(where=usable, initial=radius_mm.max()), radius_mm.max()
    width_mm = max(1000 / max(panel.pixels_per_m for panel in geometry.panels), outer_mm / (_MAX_BINS - 1))
    bins = (np.maximum(radius_mm - inner_mm, 0) / np.float32(width_mm)).astype(np.uint16)
    n_bins = (int(bins.max()) // WIDTH + 1) * WIDTH
    counts = np.bincount(bins[usable], minlength=n_bins)

    slot_pixel = np.full((SAMPLES_PER_BIN, n_bins), -1, np.int64)
    lines = np.random.default_rng(0).permutation(-(-bins.size // LINE))
    _draw_sample(bins.ravel(), usable.ravel(), lines, np.zeros(n_bins, np.int64), slot_pixel)
    pixels = slot_pixel.ravel().clip(0)
    lines, slot_line = np.unique(pixels // LINE, return_inverse=True)

    # The background changes over a share of the detector, so on a small one it changes faster from row to row.
    band_rows = 4 if n_bins < 400 else 8 if n_bins < 1000 else 16
    cell_run, levels = _cell_runs(bins, usable, band_rows, n_bins)
    probes, probe_panel = _probes(geometry, usable)
    return Plan(
        bins=bins,
        bin_share=(counts / max(counts.sum(), 1)).astype(np.float32),
        slot_pixel=slot_pixel.ravel(),
        lines=lines * LINE,
        slot_place=shared((slot_line * LINE + pixels % LINE).astype(np.uint32)),
        band_rows=band_rows,
        cell_run=shared(cell_run),
        levels=levels,
        cell_gain=_cell_gain(converter),
        cell_module=_cell_modules(modules, usable, band_rows, cell_run.shape),
        module_map=modules.ravel(),
        code_start=code_starts(converter.rough.pedestal, *usable.shape),
        probes=probes,
        probe_bins=bins.ravel()[probes + WIDTH // 2],
        probe_panel=probe_panel,
    )


def plan_for_cell(plan: Plan, converter: Converter, storage_cell: Converter) -> Plan:
    """From the plan for `converter`, that for the constants of one of its storage cells."""
    gain = plan.cell_gain if storage_cell.scale is converter.scale else _cell_gain(storage_cell)
    return plan._replace(code_start=np.arange(0, plan.bins.size, plan.bins.shape[1]), cell_gain=gain)


def of_slots(parts: Array, plan: Plan) -> Array:
    """From the number of each pixel's panel or module, that of each slot of the sample, or -1."""
    return np.where(plan.slot_pixel >= 0, parts.ravel()[plan.slot_pixel], -1).astype(np.int32)


def code_starts(codes: Array, rows: int, columns: int) -> Array:
    """A photon counter's rows differ only in their masks, so most can use codes that are in the cache already."""
    first: dict[bytes, int] = {}
    starts = range(0, rows * columns, columns)
    return np.array(
        [first.setdefault(codes[at : at + columns + -columns % WORDS].tobytes(), at) for at in starts]
    )


def _cell_gain(converter: Converter) -> Array:
    """Medians down the columns, so that a pixel with a wild gain does not mislead its neighbours."""
    rows, columns = converter.usable.shape
    gain = (converter.rough.photons_per_adu / converter.scale[0]).reshape(rows, columns)
    medians = np.full((-(-rows // GAIN_ROWS), -(-columns // WORDS) * WORDS), np.nan, np.float32)
    for band, median in enumerate(medians):
        ordered = np.sort(gain[band * GAIN_ROWS : (band + 1) * GAIN_ROWS], axis=0)  # Masked pixels come last.
        median[:columns] = ordered[np.isfinite(ordered).sum(0) // 2, np.arange(columns)]
    lowest = np.fmin.reduce(medians.reshape(len(medians), -1, CELL_COLUMNS), 2)
    return np.asarray(np.nan_to_num(lowest, nan=1.0))


@kernel()
def _draw_sample(bins: Array, usable: Array, lines: Array, filled: Array, slot_pixel: Array) -> None:
    """Take whole cache lines in random order, so that few are read, but little of one bin from any of them."""
    for line in lines:
        previous, taken = -1, 0
        for pixel in range(line * LINE, min((line + 1) * LINE, len(bins))):
            radial = bins[pixel]
            if radial != previous:
                previous, taken = radial, 0
            if usable[pixel] and taken < _SAMPLES_PER_LINE_AND_BIN and filled[radial] < SAMPLES_PER_BIN:
                slot_pixel[filled[radial], radial] = pixel
                filled[radial] += 1
                taken += 1


def _cell_runs(bins: Array, usable: Array, band_rows: int, n_bins: int) -> tuple[Array, int]:
    """Each lane of the sieve ends the sum that is centred one row up, and one column to its left."""
    bands = np.maximum(np.arange(0, bins.shape[0], band_rows) - 1, 0)
    cells = np.maximum(np.arange(0, bins.shape[1], CELL_COLUMNS) - 1, 0)
    low, high = (
        extreme.reduceat(extreme.reduceat(np.where(usable, bins, unused), cells, 1), bands).astype(np.int64)
        for extreme, unused in ((np.minimum, _MAX_BINS), (np.maximum, 0))
    )
    level = np.ceil(np.log2(np.maximum(high - low + 1, 1))).astype(np.int64)
    runs = np.full((len(bands), -(-bins.shape[1] // WORDS) * WORDS // CELL_COLUMNS), 0, np.uint32)
    # A run may be longer than its cell needs, and then sticks out evenly at both ends.
    first = np.clip((low + high + 1 - (1 << level)) // 2, 0, n_bins - 1)
    runs[:, : len(cells)] = np.where(low <= high, 1 + level * n_bins + first, 0)
    return runs, int(level.max()) + 1


@kernel()
def _cell_modules(modules: Array, usable: Array, band_rows: int, shape: tuple[int, ...]) -> Array:
    cells = np.full(shape, -1, np.int16)
    for band, cell in np.ndindex(shape):
        low, high = 1 << 15, -1
        for row in range(max(band * band_rows - 2, 0), min((band + 1) * band_rows, usable.shape[0])):
            for column in range(
                max(cell * CELL_COLUMNS - 2, 0), min((cell + 1) * CELL_COLUMNS, usable.shape[1])
            ):
                if usable[row, column]:
                    low, high = min(low, modules[row, column]), max(high, modules[row, column])
        if low == high:
            cells[band, cell] = low
    return cells


def _probes(geometry: Geometry, usable: Array) -> tuple[Array, Array]:
    """Probes lie on the diagonal of each block of a panel, so that no one gap or shadow covers them all."""
    probes, panels = [], []
    along = (np.arange(_PROBES_PER_BLOCK) + 0.5) / _PROBES_PER_BLOCK
    for number, panel in enumerate(geometry.panels):
        for rows in np.array_split(panel.rows, max(1, round(len(panel.rows) / _BLOCK))):
            for columns in np.array_split(panel.columns, max(1, round(len(panel.columns) / _BLOCK))):
                row = rows[0] + (along * len(rows)).astype(int)
                column = columns[0] + (along * (len(columns) - WIDTH)).astype(int)
                first = row * usable.shape[1] + column
                if len(columns) >= WIDTH and usable.flat[first[:, None] + np.arange(WIDTH)].mean() > 0.6:
                    probes.append(first)
                    panels.append(number)
    return np.array(probes, np.int64).reshape(-1, _PROBES_PER_BLOCK), np.array(panels, np.int64)
