"""Pixels for the frames that a `Truth` describes.

Rendering a frame again gives the same words, in any process that uses the same `pool_bytes`. `render` may run on
several threads. A blank frame costs nothing: it is an entry of a pool. A hit is a copy of one, with fresh spots.
"""

import math
from collections.abc import Iterator
from functools import lru_cache
from typing import Any

import numpy as np

from beamloop.model.records import Table
from beamloop.sim.physics.artefacts import Artefact
from beamloop.sim.physics.background import Look, Pool
from beamloop.sim.physics.diffraction import Crystals, Pattern, scatter_photons
from beamloop.sim.physics.sensor import Image, Sensor
from beamloop.sim.physics.truth import Phase, Truth

POOL_BYTES = 256 << 20
MIN_POOL_FRAMES = 24
# After the background changes, its new pool fills at this rate, so that drawing it never holds a lane up.
POOL_GROWTH_PIXELS_S = 20e6
_POOLS_KEPT = 4
_NO_PATTERN = Pattern(np.empty((0, 3)), np.empty((0, 3, 3)))


class Camera:
    def __init__(self, truth: Truth, pool_bytes: int = POOL_BYTES, brightness: float = 1.0) -> None:
        """With a `brightness` under 1, some spots are too weak to detect."""
        self.truth = truth
        self.sensor = sensor = Sensor(truth.scenario)
        self._brightness = brightness
        self._pool_frames = max(pool_bytes // (sensor.mask.size * sensor.dtype.itemsize), MIN_POOL_FRAMES)
        events = enumerate(truth.scenario.events(*Artefact.KINDS))
        self._artefacts = [Artefact(event, number, sensor, truth.chance) for number, event in events]
        self._pool = lru_cache(_POOLS_KEPT)(lambda look: Pool(sensor, truth.chance, look, self._pool_frames))
        self._crystals = lru_cache(8)(self._make_crystals)
        self._unfit = lru_cache(8)(self._make_unfit)

    def warm_up(self) -> None:
        """Compile the kernels and draw the first pool, before anything has to keep time."""
        pool = self._pool(_look(self.truth.phases[0], beam=True, jet=True))
        for entry in range(self._pool_frames):
            pool.words(entry)
        hit = self.truth.frames(0, 1)
        hit["crystals"] = 1
        self.render(hit)

    def render(self, frames: Table) -> list[Image]:
        """The raw words of each of these `FRAME_TRUTH` rows. Blank frames are shared, and read-only."""
        images = []
        marks = self._marks(frames)
        for place, (pool, entry) in enumerate(self._backgrounds(frames)):
            words = pool.words(entry)
            if marks[place] or frames["crystals"][place]:
                words = words.copy()
                self._expose(words, frames[place], marks[place])
            images.append(words)
        return images

    def photons(self, frames: Table) -> list[Image]:
        """What really landed on each pixel of these frames; -1 where a pixel is masked or its module missing."""
        images = []
        for row, marks, (pool, entry) in zip(
            frames, self._marks(frames), self._backgrounds(frames), strict=True
        ):
            photons = pool.photons(entry)
            for pixels, added in self._light(row, marks):
                np.add.at(photons.ravel(), pixels, added)
            photons[self.sensor.mask] = -1
            for module in _missing_modules(marks):
                photons[self.sensor.module(module)] = -1
            images.append(photons)
        return images

    def patterns(self, frames: Table) -> list[Pattern]:
        """The Bragg spots and the lattices of each of these frames."""
        return [self._pattern(row, marks) for row, marks in zip(frames, self._marks(frames), strict=True)]

    def _marks(self, frames: Table) -> list[list[Artefact]]:
        marks: list[list[Artefact]] = [[] for _ in range(len(frames))]
        for artefact in self._artefacts:
            for place in np.flatnonzero(artefact.marks(frames["tick"], frames["t"])):
                marks[place].append(artefact)
        return marks

    def _backgrounds(self, frames: Table) -> Iterator[tuple[Pool, int]]:
        draws = self.truth.chance.uniform("background", frames["tick"]).tolist()
        columns = (frames[name].tolist() for name in ("phase", "beam", "jet", "t"))
        last = None
        for draw, phase, beam, jet, t in zip(draws, *columns, strict=True):
            if (phase, beam, jet) != last:
                last = (phase, beam, jet)
                pool = self._pool(_look(self.truth.phases[phase], beam, jet))
                since_s = self._look_since_s(phase)
            size = MIN_POOL_FRAMES / 4 + (t - since_s) * POOL_GROWTH_PIXELS_S / self.sensor.mask.size
            # Frames without beam or jet are few, and come without warning.
            yield pool, int(draw * min(size, self._pool_frames if beam and jet else MIN_POOL_FRAMES))

    def _look_since_s(self, place: int) -> float:
        phases = self.truth.phases
        while place and _look(phases[place - 1], True, True) == _look(phases[place], True, True):
            place -= 1
        return phases[place].start_s if place else -math.inf

    def _expose(self, words: Image, row: Any, marks: list[Artefact]) -> None:
        for pixels, photons in self._light(row, marks):
            self.sensor.deposit(words, pixels, photons)
        for event in (artefact.event for artefact in marks if artefact.event.kind == "pedestal_drift"):
            rise_s = min(event.for_s, self.truth.scenario.duration_s - event.at_s)
            self.sensor.shift_pedestal(words, event.adu * (row["t"] - event.at_s) / rise_s)
        for module in _missing_modules(marks):
            words[self.sensor.module(module)] = self.sensor.invalid_word

    def _light(self, row: Any, marks: list[Artefact]) -> Iterator[tuple[Image, Image]]:
        tick = int(row["tick"])
        if row["crystals"]:
            spots = self._pattern(row, marks).spots
            yield scatter_photons(self.truth.chance.key("photons", tick), spots, *self.sensor.shape)
        for artefact in marks:
            yield artefact.photons(tick, self.truth.phases[row["phase"]], bool(row["beam"] and row["jet"]))

    def _pattern(self, row: Any, marks: list[Artefact]) -> Pattern:
        if not row["crystals"]:
            return _NO_PATTERN
        crystals = self._crystals(int(row["phase"]), bool(row["second_cell"]))
        seed = self.truth.chance.key("crystal", int(row["crystal"]))
        return crystals.pattern(
            seed, int(row["crystals"]), bool(row["indexable"]), self._unfit(_missing_modules(marks))
        )

    def _make_crystals(self, phase: int, second_cell: bool) -> Crystals:
        return Crystals(self.sensor.detector, self.truth.phases[phase], second_cell, self._brightness)

    def _make_unfit(self, missing_modules: tuple[int, ...]) -> Image:
        if missing_modules:
            unfit = self._unfit(()).copy()
            for module in missing_modules:
                unfit[self.sensor.module(module)] = True
            return unfit
        return self.sensor.unfit_for_spots(
            np.concatenate([self.sensor.hot, *(each.hot for each in self._artefacts)])
        )


def _look(phase: Phase, beam: bool, jet: bool) -> Look:
    ring_photons = phase.sample.solvent_ring_photons * (beam and jet)
    return Look(
        phase.sample.background_photons * beam, ring_photons, phase.distance_mm if ring_photons else 0.0
    )


def _missing_modules(marks: list[Artefact]) -> tuple[int, ...]:
    return tuple(artefact.event.module for artefact in marks if artefact.event.kind == "module_missing")
