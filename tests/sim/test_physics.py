import numpy as np
import pytest
from scipy import stats
from scipy.spatial.distance import pdist

from beamloop.science.cell import Cell, cell_parameters
from beamloop.sim.physics import canvases
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import MOVING, Truth
from beamloop.sim.scenario import parse_scenario

SMALL_POOL = 1 << 20


def truth_of(text):
    return Truth.scripted(parse_scenario("detector.rate_hz = 10000\n" + text))


def all_frames(truth):
    return truth.frames(0, truth.timing.end_tick)


def test_the_truth_is_the_same_in_any_pieces_and_any_order():
    text = """
        duration_s = 3
        sample = { wander_sigma = 0.3, dropout_gap_s = 0.5, dropout_s = 0.1, repeat_frames = 4 }
        setting = [{ at_s = 1, knob = "jet_um", value = 1, truth = { hit_prob = 0.5, wander_tau_s = 0.05 } }]
    """
    whole, other = all_frames(truth_of(text)), truth_of(text)
    pieces = [other.frames(first, first + 777) for first in reversed(range(0, 30000, 777))]
    assert np.array_equal(np.concatenate(pieces[::-1]), whole)
    assert not np.array_equal(all_frames(truth_of("seed = 1\n" + text))["crystals"], whole["crystals"])
    assert whole["setting"][[9999, 10000, 12999, 13001]].tolist() == [0, MOVING, MOVING, 1]


def test_shares_follow_the_sample():
    frames = all_frames(
        truth_of("""
            nodes.edge = 3
            traffic.lane_weights = [6, 3, 1]
            sample = { hit_prob = 0.2, multi_lattice_frac = 0.4, index_ok = [0.8, 0.3], repeat_frames = 3 }
        """)
    )
    hits = frames[frames["crystals"] > 0]
    assert len(hits) / len(frames) == pytest.approx(0.2, abs=0.006)
    assert np.bincount(hits["crystals"])[1:] / len(hits) == pytest.approx([0.6, 0.28, 0.12], abs=0.02)
    assert hits["indexable"][hits["crystals"] == 1].mean() == pytest.approx(0.8, abs=0.02)
    assert hits["indexable"][hits["crystals"] > 1].mean() == pytest.approx(0.3, abs=0.02)
    assert len(hits) / len(np.unique(hits["crystal"])) == pytest.approx(3, abs=0.1)
    assert np.bincount(frames["lane"]) / len(frames) == pytest.approx([0.6, 0.3, 0.1], abs=0.015)


def test_wander_has_its_spread_and_memory_and_dropouts_their_share():
    text = "duration_s = 400\nsample = { wander_sigma = 0.2, wander_tau_s = 0.1, dropout_gap_s = 0.9, dropout_s = 0.1 }"
    frames = all_frames(Truth.scripted(parse_scenario(text)))
    assert frames["jet"].mean() == pytest.approx(0.9, abs=0.015)
    assert not frames["crystals"][~frames["jet"]].any()
    both = frames["jet"][:-100] & frames["jet"][100:]
    now, later = np.log(frames["hit_prob"][:-100][both]), np.log(frames["hit_prob"][100:][both])
    assert np.exp(now).mean() == pytest.approx(0.1, rel=0.02)
    assert now.std() == pytest.approx(0.2, rel=0.05)
    assert np.corrcoef(now, later)[0, 1] == pytest.approx(np.exp(-1), abs=0.05)


def test_a_restart_numbers_frames_from_zero_and_the_counter_agrees():
    truth = truth_of("""
        duration_s = 2
        detector.first_frame_id = 5_000_000_000
        detector.train = { hz = 10, frames = 100, readout_ms = 50 }
        event = [{ kind = "detector_restart", at_s = 0.55, for_s = 0.5 }]
    """)
    frames = all_frames(truth)
    assert np.bincount(frames["series"]).tolist() == [600, 900]
    assert frames["frame"][[0, 599, 600]].tolist() == [5_000_000_000, 5_000_000_599, 0]
    for row in frames[::37]:
        assert truth.timing.counter(row["t"] + 1e-8) == (row["series"], row["frame"] + 1)


def calibrated(sensor, words):
    three = len(sensor.pedestal) == 3
    stage = (np.minimum(words >> 14, 2) * three)[None]
    adc = words & 0x3FFF if three else words
    pedestal, gain = (np.take_along_axis(table, stage, 0)[0] for table in (sensor.pedestal, sensor.gain))
    return (adc - pedestal) / (gain * sensor.photon_ev / 1000), stage


@pytest.mark.parametrize("stages", [1, 3])
def test_words_calibrate_to_the_photons_that_landed_and_can_be_made_again(stages):
    text = f"""
        sample.hit_prob = 0.5
        detector.gain_stages = {stages}
        detector.adu_per_photon = 30
        detector.pedestal_adu = [1000, 40]
        detector.read_noise_adu = 4
        detector.gain_spread = 0.03
        detector.masked_frac = 0.01
    """
    camera, again = (Camera(truth_of(text), SMALL_POOL) for _ in range(2))
    frames, stages_seen = camera.truth.frames(0, 20), set()
    for words, photons in zip(camera.render(frames), camera.photons(frames), strict=True):
        measured, stage = calibrated(camera.sensor, words)
        assert np.array_equal(photons < 0, camera.sensor.mask)
        assert np.abs(measured - photons)[photons >= 0].max() < 1.2
        stages_seen |= set(np.unique(stage))
    assert (1 in stages_seen) == (stages == 3)
    assert np.array_equal(camera.render(frames), again.render(frames[::-1])[::-1])


