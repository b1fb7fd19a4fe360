"""JUNGFRAU's gain and pedestal files. Several files are modules, stacked along the rows in the order given."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from beamloop.adapters.files.frame_file import FrameFile
from beamloop.errors import InputError, require
from beamloop.science.calibration import Calibration
from beamloop.science.jungfrau_settings import (
    FIXED_STAGE_BITS,
    FORCED_STAGE_BITS,
    HIGH_GAIN_BIT,
    LEAST_HIGH_GAIN,
    MODE_NAMES,
    cell_of,
)
from beamloop.science.reduction.photons import Array

MODULE_SHAPE = (512, 1024)
# Files hold G0, G1 and G2, and may go on with HG0, or with HG0, HG1 and HG2.
_HIGH_GAIN_MAPS = {4: [3, 1, 2], 6: [3, 4, 5]}
_MOST_GAIN = 500.0


def read_stages(paths: Sequence[Path], high_gain: bool | None) -> Array:
    """(3, rows, columns), for the three stages of that mode. Pixels that a file marks as bad are NaN."""
    parts = [_read(path) for path in paths]
    for path, part in zip(paths, parts, strict=True):
        if part.ndim != 3 or len(part) not in (3, *_HIGH_GAIN_MAPS) or part.shape[2] != parts[0].shape[2]:
            raise InputError(
                f"{path} holds an array of shape {part.shape}. It needs 3, 4 or 6 maps of one width."
            )
        if len(part) > 3 and high_gain is None:
            raise InputError(
                f"{path} holds {len(part)} maps, for both the normal and the high-gain mode, and nothing says "
                "which the detector is in. Give --gain-mode normal or --gain-mode high."
            )
    chosen = [part[_HIGH_GAIN_MAPS[len(part)]] if high_gain and len(part) > 3 else part[:3] for part in parts]
    return np.concatenate(chosen, axis=1).astype(np.float32)


def require_gains(gains: Array, source: Path) -> None:
    if (usual := float(np.nanmedian(abs(gains[0])))) > _MOST_GAIN:
        raise InputError(
            f"{source} gives {usual:.0f} for the first stage, which is a pedestal and no gain in ADU/keV. "
            "Check that --gain and --pedestal are not swapped."
        )


def require_mode(gains: Array, source: Path, high_gain: bool) -> None:
    """Three maps do not name their mode, but the first stage's gain differs more than twofold between the two."""
    usual = float(np.nanmedian(abs(gains[0])))
    if (usual > LEAST_HIGH_GAIN) != high_gain:
        raise InputError(
            f"The frames are in {MODE_NAMES[high_gain]} gain mode, but {source} gives {usual:.0f} ADU/keV for the "
            "first stage. That is about 40 in normal and 100 in high gain mode. Calibrate with the maps of this mode."
        )


def high_gain_of(daq_rec: Array | None) -> Array | None:
    """From SwissFEL's record of each module's settings: 1 or 0 for each frame, or NaN in a forced gain stage."""
    if daq_rec is None or not daq_rec.size:
        return None
    settings = daq_rec[:, 0].astype(np.int64)
    return np.where(settings & FORCED_STAGE_BITS, np.nan, settings & HIGH_GAIN_BIT)


def storage_cells_of(daq_rec: Array | None) -> Array | None:
    return None if daq_rec is None or not daq_rec.size else cell_of(daq_rec[:, 0].astype(np.int64))


def require_cells(files: Sequence[FrameFile], calibration: Calibration) -> None:
    """Raises unless the calibration has constants for the storage cells that these files record."""
    if (
        not calibration.slots
        and len(cells := sorted({cell for file in files for cell in file.storage_cells})) > 1
    ):
        raise InputError(
            f"These frames come from the storage cells {', '.join(map(str, cells))}. Each has pedestals of its own, "
            "and this calibration holds only one set. Calibrate with darks of all these cells."
        )
    for file in files if calibration.slots else ():
        if file.cells is None:
            raise InputError(
                f"The calibration is for bursts, but {file.path} does not record each raw frame's storage cell."
            )
        if cause := calibration.lack_of(file.storage_cells):
            raise InputError(f"Cannot use the frames of {file.path}. {cause}")


def modes_in(files: Sequence[FrameFile]) -> set[bool]:
    """The gain modes that these files record, with true for high gain."""
    recorded = [file.high_gain for file in files if file.high_gain is not None]
    return {mode for mode in (False, True) if any((values == mode).any() for values in recorded)}


def mode_of_darks(files: Sequence[FrameFile], asked: bool | None) -> bool | None:
    modes = modes_in(files)
    if fixed := next((file for file in files if any(it & FIXED_STAGE_BITS for it in file.settings)), None):
        raise InputError(
            f"{fixed.path} was taken in a fixed gain stage, which has other pedestals. Take darks with gainmode "
            "dynamic, forceswitchg1 and forceswitchg2."
        )
    if asked is None and len(modes) > 1:
        raise InputError(
            "These darks were taken in both gain modes. Give --gain-mode normal or --gain-mode high."
        )
    if asked is not None and modes and asked not in modes:
        raise InputError(
            f"These darks record that they were taken in {MODE_NAMES[not asked]} gain mode. "
            "Leave --gain-mode out, or take darks in the mode that you will use."
        )
    return next(iter(modes), None) if asked is None else asked


def frames_in_mode(files: Sequence[FrameFile], high_gain: bool | None) -> Iterator[tuple[int, Array]]:
    """Each with its storage cell, or with 0 if the files name no more than one."""
    has_bursts = len({cell for file in files for cell in file.storage_cells}) > 1
    for file in files:
        slots = file.slots * has_bursts
        for number, frame in enumerate(file.frames()):
            if high_gain is None or file.high_gain is None or file.high_gain[number] != (not high_gain):
                yield int(slots[number]), frame


def _read(path: Path) -> Array:
    try:
        if path.suffix == ".npy":
            return np.asarray(np.load(path))
        if path.suffix in (".h5", ".hdf5"):
            return _read_hdf5(path)
        maps, rest = divmod(path.stat().st_size, 8 * MODULE_SHAPE[0] * MODULE_SHAPE[1])
        if rest or not 3 <= maps <= 6:
            raise ValueError("it is not one module's three to six maps of 512 x 1024 float64")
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
