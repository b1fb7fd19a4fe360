"""The forms that the NXmx definition and DECTRIS's filewriter allow, and headers that must not be believed."""

import h5py
import numpy as np
import pytest

from beamloop.errors import InputError
from tests.adapters.masters import (
    GEOMETRY,
    SHAPE,
    add_detector,
    add_module,
    beam_pixel,
    flagged_at,
    frames,
    group_of,
    mask_at,
    master,
    pixels,
    prepared,
    put,
)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a_master.h5"


@pytest.mark.parametrize("geometry", [None, GEOMETRY])
def test_groups_are_found_by_their_class_and_keep_their_mask(path, geometry):
    with master(path, frames(2), ("scan", "mfx", "ELE_D0", "xrays", "images")) as detector:
        detector["pixel_mask"] = mask_at((1, 2))
        group_of(detector.parent, "detector", "NXdetector")["data"] = [0.1, 0.2]  # A diode.
    found, (file,) = prepared(path, geometry=geometry)
    assert (found.distance_mm, found.photon_ev, beam_pixel(found)) == (
        120,
        pytest.approx(12398.42),
        [4.5, 2.5],
    )
    assert [flagged_at(frame) for frame in file.frames()] == [[[1, 2]]] * 2


def test_frames_may_lie_under_the_signal_or_in_the_detector(path):
    with master(path) as detector:
        detector["data"] = frames(2)
    assert len(pixels(path)) == 2
    with master(path) as detector:
        detector.file["entry/data/counts"] = frames(3)
        detector.file["entry/data"].attrs["signal"] = "counts"
    assert len(pixels(path)) == 3


def test_of_several_measurements_the_user_chooses_one(path):
    with master(path, frames(2)) as detector:
        detector.file.copy("entry", "later")
        detector.file["later/instrument/detector/axes/z"][()] = 200
    with pytest.raises(InputError, match="/entry, /later"):
        prepared(path)
    assert prepared(path, geometry="data = /later/data/data\n" + GEOMETRY)[0].distance_mm == 200


def test_all_masks_add_up_and_one_may_change_with_each_frame(path):
    with master(path, frames(2)) as detector:
        detector["pixel_mask"] = [mask_at((0, 0)), mask_at((0, 1))]
        detector["pixel_mask_2"] = mask_at((1, 0)).astype("i1")
        detector["detectorSpecific/pixel_mask"] = mask_at((2, 0)) | mask_at((3, 0), bits=1 << 31)
    assert [flagged_at(frame) for frame in pixels(path)] == [[[0, n], [1, 0], [2, 0]] for n in (0, 1)]


@pytest.mark.parametrize(
    ("mask", "said"),
    [
        (np.zeros(SHAPE[::-1], "u4"), r"has shape \(12, 8\)"),
        (np.ones(SHAPE, "u4"), "hides 100% of the pixels"),
        (h5py.ExternalLink("a_meta.h5", "mask"), r"a_meta\.h5, which is absent"),
    ],
)
def test_a_mask_that_cannot_be_used_is_not_passed_over(path, mask, said):
    with master(path, frames(1)) as detector:
        detector["pixel_mask"] = mask
    with pytest.raises(InputError, match=said):
        prepared(path)


@pytest.mark.parametrize(
    ("limits", "expected"),
    [
        ({"detectorSpecific/countrate_correction_count_cutoff": 2}, [0, 0, 1]),
        ({"saturation_value": 65535, "detectorSpecific/countrate_correction_count_cutoff": 2}, [0, 0, 1]),
        ({"saturation_value": 2, "underload_value": 2}, [0, 0, 1]),
        ({"saturation_value": 3, "underload_value": 2}, [1, 0, 0]),
        ({"saturation_value": -1, "underload_value": 2**32 - 1}, [0, 0, 0]),
        ({"saturation_value": "unknown"}, [0, 0, 0]),
    ],
)
def test_counts_beyond_the_limits_are_flagged_unless_those_are_unset(path, limits, expected):
    with master(path, frames(3)) as detector:
        detector.update(limits)
    assert [len(flagged_at(frame[:1, :1])) for frame in pixels(path)] == expected


@pytest.mark.parametrize(
    ("listed", "default", "expected"),
    [
        (["threshold_1", "threshold_2", "difference"], "threshold_1", 0),
        (["threshold_1", "threshold_2", "difference"], "threshold_2", 1),
        (["threshold_2", "difference", "threshold_1"], None, 0),
        (None, None, 0),
    ],
)
def test_a_channel_is_read_with_its_own_mask(path, listed, default, expected):
    with master(path, frames(3)[None]) as detector:
        for place, name in enumerate(listed or ["threshold_1", "threshold_2", "difference"]):
            detector[f"{name}_channel/pixel_mask"] = mask_at((0, place))
        if listed:
            detector.file["entry/data/channel"] = listed
        if default:
            detector.file["entry/data"].attrs["default_slice"] = [".", default, ".", "."]
    (frame,) = pixels(path)
    assert (frame[-1, -1], flagged_at(frame)) == (expected + 1, [[0, expected]])


