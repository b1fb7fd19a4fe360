"""Keeps the cost of judging an epoch within a bound, however long its setting is kept.

After twenty minutes, tallies are kept for the first five minutes, for the last five, and for one second in two, four or
eight and so on. Verdicts rest on the two ends, as in any epoch. The means rest on those evenly spread seconds,
and their limits are those of that sample. The counts in results are the ledger's, and stay exact.
"""

import dataclasses
from collections.abc import Sequence

import numpy as np

from beamloop.ledger.judging.hash_order import Integers, sample_key
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.evidence import KEPT_STEPS, Evidence, Step, weigh
from beamloop.verdicts.jet.reversals import WATCHED_SLICES
from beamloop.verdicts.jet.upset import NO_UPSET, UpsetBound
from beamloop.verdicts.lessons import Lessons

END_SLICES = WATCHED_SLICES
MOST_SPREAD_SLICES = 24_000
GROUP_SLICES = 20  # Kept or left out together, so that a pattern within the second cannot bias the means.
THIN_EVERY_SLICES = 2000


class KeptSlices:
    """Which slices of an epoch have a row in its table of tallies. It depends only on their number."""

    def __init__(self, size: int = 0) -> None:
        self.tail_start = _tail_start(size)  # Every slice from this one on is kept.
        self._stride = 1 << (max(self.tail_start + END_SLICES - 1, 0) // MOST_SPREAD_SLICES).bit_length()
        older = np.arange(self.tail_start)
        self._older = older[(older < END_SLICES) | self.are_spread(older)]
        self.dropped = self.tail_start - len(self._older)

    def fits(self, size: int) -> bool:
        return _tail_start(size) == self.tail_start

    def are_spread(self, indices: Integers) -> Table:
        return _are_chosen(np.asarray(indices // GROUP_SLICES, np.int64), self._stride)

    def spread_of(self, slices: Table) -> Table:
        """Of all an epoch's slices, the evenly spread ones that its means rest on."""
        if not self.dropped:
            return slices
        indices = self.indices(len(slices))
        return slices.take(indices[self.are_spread(indices)])

    def ends_of(self, slices: Table) -> Table:
        """Of all an epoch's slices, those that its verdicts rest on."""
        return np.concatenate([slices[:END_SLICES], slices[self.tail_start :]]) if self.dropped else slices

    def indices(self, size: int) -> Integers:
        """The slice of each row."""
        return np.concatenate([self._older, np.arange(self.tail_start, size)])

    def rows_of(self, indices: Integers) -> Integers:
        """-1 for those that have none."""
        if not self.dropped:
            return indices
        older = np.where(
            (indices < END_SLICES) | self.are_spread(indices), self._older.searchsorted(indices), -1
        )
        return np.where(indices >= self.tail_start, indices - self.dropped, older)

    def row_of(self, index: int) -> int:
        """-1 if it has none."""
        if index >= self.tail_start:
            return index - self.dropped
        return int(self.rows_of(np.array([index]))[0])


@kernel()
def _are_chosen(groups: Integers, stride: int) -> Table:
    """One of each `stride` groups. Each halving tosses a coin for every pair, so no rhythm is seen in one phase."""
    chosen = np.ones(len(groups), np.bool_)
    for place in range(len(groups)):
        level = 0
        while 1 << level < stride and chosen[place]:
            rank = groups[place] >> level
            chosen[place] = rank & 1 == sample_key(level, rank >> 1) & 1
            level += 1
    return chosen


def _tail_start(size: int) -> int:
    start = (size - END_SLICES) // THIN_EVERY_SLICES * THIN_EVERY_SLICES
    return start if start + END_SLICES > MOST_SPREAD_SLICES else 0


def weigh_kept(
    kept: KeptSlices,
    tallies: Table,
    sent: Table,
    earlier: Lessons,
    steps: Sequence[Step],
    slice_s: float,
    *,
    steady: bool,
    bound: UpsetBound = NO_UPSET,
    is_open: bool = False,
) -> Evidence:
    """`weigh`, for tallies that may have been thinned out."""
    if not kept.dropped:
        return weigh(tallies, sent, earlier, steps, slice_s, steady=steady, bound=bound, is_open=is_open)
    indices = kept.indices(len(tallies) + kept.dropped)
    spread = weigh(
        *_part(tallies, sent, indices, kept.are_spread(indices)), earlier, (), slice_s, steady=False
    )
    if not steady:
        return spread
    # The two ends are joined, and one step at the joint stands for all those between them.
    gap = kept.tail_start - END_SLICES
    between = [step for step in steps if END_SLICES <= step.place <= kept.tail_start]
    joined = [_moved(step, -gap) for step in steps if step not in between]
    joined += [step._replace(place=END_SLICES) for step in between[:1]]
    at_ends = (indices < END_SLICES) | (indices >= kept.tail_start)
    # An upset is shortened by the part of it that is left out.
    joined_s = max(min(bound.seconds, END_SLICES * slice_s), bound.seconds - gap * slice_s)
    ends = weigh(
        *_part(tallies, sent, indices, at_ends),
        earlier,
        joined,
        slice_s,
        bound=bound._replace(seconds=joined_s),
        is_open=is_open,
    )
    found = sorted([*between, *(_moved(step, gap) for step in ends.steps if step.place != END_SLICES)])
    mean = dataclasses.replace(spread.mean, seconds=ends.mean.seconds) if spread.mean.estimates else ends.mean
    return dataclasses.replace(
        ends,
        mean=mean,
        steps=(*found[:1], *found[1:][1 - KEPT_STEPS :]),
        wait_s=bound.wait_s,
        left_out_s=ends.left_out_s + gap * slice_s,
    )


def _moved(step: Step, slices: int) -> Step:
    return step._replace(place=step.place + slices) if step.place > END_SLICES else step


def _part(tallies: Table, sent: Table, indices: Integers, chosen: Table) -> tuple[Table, Table]:
    """The chosen rows, and the sent hits of their slices, numbered anew."""
    indices = indices[chosen]
    sent = sent[np.isin(sent["slice"], indices)]
    sent["slice"] = indices.searchsorted(sent["slice"])
    return tallies.compress(chosen), sent
