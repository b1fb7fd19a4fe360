"""The ledger's CPU and latency behind many real edge nodes, with its scheduler sending every hit.

    python -m benchmarks.ledger.ledger_load --rate 35000 --edges 64 --hits 0.02
    python -m benchmarks.ledger.ledger_load --rate 10000 --edges 4 --hits 0.6 --seconds 120 --wipe-gap-s 9

Lanes are uneven. Frames have no pixels, and stand-in brokers answer each hit after 50 ms. The edge nodes share a
few processes. Every epoch's final counts are checked against the truth.
"""

import argparse
import asyncio
import multiprocessing
import random
import tempfile
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from beamloop.config.tags import TagsConfig
from beamloop.control.agent.agent_leader import BEAT_S
from beamloop.control.epoch_map import map_writes
from beamloop.control.store import open_store
from beamloop.deploy.supervisor import Supervisor
from beamloop.edge import node as edge
from beamloop.edge.lane import Lane
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import FRAME_INFO
from beamloop.net.access import host_in
from beamloop.net.calls import keep_trying
from benchmarks.ledger.ledger_rig import (
    Truth,
    Watcher,
    cpu_s,
    helpers,
    make_cluster,
    memory_mb,
    stand_in_broker,
    until,
    wipe,
)
from benchmarks.ledger.live_logs import serve_live_logs

BLOCK_FRAMES = 8


class Reducer(Truth):
    def reduce(self, run, frames, info):
        return self.frames(info["frame"])


