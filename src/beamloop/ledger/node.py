"""The `ledger` role. Every ledger folds every record; the one that holds the lease also publishes and schedules.

A ledger publishes only once it has read all that the edge nodes hold, and all that its predecessor counted.
Its commits go one at a time, and viewers see nothing that has not been committed.
"""

import asyncio
import logging
from contextlib import aclosing, closing, suppress
from functools import cache

import numpy as np

from beamloop.config.cluster import Cluster, Node
from beamloop.control.epoch_map import EpochMap
from beamloop.control.lease import Lease, lead
from beamloop.control.store import Store, Update, open_store
from beamloop.errors import Unreachable
from beamloop.ledger import published
from beamloop.ledger.backlog import Backlog
from beamloop.ledger.capture_clock import CaptureClock
from beamloop.ledger.desk import Desk
from beamloop.ledger.floor import PROGRESS_KEY, Floor
from beamloop.ledger.following import Following
from beamloop.ledger.judging import Judge
from beamloop.ledger.peaks import PeakSource
from beamloop.ledger.publisher import Publisher
from beamloop.ledger.reports import Reports
from beamloop.ledger.tally import Tally
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, BatchId, Kind, Records
from beamloop.net.calls import Router
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host
from beamloop.refine import review
from beamloop.refine.dispatch import Dispatcher
from beamloop.refine.protocol import OfferSlots
from beamloop.science.geometry import Geometry, geometry_for
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient

log = logging.getLogger(__name__)

LEASE = "ledger"
FOLD_EVERY_S = 0.025
COMMIT_WITHIN_S = 0.06  # A commit follows each watermark, or this much silence.
VOUCH_EVERY_S = 1.0
PENDING_EVERY_S = 0.5
GIVE_UP_OWED_S = 0.7  # After this, a published batch that no answering node holds is not waited for.
SAVING_SLACK_S = 1.0  # A frame resent at the last moment still has to be saved and reported.


async def run(
    host: Host, cluster: Cluster, node: Node, *, geometry: Geometry | None = None, cell: str | None = None
) -> None:
    """`cell` is the text of the cell file."""
    geometry = geometry or geometry_for(cluster)
    cell = cluster.path(cluster.indexing.cell).read_text() if cell is None else cell
    await host.offload(_warm_up)
    with (
        closing(open_store(host, cluster)) as store,
        closing(LogClient(host, cluster.nodes("edge"))) as edge_log,
    ):
        await Ledger(host, cluster, node, store, edge_log, geometry, cell).run()


@cache
def _warm_up() -> None:
    """Compile the kernels now, so that the first frames do not wait for them."""
    tally = Tally(Grid.at(1))
    tally.chart([Epoch(0, "steady", 0, 0, 1, {})], None)
    for kind in (Kind.FRAMES, Kind.OUTCOMES):
        tally.take(
            BatchId(0, 0), Records(kind, 0, np.zeros(1, ROW_TYPE[kind]), np.zeros(0, DETAIL_TYPE[kind]))
        )
    tally.fold()
    review.warm_up()


