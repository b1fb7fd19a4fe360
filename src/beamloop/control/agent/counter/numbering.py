"""Gets the run of each new series from the register, before the series is counted."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from beamloop.control.agent.counter.counting import is_passed_over
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.agent.state import PermittedCounter
from beamloop.control.instrument import MAX_UNCOUNTED_SERIES, Series
from beamloop.control.log.run_register import NoRegister, RunRegister
from beamloop.control.run_permits import Numbering, RunPermit
from beamloop.control.series_ids import is_among
from beamloop.errors import Unreachable

TELL_EVERY_S = 1.0
# In place of a permitted counter's name. A successor of release 0.5 then leaves out the runs that time allows.
REGISTER = "register"


class SeriesNumbering:
    def __init__(self, sequencer: Sequencer, register: RunRegister) -> None:
        self._sequencer, self._register = sequencer, register
        self._head, self._timeline = sequencer.head, sequencer.timeline
        self._timeline.highest_used_run = max(
            self._timeline.highest_used_run, self._head.counter.highest_used_run
        )
        # By series: runs from only some edge nodes. The counter may get another from the rest, so it must decide.
        self.doubtful: dict[str, int] = {}
        self._has_begun = self._has_told_used_runs = False
        self._runs: dict[str, int] = {}  # Of the series of the latest reading that were not counted yet.

    @property
    def used_up_to(self) -> int | None:
        """None until a reading is counted. The first series of a start waits for its geometry and its epoch."""
        return self._timeline.next_run - 1 if self._has_begun else None

    @property
    def needs_permits(self) -> bool:
        """While an edge node keeps no register. A predecessor's permit stands until they have been asked."""
        return self._register.has_older_nodes or (self._is_permitted and not self._has_told_used_runs)

    @property
    def _is_permitted(self) -> bool:
        return self._head.counter.name not in ("", REGISTER)

    def on_counted(self) -> None:
        self._has_begun |= bool(self._timeline.epoch or not self._head.runs)

    async def keep_telling_used_runs(self) -> NoReturn:
        """So that edge nodes which have restarted can give runs in the next outage."""
        while not self._has_begun:
            await asyncio.sleep(TELL_EVERY_S / 20)
        while True:
            with suppress(Unreachable):
                used_up_to = max(self._highest_permitted(), self._register.highest)
                await self._register.tell_used_runs(used_up_to, self._head.runs)
                self._has_told_used_runs = True
            await asyncio.sleep(TELL_EVERY_S)

    async def with_runs(self, listed: tuple[Series, ...]) -> tuple[Series, ...]:
        """Each series that needs a run has it as its `reserved_run`. Raises `Unreachable` if it cannot be had."""
        used_up_to = above = self._timeline.next_run - 1
        for series in listed:
            has_run = series.run or series.reserved_run or is_among(series, self._head.runs)
            if not (has_run or series.id in self._runs or is_passed_over(series, listed)):
                try:
                    self._runs[series.id] = await self._register.run_for(series, above, used_up_to)
                    if self._timeline.epoch and not (self._register.heard_all or self._is_permitted):
                        self.doubtful[series.id] = self._runs[series.id]
                except NoRegister:
                    self._runs[series.id] = max(above, self._register.highest) + 1
            above = max(above, series.run or series.reserved_run or self._runs.get(series.id, 0))
        self._runs = runs = {it.id: self._runs[it.id] for it in listed if it.id in self._runs}
        return tuple(replace(it, reserved_run=runs[it.id]) if it.id in runs else it for it in listed)

    def permit(self) -> RunPermit | None:
        """For a counter of release 0.5. None unless a successor would know all that it says."""
        permitted, timeline = self._head.counter, self._timeline
        if (
            self._sequencer.changes.uncommitted
            or timeline.next_run > permitted.next_run
            or not self._is_permitted
        ):
            return None
        return RunPermit(permitted.name, timeline.next_run, timeline.run if timeline.epoch else 0)

    def note_counter(self, numbering: Numbering | None, now: float) -> None:
        """Once a permitted counter has gone, all runs that it can have chosen are left out."""
        before, timeline, numbering = self._head.counter, self._timeline, numbering or Numbering(REGISTER)
        if numbering.counter == REGISTER and not self._is_permitted:
            next_run = max(timeline.next_run, self._register.highest + 1)
            self._head.counter = PermittedCounter(
                REGISTER, next_run, timeline.unix_time(), before.highest_used_run
            )
            return
        used_up_to = before.highest_used_run
        if before.name != numbering.counter:
            used_up_to = timeline.highest_used_run = max(self._highest_permitted(), self._register.highest)
        next_run = max(before.next_run, numbering.next_run, timeline.next_run)
        self._head.counter = PermittedCounter(numbering.counter, next_run, timeline.unix_time(), used_up_to)
        if (before.name, before.next_run) != (numbering.counter, next_run):
            self._sequencer.write(now)

    def _highest_permitted(self) -> int:
        """The highest run that can have been used without the register."""
        permitted, next_run = self._head.counter, self._timeline.next_run
        return (
            max(permitted.next_run, next_run) + MAX_UNCOUNTED_SERIES if self._is_permitted else next_run - 1
        )
