"""A broker's copy of the ledger's rows for one data set. It takes 24 bytes an epoch. No I/O."""

from collections import OrderedDict
from itertools import zip_longest

import numpy as np

from beamloop.model.records import Table
from beamloop.refine.quality.protocol import BLOCK_EPOCHS, EPOCH_ROW, Extent

_NO_ROWS = np.zeros(0, EPOCH_ROW)
_64_BITS = (1 << 64) - 1


class EpochList:
    """Rows are compared and replaced a block at a time, so the work follows what has changed."""

    def __init__(self) -> None:
        # The epochs whose rows have changed, in that order, until the caller takes them out.
        self.unmerged = OrderedDict[int, None]()
        self._blocks: dict[int, Table] = {}
        self._extents: dict[int, Extent] = {}  # By block.
        self._digests: list[int] = []  # By block.

    def outdated_blocks(self, block_digests: bytes) -> list[int]:
        """Those that differ from a plan's."""
        pairs = zip_longest(np.frombuffer(block_digests, "<u8").tolist(), self._digests, fillvalue=0)
        return [block for block, (theirs, ours) in enumerate(pairs) if theirs != ours]

    def replace(self, blocks: list[int], rows: Table) -> list[int]:
        """Takes all EPOCH_ROWs of these blocks. Returns the epochs that have left, or have another version now."""
        superseded: list[int] = []
        for block in blocks:
            old, new = self._blocks.get(block, _NO_ROWS), rows[rows["number"] // BLOCK_EPOCHS == block]
            is_kept = np.isin(new["version"], old["version"])
            for number in old["number"][~np.isin(old["version"], new["version"])].tolist():
                superseded.append(number)
                self.unmerged.pop(number, None)
            has_work = np.where(is_kept, ~np.isin(new["content"], old["content"]), new["count"] > 0)
            self.unmerged.update(dict.fromkeys(new["number"][has_work].tolist()))
            self._blocks[block], self._extents[block] = new, (extent := Extent.of(new))
            self._digests += [0] * (block + 1 - len(self._digests))
            self._digests[block] = (extent.versions + extent.contents) & _64_BITS
        return superseded

    def digests_of(self, number: int) -> tuple[int, int] | None:
        """The version and the content in an epoch's row, if it has one."""
        rows = self._blocks.get(number // BLOCK_EPOCHS, _NO_ROWS)
        found = np.flatnonzero(rows["number"] == number)
        return (int(rows["version"][found[0]]), int(rows["content"][found[0]])) if len(found) else None

    def extent(self) -> Extent:
        extents = self._extents.values()
        return Extent(
            max((extent.last_epoch for extent in extents), default=-1),
            sum(extent.versions for extent in extents) & _64_BITS,
            sum(extent.contents for extent in extents) & _64_BITS,
        )
