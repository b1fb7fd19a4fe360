"""Which earlier epochs are known to have the fault that an offer corrects. Pure.

A detector's rail is not parallel to the beam, the beam wanders and samples are changed. So a correction that one epoch
needs may spoil another. An epoch's own advice decides. One that has none goes with the measured epochs after it, as
long as nothing that the advice depends on has changed, and it does not index well as it is.

An epoch is indexed with one geometry and one cell throughout. So if the fault appeared during an epoch, the offer
leaves that epoch alone, and names the next one. If that has not begun yet, accepting the offer begins it.
"""

import math
from collections.abc import Iterable, Iterator
from itertools import groupby, islice
from operator import itemgetter
from typing import NamedTuple

from msgspec.structs import replace

from beamloop.advice.wording import with_epoch_left_alone
from beamloop.model.indexing import MOST_STRETCHES
from beamloop.model.results import Advice
from beamloop.science.cell import parse_cell

FEWEST_HITS = 10  # That say anything.
CLEAR_GAIN = 1.5  # With less than this factor on the hits that index, they cannot show who needs an offer.
SAME_CELL = 0.02
NO_SHIFT = 0.0, 0.0, 0.0
MOST_LISTED = 1000  # Every result repeats the offer, so older epochs are given as stretches.
MOST_REACHED = 20_000  # With their transitions, the agent can correct so many in one commit.


class Earlier(NamedTuple):
    """A steady epoch, under its present geometry and cell."""

    number: int
    basis: str
    advice: Advice | None  # Its own.
    refined: int
    indexed: int


def sparing_a_sound_start(advice: Advice, start: Earlier) -> Advice:
    """Its offer names only the next epoch, if the `start` of its own did not have the fault.

    The `start` has the counts of the epoch's first hits, and any advice that held until the hits changed.
    """
    if advice.offer is None:
        return advice
    held = start.advice
    had_no_such_fault = held and held.indexed >= FEWEST_HITS and not _same_fault(held, advice)
    indexed_well = advice.indexed_after > CLEAR_GAIN * advice.indexed and _indexes_well(start, advice)
    if not (had_no_such_fault or indexed_well):
        return advice
    return with_epoch_left_alone(replace(advice, offer=replace(advice.offer, epochs=(advice.epoch + 1,))))


def _spares_its_epoch(advice: Advice) -> bool:
    return advice.offer is not None and advice.offer.epochs == (advice.epoch + 1,)


def _indexes_well(epoch: Earlier, advice: Advice) -> bool:
    """Whether its indexing rate is nearer to the one that the offer would bring than to the one with the fault."""
    halfway = (advice.indexed + advice.indexed_after) / 2 / max(advice.hits, 1)
    return epoch.refined >= FEWEST_HITS and epoch.indexed > halfway * epoch.refined


def with_reach(advice: Advice, earlier: Iterable[Earlier]) -> Advice:
    """Its offer names the epochs. `earlier` are those before its own, newest first."""
    if advice.offer is None or _spares_its_epoch(advice):
        return advice
    reached = list(islice(_with_the_fault(advice, earlier), MOST_REACHED - 1))
    listed = [advice.epoch, *(number for _, number in reached[: MOST_LISTED - 1])]
    runs = ([number for _, number in run] for _, run in groupby(reached[MOST_LISTED - 1 :], itemgetter(0)))
    stretches = [(run[-1], run[0]) for run in islice(runs, MOST_STRETCHES)]
    offer = replace(advice.offer, epochs=tuple(listed[::-1]), stretches=tuple(stretches[::-1]))
    return replace(advice, offer=offer)


def _with_the_fault(advice: Advice, earlier: Iterable[Earlier]) -> Iterator[tuple[int, int]]:
    """For each, how many without it have been passed, and its number."""
    passed, unbroken = 0, True
    for epoch in earlier:
        unbroken &= epoch.basis == advice.basis
        if epoch.advice and _spares_its_epoch(epoch.advice):
            has_fault = False
        elif epoch.advice and epoch.advice.hits >= FEWEST_HITS:
            has_fault = _same_fault(epoch.advice, advice)
        else:
            has_fault = unbroken and not _indexes_well(epoch, advice)
        if has_fault:
            yield passed, epoch.number
        passed += not has_fault
        unbroken &= has_fault


def _same_fault(own: Advice, other: Advice) -> bool:
    """Whether the other's offer would do away with at least half of what its own corrects."""
    if own.offer is None or other.offer is None or (own.offer.cell is None) != (other.offer.cell is None):
        return False
    if own.offer.cell and other.offer.cell and not _same_cell(own.offer.cell, other.offer.cell):
        return False
    needed, offered = own.offer.shift_mm or NO_SHIFT, other.offer.shift_mm or NO_SHIFT
    return offered == NO_SHIFT or math.dist(needed, offered) <= math.hypot(*needed) / 2


def _same_cell(first: str, second: str) -> bool:
    one, other = parse_cell(first), parse_cell(second)
    return one.centering == other.centering and all(
        math.isclose(a, b, rel_tol=SAME_CELL) for a, b in zip(one.parameters, other.parameters, strict=True)
    )
