"""Lattices that lie within a fraction of a percent of a higher symmetry."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from beamloop.science.cell import Cell
from beamloop.science.cell_search import find_cells
from beamloop.science.indexing import Indexer
from tests.science import patterns

NEARLY_TETRAGONAL = Cell.from_space_group((78.8, 79.1, 38, 90, 90, 90), "P212121")
NEARLY_ORTHORHOMBIC = Cell.from_space_group((50, 60, 70, 90, 90.2, 90), "P21")
NEARLY_CUBIC = Cell.from_space_group((80, 80, 80.3, 90, 90, 90), "P41212")


def stills(cell, resolution_a=2.0, cell_error=0):
    random = np.random.default_rng(1)
    return [patterns.crystal(random, cell, 50, resolution_a, cell_error) for _ in range(50)]


def cell_of(lists):
    (found,) = find_cells([patterns.on_detector(q, 100.0) for q in lists], 0.11)
    return found.cell


@pytest.mark.parametrize("cell", [NEARLY_TETRAGONAL, NEARLY_ORTHORHOMBIC, NEARLY_CUBIC])
def test_a_small_asymmetry_that_every_crystal_shows_is_kept(cell):
    assert patterns.is_same_lattice(cell_of(q for q, _ in stills(cell)), cell, 0.001)


@pytest.mark.xfail(strict=True, reason="An asymmetry within one crystal's errors is taken for symmetry.")
def test_an_asymmetry_that_no_single_crystal_shows_is_kept():
    cell = Cell.from_space_group((79.0, 79.1, 38, 90, 90, 90), "P212121")
    assert cell_of(q for q, _ in stills(cell, 3.0)).lattice_type == "orthorhombic"


def test_crystals_that_differ_from_each_other_feign_no_asymmetry():
    cell, random = Cell.from_space_group((80, 80, 80, 90, 90, 90), "P213"), np.random.default_rng(2)
    shapes = cell.basis * random.normal(1, 0.002, (50, 3, 1))
    bases = shapes @ Rotation.random(50, random_state=random).as_matrix()
    assert cell_of(patterns.peaks_of(random, cell, it, 50, 2.0) for it in bases).lattice_type == "cubic"


def test_aligned_crystals_on_a_distorted_detector_feign_no_asymmetry():
    cell, random = Cell.from_space_group((62, 62, 111, 90, 90, 120), "P63"), np.random.default_rng(3)
    bases = cell.basis @ Rotation.from_rotvec(random.normal(0, 0.25, (50, 3))).as_matrix()
    lists = (patterns.peaks_of(random, cell, it, 50) * [1.002, 0.998, 1] for it in bases)
    assert cell_of(map(patterns.on_sphere, lists)).lattice_type == "hexagonal"


def swapped(frames):
    indexer = Indexer(NEARLY_TETRAGONAL)
    return sum(abs(indexer.index(q)[0].basis @ np.linalg.inv(truth))[0, 0] < 0.5 for q, truth in frames)


def test_crystals_of_the_given_cell_get_its_axes():
    assert swapped(stills(NEARLY_TETRAGONAL, 3.0)) == 0


@pytest.mark.xfail(
    strict=True, reason="Only intensities tell apart two edges that vary by more than they differ."
)
def test_crystals_that_vary_by_more_than_their_asymmetry_get_the_right_axes():
    assert swapped(stills(NEARLY_TETRAGONAL, 3.0, cell_error=0.01)) == 0
