"""Turns what a reducer was made from into files, for its epochs and for lanes, and those into a reducer again."""

import io

import numpy as np

from beamloop.config.detector import Thresholds
from beamloop.model.setups import Setup
from beamloop.science.calibration import read_calibration
from beamloop.science.geometry import parse_geometry
from beamloop.science.reducer import Reducer
from beamloop.science.reduction.photons import Array


def files_of(reducer: Reducer) -> dict[str, bytes]:
    """The reducer's mask, saturation map and calibration, as the contents of files by name.

    They come from memory, so a file that was edited after the reducer had read it makes no difference.

    The mask holds every pixel that is left out, whether the mask file or the geometry names it.
    """
    files = {}
    if reducer.bad_pixels.any():
        files["mask.npy"] = _npy(reducer.bad_pixels)
    if reducer.saturation is not None:
        files["saturation.npy"] = _npy(reducer.saturation)
    if reducer.calibration is not None:
        reducer.calibration.write(file := io.BytesIO())
        files["calibration.npz"] = file.getvalue()
    return files


def reducer_from(
    setup: Setup, geometry: str, contents: dict[str, bytes], rate_hz: float | None = None
) -> Reducer:
    """Ready to run. `contents` has each of the setup's files by its name."""
    files = {purpose: contents[name] for purpose, name in setup.files.items()}
    arrays = {name: np.load(io.BytesIO(content)) for name, content in files.items() if name.endswith(".npy")}
    calibration = files.get("calibration.npz")
    reducer = Reducer(
        parse_geometry(geometry),
        read_calibration("calibration.npz", calibration) if calibration else None,
        arrays.get("mask.npy"),
        Thresholds(setup.min_peaks, setup.false_peaks, setup.lone_pixels),
        saturation=arrays.get("saturation.npy"),
        rate_hz=rate_hz,
    )
    reducer.warm_up()
    return reducer


def _npy(array: Array) -> bytes:
    np.save(file := io.BytesIO(), array)
    return file.getvalue()
