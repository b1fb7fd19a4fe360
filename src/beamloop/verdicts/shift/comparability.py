"""Whether two epochs were indexed alike. If not, what differs in their outcomes need not be the effect of a move."""

import dataclasses
from collections.abc import Iterable, Sequence
from functools import lru_cache

import msgspec
from msgspec.structs import replace

from beamloop.model.epochs import Epoch
from beamloop.model.indexing import NO_CELL, Indexer, Indexing
from beamloop.model.results import Interval, Verdict
from beamloop.model.setups import content_name
from beamloop.science.cell import parse_cell
from beamloop.verdicts.headline import TOO_EARLY

NOT_COMPARABLE = "Not comparable"
_BY_HIT_RATE = {"better": "More hits", "worse": "Fewer hits", "same": "Same hit rate", "undecided": TOO_EARLY}
_SCREENED_UNLIKE = (
    "The two were screened for ice and salt with different geometries, so hit rate and indexing rate are not "
    "compared."
)
_OTHER_RULES = "The two were screened for ice and salt by the rules of different releases."


class Screened(msgspec.Struct, frozen=True):
    """What told an epoch's hits from ice and salt: the geometry that it opened with, whatever it has got since."""

    indexing: Indexing = Indexing()
    loaded: str = ""  # The name of the geometry that the edge nodes had.
    is_superseded: bool = False
    rules: int | None = None  # `Epoch.screening_rules`, if known.

    @classmethod
    def of(cls, epoch: Epoch) -> "Screened":
        first, loaded = epoch.at_version(0).indexing, epoch.setup.geometry if epoch.setup else ""
        then, now = ((it.geometry or loaded, it.energy_from) for it in (first, epoch.indexing))
        return cls(first, loaded, then != now, epoch.screening_rules)

    def has_other_rules(self, other: "Screened") -> bool:
        return len({self.rules, other.rules} - {None}) > 1

    def differs_from(self, other: "Screened") -> bool:
        """A new camera length is a move, unless only one of the two has turned out to be wrong."""
        names = {(it.indexing.geometry or it.loaded, it.indexing.energy_from) for it in (self, other)}
        one_was_wrong = len(names) > 1 and self.is_superseded != other.is_superseded
        return one_was_wrong or self.has_other_rules(other) or _layouts_differ(self.indexing, other.indexing)


class Indexed(msgspec.Struct, frozen=True):
    """What an epoch's evidence was indexed with. An indexer or layout that is not known is like any other."""

    indexing: Indexing = Indexing()
    sample: str = ""
    cell: str = ""  # A digest, or `NO_CELL`.
    screened: Screened = Screened()

    @classmethod
    def of(cls, epoch: Epoch) -> "Indexed":
        return cls(
            epoch.indexing, str(epoch.setting.get("sample", "")), cell_name(epoch.cell), Screened.of(epoch)
        )

    def by_any_indexer(self) -> "Indexed":
        return replace(self, indexing=replace(self.indexing, indexer=Indexer()))

    def differences(self, other: "Indexed") -> list[str]:
        """Two samples may each have their own cell, since that is part of the move."""
        ours, theirs = self.indexing, other.indexing
        differs = {
            "indexers": ours.indexer.name and theirs.indexer.name and ours.indexer != theirs.indexer,
            "geometries": _layouts_differ(ours, theirs),
            "cells": self.sample == other.sample and self.cell != other.cell,
            "screening rules": self.screened.has_other_rules(other.screened),
        }
        return [name for name, it in differs.items() if it]


def _layouts_differ(ours: Indexing, theirs: Indexing) -> bool:
    known = (ours.layout and theirs.layout) or ours.geometry or theirs.geometry
    return bool(known) and ours.layout != theirs.layout


@lru_cache(maxsize=64)
def cell_name(text: str) -> str:
    """The same for all ways of writing one cell, and for any space group, which indexing does not use."""
    if text in ("", NO_CELL):
        return text
    return content_name(dataclasses.replace(parse_cell(text), space_group="").text().encode())


def as_far_as_alike(verdict: Verdict, first: Indexed, second: Indexed) -> Verdict:
    """Less what rests on outcomes if those are unlike, and with the reason for all that is left out."""
    if first.screened.has_other_rules(second.screened):
        return Verdict(verdict.against, headline=NOT_COMPARABLE, detail=_OTHER_RULES, frames=verdict.frames)
    hits_differ = first.screened.differs_from(second.screened)
    if NO_CELL in (first.cell, second.cell):
        headline = (
            f"{NOT_COMPARABLE if hits_differ else _BY_HIT_RATE[verdict.hit_rate]}; no yield without a cell"
        )
        detail = "Only hit rates are compared until both epochs have a cell. Ice and clumps raise the hit rate too."
        verdict = _on_hit_rate_alone(verdict, headline, "" if hits_differ else detail)
    elif differences := first.differences(second):
        left = "yield and resolution are not compared" if hits_differ else "only their hit rates are compared"
        detail = (
            f"The two epochs were indexed with different {' and '.join(differences)}, so {left}. "
            "If what is in force now was right for the earlier epochs too, `beamloop reindex` indexes them again."
        )
        verdict = _on_hit_rate_alone(verdict, NOT_COMPARABLE, detail)
    return (
        replace(verdict, detail=f"{verdict.detail} {_SCREENED_UNLIKE}".lstrip()) if hits_differ else verdict
    )


def comparable(first: Indexed, second: Indexed, rates: Iterable[str]) -> list[str]:
    """The rates among these that mean the same in both epochs."""
    unlike = {"hit_rate", "index_rate"} if first.screened.differs_from(second.screened) else set()
    if NO_CELL in (first.cell, second.cell) or first.differences(second):
        unlike |= {"index_rate", "yield"}
    return [rate for rate in rates if rate not in unlike]


def with_unscreened_ice(intervals: Sequence[Interval | None]) -> list[Interval | None]:
    """An epoch's four intervals, if it was screened with a wrong geometry: any hit that did not index may be ice."""
    hit_rate, index_rate, yield_, resolution_a = intervals
    hit_rate = hit_rate and replace(hit_rate, low=min(yield_.low if yield_ else 0.0, hit_rate.low))
    return [hit_rate, index_rate and replace(index_rate, high=1.0), yield_, resolution_a]


def _on_hit_rate_alone(verdict: Verdict, headline: str, detail: str) -> Verdict:
    return Verdict(
        verdict.against,
        verdict.hit_rate,
        headline=headline,
        change={metric: ratio for metric, ratio in verdict.change.items() if metric == "hit_rate"},
        detail=detail,
        frames=verdict.frames,
        held_s=verdict.held_s,
        wait_s=verdict.wait_s,
    )
