"""Sham moves: moments of a steady stay at which nothing was moved, scored as if something had been.

A sham's score is the factor by which the model's errors would have had to be larger to explain it. A jet that bursts or
flickers has high scores, whatever the filters make of it, and a real move's errors are widened to match. The shift's
`Lessons` count the shams, and those that scored above each of some levels, and forget them over ten minutes.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from itertools import pairwise

import numpy as np

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.lessons import Lessons
from beamloop.verdicts.mixture import Floats
from beamloop.verdicts.risk import SHAM_DEVIATIONS, SHAM_SHARE
from beamloop.verdicts.stretch_means import (
    EVENTS,
    FACTORS,
    SEEN,
    TRIALS,
    Sums,
    contrast,
    in_slices,
    motion_of,
)

SPANS_S = np.array([0.8, 2.2, 5.0])  # A sham has a score for each of these times after it.
APART_S, GAP_S = 0.5, 0.4  # From one sham to the next, and the time that each is taken to last.
LEAST_BEFORE_S = 0.5
REMEMBERED_S = 600.0  # Of steady time. That is about 100 independent shams of the longest span.
# While the shams are too few to have a quantile, their highest score counts, and what it has over 1 this many times.
FEW_SHAMS_FACTOR = 1.5

_LEVELS = np.r_[0.0, 1.06 ** np.arange(48)]
_AFTER_S, _BEFORE_S = np.r_[np.geomspace(0.05, 4.0, 14), SPANS_S], np.geomspace(0.1, 30.0, 12)
_BARS = np.array([SHAM_DEVIATIONS[metric] for metric in FACTORS])


def with_shams(lessons: Lessons, tallies: Table, steps: Sequence[int], slice_s: float) -> Lessons:
    """Adds the shams of these steady slices. None spans one of the jet's `steps`, which the model allows for itself."""
    gap, apart, least = (max(round(seconds / slice_s), 1) for seconds in (GAP_S, APART_S, LEAST_BEFORE_S))
    if len(tallies) <= least + gap or not tallies["frames"].any():
        return lessons
    after, before = in_slices(_AFTER_S, slice_s), in_slices(_BEFORE_S, slice_s)
    (sums, dispersions), motion = Sums.of(tallies, lessons), motion_of(lessons)
    of_after = motion.variances(after * slice_s) + motion.walk[:, None] * GAP_S
    lengths = after, of_after, before, motion.variances(before * slice_s)
    scores = np.concatenate(
        [
            _scores(sums, dispersions, first, end, np.arange(first + least, end - gap, apart), gap, *lengths)
            for first, end in pairwise([0, *steps, len(tallies)])
        ]
    )
    by_span = scores[:, after.searchsorted(np.round(SPANS_S / slice_s)).clip(max=len(after) - 1)].T
    counts = (by_span[:, :, None] >= _LEVELS).sum(axis=1).ravel().astype(float)
    if len(lessons.shams):
        counts += lessons.shams * math.exp(-len(tallies) * slice_s / REMEMBERED_S)
    return replace(lessons, shams=np.where(counts > 0.05, counts, 0.0))


def widening(lessons: Lessons, since_s: float) -> float:
    """The factor on the model's errors, this long after the last frame before a move. It is at least 1."""
    factor, last = 1.0, int(SPANS_S.searchsorted(since_s - GAP_S - 1e-6))
    for span_s, counts in zip(SPANS_S[: last + 1], lessons.shams.reshape(-1, len(_LEVELS)), strict=False):
        # Shams overlap, so one event raises the scores of several. The next move may be one more such event.
        spared = SHAM_SHARE * counts[0] - (span_s + GAP_S) / APART_S / 2
        level = _LEVELS[max(np.count_nonzero(counts > max(spared, 0.5)) - 1, 1)]
        factor = max(factor, level if spared >= 1 else 1 + FEW_SHAMS_FACTOR * (level - 1))
    return float(factor)


@kernel(nogil=False)
def _scores(
    counts: Floats,
    dispersions: Floats,
    first: int,
    size: int,
    places: Table,
    gap: int,
    after: Table,
    after_variances: Floats,
    before: Table,
    before_variances: Floats,
) -> Floats:
    """For each sham and each length after it, its highest score up to then. -1 once the frames have run out.

    Only the slices from `first` to `size` are used.
    """
    scores = np.full((len(places), len(after)), -1.0)
    starts, errors, logs, variances = np.zeros(2, np.int64), np.zeros(2), np.zeros(2), np.zeros(2)
    for sham, place in enumerate(places):
        for factor in range(2):  # The level before it is the mean over the time that leaves the least error.
            sums, least = counts[factor], np.inf
            rate = (sums[EVENTS, size] - sums[EVENTS, first] + 0.5) / (
                sums[TRIALS, size] - sums[TRIALS, first] + 1
            )
            for option, length in enumerate(before):
                if option and place - length < first:
                    break
                start = max(place - length, first)
                trials = sums[TRIALS, place] - sums[TRIALS, start]
                error = before_variances[factor, option]
                total = error + dispersions[factor] * abs(1 / rate - 1) / (trials + 1e-9)
                if total < least:
                    least, starts[factor], errors[factor] = total, start, error
        if 2 * (counts[0, SEEN, place] - counts[0, SEEN, starts[0]]) < place - starts[0]:
            continue
        highest = 0.0
        for option, length in enumerate(after):
            new = place + gap, place + gap + length
            if new[1] > size:
                break
            if 2 * (counts[0, SEEN, new[1]] - counts[0, SEEN, new[0]]) >= length:
                for factor in range(2):
                    logs[factor], counting = contrast(
                        counts[factor], dispersions[factor], (starts[factor], place), new
                    )
                    variances[factor] = counting + errors[factor] + after_variances[factor, option]
                    highest = max(highest, abs(logs[factor]) / np.sqrt(variances[factor]) / _BARS[factor])
                highest = max(highest, abs(logs.sum()) / np.sqrt(variances.sum()) / _BARS[2])
                scores[sham, option] = highest
    return scores
