"""Which settings may have been in force when a late frame was captured, and what it then keeps. No I/O.

A change applies from the count at which it was made, and a stream that is late is counted late. So a frame beyond that
count can be older than the change. The rule: **it loses its pixels only if it is shown to be a blank under all settings
that can be its own.** The agent commits the settings that it has replaced with each `Reduction`, and a gateway says how
old each block can be. So the rule needs no memory of a change, and holds in a lane and in an edge node alike.
"""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from typing import Any

from beamloop.control.reduction import Reduction
from beamloop.edge.protocol import Doubt, SetupNews
from beamloop.model.setups import loosest

CLOCKS_WITHIN_S = 3600.0  # The agent's date of a change rules out only frames that are so much later.
_GENERATIONS_KEPT = 1024  # A frame from before them all is treated like one from before the lane's start.


def doubts_of(reduction: Reduction, digest: int) -> tuple[Doubt, ...]:
    """The settings that it has replaced, for whoever knows its own reducer by `digest`."""
    latest = {it.setup.files_key: it.digest for it in reduction.replaced}
    if reduction.setup:
        latest[reduction.setup.files_key] = digest
    return tuple(
        Doubt(it.generation, it.unix_s, latest[it.setup.files_key], it.veto, knob_ev)
        for it in reduction.replaced
        for knob_ev in it.knob_evs
    )


def doubts_from(generation: int | None, doubts: Iterable[Doubt]) -> list[Doubt]:
    """Those that were in force under this generation or a later one. None stands for frames that are not late."""
    return [] if generation is None else [it for it in doubts if it.generation >= generation]


def doubting(reducer: Any, doubts: Iterable[Doubt], at_hand: Mapping[int, Any]) -> Any:
    """The reducer, made to keep the pixels of what may be a hit under any of these settings.

    Those with the same files take one search, by the loosest of them. Without their reducer, every frame may be a hit.
    """
    groups, others = defaultdict[int, list[Doubt]](list), []
    for doubt in doubts:
        groups[doubt.same_files].append(doubt)
    for digest, group in groups.items():
        if other := at_hand.get(digest):
            _, lowest_ev = min((it.knob_ev or other.geometry.photon_ev or 0.0, it.knob_ev) for it in group)
            other = other.loosened(loosest(it.veto for it in group)).following((((0, 0), lowest_ev),))
        others.append(other)
    return reducer.doubting(others) if others else reducer


class Generations:
    """When a lane heard of each generation of the settings. It was in force by then."""

    def __init__(self) -> None:
        self._heard = deque([(-math.inf, 0)], _GENERATIONS_KEPT)
        self._doubts: tuple[Doubt, ...] = ()

    def hear(self, news: SetupNews, now: float) -> None:
        if news.generation > self._heard[-1][1]:
            self._heard.append((now, news.generation))
        if news.doubts and news.generation == self._heard[-1][1]:
            self._doubts = news.doubts

    def earliest(self, taken_after: float, unix_s: float) -> int:
        """The lowest that can have been in force from this moment on, which is given by both of the lane's clocks."""
        heard = next((generation for at, generation in reversed(self._heard) if at <= taken_after), 0)
        long_gone = (it for it in self.doubts_from(heard) if it.unix_s + CLOCKS_WITHIN_S < unix_s)
        return max((it.generation + 1 for it in long_gone), default=heard)

    def doubts_from(self, generation: int | None) -> list[Doubt]:
        return doubts_from(generation, self._doubts)
