"""Which batches count: those that two different nodes have reported as synced.

A batch that a ledger has already published is *vouched* for, and needs only one report. A first report's content is
dropped, because the second brings it again. So a batch that stays on one node costs no memory.
"""

from collections import Counter, defaultdict

import msgspec

from beamloop.model.records import BatchId
from beamloop.storage.batchset import BatchSet


class Unproven(msgspec.Struct, frozen=True):
    """Batches that count whole on one report, because a forgotten result may have counted them."""

    batches: BatchSet = msgspec.field(default_factory=BatchSet)
    hits: dict[
        int, int
    ] = {}  # By epoch. Their pixels are said to have one copy until all those batches have two.

    def __or__(self, other: "Unproven") -> "Unproven":
        if other.batches <= self.batches:
            return self
        return Unproven(self.batches | other.batches, dict(Counter(self.hits) + Counter(other.hits)))


class TwoCopyQuorum:
    def __init__(self, accepted: BatchSet) -> None:
        self.accepted = accepted
        self.needs_one_copy = BatchSet()
        self.lost = BatchSet()  # Counted once, and now on no node.
        self.unproven = Unproven()
        self._once = BatchSet()
        self._first_from: defaultdict[str, BatchSet] = defaultdict(BatchSet)

    def report(self, node: str, batch: BatchId) -> bool:
        """Whether this report makes the batch count. If so, add it to `accepted` once its content is in hand."""
        if batch in self.accepted:
            return False
        if batch in self._once:
            return batch not in self._first_from[node] or batch in self.needs_one_copy
        self._once.add(batch)
        self._first_from[node].add(batch)
        return batch in self.needs_one_copy

    def accept_single_copy(self, batches: BatchSet) -> list[str]:
        """Accept these on one report. Returns the nodes that must repeat theirs."""
        self.needs_one_copy = (self.needs_one_copy | batches) - self.accepted
        self._once -= self.accepted
        for node, first in self._first_from.items():
            self._first_from[node] = first - self.accepted
        return [node for node, first in self._first_from.items() if first & self.needs_one_copy]

    def counted(self) -> BatchSet:
        """What this ledger or an earlier one has counted."""
        return self.accepted | self.needs_one_copy

    def single(self) -> BatchSet:
        """What only one node has reported."""
        return self._once - self.accepted

    def owed(self) -> BatchSet:
        """What was published, and has not arrived here."""
        return self.needs_one_copy - self.accepted - self.lost
