"""A disk that fails every write, while its files can still be read from memory."""

import asyncio
from contextlib import closing

import pytest

from beamloop.net.calls import Caller
from beamloop.storage.copies import ask_holdings
from beamloop.storage.segment import SEGMENT_SUFFIX
from tests.storage.site import Site


def test_the_batches_of_a_failed_disk_get_two_copies_elsewhere():
    site = Site(edges=3)

    async def story():
        await site.start()
        await site.beam(2)
        site.world.disks["edge0"].failing = True
        await site.beam(1)
        await asyncio.sleep(15)

    site.world.run(story())
    assert site.fewest_copies(site.edges[1:]) == 2


def test_a_failed_archive_disk_is_no_copy_for_trimming():
    site = Site(edges=2, archives=2)

    async def archived():
        with closing(Caller(site.world.host("asker"), site.edges[0].address)) as caller:
            return (await ask_holdings(caller, site.edges[0], 1.0)).archived

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(3)
        assert await archived()
        site.world.disks["archive0"].failing = True
        await site.beam(1)
        await asyncio.sleep(20)
        assert not await archived()

    site.world.run(story())


def test_the_archive_still_gets_what_lies_only_on_failed_disks():
    site = Site(edges=2, archives=2)

    async def story():
        await site.start()
        for node in site.archives:
            site.world.kill(node.name)
        await site.beam(2)
        await site.flush()
        for node in site.edges:
            site.world.disks[node.name].failing = True
        await site.beam(1)
        await asyncio.sleep(15)
        for node in site.archives:
            site.world.start(node.name)
        await asyncio.sleep(10)

    site.world.run(story())
    assert site.fewest_copies(site.archives) == 2


@pytest.mark.parametrize("failed", [False, True])
def test_the_scrub_reads_the_medium_unless_the_cache_may_be_all_that_is_left(failed):
    site, dropped = Site(edges=2), set()

    async def story():
        await site.start()
        await site.beam(1)
        disk = site.world.disks["edge0"]
        disk.failing = failed
        await site.beam(1)
        disk.uncache = lambda name, *_: dropped.add(name)
        await asyncio.sleep(20)
        return {name for name in disk.files if name.endswith(SEGMENT_SUFFIX)}

    segments = site.world.run(story())
    assert segments and dropped == (set() if failed else segments)
