"""Finds the hits of some epochs on a cluster's nodes, and fetches them."""

import asyncio
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, suppress
from typing import NamedTuple

import numpy as np

from beamloop.adapters.snapshot import Snapshot
from beamloop.adapters.winners import Winners
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.model.epochs import Epoch
from beamloop.model.records import BatchId, Kind, Records, RowFlag, Table
from beamloop.science.photons import Array
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient, follow
from beamloop.storage.files import fetch_file

_FETCHES_AHEAD = 16
_BYTES_A_GROUP = 4 << 20  # Also the most of one fetch, unless a single hit is larger.
_BYTES_A_HIT = 8 << 10  # Its peaks and lattices are about as much work as this many bytes of pixels.


class Hits(NamedTuple):
    """Peaks, pixels and crystals follow the order of the rows, back to back."""

    rows: Table
    peaks: Table
    pixels: Array  # Bytes. Empty if they were not asked for.
    n_crystals: Array
    crystals: Table


def work_bytes(rows: Table, pixels: bool) -> Array:
    return np.asarray(rows["pixel_bytes"].astype(np.int64) * pixels + _BYTES_A_HIT)


class Source:
    def __init__(self, snapshot: Snapshot) -> None:
        self._host, self.cluster, self.map, self.results = snapshot
        self._nodes = snapshot.holders
        self._log = LogClient(self._host, self._nodes)
        self._tables: dict[int, tuple[Table, Table]] = {}
        self._holders: dict[str, BatchSet] = {}

    async def find_hits(self, epochs: Sequence[Epoch]) -> None:
        """One pass over the rows of every node that answers. `epochs` are in order."""
        bounds, runs, have = defaultdict[int, list[int]](list), defaultdict[int, Winners](Winners), BatchSet()
        for epoch in epochs:
            bounds[epoch.run] += [epoch.first_frame, self.map.final_end(epoch)]
        for node in self._nodes:
            with suppress(Unreachable, Refused):
                async with aclosing(
                    follow(self._host, node, have.copy(), (Kind.FRAMES, Kind.OUTCOMES))
                ) as news:
                    async for delivery in news:
                        for batch, records in delivery.batches:
                            have.add(batch)
                            chosen = (
                                np.searchsorted(bounds[records.run], records.rows["frame"], "right") % 2 == 1
                            )
                            if records.kind == Kind.FRAMES:
                                chosen &= records.rows["flags"] & RowFlag.HIT.value != 0
                            runs[records.run].add(batch, records, chosen)
                        if delivery.caught_up:
                            break
        self._tables = {epoch.run: runs[epoch.run].tables() for epoch in {e.run: e for e in epochs}.values()}
        self._holders = {name: held.whole for name, held in (await self._log.holdings()).items() if held}

    def winners(self, epoch: Epoch) -> Table:
        frames = self._tables[epoch.run][0]
        first, end = np.searchsorted(frames["row"]["frame"], (epoch.first_frame, self.map.final_end(epoch)))
        return frames[first:end]

    async def hits(self, epoch: Epoch, pixels: bool) -> AsyncGenerator[Hits, None]:
        """In groups, in the order in which they are stored, which is close to that of their frames."""
        parts, size_bytes = list[tuple[Table, Records]](), 0
        async with aclosing(self._fetched(epoch, pixels)) as fetched:
            async for winners, records in fetched:
                if records is None:
                    continue  # The export goes on, and ends by saying how many hits it lacks.
                parts.append((winners, records))
                if (
                    size_bytes := size_bytes + len(records.bulk) + _BYTES_A_HIT * len(winners)
                ) >= _BYTES_A_GROUP:
                    yield _joined(parts, self._tables[epoch.run][1])
                    parts, size_bytes = [], 0
        if parts:
            yield _joined(parts, self._tables[epoch.run][1])

    async def _fetched(
        self, epoch: Epoch, pixels: bool
    ) -> AsyncGenerator[tuple[Table, Records | None], None]:
        winners = self.winners(epoch)
        sizes = work_bytes(winners["row"], pixels).tolist()
        by_batch: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
        for place, batch in enumerate(winners[["stream", "sequence"]].tolist()):
            by_batch[batch].append(place)
        fetches: deque[asyncio.Task[tuple[Table, Records | None]]] = deque()
        try:
            for batch, places in by_batch.items():
                step = max(1, _BYTES_A_GROUP // max(sizes[place] for place in places))
                for first in range(0, len(places), step):
                    portion = winners[places[first : first + step]]
                    fetches.append(asyncio.create_task(self._fetch(BatchId(*batch), portion, pixels)))
                    if len(fetches) > _FETCHES_AHEAD:
                        yield await fetches.popleft()
            while fetches:
                yield await fetches.popleft()
        finally:
            for fetch in fetches:
                fetch.cancel()

    async def _fetch(self, batch: BatchId, winners: Table, pixels: bool) -> tuple[Table, Records | None]:
        holders = [name for name, whole in self._holders.items() if batch in whole]
        places = winners["place"].tolist()
        with suppress(BeamloopError):
            return winners, await self._log.fetch(batch, places, pixels=pixels, holders=holders)
        return winners, None

    async def file(self, name: str) -> bytes:
        """A stored mask, calibration or saturation map."""
        return await fetch_file(self._log, name, self.map.files[name])

    def close(self) -> None:
        self._log.close()


def _joined(parts: list[tuple[Table, Records]], crystals: Table) -> Hits:
    def join(tables: list[Table]) -> Table:
        """Far quicker than `concatenate`, which compares the fields of every part."""
        return np.frombuffer(b"".join(table.tobytes() for table in tables), tables[0].dtype)

    winners, records = join([it for it, _ in parts]), [it for _, it in parts]
    counts = winners["n_crystals"].astype(np.int64)
    places = np.repeat(winners["first_crystal"] - (np.cumsum(counts) - counts), counts) + np.arange(
        counts.sum()
    )
    pixels = np.frombuffer(b"".join(it.bulk for it in records), np.uint8)
    return Hits(winners["row"].copy(), join([it.details for it in records]), pixels, counts, crystals[places])
