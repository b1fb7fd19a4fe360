"""Counts the hits whose pixels lie on one edge node, and keeps them from being called lost.

A node whose network is full keeps whole records, and makes their second copies later. The ledger takes no batch that
only one node holds. So while rows wait for their pixels, it asks the nodes what they hold, and reads their tables.

A node that is silent is neither empty nor a copy. What it last held alone is pending, until it answers or is retired.
One that has never answered this ledger may hold any pixels that are awaited.
"""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import AsyncGenerator, Collection
from contextlib import aclosing, suppress
from typing import NoReturn

import numpy as np

from beamloop.errors import BeamloopError
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.ingest.two_copy_quorum import Unproven
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.upkeep.loss_rescan import of_kind
from beamloop.model.entries import Mark
from beamloop.model.records import ROW, BatchId, Kind, Records, RowFlag, Table
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient, follow
from beamloop.storage.copies import enough_answered, held_twice

LOOK_EVERY_S = 0.1
ASK_EVERY_S = 1.0
REPLACE_FOR_S = 10.0  # After so long, a takeover leaves to repair the single copies that cannot have counted.
PORTION_BYTES = 4 << 20
PORTION_WITHIN_S = 2.0  # To read one portion, and again to save it.
BRIEF_SAVE_S = 0.5  # To save it, if its frames count either way. Results are stale meanwhile.


def _has_rows_alone(epoch_entries: EpochEntries) -> bool:
    return epoch_entries.totals["rows_alone"] > 0


def _hits_of(records: Records) -> Table:
    return records.rows["frame"].compress(records.rows["flags"] & RowFlag.HIT.value != 0)


