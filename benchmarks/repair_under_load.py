"""What the repair of archived batches costs live frames, on edge nodes that have little to spare.

    python benchmarks/repair_under_load.py --data /dev/shm

edge0 shares `batches` with the others, which are told that the archive has them. It is wiped as the beam starts.
"""

import asyncio
import multiprocessing
import random
import shutil
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
from edge_throughput import run_lane, scenario_for
from storage_rig import fill, in_ms, parse_options

from beamloop.archive.shares import held_twice
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller
from beamloop.sim.site import Secrets, write_site
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.protocol import AskHoldings, Holdings

BATCH_BYTES = 150_000


async def wipe_and_wait(supervisor, archived):
    cluster = supervisor.cluster
    host, edges = host_in(cluster, "benchmark"), cluster.nodes("edge")
    for node in edges:
        with closing(Caller(host, node.address)) as caller:
            await caller.call(AskHoldings(archived), Holdings, timeout_s=5)
    began, client = time.monotonic(), LogClient(host, edges)
    await supervisor.stop("edge0", kill=True)
    await asyncio.to_thread(shutil.rmtree, folder_of(cluster, "edge0"))
    supervisor.start("edge0")
    while not archived <= held_twice(one.batches for one in (await client.holdings()).values() if one):
        await asyncio.sleep(0.25)
    return time.monotonic() - began


async def measure(cluster_file, options):
    spawn, loop = multiprocessing.get_context("spawn"), asyncio.get_running_loop()
    async with Supervisor(cluster_file) as supervisor:
        cluster, size_bytes = supervisor.cluster, options.batches * BATCH_BYTES / (options.edges - 1)
        archived = BatchSet.union(
            fill(cluster, ["edge0", f"edge{place}"], place, size_bytes, BATCH_BYTES)
            for place in range(1, options.edges)
        )
        supervisor.start_all(cluster.nodes("edge"))
        await supervisor.wait_ready()
        with spawn.Manager() as manager, ProcessPoolExecutor(options.edges, spawn) as pool:
            barrier = manager.Barrier(options.edges + 1)
            lanes = [
                loop.run_in_executor(pool, run_lane, cluster_file, number, options, barrier)
                for number in range(options.edges)
            ]
            await asyncio.to_thread(barrier.wait, 180)
            took_s = await wipe_and_wait(supervisor, archived)
            delays_s = np.concatenate([lane[0] for lane in await asyncio.gather(*lanes)])
    print(f"{len(archived)} batches back to two copies after {took_s:.1f} s, seed {options.seed}")
    print(f"acknowledged {len(delays_s)} of {options.rate * options.seconds}: {in_ms(delays_s)}")
    print(f"{np.sum(delays_s > 0.5)} frames took over 0.5 s")


if __name__ == "__main__":
    beam = {"side": 256, "rate": 10000, "hits": 0.6, "seconds": 15, "gain_stages": 1}
    options = parse_options(__doc__, edges=4, batches=12000, seed=random.getrandbits(31), **beam)
    with tempfile.TemporaryDirectory(dir=options.data) as folder:
        addresses = free_addresses()
        nodes = local_nodes({"edge": options.edges}, addresses, threads=2)
        cluster_file = write_site(Path(folder), Secrets(scenario_for(options)), nodes, next(addresses))
        asyncio.run(measure(cluster_file, options))
