"""The drill reads a node's log back over a network that may be full."""

import asyncio

from beamloop.sim.drill.tables import whole_log
from beamloop.storage import feed
from tests.storage.site import Site


def test_a_read_that_breaks_off_is_taken_up_again(monkeypatch):
    monkeypatch.setattr(feed, "BACKLOG_CHUNK_BYTES", 1)
    site, read = Site(edges=2), []

    async def story():
        await site.start()
        await site.beam(1)
        await site.flush()
        async for batches, _ in whole_log(site.world.host("drill"), site.edges[0]):
            if not read:
                cuts = site.world.partition(["drill"], ["edge0"])
                asyncio.get_running_loop().call_later(3, site.world.heal, cuts)
            read.extend(batch for batch, _ in batches)

    site.world.run(story())
    assert sorted(read) == sorted(batch.header.id for batch in site.batches_on("edge0"))
