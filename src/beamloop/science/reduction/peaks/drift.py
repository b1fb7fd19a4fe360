"""How far the pedestal has moved, in photons, from the sample that gave a frame's background.

Photons come whole, so the phase of the pixels' values gives the fraction. The rest is where those values begin, or
in bright light what `photon_noise` says. A drift is zero unless the frame shows it beyond doubt.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    WIDTH,
    bits,
    filled,
    load,
    magnitude,
    places,
    rounded,
    store,
    total,
    where,
)
from beamloop.science.reduction.peaks.background import MOST_DRIFT, Background, fit_profile, pooled
from beamloop.science.reduction.peaks.photon_noise import SURE_ERRORS, mean_less_variance, module_blocks
from beamloop.science.reduction.peaks.plan import Plan, of_slots
from beamloop.science.reduction.photons import Array, Conversion, Raw, raw_lanes, to_photons
from beamloop.science.screening.screening import DRIFT_PHOTONS

_SAMPLES, _SAMPLES_A_MODULE, _LEAST_SAMPLES = 4096, 384, 128
_MOST_SAMPLES_A_MODULE = 16384  # For one that seems to have drifted under bright light.
_SURE_VARIANCES = 12  # A count falls short by the root of so many variances about once in 100,000 times.
_LEAST_DRIFT = 0.04
_FEW_PHOTONS = 2.5  # Beyond these, an error in a module's gain would shift the phase too.
_SPILL = 0.07  # Noise puts up to this share of the pixels with no photon into the count below.
_MOST_PHOTONS = 24  # But a module with too few such pixels must use brighter ones.
_CLEAR_EDGE = 0.12  # With this share of a module's pixels at the lowest level, that level is plain to see.
_STRAYS = 0.02  # No more of them lie below a pedestal that has risen.
_LEAST_NEGATIVE = 4  # Fewer samples below zero may be faulty pixels.
_MOST_LOOKED_AT = 64  # Of the pixels at a module's lowest level, for the light beside them.
_GRAINY = 1.5  # Speckle and powder rings change the number of empty pixels by up to this factor.
_LIKELY_ERRORS = 3.5  # They are enough to say which way a drift went that is beyond doubt itself.
_STEEP = (
    0.4  # Light that leaves under `_SPILL` of the pixels empty leaves far fewer than this with one photon.
)


class ModuleSamples(NamedTuple):
    slots: Array  # (modules, samples): places in the background's sample.
    counts: Array  # How many of those each module has.
    photons: Array  # Room for one module's.
    module: Array  # Of each place in the background's sample, or -1.
    pixel: Array  # Likewise.
    blocks: Array  # See `module_blocks`.


def module_samples(plan: Plan, n_modules: int) -> ModuleSamples:
    module = of_slots(plan.module_map, plan)
    largest = int(np.bincount(module[module >= 0], minlength=1).max())
    width = min(max(largest + -largest % WIDTH, _SAMPLES_A_MODULE), _MOST_SAMPLES_A_MODULE)
    slots, counts = np.zeros((n_modules, width), np.uint32), np.zeros(n_modules, np.int64)
    for number, own in enumerate(slots):
        first = np.flatnonzero(module == number)[:width]
        own[: len(first)], counts[number] = first, len(first)
    return ModuleSamples(
        slots, counts, np.zeros(width, np.float32), module, plan.slot_pixel, module_blocks(plan, n_modules)
    )


@step()
def pedestal_offset(
    frame: Raw, conversion: Conversion, background: Background, modules: ModuleSamples
) -> float:
    """That of most of the frame."""
    samples = background.samples[:_SAMPLES]
    fraction, count, _ = _phase(samples, MOST_DRIFT)
    if not count:
        return 0.0
    fraction = fraction if abs(fraction) > _LEAST_DRIFT else 0.0
    # Only on a faint background are there sure to be pixels with no photon.
    _, _, variance = pooled(background.running, 0, len(background.mean))
    if variance > 2:
        is_alone = len(modules.slots) == 1
        # Among several modules, the lowest values may all be one's. Each finds its own further photons.
        if is_alone or fraction < -DRIFT_PHOTONS:
            fraction += _photons_by_edge(background.samples, fraction, MOST_DRIFT if is_alone else 1)
        if is_alone:
            fraction += _photons_by_noise(frame, conversion, background, modules, 0, 0.0, samples, fraction)
        return fraction
    whole, spill = 0, _SPILL * count
    while whole > -MOST_DRIFT and _count_below(samples, whole + fraction - 0.5) > spill:
        whole -= 1
    while whole < MOST_DRIFT and _count_below(samples, whole + fraction + 0.5) < spill:
        whole += 1
    # The lowest values may all be one module's.
    while (
        len(modules.slots) > 1
        and whole < MOST_DRIFT
        and _most_begin_above(background, modules, whole + fraction)
    ):
        whole += 1
    return whole + fraction if abs(whole) < MOST_DRIFT else fraction


@step()
def _photons_by_edge(samples: Array, fraction: float, most: int) -> int:
    """By how many photons above `fraction` the values begin, if they begin more abruptly than light can."""
    count, none = _count_below(samples, np.inf), _count_below(samples, fraction + 0.5)
    for whole in range(1, most + 1):
        if none >= _SPILL * count:
            break
        one = _count_below(samples, fraction + whole + 0.5) - none
        if none < _SPILL * (none + one):
            sums, zero = filled(0), fraction + whole - 1
            for slot in range(0, len(samples), WIDTH):
                photons = load(samples, slot) - np.float32(zero)
                sums += where(photons < MOST_DRIFT, photons, 0)
            # By Poisson's law, even light leaves so many pixels empty, and uneven light leaves more.
            least_empty = one / max(total(sums) / _count_below(samples, zero + MOST_DRIFT), 1.0)
            if least_empty - none > math.sqrt(_SURE_VARIANCES * least_empty):
                return 0 if _are_rounded(samples) else whole
        none += one
    return 0


@step()
def _photons_by_noise(
    frame: Raw,
    conversion: Conversion,
    background: Background,
    modules: ModuleSamples,
    module: int,
    offset: float,
    photons: Array,
    drift: float,
) -> float:
    """The whole photons that a module's `drift` still lacks. `photons` are its samples, less the frame's `offset`."""
    count = _count_below(photons, np.inf)
    if _count_below(photons, drift + 0.5) >= _CLEAR_EDGE * count and not _goes_below(photons, drift):
        return 0.0
    excess, error = mean_less_variance(frame, conversion, modules.blocks[module], offset + drift)
    whole = np.rint(excess)
    errors = _LIKELY_ERRORS if abs(offset + drift) > DRIFT_PHOTONS else SURE_ERRORS
    if not whole or abs(excess) <= errors * error or abs(whole) >= MOST_DRIFT or _are_rounded(photons):
        return 0.0
    if whole > 0:
        return whole if _count_below(photons, drift + whole - 0.5) < _STRAYS * count else 0.0
    # Faint spots and powder rings add to the variance too, but they make no counts below zero.
    if _goes_below(photons, drift + whole + 1) and _is_no_light(
        frame, conversion, background, modules, module, offset + drift + whole
    ):
        return float(whole)
    # A shadow darkens a module too. So darkness only tells which way a drift went that the phase has shown.
    may_round_down = len(modules.slots) > 1 and whole == -1 and abs(offset + drift) > DRIFT_PHOTONS
    is_darker = may_round_down and _above_its_rings(background, modules, module) < (drift + whole) / 4 < 0
    return whole if is_darker else 0.0


@step()
def _are_rounded(samples: Array) -> bool:
    """Values that came as whole photons gather there whatever their noise, so they need not follow Poisson's law."""
    for slot in range(0, len(samples), WIDTH):
        photons = load(samples, slot)
        if bits(magnitude(photons - rounded(photons)) > 0.01):
            return False
    return True


