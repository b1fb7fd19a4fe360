"""What receivers tell the register of series, and what gateways ask each other and their workers."""

import math
from enum import IntEnum
from typing import Annotated

import msgspec

from beamloop.model.header import DetectorHeader
from beamloop.net.wire import Message

UNIQUE_START = 1  # In place of a random number, for an arming whose key no other has.

PILING_UP = "Frames are not being saved fast enough, so they pile up in the detector."  # An alarm.


class Sighting(msgspec.Struct, frozen=True, omit_defaults=True):
    """Some messages of one series, as one receiver saw them. Telling it twice is harmless."""

    key: Annotated[
        str, msgspec.Meta(pattern=r"/-?[0-9]{1,20}\Z")
    ]  # Ends in the detector's own series number.
    start: int = 0  # For a `start`: a random number, which tells a repeated report from a new arming.
    unmasked: bool = False
    end: bool = False
    images: int = 0
    numbers: tuple[int, int] = (0, 0)  # The lowest and highest image id.
    times_s: tuple[float, float] = (0.0, 0.0)  # The earliest and latest timestamp.
    series_date_s: float | None = None
    saturation: float = math.inf
    announced: float = math.inf
    header: DetectorHeader | None = None
    retold: bool = (
        False  # Another register had it first, so later messages of its socket may have been told before it.
    )
    queued_s: float = math.inf  # The longest that the latest image can have lain in queues.
    warnings: tuple[str, ...] = ()  # About these images.
    published_after: float = -math.inf  # By its own gateway's clock, which works out `queued_s` from it.
    first_frame: int = 0  # Of its series.


class ReportSightings(Message, frozen=True):
    lane: int
    sightings: list[Sighting]
    drained: bool  # It has just found its socket empty.
    counted: dict[str, int] = {}  # What it has told before of its latest series, perhaps to another register.
    held: list[str] = []  # The series whose images it holds until they are ready.
    oldest: tuple[str, int] | None = None  # The series and id of the oldest image that it has not saved.
    joins: bool = False  # Its first report: its socket is new.
    hung_up: bool = False  # It has told of all that it will ever get.
    place: int | None = None  # Of its gateway, among the counter's addresses.
    lanes: tuple[int, int] | None = None  # The range of all that gateway's receivers.
    ended: str = ""  # The latest series whose `end` it has told, perhaps to another register.


class SeriesKnown(Message, frozen=True):
    # Another number means that another register answers, which may know other series.
    register: int = msgspec.field(name="book")
    ids: list[str]  # For each sighting, the series that it belongs to.
    # Those of the sighted and held series whose frames may be sent: their run and saturation.
    ready: dict[str, tuple[int, float]]
    waiting: list[str]  # Those whose frames must be held a little longer.
    punctual: bool = False  # The last image of the report came too soon to have lain in a queue.
    ages_s: list[float] = []  # For each sighting, the longest that its images can have been on their way.


class Arming(msgspec.Struct):
    """The part that is kept on disk, so that a restarted gateway carries on with the same run."""

    key: str
    id: str  # Among gateways. The key, unless an earlier arming had that too.
    first_frame: int = 0
    start: int = 0
    saturation: float = math.inf
    announced: float = math.inf  # The most images that it can have.
    header: DetectorHeader | None = None
    listed_as: str | None = None  # To the agent. Empty until it is listed. None: as `id`.
    run: int | None = None  # The agent may not have heard of it.
    under_way: bool = False  # Images of it have come, and no `end`.
    drift_s: float = 0.0  # To be added to its date: see `Count.drift_s`.


class Noted(msgspec.Struct, frozen=True):
    arming: Arming
    captured: int
    run: int | None = None
    ended: bool = False
    reboots: int = 0
    overdue: bool = False


class Unsaved(msgspec.Struct, frozen=True):
    """The oldest image that a receiver may yet save."""

    place: int | None
    series: str
    number: int


Holders = dict[int, int | None]
"""The lanes of the receivers that may hold unsaved images, with the places of their gateways."""


class BookCopy(msgspec.Struct, frozen=True):
    """What another gateway needs in order to carry on."""

    entries: list[Noted]
    listed: int
    lanes: list[int]
    unsaved: dict[int, Unsaved] = {}  # By lane.
    holders: Holders = {}  # Those that are not in `unsaved` may hold any image.


class AskLead(Message, frozen=True):
    pass


class LeadState(Message, frozen=True):
    leading: bool
    unread_s: float  # Since the agent last read the register that this is a copy of.
    copy: BookCopy | None


class Stage(IntEnum):
    """A gateway that is stopped goes through these in turn."""

    READING = 0
    CATCHING_UP = 1
    HUNG_UP = 2


class GroupState(msgspec.Struct, frozen=True):
    """Of the receivers of one process."""

    stage: Stage = Stage.READING
    done: bool = False  # It has caught up or, after hanging up, has saved all that it held.
    received: int = 0
    saved: int = 0
    lost: int = 0
    unsaved_bytes: int = 0
    alarms: list[str] = []


class WorkerState(Message, frozen=True):
    worker: int
    state: GroupState | None  # None asks whether it may connect to the stream.


class StageWanted(Message, frozen=True):
    stage: Stage | None  # None: it may not connect, since the gateway is stopping.
