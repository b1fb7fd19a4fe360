"""Tables that peak finding needs and that depend only on the detector. They are built once and never written.

Radial bins are one pixel wide, and measured across the beam, so they do not depend on the detector's distance.
"""

from typing import NamedTuple

import numpy as np

from beamloop.science.geometry import Geometry
from beamloop.science.jit import kernel
from beamloop.science.photons import Array, Converter
from beamloop.science.simd import WIDTH

SAMPLES_PER_BIN = 48
TILE_ROWS = 8  # A tile, which is one vector wide, has one threshold in the scan.
BAND_ROWS = 32

_MAX_BINS = 8192
_COARSEST_STEP_PHOTONS = 0.4
_LINE = 32  # Pixels that share a cache line.
_SAMPLES_PER_LINE_AND_BIN = 3
_PROBES_PER_BLOCK = 5
_BLOCK = 256


class Plan(NamedTuple):
    bins: Array  # (rows, columns): each pixel's radial bin.
    bin_share: Array  # The share of usable pixels in each bin.
    # The background's sample, in the order of memory, and each pixel's slot in a (SAMPLES_PER_BIN, bins) table.
    sample_pixel: Array
    sample_slot: Array
    slot_pixel: Array
    tile_bins: Array  # (down, across, 3): k, and the starts of two runs of 2**k bins that cover the tile's.
    # Constants at an eighth of the size, good enough to pick candidates: a pedestal of one byte, and one scale for
    # each column of a band. Their rows are padded with masked pixels to whole vectors.
    rough_pedestal: Array
    pedestal_origin: np.float32
    pedestal_step: np.float32
    rough_scale: Array
    probes: Array  # (blocks, probes): the first pixels of short runs, by which a dark module shows.
    probe_bins: Array
    probe_panel: Array


def make_plan(geometry: Geometry, converter: Converter) -> Plan:
    usable, radius_mm = converter.usable, geometry.radius_mm()
    inner_mm, outer_mm = radius_mm.min(where=usable, initial=radius_mm.max()), radius_mm.max()
    width_mm = max(1000 / max(panel.pixels_per_m for panel in geometry.panels), outer_mm / (_MAX_BINS - 1))
    bins = (np.maximum(radius_mm - inner_mm, 0) / np.float32(width_mm)).astype(np.uint16)
    n_bins = (int(bins.max()) // WIDTH + 1) * WIDTH
    counts = np.bincount(bins[usable], minlength=n_bins)

    slot_pixel = np.full((SAMPLES_PER_BIN, n_bins), -1, np.int64)
    lines = np.random.default_rng(0).permutation(-(-bins.size // _LINE))
    _draw_sample(bins.ravel(), usable.ravel(), lines, np.zeros(n_bins, np.int64), slot_pixel)
    slots = np.flatnonzero(slot_pixel >= 0)
    slots = slots[np.argsort(slot_pixel.flat[slots])]

    rough_pedestal, origin, step = _rough_pedestal(converter)
    probes, probe_panel = _probes(geometry, usable)
    return Plan(
        bins=bins,
        bin_share=(counts / max(counts.sum(), 1)).astype(np.float32),
        sample_pixel=slot_pixel.flat[slots].astype(np.uint32),
        sample_slot=slots.astype(np.uint32),
        slot_pixel=slot_pixel.ravel(),
        tile_bins=_tile_bins(bins, usable),
        rough_pedestal=rough_pedestal,
        pedestal_origin=np.float32(origin),
        pedestal_step=np.float32(step),
        rough_scale=_rough_scale(converter),
        probes=probes,
        probe_bins=bins.ravel()[probes + WIDTH // 2],
        probe_panel=probe_panel,
    )


def _rough_pedestal(converter: Converter) -> tuple[Array, float, float]:
    """Codes, and the origin and step that make ADU of them. Code 0 hides a pixel from the scan."""
    usable, known, photons_per_adu = converter.usable, np.zeros(1), 1.0
    if len(converter.pedestal) and usable.any():
        known = converter.pedestal[0][usable.ravel()]
        photons_per_adu = np.median(np.abs(converter.scale[0][usable.ravel()][::7]))
    low, high = np.quantile(known[::7], [0.0005, 0.9995])
    low, high = low - (high - low) / 4, high + (high - low) / 4
    dtype = np.uint8 if (high - low) / 254 * photons_per_adu < _COARSEST_STEP_PHOTONS else np.uint16
    step = max((high - low) / (np.iinfo(dtype).max - 1), 1e-3)
    steps = np.rint((known - low) / step) + 1
    codes = np.zeros((len(usable), -(-usable.shape[1] // WIDTH) * WIDTH), dtype)
    # The few pixels with a wild pedestal are hidden too. They still count when a peak is measured.
    codes[:, : usable.shape[1]][usable] = np.where((steps > 0) & (steps <= np.iinfo(dtype).max), steps, 0)
    return codes, low - step, step


def _rough_scale(converter: Converter) -> Array:
    """The median of each column of a band, so that a pixel with a wild gain does not mislead its neighbours."""
    rows, columns = converter.usable.shape
    scale = converter.scale[0].reshape(rows, columns)
    medians = np.zeros((-(-rows // BAND_ROWS), -(-columns // WIDTH) * WIDTH), np.float32)
    for band, median in enumerate(medians):
        ordered = np.sort(
            scale[band * BAND_ROWS : (band + 1) * BAND_ROWS], axis=0
        )  # Masked pixels come last.
        median[:columns] = np.nan_to_num(ordered[np.isfinite(ordered).sum(0) // 2, np.arange(columns)])
    return medians


@kernel()
def _draw_sample(bins: Array, usable: Array, lines: Array, filled: Array, slot_pixel: Array) -> None:
    """Take whole cache lines in random order, so that few are read, but little of one bin from any of them."""
    for line in lines:
        previous, taken = -1, 0
        for pixel in range(line * _LINE, min((line + 1) * _LINE, len(bins))):
            radial = bins[pixel]
            if radial != previous:
                previous, taken = radial, 0
            if usable[pixel] and taken < _SAMPLES_PER_LINE_AND_BIN and filled[radial] < SAMPLES_PER_BIN:
                slot_pixel[filled[radial], radial] = pixel
                filled[radial] += 1
                taken += 1


def _tile_bins(bins: Array, usable: Array) -> Array:
    """Each vector of the scan ends the sums that are centred one column to its left."""
    bands = np.arange(0, bins.shape[0], TILE_ROWS)
    tiles = np.maximum(np.arange(0, bins.shape[1], WIDTH) - 1, 0)
    low, high = (
        extreme.reduceat(extreme.reduceat(np.where(usable, bins, unused), tiles, 1), bands).astype(np.int64)
        for extreme, unused in ((np.minimum, _MAX_BINS), (np.maximum, 0))
    )
    low = np.minimum(low, high)
    level = np.log2(high - low + 1).astype(np.int64)
    return np.ascontiguousarray(np.stack([level, low, high + 1 - (1 << level)], -1), np.uint16)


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
