import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import beamloop
from beamloop.errors import InputError
from beamloop.science.geometry import parse_geometry, read_geometry, tiled_geometry

TWO_PANELS = """\
clen = 100 mm
photon_energy = 12398.42 eV
res = 10000
adu_per_photon = 1
low/min_fs = 0
low/max_fs = 63
low/min_ss = 0
low/max_ss = 1023
low/corner_x = 0
low/corner_y = 0
low/fs = x
low/ss = y
high/min_fs = 0
high/max_fs = 63
high/min_ss = 1024
high/max_ss = 2047
high/corner_x = -10
high/corner_y = 500
high/fs = -y
high/ss = -1.0x +0.0y
high/coffset = 0.01
bad_patch/panel = high
bad_patch/min_fs = 4
bad_patch/max_fs = 7
bad_patch/min_ss = 1030
bad_patch/max_ss = 1031
"""


def test_scattering_vectors_follow_each_panel_s_axes_and_offset():
    rays = np.array([[1.05, 2.05, 100.0], [-1.65, 49.65, 110.0]])
    expected = rays / np.linalg.norm(rays, axis=1, keepdims=True) - [0, 0, 1]
    assert parse_geometry(TWO_PANELS).q([10, 3], [20, 1030]) == pytest.approx(expected)


def test_pixels_invert_q_at_another_distance_and_energy():
    geometry = parse_geometry(TWO_PANELS)
    q = geometry.q([10.25, 3.0], [20.5, 1900.0], 150.0, 9000.0)
    fs, ss = geometry.pixels(np.vstack([q, [0.3, -0.3, -0.1]]), 150.0, 9000.0)
    assert (fs[:2], ss[:2]) == (pytest.approx([10.25, 3]), pytest.approx([20.5, 1900]))
    assert np.isnan(fs[2])


def test_a_second_panel_s_bad_region_is_masked_in_place_also_once_written():
    geometry = parse_geometry(TWO_PANELS)
    for one in (geometry, parse_geometry(geometry.text())):
        assert np.argwhere(one.bad_pixels()).tolist() == [[r, c] for r in (1030, 1031) for c in range(4, 8)]


def test_a_lab_region_masks_pixels_whose_first_corner_is_strictly_inside():
    lab = "bad_lab/min_x = 1\nbad_lab/max_x = 4\nbad_lab/min_y = -5\nbad_lab/max_y = 1\n"
    assert np.argwhere(parse_geometry(TWO_PANELS + lab).bad_pixels()[:1024]).tolist() == [[0, 2], [0, 3]]


def test_a_default_reaches_only_the_panels_that_follow():
    geometry = parse_geometry(TWO_PANELS.replace("high/min_fs", "res = 5000\nhigh/min_fs", 1))
    assert [panel.pixels_per_m for panel in geometry.panels] == [10000, 5000]


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("\n", "\r\n"),
        ("\n", "\r"),
        ("\n", "   ; a comment = with/signs\n\n"),
        ("\n", " # checked\n"),
        (" = ", "="),
        (" = ", "\t=\u00a0 "),
        ("clen = 100 mm", "\ufeff# Made by hand\nclen = 1e-1"),
        ("100 mm", "100mm"),
        ("12398.42 eV", "12.39842 KeV"),
        ("photon_energy = 12398.42 eV", "wavelength = 1 A"),
        ("photon_energy = 12398.42 eV", "wavelength = 1e-10 m"),
        ("= 63", "= 63.0"),
        ("-1.0x +0.0y", "- 1 x + 0e-05 y"),
        ("res = 10000", "res = 10000\nrigid_group_all = low,high\nanother_program = 3"),
    ],
)
def test_a_file_as_people_save_it_reads_like_a_clean_one(tmp_path, old, new):
    (tmp_path / "a.geom").write_bytes(TWO_PANELS.replace(old, new).encode())
    ours, clean = read_geometry(tmp_path / "a.geom"), parse_geometry(TWO_PANELS)
    assert ours.panels == clean.panels
    assert (ours.distance_mm, ours.photon_ev) == pytest.approx((100, 12398.42))


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("100 mm", "100", "line 1 .*100 metres"),
        ("100 mm", "0,1", "line 1 .*point for decimals"),
        ("12398.42 eV", "12.4", "line 2 .*unit"),
        ("res = 10000", "res 10000", "line 3 .*key = value"),
        ("res = 10000", "res = 75e-6", "line 3 .*pixels a metre"),
        ("high/coffset", "high/cofset", "line 21 .*Did you mean `coffset`"),
        ("high/coffset", "high coffset", "line 21 .*one word"),
        ("high/coffset", "\u200bhigh/coffset", "line 21 .*visible"),
        ("low/ss = y", "low/ss = x", "line 12 .*no area"),
        ("low/corner_y = 0\n", "", "panel low lacks corner_y"),
        ("high/min_ss = 1024", "high/min_ss = 1000", "claim the same pixels"),
        ("bad_patch/panel = high", "bad_patch/panel = low", "outside panel low"),
        ("bad_patch/panel = high", "coffset = 1", "line 22 .*Move it above"),
        ("high/max_ss = 2047", "high/max_ss = 99999999", "over the limit"),
        ("bad_patch/panel = high", "mask = /mask", "line 22 .*Move it above"),
        ("res = 10000", "res = 10000\nmask0_badbit = 1", "line 4 .*Did you mean `mask0_badbits`"),
        ("res = 10000", "res = 10000\nsaturation_map_file = a.h5", "line 4 .*saturation_map = /path"),
        ("res = 10000", "res = 10000\nscanv_beamxy = 1,0,0,1", "line 4 .*cannot follow a scan"),
        ("res = 10000", "res = 10000\nrail_direction = 0.01x +1z", "line 4 .*along the beam"),
        ("res = 10000", "res = 10000\nphoton_energy_scale = 1000", "line 4 .*its unit"),
        ("res = 10000", "res = 10000" + "\nflag_equal = 1" * 17, "line 20 .*at most 16"),
        ("high/coffset = 0.01", "low/data = /a\nhigh/data = /b", "line 22 .*share one dataset"),
    ],
)
def test_a_broken_file_gets_its_line_and_cause(old, new, message):
    with pytest.raises(InputError, match=message):
        parse_geometry(TWO_PANELS.replace(old, new))


