"""CBF files: their compressions, and what their headers may be trusted with."""

import gzip

import fabio.cbfimage
import numpy as np
import pytest

from beamloop.adapters.files import open_frames
from beamloop.errors import InputError
from tests.adapters.masters import GEOMETRY, SHAPE, beam_pixel, flagged_at, pixels, prepared

FRAME = np.random.default_rng(0).integers(0, 70000, SHAPE).astype("i4")
HEADER = {
    "Detector:": "PILATUS3 6M, S/N 60-0119",
    "Pixel_size": "172e-6 m x 172e-6 m",
    "Wavelength": "1.0 A",
    "Detector_distance": "0.12 m",
    "Beam_xy": "(5.00, 3.00) pixels",
}


def write_pilatus(folder, frame=FRAME, **changed):
    fabio.cbfimage.CbfImage(frame).write(str(path := folder / "a.cbf"))
    lines = "".join(f"# {key} {value}\r\n" for key, value in (HEADER | changed).items())
    header = f"_array_data.header_contents\r\n;\r\n{lines};\r\n_array_data.data".encode()
    path.write_bytes(path.read_bytes().replace(b"_array_data.data", header))
    return path


def write_with_cbflib(folder, compression, modules, **items):
    pycbf = pytest.importorskip("pycbf")
    handle = pycbf.cbf_handle_struct()
    handle.new_datablock("shot")
    for category, (column, value) in items.items():
        handle.new_category(category)
        handle.new_column(column)
        handle.set_value(value)
    handle.new_category("array_data")
    handle.new_column("binary_id")
    handle.new_column("data")
    for number, module in enumerate(modules, 1):
        handle.new_row()
        handle.find_column("binary_id")
        handle.set_value(str(number))
        handle.find_column("data")
        start = getattr(pycbf, compression), number, module.tobytes(), module.itemsize
        rest = module.size, b"little_endian", *module.shape[::-1], 1, 0
        if module.dtype.kind == "f":
            handle.set_realarray_wdims_fs(*start, *rest)
        else:
            handle.set_integerarray_wdims_fs(*start, 1, *rest)
    handle.write_widefile(str(folder / "a.cbf"), pycbf.CBF, pycbf.MIME_HEADERS | pycbf.MSG_DIGEST, 0)
    return folder / "a.cbf"


