"""A leader that keeps its path to the control store, and loses one that its work needs."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from random import Random

from beamloop.config.cluster import REMOTE_ROLES, Cluster, Role
from beamloop.control import lease
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.sim.checks.record import Json
from beamloop.sim.seeded.beamline import GATEWAY
from beamloop.sim.virtual import World

SHARE_OF_SEEDS = 0.3
RELIEVED_WITHIN_S = 3.0


class Blindness:
    """Cuts a leader's paths. It draws from a generator of its own, so that a seed keeps its other faults."""

    def __init__(self, world: World, cluster: Cluster, log: list[Json], gateway: str) -> None:
        """`cluster` has every node that the run may add. Each fault is appended to `log`."""
        self.breaches: list[str] = []
        self._world, self._cluster, self._log = world, cluster, log
        self._random = Random(f"blindness {world.seed}")
        self._is_drawn = self._random.random() < SHARE_OF_SEEDS
        paths: list[tuple[Role, list[str]]] = [
            ("agent", [gateway]),
            ("agent", [node.name for node in cluster.nodes("edge")]),
            ("ledger", [node.name for node in cluster.node if node.role in REMOTE_ROLES]),
        ]
        if gateway == GATEWAY:  # One edge node is too few to commit on.
            paths.append(("agent", [node.name for node in cluster.nodes("edge")][1:]))
        self._role, self._peers = self._random.choice(paths)

    async def amid_other_faults(self, within_s: float) -> None:
        """Cuts the path for a while, beginning within this time. It may cost time, but no right answer."""
        if self._is_drawn:
            await asyncio.sleep(self._random.uniform(0, within_s))
            with suppress(Unreachable):
                self._world.heal(await self._cut(await self._leader(), self._random.uniform(1.0, 5.0)))

    async def alone(self, is_fresh: Callable[[], Awaitable[bool]]) -> None:
        """Cuts the path in a healthy cluster. A standby must then lead, with fresh results."""
        if not self._is_drawn or len(self._cluster.nodes(self._role)) < 2:
            return
        cuts = await self._cut(blind := await self._leader(), RELIEVED_WITHIN_S)
        if await self._leader() == blind or not await is_fresh():
            self.breaches.append(f"{blind} lost {', '.join(self._peers)}, and was not relieved in time")
        self._world.heal(cuts)

    async def _cut(self, name: str, for_s: float) -> set[tuple[str, str]]:
        """Returns the cuts after this time, for the caller to heal."""
        now = self._world.now()
        self._log.append({"t": now, "until_t": now + for_s, "kind": "split", "target": name})
        cuts = self._world.partition([name], self._peers, one_way=self._random.random() < 0.3)
        await asyncio.sleep(for_s)
        return cuts

    async def _leader(self) -> str:
        with closing(open_store(self._world.host("viewers"), self._cluster)) as store:
            if (entry := await store.get(lease.PREFIX + self._role)) is None:
                raise Unreachable(f"No {self._role} leads.")
            return lease.holder_in(entry).node
