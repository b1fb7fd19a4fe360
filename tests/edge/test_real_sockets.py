"""Two edge nodes and a lane with real sockets, threads and files."""

import asyncio

import numpy as np

from beamloop.config.cluster import Node
from beamloop.deploy.layout import free_addresses
from beamloop.edge import node as edge
from beamloop.edge.lane import Lane
from beamloop.net.real import RealHost
from beamloop.storage.offline import read_folder
from tests.storage.site import SHAPE, EveryThirdHits, cluster_of, info_for, records_for


def test_frames_of_any_integer_type_end_up_in_both_folders(tmp_path):
    addresses, saved = free_addresses(), []
    nodes = [Node(name, "edge", next(addresses)) for name in ("left", "right")]
    dtypes = ["u1", "<u2", ">u2", "i4", "u4"]

    async def story():
        async with asyncio.TaskGroup() as tasks:
            hosts = [RealHost(node.name, tmp_path / node.name) for node in nodes]
            running = [
                tasks.create_task(edge.run(host, cluster_of(nodes), node, reducer=EveryThirdHits()))
                for host, node in zip(hosts, nodes, strict=True)
            ]
            lane = Lane(
                RealHost("lane"), nodes, window_s=200, on_saved=lambda _, info: saved.extend(info["frame"])
            )
            async with lane:
                for place, dtype in enumerate(dtypes):
                    lane.offer(1, info_for(3 * place, 3), np.ones((3, *SHAPE), dtype))
                await lane.flush()
            for task in running:
                task.cancel()

    asyncio.run(story())
    assert sorted(saved) == list(range(15))
    for node in nodes:
        stored = [one.records for one in read_folder(tmp_path / node.name)]
        assert {frame for records in stored for frame in records.rows["frame"]} == set(range(15))
        for records in stored:
            assert records.bulk == b"".join(records_for(frame, 1).bulk for frame in records.rows["frame"])
