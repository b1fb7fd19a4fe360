"""The nodes' own health during a drill. It picks targets, ends the drain and helps to explain; no check rests on it."""

import asyncio

from beamloop.config.cluster import Node, Role
from beamloop.deploy.supervisor import Supervisor
from beamloop.net.health import Health
from beamloop.sim.drill.cue import Cue
from beamloop.sim.record import Reported

EVERY_S = 0.5
_BACKLOG_GAUGES = ("single_copy_batches", "backlog_batches")


class Watch:
    def __init__(self, cue: Cue, supervisor: Supervisor) -> None:
        self.health: dict[str, Health | None] = {}
        self._cue, self._supervisor = cue, supervisor
        self._cluster = supervisor.cluster

    async def run(self) -> None:
        await asyncio.gather(*(self._follow(node) for node in self._cluster.node if node.address))

    async def active(self, role: Role, excluding: set[str]) -> list[Node]:
        """Asked afresh, because a failover may be only moments old."""
        nodes = [node for node in self._cluster.nodes(role) if node.name not in excluding]
        if role == "worker":
            return nodes
        answers = await asyncio.gather(*map(self._supervisor.health, nodes))
        return [node for node, health in zip(nodes, answers, strict=True) if health and health.active]

    @property
    def copying(self) -> bool:
        """Whether any node says that it is catching up, or that a repair or the archive has work left."""
        answers = [health for health in self.health.values() if health]
        return any(not it.ready or any(it.gauges.get(name) for name in _BACKLOG_GAUGES) for it in answers)

    async def _follow(self, node: Node) -> None:
        while True:
            self.health[node.name] = health = await self._supervisor.health(node)
            self._cue.journal.write("health", Reported(self._cue.now_s(), node.name, health))
            await asyncio.sleep(EVERY_S)
