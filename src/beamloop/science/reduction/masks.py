"""Pixels that say nothing: masks from files, and the values that a geometry excludes.

Here a mask is always true for the bad pixels.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError, require
from beamloop.science.geometry import Geometry
from beamloop.science.geometry.panel import MapSource, MaskSource, Panel

Mask = npt.NDArray[np.bool_]

CHECK_THE_BITS = "Check the geometry's `mask_good` and `mask_bad`."
_MOST_HIDDEN = 0.8
_LOWEST_COUNTER_FLAG = -2  # A PILATUS writes -1 in its gaps, and -2 in its bad pixels.


def read_mask(path: str | Path, shape: tuple[int, int]) -> Mask:
    """Read an .npy that is true, or not zero, for bad pixels."""
    try:
        with Path(path).open("rb") as file:
            mask = np.lib.format.read_array(file).astype(bool)
    except (OSError, ValueError) as error:
        raise InputError(f"Cannot read the mask {path}: {error}. Save it with numpy.save.") from None
    if mask.shape != shape:
        raise InputError(f"The mask {path} has shape {mask.shape}, but the geometry describes {shape}.")
    require_enough(mask, f"The mask {path}", "It must be true for bad ones.")
    return mask


def panel_pixels(geometry: Geometry) -> Mask:
    """True for the pixels of every panel that the geometry does not ignore."""
    wanted = np.zeros(geometry.shape, bool)
    for panel in geometry.panels:
        wanted[panel.area] = not panel.ignored
    return wanted


def require_enough(bad: Mask, source: str, remedy: str) -> None:
    """Whatever hides nearly everything is a mistake, under which no frame would be a hit."""
    if (share := bad.mean() if bad.size else 1.0) > _MOST_HIDDEN:
        raise InputError(f"{source} hides {share:.0%} of the pixels. {remedy}")


def require_frame_shape(array: Any, shape: tuple[int, int], source: str) -> None:
    """Modules may lie along an axis of their own. An array that was saved transposed has other columns."""
    if array.size != shape[0] * shape[1] or (array.ndim > 1 and array.shape[-1] != shape[1]):
        raise InputError(f"{source} has shape {array.shape}, but the frames have {shape}.")


def failing(bits: npt.NDArray[np.integer], source: MaskSource) -> Mask:
    words = bits.astype(np.uint64)
    good, bad = np.uint64(source.good_bits), np.uint64(source.bad_bits)
    return np.asarray((words & good != good) | (words & bad != 0))


def geometry_mask(geometry: Geometry) -> Mask:
    """The geometry's bad regions, and the masks in the files that it names."""
    bad, read = geometry.bad_pixels(), dict[MaskSource, Mask]()
    masked = np.zeros_like(bad)
    for panel in geometry.panels:
        for source in panel.masks:
            if source.file is not None:
                if source not in read:
                    read[source] = failing(_read_map(source, geometry.shape, "mask"), source)
                masked[panel.area] |= read[source][panel.area]
    if read:
        require_enough(masked[panel_pixels(geometry)], f"The mask in {next(iter(read)).file}", CHECK_THE_BITS)
    return bad | masked


def allows_negatives(limits: Iterable[float]) -> bool:
    """Whether these lower limits or flag values show that small negative integers are counts, and not flags."""
    return any(-np.inf < limit < _LOWEST_COUNTER_FLAG for limit in limits)


def counts_are_signed(geometry: Geometry) -> bool:
    """Whether the geometry's value flags show that."""
    return allows_negatives(it for panel in geometry.panels for it in (panel.lowest_value, *panel.bad_values))


class ValueLimits:
    """The geometry's value flags and saturation maps.

    `lowest`, `highest` and `bad_values` hold for all panels, and cost nothing in the kernels. What differs between
    panels or pixels takes a pass of its own, in `flagged`.
    """

    def __init__(self, geometry: Geometry, saturation: npt.NDArray[np.float32] | None = None) -> None:
        panels = [panel for panel in geometry.panels if not panel.ignored] or geometry.panels
        self._panels, self._shape = panels, geometry.shape
        self.lowest = min(panel.lowest_value for panel in panels)
        self.highest = max(panel.highest_value for panel in panels)
        self.bad_values = set.intersection(*(set(panel.bad_values) for panel in panels))
        shared = self.lowest, self.highest, self.bad_values
        self._stricter = [p for p in panels if (p.lowest_value, p.highest_value, set(p.bad_values)) != shared]
        self.saturation = saturation
        for source in {p.saturation for p in panels if p.saturation and p.saturation.file}:
            if self.saturation is None:
                self.saturation = np.full(geometry.shape, np.inf, np.float32)
            values = _read_map(source, geometry.shape, "saturation_map")
            for panel in panels:
                if panel.saturation == source:
                    self.saturation[panel.area] = values[panel.area]

    @property
    def uneven(self) -> bool:
        return self.saturation is not None or bool(self._stricter)

    def flagged(self, frames: npt.NDArray[Any]) -> npt.NDArray[Any]:
        """(n, rows, columns), with a value that is never a count where a pixel is beyond limits of its own."""
        if not self.uneven:
            return frames
        bad = self._beyond(frames, self._stricter)
        return np.where(bad, np.nan if frames.dtype.kind == "f" else np.iinfo(frames.dtype).max, frames)

    def failing(self, frame: npt.NDArray[Any]) -> Mask | None:
        """The pixels of one frame that are beyond any of the limits. None if it is not of the geometry's shape."""
        return self._beyond(frame[np.newaxis], self._panels)[0] if frame.shape == self._shape else None

    def _beyond(self, frames: npt.NDArray[Any], panels: Iterable[Panel]) -> Mask:
        bad = np.zeros(frames.shape, bool) if self.saturation is None else frames > self.saturation
        for panel in panels:
            values = frames[:, *panel.area]
            bad[:, *panel.area] |= (values < panel.lowest_value) | (values > panel.highest_value)
            for value in panel.bad_values:
                bad[:, *panel.area] |= values == value
        return bad


def _read_map(source: MapSource, shape: tuple[int, int], kind: str) -> npt.NDArray[Any]:
    h5py = require("h5py", "files")
    require("hdf5plugin", "files")
    try:
        with h5py.File(source.file, "r", swmr=True) as file:
            values = np.asarray(file[source.dataset][()] + 0)  # Text cannot be added to.
    except (OSError, KeyError, ValueError, TypeError):
        raise InputError(
            f"The geometry names the {kind} {source.dataset} in {source.file}, but no array of {shape[0]} x "
            f"{shape[1]} can be read there. Put that file in place, or remove the geometry's {kind} lines."
        ) from None
    require_frame_shape(values, shape, f"The {kind} {source.dataset} in {source.file}")
    return values.reshape(shape)
