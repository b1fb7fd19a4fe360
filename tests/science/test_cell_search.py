"""The cell is found from peaks alone, and peaks without a lattice give none."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from beamloop.science.cell import Cell, read_cell
from beamloop.science.cell_search import find_cells
from beamloop.science.cell_search.bravais import conventional_cell
from tests.science import patterns

LYSOZYME = Cell.from_space_group((79.1, 79.1, 38, 90, 90, 90), "P43212")
OTHER = Cell.from_space_group((98, 61, 52, 90, 112, 90), "C2")


def found_in(frames, error_mm=(0, 0, 0), known=()):
    return find_cells([patterns.on_detector(q, 100.0, error_mm) for q in frames], 0.11, known)


def hits(random, cell, count):
    crystals = (patterns.crystal(random, cell, 40, cell_error=0.003)[0] for _ in range(count))
    return [np.concatenate([q, patterns.scattered(random, 8)]) for q in crystals]


@pytest.mark.parametrize("bravais", patterns.BRAVAIS)
def test_any_basis_of_a_lattice_gives_its_conventional_cell(bravais):
    random = np.random.default_rng(1)
    for _ in range(20):
        cell = patterns.random_cell(random, bravais)
        change = np.eye(3) + np.triu(random.integers(-2, 3, (3, 3)), 1)
        distortion = Rotation.random(random_state=random).as_matrix() + random.normal(0, 3e-4, (3, 3))
        found = conventional_cell(change @ cell.to_primitive @ cell.basis @ distortion, 0.007)
        assert patterns.is_same_lattice(found, cell, 0.003), (found, cell)


def test_a_basis_that_may_not_be_strained_is_its_own_triclinic_cell():
    """How a length rounds depends on the basis and the processor, so this takes many."""
    random = np.random.default_rng(6)
    for _ in range(300):
        basis = np.diag(random.uniform(30, 200, 3)) + random.uniform(-10, 10, (3, 3))
        found = conventional_cell(basis, 0.0)
        assert found.lattice_type == "triclinic"
        assert np.linalg.det(found.basis) == pytest.approx(np.linalg.det(basis))


@pytest.mark.parametrize("bravais", ["aP", "mC", "oF", "hH", "cI"])
def test_the_cell_is_found_among_spurious_peaks(bravais):
    random = np.random.default_rng(2)
    cell = patterns.random_cell(random, bravais)
    (found,) = found_in(hits(random, cell, 20))
    assert patterns.is_same_lattice(found.cell, cell)
    assert not found.correction_mm.any()


def test_a_wrong_geometry_is_corrected_and_gives_no_supercell():
    (found,) = found_in(hits(np.random.default_rng(3), LYSOZYME, 30), (0.7, -0.5, 2))
    assert patterns.is_same_lattice(found.cell, LYSOZYME, 0.003)
    assert np.allclose(found.correction_mm, (0.7, -0.5, 2), atol=(0.02, 0.02, 0.3))


def test_a_second_form_is_found_with_or_without_the_first():
    random = np.random.default_rng(4)
    frames = hits(random, LYSOZYME, 24) + hits(random, OTHER, 10)
    first, second = found_in(frames)
    (again,) = found_in(frames, known=[LYSOZYME])
    assert patterns.is_same_lattice(first.cell, LYSOZYME)
    assert patterns.is_same_lattice(second.cell, OTHER)
    assert patterns.is_same_lattice(again.cell, OTHER)
    assert (first.indexed, second.indexed) == (24, 10)


@pytest.mark.parametrize("kind", patterns.LATTICE_FREE)
def test_peaks_without_a_lattice_give_no_cell(kind):
    random = np.random.default_rng(5)
    assert found_in([kind(random, int(n)) for n in np.geomspace(4, 300, 60)]) == []


def test_no_hits_give_no_cell():
    assert found_in([]) == found_in([], known=[LYSOZYME]) == []


@pytest.mark.parametrize("name", ["cpv", "ld91"])
def test_real_peaks_give_the_authors_cell(shared, name):
    with np.load(shared / f"data/peaks/{name}.npz") as data:
        (found,) = found_in([q[:count] for q, count in zip(data["Q"][:100], data["NP"], strict=False)])
    assert patterns.is_same_lattice(found.cell, read_cell(shared / f"data/cell/{name}.cell"))


def test_two_real_frames_give_the_cell_of_thaumatin(shared):
    (found,) = find_cells(patterns.thaumatin(shared / "data"), 0.172)
    assert patterns.is_same_lattice(
        found.cell, Cell.from_space_group((58.5, 58.5, 152.35, 90, 90, 90), "P41212")
    )
