"""The one pass over every pixel: it lists the places where a 3 x 3 sum stands out from the radial background.

The pass is bound by memory, so it reads only the frame and one word a pixel, and works on rows that stay in the
cache. Its photons are rough and its threshold is low: `measure` decides, from exact values.
"""

from typing import NamedTuple

import numpy as np

from beamloop.science.jit import step
from beamloop.science.peaks.background import Background
from beamloop.science.peaks.plan import MASKED_PEDESTAL, TILE_COLUMNS, TILE_ROWS, Plan
from beamloop.science.photons import Array, Conversion, Raw, convert_later_stages, to_photons

_APART = 2  # A candidate is the highest within this many pixels.
_ZERO = np.float32(0)


class Scan(NamedTuple):
    """The candidates, in the order of memory, and room to work."""

    pixel: Array
    height: Array
    thresholds: Array  # (levels, bins): row k holds the lowest threshold of the 2**k bins from each one on.
    photons: Array  # One row, between two zeros.
    across: Array  # (3, columns): sums of three neighbours, for the last three rows.
    limit: Array  # By column: the lowest threshold in its tile.
    above: Array  # By column: whether the sum is over that limit.
    above_words: Array  # The same bytes, eight at a time.
    cursors: Array


def new_scan(plan: Plan) -> Scan:
    columns, n_bins = plan.tile_bins.shape[1] * TILE_COLUMNS, len(plan.bin_share)
    above = _aligned(columns, np.uint8)
    capacity = plan.bins.size // 8 + columns
    return Scan(
        pixel=np.empty(capacity, np.int64),
        height=np.empty(capacity, np.float32),
        thresholds=np.zeros((int(plan.tile_bins[..., 0].max()) + 1, n_bins), np.float32),
        photons=_aligned(columns + 17, np.float32)[15:],
        across=_aligned(3 * columns, np.float32).reshape(3, columns),
        limit=_aligned(columns, np.float32),
        above=above,
        above_words=above.view(np.uint64),
        cursors=np.zeros(2 * _APART + 1, np.int64),
    )


def _aligned(size: int, dtype: type) -> Array:
    """Zeros that start on a cache line."""
    room: Array = np.zeros(size + 64, dtype)
    return room[-room.ctypes.data % 64 // room.itemsize :][:size]


@step()
def find_candidates(
    frame: Raw, conversion: Conversion, plan: Plan, background: Background, sigmas: float, scan: Scan
) -> int:
    """How many candidates are now in `scan`. Where there are too many to hold, the threshold rises."""
    while True:
        _set_thresholds(background, sigmas, scan.thresholds)
        count = _scan_rows(frame, conversion, plan, scan)
        if count >= 0:
            return _keep_summits(scan, count, plan.bins.shape[1])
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


@step()
def _rough_photons(frame: Raw, conversion: Conversion, plan: Plan, row: int, out: Array) -> None:
    start = row * len(out)
    if len(frame.words) == 0:
        to_photons(frame, conversion, start, out, _ZERO)
        return
    words, pedestal = frame.words[start : start + len(out)], plan.rough_pedestal[row]
    scale, highest = plan.rough_scale[row // TILE_ROWS], np.uint16(conversion.highest)
    seen = np.uint16(0)
    for i in range(len(out)):
        word = words[i] if pedestal[i] != MASKED_PEDESTAL else np.uint16(0)
        seen = np.uint16(seen | word)
        photons = np.float32(np.int32(word) - np.int32(pedestal[i])) * scale[i]
        out[i] = photons if (word <= highest) & (pedestal[i] != MASKED_PEDESTAL) else _ZERO
    if seen >> 14 and len(conversion.scale) == 3:
        convert_later_stages(frame, conversion, start, out, _ZERO)


@step()
def _mark_row(photons: Array, older: Array, old: Array, new: Array, limit: Array, above: Array) -> bool:
    any_above = False
    for i in range(len(photons) - 2):
        new[i] = across = photons[i] + photons[i + 1] + photons[i + 2]
        over = older[i] + old[i] + across > limit[i]
        above[i] = over
        any_above |= over
    return any_above


@step()
def _scan_rows(frame: Raw, conversion: Conversion, plan: Plan, scan: Scan) -> int:
    """List the sums that are over their bin's threshold, or return -1 if they do not fit."""
    rows, columns = plan.bins.shape
    photons, thresholds, count = scan.photons[: columns + 2], scan.thresholds, 0
    scan.across[:] = 0
    # Row -1 only fills the sums.
    for row in range(-1, rows):
        if row % TILE_ROWS == 0:
            for tile, (level, first, second) in enumerate(plan.tile_bins[row // TILE_ROWS]):
                lowest = min(thresholds[level, first], thresholds[level, second])
                scan.limit[tile * TILE_COLUMNS : (tile + 1) * TILE_COLUMNS] = lowest
        if row + 1 < rows:
            _rough_photons(frame, conversion, plan, row + 1, photons[1:-1])
        else:
            photons[:] = 0
        older, old, new = scan.across[(row + 2) % 3], scan.across[(row + 3) % 3], scan.across[(row + 4) % 3]
        if not _mark_row(photons, older, old, new, scan.limit, scan.above) or row < 0:
            continue
        if count + columns > len(scan.pixel):
            return -1
        bins = plan.bins[row]
        for word in range(len(scan.above_words)):
            if scan.above_words[word]:
                for column in range(8 * word, min(8 * word + 8, columns)):
                    height = older[column] + old[column] + new[column]
                    scan.pixel[count], scan.height[count] = row * columns + column, height
                    count += height > thresholds[0, bins[column]]
    return count


@step()
def _keep_summits(scan: Scan, count: int, columns: int) -> int:
    """Keep each candidate that no near one exceeds. Of equals, the first stays."""
    pixel, height, cursors = scan.pixel, scan.height, scan.cursors
    cursors[:] = 0
    for i in range(count):
        column, summit = pixel[i] % columns, True
        for down in range(len(cursors)):
            level = pixel[i] + (down - _APART) * columns
            first, last = level - min(column, _APART), level + min(columns - 1 - column, _APART)
            while cursors[down] < count and max(pixel[cursors[down]], ~pixel[cursors[down]]) < first:
                cursors[down] += 1
            other = cursors[down]
            while summit and other < count and max(pixel[other], ~pixel[other]) <= last:
                summit = height[other] < height[i] or (height[other] == height[i] and other >= i)
                other += 1
            if not summit:
                pixel[i] = ~pixel[i]  # Struck out, but it still overshadows lower ones.
                break
    kept = 0
    for i in range(count):
        pixel[kept] = pixel[i]
        kept += pixel[i] >= 0
    return kept
