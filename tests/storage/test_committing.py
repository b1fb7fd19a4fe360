"""Several committers, and batches that the archive is given from memory."""

import asyncio
import errno
from random import Random

import numpy as np
import pytest

from beamloop.errors import Refused
from beamloop.model.records import PEAK, ROW, BatchId, Kind, Records
from beamloop.sim.virtual import World
from beamloop.storage.batch import Batch
from beamloop.storage.log import Log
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


def test_full_segments_are_sealed_several_at_once():
    async def story(world, log):
        for number in range(8):
            await log.append([batch_of(number, log.space.segment_bytes)])
        log.host.disk.sync_s, began = 1.0, world.now()
        await Upkeep(log).seal()
        assert not log.volumes.unsettled and world.now() - began < 12  # One takes four syncs.

    run_with_log(story, quota_bytes=4 << 20)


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


def test_a_copy_that_has_a_segment_open_gets_all_of_it_although_it_is_trimmed_meanwhile():
    async def story(_, log):
        disk, upkeep = log.host.disk, Upkeep(log)
        for number in range(100):
            await log.append([batch_of(number, 200_000)])
        opened = disk.files[name := min(it for it in disk.files if it.endswith(".segment"))]
        before = bytes(opened)
        upkeep.hear_archive(log.batches.copy(), log.host.now())
        log.host.spawn(upkeep.run())
        await asyncio.sleep(1)
        assert name not in disk.files and opened == before

    run_with_log(story, quota_bytes=24 << 20)


def test_the_archive_is_not_given_a_batch_before_its_sync_nor_after_that_has_failed():
    async def story(_, log):
        batch, log.host.disk.sync_s = batch_of(0, 5000), 0.5
        await log.read_for_archive([], 1 << 20)
        sync, log.host.disk.sync = log.host.disk.sync, lambda name: fail(sync, name)
        appending = asyncio.create_task(log.append([batch]))
        while not appending.done():
            await asyncio.sleep(0.1)
            assert not await log.read_for_archive([batch.header.id], 1 << 20)
        assert isinstance(appending.exception(), Refused)

    def fail(sync, name):
        sync(name)
        raise OSError(errno.EIO, "Input/output error")

    run_with_log(story)


@pytest.mark.parametrize("device_share", [0.0, 1.0])
def test_slow_commits_put_a_disk_behind_only_if_the_device_took_the_time(device_share):
    async def story(world, log):
        async def slow(function, *arguments):
            await log.host.offload(function, *arguments)
            await asyncio.sleep(took_s := 0.3 if arguments else 0.001)  # The probe of a sync has none.
            return device_share * took_s

        log.host.time_device = slow
        for number in range(4):
            await log.append([batch_of(number, 2 << 20)])
        return log.times.behind(log.host.now()), log.precedence.short

    assert run_with_log(story) == (bool(device_share),) * 2
