"""`beamloop steer`: ask for a change of setting."""

import os
import re
import secrets
import shlex
import signal
import socket
import sys
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated
from urllib.parse import quote

import typer
import xxhash

from beamloop.api.documents import Decisions, Instrument
from beamloop.api.wording.wording import STOP_CAME_TOO_LATE, setting_text
from beamloop.cli._options import Json, Url, print_json
from beamloop.config.instrument import REDUCTION_KNOBS
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.model.commands import HALT_AFTER_S, Decision, Reply
from beamloop.model.indexing import NO_CELL

if TYPE_CHECKING:
    from beamloop.api.client.client import Client
    from beamloop.model.results import Result

EXIT_CODES = {"accepted": 0, "rejected": 1, "unknown": 3}
INTERRUPTED = 130
STOP_WITHIN_S, STOP_POLL_S = 3.0, 0.02
RECENT_EPOCHS = 32
_FILE_KNOBS = ("geometry", "mask", "calibration")
_MINUS_SIGNS = re.compile(
    "[\u2010-\u2013\u2212\ufe63\uff0d]"
)  # As a word processor or a web page writes one.


def steer(
    moves: Annotated[
        list[str] | None,
        typer.Argument(metavar="KNOB=VALUE...", help="Targets, or steps such as jet_um+=5 and jet_um-=5."),
    ] = None,
    url: Url = None,
    as_json: Json = False,
    epoch: Annotated[
        int | None, typer.Option(min=0, help="Move only if this epoch is still the current one.")
    ] = None,
    command_id: Annotated[str | None, typer.Option("--id", help="To retry a command, give its id.")] = None,
    cell: Annotated[
        Path | None, typer.Option(exists=True, dir_okay=False, help="With sample=NAME: its .cell file.")
    ] = None,
    no_cell: Annotated[
        bool, typer.Option("--no-cell", help="With sample=NAME: its cell is not known, so find it.")
    ] = False,
    stop: Annotated[bool, typer.Option("--stop", help="Halt the move that is under way.")] = False,
    confirm: Annotated[
        bool,
        typer.Option("--confirm", help="Say that a manual knob has been set, and to what, or AGENT=off."),
    ] = False,
    why: Annotated[str, typer.Option(help="Your reason, for the logbook.")] = "",
    wait: Annotated[float, typer.Option(min=0, help="Wait up to this many seconds for the verdict.")] = 0,
) -> None:
    """Move one or more knobs. Exits with 0 if accepted, 1 if rejected or failed, and 3 if the outcome is unknown."""
    from beamloop.api.client.client import connect

    targets, steps = parse_moves(moves or [])
    if bool(targets or confirm) + bool(steps) + stop != 1:
        raise InputError("Give either targets (jet_um=5), or steps (jet_um+=5), or --stop, or --confirm.")
    if cell and no_cell:
        raise InputError("Give either --cell or --no-cell.")
    undone = "stopped" if stop else "moved"
    with connect(url) as client, unknown_if_interrupted(client, command_id, undone, as_json):
        instrument = instrument_of(client, command_id) if moves else None
        targets, steps = parse_moves(moves or [], named_knobs(instrument) if instrument else ())
        if confirm:
            with _unknown_if_unreachable(command_id):
                if (targets or epoch is None) and not (command_id and _decision(client, command_id)):
                    _require_request(client, targets)
            targets = {}
        by_hand = confirm or (instrument and {*targets, *steps} & {*instrument.manual})
        if by_hand and command_id is None:
            command_id = _terminal() + secrets.token_hex(8)
        unknown = NO_CELL if no_cell else None
        cell_text = cell.read_text(encoding="utf-8-sig", errors="replace") if cell else unknown
        sent_s = time.monotonic()
        reply = client.steer(
            targets,
            step=steps,
            stop=stop,
            confirm=confirm,
            cell=cell_text,
            why=why,
            epoch=epoch,
            id=command_id,
        )
        epoch = reply.epoch or (client.last_command.epoch if client.last_command else epoch)
        if as_json:
            print_json(reply)
        elif reply.status == "accepted":
            print(f"Accepted as command {reply.order}, against epoch {epoch}.")
        elif stop and reply.status == "rejected" and time.monotonic() > sent_s + HALT_AFTER_S:
            print(f"Rejected. {reply.reason} {_on_a_slow_stop(client, reply)}", file=sys.stderr)
        else:
            say_unless_accepted(client, reply, undone)
        if reply.status == "accepted":
            with still_accepted():
                if stop:
                    _see_stop_arrive(client, reply)
                if by_hand and not as_json:
                    _say_what_hands_do(client, reply)
                if targets.keys() & REDUCTION_KNOBS:  # Only the edge nodes can tell whether a file is usable.
                    client.wait_for_move(reply)
                if wait:
                    _show_verdict(client, epoch or 0, wait, as_json)
            if wait:  # A motor that stalls gives a verdict too, on the wrong setting.
                with still_accepted(), suppress(Unreachable):
                    client.wait_for_move(reply, timeout_s=0)
    raise typer.Exit(EXIT_CODES[reply.status])


