"""One frame's radial background, from a fixed sample of its pixels, and what it says about the frame.

Nothing is carried from one frame to the next. The variance is never below that of photon noise.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.jit import step
from beamloop.science.peaks.plan import PROBE_PIXELS, SAMPLES_PER_BIN, Plan
from beamloop.science.photons import (
    Array,
    Conversion,
    Raw,
    convert_first_stage,
    later_stage_photons,
    to_photons,
)

LEAST_VARIANCE = 0.01  # The sample cannot tell a background that is lower than this from none.

_CLIPPING_ROUNDS = 4
_SOLVENT_SHELLS = 16
_NAN = np.float32(np.nan)


class Background(NamedTuple):
    """The result, by radial bin, and room to work."""

    mean: Array
    variance: Array
    samples: Array  # Flattened (SAMPLES_PER_BIN, bins), in photons. NaN: no sample.
    sums: Array  # (4, bins): count, sum, sum of squares, and the limit above which samples are left out.
    running: Array  # (3, bins + 1): cumulative count, sum, and squared deviation from each bin's own mean.
    probe: Array


def new_background(n_bins: int) -> Background:
    return Background(
        mean=np.zeros(n_bins, np.float32),
        variance=np.zeros(n_bins, np.float32),
        samples=np.zeros(SAMPLES_PER_BIN * n_bins, np.float32),
        sums=np.zeros((4, n_bins), np.float32),
        running=np.zeros((3, n_bins + 1)),
        probe=np.zeros(PROBE_PIXELS, np.float32),
    )


def sample_conversion(conversion: Conversion, plan: Plan) -> Conversion:
    """The constants of the sample's pixels, by slot."""
    pedestal, scale = (table.take(plan.slot_pixel, 1) for table in (conversion.pedestal, conversion.scale))
    scale[:, plan.slot_pixel < 0] = np.nan
    return conversion._replace(pedestal=pedestal, scale=scale)


@step()
def estimate_background(frame: Raw, conversion: Conversion, plan: Plan, background: Background) -> None:
    """`conversion` is the sample's."""
    _gather(frame, conversion, plan, background.samples)
    _clip(background.samples, background.sums)
    _smooth(background)


@step()
def _gather(frame: Raw, conversion: Conversion, plan: Plan, samples: Array) -> None:
    pixel, slot = plan.sample_pixel, plan.sample_slot
    if len(frame.words):
        for i in range(len(pixel)):
            samples[slot[i]] = frame.words[pixel[i]]
    else:
        for i in range(len(pixel)):
            samples[slot[i]] = np.float32(frame.wide[pixel[i]]) if len(frame.wide) else frame.real[pixel[i]]
    n_bins = len(plan.bin_share)
    for start in range(0, len(samples), n_bins):
        if convert_first_stage(samples[start : start + n_bins], conversion, start, _NAN):
            for place in range(start, start + n_bins):
                at = plan.slot_pixel[place]
                if samples[place] != samples[place] and at >= 0:
                    word = np.int64(frame.words[at]) if len(frame.words) else np.int64(frame.wide[at])
                    samples[place] = later_stage_photons(word, conversion, place, _NAN)


@step()
def _clip(samples: Array, sums: Array) -> None:
    """Leave Bragg spots and hot pixels out of each bin's sums. The inner loops run across bins, in vectors."""
    count, total, squares, limit = sums[0], sums[1], sums[2], sums[3]
    n_bins, zero = len(count), np.float32(0)
    for turn in range(_CLIPPING_ROUNDS):
        for b in range(n_bins):
            mean = total[b] / count[b]
            spread = np.sqrt(max(squares[b] / count[b] - mean * mean, zero))
            limit[b] = mean + np.float32(3) * spread + np.float32(2) if turn else np.float32(np.inf)
            count[b] = total[b] = squares[b] = zero
        for start in range(0, len(samples), n_bins):
            layer = samples[start : start + n_bins]
            for b in range(n_bins):
                kept = layer[b] <= limit[b]
                value = layer[b] if kept else zero
                count[b] += np.float32(kept)
                total[b] += value
                squares[b] += value * value


