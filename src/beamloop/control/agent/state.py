"""What an agent leaves in the store for its successor, and the changes that are on their way there.

The agent decides in memory and commits afterwards, in order. No client hears a reply, no counter a run or a trial lock
and no motor a command before it is committed.
"""

import math
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec

from beamloop.config.instrument import REDUCTION_KNOBS, InstrumentConfig
from beamloop.control.agent.recent_changes import RecentChange
from beamloop.control.agent.trial_lock import TrialLock
from beamloop.control.instrument import Setting
from beamloop.control.old_records.head import migrate
from beamloop.control.reduction import Reduction
from beamloop.control.unknown_fields import decode_stored
from beamloop.errors import Unreachable
from beamloop.model.commands import Command, Decision
from beamloop.model.epochs import Watermark
from beamloop.model.indexing import Indexer
from beamloop.model.tags import Tagging
from beamloop.model.trials import trial_behind
from beamloop.storage.copies import Domain

HEAD_KEY = "agent/head"
MAX_UNCOMMITTED = 1000  # Beyond it the agent resigns, and its successor starts from what the store has.


class Order(NamedTuple):
    """An accepted command, as the knobs hear of it. No targets: stop."""

    order: int
    command: str
    targets: Setting
    stamp: str  # Of the knobs, before it was first sent.
    only: tuple[str, ...] = ()  # Limits a stop to these knobs.

    @property
    def step(self) -> tuple[int, bool]:
        """A move that takes too long is stopped under its own number."""
        return self.order, not self.targets


class LastStop(msgspec.Struct, frozen=True):
    """Unless a move has been accepted since. One that was on its way must not be made after it, accepted or not."""

    decision: int = 0  # Its number.
    id: str = ""
    by: str = ""
    unix_s: float = 0.0
    epoch: int | None = None  # The current one, if the stop was rejected and so did not end it.

    def has_overtaken(self, command: Command) -> bool:
        is_older = command.decisions is not None and command.decisions < self.decision
        return is_older and command.after != self.id

    def may_have_overtaken(self, command: Command) -> bool:
        """Whether a move leaves open that it is older than this stop. A trial's are guarded by its trial lock."""
        is_undated = command.decisions is None and command.after != self.id
        return is_undated and command.epoch == self.epoch and not trial_behind(command.id)


class PermittedCounter(msgspec.Struct, frozen=True):
    """A counter that release 0.5 let choose runs from `next_run` on: see `old_records.head.end_permit`."""

    name: str = ""
    next_run: int = 0
    unix_s: float = 0.0
    # Earlier counters may have used the runs up to this one.
    highest_used_run: int = msgspec.field(default=0, name="run_floor")


