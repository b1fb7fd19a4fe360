"""Lists the places where a 3 x 3 sum stands out from the radial background. `measure` decides which are peaks.

The sieve marks sums that may be over the threshold. Its rough sums will do here too, unless they have saturated
or the modules have drifted apart.
"""

from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    WIDTH,
    WORDS,
    filled,
    larger,
    load,
    lowest_bit,
    prefetch,
    shifted,
    store,
    total,
    where,
)
from beamloop.science.reduction.peaks.background import LEAST_VARIANCE, Background
from beamloop.science.reduction.peaks.plan import CELL_COLUMNS, GAIN_ROWS, Plan
from beamloop.science.reduction.peaks.sieve import HIGHEST_LIMIT, Sieve, new_sieve, sift_band, units_a_photon
from beamloop.science.reduction.photons import Array, Conversion, Raw, raw_lanes, to_photons
from beamloop.science.reduction.quantised_calibration import Rough

ROW_SHIFT = 32  # A candidate's place is its row, shifted by this, plus its column.

APART = 2  # A candidate is the highest within this many pixels.
BROAD_APART = 6  # Likewise, for the top of a broad spot.

_MOST_SATURATED = 0.25  # Of the detector. Beyond it, the local scan is quicker than adding up each sum again.


class Scan(NamedTuple):
    """The candidates, in the order of memory, and room to work."""

    place: Array
    height: Array
    summit: Array
    thresholds: (
        Array  # Infinity, and then for each k and bin the lowest threshold of the 2**k bins from it on.
    )
    exact: Array  # A few sums in photons, each one column to the right of its centre.
    cursors: Array


def new_scan(plan: Plan) -> tuple[Scan, Sieve]:
    capacity = plan.bins.size // 16 + (plan.band_rows + 1) * plan.bins.shape[1]
    scan = Scan(
        place=np.empty(capacity, np.int64),
        height=np.empty(capacity, np.float32),
        summit=np.empty(capacity, bool),
        thresholds=np.full(1 + plan.levels * len(plan.bin_share), np.inf, np.float32),
        exact=np.zeros(WIDTH, np.float32),
        cursors=np.zeros(BROAD_APART + 1, np.int64),
    )
    return scan, new_sieve(plan)


@step()
def saturated_noise(share: Array, background: Background, units: float) -> float:
    """Zero if the sieve will do. If the background saturates it, a pixel's variance as a multiple of photon noise."""
    saturated = inverse = filled(0)
    for first in range(0, len(share), WIDTH):
        mean, weight = larger(load(background.mean, first), LEAST_VARIANCE), load(share, first)
        saturated += where(9 * units * mean > HIGHEST_LIMIT, weight, 0)
        inverse += weight * mean / larger(load(background.variance, first), mean)
    return float(1 / total(inverse)) if total(saturated) > _MOST_SATURATED else 0.0


@step()
def find_candidates(
    frame: Raw,
    conversion: Conversion,
    rough: Rough,
    plan: Plan,
    background: Background,
    sigmas: float,
    scan: Scan,
    sieve: Sieve,
) -> int:
    """How many candidates are now in `scan`. Where there are too many to hold, the threshold rises."""
    units = np.float32(units_a_photon(frame, conversion, rough))
    while True:
        _set_thresholds(background, sigmas, conversion.drift.offset, scan.thresholds)
        count = 0
        for band in range(len(plan.cell_run)):
            if count + plan.band_rows * plan.bins.shape[1] > len(scan.place):
                break
            n_marked = sift_band(frame, conversion, rough, plan, scan.thresholds, band, sieve)
            if n_marked:
                count = _list_marked(frame, conversion, plan, sieve, n_marked, units, scan, count)
        else:
            # Flanks go first, so that a strong spot's flank does not hide a weak spot beside it.
            return keep_summits(scan, keep_summits(scan, count, 1, APART), APART, APART)
        sigmas *= 2


