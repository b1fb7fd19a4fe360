"""The few hits of each slice that are indexed at the hutch, and what became of them.

A slice's sample is its first usable hits and screened frames in `hash_order`, so it is a function of the records, and
every ledger arrives at the same one. A late hit that sorts before them displaces the last.
The centre's outcomes play no part.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np
import numpy.typing as npt

from beamloop.ledger.judging.hash_order import Integers, next_rows, order_keys
from beamloop.ledger.judging.sample import Sample, SampledEntries
from beamloop.model.entries import ENTRY, SLICE, Fact, Grid, Mark
from beamloop.model.records import Status, Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.counts.tally import TALLY, count_slice

# Hits of a slice: 400 a second until this long after the verdict's wait, and 100 a second from then on.
FIRST_HITS, FIRST_S, LATER_HITS = 20, 2.0, 5
# A verdict rests mostly on this time on either side of a move. Other slices that the indexer did not get to stay out.
NEAR_S = 5.0
WAIT_SLICES = 2  # A slice that lacks frames is sampled once this many newer ones have begun.

_HIT, _USABLE, _TO_RECHECK = Mark.HIT.value, Mark.USABLE.value, Fact.TO_RECHECK.value
_INDEXED, _FAILED = Status.INDEXED.value, Status.FAILED.value
# In place of a `Status`. A hit on which the indexer hung or crashed may be indexable or not.
_UNKNOWN, _WANTED = 254, 255
_PICK = np.dtype([("row", "<i4"), ("status", "u1"), ("resolution_a", "<f4")])


class HutchSample(Sample):
    """Tallies an epoch like any sample, but with the hutch's outcomes. None of them is ever in `sent`."""

    def __init__(self, epoch_entries: SampledEntries, grid: Grid, wait_s: float) -> None:
        """`wait_s` is how long the verdict on this epoch must wait for an upset."""
        super().__init__(
            epoch_entries,
            np.zeros((0, FIRST_HITS), _PICK),
            np.zeros(0, np.int64),  # The fingerprint that each slice had when it was tallied.
            # In its first row, the answered and the indexed hits of the slices that are no longer kept.
            np.zeros((0, 2), np.int64),
        )
        self._grid = grid
        self.awaited_s = min(wait_s, NEAR_S) + FIRST_S
        self._noted: set[int] = set()  # Slices with outcomes that are not tallied yet.
        self._due: set[int] = set()  # Slices that may have hits to be indexed.

    @property
    def _picks(self) -> Table:
        return self._by_row[1]

    @property
    def _counted(self) -> Table:
        return self._by_row[2]

    def totals(self) -> tuple[int, int]:
        """All hits that were answered, and all that were indexed."""
        answered, indexed = self._by_row[3][:1].sum(axis=0).tolist()
        return answered + int(self.tallies["answered"].sum()), indexed + int(self.tallies["indexed"].sum())

    def adopt(self, saved: bytes) -> None:
        self._restore(saved)
        indices = self.kept.indices(self._size)
        self._due.update(indices[(self._picks["status"][: len(indices)] == _WANTED).any(axis=1)].tolist())
        self.refresh(indices[self.epoch_entries.slices["included"][indices] > 0].tolist())

    def refresh(self, changed: Iterable[int]) -> None:
        self._grow(len(slices := self.epoch_entries.slices))
        if self.epoch_entries.epoch.kind != "steady":
            return
        indices = np.fromiter(changed, np.int64)
        rows = self.kept.rows_of(indices)
        self._stale.update(_differing(slices, self._counted, indices, rows).tolist())
        self._stale |= self._noted
        self._noted.clear()
        for index in sorted(self._stale):
            if (row := self.kept.row_of(index)) < 0:
                self._stale.remove(index)
            elif (entries := self.epoch_entries.entries(index)) is not None:
                self._count(index, entries)
                self._counted[row] = _fingerprint(slices, index)
                self._stale.remove(index)

    def differs_in(self, changed: Iterable[int]) -> bool:
        """Whether a `refresh` with these slices has work to do. The centre's outcomes make none."""
        slices, indices = self.epoch_entries.slices, np.fromiter(changed, np.int64)
        if self._stale or self._noted or len(slices) != self._size:
            return True
        is_steady = self.epoch_entries.epoch.kind == "steady"
        return is_steady and bool(len(_differing(slices, self._counted, indices, self.kept.rows_of(indices))))

    def choose(self, room: int) -> list[int]:
        """The next frames to index, from the newest slice backwards. Call it again only once they are noted."""
        epoch_entries, near, frames = (
            self.epoch_entries,
            round(NEAR_S / self.epoch_entries.slice_s),
            list[int](),
        )
        self._due = {index for index in self._due if not near <= index < self._size - near}
        for index in sorted(self._due, reverse=True):
            if len(frames) == room:
                break
            is_young = epoch_entries.epoch.end_frame is None and index >= self._size - WAIT_SLICES
            if is_young and epoch_entries.slices["included"][index] < self._grid.slice_frames:
                continue
            picks, first_frame, left = (
                self._picks[self.kept.row_of(index)],
                epoch_entries.first_frame_of(index),
                room - len(frames),
            )
            places = np.flatnonzero(picks["status"] == _WANTED)
            frames += [first_frame + row for row in picks["row"][places[:left]].tolist()]
            if len(places) <= left:
                self._due.remove(index)
        return frames

    def note(self, frames: list[int], resolutions_a: Sequence[float | None]) -> None:
        """NaN stands for a hit that was not indexed, and None for no answer. The next `refresh` tallies them."""
        for frame, resolution_a in zip(frames, resolutions_a, strict=True):
            index = self.epoch_entries.slice_of(frame)
            if (row := self.kept.row_of(index)) >= 0:
                status = (
                    _UNKNOWN if resolution_a is None else _FAILED if math.isnan(resolution_a) else _INDEXED
                )
                _note(
                    self._picks[row],
                    frame - self.epoch_entries.first_frame_of(index),
                    status,
                    resolution_a or 0.0,
                )
                self._noted.add(index)

    def _keep_rows(self, staying: npt.NDArray[np.bool_]) -> None:
        dropped, totals = self._tallies[: len(staying)][~staying], self._by_row[3].view(np.int64)
        totals[:1] += dropped["answered"].sum(), dropped["indexed"].sum()
        super()._keep_rows(staying)

    def _count(self, index: int, entries: Table) -> None:
        first_frame = self.epoch_entries.first_frame_of(index)
        keys = order_keys(self.epoch_entries.epoch.run, first_frame, entries)
        size = FIRST_HITS if index * self.epoch_entries.slice_s < self.awaited_s else LATER_HITS
        own, answered, picked = _pick(self._picks[row := self.kept.row_of(index)], entries, keys, size)
        self._tally(row, first_frame, own, answered)
        if picked > answered.sum():
            self._due.add(index)


