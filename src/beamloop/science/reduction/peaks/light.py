"""Whether a frame's background is light, or only an error of the pedestal.

Such an error raises neighbouring pixels alike, and their noise is symmetric. Light comes in photons, so the third
moment of the pixels equals their mean number, whatever the pedestal and the noise. And it varies with the distance from
the beam. Both are measured within tiles of the panels, since each may have its own error.

A step of the pedestal within a tile would pass for light. But it stays from frame to frame, and photons do not. So a
frame whose pixels differ less from their own past than from each other is judged again, against that past.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from beamloop.model.live import DARK_PHOTONS
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel, step
from beamloop.science.compile.simd import WIDTH, filled, load, magnitude, store, total, where
from beamloop.science.reduction.peaks.background import Background
from beamloop.science.reduction.peaks.plan import Plan
from beamloop.science.reduction.photons import Array

LIGHT = np.dtype(
    [
        ("variance", "<f4"),  # Of the pixels within a radial bin.
        ("most_photons", "<f4"),  # A pixel. Infinite unless the background is mostly the pedestal's.
    ],
    align=True,
)

_MOST_READ_VARIANCE = 1.0
_SHELLS = 16
_TILES = 8  # Along each side of the frame.
_CHANCE_CHI_SQUARED = 50  # Of so many shells, once in 100,000 frames.
_SMALL_SHARE = 0.1  # Of the background. Photons that are shared between pixels still show a third of it.
_UNMEASURED_PHOTONS = (
    2 * DARK_PHOTONS
)  # Stands for light that is there, but whose amount the frame does not show.
_GLANCE_SAMPLES, _DARK_SAMPLES = 512, 4096
_PAST_FRAMES = 3  # One for each factor of the third moment.
# Noise alone gives a tile half the variance of its pixels' changes. One with more than this share holds a step.
_STEP_SHARE = 0.75
_SURE_ERRORS = 3.0  # A third moment of so many standard errors is no chance.


_SUMS = np.dtype(
    [
        *((name, "<f8") for name in ("count", "pixels", "squares", "bins", "bin_squares", "pixels_by_bins")),
        ("changes", "<f8", _PAST_FRAMES),  # Since each past frame.
        ("has_step", "?"),
    ],
    align=True,
)


class Regions(NamedTuple):
    """A division of the background's sample, and room to work."""

    region: Array  # Of each place in the sample, or -1.
    sums: Array  # One _SUMS for each region.
    shells: Array  # (shells, 2): count, and sum less the regions' means.
    past: Array  # (_PAST_FRAMES, places): the samples of the last faint frames that this thread has seen.
    n_seen: Array  # Its one element counts those frames.


def tiles_of(plan: Plan, panel: Array) -> Regions:
    """`panel` is that of each place in the sample, or -1."""
    n_rows, n_columns = plan.bins.shape
    row, column = np.divmod(plan.slot_pixel, n_columns)
    labels = panel * _TILES**2 + row * _TILES // n_rows * _TILES + column * _TILES // n_columns
    numbers = np.where(panel < 0, -1, np.unique(labels, return_inverse=True)[1]).astype(np.int32)
    past = np.full((_PAST_FRAMES, min(_DARK_SAMPLES + len(plan.bin_share), len(panel))), np.nan, np.float32)
    return Regions(
        numbers, np.zeros(numbers.max() + 1, _SUMS), np.zeros((_SHELLS, 2)), past, np.zeros(1, np.int64)
    )


@step()
def measure_light(background: Background, row: Any, tiles: Regions, light: Any) -> None:
    """Fill in a LIGHT that has its variance, for a row that has its background and ring. That ring may be cut."""
    light["most_photons"] = np.inf
    if not light["variance"] < _MOST_READ_VARIANCE:
        return
    noise, small = math.sqrt(abs(light["variance"])), max(_SMALL_SHARE * abs(row["background"]), DARK_PHOTONS)
    most = _most_photons(background, noise, small, np.inf, tiles)
    changing = _variance_of_changes(background, noise, tiles.past)
    if changing < light["variance"]:
        if most > DARK_PHOTONS:
            most = min(most, _most_photons(background, noise, small, changing, tiles))
        # At once, or the pattern would pass for the ring of a jet.
        row["solvent"] = min(row["solvent"], most)
    light["most_photons"] = most
    oldest = tiles.past[tiles.n_seen[0] % _PAST_FRAMES]
    for slot in range(0, len(oldest), WIDTH):
        store(oldest, slot, load(background.samples, slot))
    tiles.n_seen[0] += 1


@step()
def _most_photons(
    background: Background, noise: float, small: float, changing: float, tiles: Regions
) -> float:
    """`changing` is the variance of the pixels' changes. If it is infinite, the frame is judged without its past."""
    photons = error = 0.0
    is_flat = False
    # The first bound is five times what chance gives at a glance.
    for n_samples, bound in (_GLANCE_SAMPLES, small + noise**3 / 2), (_DARK_SAMPLES, small):
        photons, error, is_flat = _moments(background, n_samples, noise, small / _TILES, changing, tiles)
        if not photons < bound:
            return np.inf
    if not is_flat:
        return np.inf
    if changing == np.inf:
        return max(photons, 0.0)
    # Light in the past frames makes the moment less sure. And that of blurred photons is far below their number.
    return max(photons, 0.0) + (_UNMEASURED_PHOTONS if photons > _SURE_ERRORS * error else error)


