"""New segments that are written over trimmed ones, in a real folder."""

import asyncio
import os
from random import Random

import numpy as np
import pytest

from beamloop.model.records import BatchId
from beamloop.net import compiled, spare_files
from beamloop.net.disk import REUSE_FROM_BYTES, FolderDisk
from beamloop.net.real import RealHost
from beamloop.net.steps import in_steps
from beamloop.sim.launch.conditions import Conditions
from beamloop.sim.launch.disk import FaultyDisk, lose_power
from beamloop.storage import segment as files
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.offline import read_folder
from beamloop.storage.upkeep.chores import Upkeep
from tests.storage.site import SHAPE, EveryThirdHits, info_for

OLD, NEW = files.segment_name(0, 1), files.segment_name(files.VOLUME_PLACES, 2)


@pytest.fixture(autouse=True)
def _compiled_loops():
    compiled.load()


def batch_of(number, hit_bytes=REUSE_FROM_BYTES):
    records = EveryThirdHits(hit_bytes).reduce(1, np.zeros((3, *SHAPE)), info_for(3 * number, 3))
    return Batch.of(BatchId(0, number), [records])


def commit(disk, number, hit_bytes=REUSE_FROM_BYTES):
    in_steps(disk.commit)(NEW, list(map(memoryview, batch_of(number, hit_bytes).stored)))


def old_segment(disk):
    """Its batches are as long as the new ones, so each would lie just where a scan looks for the next."""
    disk.limit_spares(1 << 30)
    return files.write(disk, OLD, map(batch_of, range(100, 108)))


def recycle(disk, segment):
    files.recycle(disk, segment, files.read_index(disk, segment.name))


def spares_in(folder):
    return list(folder.glob("*.partial"))


def load(folder):
    return files.load(FolderDisk(folder), NEW, (folder / NEW).stat().st_size)


def numbers_in(segment):
    return [batch.sequence for batch in segment.batches]


def test_a_killed_node_finds_all_its_new_batches_and_no_old_one(tmp_path):
    old = old_segment(disk := FolderDisk(tmp_path))
    inode = (tmp_path / OLD).stat().st_ino
    recycle(disk, old)
    assert disk.sizes() == {}
    for number in range(10):  # The last two go beyond the old end.
        commit(disk, number)
        assert numbers_in(found := load(tmp_path)) == [*range(number + 1)] and files.is_filled(disk, found)
    assert (tmp_path / NEW).stat().st_ino == inode


@pytest.mark.parametrize("last_by_append", [False, True])
def test_a_finished_file_is_the_same_as_a_fresh_one(tmp_path, last_by_append):
    recycle(disk := FolderDisk(tmp_path), old_segment(disk))
    sizes = [REUSE_FROM_BYTES + 8, 16, 2 * REUSE_FROM_BYTES, 4096]
    for number, hit_bytes in enumerate(sizes[: len(sizes) - last_by_append]):
        commit(disk, number, hit_bytes)
    if last_by_append:
        disk.append(NEW, *batch_of(3, sizes[3]).stored)
        disk.sync(NEW)
    disk.finish(NEW)
    assert disk.read(NEW) == b"".join(part for it in enumerate(sizes) for part in batch_of(*it).stored)


@pytest.mark.parametrize("seed", range(4))
def test_a_power_loss_keeps_what_was_synced_and_shows_nothing_old(tmp_path, seed):
    folder, journal = tmp_path / "edge0", tmp_path / "journal"
    recycle(disk := FaultyDisk(folder, journal, Conditions), old_segment(disk))
    commit(disk, 0)
    commit(disk, 1)
    disk._journal.close()
    assert lose_power(folder, journal, torn_tail=True, random=Random(seed))
    assert numbers_in(load(folder)) == [0, 1]


