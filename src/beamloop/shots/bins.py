"""Bins over a value, as a user writes them: `40`, `LOW:HIGH:COUNT`, or edges with commas between."""

from contextlib import suppress
from typing import NamedTuple

import numpy as np

from beamloop.errors import InputError
from beamloop.model.records import Table

MOST_BINS = 1000
_SAMPLE = 20_000


class Bins(NamedTuple):
    centres: Table
    edges: Table  # One more, and rising.

    def places(self, numbers: Table) -> Table:
        """Each number's bin, or -1. A bin includes its lower edge, and the last its upper one too."""
        places = np.searchsorted(self.edges[:-1], numbers, "right") - 1
        return np.where(numbers <= self.edges[-1], places, -1)


def parse_bins(text: str) -> int | Bins:
    """A count alone is returned as it is, since its bins depend on the numbers."""
    with suppress(ValueError):
        if text.strip().isdecimal():
            if 1 <= int(text) <= MOST_BINS:
                return int(text)
        elif ":" in text:
            low, high, count = text.split(":")
            if 1 <= int(count) <= MOST_BINS and np.isfinite(float(high) - float(low)):
                return _between(np.linspace(float(low), float(high), int(count) + 1))
        else:
            return _between(np.array([float(it) for it in text.split(",")]))
    raise InputError(
        f"{text!r} gives no bins. Write a count such as 40, LOW:HIGH:COUNT such as -1:7:16, or rising edges such as "
        f"0,1,10,100. There may be {MOST_BINS:,} bins at most."
    )


def bins_over(numbers: Table, most: int) -> Bins:
    """A bin for each distinct one of these finite numbers if there are at most so many. Otherwise equal bins."""
    distinct = np.unique(numbers[:: 1 + len(numbers) // _SAMPLE])
    if len(distinct) <= most and len(distinct := np.unique(numbers)) <= most:
        if len(distinct) < 2:
            return Bins(distinct, np.append(distinct, distinct) if len(distinct) else np.array([np.nan]))
        halves = np.diff(distinct / 2)
        return Bins(
            distinct, np.r_[distinct[0] - halves[0], distinct[:-1] + halves, distinct[-1] + halves[-1]]
        )
    edges = np.linspace(numbers.min() / 2, numbers.max() / 2, most + 1) * 2
    return Bins(edges[:-1] / 2 + edges[1:] / 2, edges)


def _between(edges: Table) -> Bins:
    if not (2 <= len(edges) <= MOST_BINS + 1 and np.isfinite(edges).all() and (np.diff(edges) > 0).all()):
        raise ValueError
    return Bins(edges[:-1] / 2 + edges[1:] / 2, edges)
