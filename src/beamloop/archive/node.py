"""The archive node: it dials the edge, pulls its share of what the archive lacks, and saves it on two archive nodes.

It keeps no cursor. What is left to do is always what the edge holds minus what the archive holds, so it resumes after
any break. The edge is told only of batches that archive nodes in two racks have just reported as synced.
"""

import asyncio
import itertools
import math
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NoReturn

from beamloop.archive.losses import LOOK_EVERY_S, Losses
from beamloop.archive.shares import fetches_for, newest_of, relief_by, share_of
from beamloop.archive.window import Window
from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import MemberList, Stage
from beamloop.control.earlier.service import HandOver, OpenEarlier
from beamloop.control.members.protocol import TellEarlierArchive, hear_members
from beamloop.errors import BeamloopError, Corrupt, InputError
from beamloop.model.alarms import Alarm, Code
from beamloop.model.records import BatchId, Kind
from beamloop.net.calls import Caller, Done, expect, keep_trying
from beamloop.net.centre_reports import keep_reporting
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host
from beamloop.net.large_packets import LargePacketWatch
from beamloop.net.members import ByNode
from beamloop.net.trust.ranks import Trust
from beamloop.storage.batch import Batch, parse_all
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import ask_holdings, by_rack
from beamloop.storage.hits import serve_hits
from beamloop.storage.peers import TRANSFER_TIMEOUT_S, poll_period_s
from beamloop.storage.placement import archive_racks
from beamloop.storage.protocol import (
    AskHoldings,
    AskSizes,
    BatchSizes,
    CopyFromArchive,
    Holdings,
    Probe,
    PullBatches,
    Pulled,
)
from beamloop.storage.service import Storage
from beamloop.storage.streams import of_streams, stream_kind
from beamloop.storage.upkeep.census import Census

ASK_TIMEOUT_S = 2.0
BUSY_PROBE_S = 0.01
IDLE_PROBE_S = 0.25
STUCK_AFTER_S = 1.0  # Without any pixels arriving. The paths are then probed with large packets.
OVERDUE_AFTER_S = 10.0  # A batch that the archive has lacked for so long may be pulled by another node.
RESTORE_BYTES = 1 << 20
RESTORE_WITHOUT_ALL_S = 10.0
MAX_UNSAVED_BYTES = 256 << 20  # Pulled and not yet synced twice. Beyond it, nothing more is asked for.


class OpenEarlierArchive(OpenEarlier, frozen=True):
    """The centre's secret is enough for this one, which only archive nodes answer."""

    least_rank = Trust.CENTRE


@dataclass(eq=False, slots=True)
class _Source:
    """An edge node. Pixels have a connection of their own."""

    node: Node
    questions: Caller
    pixels: Caller
    holdings: Holdings | None = None  # None while it does not answer.
    answered: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def says_it_is_active(self) -> bool:
        told = self.holdings.members if self.holdings else None
        return told is not None and told.stage(self.node.name) == Stage.ACTIVE


