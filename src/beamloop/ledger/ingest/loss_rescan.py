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


class LossRescan:
    """Its steps raise `Unreachable` if a node does not answer, and may be repeated."""

    def __init__(self, host: Host, nodes: Sequence[Node], accounts: LedgerState) -> None:
        self._host = host
        self._nodes = nodes
        self._accounts = accounts

    async def find_duplicates(self, skipped: BatchSet) -> None:
        """Count again every other batch that has a record of a lost frame."""
        accounts, duplicates = self._accounts, BatchSet()
        lost: defaultdict[int, set[int]] = defaultdict(set)  # By run.
        for book in accounts.tally.books[:]:
            for number in [book.windows[place] for place in np.flatnonzero(book.marked(Mark.LOST)).tolist()]:
                places = np.flatnonzero((await book.loaded_page(number))["marks"] & Mark.LOST.value)
                lost[book.epoch.run].update((places + book.first_frame_of_window(number)).tolist())
        if lost:
            async for batch, records in self._read(FRAME_KINDS, skipped):
                if not lost[records.run].isdisjoint(records.rows["frame"].tolist()):
                    duplicates.add(batch)
            accounts.following.await_again(duplicates := duplicates & accounts.reports.accepted)
            with suppress(TimeoutError):
                async with asyncio.timeout(RECOUNT_WITHIN_S):
                    while duplicates - (accounts.reports.accepted - accounts.tally.unfolded()):
                        await asyncio.sleep(RECOUNT_WITHIN_S / 100)

    async def forget_lost_outcomes(self, held: BatchSet) -> None:
        """Their hits are then indexed again. A hit whose own batch is not `held` cannot be, and keeps its outcome."""
        accounts, tally, read = self._accounts, self._accounts.tally, BatchSet()
        size = tally.grid.window_frames
        # By epoch and window: for each frame, a bit for each status of which an outcome is stored.
        stored = {
            (book.epoch.number, number): np.zeros(min(size, book.captured - number * size), np.uint8)
            for book in tally.books
            for number in book.windows
        }
        async for batch, records in self._read([Kind.OUTCOMES], BatchSet()):
            read.add(batch)
            versions = outcome_version(records.rows).tolist()
            for (frame, status), version in zip(
                records.rows[["frame", "status"]].tolist(), versions, strict=True
            ):
                if (book := tally.locate(records.run, frame)) and book.epoch.indexing.version == version:
                    number, place = divmod(frame - book.epoch.first_frame, size)
                    if (bits := stored.get((book.epoch.number, number))) is not None:
                        bits[place : place + 1] |= 1 << status
        for (epoch, number), bits in stored.items():
            book = tally.books[epoch]
            if len(places := _forget(await book.loaded_page(number), bits, held)):
                tally.wrote(book, number, places)
                accounts.fold()
        # Outcomes that have arrived since the logs were read were forgotten too.
        accounts.following.await_again(of_kind(accounts.reports.accepted, Kind.OUTCOMES) - read)

    async def mark_lost_pixels(self, gone: BatchSet, held: BatchSet) -> None:
        """Give `Fact.PIXELS_LOST` to exactly those hits whose every whole record lay in the batches that are `gone`."""
        tally = self._accounts.tally
        lost: defaultdict[int, set[int]] = defaultdict(set)  # By run.
        if gone:
            async for batch, records in self._read([Kind.FRAMES], held - gone):
                if batch in gone:
                    lost[records.run].update(_hits_in(records))
            async for _, records in self._read([Kind.FRAMES], gone):
                lost[records.run].difference_update(_hits_in(records))
        by_run = {run: np.sort(np.fromiter(frames, np.int64)) for run, frames in lost.items()}
        for book in tally.books[:]:
            frames, marked = by_run.get(book.epoch.run, np.zeros(0, np.int64)), set()
            if book.totals["without_pixels"] > book.totals["rows_alone"]:
                slices = np.flatnonzero(book.slices["without_pixels"] > book.slices["rows_alone"])
                marked = set((slices // tally.grid.window_slices).tolist())
            for place, number in enumerate(book.windows[:] if marked or len(frames) else ()):
                first = book.first_frame_of_window(number)
                end = min(first + tally.grid.window_frames, book.epoch.first_frame + book.captured)
                its = frames[slice(*np.searchsorted(frames, [first, end]))] - first
                if (len(its) or place in marked) and len(
                    changed := _mark(await book.loaded_page(number), its)
                ):
                    tally.wrote(book, number, changed)
                    self._accounts.fold()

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
