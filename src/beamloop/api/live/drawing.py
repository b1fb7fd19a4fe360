"""Turns stored pixels into the live view's pictures. It runs in a child process, which keeps the running mean."""

import io
from collections import deque
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
from PIL import Image

from beamloop.api.live.drawn import Drawn
from beamloop.api.picture import Assembler
from beamloop.ledger.queries.messages import Scene
from beamloop.model.live import Picture, ThresholdPreview
from beamloop.science.geometry import stored_geometry
from beamloop.science.pixels import MASKED, decompress
from beamloop.science.reduction.other_thresholds import OtherThresholds

SIDE_PIXELS = 512
RADIAL_BINS, RADIAL_PIXELS = 160, 1 << 18  # The profile rests on a grid of about so many pixels.
FRAMES_IN_MEAN = 16
FRAMES_TRIED = 50  # Of hits and of blanks.
FALSE_PEAKS = (0.001, 0.05, 1.0)
GREYS = 15  # With the colour of gaps they fit four bits, which halves a picture of noise.

_PALETTE = [*np.linspace(255, 0, GREYS).astype(int).repeat(3).tolist(), 124, 184, 255]

Floats = npt.NDArray[np.float64]


class _Sums(NamedTuple):
    """Photons, and below them the number of pixels that gave any count."""

    blocks: npt.NDArray[np.float32]
    rings: Floats


class _Detector:
    """What follows from one geometry."""

    def __init__(self, text: str) -> None:
        self.geometry = geometry = stored_geometry(text)
        self.assembler, self.thresholds = Assembler(geometry, SIDE_PIXELS), OtherThresholds(geometry)
        step = max(round((geometry.panel_map.size / RADIAL_PIXELS) ** 0.5), 1)
        self._rows, self._columns = (step * it for it in np.nonzero(geometry.panel_map[::step, ::step] >= 0))
        radius_mm = np.linalg.norm(geometry.xy_mm(self._columns, self._rows), axis=1)
        self._bins = np.minimum(radius_mm / radius_mm.max() * RADIAL_BINS, RADIAL_BINS - 1).astype(np.intp)
        self.radius_mm = self._ring_means(radius_mm)

    def q(self, distance_mm: float | None) -> Floats:
        """Each ring's 1/d, in 1/angstrom."""
        return self._ring_means(
            np.linalg.norm(self.geometry.q(self._columns, self._rows, distance_mm), axis=1)
        )

    def rings(self, photons: npt.NDArray[np.int32]) -> Floats:
        seen = (grid := photons[self._rows, self._columns]) != MASKED
        return np.array([np.bincount(self._bins, it, RADIAL_BINS) for it in (grid * seen, seen)])

    def sums(self, photons: npt.NDArray[np.int32]) -> _Sums:
        seen = photons != MASKED
        blocks = [self.assembler.blocks(np.add, it.astype(np.float32)) for it in (photons * seen, seen)]
        return _Sums(np.array(blocks), self.rings(photons))

    def _ring_means(self, values: Floats) -> Floats:
        pixels = np.maximum(np.bincount(self._bins, minlength=RADIAL_BINS), 1)
        return np.asarray(np.bincount(self._bins, values, RADIAL_BINS) / pixels)


_detector = lru_cache(maxsize=1)(_Detector)


class _EpochPictures:
    """All that it holds is of one epoch, since another epoch gets a new one."""

    def __init__(self, geometry: str, run: int, epoch: int) -> None:
        self._detector, self._run, self._epoch = _detector(geometry), run, epoch
        self._sums: dict[int, _Sums] = {}  # By frame.
        self._tried = [deque[dict[tuple[float, bool], int]](maxlen=FRAMES_TRIED) for _ in ("blanks", "hits")]
        self._q: Floats | None = None

    def draw(self, scene: Scene, blobs: dict[int, bytes]) -> Drawn:
        detector, newest, mean = self._detector, None, None
        if scene.steady and self._q is None:
            self._q = detector.q(scene.distance_mm)
        for stored in scene.frames():
            if stored.frame not in blobs:
                continue
            photons = decompress(blobs[stored.frame], detector.geometry.shape)
            if stored.frame == scene.newest.frame:
                brightest = detector.assembler.image(photons)
                newest = self._picture([stored.frame], brightest, detector.rings(photons), least_black=4)
            if is_sampled := any(it.frame == stored.frame for it in scene.sampled):
                self._sums[stored.frame] = detector.sums(photons)
            choices = sorted({*FALSE_PEAKS, scene.false_peaks})
            # Outside the sample, a blank has pixels only as a near miss, and does not stand for the others.
            is_typical = is_sampled or stored.is_hit
            if scene.steady and is_typical and (counts := detector.thresholds.count(photons, choices)):
                self._tried[stored.is_hit].append(counts)
        if frames := sorted(self._sums)[-FRAMES_IN_MEAN:]:
            self._sums = {frame: self._sums[frame] for frame in frames}
            (total, pixels), rings = (np.sum(it, axis=0) for it in zip(*self._sums.values(), strict=True))
            image = detector.assembler.placed(np.where(pixels, total / np.maximum(pixels, 1), MASKED))
            mean = self._picture(frames, image, rings, least_black=0.02)
        return Drawn(newest, mean, self._previews(scene))

    def _previews(self, scene: Scene) -> list[ThresholdPreview]:
        (blanks, hits), in_force = self._tried, (scene.false_peaks, scene.lone_pixels)
        return [
            ThresholdPreview(*key, key == in_force, [it[key] for it in hits], [it[key] for it in blanks])
            for key in sorted([*hits, *blanks, {}][0], key=lambda key: key[::-1])
        ]

    def _picture(
        self, frames: list[int], image: npt.NDArray[np.number], rings: Floats, least_black: float
    ) -> Picture:
        seen, (total, pixels) = image != MASKED, rings
        black = max(1.5 * float(np.percentile(image[seen], 99)) if seen.any() else 0.0, least_black)
        greys = np.rint(np.clip(image / black, 0, 1) * (GREYS - 1))
        indexed = Image.fromarray(np.where(seen, greys, GREYS).astype(np.uint8))
        indexed.putpalette(_PALETTE)
        indexed.save(png := io.BytesIO(), "PNG", bits=4, compress_level=1)
        used = pixels > 0
        return Picture(
            self._epoch,
            self._run,
            frames,
            0.0,
            png.getvalue(),
            black,
            self._detector.assembler.extent_mm,
            (total[used] / pixels[used]).round(5).tolist(),
            self._detector.radius_mm[used].round(2).tolist(),
            None if self._q is None else self._q[used].round(4).tolist(),
        )


_pictures = lru_cache(maxsize=1)(_EpochPictures)


def draw(scene: Scene, blobs: dict[int, bytes]) -> Drawn:
    """The pictures, without their ages. `blobs` has the pixels of the scene's new frames, by number."""
    return _pictures(scene.geometry, scene.run, scene.epoch).draw(scene, blobs)
