"""The list of frames that `replay` prints."""

import json

import h5py
import numpy as np
import pytest

from beamloop.science.geometry import tiled_geometry
from tests.adapters.test_files import CELL, beamloop
from tests.science.frames import add_spots


@pytest.mark.system
def test_a_frame_of_ice_is_not_listed_as_a_hit(tmp_path):
    (tmp_path / "a.geom").write_text(tiled_geometry((256, 256), 0.39, 100.0, 9537.246).text())
    (tmp_path / "a.cell").write_text(CELL)
    rng = np.random.default_rng(1)
    angles = np.arange(24) * np.pi / 12 + rng.uniform(0, 0.12, 24)
    radii = 100 / 0.39 * np.tan(2 * np.arcsin(1.3 / 2 / np.resize([3.897, 3.669, 3.441], 24)))
    spots = 127.5 + radii[:, None] * np.stack([np.cos(angles), np.sin(angles)], 1)
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["data/data"] = [rng.poisson(add_spots(np.ones((256, 256)), spots, 900)).astype("u2")]
    arguments = "--geom", tmp_path / "a.geom", "--cell", tmp_path / "a.cell", "--json"
    frame, result = map(json.loads, beamloop("replay", tmp_path / "a.h5", *arguments).splitlines())
    assert (frame["n_peaks"], frame["hit"], result["edge"]["hits"]) == (24, False, 0)
