"""The fold itself. Folding is a join in a lattice: any order and any repetition give the same entries."""

import numpy as np
import numpy.typing as npt

from beamloop.ledger.counting.rules import (
    are_candidates,
    are_rechecked,
    counts_as_hit,
    counts_as_near_miss,
    findings_in,
    has_lost_pixels,
    is_kept_near_miss,
    lacks_pixels,
    record_rank,
    traits_of,
)
from beamloop.ledger.judging.hash_order import NO_KEY, sample_key
from beamloop.model.entries import REASON_LOST, Fact, Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import REASON_BITS, VERSION_SHIFT, Kind, Records, RowFlag, Status, Table
from beamloop.science.compile.jit import kernel

Places = npt.NDArray[np.int64]

_STORED_HIT, _HIT, _USABLE = Mark.STORED_HIT.value, Mark.HIT.value, Mark.USABLE.value
_NO_BEAM, _NO_JET, _OTHER = Mark.NO_BEAM.value, Mark.NO_JET.value, Mark.OTHER_REDUCTION.value
_INDEXED, _LOST = Status.INDEXED.value, Mark.LOST.value
_BLANK_SEEN, _DISPUTED, _TO_RECHECK = Fact.BLANK_SEEN.value, Fact.DISPUTED.value, Fact.TO_RECHECK.value
_ONCE_ANSWERED, _ONCE_INDEXED = Fact.ONCE_ANSWERED.value, Fact.ONCE_INDEXED.value
_ROW_ALONE, _DEFAULT_HIT = Fact.ROW_ALONE.value, Fact.DEFAULT_HIT.value
_DEFAULT_HIT_FLAGS = (RowFlag.NEAR_MISS | RowFlag.DEFAULT_HIT).value
_FIRST_RARE_BIT = Mark.LOST.bit_length() - 1

# Rare things, counted for each page and not for each slice.
NOTES = np.dtype(
    [
        ("marked", "<i4", (16,)),  # Frames by the bits of their marks, from `Mark.LOST` up.
        ("reasons", "<i4", (8,)),  # Hits by `Reason`.
        ("absent_alone", "<i4"),  # Frames not included, whose two neighbours are.
        ("near_misses", "<i4", (3,)),  # The fields of `results.NearMisses`.
    ]
)


@kernel()
def _row_order(
    marks: np.int64, has_peaks: bool, row_alone: bool, checksum: np.int64, tag: np.int64
) -> np.int64:
    """`record_rank`, with the marks to settle ties."""
    stored_hit = np.int64(marks & _STORED_HIT != 0)
    return np.int64(
        record_rank(stored_hit, np.int64(has_peaks), np.int64(row_alone), checksum, tag) << 16 | marks
    )


@kernel(inline="always")
def _unless_disputed(entry: Table, marks: int) -> int:
    """Nobody knows which of two frames under one number was taken at this setting, so it is neither hit nor blank."""
    return marks & ~(_USABLE | _HIT) if entry["facts"] & _DISPUTED else marks & 0xFFFF


def fold_rows(
    page: Table, places: Places, records: Records, origins: Table, marks: Table, epoch: Epoch, news: Places
) -> int:
    """Fold rows, which have these `marks` under `epoch`, into the entries at `places`.

    Sets `news` to 1 for the first record of each frame. Returns how many were another frame than the one held.
    """
    rows = records.rows
    read = marks, epoch.tagging.of(rows), traits_of(rows), are_rechecked(findings_in(marks), epoch)
    return _fold_rows(page, places, rows, records.kind == Kind.ROWS, origins, *read, news)


