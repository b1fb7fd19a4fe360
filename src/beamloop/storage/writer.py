"""Saving on two nodes. `store` returns only when this node and one other have both synced the batch.

There is no falling back to one copy. A batch that fails may still lie on one or more disks, which does no
harm.
"""

import asyncio
import itertools
from collections.abc import Sequence

from beamloop.errors import BeamloopError, Refused
from beamloop.model.records import BatchId, Kind, Records
from beamloop.net.calls import Done
from beamloop.net.wire import Buffer
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.hedge import abandon, first_success
from beamloop.storage.log import Log
from beamloop.storage.peers import Peer, Peers
from beamloop.storage.signatures import signed
from beamloop.storage.streams import new_stream

# Counted from this node's own sync, so that a stall of storage that all nodes share does not multiply the
# writes.
LEAST_PATIENCE_S = 0.1
MOST_PATIENCE_S = 2.0
# While its own disk is saturated, its partner's probably is too. Another has its own partner's copies to write.
SATURATED_PATIENCE_S = 0.5
# A full network makes copies late, but they keep coming. A partner that confirms none for this long has stopped.
SILENCE_S = 0.25
COPY_TIMEOUT_S = 5.0
MAX_PARTNERS_TRIED = 12
HASH_IN_PLACE_BYTES = 1 << 20


class Writer:
    def __init__(self, log: Log, peers: Peers, place: int) -> None:
        """`place` is the node's, among those of its tier."""
        self._log = log
        self._peers = peers
        self.under_way = BatchSet()
        self._copy_s = 0.0  # How much longer than this node's own sync a second copy has lately taken.
        self._streams = {kind: new_stream(log.host.random, kind, place) for kind in Kind}
        self._sequences = {kind: itertools.count() for kind in Kind}

    @property
    def trouble(self) -> str:
        """Why nothing can be saved for now. Empty if nothing is wrong."""
        if self._log.trouble or any(peer.accepting for peer in self._peers.by_name.values()):
            return self._log.trouble
        return "No other node can take a second copy. At least two must be running, with room on their disks."

    @property
    def sync_s(self) -> float:
        """What the slower of a batch's two syncs takes, however small the batch is."""
        first = [self._peers.by_name[name].holdings for name in self._peers.partners()[:1]]
        own_s = self._log.times.sync_alone_s(self._log.host.now())
        return max([own_s, *(holdings.sync_s for holdings in first if holdings)])

    async def save(self, pieces: Sequence[Records]) -> BatchId:
        """Join pieces of one kind and run into a new batch, and store it."""
        if reason := self._log.closed or self._log.disk_error:
            raise Refused(reason)
        name = BatchId(self._streams[pieces[0].kind], next(self._sequences[pieces[0].kind]))
        if pieces[0].kind == Kind.WITNESS:
            (whole,) = pieces
            pieces = [signed(self._log.host.membership, name, whole)]
        if sum(len(piece.bulk) for piece in pieces) > HASH_IN_PLACE_BYTES:
            await self.store([await self._log.host.offload(Batch.of, name, pieces)])
        else:
            await self.store([Batch.of(name, pieces)])
        return name

    async def store(self, batches: Sequence[Batch], *, patient: bool = False) -> None:
        """Raises a `BeamloopError` unless there are two synced copies.

        With `patient`, a partner that is merely slow is not passed over. That is for batches that nobody waits for.
        """
        parts = [part for batch in batches for part in batch.parts()]
        partners = self._peers.partners()[:MAX_PARTNERS_TRIED]
        if not partners:
            raise Refused(self.trouble)

        async def next_partner(name: str) -> None:
            if name == partners[0]:
                await first_copy
            else:
                self._peers.shun(partners[partners.index(name) - 1])
                await self._copy_to(name, parts)

        first_copy = asyncio.create_task(self._copy_to(partners[0], parts))
        for batch in batches:
            self.under_way.add(batch.header.id)
        try:
            await self._log.append(batches)
            # When every copy is slow, the network is full, and more copies would only make that last.
            saturated = self._log.times.saturated_lately(self._log.host.now())
            least_s = SATURATED_PATIENCE_S if saturated else LEAST_PATIENCE_S
            patience_s = min(max(3 * self._copy_s, least_s), MOST_PATIENCE_S)
            if patient:
                patience_s = COPY_TIMEOUT_S
                await asyncio.wait([first_copy])
            else:
                await self._wait_for(first_copy, self._peers.by_name[partners[0]], patience_s)
            if not first_copy.done() or first_copy.exception():
                failure, at_once = "No node took a second copy", 1 if first_copy.done() else 2
                await first_success(partners, next_partner, patience_s, failure, at_once=at_once)
        finally:
            abandon(first_copy)
            for batch in batches:
                self.under_way.discard(batch.header.id)

    async def _wait_for(self, copy: asyncio.Task[None], partner: Peer, patience_s: float) -> None:
        began = now = self._log.host.now()
        silence_s = SILENCE_S + self._log.sync_s
        while not copy.done():
            if now >= (until := min(began + patience_s, max(began, partner.copied_at) + silence_s)):
                return
            await asyncio.wait([copy], timeout=until - now)
            now = max(self._log.host.now(), until)

    async def _copy_to(self, name: str, parts: Sequence[Buffer]) -> None:
        partner, began = self._peers.by_name[name], self._log.host.now()
        try:
            await partner.copies.call(partner.copy_request, Done, *parts, timeout_s=COPY_TIMEOUT_S)
        except BeamloopError:
            self._peers.shun(name)
            raise
        partner.copied_at = self._log.host.now()
        self._copy_s += 0.2 * (partner.copied_at - began - self._log.sync_s - self._copy_s)
