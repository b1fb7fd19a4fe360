"""A whole cluster on this machine, in front of a simulated beamline. The instrument runs in the calling process."""

import asyncio
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import NamedTuple

from beamloop.deploy.process import postpone_forced_exit
from beamloop.deploy.supervisor import STOP_PATIENCE_S
from beamloop.errors import BeamloopError
from beamloop.net.access import host_in
from beamloop.sim.beamline.instrument import SimulatedInstrument
from beamloop.sim.beamline.motors import Planner
from beamloop.sim.launch import Rig
from beamloop.sim.link import LinkState
from beamloop.sim.site import read_secrets

START_PATIENCE_S = 240.0

Progress = Callable[[str], None]


class Stage(NamedTuple):
    rig: Rig
    instrument: SimulatedInstrument

    async def stop_lanes(self) -> None:
        """Before the cluster stops, as a person stops the detector first, so that every saved frame gets its epoch."""
        postpone_forced_exit(STOP_PATIENCE_S)
        lanes = [name for name in self.rig.processes if name.startswith("lane")]
        await asyncio.gather(*map(self.rig.stop, lanes))


def rig_for(cluster_file: Path, addresses: Iterator[str], emulate_link: bool) -> Rig:
    link = read_secrets(cluster_file.parent).scenario.link
    state = LinkState(link.mbit_s, link.round_trip_ms, link.jitter_ms, link.loss_prob)
    return Rig(
        cluster_file, addresses, state if emulate_link else None, "beamloop.sim.beamline.slots:substitutes"
    )


def start_processes(rig: Rig, machine: str | None) -> None:
    """The nodes of one machine, or all of them, and the lanes of each of those edge nodes."""
    nodes = [node for node in rig.cluster.node if machine in (None, node.machine)]
    wanted = read_secrets(rig.cluster_file.parent).scenario.nodes
    for edge in (node for node in nodes if node.role == "edge"):
        rig.set_conditions(edge.name, mbit_s=wanted.edge_mbit_s, disk_mb_s=wanted.edge_disk_mb_s)
    rig.start_all(nodes)
    for lane, edge in enumerate(rig.cluster.nodes("edge") * wanted.lanes_per_edge):
        if edge in nodes:
            rig.start(
                f"lane{lane}",
                [sys.executable, "-m", "beamloop.sim.beamline", str(rig.cluster_file), str(lane)],
            )


@asynccontextmanager
async def staged(
    cluster_file: Path,
    addresses: Iterator[str],
    progress: Progress,
    planner: Planner | None = None,
    machine: str | None = None,
) -> AsyncIterator[Stage]:
    """Start what `write_site` described. Frames flow once the caller says `stage.instrument.begin()`.

    With `machine`, start only what belongs on it, and wait for the other machines.
    """
    scenario = read_secrets(cluster_file.parent).scenario
    rig = rig_for(cluster_file, addresses, emulate_link=machine is None)
    instrument = SimulatedInstrument(host_in(rig.cluster, "instrument"), scenario, planner)
    async with instrument.serving(rig.cluster.instrument.counter), rig:
        start_processes(rig, machine)
        await rig.wait_ready(START_PATIENCE_S, lambda names: progress(f"Starting {', '.join(names)}"))
        await _wait_for_the_rest(rig, instrument, progress)
        yield Stage(rig, instrument)


async def _wait_for_the_rest(rig: Rig, instrument: SimulatedInstrument, progress: Progress) -> None:
    deadline = asyncio.get_running_loop().time() + START_PATIENCE_S
    while waiting := ", ".join(await _not_ready(rig, instrument)):
        progress(f"Starting {waiting}")
        for name, last_words in rig.crashes:
            raise BeamloopError(f"{name} could not start: {last_words} (Its log is {rig.log_of(name)}.)")
        if asyncio.get_running_loop().time() > deadline:
            raise BeamloopError(
                f"Not ready after {START_PATIENCE_S:g} s: {waiting}. The logs are in {rig.logs}."
            )
        await asyncio.sleep(0.2)


async def _not_ready(rig: Rig, instrument: SimulatedInstrument) -> list[str]:
    nodes = [node for node in rig.cluster.node if node.address]
    answers = list(zip(nodes, await asyncio.gather(*map(rig.health, nodes)), strict=True))
    waiting = [node.name for node, health in answers if not (health and health.ready)]
    offered = sum(
        health.gauges.get("slots", 0) for node, health in answers if health and node.role == "broker"
    )
    if offered < sum(node.slots for node in rig.cluster.nodes("worker")):
        waiting.append("the workers")
    return waiting if instrument.ready else [*waiting, "the detector"]
