"""What counts as a second copy, and what the nodes say while they do not know, in virtual time."""

import asyncio
import errno

import pytest
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.model.records import BatchId, Kind
from beamloop.sim.virtual import World
from beamloop.storage import segment as files
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.placement import in_order_of_preference
from beamloop.storage.segments.parity import PAGE_BYTES, covers
from beamloop.storage.service import Storage
from tests.archive.test_trimming import health_of
from tests.storage.site import Site, records_for
from tests.storage.test_writer import Tier


def narrow_way(world, hosts, bytes_per_s):
    """What these hosts send to others shares this rate. Small packets pass those of other connections."""
    arrival, free_at = world.network.arrival, [0.0]

    def narrowed(sender, target, size):
        at = arrival(sender, target, size)
        if sender not in hosts or target in hosts or size < 2000:
            return at
        free_at[0] = max(free_at[0], at) + size / bytes_per_s
        return free_at[0]

    world.network.arrival = narrowed


def test_the_gauge_is_0_on_every_node_only_when_every_batch_has_two_copies():
    site = Site(edges=4)

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(2)
        # A monitor may still show what the others said before the disk was replaced.
        site.world.wipe("edge0")
        site.world.start("edge0")
        await asyncio.sleep(0.02)
        async with asyncio.timeout(10):
            while (await health_of(site, site.edges[0])).gauges.get("single_copy_batches") != 0:
                await asyncio.sleep(0.02)
        assert site.fewest_copies() == 2

    site.world.run(story())


def test_the_copies_of_a_silent_node_are_not_counted_in_the_gauge():
    site = Site(edges=3)

    async def story():
        await site.start(lanes=1)
        await site.beam(2)
        await asyncio.sleep(2)
        assert (await health_of(site, site.edges[0])).gauges["single_copy_batches"] == 0
        site.world.power_loss("edge1")
        await asyncio.sleep(1.5)
        assert (await health_of(site, site.edges[0])).gauges["single_copy_batches"] > 0

    site.world.run(story())


def test_repair_begins_at_once_when_a_node_is_known_to_be_gone():
    site = Site(edges=4)

    async def story():
        await site.start(lanes=1)
        await site.beam(2)
        await asyncio.sleep(1)
        site.world.wipe("edge0")
        await asyncio.sleep(1.5)
        site.world.wipe("edge1")

    site.world.run(story())
    assert site.fewest_copies() >= 1


@pytest.mark.xfail(strict=True, reason="Two copies cannot survive two losses with no time for a repair.")
def test_two_disks_that_are_lost_at_once_cost_no_frame():
    site = Site(edges=4)

    async def story():
        await site.start(lanes=1)
        await site.beam(1)
        await site.flush()
        site.world.wipe("edge0")
        site.world.wipe("edge1")

    site.world.run(story())
    assert site.fewest_copies() >= 1


@pytest.mark.parametrize("fault", ["short pause", "slow disk"])
def test_a_rack_that_is_in_reach_gets_every_second_copy_before_the_acknowledgement(fault):
    site = Site(racks="aab")

    async def story():
        await site.start(lanes=1)
        beam = asyncio.create_task(site.beam(3))
        await asyncio.sleep(1)
        if fault == "short pause":
            site.world.pause("edge2")
            await asyncio.sleep(0.4)
            site.world.resume("edge2")
        else:
            site.world.disks["edge2"].sync_s = 0.08
        await beam
        site.world.wipe("edge0")
        site.world.wipe("edge1")

    site.world.run(story())
    assert len(site.saved_at) > 500 and site.fewest_copies() == 1


def test_a_node_without_a_rack_is_not_preferred_on_its_own_machine():
    own, other = Node("a", "edge", "m0:1", rack="r"), Node("b", "edge", "m1:1", rack="r")
    added = replace(own, name="c", address="m0:3", rack=None)
    assert in_order_of_preference(own, [own, other, added]) == [other, added]


def test_a_node_whose_disk_hangs_says_so_and_its_batches_are_copied_again():
    site = Site(edges=3)

    async def story():
        await site.start()
        await site.beam(1)
        site.world.disks["edge1"].sync_s = 1e6
        await site.beam(14, blocks_per_s=10)
        return await health_of(site, site.edges[1])

    health = site.world.run(story())
    assert not health.ready and "has not answered" in health.alarms[0]
    assert site.fewest_copies([site.edges[0], site.edges[2]]) == 2


def test_repair_ends_on_a_network_that_takes_long_for_each_chunk():
    site = Site(edges=2, hit_bytes=40_000)

    async def story():
        await site.start(lanes=1)
        await site.beam(3)
        await site.flush()
        narrow_way(site.world, ["edge0"], 0.5e6)
        site.world.wipe("edge1")
        site.world.start("edge1")
        await asyncio.sleep(25)
        return await health_of(site, site.edges[0])

    gauges = site.world.run(story()).gauges
    assert gauges["repaired_batches_total"] == gauges["stored_batches"] and site.fewest_copies() == 2


