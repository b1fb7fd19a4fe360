"""How long until a lost edge disk's batches have two copies again, and how slow saving is meanwhile.

    python -m benchmarks.storage.storage_repair --gb 3.6
    python -m benchmarks.storage.storage_repair --comes-back no
    python -m benchmarks.storage.storage_repair --retire yes    # The node is drained instead.

3.6 GB is one of four nodes' share of a minute at 10 kHz and 60% hits, at 256 x 256. There is no archive.
"""

import asyncio
import time

from beamloop.control.members.client import begin, finish
from beamloop.control.members.protocol import RetireNode
from beamloop.net.access import host_in
from beamloop.storage.client import LogClient
from beamloop.storage.copies import held_twice
from benchmarks.storage.storage_rig import (
    fill,
    in_ms,
    intact_on,
    parse_options,
    records_of,
    storage_rig,
    time_calls,
)


async def main(options):
    async with storage_rig(options, edges=4) as rig:
        cluster, saves_s = rig.cluster, []
        edges, size_bytes = cluster.nodes("edge"), options.gb * 1e9 / 2
        written = fill(cluster, ["edge0", "edge1"], 0, size_bytes, options.batch_bytes)
        written |= fill(cluster, ["edge1", "edge2"], 1, size_bytes, options.batch_bytes)
        rig.start_all(edges + (cluster.nodes("store") + cluster.nodes("agent")) * (options.retire == "yes"))
        await rig.wait_ready()
        client = LogClient(host := host_in(cluster, "benchmark"), edges)
        saving = asyncio.create_task(time_calls(lambda: client.save(records_of(300_000)), saves_s))
        began = time.monotonic()
        if options.retire == "yes":
            await finish(
                host, cluster, (await begin(host, cluster, RetireNode("edge1"))).entry, lambda _: None
            )
        await rig.replace_disk("edge1")
        if options.comes_back == "yes" != options.retire:
            rig.start("edge1")
        while not written <= held_twice(one.whole for one in (await client.holdings()).values() if one):
            await asyncio.sleep(0.1)
        took_s = time.monotonic() - began
        saving.cancel()
        folders = [node for node in edges if node.name in rig.processes]
        assert written <= held_twice(intact_on(cluster, node) for node in folders)
    print(f"saving 30 MB/s meanwhile: {in_ms(saves_s)}")
    print(f"{options.gb:g} GB in {len(written)} batches back to two copies after {took_s:.1f} s")


if __name__ == "__main__":
    asyncio.run(main(parse_options(__doc__, gb=3.6, batch_bytes=450_000, comes_back="yes", retire="no")))
