"""A backlog of pixels on the emulated link, through a brown-out: the link's use, and a small message's round trip.

    python -m benchmarks.storage.archive_link --data /dev/shm

The small messages cross on a connection of their own, as peak lists do. Use counts only stored bytes.
"""

import asyncio
import time

import uvloop

from beamloop.net.access import host_in
from beamloop.net.calls import Caller, Done
from beamloop.sim.link import LinkState
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import held_twice
from beamloop.storage.protocol import Probe
from benchmarks.storage.storage_rig import fill, in_ms, intact_on, parse_options, storage_rig, time_calls


async def gauge(rig, name):
    answers = await asyncio.gather(*map(rig.health, rig.cluster.nodes("archive")))
    return sum(answer.gauges[name] for answer in answers)


async def main(options):
    link = LinkState(options.mbit_s, options.round_trip_ms, options.jitter_ms, options.loss_prob)
    phases = [(1, 3), (1 / 3, 20), (1, 4)]
    backlog_bytes = options.mbit_s * 125_000 * (4 + sum(factor * seconds for factor, seconds in phases))
    async with storage_rig(options, edges=4, archives=options.archives, link=link) as rig:
        cluster, written = rig.cluster, BatchSet()
        edges, archives = cluster.nodes("edge"), cluster.nodes("archive")
        for place, share in enumerate([0.4, 0.3, 0.2, 0.1]):
            names = [edges[place].name, edges[(place + 1) % 4].name]
            written |= fill(cluster, names, place, share * backlog_bytes, options.batch_bytes)
        rig.start_all(edges)
        await rig.wait_ready()
        rig.start_all(archives)
        await rig.wait_ready()
        await asyncio.sleep(2)
        caller = Caller(host_in(cluster, "benchmark"), rig.routes.to_hutch[edges[0].address])
        await caller.call(Probe(), Done, timeout_s=10)
        for factor, seconds in phases:
            rig.set_link(mbit_s=options.mbit_s * factor)
            trips_s, before, began = [], await gauge(rig, "pulled_bytes_total"), time.monotonic()
            timing = asyncio.create_task(
                time_calls(lambda: caller.call(Probe(), Done, timeout_s=10), trips_s)
            )
            await asyncio.sleep(seconds)
            timing.cancel()
            mbit_s = (await gauge(rig, "pulled_bytes_total") - before) / (time.monotonic() - began) / 125_000
            rate = options.mbit_s * factor
            print(f"{rate:.0f} Mb/s for {seconds} s: {mbit_s / rate:.0%} used, round trip {in_ms(trips_s)}")
        while await gauge(rig, "backlog_batches"):
            await asyncio.sleep(0.2)
        assert written <= held_twice(intact_on(cluster, node) for node in archives)
        crossings = 2 * await gauge(rig, "pulled_bytes_total") / await gauge(rig, "stored_bytes")
        print(f"{crossings:.3f} bytes crossed for each one stored, parity included")


if __name__ == "__main__":
    link_defaults = {"mbit_s": 1638.0, "round_trip_ms": 40.0, "jitter_ms": 0.0, "loss_prob": 0.0}
    uvloop.run(main(parse_options(__doc__, archives=2, batch_bytes=450_000, **link_defaults)))