def test_a_segment_that_cannot_be_read_is_not_advertised_by_because_its_index_can():
    world = World(0)
    host = world.host("edge0")
    name, read = files.segment_name(0, 0), host.disk.read
    files.write(host.disk, name, [Batch.of(BatchId(5, 0), [records_for(0, 3)])])

    def read_all_but_the_segment(file, *span):
        if file == name:
            raise OSError(errno.EIO, "Input/output error")
        return read(file, *span)

    async def story():
        await (log := Log(host)).open()
        host.disk.read = read_all_but_the_segment
        assert not await log.read(log.batches, pixels=True, max_bytes=1)
        await log.volumes.retry()
        await (restarted := Log(host)).open()
        assert not log.batches and not restarted.batches
        host.disk.read = read
        await log.volumes.retry()
        assert log.whole == BatchSet({5: [0, 1]})

    world.run(story())


def test_a_segment_of_a_summarised_volume_that_was_cut_short_is_not_advertised_by_at_a_start():
    world = World(0)
    host = world.host("edge0")
    names = [files.segment_name(volume * files.VOLUME_PLACES, 0) for volume in (1, 2)]
    for sequence, name in enumerate(names):
        files.write(host.disk, name, [Batch.of(BatchId(5, sequence), [records_for(0, 3)])])

    async def story():
        await Log(host).open()
        assert "0000001.summary" in host.disk.files
        del host.disk.files[names[0]][100:]
        await (log := Log(host)).open()
        return list(log.batches)

    assert world.run(story()) == [BatchId(5, 1)]


def rows_alone_on(site):
    """Every copy of a salvaged row. None may pass for a record whose pixels are in the archive."""
    batches = [batch for node in site.edges for batch in site.batches_on(node.name)]
    assert all(batch.header.whole for batch in batches)
    return sorted(n for it in batches if it.header.kind == Kind.ROWS for n in it.records().rows["frame"])


def test_damage_beyond_parity_with_no_other_copy_costs_only_the_pixels_that_it_touches():
    site = Site(edges=2, hit_bytes=3 * PAGE_BYTES)

    async def story():
        await site.start(lanes=1)
        await site.beam(0.2, frames=30)
        await asyncio.sleep(7)
        site.world.wipe("edge1")
        (data,) = (it for name, it in site.world.disks["edge0"].files.items() if name.endswith(".segment"))
        for page in 10, 18:  # Of one group, and among the pixels of the first batch.
            data[page * PAGE_BYTES : (page + 1) * PAGE_BYTES] = (
                bytes(range(256)) * 16 if page == 10 else bytes(PAGE_BYTES)
            )
        site.world.start("edge1")
        await asyncio.sleep(10)

    site.world.run(story())
    assert rows_alone_on(site) == [9, 9, 15, 15, 18, 18]
    holders = site.holders()
    assert [frame for frame in site.saved_at if len(holders[frame]) < 2] == [9, 15, 18]


def test_sound_frames_of_a_damaged_last_copy_are_saved_though_its_partner_stays_away():
    site = Site(edges=3, hit_bytes=3 * PAGE_BYTES)

    async def story():
        await site.start(lanes=1)
        await site.beam(0.2, frames=30)
        await asyncio.sleep(7)
        site.world.wipe("edge1")
        (data,) = (it for name, it in site.world.disks["edge0"].files.items() if name.endswith(".segment"))
        data[10 * PAGE_BYTES : 11 * PAGE_BYTES] = bytes(range(256)) * 16
        data[18 * PAGE_BYTES : 19 * PAGE_BYTES] = bytes(PAGE_BYTES)
        await asyncio.sleep(10)

    site.world.run(story())
    holders = site.holders()
    assert [frame for frame in site.saved_at if len(holders[frame]) < 2] == [9, 15, 18]


@pytest.mark.parametrize("edges", [2, 3])
def test_what_is_left_of_a_damaged_last_copy_outlasts_a_restart_while_its_partner_is_away(edges):
    site = Site(edges=edges, hit_bytes=3 * PAGE_BYTES)

    async def story():
        await site.start(lanes=1)
        await site.beam(0.2, frames=30)
        await asyncio.sleep(7)
        site.world.wipe("edge1")
        (data,) = (it for name, it in site.world.disks["edge0"].files.items() if name.endswith(".segment"))
        data[10 * PAGE_BYTES : 11 * PAGE_BYTES] = bytes(range(256)) * 16
        data[18 * PAGE_BYTES : 19 * PAGE_BYTES] = bytes(PAGE_BYTES)
        await asyncio.sleep(10)
        site.world.kill("edge0")
        site.world.start("edge0")
        site.world.start("edge1")
        await asyncio.sleep(10)

    site.world.run(story())
    assert rows_alone_on(site) == [9, 9, 15, 15, 18, 18]
    holders = site.holders()
    assert [frame for frame in site.saved_at if len(holders[frame]) < 2] == [9, 15, 18]
    assert not [name for name in site.world.disks["edge0"].files if name.endswith(".remains")]


def test_an_orderly_stop_writes_the_parity_of_the_last_batches():
    tier = Tier(2)
    host, (node, partner) = tier.world.host("edge0"), tier.nodes

    async def story():
        tier.world.start(partner.name, lambda its_host: tier._run(its_host, partner))
        running = host.spawn((storage := Storage(host, node, tier.nodes)).run())
        await asyncio.sleep(1)
        await storage.writer.save([records_for(0, 30)])
        running.cancel()
        await asyncio.wait([running])

    tier.world.run(story())
    (name,) = [it for it in host.disk.files if it.endswith(files.SEGMENT_SUFFIX)]
    assert covers(host.disk.read(files.parity_name(name)), len(host.disk.files[name]))
