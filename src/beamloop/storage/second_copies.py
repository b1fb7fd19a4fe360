"""Whole records on a network that is too narrow for their second copies: the first is kept, and the second follows.

Pixels cannot be replaced, and a node's own disk often takes far more than its network. So while that is full, a batch
is synced here alone, and is copied when a `Window` has room. Nothing is acknowledged before that. The same is done
while all partners are full or away.

As many new batches as the network carries in a moment go first. The others have a stream of their own and are copied
in order, so that what each node holds stays in few ranges. Repair leaves both alone, since it copies at full speed.
After a restart they are its work like any other.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Hashable, Sequence
from contextlib import suppress
from functools import cache
from typing import NamedTuple, NoReturn

from beamloop.errors import BeamloopError
from beamloop.model.records import BatchId, Records
from beamloop.storage.batchset import BatchSet
from beamloop.storage.capacity import Capacity, Limit
from beamloop.storage.log import Log
from beamloop.storage.window import MOST_TARGET_S, Window
from beamloop.storage.writer import Writer

BATCH_BYTES = 2 << 20  # Of pixels; the block that passes this ends a batch. It crosses the link in one piece.
# Batches are copied and synced together: as many as have lately been copied in this time, up to this size.
TOGETHER_S, MOST_TOGETHER_BYTES = 0.04, 32 << 20
SOON_S = 0.5  # Of the network's time, for new batches that wait.
MAX_DEFERRED = 1 << 18  # Batches. Beyond it, new ones wait for the network.
RETRY_S = 0.2


class _Deferred(NamedTuple):
    batch: BatchId
    size_bytes: int
    settle: Callable[[bool], None]


class SecondCopies:
    def __init__(self, log: Log, writer: Writer) -> None:
        self._log, self._writer, self._host = log, writer, log.host
        self._window = Window()
        self._soon: deque[_Deferred] = deque()
        self._later: deque[_Deferred] = deque()
        self._soon_bytes = 0  # Also of those that are being synced here.
        self._changed = asyncio.Event()

    @property
    def capacity(self) -> Capacity:
        writer = self._writer
        if writer.trouble:
            limit = Limit.ROOM
        elif writer.narrow or self.waiting:
            limit = Limit.NETWORK
        else:
            limit = Limit.DISK if writer.disks_behind else Limit.NONE
        return Capacity(limit, writer.copied.per_s(self._host.now()), writer.sync_s)

    @property
    def deferring(self) -> bool:
        short = self._writer.narrow or self._writer.lacks_a_partner
        return (short or self.waiting) and len(self._later) < MAX_DEFERRED

    @property
    def waiting(self) -> bool:
        """Whether any batch waits for room on the network."""
        return bool(self._soon or self._later) and not self._writer.lacks_only_processors

    @property
    def room_for_near_misses(self) -> bool:
        """Whether both disks and the network between them can take near misses without harm to hits."""
        is_crowded = self._later and self._writer.narrow and self.waiting
        return not (is_crowded or self._writer.disks_only_for_hits)

    @property
    def save_bytes(self) -> float:
        """The bytes of pixels that one `save` should be given. Rows may have to cross the network behind them."""
        if self.deferring:
            return min(self._window.size_bytes / 4, BATCH_BYTES)
        return min(
            max(TOGETHER_S * self._writer.copied.per_s(self._host.now()), BATCH_BYTES), MOST_TOGETHER_BYTES
        )

    async def save(
        self,
        pieces: Sequence[Records],
        settle: Callable[[bool], None],
        kept: Callable[[], None] | None = None,
    ) -> None:
        """Save these together. `settle` is told once whether they have two copies, perhaps long after this returns.

        If the second is put off or waits for the network, `kept` is told once that they have one.
        Without `kept`, no copy is put off.
        """
        size_bytes = sum(len(it.bulk) + it.rows.nbytes + it.details.nbytes for it in pieces)
        try:
            if kept and self.deferring:
                await self._keep(pieces, size_bytes, settle)
                kept()
                return
            self._window.sent(key := object(), size_bytes, self._host.now(), shared=True)
            await self._under_window(
                key, self._writer.save(pieces, crossing=kept and cache(kept), batch_bytes=BATCH_BYTES)
            )
        except BeamloopError:
            settle(False)
        else:
            settle(True)

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as copies:
            while True:
                self._window.delay_s = 3 * self._writer.sync_s
                while (queue := self._soon or self._later) and self._window.has_room(
                    self._window.fewest_blocks
                ):
                    deferred = queue.popleft()
                    self._soon_bytes -= deferred.size_bytes * (queue is self._soon)
                    self._window.sent(deferred.batch, deferred.size_bytes, self._host.now(), shared=True)
                    copies.create_task(self._copy(deferred))
                self._changed.clear()
                await self._changed.wait()

    async def _keep(self, pieces: Sequence[Records], size_bytes: int, settle: Callable[[bool], None]) -> None:
        soon = self._soon_bytes <= SOON_S * self._writer.copied.since_start_per_s(self._host.now())
        self._soon_bytes += size_bytes * soon
        try:
            batch = await self._writer.keep(pieces, apart=not soon)
        except BeamloopError:
            self._soon_bytes -= size_bytes * soon
            raise
        (self._soon if soon else self._later).append(_Deferred(batch, size_bytes, settle))
        self._changed.set()

    async def _under_window(self, key: Hashable, copying: Awaitable[object]) -> None:
        try:
            await copying
            # A window that shrank for want of processor time would never let its queue clear.
            allowed_s = MOST_TARGET_S if self._writer.lacks_only_processors else 0.0
            self._window.answered(key, self._host.now(), allowed_s=allowed_s)
        finally:
            self._window.failed(key)
            self._changed.set()

    async def _copy(self, deferred: _Deferred) -> None:
        """One that this node no longer holds whole is left to its lane, or to the archive, which has it twice."""

        async def copy() -> None:
            try:
                if batches := await self._log.read(BatchSet.of([deferred.batch]), pixels=True, max_bytes=1):
                    await self._writer.store(batches)
            except BeamloopError:
                await asyncio.sleep(RETRY_S)
                self._later.appendleft(deferred)
                raise
            self._writer.deferred.discard(deferred.batch)
            deferred.settle(bool(batches))

        with suppress(BeamloopError):
            await self._under_window(deferred.batch, copy())
