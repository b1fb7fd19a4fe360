"""A node that leaves copies its batches to those that stay, until two of them, in two racks, hold each one.

Its own copies count until it is retired, so nothing is down to one copy meanwhile, and repair has nothing to do. It
deletes nothing. A retired node that comes back with a batch that the others lack hands that over in the same way.
"""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from typing import NoReturn

from beamloop.config.members import Stage
from beamloop.errors import BeamloopError
from beamloop.model.alarms import Alarm, Code
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import held_apart
from beamloop.storage.log import Log
from beamloop.storage.peers import POLL_S, Peer, Peers, places_among
from beamloop.storage.placement import in_order_of_preference
from beamloop.storage.upkeep.repair import ARCHIVED_CHUNK_BYTES

CHUNK_BYTES = 2 * ARCHIVED_CHUNK_BYTES  # Frames that share a sync with these wait until they are written.
ROUND_S = 5.0  # Then the peers' holdings are compared again.
BUSY_REST_S = 0.5  # After each chunk for a node whose frames come first.


class Drain:
    """Idle on a node that has not been told to leave."""

    def __init__(self, log: Log, peers: Peers) -> None:
        self._log, self._peers = log, peers
        self._host, self._members = log.host, log.host.membership.members
        self._left = 0  # Of a count that began after it was retired. One from before is out of date by then.

    def alarms(self) -> list[Alarm]:
        if self._left and self._members.known.stage(self._host.name) == Stage.RETIRED:
            return [
                Alarm(
                    Code.HANDING_OVER,
                    f"retired: It holds {self._left} batches that are not on two other nodes, and is handing them "
                    "over. Leave it running.",
                )
            ]
        return []

    async def run(self) -> NoReturn:
        while True:
            while (known := self._members.known).stage(self._host.name) <= Stage.ACTIVE:
                await self._members.changed_from(known)
            await asyncio.sleep(POLL_S)
            await self._peers.asked_again()
            if self._peers.advertised_by(staying := self._peers.staying()) is not None:
                await self._round(staying, is_retired=known.stage(self._host.name) == Stage.RETIRED)

    async def _round(self, staying: list[Peer], *, is_retired: bool) -> None:
        """Gives each batch that needs it one more copy. Pixels go along unless they would be trimmed."""
        places, answers = places_among(staying), {it: it.holdings for it in staying if it.answering}
        whole = {peer: holdings.whole for peer, holdings in answers.items() if holdings}
        held = {peer: holdings.batches for peer, holdings in answers.items() if holdings}

        def twice(holdings: dict[Peer, BatchSet]) -> BatchSet:
            return held_apart({peer.node.name: its for peer, its in holdings.items()}, places)

        # The archive tells a retired node nothing.
        archived = BatchSet.union(holdings.archived for holdings in answers.values() if holdings)
        with_pixels = self._log.whole - (archived & twice(held)) - twice(whole)
        without = self._log.batches - with_pixels - twice(held)
        self._left = len(with_pixels) + len(without) if is_retired else 0
        async with asyncio.TaskGroup() as copies:
            for wanted, holdings, pixels in (
                (with_pixels - archived, whole, True),
                (with_pixels & archived, held, True),
                (without, held, False),
            ):
                for taker, share in _shares(wanted, holdings, places):
                    copies.create_task(self._copy(share, taker, pixels, archived))

    async def _copy(self, wanted: BatchSet, taker: Peer, pixels: bool, archived: BatchSet) -> None:
        until = self._host.now() + ROUND_S
        with taker.transfer() as caller, suppress(BeamloopError):
            while self._host.now() < until and (
                batches := await self._log.read(wanted, pixels=pixels, max_bytes=CHUNK_BYTES)
            ):
                parts = [part for it in taker.fitted(batches, archived) for part in it.parts()]
                await taker.take(caller, parts)
                wanted -= BatchSet.of(batch.header.id for batch in batches)
                if taker.holdings and taker.holdings.busy:
                    await asyncio.sleep(BUSY_REST_S)


def _shares(
    wanted: BatchSet, holdings: dict[Peer, BatchSet], places: dict[str, str]
) -> Iterator[tuple[Peer, BatchSet]]:
    """What a peer holds goes to the partner that it would choose itself, unless that one has it too."""
    takers = {peer.node: peer for peer in holdings if peer.accepting}
    for holder, held in holdings.items():
        partners = in_order_of_preference(holder.node, [peer.node for peer in holdings])
        apart = (it for it in partners if places[it.name] != places[holder.node.name])
        taker = next(filter(None, map(takers.get, apart)), None)
        if taker and (share := (wanted & held) - holdings[taker]):
            yield taker, share
        wanted -= held
    if wanted and takers:
        yield next(iter(takers.values())), wanted
