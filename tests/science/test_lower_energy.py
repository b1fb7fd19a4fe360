"""Frames that are counted at the knob's energy are near misses if they are hits at a lower one."""

import numpy as np
import pytest

from beamloop.model.records import are_near_misses
from beamloop.science.calibration import Calibration
from beamloop.science.reducer import Reducer
from tests.science.frames import PHOTON_EV, add_spots, are_hits, detector, numbered, scattered, water

GEOMETRY, FLAT = detector(), np.ones((1, 256, 256))


def rows_at(knob_ev, frames):
    reducer = Reducer(GEOMETRY, Calibration(0 * FLAT, FLAT, PHOTON_EV)).following((((0, 0), knob_ev),))
    return reducer.reduce(1, frames, numbered(len(frames), 1)).rows


def in_kev(rng, mean, true_ev, drift=0.0):
    return ((rng.poisson(mean) + drift) * true_ev / 1000 + rng.normal(0, 0.8, mean.shape)).astype(np.float32)


@pytest.mark.parametrize("background", [0.003, 0.1, 2])
def test_weak_hits_at_a_third_of_the_knobs_energy_keep_their_pixels(background):
    rng, mean = np.random.default_rng(0), water(GEOMETRY, background, background)
    patterns = [add_spots(mean, scattered(rng, mean.shape, 30), 7 + 34 * background**0.5) for _ in range(8)]
    frames = [in_kev(rng, it, 5000) for pattern in patterns for it in (mean, pattern)]
    rows = rows_at(15000, frames)
    assert are_hits(rows_at(5000, frames))[1::2].all() and not are_hits(rows)[1::2].all()
    assert (are_hits(rows) ^ are_near_misses(rows)).tolist() == [False, True] * 8
    assert (rows["n_peaks"][1::2] >= 12).all() and (-rows["photon_ev"][are_near_misses(rows)] < 7500).all()
    assert (rows["pixel_bytes"] > 0).tolist() == [False, True] * 8


@pytest.mark.parametrize("background", [0.003, 0.1, 2])
@pytest.mark.parametrize(("true_ev", "drift"), [(6000, 0), (15000, 0), (12000, 0.1), (12000, 0.4)])
def test_blanks_at_the_knobs_energy_keep_none(background, true_ev, drift):
    rng, mean = np.random.default_rng(0), water(GEOMETRY, background, background)
    assert not rows_at(true_ev, [in_kev(rng, mean, true_ev, drift) for _ in range(16)])["pixel_bytes"].any()


def test_a_calibration_per_photon_counts_alike_at_any_energy_of_the_geometry():
    rng, mean = np.random.default_rng(0), water(GEOMETRY)
    frames = 6.0 * rng.poisson(mean)[np.newaxis]
    reducer = Reducer(GEOMETRY, Calibration(0 * FLAT, FLAT, 6000, per_photon=True))
    assert reducer.reduce(1, frames, numbered(1)).rows["background"] == pytest.approx(mean.mean(), rel=0.05)
