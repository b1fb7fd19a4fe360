"""The scan takes another path for each type of pixel, brightness and CPU. The peaks must not depend on it."""

import numba
import numpy as np
import pytest

import beamloop
from beamloop.science.compile import simd
from beamloop.science.geometry import tiled_geometry
from tests.science.frames import add_spots, detector, jungfrau, jungfrau_words, match, scattered, water


@pytest.mark.parametrize("wide", [False, True])
def test_a_table_is_looked_up_alike_with_and_without_wide_registers(monkeypatch, wide):
    monkeypatch.setattr(simd, "_has_wide_registers", lambda: wide)

    @numba.njit
    def look_up(table, places):
        simd.store(places, 0, simd.look_up(simd.load(table, 0), simd.load(places, 0)))
        return places

    rng = np.random.default_rng(0)
    table, places = rng.random(16, np.float32), rng.permutation(16)
    assert np.array_equal(look_up(table, places.astype(np.float32)), table[places])


@pytest.mark.parametrize(("dtype", "flags"), [("u4", [2**32 - 1, 2**32 - 2]), ("i4", [-1, -2])])
def test_counts_of_32_bits_give_the_peaks_that_floats_do(dtype, flags):
    rng, shape = np.random.default_rng(1), (203, 277)
    reducer, at = (
        beamloop.Reducer(tiled_geometry(shape, 0.4, 100.0, 9500.0)),
        scattered(rng, shape, 24, apart=32),
    )
    counts = rng.poisson(add_spots(np.full(shape, 2.0), at, np.geomspace(100, 1e8, len(at)), 0.6)).astype(
        dtype
    )
    floats = counts.astype(np.float32)
    counts[50], counts[:, 100] = flags
    floats[50] = floats[:, 100] = np.nan
    (found,), (expected,) = reducer.find_peaks(counts[None]), reducer.find_peaks(floats[None])
    assert np.mean(match(found, at)[0] < 2) > 0.9
    assert np.array_equal(found, expected)


@pytest.mark.parametrize("raw", [False, True])
def test_a_radial_background_that_saturates_the_sieve_keeps_its_spots_and_makes_none(raw):
    rng, geometry = np.random.default_rng(2), detector(512)
    mean, at = 3500 + 1000 * water(geometry, flat=0), scattered(rng, geometry.shape, 100, apart=24)
    frames = rng.poisson([add_spots(mean, at, 4000), *[mean] * 5]).astype(np.uint16)
    calibration = jungfrau(rng, geometry.shape) if raw else None
    if raw:
        frames = np.stack([jungfrau_words(rng, frame, calibration) for frame in frames])
    hit, *blanks = beamloop.Reducer(geometry, calibration).find_peaks(frames)
    distance, false = match(hit, at)
    assert np.mean(distance < 2) >= 0.98
    assert false + sum(map(len, blanks)) <= 2
