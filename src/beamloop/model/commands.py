"""Steering commands and their replies."""

from typing import Annotated, Literal

import msgspec

from beamloop.model.exclusions import LeaveOut
from beamloop.model.indexing import Reindex

# Programs decide by these codes, never by the sentences beside them. docs/how-to/steering.md says what each one means.
RejectionCode = Literal[
    "invalid",
    "id_reused",
    "withdrawn",
    "after_undecided",
    "no_epoch",
    "wrong_epoch",
    "other_experiment",
    "in_transition",
    "nothing_moves",
    "no_separate_stop",
    "nothing_to_confirm",
    "overtaken_by_stop",
    "blocked",
    "trial_marker",
    "trial_not_running",
]
FailureCode = Literal["stopped", "refused", "missed", "timed_out", "given_up", "outdated"]

# A stop that is undecided by then halts the motors all the same. A standby needs less time to take over.
HALT_AFTER_S = 1.0


class Command(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Exactly one of `set`, `step`, `stop`, `confirm`, `reindex`, `leave_out`, `take_back` and `withdraw` is given.

    A `note` may go with any of them, or stand alone.
    """

    id: str
    epoch: Annotated[int, msgspec.Meta(ge=-(2**62), le=2**62)]  # The one that the sender believes is current.
    set: dict[str, float | str] = {}
    step: dict[str, float] = {}
    stop: bool = False
    after: str | None = None  # The same client's previous command.
    cell: str | None = None  # With a new `sample`: the text of its cell file, or "none".
    by: str = ""  # Who says they sent it.
    confirm: bool = False  # A person has done what the current epoch waits for.
    experiment: str = ""  # That of the result which showed `epoch`. In any other, only a stop is carried out.
    reindex: Reindex | None = None
    # Takes back the command with this id. The reply is that command's: a rejection, unless it was accepted before.
    withdraw: bool = False
    # With `set`, `step` or `stop`: epochs in which nobody has moved anything do not make it outdated.
    across_series: bool = False
    # How many commands had been decided when it was issued. A move is rejected if a stop has come since.
    decisions: Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)] | None = None
    only: str | None = (
        None  # With `stop`: the id of a move. Only its knobs halt, and only while it is under way.
    )
    leave_out: LeaveOut | None = None
    take_back: Annotated[int, msgspec.Meta(ge=1, le=2**62)] | None = None  # The number of an exclusion.
    note: Annotated[str, msgspec.Meta(max_length=1000)] = ""  # For the logbook, such as why a move was made.

    @property
    def edits_data_sets(self) -> bool:
        return bool(self.leave_out or self.take_back)

    @property
    def is_note(self) -> bool:
        acts = self.set or self.step or self.stop or self.confirm or self.reindex or self.withdraw
        return bool(self.note) and not (acts or self.edits_data_sets)

    @property
    def only_records(self) -> bool:
        """Such a command moves nothing, ends no epoch and no trial, and gets no `order`. Its `epoch` is ignored."""
        return self.edits_data_sets or self.is_note


class Reply(msgspec.Struct, frozen=True, omit_defaults=True):
    status: Literal["accepted", "rejected", "unknown"]
    id: str
    order: int | None = None
    reason: str | None = None
    # On a rejection, the current epoch. On acceptance, the epoch that a move has ended, if it named an earlier one.
    epoch: int | None = None
    code: RejectionCode | None = None  # The kind of a rejection. Its `reason` may be reworded.


class Decision(msgspec.Struct, frozen=True, omit_defaults=True):
    """The log's entry for one command. Its reply never changes."""

    number: int  # Counts all decisions, from 1. `reply.order` counts the accepted ones.
    command: Command
    sender: str  # What the server knew of the client. `command.by` is only a claim.
    reply: Reply
    state: Literal["rejected", "accepted", "started", "settled", "failed"]
    targets: dict[str, float | str] = {}  # Absolute, also for a `step`.
    failure: str = ""
    reindexed: dict[int, int] = {}  # By epoch: the new indexing version that it gave.
    failure_code: FailureCode | None = None  # The kind of `failure`, which is for people and may be reworded.
    too_late: bool = False  # Of a stop: the move that it was to halt has reached its targets all the same.
    exclusion: int | None = None  # The number of the one that it made, or took back.
    unix_s: float | None = None  # When it was decided, by the agent's clock. Release 0.6 did not say.
