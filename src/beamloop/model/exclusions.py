"""Stretches of frames that a person has left out of the data sets. Nothing is deleted, and no verdict changes."""

from collections.abc import Iterable
from typing import Annotated

import msgspec

MOST_EPOCHS = 1000

Spans = tuple[tuple[int, int], ...]  # The first frame of each, and the one after its last.

_Number = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
_Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e9)]


class LeaveOut(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Frames to leave out of their data sets. Nothing is deleted, and no verdict changes."""

    epochs: Annotated[tuple[_Number, ...], msgspec.Meta(min_length=1, max_length=MOST_EPOCHS)]
    """The epochs whose frames so far are left out."""
    note: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    """Why they are left out, in up to 200 characters."""
    seconds: tuple[_Seconds, _Seconds] | None = None
    """For one epoch: only the frames between these two times, counted from its first frame."""


class Exclusion(msgspec.Struct, frozen=True):
    """One stretch, as the epoch map stores it. Only `taken_back` ever changes, and only to true."""

    number: int  # From 1.
    frames: dict[
        int, tuple[int, int]
    ]  # By epoch: the first, and the one after the last. They are whole slices.
    note: str
    by: str
    taken_back: bool = False


def spans_by_epoch(exclusions: Iterable[Exclusion]) -> dict[int, Spans]:
    """The frames that are left out now. Spans may overlap."""
    spans: dict[int, Spans] = {}
    for exclusion in exclusions:
        for epoch, span in () if exclusion.taken_back else exclusion.frames.items():
            spans[epoch] = *spans.get(epoch, ()), span
    return spans
