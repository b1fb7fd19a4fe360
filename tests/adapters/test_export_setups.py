"""Export and recount need none of today's files, and the hits of transitions are exported too. On real processes."""

import json

import h5py
import numpy as np
import pytest

from beamloop.science.calibration import Calibration, read_calibration
from beamloop.science.cell import read_cell
from beamloop.science.formats.crystfel_stream import read_stream
from beamloop.science.geometry import read_geometry
from tests.adapters.test_files import CELL, beamloop
from tests.control.test_reduction import GEOMETRY
from tests.releases.test_opening import RELEASES, exported_hits, folder, run  # noqa: F401
from tests.science.frames import add_spots

pytestmark = pytest.mark.system


def test_an_epoch_is_exported_and_recounted_after_all_its_files_have_gone(tmp_path):
    given, out, flat = tmp_path / "given", tmp_path / "out", np.ones((1, 128, 128))
    given.mkdir()
    spots = [(column, row) for row in range(16, 128, 32) for column in range(12, 128, 32)]
    with h5py.File(given / "in.cxi", "w") as file:
        frames = np.rint([add_spots(np.zeros((128, 128)), spots, 900)]).astype("u2")
        frames[0, 1, :3] = 1, 300, 40_000  # These will lie under the mask.
        file["/entry_1/data_1/data"] = frames
    (given / "a.geom").write_text(GEOMETRY)
    (given / "a.cell").write_text(CELL)
    np.save(given / "mask.npy", mask := np.arange(128 * 128).reshape(128, 128) < 300)
    Calibration(0 * flat, flat / 9, 9000).save(given / "gains.npz")
    options = {"geom": "a.geom", "cell": "a.cell", "mask": "mask.npy", "calibration": "gains.npz"}
    arguments = [f"--{option}={given / name}" for option, name in options.items()]
    beamloop("replay", given / "in.cxi", *arguments, "--min-peaks", 9, "--out", tmp_path / "run")
    for path in (*given.iterdir(), *(tmp_path / "run").glob("*.*")):
        if path.suffix in (".geom", ".cell", ".npy", ".npz"):
            path.unlink()

    assert json.loads(beamloop("audit", tmp_path / "run/cluster.toml", "--json"))["agrees"]
    beamloop("export", tmp_path / "run/cluster.toml", "--out", out)
    assert read_geometry(out / "epoch_0000.geom").panels[0].corner == (-64, -64)
    assert read_cell(out / "epoch_0000.cell").text() == CELL
    described = json.loads((out / "epoch_0000.json").read_text())
    assert described["min_peaks"] == 9
    assert (np.load(out / described["files"]["mask"]) == mask).all()
    assert read_calibration(out / described["files"]["calibration"]).gain == pytest.approx(flat / 9)
    with h5py.File(out / "epoch_0000.cxi") as file:
        assert np.array_equal(file["entry_1/data_1/data"], frames)
        assert np.array_equal(file["entry_1/data_1/mask"][0], mask)
    beamloop("export", tmp_path / "run/cluster.toml", "--out", out, "--format", "nxmx")
    with h5py.File(out / "epoch_0000.nxs") as file:
        assert np.array_equal(file["entry/data/data"], frames)
        assert np.array_equal(file["entry/instrument/detector/pixel_mask"], 256 * mask)


@pytest.mark.parametrize("folder", [it for it in RELEASES if "0.2.2" in it.name], indirect=True)
def test_the_hits_of_transitions_are_exported_with_the_geometry_where_it_is_known(folder):  # noqa: F811
    """In epoch 1 the jet moved, and in epoch 3 the detector. Each has one hit."""
    assert "2 hits from transitions" in run(folder, "export")
    apart = folder / "export/transitions"
    assert sorted(epoch for epoch, *_ in exported_hits(apart).values()) == [1, 3]
    assert read_geometry(apart / "transition_0001.geom").distance_mm == 100
    with read_stream(apart / "transition_0001.stream") as stream:
        assert [chunk.fields["header/int/transition"] for chunk in stream] == ["1"]
    assert sorted(path.suffix for path in apart.glob("transition_0003.*")) == [".cell", ".cxi", ".json"]
    with h5py.File(apart / "transition_0003.cxi") as file:
        assert file["entry_1/beamloop/transition"][()] and not file["entry_1/beamloop/geometry_known"][()]
        assert "entry_1/instrument_1/detector_1/distance" not in file
    assert "such as epoch 3" in run(folder, "export", "--epoch", "3", "--no-pixels", "--out", "peaks")
