"""Finds the hits of a part of an epoch on a cluster's nodes, and fetches them."""

import asyncio
import heapq
import math
import tempfile
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import aclosing, closing, suppress
from itertools import islice, pairwise
from typing import NamedTuple

import numpy as np
import xxhash

from beamloop.adapters.parts import Part, ended_epochs
from beamloop.adapters.snapshot import Snapshot, caught_up
from beamloop.adapters.unplaced import Stretch, find_unplaced
from beamloop.adapters.winners import WINNER, Winners
from beamloop.config.cluster import machine_of
from beamloop.deploy.machine import is_here
from beamloop.errors import BeamloopError
from beamloop.ledger.counting.frame_classifier import reader_for
from beamloop.ledger.counting.rules import TRAITS, disputed_frames, traits_of
from beamloop.model.records import (
    FRAME_KINDS,
    PEAK,
    BatchId,
    Kind,
    RowFlag,
    Table,
    are_near_misses,
    outcome_version,
)
from beamloop.science.pixels import pixels_in
from beamloop.science.reduction.photons import Array
from beamloop.shots.joining import ALL_LATER_VALUES, Columns, PulseIds, RunValues, locate_later_values
from beamloop.shots.pulse_ids import PulseIdReader
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.files import fetch_file
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.protocol import AskRange
from beamloop.storage.streams import of_streams, stream_kind

_FETCHES_AHEAD = 16
_TRIES_A_FETCH = 2
_BYTES_A_GROUP = 4 << 20  # Also about the most of one fetch, unless a single hit is larger.
_BYTES_A_HIT = 8 << 10  # Its peaks and lattices are about as much work as this many bytes of pixels.
_ASK_SILENT_EVERY_S = 60.0
_HOLDINGS_WITHIN_S = 5.0

Blobs = list[bytes | memoryview]
_Fetched = tuple[range, bytes | memoryview | None]  # Places among the winners, and their pixels.


class Hits(NamedTuple):
    """Peaks, pixels and crystals follow the order of the rows, back to back."""

    rows: Table
    peaks: Table
    pixels: Array  # Bytes. Empty if they were not asked for.
    n_crystals: Array
    crystals: Table
    values: Columns = {}


class Found(NamedTuple):
    """The hits of one part. Those of a batch lie together, and batches are in the order of their first frames."""

    winners: Table
    peaks: Table  # Mapped from a temporary file.
    crystals: Table
    n_frames: int  # Blanks too.
    batches: BatchSet  # Those that were read for it.
    refined: int = 0  # Hits with an outcome.
    disputed: Table = np.empty(
        0, WINNER
    )  # Every hit that shares its number with another frame. None is a winner.
    disputed_numbers: int = 0  # Also those with only blanks.
    without_pixels: Table = np.empty(
        0, WINNER
    )  # Hits of which only the row is stored. They are not in `winners`.
    spares: Table = np.empty(0, WINNER)  # Further whole records of the winners' frames, by frame.
    valued: Table = np.empty(0, np.int64)  # The numbers of all these hits, rising.
    values: Columns = {}  # One element for each of `valued`.
    later_values: BatchSet = BatchSet()  # The batches of values that came apart from their frames.
    pulse_ids: PulseIds | None = None

    @property
    def frames(self) -> Array:
        return np.asarray(self.winners["row"]["frame"])

    @property
    def indexed(self) -> int:
        return int(np.count_nonzero(self.winners["n_crystals"]))

    def digest(self) -> str:
        digest = xxhash.xxh3_128(np.ascontiguousarray(self.winners["row"]).view(np.uint8).data)
        digest.update(self.winners["n_crystals"].tobytes() + self._crystals_of(self.winners).tobytes())
        digest.update(self.disputed["row"].tobytes())
        for name, column in self.values.items():
            digest.update(name.encode() + column.tobytes())
        return digest.hexdigest()

    def hits(self, winners: Table, blobs: Blobs) -> Hits:
        rows, pixels = winners["row"].copy(), np.frombuffer(b"".join(blobs), np.uint8)
        peaks = self.peaks.take(_places(winners["first_peak"], rows["n_peaks"]))
        places = np.searchsorted(self.valued, rows["frame"])
        values = {name: column[places] for name, column in self.values.items()}
        return Hits(
            rows, peaks, pixels, winners["n_crystals"].astype(np.int64), self._crystals_of(winners), values
        )

    def twins_of(self, place: int) -> list[np.void]:
        """Where else this winner's record is stored, as when its lane has sent it twice."""
        row, frames = self.winners["row"][place], self.spares["row"]["frame"]
        spares = self.spares[bisect_left(frames, row["frame"]) : bisect_right(frames, row["frame"])]
        return [it for it in spares if it["row"].tobytes() == row.tobytes()]

    def _crystals_of(self, winners: Table) -> Table:
        return self.crystals.take(_places(winners["first_crystal"], winners["n_crystals"]))


