"""The scan takes another path for each type of pixel, brightness and CPU. The peaks must not depend on it."""

from dataclasses import replace

import numba
import numpy as np
import pytest
from scipy import ndimage

import beamloop
from beamloop.science.compile import simd
from beamloop.science.geometry import tiled_geometry
from beamloop.science.reduction.peaks import broad, sieve
from beamloop.science.reduction.peaks.background import new_background
from beamloop.science.reduction.peaks.plan import make_plan
from beamloop.science.reduction.photons import Converter, as_raw, frame_of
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


@numba.njit(_nrt=False)
def _sift_band(frames, conversion, rough, plan, thresholds, band, room):
    return sieve.sift_band(frame_of(frames, 0), conversion, rough, plan, thresholds, band, room)


@pytest.mark.parametrize("shape", [(3, 5), (64, 64), (41, 97)])
@pytest.mark.parametrize(("dtype", "flags"), [("u2", [0xFFFF, 0xFFFE]), ("i4", [-1, -70_000])])
@pytest.mark.parametrize(("lowest", "highest"), [(-np.inf, np.inf), (1, np.inf), (2, 40)])
def test_the_sieve_marks_exactly_the_sums_that_are_over_the_limit(shape, dtype, flags, lowest, highest):
    """Flags, masked pixels and values beyond the geometry's limits count as zero, in any lane of either row."""
    rng, geometry = np.random.default_rng(3), tiled_geometry(shape, 0.4, 100.0, 9500.0)
    panel = replace(geometry.panels[0], lowest_value=lowest, highest_value=highest)
    geometry, bad = replace(geometry, panels=(panel,)), rng.random(shape) < 0.02
    converter = Converter(geometry, None, bad)
    plan, conversion = (
        make_plan(geometry, converter, geometry.panel_map),
        converter.conversion(np.dtype(dtype)),
    )
    room, thresholds = sieve.new_sieve(plan), np.full(1 + plan.levels * len(plan.bin_share), 44, np.float32)
    for _ in range(20):
        counts = rng.poisson(np.where(rng.random(shape) < 0.005, rng.choice([20, 40, 40_000], shape), 3))
        is_flag = rng.random(shape) < 0.01
        frames, marked = (
            as_raw(np.where(is_flag, rng.choice(flags, shape), counts).astype(dtype)[None]),
            set(),
        )
        for band in range(len(plan.cell_run)):
            n_marks = _sift_band(frames, conversion, converter.rough, plan, thresholds, band, room)
            for row, first, over in room.marks[:n_marks].tolist():
                marked |= {(row, first + lane) for lane in range(32) if over >> lane & 1}
        counts[is_flag | bad | (counts < lowest) | (counts > highest)] = 0
        over = ndimage.convolve(counts, np.ones((3, 3), int))[1:-1, 1:-1] > 44
        assert {it for it in marked if 0 < it[1] < shape[1] - 1} == set(map(tuple, np.argwhere(over) + 1))


@numba.njit(_nrt=False)
def _add_up_blocks(frames, conversion, radial, background, row, column, side, blocks):
    broad._add_up(frame_of(frames, 0), conversion, radial, background, row, column, side, blocks)


@pytest.mark.parametrize("side", [3, 5, 8])
@pytest.mark.parametrize(("row", "column"), [(0, 0), (45, 50), (40, 70), (89, 100)])
def test_blocks_hold_the_sums_of_their_pixels_at_edges_and_where_the_radius_jumps(side, row, column):
    rng, shape, width = np.random.default_rng(2), (90, 101), 9 * side
    ss, fs = np.indices(shape)
    radial = (np.hypot(ss, fs) + 19 * (fs > 55) + 90 * (fs > 80)).astype(np.uint16)
    background, bad = new_background(256), rng.random(shape) < 0.05
    background.mean[:], background.variance[:] = rng.uniform(4, 6, (2, 256))
    counts, blocks = rng.integers(3, 9, shape, np.int32), broad.new_blocks()
    conversion = Converter(tiled_geometry(shape, 0.4, 100.0, 9500.0), None, bad).conversion(counts.dtype)
    _add_up_blocks(as_raw(counts[None]), conversion, radial, background, row, column, side, blocks)

    mean, known = background.mean[radial], ~bad & (abs(radial - float(radial[row, column])) <= width)
    pixels = np.dstack([counts - mean, mean, background.variance[radial], known]) * known[..., None]
    around = np.pad(pixels, [(width // 2, width)] * 2 + [(0, 0)])[row:, column:][:width, :width]
    assert np.allclose(blocks.sums, around.reshape(9, side, 9, side, 4).sum((1, 3)), atol=1e-4)
