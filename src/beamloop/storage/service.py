"""A node that keeps a two-copy log: all that edge and archive nodes have in common."""

import asyncio
import gc
import hmac
import math
from collections.abc import Callable, Sequence
from typing import Protocol

from msgspec import UNSET
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.errors import Corrupt, Refused
from beamloop.model.alarms import Alarm, Code
from beamloop.model.records import BatchId, Kind
from beamloop.net.calls import Answer, Done, Router
from beamloop.net.host import Connection, Host
from beamloop.storage.batch import MAX_BATCH_BYTES, Batch, select_rows
from beamloop.storage.batchset import BatchSet
from beamloop.storage.endorsing import Endorser
from beamloop.storage.feed import Feed
from beamloop.storage.log import Log
from beamloop.storage.lost_pixels import LostPixels
from beamloop.storage.newest_frames import NewestFrames
from beamloop.storage.peers import Peers
from beamloop.storage.protocol import (
    AskHoldings,
    AskPulse,
    AskRange,
    AskSizes,
    BatchSaved,
    BatchSizes,
    Copied,
    CopyBatches,
    CopyFromArchive,
    FetchBatches,
    Fetched,
    FollowLog,
    Holdings,
    InRange,
    PauseArchiveRepair,
    PauseRepair,
    Probe,
    PullBatches,
    Pulled,
    Pulse,
    SaveBatch,
)
from beamloop.storage.segments.frame_index import FrameIndex
from beamloop.storage.segments.volumes import LOADED_VOLUMES
from beamloop.storage.streams import stream_kind
from beamloop.storage.tables import FetchTables, pack_tables
from beamloop.storage.upkeep.chores import Upkeep
from beamloop.storage.upkeep.drain import Drain
from beamloop.storage.upkeep.repair import Repair
from beamloop.storage.upkeep.salvage import Salvage
from beamloop.storage.upkeep.scrub import ARCHIVE_SHARE, EDGE_SHARE, Scrub
from beamloop.storage.writer import ASK_EVERY_S, Writer

UNPROVEN_ALARM_S = 10.0
TIME_LEFT_ALARM_S = 900.0
# In a shortage. Exports and backfill have few calls under way, so this slows them, and is too short for them to hedge.
READERS_WAIT_S = 0.1
READERS_SHARE, LONGEST_REST_S = 1 / 8, 4.0  # The share is of what second copies get.
PULL_WAITS_S = 1.0  # At most, for second copies that are late.
COMPRESS_FOR_S = 10.0  # Followers get compressed deliveries for so long after the network was last full.
MAX_FETCH_BYTES = 32 << 20  # A reply ends with the batch that passes this.


class EarlierCopies(Protocol):
    """What a node knows of the copies of earlier experiments."""

    @property
    def digest(self) -> str: ...

    def single_copies(self) -> int | None: ...

    def alarms(self) -> list[Alarm]: ...


