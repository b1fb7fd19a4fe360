"""The edge node: it gathers the lanes' records into batches, and acknowledges a block only once its batch is
synced on two nodes. It reduces the frames of a lane that does not do so itself.

Reduced blocks wait in memory only within the credit that their connections were given. When nothing can be
saved, the node says so and lanes go elsewhere.

Rows that go ahead of their pixels are saved in batches of their own, which count their frames and acknowledge nothing.
While whole records are late here or find no room, a raw block's rows are saved so, and its lane gets its record.
That holds too for one whose save has begun. While no other node takes even rows, its record is kept here instead.
"""

import asyncio
import logging
import os
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from functools import partial
from itertools import groupby, takewhile
from typing import Any, NamedTuple, NoReturn

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import VALUES_FORMAT, MemberList
from beamloop.control.earlier.service import HandOver
from beamloop.control.earlier.spares import archived_twice
from beamloop.control.kept_settings import serve_kept_file
from beamloop.control.log.watermarks import WatermarkReplica
from beamloop.control.members.protocol import hear_members
from beamloop.control.reduction import LoadReduction, StoreSetup
from beamloop.edge.credit import MOST_BYTES, Account, Credits
from beamloop.edge.intake import ReducedBlock, digest_by, reduce_packet
from beamloop.edge.packing import pack_records
from beamloop.edge.protocol import (
    HEARTBEAT_S,
    ROWS_AHEAD_AFTER_S,
    AskSetup,
    AskSetupFile,
    BlockAnswers,
    CloseToLanes,
    Departure,
    LaneState,
    Shortage,
)
from beamloop.edge.reduce_block import Reduces
from beamloop.edge.settings.detector_files import DetectorFiles, Load
from beamloop.edge.settings.file_check import try_reading
from beamloop.edge.settings.in_force import AskInForce
from beamloop.edge.settings.reduction import LiveReducer
from beamloop.edge.settings.setup_transfer import SetupServer
from beamloop.edge.settings.setups import SetupSaver, require_storable
from beamloop.errors import BeamloopError, Corrupt, InputError, Refused
from beamloop.model.alarms import Alarm, Code
from beamloop.model.records import Kind, Records
from beamloop.net import compiled
from beamloop.net.calls import Done, expect
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Connection, Host
from beamloop.net.large_packets import LargePacketWatch
from beamloop.storage.batch import cut_by_size
from beamloop.storage.capacity import Capacity, Limit
from beamloop.storage.commit_times import QUICK_S
from beamloop.storage.second_copies import SecondCopies
from beamloop.storage.service import Storage

log = logging.getLogger(__name__)

BATCH_PERIOD_S = 0.015  # The least time between two batches. A block that finds the node idle does not wait.
# A save costs the event loop the same however small it is, and that loop runs ahead of the lanes on its machine.
# Unless these bytes have come, it waits one period more for each such share of the time for which it is busy. It waits
# the most periods while such a lane is behind. journal/small-saves.md has the figures.
WORTH_A_SAVE_BYTES, BUSY_SHARE_A_PERIOD, MOST_PERIODS = 4 << 20, 0.05, 4
# Reduced, over all connections. Beyond it the node is in trouble and takes no more.
MAX_UNSAVED_BYTES = 1 << 30
ALARM_S = 30.0
# While lanes lose frames anyway, a repair costs as many whether it is done at once or slowly. So it goes first.
OVERLOAD_LASTS_S = 2.0
BEAT_S = HEARTBEAT_S / 5
NARROW_ALARM_AFTER_S = 3.0
DISKS_SHORT_LASTS_S = 2.0  # A moment without a late save must not let a lane's whole window of raw blocks in.
RETURNED_WITHIN_S = 0.7  # Rows share slow disks with pixels, and fewer raw blocks would not speed them.


@dataclass(eq=False, slots=True)
class _Sender:
    connection: Connection
    account: Account = field(default_factory=Account)
    received_bytes: int = 0
    answered_bytes: int = 0
    members: MemberList = field(default_factory=MemberList)  # What it was last told.


_Waiting = tuple[_Sender, ReducedBlock]


class _Way(IntEnum):
    """What becomes of a block. Blocks share a batch only if they go the same way."""

    ROWS = 0  # They came alone.
    RETURNED = 1  # It came raw. Its rows are saved, and its record goes back.
    RAW = 2  # It came raw, and is saved twice at once.
    RECORD = 3  # Its second copy may be put off.


