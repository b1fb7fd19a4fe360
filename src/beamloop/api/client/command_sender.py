"""One client's commands: the epoch that each is issued against, and their way to a decision.

- A command names the epoch that its sender was shown. Only the sender's own commands, and the detector, advance it.
- A command keeps its id through every retry, so it applies at most once.
- A stop needs no result, and waits for no other command. Whatever was asked for before it and is undecided is from
  then on sent only as a withdrawal.
- A move names how many commands had been decided when it was issued, so that anybody's later stop holds against it.
"""

import math
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, NamedTuple, TypeVar
from urllib.parse import quote, urlencode

import msgspec
from msgspec.structs import replace

from beamloop.api.client.known_epochs import KnownEpochs, Mark, mark_of
from beamloop.api.client.transport import Transport, decoded, refusal
from beamloop.api.documents import MAX_OWN_COMMANDS, Decisions, Sequel
from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.model import trials
from beamloop.model.commands import HALT_AFTER_S, Command, Decision, Reply
from beamloop.model.results import Result
from beamloop.model.trials import TrialRequest

R = TypeVar("R", Command, TrialRequest)

RETRY_PAUSE_S = 0.05
NO_EPOCH = -1  # A command against it is rejected, with the number of the current one.


class _Stop(NamedTuple):
    command: Command
    any_epoch: bool  # Its sender has named none.
    any_id: bool


class _Undecided(NamedTuple):
    command: Command
    stops: int  # How many had been asked for when it was.


class _Errand(NamedTuple):
    command: Command
    go_on: Callable[[float], Reply]  # Until this deadline.


