"""Carries out the scenario's faults: waits for each one's moment, finds its nodes, and writes down what was done."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from random import Random

from beamloop.config.cluster import Role
from beamloop.net.access import host_in
from beamloop.sim.drill.cue import Cue
from beamloop.sim.drill.watch import Watch
from beamloop.sim.launch import Rig
from beamloop.sim.launch.harm import Harm, ways_cut
from beamloop.sim.record import Faulted
from beamloop.sim.scenario import Fault
from beamloop.storage.client import LogClient

_ENDS_PROCESS = ("kill", "restart", "power_loss", "wipe", "rollback")
_SLOWS_OR_DAMAGES = ("corrupt", "disk_full", "disk_error", "disk_slow", "cpu_slow")
_NEED_A_NODE = {"client": _SLOWS_OR_DAMAGES, "link": (*_SLOWS_OR_DAMAGES, "clock")}
_ROLE_OF: dict[str, Role] = {
    "publisher": "api", "api": "api", "dispatcher": "ledger", "scheduler": "ledger", "ledger": "ledger",
    "edge": "edge", "store": "store", "agent": "agent", "broker": "broker", "worker": "worker",
    "archive": "archive",
}  # fmt: skip
_ROLE_PATIENCE_S = 5.0


class Faults:
    def __init__(self, cue: Cue, rig: Rig, watch: Watch, followed_api: Callable[[], str]) -> None:
        """`followed_api` gives the address that the steady viewer is on: that API process counts as the busiest."""
        self.quiet_from_s = math.inf  # When the last fault that has an end was undone.
        self._cue, self._rig, self._watch, self._followed_api = cue, rig, watch, followed_api
        self._harm = Harm(rig, Random(cue.scenario.seed))
        self._harmed: Counter[str] = Counter()
        self._restarts: list[tuple[float, str]] = []
        self._partners: dict[str, str] = {}

    async def run(self) -> None:
        faults = self._cue.scenario.fault
        async with asyncio.TaskGroup() as tasks:
            running = [tasks.create_task(self._carry_out(*numbered)) for numbered in enumerate(faults)]
            for task, fault in zip(running, faults, strict=True):
                if math.isfinite(fault.for_s):
                    await task
            self.quiet_from_s = self._cue.now_s()

    async def _carry_out(self, place: int, fault: Fault) -> None:
        cue, copies = self._cue, {}
        if fault.kind in _NEED_A_NODE.get(fault.target.partition(":")[0], ()):
            return  # It is reported as not run.
        if fault.kind == "rollback" and fault.target.partition(":")[0] not in _NEED_A_NODE:
            await cue.at(fault.at_s - fault.age_s)
            names = await self._nodes(fault)
            copies = {name: await self._harm.copy_disk(name, f"{name}.{place}") for name in names}
        await cue.at(fault.at_s)
        if fault.trigger and fault.trigger != "recovering":
            await cue.actuated[cue.scenario.place(fault.trigger.removeprefix("actuated:"))].wait()
        names = await self._recovering(fault) if fault.trigger == "recovering" else []
        names = list(copies) or names or await self._nodes(fault)
        if not names:
            return
        if fault.kind == "wipe" and any(other.target.startswith("partner:") for other in cue.scenario.fault):
            await self._find_partners(names)
        began_s, until_s = cue.now_s(), None
        self._harmed.update(names)
        try:
            await asyncio.gather(*(self._strike(fault, name, copies.get(name)) for name in names))
            until_s = cue.now_s()
        finally:
            self._harmed.subtract(names)
            cue.journal.write("faults", Faulted(began_s, until_s, fault.kind, fault.target, place, names))

    async def _strike(self, fault: Fault, name: str, old_disk: Path | None) -> None:
        if fault.target.startswith("client:"):
            # A command carries no time, so a client with a wrong clock steers as before.
            cuts = [] if fault.kind == "clock" else [(name, way) for way in ways_cut(fault)]
            self._cue.cuts.update(cuts)
            await asyncio.sleep(fault.for_s)
            self._cue.cuts.subtract(cuts)
        else:
            await self._harm.inflict(fault, name, old_disk)
            if fault.kind in _ENDS_PROCESS and name != "link":
                self._restarts.append((self._cue.now_s(), name))

    async def _recovering(self, fault: Fault) -> list[str]:
        """Wait until a node that an earlier fault ended answers again: the target itself, if it is down now."""
        down = {name for name, count in self._harmed.items() if count}
        role = self._role(fault)
        names = (
            [n.name for n in self._rig.cluster.nodes(role) if n.name in down]
            if role
            else await self._nodes(fault)
        )
        awaited = down.intersection(names) or down

        def restarted() -> list[str]:
            since_s = fault.at_s - (0.0 if awaited else 1.0)
            return [name for t, name in self._restarts if t >= since_s and (name in awaited or not awaited)]

        await self._cue.until(restarted)
        node = self._rig.cluster.named(restarted()[0])
        while node.address and await self._rig.health(node) is None:
            await asyncio.sleep(0.02)
        return names

    def _role(self, fault: Fault) -> Role | None:
        if fault.target == "role:sequencer":
            return "store" if self._rig.cluster.store.kind == "etcd" else "agent"
        return _ROLE_OF.get(fault.target.removeprefix("role:"))

    async def _nodes(self, fault: Fault) -> list[str]:
        group, _, rest = fault.target.partition(":")
        if role := self._role(fault):
            return await self._busiest(role)
        if group in ("link", "client"):
            return [rest or group]
        if group == "partner":
            if (name := rest.replace(":", "")) not in self._partners:
                await self._find_partners([name])
            return [self._partners[name]]
        numbers = range(int(rest.partition("-")[0]), int(rest.rpartition("-")[2]) + 1)
        if group == "rack":
            racks = self._cue.scenario.nodes.rack_members()
            return [f"edge{edge}" for rack in numbers for edge in racks[rack]]
        return [f"{'worker' if group == 'remote' else group}{number}" for number in numbers]

    async def _busiest(self, role: Role) -> list[str]:
        """A role whose processes are all harmed already is harmed again. During an election, this waits."""
        harmed = {name for name, count in self._harmed.items() if count}
        deadline_s, nodes = self._cue.now_s() + _ROLE_PATIENCE_S, self._rig.cluster.nodes(role)
        if all(node.name in harmed for node in nodes):
            return [nodes[0].name]
        while not (nodes := await self._watch.active(role, harmed)) and self._cue.now_s() < deadline_s:
            await asyncio.sleep(0.05)
        nodes = nodes or [node for node in self._rig.cluster.nodes(role) if node.name not in harmed]
        return [max(nodes, key=lambda n: (n.address == self._followed_api(), self._rig.cpu_s(n.name))).name]

    async def _find_partners(self, names: list[str]) -> None:
        cluster = self._rig.cluster
        with closing(LogClient(host_in(cluster, "drill"), cluster.nodes("edge"))) as log:
            held = {name: it.batches for name, it in (await log.holdings(0.5)).items() if it}
        for name in names:
            others = [node.name for node in cluster.nodes("edge") if node.name != name]
            shared = {other: len(held[other] & held[name]) for other in others if {name, other} <= set(held)}
            self._partners[name] = max(others, key=lambda other: shared.get(other, -1))
