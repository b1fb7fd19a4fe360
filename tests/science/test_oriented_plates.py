"""Plates that lie flat on a chip, so that their long edge is always near the beam."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from beamloop.science.cell import Cell
from beamloop.science.cell_search import find_cells
from beamloop.science.indexing import Indexer
from tests.science import patterns

PLATE = Cell.from_space_group((70, 70, 280, 90, 90, 120), "P6122")


@pytest.fixture(scope="module")
def stills():
    random, drawn = np.random.default_rng(0), []
    for _ in range(30):
        spin = Rotation.from_rotvec([0, 0, random.uniform(0, 6.3)])
        basis = PLATE.basis @ (spin * Rotation.from_rotvec(random.normal(0, 0.15, 3))).as_matrix()
        drawn.append((patterns.peaks_of(random, PLATE, basis, 60, 5.0), basis))
    return drawn


def test_plates_are_indexed_with_their_cell(stills):
    indexer = Indexer(PLATE)
    right = sum(any(patterns.is_correct(it.basis, [truth]) for it in indexer.index(q)) for q, truth in stills)
    assert right >= 28


@pytest.mark.xfail(strict=True, reason="No single still shows a long edge that lies near the beam.")
def test_the_cell_of_plates_is_found(stills):
    found = find_cells([patterns.on_detector(q, 100.0) for q, _ in stills], 0.1)
    assert [patterns.is_same_lattice(it.cell, PLATE) for it in found] == [True]
