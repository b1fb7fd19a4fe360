"""How a spot's photons spread over pixels."""

import math

import numpy as np

from beamloop.science.jit import kernel
from beamloop.sim.physics.sensor import Image

SIGMA_PIXELS = 0.7
_NORMAL_ABOVE_PHOTONS = 16


@kernel()
def _poisson(mean: float) -> int:
    """Exact for a small mean, and right in mean and variance for a large one. It costs a third of numpy's."""
    if mean > _NORMAL_ABOVE_PHOTONS:
        return max(int(mean + math.sqrt(mean) * np.random.randn() + 0.5), 0)
    count, term, left = 0, math.exp(-mean), np.random.random()
    while left > term > 0:
        left -= term
        count += 1
        term *= mean / count
    return count


@kernel()
def scatter_photons(seed: int, spots: Image, rows: int, columns: int) -> tuple[Image, Image]:
    """Draw the photons of these (fs, ss, photons) spots: flat pixel numbers, and how many land on each."""
    np.random.seed(seed)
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
                landed = _poisson(mean) if mean > 0.2 else 0
                if landed:
                    pixels[count], photons[count] = row * columns + column, landed
                    count += 1
    return pixels[:count], photons[:count]
