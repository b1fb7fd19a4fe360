"""Rows, stored pixels, and what fools a hit rate, from pixels to findings."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy.spatial.transform import Rotation

from beamloop.errors import Corrupt, InputError
from beamloop.model.records import PEAK, ROW, RowFlag, reduction_version
from beamloop.science.calibration import Calibration, Jungfrau, read_calibration
from beamloop.science.geometry import tiled_geometry
from beamloop.science.pixels import MASKED, decompress
from beamloop.science.reducer import Reducer
from beamloop.science.reduction.darks import pedestals_from_darks
from beamloop.science.reduction.history import Artefacts
from beamloop.science.screening.screening import Finding, Screener, warnings_for
from tests.science.frames import (
    PHOTON_EV,
    add_spots,
    detector,
    jungfrau,
    jungfrau_words,
    numbered,
    scattered,
    water,
)

GEOMETRY = detector(modules=(2, 2))
WATER = water(GEOMETRY)


@pytest.fixture
def rng():
    return np.random.default_rng(3)


def hit(rng, n_peaks=30, mean=WATER, photons=200):
    return rng.poisson(add_spots(mean, scattered(rng, mean.shape, n_peaks), photons))


def findings(records):
    q = GEOMETRY.q(records.details["fs"], records.details["ss"])
    return [Finding(int(bits)) for bits in Screener(GEOMETRY).screen(records.rows, q, None, 12)]


def on_rings(rng, rings_a, count):
    radius = 250 * np.tan(2 * np.arcsin(12398.42 / PHOTON_EV / 2 / np.resize(rings_a, count)))
    azimuth = np.linspace(0, 2 * np.pi, count, endpoint=False) + rng.uniform(0, 0.05, count)
    return 127.5 + radius[:, None] * np.stack([np.cos(azimuth), np.sin(azimuth)], 1)


def test_hits_keep_peaks_and_exact_photons_and_blanks_do_not(rng):
    calibration, mask = jungfrau(rng, GEOMETRY.shape), rng.random(GEOMETRY.shape) < 0.003
    photons = np.array([hit(rng, 12, photons=5000), hit(rng, 11), hit(rng, 40, 12 * WATER, 900)])
    words = jungfrau_words(rng, photons, calibration)
    words[0, 5, 5] = 0x8123
    reducer = Reducer(GEOMETRY, calibration, mask)
    records = reducer.reduce(1, words, numbered(3, first=10))
    rows, version = records.rows, reduction_version(reducer.digest)
    assert rows[["frame", "flags", "reduction", "n_found", "n_peaks"]].tolist() == [
        (10, RowFlag.HIT, version, 12, 12),
        (11, 0, version, 11, 0),
        (12, RowFlag.HIT, version, 40, 40),
    ]
    assert (len(records.details), len(records.bulk)) == (52, rows["pixel_bytes"].sum())
    assert (rows["background"][1], rows["solvent"][1]) == pytest.approx((WATER.mean(), 2), rel=0.15)
    expected = np.where(mask, MASKED, photons)
    expected[0, 5, 5] = MASKED
    split = rows["pixel_bytes"][0]
    assert (decompress(records.bulk[:split], GEOMETRY.shape) == expected[0]).all()
    assert (decompress(records.bulk[split:], GEOMETRY.shape) == expected[2]).all()
    assert split < words[0].nbytes / 6


def test_negative_and_huge_counts_are_stored_whatever_the_shape(rng):
    shape = (61, 67)
    frame = add_spots(np.zeros(shape), scattered(rng, shape, 12, 15), 3e6).round() + rng.integers(
        -2, 3, shape
    )
    unit = Calibration(np.zeros(shape), np.full(shape, 1000 / 8000), 8000)
    records = Reducer(tiled_geometry(shape, 0.1, 100, 8000), unit).reduce(
        1, [frame.astype("i4")], numbered(1)
    )
    assert (decompress(records.bulk, shape) == frame).all()


@pytest.fixture(scope="module", params=[0.1, 1], ids=["two bits", "four bits"])
def blob(request):
    frame = hit(np.random.default_rng(0), mean=request.param * WATER)
    return Reducer(GEOMETRY).reduce(1, [frame], numbered(1)).bulk


@settings(deadline=None)
@given(st.integers(0, 60), st.integers(1, 255), st.integers(0, 30_000))
def test_damaged_pixels_never_crash(blob, place, flip, length):
    damaged = bytearray(blob)
    damaged[place] ^= flip
    try:
        assert decompress(bytes(damaged[:length]), GEOMETRY.shape).shape == GEOMETRY.shape
    except Corrupt as error:
        assert "frame" in str(error) or "format" in str(error)


def test_one_blank_in_a_thousand_keeps_its_pixels_in_every_pulse_slot():
    reducer = Reducer(tiled_geometry((16, 16), 0.1, 100, 9000))
    rows = reducer.reduce(3, np.zeros((60_000, 16, 16), np.uint16), numbered(60_000)).rows
    kept = rows["frame"][rows["pixel_bytes"] > 0]
    assert len(kept) == pytest.approx(60, abs=2) and len(set(kept % 10)) == 10


def test_the_checksum_follows_the_record_and_not_the_batch(rng):
    frames = np.array([hit(rng), hit(rng, 0), hit(rng, 0)])
    together = Reducer(GEOMETRY).reduce(1, frames[:2], numbered(2)).rows["checksum"]
    alone = [
        Reducer(GEOMETRY).reduce(1, [frames[i]], numbered(1, min(i, 1))).rows["checksum"][0] for i in range(3)
    ]
    assert list(together) == alone[:2] and alone[1] != alone[2]


def test_one_reducer_takes_16_then_32_then_8_bits(rng):
    reducer, frame = Reducer(GEOMETRY), hit(rng)
    assert len({reducer.reduce(1, [frame.astype(t)], numbered(1)).bulk for t in ("u2", "u4", "u1")}) == 1


def test_twenty_stuck_clusters_half_lit_on_odd_frames_give_no_hits_and_are_reported(rng):
    frames = rng.poisson(WATER, (48, 256, 256))
    places = scattered(rng, GEOMETRY.shape, 20).astype(int)
    for number, (column, row) in enumerate(places):
        frames[number % 2 :: 1 + number % 2, row : row + 2, column : column + 2 + number % 3 // 2] = 300
    frames[40] += hit(rng, 15, 0 * WATER)
    reducer = Reducer(GEOMETRY)
    batches = [reducer.reduce(1, frames[i : i + 16], numbered(16, i)) for i in (0, 16, 32)]
    rows = np.concatenate([batch.rows for batch in batches])
    assert [
        number
        for number, found in enumerate(found for batch in batches for found in findings(batch))
        if rows["n_peaks"][number] and not found & Finding.NOT_A_CRYSTAL
    ] == [40]
    assert rows["n_peaks"][40] == 15
    assert rows["n_hot"][:4].tolist() == [10, 20, 10, 20]
    assert findings(batches[0]) == [Finding.HOT_PIXELS, Finding.HOT_PIXELS | Finding.NOT_A_CRYSTAL] * 8
    assert reducer.alarms()[0].startswith("hot pixels: 20 ")


def test_a_crystal_that_stays_in_the_beam_is_not_taken_for_stuck_pixels(rng):
    frames = rng.poisson(add_spots(WATER, scattered(rng, GEOMETRY.shape, 12), 300), (100, 256, 256))
    reducer = Reducer(GEOMETRY)
    for first in range(0, 1000, 100):
        assert (reducer.reduce(1, frames, numbered(100, first)).rows["n_peaks"] >= 12).all()


def test_faint_stuck_clusters_that_make_every_frame_a_hit_are_learnt_in_the_end(rng):
    frames, reducer = rng.poisson(WATER, (100, 256, 256)), Reducer(GEOMETRY)
    for column, row in scattered(rng, GEOMETRY.shape, 20).astype(int):
        frames[:, row : row + 2, column : column + 2] += rng.integers(12, 30, (2, 2))
    hits = [
        (reducer.reduce(1, frames, numbered(100, first)).rows["n_found"] >= 12).any()
        for first in range(0, 500, 100)
    ]
    assert hits[0] and not hits[-1]


@pytest.mark.parametrize(
    ("rings_a", "finding"), [((3.90, 3.67, 3.44), Finding.ICE), ((4.6, 3.26, 2.9), Finding.SALT)]
)
def test_rings_are_kept_out_of_the_hit_count_but_a_crystal_among_them_is_not(rng, rings_a, finding):
    rings, *others = (add_spots(WATER, on_rings(rng, rings_a, count), 200) for count in (24, 17, 19))
    frames = [rng.poisson(rings), *rng.poisson(others), hit(rng, 14, rings), hit(rng, 14), hit(rng, 0)]
    records = Reducer(GEOMETRY).reduce(1, frames, numbered(6))
    assert findings(records) == [finding | Finding.NOT_A_CRYSTAL] * 3 + [finding, 0, 0]
    assert records.rows["pixel_bytes"][0] > 0


def screened_out(patterns):
    """For peak positions, which pass an edge node's memory in blocks of eight."""
    artefacts, screener, found = Artefacts(GEOMETRY), Screener(GEOMETRY), []
    for first in range(0, len(patterns), 8):
        block = patterns[first : first + 8]
        rows, peaks = np.zeros(len(block), ROW), np.zeros(sum(map(len, block)), PEAK)
        rows["n_peaks"], (peaks["fs"], peaks["ss"]) = list(map(len, block)), np.concatenate(block).T
        artefacts.flag_recurring(rows, peaks, 12)
        found += screener.screen(rows, GEOMETRY.q(peaks["fs"], peaks["ss"]), None, 12).tolist()
    return np.array(found) & Finding.NOT_A_CRYSTAL.value != 0


