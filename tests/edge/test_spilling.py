"""A lane whose own reduction falls behind hands the rest to the edge nodes, raw."""

import asyncio
from unittest.mock import AsyncMock

import numpy as np
import pytest

from beamloop.edge.protocol import Credit
from beamloop.edge.sending import outbox
from beamloop.edge.sending.block import Block
from beamloop.net.real import RealHost
from tests.edge.overload import Overload
from tests.edge.test_reducing_lanes import EDGES, Detector, spotted
from tests.storage.site import info_for


class WithIdleNodes(Overload):
    MAY_GO_RAW = True


class WithSlowNodes(WithIdleNodes):
    """A node reduces as fast as a lane."""

    def _prepare(self, node):
        self._slow_intake(node.second_address, self._reduce_if_raw)

    async def _reduce_if_raw(self, frames):
        if not self.reduced_in_lane[frames].any():
            await asyncio.sleep(self._processor_s(self.hit[frames]))


@pytest.fixture
def it(tmp_path, monkeypatch):
    return Detector(tmp_path, monkeypatch)


async def starve(it, pixels):
    """Blocks come at 50 a second, and the lane's one thread reduces 5."""
    await it.start(threads=1, window_s=1.0)
    offload = it.host.offload

    async def slowly(function, *arguments):
        await asyncio.sleep(0.2 if arguments else 0)
        return await offload(function, *arguments)

    it.host.offload = slowly
    for _ in range(100):
        it.offer(pixels)
        await asyncio.sleep(0.02)
    await it.lane.flush()
    it.host.offload = offload


def test_lanes_with_a_third_of_the_cpu_that_they_need_lose_nothing_and_stay_fresh():
    run = WithIdleNodes("lanes", lambda t: 1 / 3, 5, window_s=1.0)
    assert not run.lost.any()
    assert run.stored().all()
    assert run.delays_s(0).max() < 0.4


def test_lanes_and_nodes_that_are_both_too_slow_stay_fresh_while_blocks_go_raw():
    run = WithSlowNodes("lanes", lambda t: 1 / 6 if t < 8 else 1.5, 11, block_frames=8, window_s=2.0)
    assert (run.ages_s() < 1).mean() >= 0.99
    assert run.saved_share(1, 8) * 3 > 0.9
    assert not (run.stored() & run.lost).any()
    assert np.median(run.delays_s(10)) < 0.3


def test_raw_blocks_get_the_same_rows_and_a_lane_that_has_caught_up_reduces_again(it):
    async def story():
        await starve(it, spotted())
        assert 80 < len(it.raw) < 100
        it.raw.clear()
        assert await it.reduced() == (True, 16)

    it.hutch.run(story)
    assert (it.lost, it.raw, sorted(it.saved)) == ({}, [], list(range(101)))
    assert len({(row["reduction"], row["n_peaks"]) for row in it.rows().values()}) == 1


@pytest.mark.parametrize("pixels", [spotted(), spotted], ids=["held", "on demand"])
@pytest.mark.parametrize(("large", "local"), [(False, True), (True, False), (True, True)])
def test_large_blocks_go_raw_only_to_another_machine(it, monkeypatch, pixels, large, local):
    monkeypatch.setattr("beamloop.sim.virtual.world.VirtualHost.is_local", AsyncMock(return_value=local))
    if large:
        monkeypatch.setattr(outbox, "SMALL_BLOCK_BYTES", spotted().nbytes // 2)
    it.hutch.run(lambda: starve(it, pixels))
    if large and local:
        assert it.lost and len(it.raw) <= callable(pixels)  # Their size is known once one has been read.
    else:
        assert not it.lost


def test_a_buffer_that_is_used_again_too_early_does_not_go_raw(it):
    async def story():
        await it.start(threads=1)
        offload = it.host.offload

        async def stuck(*arguments):
            await asyncio.sleep(0.9)
            return await offload(*arguments)

        it.host.offload = stuck
        it.offer(spotted())
        it.offer(buffer := spotted())
        buffer[0, :20] = 1
        await asyncio.sleep(0.5)
        assert "were changed" in it.lost[1]
        await it.lane.flush()

    it.hutch.run(story)
    assert (it.saved, it.raw) == ([0], [])


def test_a_host_knows_that_loopback_is_local():
    assert asyncio.run(RealHost("lane").is_local("127.0.0.1:1"))


@pytest.mark.parametrize(("cores", "goes"), [(1.9, False), (2.0, True)])
def test_large_blocks_of_small_frames_go_raw_to_the_same_machine_only_if_a_core_is_idle(cores, goes):
    box, channel = outbox.Outbox(5.0, 1), outbox.Channel(0, credit_bytes=1, troubled=False, same_machine=True)
    box.channels.append(channel)
    box.reducing, box.threads, box.frame_bytes = True, 1, 1 << 17
    box.hear(channel, Credit(cores=cores), 0.0)
    box.held.add(Block(0, 1, info_for(0, 16), None, 0, 0.0))
    assert bool(box.assign([channel], 0.2)) == goes


def test_a_lane_with_too_few_threads_loses_no_large_block_beside_an_idle_node():
    class WithLargeBlocks(Overload):
        def _at_first_frame(self):
            outbox.SMALL_BLOCK_BYTES = 1000  # Between a frame and a block. `Overload` puts it back.

    run = WithLargeBlocks("lanes", lambda t: 0.6, 5, window_s=2.0)
    assert not run.lost.any()
    assert run.stored().all()


def test_a_lane_that_is_cut_off_reduces_the_blocks_that_it_had_sent_raw(it):
    async def story():
        await it.start(threads=1)
        compute, woken = it.host.compute, asyncio.Event()

        async def after_a_stall(*arguments):
            await woken.wait()
            return await compute(*arguments)

        it.host.compute = after_a_stall
        it.hutch.world.partition(["lane"], EDGES)
        for _ in range(6):
            it.offer(spotted())
        await asyncio.sleep(0.3)
        assert any(channel.raw for channel in it.lane._outbox.channels)
        woken.set()
        await asyncio.sleep(7)
        it.hutch.world.heal()
        await it.lane.flush()

    it.hutch.run(story)
    assert (it.lost, sorted(it.saved)) == ({}, list(range(6)))
