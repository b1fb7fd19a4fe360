"""The logbook's entries that come from the decided commands, as the control store holds them."""

import asyncio
import math
from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from beamloop.api.logbook.entries import Entry, time_of
from beamloop.api.wording.wording import clock_time, epochs_text, knob_value
from beamloop.config.instrument import RELOAD
from beamloop.control import steering
from beamloop.control.epoch_pages import unpacked_lines
from beamloop.control.store import Store
from beamloop.control.unknown_fields import decode_stored
from beamloop.model.commands import Decision
from beamloop.model.results import Result
from beamloop.model.trials import trial_behind, tune_behind

PREFIXES = (steering.BUCKET_PREFIX, steering.PREFIX)
_NOTHING_STOPPED = "Sent Stop, when nothing was moving."


@dataclass
class _Trial:
    first: Decision
    last: Decision

    def entry(self) -> Entry:
        name = "tune" if tune_behind(self.first.command.id) else "trial"
        text = f"Ran a {name}. Its last move, at {clock_time(self.last.unix_s)}, set {_targets(self.last)}."
        return Entry(self.first.unix_s, "change", text, self.first.command.by)


class CommandEntries:
    """Decisions may come in any order, and again. A trial's moves share one entry.

    A rejected command is left out, but for a stop that found nothing moving.
    """

    def __init__(self) -> None:
        self._plain: dict[int, Entry] = {}  # By the decision's number.
        self._moved_from: dict[int, int] = {}  # By the same number: the epoch that a move has ended.
        self._halts: dict[
            int, str
        ] = {}  # By the same number: the id of a stop, or of a move that was stopped.
        self._trials: dict[str, _Trial] = {}
        self._highest = 0
        self._turn = asyncio.Lock()

    def entries(
        self, turns: Mapping[int, Entry] | None = None, results: Iterable[Result] = ()
    ) -> list[Entry]:
        """In the order of the decisions. The `turns` by hand, by their epochs, go between the right moves.

        The `results` say where the knobs came to rest after a stop.
        """
        found = self._plain | {trial.first.number: trial.entry() for trial in self._trials.values()}
        steady = sorted((it for it in results if it.kind == "steady"), key=lambda it: -it.epoch)
        settings = {it.cause: it.setting for it in steady}
        for number, command in self._halts.items():
            if setting := settings.get(command):
                found[number] = replace(found[number], text=f"{found[number].text} That left {_at(setting)}.")
        moved_from = self._moved_from | {
            it.first.number: it.first.command.epoch for it in self._trials.values()
        }
        waiting, backwards = sorted((turns or {}).items()), deque[Entry]()
        moves = sorted(moved_from)
        for number in sorted(found, reverse=True):
            epoch = moved_from[moves[-1]] if moves else -math.inf  # Of the last move up to this decision.
            is_move = bool(moves) and moves[-1] == number
            while waiting and waiting[-1][0] > epoch:
                if not is_move and time_of(waiting[-1][1]) < time_of(found[number]):
                    break
                backwards.appendleft(waiting.pop()[1])
            backwards.appendleft(found[number])
            if is_move:
                moves.pop()
        return [*(entry for _, entry in waiting), *backwards]

    async def take(self, stored: Mapping[str, bytes]) -> None:
        """Other tasks get their turn after each bucket, since there may be 100,000 decisions."""
        for key, value in stored.items():
            if key.startswith(steering.BUCKET_PREFIX):
                for line in unpacked_lines(value):
                    self._add(decode_stored(line, Decision))
                await asyncio.sleep(0)
        for key, value in stored.items():
            if key.startswith(steering.PREFIX):
                self._add(decode_stored(value, Decision))

    async def catch_up(self, store: Store, kept: int) -> None:
        """Reads the packed decisions only if some are new to it, and keeps only so many of the newest entries."""
        async with self._turn:
            newest = [
                decode_stored(value, Decision) for value in (await store.scan(steering.PREFIX)).values()
            ]
            unseen = [decision.number for decision in newest if decision.number > self._highest]
            if len(unseen) < max(unseen, default=0) - self._highest:
                await self.take(await store.scan(*PREFIXES))
            else:
                for decision in newest:
                    self._add(decision)
            self._plain = {number: self._plain[number] for number in sorted(self._plain)[-kept:]}
            self._moved_from = {
                number: it for number, it in self._moved_from.items() if number in self._plain
            }
            self._halts = {number: it for number, it in self._halts.items() if number in self._plain}
            self._trials = dict(sorted(self._trials.items(), key=lambda it: it[1].last.number)[-kept:])

    def _add(self, decision: Decision) -> None:
        command, number = decision.command, decision.number
        self._highest = max(self._highest, number)
        if decision.state == "rejected":
            if decision.reply.code == "nothing_moves" and not trial_behind(command.id):
                self._plain[number] = Entry(
                    decision.unix_s, "change", _NOTHING_STOPPED, command.by, command.note
                )
            return
        if trial_id := trial_behind(command.id):
            if decision.targets:
                trial = self._trials.setdefault(trial_id, _Trial(decision, decision))
                trial.first = min(trial.first, decision, key=lambda it: it.number)
                trial.last = max(trial.last, decision, key=lambda it: it.number)
        elif command.is_note:
            self._plain[number] = Entry(decision.unix_s, "note", command.note, command.by)
        else:
            text = f"{_change(decision)}. {decision.failure}".strip()
            why = command.leave_out.note if command.leave_out else command.note
            self._plain[number] = Entry(decision.unix_s, "change", text, command.by, why)
            if command.stop or decision.failure_code == "stopped":
                self._halts[number] = command.id
            if command.set or command.step:
                self._moved_from[number] = command.epoch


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


def _at(setting: Mapping[str, float | str]) -> str:
    return ", ".join(f"{knob} at {knob_value(value)}" for knob, value in setting.items())


def _targets(decision: Decision) -> str:
    return " and ".join(f"{knob} to {knob_value(value)}" for knob, value in decision.targets.items())