class SingleCopies:
    def __init__(self, host: Host, ledger_state: LedgerState, edge_log: LogClient) -> None:
        self._host, self._ledger_state, self._edge_log = host, ledger_state, edge_log
        ledger_state.join.columns.of(_has_rows_alone, bool)
        self.replaced = BatchSet()  # Batches whose rows `save_stranded` has saved under another id.
        self._seen = BatchSet()  # Those that were on one node at the last look.
        self._place: Place | None = None  # No sender held pixels of frames before it then.
        self._read = BatchSet()  # The keys of `_hits`.
        self._counted = BatchSet()  # Those of them whose frames all counted when they were read.
        self._hits: dict[BatchId, dict[int, Table]] = {}  # The frames of its stored hits, by epoch.
        self._epochs: set[int] = set()  # Those whose entries were last told of any.
        self._held: dict[str, BatchSet] = {}  # What each node held alone when it last answered.
        self._out_of_reach = BatchSet()  # Those that only silent nodes hold.
        self._newly_heard = False  # A node has given its first answer, so its batches need a second look.

    async def counted_without(self, single: BatchSet) -> BatchSet:
        """Those of these batches whose frames all count by other records, such as rows that went ahead."""
        ledger_state, wanted = self._ledger_state, of_kind(single, Kind.FRAMES)
        while wanted - ledger_state.reports.accepted and of_kind(ledger_state.following.deferred, Kind.ROWS):
            await asyncio.sleep(LOOK_EVERY_S)
        ledger_state.fold()
        found = wanted & self._counted
        if wanted - found and ledger_state.join.columns.of(_has_rows_alone, bool).any():
            async for batch, records in self._tables_anywhere(wanted - found):
                if await self._all_count(records):
                    found.add(batch)
        return found

    async def replaced_by_rows(self, single: BatchSet, *, may_have_counted: bool) -> BatchSet:
        """Save the rows of these batches on two nodes, and return the batches that must count from now on.

        Those are the new batches of rows. Frames whose rows are not saved are left to repair, unless a forgotten result
        `may_have_counted` them: then they are `Unproven`. Hits and blanks fare alike, or the hit rate would be wrong.
        """
        to_count, unread = single.copy(), single.copy()
        until = math.inf if may_have_counted else self._host.now() + REPLACE_FOR_S
        save_within_s = BRIEF_SAVE_S if may_have_counted else PORTION_WITHIN_S
        while unread and self._host.now() < until:
            if not (portion := await self._read_portion(unread)):
                break
            unread -= BatchSet.of(portion)
            by_run = defaultdict[int, dict[BatchId, Records]](dict)
            for batch, records in portion.items():
                by_run[records.run][batch] = records
            for run, tables in by_run.items():
                if saved := await self._save_rows(run, tables.values(), save_within_s):
                    to_count.add(saved)
                else:
                    until = -math.inf  # The next portion would fare no better.
                if saved or not may_have_counted:
                    to_count -= BatchSet.of(tables)
                    for batch, records in tables.items():
                        await self._note(batch, records)
        self._tell_entries_by_epoch()
        if not may_have_counted:
            return to_count - unread
        self.add_unproven(await self._with_hits(to_count & single))
        return to_count

    def add_unproven(self, more: Unproven) -> None:
        self._set_unproven(self._ledger_state.reports.unproven | more)

    def _set_unproven(self, unproven: Unproven) -> None:
        reports, join = self._ledger_state.reports, self._ledger_state.join
        before, reports.unproven = reports.unproven, unproven
        for number in before.hits.keys() | unproven.hits.keys():
            entries = join.entries_by_epoch[number] if number < len(join.entries_by_epoch) else None
            if entries and entries.unproven_hits != (hits := unproven.hits.get(number, 0)):
                entries.unproven_hits = hits
                join.touch(number)

    async def _with_hits(self, batches: BatchSet) -> Unproven:
        join, hits, unread = self._ledger_state.join, Counter[int](), batches.copy()
        while unread and (portion := await self._read_portion(unread)):
            unread -= BatchSet.of(portion)
            for records in portion.values():
                placed = join.by_epoch(records.run, frames := _hits_of(records))
                # Frames beyond the map are of the newest epoch, as far as anybody knows.
                placed = {len(join.entries_by_epoch) - 1: frames} if placed is None else placed
                hits.update({number: len(its) for number, its in placed.items() if number >= 0})
        return Unproven(batches, dict(hits))

    async def _review_unproven(self) -> None:
        reports = self._ledger_state.reports
        twice = held_twice(it.batches for it in (await self._edge_log.holdings()).values() if it)
        self._set_unproven(
            reports.unproven if reports.unproven.batches - twice - reports.lost else Unproven()
        )

    async def save_stranded(self, uncounted: BatchSet) -> BatchSet:
        """Save the rows of those that wait for repair, which may have no room for pixels. Returns the new batches.

        Such a batch may have been acknowledged, so no frame is called missing while its frames are uncounted.
        """
        holdings, new = [held for held in (await self._edge_log.holdings()).values() if held], BatchSet()
        if sum(held.takes_rows for held in holdings) < 2:
            return new
        unread = of_kind(uncounted & BatchSet.union(held.alone for held in holdings), Kind.FRAMES)
        until = self._host.now() + REPLACE_FOR_S
        while unread and self._host.now() < until and (portion := await self._read_portion(unread)):
            unread -= BatchSet.of(portion)
            for run in sorted({records.run for records in portion.values()}):
                tables = {batch: records for batch, records in portion.items() if records.run == run}
                if not (saved := await self._save_rows(run, tables.values(), PORTION_WITHIN_S)):
                    return new
                new.add(saved)
                self.replaced.update(BatchSet.of(tables))
        return new

    async def _read_portion(self, wanted: BatchSet) -> dict[BatchId, Records]:
        """The tables of as many of these batches as one new batch of rows should hold."""
        portion, size_bytes = {}, 0
        with suppress(TimeoutError):
            async with asyncio.timeout(PORTION_WITHIN_S), aclosing(self._tables_anywhere(wanted)) as found:
                async for batch, records in found:
                    portion[batch] = records
                    size_bytes += records.rows.nbytes + records.details.nbytes
                    if size_bytes >= PORTION_BYTES:
                        break
        return portion

    async def _save_rows(self, run: int, tables: Collection[Records], within_s: float) -> BatchId | None:
        """None if two nodes do not take them in time."""
        rows = np.concatenate([table.rows for table in tables], dtype=ROW)
        peaks = np.concatenate([table.details for table in tables])
        records = Records(Kind.ROWS, run, rows, peaks, values=b"".join(table.values for table in tables))
        with suppress(BeamloopError, TimeoutError):
            async with asyncio.timeout(within_s):
                return await self._edge_log.save(records, within_s / 2)
        return None

    async def run(self) -> NoReturn:
        join = self._ledger_state.join
        while True:
            if unproven := self._ledger_state.reports.unproven.batches:
                await self._review_unproven()
            place = self._ledger_state.past_sending_pixels()
            unheard = self._held and any(
                name not in self._held for name in self._ledger_state.following.nodes
            )
            if asked := join.awaits_pixels() or bool(self._epochs or unheard or self._newly_heard):
                place = await self._look(place)
                self._tell_entries_by_epoch()
            if place:
                epochs = (join.entries_by_epoch[number].epoch for number in self._epochs)
                join.expire_pixels(min([place, *(Place(it.run, it.first_frame) for it in epochs)]))
            await asyncio.sleep(ASK_EVERY_S if asked or unproven else LOOK_EVERY_S)

    def _tell_entries_by_epoch(self) -> None:
        join, found = self._ledger_state.join, defaultdict[int, list[Table]](list)
        for batch, hits in self._hits.items():
            for number, frames in hits.items():
                found[number].append(frames[:0] if batch in self._out_of_reach else frames)
        told, self._epochs = self._epochs, set(found)
        for number in told | self._epochs:
            if join.entries_by_epoch[number].set_single_copies(
                np.concatenate([np.zeros(0, np.int64), *found[number]])
            ):
                join.touch(number)

    async def _look(self, place: Place | None) -> Place | None:
        """Returns the `place` of the look before, if all that the nodes held alone then has been read or copied."""
        ledger_state, answers = self._ledger_state, await self._edge_log.holdings()
        holdings = {name: it for name, it in answers.items() if it and name in ledger_state.following.nodes}
        # One that is trimmed has its pixels in the archive, so they are not lost either.
        known = self._held | {name: of_kind(it.batches, Kind.FRAMES) for name, it in holdings.items()}
        taken = ledger_state.reports.counted() | ledger_state.following.deferred
        self._newly_heard = bool(holdings.keys() - self._held.keys())
        self._held = {
            name: its - taken for name, its in known.items() if name in ledger_state.following.nodes
        }
        single = BatchSet.union(self._held.values())
        self._out_of_reach = single - BatchSet.union(self._held[name] for name in holdings)
        self._seen, lasting = single, single & self._seen  # Most have their second copy a moment later.
        for batch in self._read - single:
            del self._hits[batch]
        self._tell_entries_by_epoch()  # Reading may take long, and copies that are gone must not be claimed meanwhile.
        self._read, self._counted = self._read & single, self._counted & single
        for name, held in holdings.items():
            with suppress(BeamloopError):
                async for batch, records in self._tables(name, held.batches, lasting - self._read):
                    await self._note(batch, records)
        before, self._place = self._place, place
        # Two silent nodes may be cut off with a lane, and be saving its pixels.
        enough = enough_answered(
            [name for name in ledger_state.following.nodes if name not in holdings], dispensable=()
        )
        all_known = not self._newly_heard and all(name in self._held for name in ledger_state.following.nodes)
        return before if enough and all_known and not lasting - self._read else None

    async def _note(self, batch: BatchId, records: Records) -> None:
        if (hits := self._ledger_state.join.by_epoch(records.run, _hits_of(records))) is not None:
            self._hits[batch] = hits
            self._read.add(batch)
            if await self._all_count(records):
                self._counted.add(batch)

    async def _all_count(self, records: Records) -> bool:
        join = self._ledger_state.join
        if not (placed := join.by_epoch(records.run, records.rows["frame"])):
            return False
        for number, frames in placed.items():
            epoch_entries = join.entries_by_epoch[number]
            windows, places = np.divmod(frames - epoch_entries.epoch.first_frame, join.grid.window_frames)
            for window in np.unique(windows).tolist():
                page = await epoch_entries.loaded_page(window)
                if not (page["marks"][places[windows == window]] & Mark.INCLUDED.value).all():
                    return False
        return True

    async def _tables_anywhere(self, wanted: BatchSet) -> AsyncGenerator[tuple[BatchId, Records], None]:
        for name, held in (await self._edge_log.holdings()).items():
            if held:
                with suppress(BeamloopError):
                    async with aclosing(self._tables(name, held.batches, wanted)) as tables:
                        async for table in tables:
                            yield table
                    wanted -= held.batches

    async def _tables(
        self, name: str, held: BatchSet, wanted: BatchSet
    ) -> AsyncGenerator[tuple[BatchId, Records], None]:
        """Those of the `wanted` batches that this node holds."""
        if not (wanted := wanted & held) or not (node := self._ledger_state.following.nodes.get(name)):
            return
        async with aclosing(follow(self._host, node, held - wanted, [Kind.FRAMES])) as deliveries:
            async for delivery in deliveries:
                for batch, records in delivery.batches:
                    if batch in wanted:
                        yield batch, records
                if delivery.caught_up:
                    return
