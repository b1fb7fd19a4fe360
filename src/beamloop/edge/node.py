"""The edge node: it gathers the lanes' records into batches, and acknowledges a block only once its batch is
synced on two nodes. It reduces the frames of a lane that does not do so itself.

Reduced blocks wait in memory only within the credit that their connections were given. When nothing can be
saved, the node says so and lanes go elsewhere.
"""

import asyncio
import logging
import threading
from dataclasses import dataclass, field
from functools import partial
from typing import NoReturn

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import MemberList
from beamloop.control.earlier.service import HandOver
from beamloop.control.earlier.spares import archived_twice
from beamloop.control.log.watermarks import WatermarkReplica
from beamloop.control.members.protocol import hear_members
from beamloop.control.reduction import LoadReduction, StoreSetup
from beamloop.edge.intake import ReducedBlock, reduce_packet
from beamloop.edge.protocol import (
    BEHIND_TOLD_EVERY_S,
    HEARTBEAT_S,
    AskSetup,
    AskSetupFile,
    BlockAnswers,
    LaneState,
)
from beamloop.edge.reduce_block import Reduces
from beamloop.edge.settings.detector_files import DetectorFiles, Load
from beamloop.edge.settings.file_check import try_reading
from beamloop.edge.settings.in_force import AskInForce
from beamloop.edge.settings.reduction import LiveReducer
from beamloop.edge.settings.setup_transfer import SetupServer
from beamloop.edge.settings.setups import SetupSaver, require_storable
from beamloop.errors import BeamloopError, Corrupt, InputError
from beamloop.net.calls import expect
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Connection, Host
from beamloop.storage.commit_times import QUICK_S
from beamloop.storage.service import Storage

log = logging.getLogger(__name__)

BATCH_PERIOD_S = 0.015  # The least time between two batches. A block that finds the node idle does not wait.
BATCH_BYTES = 2 << 20  # Of pixels; the block that passes this ends a batch. It crosses the link in one piece.
WINDOW_BYTES = 1 << 30  # Payload bytes that one connection may have unanswered.
# Reduced, over all connections. Beyond it the node is in trouble and takes no more.
MAX_UNSAVED_BYTES = 1 << 30
ALARM_S = 30.0
# While lanes lose frames anyway, a repair costs as many whether it is done at once or slowly. So it goes first.
OVERLOAD_LASTS_S = 2.0
BEAT_S = HEARTBEAT_S / 5
NARROW_ALARM_AFTER_S = 3.0
SHORT_AFTER_BEATS = 5  # One late copy takes two.


@dataclass(eq=False, slots=True)
class _Sender:
    connection: Connection
    received_bytes: int = 0
    answered_bytes: int = 0
    members: MemberList = field(default_factory=MemberList)  # What it was last told.


_Waiting = tuple[_Sender, ReducedBlock]


