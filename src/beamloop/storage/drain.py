"""A node that leaves copies its batches to those that stay, until two of them hold each one.

Its own copies count until it is retired, so nothing is down to one copy meanwhile, and repair has nothing to do. It
deletes nothing. A retired node that comes back with a batch that the others lack hands that over in the same way.
"""

import asyncio
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from typing import NoReturn

from beamloop.config.members import Stage
from beamloop.errors import BeamloopError
from beamloop.net.calls import Caller, Done
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.peers import POLL_S, Peer, Peers
from beamloop.storage.placement import in_order_of_preference
from beamloop.storage.repair import ARCHIVED_CHUNK_BYTES, COPY_TIMEOUT_S

CHUNK_BYTES = 2 * ARCHIVED_CHUNK_BYTES  # Frames that share a sync with these wait until they are written.
ROUND_S = 5.0  # Then the peers' holdings are compared again.
BUSY_REST_S = 0.5  # After each chunk for a node whose frames come first.


def held_twice(holdings: Iterable[BatchSet]) -> BatchSet:
    once, twice = BatchSet(), BatchSet()
    for held in holdings:
        twice.update(once & held)
        once.update(held)
    return twice


class Drain:
    """Idle on a node that has not been told to leave."""

    def __init__(self, log: Log, peers: Peers) -> None:
        self._log, self._peers = log, peers
        self._host, self._members = log.host, log.host.membership.members
        self._left = 0

    def alarms(self) -> list[str]:
        if self._left and self._members.known.stage(self._host.name) == Stage.RETIRED:
            return [
                f"retired: It holds {self._left} batches that are not on two other nodes, and is handing them "
                "over. Leave it running."
            ]
        return []

    async def run(self) -> NoReturn:
        while True:
            while (known := self._members.known).stage(self._host.name) <= Stage.ACTIVE:
                await self._members.changed_from(known)
            await asyncio.sleep(POLL_S)
            await self._peers.asked_again()
            staying = [it for name, it in self._peers.by_name.items() if known.stage(name) == Stage.ACTIVE]
            if self._peers.vouched_for(staying) is not None:
                await self._round([peer for peer in staying if self._peers.is_believed(peer)])

    async def _round(self, staying: list[Peer]) -> None:
        """Gives each batch that needs it one more copy. Pixels go along unless the archive has them twice."""
        whole = {peer: peer.holdings.whole for peer in staying if peer.holdings}
        held = {peer: peer.holdings.batches for peer in staying if peer.holdings}
        # The archive tells a retired node nothing.
        archived = BatchSet.union(peer.holdings.archived for peer in staying if peer.holdings)
        with_pixels = self._log.whole - archived - held_twice(whole.values())
        without = self._log.batches - with_pixels - held_twice(held.values())
        self._left = len(with_pixels) + len(without)
        async with asyncio.TaskGroup() as copies:
            for wanted, holdings, pixels in ((with_pixels, whole, True), (without, held, False)):
                for taker, share in _shares(wanted, holdings):
                    copies.create_task(self._copy(share, taker, pixels))

    async def _copy(self, wanted: BatchSet, taker: Peer, pixels: bool) -> None:
        until = self._host.now() + ROUND_S
        with closing(Caller(self._host, taker.node.address)) as caller, suppress(BeamloopError):
            while self._host.now() < until and (
                batches := await self._log.read(wanted, pixels=pixels, max_bytes=CHUNK_BYTES)
            ):
                parts = [part for it in batches for part in (it if pixels else it.trimmed()).parts()]
                await caller.call(taker.copy_request, Done, *parts, timeout_s=COPY_TIMEOUT_S)
                wanted -= BatchSet.of(batch.header.id for batch in batches)
                if taker.holdings and taker.holdings.busy:
                    await asyncio.sleep(BUSY_REST_S)


def _shares(wanted: BatchSet, holdings: dict[Peer, BatchSet]) -> Iterator[tuple[Peer, BatchSet]]:
    """What one peer holds goes to the partner that it would choose itself. No two peers hold one of `wanted`."""
    takers = {peer.node: peer for peer in holdings if peer.accepting}
    for holder, held in holdings.items():
        partners = in_order_of_preference(holder.node, [peer.node for peer in holdings])
        if (share := wanted & held) and (taker := next(filter(None, map(takers.get, partners)), None)):
            yield taker, share
        wanted -= held
    if wanted and takers:
        yield next(iter(takers.values())), wanted
