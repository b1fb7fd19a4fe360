"""Many archive nodes behind many stand-in edge nodes: the processor time of each, and whether they catch up.

    python -m benchmarks.storage.archive_scale --slowdown 3
    python -m benchmarks.storage.archive_scale --beam-s 120 --link-down --hit-bytes 1000

It runs in virtual time, and each archive node is held up for the processor time that it takes, times `--slowdown`.
So one core stands in for the cluster, and a node can still fall behind. Sockets, TLS, decoding and disks cost nothing.
"""

import argparse
import asyncio
import cProfile
import gc
import time
from collections import Counter
from functools import partial

import numpy as np

from beamloop.archive.node import Archive
from beamloop.model.records import BatchId, Kind
from beamloop.net.calls import Done, Router
from beamloop.sim.virtual.loop import CURRENT
from beamloop.storage import protocol
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import MAX_LISTED_BATCHES
from beamloop.storage.streams import new_stream
from tests.storage.site import EveryThirdHits, Site, info_for

LEAST_PAUSE_S = 0.002
REPORT_EVERY_S = 4


class StandInEdge:
    """Holds batches without storing them. All have the same records."""

    def __init__(self, records):
        self.records, self.held, self.archived = records, BatchSet(), BatchSet()
        self.size_bytes = Batch.of(BatchId(0, 0), [records]).header.size_bytes

    async def run(self, host, address):
        self.name, router = host.name, Router()
        for kind in (protocol.AskHoldings, protocol.AskSizes, protocol.PullBatches, protocol.Probe):
            router.call(kind, self.answer)
        async with host.listen(address, router):
            await asyncio.Event().wait()

    async def answer(self, request, _):
        match request:
            case protocol.AskHoldings():
                self.archived = request.archived
                return protocol.Holdings(self.name, self.held, self.held, BatchSet(), accepting=True)
            case protocol.AskSizes():
                listed = zip(request.batches & self.held, range(MAX_LISTED_BATCHES), strict=False)
                return protocol.BatchSizes([(batch, self.size_bytes) for batch, _ in listed])
            case protocol.PullBatches():
                batches = (Batch.of(batch, [self.records]) for batch in request.batches)
                return protocol.Pulled(), [part for batch in batches for part in batch.parts()]
        return Done()


def charge_for_processor(world, processes, slowdown):
    """Returns the processor time of each of `processes`, which it keeps up to date."""
    spent_s, owed_s, run = Counter(), Counter(), asyncio.Handle._run

    def timed(handle):
        if (process := handle._context.get(CURRENT)) not in processes:
            run(handle)
            return
        began = time.thread_time()
        run(handle)
        spent_s[process] += (took_s := (time.thread_time() - began) * slowdown)
        owed_s[process] += took_s
        if owed_s[process] > LEAST_PAUSE_S:
            process.paused = True
            world.loop.call_later(owed_s.pop(process), world.loop.release, process)

    asyncio.Handle._run = timed
    return spent_s


async def story(site, options):
    world, archives, written = site.world, [], BatchSet()
    records = EveryThirdHits(options.hit_bytes).reduce(1, np.zeros((12, 2, 2)), info_for(0, 12))
    edges = [StandInEdge(records) for _ in site.edges]
    for edge, node in zip(edges, site.edges, strict=True):
        world.start(node.name, partial(edge.run, address=node.address))
    for node in site.archives:
        archives.append(Archive(host := world.host(node.name), site.cluster, node))
        host.spawn(archives[-1].run())
    processes = {world.host(node.name).process for node in site.archives}
    spent_s = charge_for_processor(world, processes, options.slowdown)

    async def write(place, kind, rate_hz):
        stream = new_stream(world.random, kind, place)
        await asyncio.sleep(REPORT_EVERY_S)
        for sequence in range(round(options.beam_s * rate_hz)):
            for held in (written, edges[place].held, edges[(place + 1) % len(edges)].held):
                held.add(BatchId(stream, sequence))
            await asyncio.sleep(1 / rate_hz)

    for place in range(len(edges)):
        world.host("beam").spawn(write(place, Kind.FRAMES, options.batch_hz * (3 + place % 3) / 4))
        world.host("beam").spawn(write(place, Kind.OUTCOMES, options.batch_hz / 8))
    print("time, s   cores a node   batches   not archived   ranges a node   copies")
    for now in range(0, options.beam_s + options.drain_s + REPORT_EVERY_S, REPORT_EVERY_S):
        world.set_link_down(options.link_down and 0 < now <= options.beam_s)
        spent_s.clear()
        await asyncio.sleep(REPORT_EVERY_S)
        held = [archive.storage.log.whole for archive in archives]
        print(
            f"{world.now():7.0f} {spent_s.total() / len(held) / REPORT_EVERY_S:14.3f} {len(written):9} "
            f"{len(written - edges[0].archived):14} {sum(len([*one.ranges()]) for one in held) / len(held):15.0f} "
            f"{sum(map(len, held)) / max(len(written), 1):8.2f}",
            flush=True,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--edges", type=int, default=64)
    parser.add_argument("--archives", type=int, default=16)
    parser.add_argument("--batch-hz", type=float, default=40, help="of frames, on a middling edge node")
    parser.add_argument("--hit-bytes", type=int, default=4000, help="a batch has four hits")
    parser.add_argument("--beam-s", type=int, default=16)
    parser.add_argument("--drain-s", type=int, default=16)
    parser.add_argument("--slowdown", type=float, default=1)
    parser.add_argument("--link-down", action="store_true", help="for as long as the beam is on")
    parser.add_argument("--profile", help="a file for cProfile's figures")
    options = parser.parse_args()
    gc.disable()  # A collection walks the objects of all nodes, and one of them would be charged for it.
    site = Site(edges=options.edges, archives=options.archives)
    if options.profile:
        cProfile.run("site.world.run(story(site, options))", options.profile)
    else:
        site.world.run(story(site, options))
