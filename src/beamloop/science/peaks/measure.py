"""Decides whether a candidate is a peak, from the exact photons around it, and measures it.

A peak must stand out from the radial background, from its own surroundings where those are higher, and from any
line that runs through it. Significance is that of photon counting, so it holds on a nearly empty frame too.
"""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from beamloop.science.jit import step
from beamloop.science.peaks.background import Background
from beamloop.science.peaks.plan import Plan
from beamloop.science.photons import Array, Conversion, Raw, to_photons


class Shape(IntEnum):
    NOTHING = 0
    SPOT = 1
    BLOCK = 2  # A spot with sharp edges and no tails, as stuck pixels make.
    LONE = 3  # One bright pixel.
    STREAK = 4


_NEAR, _FAR = 4, 8  # How far a patch reaches. `_FAR` is also the index of its centre.
_SIDE = 2 * _FAR + 1
_NAN = np.float32(np.nan)
_WINDOW_PIXELS = 1.3


class Patch(NamedTuple):
    """The pixels around a candidate. One that says nothing has zero in both."""

    excess: Array  # Photons over the radial background.
    variance: Array
    weights: Array  # (2, side): room for the centroid's window.


def new_patch() -> Patch:
    return Patch(
        np.zeros((_SIDE, _SIDE), np.float32), np.zeros((_SIDE, _SIDE), np.float32), np.zeros((2, _SIDE))
    )


@step()
def measure(
    frame: Raw,
    conversion: Conversion,
    plan: Plan,
    background: Background,
    sigmas: float,
    pixel: int,
    patch: Patch,
) -> tuple[Shape, float, float, float]:
    """Shape, fs, ss and intensity of what lies at `pixel`."""
    row, column = divmod(pixel, plan.bins.shape[1])
    _load(frame, conversion, plan, background, row, column, _NEAR, patch)
    level, noise = _surroundings(patch)
    top_y, top_x = _brightest(patch)
    centre, centre_variance = _box(patch, _FAR - 1, _FAR - 1, 3, level, noise)
    best = max(_sigmas(centre, centre_variance), _sigmas(*_disc(patch, 5.0, level, noise)))
    for y in range(top_y - 1, top_y + 1):
        for x in range(top_x - 1, top_x + 1):
            best = max(best, _sigmas(*_box(patch, y, x, 2, level, noise)))
    if best < sigmas:
        return Shape.NOTHING, 0.0, 0.0, 0.0

    top, top_variance = _box(patch, top_y, top_x, 1, level, noise)
    around, around_variance = _box(patch, top_y - 1, top_x - 1, 3, level, noise)
    if around - top < 0.4 * top and _sigmas(around - top, around_variance - top_variance) < 3:
        return Shape.LONE, float(column + top_x - _FAR), float(row + top_y - _FAR), top

    if not _clears(centre, centre_variance, _ridge(patch, _NEAR - 1, level, noise), sigmas):
        # Broad spots and rows of spots get this far. A streak goes on.
        _load(frame, conversion, plan, background, row, column, _FAR, patch)
        if not _clears(centre, centre_variance, _ridge(patch, _FAR - 1, level, noise), sigmas):
            return Shape.STREAK, float(column), float(row), centre

    intensity, variance = _disc(patch, 5.0, level, noise)
    wider, wider_variance = _disc(patch, 18.0, level, noise)
    if intensity > 1.4 * centre and _sigmas(wider - intensity, wider_variance - variance) > 3:
        intensity = wider
    if intensity < centre and _sigmas(intensity, variance) < 3:
        intensity = centre
    x_shift, y_shift = _centroid(patch, level)
    shape = Shape.BLOCK if _has_sharp_edges(patch, top, level) else Shape.SPOT
    return shape, column + x_shift, row + y_shift, max(intensity, top)


@step()
def _load(
    frame: Raw,
    conversion: Conversion,
    plan: Plan,
    background: Background,
    row: int,
    column: int,
    reach: int,
    patch: Patch,
) -> None:
    rows, columns = plan.bins.shape
    first, stop = max(column - reach, 0), min(column + reach + 1, columns)
    left, radial = _FAR + first - column, np.int64(plan.bins[row, column])
    patch.excess[:] = 0
    patch.variance[:] = 0
    for y in range(max(row - reach, 0), min(row + reach + 1, rows)):
        excess = patch.excess[_FAR + y - row][left : left + stop - first]
        variance, bins = patch.variance[_FAR + y - row][left:], plan.bins[y][first:]
        to_photons(frame, conversion, y * columns + first, excess, _NAN)
        for i in range(len(excess)):
            # A neighbour in the array that lies at quite another radius is on another panel.
            known = (excess[i] == excess[i]) & (abs(np.int64(bins[i]) - radial) <= 2 * reach)
            excess[i] = excess[i] - background.mean[bins[i]] if known else 0
            variance[i] = background.variance[bins[i]] if known else 0


@step()
def _sigmas(excess: float, variance: float) -> float:
    """The normal deviate as unlikely as this excess in a Poisson count of this variance."""
    excess -= 0.5
    if excess <= 0 or variance <= 0:
        return 0.0
    return math.sqrt(max(2 * ((variance + excess) * math.log1p(excess / variance) - excess), 0.0))


