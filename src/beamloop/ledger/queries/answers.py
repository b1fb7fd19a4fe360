"""Answers to questions about single frames, from the entries. Pure: the caller brings the pages."""

from typing import Any, Literal

import numpy as np
import numpy.typing as npt

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.rules import (
    counts_as_hit,
    counts_as_near_miss,
    has_lost_pixels,
    is_kept_near_miss,
    lacks_pixels,
)
from beamloop.ledger.queries.messages import Which
from beamloop.model.entries import FINDINGS_SHIFT, REASON_LOST, Fact, Mark
from beamloop.model.records import Reason, Status, Table
from beamloop.model.results import FrameStory
from beamloop.refine.protocol import MISHAPS
from beamloop.science.screening.screening import Finding

_PLAIN = Mark.INCLUDED | Mark.STORED_HIT | Mark.HIT | Mark.USABLE | Mark.LOST | Mark.NO_JET


def story(
    epoch_entries: EpochEntries, frame: int, entry: Any, *, pending: bool, nodes: tuple[str, ...]
) -> FrameStory:
    epoch, marks = epoch_entries.epoch, Mark(int(entry["marks"]) % (1 << FINDINGS_SHIFT))
    if not marks:
        return FrameStory(
            epoch.run, frame, "missing" if epoch_entries.has_expired(frame) else "awaited", epoch.number
        )
    findings = Finding(int(entry["marks"]) >> FINDINGS_SHIFT)
    near_miss = ("near_miss",) if counts_as_near_miss(entry) else ()
    if near_miss:
        findings &= ~Finding.NOT_A_CRYSTAL  # Nothing has judged its peaks.
    facts = Fact(int(entry["facts"])) & (Fact.DISPUTED | Fact.ROW_ALONE)
    hit, status = bool(counts_as_hit(entry)), Status(int(entry["status"]))
    outcomes: dict[Status, Literal["pending", "shed", "indexed", "failed"]] = {
        Status.NONE: "pending" if pending else "shed",
        Status.INDEXED: "indexed",
        Status.FAILED: "failed",
    }
    indexed, failed = hit and status == Status.INDEXED, hit and status == Status.FAILED
    return FrameStory(
        epoch.run,
        frame,
        "lost" if Mark.LOST in marks else "included",
        epoch.number,
        batch=f"{int(entry['stream']):x}:{int(entry['sequence']):x}",
        nodes=nodes,
        hit=hit,
        n_peaks=int(entry["n_peaks"]),
        marks=tuple(str(mark.name).lower() for mark in (*(marks & ~_PLAIN), *findings, *facts)) + near_miss,
        outcome=outcomes[status] if hit else None,
        reason=_name_of(int(entry["reason"])) if failed else None,
        n_crystals=int(entry["n_crystals"]) if indexed else None,
        resolution_a=float(entry["resolution_a"]) if indexed else None,
    )


def _name_of(reason: int) -> str:
    return "lost" if reason == REASON_LOST else Reason(reason).name.lower()


def pages_with(epoch_entries: EpochEntries, which: Which, from_frame: int) -> list[int]:
    """The pages that may hold such frames, from this frame on."""
    if which == "missing" and epoch_entries.sparse:
        pages = np.arange(len(epoch_entries.windows) if epoch_entries.missing else 0)
    elif which == "lost":
        pages = np.flatnonzero(epoch_entries.marked(Mark.LOST))
    elif which == "without-pixels":
        lost = epoch_entries.slices["without_pixels"].copy()
        lost[epoch_entries.pixels_expired_slices :] -= epoch_entries.slices["rows_alone"][
            epoch_entries.pixels_expired_slices :
        ]
        pages = np.unique(np.flatnonzero(lost) // epoch_entries.grid.window_slices)
    elif which == "near-misses":
        pages = np.flatnonzero(epoch_entries.notes["near_misses"][:, 0])
    elif which == "failed":
        pages = np.flatnonzero(
            epoch_entries.notes["reasons"][:, MISHAPS].sum(axis=1) + epoch_entries.marked(Mark.LOST)
        )
    else:
        slices = epoch_entries.slices[: epoch_entries.expired_slices if which == "missing" else None]
        done, due = ("included", "captured") if which == "missing" else ("refined", "hits")
        pages = np.unique(np.flatnonzero(slices[done] < slices[due]) // epoch_entries.grid.window_slices)
    first, windows = (
        (from_frame - epoch_entries.epoch.first_frame) // epoch_entries.grid.window_frames,
        epoch_entries.windows,
    )
    return sorted(windows[place] for place in pages.tolist() if windows[place] >= first)


def with_gaps(
    epoch_entries: EpochEntries, ranges: list[tuple[int, int]], from_frame: int, next_frame: int | None
) -> list[tuple[int, int]]:
    """One page of the list of missing frames, with the windows of a sparse epoch that no record has reached."""
    if not (epoch_entries.sparse and epoch_entries.missing):
        return ranges
    first = max(from_frame, epoch_entries.epoch.first_frame)
    end = epoch_entries.epoch.first_frame + epoch_entries.captured if next_frame is None else next_frame
    held = sorted(map(epoch_entries.first_frame_of_window, epoch_entries.windows))
    ends = [start + epoch_entries.grid.window_frames for start in held]
    gaps = [(max(low, first), min(high, end)) for low, high in zip([first, *ends], [*held, end], strict=True)]
    joined: list[tuple[int, int]] = []
    for low, high in sorted([*ranges, *(gap for gap in gaps if gap[0] < gap[1])]):
        joined.append((joined.pop()[0] if joined and joined[-1][1] == low else low, high))
    return joined


def frames_in(epoch_entries: EpochEntries, number: int, page: Table, which: Which) -> npt.NDArray[np.int64]:
    """`shed` gives every hit without an outcome, also those on their way."""
    first = number * epoch_entries.grid.window_frames
    hit = counts_as_hit(page)
    if which == "missing":
        expired = (
            epoch_entries.captured
            if epoch_entries.sparse
            else epoch_entries.expired_slices * epoch_entries.grid.slice_frames
        )
        chosen = page["marks"][: min(epoch_entries.captured, expired) - first] == 0
    elif which == "shed":
        chosen = hit & (page["status"] == Status.NONE)
    elif which == "near-misses":
        chosen = is_kept_near_miss(page)
    elif which == "lost":
        chosen = (page["marks"] & Mark.LOST.value) != 0
    elif which == "without-pixels":
        indices = (
            epoch_entries.slice_of(epoch_entries.epoch.first_frame + first)
            + np.arange(len(page)) // epoch_entries.grid.slice_frames
        )
        given_up = (indices < epoch_entries.pixels_expired_slices) | has_lost_pixels(page)
        chosen = hit & lacks_pixels(page) & given_up
    else:
        chosen = hit & (page["status"] == Status.FAILED) & np.isin(page["reason"], [*MISHAPS, REASON_LOST])
    return np.flatnonzero(chosen) + (epoch_entries.epoch.first_frame + first)
