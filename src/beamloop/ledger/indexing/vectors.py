"""The scattering vectors of recent hits, kept from their screening until they are sent for indexing. No I/O.

They lie in one ring, so memory neither grows nor fragments. What it has lost, the edge nodes still have.
"""

from collections import OrderedDict
from collections.abc import Container

import numpy as np
import numpy.typing as npt

from beamloop.ledger.counting.kernels import Places
from beamloop.ledger.counting.page_cache import Key
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel

RING_PEAKS = 8 << 20  # 96 MB. When full, the oldest go.
MAX_INDEXED_FRAMES = 2 << 20  # 16 MB. When full, the page that was written longest ago is forgotten.

Vectors = npt.NDArray[np.float32]


class RecentVectors:
    def __init__(self) -> None:
        self._ring = np.empty((RING_PEAKS, 3), np.float32)
        # Positions count on through every lap. They start in the second, so that 0 is always too old.
        self._head = RING_PEAKS + 1
        self._starts: OrderedDict[Key, Places] = OrderedDict()

    def __contains__(self, key: Key) -> bool:
        return key in self._starts

    def forget(self, epochs: Container[int]) -> None:
        for key in [key for key in self._starts if key[0] in epochs]:
            del self._starts[key]

    def keep(self, key: Key, page: Table, places: Places, origins: Table, rows: Table, q: Vectors) -> None:
        """`q` holds the peaks of the rows. Those of a record that is not its entry's winner are left out."""
        if not len(q):
            return
        if key not in self._starts:
            self._starts[key] = np.zeros(len(page), np.int64)
        self._starts.move_to_end(key)
        self._head = _keep(self._ring, self._head, self._starts[key], page, places, origins, rows, q)
        if len(self._starts) * len(page) > MAX_INDEXED_FRAMES:
            self._starts.popitem(last=False)

    def get(self, key: Key, page: Table, places: Places) -> tuple[npt.NDArray[np.bool_], Vectors]:
        """Which of these hits are known, and the vectors of those, back to back."""
        counts = page["n_peaks"][places].astype(np.int64)
        starts = self._starts[key][places] if key in self._starts else np.zeros(len(places), np.int64)
        known = (starts >= self._head - len(self._ring)) | (counts == 0)
        return known, spans_of(self._ring, starts % len(self._ring), counts * known)


def spans_of(table: Table, starts: Places, counts: Places) -> Table:
    """These stretches of a contiguous array, joined."""
    joined = np.empty((counts.sum(), *table.shape[1:]), table.dtype)
    if len(joined):
        source, target = (each.view(np.uint8).reshape(-1) for each in (table, joined))
        _copy_spans(source, joined.nbytes // len(joined), starts, counts, target)
    return joined


@kernel()
def _copy_spans(source: Table, size: int, starts: Places, counts: Places, target: Table) -> None:
    end = 0
    for span in range(len(starts)):
        piece = source[starts[span] * size : (starts[span] + counts[span]) * size]
        room = target[end : end + len(piece)]
        for i in range(len(piece)):
            room[i] = piece[i]
        end += len(piece)


@kernel()
def _keep(
    ring: Vectors,
    head: int,
    starts: Places,
    page: Table,
    places: Places,
    origins: Table,
    rows: Table,
    q: Vectors,
) -> int:
    first, values, source = 0, ring.reshape(-1), q.reshape(-1)
    for i in range(len(places)):
        entry, origin, count = page[places[i]], origins[i], np.int64(rows[i].n_peaks)
        if count and (entry.stream, entry.sequence, entry.row) == (
            origin.stream,
            origin.sequence,
            origin.row,
        ):
            if head % len(ring) + count > len(ring):
                head += -head % len(ring)
            piece, room = source[3 * first : 3 * (first + count)], values[3 * (head % len(ring)) :]
            for k in range(len(piece)):
                room[k] = piece[k]
            starts[places[i]] = head
            head += int(count)
        first += int(count)
    return head
