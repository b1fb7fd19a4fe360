"""Measures a candidate on a background that is not radial, against a plane through its own surroundings.

The noise is that of the photons there, or the scatter about the plane if that is higher, as on the edge of a shadow.
With no radial profile to take off, a peak must also stand out from the ring or the edge that it lies on.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import WIDTH, filled, magnitude, places, store, total, where
from beamloop.science.reduction.peaks.background import LEAST_VARIANCE
from beamloop.science.reduction.peaks.measure import (
    FAR,
    NEAR,
    Patch,
    Shape,
    box,
    brightest,
    describe,
    exceeds,
    first_look,
    load_far,
    new_patch,
    patch_row,
    stands_out,
)
from beamloop.science.reduction.peaks.plan import Plan
from beamloop.science.reduction.photons import Array, Conversion, Raw

_CLEAR_SIGMAS = 2.0  # By so much a peak must pass the threshold if only the near rim vouches for it.
_LEAST_RIM = 12
_LEAST_SLOPE = 0.12  # Of a pixel's noise, for each pixel. Chance gives 0.05.
_STEEP_SLOPE = 0.25  # Likewise. A step that gave more would leave scatter about the plane.
_HALF_WIDTH = 1.3  # Of a line, in pixels.
_OVER_AN_END = 1.6  # A peak must be so many times as high as a line that may end in it.
_SCATTER_MARGIN = 1.15  # A measured variance is less sure than that of photons.
_ROUGH_NEAR, _ROUGH_FAR = 1.5, 1.2  # A scatter of so many times photon noise is no longer chance.


class Surroundings(NamedTuple):
    """Room to work."""

    pixels: Patch  # Photons, and 1 for each pixel that is known.
    step: Patch  # The same, over the bright side of an edge.
    zeros: Array  # By radial bin, as the mean and the variance that load those.
    ones: Array


def new_surroundings(plan: Plan) -> Surroundings:
    return Surroundings(new_patch(), new_patch(), np.zeros_like(plan.bin_share), np.ones_like(plan.bin_share))


@step()
def measure_locally(
    frame: Raw,
    conversion: Conversion,
    radial: Array,
    sigmas: float,
    row: int,
    column: int,
    room: Surroundings,
    patch: Patch,
) -> tuple[Shape, float, float, float]:
    """As `measure`."""
    pixels = room.pixels
    load_far(frame, conversion, radial, room.zeros, room.ones, row, column, pixels)
    level, x_slope, y_slope, scatter, count = _fit_plane(pixels, NEAR)
    if count < _LEAST_RIM:
        return Shape.NOTHING, 0.0, 0.0, 0.0
    _take_off(pixels, level, x_slope, y_slope, _noise(level, 0.0, count, _ROUGH_NEAR), patch)
    top_y, top_x = brightest(patch)
    if not stands_out(patch, top_y, top_x, sigmas - 0.5):
        return Shape.NOTHING, 0.0, 0.0, 0.0
    rough = scatter > _ROUGH_NEAR * level
    if rough and _in_a_corner(pixels, sigmas):
        return Shape.NOTHING, 0.0, 0.0, 0.0
    # A plane passes under the crest of a ring, and under the bright side of an edge.
    sloping = x_slope**2 + y_slope**2 > _LEAST_SLOPE**2 * max(scatter, level)
    # An edge that lies a few pixels aside leaves no slope, but a ring may end there all the same.
    over_an_end = 0.0 if not rough else _OVER_AN_END if sloping else 1.0
    x_outwards, y_outwards = _outwards(radial, row, column)
    level += max(
        _height_of_line(patch, x_outwards, y_outwards, over_an_end),
        _height_of_line(patch, x_slope, y_slope, over_an_end) if sloping else 0.0,
    )
    _take_off(pixels, level, x_slope, y_slope, _noise(level, scatter, count, _ROUGH_NEAR), patch)
    if not stands_out(patch, top_y, top_x, sigmas + _CLEAR_SIGMAS):
        wide_level, _, _, scatter, count = _fit_plane(pixels, FAR)
        level = max(level, wide_level)
        _take_off(pixels, level, x_slope, y_slope, _noise(level, scatter, count, _ROUGH_FAR), patch)
        if not stands_out(patch, top_y, top_x, sigmas):
            return Shape.NOTHING, 0.0, 0.0, 0.0
    if sloping and not _clears_the_bright_side(pixels, top_y, top_x, sigmas, room.step):
        return Shape.NOTHING, 0.0, 0.0, 0.0
    return describe(patch, first_look(patch, top_y, top_x, sigmas), row, column, top_y, top_x, sigmas)


@step()
def _clears_the_bright_side(pixels: Patch, top_y: int, top_x: int, sigmas: float, patch: Patch) -> bool:
    """Where a slope is really a step, the candidate may lie on its upper side. So does a quarter of the patch."""
    level, x_slope, y_slope, scatter, _ = _fit_plane(pixels, FAR)
    if scatter < _ROUGH_FAR * level and x_slope**2 + y_slope**2 > _STEEP_SLOPE**2 * level:
        return True
    x, highest = places() - FAR, level
    for quarter in range(4):
        limit, mean = np.inf, 0.0
        for _ in range(3):  # Other spots are left out.
            counts = sums = filled(0)
            for y in range(FAR + 1):
                photons, known = patch_row(pixels, y * (quarter // 2 * 2 - 1))
                kept = (known > 0) & (x * (quarter % 2 * 2 - 1) >= (0 if y >= NEAR - 1 else NEAR - 1))
                kept = kept & (photons <= limit)
                counts, sums = counts + where(kept, 1, 0), sums + where(kept, photons, 0)
            mean = total(sums) / total(counts) if total(counts) >= _LEAST_RIM else level
            limit = mean + 3 * math.sqrt(max(scatter, mean, 0.0)) + 2
        highest = max(highest, mean)
    _take_off(pixels, highest, 0.0, 0.0, max(highest, LEAST_VARIANCE), patch)
    return stands_out(patch, top_y, top_x, sigmas)


@step()
def _noise(level: float, scatter: float, count: float, rough: float) -> float:
    """A pixel's variance. It is never zero, since a rim without a photon only shows that they are rare."""
    return (_SCATTER_MARGIN * scatter if scatter > rough * max(level, 0.0) else max(level, 0.0)) + 2 / max(
        count, 1.0
    )


