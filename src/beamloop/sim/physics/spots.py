"""How a spot's photons spread over pixels."""

import math

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.sim.physics.sensor import NORMAL, Image

SIGMA_PIXELS = 0.7


@kernel(inline="always")
def _poisson(mean: float, normal: float) -> int:
    """The Cornish-Fisher approximation. It has no branches, and is close from a mean of about one."""
    return int(mean + math.sqrt(mean) * normal + (normal * normal - 1) / 6 + 0.5)


@kernel(fastmath=True)
def scatter_photons(seed: int, spots: Image, rows: int, columns: int) -> tuple[Image, Image]:
    """Draw the photons of these (fs, ss, photons) spots: flat pixel numbers, and how many land on each."""
    state = np.uint64(seed)
    pixels, photons = np.empty(25 * len(spots), np.int64), np.empty(25 * len(spots), np.int32)
    across = np.empty(5)
    count = 0
    for spot in range(len(spots)):
        fs, ss = spots[spot, 0], spots[spot, 1]
        left, top = int(fs + 2.5) - 4, int(ss + 2.5) - 4
        for step in range(5):
            across[step] = math.exp(-0.5 * ((left + step - fs) / SIGMA_PIXELS) ** 2)
        for row in range(max(top, 0), min(top + 5, rows)):
            down = math.exp(-0.5 * ((row - ss) / SIGMA_PIXELS) ** 2) / (2 * math.pi * SIGMA_PIXELS**2)
            for column in range(max(left, 0), min(left + 5, columns)):
                mean = spots[spot, 2] * down * across[column - left]
                state = state * np.uint64(6364136223846793005) + np.uint64(
                    1442695040888963407
                )  # Knuth's generator.
                pixels[count] = row * columns + column
                photons[count] = _poisson(mean, NORMAL[state >> np.uint64(52)])
                count += (mean > 0.2) & (photons[count] > 0)
    return pixels[:count], photons[:count]