class _Receipt(NamedTuple):
    """What is needed to answer for a block, without its pixels."""

    sender: _Sender
    ticket: int
    frames: int
    generation: int | None  # None: it came as a record.
    size_bytes: int
    departure: Departure | None


@dataclass(eq=False, slots=True)
class _Save:
    """Of whole records."""

    began: float
    returnable: list[_Waiting]  # Its raw blocks, until their records are handed back.


class Edge:
    def __init__(self, host: Host, storage: Storage, live: LiveReducer, cluster: Cluster) -> None:
        self._host = host
        self._pattern_frames = len(cluster.tags.tagging.pattern) * (cluster.tags.by == "frame")
        self._followers, self._recall, self._in_force = live.followers, live.recall, live.in_force
        self._live, self._ring = live, live.ring
        live.followers.tell = self._answer_all
        self._storage, self.copies = storage, SecondCopies(storage.log, storage.writer)
        self._saving: dict[_Save, None] = {}  # Oldest first.
        self._credits, self._disks_short_until = Credits(), 0.0
        self._senders: list[_Sender] = []
        self._waiting: list[_Waiting] = []
        self._waiting_bytes = 0  # As they were sent.
        self._arrived, self._worth_a_save = asyncio.Event(), asyncio.Event()
        self._unsaved_bytes = 0
        self._counts = {"frames_saved_total": 0, "frames_refused_total": 0, "blocks_rejected_total": 0}
        self._rejection = ("", -ALARM_S)
        self._overloaded_until = 0.0
        self._wide_at = host.now()  # When second copies last did not have to wait for the network.
        self.listening = False
        self.closing = asyncio.Event()

    @property
    def trouble(self) -> str:
        if self._unsaved_bytes > MAX_UNSAVED_BYTES:
            return (
                f"The {'network is' if self._network_is_full else 'disks are'} slower than the frames arrive."
            )
        # On a full network, new records wait on this disk and leave the network to the repair anyway.
        overloaded = self._host.now() < self._overloaded_until
        if overloaded and self._storage.repair.pressing and not self._network_is_full:
            return "The edge is overloaded, and saved frames that have one copy left come first."
        return self._storage.writer.trouble

    @property
    def _network_is_full(self) -> bool:
        return self.copies.capacity.limit == Limit.NETWORK

    def _late_saves(self) -> Iterator[_Save]:
        before = self._host.now() - ROWS_AHEAD_AFTER_S
        return takewhile(lambda it: it.began < before, self._saving)

    def _pixels_wait(self) -> bool:
        now, limit = self._host.now(), self.copies.capacity.limit
        if limit == Limit.DISK and any(self._late_saves()):
            self._disks_short_until = now + DISKS_SHORT_LASTS_S
        return bool(self.trouble) or limit == Limit.NETWORK or now < self._disks_short_until

    def _way_of(self, block: ReducedBlock, *, returning: bool) -> _Way:
        if block.generation is None:
            return _Way.ROWS if block.records.kind == Kind.ROWS else _Way.RECORD
        writer = self._storage.writer
        if block.may_keep and writer.lacks_a_partner and not writer.takes_rows:
            return _Way.RECORD
        return _Way.RETURNED if returning and block.may_return else _Way.RAW

    async def serve(self, connection: Connection) -> None:
        self._senders.append(sender := _Sender(connection))
        self._credits.accounts.append(sender.account)
        self._answer(sender, ring=self._ring.latest)
        try:
            while True:
                packet = await connection.receive()
                if isinstance(packet.message, LaneState):
                    self._followers.hear(sender, packet.message)
                    self._ring.hear(sender, packet.message.ring)
                    if packet.message.behind:
                        self._credits.note_behind(sender.account, packet.message.cores, self._host.now())
                        self._storage.log.precedence.note_shortage()
                    continue
                block = expect(packet, ReducedBlock)
                if sender.received_bytes >= sender.answered_bytes + MOST_BYTES:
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
                    if block.records.values:
                        self._host.membership.members.raise_format(VALUES_FORMAT)
                    self._waiting.append((sender, block))
                    self._unsaved_bytes += len(block.records.bulk)
                    self._waiting_bytes += block.raw_bytes
                    self._arrived.set()
                    if self._waiting_bytes >= WORTH_A_SAVE_BYTES:
                        self._worth_a_save.set()
        finally:
            self._senders.remove(sender)
            self._credits.accounts.remove(sender.account)
            self._followers.hear(sender, None)
            self._ring.hear(sender, None)

    async def close_to_lanes(self, request: CloseToLanes, _: memoryview) -> Done:
        if request.process_id != os.getpid():
            raise Refused("Another process runs this node.")
        self.closing.set()
        return Done()

    async def save_forever(self) -> NoReturn:
        async with asyncio.TaskGroup() as saves:
            while True:
                await self._arrived.wait()
                self._arrived.clear()
                waiting, self._waiting = self._waiting, []
                way_of = partial(self._way_of, returning=self._pixels_wait())
                for way, batch in _gather(waiting, self.copies.save_bytes, way_of):
                    saves.create_task(
                        self._save_rows(batch, way) if way < _Way.RAW else self._save(batch, way)
                    )
                del waiting, batch
                await self._until_worth_a_save()

    async def _until_worth_a_save(self) -> None:
        loop, periods = asyncio.get_running_loop(), 1 + int(self._credits.busy_share / BUSY_SHARE_A_PERIOD)
        periods = MOST_PERIODS if self._credits.terms.crowded else min(periods, MOST_PERIODS)
        self._waiting_bytes, earliest = 0, loop.time() + BATCH_PERIOD_S
        self._worth_a_save.clear()
        latest = loop.call_later(periods * BATCH_PERIOD_S, self._worth_a_save.set)
        await self._worth_a_save.wait()
        latest.cancel()
        await asyncio.sleep(max(earliest - loop.time(), 0))

    def _return_late(self, saves: asyncio.TaskGroup) -> None:
        """Only this node has the rows of a raw block, so no lane could send them ahead."""
        for save in self._late_saves():
            if save.returnable:
                saves.create_task(self._return_under_way(save.returnable))
                save.returnable = []

    async def beat_forever(self) -> NoReturn:
        told, told_at = None, 0.0
        async with asyncio.TaskGroup() as saves:
            while True:
                await asyncio.sleep(BEAT_S)
                now, before_s, late = self._host.now(), self._credits.terms.sync_s, any(self._late_saves())
                self._credits.note_processor_times(*self._host.processor_times_s(), now)
                self._credits.review(self.copies.capacity, now, late=late)
                terms = self._credits.terms
                if terms.shortage != Shortage.NETWORK:
                    self._wide_at = now
                elif now > self._wide_at + HEARTBEAT_S:  # The archive's fetches share that network.
                    self._storage.log.precedence.note_shortage()
                self._live.room_for_near_misses = self.copies.room_for_near_misses
                state = self.trouble, terms.shortage, terms.late, terms.crowded
                if terms.sync_s > before_s + QUICK_S or state != told or now >= told_at + HEARTBEAT_S:
                    told, told_at = state, now
                    self._answer_all()
                if late and self._pixels_wait():
                    self._return_late(saves)

    def health(self, reducer_alarms: list[Alarm]) -> Health:
        (reason, rejected_at), deferred = self._rejection, len(self._storage.writer.deferred)
        alarms = self._storage.alarms() + reducer_alarms
        if reason and self._host.now() < rejected_at + ALARM_S:
            alarms.append(Alarm(Code.DETECTOR, f"frames: {reason}"))
        if self.listening and self._host.now() > self._wide_at + NARROW_ALARM_AFTER_S:
            alarms.append(
                Alarm(
                    Code.SAVING_SLOW,
                    "network: Second copies are slow to reach the partner, whose disk keeps up. The network between "
                    "the edge nodes is too narrow for these pixels, unless their machines are short of processor time."
                    + f" {deferred:,} batches have one copy here until it has room."
                    * bool(deferred),
                )
            )
        return Health(
            ready=self.listening and (bool(self._storage.log.closed) or not self.trouble),
            gauges={**self._storage.gauges(), **self._counts, "unsaved_bytes": self._unsaved_bytes},
            members=self._host.membership.members.known,
        ).raising(*alarms)

    async def _save(self, batch: list[_Waiting], way: _Way) -> None:
        receipts, began = _receipts(batch), self._host.now()
        uncredited = receipts[:]

        def give_credit() -> None:
            self._give_credit(uncredited)
            uncredited.clear()

        def kept() -> None:
            give_credit()
            self._answer_each("kept", receipts)

        def settle(saved: bool) -> None:
            give_credit()
            done = self._valid(receipts, began) if saved else set()
            self._counts["frames_saved_total"] += sum(it.frames for it in done)
            self._counts["frames_refused_total"] += sum(it.frames for it in receipts if it not in done)
            self._answer_each("saved", [it for it in receipts if it in done])
            self._answer_each("refused", [it for it in receipts if it not in done])

        self._saving[save := _Save(began, [it for it in batch if it[1].may_return])] = None
        await self.copies.save([it.records for _, it in batch], settle, kept if way == _Way.RECORD else None)
        del self._saving[save]
        save.returnable = []
        self._unsaved_bytes -= sum(len(block.records.bulk) for _, block in batch)

    async def _store_rows(self, batch: list[_Waiting]) -> set[_Receipt]:
        """Returns the receipts of the blocks whose rows now count."""
        began = self._host.now()
        pieces: list[Records] = [block.records for _, block in batch]
        try:
            await self._storage.writer.save(
                [Records(Kind.ROWS, it.run, it.rows, it.details, values=it.values) for it in pieces]
            )
        except BeamloopError as error:
            log.debug("%s refused rows: %s", self._host.name, error)
            return set()
        return self._valid(_receipts(batch), began)

    async def _return_under_way(self, batch: list[_Waiting]) -> None:
        done = await self._store_rows(batch)
        for (sender, block), receipt in zip(batch, _receipts(batch), strict=True):
            if receipt in done:
                _hand_back(sender, block, under_way=True)

    async def _save_rows(self, batch: list[_Waiting], way: _Way) -> None:
        receipts, done = _receipts(batch), await self._store_rows(batch)
        self._give_credit(receipts, RETURNED_WITHIN_S * (self._credits.terms.shortage != Shortage.NETWORK))
        for (sender, block), receipt in zip(batch, receipts, strict=True):
            self._unsaved_bytes -= len(block.records.bulk)
            if way == _Way.RETURNED and receipt in done:
                _hand_back(sender, block, under_way=False)
        self._answer_each("counted", [it for it in receipts if it in done and way == _Way.ROWS])
        self._answer_each("refused", [it for it in receipts if it not in done])

    def _give_credit(self, receipts: list[_Receipt], allowed_s: float = 0.0) -> None:
        now = self._host.now()
        for receipt in receipts:
            receipt.sender.answered_bytes += receipt.size_bytes
            if departure := receipt.departure:
                account, raw = receipt.sender.account, receipt.generation is not None
                self._credits.note_answer(
                    account, departure, receipt.size_bytes, now, raw=raw, allowed_s=allowed_s
                )

    def _valid(self, receipts: list[_Receipt], began: float) -> set[_Receipt]:
        """Superseded settings may have taken a hit for a blank. The lane still has the pixels of a raw block."""
        partners_generation = self._storage.peers.settings_generation_since(began)
        self._in_force.hear_generation(partners_generation)
        generation = max(partners_generation, self._in_force.reduction.generation)
        return {it for it in receipts if it.generation is None or it.generation >= generation}

    def _answer_each(self, answer: str, receipts: list[_Receipt]) -> None:
        tickets = defaultdict[_Sender, list[int]](list)
        for receipt in receipts:
            tickets[receipt.sender].append(receipt.ticket)
        self._send_answers({sender: {answer: tuple(its)} for sender, its in tickets.items()})

    def _reject(self, sender: _Sender, block: ReducedBlock) -> None:
        if self._host.now() >= self._rejection[1] + ALARM_S:
            log.warning("%s rejected frames: %s", self._host.name, block.reason)
            self._rejection = (block.reason, self._host.now())
        self._counts["blocks_rejected_total"] += 1
        sender.answered_bytes += block.raw_bytes
        self._answer(sender, rejected=((block.ticket, block.reason),))

    def _answer_all(self) -> None:
        self._send_answers({sender: {} for sender in self._senders})

    def _answer(self, sender: _Sender, **fields: Any) -> None:
        self._send_answers({sender: fields})

    def _send_answers(self, own_fields: dict[_Sender, dict[str, Any]]) -> None:
        if not own_fields:
            return
        now, known, writer = self._host.now(), self._host.membership.members.known, self._storage.writer
        trouble = self.trouble
        common = BlockAnswers(
            0,
            trouble=trouble,
            takes_rows=writer.takes_rows,
            keeps=bool(trouble) and writer.lacks_a_partner and self._unsaved_bytes < MAX_UNSAVED_BYTES,
            news=self._followers.news,
            generation_age_s=now - self._followers.generation_since,
            agent_silent_s=self._live.agent_silent_s,
            room_for_near_misses=self._live.room_for_near_misses,
            rate_hz=self._live.rate_hz,
            clock_s=now,
            pattern_frames=self._pattern_frames,
        )
        for sender, fields in own_fields.items():
            members, sender.members = (None if known == sender.members else known), known
            credit, credit_bytes = (
                self._credits.credit_for(sender.account, now),
                sender.answered_bytes + MOST_BYTES,
            )
            sender.connection.send(
                replace(common, credit_bytes=credit_bytes, credit=credit, members=members, **fields)
            )