def draw_lanes(options):
    """The lane of each block of frames."""
    draws = np.random.default_rng(options.seed)
    weights = draws.uniform(1, 3, options.edges)
    return draws.choice(options.edges, options.frames // BLOCK_FRAMES, p=weights / weights.sum())


async def edges_and_lanes(cluster, options, share, began):
    """One process's edge nodes, and the lanes that feed them."""
    nodes, reducer = cluster.nodes("edge"), Reducer(options.seed, options.hits, options.rate)
    lane_of = draw_lanes(options)
    host, pixels = host_in(cluster, "lanes"), np.zeros((BLOCK_FRAMES, 2, 2), np.uint16)
    async with asyncio.TaskGroup() as tasks:
        for number in share:
            node = nodes[number]
            tasks.create_task(edge.run(host_in(cluster, node.name), cluster, node, reducer=reducer))
        # Each lane knows only a few nodes, which keeps the number of threads within bounds.
        lanes = {number: Lane(host, (nodes * 2)[number : number + 2]) for number in share}
        for lane in lanes.values():
            tasks.create_task(lane.run())
        await until(lambda: began.value)
        for block in np.flatnonzero(np.isin(lane_of, share)).tolist():
            if (wait_s := began.value + (block + 1) * BLOCK_FRAMES / options.rate - time.monotonic()) > 0:
                await asyncio.sleep(wait_s)
            info = np.zeros(BLOCK_FRAMES, FRAME_INFO)
            info["frame"] = block * BLOCK_FRAMES + np.arange(BLOCK_FRAMES)
            lanes[lane_of[block]].offer(1, info, pixels)


async def chart(store, options, began, epochs):
    for beat in range(10**9):
        captured = min(options.frames, max(0, int((time.monotonic() - began.value) * options.rate)))
        last = epochs[-1]
        if (
            captured - last.first_frame >= options.epoch_s * options.rate
            or last.first_frame < captured == options.frames
        ):
            epochs[-1:] = (
                replace(last, end_frame=captured),
                Epoch(len(epochs), "steady", 1, captured, None, {}, tagging=last.tagging),
            )
        await store.commit({}, map_writes(epochs[-2:], Watermark(1, captured, captured, 0.0, beat)))
        await asyncio.sleep(BEAT_S)


async def measure_cpu(pids, seconds):
    before = {name: cpu_s(pid) for name, pid in pids.items()}
    await asyncio.sleep(seconds)
    for name, pid in pids.items():
        print(f"{name}: {(cpu_s(pid) - before[name]) / seconds:.2f} cores, {memory_mb(pid):.0f} MB")


async def wipe_both(supervisor, cluster, options, watcher):
    await asyncio.sleep(options.seconds - options.wipe_gap_s - 20)
    standby, active = sorted(cluster.nodes("ledger"), key=lambda node: node.address == watcher.head.ledger)
    await wipe(supervisor, cluster, standby.name)
    await asyncio.sleep(options.wipe_gap_s)
    began = time.monotonic()
    await wipe(supervisor, cluster, active.name)
    await asyncio.sleep(0.05)
    version = watcher.head.version
    await until(lambda: watcher.head.version > version and not watcher.current.edge.stale)
    print(f"fresh again {time.monotonic() - began:.2f} s after the active ledger was wiped")


async def measure(folder, cluster, options, began, store_pid):
    truth, watcher, waits_s = Truth(options.seed, options.hits, options.rate), Watcher(), []
    tagging = TagsConfig(tuple(map(str, range(options.tags))), "frame" if options.tags else None).tagging
    epochs, shown = [Epoch(0, "steady", 1, 0, None, {}, tagging=tagging)], 0

    def note(head):
        nonlocal shown
        reached = head.current.first_frame + head.current.edge.coverage.included
        waits_s.append(time.monotonic() - began.value - np.arange(shown, reached) / options.rate)
        shown = max(shown, reached)

    async with Supervisor(folder / "cluster.toml") as supervisor:
        supervisor.start_all(cluster.nodes("ledger"))
        await supervisor.wait_ready()
        await asyncio.sleep(3)
        pids = {"store": store_pid, "ledger": supervisor.processes["ledger0"].pid}
        with closing(open_store(host_in(cluster, "bench"), cluster)) as store:
            began.value = time.monotonic() + 0.5
            work = [chart(store, options, began, epochs), watcher.run(store, note)]
            for node in cluster.nodes("ledger") * options.brokers:
                work.append(keep_trying(partial(stand_in_broker, cluster, node, truth, options.brokers)))
            tasks = [*map(asyncio.create_task, work)]
            await asyncio.sleep(0.5)
            if options.wipe_gap_s:
                await wipe_both(supervisor, cluster, options, watcher)
            else:
                await measure_cpu(pids, options.seconds)
            await until(lambda: epochs[-1].first_frame == options.frames)
            await until(lambda: all(map(watcher.is_final, range(len(epochs) - 1))))
            for task in tasks:
                task.cancel()
    for number in range(len(epochs) - 1):
        truth.check(watcher.results[number])
    p50, p99, most = np.percentile(np.concatenate(waits_s), [50, 99, 100]) * 1000
    print(
        f"capture to committed result: p50 {p50:.0f} ms, p99 {p99:.0f} ms, most {most:.0f} ms; all counts right"
    )


def serve_edges(*arguments):
    uvloop.run(edges_and_lanes(*arguments))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=35_000)
    parser.add_argument("--edges", type=int, default=64)
    parser.add_argument("--brokers", type=int, default=8)
    parser.add_argument("--hits", type=float, default=0.02)
    parser.add_argument("--tags", type=int, default=0, help="which the frames take in turn")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--epoch-s", type=float, default=5)
    parser.add_argument(
        "--wipe-gap-s", type=float, help="wipe a standby, and this much later the active ledger"
    )
    parser.add_argument("--processes", type=int, default=11, help="for the edge nodes")
    parser.add_argument(
        "--stand-ins", action="store_true", help="for the edge nodes; four cores are then enough"
    )
    parser.add_argument("--folder", default="/dev/shm")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    options = parser.parse_args()
    options.frames = options.rate * options.seconds // BLOCK_FRAMES * BLOCK_FRAMES
    print(options)
    began = multiprocessing.Value("d", 0.0)
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        cluster = make_cluster(Path(folder), options.rate, options.edges, 2 if options.wipe_gap_s else 1)
        shares = np.array_split(np.arange(options.edges), min(options.processes, options.edges))
        calls = [(serve_edges, cluster, options, share.tolist(), began) for share in shares]
        if options.stand_ins:
            truth = Truth(options.seed, options.hits, options.rate)
            calls = [(serve_live_logs, cluster, truth, draw_lanes(options), BLOCK_FRAMES, began)]
        with helpers(cluster, *calls) as store_pid:
            uvloop.run(measure(Path(folder), cluster, options, began, store_pid))


if __name__ == "__main__":
    main()
