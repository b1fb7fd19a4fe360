"""Giving a second copy to every batch that only this node holds.

The node that has the data pushes it, so it does not matter whether the other was wiped, rolled back, damaged or lost
for good, or whether it knows. A copy in the same rack or machine counts only while no other has room.

What the archive lacks is copied first, newest first, and as fast as it can be: copying never stops for the next
comparison. What the archive has lately said it holds twice comes after live frames.

What a node finds with one copy when it starts is mostly what it had kept on a full network. While that may still be
full, those batches go one by one with rests between, and so take about a quarter of the link.

While no node has room for pixels, the batches that never have any are still copied: rows, outcomes and the control log.

A pause puts off only the copying. The batches still count as having one copy.
"""

import asyncio
import math
from contextlib import ExitStack
from functools import partial

from beamloop.errors import BeamloopError
from beamloop.model.records import Kind
from beamloop.net.calls import Caller, keep_trying
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.peers import SHUN_S, Peer, Peers
from beamloop.storage.segment import ids_of
from beamloop.storage.streams import of_streams, stream_kind
from beamloop.storage.upkeep.census import Census
from beamloop.storage.upkeep.chores import Upkeep
from beamloop.storage.writer import Writer

SETTLE_S = 0.25  # Longer than a second copy is normally under way.
# On a node that is short of CPU, each step of a copy waits its turn. Large ones, several at once, get a larger share.
COPIES_AT_ONCE = 4
CHUNK_BYTES = 8 << 20  # Frames that share a sync with these wait until they are written.
FEW_BATCHES = 16
# Archived batches are read for only this share of the time. Reads are slow when the processor or the disk is busy.
ARCHIVED_SHARE = 0.15
ARCHIVED_CHUNK_BYTES = 2 << 20
LONGEST_REST_S = 1.0
# From a start. By then lanes have come back, and a full network has shown itself.
NETWORK_KNOWN_AFTER_S = 2.0


