"""When the holder of a lease hands it to a standby that is fitter for the work. Agents and ledgers share the rule.

The holder decides, and asks the others only while it lacks something itself. Equals never hand over, so the lease
stays where it is when all have the same fault. Safety never rests on an answer.

A holder that lacks a path and cannot ask every standby writes its fitness into the lease. They then decide.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Sequence, Sized
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from beamloop.control.lease import Holder, Lease
from beamloop.errors import BeamloopError
from beamloop.model.results import STALE_AFTER_S
from beamloop.net.calls import Caller, Router, expect
from beamloop.net.host import Host
from beamloop.net.wire import Message, Packet

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.1
PATIENCE_S = 0.5
LAGGING_S = 0.3  # About twice the usual age. A slow ledger is slow to hand over too, so it starts early.
CLEARLY_FRESHER_S = 0.15
LOOKS_TO_BE_SURE = 3  # After one long step, a ledger looks unfit until it has read what arrived meanwhile.
PATH_MISSED_FOR_S = 1.0  # Two nodes notice at different times that a peer has gone, or has come back.
HAND_OVER_AT_S = STALE_AFTER_S / 2
# A standby has less to do, so on an overloaded machine it always looks fitter. For this long after a handover,
# neither ledger therefore gives up the lease unless it is about to turn stale.
PATIENT_FOR_S = 30.0
PATIENT_HAND_OVER_AT_S = 0.8 * STALE_AFTER_S
BOTH_SLOW_HAND_OVER_AT_S = 3 * STALE_AFTER_S  # Once both have stood down, it is leading that makes them slow.


class AskFitness(Message, frozen=True):
    pass


class Fitness(Message, frozen=True):
    """How well a node can do the holder's work. Only a ledger has `sight` and `age_s`."""

    sight: int = 0  # The edge nodes that it is reading. 0 until it has first caught up.
    age_s: float = 0.0  # Of its newest counts.
    paths: tuple[
        bool, ...
    ] = ()  # Whether it reaches each peer that the work needs. Each outweighs all later ones.
    stood_down: bool = (
        False  # For its `sight` or its `age_s`, within `PATIENT_FOR_S`. `Handover` fills it in.
    )
    name: str = ""  # Likewise.
    has_a_try_left: bool = (
        False  # Likewise. It has not stood down twice in a row, so its fault may have passed.
    )


class _Fitter(NamedTuple):
    name: str
    reason: str
    is_urgent: bool = True