def test_data_of_four_dimensions_may_hold_modules(path):
    with master(path, frames(4, (4, 12)).reshape(2, 2, 4, 12)) as detector:
        del detector["module"]
        add_module(detector, "lower", (1, 0, 0), (1, 4, 12), (0.5, 0.3, 0))
        add_module(detector, "upper", (0, 0, 0), (1, 4, 12), (0.5, 0.9, 2.0))
        detector["pixel_mask"] = mask_at((1, 0, 3), shape=(2, 4, 12))
    geometry, (file,) = prepared(path)
    assert (geometry.distance_mm, beam_pixel(geometry)) == (120, [4.5, 6.5])
    assert [panel.offset_m for panel in geometry.panels] == [0, 0.002]
    assert [(frame[0, 0], frame[7, 0], flagged_at(frame)) for frame in file.frames()] == [
        (1, 2, [[4, 3]]),
        (3, 4, [[4, 3]]),
    ]


def test_modules_with_swapped_sizes_are_recognised_and_the_margin_is_cropped(path):
    with master(path, frames(1, (9, 12))) as detector:
        del detector["module"]
        add_module(detector, "a", (0, 0), (12, 4))
        add_module(detector, "b", (4, 0), (12, 4), (0.5, -0.1, 0))
    assert pixels(path).shape == (1, *SHAPE) and beam_pixel(prepared(path)[0]) == [4.5, 2.5]


def test_several_detectors_are_stacked_each_with_its_frames_and_mask(path):
    with master(path) as detector:
        detector["data"] = frames(2)
        other = add_detector(detector.parent, "side", 150.0)
        other["data"], other["pixel_mask"] = 10 * frames(2), mask_at((1, 1))
        other["module/module_offset"].attrs["offset"] = [2.0, 0.3, 0]
    geometry, (file,) = prepared(path)
    assert (geometry.distance_mm, geometry.shape, geometry.panels[1].offset_m) == (120, (16, 12), 0.03)
    assert [(frame[0, 0], frame[8, 0], flagged_at(frame)) for frame in file.frames()][1] == (2, 20, [[9, 1]])


def write_early_eiger(path, **changed):
    values = {"beam_center_x": 5, "beam_center_y": 3, "x_pixel_size": 1e-4, "y_pixel_size": 1e-4}
    with master(path, frames(1)) as detector:
        del detector["module"]
        for name, value in (values | {"detector_distance": 0.12} | changed).items():
            put(detector, name, value, units=np.array([b"pixels" if "beam" in name else b"m"]))


def test_an_early_eiger_master_without_modules_gives_its_geometry(path):
    write_early_eiger(path)
    geometry, _ = prepared(path)
    assert (geometry.distance_mm, beam_pixel(geometry)) == (120, [4.5, 2.5])
    assert geometry.xy_mm([0], [0])[0] == pytest.approx([0.45, 0.25])


@pytest.mark.parametrize(
    ("changed", "said"),
    [
        ({"beam_center_x": 0, "beam_center_y": 0}, "beam centre.*--geom"),
        ({"beam_center_x": -9999}, "beam centre.*--geom"),
        ({"beam_center_y": np.nan}, "beam centre.*--geom"),
        ({"x_pixel_size": 0}, "pixel size.*--geom"),
        ({"x_pixel_size": -1e-4}, "pixel size.*--geom"),
        ({"y_pixel_size": 75}, "pixel size.*--geom"),
        ({"goniometer/two_theta": [20.0]}, "swung out.*--geom"),
        ({"detector_distance": 0}, "0 mm is impossible.*--distance-mm"),
        ({"detector_distance": 120}, "120000 mm is impossible.*--distance-mm"),
    ],
)
def test_unset_and_impossible_values_are_not_believed(path, changed, said):
    write_early_eiger(path, **changed)
    with pytest.raises(InputError, match=said):
        prepared(path)


@pytest.mark.parametrize("distance_mm", [0.0, -120.0])
def test_a_chain_that_leaves_the_detector_at_the_sample_gives_no_distance(path, distance_mm):
    with master(path, frames(1)) as detector:
        detector["axes/z"][()] = distance_mm
    with pytest.raises(InputError, match=r"impossible.*--distance-mm"):
        prepared(path)
    geometry, _ = prepared(path, distance_mm=90)
    assert (geometry.distance_mm, geometry.panels[0].offset_m, beam_pixel(geometry)) == (90, 0, [4.5, 2.5])


def test_an_axis_that_moves_during_the_run_is_refused(path):
    with master(path, frames(2)) as detector:
        put(detector, "axes/z", [120.0, 140.0], **detector["axes/z"].attrs)
    with pytest.raises(InputError, match="axes/z moves"):
        prepared(path)


def test_masters_with_different_beam_centres_are_not_replayed_under_one(path):
    for name, corner in ("a_master.h5", 0.5), ("b_master.h5", 0.9):
        with master(path.with_name(name), frames(1)) as detector:
            detector["module/module_offset"].attrs["offset"] = [corner, 0.3, 0]
    with pytest.raises(InputError, match=r"b_master\.h5 give different"):
        prepared(path, path.with_name("b_master.h5"))


