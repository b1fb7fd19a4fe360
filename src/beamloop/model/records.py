"""Records: the immutable facts that the two-copy log keeps.

A frame's identity is (run, frame). Records travel and rest in batches. A batch is saved or refused whole, and
its id never names other content, so storing it twice is harmless.
"""

from dataclasses import dataclass
from enum import IntEnum, IntFlag
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt

Table: TypeAlias = npt.NDArray[Any]
"""A one-dimensional structured array of one of the types below."""

# What the detector says about a frame, besides its pixels.
FRAME_INFO = np.dtype(
    [
        ("frame", "<i8"),
        ("time_s", "<f8"),  # The detector's own clock.
        ("monitor", "<f4"),  # Beam monitor: 0 means no beam. NaN where there is no monitor.
        ("photon_ev", "<f4"),  # NaN: as in the geometry. A row may instead have minus the energy of the knob.
        ("slot", "<u2"),  # Place in the pulse train.
        ("lane", "<u2"),
    ]
)

ROW = np.dtype(
    [
        *FRAME_INFO.descr,
        ("flags", "<u2"),  # RowFlag, and above it the tag that the sender gave: see `sent_tags`.
        ("reduction", "<u2"),  # Version of the settings that made this row: see `reduction_version`.
        ("n_peaks", "<u2"),  # Peaks stored for this frame: 0 for a blank, unless it is a near miss.
        ("n_found", "<u2"),  # Peaks found, also for a blank.
        ("n_hot", "<u2"),  # Pixels or clusters set aside as stuck.
        ("n_dark_modules", "<u2"),
        ("signal", "<f4"),  # Photons in peaks.
        ("background", "<f4"),  # Mean photons a pixel.
        ("solvent", "<f4"),  # Height of the solvent ring over the background, in photons a pixel.
        ("offset", "<f4"),  # Pedestal drift in photons, taken off the stored pixels.
        ("pixel_bytes", "<u4"),  # Length of the compressed pixels: 0 when they were not kept.
        ("checksum", "<u4"),  # Of the row, peaks and pixels. Breaks ties between two records of one frame.
    ]
)

# Array indices: the centre of the first pixel is (0.0, 0.0). Intensity is in photons.
PEAK = np.dtype([("fs", "<f4"), ("ss", "<f4"), ("intensity", "<f4")])

OUTCOME = np.dtype(
    [
        ("frame", "<i8"),
        ("status", "u1"),  # Status.
        ("reason", "u1"),  # Reason in the low bits, and the epoch's indexing version above them.
        ("n_crystals", "u1"),
        ("resolution_a", "<f4"),  # Of the first crystal. NaN unless indexed.
        ("checksum", "<u4"),  # Of the crystals. Breaks ties between two outcomes of one hit.
    ]
)

TAG_SHIFT, NO_TAG = 8, 255
# A gateway sends these in place of a tag. The first: its number does not say where the frame lies in the pattern of
# tags. The second: its modules may hold different shots.
PHASE_UNKNOWN, JOIN_IN_DOUBT = 254, 253

VERSION_SHIFT = 3
REASON_BITS, MAX_VERSION = (1 << VERSION_SHIFT) - 1, 255 >> VERSION_SHIFT

# `basis` holds the conventional real-space vectors as rows, in angstrom, in the lab frame.
CRYSTAL = np.dtype([("basis", "<f4", (3, 3)), ("resolution_a", "<f4"), ("n_indexed", "<u2")])


class RowFlag(IntFlag):
    HIT = 1
    STREAK = 2
    NO_SOLVENT = 4  # The blanks just before showed no jet: see `science.reduction.solvent`.
    ARTEFACTS = 8  # Other recent hits, too, had nearly all their peaks on rings or on a line.
    FINE_COUNTS = 8  # In a near miss: see `science.energies.pixel_energies`.
    KNOWN_RINGS = 16  # Nearly all its peaks lie on the very rings that those hits had.
    JET_UNKNOWN = (
        16  # In a blank with NO_SOLVENT: a jet or sample that gives no crystals would look the same.
    )
    HOT_PIXELS = 32  # Stored as a hit, with all its peaks, but it has too few besides those that seem stuck.
    NEAR_MISS = 32  # Without HIT: see `are_near_misses`. Release 0.6.0 reads such a row as a blank.
    MODULE_DRIFT = (
        64  # A module's pedestal has drifted apart from `offset`. That too is off the stored pixels.
    )
    FULL_TRIAL = 128  # With ARTEFACTS: two lines and long cell edges were tried too. 0.3.0 never sets it.
    DEFAULT_HIT = 128  # In a near miss: the default thresholds take it for a hit, without the user's mask.


