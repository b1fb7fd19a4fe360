"""`beamloop gateway --source` against a hand-written lane, on the same frames and a whole cluster.

    python -m benchmarks.edge.source_gateway [--frames 10000] [--side 2048] [--hits 0.02]

Both take frames as fast as they can, from a pool. The lane is that of docs/how-to/sender.md, but with blocks of eight
frames and a thread for each core. Every frame must be on two edge nodes, and be a hit if and only if it has a crystal.
"""

import argparse
import asyncio
import os
import sys
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.edge.lane import Lane
from beamloop.errors import Unreachable
from beamloop.model.records import FRAME_INFO, Kind, RowFlag
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.storage.offline import read_folder
from benchmarks.edge.dectris_mock import CELL, N_BLANKS, MockDetector
from benchmarks.edge.gateway_costs import print_costs, seconds_so_far

WARM_UP_FRAMES, BLOCK_FRAMES, LANE_RUN = 200, 8, 1000
SOURCE = f"""
import time
from pathlib import Path
import numpy as np

def frames():
    pool, places = (np.load(Path(__file__).with_name(name)) for name in ("pool.npy", "places.npy"))
    for number, place in enumerate(places):
        while number == {WARM_UP_FRAMES} and not Path(__file__).with_name("go").exists():
            time.sleep(0.001)
        yield number, pool[place], {{"time_s": time.time()}}
"""


async def by_gateway(supervisor, path, count):
    """The seconds from the end of the warm-up until all is saved."""

    async def saved(wanted):
        while True:
            with suppress(Unreachable):
                gauges = (await caller.call(HealthRequest(), Health, timeout_s=5)).gauges
                if gauges["frames_saved_total"] + gauges["frames_lost_total"] >= wanted:
                    return time.monotonic()
            await asyncio.sleep(0.02)

    supervisor.start(
        "gateway", [sys.executable, "-m", "beamloop", "gateway", "--source", "own:frames", str(path)]
    )
    with closing(
        Caller(host_in(supervisor.cluster, "benchmark"), supervisor.cluster.instrument.counter)
    ) as caller:
        await saved(WARM_UP_FRAMES)
        await asyncio.sleep(5)  # For the lanes' reducers.
        before, began = seconds_so_far(supervisor, []), time.monotonic()
        path.with_name("go").touch()
        seconds = await saved(count) - began
    print_costs(seconds_so_far(supervisor, []) - before, count - WARM_UP_FRAMES, seconds)
    return seconds


async def by_lane(cluster, pool, places):
    cores = len(os.sched_getaffinity(0))
    async with Lane(host_in(cluster, "lane"), cluster.nodes("edge"), threads=cores) as lane:
        await lane.ready()
        for first in range(0, len(places), BLOCK_FRAMES):
            if first == WARM_UP_FRAMES:
                await lane.flush()
                began = time.monotonic()
            info = np.zeros(len(own := places[first : first + BLOCK_FRAMES]), FRAME_INFO)
            info["frame"], info["monitor"], info["photon_ev"] = first + np.arange(len(own)), np.nan, np.nan
            lane.offer(LANE_RUN, info, [pool[place] for place in own])
            await asyncio.sleep(0)
            await lane.flush(cores)
        await lane.flush()
    return time.monotonic() - began


async def measure(path, pool, places):
    async with Supervisor(path) as supervisor:
        supervisor.start_all()
        await supervisor.wait_ready(with_results=False)
        return await by_gateway(supervisor, path, len(places)), await by_lane(
            supervisor.cluster, pool, places
        )


def check_stored(cluster, places):
    copies = np.zeros((2, len(places)), int)
    for node in cluster.nodes("edge"):
        held = np.zeros(copies.shape, bool)
        for records in (batch.records for batch in read_folder(folder_of(cluster, node.name), [Kind.FRAMES])):
            held[int(records.run == LANE_RUN), records.rows["frame"]] = True
            if (
                (records.rows["flags"] & RowFlag.HIT.value > 0) != (places[records.rows["frame"]] >= N_BLANKS)
            ).any():
                raise SystemExit(f"{node.name} holds a wrong record of run {records.run}")
        copies += held
    if (lacking := (copies < 2).sum(axis=1)).any():
        raise SystemExit(f"the gateway and the lane lack {lacking} frames")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name, default in {"frames": 10_000, "side": 2048, "hits": 0.02, "rate": 2000.0}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options, free, random = parser.parse_args(), free_addresses(), np.random.default_rng()
    detector, count = MockDetector(options.side, "u2", options.hits), WARM_UP_FRAMES + options.frames
    places = random.integers(N_BLANKS, size=count) + N_BLANKS * (random.random(count) < options.hits)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        np.save(folder / "pool.npy", pool := np.array(detector.frames))
        np.save(folder / "places.npy", places)
        for file, text in {
            "own.py": SOURCE,
            "a.geom": detector.geometry.text(),
            "a.cell": CELL.text(),
        }.items():
            (folder / file).write_text(text)
        nodes = local_nodes({"edge": 4}, free, slots=2, threads=4)
        cluster = Cluster(
            DetectorConfig("a.geom", options.rate),
            InstrumentConfig(next(free)),
            IndexingConfig("a.cell"),
            nodes,
        )
        write_cluster(cluster, path := folder / "cluster.toml")
        gateway_s, lane_s = asyncio.run(measure(path, pool, places))
        check_stored(read_cluster(path), places)
    print(
        f"The source gave {options.frames / gateway_s:.0f} frames/s, and the lane {options.frames / lane_s:.0f}: "
        f"{lane_s / gateway_s:.0%}. All frames are right on two edge nodes."
    )


if __name__ == "__main__":
    main()
