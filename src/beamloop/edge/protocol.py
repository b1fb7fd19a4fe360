"""What a lane and an edge node say to each other, on the node's second port.

That is the port after the node's address. A node closes the connection of a lane that ignores `credit_bytes`. In
`tags`, 255 means no tag. Of `members`, only those at stage 2 take frames.
"""

import math
from enum import IntEnum
from typing import Annotated, Literal, NamedTuple

import msgspec
import numpy.typing as npt

from beamloop.config.members import MemberList
from beamloop.model.ring_height import RingHeight
from beamloop.model.setups import Setup, Veto
from beamloop.net.seal import Span
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Buffer, Message, SelfChecking, WithPixels, checksum_of
from beamloop.science.energies import KnobEnergies

HEARTBEAT_S = 0.25
BEHIND_TOLD_EVERY_S = 0.1
ROWS_AHEAD_AFTER_S = 0.1  # A record that is not saved by then is late, and rows go ahead of their pixels.
SYNCS_AN_ANSWER = 4  # A block waits for the sync under way and then for its own, on two disks.
# After so long without word of an agent, the settings may have changed. An agent waits as long for a silent node.
IN_DOUBT_AFTER_S = 1.0
MAX_FRAMES_A_BLOCK = 4096
MAX_RUN = (1 << 31) - 1
REDUCER_FAILED = "The reducer failed"  # Begins the reason for a block that may have only one bad frame.
MAX_BLOCK_BYTES = 128 << 20  # Of pixels, once expanded.

Count = Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]
LaneNumber = Annotated[int, msgspec.Meta(ge=0, lt=1 << 16)]
PixelType = Literal["uint8", "uint16", "uint32", "uint64", "int8", "int16", "int32", "int64", "float32"]
Encoding = Literal["bslz4", "lz4"]


class CompressedFrame(NamedTuple):
    """A frame as a DECTRIS detector compressed it. It is expanded where it is reduced."""

    encoding: Encoding
    shape: tuple[int, int]
    dtype: npt.DTypeLike
    data: Buffer
    saturation: float = math.inf  # Higher counts are overloads, and are masked.


class Departure(msgspec.Struct, frozen=True, array_like=True):
    """How a block left its lane. From this and the time of its answer, the node learns what the way carries."""

    at_s: float  # By the node's `clock_s`, as the lane last heard it.
    blocks_ahead: Count  # Those of its kind, raw or reduced, that the connection had not answered.
    bytes_ahead: Annotated[int, msgspec.Meta(ge=0)]
    spare: bool = False  # The lane prefers another node, which had no credit for it.


class FrameBlock(WithPixels, frozen=True, omit_defaults=True):
    """The payload is the pixels of each frame, little-endian and row by row, then each frame's `FRAME_INFO`."""

    ticket: int  # The sender's name for this block, which comes back in the answer.
    run: int  # From 0 to `MAX_RUN`.
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_FRAMES_A_BLOCK)]
    shape: tuple[Count, Count]
    dtype: PixelType
    encoding: Encoding | None = None  # If set, each frame is a compressed chunk.
    chunk_bytes: tuple[Count, ...] = ()
    overloaded: bool = False  # The lane is losing frames, because the edge is too slow for all of them.
    saturation: float | None = None  # Of compressed frames.
    lane: LaneNumber = 0  # For rows that leave their own `lane` at 0.
    tags: bytes = b""  # None, or one for each frame.
    # A node that has no room for the pixels may save the rows alone, and answer with a `finished` record.
    may_return: bool = False
    # What a JUNGFRAU's modules record. The block is rejected unless its calibration fits them all.
    jungfrau_settings: tuple[int, ...] = ()
    # Whatever their numbers say, the frames may have been captured under any settings from this generation on.
    earliest_generation: Count | None = None
    may_keep: bool = False  # A node that reaches no other may sync its record alone, and answer `kept`.
    hits_wait: bool = False  # The lane's hits are in danger, so near misses are counted but not kept.
    departure: Departure | None = None
    values: bytes = b""  # The frames' own: see `model.values`.

    def pixel_spans(self, parts: list[memoryview]) -> list[Span]:
        return [(0, sum(map(len, parts[:-1])))]


class SealedFrameBlock(FrameBlock, SelfChecking, frozen=True, omit_defaults=True):
    """Its checksum is taken before it is sent. So the lane can first make sure that the pixels were read in time."""

    checksum: int = 0

    def check(self, payload: memoryview) -> None:
        """The node's intake asks `matches`. A block that another node has saved may have changed on its way."""

    def matches(self, payload: memoryview) -> bool:
        return checksum_of([payload]) == self.checksum


class DamagedOnTheWay(Message, frozen=True):
    """From a lane: a block that the node has called `changed` was not settled, so its buffer was not used again."""


class RecordBlock(WithPixels, frozen=True, omit_defaults=True):
    """Frames that the lane has reduced. The payload is their rows, then their peaks, then their stored pixels."""

    ticket: int
    run: int
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_FRAMES_A_BLOCK)]
    digest: int  # Of the reducer that made them.
    overloaded: bool = False
    lane: LaneNumber = 0
    tags: bytes = b""
    rows_only: bool = False  # The payload ends before the pixels. The answer is `counted`, never `saved`.
    finished: bool = (
        False  # The rows have their versions: a node has made them, or several reducers. `digest` is 0.
    )
    under_way: bool = False  # The node that hands it back has begun to save it, and will answer for it.
    departure: Departure | None = None
    values: bytes = b""

    def pixel_spans(self, parts: list[memoryview]) -> list[Span]:
        return [(len(parts[0]), sum(map(len, parts)))] if parts else []


