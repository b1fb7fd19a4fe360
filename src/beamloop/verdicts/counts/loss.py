"""How much of the frames that went missing could fake a change, by having been picked for their content.

Of the loss that `tally` counts as scattered, two kinds cannot:

- what both epochs suffer alike;
- what a failing lane loses. Frames are dealt to lanes before anyone has seen them, so every lane carries the same hit
  rate, and a lane that has lost far more than all its hits cannot hide more than its share of them. `strata` corrects
  for that loss.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.verdicts.counts.tally import LANES
from beamloop.verdicts.mixture import Floats

# A lane is failing if it delivers less than this share of its blanks alone, and that by this many deviations.
FAILING_SHARE, FAILING_DEVIATIONS = 0.75, 6.0
# Nobody knows exactly how many frames it was dealt, so this much of its loss stays suspect.
# With 1, false verdicts were 5.4%: journal/missing-frames.md.
UNSURE_DEVIATIONS = 1.5


class Delivery(NamedTuple):
    """What arrived of one epoch."""

    hit_rate: float = 0.0
    scattered: float = 0.0  # Share of frames that may have gone missing for being hits.
    blocked: float = 0.0  # Share that went missing otherwise.
    frames: float = 0.0  # Captured, with beam and jet.
    lanes: Floats = np.zeros(LANES)  # The share of those that each lane delivered, counted as `scattered` is.

    @property
    def hidden_hits(self) -> float:
        """The share of all hits that the scattered loss could hide."""
        return self.scattered / (self.scattered + (1 - self.scattered - self.blocked) * self.hit_rate)


def suspect_share(own: Delivery, other: Delivery) -> float:
    """The suspect share of the scattered loss of `own`, in a comparison with `other`."""
    excess = own.scattered - other.scattered * (1 - own.blocked) / (1 - other.blocked)
    if excess <= 0:
        return 0.0
    most_hits = max(own.hit_rate, other.hit_rate)
    chance = 1 / max(own.frames, 1) + 1 / max(
        other.frames, 1
    )  # Variance of a change in a share, over the share.
    blanks = other.lanes * (1 - most_hits)
    failing = own.lanes < np.minimum(
        FAILING_SHARE * blanks, blanks - FAILING_DEVIATIONS * np.sqrt(chance * other.lanes)
    )
    usual, left = float(other.lanes[failing].sum()), float(own.lanes[failing].sum())
    # A lane that is dealt its frames in turn leaves a pattern, which is no part of the scattered loss.
    in_no_pattern = own.scattered / max(
        (own.scattered + own.blocked) * float(other.lanes.sum()), own.scattered
    )
    lost = (usual - left - UNSURE_DEVIATIONS * math.sqrt(chance * usual)) * in_no_pattern
    blind = min(max(lost, 0), excess)
    # What a failing lane still delivers may be its blanks, which would lower the rate seen.
    # The rest is a share of the frames that the other lanes were dealt.
    suspect = (excess - blind) / (1 - blind / (1 - own.blocked))
    suspect += own.hit_rate * left / max(float(other.lanes[~failing].sum()), 1e-9)
    return min(suspect, excess) / own.scattered