@step()
def _set_thresholds(background: Background, sigmas: float, drift: np.float32, thresholds: Array) -> None:
    """The sieve's sums still hold the pedestal's drift."""
    mean, variance, n_bins = background.mean, background.variance, len(background.mean)
    for b in range(n_bins):
        inner, outer = max(b - 1, 0), min(b + 1, n_bins - 1)
        noise = np.sqrt(3 * (variance[inner] + variance[b] + variance[outer]))
        # The last term allows for the long tail of photon noise.
        thresholds[1 + b] = (
            3 * (mean[inner] + mean[b] + mean[outer] + 3 * drift) + sigmas * noise + sigmas**2 / 6
        )
    for level in range(1, len(thresholds) // n_bins):
        below, out = thresholds[1 + (level - 1) * n_bins :], thresholds[1 + level * n_bins :]
        far = below[min(1 << (level - 1), n_bins) : n_bins]
        for b in range(len(far)):
            out[b] = min(below[b], far[b])
        for b in range(len(far), n_bins):
            out[b] = below[b]


@step(forceinline=True)
def _list_marked(
    frame: Raw,
    conversion: Conversion,
    plan: Plan,
    sieve: Sieve,
    n_marked: int,
    units: np.float32,
    scan: Scan,
    count: int,
) -> int:
    """Add the sums that are over their own bin's threshold, and higher than those beside them."""
    columns = plan.bins.shape[1]
    for mark in range(n_marked):
        pixel = sieve.marks[mark, 0] * columns + sieve.marks[mark, 1]
        prefetch(plan.bins, pixel + lowest_bit(sieve.marks[mark, 2]))
    last_place, last_height, rising, exact_from = -2, np.float32(0), False, -WIDTH
    for mark in range(n_marked):
        row, first, over = sieve.marks[mark, 0], sieve.marks[mark, 1], sieve.marks[mark, 2]
        bins, gains = plan.bins[row], plan.cell_gain[row // GAIN_ROWS]
        while over:
            lane, over = lowest_bit(over), over & (over - 1)
            column = first + lane
            if not 0 < column < columns - 1:
                continue
            gain, height = (
                gains[np.uint64(column // CELL_COLUMNS)],
                np.float32(sieve.sums[np.uint64(mark * WORDS + lane)]),
            )
            if height > HIGHEST_LIMIT or len(conversion.drift.by_module):
                pixel = row * columns + column
                if pixel + 1 >= exact_from + WIDTH:
                    exact_from = pixel - 1
                    _add_up(frame, conversion, exact_from, columns, scan.exact)
                height = scan.exact[np.uint64(pixel + 1 - exact_from)] * gain * units
            if height > scan.thresholds[np.uint64(1 + bins[np.uint64(column)])] * gain * units:
                place = (row << ROW_SHIFT) + column
                beside = place == last_place + 1
                count -= beside & rising & (height > last_height)
                rising = not beside or bool(height > last_height)
                scan.place[count], scan.height[count] = place, height
                count, last_place, last_height = count + rising, place, height
    return count


@step(forceinline=True)
def _add_up(frame: Raw, conversion: Conversion, first: int, columns: int, sums: Array) -> None:
    down = filled(0)
    for pixel in range(first - columns, first + 2 * columns, columns):
        photons = to_photons(raw_lanes(frame, pixel), conversion, pixel)
        down += where(photons == photons, photons + conversion.drift.offset, 0)
    pairs = down + shifted(down, down)
    store(sums, 0, down + shifted(pairs, pairs))


@step()
def keep_summits(scan: Scan, count: int, rows_apart: int, columns_apart: int) -> int:
    """Keep each candidate that no near one exceeds. Of equals, the first stays."""
    place, height, summit, cursors = scan.place, scan.height, scan.summit, scan.cursors
    cursors[:] = 0
    for i in range(count):
        summit[i] = height[i] == height[i]
    for i in range(count):  # Each pair is compared once, from the first of the two.
        cursors[0] = i + 1
        for down in range(rows_apart + 1):
            level, other = place[i] + (down << ROW_SHIFT), cursors[down]
            while other < count and place[np.uint64(other)] < level - columns_apart:
                other += 1
            cursors[down] = other
            while other < count and place[np.uint64(other)] <= level + columns_apart:
                summit[i] &= height[np.uint64(other)] <= height[i]
                summit[np.uint64(other)] &= height[i] < height[np.uint64(other)]
                other += 1
    kept = 0
    for i in range(count):
        place[kept], height[kept] = place[i], height[i]
        kept += summit[i]
    return kept
