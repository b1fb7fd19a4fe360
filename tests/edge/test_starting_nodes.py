"""An edge node answers the agent before it takes lanes, and cannot pass a change on until then. In virtual time."""

import asyncio

from beamloop.edge.settings.detector_files import DetectorFiles
from tests.control import bench
from tests.edge.test_knob_energy import EDGES, Beamline


def test_the_transition_lasts_until_restarted_nodes_have_told_their_lanes(tmp_path, monkeypatch):
    monkeypatch.setitem(bench.START, "photon_ev", 8000.0)
    it, load = Beamline(tmp_path), DetectorFiles.load

    async def slowly(self, wanted):
        await asyncio.sleep(3)
        return await load(self, wanted)

    async def story():
        await it.connect(threads=1)
        number = it.map.current.number
        await it.send(set={"photon_ev": 6000.0})
        monkeypatch.setattr(DetectorFiles, "load", slowly)
        await asyncio.gather(*map(it.restart, EDGES))
        await it.check_first_frame(await it.settled(number), 6000)

    it.run(story)
