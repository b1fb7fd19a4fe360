"""How long a repair takes on edge nodes that have little or nothing to spare, and what it costs live frames.

    python -m benchmarks.storage.repair_under_load --data /dev/shm
    taskset -c 0-3 python -m benchmarks.storage.repair_under_load --data /dev/shm --archived no --batches 4000

edge0 shares `batches` with the others, and is wiped once the beam runs. With `archived`, they are told that the archive
has those, and so copy them without pixels.
"""

import asyncio
import math
import multiprocessing
import random
import shutil
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import numpy as np

from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller
from beamloop.sim.site import Secrets, write_site
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.copies import held_twice
from beamloop.storage.protocol import AskHoldings, Holdings
from benchmarks.edge.edge_throughput import run_lane, scenario_for
from benchmarks.storage.storage_rig import fill, in_ms, parse_options

BATCH_BYTES = 150_000
WIPE_AFTER_S = 4.0


async def wipe_and_wait(supervisor, shared, archived):
    cluster = supervisor.cluster
    host, edges = host_in(cluster, "benchmark"), cluster.nodes("edge")

    async def speak_for_the_archive(node):
        with closing(Caller(host, node.address)) as caller:
            while True:
                with suppress(BeamloopError):
                    await caller.call(AskHoldings(archived, time.monotonic()), Holdings, timeout_s=5)
                await asyncio.sleep(1)

    speaking = asyncio.gather(*map(speak_for_the_archive, edges))
    await asyncio.sleep(WIPE_AFTER_S)
    began, client, back_s = time.monotonic(), LogClient(host, edges), None
    await supervisor.stop("edge0", kill=True)
    await asyncio.to_thread(shutil.rmtree, folder_of(cluster, "edge0"))
    supervisor.start("edge0")
    while True:
        holdings = await client.holdings(timeout_s=5)
        back_s = back_s or (holdings["edge0"] and time.monotonic() - began)
        if shared <= held_twice(one.batches for one in holdings.values() if one):
            speaking.cancel()
            return back_s or math.nan, time.monotonic() - began
        await asyncio.sleep(0.1)


async def measure(cluster_file, options):
    spawn, loop = multiprocessing.get_context("spawn"), asyncio.get_running_loop()
    async with Supervisor(cluster_file) as supervisor:
        cluster, size_bytes = supervisor.cluster, options.batches * BATCH_BYTES / (options.edges - 1)
        shared = BatchSet.union(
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
            archived = shared if options.archived == "yes" else BatchSet()
            back_s, took_s = await wipe_and_wait(supervisor, shared, archived)
            delays_s = np.concatenate([lane[0] for lane in await asyncio.gather(*lanes)])
    print(f"edge0 answered after {back_s:.1f} s, seed {options.seed}")
    print(f"{len(shared)} batches back to two copies after {took_s:.1f} s")
    print(f"acknowledged {len(delays_s)} of {options.rate * options.seconds}: {in_ms(delays_s)}")
    print(f"{np.sum(delays_s > 0.5)} frames took over 0.5 s")


if __name__ == "__main__":
    beam = {"side": 256, "rate": 10000, "hits": 0.6, "seconds": 15, "gain_stages": 1}
    options = parse_options(
        __doc__, edges=4, batches=12000, archived="yes", seed=random.getrandbits(31), **beam
    )
    with tempfile.TemporaryDirectory(dir=options.data) as folder:
        addresses = free_addresses()
        nodes = local_nodes({"edge": options.edges}, addresses, threads=2)
        cluster_file = write_site(Path(folder), Secrets(scenario_for(options)), nodes, next(addresses))
        asyncio.run(measure(cluster_file, options))
