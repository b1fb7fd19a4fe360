"""One detector's frames in an HDF5 file: a series of datasets, less the frames that were never written."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from beamloop.adapters.files.written import Region, Written, linked_file, written_parts
from beamloop.errors import InputError
from beamloop.science.reduction.photons import Array


class Axes(NamedTuple):
    """What a stored frame's first axis is, if it has three."""

    modules: bool = False  # They are stacked along the rows.
    channel: int | None = None

    @property
    def rank(self) -> int:
        return 3 if self.modules or self.channel is not None else 2

    def flat(self, stored: Array) -> Array:
        frame = stored if self.channel is None else stored[self.channel]
        return frame.reshape(-1, frame.shape[-1])

    def read(self, dataset: Any, number: int) -> Array:
        """The frame at this place, or the dataset's only one."""
        index = (number,) if dataset.ndim > self.rank else ()
        frame: Array = dataset[index if self.channel is None else (*index, self.channel)]
        return frame.reshape(-1, frame.shape[-1])


@dataclass(frozen=True)
class Stack:
    """One dataset of frames."""

    name: str
    first: int  # The place in the series of its first frame.
    written: Written


class Series:
    """Works out which frames exist. It keeps no file open, so that it can be read later."""

    def __init__(self, file: Any, names: Sequence[str], axes: Axes, n_planned: int = 0) -> None:
        self.axes, self.stacks = axes, list[Stack]()
        self.absent: dict[str, int] = {}  # Files, each with the first frame that it would hold.
        self.cut_short, self.count = False, 0
        present: list[Array] = []
        per_file, after_absent = -(-n_planned // len(names)), False
        for place, name in enumerate(names):
            if (dataset := file.get(name)) is None:
                self.absent.setdefault(linked_file(file, name) or name, self.count)
                self.count, after_absent = self.count + per_file, True
                continue
            if dataset.ndim - axes.rank not in (0, 1) or dataset.dtype.kind not in "uif":
                raise InputError(
                    f"{name} in {file.filename} is an array of {dataset.dtype} and shape {dataset.shape}, which "
                    "does not hold this detector's frames. Check the geometry's `data` and `dim` lines."
                )
            written = written_parts(dataset, dataset.ndim > axes.rank)
            if after_absent:  # Only a file that is there can say how many frames those before it hold.
                if (lowest := np.ravel(dataset.attrs.get("image_nr_low", 0))[0]) > place:
                    self.count = int(lowest) - 1
                elif not self.stacks and place < len(names) - 1:
                    self.count = place * max(per_file, written.count)
            after_absent = False
            self.stacks.append(Stack(name, self.count, written))
            self.absent |= {source: self.count + first for source, first in written.absent.items()}
            self.cut_short = written.cut_short or written.count < per_file
            present.append(
                self.count + np.flatnonzero(written.frames(axes.channel) & _good(file, name, written))
            )
            per_file, self.count = max(per_file, written.count), self.count + written.count
        self.events = np.concatenate([np.zeros(0, np.int64), *present])

    @property
    def stored_shape(self) -> tuple[int, ...]:
        """The shape of one frame, without a channel axis."""
        return self.stacks[0].written.frame_shape[self.axes.channel is not None :]

    @property
    def shape(self) -> tuple[int, int]:
        return int(np.prod(self.stored_shape[:-1])), self.stored_shape[-1]

    def stopped_before_absent_files(self) -> bool:
        """Whether the files show that the run ended before it came to those that are absent."""
        return self.cut_short and len(self.events) > 0 and min(self.absent.values()) > self.events[-1]

    def drop_empty_end(self, file: Any) -> None:
        """Space may be set aside for frames that then never come, and those hold only the fill value."""
        backwards = self.events[::-1]
        for n_empty, ((stack, _), (frame, unwritten)) in enumerate(
            zip(self.places(backwards), self.read(file, backwards), strict=True)
        ):
            pixels = frame[~unwritten]
            if pixels.any() and not np.isnan(pixels).all() and (pixels != file[stack.name].fillvalue).any():
                self.events = self.events[: len(self.events) - n_empty]
                self.cut_short |= n_empty > 0
                return

    def places(self, events: Array) -> Iterator[tuple[Stack, int]]:
        numbers = np.searchsorted([stack.first for stack in self.stacks], events, side="right") - 1
        for event, number in zip(events.tolist(), numbers.tolist(), strict=True):
            yield self.stacks[number], event - self.stacks[number].first

    def read(self, file: Any, events: Array) -> Iterator[tuple[Array, Array]]:
        """Each frame in the type that the detector wrote, and its pixels that were never written."""
        opened, dataset, outside = None, None, np.zeros(0, bool)
        known: list[Region] | None = None
        for stack, number in self.places(events):
            if stack is not opened:
                opened, dataset, known = stack, file[stack.name], None
            if (regions := stack.written.regions_of(number)) != known:
                known, outside = regions, self.axes.flat(stack.written.outside(regions))
            yield self.axes.read(dataset, number).astype(stack.written.dtype, copy=False), outside

    def beside_frames(self, file: Any, name: str, events: Array) -> Array | None:
        """The values of a dataset that lies beside the frames, with a row for each."""
        found = [_beside(file, stack.name, name, stack.written) for stack in self.stacks]
        if any(values is None for values in found):
            return None
        rows = {
            stack.name: values for stack, values in zip(self.stacks, found, strict=True) if values is not None
        }
        return np.array([rows[stack.name][number] for stack, number in self.places(events)])


def _beside(file: Any, frames: str, name: str, written: Written) -> Array | None:
    dataset = file.get(f"{frames.rpartition('/')[0]}/{name}")
    if dataset is None or not written.count or dataset.shape[:1] != (written.count,):
        return None
    return np.asarray(dataset[()]).reshape(written.count, -1)


def _good(file: Any, frames: str, written: Written) -> Array:
    """SwissFEL marks the frames that did not arrive whole."""
    marks = _beside(file, frames, "is_good_frame", written)
    return np.ones(written.count, bool) if marks is None else np.asarray(marks.all(axis=1))