def test_the_background_is_poisson_with_a_ring_at_its_place():
    camera = Camera(truth_of("sample = { hit_prob = 0, background_photons = 0.5, solvent_ring_photons = 4 }"))
    photons = np.array(camera.photons(camera.truth.frames(0, 40)))
    ss, fs = np.indices(camera.sensor.shape)
    d_a = 1 / np.linalg.norm(camera.sensor.geometry.q(fs, ss), axis=-1)
    flat = photons[:, d_a > 9].ravel()
    assert np.bincount(flat)[:5] / len(flat) == pytest.approx(stats.poisson.pmf(range(5), 0.5), abs=0.003)
    ring = photons[:, np.abs(d_a - 3.2) < 0.02]
    assert (ring.mean(), ring.var()) == pytest.approx((4.5, 4.5), rel=0.03)


@pytest.mark.parametrize(
    ("cell", "group"),
    [
        ([79.1, 79.1, 38, 90, 90, 90], "P43212"),
        ([103, 103, 103, 90, 90, 90], "I23"),
        ([90, 45, 60, 90, 105, 90], "C2"),
    ],
)
def test_spots_lie_on_the_lattice_only_if_the_hit_is_indexable(cell, group):
    text = f"sample = {{ hit_prob = 0.9, cell = {cell}, space_group = '{group}', d_min_a = 2.5 }}"
    camera = Camera(truth_of(text), SMALL_POOL)
    frames = camera.truth.frames(0, 300)
    hits = frames[frames["crystals"] > 0]
    patterns = camera.patterns(hits)
    for row, (spots, bases) in zip(hits, patterns, strict=True):
        q = camera.sensor.geometry.q(spots[:, 0], spots[:, 1])
        assert len(spots) >= 12 and pdist(spots[:, :2]).min() >= 4.5
        assert np.linalg.norm(q, axis=1).max() < 1 / 2.48
        assert len(bases) == row["indexable"]
        for basis in bases:
            hkl = q @ basis.T
            assert np.linalg.norm((hkl - np.rint(hkl)) @ np.linalg.inv(basis).T, axis=1).max() < 0.003
            assert Cell.from_space_group(cell, group).allows(np.rint(hkl)).all()
            assert cell_parameters(basis) == pytest.approx(cell) and np.linalg.det(basis) > 0
    assert np.median([len(pattern.spots) for pattern in patterns]) == pytest.approx(45, rel=0.12)
    heights = [pattern.bases[0, 0, 2] / cell[0] for pattern in patterns if len(pattern.bases)]
    assert stats.kstest(heights, "uniform", (-1, 2)).pvalue > 0.001


def test_events_mark_their_frames_and_no_others():
    camera = Camera(
        truth_of("""
            detector.modules = [2, 2]
            detector.adu_per_photon = 10
            detector.pedestal_adu = [100, 0]
            sample = { hit_prob = 0, background_photons = 0, solvent_ring_photons = 0.01 }
            event = [
              { at_s = 1, for_s = 1, kind = "ice", frame_prob = 1, spots = 9, d_a = [3.9] },
              { at_s = 2, for_s = 1, kind = "hot_pixels", count = 7, module = 3 },
              { at_s = 3, for_s = 1, kind = "module_missing", module = 1 },
              { at_s = 4, for_s = 1, kind = "pedestal_drift", adu = 40 },
              { at_s = 5, for_s = 1, kind = "streak" },
              { at_s = 6, for_s = 1, kind = "beam_off" },
            ]
        """),
        SMALL_POOL,
    )
    frames = all_frames(camera.truth)[5000:80000:10000]
    before, ice, hot, missing, drift, streak, dark, after = camera.render(frames)
    assert before.max() < 150 and after.max() < 150
    ss, fs = np.nonzero(ice > 200)
    assert 1 / np.linalg.norm(camera.sensor.geometry.q(fs, ss), axis=1) == pytest.approx(3.9, rel=0.03)
    assert (hot > 200).sum() == (hot[128:, 128:] > 200).sum() == 7
    assert (missing == 0xFFFF).sum() == (missing[:128, 128:] == 0xFFFF).sum() == 128 * 128
    assert np.median(drift) == 120
    assert (streak > 200).any(axis=0).sum() > 100 and streak[126:130, 126:130].max() > 200
    assert (dark == 100).all() and frames["beam"].tolist() == [True] * 6 + [False, True]


