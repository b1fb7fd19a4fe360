"""Several edge or archive nodes on each machine, and the death of a whole machine with all its disks."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from random import Random

import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node, Role, machine_of
from beamloop.sim.seeded.beamline import Detector
from beamloop.sim.seeded.changes import CHANGES_FROM
from beamloop.sim.seeded.faults import Faults
from beamloop.sim.seeded.strangers import batches_on
from beamloop.sim.virtual import World

MACHINES_FROM = 4_000_000  # These seeds end where nodes begin to be added and retired.
APART_WITHIN_S = 15.0
SAVING_WITHIN_S = 1.5
_ROLES: tuple[Role, ...] = ("edge", "archive")


def with_shared_machines(cluster: Cluster, seed: int) -> Cluster:
    """In these seeds, each edge and archive node becomes a machine of one to three nodes, and the first of several."""
    if not MACHINES_FROM <= seed < CHANGES_FROM:
        return cluster
    random, nodes = Random(f"shared machines {seed}"), list(cluster.node)
    for role in _ROLES:
        for place, node in enumerate(cluster.nodes(role)):
            names = (f"{node.name}.{n}" for n in range(1, random.choice((1, 2, 2, 3) if place else (2, 3))))
            nodes += [replace(node, name=name, address=f"{name}:1", machine=node.name) for name in names]
    return replace(cluster, node=tuple(nodes))


class MachineDeaths:
    """Kills whole machines.

    It draws from a generator of its own, and does nothing where no two nodes share a machine.
    """

    def __init__(self, world: World, cluster: Cluster, detector: Detector, faults: Faults) -> None:
        self.breaches: list[str] = []
        self._world, self._cluster, self._detector, self._faults = world, cluster, detector, faults
        self._random = Random(f"machine deaths {world.seed}")
        machines = defaultdict[str, list[Node]](list)
        for node in cluster.node:
            machines[machine_of(node)].append(node)
        self._shared = [nodes for nodes in machines.values() if len(nodes) > 1]

    async def amid_other_faults(self, within_s: float) -> None:
        """One machine loses its power for a while. That may cost time, but no right answer."""
        if self._shared:
            await asyncio.sleep(self._random.uniform(0, within_s))
            async with self._faults.stopped(*self._random.choice(self._shared), kind="power_loss"):
                await asyncio.sleep(self._random.uniform(0.3, 3.0))

    async def alone(self, carry_on: Callable[[], Awaitable[None]]) -> None:
        """In a healthy cluster, one machine of each tier loses all its disks.

        Where two edge machines are left, frames must be saved meanwhile, and `carry_on` must return.
        """
        for role in _ROLES:
            if not (shared := [nodes for nodes in self._shared if nodes[0].role == role]):
                continue
            await self._until_apart(role, nodes := self._random.choice(shared))
            async with self._faults.stopped(*nodes, kind="wipe"):
                died_t = self._world.now()
                await asyncio.sleep(SAVING_WITHIN_S)
                if role == "edge" and len({*map(machine_of, self._cluster.nodes(role))}) > 2:
                    acked_t = self._detector.truth()["acked_t"]
                    if not (np.isfinite(acked_t) & (acked_t > died_t + SAVING_WITHIN_S / 2)).any():
                        self.breaches.append(f"nothing was saved without {machine_of(nodes[0])}")
                    await carry_on()

    async def _until_apart(self, role: Role, nodes: list[Node]) -> None:
        """Earlier faults may have left both copies on this machine. Repair must mend that by itself."""
        alone = {batch for node in nodes for batch in batches_on(self._world, node.name)}
        deadline_t = self._world.now() + APART_WITHIN_S
        while alone and self._world.now() < deadline_t:
            await asyncio.sleep(1.0)
            for other in self._cluster.nodes(role):
                alone -= batches_on(self._world, other.name) if other not in nodes else set()
        if alone:
            self.breaches.append(f"{len(alone)} batches lie only on {machine_of(nodes[0])}")
