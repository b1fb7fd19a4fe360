"""Crystals that have some vectors in common with a cell, but not all three."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from beamloop.science.cell import Cell, read_cell
from beamloop.science.cell_search import find_cells
from beamloop.science.indexing import Indexer
from tests.science import patterns
from tests.science.patterns import is_correct

THAUMATIN = Cell.from_space_group((58, 58, 150, 90, 90, 90), "P41212")
LONG = Cell.from_space_group((50, 70, 350, 90, 90, 90), "P212121")
ROUGH = {"offset": 1.5e-3, "noise": 5e-4}


def stills(cell, count, **options):
    random = np.random.default_rng(1)
    sizes = np.geomspace(15, 200, count).astype(int)
    return [patterns.crystal(random, cell, n, 3.5, cell_error=0.005, **options) for n in sizes]


def false_lattices(cell, frames):
    indexer = Indexer(cell)
    return sum(not is_correct(it.basis, [truth]) for q, truth in frames for it in indexer.index(q))


@pytest.mark.parametrize("look", [{}, ROUGH], ids=["sharp", "rough"])
@pytest.mark.parametrize(("true", "c"), [(THAUMATIN, 130), (THAUMATIN, 175), (LONG, 101), (LONG, 300)])
def test_a_crystal_with_another_long_edge_gets_no_false_lattice(true, c, look):
    assert false_lattices(replace(true, c=c), stills(true, 100, **look)) <= 5


@pytest.mark.parametrize(("cell", "look"), [(THAUMATIN, {}), (THAUMATIN, ROUGH), (LONG, {})])
def test_a_crystal_with_the_given_long_edge_is_indexed(cell, look):
    indexer = Indexer(cell)
    frames = stills(cell, 100, **look)
    assert sum(any(is_correct(it.basis, [truth]) for it in indexer.index(q)) for q, truth in frames) >= 97


def test_real_thaumatin_is_indexed_with_its_own_long_edge_and_no_other(shared):
    cell = read_cell(shared / "data/cell/thaumatin.cell")
    for pattern in patterns.thaumatin(shared / "data"):
        assert Indexer(cell).index(pattern.q())[0].cell[2] == pytest.approx(152.3, rel=0.01)
        for c in 110, 133, 170:
            assert Indexer(replace(cell, c=c)).index(pattern.q()) == []


def test_a_twin_whose_halves_share_two_vectors_is_indexed():
    cell = Cell.from_space_group((45, 70, 60, 90, 104, 90), "P21")
    indexer, random, right = Indexer(cell), np.random.default_rng(2), 0
    for _ in range(40):
        q, basis = patterns.crystal(random, cell, 30, cell_error=0)
        axis = np.cross(basis[0], basis[1])
        partner = basis @ Rotation.from_rotvec(np.pi * axis / np.linalg.norm(axis)).as_matrix()
        found = indexer.index(np.concatenate([q, patterns.peaks_of(random, cell, partner, 30)]))
        right += any(is_correct(it.basis, [basis, partner]) for it in found)
    assert right >= 38


def hits(cell, count, seed):
    random = np.random.default_rng(seed)
    lists = (
        patterns.crystal(random, cell, 80, 3.5, cell_error=0, offset=2e-4, noise=1e-4) for _ in range(count)
    )
    return [patterns.on_detector(q, 250) for q, _ in lists]


def test_an_edge_of_350_angstrom_is_found():
    (found,) = find_cells(hits(LONG, 40, 3), 0.075)
    assert patterns.is_same_lattice(found.cell, LONG)
    assert not found.correction_mm.any()


@pytest.mark.parametrize("pixels", [0, 8])
def test_a_short_cell_that_fits_a_few_stills_does_not_end_the_search(pixels):
    (found,) = find_cells([it for it, _ in off_centre(LONG, pixels)], 0.075)
    assert patterns.is_same_lattice(found.cell, LONG)


def off_centre(cell, pixels):
    random, error_mm = np.random.default_rng(0), pixels * 0.075 * np.array([0.6, 0.8, 0])
    drawn = (patterns.crystal(random, cell, 80, 3.5, 0.002, 3e-4, 1e-4) for _ in range(50))
    return [(patterns.on_detector(q, 250, error_mm), truth) for q, truth in drawn]


@pytest.mark.parametrize("pixels", [8, 12])
def test_a_wrong_centre_seldom_gives_a_false_lattice(pixels):
    assert false_lattices(THAUMATIN, [(it.q(), truth) for it, truth in off_centre(THAUMATIN, pixels)]) <= 4


@pytest.mark.xfail(
    strict=True, reason="A centre that is off by a lattice spacing passes for a strain of 2 to 3%."
)
def test_a_centre_that_is_off_by_a_spacing_gives_no_strained_lattice():
    frames = [(it.q(), truth) for pixels in (8, 12, 20) for it, truth in off_centre(LONG, pixels)]
    assert false_lattices(LONG, frames) == 0


def test_a_cell_with_a_doubled_edge_gives_no_false_lattice():
    assert false_lattices(replace(THAUMATIN, c=300), stills(THAUMATIN, 20)) <= 1


@pytest.mark.xfail(strict=True, reason="Wide peaks fit an odd index of the doubled edge by chance.")
def test_rough_stills_get_no_false_lattice_from_a_doubled_edge():
    assert false_lattices(replace(THAUMATIN, c=300), stills(THAUMATIN, 100, **ROUGH)) == 0


def test_a_cell_with_a_tripled_edge_gives_no_false_lattice():
    assert false_lattices(replace(THAUMATIN, c=450), stills(THAUMATIN, 20)) <= 1


def test_real_thaumatin_is_not_indexed_with_a_doubled_edge(shared):
    indexer = Indexer(replace(THAUMATIN, c=304))
    assert [indexer.index(it.q()) for it in patterns.thaumatin(shared / "data")] == [[], []]


def test_one_sharp_peak_with_an_odd_index_vouches_for_the_cell():
    indexer, random, right = Indexer(THAUMATIN), np.random.default_rng(3), 0
    for _ in range(40):
        q, truth = patterns.crystal(random, THAUMATIN, 120, cell_error=0.005)
        odd = np.rint(q @ truth[2]) % 2 == 1
        right += any(is_correct(it.basis, [truth]) for it in indexer.index([*q[~odd], q[odd][0]]))
    assert right >= 37


def test_a_cell_that_leaves_out_the_centering_is_indexed():
    centred = Cell.from_space_group((93, 110, 130, 90, 90, 90), "I222")
    indexer = Indexer(replace(centred, centering="P"))
    assert all(is_correct(indexer.index(q)[0].basis, [truth]) for q, truth in stills(centred, 20))


def test_a_centre_that_is_far_off_seldom_strains_a_lattice():
    frames = [(it.q(), truth) for pixels in (12, 20) for it, truth in off_centre(LONG, pixels)]
    assert false_lattices(LONG, frames) <= 3


@pytest.fixture
def false_in_short_real_lists(shared):
    """Of 300, given a cell whose shortest edge is 15% too long."""
    cell = read_cell(shared / "data/cell/ld91.cell")
    with np.load(shared / "data/peaks/ld91.npz") as data:
        frames = [(q[:n], bases[0]) for q, n, bases in zip(data["Q"], data["NP"], data["A"], strict=True)]
    return false_lattices(replace(cell, c=1.15 * cell.c), frames)


def test_a_lattice_is_seldom_held_between_its_own_cell_and_the_given_one(false_in_short_real_lists):
    assert false_in_short_real_lists <= 18


@pytest.mark.xfail(strict=True, reason="Along one row, a few peaks can fit another spacing by chance.")
def test_short_lists_of_a_cell_that_shares_two_edges_get_no_false_lattice(false_in_short_real_lists):
    assert false_in_short_real_lists == 0


@pytest.mark.xfail(strict=True, reason="Such a still has exactly the peaks of a cell of half the length.")
def test_a_still_that_shows_no_odd_index_is_indexed_with_its_true_cell():
    ((q, truth),) = stills(THAUMATIN, 2)[1:]
    assert Indexer(THAUMATIN).index(q[np.rint(q @ truth[2]) % 2 == 0])


def test_a_second_form_that_differs_only_in_its_long_edge_is_found():
    other = replace(THAUMATIN, c=130)
    (found,) = find_cells(hits(THAUMATIN, 30, 4) + hits(other, 20, 5), 0.075, [THAUMATIN])
    assert patterns.is_same_lattice(found.cell, other)
    assert found.indexed >= 18


def test_real_cubic_stills_are_seldom_indexed_with_every_edge_tripled(shared):
    cell = read_cell(shared / "data/cell/cpv.cell")
    indexer = Indexer(replace(cell, a=3 * cell.a, b=3 * cell.b, c=3 * cell.c))
    with np.load(shared / "data/peaks/cpv.npz") as data:
        lists = [q[:n] for q, n in zip(data["Q"][:60], data["NP"], strict=False)]
    assert sum(bool(indexer.index(q)) for q in lists) <= 3
