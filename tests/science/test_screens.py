"""The screens must let unusual crystals through, and catch artefacts and drift on unusual detectors."""

import asyncio
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from beamloop.config.detector import DetectorConfig, Thresholds
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.model.entries import Mark
from beamloop.model.epochs import LEAST_SCREENING, SCREENING, Epoch
from beamloop.model.indexing import Indexing
from beamloop.model.records import PEAK, ROW, Kind, Records, RowFlag
from beamloop.model.results import Verdict
from beamloop.science.calibration import Calibration
from beamloop.science.geometry import EV_ANGSTROM, tiled_geometry
from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from beamloop.science.reduction.history import Artefacts
from beamloop.science.screening.screening import Finding, Screener
from beamloop.verdicts.shift.comparability import NOT_COMPARABLE, Indexed, as_far_as_alike, comparable
from tests.control.bench import Bench
from tests.science.frames import PHOTON_EV, add_spots, detector, numbered, scattered, water

SMALL = detector(modules=(2, 2))
LARGE = tiled_geometry((2048, 2048), 0.075, 150, PHOTON_EV)
K = PHOTON_EV / EV_ANGSTROM
SALT_A = 5.23, 4.39, 4.33, 3.89, 3.14, 3.05, 3.0, 2.65, 2.52, 2.32


@pytest.fixture
def rng():
    return np.random.default_rng(2)


def findings_of(geometry, patterns, distance_mm=None):
    """For peak positions, which pass an edge node's memory one frame at a time."""
    artefacts, screener, findings = Artefacts(geometry), Screener(geometry), []
    for at in patterns:
        rows, peaks = np.zeros(1, ROW), np.zeros(len(at), PEAK)
        rows["n_peaks"], (peaks["fs"], peaks["ss"]) = len(at), at.T
        artefacts.flag_recurring(rows, peaks, 12)
        findings.extend(screener.screen(rows, geometry.q(*at.T, distance_mm), distance_mm, 12))
    return np.array(findings)


def are_hits(geometry, patterns, distance_mm=None):
    return findings_of(geometry, patterns, distance_mm) & Finding.NOT_A_CRYSTAL.value == 0


def on_detector(geometry, q, distance_mm=None):
    at = np.column_stack(geometry.pixels(q, distance_mm))
    return at[np.isfinite(at[:, 0])]


def salt(rng, geometry, distance_mm=None):
    q, angle = 1 / rng.choice(SALT_A, 120), rng.uniform(0, 2 * np.pi, 120)
    along = -q * q / (2 * K)
    across = np.sqrt(q * q - along * along)
    vectors = np.stack([across * np.cos(angle), across * np.sin(angle), along], 1)
    return on_detector(geometry, vectors, distance_mm)[:30] + rng.normal(0, 0.1, (30, 2))


def tilted(degrees=15):
    (panel,), tilt = LARGE.panels, np.radians(degrees)
    turned = replace(panel, fs=(np.cos(tilt), 0.0, np.sin(tilt)), offset_m=-1024 * np.sin(tilt) * 75e-6)
    return replace(LARGE, panels=(turned,), distance_mm=100.0)


@pytest.mark.parametrize("edge_a", [281, 400])
def test_plates_of_a_large_cell_are_no_salt(rng, edge_a):
    basis = np.array([[edge_a, 0, 0], [-edge_a / 2, edge_a * 0.75**0.5, 0], [0, 0, 165]])
    lattice = np.mgrid[-50:51, -50:51, -3:1].reshape(3, -1).T @ np.linalg.inv(basis).T
    lattice = lattice[(np.linalg.norm(lattice, axis=1) < 1 / 8) & (np.linalg.norm(lattice, axis=1) > 1 / 100)]
    patterns = []
    for angle in rng.uniform(0, 7, 40):
        q = (Rotation.from_rotvec([*rng.normal(0, 2e-3, 2), 0]) * Rotation.from_rotvec([0, 0, angle])).apply(
            lattice
        )
        nearest = abs(np.linalg.norm(q + np.array([0, 0, K]), axis=1) - K).argsort()[:40]
        patterns.append(on_detector(LARGE, q[nearest]) + rng.normal(0, 0.05, (40, 2)))
    assert are_hits(LARGE, patterns).all()


