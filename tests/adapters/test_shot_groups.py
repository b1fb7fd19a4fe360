"""Files in which the geometry points to the frames, and to their headers and masks."""

import h5py
import numpy as np
import pytest

from beamloop.errors import InputError
from tests.adapters.masters import GEOMETRY, flagged_at, frames, mask_at, prepared


def test_each_shot_may_have_a_group_with_its_own_energy_and_mask(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["metadata/sensor"], file["version"] = 1, 2
        for number, frame in enumerate(frames(2)):
            shot = file.create_group(f"tag-{999 + number}")
            shot.update(data=frame, energy=9000 + number, bad=mask_at((0, number)))
    lines = "clen = 0.1\nphoton_energy = /%/energy\ndata = /%/data\nmask = /%/bad\nmask_bad = 2\n"
    (file,) = prepared(tmp_path / "a.h5", geometry=lines + GEOMETRY)[1]
    assert file.photon_ev.tolist() == [9000, 9001]
    assert [(frame[1, 1], flagged_at(frame)) for frame in file.frames()] == [(1, [[0, 0]]), (2, [[0, 1]])]


def write_cxi(path, **headers):
    with h5py.File(path, "w") as file:
        file["entry_1/data_1/data"] = frames(3)
        file.update(headers)
    return path


def test_a_shot_without_a_possible_energy_gets_the_median_and_a_note(tmp_path):
    path = write_cxi(tmp_path / "a.cxi", e=[9000, 1e-3, 9002])
    geometry, (file,) = prepared(path, geometry="clen = 0.1\nphoton_energy = /e\n" + GEOMETRY)
    assert geometry.photon_ev == 9001 and np.isnan(file.photon_ev).tolist() == [False, True, False]
    assert "1 of its 3 frames" in file.notes[0]


def test_a_stages_reading_is_judged_together_with_the_panels_offset(tmp_path):
    path, lines = write_cxi(tmp_path / "a.cxi", z=-420.0), "clen = /z\nphoton_energy = 9000\n"
    assert prepared(path, geometry=f"{lines}coffset = 0.57\n{GEOMETRY}")[0].distance_mm == -420
    with pytest.raises(InputError, match="-420 mm is impossible"):
        prepared(path, geometry=lines + GEOMETRY)


@pytest.mark.parametrize("options", [{"distance_mm": 0.12}, {"distance_mm": 0}, {"photon_ev": 12.4}])
def test_an_option_in_the_wrong_unit_is_refused(tmp_path, options):
    with pytest.raises(InputError, match=r"impossible|such as 12400"):
        prepared(
            write_cxi(tmp_path / "a.cxi"), geometry="clen = 0.1\nphoton_energy = 9000\n" + GEOMETRY, **options
        )


def test_frames_that_swissfel_marks_as_incomplete_are_left_out(tmp_path):
    path = write_cxi(tmp_path / "a.h5", **{"entry_1/data_1/is_good_frame": [[1], [0], [1]]})
    (file,) = prepared(path, geometry="clen = 0.1\nphoton_energy = 9000\n" + GEOMETRY)[1]
    assert [frame[0, 0] for frame in file.frames()] == [1, 3]


def test_one_shot_whose_mask_hides_most_pixels_does_not_refuse_the_file(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        for number, frame in enumerate(frames(3)):
            file.create_group(f"tag-{number}").update(data=frame, mask=0 * frame + (number == 1))
    (file,) = prepared(
        tmp_path / "a.h5", geometry="clen = 0.1\nphoton_energy = 9000\ndata = /%/data\n" + GEOMETRY
    )[1]
    assert [bool(flagged_at(frame)) for frame in file.frames()] == [False, True, False]
