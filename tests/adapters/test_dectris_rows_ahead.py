"""A gateway whose edge nodes have room for rows, and none for pixels."""

import asyncio
from functools import partial

import pytest

from beamloop.adapters.gateway import receiver
from beamloop.edge.lane import Lane
from beamloop.sim.seeded.standins import GEOMETRY, GeometryReducer, reducer_for_lane
from beamloop.storage.space import Space
from tests.adapters.stream2 import end, start
from tests.adapters.test_dectris import Beamline


@pytest.fixture(params=["reduces", "sends raw"])
def beamline(request, monkeypatch):
    beamline = Beamline(buffer_bytes=80_000)
    if request.param == "reduces":
        reducer = GeometryReducer(beamline.world.random, GEOMETRY)
        vars(beamline).update({name: getattr(reducer, name) for name in dir(reducer) if name[0] != "_"})
        monkeypatch.setattr(
            receiver, "Lane", partial(Lane, build=partial(reducer_for_lane, beamline.world.random))
        )
    return beamline


def counted(beamline):
    return sum(it.edge.coverage.included for it in beamline.results)


def test_a_full_gateway_counts_what_it_holds_and_drops_nothing_in_a_short_trouble(beamline, monkeypatch):
    async def story():
        with monkeypatch.context() as full:
            full.setattr(Space, "_rows_bytes", 1 << 60)
            await asyncio.sleep(1)
            beamline.queue.append(start())
            await beamline.expose(600)
            await asyncio.sleep(1)
            assert counted(beamline) == 600 - len(beamline.queue) > 0 and beamline.queue
        await beamline.until(lambda: not beamline.queue)
        assert "lost" not in await beamline.alarms()
        beamline.queue.append(end())
        assert await beamline.counts_when_final() == [[600, 600]]

    beamline.run(story)


def test_results_are_fresh_again_and_every_frame_is_counted_when_the_disks_stay_full(beamline, monkeypatch):
    async def story():
        monkeypatch.setattr(Space, "_rows_bytes", 1 << 60)
        await asyncio.sleep(1)
        beamline.queue.append(start())
        await beamline.expose(4000)
        assert not beamline.results[-1].edge.stale and "lost" in await beamline.alarms()
        await asyncio.sleep(1)
        assert counted(beamline) == 4000

    beamline.run(story)
