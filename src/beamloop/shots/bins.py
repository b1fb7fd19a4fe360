"""Bins over a value, as a user writes them: `40`, `LOW:HIGH:COUNT`, or edges with commas between."""

from contextlib import suppress
from typing import NamedTuple

import numpy as np

from beamloop.errors import InputError
from beamloop.model.records import Table

MOST_BINS = 1000
_CLEAR_FACTOR = 3  # The gaps between positions are at least so many times as wide as those within one.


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
    """For finite numbers: a bin for each position if there are at most so many, and otherwise equal bins."""
    distinct = np.unique(numbers)
    if len(distinct) < 2:
        return Bins(distinct, np.append(distinct, distinct) if len(distinct) else np.array([np.nan]))
    if (firsts := np.arange(len(distinct)) if len(distinct) <= most else _positions(distinct, most)) is None:
        edges = np.linspace(distinct[0] / 2, distinct[-1] / 2, most + 1) * 2
        return Bins(edges[:-1] / 2 + edges[1:] / 2, edges)
    centres = distinct[firsts] / 2 + distinct[np.append(firsts[1:], len(distinct)) - 1] / 2
    halves = np.diff(centres / 2)
    return Bins(centres, np.r_[centres[0] - halves[0], centres[:-1] + halves, centres[-1] + halves[-1]])


def _positions(rising: Table, most: int) -> Table | None:
    """Where each group begins, if measured numbers scatter about a few positions, as those of a chip's wells do.

    No group may be as wide as any gap between two. Of the divisions that pass, it takes the finest.
    """
    gaps = np.diff(rising / 2)
    widest = np.argpartition(gaps, -most)[-most:]
    widest = widest[np.argsort(-gaps[widest])]
    for count in np.flatnonzero(gaps[widest[:-1]] > _CLEAR_FACTOR * gaps[widest[1:]])[::-1] + 1:
        ends = np.sort(widest[:count]) + 1
        firsts = np.append(0, ends)
        widths = rising[np.append(ends, len(rising)) - 1] / 2 - rising[firsts] / 2
        # A few stray numbers beside a broad spread are no positions.
        sizes = np.diff(np.append(firsts, len(rising)))
        if (
            widths.max() < gaps[widest[count - 1]]
            and np.sort(sizes)[count // 2] * _CLEAR_FACTOR >= sizes.max()
        ):
            return firsts
    return None


def _between(edges: Table) -> Bins:
    if not (2 <= len(edges) <= MOST_BINS + 1 and np.isfinite(edges).all() and (np.diff(edges) > 0).all()):
        raise ValueError
    return Bins(edges[:-1] / 2 + edges[1:] / 2, edges)
