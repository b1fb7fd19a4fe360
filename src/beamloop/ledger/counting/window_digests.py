"""A digest of the frames that a merge takes from each window of an epoch.

It follows from the entries alone, so all ledgers agree on it. A broker therefore knows what it has merged already,
whichever ledger it asks.
"""

import numpy as np

from beamloop.ledger.counting.rules import counts_as_hit, lacks_pixels
from beamloop.model.records import Status, Table
from beamloop.science.compile.jit import kernel

_INDEXED = Status.INDEXED.value


class WindowDigests:
    """A window's digest is 0 while it has no such frame. So is that of a window in a checkpoint of 0.6.0."""

    def __init__(self, saved: bytes = b"") -> None:
        self._digests = np.frombuffer(bytearray(saved), "<u8")

    def saved(self) -> bytes:
        return self._digests.tobytes()

    def renew(self, place: int, first_frame: int, page: Table) -> None:
        """`place` is that of the page's window among the epoch's summaries."""
        self._make_room(place + 1)
        self._digests[place] = _digest(page, first_frame)

    def of_windows(self, count: int) -> Table:
        self._make_room(count)
        return self._digests[:count]

    def total(self) -> int:
        return int(self._digests.sum())

    def _make_room(self, count: int) -> None:
        if count > len(self._digests):
            self._digests = np.append(self._digests, np.zeros(count + count // 8 - len(self._digests), "<u8"))


@kernel(nogil=False)
def _digest(page: Table, first_frame: int) -> np.uint64:
    total = np.uint64(0)
    for place in range(len(page)):
        entry = page[place]
        if entry.status == _INDEXED and counts_as_hit(entry) and not lacks_pixels(entry):
            bits = np.uint64((first_frame + place) << 8 | entry.tag) * np.uint64(0x9E3779B97F4A7C15)
            bits ^= np.uint64(entry.checksum) << np.uint64(32) | np.uint64(entry.outcome_checksum)
            bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
            total += bits ^ (bits >> np.uint64(27))
    return total
