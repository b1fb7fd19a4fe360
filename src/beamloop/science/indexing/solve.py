"""How hard to look for crystals, what to accept, and when to stop.

A whole hit is one call. Steering these steps from Python took longer than the steps themselves.
"""

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel
from beamloop.science.indexing.absences import has_a_multiplied_edge
from beamloop.science.indexing.algebra import Floats, dot, inverse, product
from beamloop.science.indexing.false_lattices import is_illusion, is_part_of_another_lattice
from beamloop.science.indexing.fit import FREE_CELL, FREE_ORIGIN, RESTRAINED, fit
from beamloop.science.indexing.lattice import Tables
from beamloop.science.indexing.rows import beats_chance_along_every_row
from beamloop.science.indexing.search import MIN_PEAKS, propose

MIN_EVIDENCE = 7.0
_ECHO_RADIANS = 0.05
_LEAST_LEFT_OVER = 7  # Fewer unexplained peaks cannot show that they belong to the same crystal.
_TELLING_STRAIN = 0.012  # A lattice that is strained by more may be held back by the fit's restraints.
_UNEXPLAINED, _OF_AN_ECHO = -1, -2

# The efforts, from the least on. Each takes the peaks at the lowest resolution, which allow the coarsest grid.
_N_PEAKS, _STEP_TURNS, _N_FIRSTS, _N_FITS = (32, 80, 200), (0.3, 0.2, 0.15), (4, 12, 24), (1, 1, 2)


@kernel()
def solve(
    q: Floats, lattice: Tables, max_crystals: int, is_unlikely: bool
) -> tuple[Floats, npt.NDArray[np.intp]]:
    """The conventional basis of each crystal, and for each peak the number of its crystal, or a negative one.

    `q` is sorted by length. If a crystal `is_unlikely`, the search ends unless its least effort finds one.
    """
    owners, left = np.empty(len(q), np.intp), np.empty((len(q), 3))
    for peak in range(len(q)):
        owners[peak] = _UNEXPLAINED
    bases, found = np.empty((max_crystals, 3, 3)), np.empty((max_crystals, 3, 3))
    n_crystals = n_found = n_explained = 0
    n_left = _gather_unexplained(q, owners, left)
    while n_left >= MIN_PEAKS + 5 * (n_crystals > 0) and n_found < max_crystals:
        members = np.zeros(n_left, np.bool_)
        if not _search(
            left[:n_left],
            lattice,
            2 if n_crystals else 3,
            is_unlikely and not n_found,
            found[n_found],
            members,
        ):
            break
        owner, place = n_crystals, 0
        for earlier in range(n_found):
            if _is_echo(found[n_found], found[earlier]):
                owner = _OF_AN_ECHO
        for peak in range(len(q)):
            if owners[peak] == _UNEXPLAINED:
                if members[place]:
                    owners[peak] = owner
                    n_explained += owner >= 0
                place += 1
        if owner >= 0:
            _copy(product(lattice.to_conventional, found[n_found]), bases[n_crystals])
            n_crystals += 1
        n_found += 1
        n_left = _gather_unexplained(q, owners, left)
    many_left = n_left >= max(_LEAST_LEFT_OVER, n_explained / 3)
    if n_found and many_left and is_part_of_another_lattice(left[:n_left], found[0]):
        n_crystals = 0
    return bases[:n_crystals], owners


