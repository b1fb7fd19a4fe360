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
_NO_TICKETS = np.zeros(0, np.int64)


class Book(Protocol):
    """The ledger's account of one epoch."""

    @property
    def epoch(self) -> Epoch: ...

    @property
    def slices(self) -> Table:
        """A SLICE for every slice so far."""

    def entries(self, index: int, /) -> Table | None:
        """An ENTRY for every captured frame of a slice. None while they are being read from disk: ask again."""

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
                self._count(index, entries)
                self._stale.remove(index)

    def take(self, index: int, count: int) -> list[int]:
        """The next frames of a slice's sample, at most `count`. None while its entries are awaited from disk."""
        if (entries := self.book.entries(index)) is None:
            return []
        tickets = self._tickets[index] = _at_least(self._tickets.get(index, _NO_TICKETS), len(entries))
        self._sent = _at_least(self._sent, self._n_sent + min(count, len(entries)))
        first_frame, run = self.book.first_frame_of(index), self.book.epoch.run
        rows = _lowest_keys(entries, tickets, self._front, run, first_frame, count)
        _give_tickets(self._sent, self._n_sent, self._front, index, entries, tickets, rows)
        self._n_sent += len(rows)
        self._progress["pending"][index] += len(rows)
        return [first_frame + row for row in rows.tolist()]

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
        tickets = self._tickets.get(index, _NO_TICKETS)
        if not count_slice(self._tallies, index, entries, tickets, self._front):
            self._tickets.pop(index, None)
        covered, first_frame = self._progress["covered"], self.book.first_frame_of(index)
        covered[index] = max(covered[index], _below_threshold(entries, self.book.epoch.run, first_frame))


def compile_kernels() -> Table:
    """Run this module's kernels on a made-up slice, and return its tally."""
    entries, tallies = np.zeros(1, ENTRY), np.zeros(1, TALLY)
    entries["marks"], entries["status"] = _INCLUDED | _HIT | _USABLE, Status.INDEXED
    sent, tickets = np.zeros(1, SENT), np.zeros(1, np.int64)
    _give_tickets(sent, 0, 1, 0, entries, tickets, _lowest_keys(entries, tickets, 1, 0, 0, 1))
    _note_answers(sent, 1, entries, tickets)
    _below_threshold(entries, 0, 0)
    count_slice(tallies, 0, entries, tickets, 1)
    return tallies


def _at_least(array: Table, size: int) -> Table:
    if len(array) >= size:
        return array
    grown = np.zeros(max(size, 2 * len(array)), array.dtype)
    grown[: len(array)] = array
    return grown


@kernel()
def sample_key(run: int, frame: int) -> int:
    """The fixed hash (SplitMix64's mixer, cut to 62 bits) that orders a slice's frames."""
    key = (np.uint64(frame) + (np.uint64(run) << np.uint64(44))) * np.uint64(0x9E3779B97F4A7C15)
    key = (key ^ (key >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    key = (key ^ (key >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return int(np.int64((key ^ (key >> np.uint64(31))) >> np.uint64(2)))


@kernel()
def _lowest_keys(
    entries: Table, tickets: Tickets, front: int, run: int, first_frame: int, count: int
) -> Tickets:
    """The rows of the `count` waiting hits that come first in hash order, in that order."""
    rows, keys, found = np.zeros(len(entries) + 1, np.int64), np.zeros(len(entries) + 1, np.int64), 0
    for row in range(len(entries)):
        if entries[row]["marks"] & _HIT and entries[row]["status"] == 0 and tickets[row] < front:
            key, place = sample_key(run, first_frame + row), found
            while place and keys[place - 1] > key:
                rows[place], keys[place] = rows[place - 1], keys[place - 1]
                place -= 1
            rows[place], keys[place] = row, key
            found = min(found + 1, count)
    return rows[:found]


@kernel()
def _give_tickets(
    sent: Table, start: int, front: int, index: int, entries: Table, tickets: Tickets, rows: Tickets
) -> None:
    for offset in range(len(rows)):
        place = sent[start + offset]
        place["slice"], place["status"], place["resolution"] = index, 0, 0
        place["usable"] = entries[rows[offset]]["marks"] & _USABLE != 0
        tickets[rows[offset]] = front + start + offset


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
def _below_threshold(entries: Table, run: int, first_frame: int) -> int:
    """The included frames up to the last hit of the unbroken run of answered hits, in hash order."""
    keys, first_open, threshold, count = np.zeros(len(entries), np.int64), 1 << 62, -1, 0
    for row in range(len(entries)):
        keys[row] = sample_key(run, first_frame + row)
        if entries[row]["marks"] & _HIT and entries[row]["status"] == 0:
            first_open = min(first_open, keys[row])
    for row in range(len(entries)):
        if entries[row]["marks"] & _HIT and keys[row] < first_open:
            threshold = max(threshold, keys[row])
    for row in range(len(entries)):
        count += keys[row] <= threshold and entries[row]["marks"] & _INCLUDED != 0
    return count
