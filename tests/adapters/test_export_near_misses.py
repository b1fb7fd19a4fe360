"""Crystals that a wrong threshold has rejected can be had back, and are no hits anywhere. On real processes."""

import json

import h5py
import numpy as np
import pytest

from beamloop.science.formats.crystfel_stream import read_stream
from tests.adapters.test_files import CELL, beamloop
from tests.control.test_reduction import GEOMETRY
from tests.science.frames import add_spots, scattered

pytestmark = pytest.mark.system


def test_near_misses_are_exported_apart_from_the_hits(tmp_path):
    rng, out, cluster = np.random.default_rng(0), tmp_path / "out", tmp_path / "run/cluster.toml"
    means = [
        add_spots(np.ones((128, 128)), scattered(rng, (128, 128), count), 300) for count in (20, 0, 40, 15, 5)
    ]
    with h5py.File(tmp_path / "in.cxi", "w") as file:
        file["/entry_1/data_1/data"] = frames = rng.poisson(means).astype("u2")
    (tmp_path / "a.geom").write_text(GEOMETRY)
    (tmp_path / "a.cell").write_text(CELL)
    options = "--geom", tmp_path / "a.geom", "--cell", tmp_path / "a.cell", "--min-peaks", 30, "--json"
    printed = beamloop("replay", tmp_path / "in.cxi", *options, "--out", tmp_path / "run")
    edge = json.loads(printed.splitlines()[-1])["edge"]
    assert (edge["hits"], edge["near_misses"]) == (1, {"kept": 2, "not_kept": 0, "default_hits": 2})
    assert json.loads(beamloop("audit", cluster, "--json"))["agrees"]

    beamloop("export", cluster, "--out", out)
    assert not (out / "near_misses").exists()
    for _ in range(2):
        assert "Wrote 2 near misses" in beamloop("export", cluster, "--out", out, "--near-misses")
    for folder, places, hit, n_peaks in (out, [2], "1", [40]), (out / "near_misses", [0, 3], "0", [20, 15]):
        with h5py.File(folder / "epoch_0000.cxi") as file:
            assert np.array_equal(file["/entry_1/data_1/data"], frames[places])
        with read_stream(folder / "epoch_0000.stream") as stream:
            chunks = [(chunk.fields["hit"], len(chunk.peaks)) for chunk in stream]
        assert chunks == [(hit, count) for count in n_peaks]
