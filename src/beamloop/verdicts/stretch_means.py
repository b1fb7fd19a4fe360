"""Plain means of the two factors of the yield over any stretch of slices, and how much they vary by themselves.

Everything is on the log scale. They are cheap enough to be worked out for hundreds of stretches at each look, as sham
moves and the return of a change need.
"""

from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.counts.outcomes import dispersion_of
from beamloop.verdicts.counts.rates import hit_counts
from beamloop.verdicts.counts.strata import exposures
from beamloop.verdicts.jet.wander import CRYSTALS, JET
from beamloop.verdicts.lessons import Lessons
from beamloop.verdicts.mixture import Floats

# Each metric is a sum of the logs of these two factors: hits per frame, and indexed frames per hit.
FACTORS = {"hit_rate": (0,), "index_rate": (1,), "yield": (0, 1)}
EVENTS, TRIALS, SEEN = range(
    3
)  # The rows of a factor's running sums. The last counts the slices with trials.

_MODELS = JET, CRYSTALS
_TIMES_S = np.unique(np.concatenate([model.time_s for model in _MODELS]))


class Motion(NamedTuple):
    """How each of the two factors varies by itself: the means over the filters' beliefs."""

    wander: Floats  # A row for each factor: the variance with each of the correlation times.
    walk: Floats  # For each factor: the variance that drift adds in a second.

    def variances(self, lengths_s: Floats) -> Floats:
        """A row for each factor: of a mean over each of these times, around the level at one of its ends."""
        ratios = lengths_s / _TIMES_S[:, None]
        kept = 2 * (ratios + np.expm1(-ratios)) / ratios**2
        return np.asarray(self.wander @ kept + self.walk[:, None] * lengths_s / 3)


def motion_of(lessons: Lessons) -> Motion:
    beliefs = list(zip(_MODELS, (lessons.jet.belief, lessons.index_rate), strict=True))
    wander = [
        np.bincount(_TIMES_S.searchsorted(model.time_s), belief * model.size**2, len(_TIMES_S))
        for model, belief in beliefs
    ]
    return Motion(np.array(wander), np.array([belief.dot(model.walk) for model, belief in beliefs]))


def in_slices(lengths_s: Floats, slice_s: float) -> Table:
    """These lengths as whole numbers of slices, each once and in rising order."""
    return np.unique(np.maximum(np.round(lengths_s / slice_s), 1).astype(np.int64))


class Sums(NamedTuple):
    """Consecutive slices as running sums, from which the mean of any stretch follows at once."""

    counts: Floats  # By factor, by `EVENTS`, `TRIALS` and `SEEN`, and by the number of slices taken in.
    dispersions: Floats  # For each factor: the variance of a count, over what independent trials would give.

    @classmethod
    def of(cls, tallies: Table, lessons: Lessons) -> "Sums":
        """Frames count by the richness of their lanes and pulses. A slice with unanswered hits has no outcomes yet."""
        (hits, frames, dispersion), _ = hit_counts(tallies, lessons.repeat)
        exposed = exposures(tallies, lessons.profile) * (frames > 0)
        exposed *= frames.sum() / max(exposed.sum(), 1e-9)
        settled = tallies["unanswered"] == 0
        indexed, answered = (
            tallies["indexed"] * settled,
            (tallies["answered"] - tallies["given_up"]) * settled,
        )
        columns = np.array([[hits, exposed, frames > 0], [indexed, answered, answered > 0]])
        counts = np.zeros((2, 3, len(tallies) + 1))
        columns.cumsum(axis=2, out=counts[:, :, 1:])
        of_outcomes = max(dispersion, dispersion_of(tallies, lessons.agreement))
        density = min(answered.sum() / max(hits.sum(), 1), 1)
        return cls(counts, np.array([dispersion, 1 + (of_outcomes - 1) * density]))


@kernel(inline="always")
def contrast(
    counts: Floats, dispersion: float, old: tuple[int, int], new: tuple[int, int]
) -> tuple[float, float]:
    """For one factor: the log of its ratio between two ranges of slices, and the counting variance of that."""
    before, of_before = (
        counts[EVENTS, old[1]] - counts[EVENTS, old[0]],
        counts[TRIALS, old[1]] - counts[TRIALS, old[0]],
    )
    after, of_after = (
        counts[EVENTS, new[1]] - counts[EVENTS, new[0]],
        counts[TRIALS, new[1]] - counts[TRIALS, new[0]],
    )
    if of_before < 1e-6 or of_after < 1e-6:
        return 0.0, np.inf
    pooled = (before + after + 0.5) / (of_before + of_after + 1)
    # Each count is taken between what was seen and what the other expects, which is right far out for a small one.
    spread = 1 / np.sqrt((before + 0.5) * pooled * of_before) + 1 / np.sqrt((after + 0.5) * pooled * of_after)
    ratio = (after + 0.5) / (of_after + 0.5) * (of_before + 0.5) / (before + 0.5)
    return np.log(ratio), dispersion * max(1 - pooled, 0.02) * spread
