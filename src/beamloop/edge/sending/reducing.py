"""What a lane's thread does with the blocks that it is given: it reads their pixels, and makes their records.

Each call of the reducer waits for the GIL several times, however few its frames. With many threads, those waits limit a
lane long before its processors do. So the large frames of several blocks share one call. Each block still succeeds or
fails alone, and its record shares no memory with the others.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from itertools import islice
from typing import Any, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from beamloop.edge.packing import Packed, are_made_by, pack, pack_records
from beamloop.edge.reduce_block import fingerprint, reduce_block, require_fit
from beamloop.edge.sending.block import Block
from beamloop.model.records import Records

T = TypeVar("T")
_Glance = tuple[int, bytes]  # The address of a frame, and the fingerprint of eight of its rows.

_LARGE_FRAME_BYTES = 1 << 19  # Finding each of smaller frames would cost more than sharing a call saves.
# A shared call should take no longer, since the frames that keep a result fresh wait for one and are then part of one.
_CALL_S, _PATIENCE_S = 0.04, 0.8


class CallSharing:
    """How many blocks may share a call. None of them is done before all are, so the call has to be short.

    One that lasts for `patience_s` is to be given up.
    """

    def __init__(self, threads: int, window_s: float) -> None:
        self._threads = threads  # The more threads, the longer each waits for the GIL.
        self.patience_s = min(_PATIENCE_S, window_s / 2)
        self._blocks, self._stopped_until = 1, -math.inf

    def most_blocks(self, now: float) -> int:
        return self._blocks if now >= self._stopped_until else 1

    def note_call(self, blocks: int, took_s: float) -> None:
        fitting = _CALL_S * blocks / took_s if took_s > 0 else math.inf
        self._blocks = max(int(min(fitting, self._threads)), 1)

    def stop_until(self, time: float) -> None:
        self._stopped_until = max(self._stopped_until, time)


class Overwritten(Exception):
    """The sender changed a block's pixels while the lane needed them."""


class Reduced(NamedTuple):
    record: Packed
    raw_bytes: int
    buffer_reused: bool = False  # The sender's functions read one block into the buffer of another.
    rows_only: bool = False  # Its pixels were not compressed, so the record must not be sent whole.


class _Read(NamedTuple):
    block: Block
    pixels: Any
    raw_bytes: int
    fingerprint: bytes
    glances: Sequence[_Glance] = ()  # At what its function returned.


def reduce_blocks(reducer: Any, blocks: Sequence[Block]) -> list[Reduced | Exception]:
    """The record of each of these blocks of one run, or what reading or reducing it raised."""
    readings = [_attempt(_read, block) for block in blocks]
    seen = Counter(glance for it in readings if isinstance(it, _Read) for glance in it.glances)
    if any(isinstance(it, _Read) and _attempt(_is_replaced, it, seen) for it in readings[:-1]):
        return [_attempt(_read_again, reducer, it) if isinstance(it, _Read) else it for it in readings]
    large = [it for it in readings if isinstance(it, _Read) and _has_large_frames(it.pixels)]
    pieces: dict[Block, list[Records]] = {}
    # If the shared call fails, each block is tried alone.
    if large and not isinstance(shared := _attempt(_reduce_together, reducer, large), Exception):
        pieces = shared
    return [
        _attempt(_finish, reducer, it, pieces.get(it.block)) if isinstance(it, _Read) else it
        for it in readings
    ]


def read_with_fingerprint(function: Callable[[], Any]) -> tuple[Any, bytes]:
    """The function's pixels, and their fingerprint as it returned them. That is empty if they are no pixels."""
    sample = _attempt(fingerprint, pixels := function())
    return pixels, sample if isinstance(sample, bytes) else b""


def _attempt(function: Callable[..., T], *arguments: Any) -> T | Exception:
    try:
        return function(*arguments)
    except Exception as error:  # The sender's function may raise anything, or return anything.
        return error.with_traceback(None)  # A traceback would hold the pixels.


def _read(block: Block) -> _Read:
    if not callable(content := block.content):
        return _Read(block, content, block.size_bytes, block.fingerprint)
    pixels = content()
    raw_bytes = pack(block.ticket, block.run, block.info, pixels).size_bytes  # It checks them, too.
    if block.loan:
        return _Read(block, pixels, raw_bytes, b"")
    return _Read(block, pixels, raw_bytes, fingerprint(pixels), _glances(pixels))


def _glances(pixels: Any) -> list[_Glance]:
    """One for each frame, if they are large."""
    frames = pixels if _has_large_frames(pixels) else ()
    return [(it.ctypes.data, fingerprint([it[len(it) // 16 :: len(it) // 8 + 1]])) for it in frames]


def _is_replaced(read: _Read, seen: Counter[_Glance]) -> bool:
    """Frames that look as they did, each in a buffer of its own, need not be hashed before `_finish`."""
    if read.block.loan:
        return False
    if read.glances and all(seen[it] == 1 for it in read.glances) and _glances(read.pixels) == read.glances:
        return False
    return callable(read.block.content) and fingerprint(read.pixels) != read.fingerprint


def _has_large_frames(pixels: Any) -> bool:
    first = None if pixels is None else pixels[0]
    return isinstance(first, np.ndarray) and first.nbytes >= _LARGE_FRAME_BYTES and first.dtype.isnative


def _reduce_together(reducer: Any, readings: list[_Read]) -> dict[Block, list[Records]]:
    frames = [frame for it in readings for frame in it.pixels]
    if len({(frame.shape, frame.dtype) for frame in frames}) > 1:
        return {}
    info = np.frombuffer(b"".join([it.block.info.tobytes() for it in readings]), readings[0].block.info.dtype)
    each = iter(reducer.reduce_each(readings[0].block.run, frames, info))
    return {it.block: list(islice(each, len(it.block.info))) for it in readings}


def _read_again(reducer: Any, read: _Read) -> Reduced:
    """The pixels must match the first reading."""
    return _finish(reducer, read._replace(pixels=_read(read.block).pixels), None)._replace(buffer_reused=True)


def _finish(reducer: Any, read: _Read, pieces: list[Records] | None) -> Reduced:
    require_fit(reducer, read.block.jungfrau_settings)
    pieces = pieces or reduce_block(reducer, read.block.run, read.block.info, read.pixels)
    if read.block.loan_is_broken if read.block.loan else fingerprint(read.pixels) != read.fingerprint:
        raise Overwritten
    record = pack_records(read.block.ticket, reducer.digest, pieces)
    if getattr(reducer, "has_doubts", False) and not all(
        are_made_by(it.rows, reducer.digest) for it in pieces
    ):
        record = record._replace(message=replace(record.message, digest=0, finished=True))
    return Reduced(record, read.raw_bytes)
