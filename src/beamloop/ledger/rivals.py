"""What ledgers ask each other: who is fitter to publish, and what was published before the store lost it.

Safety never rests on an answer to the first. One that does not answer is simply left out.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

from beamloop.control.store import Update
from beamloop.errors import BeamloopError
from beamloop.ledger.floor import Floor
from beamloop.model.results import STALE_AFTER_S
from beamloop.net.calls import Caller, Router
from beamloop.net.host import Host
from beamloop.net.wire import Message

M = TypeVar("M", bound=Message)

LOOK_EVERY_S = 0.1
PATIENCE_S = 0.5
LAGGING_S = 0.3  # About twice the usual age. A slow ledger is slow to hand over too, so it starts early.
CLEARLY_FRESHER_S = 0.15
# A standby has less to do, so on an overloaded machine it always looks fitter. After a handover,
# a ledger therefore holds on for this long unless it is about to turn stale.
PATIENT_FOR_S = 30.0


class AskFitness(Message, frozen=True):
    pass


class Fitness(Message, frozen=True):
    sight: int  # The edge nodes that it is reading. 0 until it has first caught up.
    age_s: float  # Of its newest counts.


class AskFloor(Message, frozen=True):
    pass


class FloorEntries(Message, frozen=True):
    entries: dict[str, bytes]


class Rivals:
    def __init__(
        self,
        host: Host,
        addresses: Sequence[str],
        edge_nodes: int,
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
            return self._fitness()

        async def floor(_: AskFloor, __: memoryview) -> FloorEntries:
            return FloorEntries(self._floor.entries())

        router.call(AskFitness, fitness)
        router.call(AskFloor, floor)

    def close(self) -> None:
        for caller in self._callers:
            caller.close()

    async def hear_floors(self) -> None:
        for answer in await self._ask(AskFloor(), FloorEntries):
            self._floor.hear(Update(dict(answer.entries), whole=False))

    async def until_one_is_fitter(self) -> str:
        """Returns the reason, once another ledger is fitter than this one: twice running, unless time is short."""
        before = ""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            reason = await self._compare()
            if reason and (before or self._fitness().age_s > 1.5 * LAGGING_S):
                self._may_lag_until = self._host.now() + PATIENT_FOR_S
                return reason
            before = reason

    async def _compare(self) -> str:
        own = self._fitness()
        patient = self._host.now() < self._may_lag_until
        lagging = own.age_s > (STALE_AFTER_S - LAGGING_S if patient else LAGGING_S)
        if own.sight == self._edge_nodes and not lagging:
            return ""
        others, own = await self._ask(AskFitness(), Fitness), self._fitness()
        if any(other.sight > own.sight and other.age_s < own.age_s + CLEARLY_FRESHER_S for other in others):
            return "another ledger follows more edge nodes"
        if lagging and any(o.sight >= own.sight and o.age_s < own.age_s - CLEARLY_FRESHER_S for o in others):
            return "another ledger's counts are fresher"
        return ""

    async def _ask(self, request: Message, reply: type[M]) -> list[M]:
        async def ask(caller: Caller) -> M | None:
            with suppress(BeamloopError):
                return await caller.call(request, reply, timeout_s=PATIENCE_S)
            return None

        return [answer for answer in await asyncio.gather(*map(ask, self._callers)) if answer is not None]
