from random import Random

from beamloop.sim.launch.conditions import Conditions
from beamloop.sim.launch.disk import FaultyDisk, lose_power


def test_a_power_loss_keeps_an_empty_file_that_was_made_durable(tmp_path):
    (folder := tmp_path / "node").mkdir()
    disk = FaultyDisk(folder, tmp_path / "journal", Conditions)
    disk.replace("stamp")
    disk.append("unsynced", b"abc")
    for dropped_bytes in (3, 0):
        assert lose_power(folder, tmp_path / "journal", False, Random(0)) == dropped_bytes
        assert [path.name for path in folder.iterdir()] == ["stamp"]
