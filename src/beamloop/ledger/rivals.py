"""What ledgers ask each other: who is fitter to publish, and what was published before the store lost it.

Safety never rests on an answer to the first. One that does not answer is simply left out.
"""

import asyncio
from collections.abc import Callable, Sequence, Sized
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from beamloop.control.store import Update
from beamloop.control.store.protocol import ENTRIES
from beamloop.errors import BeamloopError
from beamloop.ledger.floor import Floor
from beamloop.model.results import STALE_AFTER_S
from beamloop.net.calls import Answer, Caller, Router, expect
from beamloop.net.host import Host
from beamloop.net.wire import Message, Packet

LOOK_EVERY_S = 0.1
PATIENCE_S = 0.5
LAGGING_S = 0.3  # About twice the usual age. A slow ledger is slow to hand over too, so it starts early.
CLEARLY_FRESHER_S = 0.15
LOOKS_TO_BE_SURE = 3  # After one long step, a ledger looks unfit until it has read what arrived meanwhile.
HAND_OVER_AT_S = STALE_AFTER_S / 2
# A standby has less to do, so on an overloaded machine it always looks fitter. For this long after a handover,
# neither ledger therefore gives up the lease unless it is about to turn stale.
PATIENT_FOR_S = 30.0
PATIENT_HAND_OVER_AT_S = 0.8 * STALE_AFTER_S


class AskFitness(Message, frozen=True):
    pass


class Fitness(Message, frozen=True):
    sight: int  # The edge nodes that it is reading. 0 until it has first caught up.
    age_s: float  # Of its newest counts.
    stood_down: bool = False  # Within `PATIENT_FOR_S`.


class AskFloor(Message, frozen=True):
    pass


class FloorEntries(Message, frozen=True):
    """They are in the payload, since those of a day are too many for a body."""


class Rivals:
    def __init__(
        self,
        host: Host,
        addresses: Sequence[str],
        edge_nodes: Sized,
        floor: Floor,
        fitness: Callable[[], Fitness],
    ) -> None:
        self._host = host
        self._callers = [Caller(host, address) for address in addresses]
        self._edge_nodes = edge_nodes
        self._floor = floor
        self._fitness = fitness
        self._may_lag_until = host.now()

    def register(self, router: Router) -> None:
        async def fitness(_: AskFitness, __: memoryview) -> Fitness:
            return self._own()

        async def floor(_: AskFloor, __: memoryview) -> Answer:
            return FloorEntries(), [msgspec.msgpack.encode(self._floor.entries())]

        router.call(AskFitness, fitness)
        router.call(AskFloor, floor)

    def close(self) -> None:
        for caller in self._callers:
            caller.close()

    async def hear_floors(self) -> None:
        for packet in await self._ask(AskFloor(), FloorEntries):
            self._floor.hear(Update(ENTRIES.decode(packet.payload), whole=False))

    async def until_one_is_fitter(self) -> str:
        """Returns the reason, once another ledger has been fitter for several looks running, and that matters."""
        looks = 0
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            reason, matters = await self._compare()
            looks = looks + 1 if reason else 0
            if matters and looks >= LOOKS_TO_BE_SURE:
                self._may_lag_until = self._host.now() + PATIENT_FOR_S
                return reason

    async def _compare(self) -> tuple[str, bool]:
        """Why another ledger is fitter, if one is, and whether that is worth a handover."""
        own = self._own()
        if own.sight == len(self._edge_nodes) and own.age_s <= LAGGING_S:
            return "", False
        others = [expect(packet, Fitness) for packet in await self._ask(AskFitness(), Fitness)]
        own = self._own()
        if any(other.sight > own.sight and other.age_s < own.age_s + CLEARLY_FRESHER_S for other in others):
            return "another ledger follows more edge nodes", True
        fresher = [it for it in others if it.sight >= own.sight and it.age_s < own.age_s - CLEARLY_FRESHER_S]
        if own.age_s <= LAGGING_S or not fresher:
            return "", False
        patient = own.stood_down or all(other.stood_down for other in fresher)
        limit_s = PATIENT_HAND_OVER_AT_S if patient else HAND_OVER_AT_S
        return "another ledger's counts are fresher", own.age_s > limit_s

    def _own(self) -> Fitness:
        return replace(self._fitness(), stood_down=self._host.now() < self._may_lag_until)

    async def _ask(self, request: Message, reply: type[Message]) -> list[Packet]:
        async def ask(caller: Caller) -> Packet | None:
            with suppress(BeamloopError):
                expect(packet := await caller.exchange(request, timeout_s=PATIENCE_S), reply)
                return packet
            return None

        return [answer for answer in await asyncio.gather(*map(ask, self._callers)) if answer is not None]
