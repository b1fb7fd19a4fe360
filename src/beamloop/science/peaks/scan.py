"""The one pass over every pixel: it lists the places where a 3 x 3 sum stands out from the radial background.

The pass is bound by memory, so it reads only the frame and one word a pixel, and works on rows that stay in the
cache. Its photons are rough and its threshold is low: `measure` decides, from exact values.
"""

from typing import NamedTuple

import numpy as np

from beamloop.science.jit import step
from beamloop.science.peaks.background import Background
from beamloop.science.peaks.plan import BAND_ROWS, MASKED_PEDESTAL, TILE_ROWS, Plan
from beamloop.science.photons import Array, Conversion, Raw, raw_lanes, to_photons
from beamloop.science.simd import (
    WIDTH,
    Lanes,
    bits,
    filled,
    lane,
    load,
    lowest_bit,
    prefetch,
    shifted,
    store,
    where,
)

ROW_SHIFT = 32  # A candidate's place is its row, shifted by this, plus its column.

_APART = 2  # A candidate is the highest within this many pixels.
_AHEAD = 2048  # Pixels.


class Scan(NamedTuple):
    """The candidates, in the order of memory, and room to work."""

    place: Array
    height: Array
    summit: Array
    thresholds: Array  # (levels, bins): row k holds the lowest threshold of the 2**k bins from each one on.
    photons: Array  # (2, columns): the two rows before the one being read.
    limit: Array  # The lowest threshold in each tile of the row.
    cursors: Array


def new_scan(plan: Plan) -> Scan:
    columns = plan.rough_pedestal.shape[1]
    capacity = plan.bins.size // 16 + columns
    room = np.zeros(2 * columns + WIDTH, np.float32)
    return Scan(
        place=np.empty(capacity, np.int64),
        height=np.empty(capacity, np.float32),
        summit=np.empty(capacity, bool),
        thresholds=np.zeros((int(plan.tile_bins[..., 0].max()) + 1, len(plan.bin_share)), np.float32),
        photons=room[-room.ctypes.data % 64 // 4 :][: 2 * columns].reshape(2, columns),  # On a cache line.
        limit=np.zeros(columns // WIDTH, np.float32),
        cursors=np.zeros(2 * _APART + 1, np.int64),
    )


@step()
def find_candidates(
    frame: Raw, conversion: Conversion, plan: Plan, background: Background, sigmas: float, scan: Scan
) -> int:
    """How many candidates are now in `scan`. Where there are too many to hold, the threshold rises."""
    while True:
        _set_thresholds(background, sigmas, scan.thresholds)
        count = _scan_rows(frame, conversion, plan, scan)
        if count >= 0:
            return _keep_summits(scan, count)
        sigmas *= 2


@step()
def _set_thresholds(background: Background, sigmas: float, thresholds: Array) -> None:
    mean, variance, last = background.mean, background.variance, len(background.mean) - 1
    for b in range(last + 1):
        inner, outer = max(b - 1, 0), min(b + 1, last)
        noise = np.sqrt(3 * (variance[inner] + variance[b] + variance[outer]))
        # The last term allows for the long tail of photon noise.
        thresholds[0, b] = 3 * (mean[inner] + mean[b] + mean[outer]) + sigmas * noise + sigmas**2 / 6
    for level in range(1, len(thresholds)):
        near, far, out = thresholds[level - 1], thresholds[level - 1][1 << (level - 1) :], thresholds[level]
        for b in range(len(far)):
            out[b] = min(near[b], far[b])


@step(forceinline=True)
def _rough_photons(frame: Raw, conversion: Conversion, plan: Plan, row: int, column: int) -> Lanes:
    """Zero for pixels that say nothing."""
    pixel, padded = row * plan.bins.shape[1] + column, plan.rough_pedestal.shape[1]
    prefetch(frame.words, pixel + _AHEAD)
    prefetch(plan.rough_pedestal, row * padded + column + _AHEAD)
    raw, code = raw_lanes(frame, pixel), load(plan.rough_pedestal, row * padded + column)
    usable = (code < MASKED_PEDESTAL) & (raw >= conversion.lowest)
    if bits(usable & (raw > conversion.highest)):
        photons = to_photons(raw, conversion, pixel)
        return where(usable & (photons == photons), photons, 0)
    adu = raw - (code * plan.pedestal_step + plan.pedestal_origin)
    return where(usable, adu * load(plan.rough_scale, row // BAND_ROWS * padded + column), 0)


@step()
def _scan_rows(frame: Raw, conversion: Conversion, plan: Plan, scan: Scan) -> int:
    """List the sums over their bin's threshold that are higher than those beside them. -1: they do not fit."""
    rows, columns = plan.bins.shape
    thresholds, count = scan.thresholds, 0
    last_place, last_height, rising = -1, np.float32(0), False
    # Reading a row ends the sums that are centred on the one before.
    for row in range(-1, rows - 1):
        if row % TILE_ROWS == 0:
            tiles = plan.tile_bins[row // TILE_ROWS]
            for tile in range(len(tiles)):
                level = thresholds[tiles[tile, 0]]
                scan.limit[tile] = min(level[tiles[tile, 1]], level[tiles[tile, 2]])
        if count + columns > len(scan.place):
            return -1
        older, old, before, pairs_before = scan.photons[row & 1], scan.photons[~row & 1], filled(0), filled(0)
        for tile in range(len(scan.limit)):
            first = tile * WIDTH
            photons = _rough_photons(frame, conversion, plan, row + 1, first)
            down = load(older, first) + load(old, first) + photons
            store(older, first, photons)
            pairs = down + shifted(before, down)
            sums = down + shifted(pairs_before, pairs)
            before, pairs_before, over = down, pairs, bits(sums > scan.limit[tile])
            while over:
                column, height = first + lowest_bit(over) - 1, lane(sums, lowest_bit(over))
                over &= over - 1
                if row > 0 and 0 < column < columns - 1 and height > thresholds[0, plan.bins[row, column]]:
                    place = (row << ROW_SHIFT) + column
                    beside = place == last_place + 1
                    count -= beside & rising & (height > last_height)
                    rising = not beside or height > last_height
                    scan.place[count], scan.height[count] = place, height
                    count, last_place, last_height = count + rising, place, height
    return count


@step()
def _keep_summits(scan: Scan, count: int) -> int:
    """Keep each candidate that no near one exceeds. Of equals, the first stays."""
    place, height, cursors = scan.place, scan.height, scan.cursors
    cursors[:] = 0
    for i in range(count):
        summit = True
        for down in range(len(cursors)):
            level, other = place[i] + ((down - _APART) << ROW_SHIFT), cursors[down]
            while other < count and place[other] < level - _APART:
                other += 1
            cursors[down] = other
            while other < count and place[other] <= level + _APART:
                summit &= (height[other] < height[i]) | ((height[other] == height[i]) & (other >= i))
                other += 1
        scan.summit[i] = summit
    kept = 0
    for i in range(count):
        place[kept] = place[i]
        kept += scan.summit[i]
    return kept
