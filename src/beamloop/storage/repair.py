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
# On a node that is short of CPU, each step of a copy waits its turn. Several at once get a larger share.
COPIES_AT_ONCE = 4
CHUNK_BYTES = 4 << 20  # Frames that share a sync with these wait until they are written.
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
            async with asyncio.TaskGroup() as tasks:
                for part in self.alone.split(COPIES_AT_ONCE):
                    tasks.create_task(self._copy(part, takers[0], until=now + ROUND_S))

    async def _copy(self, part: BatchSet, peer: Peer, until: float) -> None:
        with closing(Caller(self._host, peer.node.address)) as caller:
            while self._host.now() < until:
                with_pixels = (part & self._log.whole) - self._upkeep.archived
                batches = await self._log.read(
                    with_pixels or part, pixels=bool(with_pixels), max_bytes=CHUNK_BYTES
                )
                if not batches:
                    return
                payload = [piece for batch in batches for piece in batch.parts()]
                with self._peers.shunned_on_failure(peer.node.name):
                    await caller.call(CopyBatches(), Done, *payload, timeout_s=COPY_TIMEOUT_S)
                copied = BatchSet.of(batch.header.id for batch in batches)
                part -= copied
                self.alone -= copied
                self.repaired_batches += len(batches)
