"""What a move may do to a metric for a moment. A verdict is about the level that is left when that has passed.

On the log scale an *upset* is a height times a shape that ends or dies away. An `UpsetBound` says how long it can last.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.verdicts.mixture import Floats

# A jet may falter for this long by itself, so a shorter stay or gap says little about it.
BRIEF_S = 1.2
# An upset may last this much longer than the longest that has been seen, and its end takes this long to show.
LONGER_UPSET, SHOWING_S = 1.25, 0.5
HEIGHTS = np.array([0.4, 1.3])  # The deviations of an ordinary upset's height, and of a large one's.
UPSET_VARIANCE = 0.5  # Of the mean height of one that has no particular shape.

# While the jet's noise is learnt, an upset is one of these decays or a swell that peaks at this time, with one of the
# heights. The first kind is none. An upset that is like none of them is set apart: see `WanderModel.fit_apart`.
_DECAYS_S, _SWELL_S = np.array([0.35, 1.0, 3.0]), 0.8
SHAPE_OF = np.r_[0, np.arange(len(_DECAYS_S) + 1).repeat(len(HEIGHTS))]
KIND_VARIANCES = np.r_[0.0, np.tile(HEIGHTS**2, len(_DECAYS_S) + 1)]
FIRST_SWELL_KIND = len(KIND_VARIANCES) - len(HEIGHTS)


class UpsetBound(NamedTuple):
    """The longest upset that a move may have made."""

    seconds: float = 0.0
    is_known: bool = (
        True  # It was declared or measured. Otherwise it is a guess, and slower upsets are feared too.
    )
    risk: float = 0.0  # That a measured bound is exceeded. The verdict leaves that much of its 5% unspent.
    jet_may_step: bool = (
        True  # By itself within this time. If not, a change that shows only after it is the move's.
    )

    @property
    def reach_s(self) -> float:
        """Until then the move may do anything to the jet."""
        return self.seconds if self.is_known else LONGER_UPSET * self.seconds

    @property
    def wait_s(self) -> float:
        """How long a stay must last to say anything of its level."""
        return self.seconds if self.is_known else self.reach_s + SHOWING_S

    def after(self, ago_s: float) -> "UpsetBound | None":
        """What is left of it so long after its move, if anything."""
        if not ago_s:
            return self
        left_s = self.seconds - (ago_s if self.is_known else ago_s / LONGER_UPSET)
        return self._replace(seconds=math.ceil(100 * left_s) / 100) if left_s > 0 else None


NO_UPSET = UpsetBound()


class Upsets(NamedTuple):
    """What some slices say, for each kind of upset (a row) and each point of a grid of wander."""

    likelihood: Floats
    log_scale: float  # Of the factor that `likelihood` lacks.
    heights: Floats
    variances: Floats  # Of the heights.

    def with_shapeless(self, log_likelihood: Floats) -> "Upsets":
        """The first kind takes in this one, which has no height to take out."""
        peak = max(self.log_scale, float(log_likelihood.max()))
        likelihood = self.likelihood * np.exp(self.log_scale - peak)
        likelihood[0] += np.exp(log_likelihood - peak)
        return self._replace(likelihood=likelihood, log_scale=peak)


def upset_shapes(ages_s: Floats) -> Floats:
    """A row for each shape that `SHAPE_OF` refers to, at these times after the move."""
    ages = np.minimum(np.maximum(ages_s, 0) / np.append(_DECAYS_S, _SWELL_S)[:, None], 40)
    shapes = np.exp(-ages)
    shapes[-1] *= np.e * ages[-1]
    return np.asarray(shapes)


def first_kind_like(time_s: float) -> int:
    """The kind with the ordinary height whose decay is nearest to this one. The other heights follow it."""
    return 1 + len(HEIGHTS) * int(np.abs(np.log(_DECAYS_S / time_s)).argmin())


def fit_upsets(log_likelihood: Floats, scores: Floats, information: Floats) -> Upsets:
    """From the log likelihood without an upset, and for each shape its slope and curvature with the height."""
    narrowing, scores = 1 + KIND_VARIANCES[:, None] * information[SHAPE_OF], scores[SHAPE_OF]
    variances = KIND_VARIANCES[:, None] / narrowing
    heights = scores * variances
    exponents = log_likelihood + scores * heights / 2
    peak = exponents.max()
    return Upsets(np.exp(exponents - peak) / np.sqrt(narrowing), float(peak), heights, variances)
