"""Whether two epochs were indexed alike. If not, what differs in their outcomes need not be the effect of a move."""

from functools import lru_cache

import msgspec
from msgspec.structs import replace

from beamloop.model.epochs import Epoch
from beamloop.model.indexing import NO_CELL, Indexer, Indexing
from beamloop.model.results import Verdict
from beamloop.model.setups import content_name
from beamloop.science.cell import parse_cell
from beamloop.verdicts.headline import TOO_EARLY

NOT_COMPARABLE = "Not comparable"
_BY_HIT_RATE = {"better": "More hits", "worse": "Fewer hits", "same": "Same hit rate", "undecided": TOO_EARLY}


class Indexed(msgspec.Struct, frozen=True):
    """What an epoch's evidence was indexed with. An indexer or layout that is not known is like any other."""

    indexing: Indexing = Indexing()
    sample: str = ""
    cell: str = ""  # A digest, or `NO_CELL`.

    @classmethod
    def of(cls, epoch: Epoch) -> "Indexed":
        return cls(epoch.indexing, str(epoch.setting.get("sample", "")), cell_name(epoch.cell))

    def by_any_indexer(self) -> "Indexed":
        return replace(self, indexing=replace(self.indexing, indexer=Indexer()))

    def differences(self, other: "Indexed") -> list[str]:
        """Two samples may each have their own cell, since that is part of the move."""
        ours, theirs = self.indexing, other.indexing
        layouts_known = (ours.layout and theirs.layout) or ours.geometry or theirs.geometry
        differs = {
            "indexers": ours.indexer.name and theirs.indexer.name and ours.indexer != theirs.indexer,
            "geometries": layouts_known and ours.layout != theirs.layout,
            "cells": self.sample == other.sample and self.cell != other.cell,
        }
        return [name for name, it in differs.items() if it]


@lru_cache(maxsize=64)
def cell_name(text: str) -> str:
    """The same for all ways of writing one cell."""
    return text if text in ("", NO_CELL) else content_name(parse_cell(text).text().encode())


def on_hit_rate_alone(verdict: Verdict, differences: list[str]) -> Verdict:
    return Verdict(
        verdict.against,
        verdict.hit_rate,
        headline=NOT_COMPARABLE,
        change={metric: ratio for metric, ratio in verdict.change.items() if metric == "hit_rate"},
        detail=f"The two epochs were indexed with different {' and '.join(differences)}, so only their hit rates are "
        "compared. `beamloop reindex` indexes earlier epochs again, with what is in force now.",
        frames=verdict.frames,
    )


def without_a_cell(verdict: Verdict) -> Verdict:
    return replace(
        on_hit_rate_alone(verdict, []),
        headline=f"{_BY_HIT_RATE[verdict.hit_rate]}; no yield without a cell",
        detail="Only hit rates are compared until both epochs have a cell. Ice and clumps raise the hit rate too.",
    )
