"""The logbook's entries, made from the decided commands, the epochs and the conditions. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal

from beamloop.api.conditions.answers import loss_text
from beamloop.api.conditions.catalogue import OUTAGE
from beamloop.api.conditions.documents import Condition, Event
from beamloop.api.wording.wording import clock_time, epochs_text, knob_value
from beamloop.config.instrument import RELOAD
from beamloop.model.commands import Decision
from beamloop.model.results import Result, Snapshot
from beamloop.model.trials import trial_behind, tune_behind


class Entry(Snapshot, frozen=True):
    unix_s: float | None  # Release 0.6 and earlier did not date commands.
    kind: Literal["note", "change", "condition"]
    text: str
    by: str = ""  # Who says they sent it.
    why: str = ""  # The note that came with a change.


def in_order(*parts: Iterable[Entry]) -> list[Entry]:
    return sorted((entry for part in parts for entry in part), key=lambda it: it.unix_s or 0.0)


def of_commands(decisions: Iterable[Decision]) -> Iterator[Entry]:
    """A rejected command has changed nothing, so it is left out. All the moves of a trial or tune share one entry."""
    trials = defaultdict[str, list[Decision]](list)
    for decision in sorted(decisions, key=lambda it: it.number):
        command = decision.command
        if decision.state == "rejected":
            continue
        if trial := trial_behind(command.id):
            trials[trial] += [decision] * bool(decision.targets)
        elif command.is_note:
            yield Entry(decision.unix_s, "note", command.note, command.by)
        else:
            why = command.leave_out.note if command.leave_out else command.note
            yield Entry(
                decision.unix_s, "change", f"{_change(decision)}. {decision.failure}".strip(), command.by, why
            )
    for moves in filter(None, trials.values()):
        first, last = moves[0], moves[-1]
        name = "tune" if tune_behind(first.command.id) else "trial"
        text = f"Ran a {name}. Its last of {len(moves):,} moves, at {clock_time(last.unix_s)}, set {_targets(last)}."
        yield Entry(first.unix_s, "change", text, first.command.by)


def _change(decision: Decision) -> str:
    command = decision.command
    if command.stop:
        return "Sent Stop" + ", which came too late" * decision.too_late
    if command.leave_out:
        return f"Left frames of {epochs_text(command.leave_out.epochs)} out of the data sets"
    if command.take_back:
        return f"Took the left-out stretch {command.take_back} back into the data sets"
    if command.reindex:
        return f"Corrected the indexing of {epochs_text(decision.reindexed) if decision.reindexed else 'later epochs'}"
    if command.confirm:
        return f"Confirmed {_targets(decision) or 'that the motors may move again'}"
    if decision.targets.keys() == {RELOAD}:
        return "Had the edge nodes load their edited files"
    return f"Set {_targets(decision)}"


def _targets(decision: Decision) -> str:
    return " and ".join(f"{knob} to {knob_value(value)}" for knob, value in decision.targets.items())


def of_turns_by_hand(results: Iterable[Result]) -> Iterator[Entry]:
    for result in results:
        if turns := [
            it for it in result.warnings if it.startswith("readback: ") and it.endswith(" by hand.")
        ]:
            yield Entry(
                result.began_unix_s, "change", " ".join(it.removeprefix("readback: ") for it in turns)
            )


def of_conditions(events: Iterable[Event], conditions: Sequence[Condition] = ()) -> Iterator[Entry]:
    for event in events:
        more = [loss_text(event.loss)] if event.code == OUTAGE else event.details[:1]
        text = " ".join([f"{event.title}, until {clock_time(event.until_unix_s)}.", *more])
        yield Entry(event.since_unix_s, "condition", text)
    for condition in conditions:
        if condition.severity != "info":
            text = " ".join([f"{condition.title}, and that has not ended.", *condition.details[:1]])
            yield Entry(condition.since_unix_s, "condition", text)
