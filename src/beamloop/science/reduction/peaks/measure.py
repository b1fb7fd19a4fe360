"""Decides whether a candidate is a peak, from the exact photons around it, and measures it.

A peak must stand out from the radial background, from its own surroundings where those are higher, and from any
line that runs through it. Significance is that of photon counting, so it holds on a nearly empty frame too.
"""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import (
    WIDTH,
    Lanes,
    aligned_zeros,
    bits,
    filled,
    load,
    load_clipped,
    look_up,
    magnitude,
    places,
    prefetch,
    root,
    store,
    total,
    where,
)
from beamloop.science.reduction.peaks.background import Background
from beamloop.science.reduction.peaks.plan import Plan
from beamloop.science.reduction.photons import Array, Conversion, Raw, prefetch_pixel, raw_lanes, to_photons


class Shape(IntEnum):
    NOTHING = 0
    SPOT = 1
    BLOCK = 2  # A spot with sharp edges and no tails, as stuck pixels make.
    LONE = 3  # One bright pixel.
    STREAK = 4
    HALO = 5  # A spot with clear tails, which stuck pixels lack.
    BROAD = 6  # An island of light, as stray scatter gives too.
    PIXEL = 7  # One bright pixel that counts as a peak.


NEAR, FAR = 4, 7  # How far a patch reaches. `FAR` is also the row and the column of its centre.
MOST_SHIFT = 2.0  # From a candidate to its peak, in rows and in columns.
_CLOSE_CALL_SIGMAS = 1.0
_LIT_RIM = 0.4  # Of a pixel's noise. Chance gives a third of that.
# Where the centroid's window falls to zero. It is close to a Gaussian of a third of that.
_WINDOW_PIXELS = 3.6


class Patch(NamedTuple):
    """The pixels around a candidate, one vector a row. A pixel that says nothing has zero in both."""

    excess: Array  # Photons over the background.
    variance: Array  # Of the background.


def new_patch() -> Patch:
    return Patch(*aligned_zeros((2, 2 * FAR + 1, WIDTH), np.float32))


@step(forceinline=True)
def measure(
    frame: Raw,
    conversion: Conversion,
    plan: Plan,
    background: Background,
    sigmas: float,
    row: int,
    column: int,
    patch: Patch,
) -> tuple[tuple[Shape, float, float, float], bool]:
    """Shape, fs, ss and intensity of what lies there, and whether its rim is lit, as on top of a broad spot."""
    _load(frame, conversion, plan.bins, background.mean, background.variance, row, column, NEAR, patch)
    level, noise = _surroundings(patch, NEAR)
    lit = level > _LIT_RIM * math.sqrt(background.variance[plan.bins[row, column]])
    _allow_for(level, noise, NEAR, patch)
    top_y, top_x = brightest(patch)
    if not stands_out(patch, top_y, top_x, sigmas):
        return (Shape.NOTHING, 0.0, 0.0, 0.0), lit
    if not stands_out(patch, top_y, top_x, sigmas + _CLOSE_CALL_SIGMAS):
        # Most false peaks owe their height to a rim that is low by chance. A wider one has less noise.
        load_far(frame, conversion, plan.bins, background.mean, background.variance, row, column, patch)
        wide_level, wide_noise = _surroundings(patch, FAR)
        level, noise = max(level, wide_level), max(noise, wide_noise)
        _allow_for(level, noise, NEAR, patch)
        if not stands_out(patch, top_y, top_x, sigmas):
            return (Shape.NOTHING, 0.0, 0.0, 0.0), lit
    shape = first_look(patch, top_y, top_x, sigmas)
    if shape == Shape.STREAK:
        load_far(frame, conversion, plan.bins, background.mean, background.variance, row, column, patch)
        _allow_for(level, noise, FAR, patch)
    return describe(patch, shape, row, column, top_y, top_x, sigmas), lit


@step(forceinline=True)
def prefetch_patch(frame: Raw, conversion: Conversion, radial: Array, row: int, column: int) -> None:
    """Each of its rows would otherwise wait for memory in turn."""
    for down in range(-NEAR, NEAR + 1):
        prefetch_run(frame, conversion, radial, (row + down) * radial.shape[1] + column - FAR, WIDTH)


