"""Frames in HDF5 files: CXI, NXmx masters, and any layout that a geometry's `data` line points to."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np

from beamloop.adapters.files import nxmx
from beamloop.adapters.files.frame_file import FrameFile, flagged
from beamloop.errors import InputError, require
from beamloop.science.geometry import Geometry
from beamloop.science.geometry.layout import HeaderValue
from beamloop.science.geometry.panel import MaskSource
from beamloop.science.masks import failing
from beamloop.science.photons import Array

_USUAL_PLACES = ("/entry/data/data", "/entry_1/data_1/data", "/data/data")


def open_hdf5(path: Path, geometry: Geometry | None) -> FrameFile:
    n_slabs = geometry.n_slabs if geometry else 1
    if geometry:
        geometry.require_usual_axes()
    with _opened(path) as file:
        names = _datasets(file, geometry)
        counts = [_count(file[name], n_slabs) for name in names]
        shape: tuple[int, int] = file[names[0]].shape[-2:]
        distance = geometry.distance_header if geometry else None
        photon = geometry.photon_header if geometry else None
        # What the geometry states or points to comes first; the NXmx headers only fill in.
        known_mm, known_ev = (geometry.distance_mm, geometry.photon_ev) if geometry else (None, None)
        distance_mm = known_mm or (_header(file, distance) if distance else nxmx.distance_mm(file))
        photon_ev = known_ev or (_header(file, photon) if photon else nxmx.photon_ev(file))
        per_frame = [np.broadcast_to(values, sum(counts)) for values in (distance_mm, photon_ev)]

    def frames() -> Iterator[Array]:
        with _opened(path) as file:
            always_bad, saturation = nxmx.bad_pixels(file), nxmx.saturation(file)
            maps = None
            for name, count in zip(names, counts, strict=True):
                dataset = file[name]
                for number in range(count):
                    frame = _frame(dataset, number, n_slabs)
                    bad = frame > saturation
                    if always_bad is not None:
                        bad |= always_bad.reshape(frame.shape)
                    if geometry and geometry.shape == frame.shape:
                        maps = maps or [_Map(file, geometry, it) for it in geometry.maps_in_data_files()]
                        for one in maps:
                            bad |= one.fails(number, frame)
                    yield flagged(frame, bad)

    def own_geometry() -> Geometry:
        with _opened(path) as file:
            return nxmx.geometry(file, shape)

    return FrameFile(path, per_frame[0], per_frame[1], frames, own_geometry)


@contextmanager
def _opened(path: Path) -> Iterator[Any]:
    h5py = require("h5py", "files")
    require("hdf5plugin", "files")
    try:
        with h5py.File(path, "r") as file:
            yield file
    except InputError:
        raise
    except (OSError, KeyError, ValueError, TypeError, IndexError, AttributeError) as error:
        raise InputError(
            f"Cannot read {path}: {error}. Check that it is whole, that the data files it points to lie "
            "beside it, and that the geometry is the right one."
        ) from None


def _datasets(file: Any, geometry: Geometry | None) -> list[str]:
    wanted = geometry.dataset if geometry else None
    names = _matching(file, wanted) if wanted else []
    linked = [
        f"/entry/data/{name}" for name in sorted(file.get("/entry/data", ())) if name.startswith("data_")
    ]
    if not (names := names or [name for name in _USUAL_PLACES if name in file][:1] or linked):
        raise InputError(
            f"{file.filename} has no frames in {wanted or ', '.join(_USUAL_PLACES)}. "
            "Say where they are with a `data = /path` line in the geometry."
        )
    for name in names:
        _check_sources(file, name)
    return names


def _matching(file: Any, pattern: str) -> list[str]:
    """`%` stands for every member of a group."""
    group, wildcard, rest = pattern.partition("/%")
    if not wildcard:
        return [pattern] if pattern in file else []
    members = sorted(file.get(group or "/", ()))
    return [name for member in members for name in _matching(file, f"{group}/{member}{rest}")]


def _check_sources(file: Any, name: str) -> None:
    """HDF5 reads a virtual dataset's absent files as zeros, which would pass for blank frames."""
    dataset = file.get(name)
    if dataset is None:
        needed = {file.get(name, getlink=True).filename}
    else:
        needed = (
            {source.file_name for source in dataset.virtual_sources()} - {"."}
            if dataset.is_virtual
            else set()
        )
    for source in sorted(needed):
        if not (Path(file.filename).parent / source).exists():
            raise InputError(f"{file.filename} keeps frames in {source}, which is absent. Put it beside it.")


def _count(dataset: Any, n_slabs: int) -> int:
    return int(dataset.shape[0]) if dataset.ndim > (3 if n_slabs > 1 else 2) else 1


def _frame(dataset: Any, number: int, n_slabs: int) -> Array:
    """Modules are stacked along the rows. Of several channels, the first counts."""
    frame_axes = 3 if n_slabs > 1 else 2
    frame: Array = dataset[(number, 0)[: dataset.ndim - frame_axes]]
    return frame.reshape(-1, frame.shape[-1])


def _header(file: Any, header: HeaderValue) -> Array:
    return header.convert(np.ravel(file[header.path][()])) if header.path in file else np.array([np.nan])


class _Map:
    """One of the geometry's masks or saturation maps in the data file: for all frames, or with an image for each."""

    def __init__(self, file: Any, geometry: Geometry, source: Any) -> None:
        if source.dataset not in file:
            kind = "mask" if isinstance(source, MaskSource) else "saturation_map"
            raise InputError(
                f"The geometry names the {kind} {source.dataset}, which {file.filename} lacks. "
                f"Correct or remove the geometry's {kind} lines."
            )
        self._source, self._dataset, self._n_slabs = source, file[source.dataset], geometry.n_slabs
        self._varies = self._dataset.ndim > (3 if geometry.n_slabs > 1 else 2)
        self._values: Array | None = None
        self._applies = np.zeros(geometry.shape, np.bool_)
        for panel in geometry.panels:
            self._applies[panel.area] = source in (*panel.masks, panel.saturation)

    def fails(self, number: int, frame: Array) -> Array:
        is_mask = isinstance(self._source, MaskSource)
        if self._varies or self._values is None:
            values = _frame(self._dataset, number, self._n_slabs)
            self._values = failing(values, self._source) if is_mask else values
        return np.asarray(self._applies & (self._values if is_mask else frame > self._values))
