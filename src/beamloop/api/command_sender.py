"""One client's commands: the epoch that each is issued against, and their way to a decision.

- A command names the epoch that its sender was shown. Only the sender's own commands, and the detector, advance it.
- A command keeps its id through every retry, so it applies at most once.
- A stop needs no result, and waits for no other command. It first withdraws those that are undecided.
"""

import math
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

import msgspec
from msgspec.structs import replace

from beamloop.api.documents import MAX_OWN_COMMANDS, Sequel
from beamloop.api.transport import Transport, decoded, refusal
from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.model.commands import Command, Decision, Reply
from beamloop.model.results import Result
from beamloop.model.trials import TrialRequest

R = TypeVar("R", Command, TrialRequest)

RETRY_PAUSE_S = 0.05
NO_EPOCH = -1  # A command against it is rejected, with the number of the current one.


class CommandSender:
    """Safe to share between threads, and a signal handler may send a stop.

    `newest` fetches the current result, which the caller is not shown.
    """

    def __init__(self, transport: Transport, newest: Callable[[], Result]) -> None:
        self._transport, self._newest = transport, newest
        self._in_turn = threading.RLock()
        self._showing = threading.RLock()
        self._shown: dict[str, int] = {}  # By kind: the newest epoch that the caller was shown, or has named.
        self._own: deque[str] = deque(maxlen=MAX_OWN_COMMANDS)  # The ids of accepted commands.
        self._undecided: dict[str, Command] = {}
        self.experiment = ""  # That of the last result shown. Epochs are numbered anew in each.
        self.moved_from: int | None = None  # The epoch that the last accepted command ended.
        self.last_command: Command | None = None

    def note_shown(self, result: Result) -> None:
        with self._showing:
            if self.experiment not in ("", result.experiment):
                self._shown, self.moved_from = {}, None
            self.experiment = result.experiment
        self._note(result.kind, result.epoch)

    def note_trial_ended(self, epoch: int) -> None:
        self._note("steady", epoch)
        self.moved_from = epoch - 1

    def known_epoch(self, *, confirming: bool = False) -> int:
        """A sender that was never shown a setting takes the present one."""
        if "steady" not in self._shown and not (confirming and self._shown):
            self.note_shown(self._newest())
        shown = self._shown
        epoch = shown["steady"] if "steady" in shown and not confirming else max(shown.values())
        if self._own:
            query = urlencode({"own": list(self._own)}, doseq=True)
            with suppress(Unreachable):
                return decoded(
                    self._transport.request(f"/api/v1/epochs/{epoch}/sequel?{query}"), Sequel
                ).epoch
        return epoch

    def send(self, fields: dict[str, Any], epoch: int | None, id: str | None, timeout_s: float) -> Reply:
        """`fields` is what the command is to do, and who sends it."""
        command = checked(
            fields | {"id": id or secrets.token_hex(8), "epoch": epoch or 0}, Command, "command"
        )
        deadline_s, earlier = time.monotonic() + timeout_s, self.last_command
        if not earlier or earlier.id != id:
            try:
                earlier = self._decided(id, deadline_s) if id and epoch is None else None
            except Unreachable as error:
                return Reply("unknown", command.id, reason=str(error))
        if earlier:
            epoch = earlier.epoch if epoch is None else epoch
            command = replace(command, epoch=epoch, after=earlier.after, experiment=earlier.experiment)
        if command.stop:
            return self._stop(command, deadline_s, any_epoch=epoch is None, any_id=id is None)
        with self._in_turn:
            return self._send(command if earlier else self._addressed(command, epoch), deadline_s)

    def retry(self, timeout_s: float) -> Reply:
        with self._in_turn:
            if self.last_command is None:
                raise InputError("This client has sent no command, so there is none to retry.")
            return self._send(self.last_command, time.monotonic() + timeout_s)

    def pursue(self, reply: Reply) -> Reply:
        """Send its command once more, if that is still undecided."""
        command = self._undecided.get(reply.id)
        return self._post(command, 0.0) if command else reply

    def decision(self, command_id: str) -> Decision | None:
        answer = self._transport.request(f"/api/v1/commands/{quote(command_id, safe='')}")
        if answer.status == 404:
            return None
        decision = decoded(answer, Decision)
        if command := self._undecided.get(command_id):
            self._note_decided(command, decision.reply)
        return decision

    def knows_last_outcome(self) -> bool:
        """It asks, if the last command's reply was `unknown`."""
        if (last := self.last_command) and last.id in self._undecided:
            with suppress(Unreachable):
                self.decision(last.id)
        return not last or last.id not in self._undecided

    def _note(self, kind: str, epoch: int) -> None:
        with self._showing:
            self._shown = self._shown | {kind: max(epoch, self._shown.get(kind, epoch))}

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
        return replace(command, epoch=epoch, experiment=experiment, after=after)

    def _stop(self, stop: Command, deadline_s: float, *, any_epoch: bool, any_id: bool) -> Reply:
        for command in list(self._undecided.values()):
            if not command.stop:
                withdrawal = Command(command.id, command.epoch, by=command.by, withdraw=True)
                if (reply := self._post(withdrawal, deadline_s)).status == "unknown":
                    return replace(reply, id=stop.id)
        stop = replace(stop, experiment=stop.experiment or self.experiment)
        if not any_epoch:
            return self._send(stop, deadline_s)
        if not any_id:  # That id can be spent only once, so another finds out the epoch.
            reply = self._post(replace(stop, id=secrets.token_hex(8), epoch=NO_EPOCH), deadline_s)
            if reply.status == "unknown":
                return replace(reply, id=stop.id)
            return self._send(replace(stop, epoch=reply.epoch or 0), deadline_s)
        stop = replace(stop, epoch=max(self._shown.values(), default=0))
        while (reply := self._send(stop, deadline_s)).epoch not in (None, stop.epoch):
            stop = replace(stop, id=secrets.token_hex(8), epoch=reply.epoch)
        return reply

    def _send(self, command: Command, deadline_s: float) -> Reply:
        before, self.last_command = self.last_command, command
        self._undecided[command.id] = command
        try:
            return self._post(command, deadline_s)
        except BeamloopError:  # It never reached the log, so nothing may come `after` it.
            self.last_command = before
            self._undecided.pop(command.id, None)
            raise

    def _post(self, command: Command, deadline_s: float) -> Reply:
        body, urgent = msgspec.json.encode(command), command.stop or command.withdraw
        while True:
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
        command = self._undecided.pop(command.id, command)
        if reply.status != "accepted":
            return
        self._own.append(command.id)
        self.moved_from = max(command.epoch, self.moved_from or 0)
        if command.set or command.step:  # The others may be issued against an epoch that was never shown.
            self._note("steady", command.epoch)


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
