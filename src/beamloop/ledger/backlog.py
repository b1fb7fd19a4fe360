"""What the dispatcher needs from the ledger: the vectors of the hits that it chose, and a place for their outcomes."""

import asyncio
from contextlib import suppress

import numpy as np

from beamloop.errors import Unreachable
from beamloop.ledger.book import Book
from beamloop.ledger.kernels import Places
from beamloop.ledger.parcel import Parcel
from beamloop.ledger.tally import Tally
from beamloop.ledger.vectors import spans_of
from beamloop.model.records import BatchId, Records
from beamloop.refine.protocol import Hits
from beamloop.storage.client import LogClient

MAX_FETCHES_AT_ONCE = 32


class Backlog:
    def __init__(self, tally: Tally, edge_log: LogClient) -> None:
        self._tally = tally
        self._edge_log = edge_log
        self._room = asyncio.Semaphore(MAX_FETCHES_AT_ONCE)

    async def vectors(self, epoch: int, frames: list[int], /) -> Hits:
        book = self._tally.books[epoch]
        offsets = np.array(frames) - book.epoch.first_frame
        hits, batches = self._recent(book, offsets)
        if batches and (fetched := [it for it in await asyncio.gather(*map(self._fetch, batches)) if it]):
            self._keep(book, np.unique(offsets // book.grid.window_frames), Parcel.of(fetched))
            hits, _ = self._recent(book, offsets)
        return hits

    def _recent(self, book: Book, offsets: Places) -> tuple[Hits, list[BatchId]]:
        """The hits whose vectors are at hand, in the order given, and the batches of the others."""
        numbers, places = np.divmod(offsets, book.grid.window_frames)
        known, counts = np.zeros(len(offsets), bool), np.zeros(len(offsets), np.int64)
        starts, pieces, batches = counts.copy(), [np.zeros((0, 3), np.float32)], set()
        for number in sorted(set(numbers.tolist())):
            if (page := book.page(number)) is None:
                continue
            here = np.flatnonzero(numbers == number)
            found, q = self._tally.vectors.get((book.epoch.number, number), page, places[here])
            known[here], counts[here] = found, page["n_peaks"][places[here]] * found
            starts[here] = sum(map(len, pieces)) + np.cumsum(counts[here]) - counts[here]
            pieces.append(q)
            if not found.all():
                batches.update(page[places[here[~found]]][["stream", "sequence"]].tolist())
        q = pieces[-1] if len(pieces) <= 2 else spans_of(np.concatenate(pieces), starts, counts)
        frames, cell = offsets[known] + book.epoch.first_frame, self._tally.reader.cell_of(book.epoch)
        hits = Hits(book.epoch.run, cell, frames.tolist(), counts[known].tolist(), q)
        return hits, [BatchId(*batch) for batch in sorted(batches)]

    async def _fetch(self, batch: BatchId) -> tuple[BatchId, Records] | None:
        async with self._room:
            with suppress(Unreachable):
                return batch, await self._edge_log.fetch(batch)
        return None

    def _keep(self, book: Book, numbers: Places, parcel: Parcel) -> None:
        """All their hits in these pages, since the next order is likely to ask for the rest."""
        tally = self._tally
        pages, places = np.divmod(parcel.rows["frame"] - book.epoch.first_frame, book.grid.window_frames)
        for number in numbers.tolist():
            if (page := book.page(number)) is not None:
                records = parcel.records(chosen := np.flatnonzero(pages == number))
                q, origins = tally.reader.vectors(records, book.epoch), parcel.origins.take(chosen)
                tally.vectors.keep(
                    (book.epoch.number, number), page, places[chosen], origins, records.rows, q
                )

    async def save_outcomes(self, records: Records, /) -> None:
        """They are counted when the edge nodes report them, like any other record."""
        await self._edge_log.save(records)
