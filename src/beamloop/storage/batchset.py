"""Sets of batch ids, kept as ranges.

A writer numbers its batches in order and keeps its partner, so all that a node holds after a whole shift is a
few ranges for each stream. Following, repair, archive receipts and trimming are all differences of such sets.
"""

import operator
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from typing import cast

import msgspec

from beamloop.model.records import BatchId


class BatchSet(msgspec.Struct):
    """A field of any message or stored struct. `|`, `&` and `-` return new sets; `add` and `discard` change it."""

    # For each stream, [first, end, first, end, ...]: strictly rising and never empty, so equal sets look
    # equal.
    bounds: dict[int, list[int]] = {}

    def __post_init__(self) -> None:
        for bounds in self.bounds.values():
            if not bounds or len(bounds) % 2 or any(low >= high for low, high in pairwise(bounds)):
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
        if bounds and bounds[-1] == sequence:
            bounds[-1] += 1
        else:
            self.add_range(stream, sequence, sequence + 1)

    def add_range(self, stream: int, first: int, end: int) -> None:
        self._paint(stream, first, end, inside=True)

    def discard(self, batch: BatchId) -> None:
        self._paint(batch[0], batch[1], batch[1] + 1, inside=False)

    def update(self, other: "BatchSet") -> None:
        for stream, first, end in other.ranges():
            self.add_range(stream, first, end)

    def copy(self) -> "BatchSet":
        result = BatchSet()
        result.bounds = {stream: list(bounds) for stream, bounds in self.bounds.items()}
        return result

    def frozen(self) -> "BatchSet":
        """A copy to keep for long. It cannot be changed in place, and `==` tells it from one that can.

        Its bounds are tuples, which the garbage collector does not walk.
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
        return self._filter(other, operator.and_)

    def __sub__(self, other: "BatchSet") -> "BatchSet":
        return self._filter(other, operator.gt)

    def __le__(self, other: "BatchSet") -> bool:
        return not self - other

    def _paint(self, stream: int, first: int, end: int, *, inside: bool) -> None:
        if first >= end:
            return
        bounds = self.bounds.setdefault(stream, [])
        # An odd place lies inside a range. A bound is needed only where the neighbour differs from the paint.
        low, high = bisect_right(bounds, first - 1), bisect_right(bounds, end)
        bounds[low:high] = [first] * (low % 2 != inside) + [end] * (high % 2 != inside)
        if not bounds:
            del self.bounds[stream]

    def _filter(self, other: "BatchSet", keep: Callable[[int, int], int]) -> "BatchSet":
        result = BatchSet()
        for stream, mine in self.bounds.items():
            theirs = other.bounds.get(stream, [])
            if mine == theirs or not theirs:
                kept = list(mine) if keep(1, bool(theirs)) else []
            else:
                kept = []
                for bound in sorted(
                    {*mine, *theirs[bisect_right(theirs, mine[0]) : bisect_right(theirs, mine[-1])]}
                ):
                    if keep(bisect_right(mine, bound) % 2, bisect_right(theirs, bound) % 2) != len(kept) % 2:
                        kept.append(bound)
            if kept:
                result.bounds[stream] = kept
        return result