class Doubt(msgspec.Struct, frozen=True, array_like=True):
    """Settings that are in force no more, and may be those of a late frame."""

    generation: Count  # The last that had them.
    digest: int
    same_files: int  # The digest of the latest reducer with their geometry, mask and calibration.
    veto: Veto
    knob_ev: float  # 0: the geometry's.


class SetupNews(msgspec.Struct, frozen=True, array_like=True):
    """The reducers that a node has, by their digests. 0: none that a lane could build."""

    serial: int = 0  # Rises with each change.
    # These four are those of the `Reduction` in force.
    generation: Count = 0
    order: int = 0
    replaces: int = -1
    since: tuple[int, int] = (0, 0)
    digest: int = 0  # In force.
    next: int = 0  # Loaded, and may come into force at any moment.
    energies: KnobEnergies = ()  # Those of the `Reduction` in force.
    doubts: tuple[Doubt, ...] = ()
    turn_told_within_s: float = (
        0.0  # So long after a turn of the knob `photon_ev` by hand, `energies` show it.
    )


class LaneState(Message, frozen=True):
    """Sent by a lane whenever it changes, and every `BEHIND_TOLD_EVERY_S` while `behind`."""

    followed: int  # The `serial` of the latest news that it has acted on.
    alarms: tuple[str, ...] = ()
    behind: bool = False  # Its reducer is, and it shares this node's machine.
    generation: Count = 0  # Of the settings that it follows.
    ring: RingHeight | None = None  # What its reducer has measured.
    cores: tuple[Count, ...] = ()  # While `behind`: those that it may run on.
    alarm_codes: tuple[str, ...] = ()  # One for each alarm.


class Shortage(IntEnum):
    """What keeps a node from taking more."""

    NONE = 0
    PROCESSORS = 1
    DISK = 2  # Its own or its partner's.
    NETWORK = 3  # Between it and its partner.
    ROOM = 4


class Credit(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a node takes on one connection, and why no more. The defaults serve for a node that does not say."""

    # A record, or a block of raw frames, may be started while fewer bytes than these of its kind are unanswered.
    record_bytes: int = 32 << 20
    raw_bytes: int = 32 << 20
    cores: float = (
        0.0  # The share of this machine for a lane that is behind with reducing. 0: there is no limit.
    )
    takes_spare: bool = True  # Also from a lane that prefers another node.
    shortage: Shortage = Shortage.NONE
    # What the slower of a block's two disks takes to sync, however little is written. 0: too little to matter.
    sync_s: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    late: bool = False  # A save of whole records is late here.
    crowded: bool = False  # A lane on this machine is behind with reducing, so old records should wait.

    @property
    def busy(self) -> bool:
        """Whether the node gets on as fast as its disks or network allow, so that sending again would not help."""
        return self.shortage in (Shortage.DISK, Shortage.NETWORK)


class BlockAnswers(Message, frozen=True, omit_defaults=True):
    """Sent on connecting, whenever blocks are settled, and every `HEARTBEAT_S`."""

    # A block may be started while fewer payload bytes than this have been sent on the connection, since it
    # opened.
    credit_bytes: int
    saved: tuple[int, ...] = ()  # Durable on two nodes.
    refused: tuple[int, ...] = ()  # Not known to be saved. Send them again, to any node.
    rejected: tuple[tuple[int, str], ...] = ()  # Wrong in themselves, and why.
    trouble: str = ""  # Why the node takes no pixels for now.
    news: SetupNews = SetupNews()
    # The detector's, by which lanes that are behind choose the same frames. 0: not told.
    rate_hz: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    credit: Credit = Credit()  # What keeps the node busy. `credit_bytes` only bounds its memory.
    clock_s: float = 0.0
    members: MemberList | None = None  # The nodes that were added or retired, whenever that is news here.
    pattern_frames: Count = 0  # After so many frames the pattern of tags repeats. 0: there is none.
    changed: tuple[int, ...] = ()  # Those of `refused` that failed their checksum.
    takes_rows: bool = False  # It saves rows, whatever its `trouble`.
    keeps: bool = False  # It takes blocks, whatever its `trouble`, and they are `kept`.
    counted: tuple[int, ...] = ()  # Blocks with `rows_only` that are durable on two nodes.
    kept: tuple[
        int, ...
    ] = ()  # Records that are durable here. `saved` or `refused` follows, perhaps much later.
    ring: RingHeight | None = None  # The latest that it knows of. Only on connecting.
    generation_age_s: float = 0.0  # For so long the node has known the generation of its `news`.
    agent_silent_s: float = 0.0  # For so long the node has heard no agent. 0 too if the cluster has none.
    room_for_near_misses: bool = True  # Its disks and network can take them without harm to hits.


class CloseToLanes(Message, frozen=True):
    """From a supervisor that is about to end this process, to its first port. The node goes on serving its log."""

    process_id: int


class AskSetup(Message, frozen=True):
    """This request and the next go to the node's first port."""

    least_rank = Trust.LANE

    digest: int


class SetupDescribed(Message, frozen=True):
    setup: Setup
    geometry: str  # Its text.
    file_bytes: dict[str, Count]  # By name.
    rate_hz: float | None = None


class AskSetupFile(Message, frozen=True):
    """The payload of the answer is the piece of the file that begins at `start`."""

    least_rank = Trust.LANE

    digest: int
    name: str
    start: Count
