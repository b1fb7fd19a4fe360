"""Which parts of an HDF5 dataset were ever written.

HDF5 reads the rest as a fill value, without an error, so a frame that was never taken would pass for a blank.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from beamloop.errors import InputError, require
from beamloop.science.reduction.photons import Array

_DEEPEST = 8  # Virtual datasets within virtual datasets.

Region = tuple[tuple[int, ...] | range, ...]
"""The indices along each axis of a frame."""


@dataclass
class Written:
    """For each region of a frame, the frames in which it was written."""

    count: int
    frame_shape: tuple[int, ...]
    dtype: np.dtype[Any]  # As the detector wrote the pixels. A virtual dataset may declare a wider type.
    regions: dict[Region, Array] = field(default_factory=dict)
    absent: dict[str, int] = field(
        default_factory=dict
    )  # Files, each with the first frame that it would hold.
    cut_short: bool = False  # A file that is present holds fewer frames than were planned for it.

    def add(self, region: Region, frames: Array | slice) -> None:
        if region not in self.regions:
            self.regions[region] = np.zeros(self.count, bool)
        self.regions[region][frames] = True

    def frames(self, channel: int | None = None) -> Array:
        """True for a frame of which any part was written."""
        written = np.zeros(self.count, bool)
        for region, frames in self.regions.items():
            if channel is None or channel in region[0]:
                written |= frames
        return written

    def regions_of(self, number: int) -> list[Region]:
        return [region for region, frames in self.regions.items() if frames[number]]

    def outside(self, regions: list[Region]) -> Array:
        """True for the pixels that lie in none of these regions."""
        outside = np.ones(self.frame_shape, bool)
        for region in regions:
            if all(isinstance(axis, range) for axis in region):
                outside[tuple(slice(axis[0], axis[-1] + 1) for axis in region)] = False
            else:
                outside[np.ix_(*region)] = False
        return outside


def written_parts(dataset: Any, is_stack: bool, depth: int = 0) -> Written:
    """A dataset that is not a stack counts as one frame."""
    shape = dataset.shape if is_stack else (1, *dataset.shape)
    written = Written(shape[0], shape[1:], dataset.dtype)
    whole = tuple(map(range, shape[1:]))
    if dataset.is_virtual:
        if depth == _DEEPEST:
            raise InputError(
                f"The virtual dataset {dataset.name} in {dataset.file.filename} refers to itself."
            )
        _add_sources(written, dataset, is_stack, depth)
        return written
    if dataset.chunks and dataset.id.get_num_chunks() < math.prod(
        -(-length // step) for length, step in zip(dataset.shape, dataset.chunks, strict=True)
    ):

        def add(chunk: Any) -> None:
            spans = zip(chunk.chunk_offset, dataset.chunks, dataset.shape, strict=True)
            axes = [range(start, min(start + step, length)) for start, step, length in spans]
            frames = axes.pop(0) if is_stack else range(1)
            written.add(tuple(axes), slice(frames.start, frames.stop))

        dataset.id.chunk_iter(add)
    elif dataset.external or dataset.id.get_storage_size():
        written.add(whole, slice(None))
    written.cut_short = not written.frames().all()
    return written


def linked_file(group: Any, name: str) -> str | None:
    """The other file that a broken link on this path leads to."""
    parts = name.split("/")
    for end in range(1, len(parts) + 1):
        if (path := "/".join(parts[:end])) and group.get(path) is None:
            link = group.get(path, getlink=True)
            if hasattr(link, "filename"):
                return str(link.filename)
            soft = getattr(link, "path", path)
            return linked_file(group[path.rpartition("/")[0] or "."], soft) if soft != path else None
    return None


def _add_sources(written: Written, dataset: Any, is_stack: bool, depth: int) -> None:
    types, sources = [], dict[tuple[str, str], Written | str]()
    for mapping in dataset.virtual_sources():
        axes = _selected(mapping.vspace, dataset.shape)
        n_values = math.prod(map(len, axes))
        frames = axes.pop(0) if is_stack else np.arange(1)
        if not n_values:
            continue
        region = tuple(range(it[0], it[-1] + 1) if it[-1] - it[0] < len(it) else tuple(it) for it in axes)
        if (
            "%b" in mapping.file_name + mapping.dset_name
        ):  # HDF5 ends such a dataset at the first absent file.
            written.add(region, frames)
            continue
        if (key := (mapping.file_name.replace("%%", "%"), mapping.dset_name)) not in sources:
            with _source_file(dataset.file, key[0]) as file:
                if file is None or (found := file.get(key[1])) is None:
                    sources[key] = (file and linked_file(file, key[1])) or key[0 if file is None else 1]
                else:
                    sources[key] = written_parts(found, found.ndim > 0, depth + 1)
        if isinstance(source := sources[key], str):
            written.absent[source] = min(written.absent.get(source, written.count), int(frames[0]))
            continue
        present = _present(source, mapping.src_space, n_values, len(frames))
        written.add(region, frames[present])
        written.absent |= dict.fromkeys(source.absent, int(frames[present.argmin()]))
        written.cut_short |= source.cut_short if source.absent else not present.all()
        types.append(source.dtype)
    if types and np.can_cast(narrow := np.result_type(*types), dataset.dtype):
        written.dtype = narrow


def _present(source: Written, space: Any, n_values: int, n_frames: int) -> Array:
    """For each frame of a mapping, whether its source holds it."""
    inner = [len(axis) for axis in _selected(space, (1, *source.frame_shape))[1:]]
    n_planned = max(n_values // max(math.prod(inner), 1), 1)
    planned = _selected(space, (source.count, *source.frame_shape))[0][:n_planned]
    held = np.zeros(n_planned, bool)
    held[: len(planned)] = source.frames()[planned]
    if n_planned % n_frames == 0:
        return np.asarray(held.reshape(n_frames, -1).all(axis=1))
    return np.asarray(held[np.arange(n_frames) * n_planned // n_frames])


def _selected(space: Any, shape: tuple[int, ...]) -> list[Array]:
    """The indices that a selection covers along each axis, as far as they lie within `shape`."""
    h5s = require("h5py", "files").h5s
    if space.get_select_type() != h5s.SEL_HYPERSLABS or len(space.shape) != len(shape):
        return [np.arange(length) for length in shape]
    if not space.is_regular_hyperslab():
        blocks = space.get_select_hyper_blocklist().astype(np.int64)
        return [
            np.unique(
                np.concatenate([np.arange(low, min(high + 1, length)) for low, high in blocks[:, :, axis]])
            )
            for axis, length in enumerate(shape)
        ]
    axes = []
    for start, stride, count, block, length in zip(*space.get_regular_hyperslab(), shape, strict=True):
        starts = np.arange(start, min(start + stride * count, length), stride)
        indices = (starts[:, None] + np.arange(min(block, length))).ravel()
        axes.append(indices[indices < length])
    return axes


@contextmanager
def _source_file(master: Any, name: str) -> Iterator[Any]:
    """Looks where HDF5 does. None if the file is absent."""
    relative = Path(name).name if Path(name).is_absolute() else name
    here = Path(master.filename)
    places = here.parent / name, here.parent / relative, Path(relative), here.resolve().parent / relative
    if name == ".":
        yield master
    elif (path := next((place for place in places if place.is_file()), None)) is None:
        yield None
    else:
        try:
            file = require("h5py", "files").File(path, "r", swmr=True)
        except OSError as error:
            raise InputError(f"Cannot read the data file {path}: {error}. Check that it is whole.") from None
        with file:
            yield file
