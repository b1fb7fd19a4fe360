"""Guesses a primitive lattice from the peaks of one still. A guess may be wrong: other frames must confirm it."""

import itertools

import numpy as np

from beamloop.science.cell_search.third_vector import third_vectors
from beamloop.science.indexing.algebra import Floats
from beamloop.science.indexing.lattice import reduced_basis
from beamloop.science.indexing.survey import likely_vectors

FEWEST_PEAKS = 15
# Vectors are sought shell by shell, so that the many long ones do not crowd out the few short ones.
SHELLS_A = (10.0, 40.0, 80.0, 130.0, 200.0, 300.0, 420.0)

_MOST_PEAKS = 80
# A shell's cost grows as the cubes of its radius and of its peaks' number, so far shells take only the innermost peaks.
_PEAKS_BY_SHELL = (80, 80, 50, 36, 28, 24)
_LEAST_SIGMAS = 5.0
_VECTORS = 24
_TRIPLES = 6
_FITS = 0.2  # In turns.
# A supercell shows as a rule such as "h + k is even". These are the factors of h, k and l in each rule.
_RULES = {
    prime: np.array(
        [row for row in itertools.product(range(prime), repeat=3) if next(filter(None, row), 0) == 1]
    )
    for prime in (2, 3, 5, 7, 11, 13, 17)
}


def guess_lattice(q: Floats, longest_a: float) -> Floats | None:
    """A reduced basis, as rows in the lab, from a search for two or three vectors up to `longest_a`."""
    q = q[np.argsort((q**2).sum(axis=1))[:_MOST_PEAKS]]
    if len(q) < FEWEST_PEAKS or len(vectors := _distinct_vectors(q, longest_a)) < 2:
        return None
    vectors = np.concatenate([vectors, _polished(q, third_vectors(q, vectors[:2], SHELLS_A[-1]))[0]])
    if len(vectors) < 3:
        return None
    triples = np.array(list(itertools.combinations(range(len(vectors)), 3)))
    indices = np.rint(turns := vectors @ q.T)
    misses = ((turns - indices) ** 2)[triples].sum(axis=1)
    weights = np.maximum(1 - misses / (1.5 * _FITS) ** 2, 0)
    # Three vectors in a plane fit the most peaks of all, but their indices do not span three dimensions.
    hkl = indices[triples] * (weights > 0)[:, None]
    spans = np.linalg.eigvalsh(hkl @ hkl.mT)[:, 0] > 0.15 * (weights > 0).sum(axis=1)
    order = np.argsort(-(scores := weights.sum(axis=1) * spans))[:_TRIPLES]
    guesses = [guess for at in order if scores[at] and (guess := _refined(q, vectors[triples[at]]))]
    if not guesses:
        return None
    most = max(count for count, _ in guesses)
    return min((basis for count, basis in guesses if count >= 0.9 * most), key=np.linalg.det)


def _distinct_vectors(q: Floats, longest_a: float) -> Floats:
    """The best vectors, without the copies and multiples of shorter ones."""
    shells = zip(itertools.pairwise(SHELLS_A), _PEAKS_BY_SHELL, strict=True)
    found = [likely_vectors(q[:n], low, high) for (low, high), n in shells if low < longest_a]
    vectors = np.concatenate([vectors[sigmas > _LEAST_SIGMAS] for vectors, sigmas in found])
    vectors, scores = _polished(q, vectors[(q @ vectors.T).std(axis=0) > 0.7])
    # A small cell has hundreds of vectors that fit alike, and only the short ones span it.
    scores -= 0.1 * np.log(np.linalg.norm(vectors, axis=1) + 1)
    vectors, kept = vectors[np.argsort(-scores)], list[Floats]()
    while len(vectors) and len(kept) < _VECTORS:
        if len(kept) == _VECTORS // 2:
            # Two short edges fill the list with their own plane, and the third edge may be far longer.
            plane, others = q @ np.transpose(kept[:2]), q @ vectors.T
            apart = (others - plane @ np.linalg.lstsq(plane, others)[0]).std(axis=0) > 0.4
            vectors = vectors[np.argsort(~apart, kind="stable")]
        kept.append(best := vectors[0])
        multiples = np.rint((own := q @ best) @ (others := q @ vectors.T) / (own @ own))
        vectors = vectors[np.sqrt(((others - own[:, None] * multiples) ** 2).mean(axis=0)) > 0.4]
    return np.array(kept)


def _polished(q: Floats, vectors: Floats) -> tuple[Floats, Floats]:
    """The vectors fitted to all the peaks, and about the share of them that each fits."""
    for n in 40, 55, _MOST_PEAKS:
        misses = (turns := vectors @ q[:n].T) - np.rint(turns)
        weights = np.maximum(1 - (misses / _FITS) ** 2, 0) ** 2
        curvatures = (q[:n].T * weights[:, None]) @ q[:n] + 1e-6 * np.eye(3)
        vectors = vectors - np.linalg.solve(curvatures, ((weights * misses) @ q[:n])[:, :, None])[:, :, 0]
    return vectors, weights.mean(axis=1)


def _refined(q: Floats, basis: Floats) -> tuple[int, Floats] | None:
    """How many peaks fit, and the reduced basis of the smallest cell that holds them."""
    origin = np.zeros(3)  # It is free, because the beam centre may be wrong.
    for done in range(4):
        hkl = np.rint(turns := (q - origin) @ basis.T)
        fits = abs(turns - hkl).max(axis=1) < _FITS
        # The search finds lattices that fit about this many of any peaks.
        by_chance = 8 + (0.3 if done else 0.2) * len(q)
        if fits.sum() < by_chance or np.linalg.matrix_rank(hkl[fits] - hkl[fits][0]) < 3:
            return None
        hkl, obeying = _primitive(hkl[fits], q[fits])
        solution = np.linalg.lstsq(np.column_stack([hkl, np.ones(len(hkl))]), obeying)[0]
        reciprocal, origin = solution[:3], solution[3]
        if not np.linalg.cond(reciprocal) < 1e4:
            return None
        basis = reduced_basis(np.linalg.inv(reciprocal).T * np.sign(np.linalg.det(reciprocal)))
    lengths = np.linalg.norm(basis, axis=1)
    return (
        (int(fits.sum()), basis)
        if SHELLS_A[0] < lengths.min() and lengths.max() < 1.2 * SHELLS_A[-1]
        else None
    )


def _primitive(hkl: Floats, q: Floats) -> tuple[Floats, Floats]:
    """If nearly all peaks obey a rule of absences, those that do, with their indices in a smaller cell."""
    for prime, rules in _RULES.items():
        sums = (hkl @ rules.T).astype(np.int64)
        counts = np.bincount((sums % prime + prime * np.arange(len(rules))).ravel())
        rule, remainder = divmod(counts.argmax(), prime)
        # Peaks that lie in one layer obey any rule about it.
        if (
            counts.max() >= max((0.6 + 0.6 / prime) * len(hkl), 10)
            and (sums[:, rule] == np.median(sums[:, rule])).mean() < 0.5
        ):
            obeys = sums[:, rule] % prime == remainder
            hkl, q = hkl[obeys], q[obeys]
            hkl[:, list(rules[rule]).index(1)] = sums[obeys, rule] // prime
    return hkl, q