@kernel(inline="always")
def _search(
    q: Floats,
    lattice: Tables,
    n_efforts: int,
    is_unlikely: bool,
    basis: Floats,
    members: npt.NDArray[np.bool_],
) -> bool:
    """Whether there is a crystal. The best one's primitive `basis` and `members` are filled in."""
    evidence, certain = 0.0, False
    for effort in range(n_efforts):
        n_chosen = min(_N_PEAKS[effort], len(q))
        for route in range(len(lattice.shapes)):
            starts, counts = propose(
                q[:n_chosen],
                lattice.shapes[route],
                lattice.to_reduced[route],
                _STEP_TURNS[effort],
                _N_FIRSTS[effort],
            )
            for _ in range(_N_FITS[effort]):
                best = 0
                for k in range(len(counts)):
                    best = k if counts[k] > counts[best] else best
                if certain or counts[best] < MIN_PEAKS - 1:
                    break
                evidence = _improve(q, n_chosen, starts[best], lattice, RESTRAINED, evidence, basis, members)
                certain = evidence > 0 and counts[best] > 0.6 * n_chosen and _count(members) > 0.75 * len(q)
                counts[best] = 0
            if certain:
                break
        if certain or (effort > 0 if evidence > 0 else is_unlikely):
            break
    if evidence > 0:
        first = np.empty((3, 3))
        _copy(basis, first)
        for other in range(len(lattice.relabellings)):
            start = product(lattice.relabellings[other], first)
            evidence = _improve(q, len(q), start, lattice, RESTRAINED, evidence, basis, members)
        if _strain(basis, lattice.reduced) > _TELLING_STRAIN:
            _copy(basis, first)
            for freedom in FREE_ORIGIN, FREE_CELL:
                evidence = _improve(q, len(q), first, lattice, freedom, evidence, basis, members)
    return evidence > 0


@kernel()
def _strain(basis: Floats, given: Floats) -> float:
    """The largest relative change of an edge, or half the largest change of an angle."""
    most = 0.0
    for i in range(3):
        for j in range(i + 1):
            change = dot(basis[i], basis[j]) - dot(given[i], given[j])
            most = max(most, abs(change) / 2 / np.sqrt(dot(given[i], given[i]) * dot(given[j], given[j])))
    return most


@kernel()
def _improve(
    q: Floats,
    n_trusted: int,
    start: Floats,
    lattice: Tables,
    freedom: int,
    best_evidence: float,
    best_basis: Floats,
    best_members: npt.NDArray[np.bool_],
) -> float:
    """If the refined `start` is a crystal and beats the best, it takes its place. Returns the evidence of the best."""
    basis, evidence, members, errors = fit(
        q, n_trusted, start, lattice.reduced, lattice.strain_modes, freedom
    )
    # The evidence takes peaks to be independent. Those of a foreign or misoriented lattice are not, and can pile up a
    # little each: a fit must do better than that.
    needed = MIN_EVIDENCE + max(min(len(q), 200) / 5, 1.6 * (_count(members) - 10))
    if not evidence > max(needed, best_evidence) or is_illusion(q, members, basis):
        return best_evidence
    if not beats_chance_along_every_row(basis, errors):
        return best_evidence
    if has_a_multiplied_edge(basis, lattice.to_conventional, errors):
        return best_evidence
    _copy(basis, best_basis)
    for peak in range(len(q)):
        best_members[peak] = members[peak]
    return evidence


@kernel()
def _is_echo(basis: Floats, earlier: Floats) -> bool:
    """Whether this is an earlier lattice again, fitted to the peaks that strayed from it. Both bases are primitive."""
    reciprocal, miss = inverse(earlier), np.empty(3)
    for i in range(3):
        for j in range(3):
            miss[j] = basis[i, j]
            for k in range(3):
                miss[j] -= np.rint(dot(basis[i], reciprocal[k])) * earlier[k, j]
        if not dot(miss, miss) < _ECHO_RADIANS**2 * dot(basis[i], basis[i]):
            return False
    return True


@kernel()
def _gather_unexplained(q: Floats, owners: npt.NDArray[np.intp], out: Floats) -> int:
    count = 0
    for peak in range(len(q)):
        for i in range(3):
            out[count, i] = q[peak, i]
        count += owners[peak] == _UNEXPLAINED
    return count


@kernel()
def _count(members: npt.NDArray[np.bool_]) -> int:
    count = 0
    for member in members:
        count += member
    return count


@kernel()
def _copy(matrix: Floats, out: Floats) -> None:
    for i in range(3):
        for j in range(3):
            out[i, j] = matrix[i, j]
