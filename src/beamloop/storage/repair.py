"""Giving a second copy to every batch that only this node holds.

The node that has the data pushes it, so it does not matter whether the other was wiped, rolled back, damaged or lost
for good, or whether it knows. A copy in the same rack or machine counts only while no other has room.
"""

import asyncio
from contextlib import closing
from typing import NoReturn

from beamloop.net.calls import Caller, Done, keep_trying
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.peers import Peer, Peers
from beamloop.storage.protocol import CopyBatches
from beamloop.storage.upkeep import Upkeep

SETTLE_S = 0.25  # Longer than a second copy is normally under way.
ROUND_S = 2.0  # Then it looks again, so that new batches do not wait behind a whole disk.
CHUNK_BYTES = 8 << 20  # One at a time. Frames that share a sync with it wait about this long.
COPY_TIMEOUT_S = 5.0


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
        if self.alone and takers:
            await self._copy_to(takers[0], until=now + ROUND_S)

    async def _copy_to(self, peer: Peer, until: float) -> None:
        with closing(Caller(self._host, peer.node.address)) as caller:
            while self._host.now() < until:
                with_pixels = (self.alone & self._log.whole) - self._upkeep.archived
                batches = await self._log.read(
                    with_pixels or self.alone, pixels=bool(with_pixels), max_bytes=CHUNK_BYTES
                )
                if not batches:
                    return
                parts = [part for batch in batches for part in batch.parts()]
                with self._peers.shunned_on_failure(peer.node.name):
                    await caller.call(CopyBatches(), Done, *parts, timeout_s=COPY_TIMEOUT_S)
                self.alone -= BatchSet.of(batch.header.id for batch in batches)
                self.repaired_batches += len(batches)
