"""Frames that are counted at the knob's energy are near misses if they are hits at a lower one."""

import numpy as np
import pytest

from beamloop.adapters.export.frame_fields import frame_fields
from beamloop.model.epochs import Epoch
from beamloop.model.records import are_near_misses
from beamloop.science.calibration import Calibration
from beamloop.science.energies import pixel_energies
from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from tests.science.frames import PHOTON_EV, add_spots, are_hits, detector, numbered, scattered, water

GEOMETRY, FLAT = detector(), np.ones((1, 256, 256))


def records_at(knob_ev, frames):
    reducer = Reducer(GEOMETRY, Calibration(0 * FLAT, FLAT, PHOTON_EV)).following((((0, 0), knob_ev),))
    return reducer.reduce(1, frames, numbered(len(frames), 1))


def rows_at(knob_ev, frames):
    return records_at(knob_ev, frames).rows


def in_kev(rng, mean, true_ev, drift=0.0):
    return ((rng.poisson(mean) + drift) * true_ev / 1000 + rng.normal(0, 0.8, mean.shape)).astype(np.float32)


def weak_hits_and_blanks(background, true_ev):
    rng, mean = np.random.default_rng(0), water(GEOMETRY, background, background)
    patterns = [add_spots(mean, scattered(rng, mean.shape, 30), 7 + 34 * background**0.5) for _ in range(8)]
    return [in_kev(rng, means, true_ev) for pattern in patterns for means in (mean, pattern)]


@pytest.mark.parametrize("background", [0.003, 0.1, 2])
def test_weak_hits_at_a_third_of_the_knobs_energy_keep_their_pixels(background):
    frames = weak_hits_and_blanks(background, 5000)
    rows = rows_at(15000, frames)
    assert are_hits(rows_at(5000, frames))[1::2].all() and not are_hits(rows)[1::2].all()
    assert (are_hits(rows) ^ are_near_misses(rows)).tolist() == [False, True] * 8
    assert (rows["n_peaks"][1::2] >= 12).all() and (
        -pixel_energies(rows)[are_near_misses(rows)] <= 5000
    ).all()
    assert (rows["pixel_bytes"] > 0).tolist() == [False, True] * 8


def test_their_stored_pixels_have_every_photon_at_the_energy_that_the_export_gives():
    frames = weak_hits_and_blanks(0.1, 5000)
    records = records_at(15000, frames)
    rows, ends = records.rows, records.rows["pixel_bytes"].cumsum().tolist()
    counted_at_ev = frame_fields(rows, Epoch(0, "steady", 1, 0, 20, {"photon_ev": 15000.0}))["counted_at_ev"]
    assert are_near_misses(rows).any()
    for place in np.flatnonzero(are_near_misses(rows)):
        counts = decompress(records.bulk[ends[place - 1] : ends[place]], GEOMETRY.shape)
        drift_kev = rows["offset"][place] * 15
        assert abs(counts * counted_at_ev[place] / 1000 + drift_kev - frames[place]).max() < 1.9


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