def powder(rng, rings_a):
    at = on_rings(rng, rng.choice(rings_a, count := rng.integers(12, 25)), count)
    return at + rng.normal(0, 0.1, at.shape)


def test_few_spots_on_each_of_six_rings_are_no_hit_and_no_weak_pattern_among_them_is_lost(rng):
    six = np.array([5.5, 4.6, 4.1, 3.26, 3.05, 2.82])
    patterns = []
    for rings_a in np.repeat([six, 1.07 * six], 5000, axis=0):  # The detector moves.
        salt, weak = powder(rng, rings_a), np.clip(rng.normal(127.5, 60, (12, 2)), 0, 255)
        patterns += salt, weak, np.concatenate([weak, salt])
    found = screened_out(patterns).reshape(-1, 3)
    assert found[:, 0].mean() > 0.98 and not found[:, 1:].any()


def test_radii_that_recur_at_low_resolution_are_not_held_against_a_hit(rng):
    def with_flags(flags, distance_mm):
        rows["flags"] = flags.value
        return Screener(GEOMETRY).screen(rows, GEOMETRY.q(*at.T, distance_mm), distance_mm, 12).tolist()

    rows, at = np.zeros(1, ROW), on_rings(rng, [5.5, 4.6, 4.1, 3.26, 3.05, 2.82], 12)
    rows["n_peaks"], known = 12, RowFlag.ARTEFACTS | RowFlag.KNOWN_RINGS
    assert with_flags(known, 100.0) == [Finding.SALT | Finding.NOT_A_CRYSTAL]
    assert with_flags(known, 500.0) == with_flags(RowFlag.ARTEFACTS, 100.0) == [0]