@step()
def _goes_below(photons: Array, zero: float) -> bool:
    """Whether more values lie under this level than noise and faulty pixels explain."""
    negative = _count_below(photons, zero - 0.5)
    return bool(negative >= max(_SPILL * _count_below(photons, zero + 0.5), _LEAST_NEGATIVE))


@step()
def _is_no_light(
    frame: Raw,
    conversion: Conversion,
    background: Background,
    modules: ModuleSamples,
    module: int,
    zero: float,
) -> bool:
    """Whether the module's pixels at this level and below have no photon, and are not just faulty.

    Those of a shadow lie together. Elsewhere, by Poisson's law, the pixels with one photon outnumber the empty ones by
    the mean light beside those. Faulty pixels lie alone in the midst of light, and are far more or fewer than that.
    """
    slots, below, none, one, n_together = modules.slots[module, : modules.counts[module]], 0, 0, 0, 0
    light, n_beside = filled(0), filled(0)
    for slot in slots:
        photons = background.samples[slot] - zero
        below, none, one = below + (photons < -0.5), none + (photons < 0.5), one + (0.5 <= photons < 1.5)
        if photons < 0.5 and none <= _MOST_LOOKED_AT:
            first = modules.pixel[slot] - 1
            beside = to_photons(raw_lanes(frame, first), conversion, first) - np.float32(zero)
            known = (magnitude(places() - 1) == 1) & (beside < 2 * _MOST_PHOTONS)
            light, n_beside = light + where(known, beside, 0), n_beside + where(known, 1, 0)
            n_together += bits(known & (beside < 0.5)) != 0
    if none >= _CLEAR_EDGE * len(slots) or 2 * n_together > min(none, _MOST_LOOKED_AT):
        return True
    empty = one * total(n_beside) / max(total(light), 1.0)
    chance = 2 * math.sqrt(empty)
    return bool(none <= _GRAINY * empty + chance and none - below >= empty / _GRAINY - chance)


