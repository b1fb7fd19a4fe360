"""Stands in for an expensive or fragile indexer. The real one always gives the answer: this only holds its slot."""

import asyncio
from pathlib import Path
from typing import Any

import numpy as np

from beamloop.config.cluster import Cluster, Node
from beamloop.model.records import Table
from beamloop.net.host import Host
from beamloop.refine.engine import Engine, IndexerCrashed, engine_for
from beamloop.refine.protocol import Hit
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import Scenario, median_and_sigma
from beamloop.sim.site import read_secrets


class CostlyEngine:
    """A worker cannot ask the instrument, so a setting's costs apply from its scheduled time."""

    def __init__(self, engine: Engine, host: Host, scenario: Scenario) -> None:
        self._engine, self._host, self._truth = engine, host, Truth.scripted(scenario)

    async def prepare(self) -> None:
        await self._engine.prepare()

    async def index(self, hit: Hit) -> Table:
        began, truth = self._host.now(), self._truth
        tick = truth.timing.tick(min(hit.run, len(truth.timing.series)) - 1, hit.frame)
        sample = truth.phases[truth.phase_at(truth.timing.capture_s(np.array([tick]))[0])].sample
        if truth.chance.happens("crash", tick, sample.crash_prob)[0]:
            raise IndexerCrashed("The simulated indexer crashed on this hit.")
        if truth.chance.happens("hang", tick, sample.hang_prob)[0]:
            await asyncio.Future()
        crystals = await self._engine.index(hit)
        cost_s = truth.chance.quantity(
            "cost", tick, sample.cost_ok_s if len(crystals) else sample.cost_fail_s
        )[0]
        if sample.cost_multi_factor != 1 and truth.frames(tick, tick + 1)["crystals"].sum() > 1:
            cost_s *= sample.cost_multi_factor
        await asyncio.sleep(max(began + cost_s - self._host.now(), 0))
        return crystals


def substitutes(host: Host, cluster: Cluster, node: Node) -> dict[str, Any]:
    """The keyword arguments that a drill gives to this node's role."""
    if node.role != "worker":
        return {}
    scenario = read_secrets(Path(cluster.folder)).scenario
    costs = [
        (median_and_sigma(s.cost_ok_s)[0], median_and_sigma(s.cost_fail_s)[0], s.hang_prob, s.crash_prob)
        for s in scenario.samples()
    ]
    return {"engine": CostlyEngine(engine_for(host, cluster, node), host, scenario)} if np.any(costs) else {}
