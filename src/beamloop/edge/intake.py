"""From a lane's packet to records, which is quick unless it holds raw frames. Those are reduced on other threads."""

import threading
import traceback
from functools import partial
from pathlib import Path
from typing import Any, cast

from beamloop.edge.packing import unpack, unpack_records, unpack_tags, with_values
from beamloop.edge.protocol import (
    REDUCER_FAILED,
    DamagedOnTheWay,
    Departure,
    FrameBlock,
    LaneState,
    RecordBlock,
    SealedFrameBlock,
)
from beamloop.edge.reduce_block import HUNG_AFTER_S
from beamloop.edge.settings.earlier_reducers import NotRecalled
from beamloop.edge.settings.reduction import LiveReducer
from beamloop.edge.settings.succession import Position
from beamloop.errors import BeamloopError, Corrupt, InputError
from beamloop.model.records import Records
from beamloop.net.computing import compute
from beamloop.net.host import Digest
from beamloop.net.steps import Steps, in_steps
from beamloop.net.wire import Message, Packet
from beamloop.storage.batch import MAX_BATCH_BYTES


class ReducedBlock(Message, frozen=True):
    """What the node has made of a block. It never crosses a wire."""

    ticket: int
    raw_bytes: int
    records: Any  # `Records`, or None for a block that is wrong in itself, or that waits.
    reason: str = ""
    overloaded: bool = False
    waits_for: list[Position] | None = (
        None  # If set, the block is sent again once these frames have a reducer.
    )
    changed: bool = False  # It failed its checksum.
    may_return: bool = False
    may_keep: bool = False
    departure: Departure | None = None
    generation: int | None = (
        None  # Of the settings that this node knew when it reduced them. None: the lane did that.
    )


def digest_by(reduce: Digest) -> Digest:
    """It leaves the event loop only for raw frames."""

    @in_steps
    def digest(packet: Packet) -> Steps[Packet]:
        if isinstance(packet.message, FrameBlock):
            return cast(Packet, (yield partial(reduce, packet)))
        return reduce(packet)

    return digest


def reduce_packet(live: LiveReducer, threads: threading.Semaphore, packet: Packet) -> Packet:
    """`threads` bounds how many blocks are reduced at once, however many connections there are."""
    block = packet.message
    if isinstance(block, LaneState):
        return Packet(block)
    if isinstance(block, DamagedOnTheWay):
        raise Corrupt("A block of frames failed its checksum.")
    if isinstance(block, SealedFrameBlock) and not block.matches(packet.payload):
        return Packet(ReducedBlock(block.ticket, len(packet.payload), None, changed=True))
    if not isinstance(block, FrameBlock | RecordBlock):
        raise Corrupt(f"This port takes only frames, not {type(block).__name__}. Use the port before it.")
    generation = None
    try:
        if isinstance(block, RecordBlock):
            records = unpack_records(block, packet.payload)
            if not block.finished:
                live.give_version(records, block.digest)
        else:
            with threads:
                generation = live.generation
                records = _reduce_in_time(live, block, packet.payload)
        unpack_tags(block, records.rows)
        if block.values:
            records = with_values(block, records)
        if len(records.bulk) > MAX_BATCH_BYTES:
            raise InputError("These frames are too large to store together. Send fewer at a time.")
    except NotRecalled as lacking:
        return Packet(ReducedBlock(block.ticket, len(packet.payload), None, waits_for=lacking.positions))
    except Exception as error:
        # Ending the connection or the process would only bring the same block here again, and to every other node.
        return Packet(ReducedBlock(block.ticket, len(packet.payload), None, _reason_for(error, block)))
    if block.lane and not records.rows["lane"].any():
        # After the checksum, so that one frame that two lanes have sent is still seen to be the same.
        records.rows["lane"] = block.lane
    return Packet(
        ReducedBlock(
            block.ticket,
            len(packet.payload),
            records,
            overloaded=block.overloaded,
            generation=generation,
            departure=block.departure,
            may_return=isinstance(block, FrameBlock) and block.may_return,
            may_keep=isinstance(block, FrameBlock) and block.may_keep,
        )
    )


def _reduce_in_time(live: LiveReducer, block: FrameBlock, payload: memoryview) -> Records:
    settings = block.jungfrau_settings
    unusual: dict[str, Any] = {"hits_wait": True} if block.hits_wait else {}
    if block.earliest_generation is not None:
        unusual["earliest_generation"] = block.earliest_generation
    try:
        return compute(lambda: live.reduce(block.run, *unpack(block, payload), *settings, **unusual)).result(
            HUNG_AFTER_S
        )
    except TimeoutError:
        raise InputError(
            f"{REDUCER_FAILED} on a block of lane {block.lane} in run {block.run}: it had not finished after "
            f"{HUNG_AFTER_S:.0f} s. Restart this node if a core stays busy, and please report this as a bug."
        ) from None


def _reason_for(error: Exception, block: FrameBlock | RecordBlock) -> str:
    if isinstance(error, BeamloopError):
        return str(error)
    *_, place = traceback.extract_tb(error.__traceback__)
    return (
        f"{REDUCER_FAILED} on a block of lane {block.lane} in run {block.run}, with {type(error).__name__}: "
        f"{str(error)[:200]} ({Path(place.filename).name}, line {place.lineno}). Please report this as a bug."
    )
