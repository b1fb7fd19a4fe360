"""Plates that lie flat on a chip, so that their long edge is always near the beam."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from beamloop.science.cell import Cell
from beamloop.science.cell_search import find_cells
from beamloop.science.indexing import Indexer
from tests.science import patterns

PLATE = Cell.from_space_group((70, 70, 280, 90, 90, 120), "P6122")


def plates(cell, sizes, *look):
    random, drawn = np.random.default_rng(0), []
    for n in sizes:
        spin = Rotation.from_rotvec([0, 0, random.uniform(0, 6.3)])
        basis = cell.basis @ (spin * Rotation.from_rotvec(random.normal(0, 0.15, 3))).as_matrix()
        drawn.append((patterns.peaks_of(random, cell, basis, n, *look), basis))
    return drawn


@pytest.fixture(scope="module")
def stills():
    return plates(PLATE, [60] * 30, 5.0)


def test_plates_are_indexed_with_their_cell(stills):
    indexer = Indexer(PLATE)
    right = sum(any(patterns.is_correct(it.basis, [truth]) for it in indexer.index(q)) for q, truth in stills)
    assert right >= 28


def test_the_cell_of_plates_is_found(stills):
    found = find_cells([patterns.on_detector(q, 100.0) for q, _ in stills], 0.1)
    assert [patterns.is_same_lattice(it.cell, PLATE) for it in found] == [True]


@pytest.mark.parametrize("cell", [PLATE, Cell.from_space_group((50, 70, 300, 90, 90, 90), "P212121")])
def test_a_few_rough_stills_of_plates_get_their_cell_and_no_other(cell):
    """Their peaks miss the Ewald sphere by up to a quarter of the long edge's spacing."""
    stills = plates(cell, range(15, 45), 3.5, 1e-3, 3e-4)
    found = find_cells([patterns.on_detector(q, 100.0) for q, _ in stills], 0.1)
    assert [patterns.is_same_lattice(it.cell, cell) for it in found] == [True]


def test_three_forms_that_are_equally_common_are_found():
    random = np.random.default_rng(1)
    cells = [Cell(a, b, c, 80, 85, 75) for a, b, c in ((40, 50, 60), (45, 66, 80), (57, 72, 95))]
    lists = [patterns.crystal(random, cell, 50, 2.5, cell_error=0)[0] for cell in cells * 15]
    assert [it.indexed for it in find_cells([patterns.on_detector(q, 100.0) for q in lists], 0.1)] == [15] * 3


@pytest.mark.xfail(strict=True, reason="Smaller cells with the same plane fit nearly as many stills.")
def test_the_cell_of_rough_plates_with_a_very_long_edge_is_found():
    cell = Cell.from_space_group((62, 62, 340, 90, 90, 90), "P41212")
    stills = plates(cell, range(15, 45), 3.5, 1e-3, 3e-4)
    assert find_cells([patterns.on_detector(q, 100.0) for q, _ in stills], 0.1)
