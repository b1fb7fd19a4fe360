"""Whether a command is accepted. Every rejection says why, and what to do."""

import math
from collections.abc import Iterable, Sequence
from decimal import Decimal
from typing import Literal, NamedTuple

import msgspec

from beamloop.config.cluster import Cluster
from beamloop.config.instrument import REDUCTION_KNOBS, InstrumentConfig, KnobConfig
from beamloop.control import reduction
from beamloop.control.instrument import Setting
from beamloop.control.readable import MAX_CELL_BYTES, distance_in, given_cell
from beamloop.control.reasons import Failure, Rejected
from beamloop.errors import InputError
from beamloop.model.commands import Command, Decision
from beamloop.model.epochs import WITHOUT_A_MOVE, Epoch
from beamloop.model.indexing import NO_CELL, Reindex
from beamloop.model.trials import trial_behind

MAX_TEXT_CHARS = 200  # Ids, names of senders and knobs, and values.
MAX_KNOBS = 32
LATEST_RETURN_S = 60.0  # After a trial's last turn. By then people have got used to the setting.
MAX_EPOCHS_READ = 400  # For one command. Reading a long history would hold up the agent.
SILENT_KNOBS = "readback: The knobs do not answer."

Kind = Literal["gateway", "record", "manual", "reduction"]


class Turn(NamedTuple):
    """What a command finds."""

    epoch: Epoch | None
    move: Decision | None  # The command under way.
    predecessor_decided: bool
    still: bool  # A readback has just shown that nothing moves.
    changes: str  # Who has moved what since the command's epoch.
    halted: str = ""  # Why nothing may be moved, if so.
    separate_stops: bool = False  # The gateway can halt some of its knobs and leave the others.
    unchanged: bool = False  # Only the detector has begun epochs since the command's.


def is_unchanged_since(epochs: Sequence[Epoch], number: int) -> bool:
    """Whether that epoch is steady, and every later one only goes on with its setting, as when a series begins.

    Of a long row only the newest are read. A command or a turn among the others is in `Turn.changes`, and an edited
    file shows in the epochs that follow.
    """
    if not 0 <= number < len(epochs):
        return False
    first = max(number + 1, len(epochs) - MAX_EPOCHS_READ)
    seen, later = epochs[number], [epoch for epoch in epochs[first:] if not epoch.out_of_turn]
    if first > number + 1 and _files_of(seen) != _files_of(epochs[-1]):
        return False
    return seen.kind == "steady" and all(
        epoch.cause in WITHOUT_A_MOVE and not epoch.by_hand and epoch.setting == seen.setting
        for epoch in later
    )


def _files_of(epoch: Epoch) -> tuple[object, ...]:
    return epoch.setup, epoch.cell, epoch.indexing.indexer, epoch.tagging


def check_size(command: Command) -> None:
    """A command that fails here cannot be stored as it is."""
    reindex = command.reindex or Reindex()
    values = [*command.set.values(), *command.step.values(), *(reindex.shift_mm or ())]
    ids = command.id, command.after, command.only
    texts = [reindex.basis, command.by, *ids, *command.set, *command.step, *values]
    if any(isinstance(text, str) and len(text) > MAX_TEXT_CHARS for text in texts):
        raise InputError(f"Ids, names and values have at most {MAX_TEXT_CHARS} characters.")
    if len(values) > MAX_KNOBS:
        raise InputError(f"A command moves at most {MAX_KNOBS} knobs.")
    cells = command.cell, reindex.cell
    if any(len(msgspec.json.encode(cell)) > MAX_CELL_BYTES for cell in cells):
        raise InputError(f"A cell file has at most {MAX_CELL_BYTES} bytes.")
    if any(not isinstance(value, str) and not math.isfinite(value) for value in values):
        raise InputError("A value must be a finite number.")


def check_form(command: Command) -> None:
    if bool(command.set) + bool(command.step) + command.stop + command.confirm + bool(command.reindex) != 1:
        raise InputError("Give exactly one of `set`, `step`, `stop`, `confirm` and `reindex`.")


