"""A wrong beam centre or distance is measured, and a right geometry is left alone."""

import numpy as np
import pytest

from beamloop.science.cell import Cell, read_cell
from beamloop.science.geometry_refinement import estimate_geometry
from beamloop.science.indexing import Indexer
from tests.science import patterns

CELL = Cell.from_space_group((79.1, 79.1, 38, 90, 90, 90), "P43212")
DISTANCE_MM, PIXEL_MM = 100.0, 0.11


def hits(count=60, cell=CELL, **options):
    random = np.random.default_rng(5)
    return [
        patterns.crystal(random, cell, 40, cell_error=0.002, **options)[0]
        if n % 3
        else patterns.scattered(random, 30)
        for n in range(count)
    ]


def estimate(frames, error_mm=(0, 0, 0), cell=CELL):
    told = [patterns.on_detector(q, DISTANCE_MM, error_mm) for q in frames]
    return estimate_geometry(told, Indexer(cell), PIXEL_MM)


def test_a_right_geometry_gets_no_correction():
    found = estimate(hits())
    assert not found.correction_mm.any()
    assert not found.distance_or_cell
    assert found.indexed_after == found.indexed_before == 40


# 1.64 mm is one spacing of the lattice points, at which some hits index again with the wrong indices.
@pytest.mark.parametrize("error_mm", [(0.1, 0, 0), (0.6, -0.6, 0), (1.64, 0, 0), (0, 0, -7), (-1.2, 2, 3)])
def test_the_correction_undoes_the_error(error_mm):
    found = estimate(hits(), error_mm)
    assert np.allclose(found.correction_mm, error_mm, atol=(0.01, 0.01, 0.3))
    assert found.indexed_after == 40
    assert found.cell_scale == pytest.approx(1, abs=0.003)


def test_a_wrong_cell_is_not_blamed_on_the_distance():
    found = estimate(hits(), cell=Cell.from_space_group((77.9, 77.9, 37.43, 90, 90, 90), "P43212"))
    assert not found.correction_mm.any()
    assert found.cell_scale == pytest.approx(1.0154, abs=0.002)
    assert not found.distance_or_cell


def test_a_few_peaks_at_low_resolution_cannot_tell_the_distance_from_the_cell():
    found = estimate(hits(6, resolution_a=7.0, offset=1.5e-3), (0, 0, 1))
    assert not found.correction_mm.any()
    assert found.distance_or_cell


@pytest.mark.parametrize("kind", patterns.LATTICE_FREE[:2])
def test_peaks_without_a_lattice_give_no_estimate(kind):
    random = np.random.default_rng(6)
    assert estimate([kind(random, 30) for _ in range(12)]) is None


@pytest.mark.parametrize("name", ["cpv", "ld91"])
@pytest.mark.parametrize("pixels", [(0, 0), (8, 0), (-9, 12)])
def test_the_centre_of_real_peaks_is_found_to_half_a_pixel(shared, name, pixels):
    with np.load(shared / f"data/peaks/{name}.npz") as data:
        frames = [q[:count] for q, count in zip(data["Q"][:200], data["NP"], strict=False)]
    cell, error_mm = read_cell(shared / f"data/cell/{name}.cell"), PIXEL_MM * np.array([*pixels, 0])
    found, indexer = estimate(frames, error_mm, cell), Indexer(cell)
    assert found.correction_mm.any() == any(pixels)
    assert np.linalg.norm(found.correction_mm - error_mm) < 0.5 * PIXEL_MM
    assert found.indexed_after >= 0.98 * sum(bool(indexer.index(q)) for q in frames)


def test_two_crystals_that_disagree_on_the_distance_and_index_anyway_do_not_correct_it(shared):
    """By themselves they give -5.0 ± 0.4 and -2.6 ± 0.2 mm."""
    indexer = Indexer(Cell(58.5, 58.5, 152.35), max_crystals=1)
    found = estimate_geometry(patterns.thaumatin(shared / "data"), indexer, 0.172)
    assert found.indexed_before == 2
    assert not found.correction_mm[2]


def test_two_crystals_that_index_only_at_another_distance_correct_it():
    found = estimate(hits(3)[1:], (0, 0, -7))
    assert (found.indexed_before, found.indexed_after) == (0, 2)
    assert found.correction_mm[2] == pytest.approx(-7, abs=0.5)


def test_a_right_distance_is_measured_without_bias_from_peaks_at_small_angles():
    found = estimate(hits(150, resolution_a=7.0, offset=1.5e-3))
    assert abs(found.shift_mm[2]) < 3 * found.sigma_mm[2] < 1.5
    assert not found.correction_mm.any()
