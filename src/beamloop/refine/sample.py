"""Which of an epoch's hits have been sent for indexing, and in what order.

Within a slice, hits are taken in the order of a fixed hash of their identity, so the sample is fair, grows to
everything, and is the same for any ledger. The choice never looks at an outcome.

Every hit that is taken gets the next *ticket*. All tickets below the *front* are answered, and their outcomes are in
the tallies. Outcomes from the front on are held back in `sent`, in order, because whatever finishes first is a biased
sample.
"""

from collections.abc import Iterable
from typing import Protocol

import numpy as np
import numpy.typing as npt

from beamloop.model.entries import ENTRY, Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import Status, Table
from beamloop.science.jit import kernel
from beamloop.verdicts.outcomes import SENT
from beamloop.verdicts.tally import TALLY, count_slice, resolution_code

# Beyond this many tickets, the front moves past hits that are still unanswered. They are shed again.
MAX_SENT = 100_000
RIPE_SLICES = 20  # A slice this far behind the newest no longer expects more frames soon.

_INCLUDED, _HIT, _USABLE = Mark.INCLUDED.value, Mark.HIT.value, Mark.USABLE.value
_PROGRESS = np.dtype([("covered", "<i4"), ("pending", "<i4")])

Tickets = npt.NDArray[np.int64]


class Book(Protocol):
    """The ledger's account of one epoch."""

    @property
    def epoch(self) -> Epoch: ...

    @property
    def slices(self) -> Table:
        """A SLICE for every slice so far."""

    def entries(self, index: int, /) -> Table | None:
        """An ENTRY for every frame of a slice. None while they are being read from disk: ask again later."""

    def first_frame_of(self, index: int, /) -> int: ...


class Sample:
    def __init__(self, book: Book) -> None:
        self.book = book
        self._tallies = np.zeros(0, TALLY)
        self._progress = np.zeros(0, _PROGRESS)
        self._size = 0
        self._stale: set[int] = set()  # Slices whose tally is out of date.
        self._tickets: dict[
            int, Tickets
        ] = {}  # By slice, for every frame; 0 is none. Only while one is in `sent`.
        self._front = 1
        self._sent = np.zeros(0, SENT)
        self._n_sent = 0

    @property
    def tallies(self) -> Table:
        return self._tallies[: self._size]

    @property
    def sent(self) -> Table:
        return self._sent[: self._n_sent]

    @property
    def pending(self) -> npt.NDArray[np.int32]:
        """For each slice: hits that were taken and have no outcome yet."""
        return self._progress["pending"][: self._size]

    @property
    def is_current(self) -> bool:
        """False while some entries are awaited from disk."""
        return not self._stale

    def waiting(self) -> npt.NDArray[np.int32]:
        """For each slice: hits that are neither answered nor taken."""
        slices = self.book.slices[: self._size]
        return np.asarray(slices["hits"] - slices["refined"] - self.pending)

    def is_pending(self, frame: int) -> bool:
        for index, tickets in self._tickets.items():
            row = frame - self.book.first_frame_of(index)
            if 0 <= row < len(tickets) and tickets[row] >= self._front:
                return not self._sent[tickets[row] - self._front]["status"]
        return False

    def covered(self) -> npt.NDArray[np.int32]:
        """For each slice: the frames that the remote estimates rest on. It never falls."""
        slices, covered = self.book.slices[: self._size], self._progress["covered"][: self._size]
        ripe = slices["included"] == slices["captured"]
        if self.book.epoch.end_frame is None:
            ripe[-1:] = False
            ripe[:-RIPE_SLICES] = True
        else:
            ripe[:] = True
        finished = ripe & (slices["refined"] == slices["hits"])
        np.maximum(covered, slices["included"], out=covered, where=finished)
        return covered.copy()

    def adopt(self, tallies: Table, covered: npt.NDArray[np.int32]) -> None:
        """Start from a predecessor's work, so that slices that have not changed since need not be read."""
        self._grow(len(tallies))
        self._tallies[: len(tallies)] = tallies
        self._progress["covered"][: len(covered)] = covered

    def refresh(self, changed: Iterable[int]) -> None:
        self._grow(len(self.book.slices))
        self._stale.update(map(int, changed))
        for index in self._stale & self._tickets.keys():
            if (entries := self.book.entries(index)) is not None:
                self.pending[index] = _note_answers(self._sent, self._front, entries, self._tickets[index])
        self._advance_front()
        for index in sorted(self._stale):
            if (entries := self.book.entries(index)) is not None:
                self._count(index, entries[: self.book.slices["captured"][index]])
                self._stale.remove(index)

    def take(self, index: int, count: int) -> list[int]:
        """The next frames of a slice's sample, at most `count`. None while its entries are awaited from disk."""
        if (entries := self.book.entries(index)) is None:
            return []
        tickets = self._tickets[index] = _at_least(
            self._tickets.get(index, np.zeros(0, np.int64)), len(entries)
        )
        first_frame = self.book.first_frame_of(index)
        rows = np.flatnonzero(
            (entries["marks"] & _HIT != 0)
            & (entries["status"] == 0)
            & (tickets[: len(entries)] < self._front)
        )
        rows = rows[np.argsort(sample_keys(self.book.epoch.run, first_frame + rows))[:count]]
        start, self._n_sent = self._n_sent, self._n_sent + len(rows)
        self._sent = _at_least(self._sent, self._n_sent)
        fresh = self._sent[start : self._n_sent]
        fresh[:] = (index, 0, False, 0)
        fresh["usable"] = entries["marks"][rows] & _USABLE != 0
        tickets[rows] = np.arange(self._front + start, self._front + self._n_sent)
        self.pending[index] += len(rows)
        frames: list[int] = (first_frame + rows).tolist()
        return frames

    def _grow(self, size: int) -> None:
        self._size = max(self._size, size)
        self._tallies, self._progress = _at_least(self._tallies, size), _at_least(self._progress, size)

    def _advance_front(self) -> None:
        unanswered = np.flatnonzero(self.sent["status"] == 0)
        step = max(int(unanswered[0]) if len(unanswered) else self._n_sent, self._n_sent - MAX_SENT)
        if step:
            self._stale.update(np.unique(self._sent["slice"][:step]).tolist())
            np.subtract.at(self.pending, self._sent["slice"][unanswered[unanswered < step]], 1)
            self._sent[: self._n_sent - step] = self._sent[step : self._n_sent]
            self._front += step
            self._n_sent -= step

    def _count(self, index: int, entries: Table) -> None:
        held = np.zeros(len(entries), np.bool_)
        if (tickets := self._tickets.get(index)) is not None:
            held[: len(tickets)] = tickets[: len(entries)] >= self._front
            if not held.any():
                del self._tickets[index]
        count_slice(self._tallies, index, entries, held)
        keys = sample_keys(self.book.epoch.run, self.book.first_frame_of(index) + np.arange(len(entries)))
        covered = self._progress["covered"]
        covered[index] = max(covered[index], _below_threshold(entries, keys))