def instrument_of(client: "Client", command_id: str | None = None) -> Instrument:
    with _unknown_if_unreachable(command_id):
        return client.get("instrument", Instrument)


@contextmanager
def _unknown_if_unreachable(command_id: str | None) -> Iterator[None]:
    """A command with an id may have been sent before."""
    try:
        yield
    except Unreachable as error:
        if command_id is None:
            raise
        print(
            f"The outcome is unknown. {error}\nTo find out without moving twice, repeat this.",
            file=sys.stderr,
        )
        raise typer.Exit(EXIT_CODES["unknown"]) from None


@contextmanager
def unknown_if_interrupted(
    client: "Client", command_id: str | None, undone: str, as_json: bool
) -> Iterator[None]:
    """Ctrl-C, or a `timeout`, does not call back a command. Whoever took it for undone would send it twice."""
    before = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield
    except KeyboardInterrupt:
        command_id = client.last_command.id if client.last_command else command_id
        if command_id is None and undone != "stopped":
            print("Interrupted. Nothing was sent.", file=sys.stderr)
            raise typer.Exit(INTERRUPTED) from None
        reply = Reply("unknown", command_id or "", reason="It was interrupted, and may still be carried out.")
        if as_json:
            print_json(reply)
        else:
            say_unless_accepted(client, reply, undone)
        raise typer.Exit(EXIT_CODES["unknown"]) from None
    finally:
        signal.signal(signal.SIGTERM, before)


def named_knobs(instrument: Instrument) -> set[str]:
    return {knob for knob, limits in instrument.knobs.items() if limits is None}


@contextmanager
def still_accepted() -> Iterator[None]:
    """For whatever follows an acceptance. A script that took a lost API for a rejection would move twice."""
    try:
        with stands_if_interrupted():
            yield
    except Unreachable as error:
        print(f"The command stands, but what came of it cannot be shown. {error}", file=sys.stderr)


@contextmanager
def stands_if_interrupted() -> Iterator[None]:
    try:
        yield
    except KeyboardInterrupt:
        print("Only the wait was interrupted. The command stands, so do not repeat it.", file=sys.stderr)
        raise typer.Exit(INTERRUPTED) from None


def say_unless_accepted(client: "Client", reply: Reply, undone: str) -> None:
    if reply.status == "rejected":
        print(f"Rejected, and nothing was {undone}. {reply.reason}", file=sys.stderr)
    elif reply.status == "unknown":
        sent = client.last_command
        epoch = f" --epoch {sent.epoch}" if sent and sent.id == reply.id else ""
        advice = f"To find out without moving twice, repeat this with: --id {reply.id}{epoch}"
        if undone == "stopped":  # A stop under the same id would be tied to an epoch that may be outdated.
            advice = "The motors may still be moving. Repeat this."
        elif undone == "applied":
            advice = "Ask again: no offer applies twice."
        print(f"The outcome is unknown. {reply.reason}\n{advice}", file=sys.stderr)


