"""The `ledger` role. Every ledger folds every record; the one that holds the lease also publishes and schedules.

A ledger asks for the lease only once it has read all that the edge nodes hold, or has left it to `CatchUp`. It gives
the lease up when another ledger is fitter. One whose checkpoint proves wrong starts again, from another ledger's or
from the logs.
"""

import asyncio
import logging
from contextlib import AbstractAsyncContextManager, AsyncExitStack, aclosing, closing, nullcontext, suppress
from typing import NoReturn

import msgspec
import numpy as np

from beamloop.config.cluster import REMOTE_ROLES, Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.control.epoch_map import WATERMARK_KEY
from beamloop.control.handover import Fitness
from beamloop.control.lease import Holder, lead
from beamloop.control.members.protocol import hear_members
from beamloop.control.store import Store, open_store
from beamloop.errors import Corrupt, Unreachable
from beamloop.ledger.commissioned_knobs import CommissionedKnobs
from beamloop.ledger.counting import lane_watch
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.frame_classifier import FrameClassifier, reader_for
from beamloop.ledger.features import Features
from beamloop.ledger.indexing.dispatch import Dispatcher
from beamloop.ledger.indexing.hutch_indexing import HutchIndexing, OpenEngine, builtin_in_a_child
from beamloop.ledger.indexing.indexing_watch import IndexingWatch, unavailable_alarm
from beamloop.ledger.indexing.stored_hits import StoredHits
from beamloop.ledger.judging import hutch_sample, verdict_state
from beamloop.ledger.judging.kept_moves import MOVES_KEY, KeptMoves
from beamloop.ledger.judging.process import JudgingProcess
from beamloop.ledger.leading.ledger_leader import LedgerLeader
from beamloop.ledger.leading.ledger_peers import LedgerPeers
from beamloop.ledger.ledger_state import TIMER_S, LedgerState
from beamloop.ledger.publishing import published, result_log
from beamloop.ledger.publishing.published_high_water import PROGRESS_KEY, PublishedHighWater
from beamloop.ledger.recovery.catch_up import CatchUp
from beamloop.ledger.recovery.checkpoint_transfer import CheckpointTransfer
from beamloop.ledger.recovery.checkpointer import FORMAT, Checkpointer, Overtaken
from beamloop.ledger.upkeep.expiry import keep_expiring
from beamloop.ledger.upkeep.loss_rescan import LossRescan
from beamloop.ledger.upkeep.losses import watch_for_losses
from beamloop.model.alarms import Alarm, Code
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, BatchId, Kind, Records, RowFlag, Status
from beamloop.model.tags import Tagging
from beamloop.net.calls import Router
from beamloop.net.centre_reports import CentreReports
from beamloop.net.database import CheckpointDamaged
from beamloop.net.epoch_store import EpochStore
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host
from beamloop.net.large_packets import LargePacketWatch
from beamloop.refine.engine import Engine
from beamloop.refine.protocol import OfferSlots
from beamloop.science.first_cell import ANY_CELL
from beamloop.science.geometry import Geometry, tiled_geometry
from beamloop.storage.client import LogClient

log = logging.getLogger(__name__)

LEASE = "ledger"
MOST_PATIENCE_S = 20.0  # With a ledger that takes over. That work grows with the number of epochs.
# An error that has ended so many starts, over half a minute or more, does not pass. Then the checkpoint goes.
MOST_FAILURES, FAILURES_COUNT_FOR_S, START_AGAIN_AFTER_S = 16, 600.0, 2.0
FOLD_EVERY_S = 0.05  # A fold costs about the same for few rows as for many.
ACCEPT_SINGLE_COPY_EVERY_S = 1.0
READ_BEAT_EVERY_S = 0.04
WATCH_INDEXING_EVERY_S = 0.5
REST_EVERY_S = 0.5