def same_content(first: Command, second: Command) -> bool:
    """A withdrawal stands for whatever has its id."""
    incidental = {name: getattr(second, name) for name in ("by", "after", "across_series", "decisions")}
    return msgspec.structs.replace(first, **incidental) == second or first.withdraw or second.withdraw


def epoch_to_name(command: Command, turn: Turn) -> int | None:
    """The epoch in a rejection: the current one, or the next for a stop against one that is outdated but open."""
    if (epoch := turn.epoch) is None:
        return None
    is_outdated = epoch.kind == "steady" and turn.move is not None
    return epoch.number + (command.stop and is_outdated and command.epoch == epoch.number)


def check_after(command: Command, turn: Turn) -> None:
    if command.after is not None and not turn.predecessor_decided:
        raise Rejected(
            "after_undecided",
            f"The earlier command {command.after!r} has not been decided. "
            "Send that one again, then this one under a new id.",
        )


def check_turn(command: Command, turn: Turn) -> Epoch:
    """Returns the epoch that the command ends."""
    check_after(command, turn)
    check_form(command)
    if (epoch := turn.epoch) is None:
        raise Rejected("no_epoch", "There is no epoch yet. Arm the detector first.")
    # A detector that is armed again and again could outdate each command before it arrived.
    may_carry_over = command.stop or (bool(command.set or command.step) and turn.unchanged)
    carried_over = (
        may_carry_over and command.across_series and command.epoch < epoch.number and not turn.changes
    )
    if command.epoch != epoch.number and not carried_over:
        problem = "is outdated" if command.epoch < epoch.number else "has not begun"
        raise Rejected(
            "wrong_epoch",
            f"Epoch {command.epoch} {problem}: the current epoch is {epoch.number}. {turn.changes}"
            f"{_by_hand_words(epoch)}"
            "Look at its setting, then send a new command against it.",
        )
    if turn.halted and not (command.stop or command.confirm):
        raise Rejected("blocked", turn.halted)
    if epoch.kind == "transition" and not (command.stop or command.confirm):
        raise Rejected(
            "in_transition",
            f"Epoch {epoch.number} is a transition. Wait until the setting has settled, or stop it.",
        )
    if epoch.kind == "steady" and turn.move:
        advice = "Wait for the next steady epoch, then send a new command against it."
        if command.stop:
            advice = f"Send a new stop against epoch {epoch.number + 1}."
        raise Rejected(
            "wrong_epoch",
            f"Epoch {epoch.number} is outdated: command {turn.move.command.id!r} has been accepted against it. "
            f"{turn.changes}{advice}",
        )
    # Between two moves of a trial, a stop has the next one to prevent.
    if epoch.kind == "steady" and command.stop and turn.still and not trial_behind(epoch.cause):
        raise Rejected(
            "nothing_moves", f"Nothing is moving in epoch {epoch.number}, so there is nothing to stop."
        )
    return epoch


def _by_hand_words(epoch: Epoch) -> str:
    if epoch.kind != "transition" or epoch.cause != "hand":
        return ""
    return (
        "The knobs have not been answering. "
        if SILENT_KNOBS in epoch.warnings
        else "A knob is being moved by hand. "
    )


def knobs_to_stop(command: Command, turn: Turn, config: InstrumentConfig) -> tuple[str, ...]:
    """Returns the knobs of the move that a stop names in `only`, and none for any other command."""
    if command.only is None:
        return ()
    if not command.stop:
        raise InputError("`only` names the move that a `stop` is for, so it goes with no other command.")
    if not (turn.move and turn.move.targets and turn.move.command.id == command.only):
        raise Rejected(
            "nothing_moves", f"No move {command.only!r} is under way, so there is nothing to stop."
        )
    knobs = tuple(turn.move.targets)
    if share_a_gateway(config, knobs) and not turn.separate_stops:
        raise Rejected(
            "no_separate_stop",
            "The gateway can stop its knobs only all together. Leave out `only`, or give the gateway `stop_knobs`.",
        )
    return knobs


