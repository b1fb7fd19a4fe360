"""The store or every agent is away while the detector is armed and a knob is turned, perhaps with a rack dead too."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, closing, suppress
from random import Random

from beamloop.config.cluster import Cluster, Node, Role
from beamloop.errors import BeamloopError, Unreachable
from beamloop.ledger.queries.messages import GlimpseAnswer, GlimpseQuery
from beamloop.net.calls import Caller
from beamloop.sim.checks.record import Json
from beamloop.sim.seeded.beamline import Detector
from beamloop.sim.seeded.faults import Faults
from beamloop.sim.virtual import World
from beamloop.storage.copies import failure_domains

SHARE_OF_SEEDS = 0.3  # And every seed that has a rack to spare.
STEP_S = 1.5
FRESH_WITHIN_S = 3.0
AWAY: tuple[tuple[Role, ...], ...] = (("store",), ("store",), ("agent",), ("store", "agent"))


class ControlOutages:
    """Stops the store or the agents. It draws from a generator of its own, so that a seed keeps its other faults."""

    def __init__(self, world: World, cluster: Cluster, detector: Detector, faults: Faults) -> None:
        self.breaches: list[str] = []
        self._world, self._cluster, self._detector, self._faults = world, cluster, detector, faults
        self._random = Random(f"control outages {world.seed}")
        self._roles = self._random.choice(AWAY)
        self._is_drawn = self._random.random() < SHARE_OF_SEEDS or bool(self._spare_racks())

    async def amid_other_faults(self, within_s: float) -> None:
        """Each rack that can be spared goes for a while too. That may cost time, but no right answer."""
        if self._is_drawn:
            async with asyncio.TaskGroup() as tasks:
                for rack in self._spare_racks():
                    tasks.create_task(self._stop_for_a_while(rack, within_s))
                await asyncio.sleep(self._random.uniform(0, within_s))
                for node in self._away():
                    tasks.create_task(self._stop_for_a_while([node], 0.1))
                await asyncio.sleep(self._random.uniform(0, 0.2))
                self._detector.restart(at_once=True)

    async def alone(self, results: Callable[[], Awaitable[list[Json]]]) -> None:
        """In a healthy cluster, where nothing may be lost and nobody has to step in."""
        if not self._is_drawn:
            return
        async with AsyncExitStack() as dead_rack:
            for node in self._random.choice(self._spare_racks() or [[]]):
                await dead_rack.enter_async_context(self._faults.stopped(node))
            await asyncio.sleep(STEP_S)
            run, jet_um = self._detector.run_now, round(self._random.uniform(100, 199), 1)
            async with AsyncExitStack() as outage:
                for node in self._away():
                    await outage.enter_async_context(self._faults.stopped(node))
                self._detector.knobs.turn("jet_um", jet_um)
                await asyncio.sleep(STEP_S)
                self._detector.restart(at_once=True)
                await asyncio.sleep(STEP_S)
                await self._check_saving(run)
            await asyncio.sleep(FRESH_WITHIN_S)
            await self._check_results(results, run, jet_um)

    async def _check_saving(self, run_before: int) -> None:
        truth = self._detector.truth()
        if not any(map(math.isfinite, truth["acked_t"][truth["run"] > run_before])):
            self.breaches.append(f"no frame of a series was saved without the {' and '.join(self._roles)}")
        ledger = Caller(self._world.host("viewers"), self._cluster.nodes("ledger")[0].address)
        with closing(ledger), suppress(BeamloopError):
            glimpse = (await ledger.call(GlimpseQuery(), GlimpseAnswer, timeout_s=1)).glimpse
            if glimpse.frames and glimpse.age_s < 1:
                return
        self.breaches.append("there was no fresh glimpse")

    async def _check_results(
        self, results: Callable[[], Awaitable[list[Json]]], run: int, jet_um: float
    ) -> None:
        try:
            shown = await results()
        except Unreachable as error:
            self.breaches.append(str(error))
            return
        current = max(shown, key=lambda it: it["epoch"])
        if current["run"] != self._detector.run_now or current["edge"]["stale"]:
            self.breaches.append(f"the new series had no fresh result {FRESH_WITHIN_S:g} s after the outage")
        settings = [it["setting"]["jet_um"] for it in shown if it["kind"] == "steady" and it["run"] == run]
        if "agent" not in self._roles and jet_um not in settings:
            self.breaches.append(f"frames that the agent saw settled at {jet_um} lost their setting")

    async def _stop_for_a_while(self, nodes: list[Node], within_s: float) -> None:
        await asyncio.sleep(self._random.uniform(0, within_s))
        async with AsyncExitStack() as stack:
            for node in nodes:
                await stack.enter_async_context(self._faults.stopped(node))
            await asyncio.sleep(self._random.uniform(0.5, 3.0))

    def _away(self) -> list[Node]:
        return [node for role in self._roles for node in self._cluster.nodes(role)]

    def _spare_racks(self) -> list[list[Node]]:
        """The failure domains of several nodes without which two are left."""
        edges = self._cluster.nodes("edge")
        domains = (it for it in failure_domains(edges) if 1 < len(it) <= len(edges) - 2)
        return [[node for node in edges if node.name in domain] for domain in domains]