def plates(rng, geometry, distance_mm=None):
    lattice = np.mgrid[-43:44, -43:44, -29:30].reshape(3, -1).T / (150, 150, 100)
    lattice = lattice[(np.linalg.norm(lattice, axis=1) < 1 / 3.5) & (np.linalg.norm(lattice, axis=1) > 0.02)]
    patterns = []
    for angle in rng.uniform(0, 7, 60):
        turn = Rotation.from_rotvec([*rng.normal(0, 2e-3, 2), 0]) * Rotation.from_rotvec([0, 0, angle])
        q = turn.apply(lattice)
        nearest = abs(np.linalg.norm(q + np.array([0, 0, K]), axis=1) - K).argsort()[: rng.integers(15, 70)]
        at = on_detector(geometry, q[nearest], distance_mm)
        patterns.append(at + rng.normal(0, 0.05, at.shape))
    return patterns


@pytest.mark.parametrize("distance_mm", [70.0, 55.0, 42.0])
def test_plates_on_a_close_and_steeply_tilted_detector_are_no_salt(rng, distance_mm):
    steep = tilted(30)
    panel = replace(steep.panels[0], corner=(-1024 * np.cos(np.radians(30)), steep.panels[0].corner[1]))
    geometry = replace(steep, panels=(panel,), distance_mm=distance_mm)
    assert are_hits(geometry, plates(rng, geometry)).all()


def test_plates_are_no_salt_on_a_tilted_detector_that_has_moved_very_close(rng):
    assert are_hits(tilted(30), plates(rng, tilted(30), 55.0), 55.0).all()


def test_plates_bring_no_warning_of_salt_but_salt_on_them_does(rng):
    patterns = plates(rng, LARGE)
    assert not findings_of(LARGE, patterns).any()
    salted = [rng.permutation(np.concatenate([at[:15], salt(rng, LARGE)])) for at in patterns]
    assert (findings_of(LARGE, salted) & Finding.SALT.value != 0).mean() > 0.7


def test_plates_with_salt_in_the_same_frame_pass_the_screen(rng):
    """Weaker ones need the indexer: see tests/ledger/test_rechecks.py."""
    patterns = [at[:25] for _ in range(3) for at in plates(rng, LARGE)]
    assert are_hits(LARGE, [np.concatenate([salt(rng, LARGE), at]) for at in patterns]).mean() > 0.9


def test_weak_patterns_that_lie_close_around_the_beam_are_no_salt(rng):
    patterns = []
    for count in rng.integers(13, 40, 300):
        places = 75 * np.sqrt(rng.uniform(0.02, 1, count)) * np.exp(1j * rng.uniform(0, 2 * np.pi, count))
        patterns.append(1023.5 + np.column_stack([places.real, places.imag]))
    assert are_hits(LARGE, patterns, 30.0).all()


def test_salt_on_a_tilted_detector_is_no_hit(rng):
    assert are_hits(tilted(), [salt(rng, tilted()) for _ in range(60)]).sum() <= 8


def test_salt_on_a_tilted_detector_that_has_moved_is_no_hit(rng):
    assert are_hits(tilted(), [salt(rng, tilted(), 150.0) for _ in range(60)], 150.0).sum() <= 8


@pytest.mark.parametrize("distance_mm", [55.0, 70.0])
def test_salt_on_a_steeply_tilted_detector_that_has_moved_very_close_is_no_hit(rng, distance_mm):
    assert (
        are_hits(tilted(30), [salt(rng, tilted(30), distance_mm) for _ in range(200)], distance_mm).sum()
        <= 16
    )


def test_salt_among_crystals_is_no_hit_soon_after_a_detector_with_a_step_moves(rng):
    near, far = (flat := tiled_geometry((2048, 2048), 0.075, 150, PHOTON_EV, (2, 1))).panels
    geometry = replace(flat, panels=(near, replace(far, offset_m=0.01)))
    before = [salt(rng, geometry) for _ in range(100)]
    after = [rng.uniform(300, 1700, (30, 2)) if n % 4 else salt(rng, geometry, 90.0) for n in range(200)]
    hits = are_hits(geometry, before + after, 90.0)[100:].reshape(-1, 4)
    assert not hits[25:, 0].any() and hits[:, 1:].all()


def test_salt_in_one_hit_in_five_hundred_is_no_hit(rng):
    patterns = [
        rng.uniform(300, 1700, (30, 2)) if number % 500 else salt(rng, LARGE) for number in range(2001)
    ]
    hits = are_hits(LARGE, patterns)
    assert not hits[-1] and hits[np.arange(2001) % 500 > 0].all()


def knots(angle):
    return 1023.5 + np.arange(-390, 400, 60)[:, None] * np.array([np.cos(angle), np.sin(angle)])