def compile_kernels() -> Table:
    """Run this module's kernels on a made-up slice, and return its tally."""
    entries, tallies = np.zeros(1, ENTRY), np.zeros(1, TALLY)
    entries["marks"], entries["status"] = _INCLUDED | _HIT | _USABLE, Status.INDEXED
    _note_answers(np.zeros(1, SENT), 1, entries, np.ones(1, np.int64))
    _below_threshold(entries, sample_keys(0, np.arange(1)))
    count_slice(tallies, 0, entries, np.zeros(1, np.bool_))
    return tallies


def _at_least(array: Table, size: int) -> Table:
    if len(array) >= size:
        return array
    grown = np.zeros(max(size, 2 * len(array)), array.dtype)
    grown[: len(array)] = array
    return grown


@kernel()
def sample_keys(run: int, frames: npt.NDArray[np.int64]) -> npt.NDArray[np.uint64]:
    """The fixed hash (SplitMix64's mixer) that orders a slice's frames."""
    keys = np.empty(len(frames), np.uint64)
    for place in range(len(frames)):
        key = (np.uint64(frames[place]) + (np.uint64(run) << np.uint64(44))) * np.uint64(0x9E3779B97F4A7C15)
        key = (key ^ (key >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        key = (key ^ (key >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        keys[place] = key ^ (key >> np.uint64(31))
    return keys


@kernel()
def _note_answers(sent: Table, front: int, entries: Table, tickets: Tickets) -> int:
    """Copy a slice's outcomes to their places in `sent`. Returns how many of its tickets are unanswered."""
    unanswered = 0
    for row in range(min(len(entries), len(tickets))):
        if tickets[row] >= front:
            entry, place = entries[row], sent[tickets[row] - front]
            place["status"] = entry["status"]
            place["usable"] = entry["marks"] & _USABLE != 0 and entry["marks"] & _HIT != 0
            place["resolution"] = resolution_code(entry["resolution_a"])
            unanswered += entry["status"] == 0
    return unanswered


@kernel()
def _below_threshold(entries: Table, keys: npt.NDArray[np.uint64]) -> int:
    """The included frames up to the last hit of the unbroken run of answered hits, in hash order."""
    first_open, threshold = ~np.uint64(0), np.uint64(0)
    for row in range(len(entries)):
        if entries[row]["marks"] & _HIT and entries[row]["status"] == 0:
            first_open = min(first_open, keys[row])
    for row in range(len(entries)):
        if entries[row]["marks"] & _HIT and keys[row] < first_open:
            threshold = max(threshold, keys[row])
    count = 0
    for row in range(len(entries)):
        count += threshold != 0 and keys[row] <= threshold and entries[row]["marks"] & _INCLUDED != 0
    return count
