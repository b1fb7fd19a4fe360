"""Faults of the detector and of the background must not make hits of blanks, nor hide a crystal that stays."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from beamloop.config.detector import Thresholds
from beamloop.science.geometry import tiled_geometry
from beamloop.science.reducer import Reducer
from tests.science.frames import PHOTON_EV, add_spots, detector, numbered, scattered, water

GEOMETRY = detector()
SHAPE, WATER = GEOMETRY.shape, water(GEOMETRY)


@pytest.fixture
def rng():
    return np.random.default_rng(4)


def last_found(rng, mean, count, lone_pixels=False):
    """The peaks that count in each of the last 20 frames. `mean` is called for each frame."""
    reducer = Reducer(GEOMETRY, thresholds=Thresholds(lone_pixels=lone_pixels))
    for first in range(0, count, 20):
        frames = rng.poisson([mean() for _ in range(20)]).astype("u2")
        rows = reducer.reduce(1, frames, numbered(20, first)).rows
    return rows["n_found"]


def test_lone_pixels_that_flicker_are_learnt(rng):
    columns, rows = scattered(rng, SHAPE, 200).astype(int).T

    def mean():
        lit, photons = rng.random(200) < 0.1, WATER.copy()
        photons[rows[lit], columns[lit]] += 500
        return photons

    assert last_found(rng, mean, 240, lone_pixels=True).max() < 12


def test_lone_pixels_that_leak_into_their_neighbours_are_learnt(rng):
    mean = WATER.copy()
    for column, row in scattered(rng, SHAPE, 20).astype(int):
        mean[row - 1 : row + 2, column - 1 : column + 2] += [[0, 9, 0], [9, 3000, 9], [0, 9, 0]]
    assert last_found(rng, lambda: mean, 400, lone_pixels=True).max() < 12


def test_a_few_blobs_of_stray_light_do_not_shield_stuck_clusters(rng):
    mean = add_spots(WATER, np.array([(x, y) for x in (50, 128, 206) for y in (50, 206)], float), 3000, 7)
    for column in range(10, 250, 15):
        mean[128, column : column + 2] += 3000
    assert last_found(rng, lambda: mean, 100).max() < 12


def test_a_crystal_with_broad_spots_may_stay_for_good(rng):
    at = np.array([(x, y) for x in range(32, 256, 64) for y in range(32, 256, 64)], float)
    mean = add_spots(WATER, at, 3000, 5)
    assert last_found(rng, lambda: mean, 600).min() >= 12


@pytest.mark.xfail(strict=True, reason="Steady spots of one pixel look exactly like stuck pixels.")
def test_a_crystal_whose_spots_light_one_pixel_may_stay_for_good(rng):
    mean = add_spots(WATER, scattered(rng, SHAPE, 30).round(), 200, 0.05)
    assert last_found(rng, lambda: mean, 400, lone_pixels=True).min() >= 12


def test_the_double_pixels_of_a_jungfrau_module_given_as_one_panel_make_no_hit(rng):
    geometry, area = tiled_geometry((512, 1024), 0.075, 100, PHOTON_EV), np.ones((512, 1024))
    area[255:257] *= 2
    area[:, [255, 256, 511, 512, 767, 768]] *= 2
    found = Reducer(geometry).find_peaks(rng.poisson(8 * area, (10, 512, 1024)))
    assert sum(map(len, found)) <= 3


@pytest.mark.xfail(
    strict=True, reason="On so bright a background, the mottle stands far out of photon noise."
)
def test_a_very_bright_background_that_is_mottled_by_a_twentieth_makes_no_hit(rng):
    geometry = detector(512)
    mottle = gaussian_filter(rng.normal(size=geometry.shape), 3)
    frame = rng.poisson(1000 * water(geometry) * (1 + 0.05 * mottle / mottle.std()))
    assert len(Reducer(geometry).find_peaks([frame])[0]) < 12


def test_broad_rings_of_uneven_brightness_give_few_false_peaks(rng):
    geometry = detector(512)
    y, x = np.indices(geometry.shape) - 255.5
    arcs = 1 + 0.6 * np.cos(12 * np.arctan2(y, x))
    mean = water(geometry) + 8 * np.exp(-0.5 * ((np.hypot(x, y) - 120) / 6) ** 2) * arcs
    assert sum(map(len, Reducer(geometry).find_peaks(rng.poisson(mean, (10, 512, 512))))) <= 10