@pytest.mark.parametrize("angles", [[0.3], [0.3, 0.9], [0.3, 0.3 + np.pi / 2]])
def test_the_steady_knots_of_one_streak_or_two_are_no_hit_but_a_crystal_among_them_is(rng, angles):
    steady = np.concatenate([knots(angle) for angle in angles])
    blanks = [steady + rng.normal(0, 0.1, steady.shape) for _ in range(20)]
    crystals = [np.concatenate([at, rng.uniform(300, 1700, (12, 2))]) for at in blanks]
    hits = are_hits(LARGE, blanks + crystals)
    assert not hits[3:20].any() and hits[20:].all()


@pytest.mark.parametrize("behind_m", [0.5, 2.0])
def test_the_knots_of_a_streak_are_no_hit_on_a_detector_with_a_small_panel_far_behind(rng, behind_m):
    (front,) = LARGE.panels
    back = replace(front, name="back", rows=range(2048, 2112), columns=range(64), corner=(-32, 20))
    geometry = replace(LARGE, panels=(front, replace(back, offset_m=behind_m)))
    patterns = []
    for angle in rng.normal(0.3, 0.02, 60):
        knots = (np.r_[-10:0, 1:11] * 40 + rng.uniform(-12, 12, 20)) * np.exp(1j * angle)
        patterns.append(1023.5 + np.column_stack([knots.real, knots.imag]) + rng.normal(0, 0.5, (20, 2)))
    assert not are_hits(geometry, patterns)[10:].any()


def test_a_row_of_the_release_before_keeps_the_finding_that_its_results_rest_on():
    at, rows = np.concatenate([knots(0.3), knots(1.4)]), np.zeros(1, ROW)
    rows["n_peaks"], rows["flags"] = len(at), (RowFlag.HIT | RowFlag.ARTEFACTS).value
    assert not Screener(LARGE).screen(rows, LARGE.q(*at.T), None, 12)[0] & Finding.NOT_A_CRYSTAL


@pytest.mark.parametrize("salted", [False, True])
def test_an_epoch_that_was_stored_before_the_rules_changed_keeps_its_hits(rng, salted):
    geometry = LARGE if salted else replace(tilted(30), distance_mm=55.0)
    patterns = [np.concatenate([salt(rng, LARGE), at[:25]]) if salted else at for at in plates(rng, geometry)]
    rows, peaks = np.zeros(len(patterns), ROW), np.zeros(sum(map(len, patterns)), PEAK)
    rows["n_peaks"], rows["monitor"] = [*map(len, patterns)], 1
    rows["flags"] = RowFlag.HIT | RowFlag.ARTEFACTS | RowFlag.FULL_TRIAL | RowFlag.KNOWN_RINGS * salted
    peaks["fs"], peaks["ss"] = np.concatenate(patterns).T
    records, reader = (
        Records(Kind.FRAMES, 1, rows, peaks),
        FrameClassifier(geometry, "", DetectorConfig("g", 100.0)),
    )

    def hits(epoch):
        return np.count_nonzero(reader.marks(records, epoch, reader.vectors(records, epoch)) & Mark.HIT.value)

    stored = b'{"number": 0, "kind": "steady", "run": 1, "first_frame": 0, "end_frame": 60, "setting": {}}'
    assert hits(msgspec.json.decode(stored, type=Epoch)) == (0 if salted else 29)  # As they were published.
    bench = Bench()
    bench.run(lambda: asyncio.sleep(0))
    assert hits(Epoch(0, "steady", 1, 0, 60, {}, screening=bench.map.current.screening)) >= (
        40 if salted else 60
    )


@pytest.mark.parametrize("earlier", [msgspec.UNSET, 1])
def test_an_older_experiment_takes_the_new_rules_and_no_verdict_is_made_of_that(monkeypatch, earlier):
    monkeypatch.setattr("beamloop.control.agent.timeline.SCREENING", earlier)
    bench = Bench()

    async def story():
        monkeypatch.undo()
        epochs = bench.map.current, *[await bench.change(set={"jet_um": it}) for it in (5.0, 6.0)]
        assert [bench.map.epochs[it.number].screening for it in epochs] == [
            earlier,
            LEAST_SCREENING,
            LEAST_SCREENING,
        ]
        old, new, newer = map(Indexed.of, epochs)
        better = Verdict(0, "better", "better", "better", "better")
        across = as_far_as_alike(better, old, new)
        assert across == Verdict(0, headline=NOT_COMPARABLE, detail=across.detail)
        assert not comparable(old, new, ["hit_rate", "index_rate", "yield"])
        assert as_far_as_alike(better, new, newer) == better

    bench.run(story)