class Status(IntEnum):
    NONE = 0
    INDEXED = 1
    FAILED = 2


class Reason(IntEnum):
    """Why a hit was not indexed."""

    NONE = 0
    NO_LATTICE = 1
    HUNG = 2
    CRASHED = 3
    OTHER_LATTICE = 4  # Only a share of the failures is examined for this; see `refine.engine`.
    UNAVAILABLE = 5  # The worker cannot run the epoch's indexer. This is never stored.


class Kind(IntEnum):
    ROWS = 0  # The rows and peaks of frames, saved ahead of their whole records, which may never follow.
    FRAMES = 1
    OUTCOMES = 2
    CONTROL_LOG = 3


FRAME_KINDS = (Kind.FRAMES, Kind.ROWS)
"""The kinds that hold the rows of frames. A frame is counted from either, and acknowledged only from FRAMES."""


class Author(IntEnum):
    """Whose bytes a CONTROL_LOG batch holds. It stands in place of the run."""

    AGENT = 0
    LEDGER = 1
    EDGE = 2  # A piece of a stored file: see `storage.files`.
    ENDORSER = 3  # The digests of older batches without a valid signature: see `storage.endorsing`.


class BatchId(NamedTuple):
    """`stream` is a random 63-bit number that a writer draws anew at every start; `sequence` counts from 0."""

    stream: int
    sequence: int


@dataclass(frozen=True, slots=True)
class Records:
    """The content of one batch. Details and bulk follow the order of the rows, back to back.

    | Kind     | rows    | details                   | bulk                                  |
    | FRAMES   | ROW     | PEAK, `n_peaks` a row     | compressed pixels, `pixel_bytes` a row |
    | ROWS     | ROW     | PEAK, `n_peaks` a row     | empty, whatever `pixel_bytes` says     |
    | OUTCOMES | OUTCOME | CRYSTAL, `n_crystals` a row | empty                               |
    | CONTROL_LOG  | bytes   | empty                     | empty, or a piece of a stored file    |
    """

    kind: Kind
    run: int
    rows: Table
    details: Table
    bulk: bytes | memoryview = b""
    values: bytes = (
        b""  # Of frames: see `model.values`. Values that came later have a ROWS batch without rows.
    )


ROW_TYPE: dict[Kind, np.dtype[Any]] = {
    Kind.ROWS: ROW,
    Kind.FRAMES: ROW,
    Kind.OUTCOMES: OUTCOME,
    Kind.CONTROL_LOG: np.dtype("u1"),
}
DETAIL_TYPE: dict[Kind, np.dtype[Any]] = {
    Kind.ROWS: PEAK,
    Kind.FRAMES: PEAK,
    Kind.OUTCOMES: CRYSTAL,
    Kind.CONTROL_LOG: np.dtype("u1"),
}


def are_near_misses(rows: Table) -> npt.NDArray[np.bool_]:
    """Which frames count as blanks, but may be hits under other settings. The kept ones have peaks and pixels."""
    return np.asarray(rows["flags"] & (RowFlag.HIT | RowFlag.NEAR_MISS).value == RowFlag.NEAR_MISS.value)


def sent_tags(rows: Table) -> npt.NDArray[np.uint8]:
    """The tag that the sender gave each frame, or `NO_TAG`. A row holds one more, so that zero means none."""
    return np.asarray((rows["flags"] >> TAG_SHIFT).astype(np.uint8) - np.uint8(1))


def set_sent_tags(rows: Table, tags: npt.NDArray[np.uint8]) -> None:
    rows["flags"] = rows["flags"] & 0xFF | (tags + np.uint8(1)).astype(np.uint16) << TAG_SHIFT


def outcome_version(outcomes: Table) -> npt.NDArray[np.uint8]:
    """Only the outcomes of the indexing version that a result rests on count for it."""
    return np.asarray(outcomes["reason"] >> VERSION_SHIFT)


def outcome_rank(outcomes: Table) -> npt.NDArray[np.uint64]:
    """Of two outcomes of one hit and version, the lower rank counts: indexed over failed, then lowest checksum."""
    rank: npt.NDArray[np.uint64] = (outcomes["status"].astype(np.uint64) << np.uint64(32)) | outcomes[
        "checksum"
    ]
    return rank


def reduction_version(digest: int) -> int:
    """What rows and epochs carry of a reducer's digest, unless another has it: see `control.reduction`."""
    return digest & 0xFFFF
