"""Saves the outcomes that brokers return, in batches.

Slow hits end scattered over many slices, and a ledger pays for each slice that a batch touches. So an outcome that no
verdict waits for may be held back, to share its batch with more of its neighbours.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import NoReturn

import numpy as np

from beamloop.errors import BeamloopError
from beamloop.model.records import CRYSTAL, OUTCOME, Kind, Records

log = logging.getLogger(__name__)

SAVES_AT_ONCE = 4  # So that one slow edge node does not hold up fresh outcomes.
PAUSE_S = 0.04  # After each save.
RETRY_S = 0.25
MAX_OUTCOMES_A_BATCH = 4096  # A batch ends with the packet that passes this.


class OutcomeSaver:
    """Keeps outcomes until a save of them has succeeded."""

    def __init__(self, save: Callable[[Records], Awaitable[object]]) -> None:
        self.unsaved = 0
        self._save = save
        self._held: list[Records] = []
        self._due: list[Records] = []
        self._any_due = asyncio.Event()
        self._turns = asyncio.Semaphore(SAVES_AT_ONCE)

    def add(self, records: Records, may_wait_s: float) -> None:
        self.unsaved += len(records.rows)
        if may_wait_s < PAUSE_S:
            self._due.append(records)
            self._any_due.set()
            return
        if not self._held:
            asyncio.get_running_loop().call_later(may_wait_s, self._release)
        self._held.append(records)

    async def run(self) -> NoReturn:
        """Any number of tasks may run this."""
        while True:
            async with self._turns:
                while not self._due:
                    self._any_due.clear()
                    await self._any_due.wait()
                await asyncio.sleep(PAUSE_S if await self._save_some() else RETRY_S)

    def _release(self) -> None:
        self._due, self._held = self._due + self._held, []
        self._any_due.set()

    async def _save_some(self) -> bool:
        run, count, size = self._due[0].run, 0, 0
        while count < len(self._due) and self._due[count].run == run and size < MAX_OUTCOMES_A_BATCH:
            count, size = count + 1, size + len(self._due[count].rows)
        parts, self._due = self._due[:count], self._due[count:]
        # Joining bytes is ten times as fast as concatenating structured arrays.
        rows = np.frombuffer(b"".join(part.rows.tobytes() for part in parts), OUTCOME)
        crystals = np.frombuffer(b"".join(part.details.tobytes() for part in parts), CRYSTAL)
        records, saved = Records(Kind.OUTCOMES, run, rows, crystals), False
        try:
            await self._save(records)
            saved = True
            self.unsaved -= size
        except (BeamloopError, TimeoutError) as error:
            log.debug("outcomes are not saved yet: %s", error)
        finally:
            if not saved:
                self._due.insert(0, records)
                self._any_due.set()
        return saved