def test_a_crystal_of_one_pixel_spots_may_stay_for_a_dose_series(rng):
    reducer = Reducer(SMALL, thresholds=Thresholds(lone_pixels=True))
    mean = add_spots(water(SMALL), scattered(rng, SMALL.shape, 30).round(), 200, 0.1)
    for first in range(0, 100, 10):
        rows = reducer.reduce(1, rng.poisson(mean, (10, *SMALL.shape)), numbered(10, first)).rows
        assert (rows["n_found"] >= 30).all()


@pytest.mark.parametrize("width", [0.2, 0.25])
def test_a_crystal_with_sharp_spots_may_stay_for_good(rng, width):
    mean, reducer = (
        add_spots(np.full(SMALL.shape, 0.1), scattered(rng, SMALL.shape, 30), 1000, width),
        Reducer(SMALL),
    )
    for first in range(0, 800, 20):
        rows = reducer.reduce(1, rng.poisson(mean, (20, *SMALL.shape)), numbered(20, first)).rows
        assert (rows["n_found"] >= 12).all()


def test_stuck_clusters_of_any_heights_are_not_taken_for_sharp_spots(rng):
    mean, reducer = np.full(SMALL.shape, 0.1), Reducer(SMALL)
    for column, row in scattered(rng, SMALL.shape, 60).astype(int):
        mean[row : row + 2, column : column + 2] = 10 ** rng.uniform(1, 3.5, (2, 2))
    for first in range(0, 400, 20):
        rows = reducer.reduce(1, rng.poisson(mean, (20, *SMALL.shape)), numbered(20, first)).rows
    assert (rows["n_found"] < 12).all()


@pytest.mark.parametrize(
    "drifts", [(0, 0, 0, 0), (0.45, 0, 0, 0), (0.4, -0.4, 0.4, -0.4), (0.3, 0.3, -0.2, 0.3)]
)
def test_a_module_s_own_drift_is_reported_and_taken_off_its_stored_pixels(rng, drifts):
    geometry = tiled_geometry((256, 200), 0.4, 100, PHOTON_EV, (2, 2))
    calibration = Calibration(
        np.full(geometry.shape, 1000), np.full(geometry.shape, 3e5 / PHOTON_EV), PHOTON_EV
    )
    photons = rng.poisson(add_spots(water(geometry) / 2, scattered(rng, geometry.shape, 30), 200))
    drift = np.array(drifts)[geometry.panel_map]
    words = np.rint(1000 + 300 * (photons + drift + rng.normal(0, 0.08, photons.shape))).astype("u2")
    records = Reducer(geometry, calibration).reduce(1, [words], numbered(1))
    (found,) = Screener(geometry).screen(
        records.rows, geometry.q(records.details["fs"], records.details["ss"]), None, 12
    )
    assert found == Finding.PEDESTAL_DRIFT * any(drifts)
    # Where most modules have drifted, and apart, a whole photon may be left. It adds to no spot.
    left = decompress(records.bulk, geometry.shape) - photons
    assert not any(np.ptp(left[panel.area]) for panel in geometry.panels)
    assert abs(left).max() <= all(drifts)


@pytest.mark.xfail(strict=True, reason="Hits are screened with the geometry that their epoch opened with.")
def test_salt_that_a_wrong_centre_let_through_is_no_hit_once_the_geometry_is_corrected(rng):
    (panel,) = LARGE.panels
    wrong = replace(LARGE, panels=(replace(panel, corner=(panel.corner[0] + 30, panel.corner[1])),))
    rows, peaks, artefacts = np.zeros(50, ROW), np.zeros((50, 30), PEAK), Artefacts(wrong)
    rows["flags"], rows["n_peaks"], rows["monitor"], rows["photon_ev"] = RowFlag.HIT, 30, 1, np.nan
    for place, own in enumerate(peaks):
        own["fs"], own["ss"] = salt(rng, LARGE).T
        artefacts.flag_recurring(rows[place : place + 1], own, 12)
    reader, records = (
        FrameClassifier(wrong, "", DetectorConfig("", 100)),
        Records(Kind.FRAMES, 1, rows, peaks.ravel()),
    )
    reader.geometries = {"right": LARGE.text()}
    epoch = Epoch(
        0,
        "steady",
        1,
        0,
        50,
        {},
        screening=SCREENING,
        indexing=Indexing(geometry="right"),
        superseded=((Indexing(), ""),),
    )
    assert (reader.marks(records, epoch, reader.vectors(records, epoch)) & Mark.HIT.value != 0).sum() <= 5
