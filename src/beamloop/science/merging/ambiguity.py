"""Gives a set of crystals one labelling without a reference, and tests their symmetry on the way.

Each half is settled by itself: a crystal is shared among its labellings by how well each agrees with the other
crystals of its half, until no share changes. Only then are the halves compared, so that their agreement is evidence.
"""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.science.merging.scaling import Floats, agreement
from beamloop.science.merging.unique import DEN, Integers, Uniques, centred

_MOST_PASSES = 40
_FIRST_TRUST = 0.2  # The power to which likelihoods are raised in the first pass. It rises to 1.
_SURE_SIGMAS = 5.0
_ALIKE, _UNLIKE = 0.7, 0.5  # Shares of the halves' correlation that remain when one of them is relabelled.


class Settled(NamedTuple):
    expected: Floats  # (2, unique reflections), as in `Reference`.
    # For each labelling of the second half: its correlation with the first, and one standard error of that.
    correlations: Floats
    error: float

    @property
    def has_signal(self) -> bool:
        return bool(self.correlations[0] > _SURE_SIGMAS * self.error)

    @property
    def can_doubt(self) -> bool:
        """Whether the signal is so strong that half of it is sure too. A fainter one can vanish by chance."""
        return bool(_UNLIKE * self.correlations[0] > _SURE_SIGMAS * self.error)

    @property
    def alike(self) -> npt.NDArray[np.bool_]:
        """Which labellings leave the intensities as they are."""
        return np.asarray(self.correlations > _ALIKE * self.correlations[0])

    @property
    def unlike(self) -> npt.NDArray[np.bool_]:
        """Which surely do not."""
        lost = self.correlations[0] - self.correlations
        return np.asarray(lost > max((1 - _UNLIKE) * self.correlations[0], _SURE_SIGMAS * self.error))


def settle(
    uniques: Uniques, hkl: Integers, observations: Table, owners: Integers, halves: Integers
) -> Settled:
    """`owners` gives each scaled OBSERVATION's crystal, in rising order, and `halves` each crystal's half."""
    expected = np.ones((2, len(uniques)))
    for half in range(2):
        own = np.flatnonzero((halves[owners] == half) & (observations["weight"] > 0))
        starts = np.append(np.unique(owners[own], return_index=True)[1], len(own))
        relative, weights = observations["relative"][own], observations["weight"][own]
        _settle(uniques.numbers(hkl[own]), relative, weights, starts, expected[half])
    numbers = uniques.numbers(uniques.hkl)
    best = int(np.argmax(_compared(expected, numbers).correlations))
    expected[1] = np.where(numbers[:, best] >= 0, expected[1][numbers[:, best]], 1.0)
    return _compared(expected, numbers)


def held_out_score(
    numbers: Table, observations: Table, owners: Integers, halves: Integers, expected: Floats
) -> float:
    """The log likelihood of each crystal, in any labelling, by the intensities of the other half. Summed over all.

    `numbers` gives each OBSERVATION's unique reflection in each labelling.
    """
    crystals, starts = np.unique(owners, return_index=True)
    spans = map(slice, starts, np.append(starts[1:], len(owners)))
    scores = [
        _scores(numbers[span], observations[span], expected[1 - halves[crystal]])
        for crystal, span in zip(crystals, spans, strict=True)
    ]
    return float((np.logaddexp.reduce(scores, axis=1) - math.log(numbers.shape[1])).sum())


def anchored(
    expected: Floats, uniques: Uniques, rotations: Integers, anchors: list[tuple[Integers, Table]]
) -> Floats:
    """`expected` in that one of its equally good indexings which gives the first of `anchors` the lowest labelling.

    Each anchor is a crystal's indices and its scaled OBSERVATIONs. The later ones only break ties. So references with
    the same first anchor have the same indexing, whichever `settle` fell into.
    """

    def labellings_of_anchors(turned: Floats) -> list[int]:
        means, labellings = turned.mean(axis=0), []
        for hkl, own in anchors:
            labellings.append(int(np.argmax(_scores(uniques.numbers(hkl), own, means))))
        return labellings

    choices = [
        np.where(numbers >= 0, expected[:, numbers], 1.0)
        for turn, numbers in zip(uniques.lookup.labellings, uniques.numbers(uniques.hkl).T, strict=True)
        # Any other would part reflections that are equivalent.
        if {it.tobytes() for it in turn @ rotations} == {it.tobytes() for it in rotations @ turn}
    ]
    return min(choices, key=labellings_of_anchors)