async def run(
    host: Host,
    cluster: Cluster,
    node: Node,
    *,
    geometry: Geometry | None = None,
    cell: str | None = None,
    engine: Engine | None = None,
) -> None:
    def open_engine() -> AbstractAsyncContextManager[Engine]:
        return nullcontext(engine) if engine else builtin_in_a_child(cluster)

    reader = reader_for(cluster, geometry, cell)
    # Stand-ins for the files or the indexer come with made-up peaks, on which there is nothing to advise.
    advises = not (geometry or cell or engine)
    await host.offload(_warm_up, cluster.detector)
    high_water, is_damaged, failed_at = PublishedHighWater(), False, list[float]()
    lending = CheckpointTransfer(host, _others(cluster, node), cluster.detector.rate_hz)
    with (
        closing(open_store(host, cluster)) as store,
        closing(LogClient(host, cluster.nodes("edge"))) as edges,
    ):
        while True:
            with closing(EpochStore(host.disk, f"{FORMAT} {reader.meaning}")) as epochs:
                if is_damaged:
                    await host.offload(epochs.erase)
                ledger = Ledger(
                    host, cluster, node, reader, store, edges, epochs, lending, high_water, open_engine
                )
                try:
                    await ledger.run(advises=advises)
                except* Overtaken:
                    is_damaged = False
                except* Corrupt as errors:
                    failed_at = [
                        at for at in (*failed_at, host.now()) if at > host.now() - FAILURES_COUNT_FOR_S
                    ]
                    is_damaged = bool(errors.subgroup(CheckpointDamaged)) or len(failed_at) > MOST_FAILURES
                    log.error(
                        "starting again %s the checkpoint: %r",
                        "without" if is_damaged else "from",
                        errors.exceptions,
                    )
            if is_damaged:
                failed_at = []
            elif len(failed_at) > 1:
                await asyncio.sleep(START_AGAIN_AFTER_S)


def _conflicts(epoch_entries: EpochEntries) -> int:
    return epoch_entries.findings.conflicts


def _others(cluster: Cluster, node: Node) -> list[str]:
    return [other.address for other in cluster.nodes("ledger") if other != node]


def _warm_up(detector: DetectorConfig) -> None:
    """Compile the kernels now, so that the first frames do not wait for them. Any geometry will do for that."""
    epoch = Epoch(0, "steady", 0, 0, 1, {}, tagging=Tagging(("any",)))
    geometry = tiled_geometry((8, 8), 1.0, 100.0, 9500.0)
    join = EpochJoin(Grid.at(1), FrameClassifier(geometry, ANY_CELL.text(), detector))
    join.apply_map([epoch], None)
    for kind in (Kind.FRAMES, Kind.OUTCOMES):
        rows, details = np.zeros(1, ROW_TYPE[kind]), np.zeros(1, DETAIL_TYPE[kind])
        if kind == Kind.FRAMES:
            rows["n_peaks"], rows["flags"] = 1, RowFlag.HIT.value
        else:
            rows["status"], rows["n_crystals"], details["basis"] = Status.INDEXED, 1, np.eye(3)
        join.take(BatchId(0, 0), Records(kind, 0, rows, details))
    join.fold()
    hutch_sample.compile_kernels()
    verdict_state.warm_up()


