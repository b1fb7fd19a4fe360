"""What the dispatcher needs from the ledger: the vectors of the hits that it chose, and a place for their outcomes."""

import numpy as np

from beamloop.ledger.peaks import PeakSource
from beamloop.ledger.tally import Tally
from beamloop.model.entries import ENTRY
from beamloop.model.records import Records
from beamloop.refine.protocol import Hit
from beamloop.storage.client import LogClient


class Backlog:
    def __init__(self, tally: Tally, peaks: PeakSource, edge_log: LogClient) -> None:
        self._tally = tally
        self._peaks = peaks
        self._edge_log = edge_log

    async def vectors(self, epoch: int, frames: list[int], /) -> list[Hit | None]:
        book = self._tally.books[epoch]
        numbers, places = np.divmod(np.array(frames) - book.epoch.first_frame, book.grid.window_frames)
        entries = np.zeros(len(frames), ENTRY)
        for number in np.unique(numbers).tolist():
            if (page := book.page(number)) is None:
                return [None] * len(frames)
            entries[numbers == number] = page[places[numbers == number]]
        vectors = self._peaks.vectors(book.epoch, entries)
        if any(q is None for q in vectors):
            await self._peaks.fetch(entries)
            vectors = self._peaks.vectors(book.epoch, entries)
        run, cell = book.epoch.run, self._tally.reader.cell_of(book.epoch)
        return [
            None if q is None else Hit(run, frame, cell, q) for frame, q in zip(frames, vectors, strict=True)
        ]

    async def save_outcomes(self, records: Records, /) -> None:
        """They are counted when the edge nodes report them, like any other record."""
        await self._edge_log.save(records)
