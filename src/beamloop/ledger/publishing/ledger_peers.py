"""What ledgers ask each other: who is fitter to publish, and what was published before the store lost it."""

from collections.abc import Callable, Sequence, Sized

import msgspec

from beamloop.control.handover import Fitness, Handover
from beamloop.control.store import Update
from beamloop.control.store.protocol import ENTRIES
from beamloop.ledger.publishing.published_high_water import PublishedHighWater
from beamloop.net.calls import Answer, Router
from beamloop.net.host import Host
from beamloop.net.wire import Message


class AskFloor(Message, frozen=True):
    pass


class FloorEntries(Message, frozen=True):
    """What a ledger has seen published.

    The entries are in the payload, since those of a day are too many for a body.
    """


class LedgerPeers(Handover):
    def __init__(
        self,
        host: Host,
        addresses: Sequence[str],
        edge_nodes: Sized,
        high_water: PublishedHighWater,
        fitness: Callable[[], Fitness],
    ) -> None:
        super().__init__(host, addresses, fitness, edge_nodes)
        self._high_water = high_water
        self.fitness = fitness

    def register(self, router: Router) -> None:
        async def high_water(_: AskFloor, __: memoryview) -> Answer:
            return FloorEntries(), [msgspec.msgpack.encode(self._high_water.entries())]

        super().register(router)
        router.call(AskFloor, high_water)

    async def hear_high_waters(self) -> None:
        for packet in await self._ask(AskFloor(), FloorEntries):
            self._high_water.hear(Update(ENTRIES.decode(packet.payload), whole=False))
