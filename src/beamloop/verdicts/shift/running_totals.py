"""Sums over all epochs before any one, when each epoch has a row of numbers that may change."""

from collections.abc import Sequence

import numpy as np

from beamloop.model.records import Table
from beamloop.net.epoch_store import BLOCK_ROWS, EpochStore, by_block


class RunningTotals:
    """The rows lie on the disk. Memory holds two sums for each block of them, so a change reads one block."""

    def __init__(self, store: EpochStore, name: str, width: int) -> None:
        self._width = width
        self._rows = store.paged_column(name, (float, width))
        self._of_blocks = store.column(f"sums of {name}", (float, width))
        self._before_blocks = np.zeros((0, width))  # Worked out again after a change.

    def __setitem__(self, number: int, row: Sequence[float]) -> None:
        self._rows[number] = row
        index = number // BLOCK_ROWS
        self._of_blocks.rows(index + 1)[index] = self._rows.block(index).cumsum(axis=0)[-1]
        self._before_blocks = self._before_blocks[: index + 1]

    def before(self, numbers: Table) -> Table:
        """A row for each of these epochs, which are in rising order. Rows of zeros change no bit of a sum."""
        if (count := int(numbers.max(initial=0)) // BLOCK_ROWS) >= len(self._before_blocks):
            self._before_blocks = _sums_before(self._of_blocks.rows(count))
        parts = (
            self._before_blocks[index] + _sums_before(self._rows.block(index)[: places[-1]])[places]
            for index, places in by_block(numbers)
        )
        return np.concatenate([np.zeros((0, self._width)), *parts])


def _sums_before(rows: Table) -> Table:
    return np.concatenate([np.zeros((1, rows.shape[1])), rows.cumsum(axis=0)])