def _on_a_slow_stop(client: "Client", reply: Reply) -> str:
    """A stop that had to wait halts the motors before it is decided. The last move's decision shows whether it did."""
    with suppress(Unreachable):
        current = client.current()
        is_at_rest = reply.code == "nothing_moves" and current.epoch == reply.epoch
        if is_at_rest and (move := _decision(client, current.cause)) and move.targets:
            if move.state == "settled":
                return (
                    f"It did not stop the last move, to {setting_text(move.targets)}, which was made in full."
                )
            if move.failure_code == "stopped":
                return f"The last move, to {setting_text(move.targets)}, was halted on its way."
    return "It may have halted the motors while it waited."


def _see_stop_arrive(client: "Client", reply: Reply) -> None:
    """Raises `Refused` if a motor has ignored it, or it came too late.

    Unless it is seen to reach all motors, the outcome is unknown.
    """
    deadline_s, decision = time.monotonic() + STOP_WITHIN_S, None
    try:
        while (decision := _decision(client, reply.id)) and _is_stopping(decision):
            if time.monotonic() > deadline_s:
                raise Unreachable("It has not reached every motor yet. See `beamloop status`.")
            time.sleep(STOP_POLL_S)
    except Unreachable as error:
        if decision is None or decision.state == "accepted":
            print(f"The stop stands, but a motor may still be moving. {error}", file=sys.stderr)
            raise typer.Exit(EXIT_CODES["unknown"]) from None
        print(
            "The motors were told to stop, and the setting has not settled yet. See `beamloop status`.",
            file=sys.stderr,
        )
    # A stop that is `stopped` has had its place taken by another.
    if decision and decision.failure and decision.failure_code != "stopped":
        raise Refused(f"The stop failed. {decision.failure}")
    if decision and decision.too_late:
        raise Refused(STOP_CAME_TOO_LATE)


def _is_stopping(stop: Decision) -> bool:
    return not stop.too_late and (stop.state == "accepted" or (stop.state == "started" and not stop.failure))


def _decision(client: "Client", command_id: str) -> Decision | None:
    with suppress(InputError):
        return client.get(f"commands/{quote(command_id, safe='')}", Decision)
    return None


def _request_of(client: "Client", result: "Result") -> Decision | None:
    """The command for which this epoch has waited on a person."""
    waits = result.kind == "transition" and any(it.startswith("manual: ") for it in result.warnings)
    return _decision(client, result.cause) if waits else None


def _require_request(client: "Client", fitted: Mapping[str, float | str]) -> None:
    """The confirmation is then issued against the epoch that is looked at here."""
    current = client.current()
    lost = () if fitted and "off" not in fitted.values() else _lost_agents(client)
    if (request := _request_of(client, current)) is None:
        if fitted and not (lost and fitted == dict.fromkeys(lost, "off")):
            raise Refused(
                f"Nothing was confirmed. No knob is waiting to be set by hand. {_on_lost(lost)}".strip()
            )
        if lost and not fitted and any(_request_of(client, it) for it in client.epochs(RECENT_EPOCHS)):
            raise Refused(f"Nothing was confirmed. The last request for a knob is over. {_on_lost(lost)}")
        return
    doubt = ""
    if lost:
        doubt = f"{_on_lost(lost)} That has to wait until the request for a knob is confirmed or stopped. "
    elif not fitted:
        if not (other := _mistaken_for(client, current)):
            return
        doubt = f"The request for {setting_text(other.targets)} is over. "
    if fitted != request.targets:
        raise Refused(
            f"Nothing was confirmed. {doubt}What is asked for now is {setting_text(request.targets)}. "
            f"Once that is set, run: beamloop steer --confirm {shlex.join(_as_typed(request.targets))}"
        )


def _lost_agents(client: "Client") -> Sequence[str]:
    """A confirmation that finds no request for a knob says that their machines are off."""
    decisions: Decisions = client.get("decisions", Decisions)
    return decisions.blockers


