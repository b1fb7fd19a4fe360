"""A bounded, fair sample of the crystals of one sample and tag, read from the edge nodes.

The entries say which outcome of a frame counts, so each crystal is taken once. Epochs are cut into stretches. Fixed
hashes choose stretches, and frames within them. So every crystal has the same chance, and the choice seldom changes.
"""

import asyncio
import math
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np

from beamloop.errors import BeamloopError, Unreachable
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.rules import counts_as_hit, lacks_pixels
from beamloop.ledger.data_set_index import DataSet
from beamloop.ledger.data_sets import are_kept, mergeable_by_slice
from beamloop.ledger.judging.hash_order import sample_keys
from beamloop.model.entries import ENTRY, Grid, Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import BatchId, Kind, Records, Status, Table, outcome_version
from beamloop.refine.predicting import ORIENTED, Spotted
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.protocol import AskRange
from beamloop.storage.streams import of_streams, stream_kind

MAX_FRAMES = 60_000  # Indexed ones. Beyond it the share that is taken is halved.
STRETCH_FRAMES = 8192  # At least. A stretch is whole windows.
ENOUGH_STRETCHES, MAX_STRETCHES = 128, 2048
SPOTTED = 128  # About so many crystals come with their peaks.
FETCHES_AT_ONCE = 16  # Of those peaks. A busy edge node keeps each reader waiting for 0.1 s or more.
STRETCHES_AT_ONCE = 8  # Each takes some twenty turns of the event loop, and a busy ledger's turns are long.
REST_S = 0.01 * STRETCHES_AT_ONCE  # After each stretch.
_KEYS = float(1 << 62)
_GOLDEN_STEP = np.uint64(0x9E3779B97F4A7C15)  # Its multiples spread evenly over 64 bits.


@dataclass
class Stretch:
    """What was read of some windows of one epoch."""

    epoch: Epoch
    share: float  # Of its frames, that were taken.
    indexed: int  # Frames.
    tagged: int = 0  # Those of them that have the tag.
    frames: int = 0  # Those whose crystals are here.
    crystals: Table = field(default_factory=lambda: np.zeros(0, ORIENTED))
    spotted: list[Spotted] = field(default_factory=list)
    version: int = 0  # These two are from the epoch's FACTS, when the stretch was last known to be as here.
    content: int = 0


