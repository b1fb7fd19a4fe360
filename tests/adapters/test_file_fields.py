"""Every field of a file that changes its photons or its mask is applied, or the file is refused by its name."""

import subprocess
import sys

import h5py
import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.science.calibration import Calibration
from beamloop.science.geometry import parse_geometry, read_geometry
from beamloop.science.reduction.photons import Converter
from tests.adapters.masters import (
    GEOMETRY,
    SHAPE,
    beam_pixel,
    flagged_at,
    frames,
    mask_at,
    master,
    pixels,
    prepared,
    put,
)
from tests.adapters.test_cbf import write_with_cbflib

COMPLETE = "clen = 0.1\nphoton_energy = 12400\n" + GEOMETRY
UNSCALED = COMPLETE.replace("adu_per_photon = 1\n", "")
DETECTOR = "/entry_1/instrument_1/detector_1"


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a.h5"


def write_cxi(path, data, **beside):
    with h5py.File(path, "w") as file:
        for name, value in {"data": data, **beside}.items():
            file[f"{DETECTOR}/{name}"] = value
        file["entry_1/data_1/data"] = h5py.SoftLink(f"{DETECTOR}/data")


def calibration_of(stages, folder):
    Calibration(np.zeros((stages, *SHAPE)), np.full((stages, *SHAPE), 40), 12400).save(folder / "c.npz")
    return folder / "c.npz"


@pytest.mark.parametrize("geometry", [None, COMPLETE, UNSCALED])
def test_a_scale_and_a_mask_in_a_subgroup_of_the_detector_are_applied(path, geometry):
    with master(path, 16 * frames(1, dtype="i4")) as detector:
        detector["information/adus_per_photon"], detector["information/pixel_mask"] = 16.0, mask_at((1, 2))
    [frame] = pixels(path, geometry=geometry)
    assert flagged_at(frame) == [[1, 2]] and np.nanmax(frame) == np.nanmin(frame) == 1


def test_the_geometrys_flags_apply_to_stored_values_and_not_to_scaled_ones(path):
    stored = 20 * frames(1)
    stored[0, 1, 2] = 4000
    with master(path, stored) as detector:
        detector.file["entry/data/data_scaling_factor"] = 0.05
    geometry, [file] = prepared(path, geometry="flag_morethan = 3000\nflag_equal = 1\n" + GEOMETRY)
    assert flagged_at(next(file.frames())) == [[1, 2]]
    assert not geometry.panels[0].bad_values


def test_the_older_names_of_scale_and_offset_are_read(path):
    with master(path, 10 + 2 * frames(2)) as detector:
        detector.file["entry/data"].update(offset=-10, scaling_factor=0.5)
    assert np.array_equal(pixels(path), frames(2))


@pytest.mark.parametrize("applied", [False, True])
def test_corrections_that_the_detector_has_not_made_are_applied(path, applied):
    with master(path, frames(2)) as detector:
        detector["detectorSpecific/flatfield"] = np.full(SHAPE, 2.0)
        detector["countrate_correction_lookup_table"] = [0, 1, 5, 9]
        detector["flatfield_correction_applied"] = detector["countrate_correction_applied"] = applied
    assert pixels(path)[:, 0, 0].tolist() == ([1, 2] if applied else [2, 10])


def test_a_flat_field_that_may_multiply_or_divide_is_refused(path):
    with master(path, frames(2)) as detector:
        detector["flatfield"], detector["flatfield_applied"] = np.full(SHAPE, 2.0), 0
    with pytest.raises(InputError, match="--ignore-field flatfield"):
        prepared(path)
    assert np.array_equal(pixels(path, ignored_fields=["flatfield"]), frames(2))


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("data_dark", np.full(SHAPE, 900)),
        ("counts_per_joule", 1e16),
        ("gain", 30.0),
        ("offset", np.full(SHAPE, 900)),
        ("mask", np.ones(SHAPE, "u2")),
        ("mask", np.indices(SHAPE)[0] > 2),
        ("mask", np.ones((2, *SHAPE), "u2")),
        ("mask", mask_at((1, 2), bits=0x2000)),
        ("mask", mask_at((1, 2)).T),
    ],
)
def test_a_field_that_cannot_be_applied_is_refused_by_its_name(path, name, value):
    write_cxi(path, frames(2), **{name: value})
    with pytest.raises(InputError, match=f"{DETECTOR}/{name}"):
        prepared(path, geometry=UNSCALED)
    assert np.array_equal(pixels(path, geometry=UNSCALED, ignored_fields=[name]), frames(2))


