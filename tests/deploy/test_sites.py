"""A cluster as `beamloop init` lays it out, with a folder for each machine that holds only that machine's secrets."""

import asyncio
import shutil
import subprocess
import sys
from contextlib import AsyncExitStack, suppress

import numpy as np
import pytest
import zmq
from msgspec.structs import replace

import beamloop
from beamloop.config.cluster import REMOTE_ROLES, Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError
from beamloop.net.trust.credentials import files_for, make_credentials
from beamloop.net.trust.ranks import Trust
from beamloop.science.cell import Cell
from beamloop.science.geometry import tiled_geometry
from tests.adapters.simplon import serving_time
from tests.adapters.stream2 import end, image, start


@pytest.mark.system
def test_each_site_works_with_its_own_secrets_and_a_standby_gateway_carries_on_the_run(tmp_path):
    addresses, random, hutch = free_addresses(), np.random.default_rng(0), tmp_path / "HUTCH"
    stream, counter, standby = (next(addresses) for _ in range(3))
    instrument = InstrumentConfig(counter, counter_lag_s=0.25, standby_counters=(standby,))
    cluster = Cluster(
        DetectorConfig("a.geom", 10.0),
        instrument,
        IndexingConfig("a.cell"),
        local_nodes({"archive": 2}, addresses),
    )
    make_credentials(hutch / "credentials")
    write_cluster(replace(cluster, credentials="credentials"), hutch / "cluster.toml")
    (hutch / "a.geom").write_text(tiled_geometry((128, 128), 0.8, 100.0, 9500.0).text())
    (hutch / "a.cell").write_text(Cell(79.1, 79.1, 38.0).text())
    for site in "CENTRE", "WORKER":
        for path in (shutil.copytree(hutch, tmp_path / site) / "credentials").iterdir():
            if path.name not in files_for(Trust[site]):
                path.unlink()

    def hit(number):
        frame = random.poisson(0.2, (128, 128)).astype("u2")
        for row, column in random.integers(4, 124, (30, 2)):
            frame[row : row + 2, column : column + 2] += 60
        return image(number, frame)

    def counts():
        with suppress(BeamloopError), beamloop.connect(cluster.nodes("api")[0].address) as client:
            results = client.epochs()
            archives = [it["gauges"] for it in client.get("nodes") if it["role"] == "archive"]
            if all(it.get("stored_batches") and it.get("backlog_batches") == 0 for it in archives):
                refined = sum(it.remote.hits_refined for it in results)
                return {it.run for it in results}, sum(it.edge.coverage.captured for it in results), refined
        return None

    async def story(detector):
        async with AsyncExitStack() as stack:
            sites = {
                site: await stack.enter_async_context(Supervisor(tmp_path / site / "cluster.toml"))
                for site in ("HUTCH", "CENTRE", "WORKER")
            }
            for node in cluster.node:
                site = (
                    "WORKER" if node.role == "worker" else "CENTRE" if node.role in REMOTE_ROLES else "HUTCH"
                )
                sites[site].start_all([node])
            gateway = [sys.executable, "-m", "beamloop", "gateway", stream, str(hutch / "cluster.toml")]
            gateway += ["--simplon", stack.enter_context(serving_time())]
            sites["HUTCH"].start("first", gateway)
            sites["HUTCH"].start("second", [*gateway, "--standby=1"])

            async def send(messages, wanted):
                await asyncio.to_thread(list, map(detector.send, messages))
                while await asyncio.to_thread(counts) != wanted:
                    assert not [crash for site in sites.values() for crash in site.crashes]
                    await asyncio.sleep(0.2)

            await send([start(), *map(hit, range(5))], ({1}, 5, 5))
            second = replace(cluster.named("agent0"), address=standby)
            while not await sites["HUTCH"].health(second):
                await asyncio.sleep(0.1)
            serving = (await sites["HUTCH"].health(second)).active
            await asyncio.sleep(1)  # For the other to have copied the epoch.
            await sites["HUTCH"].stop("second" if serving else "first", kill=True)
            await asyncio.sleep(
                1
            )  # For the detector to notice, since what it sends to a dead socket is lost.
            await send([*map(hit, range(5, 9)), end()], ({1}, 9, 9))
            command = [sys.executable, "-m", "beamloop", "audit"]
            await asyncio.to_thread(subprocess.run, command, cwd=tmp_path / "CENTRE", check=True)

    with zmq.Context() as context, context.socket(zmq.PUSH) as detector:
        detector.linger = 0
        detector.bind(f"tcp://{stream}")
        asyncio.run(story(detector))
