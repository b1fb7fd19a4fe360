"""The one pass over every pixel: it lists the places where a 3 x 3 sum stands out from the radial background.

The pass is bound by memory, so it reads only the frame and one byte a pixel, and works on rows that stay in the
cache. Its photons are rough and its threshold is low: `measure` decides, from exact values.
"""

from typing import NamedTuple

import numpy as np

from beamloop.science.jit import step
from beamloop.science.peaks.background import Background
from beamloop.science.peaks.plan import BAND_ROWS, TILE_ROWS, Plan
from beamloop.science.photons import Array, Conversion, Raw, raw_lanes, to_photons
from beamloop.science.simd import (
    WIDTH,
    Lanes,
    bits,
    filled,
    larger,
    load,
    load_clipped,
    lowest_bit,
    multiply_add,
    prefetch,
    shifted,
    store,
    where,
)

ROW_SHIFT = 32  # A candidate's place is its row, shifted by this, plus its column.

_APART = 2  # A candidate is the highest within this many pixels.
_AHEAD = 4096  # Pixels.


class Scan(NamedTuple):
    """The candidates, in the order of memory, and room to work."""

    place: Array
    height: Array
    summit: Array
    thresholds: Array  # (levels, bins): row k holds the lowest threshold of the 2**k bins from each one on.
    photons: Array  # (3, columns): the last three rows.
    limit: Array  # The lowest threshold in each tile of the row.
    tiles: Array  # Those with sums over that limit: the tile's number, then a bit for each lane.
    sums: Array  # Of those tiles, each one column to the right of its centre.
    cursors: Array