@pytest.mark.parametrize("value", ["ss.", "rows"])
def test_a_dimension_that_is_misspelt_is_told_the_choices(value):
    with pytest.raises(InputError, match="expected %, ss, fs or"):
        parse_geometry(f"dim1 = {value}\n" + TWO_PANELS)


def test_the_bandwidth_is_passed_on():
    assert "\nbandwidth = 0.02\n" in parse_geometry("bandwidth = 2e-2\n" + TWO_PANELS).text()


def test_what_is_missing_is_named_and_can_be_supplied():
    geometry = parse_geometry(TWO_PANELS.replace("100 mm", "/LCLS/z").replace("photon_energy", ";"))
    with pytest.raises(InputError, match=r"/LCLS/z.*distance_mm.*no photon energy.*photon_ev"):
        geometry.require_complete()
    assert geometry.supplied(100, 12398.42).q(5, 5) == pytest.approx(parse_geometry(TWO_PANELS).q(5, 5))


WORDS = st.sampled_from(
    ["", "0", "-1", "1e400", "1e11", "nan", "0x1F", "%", "/a b", "x", "0x", "z", "1 m", "ss", "true"]
)
KEYS = [
    "clen",
    "wavelength",
    "dim1",
    "mask_file",
    "mask",
    "no_index",
    "mask_edge_pixels",
    "flag_equal",
    "adu_per_eV",
]
LINES = TWO_PANELS.splitlines()


@settings(max_examples=300, deadline=None)
@given(
    st.lists(
        st.tuples(
            st.integers(0, len(LINES) - 1),
            st.none() | st.sampled_from(KEYS + [f"low/{key}" for key in KEYS]) | st.text(max_size=8),
            WORDS | st.text(max_size=8),
        ),
        max_size=3,
    )
)
def test_any_text_gives_a_usable_geometry_or_an_input_error(edits):
    lines = list(LINES)
    for place, key, value in edits:
        lines[place] = (
            f"{key} = {value}\n{lines[place]}" if key else f"{lines[place].partition('=')[0]}= {value}"
        )
    try:
        geometry = parse_geometry("\n".join(lines)).supplied(100, 9000)
    except InputError:
        return
    assert np.isfinite(geometry.q([0], [0])).all()
    assert (parse_geometry(geometry.text()).bad_pixels() == geometry.bad_pixels()).all()


def test_every_real_geometry_reads_inverts_and_survives_writing(shared):
    rng, shapes = np.random.default_rng(0), {}
    for path in sorted((shared / "data" / "geom").iterdir()):
        geometry = beamloop.read_geometry(path, distance_mm=100, photon_ev=9000)
        ss, fs = (rng.uniform(0, size - 1, 200) for size in geometry.shape)
        q = geometry.q(fs, ss)
        assert np.mean(np.hypot(*(np.array(geometry.pixels(q)) - [fs, ss])) < 1e-6) > 0.99, path
        assert parse_geometry(geometry.text()).q(fs, ss) == pytest.approx(q), path
        shapes[path.stem] = geometry.shape
    assert len(shapes) == 11
    assert (shapes["xwiz_agipd_vds"], shapes["xwiz_jf4m_vds"]) == ((16 * 512, 128), (8 * 512, 1024))


def test_a_bad_area_with_its_limits_swapped_is_refused():
    area = "bad_x/min_x = 10\nbad_x/max_x = -10\nbad_x/min_y = 0\nbad_x/max_y = 5\n"
    with pytest.raises(InputError, match="below min_x"):
        parse_geometry(TWO_PANELS + area)


def test_another_camera_length_between_two_panels_is_refused():
    text = tiled_geometry((64, 64), 0.1, 100, 9500, (2, 1)).text()
    second = text.index(f"{parse_geometry(text).panels[1].name}/")
    with pytest.raises(InputError, match="coffset"):
        parse_geometry(f"{text[:second]}clen = 0.2\n{text[second:]}")
    assert parse_geometry(f"{text}\nclen = 0.2\n").distance_mm == 200


def strips(count, before=lambda _: ""):
    keys = "min_fs = 0", "max_fs = 9", "corner_x = 0", "corner_y = 0", "fs = x", "ss = y", "res = 10000"
    return "".join(
        before(n) + "".join(f"p{n}/{key}\n" for key in (f"min_ss = {n}", f"max_ss = {n}", *keys))
        for n in range(count)
    )


def test_a_camera_length_that_every_panel_overrules_shifts_no_supplied_distance():
    geometry = parse_geometry(f"clen = 0.193\n{strips(2)}p0/clen = 0.05\np1/clen = 0.06\n")
    assert geometry.distance_mm == 50
    assert [panel.offset_m for panel in geometry.panels] == pytest.approx([0, 0.01])


def test_another_camera_length_is_refused_however_many_panels_follow_it():
    assert parse_geometry(strips(40, lambda _: "clen = 0.351\n")).distance_mm == 351
    with pytest.raises(InputError, match="share one camera length"):
        parse_geometry(strips(40, lambda n: f"clen = {0.1 if n < 3 else 0.351}\n"))
