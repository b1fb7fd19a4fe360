"""What a frame counts as, given all its records and outcomes. No rule depends on the order in which they came.

The ledger, the audit, exports, user metrics and the drills all take these rules from here. A function that is marked
as a step serves both: kernels call it with one value, and Python calls it with arrays.
"""

from typing import Any

import numpy as np
import numpy.typing as npt

from beamloop.model.entries import FINDINGS_SHIFT, Fact, Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import Kind, RowFlag, Table, sent_tags
from beamloop.science.compile.jit import step
from beamloop.science.screening.screening import Finding

TRAITS = np.dtype([("frame", "<i8"), ("stamp", "<u2")])

_HIT, _RECOVERED = Mark.HIT.value, (Fact.TO_RECHECK | Fact.ONCE_INDEXED).value
_LOST, _ROW_ALONE, _TO_RECHECK = Mark.LOST.value, Fact.ROW_ALONE.value, Fact.TO_RECHECK.value
_PIXELS_LOST = Fact.PIXELS_LOST.value
_STORED_HIT, _NOT_A_CRYSTAL = Mark.STORED_HIT.value, Finding.NOT_A_CRYSTAL.value << FINDINGS_SHIFT
_TRAIT_BITS = 16


@step()
def record_rank(stored_hit: Any, has_peaks: Any, row_alone: Any, checksum: Any, tag: Any) -> Any:
    """Of two records of one frame, the lower rank counts.

    A hit beats a near miss that was kept, and that beats a blank. Then a whole record beats a row that went ahead
    alone, then the lower checksum wins, and then the lower tag. All arguments are 64-bit integers. The rank has at most
    47 bits.
    """
    return (
        (1 - stored_hit) << 42 | (1 - (stored_hit | has_peaks)) << 41 | row_alone << 40 | checksum << 8 | tag
    )


def row_rank(
    rows: Table, kinds: npt.ArrayLike, tags: npt.NDArray[np.uint8] | None = None
) -> npt.NDArray[np.uint64]:
    """The `record_rank` of each row, with these tags or else the sender's. `kinds` is one `Kind`, or one a row."""
    columns = (
        rows["flags"] & RowFlag.HIT.value != 0,
        rows["n_peaks"] > 0,
        np.asarray(kinds) == Kind.ROWS.value,
        rows["checksum"],
        sent_tags(rows) if tags is None else tags,
    )
    return np.asarray(record_rank(*(it.astype(np.int64) for it in columns)), np.uint64)


def are_stored_hits(ranks: npt.NDArray[np.uint64]) -> npt.NDArray[np.bool_]:
    return np.asarray(ranks < record_rank(0, 1, 0, 0, 0))


def are_rows_alone(ranks: npt.NDArray[np.uint64]) -> npt.NDArray[np.bool_]:
    return np.asarray(ranks & record_rank(1, 1, 1, 0, 0) != 0)


def winning_places(frames: Table, *ranks: Table) -> npt.NDArray[np.intp]:
    """For each distinct frame number, rising: the place of its lowest rank. Later `ranks` settle ties."""
    order = np.lexsort((*reversed(ranks), frames))
    return order[np.unique(frames[order], return_index=True)[1]]


def traits_of(rows: Table) -> Table:
    """The TRAITS that all records of one frame share. A number is *disputed* if two of its records differ in `stamp`.

    That holds the low bits of the detector's time. Nothing that a reducer finds can tell two frames apart, since it
    depends on the reducer's settings, and on what it has learnt from other frames.
    """
    traits = np.empty(len(rows), TRAITS)
    traits["frame"] = rows["frame"]
    with np.errstate(invalid="ignore", over="ignore"):
        traits["stamp"] = (rows["time_s"] * 1e6).astype(np.int64) & 0xFFFF
    return traits


def trait_bits(traits: Table) -> npt.NDArray[np.uint64]:
    """The ones of each row's stamp, and above them the zeros. Join those of a frame with OR, for `are_disputed`."""
    stamps = traits["stamp"]
    return np.asarray((~stamps).astype(np.int64) << _TRAIT_BITS | stamps, np.uint64)


def are_disputed(joined_bits: npt.NDArray[np.uint64]) -> npt.NDArray[np.bool_]:
    return np.asarray(joined_bits >> np.uint64(_TRAIT_BITS) & joined_bits != 0)


def disputed_frames(traits: Table) -> npt.NDArray[np.int64]:
    """The disputed numbers among these TRAITS, rising."""
    order = np.argsort(traits["frame"], kind="stable")
    frames, starts = np.unique(traits["frame"][order], return_index=True)
    return np.asarray(frames[are_disputed(np.bitwise_or.reduceat(trait_bits(traits)[order], starts))])


def are_rechecked(findings: Table, epoch: Epoch) -> npt.NDArray[np.bool_]:
    """Which frames with these `Finding` bits are no hits, but become hits if an indexer finds a lattice in them.

    Those that only a streak or hot pixels lit up are not among them. Their peaks are alike from frame to frame, so one
    chance fit would make hits of them all.
    """
    on_rings = findings & (Finding.ICE | Finding.SALT).value != 0
    return np.asarray((findings & Finding.NOT_A_CRYSTAL.value != 0) & on_rings & epoch.rechecks)


def are_hits(marks: Table, once_indexed: npt.NDArray[np.bool_], epoch: Epoch) -> npt.NDArray[np.bool_]:
    """Which frames with these marks are hits, by screening or by a lattice. The caller leaves out disputed ones."""
    return np.asarray((marks & _HIT != 0) | (are_rechecked(findings_in(marks), epoch) & once_indexed))


def findings_in(marks: Table) -> Table:
    return np.asarray(marks >> FINDINGS_SHIFT)


@step()
def counts_as_hit(entries: Any) -> Any:
    """Whether an ENTRY is a hit, by screening or by a lattice."""
    return (entries["marks"] & _HIT != 0) | (entries["facts"] & _RECOVERED == _RECOVERED)


@step()
def counts_as_near_miss(entries: Any) -> Any:
    """Whether an ENTRY is a near miss, kept or not. Screening takes each for no crystal, and no other blank."""
    return entries["marks"] & (_STORED_HIT | _NOT_A_CRYSTAL) == _NOT_A_CRYSTAL


@step()
def is_kept_near_miss(entries: Any) -> Any:
    """Whether an ENTRY is a near miss whose peaks and pixels are saved."""
    return counts_as_near_miss(entries) & (entries["n_peaks"] > 0) & (lacks_pixels(entries) == 0)


@step()
def are_candidates(entries: Any) -> Any:
    """Whether an ENTRY is to be indexed: as a hit, or as a frame that screening took for salt or ice."""
    return (entries["marks"] & _HIT != 0) | (entries["facts"] & _TO_RECHECK != 0)


@step()
def candidates_in(counts: Any) -> Any:
    """The candidates of each SLICE, or in an epoch's totals."""
    return counts["hits"] - counts["recovered"] + counts["to_recheck"]


@step()
def answered_in(counts: Any) -> Any:
    """Those of the `candidates_in` the same counts that have an outcome."""
    return counts["refined"] - counts["recovered_refined"] + counts["rechecked"]


@step()
def lacks_pixels(entries: Any) -> Any:
    """Whether an ENTRY's pixels are on no node, because only its row was saved or because they are lost."""
    return (entries["facts"] & _ROW_ALONE != 0) | has_lost_pixels(entries)


@step()
def has_lost_pixels(entries: Any) -> Any:
    """Whether an ENTRY's pixels have gone with its record, or with the archive."""
    return (entries["facts"] & _PIXELS_LOST != 0) | (entries["marks"] & _LOST != 0)
