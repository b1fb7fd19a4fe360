"""What gives way to fresh frames when an edge node is short of processor or disk, in virtual time."""

import asyncio

import pytest

from beamloop.edge.sending.send_order import SendOrder
from beamloop.storage.client import LogClient
from beamloop.storage.log import Log
from tests.storage.site import Site


def count_on(site, name):
    return len(list(site.batches_on(name)))


@pytest.mark.parametrize("short_of", ["processor", "disk"])
def test_readers_and_the_scrub_slow_down_but_the_archive_keeps_up(monkeypatch, short_of):
    site, choose_in, scrubbed = Site(edges=2, archives=2, hit_bytes=16_000), Log.choose_in, []

    async def count(log, segment, wanted, *, pixels, max_bytes):
        scrubbed.extend([log.host.name] * (max_bytes == 4 << 20))
        return await choose_in(log, segment, wanted, pixels=pixels, max_bytes=max_bytes)

    def set_short(short):
        monkeypatch.setattr(SendOrder, "overloaded", lambda *_: short and short_of == "processor")
        for node in site.edges:
            site.world.disks[node.name].sync_s = 0.3 if short and short_of == "disk" else 0.001

    async def fetch_s():
        client, began = LogClient(site.world.host("export"), site.edges), site.world.now()
        await client.fetch(next(site.batches_on("edge0")).header.id, pixels=True)
        return site.world.now() - began

    async def story():
        await site.start()
        await site.beam(10)
        assert await fetch_s() < 0.05
        set_short(True)
        await site.beam(3)
        monkeypatch.setattr(Log, "choose_in", count)
        before = count_on(site, "edge0"), count_on(site, "archive0")
        await site.beam(8)
        saved, archived = count_on(site, "edge0") - before[0], count_on(site, "archive0") - before[1]
        assert archived > 0.9 * saved > 0
        assert 1 <= scrubbed.count("edge0") <= 2
        assert 0.1 < await fetch_s() < 0.3
        set_short(False)
        await site.beam(6)
        await asyncio.sleep(1)

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert site.fewest_copies(site.archives) == 2


def test_brief_shortages_do_not_hold_the_archive_back():
    site, lags = Site(edges=2, archives=2, hit_bytes=16_000), []

    async def stumble():
        for _ in range(6):
            site.world.disks["edge0"].sync_s = 0.4
            await asyncio.sleep(0.4)
            site.world.disks["edge0"].sync_s = 0.001
            await asyncio.sleep(1.6)
            lags.append(count_on(site, "edge1") - count_on(site, "archive0"))

    async def story():
        await site.start()
        await site.beam(5)
        await asyncio.gather(site.beam(12), stumble())

    site.world.run(story())
    assert max(lags) < count_on(site, "edge1") / 17  # A second's worth.


def test_a_lasting_shortage_does_not_let_the_edge_disks_fill(monkeypatch):
    site = Site(edges=2, archives=2, disk_gib=8 / 1024, hit_bytes=16_000)
    monkeypatch.setattr(SendOrder, "overloaded", lambda *_: True)

    async def story():
        await site.start()
        await site.beam(25)
        await site.flush()

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys() and site.slowest_s() < 0.2
