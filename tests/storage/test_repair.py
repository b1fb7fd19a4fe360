"""Disks that are lost, rolled back, damaged or full, in virtual time."""

import asyncio
import errno
from random import Random

import pytest

from beamloop.archive.node import Archive
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.log import Log
from beamloop.storage.segment import INDEX_SUFFIX, SEGMENT_SUFFIX
from beamloop.storage.upkeep.repair import CHUNK_BYTES
from tests.storage.site import Site

SMALL_GIB = 8 / 1024


def wipe(world, _):
    world.wipe("edge1")
    world.start("edge1")


def roll_back(world, snapshot):
    world.rollback("edge1", snapshot)
    world.start("edge1")


def lose_for_good(world, _):
    world.power_loss("edge1")
    world.disks["edge1"].restore({})


def corrupt(world, _):
    world.disks["edge1"].flip_bits(world.random, 30)


def corrupt_indexes_and_restart(world, _):
    for name, data in world.disks["edge1"].files.items():
        if name.endswith(INDEX_SUFFIX):
            data[20] ^= 1
    corrupt(world, None)
    world.kill("edge1")
    world.start("edge1")


def delete_a_file(world, _):
    disk = world.disks["edge1"]
    disk.remove(min(name for name in disk.files if name.endswith(SEGMENT_SUFFIX)))


@pytest.mark.parametrize(
    "harm", [wipe, roll_back, lose_for_good, corrupt, corrupt_indexes_and_restart, delete_a_file]
)
def test_two_copies_are_back_within_seconds_without_the_link(harm):
    site = Site(edges=4, archives=2, disk_gib=SMALL_GIB, hit_bytes=4000)

    async def story():
        await site.start()
        site.world.set_link_down(True)
        await site.beam(1)
        snapshot = site.world.disks["edge1"].snapshot()
        await site.beam(2)
        harm(site.world, snapshot)
        assert site.fewest_copies() == 1
        await site.beam(2)
        await asyncio.sleep(8)

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert site.fewest_copies() == 2


@pytest.mark.parametrize("link_down", [False, True])
def test_a_busy_node_repairs_what_the_archive_lacks_first_and_the_rest_in_a_small_share_of_its_time(
    monkeypatch, link_down
):
    site = Site(edges=2, archives=2)
    read, choose, reads = Log.read, Log.choose, []

    async def choose_while_busy(log, wanted, *, pixels, **limits):
        began, (segment, entries) = log.host.now(), await choose(log, wanted, pixels=pixels, **limits)
        if limits["max_bytes"] == CHUNK_BYTES:
            await asyncio.sleep(0.003 * len(entries := entries[:20]))
            reads.append((True, began, log.host.now()))
        return segment, entries

    async def read_while_busy(log, wanted, *, pixels, max_bytes):
        began = log.host.now()
        batches = (await read(log, wanted, pixels=pixels, max_bytes=max_bytes))[:20]
        await asyncio.sleep(0.003 * len(batches))
        if log.host.name not in ("archive0", "archive1"):
            reads.append((False, began, log.host.now()))
        return batches

    async def story():
        await site.start()
        await site.beam(4)
        await asyncio.sleep(3)
        if link_down:
            site.world.set_link_down(True)
        else:  # It goes on saying what it holds.
            monkeypatch.setattr(Archive, "_wanted_from", lambda *_: BatchSet())
        await site.beam(2)
        await site.flush()
        monkeypatch.setattr(Log, "read", read_while_busy)
        monkeypatch.setattr(Log, "choose", choose_while_busy)
        wipe(site.world, None)
        await asyncio.sleep(2)
        holders = site.holders()
        assert all(len(holders[frame]) == 2 for frame in site.saved_at if frame >= 4 * 200)
        await asyncio.sleep(20)

    site.world.run(story())
    assert site.fewest_copies() == 2
    if link_down:  # The archive's word lapses, so nothing may wait.
        return
    archived = [(began, ended) for urgent, began, ended in reads if not urgent]
    assert max(ended for urgent, _, ended in reads if urgent) <= archived[0][0]
    assert sum(ended - began for began, ended in archived) < 0.2 * (archived[-1][1] - archived[0][0])


def test_a_short_outage_does_not_copy_the_whole_disk():
    site = Site(edges=4)

    async def story():
        await site.start()
        await site.beam(3)
        await asyncio.sleep(1)
        site.world.power_loss("edge1")
        await asyncio.sleep(2)
        site.world.start("edge1")
        await asyncio.sleep(10)

    site.world.run(story())
    assert set(site.times_stored().values()) == {2}