class AgentState(msgspec.Struct):
    runs: dict[str, int] = {}  # Of the newest series, oldest first.
    setting: Setting = {}  # These four are of the last steady epoch.
    readback: Setting = {}
    stamp: str = ""
    cell: str = ""
    cell_on_file: str = ""  # The cluster's own, as an agent last read it.
    indexer: Indexer = Indexer()  # The cluster's, likewise.
    tagging: Tagging = Tagging()  # The cluster's, likewise.
    cell_asked: str | None = None  # With the new sample among `commanded`.
    commanded: Setting = {}  # The targets of the commands since that epoch, stopped ones included.
    held: Setting = {}  # Knobs that a person has set and confirmed.
    reduction: Reduction = Reduction()
    agent: str = ""  # Who wrote this.
    blockers: tuple[str, ...] = ()  # The agents that may still send a move to a motor record.
    blocked_by: str = ""  # One such agent, as 0.4.0 stored it. It is read into `blockers`.
    decisions: int = 0
    order: int = 0
    last_stop: LastStop = LastStop()
    move: Decision | None = None  # The command under way.
    stop_only: tuple[str, ...] = ()  # The knobs that it halts, if it is a stop that is not for all.
    stopped_move: Decision | None = None  # The move that it stops, until the knobs rest and show its outcome.
    confirmed_move: Decision | None = None  # A request that a person has confirmed, until its lag has passed.
    move_stamp: str = ""  # Of the knobs, when that was accepted.
    # The knobs were silent then. So it is sent only after a commit that clears this, and any agent may give it a stamp.
    move_withheld: bool = False
    move_unix_s: float = 0.0  # When that was accepted, so that a successor does not send one that is stale.
    # The newest order that the motor records may have got, and whether that was its stop.
    told_records: tuple[int, bool] = (0, False)
    unstopped: tuple[str, ...] = ()  # The knobs whose records that stop has found away.
    stop_refusals: tuple[str, ...] = ()  # Why others have ignored it.
    counter_rests: bool = False  # So its last rise does not tell a successor when it was last read.
    ended_run: int = 0  # The newest whose end the counter has reported.
    series_unlisted: bool = (
        False  # The counter has left out the current series, so its count may be of any age.
    )
    # How long the readback took to show each of the latest moves, or 0 if it kept to its declared lag.
    readback_delays_s: tuple[float, ...] = ()
    recent_changes: tuple[RecentChange, ...] = ()
    trial_lock: TrialLock = msgspec.field(default=TrialLock(), name="permit")
    counter: PermittedCounter = PermittedCounter()
    first_format: int = 1  # The newest that the build knew which opened the first epoch.
    dispensable: tuple[Domain, ...] = ()  # Every failure domain that a watermark may still call so.

    @property
    def motion(self) -> Order | None:
        """The move under way, even if a stop has been accepted that the motors may not have heard."""
        for move in self.move, self.stopped_move:
            if move and move.targets and move.reply.order:
                return Order(move.reply.order, move.command.id, move.targets, "")
        return None

    def calls_off_move(self, *, may_be_sent: bool = False) -> bool:
        if (move := self.move) is None:
            return False
        return self.trial_lock.calls_off(
            move, is_begun=may_be_sent or self.told_records == (move.reply.order, False)
        )

    @property
    def retuning(self) -> bool:
        """Whether the command under way changes the reduction."""
        return bool(self.move and self.move.targets.keys() & REDUCTION_KNOBS)

    @property
    def loading(self) -> bool:
        return self.retuning and self.reduction.order < self.order

    def fit_held(self, config: InstrumentConfig) -> None:
        """A knob that took names may have been given `limits`. If it holds no number, it has its `start`."""
        for name, value in list(self.held.items()):
            if isinstance(value, str) and name in config.knobs and config.knobs[name].limits:
                del self.held[name]
                with suppress(ValueError):
                    if math.isfinite(float(value)):
                        self.held[name] = float(value)


def decode_head(entry: bytes | None) -> AgentState:
    """The head that an agent of any release has stored, or that of a new experiment if there is no entry."""
    head = decode_stored(entry or b"{}", AgentState)
    migrate(head)
    return head


class Change(NamedTuple):
    writes: dict[str, bytes]  # They leave the store consistent.
    watermark: Watermark | None  # Among the writes.
    made_at: float


class Changes:
    """Numbered from 1."""

    def __init__(self) -> None:
        self.uncommitted: deque[Change] = deque()
        self.committed = 0

    @property
    def newest(self) -> int:
        return self.committed + len(self.uncommitted)

    def add(self, change: Change) -> None:
        self.uncommitted.append(change)

    def put_first(self, inherited: Sequence[Change]) -> None:
        """Queue a predecessor's changes before anything is committed. They take the numbers up to 0."""
        self.uncommitted.extendleft(reversed(inherited))
        self.committed -= len(inherited)

    def check_bound(self) -> None:
        if len(self.uncommitted) > MAX_UNCOMMITTED:
            raise Unreachable(f"More than {MAX_UNCOMMITTED} changes are waiting to be committed.")

    def mark_committed(self, count: int) -> None:
        for _ in range(count):
            self.uncommitted.popleft()
        self.committed += count