@step()
def _above_its_rings(background: Background, modules: ModuleSamples, module: int) -> float:
    """By how many photons a module's samples exceed the mean of their rings, in which they count themselves."""
    count = excess = 0.0
    for slot in modules.slots[module, : modules.counts[module]]:
        ring = slot % len(background.mean)
        above = background.samples[slot] - background.mean[ring]
        if above * above < SURE_ERRORS**2 * background.variance[ring]:
            count, excess = count + 1, excess + above
    return excess / max(count, 1.0)


@step()
def level_modules(
    frame: Raw,
    conversion: Conversion,
    background: Background,
    offset: float,
    modules: ModuleSamples,
    drifts: Array,
) -> float:
    """Fill in each module's drift on top of `offset`, take it off the sample, and return the largest one's size.

    Left in, it would pass for noise in every ring that the module shares. Zero if the modules may all agree.
    """
    largest = 0.0
    for module in range(len(drifts)):
        photons = modules.photons[:_SAMPLES_A_MODULE]
        _gather_module(background, modules, module, offset, photons)
        drift, doubt = _drift_by_majority(photons)
        if not doubt:
            # Bright light leaves few pixels empty, so it takes a larger sample to tell which way a drift went.
            if abs(_phase(photons, _MOST_PHOTONS)[0]) > DRIFT_PHOTONS:
                photons = modules.photons
                _gather_module(background, modules, module, offset, photons)
            drift, doubt = _drift_by_lowest(photons)
            while drift < -0.5 and not _is_no_light(
                frame, conversion, background, modules, module, offset + drift
            ):
                # It may also have fallen further, to a level that only the larger sample shows.
                drift, photons = drift + 1, modules.photons
                _gather_module(background, modules, module, offset, photons)
            if doubt:
                drift += _photons_by_noise(
                    frame, conversion, background, modules, module, offset, photons, drift
                )
        drifts[module] = drift
        if abs(drift) > max(doubt, _LEAST_DRIFT):
            largest = max(largest, abs(drift))
    if largest:
        for slot, module in enumerate(modules.module):
            if module >= 0:
                background.samples[slot] -= drifts[module]
        fit_profile(background)
    return largest


