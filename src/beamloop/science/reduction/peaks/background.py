"""One frame's radial background, from a fixed sample of its pixels, and what it says about the frame.

Nothing is carried from one frame to the next. The variance is never below that of photon noise.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    WIDTH,
    aligned_zeros,
    bits,
    filled,
    load,
    magnitude,
    root,
    store,
    total,
    where,
)
from beamloop.science.reduction.peaks.plan import LINE, SAMPLES_PER_BIN, Plan
from beamloop.science.reduction.photons import (
    Array,
    Conversion,
    Raw,
    prefetch_pixel,
    prefetch_value,
    raw_lanes,
    to_photons,
)
from beamloop.science.reduction.shared_tables import shared

LEAST_VARIANCE = 0.01  # The sample cannot tell a background that is lower than this from none.
MOST_DRIFT = 12  # Of a pedestal, in photons.

_CLIPPING_ROUNDS = 4
_SOLVENT_SHELLS = 16
_LINES_AHEAD = 24


class Background(NamedTuple):
    """The result, by radial bin, and room to work."""

    mean: Array
    variance: Array
    samples: Array  # Flattened (SAMPLES_PER_BIN, bins), in photons. NaN: no sample.
    sums: Array  # (3, bins): count, sum and sum of squares.
    running: Array  # (3, bins + 1): cumulative count, sum, and squared deviation from each bin's own mean.
    lines: Array  # The raw values of the plan's lines.


def new_background(n_bins: int, n_lines: int = 0) -> Background:
    return Background(
        mean=np.zeros(n_bins, np.float32),
        variance=np.zeros(n_bins, np.float32),
        samples=aligned_zeros((SAMPLES_PER_BIN * n_bins,), np.float32),
        sums=np.zeros((3, n_bins), np.float32),
        running=np.zeros((3, n_bins + 1)),
        lines=aligned_zeros((n_lines * LINE,), np.float32),
    )


def sample_conversion(
    conversion: Conversion, plan: Plan, keep: Callable[[Array], Array] = shared
) -> Conversion:
    """The constants of the sample's pixels, by slot."""
    pedestal, scale = (table.take(plan.slot_pixel, 1) for table in (conversion.pedestal, conversion.scale))
    scale[:, plan.slot_pixel < 0] = np.nan
    return conversion._replace(pedestal=keep(pedestal), scale=keep(scale))


@step()
def estimate_background(frame: Raw, conversion: Conversion, plan: Plan, background: Background) -> None:
    """`conversion` is the sample's."""
    _gather(frame, conversion, plan, background.lines, background.samples)
    fit_profile(background)


@step()
def take_off_drift(background: Background, drift: float) -> None:
    """Left in, a pedestal's drift would pass for photons with a noise of their own, and hide weak spots."""
    for slot in range(0, len(background.samples), WIDTH):
        store(background.samples, slot, load(background.samples, slot) - np.float32(drift))
    fit_profile(background)


@step()
def fit_profile(background: Background) -> None:
    _clip(background.samples, background.sums)
    _smooth(background)


@step()
def _gather(frame: Raw, conversion: Conversion, plan: Plan, lines: Array, samples: Array) -> None:
    """Whole lines are copied first, which takes a third of the time that fetching each pixel from the frame does."""
    for number, pixel in enumerate(plan.lines):
        if number + _LINES_AHEAD < len(plan.lines):
            for at in 0, LINE - 1:
                prefetch_value(frame, plan.lines[number + _LINES_AHEAD] + at)
        for at in range(0, LINE, WIDTH):
            store(lines, number * LINE + at, raw_lanes(frame, pixel + at))
    for slot in range(len(samples)):
        samples[slot] = lines[plan.slot_place[slot]]
    for slot in range(0, len(samples), WIDTH):
        store(samples, slot, to_photons(load(samples, slot), conversion, slot))


@step()
def _clip(samples: Array, sums: Array) -> None:
    """Leave Bragg spots and faulty pixels out of each bin's sums, sixteen bins at a time.

    A shadow must stay in them, so low pixels go only if they are far below zero.
    """
    n_bins = sums.shape[1]
    for first in range(0, n_bins, WIDTH):
        floor, limit = filled(-np.inf), filled(np.inf)
        count = photons = squares = filled(0)
        for _ in range(_CLIPPING_ROUNDS):
            before = count
            count = photons = squares = filled(0)
            for slot in range(first, len(samples), n_bins):
                value = load(samples, slot)
                kept = (value >= floor) & (value <= limit)
                count, value = count + where(kept, 1, 0), where(kept, value, 0)
                photons, squares = photons + value, squares + value * value
            if not bits(count != before):
                break
            mean = photons / count
            reach = 3 * root(magnitude(squares / count - mean * mean)) + 2
            floor, limit = where(mean < 0, mean, 0) - reach, mean + reach
        store(sums, first, count)
        store(sums, n_bins + first, photons)
        store(sums, 2 * n_bins + first, squares)


