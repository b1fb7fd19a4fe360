"""The sums of a running merge."""

from typing import NamedTuple

import numpy as np

from beamloop.errors import InputError
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.science.integration.intensities import Intensities
from beamloop.science.merging.groups import GROUPS, groups_of
from beamloop.science.merging.reference import Reference
from beamloop.science.merging.scaling import OBSERVATION, Curves, Floats, agreement, observe, scale
from beamloop.science.merging.unique import Integers, Lookup, number_of

COUNT, WEIGHT, FIRST, SECOND = range(4)  # The sums of 1, weight, weight * relative and weight * relative^2.
# The last three are in units of 1 / ONE. That leaves room for 100 million observations of the brightest reflection.
ONE = 2.0**24
# A tally has the crystals merged, those rejected, and then those merged by their resolution, in steps up to 100 Å.
_RESOLUTION_STEP_A, _TALLY_SIZE = 0.01, 10_003

# What was made of a crystal. `scale` is 0 if it was rejected.
FIT = np.dtype([("labelling", "u1"), ("scale", "<f4"), ("b_a2", "<f4")])


class Merged(NamedTuple):
    """A value for each unique reflection, relative to the reference's curve. All are 0 where `counts` is."""

    counts: Integers
    weights: Floats
    relative: Floats
    sigmas: Floats

    @classmethod
    def of(cls, sums: Integers) -> "Merged":
        """`sums` is (unique reflections, 4)."""
        counts, weights = sums[:, COUNT], sums[:, WEIGHT] / ONE
        per_weight = np.divide(1, weights, out=np.zeros(len(sums)), where=counts > 0)
        relative = sums[:, FIRST] / ONE * per_weight
        # From the spread of the observations. The model's own estimate counts as one more, for those with few.
        spread = (np.maximum(sums[:, SECOND] / ONE - weights * relative**2, 0) + 1) / np.maximum(counts, 1)
        return cls(counts, weights, relative, np.sqrt(spread * per_weight))


def median_resolution_a(tally: Integers) -> float:
    """Of a tally's crystals. 0 if it has none."""
    counts = tally[2:].cumsum()
    return round(int(np.searchsorted(counts, counts[-1] / 2)) * _RESOLUTION_STEP_A, 2)


class Merge:
    """The merge of a set of crystals against one reference. One thread at a time may use it.

    All sums are whole numbers, so its state is a function of that set, whatever was added and removed on the way. It
    takes 128 bytes for each unique reflection and tag. The caller sees to it that no crystal is added twice.
    """

    def __init__(self, reference: Reference) -> None:
        self.reference = reference
        self.sums: dict[int, Integers] = {}  # By tag: (GROUPS, unique reflections, 4).
        self.tallies: dict[int, Integers] = {}  # By tag.

    def add(self, intensities: Intensities) -> Table:
        """Returns a FIT for each crystal."""
        crystals, reference = intensities.crystals, self.reference
        fits, groups = (
            np.zeros(len(crystals), FIT),
            groups_of(crystals, reference.symmetry, reference.uniques),
        )
        batch = crystals, intensities.reflections, intensities.starts, groups
        for tag in np.unique(crystals["tag"]).tolist():
            own, sums = np.flatnonzero(crystals["tag"] == tag), self._sums_of(tag)
            _add(batch, own, reference.curves, reference.uniques.lookup, reference.expected, sums, fits)
            limits_a = crystals["resolution_a"][own[fits["scale"][own] != 0]]
            self.tallies[tag][:2] += len(limits_a), len(own) - len(limits_a)
            steps = np.rint(limits_a[limits_a > 0] / _RESOLUTION_STEP_A).clip(max=_TALLY_SIZE - 3)
            np.add.at(self.tallies[tag][2:], steps.astype(np.intp), 1)
        return fits

    def absorb(self, other: "Merge") -> None:
        """Adds a merge of other crystals. Raises `InputError`, and changes nothing, if its reference differs."""
        self._combine(other, np.add)

    def remove(self, other: "Merge") -> None:
        """Takes out a merge of some of its crystals. It raises as `absorb` does."""
        self._combine(other, np.subtract)

    def _combine(self, other: "Merge", operation: np.ufunc) -> None:
        if other.reference.digest != self.reference.digest:
            raise InputError(
                "These merges have different references. Merge one's crystals again with the other's."
            )
        for tag, sums in other.sums.items():
            operation(own := self._sums_of(tag), sums, out=own)
            operation(tally := self.tallies[tag], other.tallies[tag], out=tally)
            if not tally.any() and not own.any():
                del self.sums[tag], self.tallies[tag]

    def total(self, tag: int | None = None) -> tuple[Integers, Integers]:
        """The sums and the tally of one tag, or of all."""
        sums, tally = (
            np.zeros((GROUPS, len(self.reference.uniques), 4), np.int64),
            np.zeros(_TALLY_SIZE, np.int64),
        )
        for each in self.sums if tag is None else self.sums.keys() & {tag}:
            sums += self.sums[each]
            tally += self.tallies[each]
        return sums, tally

    def _sums_of(self, tag: int) -> Integers:
        if tag not in self.sums:
            self.sums[tag] = np.zeros((GROUPS, len(self.reference.uniques), 4), np.int64)
            self.tallies[tag] = np.zeros(_TALLY_SIZE, np.int64)
        return self.sums[tag]


@kernel()
def _add(
    batch: tuple[Table, Table, Integers, Integers],
    places: Integers,
    curves: Curves,
    lookup: Lookup,
    expected: Table,
    sums: Integers,
    fits: Table,
) -> None:
    crystals, all_reflections, starts, groups = batch
    for place in places:
        reflections, fit, own_expected = (
            all_reflections[starts[place] : starts[place + 1]],
            fits[place],
            expected[groups[place] % 2],
        )
        observations = np.empty(len(reflections), OBSERVATION)
        observe(crystals[place], reflections, curves, observations)
        if len(lookup.labellings) > 1:
            scale(observations, curves.error)
            fit.labelling = _best_labelling(reflections, observations, lookup, own_expected)
        numbers = np.empty(len(reflections), np.int64)
        for i in range(len(reflections)):
            numbers[i] = number_of(reflections[i].hkl, fit.labelling, lookup)
            if numbers[i] >= 0:
                observations[i].expected = own_expected[numbers[i]]
            else:
                observations[i].bin = -1
        size, fall = scale(observations, curves.error)
        fit.scale, fit.b_a2 = max(size, 1e-30) if size > 0 else 0.0, 2 * fall * curves.resolution_a**2
        for i in range(len(reflections)):
            weight, relative = np.rint(observations[i].weight * ONE), observations[i].relative
            if weight >= 1:
                own = sums[groups[place], numbers[i]]
                own[COUNT] += 1
                own[WEIGHT] += np.int64(weight)
                own[FIRST] += np.int64(np.rint(weight * relative))
                own[SECOND] += np.int64(np.rint(weight * relative**2))


@kernel()
def _best_labelling(reflections: Table, observations: Table, lookup: Lookup, expected: Table) -> int:
    best, most = 0, -np.inf
    for labelling in range(len(lookup.labellings)):
        score = 0.0
        for i in range(len(reflections)):
            if observations[i].weight > 0:
                number = number_of(reflections[i].hkl, labelling, lookup)
                if number >= 0:
                    score += agreement(observations[i].relative, observations[i].weight, expected[number])
        if score > most:
            best, most = labelling, score
    return best