class Ledger:
    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        node: Node,
        reader: FrameClassifier,
        store: Store,
        edge_log: LogClient,
        epochs: EpochStore,
        lending: CheckpointTransfer,
        high_water: PublishedHighWater,
        open_engine: OpenEngine,
    ) -> None:
        self._host = host
        self._address = node.address
        self._ledgers = cluster.nodes("ledger")
        self._has_centre = bool(cluster.nodes("broker"))
        self._store = store
        self._edge_log = edge_log
        self._high_water = high_water
        self._judging = JudgingProcess(host, verdict_state.warm_up)
        self._ledger_state = ledger_state = LedgerState(host, cluster, reader, epochs, self._judging)
        high_water.old_value = ledger_state.result_log.old_value
        ledger_state.join.columns.total(_conflicts)
        self._survey = LossRescan(host, cluster.nodes("edge"), ledger_state)
        self._keeper = Checkpointer(host, lending, ledger_state, high_water)
        review, hits = ledger_state.judge.hutch, StoredHits(ledger_state.join, edge_log)
        self._hutch = HutchIndexing(host, review, hits, open_engine) if review else None
        self._router = Router()
        self._features = Features(
            host,
            cluster,
            self._router,
            ledger_state,
            edge_log,
            self._hutch,
            lambda: tenure.active,
            lambda number: tenure.lacks_frames_of(number),
        )
        self._dispatcher = Dispatcher(
            host,
            ledger_state.judge.review,
            StoredHits(ledger_state.join, edge_log),
            self._features.quality.awaited_epochs,
        )
        self._rivals = LedgerPeers(host, _others(cluster, node), ledger_state.following.nodes, self._fitness)
        self._history = CatchUp(host, cluster, ledger_state, edge_log, high_water)
        self._moves = KeptMoves(host, cluster, ledger_state.judge.review.memory)
        self._commissioned = CommissionedKnobs(host, cluster, ledger_state.judge.review.memory)
        self._tenure = tenure = LedgerLeader(
            host,
            store,
            node.address,
            ledger_state,
            high_water,
            self._history,
            self._rivals,
            self._dispatcher,
            edge_log,
        )
        self._indexing = IndexingWatch()
        self._paths = LargePacketWatch(host, node, [it for it in cluster.node if it.role not in REMOTE_ROLES])
        self._ready = False  # It has caught up with the edge logs at some time.

    async def run(self, *, advises: bool = False) -> None:
        host, ledger_state, router = self._host, self._ledger_state, self._router
        answer_health(router, self._health)
        hear_members(router, host)
        CentreReports(host).register(router)
        self._keeper.register(router)
        self._rivals.register(router)
        router.session(OfferSlots, self._dispatcher.serve)
        async with AsyncExitStack() as stack:
            stack.callback(self._rivals.close)
            await stack.enter_async_context(host.listen(self._address, router))
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            tasks.create_task(self._judging.run())
            await self._moves.restore()
            await self._commissioned.restore()
            await self._keeper.restore(self._edge_log)
            edges = list(ledger_state.following.nodes.values())
            tasks.create_task(self._features.glimpses.run())
            glimpsing = tasks.create_task(self._features.glimpses.follow_meanwhile(edges, self._edge_log))
            await self._history.plan(self._store)
            glimpsing.cancel()
            for work in (
                self._history.run(),
                ledger_state.judge.run(lambda: self._tenure.active),
                ledger_state.following.run(),
                ledger_state.map.follow(host, self._store, ledger_state.apply_map),
                watch_for_losses(ledger_state, self._edge_log, self._survey),
                keep_expiring(
                    ledger_state, self._edge_log, self._tenure.single_copies, lambda: self._tenure.active
                ),
                self._tenure.single_copies.run(),
                self._keeper.run(self._frames_to_beat),
                self._moves.run(self._store, lambda: self._tenure.active),
                self._commissioned.run(self._store, lambda: self._tenure.active),
                self._keep_folding(),
                self._keep_hearing_published(),
                self._keep_accepting_single_copies(),
                self._keep_reading_beat(),
                self._keep_watching_indexing(),
                self._keep_watching_lanes(),
                self._paths.run(),
                self._keep_samples_few(),
                self._features.run(advises=advises),
            ):
                tasks.create_task(work)
            if self._hutch:
                tasks.create_task(
                    self._hutch.run(lambda: self._ready and ledger_state.map.heard_at is not None)
                )
            while not ledger_state.following.caught_up():
                await asyncio.sleep(FOLD_EVERY_S / 2)
            self._ready = ledger_state.folds_briefly = True
            serve, is_failing = self._tenure.serve, self._is_failing
            await lead(host, self._store, LEASE, serve, self._ledgers, MOST_PATIENCE_S, is_failing)

    async def _is_failing(self, holder: Holder) -> bool:
        return await self._rivals.is_cut_off(holder) or await self._tenure.watch.is_failing(holder)

    async def _keep_folding(self) -> NoReturn:
        """Each commit folds too, so this only fills the gaps, and takes what a fold has left for the next."""
        ledger_state = self._ledger_state
        while True:
            every_s = max(FOLD_EVERY_S, ledger_state.following.pause_s)
            if ledger_state.has_more.is_set():
                await asyncio.sleep(min(ledger_state.pause_before_more_s(), FOLD_EVERY_S))
                ledger_state.fold()
            elif (wait_s := ledger_state.folded_at + every_s - self._host.now()) < TIMER_S:
                ledger_state.fold()
                await asyncio.sleep(0)
            else:
                with suppress(TimeoutError):
                    async with asyncio.timeout(wait_s):
                        await ledger_state.has_more.wait()

    async def _keep_hearing_published(self) -> None:
        async with aclosing(self._store.watch(published.PREFIX, PROGRESS_KEY, MOVES_KEY)) as updates:
            async for update in updates:
                if update.whole or MOVES_KEY in update.entries:
                    self._moves.hear(update.entries.pop(MOVES_KEY, None))
                self._high_water.hear(update)

    async def _keep_reading_beat(self) -> NoReturn:
        """Only a read that this node started can show that a watermark is recent."""
        while True:
            started_s = self._host.now()
            with suppress(Unreachable):
                entry = await self._store.get(WATERMARK_KEY)
                beat = msgspec.json.decode(entry, type=Watermark).beat if entry else -1
                self._ledger_state.clock.bound.read(beat, started_s)
            await asyncio.sleep(READ_BEAT_EVERY_S)

    async def _keep_accepting_single_copies(self) -> NoReturn:
        """A standby takes the batches that were published, and of which one copy has since been lost."""
        while True:
            counted = self._high_water.progress.counted
            await asyncio.sleep(ACCEPT_SINGLE_COPY_EVERY_S)
            self._ledger_state.following.accept_single_copy(counted)

    async def _keep_watching_indexing(self) -> NoReturn:
        """A standby watches too, so that the alarm outlasts a failover."""
        while True:
            await asyncio.sleep(WATCH_INDEXING_EVERY_S)
            recent, review = self._ledger_state.join.entries_by_epoch.recent, self._ledger_state.judge.review
            unfinished = (number for number in recent if number in review.samples or number in review.resting)
            self._indexing.look(map(recent.__getitem__, unfinished), self._host.now())

    async def _keep_watching_lanes(self) -> NoReturn:
        """A standby watches too, since the active ledger may die with the lane."""
        ledger_state = self._ledger_state
        while True:
            await asyncio.sleep(lane_watch.LOOK_EVERY_S)
            newest = ledger_state.join.entries_by_epoch[-result_log.RECENT_EPOCHS :]
            ledger_state.lanes.look(newest, caught_up=ledger_state.following.caught_up())

    async def _keep_samples_few(self) -> NoReturn:
        while True:
            await asyncio.sleep(REST_EVERY_S)
            self._ledger_state.judge.rest_and_wake(self._dispatcher.stuck_epochs)

    def _frames_to_beat(self, counted: int) -> int | None:
        """What another ledger's checkpoint must hold for this one to start again from it. None if it is up to date."""
        if not self._ready:
            return counted
        if not self._history.reading:
            return None
        # Two that read side by side must not take the lease from each other.
        values, saved = self._high_water.values, self._ledger_state.result_log
        results = (
            published.decode_result(values[key]) for key in values if key.startswith(published.RESULTS_PREFIX)
        )
        shown = saved.old_included + sum(
            result.edge.coverage.included for result in results if not saved.is_old(result.epoch)
        )
        return int(0.9 * shown) if 2 * counted < shown else None

    def _fitness(self) -> Fitness:
        ledger_state = self._ledger_state
        return Fitness(
            ledger_state.following.sight() * self._ready,
            ledger_state.age_s(len(ledger_state.join.entries_by_epoch) - 1),
            (self._dispatcher.has_broker or not self._has_centre,),
        )

    def _health(self) -> Health:
        ledger_state, join = self._ledger_state, self._ledger_state.join
        down, conflicts = ledger_state.following.down(), join.columns.total(_conflicts)
        dispatch, now = self._dispatcher.gauges(), self._host.now()
        is_active, lost = self._tenure.active, len(ledger_state.reports.lost)
        troubles = (
            (Code.LANE_SILENT, is_active and ledger_state.lanes.alarm()),
            (Code.DISK_FAULT, self._keeper.trouble),
            (Code.CATCHING_UP, self._history.alarm() or self._tenure.alarm()),
            (Code.HUTCH_INDEXING, self._hutch and self._hutch.trouble),
            (Code.INDEXING, is_active and self._indexing.alarm(dispatch, now)),
            (Code.INDEXING, unavailable_alarm(self._dispatcher.unavailable, join.entries_by_epoch, now)),
            (Code.NETWORK, down and f"edge: no word from {', '.join(down)}."),
            (
                Code.FRAME_NUMBERS,
                conflicts
                and f"identity: {conflicts} records are of another frame than one with the same number.",
            ),
            *((Code.FRAME_NUMBERS, it) for it in ledger_state.stray_alarms()),
            *((Code.UPSET, it) for it in self._commissioned.alarms()),
            (Code.DISK_FAULT, join.full and "memory: counting waits for this node's disk. Check the disk."),
            (Code.DATA_LOST, lost and f"lost: {lost} counted batches are on no edge node."),
        )
        gauges = {
            "edge_nodes_followed": ledger_state.following.sight(),
            "batches_taken_total": ledger_state.batches_taken,
            "history_batches_left": len(ledger_state.following.deferred),
            "epochs_total": len(join.entries_by_epoch),
            "epochs_in_memory": len(join.entries_by_epoch.recent),
            "waiting_bytes": join.waiting_bytes,
            "resident_bytes": join.pages.resident_bytes,
            "indexing_stalled_s": self._indexing.stalled_s(now),
        }
        if self._hutch:
            gauges |= {"hutch_hits_total": self._hutch.hits, "hutch_hit_cost_s": self._hutch.cost_s}
        health = Health(self._ready, is_active, gauges | dispatch | self._features.gauges())
        return health.raising(*(Alarm(code, str(it)) for code, it in troubles if it), *self._paths.alarms())
