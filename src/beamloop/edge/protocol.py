"""What a lane and an edge node say to each other, on the node's second port. docs/sender.md describes it."""

from typing import Annotated, Literal

import msgspec

from beamloop.net.wire import Message

HEARTBEAT_S = 0.25
MAX_FRAMES_A_BLOCK = 4096

Count = Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]
PixelType = Literal["uint8", "uint16", "uint32", "uint64", "int8", "int16", "int32", "int64", "float32"]


class FrameBlock(Message, frozen=True):
    """The payload is the pixels of each frame, little-endian and row by row, then each frame's `FRAME_INFO`."""

    ticket: int  # The sender's name for this block, which comes back in the answer.
    run: Count
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_FRAMES_A_BLOCK)]
    shape: tuple[Count, Count]
    dtype: PixelType


class BlockAnswers(Message, frozen=True, omit_defaults=True):
    """Sent on connecting, whenever blocks are settled, and every `HEARTBEAT_S`."""

    # A block may be started while fewer payload bytes than this have been sent on the connection, since it
    # opened.
    credit_bytes: int
    saved: tuple[int, ...] = ()  # Durable on two nodes.
    refused: tuple[int, ...] = ()  # Not known to be saved. Send them again, to any node.
    rejected: tuple[tuple[int, str], ...] = ()  # Wrong in themselves, and why.
    trouble: str = ""  # Why the node takes nothing for now.
