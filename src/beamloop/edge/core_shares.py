"""Divides a machine's cores among its lanes that are behind with reducing. No I/O.

More busy threads than cores reduce no more frames. Each block only takes longer, and results turn stale.
"""

import math
from collections import defaultdict
from collections.abc import Hashable

from beamloop.edge.protocol import LaneState

CLAIM_LASTS_S = 1.0


class CoreShares:
    """A lane's threads are taken to be spread evenly over the cores that it may use."""

    def __init__(self) -> None:
        self._claims: dict[Hashable, tuple[LaneState, float]] = {}  # Each with its end.

    def claim(self, lane: Hashable, state: LaneState, now: float) -> int:
        """How many of its threads this lane should use. It is rounded up, so that no core idles."""
        self._claims = {other: it for other, it in self._claims.items() if now < it[1]}
        self._claims[lane] = state, now + CLAIM_LASTS_S
        load = defaultdict[int, float](float)
        for other, _ in self._claims.values():
            for core in other.cores:
                load[core] += other.threads / len(other.cores)
        share = sum(state.threads / len(state.cores) / max(load[core], 1) for core in state.cores)
        return math.ceil(round(share, 3))
