"""Several committers, reused files, and batches that the archive is given from memory."""

import asyncio
import os
from random import Random

import numpy as np
import pytest

from beamloop.model.records import PEAK, ROW, BatchId, Kind, Records
from beamloop.net.disk import FolderDisk
from beamloop.sim.virtual import World
from beamloop.storage import segment as files
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.segments.spares import Spares
from beamloop.storage.upkeep.chores import Upkeep


def batch_of(number, pixel_bytes, kind=Kind.FRAMES):
    pixels = Random(number).randbytes(pixel_bytes)
    return Batch.of(BatchId(kind, number), [Records(kind, 1, np.zeros(1, ROW), np.zeros(0, PEAK), pixels)])


def run_with_log(story, seed=0, quota_bytes=None):
    world = World(seed)

    async def whole():
        await (log := Log(world.host("edge"), quota_bytes)).open()
        log.host.spawn(log.commit_forever())
        return await story(world, log)

    return world.run(whole())


def test_rows_do_not_wait_for_a_sync_of_pixels_nor_much_pixels_for_one_another():
    async def story(world, log):
        log.host.disk.sync_s = 5.0
        slow = asyncio.create_task(log.append([batch_of(0, 2 << 20)]))
        await asyncio.sleep(0.01)
        log.host.disk.sync_s = 0.001
        await log.append([batch_of(1, 0, Kind.ROWS)])
        await log.append([batch_of(2, 2 << 20)])
        assert world.now() < 0.1 and not slow.done()
        await slow
        assert len(await log.read(log.batches, pixels=True, max_bytes=1 << 30)) == 3

    run_with_log(story)


def test_the_archive_is_given_new_batches_from_memory_and_older_ones_from_the_disk():
    async def story(_, log):
        batches, gather, reads = [batch_of(n, 5000) for n in range(2)], log.host.disk.gather, []
        log.host.disk.gather = lambda *arguments: reads.append(1) or gather(*arguments)
        await log.read_for_archive([], 1 << 20)
        await log.append(batches)
        for batch, n_reads in zip(batches, (0, 1), strict=True):
            (found,) = await log.read_for_archive([batch.header.id], 1 << 20)
            assert b"".join(found.stored) == b"".join(batch.stored) and len(reads) == n_reads
            await asyncio.sleep(2)
            log.recent.expire(log.host.now())

    run_with_log(story)


@pytest.mark.parametrize("seed", range(12))
def test_a_reused_file_shows_every_synced_batch_and_no_old_one_after_a_power_loss(seed):
    async def story(world, log):
        disk, upkeep, random = log.host.disk, Upkeep(log), Random(seed)
        for number in range(100):
            await log.append([batch_of(number, random.choice([150_000, 200_000]))])
        upkeep.hear_archive(log.batches.copy(), log.host.now())
        tending = log.host.spawn(upkeep.run())
        await asyncio.sleep(1)
        tending.cancel()
        trimmed, spares = log.batches - log.whole, sum(it.endswith(".spare") for it in disk.files)
        for number in range(100, last := 115 + seed):
            await log.append([batch_of(number, 150_000 if number % 2 else 1000)])
        assert sum(it.endswith(".spare") for it in disk.files) < spares
        disk.sync_s = 1.0
        log.host.spawn(log.append([batch_of(last, 150_000)]))
        await asyncio.sleep(0.1)
        world.power_loss("edge")
        await (again := Log(world.host("edge"))).open()
        assert trimmed and not trimmed & again.whole and not any(it.endswith(".spare") for it in disk.files)
        wanted = BatchSet.of(BatchId(Kind.FRAMES, number) for number in range(last)) - trimmed
        assert len(await again.read(wanted, pixels=True, max_bytes=1 << 30)) == len(wanted)

    run_with_log(story, seed, 24 << 20)


@pytest.mark.parametrize("case", ["plain", "linked", "unlisted tail"])
def test_a_file_is_not_reused_if_a_backup_links_it_or_its_index_leaves_bytes_out(tmp_path, case):
    disk, spares, batches = FolderDisk(tmp_path / "node"), Spares(), [batch_of(n, 200_000) for n in range(3)]
    segment = files.write(disk, files.segment_name(0, 1), batches[:2])
    if case == "linked":
        os.link(disk.folder / segment.name, tmp_path / "backup")
    if case == "unlisted tail":
        disk.append(segment.name, *batches[2].stored)
    spares.limit(disk, 1 << 30)
    spares.retire(disk, segment, files.read_index(disk, segment.name))
    assert spares.take(disk, "new") == (case == "plain") == bool(disk.sizes())
    assert case != "plain" or not list(files.intact_batches(disk.read("new")))
    assert case != "linked" or len(list(files.intact_batches((tmp_path / "backup").read_bytes()))) == 2
