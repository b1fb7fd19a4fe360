"""A pedestal that has drifted adds no photons, and so no noise."""

import numpy as np
import pytest
from scipy import ndimage

from beamloop.ledger.counting.frame_classifier import may_be_dark
from beamloop.model.records import RowFlag
from beamloop.science.calibration import Calibration
from beamloop.science.geometry.layout import tiled_geometry
from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from tests.science.frames import PHOTON_EV, add_spots, numbered, scattered, water
from tests.science.test_lower_energy import FLAT, GEOMETRY, in_kev


@pytest.mark.parametrize("drift", [-1.3, -0.3, 0.1, 0.4, 2.2])
@pytest.mark.parametrize(("background", "shadow"), [(0.01, 1), (0.3, 1), (1, 0.05)])
def test_weak_hits_are_found_under_any_drift_and_blanks_stay_blanks(background, shadow, drift):
    rng, mean = np.random.default_rng(0), water(GEOMETRY, background, background)
    mean[:, :100] *= shadow
    patterns = [add_spots(mean, scattered(rng, mean.shape, 30), 7 + 34 * background**0.5) for _ in range(8)]
    frames = [in_kev(rng, it, PHOTON_EV, drift) for pattern in patterns for it in (mean, pattern)]
    reducer = Reducer(GEOMETRY, Calibration(0 * FLAT, FLAT, PHOTON_EV))
    rows = reducer.reduce(1, frames, numbered(len(frames), 1)).rows
    level = reducer.find_peaks(np.array(frames) - np.float32(drift * PHOTON_EV / 1000))
    assert (rows["n_peaks"] > 0).tolist() == [False, True] * 8
    assert int(rows["n_found"].sum()) == pytest.approx(sum(map(len, level)), rel=0.03)


def test_one_low_module_hides_no_hit_on_the_others():
    rng, mean = np.random.default_rng(0), water(GEOMETRY, 0.01, 0.01)
    patterns = [add_spots(mean, scattered(rng, (176, 256), 20), 22) for _ in range(8)]
    frames = [in_kev(rng, it, PHOTON_EV, -0.6 * (np.indices(mean.shape)[0] >= 192)) for it in patterns]
    reducer = Reducer(GEOMETRY, Calibration(0 * FLAT, FLAT, PHOTON_EV))
    assert reducer.reduce(1, frames, numbered(8, 1)).rows["n_peaks"].all()


MODULES = tiled_geometry((128, 128), 0.4, 100, PHOTON_EV, (2, 2))


def reduced(rng, photons, drifts, geometry=MODULES):
    """With these drifts of the four modules."""
    flat = np.ones(geometry.shape)
    reducer = Reducer(geometry, Calibration(1000 * flat, 3e5 / PHOTON_EV * flat, PHOTON_EV))
    read = rng.normal(np.array(photons) + np.array(drifts)[geometry.panel_map], 0.04)
    return reducer.reduce(1, list(np.rint(1000 + 300 * read).astype("u2")), numbered(len(read), 1))


@pytest.mark.parametrize("background", [0.01, 0.5])
@pytest.mark.parametrize(
    "drifts",
    [(-0.6, 0, 0, 0), (0, -0.75, 0, 0), (0, 0, 0, -0.9), (-1, -1, 0, 0), (0.2, 1, 1, 1), (-2, -1, -1, -1)],
)
def test_a_low_module_changes_no_stored_pixel(background, drifts):
    rng = np.random.default_rng(0)
    photons = rng.poisson(
        add_spots(water(MODULES, background, background), scattered(rng, MODULES.shape, 30), 200)
    )
    records = reduced(rng, [photons], drifts)
    assert records.rows["offset"].item() == pytest.approx(max(drifts), abs=0.1)
    assert np.array_equal(decompress(records.bulk, MODULES.shape), photons)


@pytest.mark.parametrize("drift", [-0.6, -0.9, -1])
def test_a_closed_shutter_is_dark_with_a_low_module(drift):
    assert may_be_dark(
        reduced(np.random.default_rng(0), [np.zeros(MODULES.shape)], (drift, 0, 0, 0)).rows
    ).all()


