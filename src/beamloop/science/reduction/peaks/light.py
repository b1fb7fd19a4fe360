"""Whether a frame's background is light, or only an error of the pedestal.

Such an error raises neighbouring pixels alike, and their noise is symmetric. Light comes in photons, so the third
moment of the pixels equals their mean number, whatever the pedestal and the noise. And it varies with the distance from
the beam. Both are measured within tiles of the panels, since each may have its own error.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from beamloop.model.live import DARK_PHOTONS
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel, step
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
_GLANCE_SAMPLES, _DARK_SAMPLES = 512, 4096


class Regions(NamedTuple):
    """A division of the background's sample, and room to work."""

    region: Array  # Of each place in the sample, or -1.
    sums: Array  # (regions, 2): count and sum.
    shells: Array  # (shells, 2): the same, less the regions' means.


def tiles_of(plan: Plan, panel: Array) -> Regions:
    """`panel` is that of each place in the sample, or -1."""
    n_rows, n_columns = plan.bins.shape
    row, column = np.divmod(plan.slot_pixel, n_columns)
    labels = panel * _TILES**2 + row * _TILES // n_rows * _TILES + column * _TILES // n_columns
    numbers = np.where(panel < 0, -1, np.unique(labels, return_inverse=True)[1]).astype(np.int32)
    return Regions(numbers, np.zeros((numbers.max() + 1, 2)), np.zeros((_SHELLS, 2)))


@step()
def measure_light(background: Background, row: Any, tiles: Regions, light: Any) -> None:
    """Fill in a LIGHT that has its variance, for a row that has its background and ring."""
    light["most_photons"] = np.inf
    if not light["variance"] < _MOST_READ_VARIANCE:
        return
    noise, small = math.sqrt(abs(light["variance"])), max(_SMALL_SHARE * abs(row["background"]), DARK_PHOTONS)
    _, photons = _moments(background, _GLANCE_SAMPLES, noise, tiles)
    if photons < small + noise**3 / 2:  # That is five times what chance gives at a glance.
        variance, photons = _moments(background, _DARK_SAMPLES, noise, tiles)
        if photons < small and _is_flat(tiles.shells, variance, small / _TILES):
            light["most_photons"] = max(photons, 0.0)


@step()
def _is_flat(shells: Array, variance: float, within: float) -> bool:
    count = between = 0.0
    for shell in range(_SHELLS):
        count += shells[shell, 0]
        between += shells[shell, 1] ** 2 / max(shells[shell, 0], 1.0)
    return bool(between <= _CHANCE_CHI_SQUARED * variance + within**2 * count)


@step()
def _moments(background: Background, n_samples: int, noise: float, room: Regions) -> tuple[float, float]:
    """The second and third, about each region's mean, of about so many samples. Spots and hot pixels are left out."""
    samples, n_bins, reach = background.samples, len(background.mean), 2 + 6 * noise
    for sums in room.sums, room.shells:
        for at in range(len(sums)):
            sums[at, 0] = sums[at, 1] = 0
    count = squares = cubes = 0.0
    for has_means in False, True:
        for first in range(0, min(n_samples, len(samples)), n_bins):
            for b in range(n_bins):
                value, region = samples[first + b], room.region[first + b]
                if region < 0 or not abs(value - background.mean[b]) < reach:
                    continue
                if has_means:
                    value -= room.sums[region, 1] / room.sums[region, 0]
                    count, squares, cubes = count + 1, squares + value**2, cubes + value**3
                sums, at = (room.shells, b * _SHELLS // n_bins) if has_means else (room.sums, region + 0)
                sums[at, 0] += 1
                sums[at, 1] += value
    return squares / max(count, 1.0), cubes / max(count, 1.0)


@kernel(nogil=False)
def note_light(rows: Table, lights: Table) -> None:
    """Leave only light in the rows' background and ring."""
    for number, row in enumerate(rows):
        light = lights[number]
        row["background"] = min(row["background"], light["most_photons"])
        row["solvent"] = min(row["solvent"], light["most_photons"])
