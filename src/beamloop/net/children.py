"""A child process that answers one request at a time through a pair of pipes.

`Child` is the parent's end, and `serve` the child's. The child ends with its parent, with whatever it started.
"""

import asyncio
import os
import select
import signal
import struct
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, ClassVar, Self, TypeAlias

from beamloop.errors import BeamloopError

Request: TypeAlias = tuple[int, bytes]
"""Its kind and its content."""

TIDY_UP_S = 2.0  # Between the SIGINT that ends a child and the SIGKILL.
_HEADER = struct.Struct("<BI")  # The kind of a request or reply, and the length of what follows.
_DONE, _ERROR = 0, 1  # An error holds a message. The child then ends.


class ChildFailed(BeamloopError):
    """The child has died, or its work has raised an exception."""


class Child:
    """The parent's end. A subclass may say what the child is called in messages, and what its end raises."""

    noun: ClassVar[str] = "child process"
    crashed: ClassVar[type[BeamloopError]] = ChildFailed

    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self._process = process

    @classmethod
    async def start(cls, module: str, arguments: Sequence[str] = (), folder: Path | None = None) -> Self:
        """`module` calls `serve`. It can import the modules that lie in `folder`, if one is given."""
        safe_path = () if folder else ("-P",)
        command, pipe = (sys.executable, *safe_path, "-m", module, *arguments), asyncio.subprocess.PIPE
        return cls(await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe, cwd=folder))

    @property
    def status(self) -> int | None:
        return self._process.returncode

    @property
    def ended(self) -> bool:
        return self._process.returncode is not None

    @property
    def alive(self) -> bool:
        """Its pipe closes a moment before its status is known."""
        requests = self._process.stdin
        return not self.ended and requests is not None and not requests.is_closing()

    async def ask(self, kind: int, content: bytes) -> bytes:
        """Unless this returns, the child is killed."""
        requests, replies = self._process.stdin, self._process.stdout
        if requests is None or replies is None:
            raise ValueError("the child has no pipes")
        try:
            if not self.alive:
                raise self.crashed(f"The {self.noun} has ended.")
            requests.write(_HEADER.pack(kind, len(content)) + content)
            reply, size = _HEADER.unpack(await replies.readexactly(_HEADER.size))
            content = await replies.readexactly(size)
            if reply == _ERROR:
                raise self.crashed(content.decode(errors="replace"))
        except BaseException as error:
            self.end()
            if isinstance(error, asyncio.IncompleteReadError):
                raise self.crashed(
                    f"The {self.noun} ended with status {await self._process.wait()}."
                ) from None
            raise
        return content

    def end(self) -> None:
        if self._process.stdin:
            # A child that is still starting has no group yet, and ends when it sees this.
            self._process.stdin.close()
        self._signal(signal.SIGINT)
        asyncio.get_running_loop().call_later(TIDY_UP_S, self._signal, signal.SIGKILL)

    async def aclose(self) -> None:
        """End it, and wait a moment for that. On a full machine it may not even get the time to end."""
        self.end()
        with suppress(TimeoutError):
            await asyncio.wait_for(self.dismiss(), 1.0)

    async def dismiss(self) -> None:
        if self._process.stdin:
            self._process.stdin.close()
        await self._process.wait()

    def _signal(self, number: int) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)


def _read(requests: BinaryIO) -> Iterator[Request]:
    while header := requests.read(_HEADER.size):
        kind, size = _HEADER.unpack(header)
        yield kind, requests.read(size)
    signal.signal(signal.SIGINT, signal.SIG_IGN)


def _end_with_the_parent(requests: BinaryIO) -> None:
    """Even in the middle of a request that hangs, and with whatever the plug-in has started."""
    hung_up = select.poll()
    hung_up.register(requests, select.POLLHUP)
    hung_up.poll()
    os.killpg(0, signal.SIGINT)
    time.sleep(TIDY_UP_S)
    os.killpg(0, signal.SIGKILL)


def _interrupt_once(*_: object) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    raise SystemExit


def serve(answer: Callable[[Iterator[Request], Callable[[bytes], None]], None], *, own_session: bool) -> None:
    """The life of a child. `answer(requests, reply)` replies once to each request, and may raise to end the child.

    Linux may share processor time equally among sessions, so niceness counts only without `own_session`.
    """
    # From here on, the process group is this child and whatever the plug-in starts.
    (os.setsid if own_session else os.setpgrp)()
    # The plug-in may print or read as it likes, without reaching the parent's pipes.
    requests, replies = os.fdopen(os.dup(0), "rb"), os.fdopen(os.dup(1), "wb")
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)

    def reply(content: bytes, kind: int = _DONE) -> None:
        replies.write(_HEADER.pack(kind, len(content)) + content)
        replies.flush()

    signal.signal(signal.SIGINT, _interrupt_once)
    try:
        threading.Thread(target=_end_with_the_parent, args=[requests], daemon=True).start()
        answer(_read(requests), reply)
    except Exception as error:
        is_dismissed = (
            signal.getsignal(signal.SIGINT) == signal.SIG_IGN
        )  # A library may make any error of that.
        if not (is_dismissed or isinstance(error, BeamloopError)):
            traceback.print_exc()
        reply((str(error) if isinstance(error, BeamloopError) else repr(error)).encode(), _ERROR)
    finally:
        os.killpg(0, signal.SIGKILL)
