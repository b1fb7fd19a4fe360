"""What the agent has recorded from one epoch on: the epochs, the command under way, and the trial that may move.

It has a move's epoch as soon as that move has settled. It needs no ledger, and outlasts the loss of the store.
"""

import msgspec

from beamloop.control.agent.state import HEAD_KEY, AgentState, decode_head
from beamloop.control.epoch_map import WATERMARK_KEY, epochs_among, keys_of_epochs
from beamloop.control.old_records.reasons import coded_epoch
from beamloop.control.store import Store
from beamloop.model.epochs import Epoch, Watermark

EPOCHS_A_READ = 16
COUNTER_SILENT_S = 4.0


async def read_head(store: Store) -> AgentState:
    return decode_head(await store.get(HEAD_KEY))


class AgentRecord:
    def __init__(self, store: Store, first_epoch: int) -> None:
        self._store, self._first = store, first_epoch
        self._watermark: bytes | None = None
        self.epochs: list[Epoch] = []
        self.head = AgentState()
        self.is_live = False  # An agent has written between the last two reads.

    async def read(self) -> None:
        """Afterwards it is that of one instant, later than this call. Raises `Unreachable` without the store."""
        while True:
            kept = self.epochs[:-1]  # The last one may have been open.
            first = self._first + len(kept)
            numbers = range(first, first + EPOCHS_A_READ)
            entries = await self._store.read(keys=[HEAD_KEY, WATERMARK_KEY, *keys_of_epochs(numbers)])
            found = epochs_among(entries, numbers)
            self.epochs = kept + [coded_epoch(epoch) for epoch in found]
            if len(found) < EPOCHS_A_READ:
                break
        self.head = decode_head(entries.get(HEAD_KEY))
        self.is_live, self._watermark = (
            self._watermark not in (None, entries.get(WATERMARK_KEY)),
            entries.get(WATERMARK_KEY),
        )

    def forget_earlier(self) -> None:
        """Keeps only the current epoch."""
        self._first, self.epochs = self.epochs[-1].number, self.epochs[-1:]

    @property
    def resting(self) -> Epoch | None:
        """The current epoch, if it is steady and no command has been accepted against it."""
        current = self.epochs[-1] if self.epochs else None
        return current if current and current.kind == "steady" and not self.head.move else None

    @property
    def before_manual_move(self) -> Epoch | None:
        """The last steady epoch, while a person is asked to set a knob. No command moves a motor meanwhile."""
        if any(it.startswith("manual: ") for epoch in self.epochs[-1:] for it in epoch.warnings):
            return next((it for it in reversed(self.epochs) if it.kind == "steady"), None)
        return None

    @property
    def awaits_counter(self) -> bool:
        """A transition cannot end because the counter is silent, though the knobs answer."""
        mark = msgspec.json.decode(self._watermark, type=Watermark) if self._watermark else None
        return bool(mark and mark.readback and mark.lag_s > COUNTER_SILENT_S)
