"""Answers to questions about single frames, from the entries. Pure: the caller brings the pages."""

from typing import Any, Literal

import numpy as np
import numpy.typing as npt

from beamloop.ledger.book import Book
from beamloop.model.entries import FINDINGS_SHIFT, REASON_LOST, Mark
from beamloop.model.records import Reason, Status, Table
from beamloop.model.results import FrameStory
from beamloop.refine.protocol import MISHAPS
from beamloop.science.screening import Finding

Which = Literal["missing", "shed", "failed", "lost"]

_PLAIN = Mark.INCLUDED | Mark.STORED_HIT | Mark.HIT | Mark.USABLE | Mark.LOST | Mark.NO_JET


def story(book: Book, frame: int, entry: Any, *, pending: bool, nodes: tuple[str, ...]) -> FrameStory:
    epoch, marks = book.epoch, Mark(int(entry["marks"]) % (1 << FINDINGS_SHIFT))
    if not marks:
        expired = (frame - epoch.first_frame) // book.grid.slice_frames < book.expired_slices
        return FrameStory(epoch.run, frame, "missing" if expired else "awaited", epoch.number)
    findings = Finding(int(entry["marks"]) >> FINDINGS_SHIFT)
    hit, status = Mark.HIT in marks, Status(int(entry["status"]))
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
        marks=tuple(str(mark.name).lower() for mark in (*(marks & ~_PLAIN), *findings)),
        outcome=outcomes[status] if hit else None,
        reason=_name_of(int(entry["reason"])) if failed else None,
        n_crystals=int(entry["n_crystals"]) if indexed else None,
        resolution_a=float(entry["resolution_a"]) if indexed else None,
    )


def _name_of(reason: int) -> str:
    return "lost" if reason == REASON_LOST else Reason(reason).name.lower()


def pages_with(book: Book, which: Which, from_frame: int) -> list[int]:
    """The pages that may hold such frames, from this frame on."""
    if which == "lost":
        pages = np.flatnonzero(book.marked(Mark.LOST))
    elif which == "failed":
        pages = np.flatnonzero(book.notes["reasons"][:, MISHAPS].sum(axis=1))
    else:
        slices = book.slices[: book.expired_slices if which == "missing" else None]
        done, due = ("included", "captured") if which == "missing" else ("refined", "hits")
        pages = np.unique(np.flatnonzero(slices[done] < slices[due]) // book.grid.window_slices)
    return list(map(int, pages[pages >= (from_frame - book.epoch.first_frame) // book.grid.window_frames]))


def frames_in(book: Book, number: int, page: Table, which: Which) -> npt.NDArray[np.int64]:
    """`shed` gives every hit without an outcome, also those on their way."""
    first = number * book.grid.window_frames
    hit = (page["marks"] & Mark.HIT.value) != 0
    if which == "missing":
        chosen = (
            page["marks"][: min(book.captured, book.expired_slices * book.grid.slice_frames) - first] == 0
        )
    elif which == "shed":
        chosen = hit & (page["status"] == Status.NONE)
    elif which == "lost":
        chosen = (page["marks"] & Mark.LOST.value) != 0
    else:
        chosen = hit & (page["status"] == Status.FAILED) & np.isin(page["reason"], MISHAPS)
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
