"""Bins over a value, as a user writes them: `40`, `LOW:HIGH:COUNT`, or edges with commas between."""

from contextlib import suppress
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from beamloop.config.instrument import leeway
from beamloop.errors import InputError
from beamloop.model.records import Table

MOST_BINS = 1000
_CLEAR_FACTOR = 3  # The gaps between positions are at least so many times as wide as those within one.
_NOISE_SHARE = 1e-12  # Of the numbers' range: what arithmetic leaves of a zero, as in 0.1 * 3 - 0.3.
_GAP_FACTOR = 1.5  # Positions that lie so many usual steps apart have unmeasured ground between them.


class Bins(NamedTuple):
    centres: Table
    edges: Table  # One more, and rising.
    are_pooled: bool = False  # They were chosen for numbers that have more positions than there may be bins.

    def places(self, numbers: Table, tolerance: float = 0.0) -> Table:
        """Each number's bin, or -1. A bin includes its lower edge, and the last its upper one too.

        A number that is the same reading as an edge lies on it, unless that would cost a bin a quarter of its width.
        """
        widths = np.diff(self.edges / 2) if len(self.centres) else np.zeros(1)
        widths = np.minimum(np.append(widths[0], widths), np.append(widths, widths[-1]))[: len(self.edges)]
        slack = leeway(np.maximum(abs(self.edges), widths), tolerance)
        slack[1:-1] = np.minimum(slack, widths / 2)[1:-1]
        places = np.searchsorted((self.edges - slack)[:-1], numbers, "right") - 1
        return np.where(numbers <= self.edges[-1] + slack[-1], places, -1)


def parse_bins(text: str) -> int | Bins:
    """A count alone is returned as it is, since its bins depend on the numbers."""
    with suppress(ValueError):
        if text.strip().isdecimal():
            if 1 <= int(text) <= MOST_BINS:
                return int(text)
        elif ":" in text:
            low, high, count = text.split(":")
            if 1 <= int(count) <= MOST_BINS and np.isfinite(float(high) - float(low)):
                # In decimals, so that the edges of 0:1:10 are 0.1, 0.2 and 0.3, as if they had been typed.
                first, last, steps = Fraction(repr(float(low))), Fraction(repr(float(high))), int(count)
                return _between(
                    np.array([float(first + (last - first) * it / steps) for it in range(steps + 1)])
                )
        else:
            return _between(np.array([float(it) for it in text.split(",")]))
    raise InputError(
        f"{text!r} gives no bins. Write a count such as 40, LOW:HIGH:COUNT such as -1:7:16, or rising edges such as "
        f"0,1,10,100. There may be {MOST_BINS:,} bins at most."
    )


def bins_over(numbers: Table, most: int, tolerance: float = 0.0, *, with_gaps: bool = False) -> Bins:
    """For finite numbers: a bin for each position if there are at most so many, and otherwise equal bins.

    `with_gaps` adds an empty bin wherever positions lie further apart than usual, for a picture.
    """
    if not len(distinct := np.unique(numbers)):
        return Bins(distinct, np.array([np.nan]))
    if (firsts := _readings(distinct, most, tolerance)) is None:
        firsts = _positions(distinct, most)
        if with_gaps and firsts is not None and _are_finer(distinct, len(numbers), len(firsts)):
            firsts = None
    if firsts is not None:
        lowest, highest = distinct[firsts], distinct[np.append(firsts[1:], len(distinct)) - 1]
        if len((bins := _around(lowest, highest, with_gaps)).centres) <= most:
            return bins
    edges = np.linspace(distinct[0] / 2, distinct[-1] / 2, most + 1) * 2
    return Bins(edges[:-1] / 2 + edges[1:] / 2, edges, are_pooled=True)


def _are_finer(rising: Table, n_numbers: int, n_positions: int) -> bool:
    """Whether these positions are only clusters of others, as a chip's blocks are of its rows."""
    if len(rising) <= min(MOST_BINS, n_numbers // 2):  # The numbers recur exactly, so they do not scatter.
        return True
    finest = _positions(rising, min(MOST_BINS, len(rising) // 2))
    return finest is not None and len(finest) > n_positions


def _around(lowest: Table, highest: Table, with_gaps: bool) -> Bins:
    """A bin for each position. Its numbers reach from the lowest to the highest."""
    centres = lowest / 2 + highest / 2
    if len(centres) == 1:
        return Bins(centres, np.append(lowest, highest))
    halves = np.diff(centres / 2)
    usual = np.quantile(halves, 0.5, method="lower")
    kept, edges = [centres[0]], [min(centres[0] - (usual if with_gaps else halves[0]), lowest[0])]
    for place, half in enumerate(halves):
        below, above = highest[place] + usual, lowest[place + 1] - usual
        middle = highest[place] / 2 + lowest[place + 1] / 2
        is_gap = with_gaps and half > _GAP_FACTOR * usual and below < above
        edges += [below, above] if is_gap else [middle]
        kept += [*[middle] * bool(is_gap), centres[place + 1]]
    edges.append(max(centres[-1] + (usual if with_gaps else halves[-1]), highest[-1]))
    return Bins(np.array(kept), np.array(edges))


def _readings(rising: Table, most: int, tolerance: float) -> Table | None:
    """Where each group of the same reading begins, if there are at most so many."""
    firsts, noise = [0], min(rising[-1] / 2 - rising[0] / 2, 1.0) * _NOISE_SHARE
    while len(firsts) <= most:
        first = rising[firsts[-1]]
        if (end := int(np.searchsorted(rising, first + leeway(first, tolerance) + noise, "right"))) == len(
            rising
        ):
            return np.array(firsts)
        firsts.append(end)
    return None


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
