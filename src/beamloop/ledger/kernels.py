"""The fold itself. Folding is a join in a lattice: any order and any repetition give the same entries."""

import numpy as np
import numpy.typing as npt

from beamloop.model.entries import REASON_LOST, Mark
from beamloop.model.records import REASON_BITS, VERSION_SHIFT, Status, Table
from beamloop.refine.hash_order import NO_KEY, sample_key
from beamloop.science.jit import kernel

Places = npt.NDArray[np.int64]

_STORED_HIT, _HIT, _USABLE = Mark.STORED_HIT.value, Mark.HIT.value, Mark.USABLE.value
_NO_BEAM, _NO_JET, _OTHER = Mark.NO_BEAM.value, Mark.NO_JET.value, Mark.OTHER_REDUCTION.value
_INDEXED, _LOST = Status.INDEXED.value, Mark.LOST.value
_BLANK_SEEN, _DISPUTED = 1, 2  # The bits of an entry's `once_blank`.
_FIRST_RARE_BIT = Mark.LOST.bit_length() - 1

# Rare things, counted for each page and not for each slice.
NOTES = np.dtype(
    [
        ("marked", "<i4", (16,)),  # Frames by the bits of their marks, from `Mark.LOST` up.
        ("reasons", "<i4", (8,)),  # Hits by `Reason`.
        ("absent_alone", "<i4"),  # Frames not included, whose two neighbours are.
    ]
)


@kernel()
def _row_order(marks: np.int64, checksum: np.int64, tag: np.int64) -> np.int64:
    """`records.row_rank`, with the marks to settle ties: all blanks have one checksum."""
    return np.int64((marks & _STORED_HIT) == 0) << 56 | checksum << 24 | tag << 16 | marks


@kernel(inline="always")
def _unless_disputed(entry: Table, marks: int) -> int:
    """Nobody knows which of two frames under one number was taken at this setting, so neither enters a verdict."""
    return marks & ~_USABLE if entry["once_blank"] & _DISPUTED else marks & 0xFFFF


@kernel()
def fold_rows(
    page: Table,
    places: Places,
    rows: Table,
    origins: Table,
    marks: npt.NDArray[np.uint16],
    tags: npt.NDArray[np.uint8],
    news: Places,
) -> int:
    """Sets `news` to 1 for the first record of each frame. Returns how many were another frame than the one held."""
    conflicts = 0
    for i in range(len(places)):
        entry, row, origin = page[places[i]], rows[i], origins[i]
        stamp = np.int64(row.time_s * 1e6) & 0xFFFF
        if not marks[i] & _HIT:
            entry.once_blank |= _BLANK_SEEN
        if entry.marks == 0:
            news[i] = 1
        elif entry.marks & _LOST:
            if entry.marks & _STORED_HIT and not marks[i] & _STORED_HIT:
                continue  # A blank has no peaks or pixels, so it does not make up for a hit.
            if entry.reason == REASON_LOST:
                entry.status = entry.reason = 0
        else:
            # Checksums do not tell, since a row also holds what its reducer had learnt from other frames.
            both_hits = entry.marks & marks[i] & _STORED_HIT and not (entry.marks | marks[i]) & _OTHER
            if entry.stamp != stamp or (both_hits and entry.n_peaks != row.n_peaks):
                conflicts += 1
                entry.once_blank |= _DISPUTED
                entry.marks &= ~_USABLE
            held = _row_order(np.int64(entry.marks), np.int64(entry.checksum), np.int64(entry.tag))
            if held <= _row_order(
                np.int64(_unless_disputed(entry, marks[i])), np.int64(row.checksum), np.int64(tags[i])
            ):
                continue
        entry.marks, entry.checksum, entry.n_peaks = (
            _unless_disputed(entry, marks[i]),
            row.checksum,
            row.n_peaks,
        )
        entry.stamp, entry.slot, entry.lane, entry.tag = stamp, row.slot, row.lane & 0xFF, tags[i]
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
        if outcome.reason >> VERSION_SHIFT < version:
            entry.once_answered = 1
            continue
        if entry.status and (entry.status, entry.outcome_checksum) <= (outcome.status, outcome.checksum):
            continue
        news[i] = outcome.status == _INDEXED and entry.status != _INDEXED
        entry.status, entry.outcome_checksum = outcome.status, outcome.checksum
        entry.reason, entry.n_crystals = outcome.reason & REASON_BITS, outcome.n_crystals
        entry.resolution_a, entry.version = outcome.resolution_a, version


@kernel()
def summarise(page: Table, slice_frames: int, which: Places, slices: Table) -> None:
    """Recount these slices of the page. `captured` is left alone, and an outcome counts only for a hit."""
    for index in which:
        counts = slices[index]
        counts.included = counts.hits = counts.refined = counts.indexed = counts.multiple = 0
        counts.no_beam = counts.no_jet = counts.other_reduction = 0
        counts.usable = counts.usable_hits = counts.usable_refined = counts.usable_indexed = 0
        for entry in page[index * slice_frames : (index + 1) * slice_frames]:
            usable = (entry.marks & _USABLE) != 0
            counts.included += entry.marks != 0
            counts.usable += usable
            counts.no_beam += (entry.marks & _NO_BEAM) != 0
            counts.no_jet += (entry.marks & _NO_JET) != 0
            counts.other_reduction += (entry.marks & _OTHER) != 0
            if entry.marks & _HIT:
                refined, indexed = entry.status != 0, entry.status == _INDEXED
                counts.hits += 1
                counts.refined += refined
                counts.indexed += indexed
                counts.multiple += indexed and entry.n_crystals > 1
                counts.usable_hits += usable
                counts.usable_refined += usable and refined
                counts.usable_indexed += usable and indexed


@kernel()
def measure_samples(
    page: Table, run: int, first_frame: int, slice_frames: int, which: Places, slices: Table
) -> None:
    """A slice's sample reaches to the highest key that has an outcome. No record can lower any of these counts."""
    for index in which:
        counts, first = slices[index], index * slice_frames
        threshold, settled, settled_run, covered = NO_KEY, 0, 0, 0
        for place in range(first, first + slice_frames):
            if page[place].status or page[place].once_answered:
                threshold = max(threshold, sample_key(run, first_frame + place))
        for place in range(first, first + slice_frames):
            entry = page[place]
            if entry.marks and (
                entry.status
                or entry.once_answered
                or entry.once_blank & _BLANK_SEEN
                or not entry.marks & _HIT
            ):
                settled += 1
                settled_run += settled_run == place - first
                covered += sample_key(run, first_frame + place) <= threshold
        counts.settled, counts.settled_run = settled, settled_run
        counts.covered = settled if counts.finished else covered


@kernel()
def take_notes(page: Table, notes: Table) -> None:
    """Recount the page's one NOTES."""
    note = notes[0]
    note.marked[:] = 0
    note.reasons[:] = 0
    note.absent_alone = 0
    for i in range(len(page)):
        marks, reason = page[i].marks, page[i].reason
        if marks >> _FIRST_RARE_BIT:
            for bit in range(_FIRST_RARE_BIT, 16):
                note.marked[bit] += marks >> bit & 1
        if marks & _HIT and reason < len(note.reasons):
            note.reasons[reason] += 1
        if marks == 0 and 0 < i < len(page) - 1 and page[i - 1].marks and page[i + 1].marks:
            note.absent_alone += 1