@step()
def _drift_by_majority(photons: Array) -> tuple[float, float]:
    """With its doubt, or zeros. Most pixels can have the same number of photons only if that is none."""
    drift, count, doubt = _phase(photons, MOST_DRIFT)
    half = _count_below(photons, np.inf) / 2
    if count <= half:
        return 0.0, 0.0
    while _count_below(photons, drift - 0.5) > half:
        drift -= 1
    while _count_below(photons, drift + 0.5) < half:
        drift += 1
    lower = _count_below(photons, drift - 0.5)
    alike = _count_below(photons, drift + 0.5) - lower
    # A wrong gain crowds two counts into one, but it leaves the pixels without a photon below them.
    is_empty = alike > half and (drift < 0.5 or lower < _SPILL * alike)
    return (drift, doubt) if is_empty else (0.0, 0.0)


@step()
def _drift_by_lowest(photons: Array) -> tuple[float, float]:
    """With its doubt, or zeros. It is for a module with more light."""
    most_photons = _FEW_PHOTONS
    while most_photons < _MOST_PHOTONS and _count_below(photons, most_photons) < _LEAST_SAMPLES:
        most_photons += 1
    drift, count, doubt = _phase(photons, most_photons)
    if not count:
        return 0.0, 0.0
    drift += _photons_by_edge(photons, drift, MOST_DRIFT)
    while _count_below(photons, drift - 0.5) > max(
        _SPILL * count, 3 * _SPILL * _count_below(photons, drift + 0.5)
    ):
        drift -= 1
        if drift < -MOST_DRIFT:
            return 0.0, 0.0
    return drift, doubt


@step()
def _most_begin_above(background: Background, modules: ModuleSamples, offset: float) -> bool:
    """Whether most modules have no pixels at `offset`, and light cannot be the reason."""
    votes, voters, photons = 0, 0, modules.photons[:_SAMPLES_A_MODULE]
    for module in range(len(modules.slots)):
        if 2 * votes + len(modules.slots) - module < voters:
            return False  # The others cannot turn the vote.
        _gather_module(background, modules, module, offset, photons)
        count = _count_below(photons, np.inf)
        if count >= _LEAST_SAMPLES:
            above = _count_below(photons, 0.5) < _SPILL * count
            votes += above and (offset < -0.5 or _count_below(photons, 1.5) > _STEEP * count)
            voters += 1
    # A tie goes to the smaller drift.
    return votes > 0 and 2 * votes + (offset < -0.5) > voters


@step()
def _gather_module(
    background: Background, modules: ModuleSamples, module: int, offset: float, photons: Array
) -> None:
    """Fill `photons` with the module's first samples, less `offset`, and with NaN if it has too few."""
    slots, samples = modules.slots[module], background.samples
    for i in range(len(photons)):
        photons[i] = samples[slots[i]]
    for i in range(0, len(photons), WIDTH):
        is_own = places() < modules.counts[module] - i
        store(photons, i, where(is_own, load(photons, i) - np.float32(offset), np.nan))


@step()
def _phase(samples: Array, most_photons: float) -> tuple[float, float, float]:
    """The fraction of a photon at which the values gather, how many show it, and five times its standard error.

    Zeros if they do not gather.
    """
    counts = cosine = sine = filled(0)
    for slot in range(0, len(samples), WIDTH):
        photons = load(samples, slot)
        known = magnitude(photons) < most_photons
        # Triangle waves stand in for the cosine and the sine of the phase.
        counts += where(known, 1, 0)
        cosine += where(known, 1 - 4 * magnitude(photons - rounded(photons)), 0)
        sine += where(known, 1 - 4 * magnitude(photons - 0.25 - rounded(photons - 0.25)), 0)
    count, length = total(counts) + 0.0, math.hypot(total(cosine), total(sine))
    # The second bound is six times what chance gives.
    if count < _LEAST_SAMPLES or length < max(0.15 * count, 3.5 * math.sqrt(count)):
        return 0.0, 0.0, 0.0
    fraction = math.atan2(total(sine), total(cosine)) / (2 * math.pi)
    return fraction, count, 5 * math.sqrt(count / 3) / (2 * math.pi * length)


@step()
def _count_below(samples: Array, photons: float) -> float:
    counts = filled(0)
    for slot in range(0, len(samples), WIDTH):
        counts += where(load(samples, slot) < photons, 1, 0)
    return float(total(counts))
