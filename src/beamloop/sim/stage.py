"""A whole cluster on this machine, in front of a simulated beamline. The instrument runs in the calling process."""

import asyncio
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import NamedTuple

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


@asynccontextmanager
async def staged(
    cluster_file: Path, addresses: Iterator[str], progress: Progress, planner: Planner | None = None
) -> AsyncIterator[Stage]:
    """Start what `write_site` described. Frames flow once the caller says `stage.instrument.begin()`."""
    scenario = read_secrets(cluster_file.parent).scenario
    link = scenario.link
    state = LinkState(link.mbit_s, link.round_trip_ms, link.jitter_ms, link.loss_prob)
    rig = Rig(cluster_file, addresses, state, "beamloop.sim.beamline.slots:substitutes")
    instrument = SimulatedInstrument(host_in(rig.cluster, "instrument"), scenario, planner)
    async with instrument.serving(rig.cluster.instrument.counter), rig:
        rig.start_all()
        for lane in range(scenario.nodes.edge):
            rig.start(
                f"lane{lane}",
                [sys.executable, "-m", "beamloop.sim.beamline", str(rig.cluster_file), str(lane)],
            )
        await rig.wait_ready(START_PATIENCE_S, lambda names: progress(f"Starting {', '.join(names)}"))
        progress("Starting the detector and the workers")
        await _wait_for_detector(rig, instrument)
        yield Stage(rig, instrument)


async def _wait_for_detector(rig: Rig, instrument: SimulatedInstrument) -> None:
    deadline = asyncio.get_running_loop().time() + START_PATIENCE_S
    while not instrument.ready or not await _workers_ready(rig):
        for name, last_words in rig.crashes:
            raise BeamloopError(f"{name} could not start: {last_words} (Its log is {rig.log_of(name)}.)")
        if asyncio.get_running_loop().time() > deadline:
            raise BeamloopError(
                f"The detector is not ready after {START_PATIENCE_S:g} s. The logs are in {rig.logs}."
            )
        await asyncio.sleep(0.05)


async def _workers_ready(rig: Rig) -> bool:
    answers = await asyncio.gather(*map(rig.health, rig.cluster.nodes("broker")))
    offered = sum(health.gauges.get("slots", 0) for health in answers if health)
    return offered >= sum(node.slots for node in rig.cluster.nodes("worker"))
