"""Damage to the only copy that is left, in virtual time and in real folders."""

import asyncio
import errno
from pathlib import Path
from random import Random

import pytest

from beamloop.model.records import BatchId
from beamloop.net.disk import FolderDisk
from beamloop.sim.virtual import World
from beamloop.storage import segment as files
from beamloop.storage.batch import Batch
from beamloop.storage.log import Log
from beamloop.storage.offline import read_folder
from beamloop.storage.segment import PARITY_SUFFIX, SEGMENT_SUFFIX
from beamloop.storage.segments.parity import PAGE_BYTES, covers
from beamloop.storage.upkeep import scrub
from tests.storage.site import Site, records_for


@pytest.fixture
def no_scrub(monkeypatch):
    """As on a large disk, where it takes days to come round."""
    monkeypatch.setattr(scrub, "REST_S", 1e6)


def segments_on(disk):
    return [name for name in disk.sizes() if name.endswith(SEGMENT_SUFFIX)]


def flip_bits(world, disk):
    disk.flip_bits(world.random, 20)


def ruin_a_sector_in_each_file(world, disk):
    """The largest file also loses a sector of its first batch, which the edge has surely trimmed, in another group.

    That sector lies in frame 3. The pixels of frame 0 are zeros, so an unreadable sector there needs no mending.
    """
    bad = {name: [world.random.randrange(len(disk.files[name])) // PAGE_BYTES] for name in segments_on(disk)}
    pages = bad[max(bad, key=lambda name: len(disk.files[name]))]
    pages.append(5 + pages[0] % 2)
    read = disk.read
    for name, pages in bad.items():
        for page in pages:
            file, span = disk.files[name], slice(page * PAGE_BYTES, (page + 1) * PAGE_BYTES)
            file[span] = world.random.randbytes(len(file[span]))

    def read_or_fail(name, offset=0, size=None):
        data = read(name, offset, size)
        first, last = offset // PAGE_BYTES, (offset + len(data) - 1) // PAGE_BYTES
        if any(first <= page <= last for page in bad.get(name, ())):
            raise OSError(errno.EIO, "Input/output error")
        return data

    disk.read = read_or_fail


@pytest.mark.parametrize("harm", [flip_bits, ruin_a_sector_in_each_file])
@pytest.mark.parametrize("tier", ["edge", "archive"])
def test_damage_on_one_node_and_a_wipe_of_the_other_at_once_lose_nothing(no_scrub, tier, harm):
    site = Site(edges=2, archives=2 * (tier == "archive"), disk_gib=16 / 1024, hit_bytes=16_000)
    nodes = site.archives or site.edges

    async def story():
        await site.start()
        await site.beam(20 if site.archives else 5)
        await asyncio.sleep(2)
        assert site.fewest_copies() == 2 * (tier == "edge")
        harm(site.world, site.world.disks[nodes[0].name])
        site.world.wipe(nodes[1].name)
        assert site.fewest_copies(site.cluster.node) == 0
        site.world.start(nodes[1].name)
        await asyncio.sleep(10)

    site.world.run(story())
    assert site.fewest_copies(nodes) == 2


def test_a_segment_that_was_never_closed_is_mended_after_a_crash(no_scrub):
    site = Site(edges=2, hit_bytes=4000)

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(6)
        site.world.power_loss("edge0")
        flip_bits(site.world, site.world.disks["edge0"])
        site.world.wipe("edge1")
        site.world.start("edge0")
        site.world.start("edge1")
        await asyncio.sleep(5)

    site.world.run(story())
    assert site.fewest_copies() == 2


def test_damage_beyond_parity_is_repaired_from_the_other_copy():
    site = Site(edges=2, hit_bytes=4000)

    async def story():
        await site.start()
        await site.beam(2)
        disk = site.world.disks["edge0"]
        disk.files[segments_on(disk)[0]][1000:200_000] = bytes(199_000)
        assert site.fewest_copies() == 1
        await asyncio.sleep(10)

    site.world.run(story())
    assert site.fewest_copies() == 2


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("share", [0.1, 0.3, 0.5])
def test_reads_that_fail_now_and_then_never_make_a_node_delete_anything(seed, share):
    site, random = Site(seed, edges=2, disk_gib=64 / 1024, hit_bytes=16_000), Random(seed)
    disk = site.world.disks["edge0"]
    read = disk.read

    def read_or_fail(*arguments):
        if random.random() < share:
            raise OSError(errno.EIO, "Input/output error")
        return read(*arguments)

    async def story():
        await site.start()
        await site.beam(5)
        await asyncio.sleep(6)
        flip_bits(site.world, disk)
        disk.read = read_or_fail
        site.world.wipe("edge1")
        site.world.start("edge1")
        await asyncio.sleep(10)
        site.world.kill("edge0")
        site.world.start("edge0")
        await asyncio.sleep(10)
        disk.read = read
        await asyncio.sleep(20)

    site.world.run(story())
    assert site.fewest_copies() == 2


def test_a_segment_whose_index_has_a_bad_sector_is_scanned():
    site = Site(edges=2, disk_gib=16 / 1024, hit_bytes=16_000)
    disk = site.world.disks["edge0"]
    read = disk.read

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(1)
        bad = files.index_name(segments_on(disk)[0])

        def read_or_fail(name, *span):
            if name == bad:
                raise OSError(errno.EIO, "Input/output error")
            return read(name, *span)

        disk.read = read_or_fail
        for name in ("edge0", "edge1"):
            (site.world.kill if name == "edge0" else site.world.wipe)(name)
            site.world.start(name)
        await asyncio.sleep(5)

    site.world.run(story())
    assert site.fewest_copies() == 2


def test_a_deleted_file_does_not_hold_up_trimming(no_scrub):
    site = Site(edges=2, archives=2, disk_gib=8 / 1024, hit_bytes=16_000)

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(2)
        disk = site.world.disks["edge0"]
        disk.remove(segments_on(disk)[0])
        await site.beam(15)
        await site.flush()

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()


def test_the_scrub_gives_parity_to_segments_of_the_first_release_and_leaves_them_unchanged():
    world, folder = World(0), Path(__file__).with_name("format1")
    host, before = world.host("edge0"), {path.name: path.read_bytes() for path in folder.iterdir()}
    host.disk.restore(before | {f"0000000001-gone{PARITY_SUFFIX}": b"left by a power loss"})

    async def story():
        await (log := Log(host)).open()
        scrubbing = host.spawn(scrub.Scrub(log, scrub.EDGE_SHARE).run())
        await asyncio.sleep(5)
        scrubbing.cancel()
        return log.segments

    (segment,) = world.run(story())
    assert covers(segment.parity.pack(), len(before[segment.name]))
    assert host.disk.snapshot() == before


def test_a_folder_is_mended_as_it_is_read_and_is_not_changed(tmp_path):
    batches = [Batch.of(BatchId(5, n), [records_for(30 * n, 30)]) for n in range(50)]
    path = tmp_path / files.write(FolderDisk(tmp_path), files.segment_name(0, 1), batches).name
    data, random = bytearray(path.read_bytes()), Random(0)
    for place in random.sample(range(len(data)), 10):
        data[place] ^= 4
    path.write_bytes(data)
    assert [bytes(one.records.bulk) for one in read_folder(tmp_path)] == [one.pixels[0] for one in batches]
    assert path.read_bytes() == data
