"""A network too narrow for second copies: the first stays on the lane's own node, and the second follows."""

import asyncio

import numpy as np
import pytest

from beamloop.edge.sending.losses import KEPT_ONCE
from beamloop.model.records import Kind
from tests.archive.test_trimming import health_of
from tests.edge.hutch import Hutch
from tests.edge.overload import RATE_HZ, Overload
from tests.storage.site import Site
from tests.storage.test_two_copies import narrow_way


@pytest.mark.parametrize("times", [2, 7])
def test_every_frame_is_counted_at_once_and_new_ones_are_acknowledged_after_a_surge(times):
    hutch = Hutch(times=times, surge_s=1, calm_s=4, end_s=8, hit_bytes=60_000)
    delays_s = (hutch.counted_s - hutch.taken_s)[:-8]
    assert np.isfinite(delays_s).all() and np.quantile(delays_s, 0.99) < 0.3
    assert hutch.hits_saved_per_s(1.5, 4) > 0.8 * 1500 / times
    assert hutch.prompt_share(6) >= 0.99


async def surge(site, seconds=4, **lane_options):
    """Ten times what edge0 can send. Its lane shares its machine, and has its frames reduced there."""
    await site.start(lanes=1, lane_hosts=["lane0"])
    vars(site.lanes[0]._held).update(lane_options)
    for channel in site.lanes[0]._outbox.channels:
        channel.same_machine = channel.node == 0
    arrival = site.world.network.arrival
    narrow_way(site.world, ["edge0", "lane0"], 300e3)
    await site.beam(seconds, blocks_per_s=50, frames=3)
    await asyncio.sleep(0.5)
    return lambda: setattr(site.world.network, "arrival", arrival)


def frames_in(site, kind, name):
    batches = (it for it in site.batches_on(name) if it.header.kind == kind)
    return {frame for batch in batches for frame in batch.records().rows["frame"].tolist()}


def test_a_raw_lane_with_little_memory_loses_no_pixels_and_is_answered_only_after_two_copies():
    site = Site(edges=2, hit_bytes=60_000)

    async def story():
        widen = await surge(site, max_bytes=3_000_000)
        assert frames_in(site, Kind.FRAMES, "edge0") == site.offered_at.keys()
        assert frames_in(site, Kind.ROWS, "edge1") | site.saved_at.keys() == site.offered_at.keys()
        assert len(site.saved_at) < len(site.offered_at) / 4 and site.fewest_copies() == 2
        health = await health_of(site, site.edges[0])
        assert health.ready and health.gauges["single_copy_batches"] > 50
        assert not health.gauges["repaired_batches_total"]
        widen()
        await site.flush()

    site.world.run(story())
    assert not site.lost and site.saved_at.keys() == site.offered_at.keys() and site.fewest_copies() == 2


@pytest.mark.parametrize("fault", ["wipe", "pause", "cut off"])
def test_records_that_a_failed_node_had_kept_are_saved_elsewhere(fault):
    site = Site(edges=3, hit_bytes=60_000)

    async def story():
        (await surge(site))()
        if fault == "cut off":
            site.world.partition(["edge0"], ["edge1", "edge2"])
        else:
            getattr(site.world, fault)("edge0")
        await site.flush()

    site.world.run(story())
    assert not site.lost and site.fewest_copies() >= 1 + (fault != "wipe")
    assert len(site.holders(site.edges[1:])) == len(site.offered_at)


def test_a_node_that_restarts_copies_what_it_had_kept_and_its_lane_has_released():
    site = Site(edges=2, hit_bytes=60_000)

    async def story():
        (await surge(site, max_bytes=3_000_000))()
        site.world.power_loss("edge0")
        site.world.start("edge0")
        await site.flush()
        await asyncio.sleep(3)

    site.world.run(story())
    assert set(site.lost.values()) == {KEPT_ONCE}
    assert frames_in(site, Kind.FRAMES, "edge1") == site.offered_at.keys()


def test_the_alarm_for_lost_pixels_names_slow_disks():
    class Watched(Overload):
        def _at_first_frame(self):
            async def watch():
                await asyncio.sleep(4.5)
                self.alarms = (await health_of(self, self.nodes[0])).alarms

            self.world.host("operator").spawn(watch())

    run = Watched("disks", lambda t: 1 / 3 if t < 5 else 3, 5, max_bytes=300_000)
    assert run.lost[: 4 * RATE_HZ].any()
    assert any(
        it.startswith("lost pixels: Lane 0") and "The disk of edge0 is too slow" in it for it in run.alarms
    )
