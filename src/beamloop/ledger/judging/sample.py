"""Which of an epoch's hits have been sent for indexing, and in what order.

Within a slice, hits are taken in hash order, and the choice never looks at an outcome. Every hit that is taken gets the
next *ticket*. All tickets below the *front* are answered, and their outcomes are in the tallies. Outcomes from the
front on are held back in `sent`, in order, because whatever finishes first is a biased sample.

Another ledger's tickets are unknown, but it kept to the same order. So an outcome that nobody here asked for shows that
every hit before it in its slice was sent too. Those are *inherited*: they are tallied at once, answered or not.

Frames that screening took for salt or ice count as hits in all of this, and are told apart only in the tallies.
"""

from collections.abc import Iterable, Mapping
from typing import Any, Protocol

import msgspec
import numpy as np
import numpy.typing as npt
import zstandard
from msgspec.structs import astuple

from beamloop.ledger.counting.rules import answered_in, are_candidates, candidates_in
from beamloop.ledger.judging.hash_order import (
    HITS_DENSER,
    NO_KEY,
    Integers,
    highest_answered,
    next_rows,
    order_keys,
    sample_keys,
)
from beamloop.ledger.judging.long_epochs import KeptSlices
from beamloop.model.entries import ENTRY, SLICE, Fact, Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import Status, Table
from beamloop.science.compile.jit import kernel, step
from beamloop.verdicts.counts.outcomes import GIVEN_UP, SCREENED, SENT
from beamloop.verdicts.counts.tag_tally import count_tag
from beamloop.verdicts.counts.tally import GIVING_UP, TALLY, count_slice, resolution_code, with_screened

# Beyond this many tickets, most of them answered, the front moves past the others. Those then count as inherited.
MAX_SENT = 100_000
SLICES_A_SEARCH = 1024
TAG_CHUNK_ROWS = 400
HIT_KEYS_END = (1 << 62) // HITS_DENSER  # Only screened frames have keys from here on.

_INCLUDED, _HIT, _USABLE = Mark.INCLUDED.value, Mark.HIT.value, Mark.USABLE.value
_FAILED = Status.FAILED.value

Counts = npt.NDArray[np.int32]

_NO_TICKETS = np.zeros(0, np.int64)
# The highest key that was taken here or inherited, and the highest that was inherited.
_REACH = np.dtype([("taken", "<i8"), ("inherited", "<i8")])


class _Saved(msgspec.Struct, frozen=True, array_like=True):
    size: int
    tables: list[bytes]
    tag_chunks: list[bytes] = []


class SampledEntries(Protocol):
    """The ledger's account of one epoch."""

    @property
    def epoch(self) -> Epoch: ...

    @property
    def slices(self) -> Table:
        """A SLICE for every slice so far."""

    @property
    def dark(self) -> Table:
        """For each of the first slices, how many of its frames without jet may be dark."""

    @property
    def captured(self) -> int: ...

    @property
    def included(self) -> int: ...

    @property
    def rate_hz(self) -> float:
        """The rate at which this epoch's frames were taken."""

    @property
    def slice_s(self) -> float:
        """How long one slice of this epoch lasts."""

    @property
    def sparse(self) -> bool:
        """It holds a leap of the counter, so `captured` says nothing about its length in time."""

    @property
    def totals(self) -> Mapping[str, int]:
        """The sum of each field of the slices."""

    def entries(self, index: int, /) -> Table | None:
        """An ENTRY for every captured frame of a slice. None while they are being read from disk: ask again."""

    def first_frame_of(self, index: int, /) -> int: ...

    def slice_of(self, frame: int, /) -> int:
        """The index of its slice, or -1. After a leap of the counter, slices need not be in the order of frames."""