@pytest.mark.parametrize(
    ("module", "rises"), [("", [20] * 4), (", module = 0", [20, 0, 0, 0]), (", module = 3", [0, 0, 0, 20])]
)
def test_a_pedestal_drifts_in_the_module_that_its_event_names_or_else_in_all(module, rises):
    truth = truth_of(f"""
        detector.modules = [2, 2]
        detector.adu_per_photon = 10
        detector.pedestal_adu = [100, 0]
        sample = {{ hit_prob = 0, background_photons = 0, solvent_ring_photons = 0 }}
        event = [{{ at_s = 4, for_s = 1, kind = "pedestal_drift", adu = 40{module} }}]
    """)
    camera = Camera(truth, SMALL_POOL)
    (words,) = camera.render(truth.frames(45000, 45001))
    assert [np.unique(words[camera.sensor.module(number)]).item() - 100 for number in range(4)] == rises


def test_large_frames_are_the_same_when_sent_as_a_list():
    truth = truth_of("detector.shape = [1024, 512]\ndetector.pixel_mm = 0.1\nsample.hit_prob = 0.5")
    camera, frames = Camera(truth, SMALL_POOL), truth.frames(0, 12)
    images = camera.render_to_send(frames)
    assert isinstance(images, list)
    assert 0 < np.count_nonzero(frames["crystals"]) < len(frames)
    assert np.array_equal(images, camera.render(frames))


@pytest.mark.parametrize("most_bytes", [3 << 20, 1 << 30])
def test_a_hit_keeps_no_spot_of_an_earlier_one_and_stays_as_it_is_while_any_view_of_it_is_held(
    monkeypatch, most_bytes
):
    monkeypatch.setattr(canvases, "_MOST_BYTES", most_bytes)
    truth = truth_of("""
        detector.shape = [1024, 512]
        detector.pixel_mm = 0.1
        sample.hit_prob = 0.8
        event = [{ at_s = 0, for_s = 9, kind = "ice", frame_prob = 0.1 }]
    """)
    camera, held = Camera(truth, SMALL_POOL), []
    camera.warm_up_to_send()
    for first in range(0, 240, 4):
        frames = truth.frames(first, first + 4)
        held = [*held[-2:], ([image.ravel()[1:] for image in camera.render_to_send(frames)], frames)]
        views, oldest = held[0]
        assert np.array_equal(views, camera.render(oldest).reshape(4, -1)[:, 1:])


def test_a_distance_error_moves_the_spots_and_not_the_geometry():
    camera = Camera(
        truth_of("sample = { hit_prob = 0.9, index_ok = [1, 1], distance_error = 0.03 }"), SMALL_POOL
    )
    frames, geometry = camera.truth.frames(0, 20), camera.sensor.geometry
    for spots, (basis,) in camera.patterns(frames[frames["crystals"] > 0]):
        told, true = (
            geometry.q(spots[:, 0], spots[:, 1], geometry.distance_mm * it) @ basis.T for it in (1, 1.03)
        )
        assert np.abs(true - np.rint(true)).max() < 0.25 < np.abs(told - np.rint(true)).max()


def brightness_and_truth(sample, tag=0):
    """The photons and the true intensity of each spot at low resolution, with each crystal's scale taken out."""
    text = f"sample = {{ hit_prob = 0.9, index_ok = [1, 1], {sample} }}\n"
    camera = Camera(truth_of(text + "tags = { names = ['dark', 'light'], by = 'frame' }"), SMALL_POOL)
    frames, photons, indices = camera.truth.frames(0, 200), [], []
    for spots, (basis,) in camera.patterns(frames[(frames["crystals"] > 0) & (frames["tag"] == tag)]):
        q = camera.sensor.geometry.q(spots[:, 0], spots[:, 1])
        low = np.linalg.norm(q, axis=1) < 1 / 4
        photons.append(spots[low, 2] / spots[low, 2].mean())
        indices.append(np.rint(q[low] @ basis.T).astype(int))
    return np.concatenate(photons), [camera.intensities(np.concatenate(indices), each) for each in (0, 1)]


@pytest.mark.parametrize("sample", ["all_reflections = false", "all_reflections = true"])
def test_spots_follow_the_structure_factors_of_their_tag(sample):
    for tag in 0, 1:
        photons, truths = brightness_and_truth(f"{sample}, tag_difference.light = 1", tag)
        assert np.corrcoef(photons, truths[tag])[0, 1] > 0.4
        assert abs(np.corrcoef(photons, truths[1 - tag])[0, 1]) < 0.1


def test_structure_factors_have_the_symmetry_and_no_more():
    text = "sample = { cell = [80, 80, 40, 90, 90, 120], space_group = 'P6' }"
    camera, hkl = Camera(truth_of(text), SMALL_POOL), np.random.default_rng(0).integers(1, 30, (3000, 3))
    (h, k, last), own = hkl.T, camera.intensities(hkl)
    assert stats.kstest(own, "expon").pvalue > 0.001
    for mate in (-k, h + k, last), (-h, -k, -last), (h, k, -last):
        assert np.array_equal(camera.intensities(np.stack(mate, 1)), own)
    assert abs(np.corrcoef(camera.intensities(hkl[:, [1, 0, 2]]), own)[0, 1]) < 0.1
