"""A child process for analyses that no frame or verdict waits for. It runs at a low priority.

Calls and answers are pickled, and pass only through this child's own pipes.
"""

import asyncio
import os
import pickle
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, Self, TypeVar

from beamloop.errors import BeamloopError
from beamloop.net.children import Child, Request, serve

T = TypeVar("T")

NICENESS = 5  # On a full machine, the child gets a third of the time that each busy process gets.
_ONLY_IDLE = "--only-idle"


class BackgroundFailed(BeamloopError):
    """The function raised an exception, or the child died. The next call starts afresh."""


class _Child(Child):
    noun, crashed = "background analysis", BackgroundFailed


class Background:
    """Runs one call at a time. The child starts with the first, and stays, so that it imports its modules once.

    With `only_idle` it takes no time from others, so a call may never end on a full machine. That suits the hutch,
    which must keep up with the detector. It does not suit the centre, where a backlog may fill every core for hours.
    Once such a call has lasted for `patience_s`, it starts again in a child that gets a share, as do all later calls.
    """

    def __init__(self, *, only_idle: bool = False, patience_s: float | None = None) -> None:
        self._arguments, self._patience_s = [_ONLY_IDLE] * only_idle, patience_s
        self._child: _Child | None = None
        self._turn = asyncio.Lock()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._child:
            await self._child.aclose()

    @property
    def has_ended(self) -> bool:
        """Whether the next call would find a new child in place of an earlier one."""
        return self._child is not None and not self._child.alive

    async def run(self, function: Callable[..., T], *arguments: Any) -> T:
        """`function` must be importable by its name. Cancelling the call ends the child."""
        request = pickle.dumps((function, arguments))
        async with self._turn:
            try:
                async with asyncio.timeout(self._patience_s):
                    reply = await self._ask(request)
            except TimeoutError:  # Without a privilege, no process can leave the idle priority.
                self._child, self._arguments, self._patience_s = None, [], None
                reply = await self._ask(request)
            answer: T = pickle.loads(reply)
            return answer

    async def _ask(self, request: bytes) -> bytes:
        try:
            if self._child is None or not self._child.alive:
                self._child = await _Child.start(__name__, self._arguments)
        except OSError as error:
            raise BackgroundFailed(f"The background analysis cannot start: {error}") from error
        return await self._child.ask(0, request)


def _answer(requests: Iterator[Request], reply: Callable[[bytes], None]) -> None:
    for _, request in requests:
        function, arguments = pickle.loads(request)
        reply(pickle.dumps(function(*arguments)))


if __name__ == "__main__":
    os.nice(NICENESS)
    if _ONLY_IDLE in sys.argv:
        os.nice(19)
        with suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    serve(_answer, own_session=False)
