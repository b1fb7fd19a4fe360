"""An epoch's hits and frames, slice by slice, from which commissioning times upsets and lags. Pure."""

from collections.abc import Callable

import msgspec

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.model.records import Table
from beamloop.net.wire import Message

MAX_SLICES = 6000  # In one answer.


class Slices(msgspec.Struct, frozen=True):
    """The counts of consecutive slices of one epoch. Those of the newest few may still grow."""

    slice_s: float
    hits: list[int]
    frames: list[int]  # The counted ones with beam, whether or not they had a jet.
    total: int  # How many slices the epoch has so far.
    closed: bool
    # Of each slice's sample, by one indexer: the hits with an outcome, and the indexed ones. 0 while any is awaited.
    answered: list[int] = []
    indexed: list[int] = []


class SlicesQuery(Message, frozen=True):
    epoch: int
    first_slice: int


class SlicesAnswer(Message, frozen=True):
    slices: Slices


def slices_of(epoch_entries: EpochEntries, first: int, outcomes: Callable[[int, int], Table]) -> Slices:
    """`outcomes` gives a row of answered and one of indexed hits, for a range of slices."""
    total = 0 if epoch_entries.sparse else epoch_entries.slice_count
    counts = epoch_entries.slices[min(first, total) : min(first + MAX_SLICES, total)]
    frames = counts["usable"] + counts["no_jet"]
    is_closed = epoch_entries.epoch.end_frame is not None
    hits, (answered, indexed) = counts["usable_hits"].tolist(), outcomes(first, first + len(counts)).tolist()
    return Slices(epoch_entries.slice_s, hits, frames.tolist(), total, is_closed, answered, indexed)