def compile_kernels() -> None:
    picks, entries, slices = np.zeros(FIRST_HITS, _PICK), np.zeros(1, ENTRY), np.zeros(1, SLICE)
    own, answered, _ = _pick(picks, entries, order_keys(0, 0, entries), 1)
    count_slice(np.zeros(1, TALLY), 0, 0, own, answered)
    _note(picks, 0, _INDEXED, 1.0)
    _differing(slices, *np.zeros((3, 1), np.int64))
    _fingerprint(slices, 0)


@kernel(nogil=False)
def _fingerprint(slices: Table, index: int) -> int:
    """It changes with a slice's frames, but not with the centre's outcomes."""
    it, fingerprint = slices[index], 0
    for count in (it["captured"], it["included"], it["usable"], it["usable_hits"], it["to_recheck"]):
        fingerprint = fingerprint * 32749 + count
    return fingerprint


@kernel(nogil=False)
def _differing(slices: Table, counted: Integers, indices: Integers, rows: Integers) -> Integers:
    differs = np.zeros(len(indices), np.bool_)
    for place in range(len(indices)):
        differs[place] = rows[place] >= 0 and _fingerprint(slices, indices[place]) != counted[rows[place]]
    return indices[differs]


@kernel(nogil=False)
def _pick(
    picks: Table, entries: Table, keys: Integers, size: int
) -> tuple[Table, npt.NDArray[np.bool_], int]:
    """Choose the slice's sample anew. Returns entries with its outcomes, which of them count, and its size."""
    own, answered = entries.copy(), np.zeros(len(entries), np.bool_)
    for entry in own:
        entry["status"] = 0
        if not entry["marks"] & _USABLE:
            entry["marks"] &= ~_HIT
            entry["facts"] &= ~_TO_RECHECK
    rows = next_rows(own, keys, np.zeros(len(own), np.int64), 1, size)
    for pick in picks:
        if 0 < pick["status"] < _WANTED:
            own[pick["row"]]["status"], own[pick["row"]]["resolution_a"] = (
                pick["status"],
                pick["resolution_a"],
            )
        pick["row"], pick["status"] = 0, 0
    for place in range(len(rows)):
        row, pick = rows[place], picks[place]
        answered[row] = own[row]["status"] != 0
        pick["row"], pick["status"] = row, own[row]["status"] if answered[row] else _WANTED
        pick["resolution_a"] = own[row]["resolution_a"] if answered[row] else 0
        if pick["status"] == _UNKNOWN:
            own[row]["status"] = 0
    return own, answered, len(rows)


@kernel(nogil=False)
def _note(picks: Table, row: int, status: int, resolution_a: float) -> None:
    for pick in picks:
        if pick["row"] == row:
            pick["status"] = status
            pick["resolution_a"] = resolution_a
            return
