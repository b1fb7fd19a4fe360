"""What a ledger does while it holds the lease: catch up with its predecessor, then publish and give out work.

Its commits go one at a time, each computed after the one before has landed. Viewers see nothing else.
"""

import asyncio
import logging
import math
from contextlib import suppress
from functools import partial
from typing import NoReturn

import msgspec

from beamloop.control import epoch_map
from beamloop.control.handover import HAND_OVER_AT_S
from beamloop.control.lease import Lease, restored_between
from beamloop.control.store import Store, Update
from beamloop.errors import Unreachable
from beamloop.ledger.indexing.dispatch import Dispatcher
from beamloop.ledger.leading.leader_watch import LeaderWatch
from beamloop.ledger.leading.ledger_peers import LedgerPeers
from beamloop.ledger.leading.publisher import UPHELD_AT_ONCE, Publisher
from beamloop.ledger.leading.result_saver import ResultSaver
from beamloop.ledger.ledger_state import UNKNOWN_AGE_S, LedgerState
from beamloop.ledger.publishing import published, result_log
from beamloop.ledger.publishing.published_high_water import PROGRESS_KEY, PublishedHighWater, progress_in
from beamloop.ledger.queries.spare_time import SpareTime
from beamloop.ledger.recovery.catch_up import CatchUp
from beamloop.ledger.upkeep.loss_rescan import of_kind
from beamloop.ledger.upkeep.single_copies import SingleCopies
from beamloop.model.records import Kind
from beamloop.net.calls import Router
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.copies import enough_answered

log = logging.getLogger(__name__)

RETRY_S = 0.02
COMMIT_WITHIN_S = 0.06  # A commit follows each watermark that may bring news, or else this much time.
# Slow commits come less often, down to this period. A loop that is never idle starves judging and the hutch's indexer.
COMMITTING_SHARE, SLOW_COMMIT_EVERY_S = 0.3, 0.09
FOLDED_WITH_A_COMMIT_BYTES = 100_000  # More than this, about 150 hits, is folded in a step of its own.
PENDING_EVERY_S = 0.5
SECOND_REPORT_S = 0.15  # A batch that is just being saved is reported twice within this.
RENEWED_AT_ONCE, UNREAD_WORK = 40, 0.4  # Results without a pause. That of an unread epoch counts for less.
HEARD_WITHIN_S = 0.2  # A watch brings a commit within this time, or all results are read instead.
GO_ON_AFTER_S = 0.7  # Without the published batches that no answering node holds. Their epochs are held.
SLOW_TAKEOVER_S = 2.0


