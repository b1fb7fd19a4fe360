"""Batches that were just saved, kept in memory until the archive pulls them. No I/O."""

import math
from collections import OrderedDict
from collections.abc import Iterable

from beamloop.model.records import BatchId
from beamloop.storage.batch import Batch

MOST_BYTES = 1 << 30  # Beyond it the oldest go, and are read from the disk.
KEPT_S = 1.5  # An archive that keeps up asks well within this.


class RecentBatches:
    """The newest batches, kept in memory for the archive.

    It keeps nothing unless the archive has lately asked. Each batch was checked when it arrived.
    """

    def __init__(self) -> None:
        self._batches: OrderedDict[BatchId, tuple[Batch, float]] = OrderedDict()  # Oldest first.
        self._size_bytes = 0
        self._asked_at = -math.inf

    def __contains__(self, batch: BatchId) -> bool:
        return batch in self._batches

    def add(self, batches: Iterable[Batch], now: float) -> None:
        for batch in batches if now < self._asked_at + KEPT_S else ():
            if batch.header.whole and batch.header.id not in self._batches:
                self._batches[batch.header.id] = batch, now
                self._size_bytes += batch.header.size_bytes
        self.expire(now)

    def take(self, wanted: Iterable[BatchId], now: float) -> list[Batch]:
        """Return the batches of `wanted` that it has, and forget them."""
        self._asked_at = now
        found = [self._batches.pop(name)[0] for name in wanted if name in self._batches]
        self._size_bytes -= sum(batch.header.size_bytes for batch in found)
        return found

    def expire(self, now: float) -> None:
        while self._batches and (
            self._size_bytes > MOST_BYTES or now > next(iter(self._batches.values()))[1] + KEPT_S
        ):
            self._size_bytes -= self._batches.popitem(last=False)[1][0].header.size_bytes
