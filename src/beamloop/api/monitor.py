"""Every node's health. Those who ask within half a second share one look."""

import asyncio
import math
from typing import NoReturn

from msgspec import UNSET
from msgspec.structs import replace

from beamloop.api.coalesce import Coalescer
from beamloop.api.documents import NodeReport, NodeState
from beamloop.api.workers import worker_reports
from beamloop.config.cluster import Cluster, machine_of
from beamloop.config.members import Member, Stage
from beamloop.control.earlier.folders import handed_over_folders
from beamloop.errors import BeamloopError
from beamloop.model.addresses import split_address
from beamloop.model.alarms import Alarm, Code, as_sent
from beamloop.net.calls import Caller
from beamloop.net.centre_reports import AskCentre, CentreNode, CentreNodes
from beamloop.net.experiment import OtherExperiment
from beamloop.net.health import Health, HealthRequest, Progress
from beamloop.net.host import Host

ANSWER_WITHIN_S = 0.7
RETIRED_WITHIN_S = 0.2  # It is usually switched off, and must not hold up every look.
REUSE_FOR_S = 0.5

_Answers = dict[tuple[str, str], Health | tuple[Alarm, ...]]
"""By name and role: a node's health, or the alarms that say why it gave none."""


class Monitor:
    """Asks the nodes that have a port. Brokers answer for their workers, and ledgers for the centre's nodes that
    report to them and do not answer at the cluster file's address."""

    def __init__(self, host: Host, cluster: Cluster) -> None:
        self._host, self._cluster, self._members = host, cluster, host.membership.members
        self._callers: dict[str, Caller] = {}  # By address.
        self._listed_workers = [node.name for node in cluster.nodes("worker")]
        self._ledgers = [Caller(host, node.address) for node in cluster.nodes("ledger")]
        self._reports: list[NodeReport] = []
        self._asked_s = -math.inf
        self.reports = Coalescer(self._ask_all)

    async def run(self) -> NoReturn:
        try:
            await self.reports.run()
        finally:
            for caller in (*self._callers.values(), *self._ledgers):
                caller.close()

    async def _ask_all(self) -> list[NodeReport]:
        if (began := self._host.now()) > self._asked_s + REUSE_FOR_S:
            answers, centre = await asyncio.gather(self._ask_listed(), self._ask_ledgers())
            has_moved = self._has_moved(answers, centre)
            left = [
                NodeReport(*named, "left", {"gone_s": round(it.heard_ago_s, 1)})
                for named, it in centre.items()
                if not it.health and named not in answers
            ]
            for named, it in centre.items():
                if it.health and not isinstance(answers.get(named), Health):
                    answers[named] = it.health
            healths = [health for health in answers.values() if isinstance(health, Health)]
            workers = [worker for health in healths for worker in health.workers]
            progress = {name: it for health in healths for name, it in health.progress.items()}
            reports = map(_report, answers, answers.values())
            self._reports = [
                *(
                    _staged(self._cluster, it, self._members.known.entry(it.name), progress.get(it.name))
                    for it in reports
                ),
                *left,
                *worker_reports(self._listed_workers, workers),
            ]
            machines = {it.name: machine_of(it) for it in self._members.known.with_all(self._cluster).node}
            machines |= {
                name: split_address(it)[0]
                for (name, role), it in self._addresses().items()
                if role == "gateway"
            }
            self._reports = [replace(it, machine=machines.get(it.name, it.machine)) for it in self._reports]
            if has_moved:
                self._reports = [_replaced(it) for it in self._reports]
            self._asked_s = began
        return self._reports

    async def _ask_listed(self) -> _Answers:
        answers: _Answers = {}
        # An answer may name nodes that were not known.
        while unasked := {named: it for named, it in self._addresses().items() if named not in answers}:
            answers |= zip(
                unasked, await asyncio.gather(*map(self._ask, unasked, unasked.values())), strict=True
            )
        return answers

    async def _ask_ledgers(self) -> dict[tuple[str, str], CentreNode]:
        """The newest word of each node of the centre, by name and role."""

        async def ask(ledger: Caller) -> tuple[CentreNode, ...]:
            try:
                return (await ledger.call(AskCentre(), CentreNodes, timeout_s=ANSWER_WITHIN_S)).nodes
            except BeamloopError:
                return ()

        heard = [node for nodes in await asyncio.gather(*map(ask, self._ledgers)) for node in nodes]
        heard.sort(key=lambda it: (it.name, it.health is not None, -it.heard_ago_s))
        return {(it.name, it.role): it for it in heard}

    def _has_moved(self, answers: _Answers, centre: dict[tuple[str, str], CentreNode]) -> bool:
        """Whether brokers are at work, and none of them where the cluster file has one."""
        listed = self._cluster.nodes("broker")
        working = {it.address for it in centre.values() if it.role == "broker" and it.health}
        return bool(working) and not any(
            node.address in working or isinstance(answers[node.name, node.role], Health) for node in listed
        )

    def _addresses(self) -> dict[tuple[str, str], str]:
        """By name and role."""
        nodes = self._members.known.with_all(self._cluster).node
        addresses: dict[tuple[str, str], str] = {
            (node.name, node.role): node.health_address for node in nodes
        }
        for place, address in enumerate(self._cluster.instrument.counters):
            addresses[f"detector{place or ''}", "gateway"] = address
        return {named: address for named, address in addresses.items() if address}

    async def _ask(self, named: tuple[str, str], address: str) -> Health | tuple[Alarm, ...]:
        """Without an answer, the alarms that say why."""
        caller = self._callers.setdefault(address, Caller(self._host, address))
        retired = self._members.known.stage(named[0]) == Stage.RETIRED
        try:
            health = await caller.call(
                HealthRequest(), Health, timeout_s=RETIRED_WITHIN_S if retired else ANSWER_WITHIN_S
            )
        except OtherExperiment as error:
            return (Alarm(Code.OTHER_EXPERIMENT, f"experiment: {error}"),)
        except BeamloopError:
            return ()
        if named[1] in ("edge", "agent"):
            self._members.learn(health.members)
        return health