class LedgerLeader:
    def __init__(
        self,
        host: Host,
        store: Store,
        address: str,
        ledger_state: LedgerState,
        high_water: PublishedHighWater,
        history: CatchUp,
        rivals: LedgerPeers,
        dispatcher: Dispatcher,
        edge_log: LogClient,
    ) -> None:
        self.active = False  # It holds the lease, and has caught up.
        self.watch = LeaderWatch(host, store, high_water, rivals)  # For the time between its tenures.
        self.single_copies = SingleCopies(host, ledger_state, edge_log)  # It runs between tenures too.
        self._taking_over_since = math.inf
        self._new_call = asyncio.Event()  # The judge has made one since the last commit was prepared.
        self._rivals = rivals
        self._host = host
        self._store = store
        self._ledger_state = ledger_state
        self._high_water = high_water
        self._history = history
        self._dispatcher = dispatcher
        self._edge_log = edge_log
        self._searching = SpareTime(host, Router())  # A search for the best setting may take minutes.
        self._saver = ResultSaver(host, ledger_state, high_water, edge_log)
        self._publisher = Publisher(ledger_state, high_water, self._saver, address, host)

    async def serve(self, lease: Lease) -> None:
        """Returns only after handing the lease to a fitter ledger."""
        try:
            await self._rivals.work_while_fittest(lease, self._work(lease))
        finally:
            self.watch.note_leading()

    def lacks_frames_of(self, number: int) -> bool:
        """Whether some published frames of this epoch are out of this ledger's reach."""
        return self._publisher.held.lacks_frames_of(number)

    def alarm(self) -> str:
        if self.active or (for_s := self._host.now() - self._taking_over_since) < SLOW_TAKEOVER_S:
            return ""
        return (
            f"takeover: this ledger has held the lease for {for_s:.0f} s, and is still catching up with what was "
            "published. Results are stale until then. If this lasts, check its processor and the edge nodes."
        )

    async def _work(self, lease: Lease) -> None:
        self._taking_over_since, self._ledger_state.folds_briefly = self._host.now(), False
        try:
            head = await self._succeed(lease)
            if restored := head is None:
                await self._history.recall_results()
                async for superseded in self._history.recount_superseded():
                    self._publisher.restore(superseded)
            self._publisher.begin(lease.term, head)
            self._ledger_state.on_change = self._publisher.note_fold
            if restored:
                await self._renew_results()
                await self._repair(lease)
            self.active = self._ledger_state.folds_briefly = True
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._publisher.assessor.run(self._note_assessed))
                tasks.create_task(self._dispatcher.run())
                tasks.create_task(self._keep_noting_dispatch())
                tasks.create_task(self._take_over_recent_epochs())
                tasks.create_task(self._searching.run(self._ledger_state.judge.best.keep_searching))
                tasks.create_task(self._saver.run(self._publisher.note_saved, self._publisher.is_due))
                await self._keep_publishing(lease)
        finally:
            self.active, self._ledger_state.folds_briefly = False, True
            self._ledger_state.on_change, self._taking_over_since = None, math.inf

    async def _succeed(self, lease: Lease) -> published.Head | None:
        """Wait until all that was published before is included here. The predecessor is fenced by now.

        Returns the store's head, or None if the store may have lost some of it.
        """
        ledger_state, high_water, term = self._ledger_state, self._high_water, lease.term
        # If the term alone shows a restore, the edge nodes are dialled while the store is read.
        if has_dialled := restored_between(high_water.progress.term, term):
            ledger_state.following.start_afresh()
        followed = await self._read_if_followed(term)
        entries = followed or await self._store.scan(epoch_map.PREFIX, published.PREFIX, PROGRESS_KEY)
        charted = {key: entries.pop(key) for key in list(entries) if key.startswith(epoch_map.PREFIX)}
        ledger_state.apply_map(ledger_state.map.apply(dict(charted), None))
        high_water.hear(Update(dict(entries), whole=not followed))
        # After a gap in the terms, the store may have forgotten commits. Then only the logs know.
        doubtful = PROGRESS_KEY not in entries or high_water.progress.term != term - 1
        restored = PROGRESS_KEY not in entries or restored_between(high_water.progress.term, term)
        self._history.in_doubt, as_stored = doubtful, progress_in(entries)
        if doubtful and not has_dialled:
            ledger_state.following.start_afresh()
        if restored:
            await self._accept_single_copies(store_is_empty=PROGRESS_KEY not in entries)
        progress = high_water.progress
        ledger_state.following.accept_single_copy(progress.counted)
        self.single_copies.add_unproven(progress.unproven)
        go_on_at = self._host.now() + GO_ON_AFTER_S
        while True:
            ledger_state.fold()
            if (
                not ledger_state.join.entries_by_epoch
            ):  # Nothing can be published until the detector is armed.
                self._taking_over_since = self._host.now()
            owed = ledger_state.reports.owed() - ledger_state.following.deferred
            late = self._host.now() > go_on_at
            read_all = ledger_state.following.caught_up()
            complete = (not owed or (late and read_all)) and (
                not doubtful or (read_all and self._history.covers_forgotten(as_stored))
            )
            # A store is repaired from the log's results. Otherwise old epochs wait for them, if that may take long.
            if len(ledger_state.join.entries_by_epoch) > result_log.RECENT_EPOCHS:
                following = ledger_state.following
                if restored or published.HEAD_KEY not in entries:
                    complete &= not ledger_state.lacks_saved_results()
                elif following.enough_without(following.down()):
                    complete &= not of_kind(following.deferred, Kind.CONTROL_LOG)
            # A ledger that has just started needs a few beats to tell how old its counts are.
            dated = late or ledger_state.age_s(len(ledger_state.join.entries_by_epoch) - 1) < UNKNOWN_AGE_S
            if (
                complete
                and dated
                and self._publisher.covers_high_water()
                and not ledger_state.join.waits_for_pages()
            ):
                break
            await asyncio.sleep(RETRY_S)
        if owed:
            log.error("%d published batches are on no edge node that answers", len(owed))
        self._history.in_doubt = False
        high_water.version = max(high_water.version, ledger_state.result_log.version)
        ledger_state.join.expire(progress.expired)
        ledger_state.join.expire_pixels(progress.pixels_expired)
        if (head := entries.get(published.HEAD_KEY)) and restored:
            # Beside an old head, an API process that reads the store afresh would show the repair too early.
            await lease.commit({published.HEAD_KEY: None})
            return None
        return msgspec.msgpack.decode(head, type=published.Head) if head else None

    async def _read_if_followed(self, term: int) -> dict[str, bytes] | None:
        """The progress and the end of the map, if the high-water mark has followed the store up to the predecessor's
        last commit.

        That commit has a head, if the progress is of the term before this one. And a watch leaves out no commit.
        """
        entries = await self._ledger_state.map.read_rest(self._store, [published.HEAD_KEY, PROGRESS_KEY])
        if not entries or published.HEAD_KEY not in entries or not (progress := progress_in(entries)):
            return None
        last = msgspec.msgpack.decode(entries[published.HEAD_KEY], type=published.Head).current
        until = self._host.now() + HEARD_WITHIN_S
        while progress.term == term - 1 and self._host.now() < until:
            if self._high_water.values.get(published.result_key(last.epoch)) == msgspec.msgpack.encode(last):
                return entries
            await asyncio.sleep(RETRY_S)
        return None

    async def _take_over_recent_epochs(self) -> None:
        """Newest first. A result that is worked out meanwhile does not wait for this."""
        numbers = sorted(self._ledger_state.join.entries_by_epoch.recent)
        for end in range(len(numbers), 0, -UPHELD_AT_ONCE):
            self._publisher.uphold(numbers[max(end - UPHELD_AT_ONCE, 0) : end])
            await asyncio.sleep(RETRY_S)
        while self._publisher.check_older():
            await asyncio.sleep(RETRY_S)

    async def _renew_results(self) -> None:
        ledger_state, work = self._ledger_state, float(RENEWED_AT_ONCE)
        for epoch_entries in ledger_state.join.entries_by_epoch.recent_from():
            is_unread = ledger_state.join.is_unread(number := epoch_entries.epoch.number)
            if (work := work + (UNREAD_WORK if is_unread else 1)) >= RENEWED_AT_ONCE:
                work = 0
                await asyncio.sleep(0)
                # The map may grow an epoch during any wait, and only a fold tells the review.
                ledger_state.fold()
            while not ledger_state.join.is_unread(number) and not ledger_state.judge.review.is_current(
                number
            ):
                await asyncio.sleep(RETRY_S)
                ledger_state.fold()
            self._publisher.renew(epoch_entries)

    async def _repair(self, lease: Lease) -> None:
        while self._high_water.unwritten:
            await lease.commit(writes := self._publisher.prepare_repair())
            self._publisher.committed(writes)

    async def _accept_single_copies(self, *, store_is_empty: bool) -> None:
        """Nobody may remember what was published. So any batch may have been, whose other copy is now out of reach."""
        following, reports = self._ledger_state.following, self._ledger_state.reports
        # Both copies may lie in one failure domain, so one is done without only if the store names what was counted.
        is_enough = partial(enough_answered, dispensable=()) if store_is_empty else following.enough_without
        while not (following.caught_up() and is_enough(following.down())):
            await asyncio.sleep(RETRY_S)
        single, until = reports.single(), self._host.now() + SECOND_REPORT_S
        while (single := single - reports.accepted) and self._host.now() < until:
            await asyncio.sleep(RETRY_S)
        # Asking takes a slow ledger several turns, so it is not done for batches that were only being saved.
        answers = [*(await self._edge_log.holdings()).values()] if single else []
        # A batch whose second copy was put off has never counted.
        single -= reports.accepted | BatchSet.union(it.deferred for it in answers if it)
        # Where that would add no frame, it would only claim a second copy of the pixels.
        single -= await self.single_copies.counted_without(single)
        # A batch that is not known to have counted is taken to have one copy, so only its rows count.
        doubtful = of_kind(single, Kind.FRAMES) - self._high_water.progress.counted
        at_hand = doubtful & BatchSet.union(held.batches for held in answers if held)
        may_have_counted = store_is_empty or not all(answers)
        replaced = await self.single_copies.replaced_by_rows(at_hand, may_have_counted=may_have_counted)
        following.accept_single_copy((single - doubtful) | replaced)

    async def _keep_publishing(self, lease: Lease) -> NoReturn:
        ledger_state = self._ledger_state
        while True:
            began = self._host.now()
            if ledger_state.join.arrived_bytes > FOLDED_WITH_A_COMMIT_BYTES:
                ledger_state.fold(older_pages=0)
                folding_s = self._host.now() - began
                await asyncio.sleep(0)
                began = self._host.now() - folding_s
            ledger_state.map.changed.clear()
            self._new_call.clear()
            ledger_state.fold(older_pages=1)
            epochs = len(ledger_state.join.entries_by_epoch)
            writes = self._publisher.prepare()
            next_at = began + min((self._host.now() - began) / COMMITTING_SHARE, SLOW_COMMIT_EVERY_S)
            try:
                await lease.commit(writes)
            except Unreachable as error:
                log.debug("results are not published: %s", error)
                await self._outlast(lease)
                continue
            self._publisher.committed(writes)
            if ledger_state.age_s(epochs - 1) > HAND_OVER_AT_S:
                self._rivals.note_late_results()
            self._saver.note_commit(writes)
            if (pause_s := next_at - self._host.now()) > 0:
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._new_call.wait(), pause_s)
            with suppress(TimeoutError):
                async with asyncio.timeout(COMMIT_WITHIN_S):
                    await ledger_state.map.changed.wait()
                    while self._awaits_delivery() and len(ledger_state.join.entries_by_epoch) == epochs:
                        ledger_state.map.changed.clear()
                        await ledger_state.map.changed.wait()

    def _note_assessed(self, number: int, has_new_call: bool) -> None:
        """A new call does not wait for the next watermark."""
        self._publisher.note({number: []})
        if has_new_call:
            self._new_call.set()
            self._ledger_state.map.changed.set()

    def _awaits_delivery(self) -> bool:
        """Many edge nodes deliver less often than the watermark moves, and in between there is nothing to count."""
        ledger_state = self._ledger_state
        has_news = ledger_state.join.waiting_bytes or self._new_call.is_set()
        return ledger_state.following.pause_s > COMMIT_WITHIN_S and not has_news

    async def _outlast(self, lease: Lease) -> None:
        """Wait until a commit whose fate is unknown has landed, or never can. Viewers' ages rest on that order."""
        while True:
            await asyncio.sleep(RETRY_S)
            with suppress(Unreachable):
                return await lease.commit({})

    async def _keep_noting_dispatch(self) -> NoReturn:
        while True:
            await asyncio.sleep(PENDING_EVERY_S)
            self._publisher.note(self._ledger_state.judge.dispatched())
