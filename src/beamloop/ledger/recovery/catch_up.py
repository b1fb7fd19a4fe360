"""A ledger that is far behind counts new batches at once, and reads the stored ones behind them.

It reads backwards until it has the epochs of the current verdict, or their last minutes, and then forwards from the
start. Meanwhile an epoch is *unread*: nothing is concluded from what its entries lack, and `HeldResults` replaces it.
An unread epoch that is older than those of the current verdict is also kept from the review, and so from the scheduler.
"""

import asyncio
import heapq
import logging
import math
from bisect import bisect_right
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import closing, suppress
from functools import partial

import numpy as np

from beamloop.config.cluster import Cluster, Node
from beamloop.control import epoch_map
from beamloop.control.store import Store
from beamloop.errors import Unreachable
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.expiry_record import read_own
from beamloop.ledger.counting.page_cache import SAVE_AT_BYTES
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.publishing import reindexing
from beamloop.ledger.publishing.published import RESULTS_PREFIX, decode_result
from beamloop.ledger.publishing.published_high_water import (
    PROGRESS_KEY,
    Progress,
    PublishedHighWater,
    progress_in,
)
from beamloop.ledger.publishing.result_log import Commit, ResultRecord, fits
from beamloop.ledger.recovery.batch_merge import Merge, Reading
from beamloop.ledger.recovery.held_results import has_all_published
from beamloop.ledger.recovery.stale_windows import StaleWindows
from beamloop.ledger.recovery.superseded import Superseded, count_version
from beamloop.ledger.upkeep.loss_rescan import of_kind
from beamloop.model.records import FRAME_KINDS, Kind, Table
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.frame_range import Incomplete, RangeReader
from beamloop.storage.protocol import AskRange
from beamloop.verdicts.jet.upset import BRIEF_S

log = logging.getLogger(__name__)

LEAST_BATCHES = 5000  # Fewer are read in about a second, along with the new ones.
TAIL_S = 90.0  # Of a long epoch, so much is read first. Its level at the next move rests on less.
HOLDINGS_TIMEOUT_S = 0.5
LOOK_EVERY_S = 0.05
PATIENCE_S = 30.0  # For batches that several silent nodes may hold.
BATCHES_A_FOLD, ROWS_A_FOLD = 1000, 30_000
IDLE_SHARE = 0.2  # Of the time that a fold took, so that results and questions get their turns.
UNCHANGED_AT_ONCE = 100
MAX_UNSAVED_BYTES = 4 * SAVE_AT_BYTES