@step()
def _pooled(running: Array, centre: int, reach: int) -> tuple[float, float, float]:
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
        count, total = sums[0, b] + 0.0, sums[1, b] + 0.0
        deviation = (sums[2, b] - total * total / count) * count / (count - 1) if count > 1 else 0.0
        running[0, b + 1] = running[0, b] + count
        running[1, b + 1] = running[1, b] + total
        running[2, b + 1] = running[2, b] + deviation
    widest = max(3, n_bins // 160)
    for b in range(n_bins):
        count, mean, variance = _pooled(running, b, widest)
        if count < SAMPLES_PER_BIN:
            count, mean, variance = _pooled(running, b, 8 * widest)
        for reach in range(1, -1, -1):
            near_count, near_mean, near_variance = _pooled(running, b, reach)
            noise = max(min(variance, near_variance), mean, LEAST_VARIANCE)
            if near_count >= 16 and (near_mean - mean) ** 2 * near_count > 12 * noise:
                count, mean, variance = near_count, near_mean, near_variance
        photon_noise = max(mean, LEAST_VARIANCE)
        noisier = variance > photon_noise and (variance - photon_noise) ** 2 * count > 8 * photon_noise**2
        background.mean[b] = mean
        background.variance[b] = variance if noisier else photon_noise


@step()
def mean_photons(plan: Plan, background: Background) -> float:
    total = 0.0
    for b in range(len(background.mean)):
        total += background.mean[b] * plan.bin_share[b]
    return total


@step()
def solvent_height(background: Background) -> float:
    """The largest rise of the broad profile on the way out from the beam. Air scatter only falls."""
    reach = len(background.mean) // (2 * _SOLVENT_SHELLS)
    lowest, rise = np.inf, 0.0
    for centre in range(reach, len(background.mean), 2 * reach + 1):
        count, mean, _ = _pooled(background.running, centre, reach)
        if 2 * count > SAMPLES_PER_BIN * (2 * reach + 1):
            lowest = min(lowest, mean)
            rise = max(rise, mean - lowest)
    return rise


@step(fastmath={"reassoc"})
def pedestal_offset(background: Background) -> float:
    """How far pixels lie from whole numbers of photons, from -0.5 to 0.5; zero if photons are not resolved."""
    samples = background.samples[:4096]
    zero, one, four = np.float32(0), np.float32(1), np.float32(4)
    count = cosine = sine = zero
    for i in range(len(samples)):
        known = abs(samples[i]) < np.float32(8)
        near, quarter_on = samples[i], samples[i] - np.float32(0.25)
        near, quarter_on = abs(near - np.rint(near)), abs(quarter_on - np.rint(quarter_on))
        # Triangle waves stand in for the cosine and the sine of the phase.
        count += np.float32(known)
        cosine += one - four * near if known else zero
        sine += one - four * quarter_on if known else zero
    resolved = count > 256 and math.hypot(cosine, sine) > 0.15 * count
    return math.atan2(sine, cosine) / (2 * math.pi) if resolved else 0.0


@step()
def count_dark_panels(frame: Raw, conversion: Conversion, plan: Plan, background: Background) -> int:
    """Panels with a block that gives only flags, or next to nothing where the background says it should."""
    bins, probe = plan.bins, background.probe
    n_dark, last_dark = 0, -1
    for block in range(len(plan.probes)):
        n_valid, seen, expected = 0, 0.0, 0.0
        for start in plan.probes[block]:
            to_photons(frame, conversion, start, probe, _NAN)
            row, column = divmod(start, bins.shape[1])
            for i in range(len(probe)):
                if probe[i] == probe[i]:
                    n_valid += 1
                    seen += probe[i]
                    expected += background.mean[bins[row, column + i]]
        if (n_valid == 0 or (expected > 25 and seen < 0.1 * expected)) and plan.probe_panel[
            block
        ] != last_dark:
            n_dark, last_dark = n_dark + 1, plan.probe_panel[block]
    return n_dark
