"""The JSON documents of the API besides results and commands."""

from typing import Literal

import msgspec

from beamloop.api.wording.wording import Headline
from beamloop.model.alarms import Alarm
from beamloop.model.commands import RejectionCode
from beamloop.model.received_alarms import received_alarms
from beamloop.model.results import Interval, Result
from beamloop.net.restarts import Restart

MAX_OWN_COMMANDS = 16  # That a sender names when it asks for a sequel.

NodeState = Literal[
    "ready", "standby", "starting", "silent", "stuck", "left", "joining", "draining", "retired"
]


class Problem(msgspec.Struct, frozen=True, omit_defaults=True):
    """The body of every HTTP error, except for the reply to a command."""

    detail: str
    code: RejectionCode | None = None  # Of a refused trial.


class NodeReport(msgspec.Struct, frozen=True):
    """One node's health, or that of `count` workers in the same state.

    Only workers are `stuck`: they hold hits and answer none. A broker or worker has `left` if it has gone, and is not
    in the cluster file or the centre now works on other hosts. An edge or archive node is `joining` while it is being
    added, `draining` while its batches are copied to others, and `retired` afterwards. It can then be switched off.
    """

    name: str
    role: str
    state: NodeState
    gauges: dict[str, float] = {}
    alarms: tuple[str, ...] = ()
    restarts: tuple[Restart, ...] = ()  # Those of the last hour, newest first.
    count: int = 1
    waits_for: str = ""  # What a node that is joining or draining waits for.
    keep_disk: bool = False  # The disk of this retired node may hold the only copies of some records.
    handed_over: tuple[str, ...] = ()  # Otherwise: the folders whose records other nodes now hold.
    build: str = (
        ""  # The release and a digest of its source. Several, with commas, if `count` workers differ.
    )
    machine: str | msgspec.UnsetType = msgspec.UNSET  # Absent for a node that is in no cluster file.
    # One for each alarm. Absent if there is none, or the node is of release 0.7.0.
    alarm_codes: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET

    @property
    def coded_alarms(self) -> list[Alarm]:
        codes = () if self.alarm_codes is msgspec.UNSET else self.alarm_codes
        return received_alarms(self.alarms, codes, self.role)


class Instrument(msgspec.Struct, frozen=True):
    rate_hz: float
    knobs: dict[str, tuple[float, float] | None]  # Each one's limits. None for a knob that takes a name.
    manual: list[str]  # The knobs that a person sets, and confirms.
    tolerances: dict[str, float] = {}
    lags_s: dict[str, float] = {}
    thresholds: dict[str, float] = {}  # The cluster file's, which hold in a setting that does not name them.


class Sequel(msgspec.Struct, frozen=True):
    """The newest epoch that holds no news for a sender, against which its next command is issued."""

    epoch: int


class Decisions(msgspec.Struct, frozen=True):
    """How many commands have been decided."""

    count: int
    stop_age_s: float  # Since the last stop, by the cluster's wall clocks.
    blockers: tuple[str, ...] = ()  # The lost agents for which moves of EPICS motors wait.


class News(msgspec.Struct, frozen=True):
    """A step of the jet in words, such as "yield halved"."""

    unix_s: float | None
    words: str


class Card(msgspec.Struct, frozen=True):
    """A result with its verdict and its steps of the jet in words."""

    result: Result
    headline: Headline
    ended_unix_s: float | None  # The clock time of its newest frame.
    news: list[News]
    passing: bool = False  # One of the short stays of a trial, which lists of settings leave out.
    mark: str = (
        ""  # For the epoch at which a trial has ended: what was tried and what was kept, in a few words.
    )


class Point(msgspec.Struct, frozen=True):
    """Plain ratios of the counts of one second, or of a few, around a clock time."""

    unix_s: float
    hit_rate: float | None
    yield_: float | None = msgspec.field(name="yield")


class Second(msgspec.Struct, frozen=True):
    """Plain ratios of one window's counts. They have no interval, and are no basis for a verdict."""

    at_s: float
    counted: float
    refined: float
    hit_rate: float | None
    yield_: float | None = msgspec.field(name="yield")


class Stretch(msgspec.Struct, frozen=True):
    """One epoch on the timeline. Times are seconds of beam, and 0 is the newest frame."""

    epoch: int
    kind: str
    start_s: float
    end_s: float
    seconds: list[Second]
    hit_rate: Interval | None
    yield_: Interval | None = msgspec.field(name="yield")


class HitPicture(msgspec.Struct, frozen=True):
    """One hit as the detector saw it. Positions are millimetres across the beam, with y upwards."""

    epoch: int
    run: int
    frame: int
    png: bytes  # Each of its pixels is the brightest of those that it covers. Dark is bright.
    extent_mm: tuple[float, float, float, float]  # Left, bottom, right, top.
    peaks_mm: list[tuple[float, float]]
    predicted_mm: list[tuple[float, float]]
    resolutions_a: list[float]  # One for each crystal.
