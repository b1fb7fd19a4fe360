"""The design that lost: lanes and edge nodes share a ring of memory (journal/frames-in-place.md).

    python -m journal.experiments.shared_ring --edges 2 --threads 4

It runs real edge nodes and lanes as fast as they go, on 2048 x 2048 frames that already lie in memory, in four ways:

    sockets      Raw frames go to the edge nodes over TCP.
    ring         The detector writes into the ring itself, and only the slots' numbers are sent.
    copied-ring  The same for a program that has its own buffers, so each frame is copied into the ring.
    lane         The lane reduces, and sends records. This is the product's design.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import tempfile
import time
from functools import cache, partial
from pathlib import Path

import numpy as np
import uvloop

from beamloop.config.file import read_cluster
from beamloop.deploy.layout import free_addresses
from beamloop.edge import node as edge
from beamloop.edge.lane import Lane
from beamloop.errors import InputError
from beamloop.model.records import FRAME_INFO
from beamloop.net.access import host_in
from beamloop.science.reducer import reducer_for
from benchmarks.system.whole_machine import frame_pool, write_full_size_site

DESIGNS = ("sockets", "ring", "copied-ring", "lane")
BLOCK_FRAMES, WARM_UP_S = 4, 2.0


class Ring:
    """Slots for frames in a mapped file. A slot's generation is odd while it is being written."""

    def __init__(self, folder, lane, shape, slots=0):
        """With `slots`, it is made anew."""
        self._lane, mode = lane, "w+" if slots else "r"
        self.generations = np.memmap(folder / f"generations{lane}", np.int64, mode, shape=slots or None)
        size = (len(self.generations), *shape)
        self.frames = np.asarray(np.memmap(folder / f"ring{lane}", np.uint16, mode, shape=size))
        self._turns = itertools.count()

    def write(self, frames):
        """Returns what the lane sends in place of these frames: lane, slot and generation, as pixels."""
        references = []
        for frame in frames:
            slot = next(self._turns) % len(self.frames)
            self.generations[slot] += 1
            self.frames[slot] = frame
            self.generations[slot] += 1
            references.append([[self._lane, slot, self.generations[slot]]])
        return np.array(references, np.int64)


class RingReducer:
    """What an edge node runs. A slot that was written to before the reduction had ended is never saved."""

    def __init__(self, reducer, folder):
        self._reducer = reducer
        self._ring = cache(lambda lane: Ring(folder, lane, reducer.geometry.shape))

    def reduce(self, run, references, info):
        lanes, slots, generations = references[:, 0].T
        ring = self._ring(int(lanes[0]))
        records = self._reducer.reduce(run, [ring.frames[slot] for slot in slots], info)
        if (ring.generations[slots] != generations).any():
            raise InputError("The ring was overwritten before these frames were reduced.")
        return records


def run_edge(cluster, node, design, folder):
    reducer = RingReducer(reducer_for(cluster), folder) if "ring" in design else None
    uvloop.run(edge.run(host_in(cluster, node.name), cluster, node, reducer=reducer))


async def send(cluster, number, design, folder, pool, barrier, counts):
    pool, threads = pool.copy(), cluster.nodes("edge")[0].threads
    if "ring" in design:
        ring = Ring(folder, number, pool.shape[1:], slots=len(pool) * (1 if design == "ring" else 2))
        references = ring.write(pool)

    def count(place, _, info, *reason):
        counts[2 * number + place] += len(info)

    host, options = (
        host_in(cluster, f"lane{number}"),
        {"on_saved": partial(count, 0), "on_lost": partial(count, 1)},
    )
    async with Lane(
        host, cluster.nodes("edge"), number, threads=threads * (design == "lane"), **options
    ) as lane:
        await lane.ready()
        await asyncio.to_thread(barrier.wait)
        for first in itertools.count(0, BLOCK_FRAMES):
            block, info = (
                slice(first % len(pool), first % len(pool) + BLOCK_FRAMES),
                np.zeros(BLOCK_FRAMES, FRAME_INFO),
            )
            info["frame"], info["monitor"] = (number << 32) + first + np.arange(BLOCK_FRAMES), 1
            pixels = references[block] if design == "ring" else pool[block]
            lane.offer(1, info, partial(ring.write, pixels) if design == "copied-ring" else pixels)
            await lane.flush(len(pool) // BLOCK_FRAMES - 3)


def cpu_s(processes):
    fields = [Path(f"/proc/{it.pid}/stat").read_text().rsplit(")", 1)[1].split() for it in processes]
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def measure(options, design, folder, pool):
    cluster = read_cluster(write_full_size_site(folder, options, free_addresses()))
    forking = multiprocessing.get_context("fork")
    barrier, counts = forking.Barrier(options.edges + 1), forking.RawArray("q", 2 * options.edges)

    def run_lane(number):
        uvloop.run(send(cluster, number, design, folder, pool, barrier, counts))

    processes = [
        forking.Process(target=run_edge, args=(cluster, it, design, folder)) for it in cluster.nodes("edge")
    ]
    processes += [forking.Process(target=run_lane, args=[number]) for number in range(options.edges)]
    for process in processes:
        process.start()
    try:
        barrier.wait(300)
        time.sleep(WARM_UP_S)
        saved, used_s = sum(counts[::2]), cpu_s(processes)
        time.sleep(options.seconds)
        saved, used_s = sum(counts[::2]) - saved, cpu_s(processes) - used_s
    finally:
        for process in processes:
            process.kill()
            process.join()
    print(
        f"{design}: {saved / options.seconds:.0f} frames/s, {1000 * used_s / saved:.2f} ms of CPU a frame, "
        f"{sum(counts[1::2])} lost",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {"hits": 0.02, "seconds": 5.0, "edges": 2, "threads": 2, "data": "/dev/shm"}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=DESIGNS)
    parser.set_defaults(side=2048, seed=1, workers=1, viewers=2, fault=None, archives=2, lanes_per_edge=1)
    options = parser.parse_args()
    pool, _ = frame_pool(options)
    for design in options.designs:
        with tempfile.TemporaryDirectory(dir=options.data) as folder:
            measure(options, design, Path(folder), pool)
