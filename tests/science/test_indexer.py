from dataclasses import replace

import numpy as np
import pytest

import beamloop
from beamloop.science.cell import Cell, cell_parameters
from beamloop.science.geometry import EV_ANGSTROM, tiled_geometry
from beamloop.science.indexing import Indexer, predict_spots
from beamloop.science.indexing import indexer as indexer_module
from tests.science import patterns
from tests.science.patterns import is_correct

LYSOZYME = Cell.from_space_group((79.1, 79.1, 38.0, 90, 90, 90), "P43212")
EVERY_LATTICE = {
    "P1": (40, 55, 70, 80, 95, 105),
    "P21": (45, 70, 60, 90, 104, 90),
    "P1121": (45, 60, 70, 90, 90, 104),
    "C2": (120, 50, 75, 90, 112, 90),
    "A2": (75, 50, 120, 90, 112, 90),
    "B2": (120, 75, 50, 90, 90, 112),
    "I2": (70, 50, 110, 90, 98, 90),
    "P212121": (45, 65, 130, 90, 90, 90),
    "C2221": (70, 100, 140, 90, 90, 90),
    "I222": (93, 98, 103, 90, 90, 90),
    "F222": (80, 110, 150, 90, 90, 90),
    "P41212": (58, 58, 150, 90, 90, 90),
    "I422": (120, 120, 70, 90, 90, 90),
    "P63": (62, 62, 111, 90, 90, 120),
    "H32": (90, 90, 170, 90, 90, 120),
    "R3": (60, 60, 60, 78, 78, 78),
    "P213": (70, 70, 70, 90, 90, 90),
    "I23": (106, 106, 106, 90, 90, 90),
    "F432": (150, 150, 150, 90, 90, 90),
}


def fitting(q, basis):
    hkl = q @ basis.T
    return set(np.flatnonzero(abs(hkl - hkl.round()).max(axis=1) < 0.12))


@pytest.mark.parametrize("space_group", EVERY_LATTICE)
def test_weak_patterns_of_every_lattice_with_the_cell_two_percent_off(space_group):
    cell = Cell.from_space_group(EVERY_LATTICE[space_group], space_group)
    indexer, random = Indexer(cell), np.random.default_rng(1)
    for _ in range(10):
        q, truth = patterns.weak_pattern(random, cell)
        (found,) = indexer.index(q)
        # Where c is near a / sqrt(3), as in this I422, a twin shares half the lattice, and by chance every peak.
        shares_every_peak = space_group == "I422" and fitting(q, found.basis) >= fitting(q, truth)
        assert is_correct(found.basis, [truth]) or shares_every_peak
        assert np.linalg.det(found.basis) > 0
        assert found.cell == pytest.approx(cell_parameters(truth), rel=0.012)


def test_each_of_three_crystals_gets_its_own_peaks_and_the_largest_comes_first():
    indexer, random = Indexer(LYSOZYME), np.random.default_rng(2)
    for _ in range(10):
        lists, truths = zip(*(patterns.crystal(random, LYSOZYME, n, 2.0) for n in (20, 60, 35)), strict=True)
        owners = np.repeat(range(3), [len(q) for q in lists])
        found = indexer.index(np.concatenate(lists))
        assert len(found) == 3
        for crystal, owner in zip(found, (1, 2, 0), strict=True):
            assert is_correct(crystal.basis, [truths[owner]], 0.005)
            assert (owners[crystal.peaks] == owner).mean() > 0.9


def test_a_loose_fit_that_claims_every_peak_never_beats_the_true_lattice():
    indexer, random = Indexer(LYSOZYME), np.random.default_rng(9)
    for _ in range(1500):
        q, truth = patterns.crystal(random, LYSOZYME, 60, 2.8, cell_error=0.005, offset=1e-3, noise=4e-4)
        assert is_correct(indexer.index(q)[0].basis, [truth])


def test_the_resolution_follows_the_crystal_and_not_its_number_of_peaks():
    indexer, random = Indexer(LYSOZYME), np.random.default_rng(3)

    def median(n, resolution_a):
        lists = (patterns.crystal(random, LYSOZYME, n, resolution_a)[0] for _ in range(40))
        frames = (np.concatenate([q, patterns.scattered(random, 4, 1.6)]) for q in lists)
        return np.median([indexer.index(q)[0].resolution_a for q in frames])

    assert median(20, 2.0) == pytest.approx(median(100, 2.0), rel=0.015)
    assert [median(40, 2.0), median(40, 3.0)] == pytest.approx([2.0, 3.0], rel=0.04)


@pytest.mark.parametrize("kind", patterns.LATTICE_FREE)
@pytest.mark.parametrize("space_group", ["P41212", "C2", "I23"])
def test_under_one_percent_of_lists_without_a_lattice_are_accepted(kind, space_group):
    indexer = Indexer(Cell.from_space_group(EVERY_LATTICE[space_group], space_group))
    random = np.random.default_rng(4)
    assert sum(bool(indexer.index(kind(random, int(n)))) for n in np.geomspace(5, 300, 200)) < 2


def test_a_crystal_of_another_cell_is_not_indexed():
    indexer, random = Indexer(LYSOZYME), np.random.default_rng(5)
    other = Cell(67, 72, 94)
    assert sum(bool(indexer.index(patterns.crystal(random, other, n)[0])) for n in range(15, 215, 2)) < 2


