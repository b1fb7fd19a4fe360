"""What the edge nodes tell the agent, for a correction of the geometry."""

import asyncio
from contextlib import closing

import pytest

from beamloop.control.reduction import NO_NEWS, Reducers
from tests.control.test_reduction import LATER, Hutch
from tests.edge.test_reducing_lanes import EDGES, Detector, spotted
from tests.science.frames import numbered


@pytest.mark.parametrize("threads", [0, 1])
def test_the_senders_newest_photon_energy_is_known_also_after_a_restart(tmp_path, monkeypatch, threads):
    it = Detector(tmp_path, monkeypatch)

    async def sender_ev():
        with closing(Reducers(it.host, it.hutch.cluster.nodes("edge"))) as reducers:
            await reducers.survey(NO_NEWS)
            return reducers.surveyed(0).sender_ev

    async def send(photon_ev):
        info = numbered(1, LATER + it.offered)
        info["photon_ev"], it.offered = photon_ev, it.offered + 1
        it.lane.offer(1, info, spotted())
        await it.lane.flush()

    async def story():
        await it.start(threads=threads)
        assert await sender_ev() is None
        for photon_ev in 9000, 9150, 9300:
            await send(photon_ev)
            assert await sender_ev() == photon_ev
            for name in EDGES:
                await it.hutch.restart(name)
            await asyncio.sleep(1)
            assert await sender_ev() == photon_ev

    it.hutch.run(story)


def test_the_camera_length_that_the_cluster_file_replaces_is_known(tmp_path):
    hutch = Hutch(tmp_path)
    hutch.edits = {"distance_mm": 120.0}

    async def story():
        with closing(Reducers(hutch.world.host("asker"), hutch.cluster.nodes("edge"))) as reducers:
            (digest,) = await reducers.survey(NO_NEWS)
            assert reducers.surveyed(digest).unused_clens_mm == pytest.approx((100.0,) * len(EDGES))

    hutch.run(story)
