"""The epochs that one client knows of.

After a backup is put back, numbers are used again. So each is kept with what it rests on, and counts only while the
cluster still has that.
"""

from contextlib import suppress
from typing import NamedTuple
from urllib.parse import quote

from beamloop.api.client.transport import Transport, decoded
from beamloop.errors import Unreachable
from beamloop.model.commands import Decision
from beamloop.model.results import Result
from beamloop.model.trials import trial_behind


class Mark(NamedTuple):
    epoch: int
    command_id: str = ""  # It rests on this command, or else on a result with this `beginning`.
    beginning: tuple[object, ...] = ()


def mark_of(result: Result) -> Mark:
    setting = result.setting if result.kind == "steady" else None
    return Mark(result.epoch, beginning=(result.run, result.first_frame, setting))


class KnownEpochs:
    """The marks of one kind, in the order in which they were last noted."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._marks: list[Mark] = []

    @property
    def ever_noted(self) -> bool:
        return bool(self._marks)

    @property
    def highest_unchecked(self) -> int:
        return max((it.epoch for it in self._marks), default=0)

    def note(self, mark: Mark) -> None:
        """No earlier mark can be the highest again unless it lies above this one."""
        self._marks = [*(it for it in self._marks if it.epoch > mark.epoch), mark]

    def highest(self) -> Mark | None:
        """Among those that were noted after the last one that is undone."""
        marks = self._marks
        while marks:
            mark = max(reversed(marks), key=lambda it: it.epoch)
            if not self.is_undone(mark):
                return mark
            marks = marks[marks.index(mark) + 1 :]
        return None

    def is_undone(self, mark: Mark) -> bool:
        """False if the cluster cannot say."""
        path = f"commands/{quote(mark.command_id, safe='')}" if mark.command_id else f"epochs/{mark.epoch}"
        with suppress(Unreachable):
            answer = self._transport.request(f"/api/v1/{path}")
            if answer.status != 200:
                return answer.status == 404
            if mark.command_id:  # Those that mark a trial's beginning and end are never accepted.
                is_accepted = decoded(answer, Decision).reply.status == "accepted"
                return not (is_accepted or trial_behind(mark.command_id))
            return mark_of(decoded(answer, Result)) != mark
        return False