def _on_lost(agents: Sequence[str]) -> str:
    words = " ".join(f"{agent}=off" for agent in agents)
    return f"To say that a lost agent's machine is off, run `beamloop steer --confirm {words}`." * bool(
        agents
    )


def _mistaken_for(client: "Client", current: "Result") -> Decision | None:
    """Another request that this terminal's user may have in mind, unless they have confirmed or asked since."""
    for result in _newest_first(client, current):
        if result.cause != current.cause and (request := _request_of(client, result)):
            return request
        if result.cause.startswith(_terminal()):
            break
    return None


def _newest_first(client: "Client", current: "Result") -> Iterator["Result"]:
    """Each series is an epoch, so the whole history may be needed. It is long, and is fetched only then."""
    yield (oldest := current)
    for last in (RECENT_EPOCHS, None):
        for result in reversed(client.epochs(last)):
            if result.epoch < oldest.epoch:
                yield (oldest := result)


def _terminal() -> str:
    """Begins the ids of this terminal's requests and confirmations. Colleagues often share an account."""
    return xxhash.xxh32_hexdigest(f"{socket.gethostname()} {os.getsid(0)}".encode()) + "-"


def _as_typed(setting: Mapping[str, float | str]) -> list[str]:
    return [
        f"{knob}={str(it).removesuffix('.0') if isinstance(it, float) else it}"
        for knob, it in setting.items()
    ]


def _say_what_hands_do(client: "Client", reply: Reply) -> None:
    decision = client.decision(reply)
    values = _as_typed(decision.targets)
    if not decision.command.confirm:
        print(
            f"Now set {' and '.join(decision.targets)} by hand, then run: beamloop steer --confirm {shlex.join(values)}"
        )
    elif values:
        print(f"You have confirmed {' and '.join(values)}.")


def _show_verdict(client: "Client", ended: int, wait_s: float, as_json: bool) -> None:
    """Prints the result after the epoch that the command has `ended`: the transition, if the move outlasts the wait.

    Raises `Unreachable` if the newest result is still from before that command.
    """
    from beamloop.cli._render import result_view, show

    try:
        result = client.wait_for_verdict(timeout_s=wait_s)
    except Unreachable:
        result = client.current()
        if result.epoch <= ended:
            raise Unreachable("The results do not show it yet. See `beamloop status`.") from None
    against = result.verdict.against
    if as_json:
        print_json(result)
        return
    before = None if against is None else client.epoch(against)
    show(result_view(result, before))


def parse_moves(
    moves: list[str], named: Collection[str] = ("sample",)
) -> tuple[dict[str, float | str], dict[str, float]]:
    """The knobs in `named` take a name, which is kept as it was typed. So is the name of a file."""
    targets: dict[str, float | str] = {}
    steps: dict[str, float] = {}
    for move in moves:
        if not (match := re.fullmatch(r"\s*(.+?)\s*([+\u2212-]?)=\s*(.+?)\s*", move)):
            raise InputError(f"{move!r} is not a move. Write KNOB=VALUE, such as distance_mm=120.")
        knob, sign, text = match.groups()
        if knob in targets or knob in steps:
            raise InputError(f"{knob} is given twice. Give each knob once.")
        value: float | str = text
        # The cluster rejects what is left as text for any other knob, with a reason.
        with suppress(ValueError):
            if (
                sign or knob not in (*named, *_FILE_KNOBS)
            ) and "_" not in text:  # Python alone reads 1_5 as 15.
                value = float(_MINUS_SIGNS.sub("-", text))
        if not sign and isinstance(value, float) and text.startswith("+"):
            raise InputError(f"Write {knob}={text[1:]} to go there, or {knob}+={text[1:]} for a step.")
        if not sign:
            targets[knob] = value
        elif isinstance(value, str):
            raise InputError(f"A step of {knob} needs a plain number, such as 12.5, and not {text!r}.")
        else:
            steps[knob] = value if sign == "+" else -value
    return targets, steps
