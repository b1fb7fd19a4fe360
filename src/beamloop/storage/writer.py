"""Saving on two nodes. `store` returns only when this node and one other have both synced the batch.

There is no falling back to one copy. A batch that fails may still lie on one or more disks, which does no
harm.
"""

import asyncio
import itertools
from collections.abc import Sequence

from beamloop.errors import Refused
from beamloop.model.records import BatchId, Kind, Records
from beamloop.net.calls import Done
from beamloop.storage.batch import Batch
from beamloop.storage.hedge import abandon, first_success
from beamloop.storage.log import Log
from beamloop.storage.peers import Peers
from beamloop.storage.protocol import CopyBatches
from beamloop.storage.streams import new_stream

# Counted from this node's own sync, so that a stall of storage that all nodes share does not multiply the
# writes.
LEAST_PATIENCE_S = 0.1
MOST_PATIENCE_S = 2.0
COPY_TIMEOUT_S = 5.0
MAX_PARTNERS_TRIED = 12
HASH_IN_PLACE_BYTES = 1 << 20


class Writer:
    def __init__(self, log: Log, peers: Peers, place: int) -> None:
        """`place` is the node's, among those of its tier."""
        self._log = log
        self._peers = peers
        self._copy_s = 0.0  # How much longer than this node's own sync a second copy has lately taken.
        self._streams = {kind: new_stream(log.host.random, kind, place) for kind in Kind}
        self._sequences = {kind: itertools.count() for kind in Kind}

    @property
    def trouble(self) -> str:
        """Why nothing can be saved for now. Empty if nothing is wrong."""
        if self._log.trouble or any(peer.accepting for peer in self._peers.by_name.values()):
            return self._log.trouble
        return "No other node can take a second copy. At least two must be running, with room on their disks."

    async def save(self, pieces: Sequence[Records]) -> BatchId:
        """Join pieces of one kind and run into a new batch, and store it."""
        if self._log.disk_error:
            raise Refused(self._log.disk_error)
        name = BatchId(self._streams[pieces[0].kind], next(self._sequences[pieces[0].kind]))
        if sum(len(piece.bulk) for piece in pieces) > HASH_IN_PLACE_BYTES:
            await self.store([await self._log.host.offload(Batch.of, name, pieces)])
        else:
            await self.store([Batch.of(name, pieces)])
        return name

    async def store(self, batches: Sequence[Batch]) -> None:
        """Raises a `BeamloopError` unless there are two synced copies."""
        parts = [part for batch in batches for part in batch.parts()]
        partners = self._peers.partners()[:MAX_PARTNERS_TRIED]
        if not partners:
            raise Refused(self.trouble)

        async def copy_to(name: str) -> None:
            began = self._log.host.now()
            with self._peers.shunned_on_failure(name):
                await self._peers.by_name[name].copies.call(
                    CopyBatches(), Done, *parts, timeout_s=COPY_TIMEOUT_S
                )
            self._copy_s += 0.2 * (self._log.host.now() - began - self._log.sync_s - self._copy_s)

        async def next_partner(name: str) -> None:
            if name == partners[0]:
                await first_copy
            else:
                self._peers.shun(partners[partners.index(name) - 1])
                await copy_to(name)

        first_copy = asyncio.create_task(copy_to(partners[0]))
        try:
            await self._log.append(batches)
            # When every copy is slow, the network is full, and more copies would only make that last.
            patience_s = min(max(3 * self._copy_s, LEAST_PATIENCE_S), MOST_PATIENCE_S)
            await first_success(partners, next_partner, patience_s, "No node took a second copy")
        finally:
            abandon(first_copy)
