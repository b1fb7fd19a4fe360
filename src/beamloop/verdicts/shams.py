"""Sham moves: moments of a steady stay at which nothing was moved, scored as if something had been.

A sham's score is the factor by which the `band` would have had to be wider to hold all three metrics. A jet that
bursts, flickers or steps has high scores, whatever the filters make of it, and a real move's band is widened to match.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.band import EVENTS, FACTORS, SEEN, TRIALS, Motion, Sums, contrast, in_slices
from beamloop.verdicts.mixture import Floats
from beamloop.verdicts.risk import SHAM_SHARES, SO_FAR_DEVIATIONS, UNSEEN_STEP_SHARE

SPANS_S = np.array(list(SHAM_SHARES))  # A sham has a score for each of these times after it.
APART_S, GAP_S = 0.5, 0.4  # From one sham to the next, and the time that each is taken to last.
LEAST_BEFORE_S = 0.5
LEAST_SHAMS = 8  # A jet that is off for a quarter of all moments has shown that by then, nine times in ten.
# While the shams are too few to have a quantile, their highest score counts, and what it has over 1 this many times.
FEW_SHAMS_FACTOR = 1.5

_AFTER_S, _BEFORE_S = np.r_[np.geomspace(0.05, 4.0, 14), SPANS_S], np.geomspace(0.1, 30.0, 12)
_BARS = np.array([SO_FAR_DEVIATIONS[metric] for metric in FACTORS])


class Shams(msgspec.Struct, frozen=True, array_like=True):
    """Those of one stay."""

    seconds: float  # With beam and jet.
    scores: tuple[
        bytes, ...
    ]  # For each span, float16. A sham has none for a span that the stay did not last for.

    @classmethod
    def of(cls, sums: Sums, first: int, motion: Motion, slice_s: float) -> "Shams":
        """No slice before `first` is used, since the move that began the stay may have upset it."""
        after, before = in_slices(_AFTER_S, slice_s), in_slices(_BEFORE_S, slice_s)
        gap, apart, least = (max(round(it / slice_s), 1) for it in (GAP_S, APART_S, LEAST_BEFORE_S))
        places = np.arange(first + least, sums.counts.shape[2] - gap, apart)
        scores = _scores(
            *sums,
            first,
            places,
            gap,
            after,
            motion.variances(after * slice_s) + motion.walk[:, None] * GAP_S,
            before,
            motion.variances(before * slice_s),
        )
        by_span = scores[:, after.searchsorted(np.round(SPANS_S / slice_s)).clip(max=len(after) - 1)].T
        return cls(
            float(sums.counts[0, SEEN, -1] * slice_s),
            tuple(it[it >= 0].clip(max=1e4).astype("<f2").tobytes() for it in by_span),
        )


class Record(NamedTuple):
    """The shams of the newest stays."""

    seconds: float
    scores: tuple[Floats, ...]  # For each span, in rising order.

    @classmethod
    def of(cls, stays: Sequence[Shams]) -> "Record":
        joined = (b"".join(stay.scores[span] for stay in stays) for span in range(len(SPANS_S)))
        return cls(
            sum(stay.seconds for stay in stays),
            tuple(np.sort(np.frombuffer(it, "<f2").astype(np.float64)) for it in joined),
        )

    def vouch_for(self, since_s: float) -> bool:
        """Whether they are enough to say what the jet does in this time after the last frame before a move."""
        return (
            since_s <= UNSEEN_STEP_SHARE * self.seconds and len(self.scores[_span_of(since_s)]) >= LEAST_SHAMS
        )

    def widening(self, since_s: float) -> float:
        """The factor on the band, this long after the last frame before a move. It is at least 1."""
        factor, last = 1.0, _span_of(since_s)
        for span, (span_s, share) in enumerate(list(SHAM_SHARES.items())[: last + 1]):
            scores, window_s = self.scores[span], span_s + GAP_S
            if span == last:  # A long move gives the jet more time than any sham did.
                share *= min(window_s / since_s, 1.0)
            # Shams overlap, so one event raises the scores of several. The next move may be one more such event.
            spared = int(share * len(scores) - window_s / APART_S / 2)
            if spared > 0:
                factor = max(factor, scores[-1 - spared])
            elif len(scores):
                factor = max(factor, 1 + FEW_SHAMS_FACTOR * (scores[-1] - 1))
        return float(factor)


def _span_of(since_s: float) -> int:
    return min(int(SPANS_S.searchsorted(since_s - GAP_S - 1e-6)), len(SPANS_S) - 1)


@kernel(nogil=False)
def _scores(
    counts: Floats,
    dispersions: Floats,
    first: int,
    places: Table,
    gap: int,
    after: Table,
    after_variances: Floats,
    before: Table,
    before_variances: Floats,
) -> Floats:
    """For each sham and each length after it, its highest score up to then. -1 once the frames have run out."""
    scores, size = np.full((len(places), len(after)), -1.0), counts.shape[2] - 1
    starts, errors, logs, variances = np.zeros(2, np.int64), np.zeros(2), np.zeros(2), np.zeros(2)
    for sham, place in enumerate(places):
        for factor in range(2):  # The level before it is the mean over the time that leaves the least error.
            sums, least = counts[factor], np.inf
            rate = (sums[EVENTS, size] + 0.5) / (sums[TRIALS, size] + 1)
            for option, length in enumerate(before):
                if option and place - length < first:
                    break
                start = max(place - length, 0)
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
