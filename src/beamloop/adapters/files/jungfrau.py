"""JUNGFRAU's gain and pedestal files. Several files are modules, stacked along the rows in the order given."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from beamloop.errors import InputError, require
from beamloop.science.photons import Array

MODULE_SHAPE = (512, 1024)


def read_stages(paths: Sequence[Path]) -> Array:
    """(3, rows, columns), for G0, G1 and G2. Pixels that a file marks as bad are NaN."""
    parts = [_read(path) for path in paths]
    for path, part in zip(paths, parts, strict=True):
        if part.ndim != 3 or len(part) < 3 or part.shape[2] != parts[0].shape[2]:
            raise InputError(f"{path} holds an array of shape {part.shape}. It needs (3, rows, columns).")
    # Further maps are for the high-gain mode.
    return np.concatenate([part[:3] for part in parts], axis=1).astype(np.float32)


def _read(path: Path) -> Array:
    try:
        if path.suffix == ".npy":
            return np.asarray(np.load(path))
        if path.suffix in (".h5", ".hdf5"):
            return _read_hdf5(path)
        maps, rest = divmod(path.stat().st_size, 8 * MODULE_SHAPE[0] * MODULE_SHAPE[1])
        if rest or not 3 <= maps <= 6:
            raise ValueError("it is not one module's three maps of 512 x 1024 float64")
        return np.fromfile(path, "<f8").reshape(maps, *MODULE_SHAPE)
    except (OSError, ValueError, KeyError, EOFError) as error:
        raise InputError(
            f"Cannot use {path}: {error}. Give a module's .bin gain file, an .npy, "
            "or an HDF5 file with `gains`, or with `gain0` to `gain2`."
        ) from None


def _read_hdf5(path: Path) -> Array:
    with require("h5py", "files").File(path, "r") as file:
        stages = [file[f"gain{stage}"][()] for stage in range(3)] if "gain0" in file else file["gains"][()]
        maps = np.array(stages, np.float32)
        if "pixel_mask" in file:
            maps[:, file["pixel_mask"][()] != 0] = np.nan
        return maps
