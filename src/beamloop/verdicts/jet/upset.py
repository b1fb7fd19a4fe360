"""What a move may do to a metric for a moment. A verdict is about the level that is left when that has passed.

On the log scale an *upset* is a height times a shape that dies away. Each *kind* has a shape and a usual height, and
the first kind is no upset at all. The filters of `wander` say how well each shape fits the slices, and from that
follow each kind's likelihood and its height.
"""

from typing import NamedTuple

import numpy as np

from beamloop.verdicts.mixture import Floats

# Each shape is exp(-(t / time) ** power).
_TIMES_S, _POWERS = np.array([0.35, 1.0, 3.0, 2.0]), np.array([1, 1, 1, 4])
# For each kind: its shape, the deviation of its height, and the weights with which it is expected and feared.
# The slow ones of a moderate height start just like a twofold change, so each is feared about as much as no upset.
_KINDS = np.array(
    [
        (0, 0.0, 1.0, 1.0),
        (0, 1.2, 0.005, 0.005),
        (1, 0.35, 0.01, 0.01),
        (1, 1.2, 0.015, 0.015),
        (2, 0.35, 0.005, 1.1),
        (2, 1.2, 0.005, 0.015),
        (3, 0.35, 0.002, 1.4),
        (3, 1.2, 0.001, 0.003),
    ]
)
SHAPE_OF, USUAL, FEARS = _KINDS[:, 0].astype(np.intp), _KINDS[:, 2], _KINDS[:, 3]
_VARIANCES = _KINDS[:, 1:2] ** 2
# For this long a move may do anything to the jet, even stop it. So a shorter epoch says nothing of its level.
UNSETTLED_S = 1.2
# A step this soon after a move may be the move's doing, or the end of an upset that held until then.
SETTLING_S = 4.0
# An upset may last this much longer than the longest that is known, and its end takes this long to show.
LONGER_UPSET, SHOWING_S = 1.25, 0.5
# A slice that is still upset by this much counts half towards the level at a move.
TOLERATED = 0.1


class Upsets(NamedTuple):
    """What some slices say, for each kind of upset (a row) and each point of a grid of wander."""

    log_likelihood: Floats
    heights: Floats
    variances: Floats  # Of the heights.


def wait_for(upset_s: float) -> float:
    """How long a stay must last to say anything of its level, if the move may upset the jet for `upset_s`."""
    return LONGER_UPSET * upset_s + SHOWING_S if upset_s > UNSETTLED_S else UNSETTLED_S


def shapes(ages_s: Floats) -> Floats:
    """A row for each shape, at these times after the move."""
    return np.asarray(
        np.exp(-np.minimum((np.maximum(ages_s, 0) / _TIMES_S[:, None]) ** _POWERS[:, None], 40))
    )


def fit_upsets(log_likelihood: Floats, scores: Floats, information: Floats) -> Upsets:
    """From the log likelihood without an upset, and for each shape its slope and curvature with the height."""
    scores, narrowing = scores[SHAPE_OF], 1 + _VARIANCES * information[SHAPE_OF]
    variances = _VARIANCES / narrowing
    heights = scores * variances
    return Upsets(log_likelihood + (scores * heights - np.log(narrowing)) / 2, heights, variances)