def test_one_frame_is_enough_for_ice_but_one_crystal_with_a_circle_of_spots_stays_a_hit(rng):
    ice = rng.poisson(add_spots(WATER, on_rings(rng, (3.90, 3.67, 3.44), 15), 200))
    assert findings(Reducer(GEOMETRY).reduce(1, [ice], numbered(1))) == [Finding.ICE | Finding.NOT_A_CRYSTAL]
    circles = rng.poisson(add_spots(WATER, on_rings(rng, [3.67], 15), 200), (5, 256, 256))
    assert findings(Reducer(GEOMETRY).reduce(1, circles, numbered(5))) == [Finding.ICE] * 5


def test_crystals_that_all_lie_along_one_axis_stay_hits_although_their_spots_lie_on_circles(rng):
    hkl = np.mgrid[-33:34, -33:34, -4:1].reshape(3, -1).T / [79.1, 79.1, 38.0]
    frames = []
    for angle in rng.uniform(0, 7, 30):
        q = Rotation.from_rotvec([*rng.normal(0, 1e-3, 2), 0]).apply(hkl)
        q = Rotation.from_rotvec([0, 0, angle]).apply(q)
        inverse_a = PHOTON_EV / 12398.42
        q = q[abs(np.linalg.norm(q + np.array([0, 0, inverse_a]), axis=1) - inverse_a) < 5e-4]
        at = np.column_stack(GEOMETRY.pixels(q[q[:, 2] < -0.01]))
        frames.append(
            rng.poisson(add_spots(WATER, rng.permutation(at[np.isfinite(at[:, 0])])[:24], 400, 0.6))
        )
    records = Reducer(GEOMETRY).reduce(1, frames, numbered(30))
    records.rows["flags"] |= (RowFlag.ARTEFACTS | RowFlag.KNOWN_RINGS).value  # As with real salt there too.
    assert (records.rows["n_peaks"] >= 12).all()
    assert not any(found & Finding.NOT_A_CRYSTAL for found in findings(records))