@kernel()
def _fold_rows(
    page: Table,
    places: Places,
    rows: Table,
    rows_alone: bool,
    origins: Table,
    marks: npt.NDArray[np.uint16],
    tags: npt.NDArray[np.uint8],
    traits: Table,
    rechecked: npt.NDArray[np.bool_],
    news: Places,
) -> int:
    conflicts = 0
    for i in range(len(places)):
        entry, row, origin = page[places[i]], rows[i], origins[i]
        stamp = traits[i].stamp
        if not marks[i] & _HIT:
            entry.facts |= _BLANK_SEEN
        if not marks[i] & _STORED_HIT and row.flags & _DEFAULT_HIT_FLAGS == _DEFAULT_HIT_FLAGS:
            entry.facts |= _DEFAULT_HIT
        if entry.marks == 0:
            news[i], entry.stamp = 1, stamp
        elif entry.marks & _LOST:
            if entry.marks & _STORED_HIT and not marks[i] & _STORED_HIT:
                continue  # A blank has no peaks or pixels, so it does not make up for a hit.
            if entry.reason == REASON_LOST:
                entry.status = entry.reason = 0
            entry.stamp = stamp
        else:
            if entry.stamp != stamp:
                conflicts += 1
                entry.facts = (entry.facts | _DISPUTED) & ~_TO_RECHECK
                entry.marks = _unless_disputed(entry, entry.marks)
            held = _row_order(
                np.int64(entry.marks),
                entry.n_peaks > 0,
                entry.facts & _ROW_ALONE != 0,
                np.int64(entry.checksum),
                np.int64(entry.tag),
            )
            if held <= _row_order(
                np.int64(_unless_disputed(entry, marks[i])),
                row.n_peaks > 0,
                rows_alone,
                np.int64(row.checksum),
                np.int64(tags[i]),
            ):
                continue
        entry.marks, entry.checksum, entry.n_peaks = (
            _unless_disputed(entry, marks[i]),
            row.checksum,
            row.n_peaks,
        )
        entry.facts &= ~(_TO_RECHECK | _ROW_ALONE)
        if rows_alone:
            entry.facts |= _ROW_ALONE
        if rechecked[i] and not entry.facts & _DISPUTED:
            entry.facts |= _TO_RECHECK
        entry.slot, entry.lane, entry.tag = row.slot, row.lane & 0xFF, tags[i]
        entry.stream, entry.sequence = origin.stream, origin.sequence
        entry.row, entry.first_peak = origin.row, origin.first_detail
    return conflicts


@kernel()
def fold_outcomes(page: Table, places: Places, outcomes: Table, version: int, news: Places) -> None:
    """The order is `records.outcome_rank`. Sets `news` to 1 for the first outcome that indexes a frame.

    None of them may be of a later indexing version than this one.
    """
    for i in range(len(places)):
        entry, outcome = page[places[i]], outcomes[i]
        if outcome.status == _INDEXED:
            entry.facts |= _ONCE_INDEXED
        if outcome.reason >> VERSION_SHIFT < version:
            entry.facts |= _ONCE_ANSWERED
            continue
        if entry.status and (entry.status, entry.outcome_checksum) <= (outcome.status, outcome.checksum):
            continue
        news[i] = outcome.status == _INDEXED and entry.status != _INDEXED
        entry.status, entry.outcome_checksum = outcome.status, outcome.checksum
        entry.reason, entry.n_crystals = outcome.reason & REASON_BITS, outcome.n_crystals
        entry.resolution_a, entry.version = outcome.resolution_a, version


@kernel(nogil=False)
def recount(page: Table, run: int, first_frame: int, slice_frames: int, which: Places, slices: Table) -> None:
    """Make these of the page's slices agree with its entries."""
    _summarise(page, slice_frames, which, slices)
    _measure_samples(page, run, first_frame, slice_frames, which, slices)


@kernel()
def _summarise(page: Table, slice_frames: int, which: Places, slices: Table) -> None:
    """`captured` is left alone, and an outcome counts only for a hit."""
    for index in which:
        counts = slices[index]
        counts.included = counts.hits = counts.refined = counts.indexed = counts.multiple = 0
        counts.no_beam = counts.no_jet = counts.other_reduction = 0
        counts.usable = counts.usable_hits = counts.usable_refined = counts.usable_indexed = 0
        counts.disputed = counts.to_recheck = counts.rechecked = counts.recovered = (
            counts.recovered_refined
        ) = 0
        counts.rows_alone = counts.without_pixels = counts.indexed_without_pixels = 0
        for entry in page[index * slice_frames : (index + 1) * slice_frames]:
            usable = (entry.marks & _USABLE) != 0
            counts.included += entry.marks != 0
            counts.usable += usable
            counts.no_beam += (entry.marks & _NO_BEAM) != 0
            counts.no_jet += (entry.marks & _NO_JET) != 0
            counts.other_reduction += (entry.marks & _OTHER) != 0
            counts.disputed += (entry.facts & _DISPUTED) != 0
            refined, indexed, hit = entry.status != 0, entry.status == _INDEXED, counts_as_hit(entry)
            if entry.facts & _TO_RECHECK:
                counts.to_recheck += 1
                counts.rechecked += refined
                counts.recovered += hit
                counts.recovered_refined += hit and refined
            if hit:
                counts.hits += 1
                counts.refined += refined
                counts.indexed += indexed
                counts.multiple += indexed and entry.n_crystals > 1
                if lacks_pixels(entry):
                    counts.rows_alone += not has_lost_pixels(entry)
                    counts.without_pixels += 1
                    counts.indexed_without_pixels += indexed
            if are_candidates(entry):
                counts.usable_hits += usable and entry.marks & _HIT != 0
                counts.usable_refined += usable and refined
                counts.usable_indexed += usable and indexed


