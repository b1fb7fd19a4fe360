"""Peak finding where the background is not radial."""

import numpy as np
import pytest

import beamloop
from beamloop.model.records import RowFlag
from beamloop.science.geometry import tiled_geometry
from tests.science.frames import (
    add_spots,
    detector,
    jungfrau,
    jungfrau_words,
    match,
    numbered,
    scattered,
    water,
)

GEOMETRY = detector(512)
Y, X = np.indices(GEOMETRY.shape) / 512
WATER, ONE = water(GEOMETRY), np.ones(GEOMETRY.shape)
SHADED = X + 0.3 * Y < 0.6
ICE = sum(3 * np.exp(-0.5 * ((GEOMETRY.radius_mm() - at) / 0.3) ** 2) for at in (35.1, 37.5, 40.3))

# Mean photons, and counts a photon.
BACKGROUNDS = {
    "tape": (2500 * np.where(SHADED, 0.85, 1), 1),
    "tape over water": (1000 * WATER * np.where(SHADED, 0.85, 1), 1),
    "deep shadow": (3 * WATER * np.where(SHADED, 0.02, 1), 1),
    "beam stop's arm": (500 * np.where((abs(Y - 0.5) < 0.03) & (X > 0.5), 0.02, 1), 1),
    "one corner": (2500 * np.where(X + Y < 0.4, 0.7, 1), 1),
    "gradient": (500 * (0.5 + X), 1),
    "broad streak": (100 + 300 * np.exp(-0.5 * ((Y - 0.35 - 0.3 * X) / 0.04) ** 2), 1),
    "panels of other gain": (300 * ONE, np.where((X < 0.5) == (Y < 0.5), 1.3, 0.8)),
    "eight counts a photon": (100 * np.where(SHADED, 0.4, 1), 8),
}


@pytest.fixture
def rng():
    return np.random.default_rng(5)


@pytest.fixture(scope="module")
def counting():
    return beamloop.Reducer(GEOMETRY)


def with_spots(rng, mean, count=100):
    """Each is ten times as high as the noise where it lies."""
    at = scattered(rng, mean.shape, count, apart=24)
    local = mean[at[:, 1].astype(int), at[:, 0].astype(int)]
    return add_spots(mean, at, 20 * np.pi * np.sqrt(local + 1), 1.0), at


@pytest.mark.parametrize("name", BACKGROUNDS)
def test_strong_spots_are_found_and_edges_make_next_to_no_peaks(rng, counting, name):
    mean, gain = BACKGROUNDS[name]
    lit, at = with_spots(rng, mean)
    hit, *blanks = counting.find_peaks(np.rint(gain * rng.poisson([lit] + [mean] * 10)).astype(np.int32))
    distance, false = match(hit, at)
    assert np.mean(distance < 2) >= 0.95 and np.median(distance) < 0.3 and false <= 2
    assert np.mean([len(peaks) for peaks in blanks]) < 0.8


def test_a_shadow_costs_weak_spots_little(rng, counting):
    found = []
    for mean in 2500 * ONE, BACKGROUNDS["tape"][0]:
        at = scattered(rng, mean.shape, 400, apart=24)
        (peaks,) = counting.find_peaks([rng.poisson(add_spots(mean, at, 1300, 1.0))])
        found.append(np.mean(match(peaks, at)[0] < 2))
    assert 0.5 < found[0] < 0.98 and found[1] > 0.9 * found[0]


def test_ice_rings_under_a_shadow_are_neither_a_hit_nor_a_streak(rng, counting):
    frames = rng.poisson(20 * (WATER + ICE) * np.where(SHADED, 0.4, 1), (8, *GEOMETRY.shape))
    rows = counting.reduce(1, frames, numbered(8)).rows
    assert rows["n_found"].max() <= 5 and not (rows["flags"] & RowFlag.STREAK.value).any()


def test_raw_words_masks_and_odd_shapes_under_a_shadow(rng):
    shape = (203, 171)
    calibration, mask = jungfrau(rng, shape), rng.random(shape) < 0.01
    mask[100:108] = True
    at = np.array([[0.8, 0.8], [169.3, 201.4], [40.0, 60.0], [150.0, 111.0], [30.0, 96.0]])
    mean = add_spots(np.where(np.arange(171) < 80, 10.0, 60.0) * np.ones(shape), at, 600)
    reducer = beamloop.Reducer(tiled_geometry(shape, 0.1, 100, 9500), calibration, mask)
    (peaks,) = reducer.find_peaks([jungfrau_words(rng, rng.poisson(mean), calibration)])
    distance, false = match(peaks, at)
    assert distance.max() < 0.7 and false == 0
    assert np.median(peaks["intensity"]) == pytest.approx(600, rel=0.2)


def test_panels_of_many_gains_give_few_false_peaks(rng):
    geometry = detector(1024)
    mean = 100 * water(geometry) * np.kron(rng.uniform(0.7, 1.4, (8, 8)), np.ones((128, 128)))
    reducer = beamloop.Reducer(geometry)
    assert sum(len(reducer.find_peaks([rng.poisson(mean)])[0]) for _ in range(30)) <= 10


def false_peaks_where_ice_rings_run_into_a_shadow(rng, brightness, frames):
    geometry = detector(1024)
    y, x = np.indices(geometry.shape) / 1024
    ice = sum(9 * np.exp(-0.5 * ((geometry.radius_mm() - at) / 0.15) ** 2) for at in (35.1, 37.5, 40.3))
    mean = brightness * (water(geometry) + ice) * np.where(x + 0.3 * y < 0.6, 0.2, 1)
    return sum(map(len, beamloop.Reducer(geometry).find_peaks(rng.poisson(mean, (frames, 1024, 1024)))))


def test_a_ring_that_ends_a_few_pixels_aside_gives_no_false_peak(rng):
    assert false_peaks_where_ice_rings_run_into_a_shadow(rng, 3, 10) <= 8


@pytest.mark.xfail(strict=True, reason="The very end of a ring, on the edge of a shadow, passes for a spot.")
@pytest.mark.parametrize(("brightness", "frames"), [(3, 10), (30, 20)])
def test_sharp_ice_rings_that_run_into_a_shadow_give_few_false_peaks(rng, brightness, frames):
    assert false_peaks_where_ice_rings_run_into_a_shadow(rng, brightness, frames) <= 3
