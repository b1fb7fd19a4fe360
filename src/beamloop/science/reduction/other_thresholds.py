"""Counts the peaks that other thresholds would find in stored pixels."""

from collections import deque
from dataclasses import replace

import numpy as np
import numpy.typing as npt

from beamloop.model.records import ROW
from beamloop.science.geometry import Geometry
from beamloop.science.reduction.peaks.finder import PeakFinder
from beamloop.science.reduction.peaks.measure import Shape
from beamloop.science.reduction.peaks.seams import wide_pixels
from beamloop.science.reduction.photons import Converter, as_raw

_FRAMES_REMEMBERED = 4


class OtherThresholds:
    """A peak at the place of one in the last few frames is taken for a hot pixel, and is not counted."""

    def __init__(self, geometry: Geometry) -> None:
        # The geometry's limits and scale are for raw values, and have been applied.
        panels = tuple(
            replace(
                it,
                bad_values=(),
                lowest_value=-np.inf,
                highest_value=np.inf,
                adu_per_photon=1,
                adu_per_ev=None,
            )
            for it in geometry.panels
        )
        geometry = replace(geometry, panels=panels).without_maps()
        converter = Converter(geometry, None, geometry.bad_pixels() | wide_pixels(geometry))
        self._finder = PeakFinder(geometry, converter, geometry.panel_map, 1.0)
        self._places = deque[npt.NDArray[np.int64]](maxlen=_FRAMES_REMEMBERED)

    def count(self, photons: npt.NDArray[np.int32], choices: list[float]) -> dict[tuple[float, bool], int]:
        """Peaks by `false_peaks`, from `choices`, and `lone_pixels`. The first frame only shows the hot pixels."""
        frames, counts, places = photons[np.newaxis].astype(np.float32), {}, []
        columns = photons.shape[1]
        around = np.add.outer([-columns, 0, columns], [-1, 0, 1]).ravel()
        hot = np.add.outer(np.concatenate([np.empty(0, np.int64), *self._places]), around)
        for false_peaks in choices:
            finder = self._finder.allowing(false_peaks)
            found, *_ = finder.find(as_raw(frames), frames.dtype, np.zeros(1, ROW))
            row, column = (np.rint(found[axis]).astype(np.int64) for axis in ("ss", "fs"))
            places.append(row * columns + column)
            shapes = found["shape"][~np.isin(places[-1], hot)]
            counts[false_peaks, False] = int((shapes != Shape.LONE.value).sum())
            counts[false_peaks, True] = len(shapes)
        self._places.append(np.unique(np.concatenate(places)))
        return counts if len(self._places) > 1 else {}
