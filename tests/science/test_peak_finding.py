from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import beamloop
from beamloop.errors import InputError
from beamloop.science.calibration import Calibration
from beamloop.science.geometry import tiled_geometry
from beamloop.science.reduction.peaks.finder import MAX_PEAKS
from tests.science.frames import add_spots, detector, jungfrau, jungfrau_words, match, scattered, water

GEOMETRY = detector()
WATER = water(GEOMETRY)


@pytest.fixture
def rng():
    return np.random.default_rng(7)


@pytest.fixture(scope="module")
def counting():
    return beamloop.Reducer(GEOMETRY)


@pytest.mark.parametrize("width", [0.55, 0.9, 1.5, 2.5])
def test_spots_are_found_once_and_in_place(rng, counting, width):
    at = scattered(rng, GEOMETRY.shape, 30, apart=32)
    (peaks,) = counting.find_peaks([rng.poisson(add_spots(WATER, at, 400 * width**2, width))])
    distance, false = match(peaks, at)
    assert (len(peaks), false) == (30, 0)
    assert np.median(distance) < 0.15 * max(width, 1)


def test_intensity_is_in_photons_through_all_three_gains(rng):
    calibration, at = jungfrau(rng, GEOMETRY.shape), np.array([[40.0, 50.0], [130.0, 60.0], [200.0, 201.0]])
    words = jungfrau_words(rng, rng.poisson(add_spots(WATER, at, [120, 2000, 30000])), calibration)
    assert set(np.unique(words >> 14)) == {0, 1, 3}
    (peaks,) = beamloop.Reducer(GEOMETRY, calibration).find_peaks([words])
    assert peaks["intensity"] == pytest.approx([120, 2000, 30000], rel=0.05, abs=35)


def test_a_spot_on_index_10_20_is_reported_there(counting):
    frame = np.rint(add_spots(np.zeros(GEOMETRY.shape), [(10, 20)], 1000)).astype(np.uint16)
    ((peak,),) = counting.find_peaks([frame])
    assert (peak["fs"], peak["ss"]) == pytest.approx((10, 20), abs=1e-3)


RING = 15 * np.exp(-0.5 * ((GEOMETRY.radius_mm() - 35) / 0.4) ** 2)
SHADOW = np.where(np.abs(np.arange(256) - 128) < 20, 0.05, 1.0)
SLOPE = np.linspace(0.7, 1.3, 256)


@pytest.mark.parametrize(
    "mean",
    [WATER, 0.01 * WATER, 300 * WATER, WATER + RING, 10 * WATER * SHADOW, 20 * WATER * SLOPE],
    ids=range(6),
)
def test_noise_makes_next_to_no_peaks_on_any_background(rng, counting, mean):
    assert np.mean([len(p) for p in counting.find_peaks(rng.poisson(mean, (40, 256, 256)))]) < 0.5


def test_most_spots_of_forty_photons_are_found(rng, counting):
    at = scattered(rng, GEOMETRY.shape, 200)
    distance, false = match(counting.find_peaks([rng.poisson(add_spots(WATER, at, 40))])[0], at)
    assert np.mean(distance < 2) > 0.75 and false <= 1


@pytest.mark.parametrize("neighbours", [[(97.5, 103.7)], [(95.6, 96.0), (104.4, 104.0)]])
def test_a_weak_spot_is_found_beside_a_strong_one_and_between_two(rng, counting, neighbours):
    at = np.array([(100, 100), *neighbours])
    frames = rng.poisson(add_spots(WATER, at, [170] + [400] * len(neighbours), 0.7), (20, 256, 256))
    assert max(match(peaks, at)[0].max() for peaks in counting.find_peaks(frames)) < 1


def test_the_background_is_each_frame_s_own(rng, counting):
    at = scattered(rng, GEOMETRY.shape, 20)
    frames = [rng.poisson(add_spots(level * WATER, at, 150 * level**0.5)) for level in (0.2, 30, 1)]
    distances, false = zip(*(match(peaks, at) for peaks in counting.find_peaks(frames)), strict=True)
    assert np.max(distances) < 1 and sum(false) <= 1


def test_the_distance_makes_no_difference(rng, counting):
    frames = [rng.poisson(add_spots(WATER, scattered(rng, GEOMETRY.shape, 50), 60))]
    assert (
        beamloop.Reducer(GEOMETRY.supplied(300)).find_peaks(frames)[0].tolist()
        == counting.find_peaks(frames)[0].tolist()
    )