def share_a_gateway(config: InstrumentConfig, knobs: tuple[str, ...]) -> bool:
    """Whether one gateway drives some of these knobs, and others too."""
    return "gateway" in kinds(config, knobs) & kinds(config, config.knobs.keys() - knobs)


def send_within_s(config: InstrumentConfig, move: Decision) -> float:
    """From its acceptance. A trial has reported by then, and nothing of it may move after its report."""
    return min(config.move_timeout_s, LATEST_RETURN_S if trial_behind(move.command.id) else math.inf)


def given_up(config: InstrumentConfig, move: Decision) -> Failure:
    limit_s = send_within_s(config, move)
    return Failure("given_up", f"It took more than {limit_s:g} s to send, and was given up.")


def kinds(config: InstrumentConfig, names: Iterable[str]) -> set[Kind]:
    def kind(knob: KnobConfig | None) -> Kind:
        return (
            "reduction" if knob is None else "record" if knob.pv else "manual" if knob.manual else "gateway"
        )

    return {kind(config.knobs.get(name)) for name in names}


def moves_motors(config: InstrumentConfig, names: Iterable[str]) -> bool:
    """Whether a command for these knobs goes to a gateway or to a motor record."""
    return bool(kinds(config, names) & {"gateway", "record"})


def cell_of(command: Command, targets: Setting) -> str | None:
    """As the new sample's epochs will keep it. `targets` are those that the command sets or confirms."""
    if command.cell is None:
        return None
    if "sample" not in targets:
        raise InputError("A cell goes with a new sample. Set the knob `sample` in the same command.")
    return NO_CELL if command.cell == NO_CELL else given_cell(command.cell)


def targets_of(command: Command, cluster: Cluster, setting: Setting) -> Setting:
    """Absolute, and within the limits."""
    knobs = cluster.instrument.knobs
    targets: Setting = {}
    for name, value in {**command.set, **command.step}.items():
        if name not in knobs and name not in REDUCTION_KNOBS:
            raise InputError(
                f"There is no knob {name!r}. The knobs are: {', '.join([*knobs, *REDUCTION_KNOBS])}."
            )
        if name in cluster.instrument.knobs_lacking_a_lag:
            raise InputError(lag_request(name))
        if command.step:
            position = setting.get(name, None if name in knobs else getattr(cluster.detector, name, None))
            if not isinstance(position, float | int):
                raise InputError(f"{name} has no position to step from. Use `set`.")
            value = _stepped(position, command.step[name])
        targets[name] = _checked(name, knobs[name], value) if name in knobs else value
    found = kinds(cluster.instrument, targets)
    if len(found) > 1 and found != {"gateway", "record"}:
        raise InputError(
            "Motors, knobs set by a person and reduction settings each need a command of their own."
        )
    if "reduction" in found:
        changes = {name: value for name, value in (setting | targets).items() if name in REDUCTION_KNOBS}
        reduction.changed_detector(cluster.detector, changes)
    return targets


def lag_request(knob: str) -> str:
    return (
        f"The knob {knob} cannot be steered until it has `lag_s` in the cluster file. Give the seconds that the "
        "new sample needs to reach the beam, or 0 if it is there at once, and restart the agents."
    )


def _stepped(position: float, step: float) -> float:
    """The sum, to 14 digits of the larger number. So 0.1 + 0.2 does not pass a limit of 0.3."""
    return round(position + step, 13 - Decimal(max(abs(position), abs(step))).adjusted())


def _checked(name: str, knob: KnobConfig, value: float | str) -> float | str:
    if knob.limits is None:
        return value if isinstance(value, str) else f"{value:.15g}"
    low, high = knob.limits
    if isinstance(value, str):
        raise InputError(f"{name} takes a number from {low:g} to {high:g}, not {value!r}.")
    if not low <= value <= high:
        raise InputError(
            f"{name} = {value:.10g} is past its limits. Choose a value from {low:g} to {high:g}."
        )
    if name == "distance_mm" and distance_in(value) is None:
        raise InputError(f"{value:g} is no distance in millimetres.")
    return float(value)
