"""What every reader of frame files returns."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import numpy as np

from beamloop.adapters.files.headers import Header
from beamloop.adapters.files.series import Stack
from beamloop.science.geometry import Geometry
from beamloop.science.reduction.photons import Array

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
    sign_of_other_units: str = ""  # What shows that.
    sign_of_stages: str = ""  # The field, if any, which shows that the frames are raw words with gain bits.
    # The values are not those stored, so the geometry's value flags and saturation maps have been applied already.
    is_rescaled: bool = False
    stores_integers: bool = True  # Its frames may be given as floats all the same.
    counts_photons: bool = False  # Its header says so.
    cells: Array | None = None  # Each frame's storage cell, if the frames are raw and the file records it.
    settings: frozenset[int] = frozenset()  # slsReceiver's files only: those that its modules record.
    is_hdf5: bool = False
    stacks: tuple[Stack, ...] = ()  # The HDF5 datasets of its frames.
    monitor: Array | float = np.nan  # The beam monitor: one for each frame, or one for all.
    values: Mapping[str, Array] = field(default_factory=dict)  # By name, a number for each frame.

    def __len__(self) -> int:
        return len(self.events)

    @property
    def storage_cells(self) -> frozenset[int]:
        return frozenset(() if self.cells is None else self.cells.tolist())

    @property
    def slots(self) -> Array:
        """One for each frame."""
        return np.zeros(len(self), np.uint16) if self.cells is None else self.cells

    @property
    def distance_mm(self) -> Array:
        """One for each frame. NaN where the file gives no possible value."""
        return np.broadcast_to(self.distance.values, len(self))

    @property
    def photon_ev(self) -> Array:
        return np.broadcast_to(self.photon_energy.values, len(self))


def as_real(frame: Array) -> Array:
    """The frame as float32, whose negative values are counts. The two values at each end of a signed type's range, and
    at the top of an unsigned one's, are flags and become NaN.
    """
    if frame.dtype.kind == "f":
        return frame
    limits = np.iinfo(frame.dtype)
    is_flag = (frame >= limits.max - 1) | ((frame <= limits.min + 1) & (limits.min < 0))
    return flagged(frame.astype(np.float32), is_flag)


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
