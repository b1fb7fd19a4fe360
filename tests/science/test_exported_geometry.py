"""What other programs need of a geometry and a stream that beamloop has written."""

import io

import h5py
import numpy as np
import pytest

from beamloop.adapters.export.cxi import CxiWriter
from beamloop.model.epochs import Epoch
from beamloop.model.records import PEAK
from beamloop.science.cell import parse_cell
from beamloop.science.formats.crystfel_stream import Chunk, StreamCrystal, StreamWriter
from beamloop.science.geometry import parse_geometry

TOP = "clen = 0.1\nphoton_energy = 9500\nres = 5000\nadu_per_photon = 1\nfs = x\nss = y\n"


def panel(name, first_fs, first_ss, corner_y):
    keys = {"min_fs": first_fs, "max_fs": first_fs + 9, "min_ss": first_ss, "max_ss": first_ss + 9}
    keys |= {"corner_x": first_fs, "corner_y": corner_y}
    return "".join(f"{name}/{key} = {value}\n" for key, value in keys.items())


PANELS = panel("left", 0, 0, 20) + panel("right", 12, 0, 20) + panel("far", 0, 10, -300)


def test_a_spot_between_two_panels_belongs_to_the_nearer():
    geometry = parse_geometry(TOP + PANELS)
    fs, ss = np.array([9.7, 11.2, 3.0]), np.array([4.0, 4.0, 12.0])
    assert geometry.panel_of(fs, ss).tolist() == [0, 1, 2]
    assert np.array_equal(geometry.q(fs, ss), geometry.q(fs, ss, panel=[0, 1, 2]))


def test_groups_of_panels_are_written_as_they_were_read():
    before, after = ["rigid_group_Q0 = left,right"], ["group_Top = left,right", "group_all = Top,far"]
    text = parse_geometry(TOP + "\n".join([*before, PANELS, *after])).text()
    assert [line for line in text.splitlines() if "group_" in line] == before + after
    assert parse_geometry(text).text() == text


def test_each_crystal_of_a_stream_has_the_shift_that_crystfel_scripts_read():
    cell = parse_cell("a = 50 A\nb = 60 A\nc = 70 A\nal = 90 deg\nbe = 90 deg\nga = 90 deg\n")
    crystals, file = [StreamCrystal(np.diag([50.0, 60, 70]), 2.0)] * 2, io.StringIO()
    StreamWriter(file, TOP + PANELS, cell).write(Chunk("a.cxi", "//0", np.zeros(1, PEAK), {}, crystals))
    assert file.getvalue().count("predict_refine/det_shift x = 0.000 y = 0.000 mm") == 2


def test_the_distance_in_a_cxi_file_includes_the_panels_offset(tmp_path):
    geometry = parse_geometry(TOP.replace("clen = 0.1", "clen = -0.47\ncoffset = 0.57") + PANELS)
    CxiWriter(tmp_path / "a.cxi", Epoch(0, "steady", 1, 0, 1, {}), geometry, 1).close()
    with h5py.File(tmp_path / "a.cxi") as file:
        assert file["entry_1/instrument_1/detector_1/distance"][()] == pytest.approx(0.1)