class CrystalSample:
    """Reads again only the stretches whose indexed frames have changed."""

    def __init__(self, tag: str) -> None:
        self.stretches: dict[tuple[int, int], Stretch] = {}  # By epoch and number.
        self.indexed = 0  # The frames, of all tags, that it is a sample of.
        self._tag = tag

    def tag_share(self, newest: float = math.inf) -> float:
        """The tag's share of the indexed frames, in the newest stretches that hold so many of them."""
        indexed = tagged = 0
        for _, stretch in sorted(self.stretches.items(), reverse=True):
            indexed, tagged = indexed + stretch.indexed, tagged + stretch.tagged
            if indexed >= newest:
                break
        return tagged / indexed if indexed else 1.0

    async def refresh(self, data_set: DataSet, source: "StretchReader") -> None:
        """Raises `Unreachable` if no edge node gives an outcome that counts. What was read until then is kept."""
        known_share = self.tag_share()
        await self._refresh(data_set, source)
        if self.tag_share() < known_share / 2:  # A rare tag needs a larger share of the frames.
            await self._refresh(data_set, source)

    async def _refresh(self, data_set: DataSet, source: "StretchReader") -> None:
        places, numbers, share, is_all = self._choose(data_set, source.join.grid)
        chosen = list(zip(data_set.numbers[places].tolist(), numbers.tolist(), strict=True))
        left = zip(chosen, data_set.facts.take(places)[["version", "content"]].tolist(), strict=True)

        async def read_some() -> None:
            for (epoch, number), (version, content) in left:
                known = self.stretches.get((epoch, number))
                known = known if known and (known.version, known.share) == (version, share) else None
                if known and known.content == content:
                    continue
                epoch_entries = source.join.entries_by_epoch[epoch]
                if known and known.indexed == _mergeable_in(epoch_entries, number):
                    known.content = content
                    continue
                stretch = await source.read(
                    epoch_entries, number, self._tag, share, -(-SPOTTED // len(chosen))
                )
                stretch.version, stretch.content, self.stretches[epoch, number] = version, content, stretch
                await asyncio.sleep(REST_S)

        readers = (read_some() for _ in range(STRETCHES_AT_ONCE))
        for error in filter(None, await asyncio.gather(*readers, return_exceptions=True)):
            raise error
        self.stretches = {key: self.stretches[key] for key in chosen}
        self.indexed = (
            sum(stretch.indexed for stretch in self.stretches.values()) if is_all else data_set.mergeable
        )

    def _choose(self, data_set: DataSet, grid: Grid) -> tuple[Table, Table, float, bool]:
        """Each stretch's epoch (by place) and number, the share of the frames in each, and whether those are all."""
        sizes = -(-data_set.facts["windows"].astype(np.int64) // _windows_a_stretch(grid))
        places = np.repeat(np.arange(len(sizes)), sizes)
        numbers = np.arange(len(places)) - (np.cumsum(sizes) - sizes)[places]
        share = _power_of_two(MAX_FRAMES / max(data_set.mergeable * self.tag_share(), 1))
        of_stretches = max(share, _power_of_two(2 * ENOUGH_STRETCHES / max(len(places), 1)))
        of_stretches = min(of_stretches, _power_of_two(MAX_STRETCHES / max(len(places), 1)))
        keys = data_set.facts["version"][places] + numbers.astype(np.uint64) * _GOLDEN_STEP
        is_chosen = keys / 2.0**64 <= of_stretches
        return places[is_chosen], numbers[is_chosen], min(share / of_stretches, 1.0), of_stretches == 1


@dataclass(frozen=True)
class StretchReader:
    """Joins the ledger's entries to the outcomes on the edge nodes."""

    join: EpochJoin
    log: LogClient
    ranges: RangeReader

    async def read(
        self, epoch_entries: EpochEntries, number: int, tag: str, share: float, spotted: int
    ) -> Stretch:
        epoch, size = epoch_entries.epoch, _windows_a_stretch(epoch_entries.grid)
        first_frame, places, entries = epoch_entries.first_frame_of_window(number * size), [], []
        for window in epoch_entries.windows[number * size : (number + 1) * size]:
            page = await epoch_entries.loaded_page(window)
            own = np.flatnonzero(
                counts_as_hit(page) & ~lacks_pixels(page) & (page["status"] == Status.INDEXED)
            )
            own = own[are_kept(own + epoch_entries.first_frame_of_window(window), epoch_entries.left_out)]
            places.append(own + epoch_entries.first_frame_of_window(window))
            entries.append(page[own])
        frames, indexed = np.concatenate(places), np.concatenate(entries, dtype=ENTRY)
        stretch = Stretch(epoch, share, len(frames))
        if tag:
            wanted = np.array([label == tag for label in (*epoch.tagging.labels, None)])[indexed["tag"]]
            frames, indexed = frames[wanted], indexed[wanted]
        stretch.tagged = len(frames)
        # Another run's keys, since under load only the hits with the lowest of this run's are indexed.
        keys = sample_keys(epoch.run ^ 0x5A5A5, first_frame, size * epoch_entries.grid.window_frames)
        taken = (keys[frames - first_frame] < share * _KEYS) & (indexed["marks"] & Mark.LOST.value == 0)
        if taken.any():
            await self._fill(stretch, epoch_entries, frames[taken], indexed[taken], spotted)
        return stretch

    async def _fill(
        self, stretch: Stretch, epoch_entries: EpochEntries, frames: Table, entries: Table, spotted: int
    ) -> None:
        epoch, counts = epoch_entries.epoch, entries["n_crystals"].astype(np.int64)
        starts, found = np.cumsum(counts) - counts, np.zeros(len(frames), bool)
        crystals, version = np.zeros(counts.sum(), ORIENTED), stretch.epoch.indexing.version

        def take(lot: Lot) -> None:
            if lot.records.run != epoch.run:
                return
            rows, details = lot.records.rows, lot.records.details
            places = np.minimum(np.searchsorted(frames, rows["frame"]), len(frames) - 1)
            counts_here = (frames[places] == rows["frame"]) & (outcome_version(rows) == version)
            counts_here &= rows["checksum"] == entries["outcome_checksum"][places]
            counts_here &= rows["n_crystals"] == counts[places]
            firsts = np.cumsum(rows["n_crystals"], dtype=np.int64) - rows["n_crystals"]
            found[places[counts_here]] = True
            for lattice in range(int(rows["n_crystals"][counts_here].max(initial=0))):
                has = counts_here & (rows["n_crystals"] > lattice)
                for name in details.dtype.names or ():
                    crystals[name][starts[places[has]] + lattice] = details[name][firsts[has] + lattice]

        held = await self.ranges.locate(AskRange(epoch.run, int(frames[0]), int(frames[-1]) + 1))
        await self.ranges.read({name: of_streams(it, _is_of_outcomes) for name, it in held.items()}, take)
        if not found.all() and (self.ranges.silent or epoch_entries.epoch.indexing.version != version):
            raise Unreachable("No edge node gave some outcomes.")
        geometry_ev = crystals["photon_ev"] = self.join.reader.geometry_of(epoch).photon_ev or np.nan
        with_peaks = np.flatnonzero(found)[:spotted]
        for place, records in zip(with_peaks, await self._frames(entries[with_peaks], held), strict=True):
            if records is not None:
                # A frame's own photon energy stands for those after it in the stretch.
                crystals["photon_ev"][starts[place] :] = np.nan_to_num(
                    self.join.reader.energies(records.rows, epoch), nan=geometry_ev
                )
                q = self.join.reader.vectors(records, epoch)
                stretch.spotted.append(Spotted(crystals[starts[place]].tobytes(), q.tobytes()))
        if np.isnan(crystals["photon_ev"][found.repeat(counts)]).any():
            raise Unreachable("No edge node gave a frame's photon energy.")
        stretch.frames, stretch.crystals = int(found.sum()), crystals[found.repeat(counts)]

    async def _frames(self, entries: Table, held: dict[str, BatchSet]) -> list[Records | None]:
        """The row and the peaks of each entry's frame, or None if no edge node gives them."""
        room = asyncio.Semaphore(FETCHES_AT_ONCE)

        async def fetch(stream: int, sequence: int, row: int) -> Records | None:
            batch = BatchId(stream, sequence)
            async with room:
                with suppress(BeamloopError):
                    return await self.log.fetch(
                        batch, [row], holders=[it for it in held if batch in held[it]]
                    )
            return None

        return await asyncio.gather(*(fetch(*it) for it in entries[["stream", "sequence", "row"]].tolist()))


def _mergeable_in(epoch_entries: EpochEntries, stretch: int) -> int:
    size = _windows_a_stretch(epoch_entries.grid) * epoch_entries.grid.window_slices
    return int(mergeable_by_slice(epoch_entries, stretch * size, (stretch + 1) * size).sum())


def _windows_a_stretch(grid: Grid) -> int:
    return -(-STRETCH_FRAMES // grid.window_frames)


def _is_of_outcomes(stream: int) -> bool:
    return stream_kind(stream) == Kind.OUTCOMES


def _power_of_two(share: float) -> float:
    """The next lower one, and at most 1."""
    return float(2 ** np.floor(np.log2(min(share, 1.0))))