class Edge:
    def __init__(self, host: Host, storage: Storage, live: LiveReducer, cluster: Cluster) -> None:
        self._host, self._rate_hz = host, cluster.detector.rate_hz
        self._pattern_frames = len(cluster.tags.tagging.pattern) * (cluster.tags.by == "frame")
        self._followers, self._recall, self._in_force = live.followers, live.recall, live.in_force
        live.followers.tell = self._answer_all
        self._storage = storage
        self._senders: list[_Sender] = []
        self._waiting: list[_Waiting] = []
        self._arrived = asyncio.Event()
        self._unsaved_bytes = 0
        self._counts = {"frames_saved_total": 0, "frames_refused_total": 0, "blocks_rejected_total": 0}
        self._rejection = ("", -ALARM_S)
        self._overloaded_until = self._crowded_until = self._sync_s = 0.0
        self._wide_at = host.now()  # When second copies last did not have to wait for the network.
        self._crossing_beats = 0  # Since then.
        self.listening = False

    @property
    def trouble(self) -> str:
        if self._unsaved_bytes > MAX_UNSAVED_BYTES:
            return f"The {'network is' if self._storage.writer.narrow else 'disks are'} slower than the frames arrive."
        if self._host.now() < self._overloaded_until and self._storage.repair.pressing:
            return "The edge is overloaded, and saved frames that have one copy left come first."
        return self._storage.writer.trouble

    @property
    def _crossing(self) -> bool:
        return self._host.now() < self._storage.writer.crossing_at + 2 * BEAT_S

    async def serve(self, connection: Connection) -> None:
        self._senders.append(sender := _Sender(connection))
        self._answer(sender)
        try:
            while True:
                packet = await connection.receive()
                if isinstance(packet.message, LaneState):
                    self._followers.hear(sender, packet.message)
                    if packet.message.behind:
                        self._crowded_until = self._host.now() + 2 * BEHIND_TOLD_EVERY_S
                        self._storage.log.precedence.note_shortage()
                    continue
                block = expect(packet, ReducedBlock)
                if sender.received_bytes >= sender.answered_bytes + WINDOW_BYTES:
                    raise Corrupt("A lane sent beyond its credit.")
                sender.received_bytes += block.raw_bytes
                if block.overloaded:
                    self._overloaded_until = self._host.now() + OVERLOAD_LASTS_S
                    self._storage.log.precedence.note_shortage()
                if block.waits_for is not None or block.changed:
                    self._recall.want(block.waits_for or ())
                    sender.answered_bytes += block.raw_bytes
                    self._answer(sender, refused=(block.ticket,), changed=(block.ticket,) * block.changed)
                elif block.records is None:
                    self._reject(sender, block)
                else:
                    self._waiting.append((sender, block))
                    self._unsaved_bytes += len(block.records.bulk)
                    self._arrived.set()
        finally:
            self._senders.remove(sender)
            self._followers.hear(sender, None)

    async def save_forever(self) -> NoReturn:
        async with asyncio.TaskGroup() as saves:
            while True:
                await self._arrived.wait()
                self._arrived.clear()
                waiting, self._waiting = self._waiting, []
                for batch in _gather(waiting):
                    saves.create_task(self._save(batch))
                del waiting, batch
                await asyncio.sleep(BATCH_PERIOD_S)

    async def beat_forever(self) -> NoReturn:
        told, told_at = "", 0.0
        while True:
            await asyncio.sleep(BEAT_S)
            before_s, self._sync_s = self._sync_s, self._storage.writer.sync_s
            slower = self._sync_s > before_s + QUICK_S
            if not self._storage.writer.narrow:
                self._wide_at, self._crossing_beats = self._host.now(), 0
            elif self._crossing:
                self._crossing_beats += 1
                if self._crossing_beats >= SHORT_AFTER_BEATS:  # The archive's fetches share that network.
                    self._storage.log.precedence.note_shortage()
            if slower or self._crossing or self.trouble != told or self._host.now() >= told_at + HEARTBEAT_S:
                told, told_at = self.trouble, self._host.now()
                self._answer_all()

    def health(self, reducer_alarms: list[str]) -> Health:
        reason, rejected_at = self._rejection
        alarms = self._storage.alarms() + reducer_alarms
        if reason and self._host.now() < rejected_at + ALARM_S:
            alarms.append(f"frames: {reason}")
        if self._storage.writer.narrow and self._host.now() > self._wide_at + NARROW_ALARM_AFTER_S:
            alarms.append(
                "network: Second copies are slow to reach the partner, whose disk keeps up. The network between the "
                "edge nodes is too narrow for these pixels, unless their machines are short of processor time."
            )
        return Health(
            ready=self.listening and (bool(self._storage.log.closed) or not self.trouble),
            gauges={**self._storage.gauges(), **self._counts, "unsaved_bytes": self._unsaved_bytes},
            alarms=tuple(alarms),
            members=self._host.membership.members.known,
        )

    async def _save(self, batch: list[_Waiting]) -> None:
        pieces = [block.records for _, block in batch]
        saved, began = True, self._host.now()
        try:
            await self._storage.writer.save(pieces)
            self._storage.log.precedence.note_save(self._host.now() - began)
        except BeamloopError as error:
            log.debug("%s refused a batch: %s", self._host.name, error)
            saved = False
        self._unsaved_bytes -= sum(len(piece.bulk) for piece in pieces)
        partners_generation = self._storage.peers.settings_generation_since(began)
        self._in_force.hear_generation(partners_generation)
        generation = max(partners_generation, self._in_force.reduction.generation)
        tickets: dict[tuple[_Sender, bool], list[int]] = {}
        for sender, block in batch:
            # Superseded settings may have taken a hit for a blank. The lane still has the pixels of a raw block.
            done = saved and (block.generation is None or block.generation >= generation)
            self._counts["frames_saved_total" if done else "frames_refused_total"] += len(block.records.rows)
            sender.answered_bytes += block.raw_bytes
            tickets.setdefault((sender, done), []).append(block.ticket)
        for (sender, done), settled in tickets.items():
            if done:
                self._answer(sender, saved=tuple(settled))
            else:
                self._answer(sender, refused=tuple(settled))

    def _reject(self, sender: _Sender, block: ReducedBlock) -> None:
        if self._host.now() >= self._rejection[1] + ALARM_S:
            log.warning("%s rejected frames: %s", self._host.name, block.reason)
            self._rejection = (block.reason, self._host.now())
        self._counts["blocks_rejected_total"] += 1
        sender.answered_bytes += block.raw_bytes
        self._answer(sender, rejected=((block.ticket, block.reason),))

    def _answer_all(self) -> None:
        for sender in self._senders:
            self._answer(sender)

    def _answer(
        self,
        sender: _Sender,
        saved: tuple[int, ...] = (),
        refused: tuple[int, ...] = (),
        rejected: tuple[tuple[int, str], ...] = (),
        changed: tuple[int, ...] = (),
    ) -> None:
        credit_bytes = sender.answered_bytes + WINDOW_BYTES
        known = self._host.membership.members.known
        members, sender.members = (None if known == sender.members else known), known
        now = self._host.now()
        sender.connection.send(
            BlockAnswers(
                credit_bytes,
                saved,
                refused,
                rejected,
                self.trouble,
                self._followers.news,
                self._rate_hz,
                self._sync_s,
                saturated=self._storage.log.times.saturated_lately(now) or self._storage.writer.narrow,
                crossing=self._crossing,
                crowded=now < self._crowded_until,
                members=members,
                pattern_frames=self._pattern_frames,
                changed=changed,
            )
        )


