"""A block of frames is reduced where it lies in the sender's memory. These functions run on a lane's threads."""

import math
import threading
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Protocol

import numpy as np
import numpy.typing as npt

from beamloop.edge.packing import Pixels
from beamloop.edge.protocol import CompressedFrame
from beamloop.errors import InputError
from beamloop.model.records import Records, Table
from beamloop.model.ring_height import RingHeight
from beamloop.net.computing import compute
from beamloop.net.wire import as_bytes, checksum_of
from beamloop.science.energies import KnobEnergies
from beamloop.science.jungfrau_settings import misfit

HUNG_AFTER_S = 10.0  # A block takes the reducer under half a second.

_LARGE_FRAME_BYTES = 1 << 20  # Smaller frames are stacked, which costs less than finding each.
_SHARED_HASH_BYTES, _HASHING_THREADS = 16 << 20, 4

_thread = threading.local()


class Reduces(Protocol):
    def reduce(self, run: int, frames: Any, info: Table) -> Records:
        """`frames` is an (n, rows, columns) array, what stands for one, or a list of large frames."""


def following(reducer: Any, energies: KnobEnergies) -> Reduces:
    """The reducer, made to follow the knob `photon_ev` if that has any energies."""
    followed: Reduces = reducer.following(energies) if energies else reducer
    return followed


def keeping(reducer: Any, *, in_doubt: bool, has_room: bool) -> Reduces:
    """The reducer, told which near misses to keep. A stand-in finds none."""
    if (in_doubt or not has_room) and hasattr(reducer, "keeping"):
        reducer = reducer.keeping(in_doubt=in_doubt, has_room=has_room)
    told: Reduces = reducer
    return told


def succeeding(reducer: Any, earlier: Any) -> Reduces:
    """The new reducer, made to share what an earlier one knows of the jet. A stand-in knows nothing."""
    if hasattr(reducer, "succeed"):
        reducer.succeed(earlier)
    successor: Reduces = reducer
    return successor


def inheriting(reducer: Any, height: RingHeight | None) -> Reduces:
    """The reducer, told the height of the solvent ring that another process measured."""
    if height and hasattr(reducer, "solvent_ring"):
        reducer.solvent_ring.inherit(height)
    heir: Reduces = reducer
    return heir


def ring_height_of(reducer: Any) -> RingHeight | None:
    return reducer.solvent_ring.height() if hasattr(reducer, "solvent_ring") else None


def misfit_of(reducer: Any, jungfrau_settings: Iterable[int]) -> str:
    """Why the reducer would count wrong photons in frames with these settings. Empty if it fits, or there are none."""
    return next(filter(None, (misfit(it, reducer.calibration) for it in jungfrau_settings)), "")


def require_fit(reducer: Any, jungfrau_settings: Iterable[int]) -> None:
    """Raises `InputError` for a misfit. Call it on the reducer that does the work: it can change while frames wait."""
    if cause := misfit_of(reducer, jungfrau_settings):
        raise InputError(cause)


def reduce_block(reducer: Reduces, run: int, info: Table, pixels: Pixels) -> list[Records]:
    """The records of these frames in order, in one piece or several. They do not point into `pixels`."""
    pieces, first = [], 0
    for frames in _stacks(pixels):
        pieces.append(reducer.reduce(run, frames, info[first : first + len(frames)]))
        first += len(frames)
    return pieces


def fingerprint(pixels: Pixels) -> bytes:
    """A checksum of each frame, which shows that its buffer has been used again."""
    frames = (it.data if isinstance(it, CompressedFrame) else np.ascontiguousarray(it) for it in pixels)
    return b"".join(checksum_of([as_bytes(frame)]).to_bytes(8) for frame in frames)


def quick_fingerprint(pixels: Pixels, size_bytes: int) -> bytes:
    """The same, for an event loop that must wait for it. Several threads share a large block."""
    if size_bytes < _SHARED_HASH_BYTES:
        return fingerprint(pixels)
    frames: list[Any] = [*pixels]
    step = math.ceil(len(pixels) / _HASHING_THREADS)
    others = [compute(fingerprint, frames[first : first + step]) for first in range(step, len(pixels), step)]
    return fingerprint(frames[:step]) + b"".join(it.result() for it in others)


def _stacks(pixels: Pixels) -> Iterator[Any]:
    """What the reducer takes in each call. A large frame is reduced as soon as it is decoded, while in cache."""
    if isinstance(pixels, np.ndarray):
        yield _native(pixels)
        return
    frames: Sequence[Any] = pixels
    (rows, columns), compressed = frames[0].shape, isinstance(frames[0], CompressedFrame)
    images = map(_expanded if compressed else _native, frames)
    if rows * columns * np.dtype(frames[0].dtype).itemsize < _LARGE_FRAME_BYTES:
        yield np.stack(list(images))
    elif compressed:
        yield from map(_opened, frames)
    else:
        yield list(images)


def _native(frames: npt.NDArray[Any]) -> npt.NDArray[Any]:
    return frames if frames.dtype.isnative else frames.astype(frames.dtype.newbyteorder("="))


def _opened(frame: CompressedFrame) -> Any:
    """A compressed frame, as bit planes or as pixels.

    It lies in the thread's own buffers, since the page faults of new ones cost more than expanding a frame.
    """
    from beamloop.science.formats.bslz4 import read_planes
    from beamloop.science.formats.planes import Planes

    if getattr(_thread, "layout", None) != (layout := (tuple(frame.shape), frame.dtype)):
        shape: Any = layout[0]
        dtype = np.dtype(frame.dtype).name
        _thread.planes, _thread.buffer, _thread.layout = Planes(shape, dtype), np.empty(shape, dtype), layout
    if read_planes(frame.encoding, as_bytes(frame.data), frame.saturation, _thread.planes):
        return _thread.planes
    return _expanded(frame, _thread.buffer)[np.newaxis]


def _expanded(frame: CompressedFrame, out: npt.NDArray[Any] | None = None) -> npt.NDArray[Any]:
    # Importing numba takes a while, and a lane that sends raw frames has no use for it.
    from beamloop.science.formats.bslz4 import expand

    dtype = np.dtype(frame.dtype).name
    return expand(frame.encoding, as_bytes(frame.data), frame.shape, dtype, frame.saturation, out)