def test_a_mask_beside_the_frames_is_applied_unless_the_geometry_says_what_it_means(path):
    write_cxi(path, frames(2), mask=[mask_at((1, 2)), mask_at((3, 4), bits=4)])
    assert list(map(flagged_at, pixels(path, geometry=COMPLETE))) == [[[1, 2]], [[3, 4]]]
    named = f"mask = {DETECTOR}/mask\nmask_bad = 4\n" + COMPLETE
    assert list(map(flagged_at, pixels(path, geometry=named))) == [[], [[3, 4]]]


def write_swissfel(path, good, factor, meta="meta/", count=1):
    with h5py.File(path, "w") as file:
        group = file.create_group("data/JF06T32V07")
        group.update({f"{meta}pixel_mask": good, f"{meta}conversion_factor": factor})
        group["data"] = frames(count, dtype="f4")
    return "data = /data/JF06T32V07/data\n"


@pytest.mark.parametrize("meta", ["meta/", ""])
@pytest.mark.parametrize("bad_rows", [1, 3, 5])
def test_swissfels_mask_is_true_for_good_pixels(path, meta, bad_rows):
    good = np.ones(SHAPE, bool)
    good[:bad_rows] = False
    [frame] = pixels(path, geometry=write_swissfel(path, good, 12.4, meta) + COMPLETE)
    assert flagged_at(frame) == np.argwhere(~good).tolist()


@pytest.mark.parametrize(("factor", "photon"), [(np.nan, 12.4), (1.0, 12.4), (10.0, 1.24), (12.38, 1.0)])
def test_swissfels_frames_are_scaled_by_their_factor_and_the_photon_energy(path, factor, photon):
    line = write_swissfel(path, np.ones(SHAPE, bool), factor)
    prepared(path, geometry=line + UNSCALED)
    [panel] = read_geometry(path.parent / "detector.geom").panels
    assert panel.adu_of_a_photon(12400) == pytest.approx(photon)


@pytest.mark.parametrize("factor", [np.nan, 1.0])
def test_a_geometry_that_contradicts_swissfels_factor_is_refused(path, factor):
    line = write_swissfel(path, np.ones(SHAPE, bool), factor)
    with pytest.raises(InputError, match="conversion_factor"):
        prepared(path, geometry=line + COMPLETE)
    prepared(path, geometry=line + "adu_per_eV = 0.001\n" + UNSCALED)
    prepared(path, geometry=line + COMPLETE, adu_per_photon=12.4)


def write_swissfel_with_energies(path, factor, photon_ev):
    """Returns a geometry that takes each frame's energy from the file, and gives no scale."""
    line = write_swissfel(path, np.ones(SHAPE, bool), factor, count=len(photon_ev))
    with h5py.File(path, "a") as file:
        file["energy"] = photon_ev
    return line + UNSCALED.replace("photon_energy = 12400\n", "photon_energy = /energy\n")


@pytest.mark.parametrize(("factor", "photon"), [(1.0, 12.4), (12.4, 1.0)])
def test_swissfels_factor_holds_though_the_photon_energy_jitters_from_shot_to_shot(path, factor, photon):
    photon_ev = [9000.0, *np.linspace(12200, 12600, 199), 13000.0]
    prepared(path, geometry=write_swissfel_with_energies(path, factor, photon_ev))
    [panel] = read_geometry(path.parent / "detector.geom").panels
    assert panel.adu_of_a_photon(12400) == pytest.approx(photon)


@pytest.mark.parametrize("photon_ev", [[12200.0, 12400.0, 12600.0], [6000.0, 12400.0]])
def test_a_geometry_that_contradicts_swissfels_factor_is_refused_whatever_the_energies(path, photon_ev):
    geometry = write_swissfel_with_energies(path, 1.0, photon_ev)
    with pytest.raises(InputError, match="conversion_factor"):
        prepared(path, geometry="adu_per_photon = 1\n" + geometry)