def _gather(waiting: list[_Waiting]) -> list[list[_Waiting]]:
    """A batch holds one run."""
    batches: list[list[_Waiting]] = []
    run, size_bytes = None, 0
    for sender, block in sorted(waiting, key=lambda one: one[1].records.run):
        if block.records.run != run or size_bytes >= BATCH_BYTES:
            batches.append([])
            run, size_bytes = block.records.run, 0
        batches[-1].append((sender, block))
        size_bytes += len(block.records.bulk)
    return batches


async def run(
    host: Host, cluster: Cluster, node: Node, *, reducer: Reduces | None = None, load: Load | None = None
) -> None:
    """`reducer`, or `load` for one that follows the settings, stands in for the real one."""
    nodes = cluster.nodes("edge")
    if len(nodes) < 2:
        raise InputError("Every frame is saved on two edge nodes, but the cluster file has one. Add another.")
    storage = Storage(host, node, nodes)
    if reducer is not None:
        files = DetectorFiles(host, cluster, lambda _: reducer)
    elif load:
        files = DetectorFiles(host, cluster, load)
    else:
        files = DetectorFiles(host, cluster, _load_reducer, try_reading)
    live = LiveReducer(host, cluster, files)
    storage.settings_generation = lambda: live.in_force.reduction.generation
    edge = Edge(host, storage, live, cluster)
    answer_health(storage.router, lambda: edge.health(live.alarms()))
    storage.router.call(LoadReduction, live.answer)
    storage.router.call(AskInForce, live.in_force.answer)
    storage.router.call(StoreSetup, SetupSaver(host, live, storage.writer).answer)
    setups = SetupServer(host, live.with_digest)
    storage.router.call(AskSetup, setups.answer_setup)
    storage.router.call(AskSetupFile, setups.answer_file)
    digest = partial(reduce_packet, live, threading.Semaphore(node.threads))
    WatermarkReplica(host, storage.router)
    hand_over = HandOver(host, node, storage, spare=partial(archived_twice, host, cluster))
    hear_members(storage.router, host, storage.log, lambda: edge.listening, hand_over.progress)
    async with asyncio.TaskGroup() as tasks:
        # It serves its log, and takes second copies, while the reducer is still being prepared.
        tasks.create_task(storage.run())
        tasks.create_task(live.run())
        tasks.create_task(hand_over.run())
        await live.started.wait()
        async with host.listen(node.second_address, edge.serve, digest=digest):
            edge.listening = True
            tasks.create_task(edge.beat_forever())
            await edge.save_forever()


def _load_reducer(cluster: Cluster) -> Reduces:
    # Importing numba takes a while, and the log need not wait for it.
    from beamloop.science.reducer import reducer_for

    reducer = reducer_for(cluster)
    require_storable(reducer.geometry)
    return reducer
