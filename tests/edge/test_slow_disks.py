"""Disks on which one block of pixels takes a large part of a second, and which do one thing at a time."""

import asyncio
import math

import numpy as np
import pytest

from beamloop.model.records import ROW, Kind
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.writer import Writer
from tests.edge import overload
from tests.edge.overload import RATE_HZ, Overload
from tests.storage.site import Site
from tests.storage.test_committing import batch_of, run_with_log

TIMES, SURGE_S = 30, 16


def one_at_a_time(monkeypatch, host, takes_s):
    """A sync ends once the disk has written all that it was given before."""
    disk, offload, append, free_at = host.disk, host.offload, host.disk.append, [0.0]

    def queued(name, *parts):
        free_at[0] = max(free_at[0], host.now()) + takes_s(sum(memoryview(it).nbytes for it in parts))
        append(name, *parts)

    async def waiting(function, *arguments):
        ends = []

        def work():
            before, result = free_at[0], function(*arguments)
            ends.append(free_at[0] if free_at[0] > before else 0)
            return result

        result = await offload(work)
        await asyncio.sleep(max(ends[0] - host.now(), 0))
        return result

    monkeypatch.setattr(disk, "append", queued)
    monkeypatch.setattr(host, "offload", waiting)


def surge(monkeypatch, **lane_options):
    """A hit takes a disk 0.11 s, and some blocks have four."""

    class Queueing(Overload):
        def _prepare(self, node):
            bytes_s = 2 / 3 * RATE_HZ * (self.hit.mean() * overload.HIT_BYTES + ROW.itemsize)
            one_at_a_time(
                monkeypatch,
                hosts[node.name],
                lambda size_bytes: self._cost_s(size_bytes / bytes_s) * (self._began < math.inf),
            )

    hosts, start = {}, Log.__init__
    monkeypatch.setattr(
        Log, "__init__", lambda log, host, *rest: hosts.update({host.name: host}) or start(log, host, *rest)
    )
    monkeypatch.setattr(overload, "HIT_BYTES", 200_000)
    speed = lambda t: 1 / TIMES if t < SURGE_S else 3  # noqa: E731
    return Queueing("disks", speed, SURGE_S, block_frames=12, max_bytes=10_000_000, **lane_options)


@pytest.mark.parametrize(("threads", "least_used"), [(1, 0.8), (0, 0.7)])
def test_rows_go_ahead_and_the_disks_keep_what_they_write(monkeypatch, threads, least_used):
    run = surge(monkeypatch, threads=threads)
    waits_s = (run.counted_s - run.frames / RATE_HZ)[4 * RATE_HZ : (SURGE_S - 1) * RATE_HZ]
    assert np.isfinite(waits_s).mean() > 0.99 and np.median(waits_s) < 0.3
    assert (run.ages_s()[300:] < 1).all()
    saved_s = run.saved_s[run.hit]
    assert ((saved_s >= 4) & (saved_s < SURGE_S)).sum() > least_used * len(saved_s) * (
        1 - 4 / SURGE_S
    ) / TIMES


@pytest.mark.parametrize("seed", [3, 11])
def test_a_surge_on_slow_disks_delays_no_row_of_a_raw_lane_and_stores_no_block_again(monkeypatch, seed):
    save, stored = Writer.save, []

    def noted(writer, pieces, **how):
        stored.extend(it.rows["frame"][0] for it in pieces if len(it.bulk))
        return save(writer, pieces, **how)

    monkeypatch.setattr(Writer, "save", noted)
    run = surge(monkeypatch, threads=0, seed=seed)
    assert len(stored) == len(set(stored))
    assert (run.counted_s - run.frames / RATE_HZ)[: (SURGE_S - 1) * RATE_HZ].max() < 2
    assert (run.ages_s() < 1).all()
    saved_s = run.saved_s[run.hit]
    assert ((saved_s >= 4) & (saved_s < SURGE_S)).mean() > 0.7 * (1 - 4 / SURGE_S) / TIMES


def test_rows_wait_for_one_step_of_a_long_write_and_its_bytes_are_all_there(monkeypatch):
    async def story(world, log):
        one_at_a_time(monkeypatch, log.host, lambda size_bytes: size_bytes / 1e6)
        await log.append([batch_of(0, 300_000)])
        await asyncio.sleep(0.01)
        batches = [batch_of(number, 700_001) for number in range(1, 5)]
        pixels = asyncio.gather(*(log.append([it]) for it in batches))
        for number in range(20):
            await asyncio.sleep(0.05)
            began = world.now()
            await log.append([batch_of(number, 0, Kind.ROWS)])
            assert world.now() - began < 0.1
        await pixels
        world.power_loss("edge")
        await (again := Log(world.host("edge"))).open()
        found = await again.read(BatchSet.of(it.header.id for it in batches), pixels=True, max_bytes=1 << 30)
        assert {b"".join(it.stored) for it in found} == {b"".join(it.stored) for it in batches}

    run_with_log(story)


@pytest.mark.parametrize("cut_s", [0.05, 0.5, 0.8, 1.3])
def test_a_power_loss_between_steps_costs_nothing_that_was_confirmed(monkeypatch, cut_s):
    async def story(world, log):
        one_at_a_time(monkeypatch, log.host, lambda size_bytes: size_bytes / 1e6)
        await log.append([batch_of(0, 300_000)])
        for number in range(1, 4):
            log.host.spawn(log.append([batch_of(number, 700_001)]))
        await asyncio.sleep(cut_s)
        confirmed = log.batches.copy()
        world.power_loss("edge")
        await (again := Log(world.host("edge"))).open()
        assert again.whole == confirmed
        assert len(await again.read(confirmed, pixels=True, max_bytes=1 << 30)) == len(confirmed)

    run_with_log(story)


def test_a_second_copy_that_is_synced_long_before_the_first_gets_no_third(monkeypatch):
    site = Site(edges=3)

    async def story():
        await site.start()
        site.world.disks["edge0"].sync_s = 4.0
        await writers["edge0"].save([batch_of(0, 1000).records()])
        await asyncio.sleep(5)

    writers, start = {}, Writer.__init__

    def noted(writer, log, *rest):
        writers[log.host.name] = writer
        start(writer, log, *rest)

    monkeypatch.setattr(Writer, "__init__", noted)
    site.world.run(story())
    held = [batch.header.kind for number in range(3) for batch in site.batches_on(f"edge{number}")]
    assert held.count(Kind.FRAMES) == 2
