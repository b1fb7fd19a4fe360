"""What the control plane adds to time to verdict, on real processes.

    python -m benchmarks.system.control_plane

A 10 kHz counter and one motor live in this process, which also follows the epoch map, so all times are on one clock.
Every boundary is checked against the moment at which the motor really started and stopped. The edge nodes are
real, but take no frames.
"""

import argparse
import asyncio
import os
import random
import shutil
import signal
import tempfile
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, KnobConfig, StoreConfig
from beamloop.control.epoch_map import EpochMap
from beamloop.control.instrument import KnobReading, Series, serve_counter, serve_knobs
from beamloop.control.steering import Steering
from beamloop.control.store import open_store
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.model.commands import Command
from beamloop.net.access import folder_of
from beamloop.net.calls import Router
from beamloop.net.real import RealHost

RATE_HZ = 10_000
GEOMETRY = """photon_energy = 9000
clen = 0.1
res = 2500
adu_per_photon = 1
p/min_fs = 0
p/max_fs = 63
p/min_ss = 0
p/max_ss = 63
p/corner_x = -32
p/corner_y = -32
p/fs = +1.0x
p/ss = +1.0y
"""


class Instrument:
    def __init__(self):
        self.armed_at, self.run = time.monotonic(), None
        self.position, self.moves, self.began, self.ends = 0.0, 0, 0.0, 0.0

    def time_of(self, frame):
        return self.armed_at + frame / RATE_HZ

    def series(self):
        return [Series("only", 0, int((time.monotonic() - self.armed_at) * RATE_HZ) + 1, self.run)]

    def assign(self, _, run):
        self.run = run

    def read(self):
        return KnobReading({"jet_um": self.position}, time.monotonic() < self.ends, str(self.moves))

    def move(self, _, targets):
        self.position, self.moves, self.began = targets["jet_um"], self.moves + 1, time.monotonic()
        self.ends = self.began + random.uniform(0.05, 0.15)

    def stop(self, _):
        self.ends = time.monotonic()


async def until(epochs, condition):
    while not (epochs.current and condition(epochs.current)):
        epochs.changed.clear()
        await epochs.changed.wait()


async def change(instrument, epochs, steering, figures):
    before, sent = epochs.current.number, time.monotonic()
    reply = await steering.submit(Command(str(random.random()), before, {"jet_um": random.uniform(-9, 9)}))
    figures["command to reply"].append(time.monotonic() - sent)
    assert reply.status == "accepted", reply
    await until(epochs, lambda now: now.number == before + 2 and epochs.final_end(now) > now.first_frame)
    figures["settled to first watermark"].append(time.monotonic() - instrument.ends)
    early_s = instrument.began - instrument.time_of(epochs.epochs[before].end_frame - 1)
    late_s = instrument.time_of(epochs.current.first_frame) - instrument.ends
    assert early_s > 0 and late_s >= 0, (early_s, late_s)
    figures["settled frames in the transition"].append(early_s + late_s)
    for _ in range(10):
        await asyncio.sleep(random.uniform(0.005, 0.03))
        figures["age of the watermark"].append(time.monotonic() - instrument.time_of(epochs.watermark.frame))


async def stall(supervisor, name):
    """Like a disk whose every sync takes this long."""
    for_s = random.uniform(0.2, 0.6)
    while True:
        supervisor.signal(name, signal.SIGSTOP)
        await asyncio.sleep(for_s)
        supervisor.signal(name, signal.SIGCONT)
        await asyncio.sleep(0.005)