def _hand_back(sender: _Sender, block: ReducedBlock, *, under_way: bool) -> None:
    record, payload = pack_records(block.ticket, 0, [block.records])
    sender.connection.send(replace(record, finished=True, under_way=under_way), *payload)


def _receipts(batch: list[_Waiting]) -> list[_Receipt]:
    return [
        _Receipt(
            sender, block.ticket, len(block.records.rows), block.generation, block.raw_bytes, block.departure
        )
        for sender, block in batch
    ]


def _gather(
    waiting: list[_Waiting], most_bytes: float, way_of: Callable[[ReducedBlock], _Way]
) -> list[tuple[_Way, list[_Waiting]]]:
    """The groups of blocks that are saved together. Each holds one run."""

    def key_of(one: _Waiting) -> tuple[_Way, int]:
        return way_of(one[1]), one[1].records.run

    def size_of(one: _Waiting) -> int:
        return len(one[1].records.bulk) * (key_of(one)[0] >= _Way.RAW)

    return [
        (way, group)
        for (way, _), alike in groupby(sorted(waiting, key=key_of), key_of)
        for group in cut_by_size(alike, size_of, most_bytes)
    ]


async def run(
    host: Host, cluster: Cluster, node: Node, *, reducer: Reduces | None = None, load: Load | None = None
) -> None:
    """`reducer`, or `load` for one that follows the settings, stands in for the real one."""
    nodes = cluster.nodes("edge")
    if len(nodes) < 2:
        raise InputError("Every frame is saved on two edge nodes, but the cluster file has one. Add another.")
    storage = Storage(host, node, nodes)
    storage.log.space.keeps_room_for_rows = True
    if reducer is not None:
        files = DetectorFiles(host, cluster, lambda _: reducer)
    elif load:
        files = DetectorFiles(host, cluster, load)
    else:
        files = DetectorFiles(host, cluster, _load_reducer, try_reading)
    live = LiveReducer(host, cluster, files)
    storage.settings_generation = lambda: live.in_force.reduction.generation
    # Second copies that fill the network show that it carries large packets.
    paths = LargePacketWatch(host, node, nodes, lambda: not _fills_the_network(edge.copies.capacity))
    edge = Edge(host, storage, live, cluster)
    answer_health(storage.router, lambda: edge.health(live.alarms() + paths.alarms()))
    storage.router.call(CloseToLanes, edge.close_to_lanes)
    storage.router.call(LoadReduction, live.answer)
    storage.router.call(AskInForce, live.in_force.answer)
    storage.router.call(StoreSetup, SetupSaver(host, live, storage.writer).answer)
    setups = SetupServer(host, live.describing)
    storage.router.call(AskSetup, setups.answer_setup)
    storage.router.call(AskSetupFile, setups.answer_file)
    digest = digest_by(partial(reduce_packet, live, threading.Semaphore(node.threads or host.cores)))
    WatermarkReplica(host, storage.router)
    serve_kept_file(storage.router, host, cluster)
    hand_over = HandOver(host, node, storage, spare=partial(archived_twice, host, cluster))
    hear_members(storage.router, host, storage.log, lambda: edge.listening, hand_over.progress)
    async with asyncio.TaskGroup() as tasks:
        # It serves its log, and takes second copies, while the reducer is still being prepared.
        tasks.create_task(storage.run())
        tasks.create_task(live.run())
        tasks.create_task(hand_over.run())
        tasks.create_task(paths.run())
        await live.started.wait()
        async with host.listen(node.second_address, edge.serve, digest=digest):
            edge.listening = True
            tasks.create_task(edge.beat_forever())
            tasks.create_task(edge.copies.run())
            tasks.create_task(edge.save_forever())
            await edge.closing.wait()
        edge.listening = False


def _fills_the_network(capacity: Capacity) -> bool:
    return capacity.limit == Limit.NETWORK and capacity.bytes_per_s > 0


def _load_reducer(cluster: Cluster) -> Reduces:
    # Its import takes a while, and the log need not wait for it.
    compiled.load()
    from beamloop.science.reducer import reducer_for

    reducer = reducer_for(cluster)
    require_storable(reducer.geometry)
    return reducer
