"""Files of bursts, from their darks to indexed hits and an export."""

import json
import subprocess
import sys

import h5py
import numpy as np
import pytest

from beamloop.adapters.replay.setup import Request, prepare
from beamloop.cli.calibrate import calibrate
from beamloop.errors import InputError
from tests.adapters.test_jungfrau_raw import DETECTOR, GAIN, PEDESTAL, PHOTON_EV, crystals  # noqa: F401


@pytest.mark.system
def test_bursts_are_calibrated_replayed_and_exported_with_each_frames_own_cell(tmp_path, crystals):  # noqa: F811
    cells, stages = np.tile([15, 0], 30), np.arange(60) // 20
    darks = PEDESTAL[stages] + (np.array([0, 0x4000, 0xC000])[stages] + 70 * cells)[:, None, None]
    master = DETECTOR.write(
        tmp_path, "dark", darks.astype("u2"), settings=(cells << 8 | stages << 12).tolist()
    )
    np.save(tmp_path / "gain.npy", GAIN)
    calibrate(PHOTON_EV, [master], gain=[tmp_path / "gain.npy"], out=tmp_path / "a.npz")
    words = crystals[1] + (70 * cells[:4, None, None]).astype("u2")
    master = DETECTOR.write(tmp_path, "run", words, settings=(cells[:4] << 8).tolist())
    options = ["--geom", "a.geom", "--cell", "a.cell", "--calibration", "a.npz", "--json", "--out", "kept"]
    output = subprocess.check_output(
        [sys.executable, "-m", "beamloop", "replay", master, *options], cwd=tmp_path
    )
    result = json.loads(output.splitlines()[-1])
    assert result["remote"]["indexed"] == 4 and "detector" not in " ".join(result["warnings"])
    export = [sys.executable, "-m", "beamloop", "export", "kept/cluster.toml", "--out", "export"]
    subprocess.run(export, cwd=tmp_path, check=True)
    (cxi,), (calibration,) = (
        list(tmp_path.glob(f"export/{it}")) for it in ("*.cxi", "reduction/calibration*")
    )
    with h5py.File(cxi) as file:
        frames = file["entry_1/beamloop/frame"][:]
        assert sorted(frames) == [0, 1, 2, 3]
        assert file["entry_1/beamloop/slot"][:].tolist() == cells[frames].tolist()
        assert np.array_equal(file["entry_1/data_1/data"], np.array(crystals[0])[frames])
    assert calibration.read_bytes() == (tmp_path / "a.npz").read_bytes()
    other = DETECTOR.write(tmp_path, "other", words)
    with pytest.raises(InputError, match="storage cell 3, for which the calibration has no constants"):
        prepare(Request([other], None, tmp_path / "a.geom", calibration=tmp_path / "a.npz"), tmp_path)
