"""Sets of batch ids, kept as ranges.

A writer numbers its batches in order and keeps its partner, so all that a node holds after a whole shift is a
few ranges for each stream. Following, repair, archive receipts and trimming are all differences of such sets.
"""

import operator
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from itertools import compress, count, pairwise
from typing import cast

import msgspec

from beamloop.model.records import BatchId


class BatchSet(msgspec.Struct, gc=False):
    """A field of any message or stored struct. `|`, `&` and `-` return new sets; `add` and `discard` change it."""

    # For each stream, [first, end, first, end, ...]: strictly rising and never empty, so equal sets look
    # equal.
    bounds: dict[int, list[int]] = {}

    def __post_init__(self) -> None:
        for bounds in self.bounds.values():
            if not bounds or len(bounds) % 2 or any(map(operator.ge, bounds, bounds[1:])):
                raise ValueError("the ranges of a batch set must rise, and come in pairs")

    @classmethod
    def of(cls, batches: Iterable[BatchId]) -> "BatchSet":
        result = cls()
        for batch in batches:
            result.add(batch)
        return result

    @classmethod
    def union(cls, sets: Iterable["BatchSet"]) -> "BatchSet":
        result = cls()
        for other in sets:
            result.update(other)
        return result

    def add(self, batch: BatchId) -> None:
        stream, sequence = batch
        bounds = self.bounds.get(stream)
        if type(bounds) is list and bounds[-1] == sequence:
            bounds[-1] += 1
        else:
            self.add_range(stream, sequence, sequence + 1)

    def add_range(self, stream: int, first: int, end: int) -> None:
        self._paint(stream, first, end, inside=True)

    def discard(self, batch: BatchId) -> None:
        self._paint(batch[0], batch[1], batch[1] + 1, inside=False)

    def update(self, other: "BatchSet") -> None:
        for stream, theirs in other.bounds.items():
            if stream not in self.bounds:
                self.bounds[stream] = list(theirs)
            elif theirs != self.bounds[stream]:
                for first, end in zip(theirs[::2], theirs[1::2], strict=True):
                    self._paint(stream, first, end, inside=True)

    def copy(self) -> "BatchSet":
        result = BatchSet()
        result.bounds = {stream: list(bounds) for stream, bounds in self.bounds.items()}
        return result

    def frozen(self) -> "BatchSet":
        """A copy to keep for long. `==` tells it from one that is not frozen.

        Its bounds are tuples, which the garbage collector does not walk. A stream that is changed gets a list again.
        """
        result = BatchSet()
        result.bounds = {stream: cast(list[int], tuple(bounds)) for stream, bounds in self.bounds.items()}
        return result

    def ranges(self) -> Iterator[tuple[int, int, int]]:
        """(stream, first, end), with `end` excluded."""
        for stream, bounds in self.bounds.items():
            for first, end in zip(bounds[::2], bounds[1::2], strict=True):
                yield stream, first, end

    def split(self, n_parts: int) -> list["BatchSet"]:
        """Each part gets a stretch of every range."""
        parts = [BatchSet() for _ in range(n_parts)]
        for turn, (stream, first, end) in enumerate(self.ranges()):
            cuts = [first + (end - first) * place // n_parts for place in range(n_parts + 1)]
            for place, (low, high) in enumerate(pairwise(cuts)):
                parts[(place + turn) % n_parts].add_range(stream, low, high)
        return parts

    def overlaps(self, other: "BatchSet") -> bool:
        """Quick when the two lie apart, which is the usual case in a search through segments."""
        for stream, mine in self.bounds.items():
            theirs = other.bounds.get(stream)
            if theirs and theirs[0] < mine[-1] and mine[0] < theirs[-1]:
                return bool(self & other)
        return False

    def __contains__(self, batch: BatchId) -> bool:
        return bisect_right(self.bounds.get(batch[0], ()), batch[1]) % 2 == 1

    def __iter__(self) -> Iterator[BatchId]:
        for stream, first, end in self.ranges():
            for sequence in range(first, end):
                yield BatchId(stream, sequence)

    def __len__(self) -> int:
        return sum(sum(bounds[1::2]) - sum(bounds[::2]) for bounds in self.bounds.values())

    def __bool__(self) -> bool:
        return bool(self.bounds)

    def __or__(self, other: "BatchSet") -> "BatchSet":
        result = self.copy()
        result.update(other)
        return result

    def __and__(self, other: "BatchSet") -> "BatchSet":
        return self._filter(other, inside=True)

    def __sub__(self, other: "BatchSet") -> "BatchSet":
        return self._filter(other, inside=False)

    def __le__(self, other: "BatchSet") -> bool:
        return not self - other

    def _paint(self, stream: int, first: int, end: int, *, inside: bool) -> None:
        if first >= end:
            return
        if type(bounds := self.bounds.get(stream, ())) is not list:
            bounds = self.bounds[stream] = list(bounds)
        # An odd place lies inside a range. A bound is needed only where the neighbour differs from the paint.
        low, high = bisect_right(bounds, first - 1), bisect_right(bounds, end)
        bounds[low:high] = [first] * (low % 2 != inside) + [end] * (high % 2 != inside)
        if not bounds:
            del self.bounds[stream]

    def _filter(self, other: "BatchSet", *, inside: bool) -> "BatchSet":
        result = BatchSet()
        for stream, mine in self.bounds.items():
            theirs = other.bounds.get(stream)
            if not theirs or mine == theirs:
                kept = list(mine) if bool(theirs) == inside else []
            else:
                kept = _filtered(mine, theirs, inside)
            if kept:
                result.bounds[stream] = kept
        return result


def _filtered(mine: list[int], theirs: list[int], inside: bool) -> list[int]:
    """The bounds of what lies in `mine`, and inside or outside of `theirs`.

    It takes a step for each range of the shorter list. Ranges with which both begin take none, so it is cheap to
    compare a set with an earlier state of itself.
    """
    kept: list[int] = []
    if mine[0] == theirs[0] and len(mine) > 2 < len(theirs):
        differing = compress(count(), map(operator.ne, mine, theirs))
        same = next(differing, min(len(mine), len(theirs))) // 2 * 2
        if inside:
            kept += mine[:same]
        mine, theirs = mine[same:], theirs[same:]
    if not mine:
        return kept
    if not inside:
        theirs = [min([mine[0], *theirs[:1]]) - 1, *theirs, max([mine[-1], *theirs[-1:]]) + 1]
    few, many = (mine, theirs) if len(mine) < len(theirs) else (theirs, mine)
    for first, end in zip(few[::2], few[1::2], strict=True):
        low, high = bisect_right(many, first), bisect_left(many, end)
        if low % 2:
            kept.append(first)
        kept += many[low:high]
        if high % 2:
            kept.append(end)
    return kept
