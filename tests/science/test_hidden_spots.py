"""Faulty pixels, wide pixels and the spots' own breadth must neither hide a crystal nor make one up."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import beamloop
from beamloop.config.detector import Thresholds
from beamloop.model.records import RowFlag
from beamloop.science.geometry import tiled_geometry
from beamloop.science.pixels import decompress
from beamloop.science.reduction.peaks.finder import MAX_PEAKS
from tests.science.frames import add_spots, detector, match, numbered, scattered, water

GEOMETRY = detector(1024)
WATER = water(GEOMETRY)
SHADOW = np.where(np.arange(1024) < 300, 0.2, 1.0)


@pytest.fixture
def rng():
    return np.random.default_rng(3)


def apart(count=36):
    """Spots that are far from each other, on places that the faulty pixels below leave free."""
    return np.array([(x, y) for y in range(96, 1000, 160) for x in range(96, 1000, 160)], float)[:count] + 0.3


@pytest.mark.parametrize(("side", "lone_pixels"), [(1, False), (1, True), (2, False)])
def test_more_hot_pixels_than_a_peak_list_holds_leave_room_for_the_spots(rng, side, lone_pixels):
    at, hot = apart(), np.zeros(GEOMETRY.shape)
    for across in range(side):
        hot[4::12, 4 + across :: 12] = 3000
    hot[add_spots(np.zeros(GEOMETRY.shape), at, 1, 2.0) > 0] = 0
    assert np.count_nonzero(hot) > 1.5 * MAX_PEAKS * side
    reducer = beamloop.Reducer(GEOMETRY, thresholds=Thresholds(lone_pixels=lone_pixels))
    if side > 1 or lone_pixels:
        blank = rng.poisson(0.3 + hot).astype("u2")
        for first in range(0, 320, 16):
            learnt = reducer.reduce(1, [blank] * 16, numbered(16, first))
            assert learnt.rows["n_peaks"].max() <= MAX_PEAKS
            if not learnt.rows["n_found"].any():
                break
    frame = rng.poisson(add_spots(0.3 + hot, at, 200)).astype("u2")
    records = reducer.reduce(1, [frame], numbered(1))
    assert match(records.details, at)[0].max() < 1 and len(records.details) < 2 * len(at)
    assert (decompress(records.bulk, GEOMETRY.shape) == frame).all()


@pytest.mark.parametrize(
    "mean", [0.1 + 0 * WATER, WATER, 10 * WATER * SHADOW], ids=["faint", "water", "shadow"]
)
@pytest.mark.parametrize("width", [3, 4, 5, 8, 12])
def test_broad_spots_are_found_once_and_are_no_streak(rng, mean, width):
    at, photons = apart(), 40 * width**2 * max(1, mean.max())
    frame = rng.poisson(add_spots(mean, at, photons, width)).astype("u2")
    records = beamloop.Reducer(GEOMETRY).reduce(1, [frame], numbered(1))
    distance, false = match(records.details, at, width)
    assert np.mean(distance < width / 2) > 0.85 and false <= 1 and len(records.details) <= len(at) + 1
    assert not records.rows["flags"][0] & RowFlag.STREAK


def test_a_mottled_background_is_no_pattern_of_broad_spots(rng):
    mottle = gaussian_filter(rng.normal(size=GEOMETRY.shape), 5)
    frames = rng.poisson(30 * WATER * (1 + 0.1 * mottle / mottle.std()), (4, *GEOMETRY.shape))
    assert max(map(len, beamloop.Reducer(GEOMETRY).find_peaks(frames))) <= 4


@pytest.mark.parametrize("mean", [WATER, 10 * WATER * SHADOW], ids=["water", "shadow"])
def test_pixels_far_below_zero_hide_no_spots_make_none_and_are_stored(rng, mean):
    at, cold = scattered(rng, GEOMETRY.shape, 100), rng.random(GEOMETRY.shape) < 0.003
    frame = np.where(cold, -2000, rng.poisson(add_spots(mean, at, 100 * mean.max() ** 0.5))).astype("f4")
    records = beamloop.Reducer(GEOMETRY).reduce(1, [frame], numbered(1))
    distance, false = match(records.details, at)
    assert np.mean(distance < 2) > 0.95 and false <= 1 and not records.rows["n_dark_modules"][0]
    assert (decompress(records.bulk, GEOMETRY.shape) == frame).all()


@pytest.mark.parametrize("chips", [(4, 4), (16, 1)], ids=["JUNGFRAU", "AGIPD"])
def test_the_double_pixels_between_chips_make_no_peaks_and_are_stored(rng, chips):
    touching = tiled_geometry((1024, 1024), 0.1, 100, 9500, chips)
    height, width = 1024 // chips[0], 1024 // chips[1]
    panels = (
        replace(
            p, corner=(p.corner[0] + 2 * p.columns.start / width, p.corner[1] + 2 * p.rows.start / height)
        )
        for p in touching.panels
    )
    geometry, area = replace(touching, panels=tuple(panels)), np.ones((1024, 1024))
    for edge in (-1, 0):
        area[np.arange(height, 1024, height) + edge] *= 2
        area[:, np.arange(width, 1024, width) + edge] *= 2
    mean, at, reducer = 4 * water(geometry) * area, apart(), beamloop.Reducer(geometry)
    assert sum(map(len, reducer.find_peaks(rng.poisson(mean, (10, 1024, 1024))))) <= 3
    frame = rng.poisson(add_spots(mean, at, 300)).astype("u2")
    records = reducer.reduce(1, [frame], numbered(1))
    assert match(records.details, at)[0].max() < 2  # Those on a seam too.
    assert (decompress(records.bulk, geometry.shape) == frame).all()
