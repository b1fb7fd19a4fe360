"""From guesses at single frames to the cells that many frames share."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from beamloop.errors import InputError
from beamloop.science.cell import Cell
from beamloop.science.cell_search.bravais import conventional_cell
from beamloop.science.cell_search.one_still import FEWEST_PEAKS, SHELLS_A, guess_lattice
from beamloop.science.cell_search.symmetry import most_false_strain
from beamloop.science.geometry_refinement import estimate_geometry
from beamloop.science.geometry_refinement.joint_fit import fit_jointly
from beamloop.science.geometry_refinement.pattern import (
    NO_SHIFT,
    THREADS,
    Indexed,
    Pattern,
    in_threads,
    index_all,
    peaks_explained,
    without,
)
from beamloop.science.indexing import Crystal, Indexer
from beamloop.science.indexing.algebra import Floats

MOST_CELLS = 3

_SEARCHES = (200.0, 24), (SHELLS_A[-1], 8)  # In turn: the longest vector, and the most frames to guess from.
_FRAMES_TO_TEST = 40
_VOLUME_THAT_FITS_ANYTHING = 3e8  # In cubic angstrom: the lattice points lie as close as the peaks' errors.
_SAME_VOLUME = 0.03
_AGREEING_GUESSES = 3  # Once this many frames have given the best cell, no more are asked.
_CONVINCING_SHARE = 0.3  # Of the frames that a cell is tested on.
_CONVINCING_CRYSTALS = 6  # Fewer must also explain most of their peaks.
_LEAST_SHARE = 0.06  # Of the hits. Fewer may be the luck of a wrong cell.
_SHARE_FOR_ONE, _SHARE_FOR_ALL = 0.4, 2 / 3  # Of the hits that show a lattice.


class FoundCell(NamedTuple):
    cell: Cell
    indexed: int  # Hits that it indexes, and that no earlier cell does.
    hits: int
    correction_mm: Floats  # The cell holds with the detector moved by this, as in `GeometryEstimate`.


class _Candidate(NamedTuple):
    indexer: Indexer
    indexed: Indexed  # Of the frames that candidates are tested on.


def find_cells(patterns: Sequence[Pattern], pixel_mm: float, known: Sequence[Cell] = ()) -> list[FoundCell]:
    """The cells of the crystal forms besides the `known` ones, the commonest first. 100 hits are enough."""
    left = [pattern for pattern in patterns if len(pattern.positions_mm) > 3]
    fewest = max(2, _LEAST_SHARE * len(left))
    if not (guess := known[0] if known else _best_guess(left, trust_centre=False)):
        return []
    estimate = estimate_geometry(left, Indexer(guess, max_crystals=1), pixel_mm)
    correction_mm = estimate.correction_mm if estimate else NO_SHIFT
    left = hits = [Pattern(it.positions_mm + correction_mm, it.per_angstrom) for it in left]
    earlier = [each for cell in known for each in index_all(left, Indexer(cell, max_crystals=1))]
    found: list[FoundCell] = []
    n_known = len(hits) - len(without(hits, earlier))
    while len(left := without(left, earlier)) >= fewest and len(found) < MOST_CELLS:
        if (known or found) and not (guess := _best_guess(left, trust_centre=bool(estimate))):
            break
        cell, indexed = _refined(guess, left)
        if len(indexed) < fewest or _also_indexes(cell, earlier):
            break
        if len(indexed) < _CONVINCING_CRYSTALS and not _explains_most(indexed):
            break
        found.append(FoundCell(cell, len(indexed), len(patterns), correction_mm))
        earlier += indexed
    if found and not _account_for(hits, [n_known, *(it.indexed for it in found)], Indexer(found[0].cell)):
        return []
    return sorted(found, key=lambda each: -each.indexed)


def _account_for(hits: list[Pattern], counts: list[int], indexer: Indexer) -> bool:
    """Whether cells that index so many are those of the sample.

    If the search has missed a long edge, cells with the two others still fit up to a third of the stills by chance.
    """
    periodic = sum(in_threads(indexer.has_any_lattice, [it.q() for it in hits]))
    return max(counts) >= _SHARE_FOR_ONE * periodic or sum(counts) >= _SHARE_FOR_ALL * periodic


def _best_guess(patterns: list[Pattern], *, trust_centre: bool) -> Cell | None:
    """A triclinic cell. With a wrong centre, a supercell fits the patterns as they lie, so they must also be turned."""
    rich = [pattern for pattern in patterns if len(pattern.positions_mm) >= FEWEST_PEAKS]
    rich = sorted(rich, key=lambda pattern: abs(np.log(len(pattern.positions_mm) / 100)))[:_FRAMES_TO_TEST]
    views = [
        [it] if trust_centre else [it, *(it.seen_from(rank, NO_SHIFT)[0] for rank in (1, 2))] for it in rich
    ]
    to_guess_from = [each[number % 2 % len(each)] for number, each in enumerate(views)]
    if len(views) < _AGREEING_GUESSES:
        to_guess_from = [view for each in views for view in each]
    candidates: list[_Candidate] = []
    best, agreeing = None, 0
    for longest_a, frames in _SEARCHES:
        for basis in _guesses(to_guess_from[:frames], longest_a):
            if best and _agrees(best, basis):
                if (agreeing := agreeing + 1) >= _AGREEING_GUESSES and _ends_the_search(best, len(views)):
                    break
            elif not any(_agrees(it, basis) for it in candidates) and (new := _tested(basis, views)):
                candidates.append(new)
                if (best := _chosen(candidates)) is new:
                    agreeing = 1
        if best and _ends_the_search(best, len(views)):
            break
    return best.indexer.cell if best else None


def _chosen(candidates: list[_Candidate]) -> _Candidate:
    """The likeliest, unless it is a supercell of one that is good too. That also indexes another form by chance."""
    best = max(candidates, key=_evidence)
    smaller = [it for it in candidates if _is_multiple(_volume(best.indexer.cell) / _volume(it.indexer.cell))]
    good = [it for it in smaller if _explains_most(it.indexed) and _evidence(it) > _evidence(best) / 3]
    return max(good, key=_evidence, default=best)


def _is_multiple(ratio: float) -> bool:
    return round(ratio) > 1 and abs(ratio / round(ratio) - 1) < _SAME_VOLUME


def _ends_the_search(best: _Candidate, frames: int) -> bool:
    """A cell with the two short edges of a long one explains the few stills that show little of the third."""
    return len(best.indexed) >= _CONVINCING_SHARE * frames and _explains_most(best.indexed)


def _explains_most(indexed: Indexed) -> bool:
    """A lattice that shares only a plane with the true one indexes the same frames, but fewer of their peaks."""
    shares = [len(crystal.peaks) / len(pattern.positions_mm) for pattern, crystal in indexed]
    return bool(np.quantile(shares, 0.75) > 0.6)


def _guesses(patterns: list[Pattern], longest_a: float) -> Iterator[Floats]:
    for first in range(0, len(patterns), THREADS):
        some = patterns[first : first + THREADS]
        bases = in_threads(lambda pattern: guess_lattice(pattern.q(), longest_a), some)
        yield from (basis for basis in bases if basis is not None)


def _also_indexes(cell: Cell, earlier: Indexed) -> bool:
    """Then it is an earlier form again, or a supercell that has swept up that form's poor frames."""
    some = [pattern for pattern, _ in earlier[:_FRAMES_TO_TEST]]
    return len(index_all(some, Indexer(cell, max_crystals=1))) > 0.15 * len(some)


