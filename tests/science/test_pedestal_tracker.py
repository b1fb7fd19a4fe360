"""A drift within a module hides no weak spots once the reducer has seen it. Light never passes for such a drift."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy import ndimage

from beamloop.config.detector import Thresholds
from beamloop.science.calibration import BurstCalibration, Calibration
from beamloop.science.reducer import Reducer
from tests.science.frames import PHOTON_EV, add_spots, jungfrau, jungfrau_words, numbered, scattered, water
from tests.science.test_drifted_pedestal import MODULES

FLAT, FAINT = np.ones(MODULES.shape), water(MODULES, 0.01, 0.02)
ROWS, COLUMNS = np.indices(MODULES.shape)
PART = ROWS < 45
CALIBRATION = Calibration(2000 * FLAT, 3e5 / PHOTON_EV * FLAT, PHOTON_EV)
RATE_HZ = 10  # So slow that the tracker looks at every second frame.
SETTLED = 150  # Frames in which it notices a drift and measures it.


class Detector:
    def __init__(self, calibration=CALIBRATION):
        self.rng, self.n_frames = np.random.default_rng(0), 0
        self.reducer = Reducer(MODULES, calibration, rate_hz=RATE_HZ)

    def words(self, photons, drift):
        return np.rint(2000 + 300 * self.rng.normal(photons + drift, 0.04)).astype("u2")

    def take(self, words):
        self.n_frames += 1
        return self.reducer.reduce(1, [words], numbered(1, self.n_frames))

    def run(self, mean, drift, n_frames=SETTLED):
        """Returns how many peaks each frame gave."""
        frames = (self.words(self.rng.poisson(mean), drift) for _ in range(n_frames))
        return np.array([self.take(words).rows["n_found"].item() for words in frames])

    def weak_spots_found(self, drift, background=FAINT):
        rng = np.random.default_rng(1)
        patterns = [add_spots(background, scattered(rng, MODULES.shape, 30), 12) for _ in range(8)]
        frames = [self.words(rng.poisson(pattern), drift) for pattern in patterns]
        return sum(self.take(words).rows["n_found"].item() for words in frames)

    def has_noticed(self):
        return any(alarm.startswith("pedestal:") for alarm in self.reducer.alarms())


DRIFTS = {
    "part": 0.9 * PART,
    "low part": -0.6 * PART,
    "large step": 3.3 * PART,
    "patch": 0.5 * ((abs(ROWS - 30) < 17) & (abs(COLUMNS - 90) < 21)),
    "slope": COLUMNS / 100,
    "part of drifted modules": 1.2 + 0.9 * PART,
}


@pytest.mark.parametrize("drift", DRIFTS.values(), ids=DRIFTS)
def test_the_drift_of_a_part_of_a_module_hides_no_weak_spots(drift):
    detector = Detector()
    detector.run(FAINT, drift)
    assert detector.weak_spots_found(drift) == pytest.approx(Detector().weak_spots_found(0), rel=0.05)
    assert detector.run(FAINT, drift, 100).sum() <= 10
    assert detector.has_noticed()


@pytest.mark.parametrize("drift", [0.9, -0.9, 3])
@pytest.mark.parametrize("ring", [1, 3])
def test_a_drift_that_crosses_a_bright_ring_makes_no_hit(drift, ring):
    detector, mean = Detector(), water(MODULES, 0.02, ring)
    detector.run(mean, drift * PART)
    assert detector.has_noticed()
    assert detector.run(mean, drift * PART, 100).mean() < 0.5


def test_a_pedestal_that_moves_on_or_goes_back_is_followed():
    detector, due = Detector(), Detector().weak_spots_found(0)
    for drift in 0.9 * PART, 1.5 * (COLUMNS < 40), 0:
        detector.run(FAINT, drift, 2 * SETTLED)
        assert detector.weak_spots_found(drift) == pytest.approx(due, rel=0.05)
    assert not detector.has_noticed()


@pytest.mark.parametrize("before", [0.9 * PART, -0.6 * PART, 3.3 * PART, DRIFTS["patch"]])
@pytest.mark.parametrize("background", [FAINT, water(MODULES, 0.02, 1)], ids=["faint", "ring"])
def test_a_step_that_jumps_back_costs_not_one_peak(before, background):
    detector = Detector()
    detector.run(background, before)
    assert detector.has_noticed()
    patterns = [add_spots(background, scattered(detector.rng, MODULES.shape, n), 12) for n in (30, 0) * 8]
    frames = [detector.words(detector.rng.poisson(pattern), 0) for pattern in patterns]
    tracked, fresh = (source.reducer.find_peaks(frames) for source in (detector, Detector()))
    assert [peaks.tolist() for peaks in tracked] == [peaks.tolist() for peaks in fresh]


def test_a_pedestal_that_keeps_jumping_is_measured_as_soon_as_ever():
    detector = Detector()
    for turn in range(12):
        detector.run(FAINT, 0.9 * (PART if turn % 2 else COLUMNS < 40), 96)
    detector.run(FAINT, drift := 1.5 * (COLUMNS > 100), 2 * SETTLED)
    assert detector.weak_spots_found(drift) == pytest.approx(Detector().weak_spots_found(0), rel=0.05)


def test_a_drift_is_measured_though_every_frame_is_a_hit():
    detector = Detector()
    for _ in range(SETTLED):
        assert (
            detector.run(add_spots(FAINT, scattered(detector.rng, MODULES.shape, 30), 200), 0.9 * PART, 1)
            > 20
        )
    assert detector.weak_spots_found(0.9 * PART) == pytest.approx(Detector().weak_spots_found(0), rel=0.05)


@pytest.mark.parametrize("blur", [0.7, 2])
@pytest.mark.parametrize("ring", [0.6, 3])
def test_a_ring_of_blurred_photons_does_not_pass_for_a_drift(blur, ring):
    detector, mean = Detector(), water(MODULES, ring / 20, ring)
    for _ in range(2 * SETTLED):
        detector.take(
            detector.words(ndimage.gaussian_filter(detector.rng.poisson(mean).astype(float), blur), 0)
        )
        assert not detector.has_noticed()


def test_stored_pixels_and_drifts_do_not_depend_on_the_tracker_even_when_it_is_wrong():
    detector, module_drift = Detector(), 0.6 * (MODULES.panel_map == 3)
    detector.run(FAINT, 0.9 * PART)
    pattern = add_spots(FAINT, scattered(detector.rng, MODULES.shape, 30), 200)
    for drift in 0, module_drift, 0.9 * PART:
        words = detector.words(detector.rng.poisson(pattern), drift)
        tracked, fresh = detector.take(words), Detector().take(words)
        assert detector.has_noticed() and tracked.rows["pixel_bytes"].item()
        assert bytes(tracked.bulk) == bytes(fresh.bulk)
        assert tracked.rows["offset"] == fresh.rows["offset"]


PULSES = {
    "steady": lambda rng, _: 1,
    "flickering": lambda rng, _: rng.exponential(),
    "alternating": lambda _, frame: frame % 2,
    "in trains": lambda _, frame: frame % 10 < 7,
    "attenuated": lambda _, frame: 1 if frame < 70 else 0.05,
}


@pytest.mark.parametrize("pulses", PULSES.values(), ids=PULSES)
@pytest.mark.parametrize("blur", [0, 0.35])
@pytest.mark.parametrize("ring", [0.6, 3, 20])
def test_light_and_shadows_do_not_pass_for_a_drift(pulses, blur, ring):
    detector, mean = Detector(), water(MODULES, ring / 20, ring) * np.where(PART, 0.1, 1)
    for frame in range(SETTLED):
        photons = detector.rng.poisson(pulses(detector.rng, frame) * mean).astype(float)
        detector.take(detector.words(ndimage.gaussian_filter(photons, blur), 0))
    assert not detector.has_noticed()


def test_the_drift_of_whole_modules_and_warm_pixels_need_no_tracking():
    detector = Detector()
    warm = 0.4 * (detector.rng.random(MODULES.shape) < 0.01)
    detector.run(FAINT, np.array([0.6, -0.3, 0, 2])[MODULES.panel_map] + warm)
    assert not detector.has_noticed()


def test_a_weak_crystal_that_stays_in_the_beam_is_not_taken_off_with_the_drift():
    detector = Detector()
    crystal = add_spots(FAINT, scattered(detector.rng, MODULES.shape, 8), 40)
    detector.run(crystal, 0.9 * PART)
    assert detector.has_noticed()
    assert (
        len(detector.reducer.find_peaks([detector.words(detector.rng.poisson(crystal), 0.9 * PART)])[0]) == 8
    )


def test_threads_share_the_tracker_of_a_jungfrau_and_hand_it_on_to_new_thresholds():
    rng = np.random.default_rng(0)
    calibration = jungfrau(rng, MODULES.shape)
    drift_adu = np.rint(0.9 * PART * calibration.gain[0] * PHOTON_EV / 1000).astype("u2")
    blanks = [jungfrau_words(rng, rng.poisson(FAINT), calibration) + drift_adu for _ in range(100)]
    reducer = Reducer(MODULES, calibration, rate_hz=RATE_HZ)
    with ThreadPoolExecutor(4) as threads:
        for first in range(0, 1000, 4):
            frames = range(first, first + 4)
            list(
                threads.map(
                    lambda frame: reducer.reduce(1, [blanks[frame % 100]], numbered(1, frame)), frames
                )
            )
    successor = Reducer(MODULES, calibration, thresholds=Thresholds(min_peaks=10))
    successor.succeed(reducer)
    patterns = [add_spots(FAINT, scattered(rng, MODULES.shape, 30), 12) for _ in range(8)]
    hits = np.array([jungfrau_words(rng, rng.poisson(pattern), calibration) for pattern in patterns])
    due = sum(map(len, Reducer(MODULES, calibration).find_peaks(hits)))
    assert sum(map(len, successor.find_peaks(hits + drift_adu))) == pytest.approx(due, rel=0.05)


class Floats(Detector):
    """It sends photons that somebody else has calibrated."""

    def __init__(self):
        super().__init__(None)

    def words(self, photons, drift):
        return self.rng.normal(photons + drift, 0.04).astype("f4")


class Bursts(Detector):
    """Only the first `n_used` of its four storage cells take frames."""

    def __init__(self, n_used=4):
        pedestals = [[(2000 + 500 * cell + 90 * cell * PART) * FLAT] for cell in range(4)]
        super().__init__(BurstCalibration(pedestals, CALIBRATION.gain, PHOTON_EV))
        self.n_used = n_used

    def words(self, photons, drift):
        cell = (self.n_frames + 1) % self.n_used
        own = drift[cell] if isinstance(drift, list) else drift
        return super().words(photons, own + (500 * cell + 90 * cell * PART) / 300)

    def take(self, words):
        self.n_frames += 1
        info = numbered(1, self.n_frames)
        info["slot"] = self.n_frames % self.n_used
        return self.reducer.reduce(1, [words], info)


@pytest.mark.parametrize(
    "drift", [0.6 * PART, -0.6 * PART, 0.6 * (MODULES.panel_map == 1)], ids=["high", "low", "module"]
)
def test_a_drift_in_frames_of_floats_hides_no_weak_spots(drift):
    detector = Floats()
    detector.run(FAINT, drift)
    assert detector.has_noticed()
    assert detector.weak_spots_found(drift) == pytest.approx(Floats().weak_spots_found(0), rel=0.05)
    assert detector.run(FAINT, drift, 100).sum() <= 10


@pytest.mark.parametrize(
    ("drift", "n_used"), [(0.6 * PART, 4), (0.6 * PART, 2), ([0, 0, 0, 0.6 * PART], 4), ([0.6 * PART, 0], 2)]
)
def test_a_drift_in_bursts_raises_the_alarm_while_it_lasts(drift, n_used):
    detector = Bursts(n_used)
    detector.run(FAINT, 0, 4 * SETTLED)
    assert not detector.has_noticed()
    detector.run(FAINT, drift, 6 * SETTLED)
    assert detector.has_noticed()
    detector.run(FAINT, 0, 2 * SETTLED)
    assert not detector.has_noticed()


@pytest.mark.parametrize(("background", "drift"), [(1, 0.6), (1, 1), (1, -1), (2, 0.4), (3.5, -0.5)])
def test_a_drift_in_bright_light_raises_the_alarm_while_it_lasts(background, drift):
    detector = Detector()
    detector.run(background * FLAT, drift * PART)
    assert detector.has_noticed()
    detector.run(background * FLAT, 0)
    assert not detector.has_noticed()


@pytest.mark.parametrize("kind", [Detector, Floats, Bursts])
@pytest.mark.parametrize("blur", [0, 0.35, 0.5, 0.7])
@pytest.mark.parametrize("background", [0.5, 1, 2, 4])
def test_light_that_differs_between_parts_raises_no_alarm(kind, blur, background):
    detector, mean = kind(), background * np.where(PART, 0.1, 1) * np.where(COLUMNS < 64, 0.7, 1)
    for _ in range(2 * SETTLED):
        photons = ndimage.gaussian_filter(detector.rng.poisson(mean).astype(float), blur)
        detector.take(detector.words(photons, 0))
        assert not detector.has_noticed()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each storage cell would need a correction.")
def test_a_drift_in_bursts_hides_no_weak_spots():
    detector = Bursts(1)
    detector.run(FAINT, 0.6 * PART, 2 * SETTLED)
    assert detector.weak_spots_found(0.6 * PART) == pytest.approx(Bursts(1).weak_spots_found(0), rel=0.05)
