"""The scattering vectors of chosen hits: from the batches seen lately, or else from an edge node."""

import asyncio
from collections import OrderedDict

import numpy as np
import numpy.typing as npt

from beamloop.errors import Unreachable
from beamloop.ledger.reading import distance_of
from beamloop.model.epochs import Epoch
from beamloop.model.records import PEAK, BatchId, Records, Table
from beamloop.science.geometry import Geometry
from beamloop.storage.client import LogClient

MAX_CACHED_BYTES = 96 << 20  # When full, the oldest batches go. The edge nodes keep them.
MAX_FETCHES_AT_ONCE = 32
_OVERHEAD_BYTES = 600  # Of the Python objects around one batch.

Vectors = npt.NDArray[np.float32]


class PeakSource:
    def __init__(self, log: LogClient, geometry: Geometry) -> None:
        self._log = log
        self._geometry = geometry
        # For each batch: the photon energy of each row, and the bytes of its peaks.
        self._cached: OrderedDict[tuple[int, int], tuple[Vectors, bytes]] = OrderedDict()
        self._cached_bytes = 0
        self._room = asyncio.Semaphore(MAX_FETCHES_AT_ONCE)

    def remember(self, batch: BatchId, records: Records) -> None:
        if not len(records.details) or batch in self._cached:
            return
        self._cached[batch] = kept = records.rows["photon_ev"].copy(), records.details.tobytes()
        self._cached_bytes += _size_bytes(kept)
        while self._cached_bytes > MAX_CACHED_BYTES:
            self._cached_bytes -= _size_bytes(self._cached.popitem(last=False)[1])

    async def fetch(self, entries: Table) -> None:
        """Bring in the batches of these entries, as far as the edge nodes give them."""

        async def fetch_one(batch: BatchId) -> None:
            async with self._room:
                try:
                    self.remember(batch, await self._log.fetch(batch))
                except Unreachable:
                    return

        wanted = dict.fromkeys(entries[["stream", "sequence"]].tolist())
        await asyncio.gather(*(fetch_one(BatchId(*batch)) for batch in wanted if batch not in self._cached))

    def vectors(self, epoch: Epoch, entries: Table) -> list[Vectors | None]:
        """For each entry, (n, 3) in 1/angstrom. None where its batch needs `fetch`."""
        spans: list[slice | None] = []
        columns = (entries[name].tolist() for name in ("stream", "sequence", "row", "first_peak", "n_peaks"))
        pieces, energies, total = [], [], 0
        for stream, sequence, row, first, count in zip(*columns, strict=True):
            if kept := self._cached.get((stream, sequence)):
                pieces.append(kept[1][first * PEAK.itemsize : (first + count) * PEAK.itemsize])
                energies.append(kept[0].item(row))
            elif count:
                spans.append(None)
                continue
            spans.append(slice(total, total := total + count))
        peaks = np.frombuffer(b"".join(pieces), PEAK)
        photon_ev = np.repeat(np.array(energies), [len(piece) // PEAK.itemsize for piece in pieces])
        q = self._geometry.q(peaks["fs"], peaks["ss"], distance_of(epoch), photon_ev).astype(np.float32)
        return [None if span is None else q[span] for span in spans]


def _size_bytes(kept: tuple[Vectors, bytes]) -> int:
    return kept[0].nbytes + len(kept[1]) + _OVERHEAD_BYTES