async def lose(supervisor, role, how, instrument, epochs):
    """Harm the active node of a role. Returns the greatest age that the watermark then reached."""
    nodes = supervisor.cluster.nodes(role)
    healths = await asyncio.gather(*map(supervisor.health, nodes))
    name = next(node.name for node, health in zip(nodes, healths, strict=True) if health.active)
    if how == "pause":
        supervisor.signal(name, signal.SIGSTOP)
    elif how == "stall":
        stalling = asyncio.create_task(stall(supervisor, name))
    else:
        await supervisor.stop(name, kill=True)
    if how == "wipe":
        shutil.rmtree(folder_of(supervisor.cluster, name))
    if how in ("kill", "wipe") and len(nodes) == 1:
        supervisor.start(name)
    ages_s, began = [], time.monotonic()
    while time.monotonic() < began + (4 if how == "stall" else 2) or ages_s[-1] > 0.1:
        await asyncio.sleep(0.005)
        ages_s.append(time.monotonic() - instrument.time_of(epochs.watermark.frame))
    if how == "stall":
        stalling.cancel()
    if name not in supervisor.processes:
        supervisor.start(name)
    supervisor.signal(name, signal.SIGCONT)
    await supervisor.wait_ready()
    await asyncio.sleep(random.uniform(0.5, 1))
    return max(ages_s)


def cpu_s(supervisor):
    """Of each store and agent process, without etcd."""
    names = [node.name for node in supervisor.cluster.node if node.role in ("store", "agent")]
    fields = {
        name: Path(f"/proc/{supervisor.processes[name].pid}/stat").read_text().split() for name in names
    }
    return {name: (int(it[13]) + int(it[14])) / os.sysconf("SC_CLK_TCK") for name, it in fields.items()}


def make_cluster(folder, kind):
    addresses = free_addresses()
    address = next(addresses)
    (folder / "tiny.geom").write_text(GEOMETRY)
    cluster = Cluster(
        DetectorConfig("tiny.geom", RATE_HZ),
        InstrumentConfig(
            address, address, {"jet_um": KnobConfig((-10.0, 10.0))}, readback_lag_s=0.0, counter_lag_s=0.0
        ),
        IndexingConfig("none"),
        local_nodes({"store": 3 if kind == "etcd" else 1, "agent": 2, "edge": 3}, addresses),
        store=StoreConfig(kind),
    )
    write_cluster(cluster, folder / "cluster.toml")
    return cluster


async def measure(folder, options):
    cluster, instrument, figures = make_cluster(folder, options.store), Instrument(), defaultdict(list)
    router, host, epochs = Router(), RealHost("benchmark"), EpochMap()
    serve_counter(router, instrument.series, instrument.assign)
    serve_knobs(router, instrument)
    async with (
        host.listen(cluster.instrument.counter, router),
        Supervisor(folder / "cluster.toml") as supervisor,
    ):
        supervisor.start_all(cluster.nodes("store") + cluster.nodes("agent") + cluster.nodes("edge"))
        await supervisor.wait_ready()
        with closing(open_store(host, cluster)) as store, closing(Steering(host, cluster)) as steering:
            following = asyncio.create_task(epochs.follow(host, store))
            await until(epochs, lambda now: now.kind == "steady")
            before, began = cpu_s(supervisor), time.monotonic()
            for _ in range(options.changes):
                await change(instrument, epochs, steering, figures)
            cores = {
                name: (it - before[name]) / (time.monotonic() - began)
                for name, it in cpu_s(supervisor).items()
            }
            print("cores:", ", ".join(f"{name} {share:.2f}" for name, share in cores.items()))
            store_faults = ("stall", "kill", "wipe", "pause") if options.store == "etcd" else ("kill", "wipe")
            for role, how in [
                *(("store", how) for how in store_faults),
                ("agent", "kill"),
                ("agent", "pause"),
            ]:
                for _ in range(options.faults):
                    figures[f"oldest watermark, {how} {role}"].append(
                        await lose(supervisor, role, how, instrument, epochs)
                    )
                    await change(instrument, epochs, steering, defaultdict(list))
            following.cancel()
        assert not supervisor.crashes, supervisor.crashes
    for name, seconds in figures.items():
        median, p99, worst = 1000 * np.percentile(seconds, [50, 99, 100])
        print(f"{name:34} median {median:6.1f}  p99 {p99:6.1f}  worst {worst:6.1f} ms  (n = {len(seconds)})")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", choices=["sqlite", "etcd"], default="sqlite")
    parser.add_argument("--changes", type=int, default=100)
    parser.add_argument(
        "--faults", type=int, default=5, help="of each kind, to the active store node and agent"
    )
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(measure(Path(scratch), parser.parse_args()))