@pytest.mark.parametrize("on_it", [False, True])
@pytest.mark.parametrize("drift", [-3.2, -0.9, -0.6, -0.12, 0.12, 0.3, 0.6, 1, 3.2])
def test_a_module_s_drift_hides_no_weak_spots(drift, on_it):
    rng, mean = np.random.default_rng(0), water(MODULES, 0.01, 0.02)
    lit = (MODULES.panel_map == 0) == on_it
    photons = [
        rng.poisson(np.where(lit, add_spots(mean, scattered(rng, mean.shape, 30), 12), mean))
        for _ in range(8)
    ]
    found, level = (int(reduced(rng, photons, (it, 0, 0, 0)).rows["n_found"].sum()) for it in (drift, 0))
    assert level > 20
    assert found == pytest.approx(level, rel=0.05)


def test_a_high_module_is_not_taken_for_a_low_one():
    rng = np.random.default_rng(0)
    photons = rng.poisson(add_spots(water(MODULES, 0.5, 0.5), scattered(rng, MODULES.shape, 30), 200))
    assert np.array_equal(decompress(reduced(rng, [photons], (0.6, 0, 0, 0)).bulk, MODULES.shape), photons)


@pytest.mark.parametrize("background", [0.01, 0.3])
@pytest.mark.parametrize("drift", [-0.6, 0.4, 0.9])
@pytest.mark.parametrize(("rows", "gap"), [(64, 0), (70, 5)], ids=["stacked", "assembled"])
def test_modules_that_are_declared_as_one_panel_have_their_own_drifts(rows, gap, drift, background):
    rng, geometry = np.random.default_rng(0), tiled_geometry((4 * rows, 256), 0.4, 100, PHOTON_EV, (1, 1))
    flat, row = np.ones(geometry.shape), np.indices(geometry.shape)[0]
    mean, gaps = water(geometry, background, background), row % rows < gap
    patterns = [add_spots(mean, scattered(rng, mean.shape, 40), 7 + 34 * background**0.5) for _ in range(8)]
    photons = rng.poisson([it for pattern in patterns for it in (mean, pattern)])
    read = rng.normal(photons, 0.04)
    level, drifted = (
        Reducer(geometry, Calibration(1000 * flat, 3e5 / PHOTON_EV * flat, PHOTON_EV), gaps).reduce_each(
            1, np.rint(1000 + 300 * (read + it * (row < rows))).astype("u2"), numbered(16, 1)
        )
        for it in (0, drift)
    )
    assert [bool(it.rows["n_peaks"].item()) for it in drifted] == [False, True] * 8
    found, due = (sum(it.rows["n_found"].item() for it in each) for each in (drifted, level))
    assert found == pytest.approx(due, rel=0.03)
    assert np.array_equal(decompress(drifted[1].bulk, geometry.shape)[~gaps], photons[1][~gaps])


@pytest.mark.parametrize(
    "drifts", [(0.6,) * 4, (-0.6,) * 4, (-0.4,) * 4, (0,) * 4, (0.6, 0, 0, 0), (-0.4, 0, 0, 0)]
)
def test_a_drift_is_rounded_the_right_way_on_a_bright_background(drifts):
    rng = np.random.default_rng(0)
    mean = np.full(MODULES.shape, 2.8)
    photons = rng.poisson(add_spots(mean, scattered(rng, MODULES.shape, 30), 300))
    assert np.array_equal(decompress(reduced(rng, [photons], drifts).bulk, MODULES.shape), photons)


@pytest.mark.parametrize("drifts", [(0.6,) * 4, (-0.4,) * 4, (0.6, 0, 0, 0), (-0.4, 0.7, 0.3, 0)], ids=str)
def test_a_larger_detector_rounds_a_drift_the_right_way_on_a_brighter_background(drifts):
    rng, geometry = np.random.default_rng(0), tiled_geometry((1024, 1024), 0.1, 100, PHOTON_EV, (2, 2))
    photons = rng.poisson(add_spots(np.full(geometry.shape, 4.2), scattered(rng, geometry.shape, 30), 300))
    assert np.array_equal(decompress(reduced(rng, [photons], drifts, geometry).bulk, geometry.shape), photons)


def test_a_module_s_drift_is_rounded_the_right_way_on_a_very_bright_background():
    rng = np.random.default_rng(0)
    photons = rng.poisson(add_spots(np.full(MODULES.shape, 6.0), scattered(rng, MODULES.shape, 30), 300))
    assert np.array_equal(decompress(reduced(rng, [photons], (0.6, 0, 0, 0)).bulk, MODULES.shape), photons)


