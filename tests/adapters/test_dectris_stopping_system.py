"""Stopping a whole cluster while a real ZeroMQ sender has a long queue for its gateway."""

import asyncio
import signal
import sys

import numpy as np
import pytest
import zmq

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.model.records import Kind
from beamloop.science.geometry import tiled_geometry
from beamloop.storage.offline import read_folder
from tests.adapters.simplon import serving_time
from tests.adapters.stream2 import image, start
from tests.adapters.test_dectris_system import CELL

pytestmark = pytest.mark.system

IMAGES = 900  # Fewer than ZeroMQ queues for one peer, and far more than fit in the sockets.


@pytest.mark.parametrize("options", ["--receivers 1", "--receivers 2 --cores 4"])
def test_every_queued_image_is_saved_before_the_cluster_stops(tmp_path, options):
    addresses, blank = free_addresses(), np.zeros((256, 256), np.uint16)
    (tmp_path / "a.geom").write_text(tiled_geometry(blank.shape, 0.4, 100.0, 9500.0).text())
    (tmp_path / "a.cell").write_text(CELL.text())
    instrument, stream = InstrumentConfig(next(addresses), counter_lag_s=0.25), next(addresses)
    nodes = local_nodes({}, addresses)
    cluster = Cluster(DetectorConfig("a.geom", 100.0), instrument, IndexingConfig("a.cell"), nodes)
    write_cluster(cluster, path := tmp_path / "cluster.toml")

    async def saved_any(supervisor):
        healths = await asyncio.gather(*map(supervisor.health, cluster.nodes("edge")))
        return any(health and health.gauges["frames_saved_total"] for health in healths)

    async def story(detector):
        async with Supervisor(path) as supervisor:
            supervisor.start_all(node for node in nodes if node.role in ("store", "agent", "edge"))
            command = [sys.executable, "-m", "beamloop", "gateway", stream, str(path), *options.split()]
            supervisor.start("gateway", [*command, "--simplon", simplon])
            await asyncio.to_thread(detector.send, start())
            detector.send(image(0, blank))
            while not await saved_any(supervisor):
                await asyncio.sleep(0.1)
            supervisor.signal("gateway", signal.SIGSTOP)
            for number in range(1, IMAGES):
                detector.send(image(number, blank, number / 100), zmq.NOBLOCK)
            await asyncio.sleep(0.5)

    with zmq.Context() as context, context.socket(zmq.PUSH) as detector, serving_time() as simplon:
        detector.linger = 0
        detector.bind(f"tcp://{stream}")
        asyncio.run(story(detector))
    folders = [folder for node in cluster.nodes("edge") for folder in tmp_path.rglob(node.name)]
    stored = (it for folder in folders for it in read_folder(folder, [Kind.FRAMES]))
    assert len({frame for it in stored for frame in it.records.rows["frame"].tolist()}) == IMAGES
