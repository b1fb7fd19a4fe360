"""Giving a second copy to every batch that only this node holds.

The node that has the data pushes it, so it does not matter whether the other was wiped, rolled back, damaged or lost
for good, or whether it knows. A copy in the same rack or machine counts only while no other has room.

What the archive lacks is copied first, and as fast as it can be. What the archive holds twice comes after live frames.
"""

import asyncio
from contextlib import closing
from typing import NoReturn

from beamloop.net.calls import Caller, Done, keep_trying
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.peers import Peer, Peers
from beamloop.storage.protocol import CopyBatches
from beamloop.storage.upkeep import Upkeep

SETTLE_S = 0.25  # Longer than a second copy is normally under way.
ROUND_S = 2.0  # Then it looks again, so that new batches do not wait behind a whole disk.
# On a node that is short of CPU, each step of a copy waits its turn. Several at once get a larger share.
COPIES_AT_ONCE = 4
CHUNK_BYTES = 4 << 20  # Frames that share a sync with these wait until they are written.
COPY_TIMEOUT_S = 5.0
# Archived batches are read for only this share of the time. Reads are slow when the processor or the disk is busy.
ARCHIVED_SHARE = 0.15
ARCHIVED_CHUNK_BYTES = 512 << 10
LONGEST_REST_S = 1.0


class Repair:
    def __init__(self, log: Log, peers: Peers, upkeep: Upkeep) -> None:
        self._log, self._peers, self._upkeep = log, peers, upkeep
        self._host = log.host
        self.alone = BatchSet()  # Known to have no second copy.
        self.repaired_batches = 0

    async def run(self) -> NoReturn:
        await keep_trying(self._round, pause_s=0)

    async def _round(self) -> None:
        held = self._log.batches.copy()
        await asyncio.sleep(SETTLE_S)
        await self._peers.asked_again()
        keepers = self._peers.keepers()
        if (elsewhere := self._peers.vouched_for(keepers)) is None:
            return
        self.alone = (held - elsewhere) & self._log.batches
        now = self._host.now()
        takers = sorted(
            (peer for peer in keepers if peer.accepting), key=lambda peer: now < peer.shunned_until
        )
        if not self.alone or not takers:
            return
        peer, until = takers[0], now + ROUND_S
        async with asyncio.TaskGroup() as tasks:
            for part in filter(None, (self.alone - self._upkeep.archived).split(COPIES_AT_ONCE)):
                tasks.create_task(self._copy_quickly(part, peer, until))
        await self._copy_gently(self.alone, peer, until)

    async def _copy_quickly(self, part: BatchSet, peer: Peer, until: float) -> None:
        with closing(Caller(self._host, peer.node.address)) as caller:
            while self._host.now() < until and (part := (part & self._log.batches) - self._upkeep.archived):
                with_pixels = part & self._log.whole
                batches = await self._log.read(
                    with_pixels or part, pixels=bool(with_pixels), max_bytes=CHUNK_BYTES
                )
                part -= await self._send(batches, peer, caller)

    async def _copy_gently(self, part: BatchSet, peer: Peer, until: float) -> None:
        with closing(Caller(self._host, peer.node.address)) as caller:
            while (began := self._host.now()) < until and (
                part := part & self._log.batches & self._upkeep.archived
            ):
                batches = await self._log.read(part, pixels=False, max_bytes=ARCHIVED_CHUNK_BYTES)
                rest_s = (self._host.now() - began) * (1 / ARCHIVED_SHARE - 1)
                part -= await self._send(batches, peer, caller)
                await asyncio.sleep(min(rest_s, LONGEST_REST_S))

    async def _send(self, batches: list[Batch], peer: Peer, caller: Caller) -> BatchSet:
        payload = [piece for batch in batches for piece in batch.parts()]
        with self._peers.shunned_on_failure(peer.node.name):
            await caller.call(CopyBatches(), Done, *payload, timeout_s=COPY_TIMEOUT_S)
        copied = BatchSet.of(batch.header.id for batch in batches)
        self.alone -= copied
        self.repaired_batches += len(batches)
        return copied
