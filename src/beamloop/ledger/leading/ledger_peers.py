"""What ledgers ask each other: who is fitter to publish, and what was published before the store lost it."""

from collections.abc import Callable, Sequence, Sized

import msgspec

from beamloop.control.handover import PATIENT_FOR_S, Fitness, Handover
from beamloop.control.store import Update
from beamloop.control.store.protocol import ENTRIES
from beamloop.ledger.publishing.published_high_water import PublishedHighWater
from beamloop.net.calls import Answer, Router
from beamloop.net.host import Host
from beamloop.net.wire import Message

LONGEST_PATIENCE_S = 600.0  # One ledger may have recovered meanwhile, and only leading shows that.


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
        self._led_at = self._patient_until = host.now()

    def register(self, router: Router) -> None:
        async def high_water(_: AskFloor, __: memoryview) -> Answer:
            return FloorEntries(), [msgspec.msgpack.encode(self._high_water.entries())]

        super().register(router)
        router.call(AskFloor, high_water)

    @property
    def has_led_lately(self) -> bool:
        """Then it looks fitter than the leader only because it has less to do."""
        return self._host.now() < self._patient_until

    def note_end_of_tenure(self) -> None:
        self._led_at = self._host.now()
        self._patient_until = self._led_at + PATIENT_FOR_S

    def note_late_results(self) -> None:
        """Whoever leads is late. So if this ledger lost the lease for that, the cause may not have gone."""
        if self.has_led_lately and (now := self._host.now()) < self._led_at + LONGEST_PATIENCE_S:
            self._patient_until = now + PATIENT_FOR_S
            if now < self._may_lag_until:  # It has stood down for being late, and goes on saying so.
                self._may_lag_until = self._patient_until

    async def hear_high_waters(self) -> None:
        for packet in await self._ask(AskFloor(), FloorEntries):
            self._high_water.hear(Update(ENTRIES.decode(packet.payload), whole=False))
