"""A trial: an old and a new setting take turns in a random order, until it is sure which is better."""

import re
from collections.abc import Mapping
from typing import Annotated, Literal

import msgspec

from beamloop.model.results import Snapshot, Verdict

DEFAULT_SECONDS, DEFAULT_MOVES = 120.0, 60
COMMAND_PREFIX = "try-"
# The id of a trial's command ends in the number of its move. The last ends in one of these, and then in the number of
# the attempt if it had to be sent again.
TO_THE_WINNER, BACK = "won", "back"
TO_WHAT_GAVE_MORE = "kept"  # Of a quick trial. It is no win, so the other setting has not lost.
BEGIN, END = "begin", "end"  # These two move nothing. The agent accepts a trial's moves only between them.
_LAST_MOVES = f"{TO_THE_WINNER}|{TO_WHAT_GAVE_MORE}|{BACK}"
_COMMAND_ID = re.compile(rf"{COMMAND_PREFIX}(.+)-([0-9]+|{BEGIN}|{END}|(?:{_LAST_MOVES})[0-9]*)")
ID_PATTERN = "^[A-Za-z0-9_-]{1,64}$"

Side = Literal["old", "new"]
Kept = Literal["old", "new", "other", "unknown"]
Ending = Literal["sure", "gave_more", "limit", "cancelled", "client_lost", "interrupted", "failed"]


class TrialRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Exactly one of `set` and `step` gives the new setting. The old one is that of `epoch`."""

    id: Annotated[str, msgspec.Meta(pattern=ID_PATTERN)]
    epoch: Annotated[int, msgspec.Meta(ge=0, le=2**62)]
    set: dict[str, float | str] = {}
    step: dict[str, float] = {}
    # Both limits include the last move, to the setting that is kept.
    max_seconds: Annotated[float, msgspec.Meta(ge=5, le=3600)] = DEFAULT_SECONDS
    max_moves: Annotated[int, msgspec.Meta(ge=4, le=500)] = DEFAULT_MOVES
    by: Annotated[str, msgspec.Meta(max_length=100)] = ""
    experiment: str = ""
    decisions: int | None = None  # As in a command.
    quick: bool = False  # End as soon as one setting has surely given more, and keep it. That is no verdict.


class Trial(Snapshot, frozen=True):
    """How far a trial has come, or how it ended."""

    request: TrialRequest
    old: dict[str, float | str]  # These two hold only the knobs that take turns.
    new: dict[str, float | str]
    state: Literal["running", "ended"] = "running"
    seconds: float = 0.0
    moves: int = 0
    stays: int = 0  # Those that the verdict rests on.
    verdict: Verdict = Verdict()  # The new setting against the old, on yield and resolution.
    ending: Ending | None = None
    reason: str = ""  # The ending, as a sentence.
    # Once it has ended: where it left the knobs. "unknown" only if the cluster could not tell.
    kept: Kept | None = None
    setting: dict[str, float | str] = {}
    epoch: int | None = None
    report: tuple[str, ...] = ()  # All of the above in words, the headline first.
    busy_unix_s: float = 0.0  # The clock time at which it last took a turn, or had a move under way.
    # The setting that has surely given the higher yield during this trial. It may only have swung: this is no verdict.
    gave_more: Side | None = None
    measured_ratio: float | None = None  # The yield of the new setting's stays over that of the old one's.


class ScreenedCounts(Snapshot, frozen=True):
    """A stay's frames with beam and jet that screening took for salt or ice. The counts are like those of its hits."""

    frames: int = 0
    sampled: int = 0
    answered: int = 0
    indexed: int = 0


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


def command_id(trial_id: str, move: int | str) -> str:
    return f"{COMMAND_PREFIX}{trial_id}-{move}"


def trial_behind(cause: str) -> str | None:
    """The id of the trial whose command opened an epoch."""
    return match[1] if (match := _COMMAND_ID.fullmatch(cause)) else None


def has_won(cause: str) -> bool:
    return (match := _COMMAND_ID.fullmatch(cause)) is not None and match[2].startswith(TO_THE_WINNER)


def passing_epochs(causes: Mapping[int, str]) -> set[int]:
    """Those that one trial both opened and ended. The epoch at which a trial ends is an ordinary one."""
    trials = {number: trial_behind(it) for number, it in causes.items() if it.startswith(COMMAND_PREFIX)}
    return {number for number, trial_id in trials.items() if trial_id and trials.get(number + 1) == trial_id}