def _evidence(candidate: _Candidate) -> float:
    """About its log likelihood ratio. A supercell explains as many peaks, but each of them says less."""
    return peaks_explained(candidate.indexed) * float(
        np.log(_VOLUME_THAT_FITS_ANYTHING / _volume(candidate.indexer.cell))
    )


def _tested(basis: Floats, views: list[list[Pattern]]) -> _Candidate | None:
    """None unless another frame confirms the guess. Those that do also improve it."""
    try:
        indexer = Indexer(conventional_cell(basis, 0.0), max_crystals=1)
    except InputError:
        return None
    if len(indexed := _index_any_view(views[: _FRAMES_TO_TEST // 2], indexer)) < 2:
        return None
    indexer = Indexer(conventional_cell(_mean_basis(indexed, indexer.cell), 0.0), max_crystals=1)
    return _Candidate(indexer, indexed) if len(indexed := _index_any_view(views, indexer)) >= 2 else None


def _index_any_view(views: list[list[Pattern]], indexer: Indexer) -> Indexed:
    def first(frame: list[Pattern]) -> tuple[Pattern, Crystal] | None:
        return next(((view, crystals[0]) for view in frame if (crystals := indexer.index(view.q()))), None)

    return [each for each in in_threads(first, views) if each]


def _refined(cell: Cell, patterns: list[Pattern]) -> tuple[Cell, Indexed]:
    """Symmetry is decided on a triclinic fit, and the edges are then fitted under it."""
    indexed = index_all(patterns, Indexer(cell, max_crystals=1))
    for first in True, False:
        if not indexed:
            break
        basis = _mean_basis(indexed, cell, free_distance=first and len(indexed) >= 10)
        crystals = cell.to_primitive @ np.array([crystal.basis for _, crystal in indexed])
        cell = conventional_cell(basis, most_false_strain(basis, crystals))
        indexed = index_all(patterns if first else [it for it, _ in indexed], Indexer(cell, max_crystals=1))
    return cell, indexed


def _mean_basis(indexed: Indexed, cell: Cell, *, free_distance: bool = False) -> Floats:
    """Primitive. The beam centre is free in the fit."""
    stretch = fit_jointly(indexed, cell, NO_SHIFT, free_distance=free_distance).stretch
    return np.asarray(cell.to_primitive @ cell.basis @ stretch)


def _agrees(candidate: _Candidate, basis: Floats) -> bool:
    cell = candidate.indexer.cell
    sizes = [*np.linalg.norm(basis, axis=1), np.cbrt(np.linalg.det(basis))]
    return np.allclose(sizes, [cell.a, cell.b, cell.c, np.cbrt(_volume(cell))], rtol=0.025)


def _volume(cell: Cell) -> float:
    return float(np.linalg.det(cell.to_primitive @ cell.basis))
