"""Steering commands and their replies."""

from typing import Annotated, Literal

import msgspec

from beamloop.model.exclusions import LeaveOut
from beamloop.model.indexing import Reindex

# Programs decide by these codes, never by the sentences beside them. `Reply` and `Decision` say what each one means.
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
    """The body of `POST /commands`. Give exactly one of `set`, `step`, `stop`, `confirm`, `reindex`, `leave_out`,
    `take_back` and `withdraw`. A `note` may go with any of them, or stand alone."""

    id: str
    """A unique name of at most 200 characters. Names that begin with `try-` are reserved for trials."""
    epoch: Annotated[int, msgspec.Meta(ge=-(2**62), le=2**62)]
    """The epoch that the sender believes to be current."""
    set: dict[str, float | str] = {}
    """The targets, such as `{"jet_um": 5}`."""
    step: dict[str, float] = {}
    """Relative moves. They are added to that epoch's setting once, when the command is accepted."""
    stop: bool = False
    """Halts the motors."""
    after: str | None = None
    """The id of the same client's previous command, which must be decided first."""
    cell: str | None = None
    """With a new `sample`, or its `confirm`: the text of its cell file, or "none" if the cell is unknown."""
    by: str = ""
    """The sender's name, which colleagues see. It is not checked."""
    confirm: bool = False
    """Says that a person has set the manual knob for which the current epoch waits."""
    experiment: str = ""
    """The `experiment` of the result that showed `epoch`. Any other experiment rejects the command, unless it is a
    stop."""
    reindex: Reindex | None = None
    """Corrects the geometry or the cell, and has earlier hits indexed again."""
    withdraw: bool = False
    """Takes back the command with this `id`. The reply is that command's: a rejection, unless it was accepted before.
    """
    across_series: bool = False
    """With `set`, `step` or `stop`: the command also holds for later epochs, unless something has been moved or changed
    since. So arming the detector does not outdate it."""
    decisions: Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)] | None = None
    """The `count` of `GET /decisions` when the command was issued. A move is rejected if anybody's stop has come since.
    """
    only: str | None = None
    """With `stop`: the id of one move. Only that move's knobs halt, and only while it is under way."""
    leave_out: LeaveOut | None = None
    """Leaves some frames out of their data sets."""
    take_back: Annotated[int, msgspec.Meta(ge=1, le=2**62)] | None = None
    """The number of an earlier `leave_out`, whose frames are to count again."""
    note: Annotated[str, msgspec.Meta(max_length=1000)] = ""
    """An entry of up to 1,000 characters for the logbook, such as why a move was made."""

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
    """The answer to a command."""

    status: Literal["accepted", "rejected", "unknown"]
    """What has become of the command.

    - `accepted` (HTTP 200): It is carried out once, or else its decision becomes `failed` and says why.
    - `rejected` (HTTP 409): It has moved nothing, and never will. Send a new command under a new id.
    - `unknown` (HTTP 503): No agent answered within 3 s, and it may have been accepted. Send it again with the same id.
    """
    id: str
    """The command's id."""
    order: int | None = None
    """Its place among the accepted commands."""
    reason: str | None = None
    """Why it was not accepted, as a sentence for people. Any release may reword it."""
    epoch: int | None = None
    """For a rejection, the current epoch. For an accepted move, the epoch that it ended, if it named an earlier one."""
    code: RejectionCode | None = None
    """Why it was rejected, for programs.

    - `wrong_epoch`: Its epoch is outdated, or has not begun.
    - `other_experiment`: It names another experiment.
    - `in_transition`: The setting has not settled yet.
    - `overtaken_by_stop`: A stop came while it may have been on its way.
    - `nothing_moves`, `nothing_to_confirm`: The stop or the confirmation is not needed.
    - `no_separate_stop`: The stop has `only`, but the gateway has other knobs too, and no `stop_knobs`.
    - `blocked`: Moves must wait for a former agent, or for a frame counter that has fallen back.
    - `no_epoch`: The detector has not been armed yet.
    - `id_reused`: Another command has had this id.
    - `withdrawn`: Its sender has taken it back.
    - `after_undecided`: The command named in `after` has not been decided.
    - `trial_marker`: It only marks the beginning or the end of a trial.
    - `trial_not_running`: Its trial is over.
    - `invalid`: Something else is wrong with it, such as a target beyond the limits.
    """


class Decision(msgspec.Struct, frozen=True, omit_defaults=True):
    """The record of one command, from `client.decision(reply)` or `GET /commands/{id}`."""

    number: int
    """Its place among all decisions, from 1."""
    command: Command
    """The command as it was sent."""
    sender: str
    """What the server knew of the client, such as its address."""
    reply: Reply
    """The reply, which never changes."""
    state: Literal["rejected", "accepted", "started", "settled", "failed"]
    """How far the command has come."""
    targets: dict[str, float | str] = {}
    """The absolute targets, also for a `step`."""
    failure: str = ""
    """Why the move failed, as a sentence for people. Any release may reword it."""
    reindexed: dict[int, int] = {}
    """For a `reindex`: the new indexing version of each epoch."""
    failure_code: FailureCode | None = None
    """Why the move failed, for programs.

    - `stopped`: A stop has halted the move, or has taken the place of this stop.
    - `refused`: The instrument or an edge node declined it.
    - `missed`: The knobs came to rest elsewhere.
    - `outdated`: A knob had moved before the command could be sent to the instrument.
    - `timed_out`: It took too long to finish.
    - `given_up`: It could not be sent in time.
    """
    too_late: bool = False
    """For a stop: whether the move reached its targets all the same."""
    exclusion: int | None = None
    """The number of the `leave_out` that this command made or took back."""
    unix_s: float | None = None
    """When it was decided, by the agent's clock. Decisions from before release 0.7 lack it."""