class CatchUp:
    """Call `plan` before the logs are followed, and then `run`."""

    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        ledger_state: LedgerState,
        edge_log: LogClient,
        high_water: PublishedHighWater,
    ) -> None:
        self.in_doubt = False  # The first result waits for `covers_forgotten`.
        self._host = host
        self._nodes = cluster.nodes("edge")
        self._verdicts = cluster.verdicts
        self._members = host.membership.members
        self._ledger_state = ledger_state
        self._join = ledger_state.join
        self._following = ledger_state.following
        self._edge_log = edge_log
        self._high_water = high_water
        # A batch seldom holds frames that are more than this older than those of the batch before it.
        self._disorder_s = cluster.detector.resend_window_s + 1.0
        self._position = _NO_POSITIONS
        ledger_state.join.columns.paged(_length)
        self._read_from = math.inf  # The stored frames from here on are counted, but see `_is_counted`.
        self._read_to = -math.inf  # And all before this one.
        self._news: StaleWindows | None = None  # If it is known what the store's results held at the start.
        self._batches_at_first = 0
        self._is_store_lost = False  # Then the log's results stand in for the store's.

    @property
    def reading(self) -> bool:
        return self._join.unread is not None

    def alarm(self) -> str:
        if not self.reading:
            return ""
        share = 1 - len(self._following.deferred) / self._batches_at_first
        return (
            f"history: this ledger started without the earlier counts, and has read {share:.0%} of them again. "
            "Until it is done, earlier epochs keep their results, and their shed hits wait."
        )

    async def plan(self, store: Store) -> None:
        accepted, progress = (
            self._ledger_state.reports.accepted,
            progress_in(await _scan(store, PROGRESS_KEY)),
        )
        once, twice = BatchSet(), BatchSet()
        for batches in (await self._held()).values():
            twice.update(once & batches)
            once.update(batches)
        if len((twice | progress.counted if progress else twice) - accepted) < LEAST_BATCHES:
            return
        progress = progress_in(entries := await _scan(store, PROGRESS_KEY, RESULTS_PREFIX, epoch_map.PREFIX))
        charted = {key: entries.pop(key) for key in list(entries) if key.startswith(epoch_map.PREFIX)}
        self._ledger_state.apply_map(self._ledger_state.map.apply(dict(charted), None))
        newest = max((key for key in entries if key.startswith(RESULTS_PREFIX)), default=None)
        current = decode_result(entries[newest]) if newest else None
        if self._join.entries_by_epoch and progress is None:
            nodes = list(self._following.nodes.values())
            if commit := await last_saved_commit(self._host, nodes, once, self._ledger_state.map):
                progress, current = commit.progress, commit.current
                self.in_doubt = self._is_store_lost = True
        published = progress.counted if progress else BatchSet()
        if not self._join.entries_by_epoch or not (deferred := (published | twice) - accepted):
            return
        log.warning("reading %d stored batches behind the new ones", len(deferred))
        self._following.deferred, self._batches_at_first = deferred, len(deferred)
        self._following.deferred_news = of_kind(deferred - published, *FRAME_KINDS)
        self._join.unread = set(self._join.entries_by_epoch.recent)
        self._ledger_state.judge.withhold()
        self._position = _Positions.of_epochs(self._join)
        if current and progress and progress.shown and accepted <= published:
            self._news = StaleWindows(self._join.entries_by_epoch, published, current)
            self._ledger_state.on_take = self._news.note
        self._ledger_state.on_fold = self._finish_epochs

    async def recall_results(self) -> None:
        """Give the high-water mark the results in the log, for a store that may have lost some."""
        for place, number in enumerate(sorted(self._join.entries_by_epoch.recent), 1):
            self._high_water.restore(self._ledger_state.result_log.entries(number, uncommitted=True))
            if place % UNCHANGED_AT_ONCE == 0:
                await asyncio.sleep(0)

    async def recount_superseded(self) -> AsyncIterator[Superseded]:
        """The figures of epochs that are being indexed again, where `recall_results` may not have them all."""
        with closing(RangeReader(self._host, list(self._following.nodes.values()))) as ranges:
            ranges.silent.update(self._following.down())
            for epoch_entries in self._join.entries_by_epoch.recent_from():
                known = (
                    self._high_water.result(epoch_entries.epoch.number)
                    if epoch_entries.epoch.superseded
                    else None
                )
                if (version := reindexing.version_to_recount(epoch_entries, known)) is not None:
                    yield await self._recounted(ranges, epoch_entries, version)

    async def _recounted(self, ranges: RangeReader, epoch_entries: EpochEntries, version: int) -> Superseded:
        while True:
            with suppress(Incomplete):
                return await count_version(ranges, self._join.reader, self._verdicts, epoch_entries, version)
            await asyncio.sleep(HOLDINGS_TIMEOUT_S)
            await ranges.probe()

    async def run(self) -> None:
        if not self.reading:
            return
        began = self._host.now()
        callers = ByNode(self._members, self._nodes, lambda node: Caller(self._host, node.address))
        try:
            async with asyncio.TaskGroup() as tasks:
                news = tasks.create_task(self._keep_reading_news(callers))
                await self._read(callers, lambda: of_kind(self._following.deferred, Kind.CONTROL_LOG))
                if self._is_store_lost:
                    await self.recall_results()
                await self._read(callers, self._following.deferred.copy, backwards=True)
                await self._read(callers, self._following.deferred.copy, forwards=True)
                news.cancel()
        finally:
            for caller in callers.ever():
                caller.close()
        if self._following.deferred:
            self._following.undefer()
        while not self._following.caught_up():
            await asyncio.sleep(LOOK_EVERY_S)
        self._read_from, self._read_to = -math.inf, math.inf
        while self._join.unread:
            self._ledger_state.fold()
            await asyncio.sleep(LOOK_EVERY_S / 5)
        self._join.unread = self._ledger_state.on_take = self._ledger_state.on_fold = None
        self._position = _NO_POSITIONS
        log.info("read the stored batches in %.0f s", self._host.now() - began)

    def covers_forgotten(self, stored: Progress | None) -> bool:
        """Whether `held_results` reaches whatever was published after the commit that wrote `stored`.

        Such a result rested on the stored one's batches and some others. So it is enough to have counted all of the
        others, and every window that they touch. The results that became final since are in the log.
        """
        if not self.reading:
            return True
        if (news := self._news) is None or len(news.stored) < LEAST_BATCHES:
            return False
        if not (self._is_store_lost or (stored and news.stored <= stored.counted)):
            return False
        return not self._needed_first(news) and news.is_read

    async def _keep_reading_news(self, callers: Mapping[str, Caller]) -> None:
        """What `covers_forgotten` waits for, wherever it lies in the logs."""
        while news := self._news:
            if self.in_doubt:
                await self._read(callers, partial(self._needed_first, news))
                await self._read_ranges(callers, news.unread())
            await asyncio.sleep(LOOK_EVERY_S)

    def _needed_first(self, news: StaleWindows) -> BatchSet:
        deferred = self._following.deferred
        return (deferred - news.stored) | of_kind(deferred, Kind.CONTROL_LOG)

    async def _read_ranges(self, callers: Mapping[str, Caller], ranges: list[AskRange]) -> None:
        """Empties the list, unless something of them is out of reach."""
        if not ranges:
            return
        located = BatchSet()
        nodes = list(self._following.nodes.values())
        with closing(RangeReader(self._host, nodes)) as index, suppress(Incomplete):
            index.silent.update(self._following.down())
            for request in ranges:
                located.update(BatchSet.union((await index.locate(request)).values()))
            await self._read(callers, lambda: located & self._following.deferred)
            if not located & self._following.deferred:
                ranges.clear()

    async def _held(self) -> dict[str, BatchSet]:
        holdings = await self._edge_log.holdings(HOLDINGS_TIMEOUT_S)
        return {name: held.batches for name, held in holdings.items() if held}

    async def _read(
        self,
        callers: Mapping[str, Caller],
        wanted: Callable[[], BatchSet],
        *,
        backwards: bool = False,
        forwards: bool = False,
    ) -> None:
        """Tries again after a fault. With neither direction, the order is of no account."""
        give_up_at, left = math.inf, math.inf
        while batches := wanted():
            if len(batches) < left:
                give_up_at, left = self._host.now() + PATIENCE_S, len(batches)
            elif self._host.now() > give_up_at:
                return
            held = await self._held()
            available = batches & BatchSet.union(held.values())
            all_there = available == batches or self._following.enough_without(callers.keys() - held.keys())
            with (
                suppress(Unreachable),
                closing(Merge(Reading(callers, held, self._position.of, backwards), available)) as merge,
            ):
                await merge.start()
                while await self._take_some(merge):
                    if all_there and forwards:
                        self._read_to = merge.reached - self._disorder_s
                    if all_there and backwards:
                        self._read_from = min(self._read_from, merge.reached + self._disorder_s)
                        if self._has_the_recent():
                            return
                if all_there:
                    return
            await asyncio.sleep(HOLDINGS_TIMEOUT_S)

    async def _take_some(self, merge: Merge) -> bool:
        """Returns once they are folded, and whether there were any."""
        ledger_state, join, batches, rows = self._ledger_state, self._join, 0, 0
        while batches < BATCHES_A_FOLD and rows < ROWS_A_FOLD and (piece := await merge.take()):
            self._following.take_deferred(piece)
            batches, rows = batches + len(piece), rows + sum(len(records.rows) for _, records in piece)
        began = self._host.now()
        ledger_state.fold()
        await asyncio.sleep(IDLE_SHARE * (self._host.now() - began))
        while join.waits_for_pages() or join.full or self._waits_for_the_disk():
            await asyncio.sleep(LOOK_EVERY_S / 10)
        return batches > 0

    def _waits_for_the_disk(self) -> bool:
        pages = self._join.pages
        return pages.unsaved_bytes > MAX_UNSAVED_BYTES and not pages.cannot_save

    def _has_the_recent(self) -> bool:
        """Whether reading backwards has gone far enough."""
        entries_by_epoch = self._join.entries_by_epoch
        recent = list(entries_by_epoch.recent_from(self._ledger_state.judge.first_recent))
        steady = [epoch_entries for epoch_entries in recent if epoch_entries.epoch.kind == "steady"] or recent
        start, end = self._position.span_of(steady[-1])
        target = end - TAIL_S if end - start > TAIL_S else self._tail_of(steady[-2:][0])
        return self._read_from <= target and not (self._news and self._following.deferred_news)

    def _tail_of(self, epoch_entries: EpochEntries) -> float:
        start, end = self._position.span_of(epoch_entries)
        return max(start, end - TAIL_S)

    def _finish_epochs(self) -> None:
        """Before each fold: bring the oldest unread epoch into the review, and let those go that are read."""
        join, judge = self._join, self._ledger_state.judge
        if not join.unread:
            return
        # Those that a checkpoint held, and that have not changed since, need no work.
        for number in heapq.nsmallest(UNCHANGED_AT_ONCE, join.unread)[:-1]:
            if (
                number not in judge.withheld
                or number not in judge.retired
                or not self._is_counted(join.entries_by_epoch[number])
            ):
                break
            judge.admit(number)
            self._let_go(number)
        oldest, recent = min(join.unread), range(judge.first_recent, len(join.entries_by_epoch))
        for number in sorted({oldest, *join.unread.intersection(recent)}):
            if not self._is_counted(join.entries_by_epoch[number]):
                continue
            if number in judge.withheld:
                judge.admit(number)
                join.touch(number)
            elif judge.review.is_current(number) and (number == oldest or self._has_reference(number)):
                judge.review.catch_up(number)
                self._let_go(number)
        join.expire(join.expired)

    def _let_go(self, number: int) -> None:
        join = self._join
        if join.unread:
            join.unread.remove(number)
        join.touch(number)

    def _is_counted(self, epoch_entries: EpochEntries) -> bool:
        if self._read_to == math.inf and self._read_from == -math.inf:
            return True
        start, end = self._position.span_of(epoch_entries)
        if self._read_from > start and (epoch_entries.epoch.end_frame is None or self._read_to < end):
            return False
        # Very late batches can hide others from the merge.
        return has_all_published(epoch_entries, self._high_water)

    def _has_reference(self, number: int) -> bool:
        """Whether the epoch that this one is compared with is read, at least near its end.

        It may take over the move of a brief epoch, and is then compared with the one before that.
        """
        join, judge = self._join, self._ledger_state.judge
        if join.entries_by_epoch[number].epoch.kind != "steady":
            return True
        has_passed_one = False
        for epoch_entries in (join.entries_by_epoch[n] for n in range(number - 1, -1, -1)):
            if epoch_entries.epoch.kind != "steady":
                continue
            if join.is_unread(earlier := epoch_entries.epoch.number):
                start, _ = self._position.span_of(epoch_entries)
                tail = self._tail_of(epoch_entries)
                counted = self._is_counted(epoch_entries) if tail == start else self._read_from <= tail
                if earlier in judge.withheld or not counted or not judge.review.is_current(earlier):
                    return False
                judge.review.catch_up(earlier)
            if epoch_entries.totals["usable"]:
                if has_passed_one or epoch_entries.captured >= BRIEF_S * epoch_entries.rate_hz:
                    break
                has_passed_one = True
        return True


