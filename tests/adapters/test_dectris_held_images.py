"""Images that a gateway holds are not called missing while it, or the agent, is silent."""

import asyncio

import pytest

from tests.adapters.stream2 import end, start
from tests.adapters.test_dectris_series import Dealt


@pytest.mark.parametrize("silent", ["agent", "standby"])
def test_held_images_are_not_missing_through_a_pause(silent):
    beamline = Dealt()

    async def story():
        beamline.sockets["gateway"].append(start())
        cuts = beamline.world.partition(["standby"], ["edge0", "edge1"])
        await beamline.deal(range(150), 1)
        beamline.sockets["gateway"].append(end())
        await asyncio.sleep(0.5)
        beamline.world.pause(silent)
        await asyncio.sleep(10)
        assert not any(it.edge.missing for it in beamline.results)
        beamline.world.resume(silent)
        beamline.world.heal(cuts)
        assert await beamline.counts_when_final() == [[150, 150]]

    beamline.run(story)
