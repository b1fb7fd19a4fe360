"""Frames without a crystal: flat scatter and the solvent ring, with Poisson noise.

Drawing a frame costs more than reducing it, so frames come from a pool that is far larger than the processor's
cache. Entry n of a pool depends only on the seed, the look and n, and is drawn when first needed.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import pdtr

from beamloop.science.compile.jit import kernel
from beamloop.sim.physics.chance import Chance
from beamloop.sim.physics.sensor import Image, Sensor

RING_Q = 1 / 3.2
RING_WIDTH_Q = 0.045
_LEVELS = 128  # Steps of the ring's height, each with a table of its Poisson distribution.
_GUIDE_BITS = 8


class Look(NamedTuple):
    background_photons: float
    ring_photons: float
    distance_mm: float


class Pool:
    def __init__(self, sensor: Sensor, chance: Chance, look: Look, size: int) -> None:
        self._sensor, self._chance, self.look = sensor, chance, look
        self._words = np.empty((size, *sensor.shape), sensor.dtype)
        self._drawn = np.zeros(size, bool)
        angle = np.arctan2(sensor.geometry.radius_mm(), look.distance_mm)
        q = 2 / sensor.detector.wavelength_a * np.sin(angle / 2)
        ring = np.exp(-0.5 * ((q - RING_Q) / RING_WIDTH_Q) ** 2)
        self._levels = np.rint(ring * (_LEVELS - 1)).astype(np.uint8).ravel()
        means = look.background_photons + look.ring_photons * np.linspace(0, 1, _LEVELS)
        counts = np.arange(int(means[-1] + 8 * np.sqrt(means[-1])) + 12)
        self._below = np.rint(pdtr(counts, means[:, None]) * 2.0**32).astype(np.int64)
        self._below[:, -1] = 1 << 32
        starts = np.arange(1 << _GUIDE_BITS) << (32 - _GUIDE_BITS)
        self._guide = np.array([np.searchsorted(row, starts, "right") for row in self._below], np.uint16)

    def words(self, entries: Image) -> Image:
        """All the pool's raw frames, of which at least these are drawn. They are shared: do not write to them."""
        for entry in entries[~self._drawn[entries]].tolist():
            if not self._drawn[entry]:
                self._words[entry] = self._sensor.digitise(
                    self.photons(entry), self._generator("noise", entry)
                )
                self._drawn[entry] = True
        return self._words

    def photons(self, entry: int) -> Image:
        photons = np.empty(self._sensor.shape, np.int32)
        draws = self._generator("scatter", entry).integers(0, 1 << 32, photons.size, np.uint32)
        _invert(draws, self._levels, self._below, self._guide, photons.ravel())
        photons.ravel()[self._sensor.hot] += self._sensor.hot_photons.astype(np.int32)
        return photons

    def _generator(self, purpose: str, entry: int) -> np.random.Generator:
        return self._chance.generator(f"{purpose} {[float(value) for value in self.look]}", entry)


@kernel()
def _invert(draws: Image, levels: Image, below: Image, guide: Image, photons: Image) -> None:
    """Look each draw up in its pixel's cumulative distribution. The guide nearly always has the answer."""
    for pixel in range(len(draws)):
        level, draw = levels[pixel], draws[pixel]
        count = np.int64(guide[level, draw >> (32 - _GUIDE_BITS)])
        while draw >= below[level, count]:
            count += 1
        photons[pixel] = count