def test_the_old_name_is_durably_gone_before_the_erasure_which_is_durable_before_a_new_name(
    tmp_path, monkeypatch
):
    old, synced = old_segment(disk := FolderDisk(tmp_path)), []

    def note(descriptor):
        (spare,) = spares_in(tmp_path)
        is_folder = os.path.samestat(os.fstat(descriptor), tmp_path.stat())
        synced.append((is_folder, len(list(files.intact_batches(spare.read_bytes()))), bool(disk._spares)))

    monkeypatch.setattr(os, "fsync", note)
    monkeypatch.setattr(os, "fdatasync", note)
    recycle(disk, old)
    assert synced == [(True, 8, False), (False, 0, False)]


def test_a_file_that_somebody_reads_or_has_linked_is_never_changed(tmp_path):
    old = old_segment(disk := FolderDisk(tmp_path / "edge0"))
    content = disk.read(OLD)
    with (disk.folder / OLD).open("rb") as reader:
        recycle(disk, old)
        commit(disk, 0)
        assert reader.read() == content
    old = old_segment(disk)
    os.link(disk.folder / OLD, tmp_path / "backup")
    recycle(disk, old)
    assert (tmp_path / "backup").read_bytes() == content
    assert not spares_in(disk.folder) and disk.sizes() == {}


def test_a_file_with_a_batch_that_its_index_lacks_is_not_reused(tmp_path):
    old = old_segment(disk := FolderDisk(tmp_path))
    disk.append(OLD, *batch_of(108).stored)
    recycle(disk, old)
    assert not list(tmp_path.iterdir())


def test_a_segment_that_has_grown_since_its_scan_or_is_damaged_is_not_sealed(tmp_path):
    recycle(disk := FolderDisk(tmp_path), old_segment(disk))
    commit(disk, 0)
    scanned = load(tmp_path)
    commit(disk, 1)
    files.seal_recovered(disk, scanned)
    assert files.index_name(NEW) not in disk.sizes(files.folder_of(1))
    with (tmp_path / NEW).open("r+b") as file:
        os.pwrite(file.fileno(), b"damage", REUSE_FROM_BYTES + 5000)
    assert numbers_in(damaged := load(tmp_path)) == [0] and not files.is_filled(disk, damaged)


def test_spares_go_when_room_is_short_when_they_are_not_used_and_at_the_next_start(tmp_path, monkeypatch):
    disk = FolderDisk(tmp_path)

    def after_a_long_time():
        monkeypatch.setattr(spare_files, "KEPT_S", 0.0)
        disk.limit_spares(1 << 30)

    for end in lambda: disk.limit_spares(1 << 20), after_a_long_time, lambda: FolderDisk(tmp_path)._prepare():
        recycle(disk, old_segment(disk))
        assert spares_in(tmp_path)
        end()
        assert not spares_in(tmp_path)
    commit(disk, 0)
    assert load(tmp_path).size_bytes == batch_of(0).header.size_bytes


def test_a_log_that_trims_writes_over_its_old_files_and_loses_nothing(tmp_path, monkeypatch):
    count, taken, take = 200, [], spare_files.SpareFiles.take
    monkeypatch.setattr(spare_files.SpareFiles, "take", lambda *it: taken.append(take(*it)) or taken[-1])

    async def fill():
        await (log := Log(RealHost("edge0", tmp_path), quota_bytes=96 << 20)).open()
        upkeep, committing = Upkeep(log), asyncio.create_task(log.commit_forever())
        for number in range(count):
            await log.append([batch_of(number)])
            upkeep.hear_archive(BatchSet.of(BatchId(0, it) for it in range(count - 50)), log.host.now())
            for chore in upkeep._check_disk, upkeep.seal, upkeep._trim:
                await chore()
        committing.cancel()
        await asyncio.wait([committing])
        await (again := Log(RealHost("edge0", tmp_path))).open()
        assert (again.batches, again.whole) == (log.batches, log.whole)
        await upkeep.close()

    asyncio.run(fill())
    stored = list(read_folder(tmp_path))
    assert sorted(it.id.sequence for it in stored) == [*range(count)]
    assert all(it.whole for it in stored if it.id.sequence >= count - 50)
    assert sum(taken) > 5 and not spares_in(tmp_path)
