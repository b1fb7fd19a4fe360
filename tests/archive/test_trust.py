"""The archive's word: where its copies lie, how old it is, and what it does not know. In virtual time."""

import asyncio
import tomllib

import pytest
from msgspec.structs import replace

from beamloop.deploy.starter import Machines, starter_file
from beamloop.net.calls import Caller
from beamloop.storage.copies import ask_holdings
from beamloop.storage.protocol import AskHoldings
from tests.archive.test_trimming import QUOTA_BYTES, health_of, small_site
from tests.storage.site import Site, cluster_of

ARCHIVES = ["archive0", "archive1"]


@pytest.mark.parametrize("racks", ["xxy", "xx"])
def test_nothing_is_trimmed_while_both_archive_copies_lie_in_one_rack(racks):
    site = Site(archives=len(racks), disk_gib=QUOTA_BYTES / 2**30, hit_bytes=16_000)
    site.archives = [replace(node, rack=rack) for node, rack in zip(site.archives, racks, strict=True)]
    site.cluster = cluster_of(site.edges + site.archives)

    async def story():
        await site.start()
        site.world.kill("archive2")
        await site.beam(4.5)
        await asyncio.sleep(3)
        assert site.fewest_copies(site.archives) == site.fewest_copies() == 2
        if racks == "xx":
            assert "in the rack x" in (await health_of(site, site.archives[0])).alarms[0]
        else:
            site.world.start("archive2")
            await asyncio.sleep(5)
            assert site.fewest_copies() == 0

    site.world.run(story())


@pytest.mark.parametrize(
    ("devices", "edge_copies"),
    [
        ("aa", 2),
        ("ab", 0),
        ("aab", 0),
        ("aba", 0),
        ("baa", 0),
        (["1@a", "2@a"], 2),
        (["1@a", "2@a", "3@b"], 0),
    ],
)
def test_an_archive_on_one_machine_needs_two_disks(devices, edge_copies):
    site = Site(archives=len(devices), disk_gib=QUOTA_BYTES / 2**30, hit_bytes=16_000)
    site.archives = [replace(node, machine="centre") for node in site.archives]
    site.cluster = cluster_of(site.edges + site.archives)
    for node, device in zip(site.archives, devices, strict=True):
        site.world.disks[node.name].device = lambda device=device: device

    async def story():
        await site.start()
        await site.beam(4.5)
        await asyncio.sleep(3)
        return await health_of(site, site.archives[0])

    health = site.world.run(story())
    assert site.fewest_copies() == edge_copies and health.gauges["backlog_batches"] == 0
    assert any("disk a of centre" in alarm for alarm in health.alarms) == bool(edge_copies)


def test_a_starter_file_spreads_the_archive_or_says_that_it_cannot():
    def text_for(**machines):
        return starter_file(Machines(["h1", "h2"], **machines), "a.geom", "a.cell", 10, 4, 7400)

    nodes = tomllib.loads(text_for())["node"]
    assert [node["address"][:2] for node in nodes if node["role"] == "archive"] == ["h1", "h2"]
    assert "Both archive nodes are on c1" in text_for(centre=["c1"])


def test_nothing_is_trimmed_on_an_old_word():
    site = small_site()

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(2)
        for name in ARCHIVES:
            site.world.wipe(name)
        await asyncio.sleep(6)
        await site.beam(2.5)
        await asyncio.sleep(2)

    site.world.run(story())
    assert site.fewest_copies() == 2


def test_a_word_that_was_long_under_way_is_old():
    site = Site()

    async def story():
        await site.start()
        await site.beam(0.5)
        caller, node = Caller(site.world.host("archive"), site.edges[0].address), site.edges[0]
        last = await ask_holdings(caller, node, 1)
        for delay_s, believed in (0, True), (6, False):
            await asyncio.sleep(delay_s)
            await ask_holdings(caller, node, 1, AskHoldings(last.batches, last.clock_s))
            assert bool((await ask_holdings(caller, node, 1)).archived) == believed

    site.world.run(story())


@pytest.mark.parametrize("secret", [b"", b"guessed", b"right"])
def test_only_the_holder_of_the_archives_secret_is_believed(secret):
    site = Site()

    async def story():
        await site.start()
        await site.beam(0.5)
        host, node = site.world.host("archive"), site.edges[0]
        host.membership.archive_secret = secret
        site.world.host(node.name).membership.archive_secret = b"right"
        last = await ask_holdings(caller := Caller(host, node.address), node, 1)
        proof = host.membership.archive_proof(node.name, last.clock_s)
        await ask_holdings(caller, node, 1, AskHoldings(last.batches, last.clock_s, proof))
        assert bool((await ask_holdings(caller, node, 1)).archived) == (secret == b"right")
        assert ("archive.secret" in " ".join((await health_of(site, node)).alarms)) == (secret != b"right")

    site.world.run(story())


def test_archived_pixels_are_trimmed_when_another_program_has_filled_the_disk():
    site = Site(edges=2, archives=2, hit_bytes=4000, disk_gib=8 / 1024)

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(3)
        for node in site.edges:
            disk = site.world.disks[node.name]
            disk.capacity_bytes -= disk.free_bytes()
        await asyncio.sleep(3)
        await site.beam(0.2)
        await site.flush()

    site.world.run(story())
    assert not site.lost


def test_no_rows_are_deleted_on_a_full_disk_where_deleting_frees_nothing(monkeypatch):
    site = Site(edges=2, archives=2, hit_bytes=4000, disk_gib=8 / 1024)

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(3)
        for node in site.edges:
            monkeypatch.setattr(site.world.disks[node.name], "free_bytes", lambda: 0)
        await asyncio.sleep(5)

    site.world.run(story())
    assert site.fewest_copies(whole=False) == 2


def test_the_backlog_is_not_0_while_an_edge_node_is_silent():
    site = Site(edges=4, archives=2)

    async def story():
        await site.start(lanes=1)
        site.world.partition(ARCHIVES, ["edge0", "edge1"])
        await site.beam(4)
        return await health_of(site, site.archives[0])

    health = site.world.run(story())
    assert "backlog_batches" not in health.gauges
    assert "no answer from edge0, edge1" in health.alarms[0]


@pytest.mark.parametrize("fault", ["cut", "hung disk"])
def test_the_share_that_an_archive_node_cannot_save_goes_to_the_others(fault):
    site = Site(edges=4, archives=3)

    async def story():
        await site.start()
        if fault == "cut":
            site.world.partition(["archive0"], ["edge0", "edge1"])
        else:
            site.world.disks["archive0"].sync_s = 1e6
        await site.beam(2)
        await asyncio.sleep(16)

    site.world.run(story())
    assert site.fewest_copies(site.archives if fault == "cut" else site.archives[1:]) >= 2


def test_rows_come_back_although_an_edge_node_never_does():
    site = Site(archives=2)

    async def story():
        await site.start()
        await site.beam(1)
        await asyncio.sleep(2)
        for node in site.edges:
            site.world.wipe(node.name)
        for node in site.edges[:2]:
            site.world.start(node.name)
        await asyncio.sleep(25)

    site.world.run(story())
    assert site.fewest_copies(whole=False) == 2
