"""What the dispatcher needs from the ledger: the vectors of the hits that it chose, and a place for their outcomes.

Vectors that have left the ring are fetched in rounds, which every order shares. Nobody waits long for a round: what
comes late is in the ring when it is next asked for. Backfill goes in order, so its pages are read ahead.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Iterator
from contextlib import aclosing
from dataclasses import dataclass, field
from itertools import chain, groupby
from operator import itemgetter

import numpy as np

from beamloop.errors import BeamloopError
from beamloop.ledger.counting.batch_group import BatchGroup, joined
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.kernels import Places
from beamloop.ledger.counting.page_cache import Key
from beamloop.ledger.counting.rules import are_candidates
from beamloop.ledger.indexing.vectors import spans_of
from beamloop.model.records import BatchId, Kind, Records, Table
from beamloop.refine.protocol import Hits
from beamloop.storage.client import LogClient
from beamloop.storage.tables import Tables

log = logging.getLogger(__name__)

# A round makes at most one call for each batch. The next begins this long after it, so that calls carry many.
GATHER_S_A_BATCH, LONGEST_GATHER_S = 0.001, 0.06
PATIENCE_S = 0.4  # From the start of a round. It allows for asking a second holder.
MAX_FETCHING = 20_000  # Batches. Beyond it, no more are asked for.
# Reading ahead ends with the page that passes one of these.
AHEAD_PAGES, AHEAD_HITS, AHEAD_PEAKS = 16, 10_000, 1 << 20
PEAKS_AT_ONCE = 50_000  # Their vectors take a few milliseconds.


@dataclass(eq=False)
class _Round:
    starts_at: float
    batches: list[BatchId] = field(default_factory=list)
    pages: set[Key] = field(default_factory=set)  # Where the hits lie for which they are wanted.
    task: asyncio.Task[None] = field(init=False)


class StoredHits:
    """Finds the vectors of hits in the ring, and refills that from the edge nodes."""

    def __init__(self, join: EpochJoin, edge_log: LogClient) -> None:
        self._join = join
        self._edge_log = edge_log
        self._fetching: dict[BatchId, _Round] = {}
        self._gathering: _Round | None = None
        self._next_round_at = 0.0
        self._read_ahead_of: Key | None = None
        self._pages_asked: deque[Key] = deque(maxlen=4 * AHEAD_PAGES)

    async def vectors(self, epoch: int, frames: list[int], /) -> Hits:
        epoch_entries = self._join.entries_by_epoch[epoch]
        offsets = np.array(frames) - epoch_entries.epoch.first_frame
        hits, batches = self._recent(epoch_entries, offsets)
        if rounds := self._ask_for(batches):
            for each in rounds:
                each.pages.update(
                    (epoch, it) for it in set((offsets // epoch_entries.grid.window_frames).tolist())
                )
            wait_s = max(it.starts_at for it in rounds) + PATIENCE_S - asyncio.get_running_loop().time()
            if wait_s > 0:
                await asyncio.wait([it.task for it in rounds], timeout=wait_s)
                hits, _ = self._recent(epoch_entries, offsets)
        return hits

    def read_ahead(self, epoch: int, frame: int, /) -> None:
        epoch_entries = self._join.entries_by_epoch[epoch]
        place = epoch_entries.slice_of(frame) // epoch_entries.grid.window_slices
        if self._read_ahead_of == (epoch, place):
            return
        hits = peaks = 0
        for number in epoch_entries.windows[place + 1 : place + 1 + AHEAD_PAGES]:
            if hits >= AHEAD_HITS or peaks >= AHEAD_PEAKS:
                break
            if (page := epoch_entries.page(number)) is None:
                return
            places = np.flatnonzero(are_candidates(page) & (page["status"] == 0))
            hits, peaks = hits + len(places), peaks + int(page["n_peaks"][places].sum())
            if (key := (epoch, number)) not in self._pages_asked:
                self._pages_asked.append(key)
                absent = places[~self._join.vectors.get(key, page, places)[0]]
                for each in self._ask_for(_batches_of(page, absent)):
                    each.pages.add(key)
        self._read_ahead_of = epoch, place

    def _recent(self, epoch_entries: EpochEntries, offsets: Places) -> tuple[Hits, list[BatchId]]:
        """The hits whose vectors are at hand, in the order given, and the batches of the others."""
        numbers, places = np.divmod(offsets, epoch_entries.grid.window_frames)
        known, counts = np.zeros(len(offsets), bool), np.zeros(len(offsets), np.int64)
        starts, pieces, batches = counts.copy(), [np.zeros((0, 3), np.float32)], []
        for number in sorted(set(numbers.tolist())):
            if (page := epoch_entries.page(number)) is None:
                continue
            here = np.flatnonzero(numbers == number)
            found, q = self._join.vectors.get((epoch_entries.epoch.number, number), page, places[here])
            known[here], counts[here] = found, page["n_peaks"][places[here]] * found
            starts[here] = sum(map(len, pieces)) + np.cumsum(counts[here]) - counts[here]
            pieces.append(q)
            if not found.all():
                batches += _batches_of(page, places[here[~found]])
        q = pieces[-1] if len(pieces) <= 2 else spans_of(np.concatenate(pieces), starts, counts)
        frames, cell = (
            offsets[known] + epoch_entries.epoch.first_frame,
            self._join.reader.cell_of(epoch_entries.epoch),
        )
        hits = Hits(
            epoch_entries.epoch.run,
            cell,
            frames.tolist(),
            counts[known].tolist(),
            q,
            epoch_entries.epoch.indexing,
        )
        return hits, list(dict.fromkeys(batches))

    def _ask_for(self, batches: list[BatchId]) -> list[_Round]:
        """The rounds that will bring them."""
        new = [batch for batch in batches if batch not in self._fetching]
        if new and len(self._fetching) < MAX_FETCHING:
            if self._gathering is None:
                self._gathering = _Round(max(self._next_round_at, asyncio.get_running_loop().time()))
                self._gathering.task = asyncio.create_task(self._fetch(self._gathering))
            self._gathering.batches += new
            self._fetching.update(dict.fromkeys(new, self._gathering))
        return [it for it in dict.fromkeys(map(self._fetching.get, batches)) if it]

    async def _fetch(self, round_: _Round) -> None:
        await asyncio.sleep(round_.starts_at - asyncio.get_running_loop().time())
        self._gathering = None
        self._next_round_at = round_.starts_at + min(len(round_.batches) * GATHER_S_A_BATCH, LONGEST_GATHER_S)
        try:
            async with aclosing(self._edge_log.fetch_many(round_.batches)) as lots:
                async for found in lots:
                    for parcel in parcels_of(found):
                        await self._keep(parcel, sorted(round_.pages))
                        self._forget(round_, parcel.batches)
        except BeamloopError as error:  # Nobody awaits this, and what is still wanted is asked for again.
            log.warning("peaks cannot be read for indexing: %s", error)
        finally:
            self._forget(round_, round_.batches)

    def _forget(self, round_: _Round, batches: list[BatchId]) -> None:
        for batch in batches:
            if self._fetching.get(batch) is round_:
                del self._fetching[batch]

    async def _keep(self, parcel: BatchGroup, pages: list[Key]) -> None:
        """All their hits in these pages, since the next order is likely to ask for the rest."""
        join, frames = self._join, parcel.rows["frame"][parcel.waiting]
        for epoch, number in pages:
            epoch_entries = join.entries_by_epoch[epoch]
            first_frame = epoch_entries.first_frame_of_window(number)
            low, high = np.searchsorted(frames, [first_frame, first_frame + epoch_entries.grid.window_frames])
            if low < high:
                page, chosen = await epoch_entries.loaded_page(number), parcel.waiting[low:high]
                records, origins = parcel.records(chosen), parcel.origins.take(chosen)
                q = join.reader.vectors(records, epoch_entries.epoch)
                join.vectors.keep(
                    (epoch, number), page, frames[low:high] - first_frame, origins, records.rows, q
                )

    async def save_outcomes(self, records: Records, /) -> None:
        """Save outcomes in the log. They are counted when the edge nodes report them, like any other record."""
        await self._edge_log.save(records)


def _batches_of(page: Table, places: Places) -> list[BatchId]:
    names = zip(page["stream"][places].tolist(), page["sequence"][places].tolist(), strict=True)
    return [BatchId(*name) for name in dict.fromkeys(names)]


def parcels_of(found: list[Tables]) -> Iterator[BatchGroup]:
    """Each has about `PEAKS_AT_ONCE` peaks. Their run is left at 0, since entries name the rows that count."""
    steps = (np.cumsum([len(tables.peaks) for tables in found]) // PEAKS_AT_ONCE).tolist()
    for _, group in groupby(zip(steps, found, strict=True), itemgetter(0)):
        batches, n_rows, rows, peaks = zip(*(tables for _, tables in group), strict=True)
        records = Records(Kind.FRAMES, 0, joined(rows), joined(peaks))
        yield BatchGroup.joined(records, list(chain(*batches)), list(chain(*n_rows)))
