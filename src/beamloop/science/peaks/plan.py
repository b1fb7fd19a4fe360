"""Tables that peak finding needs and that depend only on the detector. They are built once and never written.

Radial bins are one pixel wide, and measured across the beam, so they do not depend on the detector's distance.
"""

from typing import NamedTuple

import numpy as np

from beamloop.science.geometry import Geometry
from beamloop.science.jit import kernel
from beamloop.science.photons import Array, Converter

SAMPLES_PER_BIN = 48
TILE_ROWS, TILE_COLUMNS = 16, 32
PROBE_PIXELS = 24
MASKED_PEDESTAL = 0xFFFF

_MAX_BINS = 8192
_LINE = 32  # Pixels that share a cache line.
_SAMPLES_PER_LINE_AND_BIN = 3
_PROBES_PER_BLOCK = 4
_BLOCK = 256


class Plan(NamedTuple):
    bins: Array  # (rows, columns): each pixel's radial bin.
    bin_share: Array  # The share of usable pixels in each bin.
    # The background's sample, in the order of memory, and each pixel's slot in a (SAMPLES_PER_BIN, bins) table.
    sample_pixel: Array
    sample_slot: Array
    slot_pixel: Array
    tile_bins: Array  # (bands, tiles, 3): k, and the starts of two runs of 2**k bins that cover the tile's.
    # Constants at a quarter of the size, good enough to pick candidates: whole ADU, and one scale for each
    # column of a band.
    rough_pedestal: Array
    rough_scale: Array
    probes: Array  # (blocks, probes): the first pixels of short runs, by which a dark module shows.
    probe_panel: Array


def make_plan(geometry: Geometry, converter: Converter) -> Plan:
    usable, radius_mm = converter.usable, geometry.radius_mm()
    inner_mm, outer_mm = radius_mm.min(where=usable, initial=radius_mm.max()), radius_mm.max()
    width_mm = max(1000 / max(panel.pixels_per_m for panel in geometry.panels), outer_mm / (_MAX_BINS - 1))
    bins = (np.maximum(radius_mm - inner_mm, 0) / np.float32(width_mm)).astype(np.uint16)
    n_bins = int(bins.max()) + 1
    counts = np.bincount(bins[usable], minlength=n_bins)

    slot_pixel = np.full((SAMPLES_PER_BIN, n_bins), -1, np.int64)
    lines = np.random.default_rng(0).permutation(-(-bins.size // _LINE))
    _draw_sample(bins.ravel(), usable.ravel(), lines, np.zeros(n_bins, np.int64), slot_pixel)
    slots = np.flatnonzero(slot_pixel >= 0)
    slots = slots[np.argsort(slot_pixel.flat[slots])]

    pedestal = converter.pedestal[0].reshape(bins.shape) if len(converter.pedestal) else np.zeros(bins.shape)
    scale = np.where(usable, converter.scale[0].reshape(bins.shape), 0)
    bands = np.arange(0, len(bins), TILE_ROWS)
    band_scale = np.add.reduceat(scale, bands) / np.maximum(np.add.reduceat(usable, bands, dtype=np.int32), 1)
    probes, probe_panel = _probes(geometry, usable)
    return Plan(
        bins=bins,
        bin_share=(counts / max(counts.sum(), 1)).astype(np.float32),
        sample_pixel=slot_pixel.flat[slots].astype(np.uint32),
        sample_slot=slots.astype(np.uint32),
        slot_pixel=slot_pixel.ravel(),
        tile_bins=_tile_bins(bins, usable),
        rough_pedestal=np.where(usable, np.rint(pedestal).clip(0, 0xFFFE), MASKED_PEDESTAL).astype(np.uint16),
        rough_scale=band_scale.astype(np.float32),
        probes=probes,
        probe_panel=probe_panel,
    )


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
    bands, tiles = np.arange(0, bins.shape[0], TILE_ROWS), np.arange(0, bins.shape[1], TILE_COLUMNS)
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
                column = columns[0] + (along * (len(columns) - PROBE_PIXELS)).astype(int)
                first = row * usable.shape[1] + column
                if (
                    len(columns) >= PROBE_PIXELS
                    and usable.flat[first[:, None] + np.arange(PROBE_PIXELS)].mean() > 0.6
                ):
                    probes.append(first)
                    panels.append(number)
    return np.array(probes, np.int64).reshape(-1, _PROBES_PER_BLOCK), np.array(panels, np.int64)
