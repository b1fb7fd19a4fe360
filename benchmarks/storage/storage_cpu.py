"""Processor time that the storage path takes with no reducer.

The path is saving twice, feeding two followers, the scrub, trimming, and the archive's pull over TLS.

    python -m benchmarks.storage.storage_cpu --data /dev/shm
    python -m benchmarks.storage.storage_cpu --data /dev/shm --batch-bytes 1500000 --edges 2

Each edge node saves 66 batches a second. The default size is a quarter of 10 kHz at 60% hits and 256 x 256.
"""

import asyncio
import multiprocessing
import os
import random
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from beamloop.archive.node import Archive
from beamloop.config.file import read_cluster
from beamloop.deploy import process
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.net.access import host_in
from beamloop.net.calls import keep_trying
from beamloop.net.trust.credentials import make_credentials
from beamloop.sim.scenario import parse_scenario
from beamloop.sim.site import Secrets, write_site
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import follow
from beamloop.storage.copies import held_twice
from beamloop.storage.service import Storage
from benchmarks.storage.storage_rig import in_ms, intact_on, parse_options, records_of, time_calls

PERIOD_S = 0.015
EDGE_DISK_BATCHES = 1200  # So that trimming begins after some seconds.


async def serve(cluster, node, options, barrier, results):
    host = host_in(cluster, node.name, remote=node.role == "archive")
    saved, saves_s = BatchSet(), []

    async def save():
        saved.add(await keeper.writer.save([records_of(int(options.batch_bytes * random.uniform(0.5, 1.5)))]))

    if node.role == "archive":
        keeper = Archive(host, cluster, node)
    else:
        nodes = [
            msgspec.structs.replace(one, disk_gib=EDGE_DISK_BATCHES * options.batch_bytes / 2**30)
            for one in cluster.nodes("edge")
        ]
        keeper = Storage(host, next(one for one in nodes if one.name == node.name), nodes)
    running = asyncio.create_task(keeper.run())
    await asyncio.to_thread(barrier.wait)
    await asyncio.sleep(2)
    began, loop_began, saving = time.process_time(), time.thread_time(), None
    if node.role == "edge":
        saving = asyncio.create_task(time_calls(save, saves_s, PERIOD_S))
    await asyncio.sleep(options.seconds)
    cpu_s, loop_s = time.process_time() - began, time.thread_time() - loop_began
    if saving:
        saving.cancel()
    await asyncio.sleep(3)
    assert not running.done()
    results.put((node.role, cpu_s, saved, saves_s, loop_s))
    await asyncio.to_thread(barrier.wait)


def run_node(cluster_file, name, *arguments):
    cluster = read_cluster(cluster_file)
    if tune_for := getattr(process, "tune_for", None):  # Release 0.2.2 can be measured too.
        tune_for(cluster.named(name).role)
    uvloop.run(serve(cluster, cluster.named(name), *arguments))


async def follow_all(cluster, results, n_results):
    host = host_in(cluster, "benchmark")

    async def listen(node):
        async for _ in follow(host, node, BatchSet(), pause_s=0.004):
            pass

    edges = 2 * cluster.nodes("edge")
    followers = [asyncio.create_task(keep_trying(lambda node=node: listen(node))) for node in edges]
    found = [await asyncio.to_thread(results.get, timeout=600) for _ in range(n_results)]
    for follower in followers:
        follower.cancel()
    return found


def main(options, folder):
    addresses, spawn = free_addresses(), multiprocessing.get_context("spawn")
    nodes = local_nodes({"edge": options.edges, "archive": 2}, addresses)
    cluster_file = write_site(folder, Secrets(parse_scenario("")), nodes, next(addresses), credentials="keys")
    make_credentials(folder / "keys")
    cluster = read_cluster(cluster_file)
    nodes = cluster.nodes("edge") + cluster.nodes("archive")
    barrier, results = spawn.Barrier(len(nodes)), spawn.Queue()
    processes = [
        spawn.Process(target=run_node, args=(cluster_file, node.name, options, barrier, results), daemon=True)
        for node in nodes
    ]
    for one in processes:
        one.start()
    found = uvloop.run(follow_all(cluster, results, len(nodes)))
    for one in processes:
        one.join()
    saved = BatchSet.union(one[2] for one in found)
    archived = saved & held_twice(intact_on(cluster, node) for node in cluster.nodes("archive"))
    print(
        f"{len(saved)} batches saved, {len(archived)} archived twice, on {len(os.sched_getaffinity(0))} cores"
    )
    print(f"saving: {in_ms([time_s for one in found for time_s in one[3]])}")
    for role in ("edge", "archive"):
        cpu_ms, loop_ms = (
            1000 * sum(one[at] for one in found if one[0] == role) / len(saved) for at in (1, 4)
        )
        print(
            f"{role}, all nodes together: {cpu_ms:.2f} ms a batch, {loop_ms:.2f} of it on their event loops"
        )
    assert archived == saved


if __name__ == "__main__":
    options = parse_options(__doc__, edges=4, batch_bytes=450_000, seconds=15)
    with tempfile.TemporaryDirectory(dir=options.data) as folder:
        main(options, Path(folder))
