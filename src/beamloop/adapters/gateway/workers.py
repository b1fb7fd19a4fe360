"""A gateway's receivers in processes of their own, since one interpreter cannot keep a large machine busy.

The gateway keeps the counter and sees no pixels. Its workers pass their sightings to it, and stop only as it tells
them: one that hung up before the others would leave them its share of the stream.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractContextManager, closing, suppress

from msgspec.structs import replace

from beamloop.adapters.gateway.group import Group
from beamloop.adapters.gateway.protocol import (
    GroupState,
    ReportSightings,
    SeriesKnown,
    Stage,
    StageWanted,
    WorkerState,
)
from beamloop.adapters.gateway.receiver import Report
from beamloop.errors import BeamloopError, Unreachable
from beamloop.net.calls import Caller, Router
from beamloop.net.host import Host

log = logging.getLogger(__name__)

_TELL_EVERY_S = 0.02
_SILENCE_S = 0.5
_ANSWER_WITHIN_S = 2.0
_RESTART_PAUSE_S = 0.2
_SILENT = "One of the gateway's processes is held up, and so are the frames that it had taken."


class Worker:
    """The gateway's view of one worker. `run_process` returns its exit status, which is negative after a signal."""

    def __init__(self, host: Host, run_process: Callable[[], Awaitable[int]]) -> None:
        self._host, self._run_process = host, run_process
        self._wanted, self._changed = Stage.READING, asyncio.Event()
        self._told: GroupState | None = None  # None until it has been allowed to connect to the stream.
        self._told_at = 0.0
        self._earlier = GroupState()  # The counts of its processes that were killed.

    async def run(self) -> None:
        while (status := await self._run_process()) < 0:
            last, self._told = self.state(), None
            log.error(
                "a worker was killed by signal %d, with about %d frames unsaved", -status, _unsaved(last)
            )
            self._earlier = GroupState(
                received=last.received, saved=last.saved, lost=last.lost + _unsaved(last)
            )
            await asyncio.sleep(_RESTART_PAUSE_S)
        raise BeamloopError(
            f"A process of the gateway ended with status {status}. Its reason is logged above."
        )

    def enter(self, stage: Stage) -> None:
        self._wanted = stage
        self._changed.set()

    def state(self) -> GroupState:
        if (told := self._told) is None:
            return replace(self._earlier, stage=self._wanted, done=True)
        if self._host.now() > self._told_at + _SILENCE_S:
            told = replace(told, done=False, alarms=[_SILENT])
        counts = ("received", "saved", "lost")
        return replace(told, **{name: getattr(told, name) + getattr(self._earlier, name) for name in counts})

    async def answer(self, state: GroupState | None) -> StageWanted:
        """The answer waits a moment for news, so that all workers hear of a new stage together."""
        if state or self._wanted == Stage.READING:
            self._told, self._told_at = state or GroupState(), self._host.now()
        if not state or state.stage == self._wanted:
            self._changed.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(_TELL_EVERY_S):
                    await self._changed.wait()
        return StageWanted(self._wanted) if state or self._told else StageWanted(None)


def _unsaved(state: GroupState) -> int:
    return state.received - state.saved - state.lost


def router_for(workers: Sequence[Worker], report: Report) -> Router:
    router = Router()
    router.call(ReportSightings, lambda sightings, _: report(sightings))
    router.call(WorkerState, lambda told, _: workers[told.worker].answer(told.state))
    return router


async def work(
    host: Host, gateway: str, number: int, open_group: Callable[[Report], AbstractContextManager[Group]]
) -> None:
    """The life of worker `number`. `open_group` connects to the stream."""

    async def report(sightings: ReportSightings) -> SeriesKnown:
        return await caller.call(sightings, SeriesKnown, timeout_s=_ANSWER_WITHIN_S)

    async def wanted(state: GroupState | None) -> Stage | None:
        try:
            return (
                await caller.call(WorkerState(number, state), StageWanted, timeout_s=_ANSWER_WITHIN_S)
            ).stage
        except Unreachable:
            await asyncio.sleep(_TELL_EVERY_S)
            return None

    with closing(Caller(host, gateway)) as caller:
        while await wanted(None) is None:
            pass
        with open_group(report) as group:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(group.run())
                while True:
                    group.enter(await wanted(group.state()) or Stage.READING)
