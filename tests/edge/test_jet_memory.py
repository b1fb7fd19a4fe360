"""A reducer that replaces another knows what that knew of the jet. In virtual time."""

import numpy as np
import pytest

from beamloop.model.records import RowFlag
from tests.edge.test_reducing_lanes import Detector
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
