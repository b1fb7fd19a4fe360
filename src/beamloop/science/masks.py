"""Masks from files. Here a mask is always true for the bad pixels."""

from pathlib import Path

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError, require
from beamloop.science.geometry import Geometry
from beamloop.science.geometry.panel import MaskSource

Mask = npt.NDArray[np.bool_]


def read_mask(path: str | Path, shape: tuple[int, int]) -> Mask:
    """Read an .npy that is true, or not zero, for bad pixels."""
    try:
        with Path(path).open("rb") as file:
            mask = np.lib.format.read_array(file).astype(bool)
    except (OSError, ValueError) as error:
        raise InputError(f"Cannot read the mask {path}: {error}. Save it with numpy.save.") from None
    if mask.shape != shape:
        raise InputError(f"The mask {path} has shape {mask.shape}, but the geometry describes {shape}.")
    if mask.mean() > 0.8:
        raise InputError(
            f"The mask {path} hides {mask.mean():.0%} of the pixels. It must be true for bad ones."
        )
    return mask


def failing(bits: npt.NDArray[np.integer], source: MaskSource) -> Mask:
    words = bits.astype(np.uint64)
    good, bad = np.uint64(source.good_bits), np.uint64(source.bad_bits)
    return np.asarray((words & good != good) | (words & bad != 0))


def geometry_mask(geometry: Geometry) -> Mask:
    """The geometry's bad regions, and the masks in the files that it names."""
    bad, read = geometry.bad_pixels(), dict[MaskSource, Mask]()
    for panel in geometry.panels:
        for source in panel.masks:
            if source.file is not None:
                if source not in read:
                    read[source] = _read_source(source, geometry.shape)
                bad[panel.area] |= read[source][panel.area]
    return bad


def _read_source(source: MaskSource, shape: tuple[int, int]) -> Mask:
    h5py = require("h5py", "files")
    require("hdf5plugin", "files")
    try:
        with h5py.File(source.file, "r") as file:
            return failing(file[source.dataset][()].reshape(shape), source)
    except (OSError, KeyError, ValueError, TypeError):
        raise InputError(
            f"The geometry names the mask {source.dataset} in {source.file}, but no array of {shape[0]} x "
            f"{shape[1]} can be read there. Put that file in place, or remove the geometry's mask lines."
        ) from None
