"""The logbook's entries, and those that come from the epochs and the conditions. No I/O."""

import heapq
import math
from collections.abc import Iterable, Iterator
from typing import Literal

from beamloop.api.conditions.answers import loss_text
from beamloop.api.conditions.catalogue import KINDS, OUTAGE
from beamloop.api.conditions.documents import Event
from beamloop.api.wording.wording import clock_time
from beamloop.model.clock_time import unix_time_of
from beamloop.model.epochs import Epoch
from beamloop.model.results import Result, Snapshot


class Entry(Snapshot, frozen=True):
    unix_s: float | None  # Release 0.6 and earlier did not date commands.
    kind: Literal["note", "change", "condition"]
    text: str
    by: str = ""  # Who says they sent it.
    why: str = ""  # The note that came with a change.


def in_order(changes: Iterable[Entry], conditions: Iterable[Entry]) -> list[Entry]:
    """The notes and changes keep their order. Clock times only say where the conditions go between them."""
    return list(heapq.merge(changes, sorted(conditions, key=time_of), key=time_of))


def time_of(entry: Entry) -> float:
    return entry.unix_s or 0.0


def of_turns_by_hand(epochs: Iterable[Result | Epoch]) -> dict[int, Entry]:
    """By the epoch that each has opened."""
    found = {}
    for epoch in epochs:
        if turns := [it for it in epoch.warnings if it.startswith("readback: ") and it.endswith(" by hand.")]:
            if isinstance(epoch, Result):
                number, unix_s = epoch.epoch, epoch.began_unix_s
            else:
                number, unix_s = (
                    epoch.number,
                    unix_time_of(epoch.frame_times[:1], epoch.first_frame, math.inf),
                )
            found[number] = Entry(unix_s, "change", " ".join(it.removeprefix("readback: ") for it in turns))
    return found


def of_conditions(ended: Iterable[Event], ongoing: Iterable[Event]) -> Iterator[Entry]:
    for event in ended:
        more = [loss_text(event.loss)] if event.code == OUTAGE else event.details[:1]
        text = " ".join([f"{event.title}, until {clock_time(event.until_unix_s)}.", *more])
        yield Entry(event.since_unix_s, "condition", text)
    for event in ongoing:
        if event.code in KINDS and KINDS[event.code].severity != "info":
            text = " ".join([f"{event.title}, and that has not ended.", *event.details[:1]])
            yield Entry(event.since_unix_s, "condition", text)
