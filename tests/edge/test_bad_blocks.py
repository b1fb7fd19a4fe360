"""A block that cannot be taken is given up with its own reason, and the blocks around it are saved."""

import asyncio

import numpy as np
import pytest

from beamloop.edge.lane import Lane
from beamloop.errors import Corrupt, InputError
from tests.archive.test_trimming import health_of
from tests.storage.site import SHAPE, EveryThirdHits, Site, info_for

PIXELS = np.zeros((4, *SHAPE), np.uint16)


@pytest.mark.parametrize("error", [ZeroDivisionError("no ring"), Corrupt("no ring")])
def test_an_exception_in_the_reducer_loses_only_that_block_and_says_so(monkeypatch, error):
    reduce = EveryThirdHits.reduce

    def fail_once(self, run, frames, info):
        if 13 in info["frame"]:
            raise error
        return reduce(self, run, frames, info)

    monkeypatch.setattr(EveryThirdHits, "reduce", fail_once)
    site = Site()

    async def story():
        await site.start(lanes=1, window_s=float("inf"))
        await site.beam(1)
        await asyncio.wait_for(site.flush(), 5)
        return await health_of(site, site.edges[0])

    health = site.world.run(story())
    assert (len(site.saved_at), list(site.lost)) == (196, [12, 13, 14, 15])
    assert "no ring" in site.lost[13]
    assert any("no ring" in alarm for alarm in health.alarms)


@pytest.mark.parametrize("run", [-1, 2**31, 2**70])
def test_a_run_number_out_of_range_is_named(run):
    site = Site()

    async def story():
        await site.start(lanes=1)
        with pytest.raises(InputError, match=f"Run number {run} is not between"):
            site.lanes[0].offer(run, info_for(0, 4), PIXELS)
        site.lanes[0].offer(run, info_for(0, 4), lambda: PIXELS)
        await site.flush()

    site.world.run(story())
    assert f"Run number {run} is not between" in site.lost[0]


def test_rows_that_name_no_lane_get_the_number_of_the_one_that_sent_them():
    site = Site()

    async def story():
        await site.start(lanes=0)
        async with Lane(site.world.host("detector"), site.edges, number=3) as lane:
            lane.offer(np.int64(1), info_for(0, 4), PIXELS)
            lane.offer(1, info_for(8, 4), PIXELS)
            await lane.flush()

    site.world.run(story())
    batches = [batch for node in site.edges for batch in site.batches_on(node.name)]
    assert {lane for batch in batches for lane in batch.records().rows["lane"]} == {3}
