"""A drill's last results are taken only once nothing more is being saved."""

import asyncio

import numpy as np
from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig
from beamloop.sim.beamline.instrument import SimulatedInstrument
from beamloop.sim.beamline.lane import SimulatedLane
from beamloop.sim.drill import runner
from beamloop.sim.drill.cue import Cue
from beamloop.sim.physics.truth import Truth
from beamloop.sim.record import Journal
from beamloop.sim.scenario import Detector, Nodes, Scenario
from tests.storage.site import SHAPE, Site
from tests.storage.test_two_copies import narrow_way


def test_lanes_give_up_their_backlog_when_the_drain_is_over(tmp_path):
    scenario = Scenario(duration_s=2, detector=Detector(resend_window_s=60), nodes=Nodes(edge=2))
    site = Site(edges=2, hit_bytes=20_000)
    world, cluster = site.world, replace(site.cluster, instrument=InstrumentConfig("instrument:1"))

    async def story():
        await site.start(lanes=0)
        for name in "edge0", "edge1":
            narrow_way(world, [name], 200e3)
        instrument = SimulatedInstrument(host := world.host("instrument"), scenario)
        instrument.runs.append(1)

        async def serve():
            async with instrument.serving("instrument:1"):
                await asyncio.Future()

        def render(due):
            return np.zeros((len(due), *SHAPE), np.uint16)

        host.spawn(serve())
        world.host("lane").spawn(SimulatedLane(world.host("lane"), cluster, 0, Truth(scenario), render).run())
        await asyncio.sleep(1)
        instrument.begin()
        await asyncio.sleep(3)
        with Journal(tmp_path) as journal:
            await runner._dismiss_lanes(Cue(instrument, journal))
        stored = site.times_stored()
        await asyncio.sleep(10)
        return stored

    stored = world.run(story())
    assert 0 < len(stored) < 900
    assert site.times_stored() == stored
