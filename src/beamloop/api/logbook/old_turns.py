"""The turns by hand of the epochs whose results have left the control store. The epoch map still has them."""

import asyncio

from beamloop.api.logbook.entries import Entry, of_turns_by_hand
from beamloop.control.epoch_map import epochs_among, keys_of_epochs
from beamloop.control.store import Store

EPOCHS_A_READ = 100


class OldTurns:
    """It reads each epoch once."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._turns: dict[int, Entry] = {}
        self._read_before = 0
        self._lock = asyncio.Lock()

    async def before(self, end: int) -> dict[int, Entry]:
        """By epoch."""
        async with self._lock:
            while numbers := range(self._read_before, min(self._read_before + EPOCHS_A_READ, end)):
                entries = await self._store.read(keys=keys_of_epochs(numbers))
                self._turns |= of_turns_by_hand(epochs_among(entries, numbers))
                self._read_before = numbers.stop
        return self._turns
