"""A bounded, fair sample of the crystals of one sample and tag, read from the edge nodes.

The entries say which outcome of a frame counts, so each crystal is taken once. Epochs are cut into stretches. Fixed
hashes choose stretches, and frames within them. So every crystal has the same chance, and the choice seldom changes.
"""

import asyncio
import math
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np

from beamloop.errors import BeamloopError, Unreachable
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.counting.rules import counts_as_hit, lacks_pixels
from beamloop.ledger.data_sets import are_kept, indexing_digest, mergeable, mergeable_by_slice
from beamloop.ledger.judging.hash_order import sample_keys
from beamloop.model.entries import ENTRY, Mark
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


@dataclass
class Stretch:
    """What was read of some windows of one epoch."""

    version: int
    share: float  # Of its frames, that were taken.
    indexed: int  # Frames.
    tagged: int = 0  # Those of them that have the tag.
    frames: int = 0  # Those whose crystals are here.
    crystals: Table = field(default_factory=lambda: np.zeros(0, ORIENTED))
    spotted: list[Spotted] = field(default_factory=list)
    digest: int = 0  # The epoch's `indexing_digest`.


class CrystalSample:
    """Reads again only the stretches whose indexed frames have changed."""

    def __init__(self, tag: str) -> None:
        self.stretches: dict[tuple[int, int], Stretch] = {}  # By epoch and number.
        self.indexed = 0  # The frames, of all tags, that it is a sample of.
        self._tag = tag
        self._read_at: dict[int, tuple[int, int]] = {}  # By epoch: `progress` when it was last read.

    def tag_share(self, newest: float = math.inf) -> float:
        """The tag's share of the indexed frames, in the newest stretches that hold so many of them."""
        indexed = tagged = 0
        for _, stretch in sorted(self.stretches.items(), reverse=True):
            indexed, tagged = indexed + stretch.indexed, tagged + stretch.tagged
            if indexed >= newest:
                break
        return tagged / indexed if indexed else 1.0

    async def refresh(self, entries_by_epoch: Sequence[EpochEntries], source: "StretchReader") -> None:
        """Raises `Unreachable` if no edge node gives an outcome that counts. What was read until then is kept."""
        known_share = self.tag_share()
        await self._refresh(entries_by_epoch, source)
        if self.tag_share() < known_share / 2:  # A rare tag needs a larger share of the frames.
            await self._refresh(entries_by_epoch, source)

    async def _refresh(self, entries_by_epoch: Sequence[EpochEntries], source: "StretchReader") -> None:
        before = {epoch_entries.epoch.number: progress(epoch_entries) for epoch_entries in entries_by_epoch}
        chosen, share, is_all = self._choose(entries_by_epoch)
        left = iter(chosen)

        async def read_some() -> None:
            for epoch_entries, number in left:
                known = self.stretches.get(key := (epoch_entries.epoch.number, number))
                if not (known and known.share == share and self._is_unchanged(known, epoch_entries, number)):
                    spotted = -(-SPOTTED // len(chosen))
                    self.stretches[key] = await source.read(epoch_entries, number, self._tag, share, spotted)
                    await asyncio.sleep(REST_S)

        readers = (read_some() for _ in range(STRETCHES_AT_ONCE))
        for error in filter(None, await asyncio.gather(*readers, return_exceptions=True)):
            raise error
        self.stretches = {
            (key := (epoch_entries.epoch.number, n)): self.stretches[key] for epoch_entries, n in chosen
        }
        self._read_at = before
        counts = [it.indexed for it in self.stretches.values()] if is_all else [n for _, n in before.values()]
        self.indexed = sum(counts)

    def _is_unchanged(self, known: Stretch, epoch_entries: EpochEntries, number: int) -> bool:
        if known.digest != indexing_digest(epoch_entries.epoch):
            return False
        if self._read_at.get(epoch_entries.epoch.number) == progress(
            epoch_entries
        ):  # Its slices may be compressed.
            return True
        size = _windows_a_stretch(epoch_entries) * epoch_entries.grid.window_slices
        return bool(
            mergeable_by_slice(epoch_entries, number * size, (number + 1) * size).sum() == known.indexed
        )

    def _choose(
        self, entries_by_epoch: Sequence[EpochEntries]
    ) -> tuple[list[tuple[EpochEntries, int]], float, bool]:
        """The stretches, the share of the frames in each, and whether those are all stretches."""
        sizes = [
            -(-len(epoch_entries.windows) // _windows_a_stretch(epoch_entries))
            for epoch_entries in entries_by_epoch
        ]
        frames = sum(progress(epoch_entries)[1] for epoch_entries in entries_by_epoch) * self.tag_share()
        share = _power_of_two(MAX_FRAMES / max(frames, 1))
        of_stretches = max(share, _power_of_two(2 * ENOUGH_STRETCHES / max(sum(sizes), 1)))
        of_stretches = min(of_stretches, _power_of_two(MAX_STRETCHES / max(sum(sizes), 1)))
        chosen = [
            (epoch_entries, number)
            for epoch_entries, size in zip(entries_by_epoch, sizes, strict=True)
            for number in np.flatnonzero(
                sample_keys(epoch_entries.epoch.number, 0, size) < of_stretches * _KEYS
            ).tolist()
        ]
        return chosen, min(share / of_stretches, 1.0), of_stretches == 1


@dataclass(frozen=True)
class StretchReader:
    """Joins the ledger's entries to the outcomes on the edge nodes."""

    reader: FrameClassifier
    log: LogClient
    ranges: RangeReader

    async def read(
        self, epoch_entries: EpochEntries, number: int, tag: str, share: float, spotted: int
    ) -> Stretch:
        epoch, size = epoch_entries.epoch, _windows_a_stretch(epoch_entries)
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
        stretch = Stretch(epoch.indexing.version, share, len(frames), digest=indexing_digest(epoch))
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
        crystals = np.zeros(counts.sum(), ORIENTED)

        def take(lot: Lot) -> None:
            if lot.records.run != epoch.run:
                return
            rows, details = lot.records.rows, lot.records.details
            places = np.minimum(np.searchsorted(frames, rows["frame"]), len(frames) - 1)
            counts_here = (frames[places] == rows["frame"]) & (outcome_version(rows) == stretch.version)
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
        if not found.all() and (
            self.ranges.silent or epoch_entries.epoch.indexing.version != stretch.version
        ):
            raise Unreachable("No edge node gave some outcomes.")
        geometry_ev = crystals["photon_ev"] = self.reader.geometry_of(epoch).photon_ev or np.nan
        with_peaks = np.flatnonzero(found)[:spotted]
        for place, records in zip(with_peaks, await self._frames(entries[with_peaks], held), strict=True):
            if records is not None:
                # A frame's own photon energy stands for those after it in the stretch.
                crystals["photon_ev"][starts[place] :] = np.nan_to_num(
                    self.reader.energies(records.rows, epoch), nan=geometry_ev
                )
                q = self.reader.vectors(records, epoch)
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


def progress(epoch_entries: EpochEntries) -> tuple[int, int]:
    """The epoch's `indexing_digest`, and its indexed frames that can be merged."""
    return indexing_digest(epoch_entries.epoch), mergeable(epoch_entries)


def _windows_a_stretch(epoch_entries: EpochEntries) -> int:
    return -(-STRETCH_FRAMES // epoch_entries.grid.window_frames)


def _is_of_outcomes(stream: int) -> bool:
    return stream_kind(stream) == Kind.OUTCOMES


def _power_of_two(share: float) -> float:
    """The next lower one, and at most 1."""
    return float(2 ** np.floor(np.log2(min(share, 1.0))))