def test_swissfels_frames_of_very_different_energies_need_a_scale_per_electronvolt(path):
    geometry = write_swissfel_with_energies(path, 1.0, [6000.0, 12400.0])
    with pytest.raises(InputError, match=r"adu_per_eV = 0\.001"):
        prepared(path, geometry=geometry)
    prepared(path, geometry="adu_per_eV = 0.001\n" + geometry)


def test_swissfels_factor_gives_no_scale_without_a_photon_energy(path):
    line = write_swissfel(path, np.ones(SHAPE, bool), 1.0)
    with pytest.raises(InputError, match="conversion_factor"):
        prepared(path, geometry=line + UNSCALED.replace("photon_energy = 12400\n", ""))


@pytest.mark.parametrize(("beside", "cause"), [("frame_ptr", "densify"), ("radius", "curves and no frames")])
def test_a_stack_of_curves_is_not_taken_for_a_frame(path, beside, cause):
    with h5py.File(path, "w") as file:
        group = file.create_group("entry/data")
        group["background_avg"], group[beside] = np.ones(SHAPE), np.arange(7)
        group.attrs["signal"], group["background_avg"].attrs["interpretation"] = "background_avg", "spectrum"
    with pytest.raises(InputError, match=cause):
        prepared(path, geometry=COMPLETE)


@pytest.mark.parametrize(
    ("sign", "harmless", "bad"),
    [
        ("cheetah/event_data/hit", [0x20, 0x100, 0x800, 0x2000, 0x4000, 0x8000], [1, 0x80, 0x1000, 0x2002]),
        ("entry_1/trainId", [1 << 22], [1, 0x20, 0x100, 0x1000, 0x2000, 1 << 21, 0xFFFFFFFF]),
        (f"{DETECTOR}/trainId", [1 << 22], [0x2000]),
    ],
)
def test_the_bits_of_cheetah_and_european_xfel_have_their_writers_meaning(path, sign, harmless, bad):
    mask = np.zeros((2, *SHAPE), "u4")
    mask[1, 0, : len(harmless)], mask[1, 1, : len(bad)] = harmless, bad
    write_cxi(path, frames(2, dtype="f4"), mask=mask)
    with h5py.File(path, "a") as file:
        file[sign] = [1, 1]
    assert list(map(flagged_at, pixels(path, geometry=COMPLETE))) == [[], [[1, it] for it in range(len(bad))]]


def test_the_storage_cells_of_corrected_frames_share_a_calibration(path):
    write_cxi(path, frames(2, dtype="f4"), cellId=[[14], [15]])
    assert len(pixels(path, geometry=COMPLETE, calibration=calibration_of(1, path.parent))) == 2


@pytest.mark.parametrize(
    ("stages", "bits"), [((0, 1, 3), (0, 1, 3)), ((0, 1, 2), (0, 1, 3)), ((1, 2, 3), (1, 2, 3))]
)
def test_gain_stages_in_a_dataset_of_their_own_join_the_words(path, stages, bits):
    gain = np.zeros((1, *SHAPE), "u1")
    gain[0, 0, :3] = stages
    write_cxi(path, frames(1), gain=gain)
    [frame] = pixels(path, geometry=COMPLETE, calibration=calibration_of(3, path.parent))
    assert frame[0, :3].tolist() == [it << 14 | 1 for it in bits]


@pytest.mark.parametrize(("stage", "n_stages"), [(1, 0), (1, 1), (5000, 3)])
def test_gain_stages_that_cannot_be_calibrated_are_refused(path, stage, n_stages):
    write_cxi(path, frames(1), gain=stage * frames(1))
    with pytest.raises(InputError, match=f"{DETECTOR}/gain"):
        prepared(
            path, geometry=COMPLETE, calibration=calibration_of(n_stages, path.parent) if n_stages else None
        )


def test_the_gain_stages_of_corrected_frames_change_nothing(path):
    write_cxi(path, frames(2, dtype="f4"), gain=frames(2, dtype="u1"))
    assert np.array_equal(pixels(path, geometry=UNSCALED), frames(2))


def test_one_calibration_is_refused_for_several_listed_storage_cells(path):
    write_cxi(path, frames(2), gain=0 * frames(2), cellId=[[14], [15]])
    with pytest.raises(InputError, match="storage cells 14, 15"):
        prepared(path, geometry=COMPLETE, calibration=calibration_of(3, path.parent))


