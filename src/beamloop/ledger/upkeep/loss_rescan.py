"""After a loss beyond the promise, reads the edge logs again for what is still there.

An entry knows only the record that won, and not where its outcome lies. So only the logs can tell that a lost frame has
a second record, or that a hit's outcome is gone. Nothing is changed until every node has been read to its end.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from contextlib import aclosing, suppress

import numpy as np

from beamloop.config.cluster import Node
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.ledger_state import LedgerState
from beamloop.model.entries import Fact, Mark
from beamloop.model.records import (
    FRAME_KINDS,
    BatchId,
    Kind,
    Records,
    RowFlag,
    Status,
    Table,
    outcome_version,
)
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import follow
from beamloop.storage.streams import of_streams, stream_kind

RECOUNT_WITHIN_S = 3.0


def frames_lost(epoch_entries: EpochEntries) -> int:
    return int(epoch_entries.marked(Mark.LOST).sum())


def has_lost_frames(epoch_entries: EpochEntries) -> bool:
    return frames_lost(epoch_entries) > 0


def _has_lost_pixels(epoch_entries: EpochEntries) -> bool:
    return epoch_entries.totals["without_pixels"] > epoch_entries.totals["rows_alone"]


class LossRescan:
    """Its steps raise `Unreachable` if a node does not answer, and may be repeated."""

    def __init__(self, host: Host, nodes: Sequence[Node], ledger_state: LedgerState) -> None:
        self._host = host
        self._nodes = nodes
        self._ledger_state = ledger_state
        ledger_state.join.columns.total(frames_lost)
        ledger_state.join.columns.of(has_lost_frames, bool)
        ledger_state.join.columns.of(_has_lost_pixels, bool)

    async def find_duplicates(self, skipped: BatchSet) -> None:
        """Count again every other batch that has a record of a lost frame."""
        ledger_state, duplicates = self._ledger_state, BatchSet()
        lost: defaultdict[int, set[int]] = defaultdict(set)  # By run.
        for epoch in np.flatnonzero(ledger_state.join.columns.of(has_lost_frames, bool)).tolist():
            epoch_entries = ledger_state.join.entries_by_epoch[epoch]
            for number in [
                epoch_entries.windows[place]
                for place in np.flatnonzero(epoch_entries.marked(Mark.LOST)).tolist()
            ]:
                places = np.flatnonzero((await epoch_entries.loaded_page(number))["marks"] & Mark.LOST.value)
                lost[epoch_entries.epoch.run].update(
                    (places + epoch_entries.first_frame_of_window(number)).tolist()
                )
        if lost:
            async for batch, records in self._read(FRAME_KINDS, skipped):
                if not lost[records.run].isdisjoint(records.rows["frame"].tolist()):
                    duplicates.add(batch)
            ledger_state.following.await_again(duplicates := duplicates & ledger_state.reports.accepted)
            with suppress(TimeoutError):
                async with asyncio.timeout(RECOUNT_WITHIN_S):
                    while duplicates - (ledger_state.reports.accepted - ledger_state.join.unfolded()):
                        await asyncio.sleep(RECOUNT_WITHIN_S / 100)

    async def forget_lost_outcomes(self, held: BatchSet) -> None:
        """Their hits are then indexed again. A hit whose own batch is not `held` cannot be, and keeps its outcome."""
        ledger_state, join, read = self._ledger_state, self._ledger_state.join, BatchSet()
        size = join.grid.window_frames
        # By epoch and window: for each frame, a bit for each status of which an outcome is stored.
        stored = {
            (epoch_entries.epoch.number, number): np.zeros(
                min(size, epoch_entries.captured - number * size), np.uint8
            )
            for epoch_entries in join.entries_by_epoch
            for number in epoch_entries.windows
        }
        async for batch, records in self._read([Kind.OUTCOMES], BatchSet()):
            read.add(batch)
            versions = outcome_version(records.rows).tolist()
            for (frame, status), version in zip(
                records.rows[["frame", "status"]].tolist(), versions, strict=True
            ):
                if (
                    epoch_entries := join.locate(records.run, frame)
                ) and epoch_entries.epoch.indexing.version == version:
                    number, place = divmod(frame - epoch_entries.epoch.first_frame, size)
                    if (bits := stored.get((epoch_entries.epoch.number, number))) is not None:
                        bits[place : place + 1] |= 1 << status
        for (epoch, number), bits in stored.items():
            epoch_entries = join.entries_by_epoch[epoch]
            if len(places := _forget(await epoch_entries.loaded_page(number), bits, held)):
                join.wrote(epoch_entries, number, places)
                ledger_state.fold()
        # Outcomes that have arrived since the logs were read were forgotten too.
        ledger_state.following.await_again(of_kind(ledger_state.reports.accepted, Kind.OUTCOMES) - read)

    async def mark_lost_pixels(self, gone: BatchSet, held: BatchSet) -> None:
        """Give `Fact.PIXELS_LOST` to exactly those hits whose every whole record lay in the batches that are `gone`."""
        join = self._ledger_state.join
        lost: defaultdict[int, set[int]] = defaultdict(set)  # By run.
        if gone:
            async for batch, records in self._read([Kind.FRAMES], held - gone):
                if batch in gone:
                    lost[records.run].update(_hits_in(records))
            async for _, records in self._read([Kind.FRAMES], gone):
                lost[records.run].difference_update(_hits_in(records))
        by_run = {run: np.sort(np.fromiter(frames, np.int64)) for run, frames in lost.items()}
        concerned = set(np.flatnonzero(join.columns.of(_has_lost_pixels, bool)).tolist())
        located = (join.locate(run, frame) for run, frames in by_run.items() for frame in frames.tolist())
        concerned.update(epoch_entries.epoch.number for epoch_entries in located if epoch_entries)
        for epoch_entries in map(join.entries_by_epoch.__getitem__, sorted(concerned)):
            frames, marked = by_run.get(epoch_entries.epoch.run, np.zeros(0, np.int64)), set()
            if _has_lost_pixels(epoch_entries):
                slices = np.flatnonzero(
                    epoch_entries.slices["without_pixels"] > epoch_entries.slices["rows_alone"]
                )
                marked = set((slices // join.grid.window_slices).tolist())
            for place, number in enumerate(epoch_entries.windows[:] if marked or len(frames) else ()):
                first = epoch_entries.first_frame_of_window(number)
                end = min(
                    first + join.grid.window_frames, epoch_entries.epoch.first_frame + epoch_entries.captured
                )
                its = frames[slice(*np.searchsorted(frames, [first, end]))] - first
                if (len(its) or place in marked) and len(
                    changed := _mark(await epoch_entries.loaded_page(number), its)
                ):
                    join.wrote(epoch_entries, number, changed)
                    self._ledger_state.fold()

    async def _read(self, kinds: Sequence[Kind], skipped: BatchSet) -> AsyncIterator[tuple[BatchId, Records]]:
        read = skipped.copy()
        for node in self._host.membership.members.known.read(self._nodes):
            async with aclosing(follow(self._host, node, read, kinds)) as deliveries:
                async for batches, caught_up in deliveries:
                    for batch, records in batches:
                        read.add(batch)
                        yield batch, records
                    if caught_up:
                        break
                    await asyncio.sleep(0)


def of_kind(batches: BatchSet, *kinds: Kind) -> BatchSet:
    return of_streams(batches, lambda stream: stream_kind(stream) in kinds)


def stored_in(page: Table, batches: BatchSet) -> np.ndarray:
    """Which entries have their record in one of these batches."""
    inside = np.zeros(len(page), bool)
    for stream in np.intersect1d(page["stream"], list(batches.bounds)).tolist():
        in_range = np.searchsorted(batches.bounds[stream], page["sequence"], side="right") % 2 == 1
        inside |= (page["stream"] == stream) & in_range & (page["marks"] != 0)
    return inside


def _forget(page: Table, stored_bits: Table, held: BatchSet) -> np.ndarray:
    page = page[: len(stored_bits)]
    unstored = (page["status"] != Status.NONE) & (stored_bits >> page["status"] & 1 == 0)
    places = np.flatnonzero(unstored & stored_in(page, held) & (page["marks"] & Mark.LOST.value == 0))
    for field in ("status", "reason", "n_crystals", "outcome_checksum"):
        page[field][places] = 0
    return places


def _hits_in(records: Records) -> list[int]:
    return list(records.rows["frame"][records.rows["flags"] & RowFlag.HIT.value != 0].tolist())


def _mark(page: Table, lost_places: np.ndarray) -> np.ndarray:
    changed = np.setxor1d(np.flatnonzero(page["facts"] & Fact.PIXELS_LOST.value), lost_places)
    page["facts"][changed] ^= Fact.PIXELS_LOST.value
    return changed
