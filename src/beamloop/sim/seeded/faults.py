"""Faults drawn from the seed. They overlap freely, but stay within the promise: in one run, only one node of each
storage tier has its disk destroyed. Every one is undone in the end, and the cluster must then recover by itself.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from typing import NamedTuple

from beamloop.config.cluster import Cluster, Node, Role
from beamloop.sim.checks.record import Json
from beamloop.sim.virtual import World

ROWS_FROM = 10_000_000  # Seeds from here on may also leave the edge too little network or disk.
_STOPPING = ("kill", "power_loss", "pause", "wipe", "rollback", "corrupt", "blackout")
DESTROYING = ("wipe", "rollback", "corrupt")
_OTHERS = (
    "partition",
    "cut_in",
    "cut_out",
    "split",
    "delay",
    "disk_full",
    "disk_error",
    "disk_slow",
    "link_down",
)
_WEIGHTS: dict[Role, float] = {"edge": 4, "ledger": 3, "agent": 3, "store": 2}
_CHANCE_IN_DISASTER: dict[Role, float] = {
    "store": 0.85, "ledger": 0.85, "agent": 0.5, "api": 0.4, "edge": 0.25, "broker": 0.3, "worker": 0.3,
}  # fmt: skip


class Focus(NamedTuple):
    """Narrows the draw, to reach one corner sooner. Empty: all."""

    kinds: tuple[str, ...] = ()
    roles: tuple[Role, ...] = ()
    sync_s: float | None = None  # For those roles. Slow syncs leave more unsynced when the power goes.


class Faults:
    def __init__(self, world: World, cluster: Cluster, focus: Focus) -> None:
        self.log: list[Json] = []
        self._world, self._cluster, self._random = world, cluster, world.random
        self._stopped: set[str] = set()
        self.destroyed: set[Role] = set()
        # Each run allows a part of the kinds, so that rare combinations are not drowned by the others.
        self._kinds = focus.kinds or self._random.sample(_STOPPING + _OTHERS, self._random.randint(2, 10))
        if not focus.kinds and world.seed >= ROWS_FROM:
            self._kinds = [*self._kinds, "disks_full_of_pixels", "narrow_network", "narrow_disks"]
        self._targets = [node for node in cluster.node if node.role in focus.roles or not focus.roles]
        for node in self._targets:
            world.disks[node.name].sync_s = focus.sync_s or world.disks[node.name].sync_s

    async def run(self, for_s: float, disasters: int = 0) -> None:
        async with asyncio.TaskGroup() as faults:
            for _ in range(self._random.choice((1, 2, 3, 5, 8))):
                faults.create_task(self._one(self._random.uniform(0, for_s)))
            faults.create_task(self._disasters(disasters, for_s))

    async def restart(self, node: Node) -> None:
        """As a person would, once no other fault keeps the node down."""
        async with self.stopped(node):
            await asyncio.sleep(self._random.choice((0.05, 0.3)) * self._random.uniform(0.5, 1.5))

    @asynccontextmanager
    async def stopped(self, *nodes: Node, kind: str = "kill") -> AsyncIterator[None]:
        """Stops them at one instant, once no other fault keeps any down, and starts them again afterwards."""
        while self._stopped.intersection(names := [node.name for node in nodes]):
            await asyncio.sleep(0.05)
        if kind == "orderly_stop":
            self._stopped.update(names)
            await asyncio.gather(*map(self._world.stop, names))
        lines = [{"t": self._world.now(), "until_t": None, "kind": kind, "target": name} for name in names]
        self.log += lines
        with self._stop(kind, nodes[0], names, {}):
            yield
        for line in lines:
            line["until_t"] = self._world.now()

    async def _disasters(self, count: int, for_s: float) -> None:
        """Whole roles go at one instant, with their disks, and often again before all have recovered."""
        world, random = self._world, self._random
        for number in range(count):
            wait_s = random.uniform(0, random.choice((0.1, 0.5, 3.0)) if number else for_s)
            await asyncio.sleep(early_s := random.uniform(0, wait_s))
            snapshots = {node.name: world.disks[node.name].snapshot() for node in self._cluster.node}
            await asyncio.sleep(wait_s - early_s)
            roles = [role for role, chance in _CHANCE_IN_DISASTER.items() if random.random() < chance]
            async with asyncio.TaskGroup() as struck:
                for node in (node for role in roles for node in self._cluster.nodes(role)):
                    kind = random.choice(
                        ("power_loss",) + ("wipe", "wipe", "rollback") * (node.role != "edge")
                    )
                    struck.create_task(self._strike(kind, node, snapshots[node.name], (0.05, 0.05, 0.3, 1.0)))

    async def _one(self, wait_s: float) -> None:
        world, random, nodes = self._world, self._random, self._targets
        weights = [_WEIGHTS.get(node.role, 1) / len(self._cluster.nodes(node.role)) for node in nodes]
        kind, node = random.choice(self._kinds), random.choices(nodes, weights)[0]
        early_s = random.uniform(0, wait_s)
        await asyncio.sleep(early_s)
        snapshot = world.disks[node.name].snapshot()
        await asyncio.sleep(wait_s - early_s)
        if kind in DESTROYING and node.role in self.destroyed:
            kind = "power_loss"
        await self._strike(kind, node, snapshot, (0.05, 0.3, 1.0, 3.0))

    async def _strike(
        self, kind: str, node: Node, snapshot: dict[str, bytes], lengths_s: tuple[float, ...]
    ) -> None:
        world, random = self._world, self._random
        names = [it.name for it in self._cluster.nodes(node.role)] if kind == "blackout" else [node.name]
        if kind in _STOPPING and self._stopped.intersection(names):
            return
        line = {
            "t": world.now(),
            "until_t": None,
            "kind": kind,
            "target": node.role if kind == "blackout" else node.name,
        }
        self.log.append(line)
        with self._stop(kind, node, names, snapshot) if kind in _STOPPING else self._hinder(kind, node):
            await asyncio.sleep(random.choice(lengths_s) * random.uniform(0.5, 1.5))
        line["until_t"] = world.now()

    @contextmanager
    def _stop(self, kind: str, node: Node, names: list[str], snapshot: dict[str, bytes]) -> Iterator[None]:
        world = self._world
        harm: dict[str, Callable[[str], None]] = {
            "pause": world.pause,
            "power_loss": world.power_loss,
            "blackout": world.power_loss,
            "wipe": world.wipe,
            "rollback": lambda name: world.rollback(name, snapshot),
        }
        for name in names:
            harm.get(kind, world.kill)(name)
        # The store's file stands in for SQLite or etcd, which do their own checking.
        if kind == "corrupt" and node.role != "store":
            world.disks[node.name].flip_bits(self._random, self._random.choice((1, 5, 50)))
        if kind in DESTROYING and node.role in ("edge", "archive"):
            self.destroyed.add(node.role)
        self._stopped.update(names)
        yield
        self._stopped.difference_update(names)
        for name in names:
            world.resume(name) if kind == "pause" else world.start(name)

    @contextmanager
    def _hinder(self, kind: str, node: Node) -> Iterator[None]:
        world, disk, name = self._world, self._world.disks[node.name], node.name
        others = [it.name for it in self._cluster.node if it is not node]
        cuts: set[tuple[str, str]] = set()
        filled = []
        match kind:
            case "partition" | "cut_out":
                cuts = world.partition([name], others, one_way=kind == "cut_out")
            case "cut_in":
                cuts = world.partition(others, [name], one_way=True)
            case "split":
                side = [name, *self._random.sample(others, self._random.randrange(len(others)))]
                cuts = world.partition(side, [it for it in (*others, "detector") if it not in side])
            case "delay":
                world.network.extra_delay_s[name] = self._random.choice((0.02, 0.2, 1.0))
            case "disk_full":
                disk.capacity_bytes = sum(disk.sizes().values())
            case "disks_full_of_pixels":  # Every edge disk is left with room for rows alone.
                for its in (filled := [world.disks[it.name] for it in self._cluster.nodes("edge")]):
                    its.capacity_bytes = round(1.35 * sum(its.sizes().values()))
            case "narrow_network" | "narrow_disks":
                limits = world.network.narrow if kind == "narrow_network" else world.disk_bytes_per_s
                for edge in self._cluster.nodes("edge"):
                    limits[edge.name] = self._random.choice((5e3, 10e3, 30e3))
            case "disk_error":
                disk.failing = True
            case "disk_slow":
                disk.sync_s = self._random.choice((0.05, 0.3, 1.0))
            case _:
                world.set_link_down(True)
        yield
        world.heal(cuts)
        world.set_link_down(False)
        world.network.extra_delay_s.pop(name, None)
        if kind in ("narrow_network", "narrow_disks"):
            limits.clear()
        healthy = type(disk)()
        for its in filled:
            its.capacity_bytes = healthy.capacity_bytes
        disk.capacity_bytes, disk.failing, disk.sync_s = (
            healthy.capacity_bytes,
            healthy.failing,
            healthy.sync_s,
        )