def test_copies_made_while_a_rack_was_away_reach_it_later():
    site = Site(edges=4, racks="aabb")

    async def story():
        await site.start()
        cuts = site.world.partition(["edge2", "edge3"], ["edge0", "edge1", "detector"])
        await site.beam(3)
        await site.flush()
        assert all(holders == {"edge0", "edge1"} for holders in site.holders().values())
        site.world.heal(cuts)
        await asyncio.sleep(6)

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert all(
        holders & {"edge2", "edge3"} and holders & {"edge0", "edge1"} for holders in site.holders().values()
    )


def test_a_node_does_not_vouch_for_what_it_cannot_read_until_it_can_again():
    site = Site()
    disk = site.world.disks["edge1"]

    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    async def story():
        await site.start()
        await site.beam(1)
        client = LogClient(site.world.host("ledger"), site.edges)
        before = (await client.holdings())["edge1"].batches
        disk.read = fail
        await asyncio.sleep(8)
        assert before and not (await client.holdings())["edge1"].batches
        assert site.fewest_copies([site.edges[0], site.edges[2]]) == 2
        del disk.read
        await asyncio.sleep(2)
        assert before <= (await client.holdings())["edge1"].batches

    site.world.run(story())


def test_a_file_whose_sync_failed_is_never_written_again():
    site = Site(edges=2)
    disk, failed = site.world.disks["edge0"], []
    real_sync = disk.sync

    def fail_once(name):
        assert name not in failed
        disk.failing = not failed
        failed.append(name if disk.failing else None)
        try:
            real_sync(name)
        finally:
            disk.failing = False

    async def story():
        await site.start()
        await site.beam(0.5)
        disk.sync = fail_once
        await site.beam(2)
        await site.flush()

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert site.fewest_copies() == 2


def _strike(site, random, name):
    """Start one fault, and return what ends it."""
    world, disk = site.world, site.world.disks[name]
    others = [node.name for node in site.cluster.node if node.name != name]
    kind = random.choice(["kill", "power", "pause", "cut", "failing", "slow", "full", "link"])
    if kind in ("kill", "power"):
        (world.kill if kind == "kill" else world.power_loss)(name)
        return lambda: world.start(name)
    if kind == "pause":
        world.pause(name)
        return lambda: world.resume(name)
    if kind == "cut":
        cuts = world.partition([name], random.sample(others, 3), one_way=random.random() < 0.5)
        return lambda: world.heal(cuts)
    if kind == "link":
        world.set_link_down(True)
        return lambda: world.set_link_down(False)
    field, value = {"failing": ("failing", True), "slow": ("sync_s", 0.7), "full": ("capacity_bytes", 0)}[
        kind
    ]
    before = getattr(disk, field)
    setattr(disk, field, value)
    return lambda: setattr(disk, field, before)


def run_seed(seed):
    """Overlapping faults on every node, and one lost or damaged disk, while trimming runs."""
    random = Random(seed)
    site = Site(
        seed, edges=random.randint(2, 4), archives=random.randint(2, 3), disk_gib=3 / 1024, hit_bytes=8000
    )
    names = [node.name for node in site.cluster.node]

    async def harass(name):
        for _ in range(2):
            await asyncio.sleep(random.uniform(0, 4))
            undo = _strike(site, random, name)
            await asyncio.sleep(random.expovariate(1))
            undo()

    async def story():
        await site.start()
        await asyncio.gather(site.beam(8, blocks_per_s=40), *map(harass, names))
        holders, at_edge = site.holders(site.cluster.node), site.holders(whole=False)
        assert all(len(holders[frame]) >= 2 and len(at_edge[frame]) >= 2 for frame in site.saved_at)
        victim = random.choice(names)
        site.world.disks[victim].flip_bits(random, 10)
        if random.random() < 0.5:
            site.world.wipe(victim)
            site.world.start(victim)
        await asyncio.sleep(15)

    site.world.run(story())
    assert site.saved_at.keys() | site.lost.keys() == site.offered_at.keys()
    assert site.fewest_copies(whole=False) >= 2
    assert site.fewest_copies(site.archives) >= 2
    return site


@pytest.mark.parametrize("seed", range(6))
def test_random_faults_never_cost_an_acknowledged_frame(seed):
    assert run_seed(seed).saved_at
