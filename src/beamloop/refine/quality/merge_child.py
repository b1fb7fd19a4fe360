"""A broker's handle on the `RunningMerge` of one data set, which lives in a child of its own."""

import asyncio
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING, Any

from beamloop.errors import BeamloopError
from beamloop.model.records import Table
from beamloop.net.background import Background, BackgroundFailed
from beamloop.refine.quality.protocol import Figures, Question

if TYPE_CHECKING:
    from beamloop.refine.quality.running_merge import RunningMerge


class MergeChild:
    """The methods are those of `RunningMerge`. Calls take effect in the order in which they are made.

    Once the child has ended, every call raises `BackgroundFailed`.
    """

    def __init__(self, child: Background, folder: Path, polarisation: float = 1.0) -> None:
        self._child, self._folder, self._polarisation = child, folder, polarisation
        self._turn = asyncio.Lock()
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
        async with self._turn:
            # `Background` would start another child, which holds nothing.
            if self._has_ended or self._child.has_ended:
                raise BackgroundFailed("The merge's process has ended.")
            self._has_ended = True
            answer = await self._child.run(_call, self._folder, self._polarisation, method, *arguments)
            self._has_ended = False
        if isinstance(answer, BeamloopError):
            raise answer
        return answer


def _call(folder: Path, polarisation: float, method: str, *arguments: object) -> object:
    try:
        return getattr(_merge_in(folder, polarisation), method)(*arguments)
    except BeamloopError as error:
        return error


@cache
def _merge_in(folder: Path, polarisation: float) -> "RunningMerge":
    from beamloop.refine.quality.running_merge import RunningMerge

    return RunningMerge(folder, polarisation)
