"""How many connections a lane keeps to each node. No I/O.

One is enough for records. A node reduces each connection's raw frames on a thread of its own, so for those home gets
one for each of its threads. A few healthy stand-ins get one each, and the full number only while they are given frames.
"""

import math
from collections.abc import Collection, Sequence

from beamloop.edge.sending.channel import HOME

NODES_KEPT_READY = 3
LINGER_S = 3.0


class Dialling:
    def __init__(self, threads: Sequence[int]) -> None:
        """Nodes are known by their place in the lane's order of preference."""
        self._threads = threads
        self._needed_at = [-math.inf] * len(threads)
        self._used_at = [-math.inf] * len(threads)

    def wanted(
        self, healthy: Collection[int], in_use: Collection[int], now: float, *, raw: bool
    ) -> list[int]:
        """Beyond the first few, each call adds one node at most, so that those just dialled have time to answer."""
        counts, healthy_before, added = [], 0, False
        for node, threads in enumerate(self._threads):
            kept = now < self._needed_at[node] + LINGER_S
            if healthy_before < NODES_KEPT_READY and (kept or not added or node < NODES_KEPT_READY):
                self._needed_at[node], added, kept = now, added or not kept, True
            if node in in_use:
                self._used_at[node] = now
            busy = node == HOME or now < self._used_at[node] + LINGER_S
            counts.append((threads if raw else 1) if busy else int(kept))
            healthy_before += node in healthy
        return counts
