"""What nodes and results say is wrong. The code carries the meaning, and the sentence is only for people."""

from collections.abc import Sequence
from enum import StrEnum, auto
from typing import Self


class Code(StrEnum):
    """Of a node's alarm. `api/conditions/meanings.py` gives each its condition."""

    NOTHING_SAVED = auto()  # The counter rises, and no frame is saved.
    LANE_SILENT = auto()
    PIXELS_GIVEN_UP = auto()
    DATA_LOST = auto()  # What had been saved is on no node.
    NO_PARTNER = auto()  # No other node takes a second copy.
    ONE_COPY = auto()
    ONE_DISK = auto()
    HANDING_OVER = auto()  # A retired node still holds copies that are needed.
    SAVING_SLOW = auto()
    DISK_FILLING = auto()  # The gauge `disk_time_left_s` says how soon.
    DISK_FAULT = auto()
    DAMAGED_DATA = auto()
    NETWORK = auto()
    OTHER_EXPERIMENT = auto()
    ARCHIVE_LINK = auto()
    ARCHIVE_SETUP = auto()
    STORE = auto()
    STEERING = auto()  # The agent cannot record epochs or commands.
    INSTRUMENT = auto()  # The knobs or the frame counter.
    UPSET = auto()
    OTHER_PAST = auto()
    DETECTOR = auto()  # Or its gateway, or the frames that it sends.
    REDUCTION = auto()
    RAW_FRAMES = auto()
    PEDESTAL = auto()
    HOT_PIXELS = auto()
    FRAME_NUMBERS = auto()
    CATCHING_UP = auto()
    INDEXING = auto()
    HUTCH_INDEXING = auto()
    USER_METRIC = auto()
    FAILING = auto()  # Background work that is tried again and again.
    UNKNOWN = auto()  # From a later release.


class Alarm(str):
    """A sentence with its code."""

    __slots__ = ("code",)
    code: Code

    def __new__(cls, code: Code, sentence: str) -> Self:
        alarm = super().__new__(cls, sentence)
        alarm.code = code
        return alarm


def as_sent(alarms: Sequence[Alarm]) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """The sentences and the codes, as they are sent."""
    return tuple(map(str, alarms)), tuple(it.code.value for it in alarms)


class WarningKind(StrEnum):
    """A result's warning is its kind, a colon and a sentence. Programs read the part up to the first colon."""

    BEAM_OFF = "beam off"
    CELL = "cell"
    COUNTER = "counter"
    COUNTER_LAG = "counter: lag"
    COVERAGE = "coverage"
    DETECTOR = "detector"
    HOT_PIXELS = "detector: hot pixels"
    DISTANCE_OR_CELL = "distance or cell"
    EARLIER = "earlier"
    ENERGY = "energy"
    GEOMETRY = "geometry"
    HISTORY = "history"
    ICE = "ice"
    IDENTITY = "identity"
    INDEXER = "indexer"
    JET_OFF = "jet off"
    JET_UNKNOWN = "jet unknown"
    LEAP = "leap"
    LOST = "lost"
    LOST_PIXELS = "lost pixels"
    LOST_IN_ARCHIVE = "lost pixels: archive"
    MANUAL = "manual"
    NEAR_MISSES = "near misses"
    NO_CELL = "no cell"
    ONE_DISK = "one disk"
    ONE_RACK = "one rack"
    PIXELS = "pixels"
    RATE = "rate"
    READBACK = "readback"
    REDUCTION = "reduction"
    LEFT_OUT = "reduction: left out"
    SALT = "salt"
    SCREENING = "screening"
    SECOND_CELL = "second_cell"
    SERIES = "series"
    STREAK = "streak"
    TAGS = "tags"
    WEAK_HITS = "weak hits"


_KINDS = {it.value: it for it in WarningKind}


def kind_of(warning: str) -> WarningKind | None:
    """None if a later release or a user's own counter has raised it."""
    names = warning.split(": ", 2)[:-1]
    return _KINDS.get(": ".join(names)) or _KINDS.get("".join(names[:1]))
