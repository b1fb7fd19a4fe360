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


def story(book: EpochEntries, frame: int, entry: Any, *, pending: bool, nodes: tuple[str, ...]) -> FrameStory:
    epoch, marks = book.epoch, Mark(int(entry["marks"]) % (1 << FINDINGS_SHIFT))
    if not marks:
        return FrameStory(epoch.run, frame, "missing" if book.has_expired(frame) else "awaited", epoch.number)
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


def pages_with(book: EpochEntries, which: Which, from_frame: int) -> list[int]:
    """The pages that may hold such frames, from this frame on."""
    if which == "missing" and book.sparse:
        pages = np.arange(len(book.windows) if book.missing else 0)
    elif which == "lost":
        pages = np.flatnonzero(book.marked(Mark.LOST))
    elif which == "without-pixels":
        lost = book.slices["without_pixels"].copy()
        lost[book.pixels_expired_slices :] -= book.slices["rows_alone"][book.pixels_expired_slices :]
        pages = np.unique(np.flatnonzero(lost) // book.grid.window_slices)
    elif which == "near-misses":
        pages = np.flatnonzero(book.notes["near_misses"][:, 0])
    elif which == "failed":
        pages = np.flatnonzero(book.notes["reasons"][:, MISHAPS].sum(axis=1) + book.marked(Mark.LOST))
    else:
        slices = book.slices[: book.expired_slices if which == "missing" else None]
        done, due = ("included", "captured") if which == "missing" else ("refined", "hits")
        pages = np.unique(np.flatnonzero(slices[done] < slices[due]) // book.grid.window_slices)
    first, windows = (from_frame - book.epoch.first_frame) // book.grid.window_frames, book.windows
    return sorted(windows[place] for place in pages.tolist() if windows[place] >= first)


def with_gaps(
    book: EpochEntries, ranges: list[tuple[int, int]], from_frame: int, next_frame: int | None
) -> list[tuple[int, int]]:
    """One page of the list of missing frames, with the windows of a sparse epoch that no record has reached."""
    if not (book.sparse and book.missing):
        return ranges
    first = max(from_frame, book.epoch.first_frame)
    end = book.epoch.first_frame + book.captured if next_frame is None else next_frame
    held = sorted(map(book.first_frame_of_window, book.windows))
    ends = [start + book.grid.window_frames for start in held]
    gaps = [(max(low, first), min(high, end)) for low, high in zip([first, *ends], [*held, end], strict=True)]
    joined: list[tuple[int, int]] = []
    for low, high in sorted([*ranges, *(gap for gap in gaps if gap[0] < gap[1])]):
        joined.append((joined.pop()[0] if joined and joined[-1][1] == low else low, high))
    return joined


def frames_in(book: EpochEntries, number: int, page: Table, which: Which) -> npt.NDArray[np.int64]:
    """`shed` gives every hit without an outcome, also those on their way."""
    first = number * book.grid.window_frames
    hit = counts_as_hit(page)
    if which == "missing":
        expired = book.captured if book.sparse else book.expired_slices * book.grid.slice_frames
        chosen = page["marks"][: min(book.captured, expired) - first] == 0
    elif which == "shed":
        chosen = hit & (page["status"] == Status.NONE)
    elif which == "near-misses":
        chosen = is_kept_near_miss(page)
    elif which == "lost":
        chosen = (page["marks"] & Mark.LOST.value) != 0
    elif which == "without-pixels":
        indices = (
            book.slice_of(book.epoch.first_frame + first) + np.arange(len(page)) // book.grid.slice_frames
        )
        given_up = (indices < book.pixels_expired_slices) | has_lost_pixels(page)
        chosen = hit & lacks_pixels(page) & given_up
    else:
        chosen = hit & (page["status"] == Status.FAILED) & np.isin(page["reason"], [*MISHAPS, REASON_LOST])
    return np.flatnonzero(chosen) + (book.epoch.first_frame + first)


def extend_ranges(ranges: list[tuple[int, int]], frames: npt.NDArray[np.int64]) -> None:
    """Append rising frame numbers as ranges [first, end)."""
    if not len(frames):
        return
    breaks = np.flatnonzero(np.diff(frames) != 1)
    firsts, ends = frames[np.r_[0, breaks + 1]].tolist(), (frames[np.r_[breaks, -1]] + 1).tolist()
    if ranges and ranges[-1][1] == firsts[0]:
        firsts[0] = ranges.pop()[0]
    ranges += zip(firsts, ends, strict=True)
