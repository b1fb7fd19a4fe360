"""Gets the run of each new series from the register, before the series is counted."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from beamloop.control.agent.counter.counting import is_passed_over
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.instrument import Series
from beamloop.control.log.run_register import NoRegister, RunRegister
from beamloop.control.series_ids import is_among
from beamloop.errors import Unreachable

TELL_EVERY_S = 1.0


class SeriesNumbering:
    def __init__(self, sequencer: Sequencer, register: RunRegister) -> None:
        self._sequencer, self._register = sequencer, register
        self._head, self._timeline = sequencer.head, sequencer.timeline
        self._timeline.highest_used_run = max(
            self._timeline.highest_used_run, self._head.counter.highest_used_run
        )
        # By series: runs from only some edge nodes. The counter may get another from the rest, so it must decide.
        self.doubtful: dict[str, int] = {}
        self._has_begun = False
        self._runs: dict[str, int] = {}  # Of the series of the latest reading that were not counted yet.

    @property
    def used_up_to(self) -> int | None:
        """None until a reading is counted. The first series of a start waits for its geometry and its epoch."""
        return self._timeline.next_run - 1 if self._has_begun else None

    def on_counted(self) -> None:
        self._has_begun |= bool(self._timeline.epoch or not self._head.runs)

    async def keep_telling_used_runs(self) -> NoReturn:
        """So that edge nodes which have restarted can give runs in the next outage."""
        while not self._has_begun:
            await asyncio.sleep(TELL_EVERY_S / 20)
        while True:
            with suppress(Unreachable):
                used_up_to = max(self._timeline.next_run - 1, self._register.highest)
                await self._register.tell_used_runs(used_up_to, self._head.runs)
            await asyncio.sleep(TELL_EVERY_S)

    async def with_runs(self, listed: tuple[Series, ...]) -> tuple[Series, ...]:
        """Each series that needs a run has it as its `reserved_run`. Raises `Unreachable` if it cannot be had."""
        used_up_to = above = self._timeline.next_run - 1
        for series in listed:
            has_run = series.run or series.reserved_run or is_among(series, self._head.runs)
            if not (has_run or series.id in self._runs or is_passed_over(series, listed)):
                try:
                    self._runs[series.id] = await self._register.run_for(series, above, used_up_to)
                    if self._timeline.epoch and not self._register.heard_all:
                        self.doubtful[series.id] = self._runs[series.id]
                except NoRegister:
                    self._runs[series.id] = max(above, self._register.highest) + 1
            above = max(above, series.run or series.reserved_run or self._runs.get(series.id, 0))
        self._runs = runs = {it.id: self._runs[it.id] for it in listed if it.id in self._runs}
        return tuple(replace(it, reserved_run=runs[it.id]) if it.id in runs else it for it in listed)