@step()
def _surroundings(patch: Patch) -> tuple[float, float]:
    """What the patch's rim adds to the radial background's level and variance, for each pixel."""
    limit, level, count, modelled, squares = np.inf, 0.0, 0.0, 0.0, 0.0
    for _ in range(4):
        count = total = modelled = squares = highest = 0.0
        for y in range(_FAR - _NEAR, _FAR + _NEAR + 1):
            inside = abs(y - _FAR) < _NEAR - 1
            for x in range(_FAR - _NEAR, _FAR + _NEAR + 1):
                value, variance = patch.excess[y, x], patch.variance[y, x]
                if variance > 0 and value <= limit and not (inside and abs(x - _FAR) < _NEAR - 1):
                    count, total, modelled = count + 1, total + value, modelled + variance
                    squares, highest = squares + value * value, max(highest, value)
        if count < 8:
            return 0.0, 0.0
        level, modelled = total / count, modelled / count
        limit = level + 3.5 * math.sqrt(modelled + max(level, 0.0)) + 2
        if highest <= limit:
            break
    if level < 0 and level * level * count < 9 * modelled:
        level = 0.0  # Only a real shadow lowers the bar.
    noise, seen = max(level, 0.0), squares / count - level * level
    return level, seen - modelled if seen > 2 * (modelled + noise) else noise


@step()
def _box(patch: Patch, top: int, left: int, side: int, level: float, noise: float) -> tuple[float, float]:
    """Photons over the local background in a square, and the variance of that background."""
    excess = variance = 0.0
    for y in range(top, top + side):
        for x in range(left, left + side):
            if patch.variance[y, x] > 0:
                excess += patch.excess[y, x] - level
                variance += patch.variance[y, x] + noise
    return excess, variance


@step()
def _disc(patch: Patch, radius_squared: float, level: float, noise: float) -> tuple[float, float]:
    excess = variance = 0.0
    reach = int(math.sqrt(radius_squared))
    for y in range(_FAR - reach, _FAR + reach + 1):
        for x in range(_FAR - reach, _FAR + reach + 1):
            if patch.variance[y, x] > 0 and (y - _FAR) ** 2 + (x - _FAR) ** 2 <= radius_squared:
                excess += patch.excess[y, x] - level
                variance += patch.variance[y, x] + noise
    return excess, variance


@step()
def _brightest(patch: Patch) -> tuple[int, int]:
    top_y, top_x, top = _FAR, _FAR, -np.inf
    for y in range(_FAR - 1, _FAR + 2):
        for x in range(_FAR - 1, _FAR + 2):
            if patch.variance[y, x] > 0 and patch.excess[y, x] > top:
                top_y, top_x, top = y, x, patch.excess[y, x]
    return top_y, top_x


@step()
def _ridge(patch: Patch, reach: int, level: float, noise: float) -> float:
    """The height of the highest line through the centre, as 3 x 3 sums at `reach` on both sides show it."""
    highest = 0.0
    for turn in range(4 * reach):
        y, x = (turn - reach, reach) if turn < 2 * reach else (reach, 3 * reach - turn)
        one, one_variance = _box(patch, _FAR - 1 + y, _FAR - 1 + x, 3, level, noise)
        if one_variance > 0 and one * abs(one) < 3 * one_variance:
            continue
        other, other_variance = _box(patch, _FAR - 1 - y, _FAR - 1 - x, 3, level, noise)
        if other * abs(other) >= 3 * other_variance:
            # Where one side is off the panel, the other speaks for both.
            lower = min(one, other) if min(one_variance, other_variance) > 0 else one + other
            highest = max(highest, min((one + other) / 2, 2 * lower), lower)
    return highest


@step()
def _clears(excess: float, variance: float, ridge: float, sigmas: float) -> bool:
    return ridge == 0 or (excess > 1.6 * ridge and _sigmas(excess - ridge, variance + ridge) > sigmas - 1)


@step()
def _centroid(patch: Patch, level: float) -> tuple[float, float]:
    """The centre of mass in a Gaussian window that follows it, relative to the patch's centre."""
    x_shift = y_shift = 0.0
    across, down = patch.weights[0], patch.weights[1]
    for _ in range(6):
        for i in range(-3, 4):
            across[_FAR + i] = math.exp(-0.5 * ((i - x_shift) / _WINDOW_PIXELS) ** 2)
            down[_FAR + i] = math.exp(-0.5 * ((i - y_shift) / _WINDOW_PIXELS) ** 2)
        mass = x_moment = y_moment = 0.0
        for y in range(_FAR - 3, _FAR + 4):
            for x in range(_FAR - 3, _FAR + 4):
                weight = (
                    (patch.excess[y, x] - level) * across[x] * down[y] if patch.variance[y, x] > 0 else 0.0
                )
                mass, x_moment, y_moment = mass + weight, x_moment + weight * x, y_moment + weight * y
        if mass <= 0:
            break
        # The window pulls the centre towards itself, so each step goes a little further.
        x_step, y_step = 1.35 * (x_moment / mass - _FAR - x_shift), 1.35 * (y_moment / mass - _FAR - y_shift)
        x_shift, y_shift = min(max(x_shift + x_step, -2.0), 2.0), min(max(y_shift + y_step, -2.0), 2.0)
        if abs(x_step) + abs(y_step) < 0.03:
            break
    return x_shift, y_shift


@step()
def _has_sharp_edges(patch: Patch, top: float, level: float) -> bool:
    """Whether every pixel is either bright or at the background, with none on a slope between."""
    for y in range(_FAR - 2, _FAR + 3):
        for x in range(_FAR - 2, _FAR + 3):
            floor = 4 * math.sqrt(patch.variance[y, x]) + 3
            if top < 6 * floor or floor < patch.excess[y, x] - level < 0.4 * top:
                return False
    return True