def work_bytes(rows: Table, pixels: bool) -> Array:
    return np.asarray(rows["pixel_bytes"].astype(np.int64) * pixels + _BYTES_A_HIT)


class Source:
    """Pixels come from the archive if it has them, unless this is a machine of the edge."""

    def __init__(self, snapshot: Snapshot) -> None:
        self._host, self.cluster, self.map, self.results, *_ = self._snapshot = snapshot
        self.reader = reader_for(self.cluster)
        edges, archives = (
            self._host.random.sample(nodes, len(nodes))
            for nodes in (self.cluster.nodes("edge"), self.cluster.nodes("archive"))
        )
        self._nodes = edges + archives if any(is_here(machine_of(it)) for it in edges) else archives + edges
        self._ranges = RangeReader(self._host, self._nodes, patient=True, partial=True)
        self._run_ids = PulseIdReader(self._host)
        self._asked_all_at = -math.inf
        self._has_later_values: bool | None = None
        # The edge nodes that were ever silent. Even one may hide a batch, if its partner's disk is old or empty.
        self.silent_edges = set(snapshot.silent | (snapshot.logged.silent if snapshot.logged else set()))
        self.unread = BatchSet()  # Those that a node listed, and none gave when they were needed.

    @property
    def silent(self) -> frozenset[str]:
        return frozenset(self._ranges.silent)

    @property
    def unheard(self) -> set[str]:
        """The silent nodes that may hold hits of which no other node knows."""
        archives = {node.name for node in self.cluster.nodes("archive")}
        hidden = self._snapshot.may_be_backup and len(archives & self.silent) >= min(2, len(archives))
        return self.silent_edges | (archives & self.silent if hidden else set())

    async def ask_all_nodes(self) -> None:
        await self._ranges.probe()
        self._asked_all_at, self._has_later_values = self._host.now(), None

    async def unplaced(self, most_frames: int) -> list[Stretch]:
        """The hits that are stored by now and lie in no epoch. A running cluster first gets time to place them."""

        async def look() -> list[Stretch]:
            found = await find_unplaced(self._ranges, ended_epochs(self.map, self.results), most_frames)
            self._note_gaps()
            return [it for it in found if it.with_hits]

        def passed(snapshot: Snapshot) -> bool:
            return bool((mark := snapshot.map.watermark) and (mark.run, mark.frame) >= newest)

        await self.ask_all_nodes()
        if not (stretches := await look()) or not self._snapshot.due:
            return stretches
        newest = stretches[-1].run, stretches[-1].end_frame
        _, _, self.map, self.results, *_ = self._snapshot = await caught_up(self._snapshot, passed)
        return [it for it in await look() if (it.run, it.first_frame) < newest]

    async def streams(self) -> set[int]:
        """All that the nodes hold batches of. Their ids are random."""
        with closing(LogClient(self._host, self._nodes)) as log:
            return {
                stream for held in (await log.holdings()).values() if held for stream in held.batches.bounds
            }

    async def new_frames(self, known: BatchSet, take: Callable[[Lot], None], most_batches: int) -> bool:
        """Read the rows of the batches of whole frames that are not `known`. Returns whether it has left some."""
        with closing(LogClient(self._host, [it for it in self._nodes if it.name not in self.silent])) as log:
            holdings = await log.holdings(_HOLDINGS_WITHIN_S)
        self._ranges.silent |= {name for name, it in holdings.items() if it is None}
        asked = {node.name for node in self._nodes}  # One that was added is asked the next time.
        held = {name: it.batches - known for name, it in holdings.items() if it and name in asked}
        new = of_streams(BatchSet.union(held.values()), lambda stream: stream_kind(stream) == Kind.FRAMES)
        chosen = new if len(new) <= most_batches else BatchSet.of(islice(new, most_batches))
        await self._ranges.read({name: its & chosen for name, its in held.items()}, take)
        self._note_gaps()
        return len(chosen) < len(new)

    async def batches_of(self, run: int) -> BatchSet:
        return BatchSet.union((await self._ranges.locate(AskRange(run, 0, 0, run + 1))).values())

    async def locate(self, part: Part) -> dict[str, BatchSet]:
        if self.silent and self._host.now() > self._asked_all_at + _ASK_SILENT_EVERY_S:
            await self.ask_all_nodes()
        held = await self._ranges.locate(part.request)
        self._note_gaps()
        return held

    async def locate_later_values(self, part: Part, pulse_ids: PulseIds | None) -> dict[str, BatchSet]:
        if self._has_later_values is None:
            self._has_later_values = any((await self._ranges.locate(ALL_LATER_VALUES)).values())
        held = (
            await locate_later_values(self._ranges, part.request, pulse_ids) if self._has_later_values else {}
        )
        self._note_gaps()
        return held

    async def find(self, part: Part, held: dict[str, BatchSet]) -> Found:
        """`held` is what `locate` gave."""
        traits, values = bytearray(), RunValues(part.epoch.run)
        with tempfile.TemporaryFile() as peaks:
            winners = Winners(peaks)

            def take(lot: Lot) -> None:
                values.add(lot.records)
                if lot.records.run == part.epoch.run and len(lot.records.rows):
                    rows = lot.records.rows
                    chosen = (part.first_frame <= rows["frame"]) & (rows["frame"] < part.end_frame)
                    if lot.records.kind in FRAME_KINDS:
                        traits.extend(traits_of(rows).compress(chosen).tobytes())
                        chosen &= self._are_wanted(rows)
                    elif lot.records.kind == Kind.OUTCOMES:
                        chosen &= outcome_version(rows) == part.epoch.indexing.version
                    winners.add_lot(lot, chosen)

            listed = BatchSet.union(held.values())
            came = await self._ranges.read(held, take)
            if not listed <= came:  # A batch may have moved since it was listed.
                again = {name: its - came for name, its in (await self._ranges.locate(part.request)).items()}
                came.update(await self._ranges.read(again, take))
            peaks.flush()
            mapped = np.asarray(np.memmap(peaks, PEAK, "r")) if peaks.tell() else np.empty(0, PEAK)
        seen = np.frombuffer(traits, TRAITS)
        disputed = _by_batch(winners.take_out(numbers := disputed_frames(seen)))
        frames, crystals = winners.tables()
        every = np.unique(seen["frame"])
        pulse_ids = values.pulse_ids(every)
        held = await self.locate_later_values(part, pulse_ids)
        later_values = await self._ranges.read(held, lambda lot: values.add(lot.records))
        naming = (
            (await self._run_ids.of(part.epoch.run, self._ranges)).naming if values.go_by_pulse_id() else None
        )
        self._note_gaps()
        valued = np.union1d(frames["row"]["frame"], numbers)
        places = np.searchsorted(every, valued)
        alone = frames["kind"] == Kind.ROWS
        return Found(
            _by_batch(frames.compress(~alone)),
            mapped,
            crystals,
            len(every),
            came,
            winners.n_refined,
            disputed,
            len(numbers),
            frames.compress(alone),
            winners.spares,
            valued,
            {name: column[places] for name, column in values.of(every, self.cluster.values, naming).items()},
            later_values,
            pulse_ids,
        )

    async def hits(
        self, found: Found, n_pixels: int | None, misfits: dict[int, list[int]]
    ) -> AsyncGenerator[Hits, None]:
        """In groups, in the order of their frames, and with their pixels unless `n_pixels` is None.

        Hits whose pixels no node gives are left out. So are those with another number of pixels, whose places among
        the winners are added to `misfits` under that number.
        """
        sizes = work_bytes(found.winners["row"], n_pixels is not None)
        if n_pixels is None:
            order = np.argsort(found.frames)
            for first, end in _stretches(np.diff(np.cumsum(sizes) // _BYTES_A_GROUP) != 0):
                yield found.hits(found.winners[order[first:end]], [])
            return
        places, blobs, size_bytes = list[int](), Blobs(), 0
        async with aclosing(self._in_order(found, sizes)) as fetched:
            async for place, blob in fetched:
                if (its_pixels := pixels_in(blob)) != n_pixels:
                    misfits.setdefault(its_pixels, []).append(place)
                    continue
                places.append(place)
                blobs.append(blob)
                size_bytes += len(blob) + _BYTES_A_HIT
                if size_bytes >= _BYTES_A_GROUP:
                    yield found.hits(found.winners[places], blobs)
                    places, blobs, size_bytes = [], [], 0
        if places:
            yield found.hits(found.winners[places], blobs)

    async def file(self, name: str) -> bytes:
        """A stored mask, calibration or saturation map."""
        with closing(LogClient(self._host, self._nodes)) as log:
            return await fetch_file(log, name, self.map.files[name])

    def close(self) -> None:
        self._ranges.close()

    def _are_wanted(self, rows: Table) -> Array:
        return np.asarray(rows["flags"] & RowFlag.HIT.value != 0)

    def _note_gaps(self) -> None:
        self.unread.update(self._ranges.unread)
        self.silent_edges |= self.silent & {node.name for node in self.cluster.nodes("edge")}

    async def _in_order(self, found: Found, sizes: Array) -> AsyncGenerator[tuple[int, memoryview], None]:
        """Each hit's place and pixels. Batches interleave, so a hit waits until no earlier one can follow."""
        frames, lengths = found.frames.tolist(), found.winners["row"]["pixel_bytes"].tolist()
        lowest_from = [*np.minimum.accumulate(found.frames[::-1])[::-1].tolist(), math.inf]
        waiting: list[tuple[int, int, memoryview]] = []
        async with aclosing(self._fetched(found, sizes)) as fetched:
            async for stretch, bulk in fetched:
                rest = memoryview(bulk or b"")
                for place in stretch if rest else ():
                    heapq.heappush(waiting, (frames[place], place, rest[: lengths[place]]))
                    rest = rest[lengths[place] :]
                while waiting and waiting[0][0] < lowest_from[stretch.stop]:
                    yield heapq.heappop(waiting)[1:]

    async def _fetched(self, found: Found, sizes: Array) -> AsyncGenerator[_Fetched, None]:
        winners = found.winners
        new_batch = np.append(True, _batch_changes(winners))
        before = np.cumsum(sizes) - sizes
        within = before - np.maximum.accumulate(before * new_batch)
        log = LogClient(self._host, [node for node in self._nodes if node.name not in self.silent])
        whole = dict[str, BatchSet]()

        async def pixels_of(records: Table) -> bytes | memoryview | None:
            batch, rows = (
                BatchId(int(records["stream"][0]), int(records["sequence"][0])),
                records["place"].tolist(),
            )
            holders = [name for name, held in whole.items() if batch in held]
            for _ in range(_TRIES_A_FETCH if holders else 1):
                with suppress(BeamloopError):
                    return (await log.fetch(batch, rows, pixels=True, holders=holders, patient=True)).bulk
            return None

        async def from_a_twin(place: int) -> bytes | memoryview | None:
            for twin in found.twins_of(place):
                if bulk := await pixels_of(np.array([twin])):
                    return bulk
            return None

        async def fetch(first: int, end: int) -> list[_Fetched]:
            if bulk := await pixels_of(winners[first:end]):
                return [(range(first, end), bulk)]
            return [(range(it, it + 1), await from_a_twin(it)) for it in range(first, end)]

        fetches: deque[asyncio.Task[list[_Fetched]]] = deque()
        try:
            whole |= {name: held.whole for name, held in (await log.holdings()).items() if held}
            for first, end in _stretches(new_batch[1:] | (np.diff(within // _BYTES_A_GROUP) != 0)):
                fetches.append(asyncio.create_task(fetch(first, end)))
                if len(fetches) > _FETCHES_AHEAD:
                    for fetched in await fetches.popleft():
                        yield fetched
            while fetches:
                for fetched in await fetches.popleft():
                    yield fetched
        finally:
            for task in fetches:
                task.cancel()
            log.close()


class NearMissSource(Source):
    """Gives the near misses that were kept, in place of the hits."""

    def _are_wanted(self, rows: Table) -> Array:
        return np.asarray(are_near_misses(rows) & (rows["n_peaks"] > 0))


def _by_batch(winners: Table) -> Table:
    """`winners` are in the order of their frames."""
    if not len(winners):
        return winners
    order = np.lexsort((winners["sequence"], winners["stream"]))
    starts = np.flatnonzero(np.append(True, _batch_changes(winners, order)))
    first_of_batch = np.repeat(order[starts], np.diff(starts, append=len(order)))
    return winners.take(order[np.argsort(first_of_batch, kind="stable")])


def _batch_changes(winners: Table, order: Array | slice = slice(None)) -> Array:
    return np.asarray((np.diff(winners["stream"][order]) != 0) | (np.diff(winners["sequence"][order]) != 0))


def _stretches(cut_after: Array) -> Iterator[tuple[int, int]]:
    """The first and the end of each stretch of a table that is one longer than `cut_after`."""
    return pairwise([0, *(np.flatnonzero(cut_after) + 1).tolist(), len(cut_after) + 1])


def _places(firsts: Array, counts: Array) -> Array:
    """The indices of these spans, one after the other."""
    counts = counts.astype(np.int64)
    return np.asarray(np.repeat(firsts - (np.cumsum(counts) - counts), counts) + np.arange(counts.sum()))
