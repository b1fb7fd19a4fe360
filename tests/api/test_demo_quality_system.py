"""`beamloop quality` in the demo, on real processes."""

import pytest
from msgspec.structs import replace

import beamloop
from beamloop.sim.demo import demo_scenario
from tests.api.beamlines import running_beamline

pytestmark = pytest.mark.system


def test_the_demo_for_four_cores_merges_its_crystals(tmp_path):
    demo = demo_scenario(cores=4)
    slower = replace(demo, detector=replace(demo.detector, rate_hz=200))  # So that two cores can run it.
    with running_beamline(slower, tmp_path) as url, beamloop.connect(url) as client:
        next(it for it in client.watch(120) if not it.edge.stale)
        assert client.steer(jet_um=12, dilution=2, epoch=0).status == "accepted"
        next(it for it in client.watch(200) if it.kind == "steady" and it.remote.indexed > 400)
        answer = client.quality(wait_s=200)
    assert answer.integrated > 400 and not answer.broken and answer.shells[0].cc_half > 0.3
