"""What every reader of frame files returns."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from beamloop.science.geometry import Geometry
from beamloop.science.photons import Array


@dataclass(frozen=True)
class FrameFile:
    path: Path
    distance_mm: Array  # One for each frame. NaN where the file does not say.
    photon_ev: Array
    # Reads the frames, each two-dimensional, with the pixels that the file masks already flagged.
    frames: Callable[[], Iterator[Array]]
    own_geometry: Callable[[], Geometry]  # From the file's headers, or an `InputError`.

    def __len__(self) -> int:
        return len(self.photon_ev)


def flagged(frame: Array, bad: Array | None) -> Array:
    """The frame in a type that lanes carry, with a value that is never a count in its bad pixels."""
    frame = frame.astype(np.float32 if frame.dtype.kind == "f" else frame.dtype.newbyteorder("="), copy=False)
    if bad is not None:
        frame[bad] = np.nan if frame.dtype.kind == "f" else np.iinfo(frame.dtype).max
    return frame
