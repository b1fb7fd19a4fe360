"""The files that a cluster needs in order to serve a simulated beamline.

The pipeline's files hold only what a real beamline would know. The scenario lies beside them, for the simulator's own
processes. The same arguments give the same files on any machine.
"""

import dataclasses
import math
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node, Role
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, KnobConfig, KnobKind, StoreConfig
from beamloop.deploy.layout import WORKERS_PER_BROKER, local_nodes
from beamloop.science.geometry import Geometry
from beamloop.sim.beamline.lane import TICK_S
from beamloop.sim.beamline.motors import cell_text, starting_knobs
from beamloop.sim.physics.camera import POOL_BYTES
from beamloop.sim.physics.sensor import Sensor
from beamloop.sim.scenario import Scenario

StoreKind = Literal["sqlite", "etcd"]

_SECRETS_FILE = "simulator.msgpack"
_PIXELS_S_A_THREAD = 0.08e9  # Of small frames that are mostly hits, on a slow core, with room for a backlog.


class Secrets(msgspec.Struct, frozen=True):
    """What the simulator's processes know, and the pipeline's do not."""

    scenario: Scenario
    pool_bytes: int = POOL_BYTES
    tick_s: float = TICK_S  # How often a lane sends.


def is_site(folder: Path) -> bool:
    return (folder / _SECRETS_FILE).exists()


def read_secrets(folder: Path) -> Secrets:
    return msgspec.msgpack.decode((folder / _SECRETS_FILE).read_bytes(), type=Secrets)


def scenario_nodes(
    scenario: Scenario,
    addresses: Iterator[str],
    store: StoreKind = "sqlite",
    standbys: bool = True,
    cores: int | None = None,
) -> tuple[Node, ...]:
    """The scenario's nodes. With `standbys`, every role that can have a second process has one.

    Lanes that share `cores` get hardly more threads than they can run: in an overload those starve the ledger.
    """
    wanted, detector = scenario.nodes, scenario.detector
    counts: dict[Role, int] = {"edge": wanted.edge, "worker": wanted.remote, "archive": wanted.archive}
    counts["store"] = 3 if store == "etcd" else 1
    if standbys:
        counts |= {
            "agent": 2,
            "ledger": 2,
            "api": 2,
            "broker": max(2, -(-wanted.remote // WORKERS_PER_BROKER)),
        }
    weights = scenario.traffic.lane_weights or (1.0,) * wanted.lanes
    pixels_s = detector.rate_hz * detector.shape[0] * detector.shape[1] * max(weights) / sum(weights)
    most = min(math.ceil(1.15 * cores * max(weights) / sum(weights)), 8) if cores else 8
    threads = wanted.edge_cores or int(max(min(pixels_s // _PIXELS_S_A_THREAD + 2, most), 2))
    racks = {f"edge{n}": f"rack{rack}" for rack, members in enumerate(wanted.rack_members()) for n in members}
    return tuple(
        replace(node, rack=racks.get(node.name), disk_gib=wanted.edge_disk_gib)
        if node.role == "edge"
        else node
        for node in local_nodes(counts, addresses, wanted.slots_per_remote, threads)
    )


def write_site(
    folder: Path,
    secrets: Secrets,
    nodes: Sequence[Node],
    instrument_address: str,
    store: StoreKind = "sqlite",
    credentials: str | None = None,
) -> Path:
    """Returns the cluster file."""
    scenario = secrets.scenario
    detector, instrument, sensor = scenario.detector, scenario.instrument, Sensor(scenario)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / _SECRETS_FILE).write_bytes(msgspec.msgpack.encode(secrets))
    (folder / "detector.geom").write_text(_as_told(sensor.geometry, scenario.sample.centre_error_px).text())
    (folder / "sample.cell").write_text(cell_text(scenario.samples()[0]))
    np.save(folder / "mask.npy", sensor.mask)
    if not sensor.counts_photons:
        np.savez(
            folder / "calibration.npz",
            pedestal=sensor.pedestal,
            gain=sensor.gain,
            photon_energy_ev=sensor.photon_ev,
        )
    upset_s = instrument.upset_s if instrument.upset_s >= 0 else None
    kind: KnobKind | None = "timing" if upset_s == 0 else None  # So that trials believe it too.
    # The simulated gateway announces the lag of each move, so no knob has one of its own.
    knobs = {
        knob: KnobConfig(getattr(instrument.limits, knob, None), lag_s=0.0, upset_s=upset_s, kind=kind)
        for knob in starting_knobs(scenario)
    }
    cluster = Cluster(
        detector=DetectorConfig(
            geometry="detector.geom",
            rate_hz=detector.rate_hz,
            calibration=None if sensor.counts_photons else "calibration.npz",
            mask="mask.npy",
            min_peaks=detector.min_peaks,
            resend_window_s=detector.resend_window_s,
        ),
        instrument=InstrumentConfig(
            counter=instrument_address,
            motors=instrument_address,
            knobs=knobs,
            readback_lag_s=instrument.readback_lag_s,
            counter_lag_s=instrument.counter_lag_s,
        ),
        indexing=IndexingConfig(cell="sample.cell", at_hutch=scenario.nodes.hutch_indexing),
        tags=scenario.tags,
        node=tuple(nodes),
        store=StoreConfig(kind=store),
        credentials=credentials,
    )
    write_cluster(cluster, folder / "cluster.toml")
    return folder / "cluster.toml"


def _as_told(true: Geometry, error_px: tuple[float, float]) -> Geometry:
    """The beam really meets the detector this much further along x and y than the result says."""
    x, y = error_px
    panels = (dataclasses.replace(it, corner=(it.corner[0] + x, it.corner[1] + y)) for it in true.panels)
    return dataclasses.replace(true, panels=tuple(panels))
