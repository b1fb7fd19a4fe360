"""Light that no crystal of the sample made: ice and salt spots, a streak from the jet, and new hot pixels."""

import numpy as np

from beamloop.sim.physics.chance import Chance
from beamloop.sim.physics.diffraction import least_photons
from beamloop.sim.physics.sensor import Image, Sensor
from beamloop.sim.physics.spots import scatter_photons
from beamloop.sim.physics.truth import Phase
from beamloop.sim.scenario import Event

RINGS_A = {"ice": (3.897, 3.669, 3.441, 2.671, 2.249), "salt": (3.258, 2.821, 1.994)}
_FRAME_PROB = {"ice": 1 / 3, "salt": 1 / 3}


class Artefact:
    """One event that marks frames. Only some kinds add photons: the camera deals with the others."""

    KINDS = ("ice", "salt", "streak", "hot_pixels", "pedestal_drift", "module_missing")

    def __init__(self, event: Event, number: int, sensor: Sensor, chance: Chance) -> None:
        self.event = event
        self._name, self._sensor, self._chance = f"event {number}", sensor, chance
        self.hot = np.empty(0, np.int64)
        if event.kind == "hot_pixels":
            module = (
                np.arange(sensor.mask.size).reshape(sensor.shape)[sensor.module(event.module or 0)].ravel()
            )
            self.hot = chance.generator(self._name).choice(
                module, min(event.count, len(module)), replace=False
            )

    def marks(self, ticks: Image, t: Image) -> Image:
        event = self.event
        share = _FRAME_PROB.get(event.kind, 1.0) if event.frame_prob is None else event.frame_prob
        return np.asarray(
            (event.at_s <= t) & (t < event.until_s) & self._chance.happens(self._name, ticks, share)
        )

    def photons(self, tick: int, phase: Phase, lit: bool) -> tuple[Image, Image]:
        """Flat pixel numbers, and the photons on each."""
        random = self._chance.generator(f"{self._name} frame", tick)
        if self.event.kind == "hot_pixels":
            hot = self.hot[random.random(len(self.hot)) < self.event.on_prob]
            return hot, (40 + hot % 160).astype(np.int32)
        spots = np.empty((0, 3))
        if lit and self.event.kind in RINGS_A:
            spots = self._ring_spots(tick, phase, random)
        elif lit and self.event.kind == "streak":
            spots = self._streak_spots(phase, random)
        return scatter_photons(
            self._chance.seeds(f"{self._name} photons", tick)[0], spots, *self._sensor.shape
        )

    def _ring_spots(self, tick: int, phase: Phase, random: np.random.Generator) -> Image:
        detector = self._sensor.detector
        count = round(self._chance.quantity(f"{self._name} spots", tick, self.event.spots)[0])
        # Much of a ring may miss the detector, so more are drawn than are wanted.
        d_a = random.choice(self.event.d_a or RINGS_A[self.event.kind], 8 * count)
        angle = 2 * np.arcsin(np.minimum(detector.wavelength_a / (2 * d_a), 0.7))
        radius = phase.true_distance_mm / detector.pixel_mm * np.tan(angle)
        photons = least_photons(phase) * (1 + random.exponential(1.0, len(d_a)))
        return self._on_detector(radius, random.uniform(0, 2 * np.pi, len(d_a)), photons)[:count]

    def _streak_spots(self, phase: Phase, random: np.random.Generator) -> Image:
        """A line at right angles to the jet, which swings a little. It fades outwards, and is uneven."""
        reach = 0.4 * min(self._sensor.shape)
        radius = np.arange(-reach, reach)
        photons = least_photons(phase) * (1.2 - np.abs(radius) / reach) * random.gamma(3, 1 / 3, len(radius))
        return self._on_detector(radius, np.full(len(radius), random.normal(0.3, 0.1)), photons)

    def _on_detector(self, radius: Image, azimuth: Image, photons: Image) -> Image:
        rows, columns = self._sensor.shape
        x, y = radius * np.cos(azimuth), radius * np.sin(azimuth)
        spots = np.column_stack([x + columns / 2 - 0.5, y + rows / 2 - 0.5, photons])
        return np.asarray(spots[(np.abs(x) < columns / 2 - 2) & (np.abs(y) < rows / 2 - 2)])
