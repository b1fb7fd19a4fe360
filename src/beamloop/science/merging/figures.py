"""From a merge to its `Quality`."""

import math
from itertools import combinations, pairwise

import numpy as np
from scipy.optimize import isotonic_regression

from beamloop.model.completeness import Aim
from beamloop.model.quality import USEFUL_CC_HALF, MergedShell, Quality
from beamloop.model.tags import MOST_JUDGED_TAGS
from beamloop.science.merging.difference import difference
from beamloop.science.merging.merge import Merge, Merged, median_resolution_a
from beamloop.science.merging.reference import Reference
from beamloop.science.merging.scaling import Floats, mean_intensities
from beamloop.science.merging.unique import Integers, centred

SHELLS = 10  # Of equal volume.
_FINE_SHELLS = 25  # For the resolution.
_LEAST_IN_A_SHELL, _LEAST_PAIRS = 50, 10
_SURE_SIGMAS = 3.0  # A CC1/2 counts as useful only if it stands so far above 0.
_AMOUNTS = 1, 2, 4, 8


class _Halves:
    """The merged values of all unique reflections, from low resolution to high."""

    def __init__(self, reference: Reference, first: Integers, second: Integers) -> None:
        self.limit_a, self.squares = reference.limit_a, reference.uniques.squares
        self.means = mean_intensities(reference.curves, self.squares)
        self.a, self.b = a, b = Merged.of(first), Merged.of(second)
        self.both = Merged.of(first + second)
        # A reflection that was measured only faintly would otherwise swamp the rest.
        self.weights = (
            a.weights * b.weights / np.maximum(a.weights * b.weights + a.weights + b.weights, 1e-30)
        )
        self.centred = [centred(half.relative, self.weights) for half in (a, b)]

    def spans(self, limit_a: float, most: int) -> list[tuple[slice, float]]:
        """Shells of equal volume up to this resolution, and the resolution at which each ends."""
        count = min(max(int(np.searchsorted(self.squares, limit_a**-2)) // _LEAST_IN_A_SHELL, 1), most)
        ends_a = limit_a * (count / np.arange(1, count + 1)) ** (1 / 3)
        edges = [0, *np.searchsorted(self.squares, ends_a**-2.0, "right").tolist()]
        return [(slice(*span), end_a) for span, end_a in zip(pairwise(edges), ends_a.tolist(), strict=True)]

    def cc_half(self, span: slice) -> tuple[float, float]:
        """And its standard error if it were 0. NaN if there are too few pairs."""
        weights, (a, b) = self.weights[span], (half[span] for half in self.centred)
        norm = math.sqrt((weights * a * a).sum() * (weights * b * b).sum())
        if np.count_nonzero(weights) < _LEAST_PAIRS or not norm:
            return math.nan, math.nan
        return float((weights * a * b).sum() / norm), float(
            math.sqrt(np.square(weights).sum()) / weights.sum()
        )

    def curve(self) -> Floats:
        """A row for each fine shell: its end in angstrom, its mean 1/d^2, its CC1/2 and the error of that."""
        spans = [each for each in self.spans(self.limit_a, _FINE_SHELLS) if each[0].stop > each[0].start]
        rows = [(end_a, self.squares[span].mean(), *self.cc_half(span)) for span, end_a in spans]
        return np.array(rows).reshape(-1, 4)

    def shell(self, span: slice, d_max_a: float | None, d_min_a: float) -> MergedShell:
        seen = self.both.counts[span] > 0
        a, b = (half.relative[span] * self.means[span] * self.weights[span] for half in (self.a, self.b))
        cc_half, total = self.cc_half(span)[0], (a + b).sum()
        return MergedShell(
            d_max_a and round(d_max_a, 3),
            round(d_min_a, 3),
            len(seen),
            round(float(seen.sum() / max(len(seen), 1)), 4),
            round(float(self.both.counts[span].sum() / max(seen.sum(), 1)), 2),
            None if math.isnan(cc_half) else round(cc_half, 4),
            round(float(math.sqrt(2) * abs(a - b).sum() / total), 4)
            if total > 0 and not math.isnan(cc_half)
            else None,
            round(float((self.both.relative[span][seen] / self.both.sigmas[span][seen]).mean()), 2)
            if seen.any()
            else None,
        )


def quality(merge: Merge, aim: Aim | None = None, tag: int | None = None) -> Quality:
    """The figures of one tag, or of all.

    Of `aim`, only the resolution, the completeness and the multiplicity are read. Without a resolution there, the
    shells reach as far as anything was measured, and `is_enough` is judged at the crystals' median resolution.
    """
    aim, reference, (sums, tally) = aim or Aim(), merge.reference, merge.total(tag)
    halves = _Halves(reference, sums[0] + sums[2], sums[1] + sums[3])
    limit_a, aimed_a = (
        max(aim.resolution_a or 0, reference.limit_a),
        aim.resolution_a or max(median_resolution_a(tally), reference.limit_a),
    )
    spans, crystals = halves.spans(limit_a, SHELLS), int(tally[0])
    starts_a = [None, *(end_a for _, end_a in spans)]
    curve, with_half = (
        halves.curve(),
        (crystals // 2, _resolution(_Halves(reference, *sums[:2]).curve(), 1)[0]),
    )
    resolution_a, at_edge = _resolution(curve, 1)
    meets_aim = aimed_a >= reference.limit_a and _meets(halves, aim, aimed_a)
    return Quality(
        crystals,
        int(tally[1]),
        reference.symmetry.name,
        reference.symmetry.group is None,
        reference.ambiguity,
        reference.symmetry_advice,
        halves.shell(slice(0, spans[-1][0].stop), None, limit_a),
        [halves.shell(span, start_a, end_a) for (span, end_a), start_a in zip(spans, starts_a, strict=False)],
        resolution_a,
        at_edge,
        # Where no shell is useful yet, a slight CC1/2 may be that of one crystal on the border of the halves.
        [
            with_half,
            *((crystals * amount, resolution_a and _resolution(curve, amount)[0]) for amount in _AMOUNTS),
        ],
        aimed_a,
        reference.symmetry_holds and meets_aim,
        [difference(merge, *pair) for pair in _pairs(sorted(merge.sums))],
        meets_aim,
        _crystals_needed(halves, aimed_a, crystals + int(tally[1])),
    )


def _pairs(tags: list[int]) -> list[tuple[int, int]]:
    """Many tags are compared only with the first. One more may stand for the frames without a tag."""
    return [it for it in combinations(tags, 2) if len(tags) <= MOST_JUDGED_TAGS + 1 or it[0] == tags[0]]


def _crystals_needed(halves: _Halves, resolution_a: float, crystals: int) -> int | None:
    """The odds of CC1/2 are the signal's variance over the noise's, so they grow as the number of crystals."""
    cc_half, error = np.array([halves.cc_half(span) for span, _ in halves.spans(resolution_a, SHELLS)]).T
    if not (cc_half >= _SURE_SIGMAS * error).all():
        return None
    if (least := cc_half.min()) >= USEFUL_CC_HALF:
        return 0
    return math.ceil(float(crystals * USEFUL_CC_HALF / (1 - USEFUL_CC_HALF) * (1 - least) / least))


def _meets(halves: _Halves, aim: Aim, resolution_a: float) -> bool:
    for span, end_a in halves.spans(resolution_a, SHELLS):
        shell, (cc_half, error) = halves.shell(span, None, end_a), halves.cc_half(span)
        is_useful = cc_half >= USEFUL_CC_HALF and cc_half >= _SURE_SIGMAS * error
        # The aim's multiplicity counts the reflections that were never measured too, as a prediction's does.
        is_full = (
            shell.completeness >= aim.completeness
            and shell.multiplicity * shell.completeness >= aim.multiplicity
        )
        if not (is_useful and is_full):
            return False
    return True


def _resolution(curve: Floats, amount: float) -> tuple[float | None, bool]:
    """Where CC1/2 would fall to `USEFUL_CC_HALF` with `amount` times the crystals, and whether that is only the edge.

    The signal is taken to stay, and the noise's variance to fall with the number of crystals.
    """
    ends_a, squares, cc_half, errors = curve[~np.isnan(curve[:, 2])].T
    if not len(squares):
        return None, False
    falling = isotonic_regression(cc_half, weights=errors**-2.0, increasing=False)
    needed = USEFUL_CC_HALF / (amount - (amount - 1) * USEFUL_CC_HALF)
    # Shells that were pooled share their error. What cannot be told from 0 promises nothing.
    pooled = np.repeat(falling.weights, np.diff(falling.blocks)) ** -0.5
    values = np.where(falling.x >= _SURE_SIGMAS * pooled, falling.x, np.minimum(falling.x, 0))
    if not (below := np.flatnonzero(values < needed)).size:
        return round(float(ends_a[-1]), 3), True
    if not (first := int(below[0])):
        return None, False
    share = (values[first - 1] - needed) / (values[first - 1] - values[first])
    return round(
        float((squares[first - 1] + share * (squares[first] - squares[first - 1])) ** -0.5), 3
    ), False