@pytest.mark.parametrize("two_theta", [0.0, 30.0])
@pytest.mark.parametrize("offset", [(0, 0, 0), (0.5, 0.3, 120.0)])
def test_the_2024_filewriter_places_its_module_by_the_detectors_chain(path, two_theta, offset):
    with master(path, frames(2)) as detector:
        del detector["module/module_offset"], detector["axes"]
        for axis in "fast", "slow":
            detector[f"module/{axis}_pixel_direction"].attrs.update(depends_on=".", offset=offset)
        corner, here = np.array([0.5, 0.3, 120.0]) / 1000, detector.name
        length, turn = np.linalg.norm(corner), {"transformation_type": "rotation"}
        detector["depends_on"] = f"{here}/geometry/orientation"
        put(detector, "geometry/orientation", np.pi, units="rad", vector=[0, 0, 1], **turn)
        put(detector, "geometry/translation", length, units="m", vector=corner / length)
        put(detector, "transformations/two_theta", [two_theta] * 2, units="degree", vector=[0, 1, 0], **turn)
        detector["geometry/orientation"].attrs["depends_on"] = f"{here}/geometry/translation"
        detector["geometry/translation"].attrs["depends_on"] = f"{here}/transformations/two_theta"
    geometry, _ = prepared(path)
    rays = geometry.q([4.5, 0], [2.5, 2.5]) + np.array([0, 0, 1])
    angles = np.degrees(np.arctan2(rays[:, 0], rays[:, 2]))
    assert angles == pytest.approx([two_theta, two_theta + np.degrees(np.arctan(0.45 / 120))], abs=1e-5)


@pytest.mark.parametrize(
    ("fields", "expected_a"),
    [
        ({"incident_wavelength": ([1.0, 2.0], "Å")}, [1, 2]),
        (
            {"incident_wavelength": ([1.0, 2.0], "A"), "incident_wavelength_weights": ([3, 1], "")},
            [1.25, 1.25],
        ),
        (
            {
                "incident_wavelength": ([1, 2, 3], "A"),
                "incident_wavelength_weight": ([[1, 0, 0], [0, 1, 1]], ""),
            },
            [1, 2.5],
        ),
        ({"incident_wavelength": (0.0, "A"), "incident_energy": (12.39842, "keV")}, [1, 1]),
        ({"incident_wavelength": (1e-10, "metres")}, [1, 1]),
    ],
)
def test_the_wavelength_may_be_one_for_each_shot_a_spectrum_or_an_energy(path, fields, expected_a):
    with master(path, frames(2)) as detector:
        for name, (value, units) in fields.items():
            put(detector.parent["beam"], name, value, units=units)
    assert 12398.42 / prepared(path)[1][0].photon_ev == pytest.approx(expected_a)


@pytest.mark.parametrize(("value", "units"), [(0, "A"), (-1, "A"), (np.nan, "A"), (1.0, "m"), (1.0, "")])
def test_an_impossible_wavelength_must_be_supplied(path, value, units):
    with master(path, frames(1)) as detector:
        put(detector.parent["beam"], "incident_wavelength", value, units=units)
    with pytest.raises(InputError, match=r"gives no photon energy.*--photon-ev"):
        prepared(path)
    assert prepared(path, photon_ev=9000)[0].photon_ev == 9000


def test_the_datas_offset_and_scale_give_photons(path):
    data = frames(2, dtype="i2") * 10 + 5
    data[:, 0, :2] = -32768, 32767
    with master(path, data) as detector:
        detector.file["entry/data"].update(data_offset=-5, data_scale_factor=[0.1, 0.2])
    assert [(frame[1, 1], flagged_at(frame)) for frame in pixels(path)] == [
        (pytest.approx(photons), [[0, 0], [0, 1]]) for photons in (1, 4)
    ]


@pytest.mark.parametrize("dtype", ["u4", "i8"])
def test_frames_stored_wider_than_their_depth_keep_their_flags(path, dtype):
    data = frames(1, dtype=dtype)
    data[0, 0, 0] = 65535
    with master(path, data) as detector:
        detector["bit_depth_image"] = 16
    (frame,) = pixels(path)
    assert (frame.itemsize, frame[1, 1], flagged_at(frame)) == (4, 1, [[0, 0]])


def test_frames_in_units_of_energy_are_not_taken_for_photons(path):
    with master(path, frames(1, dtype="f4")) as detector:
        detector.file["entry/data/data"].attrs["units"] = "keV"
    with pytest.raises(InputError, match="--adu-per-photon"):
        prepared(path)


def test_the_geometrys_data_chooses_one_of_several_detectors_and_its_mask(path):
    with master(path) as detector:
        other = add_detector(detector.parent, "side")
        other["corrected/data"], other["pixel_mask"] = frames(1), mask_at((1, 1))
    (frame,) = pixels(path, geometry="data = /entry/instrument/side/corrected/data\n" + GEOMETRY)
    assert flagged_at(frame) == [[1, 1]]