class Sample:
    def __init__(self, epoch_entries: SampledEntries, *more_by_row: Table) -> None:
        self.epoch_entries = epoch_entries
        self.kept = KeptSlices()
        self._size = 0
        self._tags = len(epoch_entries.epoch.tagging.labels) * epoch_entries.epoch.tagging.is_judged
        # Tables with a row for each kept slice. The first holds the tallies, and the last ones those of each tag.
        self._by_row = [np.zeros(0, TALLY), *more_by_row, *(np.zeros(0, TALLY) for _ in range(self._tags))]
        self._tag_chunks: dict[int, bytes] = {}  # Of those, compressed, while they have not changed.
        self._reach = np.zeros(0, _REACH)  # By row too, but of no use to another ledger.
        self._pending, self._waiting = np.zeros(0, np.int32), np.zeros(0, np.int32)
        self._first_waiting = 0  # No slice before it has a waiting hit.
        # The slices that may have a waiting hit which screening has passed, and the first of them.
        self._has_passed, self._first_with_passed = np.zeros(0, np.bool_), 0
        self._stale: set[int] = set()  # Slices whose tally is out of date.
        self._holes: set[int] = set()  # Slices that may have inherited hits which nobody is indexing.
        # By slice, one for every frame: 0 is none. Kept only while one of them is in `sent`.
        self._tickets: dict[int, Integers] = {}
        self._keys: dict[int, Integers] = {}  # Like `_tickets`: the key of each frame that has one.
        self._front = 1
        self._sent = np.zeros(0, SENT)
        self._n_sent = 0

    @property
    def tallies(self) -> Table:
        """One for each slice, but see `kept` for a long epoch. Its first and last minutes are always whole."""
        return self._tallies[: self._size - self.kept.dropped]

    @property
    def _tallies(self) -> Table:
        return self._by_row[0]

    @property
    def tag_tallies(self) -> list[Table]:
        return [table[: len(self.tallies)] for table in self._by_row[len(self._untagged_tables) :]]

    def tallies_of(self, first: int, end: int) -> Table:
        """Those that are kept of these slices."""
        if not self.kept.dropped:
            return self.tallies[first:end]
        low, high = self.kept.indices(self._size).searchsorted([first, end])
        return self.tallies[low:high]

    @property
    def sent(self) -> Table:
        return self._sent[: self._n_sent]

    @property
    def pending(self) -> Counts:
        """For each slice: hits that were taken and have no outcome yet."""
        return self._pending[: self._size]

    @property
    def waiting(self) -> Counts:
        """For each slice: hits that are neither answered nor taken."""
        return self._waiting[: self._size]

    @property
    def is_current(self) -> bool:
        """False while some entries are awaited from disk."""
        return not self._stale

    def oldest_waiting(self, most: int) -> list[int]:
        """The first slices that have waiting hits. The work does not grow with the epoch's finished part."""
        found, start = list[int](), self._first_waiting
        while start < self._size and len(found) < most:
            found += (start + np.flatnonzero(self.waiting[start : start + SLICES_A_SEARCH] > 0)).tolist()
            start += SLICES_A_SEARCH
            self._first_waiting = found[0] if found else min(start, self._size)
        return found[:most]

    def oldest_with_passed_hits(self, most: int) -> list[int]:
        """Like `oldest_waiting`, without the slices in which only screened frames wait."""
        found, start = list[int](), self._first_with_passed
        while start < self._size and len(found) < most:
            found += (start + np.flatnonzero(self._has_passed[start : start + SLICES_A_SEARCH])).tolist()
            start += SLICES_A_SEARCH
            self._first_with_passed = found[0] if found else min(start, self._size)
        return found[:most]

    def has_waiting(self) -> bool:
        first = self._first_waiting
        return first < self._size and bool(self._waiting[first] > 0 or self.oldest_waiting(1))

    def is_pending(self, frame: int) -> bool:
        if (index := self.epoch_entries.slice_of(frame)) < 0:
            return False
        row, tickets = frame - self.epoch_entries.first_frame_of(index), self._tickets.get(index, _NO_TICKETS)
        place = tickets[row] - self._front if row < len(tickets) else -1
        return bool(place >= 0 and not self._sent[place]["status"])

    def pending_among(self, frames: list[int]) -> list[int]:
        if frames and not self.epoch_entries.sparse:
            first, last = self.epoch_entries.slice_of(min(frames)), self.epoch_entries.slice_of(max(frames))
            if not self.pending[max(first, 0) : last + 1].any():
                return []
        return list(filter(self.is_pending, frames))

    def saved_tallies(self) -> bytes:
        tables = [table[: len(self.tallies)].tobytes() for table in self._untagged_tables]
        chunks = [self._tag_chunk(n) for n in range(-(-len(self.tallies) // TAG_CHUNK_ROWS)) if self._tags]
        return zstandard.compress(msgspec.msgpack.encode(_Saved(self._size, tables, chunks)), -1)

    def adopt(self, saved: bytes) -> None:
        """Start from a predecessor's work, so that slices that have not changed since need not be read."""
        self._restore(saved)
        self.waiting[:] = _unanswered(self.epoch_entries.slices)
        self._first_waiting = self._first_with_passed = 0
        self._has_passed[: self._size] = _lack_hits(self.epoch_entries.slices)
        slices = self.epoch_entries.slices[indices := self.kept.indices(self._size)]
        tallies = self.tallies
        differs = (with_screened(tallies, "unanswered") > 0) | (tallies["frames"] != slices["usable"])
        differs |= (tallies["hits"] != slices["usable_hits"]) | (
            tallies["screened"]["hits"] != slices["to_recheck"]
        )
        for own, theirs in ("answered", "usable_refined"), ("indexed", "usable_indexed"):
            differs |= with_screened(tallies, own) != slices[theirs]
        self._stale.update(indices[differs].tolist())

    def refresh(self, changed: Iterable[int]) -> None:
        self._grow(len(self.epoch_entries.slices))
        self._stale.update(changed)
        for index in self._stale & self._tickets.keys():
            if (entries := self.epoch_entries.entries(index)) is not None:
                self._pending[index] = _note_answers(self._sent, self._front, entries, self._tickets[index])
        self._advance_front()
        if not self._stale:
            return
        touched = np.array(sorted(self._stale), np.int64)
        if self.kept.dropped:
            with_tickets = self._stale & self._tickets.keys()
            self._stale = {*touched[self.kept.rows_of(touched) >= 0].tolist(), *with_tickets}
        for index in sorted(self._stale):
            if (entries := self.epoch_entries.entries(index)) is not None:
                self._count(index, entries)
                self._stale.remove(index)
        _count_waiting(self.epoch_entries.slices, touched, self._pending, self._waiting, self._has_passed)
        self._first_waiting = min(self._first_waiting, touched.item(0))
        self._first_with_passed = min(self._first_with_passed, touched.item(0))

    def take(self, index: int, count: int, *, to_last_hit: bool = False) -> list[int]:
        """The next frames of a slice's sample, at most `count`. None while its entries are awaited from disk.

        With `to_last_hit` it leaves the screened frames that come after every hit in the order.
        """
        if (entries := self.epoch_entries.entries(index)) is None:
            return []
        first_frame = self.epoch_entries.first_frame_of(index)
        keys = order_keys(self.epoch_entries.epoch.run, first_frame, entries)
        tickets = _at_least(self._tickets.get(index, _NO_TICKETS), len(entries))
        rows = next_rows(entries, keys, tickets, self._front, count)
        if to_last_hit:
            rows = rows[keys[rows] < HIT_KEYS_END]
            self._has_passed[index] = len(rows) == count
        if not len(rows):
            return []
        self._tickets[index], self._sent = tickets, _at_least(self._sent, self._n_sent + len(rows))
        self._keys[index] = _at_least(self._keys.get(index, _NO_TICKETS), len(entries))
        self._keys[index][rows], reach = keys[rows], self._reach_of(index)
        _give_tickets(self._sent, self._n_sent, self._front, reach, index, entries, keys, tickets, rows)
        self._n_sent += len(rows)
        self._pending[index] += len(rows)
        self._waiting[index] -= len(rows)
        self._has_passed[index] &= self._waiting[index] > 0
        frames: list[int] = (rows + first_frame).tolist()
        return frames

    def take_inherited(self, room: int) -> list[int]:
        """Hits that were lost with another ledger. They widen the intervals until they are answered."""
        frames: list[int] = []
        for index in sorted(self._holes - self._stale):
            if len(frames) >= room:
                break
            row = self.kept.row_of(index)
            if row >= 0 and (count := _unanswered_in(self._tallies, row) - int(self._pending[index])) > 0:
                frames += self.take(index, min(count, room - len(frames)))
            else:
                self._holes.remove(index)
        return frames

    @property
    def _untagged_tables(self) -> list[Table]:
        return self._by_row[: len(self._by_row) - self._tags]

    def _tag_chunk(self, number: int) -> bytes:
        """Compressing every tag's tallies of a long epoch at each checkpoint would outlast the ledger's lease."""
        if (chunk := self._tag_chunks.get(number)) is None:
            rows = slice(number * TAG_CHUNK_ROWS, (number + 1) * TAG_CHUNK_ROWS)
            parts = [table[rows].tobytes() for table in self.tag_tallies]
            chunk = bytes(memoryview(zstandard.compress(msgspec.msgpack.encode(parts), -1)))
            if rows.stop <= len(self.tallies):
                self._tag_chunks[number] = chunk
        return chunk

    def _restore(self, saved: bytes) -> None:
        if saved:
            size, tables, chunks = astuple(msgspec.msgpack.decode(zstandard.decompress(saved), type=_Saved))
            parts = [msgspec.msgpack.decode(zstandard.decompress(it), type=list[bytes]) for it in chunks]
            tables += [b"".join(part[tag] for part in parts) for tag in range(self._tags)]
            self._grow(min(size, len(self.epoch_entries.slices)))
            for table, data in zip(self._by_row, tables, strict=True):
                known = np.frombuffer(data, table.dtype).reshape(-1, *table.shape[1:])[: len(self.tallies)]
                table[: len(known)] = known
        self._grow(len(self.epoch_entries.slices))

    def _grow(self, size: int) -> None:
        if size <= self._size:
            return
        if not self.kept.fits(size):
            before, self.kept = self.kept.indices(self._size), KeptSlices(size)
            self._keep_rows(np.isin(before, self.kept.indices(size)))
        self._size, known, rows = size, len(self._reach), size - self.kept.dropped
        self._by_row = [_at_least(table, rows) for table in self._by_row]
        self._reach = _at_least(self._reach, rows)
        self._reach[known:] = NO_KEY
        self._pending, self._waiting = _at_least(self._pending, size), _at_least(self._waiting, size)
        self._has_passed = _at_least(self._has_passed, size)

    def _reach_of(self, index: int) -> Table:
        """A view of one row. A slice that is not kept is in no tally, so nothing is remembered of it."""
        row = self.kept.row_of(index)
        return self._reach[row : row + 1] if row >= 0 else np.full(1, NO_KEY, _REACH)

    def _keep_rows(self, staying: npt.NDArray[np.bool_]) -> None:
        self._reach = self._reach[: len(staying)].compress(staying)
        unmoved = int(np.append(staying, False).argmin()) // TAG_CHUNK_ROWS
        self._tag_chunks = {number: it for number, it in self._tag_chunks.items() if number < unmoved}
        for table in self._by_row:
            rows = table[: len(staying)].compress(staying, axis=0)
            table[: len(rows)], table[len(rows) : len(staying)] = rows, 0

    def _advance_front(self) -> None:
        if not self._n_sent or (self._n_sent <= MAX_SENT and not self._sent[0]["status"]):
            return
        unanswered = np.flatnonzero(self.sent["status"] == 0)
        most = max(MAX_SENT, 2 * len(unanswered))
        moved = max(int(unanswered[0]) if len(unanswered) else self._n_sent, self._n_sent - most)
        if moved:
            self._stale.update(self._sent["slice"][:moved].tolist())
            passed = self._sent["slice"][unanswered[unanswered < moved]]
            np.subtract.at(self._pending, passed, 1)
            for index in set(passed.tolist()):
                self._inherit_up_to(index, self._front + moved)
            words = self._sent.view(np.int64)  # A structured array is copied field by field.
            words[: self._n_sent - moved] = words[moved : self._n_sent]
            self._front += moved
            self._n_sent -= moved

    def _inherit_up_to(self, index: int, front: int) -> None:
        """The slow hits that the front leaves behind must widen the intervals, and not drop out of them."""
        tickets = self._tickets[index]
        highest = self._keys[index][(tickets > 0) & (tickets < front)].max()
        inherited = self._reach_of(index)["inherited"]
        inherited[0] = max(inherited[0], highest)

    def _count(self, index: int, entries: Table) -> None:
        run, first_frame = self.epoch_entries.epoch.run, self.epoch_entries.first_frame_of(index)
        reach, tickets = self._reach_of(index), self._tickets.get(index, _NO_TICKETS)
        tallied, any_held = _tallied(entries, run, first_frame, reach, tickets, self._front, self._sent)
        if (row := self.kept.row_of(index)) >= 0:
            self._tally(row, first_frame, entries, tallied)
        if not any_held:
            self._tickets.pop(index, None)
            self._keys.pop(index, None)
        if row >= 0 and _unanswered_in(self._tallies, row):
            self._holes.add(index)
        else:
            self._holes.discard(index)

    def _tally(self, row: int, first_frame: int, entries: Table, sampled: npt.NDArray[np.bool_]) -> None:
        if (
            not self.epoch_entries.epoch.has_cell
        ):  # No lattice can overrule the screen, and no verdict must wait for one.
            entries = entries.copy()
            entries["facts"] &= ~np.uint8(Fact.TO_RECHECK.value)
        count_slice(self._tallies, row, first_frame, entries, sampled)
        self._tag_chunks.pop(row // TAG_CHUNK_ROWS, None)
        for tag in range(self._tags):
            count_tag(self._by_row[tag - self._tags], row, first_frame, entries, sampled, tag, self._tallies)


def compile_kernels() -> Table:
    """Run this module's kernels on a made-up slice, and return its tally."""
    entries, tallies, sent = np.zeros(2, ENTRY), np.zeros(1, TALLY), np.zeros(1, SENT)
    entries["marks"], entries["status"], entries["resolution_a"] = _INCLUDED | _USABLE, Status.INDEXED, 2.0
    entries["marks"][0], entries["facts"][1] = _INCLUDED | _USABLE | _HIT, Fact.TO_RECHECK
    keys, tickets = order_keys(0, 0, entries), np.zeros(2, np.int64)
    rows = next_rows(entries, keys, tickets, 1, 1)
    _give_tickets(sent, 0, 1, np.zeros(1, _REACH), 0, entries, keys, tickets, rows)
    _note_answers(sent, 1, entries, tickets)
    highest_answered(entries, keys)
    sample_keys(0, 0, 1)
    count_slice(tallies, 0, 0, entries, _tallied(entries, 0, 0, np.zeros(1, _REACH), tickets, 1, sent)[0])
    _unanswered_in(tallies, 0)
    counts = np.zeros(1, np.int32)
    _count_waiting(np.zeros(1, SLICE), tickets[:0], counts, counts, np.zeros(1, np.bool_))
    count_tag(tallies.copy(), 0, 0, entries, np.ones(2, np.bool_), 0, tallies)
    return tallies


def pending_hits(sent: Table) -> int:
    """The hits that were taken and have no outcome yet, without the screened frames."""
    return int(np.count_nonzero((sent["status"] == 0) & (sent["usable"] < SCREENED)))


@step()
def _unanswered(slices: Any) -> Any:
    return candidates_in(slices) - answered_in(slices)


@step()
def _lack_hits(slices: Any) -> Any:
    """Whether each has a hit that screening has passed, and that has no outcome."""
    return slices["hits"] - slices["recovered"] > slices["refined"] - slices["recovered_refined"]


@kernel(nogil=False)
def _count_waiting(
    slices: Table, indices: Integers, pending: Counts, waiting: Counts, has_passed: Table
) -> None:
    for index in indices:
        waiting[index] = _unanswered(slices[index]) - pending[index]
        has_passed[index] = _lack_hits(slices[index]) and waiting[index] > 0


@kernel(nogil=False)
def _unanswered_in(tallies: Table, row: int) -> int:
    return int(tallies[row]["unanswered"] + tallies[row]["screened"]["unanswered"])


def _at_least(array: Table, size: int) -> Table:
    if len(array) >= size:
        return array
    grown = np.zeros((max(size, 2 * len(array)), *array.shape[1:]), array.dtype)
    if array.view(np.uint8).any():  # Memory that is never written takes no room.
        grown[: len(array)] = array
    return grown


@kernel(inline="always")
def _usable_code(entry: Table, is_tallied: bool) -> int:
    """The field `usable` of a SENT."""
    counts = entry["marks"] & _USABLE != 0 and are_candidates(entry) and not is_tallied
    return int((1 + entry["tag"]) * counts + SCREENED * (entry["marks"] & _HIT == 0))


@kernel()
def _give_tickets(
    sent: Table,
    start: int,
    front: int,
    reach: Table,
    index: int,
    entries: Table,
    keys: Integers,
    tickets: Integers,
    rows: Integers,
) -> None:
    for offset in range(len(rows)):
        row, place = rows[offset], sent[start + offset]
        place["slice"], place["status"], place["resolution"] = index, 0, 0
        place["usable"] = _usable_code(entries[row], keys[row] <= reach[0]["inherited"])
        tickets[row] = front + start + offset
        reach[0]["taken"] = max(reach[0]["taken"], keys[row])


@kernel()
def _note_answers(sent: Table, front: int, entries: Table, tickets: Integers) -> int:
    """Copy a slice's outcomes to their places in `sent`. Returns how many of its tickets are unanswered."""
    unanswered = 0
    for row in range(min(len(entries), len(tickets))):
        if tickets[row] >= front:
            entry, place = entries[row], sent[tickets[row] - front]
            place["status"], place["resolution"] = entry["status"], resolution_code(entry["resolution_a"])
            if entry["status"] == 0 and not are_candidates(entry):  # Not any more, so nothing waits for it.
                place["status"], place["usable"] = _FAILED, 0
            elif entry["status"] != 0 and entry["reason"] in GIVING_UP:
                place["status"] = GIVEN_UP
            unanswered += place["status"] == 0
    return unanswered


@kernel()
def _tallied(
    entries: Table, run: int, first_frame: int, reach: Table, tickets: Integers, front: int, sent: Table
) -> tuple[npt.NDArray[np.bool_], bool]:
    """Each sampled hit counts either in the tally or in `sent`. Also returns whether any ticket is still in `sent`."""
    keys = order_keys(run, first_frame, entries)
    highest = highest_answered(entries, keys)
    if highest > reach[0]["taken"]:
        reach[0]["taken"] = reach[0]["inherited"] = highest
    inherited = reach[0]["inherited"]
    tallied, any_held = np.zeros(len(entries), np.bool_), False
    for row in range(len(entries)):
        held = row < len(tickets) and tickets[row] >= front
        tallied[row] = keys[row] <= inherited or (entries[row]["status"] != 0 and not held)
        if held:
            any_held = True
            sent[tickets[row] - front]["usable"] = _usable_code(entries[row], tallied[row])
    return tallied, any_held