class Storage:
    def __init__(self, host: Host, node: Node, nodes: Sequence[Node]) -> None:
        """`nodes` are all that the cluster file lists of this tier. They lack `node` if it was added since."""
        nodes, self._members = nodes or [node], host.membership.members
        self._host = host
        self._node = node
        self.log = Log(host, None if node.disk_gib is None else int(node.disk_gib * 2**30))
        self.peers = Peers(host, node, nodes, self.log.space)
        place = [it.name for it in self._members.known.ever(nodes)].index(node.name)
        self.writer = Writer(self.log, self.peers, place)
        self._upkeep = Upkeep(self.log)
        self.repair = Repair(self.log, self.peers, self._upkeep, self.writer)
        self._drain = Drain(self.log, self.peers)
        self._endorser = None if node.role == "archive" else Endorser(self.log, self.writer)
        self._frame_index = FrameIndex(self.log)
        self._newest = NewestFrames(self.log)
        self.scrub_share = ARCHIVE_SHARE if node.role == "archive" else EDGE_SHARE
        self._slow_pull_at = self._unproven_at = self._narrow_at = self._readers_rest_until = -math.inf
        self._lost_pixels = LostPixels(host)
        self.earlier: EarlierCopies | None = None
        self.settings_generation: Callable[[], int] = lambda: 0  # For `Copied`.
        self.pulling = False
        self.unreached: tuple[str, ...] = ()
        self.opened = asyncio.Event()
        self.router = Router()
        self.router.call(AskRange, self._range)
        self.router.call(AskSizes, self._sizes)
        self.router.call(AskPulse, self._pulse)
        self.router.call(Probe, self._probe)
        self.router.call(SaveBatch, self._save)
        self.router.call(CopyBatches, self._copy)
        self.router.call(CopyFromArchive, self._copy_from_archive)
        self.router.call(FetchBatches, self._fetch)
        self.router.call(FetchTables, self._fetch_tables)
        self.router.call(PullBatches, self._pull)
        self.router.call(AskHoldings, self._holdings)
        self.router.call(PauseArchiveRepair if node.role == "archive" else PauseRepair, self._pause)
        self.router.session(FollowLog, self._follow)

    async def run(self, *, tend: bool = True) -> None:
        """Nothing is answered until the disk has been read. Without `tend`, it copies and rewrites nothing."""
        try:
            await self._serve(tend)
        except asyncio.CancelledError:
            await self._upkeep.close()
            raise
        finally:
            self.writer.close()

    async def _serve(self, tend: bool) -> None:
        await self.log.open()
        await self._lost_pixels.open()
        if len(self.log.segments.volumes) > LOADED_VOLUMES:
            gc.freeze()  # Or each full collection would walk the whole catalog, and stall the loop.
        self.opened.set()
        async with self._host.listen(self._node.address, self.router), asyncio.TaskGroup() as tasks:
            tasks.create_task(self.log.commit_forever())
            tasks.create_task(self.peers.run())
            tasks.create_task(self._lost_pixels.keep_forever())
            tasks.create_task(self._frame_index.run())
            if self._endorser:
                tasks.create_task(self._endorser.endorse())
            if tend:
                scrub = Scrub(self.log, self.scrub_share)
                for chore in (self._upkeep, self.repair, self._drain, scrub):
                    tasks.create_task(chore.run())
            if tend and self._node.role == "edge":  # Only the hutch may make batches.
                tasks.create_task(Salvage(self.log, self.peers, self._upkeep, self.writer).run())

    @property
    def trouble(self) -> str:
        """What is wrong, if nothing can be saved. That a node is joining or leaving is no trouble."""
        return self.log.hung or self.log.disk_error if self.log.closed else self.writer.trouble

    def gauges(self) -> dict[str, float]:
        single = self.repair.single_copies()
        earlier = self.earlier.single_copies() if self.earlier else 0
        return ({} if single is None or earlier is None else {"single_copy_batches": single + earlier}) | {
            "stored_batches": len(self.log.batches),
            "stored_bytes": self.log.space.used_bytes,
            "disk_room_bytes": self.log.space.room_bytes,
            "disk_time_left_s": self.log.space.time_left_s,
            "repaired_batches_total": self.repair.repaired_batches,
            "trimmed_bytes_total": self._upkeep.trimmed_bytes,
            "frames_first": int(self.log.precedence.short),
            "sync_s": self.log.sync_s,
            "mended_batches_total": self.log.mended_batches,
            "damaged_batches_total": self.log.damaged_batches,
        }

    def alarms(self) -> list[Alarm]:
        code, name = (Code.DISK_FAULT, "disk") if self.log.trouble else (Code.NO_PARTNER, "copies")
        alarms = [Alarm(code, f"{name}: {self.trouble}")] if self.trouble else []
        alarms += self.peers.alarms() + self._upkeep.alarms() + self._drain.alarms()
        if self.log.volumes.unreadable:
            alarms.append(
                Alarm(
                    Code.DISK_FAULT,
                    f"disk: {len(self.log.volumes.unreadable)} files cannot be read. Check or replace the disk.",
                )
            )
        if 0 < (left_s := self.log.space.time_left_s) < TIME_LEFT_ALARM_S:
            alarms.append(
                Alarm(
                    Code.DISK_FILLING,
                    f"disk: It will be full in about {left_s / 60:.0f} minutes. Check the archive and the link.",
                )
            )
        if self.repair.alone:
            alarms.append(
                Alarm(
                    Code.ONE_COPY,
                    f"copies: {len(self.repair.alone)} batches have one copy, until repair has made another."
                    + " Repair is paused for a restart." * bool(self.repair.paused),
                )
            )
        if self._host.now() < self._unproven_at + UNPROVEN_ALARM_S:
            alarms.append(
                Alarm(
                    Code.ARCHIVE_SETUP,
                    "archive: A peer speaks for the archive without this node's archive.secret, so no pixels are "
                    "trimmed on its word. Give that file to every archive node, and restart them.",
                )
            )
        alarms += self.earlier.alarms() if self.earlier else []
        alarms += self._endorser.alarms() if self._endorser else []
        return alarms + self._host.membership.alarms(self._host.now())

    async def _save(self, _: SaveBatch, payload: memoryview) -> Answer:
        batch = Batch.parse(payload)
        if not batch.header.whole or not batch.pixels_intact():
            raise Corrupt("The batch is cut short or fails its checksum.")
        if batch.header.size_bytes > MAX_BATCH_BYTES:
            raise Refused(f"A batch may hold {MAX_BATCH_BYTES >> 20} MiB. Save fewer records at a time.")
        return BatchSaved(await self.writer.save([batch.records()]))

    async def _copy(self, request: CopyBatches, payload: memoryview) -> Answer:
        self._require_own_name(request.to)
        await self.log.append(request.batches(payload))
        return Copied(self.settings_generation())

    async def _copy_from_archive(self, request: CopyFromArchive, payload: memoryview) -> Answer:
        self._require_own_name(request.to)
        batches = request.batches(payload)
        await self.log.append(await self._endorser.admitted(batches) if self._endorser else batches)
        return Done()

    def _require_own_name(self, addressee: str | None) -> None:
        if addressee not in (None, self._node.name):
            raise Refused(f"The address of {addressee} leads to {self._node.name}.")

    async def _read(self, batches: list[BatchId], *, pixels: bool) -> list[Batch]:
        if self.log.precedence.short and any(stream_kind(one.stream) != Kind.CONTROL_LOG for one in batches):
            await asyncio.sleep(READERS_WAIT_S)
        return await self.log.read(BatchSet.of(batches), pixels=pixels, max_bytes=MAX_FETCH_BYTES)

    async def _fetch_tables(self, request: FetchTables, _: memoryview) -> Answer:
        return pack_tables(await self._read(request.batches, pixels=False))

    async def _fetch(self, request: FetchBatches, _: memoryview) -> Answer:
        batches = await self._read(request.batches, pixels=request.pixels)
        if request.rows is not None:
            batches = [Batch.of(one.header.id, [select_rows(one.records(), request.rows)]) for one in batches]
        parts = [part for batch in batches for part in batch.parts()]
        return Fetched(self._rest_after(sum(map(len, parts))) if request.patient else 0.0), parts

    def _rest_after(self, size_bytes: int) -> float:
        """Holds all patient readers together to a share of a full network, which the ledgers' rows must cross too."""
        now, rates = self._host.now(), [it.copied_per_s for _, it in self.peers.answering() if it.narrow]
        bytes_per_s = max([self.writer.narrow * self.writer.copied.per_s(now), *rates])
        if not bytes_per_s or self._node.role != "edge":
            return 0.0
        rest_s = max(self._readers_rest_until - now, 0) + size_bytes / (READERS_SHARE * bytes_per_s)
        self._readers_rest_until = now + min(rest_s, LONGEST_REST_S)
        return min(rest_s, LONGEST_REST_S)

    async def _pull(self, request: PullBatches, _: memoryview) -> Answer:
        """While it would take from fresh frames, one pull in `PULL_WAITS_S` gets one batch, and the others none.

        The archive asks again for the rest.
        """
        until, max_bytes = self._host.now() + PULL_WAITS_S, MAX_FETCH_BYTES
        while self._takes_from_frames(request.batches) and self.log.precedence.archive_can_wait:
            if (now := self._host.now()) >= until:
                if now < self._slow_pull_at + PULL_WAITS_S:
                    return Pulled()
                self._slow_pull_at, max_bytes = now, 1
                break
            await asyncio.sleep(ASK_EVERY_S)
        batches = await self.log.read_for_archive(request.batches, max_bytes)
        return Pulled(), [part for batch in batches for part in batch.parts()]

    def _takes_from_frames(self, pulled: list[BatchId]) -> bool:
        """A pull needs the network, and the disk only for batches that have left memory."""
        needs_the_disk = not all(batch in self.log.recent for batch in pulled)
        return self.writer.needs_the_network or (needs_the_disk and self.log.times.behind(self._host.now()))

    async def _range(self, request: AskRange, payload: memoryview) -> Answer:
        if request.newest_suffices and self.writer.takes_rows and (newest := self._newest.lately(request)):
            return InRange(BatchSet(), 0, newest=newest)
        found = await self._frame_index.answer(request, payload)
        return (
            found if self.writer.takes_rows else replace(found, unsaved=found.batches & self.writer.deferred)
        )

    async def _sizes(self, request: AskSizes, _: memoryview) -> Answer:
        return BatchSizes(await self.log.sizes(request.batches))

    async def _pulse(self, _: AskPulse, __: memoryview) -> Answer:
        return Pulse(self.log.waited_s, self.log.stalled_s, self.log.times.behind(self._host.now()))

    async def _pause(self, request: PauseRepair, _: memoryview) -> Answer:
        self.peers.excuse(request.names, request.for_s)
        return Done()

    async def _probe(self, _: Probe, __: memoryview) -> Answer:
        return Done()

    async def _holdings(self, request: AskHoldings, _: memoryview) -> Answer:
        if request.archived is not None:
            wanted = self._host.membership.archive_proof(self._node.name, request.after_s)
            if not wanted or hmac.compare_digest(request.proof, wanted):
                self._upkeep.hear_archive(request.archived, request.after_s)
                if request.pixels_lost is not None:
                    self._lost_pixels.hear(request.pixels_lost, request.after_s)
            else:
                self._unproven_at = self._host.now()
        if self.log.hung:
            raise Refused(self.log.hung)
        return Holdings(
            self._node.name,
            self.log.batches,
            self.log.whole,
            self._upkeep.archived if request.archived is None else BatchSet(),
            not self.log.trouble,
            self.pulling,
            self.log.precedence.short and self.log.precedence.archive_can_wait,
            self.log.times.sync_alone_s(self._host.now()),
            members=self._members.known,
            clock_s=self._host.now(),
            device=self.log.space.device,
            unreached=self.unreached,
            copied_per_s=self.writer.copied.per_s(self._host.now()),
            earlier=(self.earlier.digest if self.earlier else "") or UNSET,
            failed=self.log.failed,
            takes_rows=self.log.takes_rows,
            narrow=self.writer.narrow,
            expands=True,
            only_for_hits=self.log.space.only_for_hits,
            deferred=self.writer.deferred,
            under_way=self.writer.under_way,
            alone=self.repair.alone,
            spare_bytes=-self.log.space.excess_bytes,
            pixels_lost=self._lost_pixels.lately,
            pixels_lost_before=self._lost_pixels.last if self._lost_pixels.lately is None else None,
        )

    async def _follow(self, request: FollowLog, connection: Connection) -> None:
        await Feed(self._node.name, self.log, request, self._is_narrow).serve(connection)

    def _is_narrow(self) -> bool:
        """Whether the second copies of any node have lately had to wait for the network."""
        peers = self.peers.by_name.values()
        if self.writer.narrow or any(it.holdings and it.holdings.narrow and it.answering for it in peers):
            self._narrow_at = self._host.now()
        return self._host.now() < self._narrow_at + COMPRESS_FOR_S
