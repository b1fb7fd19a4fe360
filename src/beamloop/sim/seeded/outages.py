"""Outages that only an alarm or the list of nodes shows: a lane that dies, a node that large packets do not reach,
and a compute centre that comes back on other hosts, or with an empty archive."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from random import Random
from typing import Any

from beamloop.api.documents import NodeReport
from beamloop.api.monitor import Monitor
from beamloop.config.cluster import Cluster, Node
from beamloop.deploy.allocation import with_brokers
from beamloop.sim.checks.record import Json
from beamloop.sim.seeded.beamline import Detector
from beamloop.sim.virtual import World

SHARE_OF_SEEDS = 0.4
SHOWN_WITHIN_S = 5.0
LARGEST_BYTES = 1500

RunNode = Callable[..., Coroutine[Any, Any, None]]
"""`run(node, host, cluster)`, with the cluster as that node's machine has it."""


class Outages:
    """Causes outages, and checks their alarms.

    It draws from a generator of its own, so that a seed keeps its other faults.
    """

    def __init__(
        self, world: World, cluster: Cluster, detector: Detector, run_node: RunNode, log: list[Json]
    ) -> None:
        """Each fault is appended to `log`."""
        self.breaches: list[str] = []
        self._world, self._cluster, self._detector = world, cluster, detector
        self._run_node, self._log = run_node, log
        self._random = random = Random(f"outages {world.seed}")
        self._kind = random.choice(("lane", "packets", "centre")) if random.random() < SHARE_OF_SEEDS else ""
        self._allocations = 0

    async def amid_other_faults(self, within_s: float) -> None:
        """Begins within this time, and lasts a while. It may cost time, but no right answer."""
        if not self._kind:
            return
        await asyncio.sleep(self._random.uniform(0, within_s))
        hutch = [node for node in self._cluster.node if node.role in ("edge", "ledger", "agent", "store")]
        faults: dict[str, Callable[[], AbstractContextManager[object]]] = {
            "lane": self._dead_lane,
            "packets": partial(self._only_small_packets, self._random.choice(hutch)),
            "centre": self._other_allocation,
        }
        with faults[self._kind]():
            await asyncio.sleep(self._random.uniform(1.0, 5.0))

    async def alone(self, keepers: list[Node]) -> None:
        """In a healthy cluster, whose edge and archive nodes are `keepers`. The list of nodes must show it in time."""
        edges, archives = ([it for it in keepers if it.role == role] for role in ("edge", "archive"))
        if self._kind == "lane":
            with self._dead_lane() as lane:
                await self._require_alarm("lane:", f"lane {lane}")
        elif self._kind == "packets":
            with self._only_small_packets(edge := self._random.choice(edges)):
                await self._require_alarm("network: Large packets", edge.name)
        elif self._kind == "centre":
            await self._move_centre(archives)

    async def _move_centre(self, archives: list[Node]) -> None:
        world = self._world
        ended = [*self._cluster.nodes("broker"), *self._cluster.nodes("worker")]
        for node in ended:
            world.power_loss(node.name)
        with self._other_allocation():
            await self._require("the centre is at work on other hosts", _has_moved)
            for node in archives:
                world.wipe(node.name)
                world.start(node.name)
            if archives:
                await self._require_alarm("archive:", "came back empty")
        for node in ended:
            world.start(node.name)

    @contextmanager
    def _dead_lane(self) -> Iterator[int]:
        with self._noted("kill", f"lane{(lane := self._detector.busiest_lane)}"):
            self._detector.dead_lanes.add(lane)
            yield lane
            self._detector.dead_lanes.discard(lane)

    @contextmanager
    def _only_small_packets(self, node: Node) -> Iterator[None]:
        network = self._world.network
        with self._noted("cut_in", node.name):
            network.largest_bytes[node.name] = LARGEST_BYTES
            yield
            del network.largest_bytes[node.name]
            network.retransmit()

    @contextmanager
    def _other_allocation(self) -> Iterator[None]:
        """A broker and a worker that are in no cluster file."""
        self._allocations += 1
        cluster = with_brokers(self._cluster, [f"hpc{self._allocations}:1"])
        nodes = (*cluster.nodes("broker"), Node(f"hpc{self._allocations}-1", "worker", slots=4))
        for node in nodes:
            self._world.link.remote.add(node.name)
            self._world.start(node.name, partial(self._run_node, node, cluster=cluster))
        yield
        for node in nodes:
            self._world.power_loss(node.name)

    @contextmanager
    def _noted(self, kind: str, target: str) -> Iterator[None]:
        self._log.append(line := {"t": self._world.now(), "until_t": None, "kind": kind, "target": target})
        yield
        line["until_t"] = self._world.now()

    def _require_alarm(self, start: str, words: str) -> Awaitable[None]:
        def is_raised(reports: list[NodeReport]) -> bool:
            return any(alarm.startswith(start) and words in alarm for it in reports for alarm in it.alarms)

        return self._require(f"an alarm '{start} ... {words}'", is_raised)

    async def _require(self, what: str, is_shown: Callable[[list[NodeReport]], bool]) -> None:
        host = self._world.host("operator")
        monitor = Monitor(host, self._cluster)
        running, reports = host.spawn(monitor.run()), []
        try:
            async with asyncio.timeout(SHOWN_WITHIN_S):
                while not is_shown(reports := await monitor.reports()):
                    await asyncio.sleep(0.1)
        except TimeoutError:
            shown = {it.name: (it.state, *it.alarms) for it in reports}
            self.breaches.append(f"not shown in time: {what}. The nodes were {shown}")
        running.cancel()


def _has_moved(reports: list[NodeReport]) -> bool:
    states = {(it.role, it.state) for it in reports if it.role in ("broker", "worker")}
    return states == {(role, state) for role in ("broker", "worker") for state in ("ready", "left")}