def test_a_crystal_that_shares_two_vectors_with_the_cell_is_rarely_indexed():
    indexer, random = (
        Indexer(Cell.from_space_group((150, 80, 120, 90, 110, 90), "C2")),
        np.random.default_rng(12),
    )
    thaumatin = Cell(58, 58, 150)
    assert sum(bool(indexer.index(patterns.crystal(random, thaumatin, n)[0])) for n in range(15, 215)) < 10


@pytest.mark.parametrize("kind", patterns.LATTICE_FREE)
def test_a_crystal_among_more_spurious_peaks_than_its_own_is_kept(kind):
    indexer, random = Indexer(LYSOZYME), np.random.default_rng(13)
    for _ in range(30):
        q, truth = patterns.crystal(random, LYSOZYME, 30)
        assert is_correct(indexer.index(np.concatenate([q, kind(random, 35)]))[0].basis, [truth])


def test_a_frame_of_ice_is_not_searched_but_a_weak_crystal_beside_ice_is_found(monkeypatch):
    random, cell = np.random.default_rng(0), Cell.from_space_group((79.1, 79.1, 38, 90, 90, 90), "P43212")
    indexer, searched, search = Indexer(cell), [], indexer_module._index
    monkeypatch.setattr(
        indexer_module, "_index", lambda q, *rest: searched.append(len(q)) or search(q, *rest)
    )
    for strays in (0, 2, 6) * 10:
        searched.clear()
        q = np.concatenate([patterns.ice(random, 36), patterns.scattered(random, strays)])
        assert not indexer.index(q) and not indexer.has_any_lattice(q)
        assert max(searched, default=0) < (10 if strays > 2 else 1)
    for _ in range(30):
        q, basis = patterns.crystal(random, cell, 10)
        [found] = indexer.index(np.concatenate([patterns.ice(random, 36), q]))
        assert is_correct(found.basis, [basis])


def test_a_crystal_of_another_cell_is_told_from_peaks_without_a_lattice():
    indexer, random = Indexer(LYSOZYME), np.random.default_rng(10)
    other = Cell(67, 72, 94)
    assert sum(indexer.has_any_lattice(patterns.crystal(random, other, 40)[0]) for _ in range(30)) >= 27
    for kind in patterns.LATTICE_FREE:
        assert not any(indexer.has_any_lattice(kind(random, int(n))) for n in np.geomspace(5, 300, 50))


@pytest.mark.parametrize(
    "q",
    [
        [],
        np.zeros((30, 3)),
        np.full((30, 3), np.nan),
        np.full((30, 3), np.inf),
        np.full((30, 3), 0.1),
        np.linspace(0.02, 0.4, 30)[:, None] * [1, 0, 0],
        np.linspace(0.02, 0.4, 30)[:, None] * [0, 0, 1],
        np.random.default_rng(6).normal(0, 1, (20_000, 3)),
    ],
)
def test_degenerate_lists_are_not_indexed(q):
    assert Indexer(LYSOZYME).index(q) == []
    assert not Indexer(LYSOZYME).has_any_lattice(q)


@pytest.mark.parametrize("cell", [Cell(2000, 2000, 2000), Cell(2, 3, 2000), Cell(2, 2, 2, 60, 60, 60)])
def test_the_most_extreme_cells_take_bounded_work(cell):
    assert Indexer(cell).index(patterns.scattered(np.random.default_rng(11), 30, 0.7)) == []


def test_the_answer_ignores_order_padding_and_repeated_peaks():
    indexer, random = Indexer(LYSOZYME), np.random.default_rng(7)
    q, _ = patterns.crystal(random, LYSOZYME, 40)
    untidy = random.permutation(np.concatenate([q, q[:10], np.zeros((50, 3)), np.full((2, 3), np.nan)]))
    assert np.array_equal(indexer.index(q)[0].basis, indexer.index(untidy)[0].basis)


def test_a_wrong_shape_is_named():
    with pytest.raises(beamloop.InputError, match=r"\(3, 40\)"):
        Indexer(LYSOZYME).index(np.ones((3, 40)))


def test_predicted_spots_fall_on_the_peaks():
    cell = replace(LYSOZYME, centering="I")
    geometry = tiled_geometry((2000, 2000), 0.1, 150, EV_ANGSTROM / patterns.WAVELENGTH_A)
    q, basis = patterns.crystal(np.random.default_rng(8), cell, 1000, cell_error=0, offset=5e-4, noise=0)
    spots = predict_spots(basis, cell, geometry, 3.0)
    fs, ss = geometry.pixels(q)
    assert np.hypot(fs[:, None] - spots["fs"], ss[:, None] - spots["ss"]).min(axis=1).max() < 0.01
    assert len(q) <= len(spots) <= len(q) + 10  # The pattern leaves out those by the beam.


@pytest.mark.parametrize(("name", "at_least"), [("cpv", 236), ("ld91", 293)])
def test_real_peak_lists(shared, name, at_least):
    indexer = beamloop.Indexer(beamloop.read_cell(shared / f"data/cell/{name}.cell"))
    with np.load(shared / f"data/peaks/{name}.npz") as data:
        frames = list(zip(data["Q"], data["NP"], data["A"], strict=True))
    right = sum(any(is_correct(it.basis, truth) for it in indexer.index(q[:n])) for q, n, truth in frames)
    assert right >= at_least
