"""Clients that read all records of one epoch, pixels included, over and over, until they are stopped.

`python -m beamloop.sim.drill.exporter CLUSTER.toml CLIENTS RUN FIRST_FRAME END_FRAME`
"""

import asyncio
import sys
from contextlib import aclosing, closing
from pathlib import Path

from beamloop.config.cluster import Cluster
from beamloop.config.file import read_cluster
from beamloop.deploy.process import run_process
from beamloop.model.records import Kind
from beamloop.net.access import host_in
from beamloop.net.calls import keep_trying
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient, follow


async def _read_epoch(host: Host, cluster: Cluster, run: int, frames: range) -> None:
    have = BatchSet()
    with closing(LogClient(host, cluster.nodes("edge") + cluster.nodes("archive"))) as log:
        for node in host.random.sample(cluster.nodes("edge"), len(cluster.nodes("edge"))):
            wanted = []
            async with aclosing(follow(host, node, have, [Kind.FRAMES])) as deliveries:
                async for batches, caught_up in deliveries:
                    for batch, records in batches:
                        have.add(batch)
                        if records.run == run and int(records.rows["frame"][0]) in frames:
                            wanted.append(batch)
                    if caught_up:
                        break
            for batch in wanted:
                await log.fetch(batch, pixels=True, holders=[node.name])


async def _export(cluster: Cluster, clients: int, run: int, first_frame: int, end_frame: int) -> None:
    host, frames = host_in(cluster, "exporter"), range(first_frame, end_frame)
    await asyncio.gather(
        *(keep_trying(lambda: _read_epoch(host, cluster, run, frames)) for _ in range(clients))
    )


if __name__ == "__main__":
    run_process("exporter", lambda: _export(read_cluster(Path(sys.argv[1])), *map(int, sys.argv[2:])))
