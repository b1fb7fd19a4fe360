"""The best position of a scan, by the curve that a tune fits. No I/O."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from beamloop.verdicts.tune.peak import Count, Peak, Reading

USUAL_YIELD = 0.07  # Merits are scaled to this, which the fit expects.
STAY_S, SETTLED_S = 1.0, 60.0


class Visit(NamedTuple):
    position: float
    merit: float  # Above 0, and higher is better.
    hits: int  # How many it rests on.


def best_of(visits: Sequence[Visit], candidates: Sequence[float]) -> float:
    """The candidate position that is expected to give most. The same visits always give the same answer."""
    low, high = min(it.position for it in visits), max(it.position for it in visits)
    if len(candidates) == 1:
        return candidates[0]
    peak, most = Peak(np.array([0.5]), (False,), np.random.default_rng(0)), max(it.merit for it in visits)
    for position, merit, hits in visits:
        count = Count(max(hits, 1), max(hits, 1) * most / (merit * USUAL_YIELD))
        peak.pass_time(STAY_S, may_jump=False)
        peak.take(Reading(((position - low) / (high - low),), STAY_S, SETTLED_S, count))
    return candidates[int(peak.shares((np.array(candidates)[:, None] - low) / (high - low)).argmax())]