def _replaced(report: NodeReport) -> NodeReport:
    """Once the centre works on other hosts, nobody waits for the cluster file's brokers and workers."""
    if report.state == "silent" and report.role in ("broker", "worker"):
        return NodeReport(report.name, report.role, "left")
    return report


def _staged(
    cluster: Cluster, report: NodeReport, entry: Member | None, progress: Progress | None
) -> NodeReport:
    if not entry or (stage := entry.stage) == Stage.ACTIVE:
        return report
    if stage == Stage.RETIRED:
        alarms, codes = as_sent([it for it in report.coded_alarms if it.code == Code.HANDING_OVER])
        folders = () if entry.keep_disk else handed_over_folders(cluster, report.name)
        return NodeReport(
            report.name,
            report.role,
            "retired",
            alarms=alarms,
            keep_disk=entry.keep_disk,
            handed_over=folders,
            alarm_codes=codes or UNSET,
        )
    progress = progress or Progress()
    left = {} if progress.left_batches is None else {"drain_left_batches": progress.left_batches}
    state: NodeState = "draining" if stage.is_leaving else "joining"
    return replace(report, state=state, gauges=report.gauges | left, waits_for=progress.waits_for)


def _report(named: tuple[str, str], health: Health | tuple[Alarm, ...]) -> NodeReport:
    if isinstance(health, tuple):
        alarms, codes = as_sent(health)
        return NodeReport(*named, "silent", alarms=alarms, alarm_codes=codes or UNSET)
    name, role = named
    state: NodeState = "starting" if not health.ready else "ready" if health.active else "standby"
    return NodeReport(
        name,
        role,
        state,
        health.gauges,
        health.alarms,
        health.restarts,
        build=health.build,
        alarm_codes=health.alarm_codes or UNSET,
    )