@pytest.mark.parametrize("background", [3, 4, 5, 6])
def test_a_module_that_is_a_little_low_is_never_lifted_by_a_photon(background):
    rng = np.random.default_rng(0)
    mean = add_spots(np.full(MODULES.shape, float(background)), scattered(rng, MODULES.shape, 30), 300)
    for _ in range(100):
        photons = rng.poisson(mean)
        records = reduced(rng, [photons], (-0.3, 0, 0, 0))
        assert np.array_equal(decompress(records.bulk, MODULES.shape), photons)


LARGE = tiled_geometry((512, 512), 0.1, 100, PHOTON_EV, (2, 2))


def hit(rng, mean, n_spots=30, photons=300):
    return rng.poisson(add_spots(mean, scattered(rng, mean.shape, n_spots), photons))


like_a_shadow = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A shadow in grainy light looks the same as such a fall."
)


@pytest.mark.parametrize(
    ("drift", "background"),
    [
        pytest.param(drift, light, marks=[like_a_shadow] * (drift <= -1 and light >= -5 * drift))
        for drift in (-2, -1, -0.6, 0.6, 1, 1.25, 2, 3.3)
        for light in (0.8, 1.5, 3, 5, 10, 14)
    ],
)
def test_whole_photons_of_a_module_s_drift_are_taken_off_and_flagged(drift, background):
    rng = np.random.default_rng(0)
    photons = hit(rng, np.full(LARGE.shape, float(background)))
    records = reduced(rng, [photons], (0, drift, 0, 0), LARGE)
    assert np.array_equal(decompress(records.bulk, LARGE.shape), photons)
    assert records.rows["flags"].item() & RowFlag.MODULE_DRIFT


@pytest.mark.parametrize("background", [3, 6, 10])
@pytest.mark.parametrize("drift", [0.6, 1, 2.2])
@pytest.mark.parametrize("geometry", [LARGE, tiled_geometry((257, 515), 0.1, 100, PHOTON_EV, (1, 1))])
def test_a_whole_detector_that_has_risen_in_bright_light_is_stored_rightly(geometry, drift, background):
    rng = np.random.default_rng(0)
    photons = hit(rng, np.full(geometry.shape, float(background)))
    records = reduced(rng, [photons], (drift,) * 4, geometry)
    assert np.array_equal(decompress(records.bulk, geometry.shape), photons)


@pytest.mark.parametrize("background", [1.5, 3, 6, 12])
@pytest.mark.parametrize("more", [-1, 1, 2])
@pytest.mark.parametrize("faint_spots", [0, 1000])
def test_more_or_less_light_on_a_module_is_no_drift(background, more, faint_spots):
    rng, mean = np.random.default_rng(0), background + np.where(LARGE.panel_map == 1, float(more), 0)
    photons = hit(rng, add_spots(mean, scattered(rng, LARGE.shape, faint_spots), 15))
    records = reduced(rng, [photons], (0, 0, 0, 0), LARGE)
    assert np.array_equal(decompress(records.bulk, LARGE.shape), photons)
    assert not records.rows["flags"].item() & RowFlag.MODULE_DRIFT


@pytest.mark.parametrize("background", [2, 5, 10])
@pytest.mark.parametrize(("gain", "blur"), [(0.85, 0), (0.9, 0), (0.95, 0), (1.05, 0), (1, 0.3), (1, 0.5)])
def test_a_wrong_gain_or_shared_charge_moves_no_module_by_a_photon(background, gain, blur):
    rng = np.random.default_rng(0)
    photons = hit(rng, np.full(LARGE.shape, float(background)))
    read = ndimage.gaussian_filter(photons * np.where(LARGE.panel_map == 1, gain, 1.0), blur)
    stored = decompress(reduced(rng, [read], (0, 0, 0, 0), LARGE).bulk, LARGE.shape)
    assert max(abs((stored - read)[LARGE.panel_map == it].mean()) for it in range(4)) < 0.6


