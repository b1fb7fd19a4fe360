"""A reducer that replaces another, also after a restart, knows what that knew of the jet. In virtual time."""

import asyncio

import numpy as np
import pytest

from beamloop.model.records import RowFlag
from tests.edge.test_reducing_lanes import EDGES, Detector
from tests.science.frames import detector, water


@pytest.mark.parametrize("threads", [0, 1], ids=["raw lane", "reducing lane"])
def test_a_jet_that_is_off_stays_off_through_a_reload(tmp_path, monkeypatch, threads):
    it, random = Detector(tmp_path, monkeypatch), np.random.default_rng(0)

    async def send(count, ring):
        for _ in range(count):
            it.offer(random.poisson([water(detector(128), ring=ring)]).astype(np.uint16))
            await it.lane.flush()

    async def story():
        await it.start(threads=threads)
        await send(20, ring=2)
        await send(5, ring=0)
        epoch = await it.hutch.change(set={"min_peaks": 10.0})
        await send(10, ring=0)
        rows = np.array([it.rows()[number] for number in range(25, 35)])
        assert (rows["reduction"] == epoch.reduction).all()
        assert (rows["flags"] == RowFlag.NO_SOLVENT.value).all()

    it.hutch.run(story)


@pytest.mark.parametrize("nodes_restart", [False, True])
@pytest.mark.parametrize(("threads", "threads_after"), [(0, 1), (1, 0), (1, 1)])
def test_a_jet_that_stopped_behind_a_window_gives_no_rate_after_a_restart(
    tmp_path, monkeypatch, threads, threads_after, nodes_restart
):
    it, random = Detector(tmp_path, monkeypatch), np.random.default_rng(0)

    async def flags(count, ring):
        for _ in range(count):
            it.offer(random.poisson([water(detector(128), 20, ring)]).astype(np.uint16))
            await it.lane.flush()
        rows = it.rows()
        return {int(rows[number]["flags"]) for number in range(it.offered - count + 3, it.offered)}

    async def story():
        await it.start(threads=threads)
        assert await flags(70, ring=12) == {0}
        await asyncio.sleep(3)
        it.hutch.world.kill("lane")
        for name in EDGES * nodes_restart:
            it.hutch.world.kill(name)
            it.hutch.world.start(name)
        await asyncio.sleep(1)
        await it.start(threads=threads_after)
        assert await flags(20, ring=2.5) == {RowFlag.NO_SOLVENT | RowFlag.JET_UNKNOWN}
        assert await flags(10, ring=12) == {0}

    it.hutch.run(story)
