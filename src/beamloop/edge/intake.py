"""From a lane's packet to reduced records. It runs on the connection's own thread, while the pixels are in
cache.
"""

import math
from typing import Any, Protocol

import numpy as np
import numpy.typing as npt

from beamloop.edge.protocol import FrameBlock
from beamloop.errors import Corrupt, InputError
from beamloop.model.records import FRAME_INFO, Records, Table
from beamloop.net.wire import Message, Packet


class Reduces(Protocol):
    def reduce(self, run: int, frames: npt.NDArray[Any], info: Table) -> Records: ...


class ReducedBlock(Message, frozen=True):
    """Passed from the thread to the event loop. It never crosses a wire."""

    ticket: int
    raw_bytes: int
    records: Any  # `Records`, or None for a block that is wrong in itself.
    reason: str = ""


def reduce_packet(reducer: Reduces, packet: Packet) -> Packet:
    block = packet.message
    if not isinstance(block, FrameBlock):
        raise Corrupt(f"This port takes only frames, not {type(block).__name__}. Use the port before it.")
    try:
        records = reducer.reduce(block.run, *_unpack(block, packet.payload))
    except InputError as error:
        return Packet(ReducedBlock(block.ticket, len(packet.payload), None, str(error)))
    return Packet(ReducedBlock(block.ticket, len(packet.payload), records))


def _unpack(block: FrameBlock, payload: memoryview) -> tuple[npt.NDArray[Any], Table]:
    dtype, shape = np.dtype(block.dtype), (block.count, *block.shape)
    pixel_bytes = math.prod(shape) * dtype.itemsize
    if len(payload) != (expected := pixel_bytes + block.count * FRAME_INFO.itemsize):
        raise InputError(
            f"{block.count} frames of {shape[1]} x {shape[2]} {dtype} take {expected} bytes, but {len(payload)} "
            "came. Check the shape and type that the sender declares."
        )
    info = np.frombuffer(payload[pixel_bytes:], FRAME_INFO).copy()
    if info["frame"].min() < 0:
        raise InputError(f"Frame number {info['frame'].min()} is negative. Send the detector's own numbers.")
    return np.frombuffer(payload[:pixel_bytes], dtype).reshape(shape), info