class Repair:
    def __init__(self, log: Log, peers: Peers, upkeep: Upkeep, writer: Writer) -> None:
        self._log, self._peers, self._upkeep, self._writer = log, peers, upkeep, writer
        self._host = log.host
        self.alone = BatchSet()  # Known to have no second copy.
        self.paused = BatchSet()  # Those of them whose second copy is on a node that is expected back.
        self.repaired_batches = 0
        self._census, self._answered, self._tier = Census(), Census(), Census()
        self._settled: BatchSet | None = None  # What it held when the last comparison began.
        self._inherited: BatchSet | None = (
            None  # Of what the others held then, at the first: all not yet seen twice.
        )
        self._alone_at_start: BatchSet | None = None
        self._started_at = self._host.now()
        self._under_way = BatchSet()
        self._copied = BatchSet()  # Since the comparison began, so the peers' answers may not show them yet.
        self._failed_at: dict[Peer, float] = {}
        self._choosing = asyncio.Lock()
        self._compared = asyncio.Event()

    @property
    def pressing(self) -> bool:
        """Whether confirmed batches that have one copy anywhere are being copied, and more than a few are left."""
        return bool(self._under_way) and len(self._urgent()) > FEW_BATCHES

    def single_copies(self) -> int | None:
        """How many batches are not known to have a second copy now. None until the nodes have been compared.

        A node that has just started counts those of the others too. They may not know yet that it has lost them.
        """
        if self._settled is None:
            return None
        keepers = (peer for peer in self._peers.keepers() if peer.answering)
        elsewhere = self._answered.take({it.node.name: it.holdings.batches for it in keepers if it.holdings})
        doubtful = (self._settled & self._log.batches) - elsewhere.once
        return len(doubtful | self._writer.deferred | (self._inherited or BatchSet()))

    async def run(self) -> None:
        self._started_at = self._host.now()
        async with asyncio.TaskGroup() as tasks:
            for copier in range(COPIES_AT_ONCE):
                tasks.create_task(keep_trying(partial(self._copy_quickly, copier), pause_s=0))
            tasks.create_task(keep_trying(self._copy_gently, pause_s=0))
            while True:
                await self._compare()

    async def _compare(self) -> None:
        held, self._copied = self._log.batches - self._writer.under_way - self._writer.deferred, BatchSet()
        await asyncio.sleep(SETTLE_S)
        await self._peers.asked_again()
        if (elsewhere := self._peers.advertised_by(self._peers.keepers())) is not None:
            # A second copy may be synced long before the first, which waits for a slow disk.
            coming = BatchSet.union(it.under_way for _, it in self._peers.answering())
            self.alone = (
                held - self._census.take(elsewhere).once - self._copied - coming
            ) & self._log.batches
            self.paused = self.alone & self._peers.expected_back()
            if self._alone_at_start is None:
                self._alone_at_start = self.alone.copy()
            if self.alone - self.paused:
                self._compared.set()
                self._compared.clear()
            if self._count_inherited():
                self._settled = held

    def _count_inherited(self) -> bool:
        """False while a peer may yet answer for the first time."""
        if self._inherited is None or self._inherited:
            if (held := self._peers.advertised_by(self._peers.by_name.values())) is None:
                return False
            tier = self._tier.take(held | {"": self._log.batches.copy()})
            self._inherited = (tier.once & (self._inherited or tier.once)) - tier.twice
        return True

    async def _copy_quickly(self, copier: int) -> None:
        await self._compared.wait()
        with ExitStack() as stack:
            callers: dict[Peer, Caller] = {}
            while peer := self._taker() or self._taker(of_rows=True):
                async with self._choosing:
                    wanted = self._urgent() - self._under_way
                    sparing = (
                        self._writer.narrow or self._host.now() < self._started_at + NETWORK_KNOWN_AFTER_S
                    )
                    if sparing and (pressing := wanted - (self._alone_at_start or BatchSet())):
                        wanted, sparing = pressing, False
                    if not peer.accepting:
                        wanted = of_streams(wanted, lambda stream: stream_kind(stream) != Kind.FRAMES)
                    if not wanted or (sparing and copier):
                        return
                    with_pixels = wanted & self._log.whole
                    pixels = bool(with_pixels)
                    segment, entries = await self._log.choose(
                        with_pixels or wanted, pixels=pixels, max_bytes=1 if sparing else CHUNK_BYTES
                    )
                    self._under_way.update(chosen := ids_of(entries))
                if peer not in callers:
                    callers[peer] = stack.enter_context(peer.transfer())
                began = self._host.now()
                try:
                    batches = await self._log.read_entries(segment, entries, pixels=pixels)
                    await self._send(batches, peer, callers[peer])
                finally:
                    self._under_way -= chosen
                if sparing:
                    await asyncio.sleep(min(self._host.now() - began, LONGEST_REST_S))

    async def _copy_gently(self) -> None:
        await self._compared.wait()
        if peer := self._taker():
            with peer.transfer() as caller:
                while (
                    peer is self._taker()
                    and not self._urgent()
                    and (wanted := (self.alone - self.paused) & self._log.batches)
                ):
                    began = self._host.now()
                    whole = wanted & self._log.whole
                    batches = await self._log.read(
                        whole or wanted, pixels=bool(whole), max_bytes=ARCHIVED_CHUNK_BYTES
                    )
                    read_s = self._host.now() - began
                    archived = self._upkeep.archived  # The word may have lapsed meanwhile.
                    await self._send(peer.fitted(batches, archived), peer, caller)
                    next_at = began + min(read_s / ARCHIVED_SHARE, read_s + LONGEST_REST_S)
                    await asyncio.sleep(max(next_at - self._host.now(), 0))

    def _urgent(self) -> BatchSet:
        return (self.alone - self.paused - self._upkeep.archived) & self._log.batches

    def _taker(self, *, of_rows: bool = False) -> Peer | None:
        lately = self._host.now() - SHUN_S
        takers = (peer for peer in self._peers.keepers() if (peer.takes_rows if of_rows else peer.accepting))
        return min(takers, key=lambda peer: self._failed_at.get(peer, -math.inf) > lately, default=None)

    async def _send(self, batches: list[Batch], peer: Peer, caller: Caller) -> None:
        payload = [piece for batch in batches for piece in batch.parts()]
        try:
            await peer.take(caller, payload)
        except BeamloopError:
            self._failed_at[peer] = self._host.now()
            raise
        copied = BatchSet.of(batch.header.id for batch in batches)
        self.alone -= copied
        self._copied.update(copied)
        self.repaired_batches += len(batches)
