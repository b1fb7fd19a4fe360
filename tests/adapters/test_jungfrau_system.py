"""A JUNGFRAU's gateway between real ZeroMQ sockets and a real cluster, while its processes are killed in turn."""

import asyncio
import os
import signal
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest
import zmq

from beamloop.api.client.client import connect
from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError
from beamloop.model.records import Kind
from beamloop.net.access import folder_of
from beamloop.science.calibration import Jungfrau
from beamloop.science.geometry import tiled_geometry
from beamloop.science.pixels import MASKED, decompress
from beamloop.storage.offline import read_folder
from tests.adapters.sls import END, Detector

pytestmark = pytest.mark.system

DETECTOR, RATE_HZ = Detector(across=1, down=4), 40
SPOTS = np.s_[16::32, 100::200]
BITS = np.arange(16)  # Enough for every shot until the test times out.


class Streams:
    """Every frame is a hit, and each part spells the number of its shot in single photons."""

    def __init__(self, sockets):
        self.sockets, self.shots, self.exposing = sockets, 0, True

    def expose(self):
        began, random = time.monotonic(), np.random.default_rng(0)
        while self.exposing:
            time.sleep(max(began + self.shots / RATE_HZ - time.monotonic(), 0))
            photons, (y, x) = np.zeros((256, 1024), np.uint16), random.integers(8, size=2)
            for down, across in np.ndindex(2, 2):
                photons[y + down :, 8 * x + across :][SPOTS] = 20
            photons[5, 10 + 4 * BITS] = self.shots >> BITS & 1
            for port, socket in enumerate(self.sockets):
                own = self.shots + 1, self.shots, self.shots / RATE_HZ
                socket.send_multipart(DETECTOR.message(port, *own, 2500 + 480 * photons))
            self.shots += 1
        for socket in self.sockets:
            socket.send(END)


def stored_frames(cluster):
    """For each frame number, the shots whose parts it holds, and the number of its ports."""
    frames = {}
    for node in cluster.nodes("edge"):
        for records in (batch.records for batch in read_folder(folder_of(cluster, node.name), [Kind.FRAMES])):
            for row, end in zip(records.rows, np.cumsum(records.rows["pixel_bytes"]).tolist(), strict=True):
                pixels = decompress(bytes(records.bulk[end - int(row["pixel_bytes"]) : end]), DETECTOR.shape)
                spelt = [bits for bits in pixels[5::256, 10 + 4 * BITS] if MASKED not in bits]
                frames[records.run, int(row["frame"])] = (
                    {int(bits @ (1 << BITS)) for bits in spelt},
                    len(spelt),
                )
    return frames


def children(pid, module):
    pids = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return [int(child) for child in pids if module in Path(f"/proc/{child}/cmdline").read_text()]


def test_killing_any_process_mixes_no_shots_and_counts_none_twice(tmp_path):
    addresses, ones = free_addresses(), np.ones((3, *DETECTOR.shape))
    (tmp_path / "a.geom").write_text(tiled_geometry(DETECTOR.shape, 0.075, 100.0, 12_000).text())
    Jungfrau(2500 * ones, 40 * ones, 12_000).save(tmp_path / "a.npz")
    detector = DetectorConfig("a.geom", RATE_HZ, calibration="a.npz", stream_delay_s=0.1)
    nodes = [node for node in local_nodes({}, addresses) if node.role not in ("archive", "broker", "worker")]
    cluster = Cluster(
        detector, InstrumentConfig(next(addresses), counter_lag_s=0.25), IndexingConfig(), tuple(nodes)
    )
    write_cluster(cluster, path := tmp_path / "cluster.toml")
    ports = [next(addresses) for _ in range(DETECTOR.n_ports)]

    def results():
        try:
            with connect(f"http://{cluster.nodes('api')[0].address}") as client:
                return client.epochs()
        except BeamloopError:
            return []

    def total(field):
        return sum(getattr(result.edge.coverage, field) for result in results())

    async def until(condition):
        while not await asyncio.to_thread(condition):
            await asyncio.sleep(0.2)

    async def story(streams):
        async with Supervisor(path) as supervisor:
            supervisor.start_all()
            words = ["gateway", ",".join(ports), str(path), "--jungfrau", "4", "--cores", "4"]
            supervisor.start("gateway", [sys.executable, "-m", "beamloop", *words])
            for socket in streams.sockets:
                await asyncio.to_thread(socket.recv)
            exposing = asyncio.create_task(asyncio.to_thread(streams.expose))
            try:
                for module in "sls.port", "sls.lane_process", "", None:
                    wanted = await asyncio.to_thread(total, "included") + 4 * RATE_HZ
                    await until(lambda wanted=wanted: total("included") > wanted)
                    gateway = supervisor.processes["gateway"].pid
                    if module is not None:
                        os.kill(children(gateway, module)[0] if module else gateway, signal.SIGKILL)
            finally:
                streams.exposing = False
                await exposing
            await until(lambda: {result.state for result in results()} == {"final"})
            return await asyncio.to_thread(total, "included"), await asyncio.to_thread(total, "captured")

    with zmq.Context() as context, ExitStack() as stack:
        streams = Streams([stack.enter_context(context.socket(zmq.XPUB)) for _ in ports])
        for socket, address in zip(streams.sockets, ports, strict=True):
            socket.linger = 0
            socket.bind(f"tcp://{address}")
        included, captured = asyncio.run(story(streams))
    frames = stored_frames(read_cluster(path))
    assert captured == streams.shots
    assert len({run for run, _ in frames}) == 1
    assert all(shots == {number} for (_, number), (shots, _) in frames.items())
    assert 12 * RATE_HZ < included <= len(frames) < captured
    assert min(n_ports for _, n_ports in frames.values()) < 4 == frames[max(frames)][1]