@pytest.mark.parametrize("background", [4, 10])
def test_shared_charge_that_came_rounded_to_photons_is_no_drift(background):
    rng, flat = np.random.default_rng(0), np.ones(LARGE.shape)
    read = np.rint(ndimage.gaussian_filter(hit(rng, background * flat).astype(float), 0.45)).astype("u2")
    reducer = Reducer(LARGE, Calibration(0 * flat, 1000 / PHOTON_EV * flat, PHOTON_EV))
    assert np.array_equal(decompress(reducer.reduce(1, [read], numbered(1, 1)).bulk, LARGE.shape), read)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Faint spots would add as much variance.")
def test_a_whole_detector_that_has_fallen_in_very_bright_light_is_stored_rightly():
    rng = np.random.default_rng(0)
    photons = hit(rng, np.full(LARGE.shape, 10.0))
    assert np.array_equal(decompress(reduced(rng, [photons], (-1,) * 4, LARGE).bulk, LARGE.shape), photons)


@pytest.mark.parametrize("background", [5, 10])
@pytest.mark.parametrize("light", ["powder rings", "speckle"])
def test_a_shaded_module_in_grainy_light_is_not_lifted(light, background):
    rng, radius = np.random.default_rng(0), np.hypot(*(np.indices(LARGE.shape) - 255.5))
    rings, speckle = 1 + np.exp(-((radius % 12 - 6) ** 2) / 2), rng.gamma(20, 1 / 20, LARGE.shape)
    mean = background * np.where(LARGE.panel_map == 0, 0.8, 1) * (speckle if light == "speckle" else rings)
    for _ in range(4):
        photons = hit(rng, mean)
        assert np.array_equal(decompress(reduced(rng, [photons], (0,) * 4, LARGE).bulk, LARGE.shape), photons)


@pytest.mark.parametrize("background", [10, 14, 18, 25])
def test_counts_that_vary_a_little_less_than_poisson_s_lose_no_photon(background):
    """Their variance is 3% below their mean, as on some modules of the real PILATUS frames."""
    rng = np.random.default_rng(0)
    for _ in range(6):
        photons = rng.binomial(round(background / 0.03), 0.03, LARGE.shape)
        records = reduced(rng, [photons + hit(rng, np.zeros(LARGE.shape))], (0,) * 4, LARGE)
        assert not records.rows["flags"].item() & RowFlag.MODULE_DRIFT


LONE = tiled_geometry((257, 515), 0.1, 100, PHOTON_EV, (1, 1))


@pytest.mark.parametrize("value", [-1, -1.5, -2.3])
@pytest.mark.parametrize("share", [0.003, 0.01, 0.03])
@pytest.mark.parametrize("background", [5, 10, 20])
@pytest.mark.parametrize("geometry", [LARGE, LONE], ids=["modules", "lone"])
def test_faulty_pixels_below_zero_lift_no_others(geometry, background, share, value):
    rng = np.random.default_rng(0)
    photons, is_faulty = (
        hit(rng, np.full(geometry.shape, float(background))),
        rng.random(geometry.shape) < share,
    )
    records = reduced(rng, [np.where(is_faulty, value, photons)], (0,) * 4, geometry)
    assert np.array_equal(decompress(records.bulk, geometry.shape)[~is_faulty], photons[~is_faulty])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="So small a sample fits a fall by one photon too."
)
def test_many_faulty_pixels_lift_no_small_module_in_faint_light():
    rng = np.random.default_rng(0)
    for _ in range(30):
        photons, is_faulty = hit(rng, np.full(MODULES.shape, 3.0)), rng.random(MODULES.shape) < 0.03
        records = reduced(rng, [np.where(is_faulty, -1, photons)], (0,) * 4)
        assert np.array_equal(decompress(records.bulk, MODULES.shape)[~is_faulty], photons[~is_faulty])


@pytest.mark.parametrize("background", [3, 7])
@pytest.mark.parametrize("geometry", [LARGE, LONE], ids=["modules", "lone"])
def test_the_empty_pixels_of_a_shadow_show_a_fall_and_are_not_taken_for_faulty_ones(geometry, background):
    rng = np.random.default_rng(0)
    photons = hit(rng, background * np.where(np.indices(geometry.shape)[1] % 64 < 5, 0.02, 1))
    records = reduced(rng, [photons], (-1, 0, 0, 0), geometry)
    assert np.array_equal(decompress(records.bulk, geometry.shape), photons)
