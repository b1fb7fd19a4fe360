"""Every node's health, asked for only while somebody is looking."""

import asyncio
import math
from typing import NoReturn

from beamloop.api.coalesce import Coalescer
from beamloop.api.documents import NodeReport, NodeState
from beamloop.api.workers import worker_reports
from beamloop.config.cluster import Cluster
from beamloop.errors import BeamloopError
from beamloop.net.calls import Caller
from beamloop.net.experiment import OtherExperiment
from beamloop.net.health import Health, HealthRequest
from beamloop.net.host import Host

ANSWER_WITHIN_S = 0.7
REUSE_FOR_S = 0.5


class Monitor:
    """Asks the nodes that have a port. The brokers among them answer for the workers, each of which is listed."""

    def __init__(self, host: Host, cluster: Cluster) -> None:
        self._host = host
        addresses: dict[tuple[str, str], str] = {
            (node.name, node.role): node.health_address for node in cluster.node
        }
        for place, address in enumerate(cluster.instrument.counters):
            addresses[f"detector{place or ''}", "gateway"] = address
        self._callers = {named: Caller(host, address) for named, address in addresses.items() if address}
        self._listed_workers = [node.name for node in cluster.nodes("worker")]
        self._reports: list[NodeReport] = []
        self._asked_s = -math.inf
        self.reports = Coalescer(self._ask_all)

    async def run(self) -> NoReturn:
        try:
            await self.reports.run()
        finally:
            for caller in self._callers.values():
                caller.close()

    async def _ask_all(self) -> list[NodeReport]:
        if self._host.now() > self._asked_s + REUSE_FOR_S:
            answers = await asyncio.gather(*map(self._ask, self._callers.values()))
            workers = [
                worker for health in answers if isinstance(health, Health) for worker in health.workers
            ]
            self._reports = [
                *map(_report, self._callers, answers),
                *worker_reports(self._listed_workers, workers),
            ]
            self._asked_s = self._host.now()
        return self._reports

    async def _ask(self, caller: Caller) -> Health | tuple[str, ...]:
        """Without an answer, the alarms that say why."""
        try:
            return await caller.call(HealthRequest(), Health, timeout_s=ANSWER_WITHIN_S)
        except OtherExperiment as error:
            return (f"experiment: {error}",)
        except BeamloopError:
            return ()


def _report(named: tuple[str, str], health: Health | tuple[str, ...]) -> NodeReport:
    if isinstance(health, tuple):
        return NodeReport(*named, "silent", alarms=health)
    name, role = named
    state: NodeState = "starting" if not health.ready else "ready" if health.active else "standby"
    return NodeReport(name, role, state, health.gauges, health.alarms, health.restarts)
