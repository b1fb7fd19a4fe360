"""Leaving out a stretch, through the command line, the client and the export. On real processes."""

import pytest

import beamloop
from beamloop.errors import InputError
from beamloop.sim.scenario import Detector, Scenario
from tests.api.beamlines import run, running_beamline

pytestmark = pytest.mark.system


def test_a_stretch_leaves_the_exported_data_set_until_it_is_taken_back(tmp_path):
    def first_event():
        run(tmp_path, "export")
        (path,) = tmp_path.glob("export/data_sets/*/hits.lst")
        return int(path.read_text().split()[1][2:])

    scenario = Scenario(duration_s=600, detector=Detector(rate_hz=50))
    with running_beamline(scenario, tmp_path) as url, beamloop.connect(url) as client:
        next(it for it in client.watch(120) if it.edge.coverage.included > 250)
        said = run(tmp_path, "leave-out", "nozzle clogged", "--epochs=0", "--seconds=0-3", f"--url={url}")
        assert "Stretch 1 is left out" in said and said == run(tmp_path, "leave-out", f"--url={url}")
        without = first_event()
        assert client.take_back(1).taken_back and first_event() < without
        for epochs, note in ([7], "later"), ([], "none"), ([0], ""):
            with pytest.raises(InputError):
                client.leave_out(epochs, note)
        assert [it.note for it in client.exclusions()] == ["nozzle clogged"]