class Ledger:
    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        node: Node,
        store: Store,
        edge_log: LogClient,
        geometry: Geometry,
        cell: str,
    ) -> None:
        self._host = host
        self._address = node.address
        self._store = store
        self._expiry_s = cluster.detector.resend_window_s + SAVING_SLACK_S
        self._map = EpochMap()
        self._clock = CaptureClock(cluster.detector.rate_hz)
        self._tally = tally = Tally(Grid.at(cluster.detector.rate_hz))
        self._reports = Reports(BatchSet())
        self._floor = Floor()
        self._peaks = PeakSource(edge_log, geometry)
        self._judge = Judge(tally)
        self._dispatcher = Dispatcher(host, self._judge.review, Backlog(tally, self._peaks, edge_log, cell))
        self._publisher = Publisher(tally, self._judge, self._clock, self._floor, node.address)
        self._following = Following(
            host, cluster.nodes("edge"), self._reports, self._take, lambda: tally.full
        )
        self._desk = Desk(tally, self._judge.review, edge_log, lambda: self._active)
        self._caught_up = asyncio.Event()  # With the edge logs, at some time since this process started.
        self._active = False
        self._folded_at = host.now()

    async def run(self) -> None:
        router = Router()
        answer_health(router, self._health)
        self._desk.register(router)
        router.session(OfferSlots, self._dispatcher.serve)
        async with self._host.listen(self._address, router), asyncio.TaskGroup() as tasks:
            tasks.create_task(self._following.run())
            tasks.create_task(self._map.follow(self._host, self._store, self._chart))
            tasks.create_task(self._hear_published())
            tasks.create_task(self._keep_folding())
            tasks.create_task(self._keep_vouching())
            await self._caught_up.wait()
            await lead(self._host, self._store, LEASE, self._lead)

    def _take(self, batch: BatchId, records: Records) -> None:
        self._tally.take(batch, records)
        if records.kind == Kind.FRAMES:
            self._peaks.remember(batch, records)

    def _chart(self, epochs: list[Epoch]) -> None:
        self._tally.chart(epochs, mark := self._map.watermark)
        if mark:
            self._clock.hear(mark, self._host.now(), live=self._map.heard_at is not None)

    def _fold(self) -> None:
        self._folded_at, caught_up = self._host.now(), self._following.caught_up()
        if caught_up and (place := self._clock.captured_before(self._host.now() - self._expiry_s)):
            self._tally.expire(place)
        changes = self._judge.note(self._tally.fold())
        if self._active:
            self._publisher.note(changes)
        if caught_up:
            self._caught_up.set()

    async def _keep_folding(self) -> None:
        while True:
            if self._host.now() - self._folded_at >= FOLD_EVERY_S / 2:
                self._fold()
            await asyncio.sleep(FOLD_EVERY_S)

    async def _hear_published(self) -> None:
        async with aclosing(self._store.watch(published.PREFIX, PROGRESS_KEY)) as updates:
            async for update in updates:
                self._floor.hear(update)

    async def _keep_vouching(self) -> None:
        """A standby takes the batches that were published, and of which one copy has since been lost."""
        while True:
            counted = self._floor.progress.counted
            await asyncio.sleep(VOUCH_EVERY_S)
            self._following.vouch(counted)

    async def _lead(self, lease: Lease) -> None:
        await self._succeed()
        self._publisher.begin(lease.term)
        self._active = True
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._dispatcher.run())
                tasks.create_task(self._keep_noting_dispatch())
                await self._keep_publishing(lease)
        finally:
            self._active = False

    async def _keep_noting_dispatch(self) -> None:
        while True:
            await asyncio.sleep(PENDING_EVERY_S)
            self._publisher.note(self._judge.dispatched())

    async def _succeed(self) -> None:
        """Wait until all that was published before is included here. The predecessor is fenced by now."""
        entries = await self._store.scan(published.PREFIX, PROGRESS_KEY)
        self._floor.hear(Update(dict(entries), whole=True))
        self._following.vouch(self._floor.progress.counted)
        give_up_at = self._host.now() + GIVE_UP_OWED_S
        while True:
            self._fold()
            owed = self._reports.owed()
            complete = not owed or (self._host.now() > give_up_at and self._following.caught_up())
            if complete and self._publisher.covers_floor() and not self._tally.waits_for_pages():
                break
            await asyncio.sleep(FOLD_EVERY_S)
        if owed:
            log.error("%d published batches are on no edge node that answers", len(owed))
        self._tally.expire(self._floor.progress.expired)

    async def _keep_publishing(self, lease: Lease) -> None:
        while True:
            self._map.changed.clear()
            self._fold()
            counted = self._reports.accepted | self._reports.vouched
            writes = self._publisher.prepare(counted, self._host.now())
            try:
                await lease.commit(writes)
                self._publisher.committed(writes)
            except Unreachable as error:
                log.debug("results are not published: %s", error)
                await asyncio.sleep(FOLD_EVERY_S)
                continue
            with suppress(TimeoutError):
                async with asyncio.timeout(COMMIT_WITHIN_S):
                    await self._map.changed.wait()

    def _health(self) -> Health:
        tally, alarms = self._tally, []
        if down := self._following.down():
            alarms.append(f"No word from the edge nodes {', '.join(down)}.")
        if conflicts := sum(book.conflicts for book in tally.books):
            alarms.append(f"{conflicts} records are of a different frame than another with the same number.")
        if tally.strays:
            alarms.append(f"{tally.strays} saved records lie in no epoch. Check the lanes' frame numbers.")
        if tally.full:
            alarms.append("Counting has stopped until the watermark moves. Check the instrument agent.")
        gauges = {"waiting_bytes": tally.waiting_bytes, "epochs_total": len(tally.books)}
        return Health(
            self._caught_up.is_set(), self._active, gauges | self._dispatcher.gauges(), tuple(alarms)
        )
