"""Which settings may have been in force when a late frame was captured, and what it then keeps. No I/O.

A change applies from the count at which it was made, and a stream that is late is counted late. So a frame beyond that
count can be older than the change. The rule: **it is stored as a hit if any settings that can be its own make it one,
and it loses its pixels only if it is shown to be a blank under all of them.** The agent commits the settings that it
has replaced with each `Reduction`, and a gateway says how old each block can be. So the rule needs no memory of a
change, and holds in a lane and in an edge node alike.
"""

import math
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Mapping
from itertools import chain
from typing import Any

from beamloop.control.reduction import Reduction
from beamloop.edge.protocol import Doubt, SetupNews
from beamloop.edge.reduce_block import misfit_of
from beamloop.model.setups import loosest

_GENERATIONS_KEPT = 1024  # A frame from before them all is treated like one from before the lane's start.


def doubts_of(reduction: Reduction, digest: int) -> tuple[Doubt, ...]:
    """The settings that it has replaced, for whoever knows its own reducer by `digest`."""
    latest = {it.setup.files_key: it.digest for it in reduction.replaced}
    if reduction.setup:
        latest[reduction.setup.files_key] = digest
    return tuple(
        Doubt(it.generation, it.digest, latest[it.setup.files_key], it.veto, knob_ev)
        for it in reduction.replaced
        for knob_ev in it.knob_evs
    )


def doubts_from(generation: int | None, doubts: Iterable[Doubt]) -> list[Doubt]:
    """Those that were in force under this generation or a later one. None stands for frames that are not late."""
    return [] if generation is None else [it for it in doubts if it.generation >= generation]


def doubting(
    reducer: Any, doubts: Iterable[Doubt], at_hand: Mapping[int, Any], jungfrau_settings: Collection[int] = ()
) -> Any:
    """The reducer, made to keep what may be a hit under any of these settings.

    Those with the same files take one search, by the loosest of them. Without their reducer, every frame may be a hit.
    """
    groups, others = defaultdict[int, list[Doubt]](list), list[Any]()
    for doubt in doubts:
        groups[doubt.same_files].append(doubt)
    for digest, group in groups.items():
        if (other := at_hand.get(digest)) is None:
            others.append(None)
        elif not misfit_of(other, jungfrau_settings):
            _, lowest_ev = min((it.knob_ev or other.geometry.photon_ev or 0.0, it.knob_ev) for it in group)
            named = min(group, key=lambda it: (it.digest == reducer.digest, it.veto.min_peaks))
            other = other.loosened(loosest(it.veto for it in group), named.digest)
            others.append(other.following((((0, 0), lowest_ev),)))
    return reducer.doubting(others) if others else reducer


class Generations:
    """Since when each generation of the settings has surely been in force, by the lane's clock."""

    def __init__(self) -> None:
        self._since = {0: -math.inf}  # In the order of the generations.
        self._doubts: tuple[Doubt, ...] = ()
        self._untold = deque[Doubt](maxlen=_GENERATIONS_KEPT)
        self._doubts_of = 0  # The generation that they came with.

    def hear(self, news: SetupNews, since: float) -> None:
        if news.generation in self._since:
            self._since[news.generation] = min(since, self._since[news.generation])
        else:
            self._since = dict(sorted([*self._since.items(), (news.generation, since)])[-_GENERATIONS_KEPT:])
        if news.doubts and news.generation >= self._doubts_of:
            self._doubts, self._doubts_of = news.doubts, news.generation

    def note_replaced(self, doubt: Doubt) -> None:
        """The lane has itself followed these settings. An agent or a node of release 0.5 does not tell of them."""
        if not doubts_from(doubt.generation, self._doubts):
            self._untold.append(doubt)

    def earliest(self, taken_after: float) -> int:
        """The lowest that can have been in force from this moment on."""
        return next((generation for generation, at in reversed(self._since.items()) if at <= taken_after), 0)

    def doubts_from(self, generation: int | None) -> list[Doubt]:
        return doubts_from(generation, chain(self._doubts, self._untold))
