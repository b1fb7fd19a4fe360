"""Edge disks that are far too small for the run, in virtual time."""

import asyncio

from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.storage.client import LogClient
from beamloop.storage.segment import SEGMENT_SUFFIX
from tests.storage.site import Site

QUOTA_BYTES = 4 << 20


def small_site():
    return Site(archives=2, disk_gib=QUOTA_BYTES / 2**30, hit_bytes=16_000)


async def health_of(site, node):
    return await Caller(site.world.host("operator"), node.address).call(HealthRequest(), Health, timeout_s=1)


def test_archived_pixels_make_room_and_every_row_stays_at_the_edge():
    site = small_site()

    async def story():
        await site.start()
        await site.beam(20)
        await asyncio.sleep(2)
        return await health_of(site, site.edges[0])

    health = site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert health.gauges["trimmed_bytes_total"] > 3 * QUOTA_BYTES
    assert site.fewest_copies(whole=False) == site.fewest_copies(site.archives) == 2
    assert sum(name.endswith(SEGMENT_SUFFIX) for name in site.world.disks["edge0"].files) < 25


def test_a_small_disk_is_not_said_to_fill_while_the_archive_keeps_up():
    site, seen = Site(archives=2, disk_gib=1 / 8, hit_bytes=16_000), []

    async def story():
        await site.start()
        await site.beam(3)
        beam = asyncio.create_task(site.beam(20))
        while not beam.done():
            seen.extend((await health_of(site, site.edges[0])).alarms)
            await asyncio.sleep(0.25)

    site.world.run(story())
    assert seen == []


def test_nothing_is_trimmed_on_one_archive_copy_and_the_time_left_is_right():
    site = small_site()

    async def story():
        await site.start()
        site.world.kill("archive1")
        await site.beam(3)
        health, asked_at = await health_of(site, site.edges[0]), site.world.now()
        await site.beam(7)
        assert site.fewest_copies() == 2
        assert "full" in health.alarms[0]
        full_after_s = max(site.saved_at.values()) - asked_at
        assert 0.7 < health.gauges["disk_time_left_s"] / full_after_s < 1.5
        assert all(sum(site.world.disks[node.name].sizes().values()) <= QUOTA_BYTES for node in site.edges)
        site.world.start("archive1")
        await asyncio.sleep(5)
        assert (await health_of(site, site.edges[0])).ready

    site.world.run(story())
    assert site.fewest_copies(site.archives) == 2


def test_the_archive_gives_rows_back_when_every_edge_disk_is_lost():
    site = small_site()

    async def story():
        await site.start()
        await site.beam(1)
        await asyncio.sleep(2)
        for node in site.edges:
            site.world.wipe(node.name)
            site.world.start(node.name)
        await asyncio.sleep(8)
        return await LogClient(site.world.host("ledger"), site.edges).holdings()

    holdings = site.world.run(story())
    assert site.fewest_copies(whole=False) >= 2
    assert all(one.batches <= one.archived for one in holdings.values())


def test_pixels_that_the_archive_loses_are_pulled_again_while_the_edge_has_room_to_keep_them():
    site = Site(archives=2, disk_gib=16 / 1024, hit_bytes=16_000)

    async def story():
        await site.start()
        await site.beam(5)
        await asyncio.sleep(3)
        site.world.disks["archive0"].flip_bits(site.world.random, 10)
        site.world.wipe("archive1")
        assert site.fewest_copies(site.archives) == 0
        site.world.start("archive1")
        await asyncio.sleep(10)

    site.world.run(story())
    assert site.fewest_copies(site.archives) == site.fewest_copies() == 2
