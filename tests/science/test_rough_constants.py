"""The passes that use one-byte constants must give what the exact constants give, on any detector."""

from dataclasses import replace

import numpy as np
import pytest

from beamloop.science.calibration import Calibration
from beamloop.science.geometry import parse_geometry, tiled_geometry
from beamloop.science.pixels import MASKED, decompress
from beamloop.science.reducer import Reducer
from tests.science.frames import add_spots, detector, match, numbered, scattered

SHAPE = (200, 250)

# ADU a photon, the pedestals' mean and spread, read noise in photons, photons a pixel, and the frames' type.
DETECTORS = {
    "quiet": (400, 3000, 100, 0.05, 1, "u2"),
    "noisy": (30, 1000, 40, 0.4, 1, "u2"),
    "bright": (30, 1000, 40, 0.2, 60, "u2"),
    "nearly empty": (30, 1000, 40, 0.15, 0.02, "u2"),
    "overflowing": (4, 100, 5, 0.3, 2000, "u2"),
    "high pedestal": (30, 40000, 200, 0.2, 1, "u2"),
    "falling": (-20, 60000, 100, 0.2, 1, "u2"),
    "coarse": (1.3, 100, 3, 0.3, 1, "u2"),
    "fine": (9000, 0, 0, 0.1, 1, "i4"),
    "signed": (12, 0, 0, 0.3, 1, "i2"),
    "small floats": (0.01, 0.3, 0.02, 0.2, 1, "f4"),
}


@pytest.mark.parametrize("name", DETECTORS)
def test_peaks_are_found_and_counts_are_those_of_the_exact_constants(name):
    adu, pedestal_mean, pedestal_spread, noise, level, dtype = DETECTORS[name]
    rng = np.random.default_rng(5)
    gain = adu * rng.normal(1, 0.03, SHAPE) * np.where(np.arange(SHAPE[1]) < 100, 0.85, 1.1)
    pedestal = rng.normal(pedestal_mean, pedestal_spread, SHAPE)
    gain[0, :5] *= 3  # Wild constants.
    pedestal[1, :5] /= 4
    calibration, mask = Calibration(pedestal, gain / 9, 9000), rng.random(SHAPE) < 0.003
    at = scattered(rng, SHAPE, 30)
    photons = rng.poisson(add_spots(np.full(SHAPE, float(level)), at, 80 + 60 * level**0.5))
    words = pedestal + gain * (photons + rng.normal(0, noise, SHAPE))
    words = (words if dtype == "f4" else np.rint(words)).astype(dtype)

    records = Reducer(tiled_geometry(SHAPE, 0.1, 100, 9000), calibration, mask).reduce(
        1, [words], numbered(1)
    )

    distance, false = match(records.details, at)
    assert np.sum(distance > 1.5) <= 1 and false <= 1
    exact = (words.astype(np.float32) - calibration.pedestal[0]) * calibration.photons_per_adu()[0]
    expected = np.where(mask, MASKED, np.rint(exact - records.rows["offset"][0]))
    assert (decompress(records.bulk, SHAPE) == expected).all()


@pytest.mark.parametrize(("dtype", "photons"), [("u2", 3e5), ("i4", 1e8)])
def test_a_spot_that_saturates_the_rough_sums_is_found_once_and_in_place(dtype, photons):
    rng = np.random.default_rng(5)
    at = scattered(rng, SHAPE, 20, apart=32)
    frame = rng.poisson(add_spots(np.ones(SHAPE), at, photons, 1.0)).astype(dtype)
    (peaks,) = Reducer(tiled_geometry(SHAPE, 0.1, 100, 9000)).find_peaks([frame])
    assert len(peaks) == 20 and match(peaks, at)[0].max() < 0.1


@pytest.mark.parametrize(("sigma", "photons"), [(0.8, 1e5), (1.2, 1e6), (2.0, 1e7)])
def test_a_spot_whose_middle_is_flagged_as_saturated_is_one_peak(sigma, photons):
    rng = np.random.default_rng(5)
    at = scattered(rng, SHAPE, 6, apart=48)
    counts = rng.poisson(add_spots(np.ones(SHAPE), at, photons, sigma))
    frame = np.where(counts > 4000, 65535, counts).astype(np.uint16)
    (peaks,) = Reducer(tiled_geometry(SHAPE, 0.1, 100, 9000)).find_peaks([frame])
    assert len(peaks) == 6 and match(peaks, at)[0].max() < 2.5


def test_bright_spots_on_both_sides_of_a_flagged_gap_stay_two():
    at = np.array([[100.0, 93.0], [100.0, 107.0]])
    frame = np.random.default_rng(5).poisson(add_spots(np.ones(SHAPE), at, 5000, 0.8)).astype(np.uint16)
    frame[96:105] = 65535
    (peaks,) = Reducer(tiled_geometry(SHAPE, 0.1, 100, 9000)).find_peaks([frame])
    assert match(peaks, at)[0].max() < 0.5


@pytest.mark.parametrize("dtype", ["i4", "u4"])
@pytest.mark.parametrize("lines", [{}, {"flag_morethan": 40_000}, {"flag_lessthan": 2}, {"flag_equal": 3}])
@pytest.mark.parametrize("other_gain", [1, 1.25, 3])
def test_counts_of_32_bits_are_stored_as_their_floats_would_be(dtype, lines, other_gain):
    rng, plain = np.random.default_rng(0), detector(128, (2, 2))
    panels = (replace(plain.panels[0], adu_per_photon=other_gain), *plain.panels[1:])
    geometry = parse_geometry(replace(plain, panels=panels).text(**lines))
    counts = rng.poisson(3, geometry.shape)
    counts.flat[rng.choice(counts.size, 80)] = np.repeat(
        [16383, 16384, 32767, 32768, 65534, 65535, 65536, 2**20], 10
    )
    gaps, mask = rng.random((2, *geometry.shape)) < 0.01
    reducer = Reducer(geometry, mask=mask)
    whole, real = (
        reducer.reduce_keeping_pixels(1, [frame], numbered(1)).bulk
        for frame in (np.where(gaps, -1, counts).astype(dtype), np.where(gaps, np.nan, counts).astype("f4"))
    )
    for with_hidden in False, True:
        stored = [decompress(blob, geometry.shape, with_hidden=with_hidden) for blob in (whole, real)]
        assert np.array_equal(*stored)
