"""A broker's handle on the `RunningMerge` of one data set, which lives in a child of its own."""

import asyncio
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING, Any

from beamloop.errors import BeamloopError
from beamloop.model.records import Table
from beamloop.net.background import Background, BackgroundFailed
from beamloop.refine.quality.protocol import Figures, Question

if TYPE_CHECKING:
    from beamloop.refine.quality.running_merge import RunningMerge

# Calls that wait together share one trip to the child. A trip for each would take longer than a surge allows.
CALLS_AT_ONCE = 16


@dataclass
class _Call:
    method: str
    arguments: tuple[object, ...]
    is_answered: bool = False
    answer: Any = None


class MergeChild:
    """The methods are those of `RunningMerge`. Calls take effect in the order in which they are made.

    Once the child has ended, every call raises `BackgroundFailed`.
    """

    def __init__(self, child: Background, folder: Path, polarisation: float = 1.0) -> None:
        self._child, self._folder, self._polarisation = child, folder, polarisation
        self._turn = asyncio.Lock()
        self._waiting = deque[_Call]()
        self._has_ended = False

    async def lacking(self, epoch: int, window: int, listed: Table) -> Table:
        lacking: Table = await self._call("lacking", epoch, window, listed)
        return lacking

    async def add(self, epoch: int, window: int, run: int, listed: Table, answer: bytes) -> None:
        await self._call("add", epoch, window, run, listed, answer)

    async def drop(self, epochs: list[int]) -> None:
        await self._call("drop", epochs)

    async def note_merged(self, epoch: int, windows: Table) -> None:
        await self._call("note_merged", epoch, windows)

    async def noted_windows(self, epoch: int) -> Table:
        windows: Table = await self._call("noted_windows", epoch)
        return windows

    async def anchor(self, answers: list[bytes]) -> None:
        await self._call("anchor", answers)

    async def catch_up(self) -> bool:
        return bool(await self._call("catch_up"))

    async def figures(self, cell: str, question: Question, others: Sequence[Question] = ()) -> Figures:
        figures: Figures = await self._call("figures", cell, question, others)
        return figures

    async def _call(self, method: str, *arguments: object) -> Any:
        self._waiting.append(call := _Call(method, arguments))
        async with self._turn:
            while not call.is_answered:
                await self._send(
                    [self._waiting.popleft() for _ in range(min(len(self._waiting), CALLS_AT_ONCE))]
                )
        if isinstance(call.answer, BeamloopError):
            raise call.answer
        return call.answer

    async def _send(self, calls: list[_Call]) -> None:
        # `Background` would start another child, which holds nothing.
        if self._has_ended or self._child.has_ended:
            raise BackgroundFailed("The merge's process has ended.")
        self._has_ended, requests = True, [(call.method, call.arguments) for call in calls]
        answers = await self._child.run(_answer_all, self._folder, self._polarisation, requests)
        self._has_ended = False
        for call, answer in zip(calls, answers, strict=True):
            call.answer, call.is_answered = answer, True


def _answer_all(
    folder: Path, polarisation: float, requests: list[tuple[str, tuple[object, ...]]]
) -> list[object]:
    answers = []
    for method, arguments in requests:
        try:
            answers.append(getattr(_merge_in(folder, polarisation), method)(*arguments))
        except BeamloopError as error:
            answers.append(error)
    return answers


@cache
def _merge_in(folder: Path, polarisation: float) -> "RunningMerge":
    from beamloop.refine.quality.running_merge import RunningMerge

    return RunningMerge(folder, polarisation)
