"""A simulated beamline for people to steer. Its truth is a function of the knobs, and it runs until it is stopped.

The beam is at `jet_um` = 12, and below -43 the jet misses it. Less dilution gives more hits, until crystals clump and
can no longer be indexed. A shorter distance sees finer detail, down to the crystals' own limit. The jet drifts by 16%
over half a minute, as real ones do.
"""

import math
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from msgspec.structs import replace

from beamloop.control.instrument import Setting as Knobs
from beamloop.deploy.layout import free_addresses
from beamloop.model.addresses import split_address
from beamloop.net.transport.sockets import listening_socket
from beamloop.sim.beamline.motors import Plan
from beamloop.sim.scenario import Detector, Instrument, Limits, Nodes, Sample, Scenario
from beamloop.sim.site import Secrets, scenario_nodes, write_site
from beamloop.sim.stage import Progress, staged

BEAM_UM, JET_WIDTH_UM = 12.0, 7.0
MISSES_BEYOND_UM = 55.0
SPEEDS = {"distance_mm": 40.0, "dilution": 30.0, "jet_um": 100.0}  # A second.
DURATION_S = 7 * 24 * 3600.0
POOL_BYTES = 32 << 20
LANE_TICK_S = (
    0.05  # Small frames cost by the block. With a drill's many blocks, two cores have no time to spare.
)
MAX_RATE_HZ = 4000  # The demo keeps every copy of every hit on one disk, which sets this limit.
CORES_FOR_AN_ARCHIVE = 4  # On fewer, an archive and merging would make verdicts late.

TOUR: list[tuple[Knobs, str]] = [
    ({"jet_um": BEAM_UM}, "move the jet into the beam."),
    ({"dilution": 2.0}, "dilute less, for more crystals."),
    ({"dilution": 1.0}, "less again. Hits rise, but the crystals clump."),
    ({"dilution": 2.0}, "back to the best dilution."),
    ({"distance_mm": 160.0}, "move the detector back, which costs resolution."),
    ({"distance_mm": 100.0, "dilution": 4.0}, "detector in, and more dilute: sharper, but fewer."),
]


def sample_at(knobs: Knobs) -> Sample:
    overlap = 0.03 + 0.97 * math.exp(-0.5 * ((float(knobs["jet_um"]) - BEAM_UM) / JET_WIDTH_UM) ** 2)
    dilution = float(knobs["dilution"])
    crystals_a_shot = 0.5 * overlap / dilution
    hit_prob = -math.expm1(-crystals_a_shot)
    unclumped = 1 / (1 + (1.4 / dilution) ** 5)
    meets_beam = abs(float(knobs["jet_um"]) - BEAM_UM) <= MISSES_BEYOND_UM
    return Sample(
        hit_prob=hit_prob * meets_beam,
        wander_sigma=0.05,
        slow_sigma=0.16,
        slow_tau_s=29.0,
        multi_lattice_frac=1 - crystals_a_shot * (1 - hit_prob) / hit_prob,
        index_ok=(0.8 * unclumped, 0.6 * unclumped),
        cell_spread=0.002,
        background_photons=0.1,
        solvent_ring_photons=(0.3 + 0.3 * overlap) * meets_beam,
    )


def respond(command: str, targets: Knobs, knobs: Knobs, sample: Sample) -> Plan:
    travel_s = max(abs(float(target) - float(knobs[knob])) / SPEEDS[knob] for knob, target in targets.items())
    return Plan(0, sample_at(knobs | targets), move_s=0.4 + travel_s, lag_s=0.3 * ("dilution" in targets))


def demo_scenario(cores: int | None = None) -> Scenario:
    """The demo for so many cores, by default those that this process may use."""
    cores = cores or len(os.sched_getaffinity(0))
    instrument = Instrument(limits=Limits((80.0, 300.0), (0.5, 64.0), (-50.0, 50.0)), upset_s=0.0)
    return Scenario(
        name="demo",
        duration_s=DURATION_S,
        detector=Detector(
            rate_hz=float(min(MAX_RATE_HZ, 500 * cores)),
            adu_per_photon=30.0,
            pedestal_adu=(1000.0, 40.0),
            read_noise_adu=4.0,
            gain_spread=0.03,
            masked_frac=0.003,
        ),
        nodes=Nodes(
            edge=2 if cores < 12 else 4,
            remote=min(max(cores // 3, 1), 8),
            archive=2 if cores >= CORES_FOR_AN_ARCHIVE else 0,
        ),
        instrument=instrument,
        sample=sample_at(dict(instrument.knobs())),
    )


@asynccontextmanager
async def simulated_beamline(
    scenario: Scenario, folder: Path, api_port: int, progress: Progress = lambda _: None
) -> AsyncIterator[str]:
    """Run a cluster in `folder`, with frames flowing, and give its URL. The instrument needs the event loop free."""
    address = f"127.0.0.1:{api_port}"
    addresses = (other for other in free_addresses() if abs(split_address(other)[1] - api_port) > 1)
    for port in (api_port, api_port + 1):
        listening_socket(f"127.0.0.1:{port}").close()
    nodes = [
        replace(node, address=address) if node.role == "api" else node
        for node in scenario_nodes(scenario, addresses, standbys=False)
    ]
    cluster_file = write_site(folder, Secrets(scenario, POOL_BYTES, LANE_TICK_S), nodes, next(addresses))
    async with staged(cluster_file, addresses, progress, respond) as stage:
        stage.instrument.begin()
        try:
            yield f"http://{address}"
        finally:
            await stage.stop_lanes()
