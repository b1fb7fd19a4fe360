"""Arrays with a row for each epoch. One pass over a whole shift then takes microseconds."""

from collections.abc import Iterable

import numpy as np

from beamloop.model.records import Table


def in_order(numbers: Iterable[int]) -> Table:
    """Epoch numbers as a sorted array."""
    return np.sort(
        numbers if isinstance(numbers, np.ndarray) else np.fromiter(numbers, np.int64), kind="stable"
    )


def with_room(table: Table, rows: int) -> Table:
    """This table if it has so many rows, or else a longer copy that ends in zeros."""
    if rows <= len(table):
        return table
    longer = np.zeros((rows + rows // 4, *table.shape[1:]), table.dtype)
    longer[: len(table)] = table
    return longer
