"""Which of the peers that an agent's work needs it can reach.

The active agent and the standbys find out in the same way, so that their findings can be compared. The questions
change nothing at a peer, and any answer counts, even a refusal.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from typing import NoReturn

from beamloop.config.cluster import Cluster
from beamloop.config.members import MemberList
from beamloop.control.agent.devices import TIMEOUT_S, Devices
from beamloop.control.lease import MIN_TERM_KEY
from beamloop.control.log.watermarks import AskKept, Kept, can_keep
from beamloop.control.store import open_store
from beamloop.errors import BeamloopError, Unreachable
from beamloop.net.calls import Caller
from beamloop.net.health import HealthRequest
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.net.wire import Message
from beamloop.storage.copies import Domain
from beamloop.storage.hedge import abandon

# Together with `TIMEOUT_S` it must stay below `handover.PATH_MISSED_FOR_S`.
PROBE_EVERY_S = 0.2
STORE_TIMEOUT_S = 1.0
ALARM_AFTER_S = 3.0
# A peer that is slow or lossy for every agent answers a standby a few times in a row by chance.
ANSWERS_TO_BE_SURE = 8
STORE, EDGES = "the control store", "enough edge nodes"


class Paths:
    """Probes each path by itself, so that a silent peer delays no finding about another."""

    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        devices: Devices,
        dispensable: Callable[[], Iterable[Domain]] = tuple,
    ) -> None:
        """`dispensable` gives the domains that this agent may not rely on alone, besides those that edge nodes name."""
        self._host, self._dispensable = host, dispensable
        self._store = open_store(host, cluster)  # Its own, or a probe that times out would end a commit.
        config, members = cluster.instrument, host.membership.members
        self._edges = ByNode(
            members, cluster.nodes("edge"), lambda node: Caller(host, node.address), MemberList.active
        )
        self._gateways = {it: Caller(host, it) for it in (*config.counters, config.motors) if it}
        # The most needed comes first: Stop needs all but the counter, and matters more than counts.
        self._probes: dict[str, Callable[[], Awaitable[object]]] = {
            STORE: self._probe_store,
            EDGES: _Peers(self._edges, AskKept(), self._could_commit).probe,
        }
        if config.motors:
            self._probes["the motors' gateway"] = self._any_gateway(config.motors)
        for name in devices.probed_pvs():
            self._probes[name] = partial(devices.probe_pv, name)
        self._motors = self._probes.keys() - {STORE, EDGES, config.counter_pv}
        self._probes["the frame counter"] = self._any_gateway(*config.counters)
        self._answers_in_a_row = dict.fromkeys(self._probes, 0)
        self._answered_at = dict.fromkeys(self._probes, math.inf)

    def reached(self, *, holds_lease: bool) -> tuple[bool, ...]:
        """For `Fitness.paths`. The lease itself tests its holder's path to the store."""
        needed = 1 if holds_lease else ANSWERS_TO_BE_SURE
        has = {path: count >= needed for path, count in self._answers_in_a_row.items()}
        has[STORE] |= holds_lease
        # No motor matters more than another, so only their number counts.
        motors = iter(sorted((has[path] for path in self._motors), reverse=True))
        return tuple(next(motors) if path in self._motors else has[path] for path in has)

    def standby_alarm(self) -> str | None:
        """The paths that a standby has lacked for a while, as a sentence."""
        lost = [path for path, at in self._answered_at.items() if self._host.now() > at + ALARM_AFTER_S]
        return f"network: This standby cannot reach {', '.join(lost)}." if lost else None

    async def run(self) -> None:
        """Probe until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                for path in self._probes:
                    tasks.create_task(self._keep_probing(path))
        finally:
            self._store.close()
            for caller in (*self._edges.ever(), *self._gateways.values()):
                caller.close()

    async def _keep_probing(self, path: str) -> NoReturn:
        self._answered_at[path] = self._host.now()
        while True:
            try:
                await self._probes[path]()
                self._answers_in_a_row[path] += 1
                self._answered_at[path] = self._host.now()
            except (BeamloopError, TimeoutError):
                self._answers_in_a_row[path] = 0
            await asyncio.sleep(PROBE_EVERY_S)

    async def _probe_store(self) -> None:
        # Python 3.11's `wait_for` loses a cancellation that comes together with the answer.
        async with asyncio.timeout(STORE_TIMEOUT_S):
            await self._store.get(MIN_TERM_KEY)

    def _any_gateway(self, *addresses: str) -> Callable[[], Awaitable[None]]:
        return _Peers(
            {it: self._gateways[it] for it in addresses},
            HealthRequest(),
            lambda answers: bool(answers) or not addresses,
        ).probe

    def _could_commit(self, answers: Mapping[str, Message]) -> bool:
        named = (domain for it in answers.values() if isinstance(it, Kept) for domain in it.dispensable)
        return can_keep(answers, self._edges, (*named, *self._dispensable()))


class _Peers:
    """Peers of which some will do. All are asked only if those that answered last time fail."""

    def __init__(
        self,
        callers: Mapping[str, Caller],
        question: Message,
        suffice: Callable[[Mapping[str, Message]], bool],
    ) -> None:
        self._callers, self._question, self._suffice = callers, question, suffice
        self._answers: dict[str, Message] = {}

    async def probe(self) -> None:
        """Raises `Unreachable` unless enough of them answer."""
        proven = {name: it for name, it in self._answers.items() if name in self._callers}
        names = list(proven if proven and self._suffice(proven) else self._callers)
        self._answers, asking = {}, [asyncio.create_task(self._ask(name)) for name in names]
        try:
            for answer in asyncio.as_completed(asking):
                with suppress(BeamloopError):
                    self._answers |= await answer
                if self._suffice(self._answers):
                    break
        finally:
            for task in asking:
                abandon(task)
        if not self._suffice(self._answers):
            raise Unreachable(f"Too few of {', '.join(names)} answer.")

    async def _ask(self, name: str) -> dict[str, Message]:
        return {name: (await self._callers[name].exchange(self._question, timeout_s=TIMEOUT_S)).message}
