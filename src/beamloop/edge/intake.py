"""From a lane's packet to reduced records. It runs on the connection's own thread, while the pixels are in
cache.
"""

import traceback
from pathlib import Path
from typing import Any, Protocol

import numpy.typing as npt

from beamloop.edge.packing import unpack
from beamloop.edge.protocol import REDUCER_FAILED, FrameBlock
from beamloop.errors import BeamloopError, Corrupt, InputError
from beamloop.model.records import Records, Table
from beamloop.net.wire import Message, Packet
from beamloop.storage.batch import MAX_BATCH_BYTES


class Reduces(Protocol):
    def reduce(self, run: int, frames: npt.NDArray[Any], info: Table) -> Records: ...


class ReducedBlock(Message, frozen=True):
    """Passed from the thread to the event loop. It never crosses a wire."""

    ticket: int
    raw_bytes: int
    records: Any  # `Records`, or None for a block that is wrong in itself.
    reason: str = ""
    overloaded: bool = False


def reduce_packet(reducer: Reduces, packet: Packet) -> Packet:
    block = packet.message
    if not isinstance(block, FrameBlock):
        raise Corrupt(f"This port takes only frames, not {type(block).__name__}. Use the port before it.")
    try:
        records = reducer.reduce(block.run, *unpack(block, packet.payload))
        if len(records.bulk) > MAX_BATCH_BYTES:
            raise InputError("These frames are too large to store together. Send fewer at a time.")
    except Exception as error:
        # Ending the connection or the process would only bring the same block here again, and to every other node.
        return Packet(ReducedBlock(block.ticket, len(packet.payload), None, _reason_for(error, block)))
    if block.lane and not records.rows["lane"].any():
        # After the checksum, so that one frame that two lanes have sent is still seen to be the same.
        records.rows["lane"] = block.lane
    return Packet(ReducedBlock(block.ticket, len(packet.payload), records, overloaded=block.overloaded))


def _reason_for(error: Exception, block: FrameBlock) -> str:
    if isinstance(error, BeamloopError):
        return str(error)
    *_, place = traceback.extract_tb(error.__traceback__)
    return (
        f"{REDUCER_FAILED} on a block of lane {block.lane} in run {block.run}, with {type(error).__name__}: "
        f"{str(error)[:200]} ({Path(place.filename).name}, line {place.lineno}). Please report this as a bug."
    )
