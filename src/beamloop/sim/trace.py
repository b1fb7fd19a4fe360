"""A recorded run of a real jet: for each frame in order, whether it was a hit."""

from functools import lru_cache
from pathlib import Path
from zipfile import BadZipFile

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError


@lru_cache(maxsize=16)
def read_trace(path: str) -> npt.NDArray[np.bool_]:
    try:
        with Path(path).open("rb") as stream, np.lib.npyio.NpzFile(stream) as file:
            hit = file["hit"]
    except (OSError, BadZipFile, KeyError, ValueError) as error:
        raise InputError(
            f"Cannot read the trace {path}: {error}. Give a NumPy .npz file with an array `hit`"
        ) from None
    if hit.ndim != 1 or not len(hit) or not np.isin(hit, (0, 1)).all():
        raise InputError(f"`hit` in the trace {path} must be a list with a 0 or 1 for each frame")
    return np.asarray(hit, bool)
