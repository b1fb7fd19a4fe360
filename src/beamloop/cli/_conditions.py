"""The conditions as they look in a terminal."""

from collections.abc import Iterator

from msgspec.structs import replace
from rich.text import Text

from beamloop.api.conditions.answers import loss_text
from beamloop.api.conditions.catalogue import KINDS, OUTAGE
from beamloop.api.conditions.documents import Condition, Event, Situation
from beamloop.api.conditions.meanings import condition_of
from beamloop.api.wording.wording import clock_time
from beamloop.cli._render import plain
from beamloop.model.results import Result

PAST_SHOWN = 5
STYLES = {"ok": "green", "info": "dim", "warning": "bold yellow", "critical": "bold white on red"}


def answer_lines(situation: Situation) -> Iterator[Text]:
    saving, action = situation.saving, situation.action
    yield Text.assemble(
        "Are frames being saved?   ", (f"{saving.title}.", STYLES[saving.level]), f" {saving.detail}"
    )
    if after := situation.aftermath:
        yield Text.assemble(" " * 26, (f"{after.title} {after.detail}", STYLES[after.level]))
    yield Text.assemble("Does anybody need to act? ", (f"{action.title}.", STYLES[action.level]))


def condition_lines(condition: Condition) -> Iterator[Text]:
    since = clock_time(condition.since_unix_s)
    yield plain(f"{condition.severity.upper()} since {since}: {condition.title}", STYLES[condition.severity])
    if condition.severity != "info":
        yield plain(f"  The data:   {condition.data}")
        yield plain(f"  What to do: {condition.action}")
    yield from (plain(f"  {detail}", "dim") for detail in condition.details)


def situation_lines(situation: Situation) -> Iterator[Text]:
    yield from answer_lines(situation)
    for condition in situation.conditions:
        yield from condition_lines(condition)
    if situation.past:
        yield Text("Past events, which `beamloop status --acknowledge` takes off this list:")
        yield from (plain(f"  {event_text(event)}", "dim") for event in situation.past[:PAST_SHOWN])


def with_unlisted_warnings(result: Result, situation: Situation) -> Result:
    """Keeps only the warnings that no condition covers. A condition begins some seconds after its warning."""
    codes = {condition.code for condition in situation.conditions}

    def is_unlisted(warning: str) -> bool:
        code = condition_of(warning, result)
        return code is not None and codes.isdisjoint((code, *KINDS[code].explained_by))

    return replace(result, warnings=tuple(filter(is_unlisted, result.warnings)))


def event_text(event: Event) -> str:
    details = "; ".join(detail.rstrip(".") for detail in event.details[:2])
    loss = f" {loss_text(event.loss)}" * (event.code == OUTAGE)
    times = f"{clock_time(event.since_unix_s)} to {clock_time(event.until_unix_s)}"
    return f"{times}  {event.title}{details and f' ({details})'}.{loss}"