@step()
def pooled(running: Array, centre: int, reach: int) -> tuple[float, float, float]:
    """Count, mean and variance within bins, of the bins within `reach`."""
    low, high = max(centre - reach, 0), min(centre + reach + 1, running.shape[1] - 1)
    count = running[0, high] - running[0, low]
    weight = 1 / max(count, 1.0)
    return count, (running[1, high] - running[1, low]) * weight, (running[2, high] - running[2, low]) * weight


@step()
def _smooth(background: Background) -> None:
    """Pool neighbouring bins, except where a narrower view differs by more than noise, as on an ice ring."""
    sums, running, n_bins = background.sums, background.running, len(background.mean)
    for b in range(n_bins):
        count, photons = sums[0, b] + 0.0, sums[1, b] + 0.0
        deviation = (sums[2, b] - photons * photons / count) * count / (count - 1) if count > 1 else 0.0
        running[0, b + 1] = running[0, b] + count
        running[1, b + 1] = running[1, b] + photons
        running[2, b + 1] = running[2, b] + deviation
    widest = max(3, n_bins // 160)
    for b in range(n_bins):
        count, mean, variance = pooled(running, b, widest)
        if count < SAMPLES_PER_BIN:
            count, mean, variance = pooled(running, b, 8 * widest)
        sharp = False
        for reach in range(1, -1, -1):
            near_count, near_mean, near_variance = pooled(running, b, reach)
            noise = max(min(variance, near_variance), mean, LEAST_VARIANCE)
            differs = (near_mean - mean) ** 2 * near_count > 12 * noise
            # On a ring, even three bins would flatten the crest.
            if near_count >= 16 and (differs or (sharp and near_mean > mean)):
                count, mean, variance, sharp = near_count, near_mean, near_variance, True
        photon_noise = max(mean, LEAST_VARIANCE)
        noisier = variance > photon_noise and (variance - photon_noise) ** 2 * count > 8 * photon_noise**2
        background.mean[b] = mean
        background.variance[b] = variance if noisier else photon_noise


@step()
def mean_photons(plan: Plan, background: Background) -> float:
    photons = filled(0)
    for b in range(0, len(background.mean), WIDTH):
        photons += load(background.mean, b) * load(plan.bin_share, b)
    return total(photons)  # type: ignore[no-any-return]


@step()
def least_photons(background: Background) -> float:
    """Neither noise nor a pedestal's drift takes a pixel of this frame so far below zero."""
    _, mean, variance = pooled(background.running, 0, len(background.mean))
    return min(mean, 0.0) - 6 * math.sqrt(max(variance, 0.0)) - MOST_DRIFT


@step()
def solvent_height(background: Background) -> float:
    """The largest rise of the broad profile on the way out from the beam. Air scatter only falls."""
    reach = len(background.mean) // (2 * _SOLVENT_SHELLS)
    lowest, rise = np.inf, 0.0
    # The first two shells may lie in the beam stop's shadow.
    for centre in range(5 * reach + 2, len(background.mean), 2 * reach + 1):
        count, mean, _ = pooled(background.running, centre, reach)
        if 2 * count > SAMPLES_PER_BIN * (2 * reach + 1):
            lowest = min(lowest, mean)
            rise = max(rise, mean - lowest)
    return rise


@step()
def count_dark_panels(frame: Raw, conversion: Conversion, plan: Plan, background: Background) -> int:
    """Panels with a block that gives only flags, or next to nothing where the background says it should."""
    n_dark, last_dark = 0, -1
    for block in range(len(plan.probes)):
        for pixel in plan.probes[min(block + 2, len(plan.probes) - 1)]:
            prefetch_pixel(frame, conversion, pixel)
            prefetch_pixel(frame, conversion, pixel + WIDTH - 1)
        seen = expected = filled(0)
        any_valid = 0
        for probe in range(plan.probes.shape[1]):
            pixel = plan.probes[block, probe]
            photons = to_photons(raw_lanes(frame, pixel), conversion, pixel)
            any_valid |= bits(photons == photons)
            seen += where(photons == photons, photons, 0)
            expected += where(photons == photons, background.mean[plan.probe_bins[block, probe]], 0)
        dark = not any_valid or (total(expected) > 25 and total(seen) < 0.1 * total(expected))
        if dark and plan.probe_panel[block] != last_dark:
            n_dark, last_dark = n_dark + 1, plan.probe_panel[block]
    return n_dark