@pytest.mark.parametrize(
    ("dtype", "flags"),
    [
        ("u1", [255]),
        ("u2", [65535]),
        (">u2", [65534]),
        ("u4", [0xFFFFFFFE, 0xFFFFFFFF]),
        ("i4", [-1, -2]),
        ("i8", [2**40]),
        ("f4", [np.nan, np.inf]),
    ],
)
def test_flags_are_never_peaks_in_any_type(rng, counting, dtype, flags):
    frame = rng.poisson(add_spots(WATER, [(60, 70)], 300)).astype(dtype)
    for place, flag in enumerate(flags):
        frame[100 + 40 * place : 110 + 40 * place] = flag
        frame[20:23, 30 + 20 * place : 33 + 20 * place] = flag
    ((peak,),) = counting.find_peaks(frame[None])
    assert (peak["fs"], peak["ss"]) == pytest.approx((60, 70), abs=0.3)


@pytest.mark.parametrize("word", [0x8123, 0xFFFF, 0x4000, 0xC000, 0x3FFF, 0])
def test_jungfrau_words_that_are_no_counts_are_never_peaks(rng, word):
    calibration = jungfrau(rng, GEOMETRY.shape)
    words = jungfrau_words(rng, rng.poisson(WATER), calibration)
    words[50:53, 80:83] = word
    assert len(beamloop.Reducer(GEOMETRY, calibration).find_peaks([words])[0]) == 0


def test_masked_spots_and_lone_pixels_are_not_peaks(rng):
    frame, mask = rng.poisson(add_spots(WATER, [(60, 70), (160, 70)], 300)), np.zeros(GEOMETRY.shape, bool)
    frame[200, 200], mask[64:77, 154:167] = 500, True
    ((peak,),) = beamloop.Reducer(GEOMETRY, mask=mask).find_peaks([frame])
    assert round(peak["fs"]) == 60


def test_a_streak_makes_no_peaks_along_its_length_and_hides_none_beside_it(rng, counting):
    line = [(128 + step, 128 + 0.3 * step) for step in range(-100, 100)]
    (peaks,) = counting.find_peaks([rng.poisson(add_spots(WATER, [*line, (60, 130)], 100))])
    assert peaks[np.abs(peaks["fs"] - 128) < 90][["fs", "ss"]].tolist() == [pytest.approx((60, 130), abs=0.6)]


def test_odd_shapes_and_spots_at_the_edges(rng):
    at = np.array([[0.6, 0.6], [36.3, 52.4], [35.8, 20.0], [16.0, 1.0]])
    reducer = beamloop.Reducer(tiled_geometry((54, 38), 0.1, 100, 9000))
    distance, false = match(
        reducer.find_peaks([rng.poisson(add_spots(np.full((54, 38), 0.5), at, 400))])[0], at
    )
    assert distance.max() < 0.6 and false == 0


def test_of_too_many_peaks_the_brightest_are_kept():
    frame = np.zeros((1024, 1024), np.uint16)
    for down, across in np.ndindex(2, 2):
        frame[4 + down :: 12, 4 + across :: 12] = 50
    frame[-36:] *= 2
    (peaks,) = beamloop.Reducer(detector(1024)).find_peaks([frame])
    assert (len(peaks), np.sum(peaks["intensity"] > 300)) == (MAX_PEAKS, 3 * 85)


def test_threads_get_the_same_answers(rng, counting):
    frames = rng.poisson(add_spots(WATER, scattered(rng, GEOMETRY.shape, 50), 60), (32, 1, 256, 256))
    with ThreadPoolExecutor(4) as pool:
        assert [p[0].tolist() for p in pool.map(counting.find_peaks, frames)] == [
            p.tolist() for p in counting.find_peaks(frames[:, 0])
        ]


def test_wrong_shapes_are_named(counting):
    with pytest.raises(InputError, match=r"\(1, 255, 256\).*256, 256"):
        counting.find_peaks(np.zeros((1, 255, 256), np.uint16))
    with pytest.raises(InputError, match=r"\(8, 8\).*\(256, 256\)"):
        beamloop.Reducer(GEOMETRY, Calibration(np.zeros((8, 8)), np.ones((8, 8)), 9000))
    with pytest.raises(InputError, match="three gain stages"):
        beamloop.Jungfrau(np.zeros((8, 8)), np.ones((8, 8)), 9000)
