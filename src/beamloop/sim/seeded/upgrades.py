"""Machines are restarted in turn, as for an upgrade, and meet what a later build has stored."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from random import Random

import msgspec

from beamloop.config.cluster import Cluster, machine_of
from beamloop.control import epoch_map
from beamloop.control.agent.state import HEAD_KEY
from beamloop.control.members.upgrading import pause_repair
from beamloop.control.store import open_store
from beamloop.errors import BeamloopError
from beamloop.sim.seeded.faults import Faults
from beamloop.sim.virtual import World

SHARE_OF_SEEDS = 0.3
PAUSE_S = 5.0
_LATER = "of_a_later_build"


class Upgrades:
    """Restarts machines in turn. It draws from a generator of its own, so that a seed keeps its other faults."""

    def __init__(self, world: World, cluster: Cluster, faults: Faults) -> None:
        self.breaches: list[str] = []
        self._world, self._cluster, self._faults = world, cluster, faults
        self._random = Random(f"upgrades {world.seed}")
        self._is_drawn = self._random.random() < SHARE_OF_SEEDS

    async def amid_other_faults(self, within_s: float) -> None:
        """The operator does not wait until it is safe. That may cost time, but no right answer."""
        if not self._is_drawn:
            return
        machines = sorted({*map(machine_of, self._cluster.node)})
        until_t = self._world.now() + within_s
        for machine in self._random.sample(machines, len(machines)):
            if self._world.now() > until_t:
                return
            with suppress(BeamloopError):  # It may have been retired.
                await pause_repair(self._world.host("installer"), self._cluster, machine, PAUSE_S)
            nodes = (it for it in self._cluster.node if machine_of(it) == machine)
            async with self._faults.stopped(*nodes, kind="orderly_stop"):
                await asyncio.sleep(self._random.uniform(0.1, 1.0))

    async def alone(self, until_fresh: Callable[[], Awaitable[None]]) -> None:
        """In a healthy cluster, the agents take over what a later build has stored, and must keep it."""
        if not self._is_drawn:
            return
        with closing(open_store(self._world.host("installer"), self._cluster)) as store:
            async with self._faults.stopped(*self._cluster.nodes("agent"), kind="orderly_stop"):
                head = msgspec.json.decode(await store.get(HEAD_KEY) or b"{}") | {_LATER: 1}
                await store.commit({}, {HEAD_KEY: msgspec.json.encode(head), epoch_map.PREFIX + _LATER: b"1"})
            await until_fresh()
            if _LATER not in msgspec.json.decode(await store.get(HEAD_KEY) or b"{}"):
                self.breaches.append("an agent dropped a later build's field")
