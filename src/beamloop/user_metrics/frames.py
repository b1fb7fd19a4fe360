"""Reads an epoch's frames back from the edge nodes, a second at a time, as the ledger would count them."""

import asyncio
from collections import deque
from dataclasses import dataclass, replace

import numpy as np
import numpy.typing as npt

from beamloop.config.cluster import Cluster, Node
from beamloop.control.epoch_map import EpochMap
from beamloop.ledger.counting.frame_classifier import Marks, reader_for
from beamloop.ledger.counting.rules import disputed_frames, row_rank, traits_of, winning_places
from beamloop.model.entries import Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import FRAME_KINDS, PEAK, ROW, BatchId, Kind, Records, Table, are_near_misses
from beamloop.model.user_metrics import Population
from beamloop.net.host import Host
from beamloop.storage.batch import Lot
from beamloop.storage.client import LogClient
from beamloop.storage.frame_range import RangeReader, require_enough
from beamloop.storage.protocol import AskRange

MAX_SECOND_FRAMES = 20_000
SECONDS_KEPT = 4  # So that several metrics share one reading.
SAVED_WITHIN_S = 0.5  # As a rule.
BUSY_WAIT_S = 2.0
REST_AFTER_PIXELS = 4  # Times as long as the edge node took to give them.

_PLACE = np.dtype(
    [("stream", "<i8"), ("sequence", "<i8"), ("row", "<i8"), ("first_peak", "<i8"), ("kind", "u1")]
)


@dataclass(frozen=True)
class Second:
    """The record that counts of each frame of one epoch in a range."""

    records: Records
    places: Table  # _PLACE: where each is stored, and where its peaks begin in `records`.
    marks: Marks
    missing: int
    shape: tuple[int, int]
    read_s: float = 0.0

    def among(self, population: Population, with_pixels: bool) -> npt.NDArray[np.intp]:
        chosen = self.marks & Mark.USABLE.value != 0
        if population == "hits":
            chosen &= self.marks & Mark.HIT.value != 0
        elif population == "blanks":
            chosen &= self.marks & Mark.STORED_HIT.value == 0
        if with_pixels:
            # Near misses keep their pixels because of their spots, so they are no fair sample of the blanks.
            chosen &= (self.records.rows["pixel_bytes"] > 0) & ~are_near_misses(self.records.rows)
        return np.flatnonzero(chosen)

    def as_seen(self, with_pixels: bool) -> "Second":
        """For a function that takes pixels, a frame is missing while only its row has arrived."""
        rows = self.records.rows
        here = (self.places["kind"] == Kind.FRAMES) | (rows["pixel_bytes"] == 0) | (not with_pixels)
        return replace(
            self,
            records=replace(self.records, rows=rows[here]),
            places=self.places[here],
            marks=self.marks[here],
            missing=self.missing + int((~here).sum()),
        )

    def frame(self, index: int) -> Records:
        """A near miss has no peaks here, like any blank. Its stored ones were found without the masks."""
        rows, first = self.records.rows[index : index + 1].copy(), int(self.places["first_peak"][index])
        rows["n_peaks"][are_near_misses(rows)] = 0
        return replace(
            self.records, rows=rows, details=self.records.details[first : first + int(rows["n_peaks"][0])]
        )