def test_a_streak_does_not_vouch_for_rings(rng):
    records = Reducer(GEOMETRY).reduce(
        1, [rng.poisson(add_spots(WATER, on_rings(rng, [4.6], 15), 200))], numbered(1)
    )
    records.rows["flags"] |= RowFlag.STREAK.value
    assert findings(records) == [Finding.SALT | Finding.STREAK]


def test_weak_patterns_are_never_screened_out_by_chance(rng):
    rows = np.zeros(200_000, ROW)
    rows["n_peaks"] = 12
    q = GEOMETRY.q(*np.clip(rng.normal(127.5, 60, (2, 12 * len(rows))), 0, 255))
    assert not (Screener(GEOMETRY).screen(rows, q, None, 12) & Finding.NOT_A_CRYSTAL.value).any()


def test_the_knots_of_a_streak_are_no_crystal(rng):
    lines = [
        [(127.5 + step, 127.5 + 0.4 * step) for step in range(first, 110, 11)] for first in (-110, -106, -103)
    ]
    records = Reducer(GEOMETRY).reduce(
        1, [rng.poisson(add_spots(WATER, at, 200)) for at in lines], numbered(3)
    )
    assert findings(records) == [Finding.STREAK | Finding.NOT_A_CRYSTAL] * 3


@pytest.mark.parametrize("drift", [0.4, 2.7, -1.3])
def test_pedestal_drift_is_reported_and_taken_off_the_stored_pixels(rng, drift):
    calibration = Calibration(
        np.full(GEOMETRY.shape, 1000), np.full(GEOMETRY.shape, 30_000 / PHOTON_EV), PHOTON_EV
    )
    photons = hit(rng)
    words = np.rint(1000 + 30 * (photons + drift) + rng.normal(0, 2.5, photons.shape)).astype(np.uint16)
    records = Reducer(GEOMETRY, calibration).reduce(1, [words], numbered(1))
    assert records.rows[["n_peaks", "offset"]].item() == pytest.approx((30, drift), abs=0.03)
    assert findings(records) == [Finding.PEDESTAL_DRIFT]
    assert (decompress(records.bulk, GEOMETRY.shape) == photons).all()


