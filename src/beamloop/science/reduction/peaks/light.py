"""Whether a frame's background is light, or only an error of the pedestal.

Such an error raises all of a panel's pixels alike, and their noise is symmetric. Light comes in photons, so the third
moment of the pixels equals their mean number, whatever the pedestal and the noise. And it varies with the distance from
the beam. Both are measured within panels, since each may have its own error.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from beamloop.model.live import DARK_PHOTONS
from beamloop.model.records import RowFlag, Table
from beamloop.science.compile.jit import kernel, step
from beamloop.science.reduction.peaks.background import Background
from beamloop.science.reduction.photons import Array

LIGHT = np.dtype(
    [
        ("variance", "<f4"),  # Of the pixels within a radial bin.
        ("most_photons", "<f4"),  # A pixel. Infinite unless the background is mostly the pedestal's.
        ("from_the_beam", "?"),  # There are photons, and they thin out away from the beam.
    ],
    align=True,
)

_MOST_READ_VARIANCE = 1.0
_SHELLS = 16
_CHANCE_CHI_SQUARED = 50  # Of so many shells, once in 100,000 frames.
_CHANCE_SIGMAS = 3.0  # One frame in 700 passes this by chance, and a verdict needs most frames.
_SMALL_SHARE = 0.1  # Of the background. Photons that are shared between pixels still show a third of it.
_LEAST_FALL = 0.2  # Of the photons, from the inner shells to the outer ones.
_GLANCE_SAMPLES = 512


class LightRoom(NamedTuple):
    panel: Array  # Of each place in the background's sample, or -1.
    panels: Array  # (panels, 2): count and sum.
    shells: Array  # (shells, 2): the same, less the panels' means.


def new_light_room(panel: Array) -> LightRoom:
    return LightRoom(panel, np.zeros((panel.max() + 1, 2)), np.zeros((_SHELLS, 2)))


@step()
def measure_light(background: Background, row: Any, room: LightRoom, light: Any) -> None:
    """Fill in a LIGHT that has its variance, for a row that has its background and ring."""
    light["most_photons"], light["from_the_beam"] = np.inf, False
    if not light["variance"] < _MOST_READ_VARIANCE:
        return
    noise, small = math.sqrt(abs(light["variance"])), max(_SMALL_SHARE * abs(row["background"]), DARK_PHOTONS)
    # Most frames have a ring. A glance shows that it is of photons, and not the step between two panels.
    if 2 * row["solvent"] > noise and _moments(background, _GLANCE_SAMPLES, noise, room)[1] > small:
        return
    variance, photons = _moments(background, len(background.samples), noise, room)
    inner = outer = inner_sum = between = 0.0
    for shell in range(_SHELLS):
        count, excess = room.shells[shell, 0], room.shells[shell, 1]
        between += excess**2 / max(count, 1.0)
        if 2 * shell < _SHELLS:
            inner, inner_sum = inner + count, inner_sum + excess
        else:
            outer += count
    if photons < small and between <= _CHANCE_CHI_SQUARED * variance + small**2 * (inner + outer):
        light["most_photons"] = max(photons, 0.0)
    elif photons >= DARK_PHOTONS and inner and outer:
        weight = 1 / inner + 1 / outer
        least = max(_CHANCE_SIGMAS * math.sqrt(variance * weight), _LEAST_FALL * photons)
        light["from_the_beam"] = inner_sum * weight > least


@step()
def _moments(background: Background, n_samples: int, noise: float, room: LightRoom) -> tuple[float, float]:
    """The second and third, about each panel's mean, of at least so many samples. Spots and hot pixels are left out."""
    samples, n_bins, reach = background.samples, len(background.mean), 2 + 6 * noise
    for sums in room.panels, room.shells:
        for at in range(len(sums)):
            sums[at, 0] = sums[at, 1] = 0
    count = squares = cubes = 0.0
    for has_means in False, True:
        for first in range(0, min(n_samples, len(samples)), n_bins):
            for b in range(n_bins):
                value, panel = samples[first + b], room.panel[first + b]
                if panel < 0 or not abs(value - background.mean[b]) < reach:
                    continue
                if has_means:
                    value -= room.panels[panel, 1] / room.panels[panel, 0]
                    count, squares, cubes = count + 1, squares + value**2, cubes + value**3
                sums, at = (room.shells, b * _SHELLS // n_bins) if has_means else (room.panels, panel + 0)
                sums[at, 0] += 1
                sums[at, 1] += value
    return squares / max(count, 1.0), cubes / max(count, 1.0)


@kernel(nogil=False)
def note_light(rows: Table, lights: Table) -> None:
    """Leave only light in the rows' background and ring, and flag the blanks that show beam."""
    for number, row in enumerate(rows):
        light = lights[number]
        row["background"] = min(row["background"], light["most_photons"])
        row["solvent"] = min(row["solvent"], light["most_photons"])
        if light["from_the_beam"] and not row["n_peaks"] and row["flags"] & RowFlag.NO_SOLVENT.value:
            row["flags"] |= RowFlag.BEAM.value