class Frames:
    """Reads frames for user metrics, a second's worth at a time.

    It asks only for what is stored, in calls that an edge node puts behind fresh frames.
    """

    def __init__(self, host: Host, cluster: Cluster, epoch_map: EpochMap) -> None:
        self.rate_hz = cluster.detector.rate_hz
        self.per_second = min(max(round(self.rate_hz), 1), MAX_SECOND_FRAMES)
        self._host, self._cluster, self._map = host, cluster, epoch_map
        self._reader = reader_for(cluster)
        self._reader.geometries = epoch_map.geometries
        self._log = LogClient(host, cluster.nodes("edge"))
        self._edges: list[Node] = []
        self._ranges = RangeReader(host, [])
        self._turn = asyncio.Lock()
        self._kept: dict[tuple[int, range], Second] = {}
        self._awaited_s = cluster.detector.resend_window_s + 1
        self._watermarks = deque[tuple[float, tuple[int, int]]]()  # Of the last `_awaited_s`, and one more.

    def note_watermark(self) -> None:
        if mark := self._map.watermark:
            self._watermarks.append((now := self._host.now(), (mark.run, mark.frame)))
            while len(self._watermarks) > 1 and self._watermarks[1][0] < now - self._awaited_s:
                self._watermarks.popleft()

    async def second(self, epoch: Epoch, frames: range) -> Second:
        """The stored records of one second's frames.

        It waits for frames that may still be resent. Raises `Unreachable` if stored ones may be out of reach.
        """
        end = (epoch.run, frames.stop)
        passed_at = next((at for at, mark in self._watermarks if mark >= end), self._host.now())
        for wait_s in (SAVED_WITHIN_S, 3 * SAVED_WITHIN_S, self._awaited_s):
            await asyncio.sleep(passed_at + wait_s - self._host.now())
            async with self._turn:
                if kept := self._kept.get((epoch.number, frames)):
                    return kept
                awaited = self._host.now() < passed_at + self._awaited_s and wait_s != self._awaited_s
                second = await self._read(epoch, frames)
                if not (second.missing and awaited):
                    self._kept = dict([*self._kept.items(), ((epoch.number, frames), second)][-SECONDS_KEPT:])
                    break
        return second

    async def second_again(self, epoch: Epoch, frames: range) -> Second:
        """With all that has arrived since. Raises `Unreachable` like `second`."""
        async with self._turn:
            return await self._read(epoch, frames)

    async def with_pixels(self, second: Second, index: int) -> Records:
        """Raises `Unreachable` if no edge node has them."""
        stream, sequence, row, *_ = second.places[index].item()
        began = self._host.now()
        frame = await self._log.fetch(BatchId(stream, sequence), [row], pixels=True)
        await asyncio.sleep(REST_AFTER_PIXELS * (self._host.now() - began))
        return frame

    def close(self) -> None:
        self._log.close()
        self._ranges.close()

    async def _read(self, epoch: Epoch, frames: range) -> Second:
        began = self._host.now()
        holdings = await self._log.holdings()  # It also brings news of added and retired nodes.
        if any(held and held.busy for held in holdings.values()):
            await asyncio.sleep(BUSY_WAIT_S)
        edges = self._host.membership.members.known.applied_to(self._cluster).nodes("edge")
        if (edges := [node for node in edges if node.name in holdings]) != self._edges:
            self._ranges.close()
            self._edges, self._ranges = edges, RangeReader(self._host, edges, partial=True)
        self._ranges.silent = {name for name, held in holdings.items() if held is None} & {
            node.name for node in edges
        }
        lots: list[Lot] = []
        await self._ranges.read(
            await self._ranges.locate(AskRange(epoch.run, frames.start, frames.stop)), lots.append
        )
        second = await self._host.offload(self._joined, lots, epoch, frames)
        if second.missing:
            require_enough(self._ranges.silent, edges)
        return replace(second, read_s=self._host.now() - began)

    def _joined(self, lots: list[Lot], epoch: Epoch, frames: range) -> Second:
        lots = [lot for lot in lots if lot.records.kind in FRAME_KINDS and lot.records.run == epoch.run]
        rows = np.concatenate([np.empty(0, ROW), *(lot.records.rows for lot in lots)])
        peaks = np.concatenate([np.empty(0, PEAK), *(lot.records.details for lot in lots)])
        sizes = np.array([size for lot in lots for size in lot.n_rows], np.int64)
        batches = np.array([batch for lot in lots for batch in lot.batches], np.int64).reshape(-1, 2)
        places = np.empty(len(rows), _PLACE)
        places["stream"], places["sequence"] = batches.repeat(sizes, axis=0).T
        places["row"] = np.arange(len(rows)) - (sizes.cumsum() - sizes).repeat(sizes)
        places["kind"] = np.repeat(
            [lot.records.kind for lot in lots], [len(lot.records.rows) for lot in lots]
        )

        inside = np.flatnonzero((rows["frame"] >= frames.start) & (rows["frame"] < frames.stop))
        counts = np.zeros(len(rows), bool)
        counts[inside[winning_places(rows["frame"][inside], row_rank(rows, places["kind"])[inside])]] = True
        records = Records(Kind.FRAMES, epoch.run, rows[counts], peaks[counts.repeat(rows["n_peaks"])])
        places, n_peaks = places[counts], records.rows["n_peaks"].astype(np.int64)
        places["first_peak"] = n_peaks.cumsum() - n_peaks

        opened = epoch.at_version(0)
        marks = self._reader.marks(records, opened, self._reader.vectors(records, opened))
        # A disputed number is included, but in no population.
        marks[np.isin(records.rows["frame"], disputed_frames(traits_of(rows[inside])))] = Mark.INCLUDED.value
        return Second(
            records, places, marks, len(frames) - len(places), self._reader.geometry_of(opened).shape
        )