@pytest.mark.parametrize("n_modules", [1, 2])
@pytest.mark.parametrize(
    ("compression", "dtype"),
    [
        *((f"CBF_{name}", "i4") for name in ("PACKED", "PACKED_V2", "CANONICAL", "NONE", "BYTE_OFFSET")),
        ("CBF_BYTE_OFFSET", "i2"),
        ("CBF_CANONICAL", "f8"),
    ],
)
def test_every_compression_gives_the_pixels_and_modules_are_stacked(tmp_path, compression, dtype, n_modules):
    expected = (FRAME // 4 - 100).astype(dtype)
    path = write_with_cbflib(
        tmp_path,
        compression,
        np.split(expected, n_modules),
        diffrn_radiation_wavelength=("wavelength", "1.25"),
        array_intensities=("overload", "90000"),
    )
    geometry, (file,) = prepared(path, geometry="clen = 0.1\n" + GEOMETRY)
    assert np.array_equal(list(file.frames()), [expected])
    assert geometry.photon_ev == pytest.approx(12398.42 / 1.25)


def test_without_cbflib_the_refusal_names_the_compression(tmp_path, monkeypatch):
    path = write_with_cbflib(tmp_path, "CBF_PACKED", [FRAME])
    monkeypatch.setattr("beamloop.adapters.files.cbf_pixels.find_spec", lambda name: None)
    with pytest.raises(InputError, match=r"x-CBF_PACKED.*pycbf"):
        list(open_frames(path, None).frames())


def test_a_curved_detectors_header_gives_neither_geometry_nor_distance(tmp_path):
    path = write_pilatus(
        tmp_path, **{"Detector:": "PILATUS 12M, S/N 120-0100", "Detector_distance": "0.01 m"}
    )
    for geometry in None, GEOMETRY:
        with pytest.raises(InputError, match=r"curved.*--geom"):
            prepared(path, geometry=geometry)
    assert prepared(path, geometry="clen = 0.25\n" + GEOMETRY)[0].distance_mm == 250


@pytest.mark.parametrize(
    "changed",
    [
        {"Detector_distance": ".12 m"},
        {"Detector_distance": "120 mm"},
        {"Wavelength": "0.1 nm"},
        {"Beam_xy": "(0.86, 0.516) mm"},
        {"Pixel_size": "0.172 mm x 0.172 mm"},
        {"Comment:": "x" * 40000},
    ],
)
def test_header_values_obey_their_units(tmp_path, changed):
    geometry, _ = prepared(write_pilatus(tmp_path, **changed))
    assert (geometry.distance_mm, geometry.photon_ev, 1 / geometry.panels[0].pixels_per_m) == pytest.approx(
        (120, 12398.42, 172e-6)
    )
    assert beam_pixel(geometry) == [4.5, 2.5]


@pytest.mark.parametrize(
    ("changed", "said"),
    [
        ({"Detector_distance": "-1.0 m"}, "--distance-mm"),
        ({"Detector_distance": "120.0 m"}, "--distance-mm"),
        ({"Wavelength": "12400 A"}, "--photon-ev"),
        ({"Wavelength": "(nil) A"}, "--photon-ev"),
        ({"Beam_xy": "(0.00, 0.00) pixels"}, "beam centre.*--geom"),
        ({"Beam_xy": "(NaN, NaN) pixels"}, "Beam_xy.*--geom"),
        ({"Pixel_size": "0 m x 0 m"}, "pixel size.*--geom"),
        ({"Pixel_size": "-172e-6 m x -172e-6 m"}, "pixel size.*--geom"),
    ],
)
def test_unset_and_impossible_values_are_not_believed(tmp_path, changed, said):
    with pytest.raises(InputError, match=said):
        prepared(write_pilatus(tmp_path, **changed))


@pytest.mark.parametrize(("cutoff", "expected"), [("-1", [[0, 0]]), ("70000", [[0, 0], [0, 1]])])
def test_flags_and_overloads_are_masked_unless_the_cutoff_is_unset(tmp_path, cutoff, expected):
    frame = FRAME.copy()
    frame[0, :2] = -1, 70001
    path = write_pilatus(tmp_path, frame, Count_cutoff=f"{cutoff} counts")
    (packed := tmp_path / "a.cbf.gz").write_bytes(gzip.compress(path.read_bytes()))
    assert flagged_at(pixels(packed)[0]) == expected


@pytest.mark.parametrize(("damage", "said"), [("changed", "checksum"), ("cut", "ends in the middle")])
def test_a_damaged_image_is_refused(tmp_path, damage, said):
    content = bytearray((path := write_pilatus(tmp_path)).read_bytes())
    place = content.index(b"\x0c\x1a\x04\xd5") + 40
    content[place] ^= 1
    path.write_bytes(content if damage == "changed" else content[:place])
    with pytest.raises(InputError, match=said):
        pixels(path)


AXES = """
_diffrn_detector.type {detector}
_diffrn_radiation_wavelength.wavelength 1.0
_array_intensities.gain {gain}
loop_ _axis.id _axis.type _axis.depends_on
_axis.vector[1] _axis.vector[2] _axis.vector[3] _axis.offset[1] _axis.offset[2] _axis.offset[3]
ARM rotation . 0 1 0 . . .
Z translation ARM 0 0 -1 . . .
S0 translation Z 0 -1 0 -0.5 0.3 0
F0 translation S0 1 0 0 0 0 0
S1 translation Z 0 -1 0 -0.5 -0.3 0
F1 translation S1 1 0 0 0 0 0
loop_ _diffrn_scan_frame_axis.axis_id _diffrn_scan_frame_axis.angle _diffrn_scan_frame_axis.displacement
ARM {two_theta} 0
Z 0 120
loop_ _array_structure_list_axis.axis_set_id _array_structure_list_axis.axis_id
_array_structure_list_axis.displacement _array_structure_list_axis.displacement_increment
F0 F0 0 0.1  S0 S0 0 0.1  F1 F1 0.05 0.1  S1 S1 0.05 0.1
loop_ _array_structure_list.array_id _array_structure_list.index _array_structure_list.dimension
_array_structure_list.axis_set_id
A0 1 12 F0  A0 2 4 S0  A1 1 12 F1  A1 2 4 S1
"""


def write_with_axes(folder, detector="PILATUS", gain=1, two_theta=0):
    path = write_with_cbflib(folder, "CBF_PACKED", np.split(FRAME, 2))
    items = AXES.format(detector=detector, gain=gain, two_theta=two_theta)
    path.write_bytes(path.read_bytes().replace(b"data_shot", b"data_shot" + items.encode()))
    return path


@pytest.mark.parametrize("two_theta", [0, 20])
def test_the_table_of_axes_places_each_module(tmp_path, two_theta):
    geometry, _ = prepared(write_with_axes(tmp_path, two_theta=two_theta))
    rays = geometry.q([4.5, 4.5], [2.5, 4]) + np.array([0, 0, 1])
    assert np.degrees(np.arctan2(rays[:, 0], rays[:, 2])) == pytest.approx([two_theta] * 2, abs=1e-6)
    assert 120 * rays[:, 1] == pytest.approx([0, -0.35], abs=1e-4)


def test_an_integrating_detectors_values_are_not_taken_for_photons(tmp_path):
    with pytest.raises(InputError, match="--adu-per-photon"):
        prepared(path := write_with_axes(tmp_path, "Rayonix"))
    assert prepared(path, adu_per_photon=25)[0].panels[1].adu_per_photon == 25
    assert prepared(write_with_axes(tmp_path, "Rayonix", gain=3))[0].panels[1].adu_per_photon == 3


def test_modules_lie_side_by_side_if_the_geometry_has_them_so(tmp_path):
    path = write_with_cbflib(tmp_path, "CBF_PACKED", [half.copy() for half in np.hsplit(FRAME, 2)])
    assert np.array_equal(pixels(path, geometry="clen = 0.1\nphoton_energy = 9000\n" + GEOMETRY), [FRAME])
