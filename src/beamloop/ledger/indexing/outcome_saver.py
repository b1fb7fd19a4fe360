"""Saves the outcomes that brokers return, in batches.

Slow hits end scattered over many slices, and a ledger pays for each slice that a batch touches. So an outcome may be
held back for a small share of what its hit cost, to share its batch with more of its neighbours.

A batch holds one run, and a backlog may have hundreds of short runs. Each save therefore takes all that is due of its
run, and every other save is for the newest run, so that the current verdict never waits behind a backlog.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from itertools import cycle
from typing import NamedTuple, NoReturn

import numpy as np

from beamloop.errors import BeamloopError
from beamloop.model.records import CRYSTAL, OUTCOME, Kind, Records

log = logging.getLogger(__name__)

SAVES_AT_ONCE = 4  # So that one slow edge node does not hold up fresh outcomes.
PAUSE_S = 0.04  # After each save.
RETRY_S = 0.25
MAX_OUTCOMES_A_BATCH = 4096  # A batch ends with the packet that passes this.


class _Packet(NamedTuple):
    records: Records
    on_saved: Callable[[], None]


class OutcomeSaver:
    """Keeps outcomes until a save of them has succeeded."""

    def __init__(self, save: Callable[[Records], Awaitable[object]]) -> None:
        self.unsaved = 0
        self._save = save
        self._held: list[_Packet] = []
        self._timer: asyncio.TimerHandle | None = None  # For the held packet that is due first.
        self._release_at = math.inf
        self._due: dict[int, list[_Packet]] = {}  # By run. The run that has waited longest comes first.
        self._any_due = asyncio.Event()
        self._turns = asyncio.Semaphore(SAVES_AT_ONCE)
        self._is_for_the_newest = cycle((True, False))

    def add(self, records: Records, may_wait_s: float, on_saved: Callable[[], None]) -> None:
        self.unsaved += len(records.rows)
        if may_wait_s < PAUSE_S:
            self._make_due([_Packet(records, on_saved)])
            return
        loop = asyncio.get_running_loop()
        if (due_at := loop.time() + may_wait_s) < self._release_at:
            if self._timer:
                self._timer.cancel()
            self._timer, self._release_at = loop.call_at(due_at, self._release), due_at
        self._held.append(_Packet(records, on_saved))

    async def run(self) -> NoReturn:
        """Any number of tasks may run this."""
        while True:
            async with self._turns:
                while not self._due:
                    self._any_due.clear()
                    await self._any_due.wait()
                await asyncio.sleep(PAUSE_S if await self._save_some() else RETRY_S)

    def _release(self) -> None:
        self._make_due(self._held)
        self._held, self._release_at = [], math.inf

    def _make_due(self, packets: list[_Packet]) -> None:
        for packet in packets:
            self._due.setdefault(packet.records.run, []).append(packet)
            self._any_due.set()

    async def _save_some(self) -> bool:
        run = max(self._due) if next(self._is_for_the_newest) else next(iter(self._due))
        due, count, size = self._due.pop(run), 0, 0
        while count < len(due) and size < MAX_OUTCOMES_A_BATCH:
            count, size = count + 1, size + len(due[count].records.rows)
        self._make_due(due[count:])
        packets, saved = due[:count], False
        # Joining bytes is ten times as fast as concatenating structured arrays.
        rows = np.frombuffer(b"".join(packet.records.rows.tobytes() for packet in packets), OUTCOME)
        crystals = np.frombuffer(b"".join(packet.records.details.tobytes() for packet in packets), CRYSTAL)
        try:
            await self._save(Records(Kind.OUTCOMES, run, rows, crystals))
            saved = True
        except (BeamloopError, TimeoutError) as error:
            log.debug("outcomes are not saved yet: %s", error)
        finally:
            if not saved:
                self._make_due(packets)
        if saved:
            self.unsaved -= size
            for packet in packets:
                packet.on_saved()
        return saved
