"""Files of bursts, from their darks to indexed hits and an export."""

import json
import subprocess
import sys

import h5py
import numpy as np
import pytest

from beamloop.adapters.files import open_frames
from beamloop.adapters.replay.setup import Request, prepare
from beamloop.cli.calibrate import calibrate
from beamloop.errors import InputError
from beamloop.science.geometry import parse_geometry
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


def test_a_frame_that_a_module_missed_costs_only_that_modules_pixels(tmp_path):
    frames, cells = (
        np.full((4, 2, 8, 16), 3000, "u2"),
        np.array([[15, 15], [0, 255], [255, 255], [0, 0]], "u1"),
    )
    frames[cells == 255] = 0
    with h5py.File(tmp_path / "run.cxi", "w") as file:
        file["entry_1/data_1/data"], file["entry_1/cellId"] = frames, cells
    lines = "min_fs = 0", "max_fs = 15", "min_ss = 0", "max_ss = 7", "corner_x = 0", "fs = +1x", "ss = +1y"
    panels = "".join(
        f"m{n}/{it}\n" for n in range(2) for it in (*lines, f"dim1 = {n}", f"corner_y = {8 * n}")
    )
    common = (
        "clen = 0.1\nphoton_energy = 9000\nres = 1e4\nadu_per_photon = 1\ndim0 = %\ndim2 = ss\ndim3 = fs\n"
    )
    file = open_frames(tmp_path / "run.cxi", parse_geometry(common + panels))
    assert (file.events.tolist(), file.cells.tolist()) == ([0, 1, 3], [15, 0, 0])
    assert [frame[::8, 0].tolist() for frame in file.frames()] == [[3000, 3000], [3000, 0xFFFF], [3000, 3000]]
    assert "missed 2 frames" in file.notes[0]


def test_cell_255_is_an_ordinary_one_in_a_detector_with_hundreds_of_cells(tmp_path):
    with h5py.File(tmp_path / "run.cxi", "w") as file:
        file["entry_1/data_1/data"] = np.ones((4, 8, 16), "u2")
        file["entry_1/cellId"] = np.arange(253, 257, dtype="u2")
    file = open_frames(tmp_path / "run.cxi", None)
    assert (file.events.tolist(), file.notes) == ([0, 1, 2, 3], ())


def test_a_file_of_cell_255_alone_is_refused_only_if_its_pixels_are_zeros(tmp_path):
    for counts in 0, 1:
        with h5py.File(tmp_path / f"{counts}.cxi", "w") as file:
            file["entry_1/data_1/data"] = np.full((4, 8, 16), counts, "u2")
            file["entry_1/cellId"] = np.full(4, 255, "u2")
    assert open_frames(tmp_path / "1.cxi", None).events.tolist() == [0, 1, 2, 3]
    with pytest.raises(InputError, match="was missed"):
        open_frames(tmp_path / "0.cxi", None)