@step()
def _variance_of_changes(background: Background, noise: float, past: Array) -> float:
    """Since the past frame that is most like this one, at a glance.

    It is infinite unless most pixels have changed, as an integrating detector's do. Otherwise the photons of a frame
    that is sent again and again would pass for a pedestal.
    """
    least = np.inf
    for frame in range(_PAST_FRAMES):
        counts = changed = sums = squares = filled(0)
        for slot in range(0, max(_GLANCE_SAMPLES, len(background.mean)), WIDTH):
            change = load(background.samples, slot) - load(past[frame], slot)
            known = magnitude(change) < 2 + 6 * noise
            change = where(known, change, 0)
            counts, changed = counts + where(known, 1, 0), changed + where(change != 0, 1, 0)
            sums, squares = sums + change, squares + change * change
        count = total(counts) + 0.0
        if 2 * total(changed) <= count:
            return np.inf
        least = min(least, total(squares) / count - (total(sums) / count) ** 2)
    return least


@step()
def _moments(
    background: Background, n_samples: int, noise: float, within: float, changing: float, room: Regions
) -> tuple[float, float, bool]:
    """Of about so many samples: the third moment, its error, and whether the profile is flat.

    All is about each region's mean, without spots and hot pixels. With a past, the moment is the mean product of a
    pixel's three changes. A steady pedestal cancels in that, and the noise of the past frames averages to nothing.
    The regions that hold a step are then left out of the profile (journal/pedestal-tracking.md).
    """
    samples, n_bins, reach = background.samples, len(background.mean), 2 + 6 * noise
    shells, past, has_past = room.shells, room.past, changing < np.inf
    for shell in range(_SHELLS):
        shells[shell, 0] = shells[shell, 1] = 0
    for sums in room.sums:
        sums["count"] = sums["pixels"] = sums["squares"] = 0
        sums["bins"] = sums["bin_squares"] = sums["pixels_by_bins"] = 0
        for frame in range(_PAST_FRAMES):
            sums["changes"][frame] = 0
    count = cubes = sixths = in_profile = squares = 0.0
    for has_means in False, True:
        for first in range(0, min(n_samples, len(samples)), n_bins):
            for b in range(n_bins):
                slot, region = first + b, room.region[first + b]
                pixel = samples[slot]
                if region < 0 or not abs(pixel - background.mean[b]) < reach:
                    continue
                if has_past and not abs(pixel - (past[0, slot] + past[1, slot] + past[2, slot]) / 3) < reach:
                    continue
                sums = room.sums[region]
                if not has_means:
                    sums["count"] += 1
                    sums["pixels"] += pixel
                    if has_past:
                        sums["squares"] += pixel**2
                        sums["bins"] += b
                        sums["bin_squares"] += b**2
                        sums["pixels_by_bins"] += pixel * b
                        for frame in range(_PAST_FRAMES):
                            sums["changes"][frame] += pixel - past[frame, slot]
                    continue
                value = pixel - sums["pixels"] / sums["count"]
                cube = value**3
                if has_past:
                    cube = 1.0
                    for frame in range(_PAST_FRAMES):
                        cube *= pixel - past[frame, slot] - sums["changes"][frame] / sums["count"]
                count, cubes, sixths = count + 1, cubes + cube, sixths + cube**2
                if not sums["has_step"]:
                    in_profile, squares = in_profile + 1, squares + value**2
                    shell = b * _SHELLS // n_bins
                    shells[shell, 0] += 1
                    shells[shell, 1] += value
        if not has_means:
            for sums in room.sums:
                sums["has_step"] = has_past and _variance_about_slope(sums) > _STEP_SHARE * changing
    count, between = max(count, 1.0), 0.0
    for shell in range(_SHELLS):
        between += shells[shell, 1] ** 2 / max(shells[shell, 0], 1.0)
    allowed = _CHANCE_CHI_SQUARED * squares / max(in_profile, 1.0) + within**2 * in_profile
    return cubes / count, math.sqrt(sixths) / count, between <= allowed


@step()
def _variance_about_slope(sums: Any) -> float:
    """That of a region's pixels about a straight line along the radius. Smooth light follows one, and a step cannot."""
    count = sums["count"]
    of_pixels = sums["squares"] - sums["pixels"] ** 2 / count
    of_bins = sums["bin_squares"] - sums["bins"] ** 2 / count
    of_both = sums["pixels_by_bins"] - sums["pixels"] * sums["bins"] / count
    return (of_pixels - of_both**2 / max(of_bins, 1.0)) / max(count - 2, 1.0)  # type: ignore[no-any-return]


@kernel(nogil=False)
def note_light(rows: Table, lights: Table) -> None:
    """Leave only light in the rows' background and ring."""
    for number, row in enumerate(rows):
        light = lights[number]
        # A level below zero is the pedestal's, and may hide light just as one above zero may pass for it.
        if row["background"] < -DARK_PHOTONS and light["variance"] < _MOST_READ_VARIANCE:
            row["background"] = _UNMEASURED_PHOTONS
        row["background"] = min(row["background"], light["most_photons"])
        row["solvent"] = min(row["solvent"], light["most_photons"])
