"""The logbook's entries, and those that come from the epochs and the conditions. No I/O."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Literal

from beamloop.api.conditions.answers import loss_text
from beamloop.api.conditions.catalogue import OUTAGE
from beamloop.api.conditions.documents import Condition, Event
from beamloop.api.wording.wording import clock_time
from beamloop.model.results import Result, Snapshot


class Entry(Snapshot, frozen=True):
    unix_s: float | None  # Release 0.6 and earlier did not date commands.
    kind: Literal["note", "change", "condition"]
    text: str
    by: str = ""  # Who says they sent it.
    why: str = ""  # The note that came with a change.


def in_order(*parts: Iterable[Entry]) -> list[Entry]:
    return sorted((entry for part in parts for entry in part), key=lambda it: it.unix_s or 0.0)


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