@pytest.mark.parametrize("word", [0, 65535])
def test_a_missing_module_is_reported(rng, word):
    frames = rng.poisson(WATER, (2, 256, 256)).astype(np.uint16)
    frames[1][GEOMETRY.panels[2].area] = word
    records = Reducer(GEOMETRY).reduce(1, frames, numbered(2))
    assert findings(records) == [0, Finding.DARK_MODULE] and records.rows["n_found"].max() <= 1


def test_the_jet_is_off_when_its_ring_goes_but_not_for_a_weak_pulse_or_a_sample_without_one(rng):
    dry = water(GEOMETRY, ring=0)
    frames = rng.poisson([WATER] * 10 + [0.2 * WATER] * 3 + [dry] * 4 + [WATER] * 2)
    reducer = Reducer(GEOMETRY)
    records = reducer.reduce(1, frames, numbered(19))
    assert findings(records) == [0] * 15 + [Finding.NO_JET] * 3 + [0]
    assert not Screener(GEOMETRY).screen(records.rows, np.empty((0, 3)), 300.0, 12).any()
    assert not any(findings(Reducer(GEOMETRY).reduce(1, rng.poisson([dry] * 20), numbered(20))))
    without = findings(reducer.reduce(1, [hit(rng, 30 * (i > 1), dry) for i in range(14)], numbered(14)))
    assert without == [0] * 2 + [Finding.NO_JET] * 10 + [0] * 2


def test_warnings_need_more_than_a_stray_frame():
    assert warnings_for({Finding.ICE: 2, Finding.NO_JET: 50}, 10_000, 200) == []
    warnings = warnings_for({Finding.ICE: 60, Finding.DARK_MODULE: 10_000}, 10_000, 200)
    assert [warning.split()[:2] for warning in warnings] == [["ice:", "30%"], ["detector:", "a"]]
    assert len(warnings_for({Finding.ICE: 1}, 1, 1)) == 1


def test_pedestals_come_from_darks_in_any_order_and_bad_pixels_are_masked(rng):
    truth = jungfrau(rng, (16, 16)).pedestal
    bits = np.array([0, 0x4000, 0xC000])
    darks = [
        (np.rint(rng.normal(truth[s], 10)) + bits[s]).astype(np.uint16) for s in rng.permutation(300) % 3
    ]
    for dark in darks:
        dark[3, 4] = 777
    pedestal = pedestals_from_darks(darks, 3)
    assert np.argwhere(np.isnan(pedestal).any(0)).tolist() == [[3, 4]]
    assert np.nanmax(np.abs(pedestal - truth)) < 5
    with pytest.raises(InputError, match="0 dark frames in gain stage G1"):
        pedestals_from_darks([dark for dark in darks if dark[0, 0] < 0x4000], 3)


def test_pedestals_of_whole_words_mean_the_same_and_files_are_checked(rng, tmp_path):
    plain = jungfrau(rng, (8, 8))
    Jungfrau(plain.pedestal + np.array([0, 0x4000, 0xC000])[:, None, None], plain.gain, 9000).save(
        tmp_path / "c"
    )
    assert read_calibration(tmp_path / "c").pedestal == pytest.approx(plain.pedestal, abs=0.01)
    np.savez(tmp_path / "d.npz", pedestal=plain.pedestal)
    with pytest.raises(InputError, match="gain"):
        read_calibration(tmp_path / "d.npz")


def test_a_calibration_without_a_version_opens_whole_and_a_later_version_is_refused(rng, tmp_path):
    (written := jungfrau(rng, (8, 8))).save(path := tmp_path / "c.npz")
    with np.load(path) as file:
        arrays = dict(file)
    assert arrays.pop("version") == 1
    np.savez(path, **arrays)  # As 0.1.0 wrote it.
    assert vars(read := read_calibration(path)).keys() == arrays.keys()
    assert all(np.array_equal(getattr(read, name), getattr(written, name)) for name in arrays)
    np.savez(path, version=3, other_arrays=0)
    with pytest.raises(InputError, match=r"version 3.*Upgrade"):
        read_calibration(path)
