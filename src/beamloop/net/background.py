"""A child process for analyses that nothing waits for. It gets only the processor time that others leave.

Calls and answers are pickled, and pass only through this child's own pipes. It ends when they close.
"""

import asyncio
import os
import pickle
import signal
import struct
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Self, TypeVar

from beamloop.errors import BeamloopError

T = TypeVar("T")

_LENGTH = struct.Struct("<Q")


class BackgroundFailed(BeamloopError):
    """The function raised an exception, or the child died. The next call starts afresh."""


class Background:
    """Runs one call at a time. The child starts with the first, and stays, so that it imports its modules once."""

    def __init__(self) -> None:
        self._child: asyncio.subprocess.Process | None = None
        self._turn = asyncio.Lock()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if child := self._end_child():
            with suppress(TimeoutError):  # On a full machine it may not even get the time to end.
                await asyncio.wait_for(child.wait(), 1.0)

    async def run(self, function: Callable[..., T], *arguments: Any) -> T:
        """`function` must be importable by its name. Cancelling the call kills the child."""
        request = pickle.dumps((function, arguments))
        async with self._turn:
            try:
                answer: T = pickle.loads(await self._exchange(request))
            except BaseException as error:
                self._end_child()
                if isinstance(error, asyncio.IncompleteReadError | OSError):
                    raise BackgroundFailed("A background analysis failed. See the node's log.") from error
                raise
            return answer

    async def _exchange(self, request: bytes) -> bytes:
        pipe = asyncio.subprocess.PIPE
        child = self._child = self._child or await asyncio.create_subprocess_exec(
            sys.executable, "-P", "-m", __name__, stdin=pipe, stdout=pipe
        )
        if child.stdin is None or child.stdout is None:
            raise ValueError("the child has no pipes")
        if child.returncode is not None:
            raise BrokenPipeError
        child.stdin.write(_LENGTH.pack(len(request)) + request)
        (length,) = _LENGTH.unpack(await child.stdout.readexactly(_LENGTH.size))
        return await child.stdout.readexactly(length)

    def _end_child(self) -> asyncio.subprocess.Process | None:
        child, self._child = self._child, None
        if child:
            with suppress(ProcessLookupError):
                child.kill()
        return child


def _serve() -> None:
    os.nice(19)
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with os.fdopen(os.dup(1), "wb") as answers:
        os.dup2(2, 1)  # What a function prints goes to the log.
        while header := sys.stdin.buffer.read(_LENGTH.size):
            function, arguments = pickle.loads(sys.stdin.buffer.read(*_LENGTH.unpack(header)))
            answer = pickle.dumps(function(*arguments))
            answers.write(_LENGTH.pack(len(answer)) + answer)
            answers.flush()


if __name__ == "__main__":
    _serve()