class Archive:
    def __init__(self, host: Host, cluster: Cluster, node: Node) -> None:
        self._host = host
        self._node, self._name = node, node.name
        self._ledgers = cluster.nodes("ledger")
        self.storage = Storage(host, node, cluster.nodes("archive"))
        self.hand_over = HandOver(host, node, self.storage, OpenEarlierArchive)
        self._members = host.membership.members
        self._edges = ByNode(
            self._members,
            cluster.nodes("edge"),
            lambda one: _Source(one, Caller(host, one.address), Caller(host, one.address, bulk=True)),
            MemberList.ever,
        )
        self._window = Window()
        self._losses = Losses()
        self._pixels_lost: BatchSet | None = None  # Unknown while a node is silent, since it may hold them.
        self._paths = LargePacketWatch(
            host, node, [*cluster.nodes("edge"), *cluster.nodes("archive")], self._is_stuck
        )
        self._whole, self._apart, self._elsewhere, self._at_edge = Census(), Census(), Census(), Census()
        self._claimed = BatchSet()  # About to be fetched, crossing, or being saved.
        self._lacked = BatchSet()  # By the whole archive, when this node last looked.
        self._relief = BatchSet()  # What it pulls for slow nodes, while its own share leaves it time.
        self._turn = asyncio.Lock()
        self._room = asyncio.Event()
        self._unsaved_bytes = 0
        self._pulled_bytes = 0
        self._pull_after = 0.0
        self._moved_at = host.now()  # When a fetch last ended, or began while none was crossing.
        self._away_since = math.inf  # Since when some edge nodes have answered, and others have not.
        self._restored_as_rows = BatchSet()  # Given back without pixels, because an edge node was silent.

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.storage.run())
            await self.storage.opened.wait()
            self._losses.opened(self.storage.log.batches, self._host.now())
            tasks.create_task(self._edges.run_each(self._serve))
            tasks.create_task(keep_trying(self._look_for_losses, LOOK_EVERY_S))
            tasks.create_task(keep_trying(self._measure_losses, LOOK_EVERY_S))
            tasks.create_task(
                keep_reporting(self._host, self._node, self._ledgers, self.health, self._losses.hear_earlier)
            )
            tasks.create_task(self._paths.run())
            tasks.create_task(keep_trying(self._restore))
            tasks.create_task(self._look_for_slow_nodes())
            tasks.create_task(self.hand_over.run())
            await self._probe_forever(tasks)

    @property
    def _sources(self) -> list[_Source]:
        """A retired edge node is one while it says that it is active, as it does once a backup has been put back."""
        return [it for it in self._edges.values() if self._is_listed(it) or it.says_it_is_active]

    def _is_listed(self, source: _Source) -> bool:
        return self._members.known.stage(source.node.name).is_read

    def _is_asked(self, source: _Source) -> bool:
        """Retired nodes are asked only while no other answers."""
        if self._is_listed(source):
            return True
        retired = self._members.known.stage(source.node.name) == Stage.RETIRED
        return retired and not any(it.holdings and self._is_listed(it) for it in self._edges.values())

    async def _serve(self, source: _Source) -> None:
        source.holdings = None
        with closing(source.questions), closing(source.pixels):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._poll(source))
                tasks.create_task(keep_trying(partial(self._pull, source), pause_s=0))

    def health(self) -> Health:
        gauges = {
            "pulled_bytes_total": self._pulled_bytes,
            "window_bytes": self._window.size_bytes,
            "round_trip_s": self._window.round_trip_s,
        }
        silent = [source.node.name for source in self._sources if not source.holdings]
        held = self._whole.take(self._held())
        if (backlog := self._whole_at_edge() - held.twice) or not silent:  # Or it is not known.
            gauges["backlog_batches"] = len(backlog)
        silent_peers = [name for name, peer in self.storage.peers.by_name.items() if not peer.answering]
        alarms = [
            *self._losses.alarms(silent_peers + silent, held.once, self._host.now()),
            *self.storage.alarms(),
        ]
        alarms += self._paths.alarms()
        if len(racks := {*self._racks().values()}) == 1 and self.storage.peers.by_name:
            alarms.append(
                Alarm(
                    Code.ARCHIVE_SETUP,
                    f"racks: Every archive node is in {racks.pop()}, so the edge trims nothing and its disks fill. "
                    "Add an archive node that would outlast the loss of that.",
                )
            )
        if not self.storage.pulling:
            alarms.append(
                Alarm(Code.ARCHIVE_LINK, "link: No edge node answers. Their disks fill until it is back.")
            )
        elif silent:
            alarms.append(
                Alarm(
                    Code.ARCHIVE_LINK,
                    f"link: There is no answer from {', '.join(silent)}. The archive may lack batches of theirs.",
                )
            )
        return Health(not self.storage.trouble, gauges=self.storage.gauges() | gauges).raising(*alarms)

    async def _look_for_losses(self) -> None:
        peers = self.storage.peers
        if any(peer.believed and not peer.holdings for peer in peers.by_name.values()):
            return  # It may be starting together with this node.
        edges = [source.holdings for source in self._sources if source.holdings]
        archived = [self._whole.take(self._held()).once, self.storage.log.whole]
        self._losses.look(edges, archived)
        all_answer = len(edges) == len(self._sources) and all(it.answering for it in peers.by_name.values())
        is_sound = not (self.storage.log.hung or self.storage.log.failed)
        self._pixels_lost = self._losses.settled if all_answer and is_sound else None

    async def _measure_losses(self) -> None:
        """On a full link this takes seconds, and the looks must go on meanwhile."""
        await self._losses.measure([(it.pixels, it.holdings) for it in self._sources if it.holdings])

    def _held(self) -> dict[str, BatchSet]:
        holdings = {node.name: one.whole for node, one in self.storage.peers.answering()}
        log = self.storage.log
        if self._members.known.stage(self._name).is_read and not (log.hung or log.failed):
            holdings[self._name] = log.whole.copy()
        return holdings

    def _held_apart(self) -> BatchSet:
        return self._apart.take(by_rack(self._held(), self._racks())).twice

    def _racks(self) -> dict[str, str]:
        peers = self.storage.peers
        devices = {name: peer.holdings.device for name, peer in peers.by_name.items() if peer.holdings}
        devices[self._name] = self.storage.log.space.device
        return archive_racks(peers.tier, [source.node for source in self._sources], devices)

    def _wanted_from(self, source: _Source) -> BatchSet:
        storage = self.storage
        elsewhere = storage.peers.advertised_by(storage.peers.by_name.values())
        if (
            source.holdings is None
            or source not in self._sources
            or elsewhere is None
            or storage.log.trouble
            or self._host.now() < self._pull_after
        ):
            return BatchSet()
        share = share_of(self._name, self._seats, self._pullers(source.node.name), source.holdings.whole)
        own = self._lacking(share, elsewhere) - self._claimed
        return own or newest_of(
            self._lacking(self._relief & source.holdings.whole, elsewhere) - self._claimed
        )

    def _lacking(self, batches: BatchSet, elsewhere: dict[str, BatchSet]) -> BatchSet:
        return batches and batches - self._elsewhere.take(elsewhere).once - self.storage.log.whole

    @property
    def _seats(self) -> list[str]:
        return sorted([self._name, *self.storage.peers.by_name])

    def _pullers(self, edge: str = "") -> list[str]:
        pullers = (
            (node, one) for node, one in self.storage.peers.answering() if one.accepting and one.pulling
        )
        return sorted([self._name, *(node.name for node, one in pullers if edge not in one.unreached)])

    async def _look_for_slow_nodes(self) -> NoReturn:
        peers = self.storage.peers
        while True:
            await asyncio.sleep(OVERDUE_AFTER_S)
            before, self._lacked = self._lacked, BatchSet()
            if (elsewhere := peers.advertised_by(peers.by_name.values())) is not None:
                self._lacked = self._lacking(self._whole_at_edge(), elsewhere).copy()
            overdue = self._lacked & before
            self._relief = relief_by(self._name, self._seats, self._pullers(), self._lacked, overdue)

    def _whole_at_edge(self) -> BatchSet:
        return self._at_edge.take(
            {it.node.name: it.holdings.whole for it in self._sources if it.holdings}
        ).once

    async def _restore(self) -> None:
        """When both edge copies of a batch are gone, give it back. Repair there makes the second."""
        # A batch that a partner has only just pulled may be newer than this node's last news from the edge.
        known = self.storage.log.whole.copy()
        await asyncio.sleep(ASK_TIMEOUT_S + 2 * poll_period_s(len(self._sources)))
        answers = [source.holdings for source in self._sources if source.holdings]
        takers = [source for source in self._sources if source.holdings and source.holdings.accepting]
        if not takers:
            self._away_since = math.inf
            return
        # A control log batch may hold a piece of a stored file, so it goes back whole.
        control_log = of_streams(known, lambda stream: stream_kind(stream) == Kind.CONTROL_LOG)
        others = known - control_log - BatchSet.union(one.batches for one in answers)
        control_log -= BatchSet.union(one.whole for one in answers)
        if silent := {source.node.name for source in self._sources if not source.holdings}:
            # They may have it, or may never come back. A copy too many costs only its rows.
            self._away_since = min(self._away_since, self._host.now())
            reached = any(
                one.pulling and silent - {*one.unreached} for _, one in self.storage.peers.answering()
            )
            if reached or self._host.now() < self._away_since + RESTORE_WITHOUT_ALL_S:
                return
        else:
            self._away_since = math.inf
        # Pixels go back only if they are surely gone, and as far as the node would not trim them again.
        spare_bytes = 0.0 if silent else min(one.spare_bytes for one in answers)
        if not silent:
            self._restored_as_rows -= BatchSet.union(one.whole for one in answers)
            others |= self._restored_as_rows & known
        for gone, always_whole in ((control_log, True), (others, False)):
            while batches := await self.storage.log.read(
                gone, pixels=(whole := always_whole or spare_bytes > 0), max_bytes=RESTORE_BYTES
            ):
                spare_bytes -= sum(batch.header.size_bytes for batch in batches)
                kept = batches if whole and spare_bytes >= 0 else [batch.trimmed() for batch in batches]
                parts = [part for batch in kept for part in batch.parts()]
                gone -= (sent := BatchSet.of(batch.header.id for batch in batches))
                # Repair makes no second copy of pixels whose rows have two already.
                for taker in takers[: 2 if sent.overlaps(self._restored_as_rows) else 1]:
                    await taker.pixels.call(CopyFromArchive(), Done, *parts, timeout_s=TRANSFER_TIMEOUT_S)
                self._restored_as_rows = (
                    self._restored_as_rows | sent if silent else self._restored_as_rows - sent
                )

    async def _poll(self, source: _Source) -> NoReturn:
        while True:
            while not self._is_asked(source):
                source.holdings = None
                source.questions.close()
                source.pixels.close()
                await asyncio.sleep(poll_period_s(len(self._sources)))
            try:
                question = AskHoldings()
                if last := source.holdings:
                    proof = self._host.membership.archive_proof(last.name, last.clock_s)
                    question = AskHoldings(self._held_apart(), last.clock_s, proof, self._pixels_lost)
                source.holdings = await ask_holdings(source.questions, source.node, ASK_TIMEOUT_S, question)
                self._members.learn(source.holdings.members)
                source.answered.set()
            except BeamloopError:
                source.holdings = None
                source.pixels.close()
            if not self.storage.pulling:
                # The link comes back for all at once. Each waits to hear of the others before it takes its share.
                self._pull_after = self._host.now() + 2 * poll_period_s(len(self.storage.peers.by_name))
            self.storage.pulling = any(one.holdings for one in self._sources)
            self.storage.unreached = tuple(one.node.name for one in self._sources if not one.holdings)
            await asyncio.sleep(poll_period_s(len(self._sources)) * self._host.random.uniform(0.8, 1.2))

    async def _pull(self, source: _Source) -> None:
        await source.answered.wait()
        source.answered.clear()
        async with asyncio.TaskGroup() as fetches:
            while wanted := self._wanted_from(source):
                answer = await source.questions.call(AskSizes(wanted), BatchSizes, timeout_s=ASK_TIMEOUT_S)
                if not answer.sizes:
                    return
                # The other holder's task may have claimed some in the meantime.
                wanted = self._wanted_from(source)
                sizes = [(batch, size_bytes) for batch, size_bytes in answer.sizes if batch in wanted]
                planned = list(fetches_for(sizes, self._window.size_bytes))
                unsent = BatchSet.of(batch for batches, _ in planned for batch in batches)
                self._claimed.update(unsent)
                try:
                    for batches, size_bytes in planned:
                        await self._admit(size_bytes)
                        # Given back as soon as the bytes arrive, and also if the task is cancelled before it starts.
                        (crossing := ExitStack()).callback(self._arrived, size_bytes)
                        fetch = fetches.create_task(self._fetch(source, batches, crossing))
                        fetch.add_done_callback(partial(self._release, batches, crossing))
                        unsent -= BatchSet.of(batches)
                finally:
                    self._claimed -= unsent
                await asyncio.sleep(0)

    def _release(self, batches: list[BatchId], crossing: ExitStack, _: object) -> None:
        crossing.close()
        for batch in batches:
            self._claimed.discard(batch)

    def _is_stuck(self) -> bool:
        return bool(self._window.crossing_bytes) and self._host.now() > self._moved_at + STUCK_AFTER_S

    async def _admit(self, size_bytes: int) -> None:
        async with self._turn:
            if not self._window.crossing_bytes:
                self._moved_at = self._host.now()
            while self._unsaved_bytes > MAX_UNSAVED_BYTES or not self._window.admit(
                size_bytes, self._host.now()
            ):
                self._room.clear()
                await self._room.wait()

    def _arrived(self, size_bytes: int) -> None:
        self._window.arrived(size_bytes)
        self._moved_at = self._host.now()
        self._room.set()

    async def _fetch(self, source: _Source, batches: list[BatchId], crossing: ExitStack) -> None:
        with crossing:
            packet = await source.pixels.exchange(PullBatches(batches), timeout_s=TRANSFER_TIMEOUT_S)
        expect(packet, Pulled)
        found = list(parse_all(packet.payload))
        if not all(batch.header.whole for batch in found):
            raise Corrupt("An edge node sent a batch without its pixels.")
        self._pulled_bytes += (size_bytes := len(packet.payload))
        self._unsaved_bytes += size_bytes
        try:
            await self._save(found)
        finally:
            self._unsaved_bytes -= size_bytes
            self._room.set()

    async def _save(self, batches: list[Batch]) -> None:
        """With no partner, one copy is kept so that the link is not wasted. Repair makes the second."""
        if not self.storage.writer.trouble:
            with suppress(BeamloopError):
                await self.storage.writer.store(batches, patient=True)
        await self.storage.log.append(batches)

    async def _probe_forever(self, tasks: asyncio.TaskGroup) -> None:
        probed_at = self._host.now()
        for turn in itertools.count():
            wakes_at = self._host.now() + BUSY_PROBE_S
            await asyncio.sleep(BUSY_PROBE_S)
            self._window.woke(self._host.now() - wakes_at, self._host.now())
            due = self._window.crossing_bytes or self._host.now() > probed_at + IDLE_PROBE_S
            if due and (sources := [source for source in self._sources if source.holdings]):
                probed_at = self._host.now()
                tasks.create_task(self._probe(sources[turn % len(sources)]))

    async def _probe(self, source: _Source) -> None:
        self._window.probing(began := self._host.now())
        with suppress(BeamloopError):
            await source.questions.call(Probe(), Done, timeout_s=ASK_TIMEOUT_S)
            self._window.probed(began, self._host.now())
            self._room.set()


async def run(host: Host, cluster: Cluster, node: Node) -> None:
    if len(cluster.nodes("archive")) < 2 and not host.membership.members.known.entry(node.name):
        raise InputError(
            "The archive keeps two copies, but the cluster file has one archive node. Add another."
        )
    archive = Archive(host, cluster, node)
    answer_health(archive.storage.router, archive.health)
    serve_hits(archive.storage)
    hear_members(
        archive.storage.router,
        host,
        archive.storage.log,
        handed_over=archive.hand_over.progress,
        told_earlier=TellEarlierArchive,
    )
    await archive.run()