@step()
def _fit_plane(pixels: Patch, reach: int) -> tuple[float, float, float, float, float]:
    """Level at the centre, both slopes, variance about the plane and count, of the rim without other spots."""
    x = places() - FAR
    limit, level, x_slope, y_slope, scatter, count = np.inf, 0.0, 0.0, 0.0, 0.0, 0.0
    for _ in range(6):
        ones = ys = yys = rests = y_rests = squares = filled(0)
        for y in range(-reach, reach + 1):
            photons, known = patch_row(pixels, y)
            rest, inner = photons - (level + y * y_slope) - x * x_slope, NEAR - 1 if abs(y) < NEAR - 1 else 0
            kept = (known > 0) & (rest <= limit) & (magnitude(x) >= inner) & (magnitude(x) <= reach)
            one, rest = where(kept, 1, 0), where(kept, rest, 0)
            ones, ys, yys = ones + one, ys + one * y, yys + one * (y * y)
            rests, y_rests, squares = rests + rest, y_rests + rest * y, squares + rest * rest
        if total(ones) == count or total(ones) < _LEAST_RIM:
            break
        count = total(ones)
        mean_x, mean_y, mean = total(ones * x) / count, total(ys) / count, total(rests) / count
        # The added 1 leaves a slope at zero if the rim cannot show it.
        xx, yy = total(ones * x * x) - count * mean_x**2 + 1, total(yys) - count * mean_y**2 + 1
        xy = total(ys * x) - count * mean_x * mean_y
        with_x, with_y = total(rests * x) - count * mean * mean_x, total(y_rests) - count * mean * mean_y
        determinant = xx * yy - xy * xy
        x_step, y_step = (yy * with_x - xy * with_y) / determinant, (xx * with_y - xy * with_x) / determinant
        scatter = (total(squares) - count * mean * mean - x_step * with_x - y_step * with_y) / (count - 3)
        level += mean - x_step * mean_x - y_step * mean_y
        x_slope, y_slope = x_slope + x_step, y_slope + y_step
        limit = 3 * math.sqrt(max(scatter, level, 0.0)) + 2
    return level, x_slope, y_slope, scatter, count


@step()
def _take_off(
    pixels: Patch, level: float, x_slope: float, y_slope: float, noise: float, patch: Patch
) -> None:
    for y in range(-FAR, FAR + 1):
        photons, known = patch_row(pixels, y)
        excess = photons - (level + y * y_slope) - (places() - FAR) * x_slope
        store(patch.excess, (FAR + y) * WIDTH, where(known > 0, excess, 0))
        store(patch.variance, (FAR + y) * WIDTH, known * noise)


@step()
def _in_a_corner(pixels: Patch, sigmas: float) -> bool:
    """Whether three in eight of the boxes around the centre are about as bright, as in a bright area's corner."""
    centre, n_centre = box(pixels, FAR - 1, FAR - 1, 3)
    as_bright = known = 0
    for place in range(9):
        other, n_other = box(pixels, FAR - 4 + 3 * (place // 3), FAR - 4 + 3 * (place % 3), 3)
        if place != 4 and n_other > 0:
            known += 1
            as_bright += not exceeds(centre - other * n_centre / n_other, 2 * abs(centre) + 1, sigmas - 2)
    return 8 * as_bright >= 3 * known


@step()
def _outwards(radial: Array, row: int, column: int) -> tuple[float, float]:
    """The direction in which the radius grows."""
    rows, columns = radial.shape
    return (
        float(radial[row, min(column + FAR, columns - 1)]) - float(radial[row, max(column - FAR, 0)]),
        float(radial[min(row + FAR, rows - 1), column]) - float(radial[max(row - FAR, 0), column]),
    )


@step()
def _height_of_line(patch: Patch, x_across: float, y_across: float, over_an_end: float) -> float:
    """How far above the plane lies the line through the centre that is at right angles to this direction.

    Light on one side only is another spot's, unless the line may end here. It then counts `over_an_end` times.
    """
    x, half_width = places() - FAR, _HALF_WIDTH * math.hypot(x_across, y_across)
    excesses = counts = excesses_ahead = counts_ahead = variances = filled(0)
    for y in range(-FAR, FAR + 1):
        excess, variance = patch_row(patch, y)
        on_line = (
            (variance > 0)
            & (magnitude(x * x_across + y * y_across) < half_width)
            & (x * x >= NEAR**2 - y * y)
        )
        ahead = on_line & (x * y_across > y * x_across)
        excesses, counts = excesses + where(on_line, excess, 0), counts + where(on_line, 1, 0)
        excesses_ahead += where(ahead, excess, 0)
        counts_ahead += where(ahead, 1, 0)
        variances += where(on_line, variance, 0)
    count, n_ahead = total(counts), total(counts_ahead)
    if not count:
        return 0.0
    height = total(excesses) / count
    if 0 < n_ahead < count:
        one, other = total(excesses_ahead) / n_ahead, total(excesses - excesses_ahead) / (count - n_ahead)
        doubt = 2 * math.sqrt(total(variances)) / count
        height = over_an_end * max(one, other) if over_an_end else min(height, min(one, other) + doubt)
    return float(max(height, 0.0))
