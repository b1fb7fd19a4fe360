"""Decides commands, and follows the accepted one from `accepted` through `started` to `settled` or `failed`. Pure.

At most one command is under way. A gateway ignores an order that it has seen, and refuses one from before it
started, so a successor sends it again. A motor record cannot, so an agent commits that it is about to write. Its
successor then does not, and moves no record until that agent has stood down.
"""

from collections.abc import Callable
from typing import Literal

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.config.detector import Thresholds
from beamloop.config.instrument import RELOAD
from beamloop.control.agent import rules
from beamloop.control.agent.evidence import differing
from beamloop.control.agent.recent_changes import command_words, setting_words, who_sent, with_change
from beamloop.control.agent.state import AgentState, LastStop, Order
from beamloop.control.agent.trial_lock import ENDS_A_TRIAL, is_beginning
from beamloop.control.instrument import TURNED_MEANWHILE, Setting
from beamloop.control.reasons import Failure, Rejected, code_of, failure_of, lasting_failure, with_failure
from beamloop.control.steering import command_key
from beamloop.errors import InputError
from beamloop.model.commands import Command, Decision, Reply
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import Reindex
from beamloop.model.trials import trial_behind


class CommandLog:
    def __init__(
        self, cluster: Cluster, head: AgentState, agent: str, now: float, unix_time: Callable[[], float]
    ) -> None:
        self._unix_time = unix_time
        self._cluster = cluster
        self._config = cluster.instrument
        self._head = head
        self._unwritten: list[Decision] = []
        is_unsent = head.move is not None and head.move.state == "accepted" and bool(head.move.targets)
        self._timed_from = now - is_unsent * max(unix_time() - head.move_unix_s, 0.0)
        self._inherited_order = 0 if head.move_withheld else head.order  # A predecessor may have sent it.
        self._first_rest_at: float | None = None
        if (move := head.move) and move.state == "accepted":
            may_be_written = bool(move.targets) and head.told_records[0] == move.reply.order
            if may_be_written:
                head.blockers += (head.agent,)
            if may_be_written or move.failure_code:
                self._start(failure_of(move))
        head.agent = agent
        head.blockers = tuple(sorted(set(head.blockers) - {"", agent}))

    @property
    def waits_for_person(self) -> bool:
        move = self._head.move
        return (
            move is not None
            and move.state == "accepted"
            and "manual" in rules.kinds(self._config, move.targets)
        )

    @property
    def _is_called_off(self) -> bool:
        return self._head.calls_off_move(may_be_sent=self._head.order == self._inherited_order)

    @property
    def _is_made(self) -> bool:
        """Whether the change under way is known to be past stopping, though its transition goes on."""
        head = self._head
        if (move := head.move) is None:
            return False
        is_confirmed = move.command.confirm and bool(move.targets)
        return move.too_late or is_confirmed or (head.retuning and not head.loading)

    @property
    def changed(self) -> bool:
        return bool(self._unwritten)

    def decide(
        self,
        command: Command,
        sender: str,
        turn: rules.Turn,
        earlier: Decision | None,
        now: float,
        plan: Callable[[Reindex], dict[int, int]],
        exclude: Callable[[Command], int],
    ) -> Reply:
        """`earlier` is the decision already made under this id. `plan` gives each epoch's new version, or raises.

        `exclude` carries out a command that edits the data sets and gives its exclusion's number, or raises.
        """
        stored = Command(command.id[: rules.MAX_TEXT_CHARS], command.epoch)
        try:
            rules.check_size(command)
            stored = command
            if earlier:
                if rules.same_content(earlier.command, command):
                    return earlier.reply
                raise Rejected(
                    "id_reused", f"The id {command.id!r} was used for another command. Choose a new id."
                )
            if command.withdraw:
                raise Rejected("withdrawn", "Its sender withdrew it before it was decided.")
            if command.only_records:
                rules.check_after(command, turn)
                reply, exclusion = (
                    Reply("accepted", command.id),
                    None if command.is_note else exclude(command),
                )
                return self._log(command, sender, reply, "settled", {}, exclusion=exclusion).reply
            if is_beginning(command):
                _check_epoch_of_beginning(command, turn)
            self._head.trial_lock.check(command)
            targets = self._targets(command, ended := rules.check_turn(command, turn))
            if command.set or command.step:
                self._check_no_stop_since(command)
            stop_only = rules.knobs_to_stop(command, turn, self._config)
            cell = rules.cell_of(command, targets)
            reindexed = plan(command.reindex) if command.reindex else {}
        except InputError as error:
            current = rules.epoch_to_name(command, turn)
            reply = Reply("rejected", stored.id, reason=str(error), epoch=current, code=code_of(error))
            if stored.id == command.id and self._head.trial_lock.is_interrupted_by(stored):
                self._head.trial_lock = self._head.trial_lock.after(stored, self._head.decisions)
                reply = replace(reply, reason=self._reason_with_the_trials_end(reply, stored))
            if earlier is None and stored.id == command.id:
                self._log(stored, sender, reply, "rejected", {})
            return reply
        head, self._timed_from, self._first_rest_at = self._head, now, None
        if cell or not (command.stop or command.confirm):  # A stop may come when the sample is in already.
            head.cell_asked = cell
        too_late = command.stop and self._is_made
        if head.move:
            self._end_move_by(command, sender, head.move)
        if command.confirm and targets:
            head.held = head.held | targets
        elif command.confirm:
            head.blockers = ()
        head.order += 1
        head.stop_only = stop_only
        head.commanded = head.commanded | targets
        is_carried_over = ended.number != command.epoch and not command.stop
        reply = Reply("accepted", command.id, head.order, epoch=ended.number if is_carried_over else None)
        if command.reindex:
            decision = self._log(command, sender, reply, "settled", {}, reindexed)
        else:
            state: Literal["started", "accepted"] = "started" if command.confirm else "accepted"
            decision = self._log(command, sender, reply, state, targets)
            head.move = self._unwritten[-1] = replace(decision, too_late=too_late)
        words = command_words(decision, head.setting)
        head.recent_changes = with_change(head.recent_changes, ended.number, words)
        return reply

    def order_due(self, now: float, *, at_rest: bool, separate_stops: bool) -> Order | None:
        """What must be done, once all changes are committed. The same until `on_ordered`."""
        if (move := self._head.move) is None or move.reply.order is None or self.waits_for_person:
            return None
        moving = not at_rest and not self._head.retuning  # Loading has a limit of its own.
        unsent = move.state == "accepted"
        if self._is_called_off and (unsent or (moving and _may_run(move))):
            knobs = tuple(move.targets)
            only = knobs if separate_stops or not rules.share_a_gateway(self._config, knobs) else ()
            return Order(move.reply.order, move.command.id, {}, self._head.move_stamp, only)
        limit_s = rules.send_within_s(self._config, move) if unsent else self._config.move_timeout_s
        overdue = moving and now - self._timed_from > limit_s
        if unsent or (overdue and move.failure_code != "timed_out"):
            targets = {} if overdue else move.targets
            return Order(
                move.reply.order, move.command.id, targets, self._head.move_stamp, self._head.stop_only
            )
        return None

    def on_settled(self, since: float, values: Setting, now: float) -> None:
        """The knobs have rested at `values` from `since` on. That shows what has become of a stopped move."""
        head = self._head
        if head.move and (stopped := head.stopped_move):
            arrived = not differing(self._config, stopped.targets, values)
            self._finish(stopped, lasting_failure(stopped, arrived=arrived))
            head.move, head.stopped_move = replace(head.move, too_late=arrived), None
            self._unwritten.append(head.move)  # Its sender must not have to wait for the knobs' lags.
        # The motion after a command's first rest may be a person's, so it gets the whole time limit.
        if self._first_rest_at in (None, since):
            self._first_rest_at, self._timed_from = since, now

    def on_outdated(self, knobs: list[str]) -> None:
        """Fail the move under way without sending it, since these knobs have moved after it was accepted."""
        reason = f"{' and '.join(knobs)} had moved meanwhile, so the move was not sent, or not sent again."
        self._start(Failure("outdated", reason))

    def on_halt(self, stop: Command, sender: str) -> None:
        """The move under way is halted for a stop that is not decided yet. If it is unsent, it stays so."""
        move = self._head.move
        if move and rules.moves_motors(self._config, move.targets) and not move.failure_code:
            self._start(_stopped_by(stop, sender, move))

    def is_current(self, order: Order) -> bool:
        return self._head.move is not None and self._head.move.reply.order == order.order

    def on_ordered(self, order: Order, refusal: str) -> None:
        failure = (
            Failure("outdated" if TURNED_MEANWHILE in refusal else "refused", refusal) if refusal else None
        )
        if (move := self._head.move) and order.targets and move.failure_code:  # It was halted on its way.
            failure = failure_of(move)
        elif move and (order.targets != move.targets or move.state == "started"):
            is_early = move.state == "accepted" and trial_behind(move.command.id)
            outcome = f"could not be stopped. {refusal}" if refusal else "was stopped."
            too_long = f"It took more than {self._config.move_timeout_s:g} s, and {outcome}"
            failure = rules.given_up(self._config, move) if is_early else Failure("timed_out", too_long)
            if self._is_called_off and _may_run(move):
                outcome = "was not sent." if self._head.move_withheld else outcome
                failure = Failure(
                    "given_up" if is_early else "stopped", f"It outlasted its trial, and {outcome}"
                )
        self._start(failure)

    def conclude(self, failure: Failure | None) -> None:
        """The transition has ended."""
        if request := self._head.confirmed_move:
            self._finish(request, None)
        self._head.confirmed_move = None
        self._end_move(failure)

    def _end_move(self, failure: Failure | None) -> None:
        if move := self._head.move:
            if move.reply.order == self._head.reduction.order:  # It is committed, and so is made in full.
                failure = None
            self._finish(move, failure)
        self._head.move = None

    def take_writes(self) -> dict[str, bytes]:
        decisions, self._unwritten = self._unwritten, []
        return {command_key(decision.command.id): msgspec.json.encode(decision) for decision in decisions}

    def _targets(self, command: Command, epoch: Epoch) -> Setting:
        head = self._head
        if command.confirm:
            if head.move and self.waits_for_person:
                return head.move.targets
            if not head.blockers or epoch.kind != "steady":
                raise Rejected("nothing_to_confirm", "Nothing is waiting to be confirmed.")
        # The agent's own cluster file may lack an edit that is in force.
        thresholds = {
            name: getattr(epoch.setup, name) for name in Thresholds.__struct_fields__ if epoch.setup
        }
        targets = rules.targets_of(command, self._cluster, thresholds | epoch.setting)
        if head.blockers and "record" in rules.kinds(self._config, targets):
            raise Rejected("blocked", blocked_notice(head.blockers[0]))
        return targets

    def _reason_with_the_trials_end(self, rejection: Reply, command: Command) -> str:
        """The usual reason names the trial's last accepted move, which may now never be made."""
        head, reason = self._head, rejection.reason
        if rejection.code in ("wrong_epoch", "in_transition") and not command.stop:
            reason = "A trial was moving the knobs."
        place = f"They last rested at {setting_words(head.setting)}"
        if head.move and head.move.targets and not head.calls_off_move():
            place += f", and are on their way to {setting_words(head.move.targets)}"
        return f"{reason} {ENDS_A_TRIAL} {place}."

    def _check_no_stop_since(self, move: Command) -> None:
        stop = self._head.last_stop
        if stop.has_overtaken(move) or stop.may_have_overtaken(move):
            date = f' with "decisions": {self._head.decisions}' if move.decisions is None else ""
            raise Rejected(
                "overtaken_by_stop",
                f"{stop.by or 'Somebody'} sent Stop while this command may have been on its way. "
                f"If it is still wanted, send a new one{date}.",
            )

    def _end_move_by(self, command: Command, sender: str, move: Decision) -> None:
        """`command` is a stop or a confirmation. Motors may have arrived already, or do so before they hear of it."""
        failure = _stopped_by(command, sender, move)
        if command.stop and rules.moves_motors(self._config, move.targets) and not self._head.move_withheld:
            self._start(failure)
            self._head.stopped_move = self._head.move
        elif command.stop:
            self._end_move(None if move.command.confirm and move.targets else failure)
        else:
            self._start(None)
            self._head.confirmed_move = self._head.move

    def _finish(self, move: Decision, failure: Failure | None) -> None:
        self._unwritten.append(with_failure(replace(move, state="failed" if failure else "settled"), failure))

    def _start(self, failure: Failure | None) -> None:
        if move := self._head.move:
            self._head.move = with_failure(replace(move, state="started"), failure)
            self._unwritten.append(self._head.move)

    def _log(
        self,
        command: Command,
        sender: str,
        reply: Reply,
        state: Literal["rejected", "accepted", "started", "settled"],
        targets: Setting,
        reindexed: dict[int, int] | None = None,
        exclusion: int | None = None,
    ) -> Decision:
        self._head.decisions += 1
        if command.stop and not self._head.trial_lock.has_outlived(command):
            stop = LastStop(self._head.decisions, command.id, command.by, self._unix_time(), reply.epoch)
            self._head.last_stop = stop
        elif targets.keys() - {RELOAD} and not command.confirm:  # The agent reloads by itself.
            self._head.last_stop = LastStop()
        is_outdated = reply.code == "wrong_epoch" or self._head.last_stop.has_overtaken(command)
        if not (is_beginning(command) and is_outdated):
            self._head.trial_lock = self._head.trial_lock.after(command, self._head.decisions)
        sender = sender[: rules.MAX_TEXT_CHARS]
        self._unwritten.append(
            Decision(
                self._head.decisions,
                command,
                sender,
                reply,
                state,
                targets,
                reindexed=reindexed or {},
                exclusion=exclusion,
                unix_s=round(self._unix_time(), 3),
            )
        )
        return self._unwritten[-1]


def _check_epoch_of_beginning(marker: Command, turn: rules.Turn) -> None:
    """A trial begins only against an epoch against which a move could be made."""
    try:
        rules.check_turn(replace(marker, step={"": 0.0}, across_series=True), turn)
    except Rejected as error:
        if error.code == "wrong_epoch":
            raise


def _may_run(move: Decision) -> bool:
    """One motor may run though another has refused."""
    return move.failure_code in (None, "refused")


def _stopped_by(command: Command, sender: str, move: Decision) -> Failure:
    who = who_sent(command, sender, nameless="a client")
    return failure_of(move) or Failure("stopped", f"It was stopped by {who}.")


def blocked_notice(agent: str) -> str:
    return (
        f"EPICS motors stay blocked while {agent} may still send a move. Start that agent again, or make sure "
        f"that its machine is off and run: beamloop steer --confirm {agent}=off"
    )
