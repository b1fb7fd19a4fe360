"""Starts the user's command for each part that `export --follow` has closed.

A command outlives an export that is ended. So it runs under `command_keeper`, which holds a lock while the command runs
and marks its success. The next export waits for that lock, and does not repeat what has succeeded meanwhile.
"""

import asyncio
import fcntl
import logging
import math
import subprocess
import sys
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import IO

from beamloop.adapters.export import command_keeper
from beamloop.adapters.export.closed_parts import ClosedParts
from beamloop.errors import BeamloopError

log = logging.getLogger(__name__)

COMMAND_AGAIN_AFTER_S = 60.0
LOOK_EVERY_S, WARN_EVERY_S = 0.05, 600.0
_KEEPER = sys.executable, "-I", "-S", command_keeper.__file__


class PartCommand:
    """Runs the user's command for each part, one at a time, until it has succeeded once."""

    def __init__(self, parts: ClosedParts, command: Sequence[str]) -> None:
        """`{}` stands for the part's folder. Without it, the folder is a last argument."""
        self._parts, self._command = parts, [*command, *["{}"] * (not any("{}" in it for it in command))]
        self._is_wanted, self._looked_at = bool(command), 0
        self._due_at: dict[int, float] = {}  # By part.

    async def run(self) -> None:
        while self._is_wanted:
            await self._start_due()
            await asyncio.sleep(0.2)

    async def finish(self) -> None:
        if self._is_wanted:
            await self._start_due()
        if self._due_at:
            raise BeamloopError(
                f"The command failed for {len(self._due_at)} parts. Export again to repeat it for those."
            )

    async def _start_due(self) -> None:
        clock = asyncio.get_running_loop().time
        new, self._looked_at = range(self._looked_at + 1, self._parts.count + 1), self._parts.count
        self._due_at |= {it: -math.inf for it in new if not self._parts.handed_on_mark(it).exists()}
        for number in [it for it, at in self._due_at.items() if at <= clock()]:
            try:
                failure = f"It ended with status {status}." if (status := await self._run(number)) else ""
            except OSError as error:
                failure = f"{error.strerror}."
            if failure:
                log.warning("%s failed for %s. %s", self._command[0], self._parts.folder_of(number), failure)
                self._due_at[number] = clock() + COMMAND_AGAIN_AFTER_S
            else:
                del self._due_at[number]

    async def _run(self, number: int) -> int:
        """Returns the command's status."""
        folder, mark = self._parts.folder_of(number).resolve(), self._parts.handed_on_mark(number)
        with self._parts.command_lock.open("a") as lock:
            await _until(lambda: _has_taken(lock), "The command of an earlier export", warn_after_s=1.0)
            if mark.exists():
                return 0
            words = [it.replace("{}", str(folder)) for it in self._command]
            # asyncio may kill a child when its loop ends, which would free the lock.
            process = subprocess.Popen([*_KEEPER, mark, *words], stdin=lock)
        threading.Thread(target=process.wait, daemon=True).start()  # It goes on if this task is cancelled.
        await _until(
            lambda: process.returncode is not None, f"The command for {folder}", warn_after_s=WARN_EVERY_S
        )
        return process.returncode


def _has_taken(lock: IO[str]) -> bool:
    with suppress(OSError):  # A file system without locks cannot tell.
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


async def _until(has_ended: Callable[[], bool], command: str, *, warn_after_s: float) -> None:
    """Only the user knows how long a command may take, so it is never ended."""
    clock = asyncio.get_running_loop().time
    warn_at = clock() + warn_after_s
    while not has_ended():
        if clock() > warn_at:
            log.warning("%s is still running. Later parts wait for it.", command)
            warn_at = clock() + WARN_EVERY_S
        await asyncio.sleep(LOOK_EVERY_S)