@step(forceinline=True)
def prefetch_run(frame: Raw, conversion: Conversion, radial: Array, first: int, count: int) -> None:
    """All that the whole vectors will read that cover `count` pixels from `first` on."""
    for pixel in range(first, first + count + WIDTH, WIDTH):
        prefetch_pixel(frame, conversion, pixel)
        prefetch(radial, pixel)


@step()
def first_look(patch: Patch, top_y: int, top_x: int, sigmas: float) -> Shape:
    """NOTHING, LONE or SPOT, for a patch that stands out. STREAK means that its far rim must decide."""
    centre, centre_variance = box(patch, FAR - 1, FAR - 1, 3)
    if _on_a_slope(patch, centre, top_y, top_x):
        return Shape.NOTHING
    top, top_variance = box(patch, top_y, top_x, 1)
    around, around_variance = box(patch, top_y - 1, top_x - 1, 3)
    if around - top < 0.4 * top and not exceeds(around - top, around_variance - top_variance, 3.0):
        return Shape.LONE
    square, square_variance = _disc(patch, 8)
    compact = square - centre + 2 * math.sqrt(max(square_variance - centre_variance, 0.0)) < 0.35 * centre
    if compact or _clears(centre, centre_variance, _ridge(patch, NEAR - 1), sigmas):
        return Shape.SPOT
    return Shape.STREAK


@step()
def describe(
    patch: Patch, seen: Shape, row: int, column: int, top_y: int, top_x: int, sigmas: float
) -> tuple[Shape, float, float, float]:
    """Shape, fs, ss and intensity, given what `first_look` has seen."""
    if seen == Shape.NOTHING:
        return Shape.NOTHING, 0.0, 0.0, 0.0
    top, _ = box(patch, top_y, top_x, 1)
    if seen == Shape.LONE:
        return Shape.LONE, float(column + top_x - FAR), float(row + top_y - FAR), top
    centre, centre_variance = box(patch, FAR - 1, FAR - 1, 3)
    # Broad spots and rows of spots look like a streak from near by. A streak goes on.
    if seen == Shape.STREAK and not _clears(centre, centre_variance, _ridge(patch, FAR - 1), sigmas):
        return Shape.STREAK, float(column), float(row), centre
    (intensity, variance), (square, square_variance) = _disc(patch, 5), _disc(patch, 8)
    if intensity > 1.4 * centre:
        wider, wider_variance = _disc(patch, 18)
        intensity = wider if exceeds(wider - intensity, wider_variance - variance, 3.0) else intensity
    x_shift, y_shift = _centroid(patch)
    tails = square - centre < centre and exceeds(square - centre, square_variance - centre_variance, 3.5)
    shape = Shape.BLOCK if _has_sharp_edges(patch, top) else Shape.HALO if tails else Shape.SPOT
    return shape, column + x_shift, row + y_shift, max(intensity, top)


@step()
def load_far(
    frame: Raw,
    conversion: Conversion,
    radial: Array,
    mean: Array,
    variance: Array,
    row: int,
    column: int,
    patch: Patch,
) -> None:
    """A call copies every field of every array that it is given, which the usual path cannot afford."""
    _load(frame, conversion, radial, mean, variance, row, column, FAR, patch)


@step(forceinline=True)
def _load(
    frame: Raw,
    conversion: Conversion,
    radial: Array,
    mean: Array,
    variance: Array,
    row: int,
    column: int,
    reach: int,
    patch: Patch,
) -> None:
    rows, columns = radial.shape
    across = places() - FAR
    in_row = (across >= max(-column, -reach)) & (across <= min(columns - 1 - column, reach))
    first_bin = min(max(radial[row, column] - FAR, 0), len(mean) - WIDTH)
    means, variances = load(mean, first_bin), load(variance, first_bin)
    for down in range(-reach, reach + 1):
        pixel = min(max(row + down, 0), rows - 1) * columns + column - FAR
        photons = to_photons(raw_lanes(frame, pixel), conversion, pixel)
        bins = load_clipped(radial, pixel) - first_bin
        # A neighbour in the array that lies at quite another radius is on another panel.
        known = (
            in_row & (photons == photons) & (bins >= 0) & (bins < (WIDTH if 0 <= row + down < rows else 0))
        )
        store(patch.excess, (FAR + down) * WIDTH, where(known, photons - look_up(means, bins), 0))
        store(patch.variance, (FAR + down) * WIDTH, where(known, look_up(variances, bins), 0))


