"""A trial: an old and a new setting take turns in a random order, until it is sure which is better.

A tune is a trial that chooses its own settings, within ranges. It has the same record, trial lock and command ids.
"""

import re
from collections.abc import Mapping
from itertools import pairwise
from typing import Annotated, Literal

import msgspec

from beamloop.model.results import Interval, Snapshot, Verdict

DEFAULT_SECONDS, DEFAULT_MOVES = 300.0, 60
DEFAULT_TUNE_SECONDS = 120.0  # What the clients ask for. A tune makes no long stays.
DEFAULT_MOVES_A_MINUTE, MAX_MOVES_A_MINUTE = 40, 60
COMMAND_PREFIX = "try-"
TUNE_PREFIX = "tune-"  # A tune's id begins so. Then an epoch's cause alone shows that a tune opened it.
# The id of a trial's command ends in the number of its move. The last ends in one of these, and then in the number of
# the attempt if it had to be sent again.
TO_THE_WINNER, BACK = "won", "back"
TO_WHAT_GAVE_MORE = "kept"  # Of a quick trial. It is no win, so the other setting has not lost.
BEGIN, END = "begin", "end"  # These two move nothing. The agent accepts a trial's moves only between them.
NO_MORE_TURNS = 0  # No turn has this number. Withdrawing it calls off a turn that is accepted and unsent.
_LAST_MOVES = f"{TO_THE_WINNER}|{TO_WHAT_GAVE_MORE}|{BACK}"
_COMMAND_ID = re.compile(rf"{COMMAND_PREFIX}(.+)-([0-9]+|{BEGIN}|{END}|(?:{_LAST_MOVES})[0-9]*)")
ID_PATTERN = "^[A-Za-z0-9_-]{1,64}$"

Side = Literal["old", "new"]
Kept = Literal["old", "new", "other", "unknown"]
Ending = Literal[
    "sure", "gave_more", "limit", "cancelled", "client_lost", "interrupted", "failed", "found", "no_peak"
]
TunePhase = Literal["searching", "refining", "holding", "waiting"]

# Begins the reason of a trial that a missed target has interrupted.
MISSED = "A move did not lead to the setting asked for."


class TrialRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The body of `POST /trials`, which starts a trial or a tune. Give exactly one of `set`, `step` and `tune`."""

    id: Annotated[str, msgspec.Meta(pattern=ID_PATTERN)]
    """A unique name of up to 64 letters, digits, `_` and `-`. A tune's begins with `tune-`. The same id gives the same
    trial again."""
    epoch: Annotated[int, msgspec.Meta(ge=0, le=2**62)]
    """The current epoch, whose setting is the old one."""
    set: dict[str, float | str] = {}
    """The new setting to try."""
    step: dict[str, float] = {}
    """The new setting, as steps from the old one."""
    max_seconds: Annotated[float, msgspec.Meta(ge=5, le=3600)] = DEFAULT_SECONDS
    """The time limit, including the last move to the setting that is kept."""
    max_moves: Annotated[int, msgspec.Meta(ge=4, le=500)] = DEFAULT_MOVES
    """The most moves that a trial may make, including that last one."""
    by: Annotated[str, msgspec.Meta(max_length=100)] = ""
    """The sender's name."""
    experiment: str = ""
    """As in a command."""
    decisions: Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)] | None = None
    """As in a command."""
    quick: bool = False
    """Ends the trial as soon as one setting has surely given more, and keeps that one. That is no verdict."""
    tune: dict[str, tuple[float, float]] = {}
    """For one or two knobs: the lowest and the highest value to try."""
    hold: bool = False
    """With `tune`: follows the best setting until somebody ends it, with no time limit."""
    moves_a_minute: Annotated[int, msgspec.Meta(ge=4, le=MAX_MOVES_A_MINUTE)] = DEFAULT_MOVES_A_MINUTE
    """The most moves that a tune may make in any 60 s. It takes the place of `max_moves`."""


class TuneCurve(Snapshot, frozen=True):
    """The fitted yield along one knob. All limits are 90% limits of the fit, and are no verdict."""

    best: Interval
    """The knob's best value."""
    width: float
    """How far from its best value the knob gives about 60% of the best yield."""
    points: tuple[tuple[float, float, float], ...]
    """The lower limit, the median and the upper limit of the yield, at even steps from one end of the range to the
    other."""


class TuneMove(Snapshot, frozen=True):
    """One move of a tune."""

    seconds: float
    """The time since the tune began."""
    to: dict[str, float]
    """Where the knobs went."""
    measured: float | None = None
    """The yield there, once it is known."""


class Tuning(Snapshot, frozen=True):
    """What a tune has found. Without a cell, the hit rate stands in for the yield."""

    phase: TunePhase = "searching"
    """What it is doing. `waiting` means that a hold has lost the jet, and has gone back to `best`."""
    resting: str = ""
    """Why it makes no move for now, as a sentence."""
    best: dict[str, float] = {}
    """The best value of each knob. It is empty until the tune has found a peak."""
    curves: dict[str, TuneCurve] = {}
    """The fitted yield along each knob."""
    moves: tuple[TuneMove, ...] = ()
    """The newest 60 moves at most."""
    uses_ring: bool = False
    """Whether the solvent ring has shown a peak too."""
    lit: tuple[dict[str, float], ...] = ()
    """Internal: where it last had beam."""
    dark: dict[str, float] = {}
    """Internal: a place that was dark once. It goes there again, since the beam may have blinked."""
    in_vacuum: bool = False
    """Internal: that place was dark again. So dark frames may mean a missed jet, and it goes on."""