@kernel()
def _measure_samples(
    page: Table, run: int, first_frame: int, slice_frames: int, which: Places, slices: Table
) -> None:
    """A slice's sample reaches to the highest key that has an outcome. No record can lower any of these counts."""
    keys = np.empty(slice_frames, np.int64)  # Of the settled frames.
    for index in which:
        counts, first = slices[index], index * slice_frames
        threshold, settled, settled_run, covered = NO_KEY, 0, 0, 0
        # There are no branches here, since each would be a coin toss.
        for place in range(slice_frames):
            entry, key = page[first + place], sample_key(run, first_frame + first + place)
            answered = (entry.status != 0) | (entry.facts & _ONCE_ANSWERED != 0)
            is_settled = (entry.marks != 0) & (
                answered | (entry.facts & _BLANK_SEEN != 0) | (entry.marks & _HIT == 0)
            )
            threshold = max(threshold, (key + 1) * answered - 1)
            keys[settled] = key
            settled += is_settled
            settled_run += settled == place + 1
        for key in keys[:settled]:
            covered += key <= threshold
        counts.settled, counts.settled_run = settled, settled_run
        counts.covered = settled if counts.finished else covered


@kernel(nogil=False)
def take_notes(page: Table, notes: Table, near_misses: Places) -> None:
    """Recount the page's one NOTES, and correct the epoch's sums of near misses."""
    note = notes[0]
    for kind in range(len(near_misses)):
        near_misses[kind] -= note.near_misses[kind]
    note.marked[:] = 0
    note.reasons[:] = 0
    note.near_misses[:] = 0
    note.absent_alone = 0
    for i in range(len(page)):
        marks, reason = page[i].marks, page[i].reason
        if marks >> _FIRST_RARE_BIT:
            for bit in range(_FIRST_RARE_BIT, 16):
                note.marked[bit] += marks >> bit & 1
        if reason < len(note.reasons):
            note.reasons[reason] += counts_as_hit(page[i])
        if counts_as_near_miss(page[i]):
            note.near_misses[0 if is_kept_near_miss(page[i]) else 1] += 1
            note.near_misses[2] += page[i].facts & _DEFAULT_HIT != 0
        if marks == 0 and 0 < i < len(page) - 1 and page[i - 1].marks and page[i + 1].marks:
            note.absent_alone += 1
    for kind in range(len(near_misses)):
        near_misses[kind] += note.near_misses[kind]


@kernel(nogil=False)
def add_counts(totals: Places, counts: npt.NDArray[np.int32], sign: int) -> None:
    for row in counts:
        for field in range(len(totals)):
            totals[field] += sign * row[field]


@kernel(nogil=False)
def answered_among(slices: Table, indices: Places) -> Places:
    """Those that are not finished, though they have frames and no hit without an outcome."""
    found, count = np.empty(len(indices), np.int64), 0
    for index in indices:
        it, found[count] = slices[index], index
        count += it.refined == it.hits and it.included > 0 and not it.finished
    return found[:count]


@kernel(nogil=False)
def end_of_full_run(entries: Table, size: int, most: int) -> int:
    """After the last included frame that ends a run of `size` frames of which `most` are included. 0 if none does."""
    included = end = 0
    for place in range(len(entries)):
        included += entries[place].marks != 0
        if place >= size:
            included -= entries[place - size].marks != 0
        if included >= most and entries[place].marks:
            end = place + 1
    return end
