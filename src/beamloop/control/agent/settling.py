"""What the knobs have settled at, and how that differs from what was asked for."""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from beamloop.config.instrument import REDUCTION_KNOBS, RELOAD, InstrumentConfig
from beamloop.control.agent.evidence import differing
from beamloop.control.agent.recent_changes import show
from beamloop.control.agent.state import AgentState
from beamloop.control.instrument import KnobReading, Setting
from beamloop.control.readable import storable_cell
from beamloop.control.reasons import Failure, lasting_failure
from beamloop.errors import InputError
from beamloop.model.indexing import NO_CELL


class Settlement(NamedTuple):
    setting: Setting
    cell: str
    failure: Failure | None  # Of the command, if there is one.
    warnings: list[str]
    by_hand: list[str]  # The knobs that have changed without a command.


def settle(
    config: InstrumentConfig,
    head: AgentState,
    reading: KnobReading,
    cells: Mapping[float | str, str],
    departed: Collection[str],
) -> Settlement:
    """`cells` has the cell that each sample had when it was last in the beam.

    `departed` are the knobs that were seen to move. One that is back, and not at its target, was turned back by hand.
    """
    move, values = head.move, reading.values
    targets = move.targets if move else {}
    notes = _misses(config, targets, values)
    failure = lasting_failure(move, arrived=bool(targets) and not notes) if move else None
    if failure:
        notes = [failure.reason]
    elif notes:
        failure = Failure("missed", " ".join(notes))
    if not targets:
        motors = [name for name, knob in config.knobs.items() if not knob.manual]
        notes += _misses(config, {name: it for name, it in head.commanded.items() if name in motors}, values)
        notes += [
            f"The request to set {name} to {show(head.commanded[name])} was withdrawn, so frames count as "
            f"{show(values.get(name))}. If it has been set, ask again and confirm."
            for name in differing(config, head.commanded, values)
            if name in config.knobs and name not in motors
        ]
    subject = "reduction" if targets.keys() & REDUCTION_KNOBS else "readback"
    is_unsent = move and move.failure_code == "given_up" and head.move_withheld
    commanded = () if is_unsent or (failure and failure.code == "outdated") else (*targets, *head.commanded)
    by_hand = [
        name for name in differing(config, head.readback, values) if name in values and name not in commanded
    ]
    missed, moved = differing(config, targets, values), differing(config, head.readback, values)
    by_hand += [name for name in missed if name in departed and name in config.knobs and name not in moved]
    warnings = [f"{subject}: {note}" for note in notes] + [
        f"readback: {name} was changed to {show(values[name])} by hand." for name in by_hand
    ]
    setting = setting_at(config, head, values)
    arrived = "sample" in head.commanded and "sample" not in differing(config, head.commanded, values)
    cell = head.cell_asked if arrived else None
    if cell is None and "sample" in values and head.readback.get("sample") != values["sample"]:
        cell = cells.get(setting["sample"])
        try:
            cell = storable_cell(reading.cell) if reading.cell else cell
        except InputError as error:
            warnings.append(f"indexer: The cell that the instrument reports is not used. {str(error)[:300]}")
            cell = cell or NO_CELL
    return Settlement(setting, head.cell if cell is None else cell, failure, warnings, by_hand)


def setting_at(config: InstrumentConfig, head: AgentState, values: Setting) -> Setting:
    """The setting for these readbacks. Within its tolerance a knob keeps the value that was asked for."""
    wanted = head.setting | (head.move.targets if head.move else {})
    moved = differing(config, wanted, values)
    return {name: value if name in moved else wanted.get(name, value) for name, value in values.items()}


def _misses(config: InstrumentConfig, targets: Setting, values: Setting) -> list[str]:
    return [
        f"{name} stopped at {show(values.get(name))}, not at {show(targets[name])}."
        for name in differing(config, targets, values)
        if name != RELOAD
    ]