class CommandSender:
    """Safe to share between threads, and a signal handler may send a stop.

    `newest` fetches the current result, which the caller is not shown.
    """

    def __init__(self, transport: Transport, newest: Callable[[], Result]) -> None:
        self._transport, self._newest = transport, newest
        self._in_turn = threading.RLock()
        self._showing = threading.RLock()
        self._decisions = 0  # As last heard.
        self._begin_experiment()
        self._own: deque[str] = deque(maxlen=MAX_OWN_COMMANDS)  # The ids of accepted commands.
        self._undecided: dict[str, _Undecided] = {}
        self._errand: _Errand | None = None  # The last command, if it is a stop or has not been sent.
        self._stop_unheard = False
        self._count_unheard = (
            False  # So a move spends no more of its time on a question that it can do without.
        )
        self._sent_anew: dict[str, str] = {}  # By the id of a stop that was outdated: that of the next.
        self.stops = 0  # How many have been asked for.
        self.experiment = ""  # That of the last result shown. Epochs are numbered anew in each.
        self.last_command: Command | None = None

    def note_shown(self, result: Result) -> None:
        with self._showing:
            if self.experiment not in ("", result.experiment):
                self._begin_experiment()
            self.experiment = result.experiment
            self._shown[result.kind].note(mark_of(result))

    def note_trial_ended(self, trial_id: str, epoch: int) -> None:
        """Remember the epoch in which a trial ended.

        It rests on the trial's end, if that is logged, since a backup may have been made during the trial.
        """
        mark = Mark(epoch, trials.command_id(trial_id, trials.END))
        if self.moved_from.is_undone(mark):
            mark = Mark(epoch, trials.command_id(trial_id, trials.BEGIN))
        with self._showing:
            self._shown["steady"].note(mark)
            self.moved_from.note(mark._replace(epoch=epoch - 1))

    def known_epoch(self, *, confirming: bool = False) -> int:
        """A sender that was never shown a setting takes the present one."""
        kinds = ("steady", "transition") if confirming else ("steady",)
        if not any(self._shown[kind].ever_noted for kind in kinds):
            newest = self._newest()
            self.note_shown(newest)
            epoch = newest.epoch
        else:
            marks = (self._shown[kind].highest() for kind in kinds)
            if (epoch := max((it.epoch for it in marks if it), default=NO_EPOCH)) == NO_EPOCH:
                return epoch
        if self._own:
            query = urlencode({"own": list(self._own)}, doseq=True)
            with suppress(Unreachable):
                return decoded(
                    self._transport.request(f"/api/v1/epochs/{epoch}/sequel?{query}"), Sequel
                ).epoch
        return epoch

    def count_decisions(self) -> int:
        """If this or the questions just before it were held up, the count may include a stop from meanwhile."""
        self._count_unheard = False
        try:
            answer = decoded(self._transport.request("/api/v1/decisions"), Decisions)
        except Unreachable:
            self._count_unheard = True
            return self._decisions
        self._decisions, held_up_s = answer.count, self._transport.take_hold_up_s()
        return 0 if held_up_s and answer.stop_age_s < held_up_s else answer.count

    def prepare(
        self, fields: dict[str, Any], epoch: int | None, id: str | None, dated: int | None = None
    ) -> Callable[[float], Reply]:
        """`fields` is what the command is to do, and who sends it. The result sends it, within so many seconds.

        `dated` is what `count_decisions` gave when the move was asked for, if that was earlier.
        """
        command = checked(
            fields | {"id": id or secrets.token_hex(8), "epoch": epoch or 0}, Command, "command"
        )
        epoch = None if epoch is None else command.epoch
        if command.stop:
            self.stops += 1
        stops = self.stops

        def send(timeout_s: float) -> Reply:
            deadline_s, moves = time.monotonic() + timeout_s, bool(command.set or command.step)
            with self._transport.until(deadline_s if moves else math.inf):
                decisions = self.count_decisions() if moves and dated is None else dated
                dated_command = replace(command, decisions=decisions, across_series=moves)
                return self._issue(dated_command, epoch, id, stops, deadline_s)

        return send

    def record(self, fields: dict[str, Any], timeout_s: float) -> Reply:
        """Send a `leave_out`, a `take_back` or a `note`. It rests on no epoch, and follows no other command."""
        fields = fields | {"id": secrets.token_hex(8), "epoch": 0, "experiment": self.experiment}
        return self._post(checked(fields, Command, "command"), time.monotonic() + timeout_s)

    def retry(self, timeout_s: float) -> Reply:
        stops, deadline_s = self.stops, time.monotonic() + timeout_s
        if errand := self._errand:
            return errand.go_on(deadline_s)
        with self._in_turn:
            if self.last_command is None:
                raise InputError("This client has sent no command, so there is none to retry.")
            return self._send(self.last_command, stops, deadline_s)

    def pursue(self, reply: Reply) -> Reply:
        """Send its command once more, if that is still undecided."""
        reply = replace(reply, id=self._newest_id(reply.id))
        if (errand := self._errand) and errand.command.id == reply.id:
            return errand.go_on(0.0)
        undecided = self._undecided.get(reply.id)
        return self._post(undecided.command, 0.0) if undecided else reply

    def may_send_anew(self, reply: Reply) -> bool:
        """Whether it is that of a stop, so that a rejection under its id need not be the last word."""
        errand = self._errand
        is_last_stop = errand is not None and errand.command.stop and errand.command.id == reply.id
        return is_last_stop or reply.id in self._sent_anew

    def withdraw_undecided(self) -> list[Reply]:
        """Each withdrawal is tried once. Whoever is still sending the command goes on with it."""
        self.stops += 1
        commands = [it.command for it in list(self._undecided.values())]
        return [self._post(_withdrawal(it), 0.0) for it in commands if not it.stop]

    def pursue_stop(self) -> None:
        """Go on with the last command, if that is a stop whose sender has given up waiting."""
        if self._stop_unheard and (errand := self._errand) and errand.command.stop:
            errand.go_on(0.0)

    def withdraw_stop(self) -> None:
        """Withdraw the stop whose outcome is not known. It is tried once."""
        errand = self._errand
        if self._stop_unheard and errand and errand.command.stop:
            self._stop_unheard = self._post(_withdrawal(errand.command), 0.0).status == "unknown"

    @contextmanager
    def withdrawable(self, command: Command, stops: int) -> Iterator[None]:
        """For a request that makes the server send `command`. It was asked for after so many `stops`."""
        self._undecided[command.id] = _Undecided(command, stops)
        try:
            if (
                self._is_overtaken(command)
                and (reply := self._post(_withdrawal(command), 0.0)).status == "unknown"
            ):
                raise Unreachable(reply.reason)
            yield
        finally:
            self._undecided.pop(command.id, None)

    def decision(self, command_id: str) -> Decision | None:
        answer = self._transport.request(f"/api/v1/commands/{quote(command_id, safe='')}")
        if answer.status == 404:
            return None
        decision = decoded(answer, Decision)
        if undecided := self._undecided.get(command_id):
            self._note_decided(undecided.command, decision.reply)
        return decision

    def knows_last_outcome(self) -> bool:
        """Whether the last command's outcome is known. If its reply was `unknown`, this asks again."""
        if (errand := self._errand) and not errand.command.stop:
            return False
        if (last := self.last_command) and last.id in self._undecided:
            with suppress(Unreachable):
                self.decision(last.id)
        return not last or last.id not in self._undecided

    def _begin_experiment(self) -> None:
        # By kind: the epochs that the caller was shown, or has named.
        self._shown = {kind: KnownEpochs(self._transport) for kind in ("steady", "transition")}
        self.moved_from = KnownEpochs(self._transport)  # Those that accepted commands have ended.
        self._decisions = 0

    def _newest_id(self, command_id: str) -> str:
        while command_id in self._sent_anew:
            command_id = self._sent_anew[command_id]
        return command_id

    def _issue(
        self, command: Command, epoch: int | None, id: str | None, stops: int, deadline_s: float
    ) -> Reply:
        earlier, errand = self.last_command, self._errand
        if not (errand and errand.command.stop and stops < self.stops):  # A later stop goes on.
            self._errand = None
        if not earlier or earlier.id != id:
            try:
                with self._hurrying(command, is_waiting=bool(id and epoch is None)):
                    earlier = self._decided(id, deadline_s) if id and epoch is None else None
            except Unreachable as error:
                if stops == self.stops:
                    self._errand = _Errand(command, partial(self._issue, command, epoch, id, stops))
                return Reply("unknown", command.id, reason=str(error))
        if earlier:
            epoch = earlier.epoch if epoch is None else epoch
            command = replace(command, epoch=epoch, after=earlier.after, experiment=earlier.experiment)
            command = replace(command, decisions=earlier.decisions)
        if command.stop:
            if epoch is None:
                command = replace(command, epoch=max(it.highest_unchecked for it in self._shown.values()))
            command = replace(command, experiment=command.experiment or self.experiment)
            return self._stop(_Stop(command, epoch is None, id is None), deadline_s)
        with self._in_turn:
            return self._send(command if earlier else self._addressed(command, epoch), stops, deadline_s)

    def _decided(self, command_id: str, deadline_s: float) -> Command | None:
        while True:
            try:
                decision = self.decision(command_id)
                return decision.command if decision and not decision.command.withdraw else None
            except Unreachable:
                if time.monotonic() >= deadline_s:
                    raise
                time.sleep(RETRY_PAUSE_S)

    def _addressed(self, command: Command, epoch: int | None) -> Command:
        if epoch is None and command.reindex:
            newest = self._newest()
            epoch, experiment = newest.epoch, newest.experiment
        else:
            epoch = self.known_epoch(confirming=command.confirm) if epoch is None else epoch
            experiment = self.experiment
        previous = self.last_command
        after = previous.id if previous and previous.experiment in ("", experiment) else None
        with suppress(Unreachable):
            if after and not (self._count_unheard or after in self._undecided or self.decision(after)):
                after = None  # A backup has undone it.
        return replace(command, epoch=epoch, experiment=experiment, after=after)

    def _stop(self, stop: _Stop, deadline_s: float) -> Reply:
        self._stop_unheard = False
        reply = self._try_to_stop(stop, deadline_s)
        self._stop_unheard = reply.status == "unknown"
        return reply

    def _try_to_stop(self, stop: _Stop, deadline_s: float) -> Reply:
        command = stop.command
        self._errand = _Errand(command, partial(self._stop, stop))
        for earlier, _ in list(self._undecided.values()):
            if not earlier.stop:
                with self._hurrying(command):
                    if (reply := self._post(_withdrawal(earlier), deadline_s)).status == "unknown":
                        return replace(reply, id=command.id)
        if stop.any_epoch and not stop.any_id:
            # That id can be spent only once, so another finds out the epoch.
            reply = self._post(replace(command, id=secrets.token_hex(8), epoch=NO_EPOCH), deadline_s)
            if reply.status == "unknown":
                return replace(reply, id=command.id)
            aimed = replace(command, epoch=reply.epoch or 0, across_series=True)
            return self._stop(_Stop(aimed, False, False), deadline_s)
        reply = self._send(command, self.stops, deadline_s)
        is_final = reply.code in ("nothing_moves", "no_separate_stop")
        if stop.any_epoch and reply.epoch not in (None, command.epoch) and not is_final:
            anew = replace(command, id=secrets.token_hex(8), epoch=reply.epoch, across_series=True)
            self._sent_anew[command.id] = anew.id
            return self._stop(stop._replace(command=anew), deadline_s)
        return reply

    @contextmanager
    def _hurrying(self, command: Command, *, is_waiting: bool = True) -> Iterator[None]:
        """What a stop waits for needs the store. If that is slow, a copy goes ahead and halts the motors."""

        def send_copy() -> None:
            with suppress(BeamloopError):
                self._post(replace(command, id=secrets.token_hex(8), epoch=NO_EPOCH), 0.0)

        timer = threading.Timer(HALT_AFTER_S, send_copy)
        timer.daemon = True
        if command.stop and is_waiting:
            timer.start()
        try:
            yield
        finally:
            timer.cancel()
        if timer.is_alive():  # It must not come after the caller's next move.
            timer.join()

    def _is_overtaken(self, command: Command) -> bool:
        undecided = self._undecided.get(command.id)
        return undecided is not None and not command.stop and undecided.stops < self.stops

    def _send(self, command: Command, stops: int, deadline_s: float) -> Reply:
        before, self.last_command = self.last_command, command
        self._undecided[command.id] = _Undecided(
            command, self._undecided.get(command.id, (command, stops))[1]
        )
        try:
            return self._post(command, deadline_s)
        except BeamloopError:  # It never reached the log, so nothing may come `after` it.
            self.last_command = before
            self._undecided.pop(command.id, None)
            raise

    def _post(self, command: Command, deadline_s: float) -> Reply:
        while True:
            sent = _withdrawal(command) if self._is_overtaken(command) else command
            body, urgent = msgspec.json.encode(sent), sent.stop or sent.withdraw
            try:
                answer = self._transport.request("/api/v1/commands", body, everywhere=urgent)
                break
            except Unreachable as error:
                if time.monotonic() >= deadline_s:
                    return Reply("unknown", command.id, reason=str(error))
                time.sleep(RETRY_PAUSE_S)
        if answer.status not in (200, 409):
            raise refusal(answer)
        reply = msgspec.json.decode(answer.body, type=Reply)
        self._note_decided(command, reply)
        return reply

    def _note_decided(self, command: Command, reply: Reply) -> None:
        if undecided := self._undecided.pop(command.id, None):
            command = undecided.command
        if reply.status != "accepted" or command.only_records:
            return
        self._own.append(command.id)
        ended = Mark(command.epoch if reply.epoch is None else reply.epoch, command.id)
        with self._showing:
            self.moved_from.note(ended)
            if command.set or command.step:  # The others may be issued against an epoch that was never shown.
                self._shown["steady"].note(ended)


def _withdrawal(command: Command) -> Command:
    return Command(command.id, command.epoch, by=command.by, withdraw=True)


def checked(fields: dict[str, Any], kind: type[R], name: str) -> R:
    try:
        # numpy numbers, which scans are made of, become plain ones on the way.
        request = msgspec.convert(msgspec.to_builtins(fields, enc_hook=lambda value: value.item()), kind)
    except (msgspec.ValidationError, AttributeError, ValueError) as error:
        raise InputError(f"This is not a {name}: {error}.") from None
    for knob, value in (request.set | request.step).items():
        if isinstance(value, float) and not math.isfinite(value):
            raise InputError(f"{knob} cannot be {value}. Give a finite number.")
    return request