@kernel()
def _scores(numbers: Table, observations: Table, expected: Floats) -> Floats:
    """How well one crystal agrees with `expected` in each labelling."""
    scores = np.zeros(numbers.shape[1])
    for labelling in range(len(scores)):
        for i in range(len(numbers)):
            own, number = observations[i], numbers[i, labelling]
            if number >= 0 and own.weight > 0:
                scores[labelling] += agreement(own.relative, own.weight, expected[number])
    return scores


def _compared(expected: Floats, numbers: Table) -> Settled:
    first, second = (centred(half, (half != 1).astype(float)) for half in expected)
    products = first[:, None] * np.where(numbers >= 0, second[numbers], 0.0)
    norm = math.sqrt((first @ first) * (second @ second)) or 1.0
    return Settled(
        expected, products.sum(axis=0) / norm, math.sqrt(np.square(products).sum(axis=0).mean()) / norm
    )


def joined(rotations: Integers, labellings: Integers) -> Integers:
    """The rotations that these make together with those `labellings` that have no fractions."""
    whole = labellings[~(labellings % DEN).any(axis=(1, 2))] // DEN
    return np.unique((whole[:, None] @ rotations).reshape(-1, 3, 3), axis=0)


@kernel()
def _settle(numbers: Table, relative: Floats, weights: Floats, starts: Integers, expected: Floats) -> None:
    """Fills in `expected`. The crystals join one by one in the first pass, so that no chance is needed."""
    sums, totals = (
        np.ones(len(expected)),
        np.ones(len(expected)),
    )  # Wilson's prior: a mean and a variance of 1.
    shares, scores = np.zeros((len(starts) - 1, numbers.shape[1])), np.empty(numbers.shape[1])
    for turn in range(_MOST_PASSES):
        change = 0.0
        for crystal in range(len(shares)):
            first, end, own = starts[crystal], starts[crystal + 1], shares[crystal]
            _add(numbers[first:end], relative[first:end], weights[first:end], own, -1.0, sums, totals)
            best = -np.inf
            for labelling in range(len(scores)):
                score = 0.0
                for i in range(first, end):
                    number = numbers[i, labelling]
                    if number >= 0:
                        score += agreement(relative[i], weights[i], sums[number] / totals[number])
                scores[labelling], best = score, max(best, score)
            total = 0.0
            for labelling in range(len(scores)):
                scores[labelling] = math.exp((scores[labelling] - best) * min(_FIRST_TRUST * 1.1**turn, 1.0))
                total += scores[labelling]
            for labelling in range(len(scores)):
                change += abs(scores[labelling] / total - own[labelling])
                own[labelling] = scores[labelling] / total
            _add(numbers[first:end], relative[first:end], weights[first:end], own, 1.0, sums, totals)
        if (change < 1e-4 * len(shares) and _FIRST_TRUST * 1.1**turn >= 1) or numbers.shape[1] == 1:
            break
    for number in range(len(expected)):
        expected[number] = max(sums[number] / totals[number], 0.02)


@kernel()
def _add(
    numbers: Table,
    relative: Floats,
    weights: Floats,
    shares: Floats,
    sign: float,
    sums: Floats,
    totals: Floats,
) -> None:
    for labelling in range(len(shares)):
        for i in range(len(numbers) if shares[labelling] > 1e-3 else 0):
            number, weight = numbers[i, labelling], sign * shares[labelling] * weights[i]
            if number >= 0:
                sums[number] += weight * relative[i]
                totals[number] += weight
