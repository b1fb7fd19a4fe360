"""Weights that make a mean of the frames that arrived a mean of the frames that were captured.

An overloaded lane drops whole stretches without looking at them. But hits cost it more than blanks, so it keeps less of
a rich second than of a poor one. The frames that arrived therefore stand in for those that went missing around them.
"""

import numpy as np

from beamloop.model.records import Table
from beamloop.verdicts.mixture import Floats

LEAST_REACH = 4  # Slices, on either side. That spans one of the periods by which an overloaded lane chooses.
LEAST_ARRIVED = 0.5  # Of a slice. Fewer frames than that never stand in alone.


def stand_in_factors(tallies: Table) -> Floats:
    """For each slice: how many captured frames each of its frames stands for.

    The reach grows with a gap, so that the few frames at the ends of an outage do not stand for all of it.
    What is missing behind the last frame is mostly still on its way, and nothing stands in for it.
    """
    blocked, size = tallies["blocked"].astype(np.float64), len(tallies)
    if not blocked.any():
        return np.ones(size)
    arrived = np.append(0.0, np.maximum(1 - blocked, 0).cumsum())  # Up to each slice.
    gaps = np.flatnonzero((blocked > 0) & (arrived[1:] < arrived[-1]))
    later = np.searchsorted(arrived, arrived[gaps] + LEAST_ARRIVED) - 1
    earlier = np.searchsorted(arrived, arrived[gaps + 1] - LEAST_ARRIVED, side="right") - 1
    nearest = np.minimum(
        np.where(later < size, later - gaps, size), np.where(earlier < 0, size, gaps - earlier)
    )
    reach = np.maximum(2 * nearest, LEAST_REACH)
    first, end = np.maximum(gaps - reach, 0), np.minimum(gaps + reach + 1, size)
    shares = blocked[gaps] / (arrived[end] - arrived[first])
    changes = np.bincount(first, shares, size + 1) - np.bincount(end, shares, size + 1)
    return np.asarray(1.0 + changes[:size].cumsum())