class Trial(Snapshot, frozen=True):
    """How far a trial or a tune has come, or how it ended, from `GET /trials/{id}`."""

    request: TrialRequest
    """What was asked for."""
    old: dict[str, float | str]
    """The old value of each knob that takes turns."""
    new: dict[str, float | str]
    """The new value of each. For a tune it is empty, unless the tune ends at the best setting."""
    state: Literal["running", "ended"] = "running"
    """Whether it is still running."""
    seconds: float = 0.0
    """The time that it has used."""
    moves: int = 0
    """The moves that it has made."""
    stays: int = 0
    """How many turns at either setting the verdict rests on."""
    verdict: Verdict = Verdict()
    """The new setting against the old, on yield and resolution. The other rates are not judged."""
    ending: Ending | None = None
    """Why it ended.

    - `sure`: The verdict is sure.
    - `gave_more`: In a quick trial, one setting has surely given more.
    - `limit`: It reached its limit of time or moves.
    - `cancelled`: Its client cancelled it.
    - `client_lost`: Its client was silent for 3 s.
    - `interrupted`: Something else, such as another command or a turn by hand, came in between.
    - `failed`: It could not go on.
    - `found`, `no_peak`: A tune found the best setting, or found none.
    """
    reason: str = ""
    """The ending, as a sentence."""
    kept: Kept | None = None
    """Once it has ended: where it left the knobs. It is `unknown` only if the cluster could not tell."""
    setting: dict[str, float | str] = {}
    """The setting at which it ended."""
    epoch: int | None = None
    """The epoch of that setting."""
    report: tuple[str, ...] = ()
    """All of the above in words, with the headline first."""
    busy_unix_s: float = 0.0
    """The clock time at which it last took a turn, or had a move under way."""
    gave_more: Side | None = None
    """The setting that has surely given the higher yield during this trial. The jet may only have swung, so this is no
    verdict."""
    measured_ratio: float | None = None
    """The yield at the new setting over the yield at the old one."""
    tuning: Tuning | None = None
    """What a tune has found."""
    sent: int = 0
    """Internal: the number in the id of its newest move, which is stored before that move is sent."""
    checked: tuple[int, int] | None = None
    """Internal: a steady epoch up to which nobody had interfered, and its moves by then. None: the request's epoch."""


class ScreenedCounts(Snapshot, frozen=True):
    """A stay's frames with beam and jet that screening took for salt or ice. The counts are like those of its hits."""

    frames: int = 0
    sampled: int = 0
    answered: int = 0
    indexed: int = 0


class Ring(Snapshot, frozen=True):
    """The solvent ring of some frames with beam."""

    height: float  # The mean, in photons a pixel.
    error: float  # The standard error of that mean.
    monitor: float  # The beam monitor's mean, or 1 if the frames have none.
    dark: bool = False  # The frames have next to no photons, and no monitor shows that they had beam.


class Stay(Snapshot, frozen=True):
    """The counts of one turn at one setting. From `usable` to `resolution_a`, of frames with beam and jet."""

    captured: int
    included: int
    scattered: float  # Frames that are missing one by one, and so might have been picked for their content.
    usable: int
    hits: int
    sampled: int  # Hits that were sent for indexing, which is decided without looking at them.
    answered: int
    indexed: int
    resolution_a: float | None  # The median, also over the crystals in screened frames.
    no_jet: int = 0  # Frames with beam, and without jet.
    no_jet_hits: int = 0  # Those of them that were hits all the same.
    screened: ScreenedCounts = ScreenedCounts()
    ring: Ring | None = None  # None unless the frames are of the last few seconds.


def command_id(trial_id: str, move: int | str) -> str:
    return f"{COMMAND_PREFIX}{trial_id}-{move}"


def trial_behind(cause: str) -> str | None:
    """The id of the trial whose command opened an epoch."""
    return match[1] if (match := _COMMAND_ID.fullmatch(cause)) else None


def tune_behind(cause: str) -> str | None:
    """Like `trial_behind`, but only for a tune."""
    return trial_id if (trial_id := trial_behind(cause)) and trial_id.startswith(TUNE_PREFIX) else None


def has_won(cause: str) -> bool:
    return (match := _COMMAND_ID.fullmatch(cause)) is not None and match[2].startswith(TO_THE_WINNER)


def passing_epochs(causes: Mapping[int, str]) -> set[int]:
    """Those between the first and the last that one trial opened. That last epoch is an ordinary one."""
    trials = {number: trial_behind(it) for number, it in causes.items() if it.startswith(COMMAND_PREFIX)}
    opened = sorted(number for number, trial_id in trials.items() if trial_id)
    spans = (range(one, other) for one, other in pairwise(opened) if trials[one] == trials[other])
    return {number for span in spans for number in span if number in causes}


def is_turn(command_id: str) -> bool:
    """Whether this command of a trial is neither a marker nor its last move."""
    return command_id.rpartition("-")[2].isdecimal()
