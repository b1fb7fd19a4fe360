"""Pixels for the frames that a `Truth` describes.

Rendering a frame again gives the same words, in any process that uses the same `pool_bytes`. `render` may run on
several threads. A blank frame is an entry of a pool, and a hit is one with fresh spots. Work is done a stack of frames
at a time, because handing the GIL over for each small frame costs more than drawing it.
"""

import math
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise

import numpy as np

from beamloop.model.records import Table
from beamloop.sim.physics.artefacts import Artefact
from beamloop.sim.physics.background import Look, Pool
from beamloop.sim.physics.canvases import Canvases
from beamloop.sim.physics.diffraction import Crystals, Pattern
from beamloop.sim.physics.sensor import Image, Sensor
from beamloop.sim.physics.spots import scatter_photons
from beamloop.sim.physics.truth import RING_SHARES, Phase, Truth

POOL_BYTES = 256 << 20
MIN_POOL_FRAMES = 24
# After the background changes, its new pool fills at this rate, so that drawing it never holds a lane up.
POOL_GROWTH_PIXELS_S = 5e6
_POOLS_KEPT = 4
_LARGE_PIXELS = 1 << 19
_CANVASES_AN_ENTRY = 3  # At 100% hits. With fewer, those of a hit's background are often in use.
_Form = tuple[int, bool, tuple[int, ...]]  # Phase, whether it is the second cell, and the missing modules.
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
        self._faded_frames = faded = max(self._pool_frames // len(RING_SHARES), MIN_POOL_FRAMES // 4)
        self._faded_pool = lru_cache(len(RING_SHARES))(lambda look: Pool(sensor, truth.chance, look, faded))
        self._crystals = lru_cache(8)(self._make_crystals)
        self._unfit = lru_cache(8)(self._make_unfit)
        self._canvases = Canvases(sensor) if sensor.mask.size >= _LARGE_PIXELS else None

    def warm_up(self) -> None:
        """Compile the kernels and draw the first pool, before anything has to keep time."""
        self._pool(_look(self.truth.phases[0], beam=True, jet=True)).words(np.arange(self._pool_frames))
        for ring in range(1, len(RING_SHARES)) if self.truth.phases[0].sample.jet_width_um else ():
            self._faded_pool(_look(self.truth.phases[0], True, True, ring)).words(
                np.arange(self._faded_frames)
            )
        hit = self.truth.frames(0, 1)
        hit["crystals"] = 1
        self.sensor.deposit(words := self.render(hit)[0], *self._bragg_photons(hit))
        if self.truth.scenario.events("pedestal_drift"):
            self.sensor.shift_pedestal(words, 0.0)

    def warm_up_to_send(self) -> None:
        """`warm_up`, and make as many canvases for `render_to_send` as the scenario's hits will need."""
        self.warm_up()
        if self._canvases:
            pool = self._pool(_look(self.truth.phases[0], beam=True, jet=True))
            share = max(sample.hit_prob for sample in self.truth.scenario.samples())
            entries = np.arange(math.ceil(_CANVASES_AN_ENTRY * share * self._pool_frames)) % self._pool_frames
            for entry in entries.tolist():
                self._canvases.stock((pool.look, entry), pool.words(entries)[entry])

    def render(self, frames: Table) -> Image:
        """The raw words of these `FRAME_TRUTH` rows, as (n, rows, columns). A lone blank frame is read-only."""
        marks, backgrounds = self._marks(frames), list(self._backgrounds(frames))
        if len(frames) == 1 and not marks and not frames["crystals"][0]:
            _, pool, entries = backgrounds[0]
            words = pool.words(entries)[entries[0] : entries[0] + 1]
            words.flags.writeable = False
            return words
        words = np.empty((len(frames), *self.sensor.shape), self.sensor.dtype)
        groups, under = self._hits(frames, marks), None
        for span, pool, entries in backgrounds:
            if len(backgrounds) == len(groups) == 1 and all(frames["crystals"].tolist()):
                under = pool.words(entries), entries  # Copying them here would be another wait for the GIL.
            else:
                pool.words(entries).take(entries, axis=0, out=words[span], mode="clip")
        for (phase, second_cell, missing), hits in groups.items():
            self._crystals(phase, second_cell).expose(
                words, np.array(hits), self.sensor, self._unfit(missing), under
            )
        for place, artefacts in marks.items():
            self._spoil(words[place], frames[place : place + 1], artefacts)
        return words

    def render_to_send(self, frames: Table) -> Image | list[Image]:
        """Like `render`, but large frames come as a list, and their backgrounds are not copied. Do not write to it."""
        if not (canvases := self._canvases):
            return self.render(frames)
        images: list[Image] = []
        groups = self._hits(frames, marks := self._marks(frames))
        for span, pool, entries in self._backgrounds(frames):
            words, entry_of = pool.words(entries), dict(enumerate(entries.tolist(), span.start))
            images += map(words.__getitem__, entry_of.values())
            for (phase, second_cell, _), hits in groups.items():
                drawn = {}
                for place, *hit in (it for it in hits if it[0] in entry_of and it[0] not in marks):
                    if (canvas := canvases.take((pool.look, entry_of[place]))) is None:
                        images[place] = self.render(frames[place : place + 1])[0]
                    else:
                        drawn[place] = [canvas, *hit]
                if drawn:
                    under = words, np.array([entry_of[place] for place in drawn])
                    self._crystals(phase, second_cell).expose(
                        canvases.words,
                        np.array([*drawn.values()]),
                        self.sensor,
                        self._unfit(()),
                        under,
                        canvases.lit,
                    )
                for place, (canvas, *_) in drawn.items():
                    images[place] = canvases.lend(canvas, (pool.look, entry_of[place]))
        for place in marks:
            images[place] = self.render(frames[place : place + 1])[0]
        return images

    def photons(self, frames: Table) -> Image:
        """What really landed on each pixel of these frames; -1 where a pixel is masked or its module missing."""
        images = np.empty((len(frames), *self.sensor.shape), np.int32)
        for span, pool, entries in self._backgrounds(frames):
            images[span] = [pool.photons(entry) for entry in entries.tolist()]
        marks = self._marks(frames)
        for place, image in enumerate(images):
            frame, artefacts = frames[place : place + 1], marks.get(place, [])
            for pixels, added in (self._bragg_photons(frame), *self._other_photons(frame, artefacts)):
                np.add.at(image.ravel(), pixels, added)
            image[self.sensor.mask] = -1
            for module in _missing_modules(artefacts):
                image[self.sensor.module(module)] = -1
        return images

    def patterns(self, frames: Table) -> list[Pattern]:
        """The Bragg spots and the lattices of each of these frames."""
        patterns = [_NO_PATTERN] * len(frames)
        for (phase, second_cell, missing), hits in self._hits(frames, self._marks(frames)).items():
            crystals, unfit = self._crystals(phase, second_cell), self._unfit(missing)
            for place, seed, _, lattices, on_lattice, tag in hits:
                patterns[place] = crystals.pattern(seed, lattices, bool(on_lattice), tag, unfit)
        return patterns

    def intensities(self, hkl: Image, tag: int = 0, phase: int = 0) -> Image:
        """The true |F|^2 of (n, 3) reflections of the first cell, without the fall with resolution."""
        return self._crystals(phase, False).intensities(hkl, tag)

    def _marks(self, frames: Table) -> dict[int, list[Artefact]]:
        marks: dict[int, list[Artefact]] = {}
        for artefact in self._artefacts:
            for place in np.flatnonzero(artefact.marks(frames["tick"], frames["t"])).tolist():
                marks.setdefault(place, []).append(artefact)
        return marks

    def _hits(self, frames: Table, marks: dict[int, list[Artefact]]) -> dict[_Form, list[list[int]]]:
        """Rows as `Crystals.expose` takes them, grouped by what it needs to be the same."""
        groups: dict[_Form, list[list[int]]] = {}
        if len(places := np.flatnonzero(frames["crystals"])):
            hits, chance = frames[places], self.truth.chance
            seeds = chance.seeds("crystal", hits["crystal"]), chance.seeds("photons", hits["tick"])
            columns = hits["phase"], hits["second_cell"], places, *seeds, hits["crystals"], hits["indexable"]
            for phase, second_cell, *row in np.array([*columns, hits["tag"]]).T.tolist():
                missing = _missing_modules(marks.get(row[0], []))
                groups.setdefault((phase, bool(second_cell), missing), []).append(row)
        return groups

    def _backgrounds(self, frames: Table) -> Iterator[tuple[slice, Pool, Image]]:
        """Each stretch of frames with one look, its pool, and their entries in it."""
        draws = self.truth.chance.uniform("background", frames["tick"])
        states = list(zip(*(frames[name].tolist() for name in ("phase", "beam", "jet", "ring")), strict=True))
        starts = [place for place, state in enumerate(states) if not place or state != states[place - 1]]
        for start, end in pairwise([*starts, len(states)]):
            (phase, beam, jet, ring), span = states[start], slice(start, end)
            grown = (
                (frames["t"][span] - self._look_since_s(phase)) * POOL_GROWTH_PIXELS_S / self.sensor.mask.size
            )
            # Frames without beam or jet are few, and come without warning.
            pool, size = self._pool, self._pool_frames if beam and jet else MIN_POOL_FRAMES
            if ring and beam and jet:
                pool, size = self._faded_pool, self._faded_frames
            entries = (draws[span] * np.minimum(MIN_POOL_FRAMES / 4 + grown, size)).astype(int)
            yield span, pool(_look(self.truth.phases[phase], beam, jet, ring)), entries

    def _look_since_s(self, place: int) -> float:
        phases = self.truth.phases
        while place and _look(phases[place - 1], True, True) == _look(phases[place], True, True):
            place -= 1
        return phases[place].start_s if place else -math.inf

    def _spoil(self, words: Image, frame: Table, artefacts: list[Artefact]) -> None:
        for pixels, photons in self._other_photons(frame, artefacts):
            self.sensor.deposit(words, pixels, photons)
        for event in (artefact.event for artefact in artefacts if artefact.event.kind == "pedestal_drift"):
            rise_s = min(event.for_s, self.truth.scenario.duration_s - event.at_s)
            self.sensor.shift_pedestal(words, event.adu * (frame["t"][0] - event.at_s) / rise_s, event.module)
        for module in _missing_modules(artefacts):
            words[self.sensor.module(module)] = self.sensor.invalid_word

    def _bragg_photons(self, frame: Table) -> tuple[Image, Image]:
        seed = self.truth.chance.seeds("photons", frame["tick"])[0]
        return scatter_photons(seed, self.patterns(frame)[0].spots, *self.sensor.shape)

    def _other_photons(self, frame: Table, artefacts: list[Artefact]) -> list[tuple[Image, Image]]:
        (row,) = frame
        phase, lit = self.truth.phases[row["phase"]], bool(row["beam"] and row["jet"])
        return [artefact.photons(int(row["tick"]), phase, lit) for artefact in artefacts]

    def _make_crystals(self, phase: int, second_cell: bool) -> Crystals:
        tags = self.truth.scenario.tags.names
        return Crystals(self.sensor.detector, self.truth.phases[phase], second_cell, self._brightness, tags)

    def _make_unfit(self, missing_modules: tuple[int, ...]) -> Image:
        if missing_modules:
            unfit = self._unfit(()).copy()
            for module in missing_modules:
                unfit[self.sensor.module(module)] = True
            return unfit
        return self.sensor.unfit_for_spots(
            np.concatenate([self.sensor.hot, *(each.hot for each in self._artefacts)])
        )


def _look(phase: Phase, beam: bool, jet: bool, ring: int = 0) -> Look:
    ring_photons = phase.sample.solvent_ring_photons * (beam and jet) * float(RING_SHARES[ring])
    return Look(
        phase.sample.background_photons * beam, ring_photons, phase.true_distance_mm if ring_photons else 0.0
    )


def _missing_modules(marks: list[Artefact]) -> tuple[int, ...]:
    return tuple(artefact.event.module or 0 for artefact in marks if artefact.event.kind == "module_missing")
