"""Answers to questions about single frames, from the entries. Pure: the caller brings the pages."""

from typing import Any, Literal

import numpy as np
import numpy.typing as npt

from beamloop.ledger.book import Book
from beamloop.model.entries import Mark
from beamloop.model.records import Reason, Status, Table
from beamloop.model.results import FrameStory

Which = Literal["missing", "shed", "failed", "lost"]

_PLAIN = Mark.INCLUDED | Mark.STORED_HIT | Mark.HIT | Mark.USABLE


def story(book: Book, frame: int, entry: Any, *, pending: bool, nodes: tuple[str, ...]) -> FrameStory:
    epoch, marks = book.epoch, Mark(int(entry["marks"]))
    if not marks:
        expired = (frame - epoch.first_frame) // book.grid.slice_frames < book.expired_slices
        return FrameStory(epoch.run, frame, "missing" if expired else "awaited", epoch.number)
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
        "included",
        epoch.number,
        batch=f"{int(entry['stream']):x}:{int(entry['sequence']):x}",
        nodes=nodes,
        hit=hit,
        n_peaks=int(entry["n_peaks"]),
        marks=tuple(str(mark.name).lower() for mark in marks & ~_PLAIN),
        outcome=outcomes[status] if hit else None,
        reason=Reason(int(entry["reason"])).name.lower() if failed else None,
        n_crystals=int(entry["n_crystals"]) if indexed else None,
        resolution_a=float(entry["resolution_a"]) if indexed else None,
    )


def pages_with(book: Book, which: Which, from_frame: int) -> list[int]:
    """The pages that may hold such frames, from this frame on."""
    slices = book.slices
    if which == "missing":
        slices = slices[: book.expired_slices]
        some = slices["included"] < slices["captured"]
    else:
        some = (
            slices["refined"] < slices["hits"] if which == "shed" else slices["indexed"] < slices["refined"]
        )
    pages = np.unique(np.flatnonzero(some) // book.grid.window_slices)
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
    else:
        chosen = hit & (page["status"] == Status.FAILED) & (page["reason"] != Reason.NO_LATTICE)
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
