"""Starts the user's command for each part that `export --follow` has closed."""

import asyncio
import logging
import math
from collections.abc import Sequence

from beamloop.adapters.export.closed_parts import ClosedParts
from beamloop.errors import BeamloopError

log = logging.getLogger(__name__)

COMMAND_AGAIN_AFTER_S = 60.0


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
        self._due_at |= {it: -math.inf for it in new if not self._parts.was_handed_on(it)}
        for number in [it for it, at in self._due_at.items() if at <= clock()]:
            folder = self._parts.folder_of(number).resolve()
            try:
                process = await asyncio.create_subprocess_exec(
                    *(it.replace("{}", str(folder)) for it in self._command), stdin=asyncio.subprocess.DEVNULL
                )
                failure = f"It ended with status {status}." if (status := await process.wait()) else ""
            except OSError as error:
                failure = f"{error.strerror}."
            if failure:
                log.warning("%s failed for %s. %s", self._command[0], folder, failure)
                self._due_at[number] = clock() + COMMAND_AGAIN_AFTER_S
            else:
                self._parts.note_handed_on(number)
                del self._due_at[number]
