"""Logs of many volumes, most of them not loaded. Volumes here have four places."""

import asyncio
import shutil
from random import Random

import pytest

from beamloop.model.records import BatchId
from beamloop.net.disk import FolderDisk
from beamloop.net.real import RealHost
from beamloop.sim.virtual import World
from beamloop.storage import segment as files
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.log import Log
from beamloop.storage.offline import read_folder
from beamloop.storage.segments import summary, volumes
from beamloop.storage.upkeep import scrub
from beamloop.storage.upkeep.chores import Upkeep
from tests.storage import test_repair
from tests.storage.site import Site, records_for

N_SEGMENTS = 60
EVERY = BatchSet({5: [0, N_SEGMENTS]})


@pytest.fixture(autouse=True)
def small_volumes(monkeypatch):
    monkeypatch.setattr(files, "VOLUME_PLACES", 4, raising=False)
    monkeypatch.setattr(volumes, "LOADED_VOLUMES", 2)


def fill(disk, flat=range(0)):
    """Each segment has the batch of its place. `flat` are those that lie where release 0.2.2 put them."""
    names = [files.segment_name(place, place) for place in range(N_SEGMENTS)]
    names = [name.rpartition("/")[2] if place in flat else name for place, name in enumerate(names)]
    for place, name in enumerate(names):
        files.write(disk, name, [Batch.of(BatchId(5, place), [records_for(3 * place, 3)])])
    return names


async def opened(host):
    await (log := Log(host)).open()
    return log


async def read_all(log):
    return BatchSet.of(one.header.id for one in await log.read(EVERY, pixels=True, max_bytes=1 << 30))


def test_a_start_reads_few_indexes_and_few_segments_stay_in_memory():
    world, names = World(0), []
    host = world.host("archive0")
    fill(host.disk)
    read = host.disk.read

    async def story():
        await opened(host)
        host.disk.read = lambda name, *span: names.append(name) or read(name, *span)
        log = await opened(host)
        assert sum(name.endswith(files.INDEX_SUFFIX) for name in names) == 8
        assert log.batches == log.whole == await read_all(log) == EVERY
        assert len(list(log.segments)) == 16
        return log.space.used_bytes

    stored = (data for name, data in host.disk.files.items() if name.endswith((".segment", ".parity")))
    assert sum(map(len, stored)) == world.run(story())


@pytest.mark.parametrize("flat", [range(N_SEGMENTS), range(22), range(9, 11)])
def test_segments_that_lie_where_the_last_release_put_them_are_all_there(flat):
    world = World(0)
    host = world.host("archive0")
    fill(host.disk, flat)

    async def story():
        for _ in range(2):
            log = await opened(host)
            upkeep = host.spawn(Upkeep(log).run())
            await asyncio.sleep(20)
            assert await read_all(log) == EVERY and log.volumes.next_place == N_SEGMENTS
            upkeep.cancel()

    world.run(story())


@pytest.mark.parametrize("harm", ["removed", "cut short", "folder removed", "summaries damaged"])
@pytest.mark.parametrize("running", [True, False])
def test_a_summary_never_keeps_a_lost_file_advertised_by(harm, running):
    world = World(0)
    host = world.host("archive0")
    names, disk = fill(host.disk), host.disk
    lost = {"folder removed": [8, 12], "summaries damaged": None}.get(harm, [9, 10])
    left = EVERY - BatchSet({5: lost}) if lost else EVERY

    async def story():
        log = await opened(host)
        for name in list(disk.files):
            if (harm, name) == ("removed", names[9]) or (harm == "folder removed" and "0000002/" in name):
                disk.remove(name)
            elif (harm, name) == ("cut short", names[9]):
                del disk.files[name][100:]
            elif harm == "summaries damaged" and name.endswith(summary.SUMMARY_SUFFIX):
                disk.files[name][world.random.randrange(len(disk.files[name]))] ^= 1
        if not running:
            log = await opened(host)
            assert log.batches == left or harm == "cut short"
        host.spawn(Upkeep(log).run())
        await asyncio.sleep(10)
        assert log.batches == left
        assert await read_all(log) == left and not log.volumes.unreadable

    world.run(story())


def test_a_real_folder_is_read_whole_and_a_copy_that_lacks_a_file_is_not_taken_for_it(tmp_path):
    names = fill(FolderDisk(tmp_path / "a"))
    assert [one.id.sequence for one in read_folder(tmp_path / "a")] == list(range(N_SEGMENTS))

    async def story():
        await opened(RealHost("a", tmp_path / "a"))
        assert summary.read_head(FolderDisk(tmp_path / "a"), 2)
        assert await read_all(await opened(RealHost("a", tmp_path / "a"))) == EVERY
        shutil.copytree(tmp_path / "a", tmp_path / "b", ignore=shutil.ignore_patterns(names[9][8:]))
        assert (await opened(RealHost("b", tmp_path / "b"))).batches == EVERY - BatchSet({5: [9, 10]})

    asyncio.run(story())


def test_the_scrub_mends_volumes_that_are_not_loaded():
    world = World(0)
    host = world.host("archive0")
    names = fill(host.disk)

    async def story():
        await opened(host)
        for name in Random(0).sample(names, 10):
            host.disk.files[name][90] ^= 1
        log = await opened(host)
        host.spawn(Upkeep(log).run())
        host.spawn(scrub.Scrub(log, scrub.ARCHIVE_SHARE).run())
        await asyncio.sleep(30)
        assert len(list(log.segments)) <= 16

    world.run(story())
    segments = [bytes(data) for name, data in host.disk.files.items() if name.endswith(files.SEGMENT_SUFFIX)]
    assert BatchSet.of(one.header.id for data in segments for _, one in files.intact_batches(data)) == EVERY


def test_volumes_that_filled_while_the_link_was_down_are_trimmed_and_leave_few_ranges():
    """Two batches in three have no pixels."""
    site = Site(edges=2, archives=2, disk_gib=8 / 1024, hit_bytes=16_000)

    async def story():
        await site.start()
        site.world.set_link_down(True)
        await site.beam(20, frames=1)
        await asyncio.sleep(5)
        site.world.set_link_down(False)
        await site.beam(30, frames=1)
        await asyncio.sleep(3)
        return await LogClient(site.world.host("ledger"), site.edges).holdings()

    for held in site.world.run(story()).values():
        assert len(held.whole) < len(held.batches) / 3 and len(list(held.whole.ranges())) < 10
    assert site.saved_at.keys() == site.offered_at.keys()
    assert site.fewest_copies(whole=False) == site.fewest_copies(site.archives) == 2


@pytest.mark.parametrize("seed", range(3))
def test_random_faults_never_cost_an_acknowledged_frame(seed, monkeypatch):
    monkeypatch.setattr(volumes, "QUIET_S", 0.0)
    assert test_repair.run_seed(seed).saved_at
