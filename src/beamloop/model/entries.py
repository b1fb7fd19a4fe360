"""What the ledger knows of each frame, and of each time slice of an epoch.

An epoch's frames are cut into slices by frame number, starting at its first frame. A slice's summary is a pure
function of its entries, so it does not depend on the order in which records arrived, or on how often.
"""

from dataclasses import dataclass
from enum import IntFlag

import numpy as np

SLICE_S = 0.05
FINDINGS_SHIFT = 8  # The high byte of an entry's marks holds what screening found.
REASON_LOST = 255  # In place of a `records.Reason`: the hit's peaks were lost before it was indexed.

# One for every captured frame. All zero: nothing is known yet.
ENTRY = np.dtype(
    [
        ("stream", "<i8"),  # With `sequence` and `row`: where the record that counts is stored.
        ("sequence", "<u4"),
        ("row", "<u4"),
        ("first_peak", "<u4"),  # Its place among the peaks of that batch.
        ("checksum", "<u4"),
        ("outcome_checksum", "<u4"),
        ("resolution_a", "<f4"),
        ("marks", "<u2"),  # Mark.
        ("n_peaks", "<u2"),
        ("stamp", "<u2"),  # The low bits of its time, to notice two frames under one number.
        ("slot", "<u2"),
        ("lane", "u1"),  # The low byte of its number.
        ("tag", "u1"),  # By the epoch's `Tagging`. Meaningless if that has no names.
        ("status", "u1"),  # records.Status.
        ("reason", "u1"),  # records.Reason.
        ("n_crystals", "u1"),
        ("facts", "u1"),  # Fact.
        ("version", "u1"),  # The indexing version of its outcome.
        ("peaks_code", "u1"),  # With `stamp`: see `ledger.counting.rules.traits_of`.
    ],
    align=True,
)


class Mark(IntFlag):
    INCLUDED = 1  # Its record is on two nodes, and is counted.
    STORED_HIT = 2  # Its peaks and pixels were kept.
    HIT = 4  # A stored hit that is still one after screening. These are counted and refined.
    USABLE = 8  # It had beam and jet, and the epoch's reduction version. Only these enter verdicts.
    NO_BEAM = 16
    NO_JET = 32
    OTHER_REDUCTION = 64
    LOST = 128  # No edge node holds its record any more.


class Fact(IntFlag):
    """What follows from all of a frame's records and outcomes, whichever of them count."""

    BLANK_SEEN = 1  # Some record of it is no hit.
    DISPUTED = 2  # Different frames arrived under its number. It is neither hit nor blank.
    ONCE_ANSWERED = 4  # It has an outcome of an earlier indexing version, which counts only for coverage.
    ONCE_INDEXED = 8  # This indexing version or an earlier one found a lattice in it.
    TO_RECHECK = 16  # Screening took it for salt or ice. It is indexed too, and a lattice makes it a hit.
    ROW_ALONE = 32  # The record that counts is of the kind ROWS, so it has no pixels.
    PIXELS_LOST = 64  # The edge had trimmed them, and the archive has lost them.
    DEFAULT_HIT = 128  # Some record of it is a near miss that the default thresholds take for a hit.


SLICE = np.dtype(
    [
        ("captured", "<i4"),  # Frames of the slice below the watermark.
        ("included", "<i4"),
        ("hits", "<i4"),
        ("refined", "<i4"),  # Hits with an outcome.
        ("indexed", "<i4"),
        ("multiple", "<i4"),  # Indexed with more than one lattice.
        ("no_beam", "<i4"),
        ("no_jet", "<i4"),
        ("other_reduction", "<i4"),
        ("usable", "<i4"),
        ("usable_hits", "<i4"),
        ("usable_refined", "<i4"),  # This and the next take in the frames with `Fact.TO_RECHECK`.
        ("usable_indexed", "<i4"),
        ("settled", "<i4"),  # Included frames that have an outcome, or a record that needs none.
        ("settled_run", "<i4"),  # How many of its first frames are settled, without a gap.
        ("finished", "<i4"),  # 1 once its sample has taken in all of it.
        ("covered", "<i4"),  # Remote coverage: the settled frames within its sample.
        ("disputed", "<i4"),
        ("to_recheck", "<i4"),  # Frames with `Fact.TO_RECHECK`.
        ("rechecked", "<i4"),  # Those of them that have an outcome.
        ("recovered", "<i4"),  # Hits that only a lattice has made hits. They are not in the hit rate.
        ("recovered_refined", "<i4"),
        ("rows_alone", "<i4"),  # Hits with `Fact.ROW_ALONE` that are not lost. Their pixels may still come.
        ("without_pixels", "<i4"),  # Those, and the hits with `Mark.LOST`.
        ("indexed_without_pixels", "<i4"),
    ]
)


@dataclass(frozen=True, slots=True)
class Grid:
    """How frames are cut into slices, and slices into one-second windows."""

    rate_hz: float
    slice_frames: int
    window_slices: int

    @classmethod
    def at(cls, rate_hz: float) -> "Grid":
        slice_frames = max(1, round(rate_hz * SLICE_S))
        return cls(rate_hz, slice_frames, max(1, round(rate_hz / slice_frames)))

    @property
    def slice_s(self) -> float:
        return self.slice_frames / self.rate_hz

    @property
    def window_frames(self) -> int:
        return self.slice_frames * self.window_slices
