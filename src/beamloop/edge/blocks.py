"""A block of frames is reduced where it lies in the sender's memory. These functions run on a lane's threads."""

import threading
from collections.abc import Iterator, Sequence
from functools import cache
from typing import Any, Protocol

import numpy as np
import numpy.typing as npt

from beamloop.edge.packing import Pixels
from beamloop.edge.protocol import CompressedFrame
from beamloop.model.records import Records, Table
from beamloop.net.wire import as_bytes

HUNG_AFTER_S = 10.0  # A block takes the reducer under half a second.

_LARGE_FRAME_BYTES = 1 << 20  # Smaller frames are stacked, which costs less than finding each.
_SAMPLES = 31

_thread = threading.local()


class Reduces(Protocol):
    def reduce(self, run: int, frames: Any, info: Table) -> Records:
        """`frames` is an (n, rows, columns) array, or a list of large frames."""


def reduce_block(reducer: Reduces, run: int, info: Table, pixels: Pixels) -> list[Records]:
    """The records of these frames in order, in one piece or several. They do not point into `pixels`."""
    pieces, first = [], 0
    for frames in _stacks(pixels):
        pieces.append(reducer.reduce(run, frames, info[first : first + len(frames)]))
        first += len(frames)
    return pieces


def fingerprint(pixels: Pixels) -> bytes:
    """The first values of each frame and a few from all over it. They show that its buffer has been written to."""
    if isinstance(pixels, np.ndarray):
        rows, columns = pixels.shape[1:]
        spread = pixels[:, :: rows // 4 + 1, :: columns // 4 + 1]
        return pixels[:, 0, :_SAMPLES].tobytes() + spread.tobytes()
    parts: list[bytes] = []
    for frame in pixels:
        if isinstance(frame, CompressedFrame):
            values = as_bytes(frame.data)
            parts += values[:_SAMPLES].tobytes(), values[:: len(values) // _SAMPLES + 1].tobytes()
        else:
            parts.append(frame.flat[_sampled(*frame.shape)].tobytes())
    return b"".join(parts)


@cache
def _sampled(rows: int, columns: int) -> npt.NDArray[np.intp]:
    diagonal = np.arange(0, side := min(rows, columns), side // _SAMPLES + 1) * (columns + 1)
    return np.concatenate([np.arange(min(columns, _SAMPLES)), diagonal])


def _stacks(pixels: Pixels) -> Iterator[npt.NDArray[Any] | list[npt.NDArray[Any]]]:
    """What the reducer takes in each call. A large frame is reduced as soon as it is expanded, while in cache."""
    if isinstance(pixels, np.ndarray):
        yield _native(pixels)
        return
    frames: Sequence[Any] = pixels
    (rows, columns), compressed = frames[0].shape, isinstance(frames[0], CompressedFrame)
    images = map(_expanded if compressed else _native, frames)
    if rows * columns * np.dtype(frames[0].dtype).itemsize < _LARGE_FRAME_BYTES:
        yield np.stack(list(images))
    elif compressed:
        yield from (_expanded(frame, _buffer_for(frame))[np.newaxis] for frame in frames)
    else:
        yield list(images)


def _native(frames: npt.NDArray[Any]) -> npt.NDArray[Any]:
    return frames if frames.dtype.isnative else frames.astype(frames.dtype.newbyteorder("="))


def _buffer_for(frame: CompressedFrame) -> npt.NDArray[Any]:
    """Each thread keeps one, since the page faults of a new buffer cost more than expanding a frame."""
    layout = tuple(frame.shape), np.dtype(frame.dtype).name
    if getattr(_thread, "layout", None) != layout:
        _thread.buffer, _thread.layout = np.empty(*layout), layout
    buffer: npt.NDArray[Any] = _thread.buffer
    return buffer


def _expanded(frame: CompressedFrame, out: npt.NDArray[Any] | None = None) -> npt.NDArray[Any]:
    # Importing numba takes a while, and a lane that sends raw frames has no use for it.
    from beamloop.science.chunks import expand

    dtype = np.dtype(frame.dtype).name
    return expand(frame.encoding, as_bytes(frame.data), frame.shape, dtype, frame.saturation, out)
