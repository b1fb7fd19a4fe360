"""What every reader of frame files returns."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np

from beamloop.adapters.files.headers import Header
from beamloop.science.geometry import Geometry
from beamloop.science.photons import Array

# Which of a file's own corrections apply. A scale from elsewhere needs only its offset, and a calibration neither.
Corrections = Literal["all", "offset", "none"]


@dataclass(frozen=True)
class FrameFile:
    """The frames that a file really holds, and what its headers say about them."""

    path: Path
    events: Array  # Each frame's place in the file. Frames that were planned but never written have none.
    distance: Header
    photon_energy: Header
    # Reads the frames, each two-dimensional, with the pixels that the file masks already flagged.
    frames: Callable[[], Iterator[Array]]
    own_geometry: Callable[[], Geometry]  # From the file's headers, or an `InputError`.
    notes: tuple[str, ...] = ()  # For the user: what was left out, and why.
    high_gain: Array | None = None  # JUNGFRAU only: 1 or 0 for each frame, or NaN in a forced gain stage.
    adu_per_photon: float = 1.0  # NaN if the file shows that its values are not photons, but not their scale.
    counts_photons: bool = False  # Its header says so.
    storage_cells: frozenset[int] = frozenset()  # JUNGFRAU only: those that its frames come from.

    def __len__(self) -> int:
        return len(self.events)

    @property
    def distance_mm(self) -> Array:
        """One for each frame. NaN where the file gives no possible value."""
        return np.broadcast_to(self.distance.values, len(self))

    @property
    def photon_ev(self) -> Array:
        return np.broadcast_to(self.photon_energy.values, len(self))


def flagged(frame: Array, bad: Array | None = None) -> Array:
    """The frame in a type of at most 32 bits, with a value that is never a count in its bad pixels."""
    if frame.dtype.kind == "f":
        frame = frame.astype(np.float32, copy=False)
    elif frame.itemsize > 4:
        narrow = frame.astype(np.int32)
        frame = np.where(narrow == frame, narrow, np.iinfo(np.int32).max)
    else:
        frame = frame.astype(frame.dtype.newbyteorder("="), copy=False)
    if bad is not None:
        frame[bad] = np.nan if frame.dtype.kind == "f" else np.iinfo(frame.dtype).max
    return frame