async def last_saved_commit(
    host: Host, nodes: Sequence[Node], held: BatchSet, known: epoch_map.EpochMap
) -> Commit | None:
    """The fullest one whose results the log has, and that rests only on these batches and this map.

    After a recovery from the archive, the log may tell of frames and epochs that are gone.
    """
    best = None
    with suppress(Incomplete):  # An earlier commit only leaves more to be counted before the first result.
        async for records in read_own(host, nodes):
            record = ResultRecord.read(records)
            if (
                record
                and (commit := record.covers)
                and record.counted <= held
                and fits(commit.current, known)
            ):
                best = max(best or commit, commit, key=lambda each: len(each.progress.counted))
    return best


async def _scan(store: Store, *prefixes: str) -> dict[str, bytes]:
    """Nothing can be counted without the store's map, so there is no harm in waiting for it."""
    while True:
        with suppress(Unreachable):
            return await store.scan(*prefixes)
        await asyncio.sleep(LOOK_EVERY_S)


def _length(epoch_entries: EpochEntries) -> int:
    return 0 if epoch_entries.sparse else epoch_entries.captured


class _Positions:
    """Lays the runs end to end, as the map had them at the start. A leap of the counter takes no time."""

    def __init__(self, firsts: Table, lengths: Table, rate_hz: float) -> None:
        """Each epoch's run and first frame, and its length, in the order of their frames."""
        self._firsts, self._rate_hz = firsts, rate_hz
        self._starts = np.concatenate([[0], np.cumsum(lengths[:-1]), [math.inf]])

    @classmethod
    def of_epochs(cls, join: EpochJoin) -> "_Positions":
        epochs, numbers = join.entries_by_epoch, np.array(join.entries_by_epoch.numbers_by_place)
        join.columns.outdate(epochs.recent)
        lengths = join.columns.paged(_length).take(np.arange(len(epochs)))
        return cls(epochs.places[numbers], lengths[numbers], join.grid.rate_hz)

    def of(self, run: int, frame: int) -> float:
        """In seconds."""
        if (index := bisect_right(range(len(self._firsts)), (run, frame), key=self._firsts.item) - 1) < 0:
            return 0.0
        its_run, first = self._firsts.item(index)
        within = frame - first if run == its_run else math.inf
        return float(min(self._starts[index] + within, self._starts[index + 1])) / self._rate_hz

    def span_of(self, epoch_entries: EpochEntries) -> tuple[float, float]:
        run, first = epoch_entries.epoch.run, epoch_entries.epoch.first_frame
        return self.of(run, first), self.of(run, first + epoch_entries.captured)


_NO_POSITIONS = _Positions(np.zeros(0), np.zeros(0), 1.0)
