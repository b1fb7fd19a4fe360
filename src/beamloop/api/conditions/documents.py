"""The conditions as viewers get them."""

from typing import Literal

import msgspec

from beamloop.model.results import Snapshot

Severity = Literal["info", "warning", "critical"]
Level = Literal["ok", "warning", "critical"]
Place = tuple[int, int]  # An epoch, and the number of a frame in it.


class Condition(Snapshot, frozen=True):
    """Something that is wrong now. Programs decide by `code` and `severity`, since the sentences may be reworded."""

    code: str
    severity: Severity
    since_unix_s: float
    title: str
    data: str  # What it means for the data.
    action: str  # What to do.
    details: tuple[str, ...] = ()  # What the nodes and the results say.


class Loss(Snapshot, frozen=True):
    frames: int  # They were captured during an outage, and are not saved.
    hits_without_pixels: int  # Of the epochs that the outage touched.
    uncounted: bool = False  # Further frames may have gone by, which nobody counted.


class Span(Snapshot, frozen=True):
    """The frames that an outage concerns. Each bound is null until results show it."""

    start: Place | None = None
    end: Place | None = None
    unwatched: bool = False  # For a part of it, nobody could read the detector's counter.


class Event(Snapshot, frozen=True):
    """A condition that has ended, or with the code `outage`, a time in which any condition put data at risk."""

    code: str
    since_unix_s: float
    until_unix_s: float
    title: str
    details: tuple[str, ...] = ()
    loss: Loss | None = None  # Of an outage, once results cover its time.
    span: Span | None = None  # Of an outage. Release 0.7.0 stored none.


class Answer(Snapshot, frozen=True):
    level: Level
    title: str
    detail: str


class Situation(Snapshot, frozen=True):
    saving: Answer  # Are frames being saved?
    action: Answer  # Does anybody need to act? Its level is that of the worst condition.
    conditions: tuple[Condition, ...] = ()  # The most urgent comes first.
    past: tuple[Event, ...] = ()  # The newest events that nobody has acknowledged, newest first.
    aftermath: Answer | None = None  # What all outages that nobody has acknowledged have cost.
    disk_time_left_s: float | None = None  # The least that any edge node has reckoned in the last minute.


class Acknowledgement(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Takes the events that had ended by this time off the list. They stay in the logbook.

    A `data_lost` that had begun by then becomes information, until its loss changes.
    """

    until_unix_s: float
