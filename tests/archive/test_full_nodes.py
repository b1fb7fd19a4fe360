"""Some archive disks fill while others have room, in virtual time."""

import asyncio

from msgspec.structs import replace

from tests.archive.test_trimming import health_of
from tests.storage.site import Site, cluster_of

SMALL_GIB, FULL = 1 / 1024, (0, 1, 3)


def test_the_nodes_with_room_get_both_copies_also_after_all_have_lost_power():
    site = Site(edges=4, archives=6, hit_bytes=16_000)
    site.archives = [
        replace(it, disk_gib=SMALL_GIB) if n in FULL else it for n, it in enumerate(site.archives)
    ]
    site.cluster = cluster_of(site.edges + site.archives)

    async def story():
        await site.start()
        await site.beam(1.5)
        for node in site.archives:
            site.world.power_loss(node.name)
        await site.beam(1)
        for node in site.archives:
            site.world.start(node.name)
        await site.beam(1)
        await asyncio.sleep(4)
        return [await health_of(site, node) for node in site.archives]

    healths = site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys() and site.fewest_copies(site.archives) == 2
    assert {it.gauges[name] for it in healths for name in ("backlog_batches", "single_copy_batches")} == {0}
    assert tuple(n for n, it in enumerate(healths) if not it.ready) == FULL
