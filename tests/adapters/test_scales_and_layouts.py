"""A file's frames come with their true scale and numbers, or are refused."""

import h5py
import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.science.calibration import Calibration, read_calibration
from tests.adapters.masters import GEOMETRY, SHAPE, frames, master, pixels, prepared, put
from tests.adapters.test_cbf import write_pilatus

UNSCALED = "".join(line for line in GEOMETRY.splitlines(keepends=True) if "adu_per" not in line)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a_master.h5"


def write_scaled(path):
    """Frame n holds n + 1 photons."""
    with master(path, 100 + 20 * frames(2)) as detector:
        data = detector.file["entry/data"]
        data["data_offset"], data["data_scaling_factor"], data["data"].attrs["units"] = -100.0, 0.05, "ADU"


def test_the_standards_name_for_the_scale_is_read(path):
    write_scaled(path)
    assert pixels(path) == pytest.approx(frames(2))


def test_a_scale_from_elsewhere_takes_the_place_of_the_files(path):
    write_scaled(path)
    assert prepared(path, adu_per_photon=20)[0].panels[0].adu_per_photon == 20
    assert pixels(path, adu_per_photon=20) == pytest.approx(20 * frames(2))
    Calibration(np.full(SHAPE, 100), np.full(SHAPE, 1.6), 12400).save(calibration := path.with_name("c.npz"))
    assert pixels(path, calibration=calibration) == pytest.approx(100 + 20 * frames(2))


def test_so_does_an_adu_per_ev_whose_energy_comes_from_the_file(path):
    write_scaled(path)
    assert pixels(path, geometry="adu_per_eV = 0.0016\n" + UNSCALED) == pytest.approx(20 * frames(2))


@pytest.mark.parametrize("scale", [0.76, 1.25])
def test_a_scale_near_one_is_applied_once(path, scale):
    write_scaled(path)
    prepared(path, adu_per_photon=scale)
    assert read_calibration(path.with_name("calibration.npz")).photons_per_adu() == pytest.approx(1 / scale)
    assert pixels(path, geometry=f"adu_per_photon = {scale}\n" + UNSCALED) == pytest.approx(20 * frames(2))


def test_a_geometry_without_a_scale_does_not_make_photons_of_adu(path):
    with master(path, frames(2)) as detector:
        detector.file["entry/data/data"].attrs["units"] = "ADU"
    with pytest.raises(InputError, match="not photon counts"):
        prepared(path, geometry=UNSCALED)


def test_a_counters_pixels_are_not_divided_by_a_rough_adu_per_ev(tmp_path):
    geometry, [file] = prepared(write_pilatus(tmp_path), geometry="adu_per_eV = 0.00015\n" + UNSCALED)
    assert geometry.counts_photons and "adu_per_eV" in file.notes[0]
    assert not (tmp_path / "calibration.npz").exists()


@pytest.mark.parametrize("geometry", [None, GEOMETRY])
def test_a_second_axis_that_nothing_explains_is_refused(path, geometry):
    with master(path, frames(6).reshape(2, 3, *SHAPE)):
        pass
    with pytest.raises(InputError, match="second axis"):
        prepared(path, geometry=geometry)
    assert len(pixels(path, geometry="dim0 = %\ndim1 = 0\ndim2 = ss\ndim3 = fs\n" + GEOMETRY)) == 2


@pytest.mark.parametrize(("present", "numbered"), [([1, 2], False), ([1, 2], True), ([2], True)])
def test_frames_keep_their_numbers_when_the_first_file_is_absent(path, present, numbered):
    with master(path) as detector:
        detector["detectorSpecific/nimages"], detector["detectorSpecific/ntrigger"] = 25, 1
        for number, count in enumerate((10, 10, 5)):
            name = f"a_data_{number + 1:06d}.h5"
            detector.file[f"entry/data/data_{number + 1:06d}"] = h5py.ExternalLink(name, "/data")
            if number in present:
                with h5py.File(path.with_name(name), "w") as file:
                    put(file, "data", frames(count), **{"image_nr_low": 10 * number + 1} if numbered else {})
    [file] = prepared(path, skip_absent=True)[1]
    assert file.events.tolist() == list(range(10 * present[0], 25))


@pytest.mark.parametrize("per_frame", [False, True])
def test_a_mask_in_the_data_file_that_hides_everything_is_refused(path, per_frame):
    with master(path, frames(2)) as detector:
        detector.file["mask"] = np.ones((2, *SHAPE) if per_frame else SHAPE, "u2")
    with pytest.raises(InputError, match="hides 100%"):
        pixels(path, geometry="mask = /mask\nmask_good = 0x0\nmask_bad = 0xffff\n" + GEOMETRY)