def test_a_geometrys_bias_is_refused():
    with pytest.raises(InputError, match=r"adu_bias.*pedestal"):
        parse_geometry("adu_bias = 40\n" + COMPLETE)


def keeps_minus_one(geometry, dtype):
    return Converter(geometry, None, np.zeros(SHAPE, bool)).conversion(np.dtype(dtype)).lowest <= -1


@pytest.mark.parametrize(
    ("line", "kept"),
    [
        ("flag_lessthan = -30000", True),
        ("flag_equal = -32768", True),
        ("flag_lessthan = -1", False),
        ("", False),
    ],
)
def test_a_geometrys_flags_say_whether_negative_integers_are_counts(line, kept):
    assert keeps_minus_one(parse_geometry(f"{line}\n{COMPLETE}"), "i2") == kept


@pytest.mark.parametrize("underload", [-32767, np.nan])
def test_so_does_a_files_underload_value(path, underload):
    stored = frames(1, dtype="i2")
    stored[0, 0, :2] = -1, -32768
    with master(path, stored) as detector:
        detector["underload_value"] = underload
    geometry, [file] = prepared(path)
    [frame] = file.frames()
    if underload < 0:
        assert frame[0, 0] == -1 and keeps_minus_one(geometry, frame.dtype) and flagged_at(frame) == [[0, 1]]
    else:
        assert not keeps_minus_one(geometry, frame.dtype) and "negative values" in file.notes[0]


def test_a_cbf_whose_values_are_not_linear_is_refused(tmp_path):
    items = {"array_intensities": ("linearity", "sqrt_scaled")}
    with pytest.raises(InputError, match="linearity is sqrt_scaled"):
        prepared(
            write_with_cbflib(tmp_path, "CBF_BYTE_OFFSET", frames(1, dtype="i4"), **items), geometry=COMPLETE
        )


@pytest.mark.parametrize(("item", "place"), [(("undefined_value", "9999"), 0), (("underload", "-50"), 1)])
def test_a_cbfs_undefined_value_and_underload_mask_pixels_and_its_noise_stays(tmp_path, item, place):
    stored = frames(1, dtype="i4")
    stored[0, 0, :3] = 9999, -51, -1
    path = write_with_cbflib(tmp_path, "CBF_BYTE_OFFSET", stored, array_intensities=item)
    [frame] = pixels(path, geometry=COMPLETE)
    assert flagged_at(frame) == [[0, place]] and keeps_minus_one(parse_geometry(COMPLETE), frame.dtype)


@pytest.mark.parametrize(("offset", "beam"), [((0, 0, 0), [6.5, 1.5]), ((0.5, 0.3, 0), [4.5, 2.5])])
def test_the_stated_beam_centre_counts_only_if_the_chain_has_none(path, offset, beam):
    with master(path, frames(1)) as detector:
        detector["module/module_offset"].attrs["offset"] = offset
        put(detector, "beam_center_x", 7.0, units="pixel")
        put(detector, "beam_center_y", 0.2, units="mm")
    assert beam_pixel(prepared(path)[0]) == beam


def test_a_file_that_is_still_being_written_gives_the_frames_so_far(path):
    layout = h5py.VirtualLayout((5, *SHAPE), "u2")
    layout[:] = h5py.VirtualSource("data.h5", "data", (5, *SHAPE))[:5]
    with master(path) as detector:
        detector.file["entry/data"].create_virtual_dataset("data", layout)
    reader = (
        "import sys, pathlib; from beamloop.adapters.files import open_frames; "
        "print(*(it.max() for it in open_frames(pathlib.Path(sys.argv[1]), None).frames()))"
    )
    with h5py.File(path.with_name("data.h5"), "w", libver="latest") as writer:
        data = writer.create_dataset("data", (5, *SHAPE), "u2", chunks=(1, *SHAPE))
        writer.swmr_mode = True
        data[:3] = frames(3)
        data.flush()
        assert subprocess.check_output([sys.executable, "-c", reader, path], text=True) == "1 2 3\n"


def test_unknown_bits_in_any_frames_mask_are_refused_before_the_replay(path):
    mask = np.zeros((100, *SHAPE), "u4")
    mask[37, 1, 2] = 0x2000
    write_cxi(path, frames(100), mask=mask)
    with pytest.raises(InputError, match=f"{DETECTOR}/mask"):
        prepared(path, geometry=UNSCALED)
