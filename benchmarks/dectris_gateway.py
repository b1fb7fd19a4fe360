"""Frames a second from a Stream V2 socket through one gateway process, until they are saved on two edge nodes.

    python -m benchmarks.dectris_gateway [--side 2048] [--edges 4] [--frames 6000] [--photons 0.5]

The frames are blanks in bslz4, sent as fast as they are taken. Every one must be received and saved.
"""

import argparse
import asyncio
import sys
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import zmq

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.process import keep_freed_memory
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import Unreachable
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.net.real import RealHost
from beamloop.science.cell import Cell
from beamloop.science.geometry import tiled_geometry
from benchmarks.broker_load import cpu_s
from tests.adapters.stream2 import image, start

POOL = 64
PLACEHOLDER = 0xABCDEF01  # An image id that CBOR writes as four bytes, to be replaced without encoding again.


async def measure(path, detector, pool, n_frames):
    def send(numbers):
        for number in numbers:
            detector.send(
                pool[number % POOL].replace(PLACEHOLDER.to_bytes(4), number.to_bytes(4), 1), copy=False
            )

    async def saved(count):
        while True:
            with suppress(Unreachable):
                gauges = (await caller.call(HealthRequest(), Health, timeout_s=5)).gauges
                if gauges["frames_lost_total"] or supervisor.crashes:
                    raise SystemExit(f"frames were lost: {gauges} {supervisor.crashes}")
                if gauges["frames_saved_total"] == count:
                    return time.monotonic(), cpu_s(supervisor.processes["gateway"])
            await asyncio.sleep(0.05)

    async with Supervisor(path) as supervisor:
        supervisor.start_all(
            node for node in supervisor.cluster.node if node.role in ("store", "agent", "edge")
        )
        stream = detector.last_endpoint.decode()
        supervisor.start(
            "gateway", [sys.executable, "-m", "beamloop", "gateway", stream, str(path), "--buffer-gib=1"]
        )
        with closing(Caller(RealHost("benchmark"), supervisor.cluster.instrument.counter)) as caller:
            await asyncio.to_thread(detector.send, start())
            await asyncio.to_thread(send, range(4 * POOL))
            began = await saved(4 * POOL)
            await asyncio.to_thread(send, range(4 * POOL, 4 * POOL + n_frames))
            seconds, used_s = np.subtract(await saved(4 * POOL + n_frames), began)
    rate_hz = n_frames / seconds
    print(
        f"{rate_hz:.0f} frames/s, {rate_hz * len(pool[0]) / 1e9:.2f} GB/s; gateway {used_s / seconds:.1f} cores"
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name, default in {"side": 2048, "edges": 4, "frames": 6000, "photons": 0.5}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    arguments, random, addresses = parser.parse_args(), np.random.default_rng(), free_addresses()
    keep_freed_memory()  # Or this sender is the limit.
    shape = arguments.side, arguments.side
    frames = (random.poisson(arguments.photons, shape).astype("u2") for _ in range(POOL))
    pool = [image(PLACEHOLDER, frame, encoding="bslz4") for frame in frames]
    instrument = InstrumentConfig(next(addresses), counter_lag_s=0.25)
    nodes = local_nodes({"edge": arguments.edges}, addresses)
    with (
        tempfile.TemporaryDirectory() as folder,
        zmq.Context(arguments.edges) as context,
        context.socket(zmq.PUSH) as detector,
    ):
        detector.linger, detector.sndhwm = 0, 16
        detector.bind(f"tcp://{next(addresses)}")
        Path(folder, "a.geom").write_text(tiled_geometry(shape, 0.075, 100.0, 9500.0).text())
        Path(folder, "a.cell").write_text(Cell(79.1, 79.1, 38.0).text())
        path = Path(folder, "cluster.toml")
        write_cluster(
            Cluster(DetectorConfig("a.geom", 1000.0), instrument, IndexingConfig("a.cell"), nodes), path
        )
        asyncio.run(measure(path, detector, pool, arguments.frames))


if __name__ == "__main__":
    main()