@step(forceinline=True)
def patch_row(patch: Patch, down: int) -> tuple[Lanes, Lanes]:
    return load(patch.excess, (FAR + down) * WIDTH), load(patch.variance, (FAR + down) * WIDTH)


@step()
def exceeds(excess: float, variance: float, sigmas: float) -> bool:
    """Whether this excess, in a Poisson count of this variance, is less likely than so many standard deviations."""
    excess -= 0.5
    if excess <= 0 or variance <= 0 or excess * excess < sigmas * sigmas * variance:
        return False
    return 2 * ((variance + excess) * math.log1p(excess / variance) - excess) > sigmas * sigmas


@step()
def stands_out(patch: Patch, top_y: int, top_x: int, sigmas: float) -> bool:
    if exceeds(*box(patch, FAR - 1, FAR - 1, 3), sigmas) or exceeds(*_disc(patch, 5), sigmas):
        return True
    significant = False
    for corner in range(4):
        significant = significant or exceeds(*box(patch, top_y - corner // 2, top_x - corner % 2, 2), sigmas)
    return significant


@step()
def _surroundings(patch: Patch, reach: int) -> tuple[float, float]:
    """What the patch's rim adds to the radial background's level and variance, for each pixel."""
    limit, level, count, modelled, spread = np.inf, 0.0, 0.0, 0.0, 0.0
    for _ in range(5):
        counts = sums = variances = squares = filled(0)
        for down in range(-reach, reach + 1):
            excess, variance = patch_row(patch, down)
            inner = NEAR - 1 if abs(down) < NEAR - 1 else 0
            kept = (variance > 0) & (excess <= limit) & (magnitude(places() - FAR) >= inner)
            excess = where(kept, excess, 0)
            counts, variances = counts + where(kept, 1, 0), variances + where(kept, variance, 0)
            sums, squares = sums + excess, squares + excess * excess
        if total(counts) == count or total(counts) < 8:
            break
        count = total(counts)
        level, modelled = total(sums) / count, total(variances) / count
        spread = total(squares) / count - level * level
        limit = level + 3.5 * math.sqrt(modelled + max(level, 0.0)) + 2
    if level < 0 and level * level * count < 9 * modelled:
        level = 0.0  # Only a real shadow lowers the bar.
    noise = max(level, 0.0)
    return level, spread - modelled if spread > 2 * (modelled + noise) else noise


@step()
def _allow_for(level: float, noise: float, reach: int, patch: Patch) -> None:
    for down in range(-reach, reach + 1):
        excess, variance = patch_row(patch, down)
        store(patch.excess, (FAR + down) * WIDTH, where(variance > 0, excess - level, 0))
        store(patch.variance, (FAR + down) * WIDTH, where(variance > 0, variance + noise, 0))


@step(forceinline=True)
def box(patch: Patch, top: int, left: int, side: int) -> tuple[float, float]:
    """Excess and variance of a square."""
    excess = variance = np.float32(0)
    for y in range(side):
        for x in range(side):
            excess += patch.excess[np.uint32(top + y), np.uint32(left + x)]
            variance += patch.variance[np.uint32(top + y), np.uint32(left + x)]
    return excess + 0.0, variance + 0.0  # type: ignore[return-value]


@step()
def _disc(patch: Patch, radius_squared: int) -> tuple[float, float]:
    across, excesses, variances = places() - FAR, filled(0), filled(0)
    for down in range(-NEAR, NEAR + 1):
        excess, variance = patch_row(patch, down)
        inside = across * across <= radius_squared - down * down
        excesses, variances = excesses + where(inside, excess, 0), variances + where(inside, variance, 0)
    return total(excesses) + 0.0, total(variances) + 0.0


@step()
def brightest(patch: Patch) -> tuple[int, int]:
    top_y, top_x = FAR, FAR
    for y in range(FAR - 1, FAR + 2):
        for x in range(FAR - 1, FAR + 2):
            if patch.excess[y, x] > patch.excess[top_y, top_x]:
                top_y, top_x = y, x
    return top_y, top_x


@step()
def _on_a_slope(patch: Patch, centre: float, top_y: int, top_x: int) -> bool:
    """The scan compares only the summits of rows, so the flank of a broad spot or a slanted line can pass it.

    A weak spot beside a strong one also has a higher sum next to it, but it has a brightest pixel of its own.
    """
    higher_sum = higher_pixel = False
    for place in range(9):
        y, x = place // 3 - 1, place % 3 - 1
        higher_sum |= box(patch, FAR - 1 + y, FAR - 1 + x, 3)[0] > 1.15 * centre + 2
        higher_pixel |= patch.excess[top_y + y, top_x + x] > patch.excess[top_y, top_x]
    return higher_sum and higher_pixel


@step()
def _ridge(patch: Patch, reach: int) -> float:
    """The height of the highest line through the centre, as 3 x 3 sums at `reach` on both sides show it."""
    highest = 0.0
    for turn in range(4 * reach):
        y, x = (turn - reach, reach) if turn < 2 * reach else (reach, 3 * reach - turn)
        one, one_variance = box(patch, FAR - 1 + y, FAR - 1 + x, 3)
        if one * abs(one) < 3 * one_variance:
            continue
        other, other_variance = box(patch, FAR - 1 - y, FAR - 1 - x, 3)
        if other * abs(other) >= 3 * other_variance:
            # Where one side is off the panel, the other speaks for both.
            lower = min(one, other) if min(one_variance, other_variance) > 0 else one + other
            highest = max(highest, min((one + other) / 2, 2 * lower), lower)
    return highest


@step()
def _clears(excess: float, variance: float, ridge: float, sigmas: float) -> bool:
    return ridge == 0 or (excess > 1.6 * ridge and exceeds(excess - ridge, variance + ridge, sigmas - 1))


@step(forceinline=True)
def _window(distance: Lanes) -> Lanes:
    fall = 1 - distance * distance * (1 / _WINDOW_PIXELS**2)
    return where(fall > 0, fall * fall * fall, 0)


@step()
def _centroid(patch: Patch) -> tuple[float, float]:
    """The centre of mass in a window that follows it, relative to the patch's centre."""
    across, x_shift, y_shift = places() - FAR, 0.0, 0.0
    for _ in range(6):
        mass = y_moment = filled(0)
        for down in range(-NEAR, NEAR + 1):
            weighted = patch_row(patch, down)[0] * _window(filled(down - y_shift))
            mass, y_moment = mass + weighted, y_moment + weighted * down
        window = _window(across - x_shift)
        photons = total(mass * window)
        if photons <= 0:
            break
        # The window pulls the centre towards itself, so each step goes a little further.
        x_step = 1.35 * (total(mass * window * across) / photons - x_shift)
        y_step = 1.35 * (total(y_moment * window) / photons - y_shift)
        x_shift = min(max(x_shift + x_step, -MOST_SHIFT), MOST_SHIFT)
        y_shift = min(max(y_shift + y_step, -MOST_SHIFT), MOST_SHIFT)
        if abs(x_step) + abs(y_step) < 0.02:
            break
    return x_shift, y_shift


@step()
def _has_sharp_edges(patch: Patch, top: float) -> bool:
    """Whether every pixel is either bright or at the background, with none on a slope between."""
    near = magnitude(places() - FAR) <= 2
    for down in range(-2, 3):
        excess, variance = patch_row(patch, down)
        floor = 4 * root(variance) + 3
        if bits(near & ((6 * floor > top) | ((excess > floor) & (excess < 0.4 * top)))):
            return False
    return True