class Handover:
    """One node's side of the rule: it tells its fitness, and hands the lease over while it holds it."""

    def __init__(
        self, host: Host, addresses: Sequence[str], fitness: Callable[[], Fitness], edge_nodes: Sized = ()
    ) -> None:
        """`addresses` are those of the role's other nodes. Full `sight` is the number of `edge_nodes`."""
        self._host = host
        self._callers = [Caller(host, address) for address in addresses]
        self._edge_nodes = edge_nodes
        self._fitness = fitness
        self._may_lag_until = self._equal_at = self._looked_at = host.now()
        self._all_answered = self._has_a_try_left = True

    def register(self, router: Router) -> None:
        async def fitness(_: AskFitness, __: memoryview) -> Fitness:
            return self._own()

        router.call(AskFitness, fitness)

    def close(self) -> None:
        for caller in self._callers:
            caller.close()

    async def work_while_fittest(
        self, lease: Lease, work: Coroutine[Any, Any, None], must_stay: Callable[[], bool] = lambda: False
    ) -> None:
        """Run `work` until another node is fitter, then cancel it and hand over. Raises like `Lease.release`.

        While `must_stay` is true, a lost path causes no handover.
        """

        def told() -> bytes:
            if self._all_answered or all((own := self._own()).paths) or must_stay():
                return b""
            return msgspec.json.encode(own)

        lease.fitness, self._all_answered = told, True
        async with asyncio.TaskGroup() as tasks:
            working = tasks.create_task(work)
            fitter = await self._until_one_is_fitter(must_stay)
            log.warning("standing down, since %s %s", fitter.name, fitter.reason)
            working.cancel()
        await lease.release(fitter.name)

    async def is_cut_off(self, holder: Holder) -> bool:
        """For `lease.lead`: whether the holder has said for a while that it lacks a path which this standby has."""
        now, theirs = self._host.now(), holder.fitness and msgspec.json.decode(holder.fitness, type=Fitness)
        if not (theirs and _better_connected(theirs, [self._own()])) or now > self._looked_at + PATIENCE_S:
            self._equal_at = now
        self._looked_at = now
        return now >= self._equal_at + PATH_MISSED_FOR_S

    async def _until_one_is_fitter(self, must_stay: Callable[[], bool]) -> _Fitter:
        lagging_looks = cut_off_looks = 0
        cut_off_since = 0.0
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            others = await self._others_if_unfit()
            fresher, connected = _fresher(self._own(), others), _better_connected(self._own(), others)
            lagging_looks = lagging_looks + 1 if fresher else 0
            cut_off_looks = cut_off_looks + 1 if connected else 0
            if fresher and fresher.is_urgent and lagging_looks >= LOOKS_TO_BE_SURE:
                self._has_a_try_left = self._host.now() >= self._may_lag_until
                self._may_lag_until = self._host.now() + PATIENT_FOR_S
                return fresher
            if cut_off_looks == 1:
                cut_off_since = self._host.now()
            has_lasted = self._host.now() >= cut_off_since + PATH_MISSED_FOR_S
            if connected and has_lasted and cut_off_looks >= LOOKS_TO_BE_SURE and not must_stay():
                return connected

    async def _others_if_unfit(self) -> list[Fitness]:
        own = self._own()
        if all(own.paths) and own.sight == len(self._edge_nodes) and own.age_s <= LAGGING_S:
            self._all_answered = True
            return []
        answers = await self._ask(AskFitness(), Fitness)
        self._all_answered = len(answers) == len(self._callers)
        return [expect(packet, Fitness) for packet in answers]

    def _own(self) -> Fitness:
        stood_down = self._host.now() < self._may_lag_until
        return replace(
            self._fitness(), stood_down=stood_down, name=self._host.name, has_a_try_left=self._has_a_try_left
        )

    async def _ask(self, request: Message, reply: type[Message]) -> list[Packet]:
        async def ask(caller: Caller) -> Packet | None:
            with suppress(BeamloopError):
                expect(packet := await caller.exchange(request, timeout_s=PATIENCE_S), reply)
                return packet
            return None

        return [answer for answer in await asyncio.gather(*map(ask, self._callers)) if answer is not None]


def _fresher(own: Fitness, others: list[Fitness]) -> _Fitter | None:
    for other in others:
        if other.sight > own.sight and other.age_s < own.age_s + CLEARLY_FRESHER_S:
            return _Fitter(other.name, "follows more edge nodes")
    # A standby has less to do, so it is always a little fresher. That does not help if the frames come late to both.
    fresher = [it for it in others if it.sight >= own.sight and it.age_s < own.age_s / 2]
    if own.age_s <= LAGGING_S or not fresher:
        return None
    other = min(fresher, key=lambda it: it.stood_down)
    limits_s = HAND_OVER_AT_S, PATIENT_HAND_OVER_AT_S, BOTH_SLOW_HAND_OVER_AT_S
    limit_s = limits_s[own.stood_down + other.stood_down]
    return _Fitter(other.name, "has fresher counts", own.age_s > limit_s)


def _better_connected(own: Fitness, others: list[Fitness]) -> _Fitter | None:
    """Fresh counts come first, so a node that would hand the lease back for their sake does not get it.

    Only leading shows whether it would. So one that has stood down gets one more try.
    """
    limit_s = max(HAND_OVER_AT_S, own.age_s + CLEARLY_FRESHER_S)
    fresh = (it for it in others if it.sight >= own.sight and it.age_s <= limit_s)
    able = [it for it in fresh if it.has_a_try_left or not it.stood_down]
    best = max(able, key=lambda it: it.paths, default=own)
    return _Fitter(best.name, "reaches a peer that this node does not") if best.paths > own.paths else None
