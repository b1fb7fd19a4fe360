"""Turns what a reducer was made from into files, to be stored with its epochs."""

import io

import numpy as np

from beamloop.science.photons import Array
from beamloop.science.reducer import Reducer


def files_of(reducer: Reducer) -> dict[str, bytes]:
    """They come from memory, so a file that was edited after the reducer had read it makes no difference.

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


def _npy(array: Array) -> bytes:
    np.save(file := io.BytesIO(), array)
    return file.getvalue()
