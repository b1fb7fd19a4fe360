"""Edge nodes that share a machine keep the two copies on different disks, or say that they cannot."""

import asyncio

import pytest
from msgspec.structs import replace

from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.sim.virtual.disk import VirtualDisk
from tests.storage.site import Site, cluster_of


def site_on(monkeypatch, machines, disks):
    site = Site(edges=len(disks))
    site.edges = [replace(node, machine=machine) for node, machine in zip(site.edges, machines, strict=True)]
    site.cluster = cluster_of(site.edges)

    def device(disk):
        (name,) = (name for name, its in site.world.disks.items() if its is disk)
        disk = disks[int(name[-1])]  # A capital letter is a file server.
        return f"the network/1@{disk}" if disk.isupper() else f"1@{disk}"

    monkeypatch.setattr(VirtualDisk, "device", device)
    return site


@pytest.mark.parametrize(
    ("machines", "disks", "is_raised"),
    [("mm", "aa", True), ("mm", "ab", False), ("mn", "aa", False), ("mmm", "aab", False), ("mn", "AA", True)],
)
def test_an_alarm_says_that_every_edge_node_is_on_one_disk(monkeypatch, machines, disks, is_raised):
    site = site_on(monkeypatch, machines, disks)

    async def story():
        await site.start()
        caller = Caller(site.world.host("asker"), "edge0:1")
        return (await caller.call(HealthRequest(), Health, timeout_s=1)).alarms

    assert [alarm.partition(":")[0] for alarm in site.world.run(story())] == ["one disk"] * is_raised


@pytest.mark.parametrize(("machines", "disks"), [("mmm", "aab"), ("lmn", "AAb")])
def test_every_batch_has_a_copy_on_the_other_disk(monkeypatch, machines, disks):
    site = site_on(monkeypatch, machines, disks)

    async def story():
        await site.start()
        await site.beam(2)
        await site.flush()
        await asyncio.sleep(0.1)

    site.world.run(story())
    on_first_disk = {*site.batches_on("edge0"), *site.batches_on("edge1")}
    assert on_first_disk and on_first_disk <= {*site.batches_on("edge2")}