def new_scan(plan: Plan) -> Scan:
    columns = plan.rough_pedestal.shape[1]
    capacity = plan.bins.size // 16 + columns
    room = np.zeros(4 * columns + WIDTH, np.float32)
    rows = room[-room.ctypes.data % 64 // 4 :][: 4 * columns].reshape(4, columns)  # On a cache line.
    return Scan(
        place=np.empty(capacity, np.int64),
        height=np.empty(capacity, np.float32),
        summit=np.empty(capacity, bool),
        thresholds=np.zeros((int(plan.tile_bins[..., 0].max()) + 1, len(plan.bin_share)), np.float32),
        photons=rows[:3],
        limit=np.zeros(columns // WIDTH, np.float32),
        tiles=np.zeros(columns // WIDTH, np.int64),
        sums=rows[3],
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
            # Flanks go first, so that a strong spot's flank does not hide a weak spot beside it.
            return _keep_summits(scan, _keep_summits(scan, count, 1), _APART)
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
def _mark(
    down: Lanes, before: Lanes, pairs_before: Lanes, tile: int, count: int, scan: Scan
) -> tuple[Lanes, int]:
    """Add up a tile's sums of three rows, and note it if any is over its limit."""
    pairs = down + shifted(before, down)
    sums = down + shifted(pairs_before, pairs)
    over = bits(sums > scan.limit[tile])
    if over:
        scan.tiles[np.uint64(count)] = tile << WIDTH | over
        store(scan.sums, tile * WIDTH, sums)
        count += 1
    return pairs, count


@step()
def _read_row(raw: Array, highest: np.float32, plan: Plan, row: int, scan: Scan) -> tuple[int, bool]:
    """How many tiles are noted, and whether some usable pixel is over `highest`. Such pixels count as zero."""
    start, codes, scale = (
        row * plan.bins.shape[1],
        plan.rough_pedestal[row],
        plan.rough_scale[row // BAND_ROWS],
    )
    above, middle, below = scan.photons[(row + 1) % 3], scan.photons[(row + 2) % 3], scan.photons[row % 3]
    count, beyond, before, pairs = 0, filled(0), filled(0), filled(0)
    for tile in range(len(scan.limit)):
        column = tile * WIDTH
        prefetch(raw, start + column + _AHEAD)
        prefetch(codes, column + _AHEAD)
        value, code = load_clipped(raw, start + column), load(codes, column)
        beyond = larger(where(code != 0, value, 0), beyond)
        adu = multiply_add(code, -plan.pedestal_step, value - plan.pedestal_origin)
        photons = where((code != 0) & (value <= highest), adu * load(scale, column), 0)
        down = load(above, column) + load(middle, column) + photons
        store(below, column, photons)
        pairs, count = _mark(down, before, pairs, tile, count, scan)
        before = down
    return count, bool(bits(beyond > highest))


@step()
def _mend_row(frame: Raw, conversion: Conversion, start: int, row: int, scan: Scan) -> int:
    """Put in the pixels that have switched gain, and note the tiles again."""
    above, middle, below = scan.photons[(row + 1) % 3], scan.photons[(row + 2) % 3], scan.photons[row % 3]
    count, before, pairs = 0, filled(0), filled(0)
    for tile in range(len(scan.limit)):
        column = tile * WIDTH
        raw = raw_lanes(frame, start + column)
        if bits(raw > conversion.highest):
            photons = to_photons(raw, conversion, start + column)
            store(below, column, where(photons == photons, photons, 0))
        down = load(above, column) + load(middle, column) + load(below, column)
        pairs, count = _mark(down, before, pairs, tile, count, scan)
        before = down
    return count


@step()
def _list_row(bins: Array, row: int, n_tiles: int, scan: Scan, count: int) -> int:
    """Add the sums that are over their own bin's threshold, and higher than those beside them."""
    thresholds, last_column, last_height, rising = scan.thresholds[0], -1, np.float32(0), False
    for noted in scan.tiles[:n_tiles]:
        first, over = (noted >> WIDTH) * WIDTH - 1, noted & (1 << WIDTH) - 1
        while over:
            column, over = first + lowest_bit(over), over & (over - 1)
            height = scan.sums[np.uint64(column + 1)]
            if 0 < column < len(bins) - 1 and height > thresholds[bins[column]]:
                beside = column == last_column + 1
                count -= beside & rising & (height > last_height)
                rising = not beside or height > last_height
                scan.place[count], scan.height[count] = (row << ROW_SHIFT) + column, height
                count, last_column, last_height = count + rising, column, height
    return count


@step()
def _scan_rows(frame: Raw, conversion: Conversion, plan: Plan, scan: Scan) -> int:
    """List the candidates, or return -1 if they do not fit. Reading a row ends the sums centred on the one before."""
    rows, columns = plan.bins.shape
    highest, count = conversion.highest, 0
    for row in range(rows):
        if (row - 1) % TILE_ROWS == 0:
            tiles = plan.tile_bins[row // TILE_ROWS]
            for tile in range(len(tiles)):
                level = scan.thresholds[tiles[tile, 0]]
                scan.limit[tile] = min(level[tiles[tile, 1]], level[tiles[tile, 2]])
        if len(frame.words):
            n_tiles, beyond = _read_row(frame.words, highest, plan, row, scan)
        elif len(frame.wide):
            n_tiles, beyond = _read_row(frame.wide, highest, plan, row, scan)
        else:
            n_tiles, beyond = _read_row(frame.real, highest, plan, row, scan)
        if beyond and len(conversion.scale) == 3:
            n_tiles = _mend_row(frame, conversion, row * columns, row, scan)
        if count + columns > len(scan.place):
            return -1
        if row >= 2 and n_tiles:
            count = _list_row(plan.bins[row - 1], row - 1, n_tiles, scan, count)
    return count


@step()
def _keep_summits(scan: Scan, count: int, rows_apart: int) -> int:
    """Keep each candidate that no near one exceeds. Of equals, the first stays."""
    place, height, cursors = scan.place, scan.height, scan.cursors
    cursors[:] = 0
    for i in range(count):
        summit = True
        for down in range(2 * rows_apart + 1):
            level, other = place[i] + ((down - rows_apart) << ROW_SHIFT), cursors[down]
            while other < count and place[other] < level - _APART:
                other += 1
            cursors[down] = other
            while other < count and place[other] <= level + _APART:
                summit &= (height[other] < height[i]) | ((height[other] == height[i]) & (other >= i))
                other += 1
        scan.summit[i] = summit
    kept = 0
    for i in range(count):
        place[kept], height[kept] = place[i], height[i]
        kept += scan.summit[i]
    return kept
