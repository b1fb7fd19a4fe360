"""The shots' own values and the beam monitor, from the HDF5 files that a replay sends."""

import posixpath
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

import numpy as np

from beamloop.adapters.export.cxi import MONITOR, VALUES
from beamloop.adapters.files import FrameFile
from beamloop.adapters.files.geometry_paths import places_of
from beamloop.adapters.files.hdf5_file import opened
from beamloop.errors import InputError
from beamloop.model.value_names import PULSE_ID, ValueType, require_name
from beamloop.model.values import pack_values
from beamloop.science.geometry import Geometry
from beamloop.science.reduction.photons import Array

_OUR_GROUPS = VALUES, "/entry/values"  # In an export's CXI files and NXmx masters.


def parse_places(options: Sequence[str]) -> dict[str, str]:
    """Each option is NAME=/path/of/a/dataset."""
    places = {}
    for option in options:
        name, _, places[name] = option.partition("=")
        if not places[name]:
            raise InputError(
                f"{option!r} names no dataset. Write it like --value delay_ps=/LCLS/timeToolDelay."
            )
        if name != "monitor":
            require_name(name)
    return places


def with_values(file: FrameFile, places: Mapping[str, str], geometry: Geometry | None) -> FrameFile:
    """With the values at these `places`, those of our own exports, and pulse ids beside the frames, as at SwissFEL."""
    if not file.is_hdf5:
        if places:
            raise InputError(f"--value names datasets of HDF5 files, and {file.path} is none.")
        return file
    with opened(file.path) as source:
        usual = {name: f"{group}/{name}" for group in _OUR_GROUPS for name in source.get(group, ())}
        beside = posixpath.dirname(geometry.dataset or "" if geometry else "")
        values = {**file.values}
        for name, path in ({"monitor": MONITOR, PULSE_ID: f"{beside}/{PULSE_ID}"} | usual).items():
            with suppress(InputError):
                values[name] = _column(source, name, path, file, geometry)
        values |= {name: _column(source, name, path, file, geometry) for name, path in places.items()}
    return replace(file, monitor=values.pop("monitor", np.nan), values=values)


def declared_for(files: Sequence[FrameFile]) -> dict[str, ValueType]:
    columns = [it for file in files for it in file.values.items()]
    floats = {name for name, column in columns if column.dtype.kind == "f"}
    return {name: "float" if name in floats else "int" for name, _ in columns}


def _column(source: Any, name: str, path: str, file: FrameFile, geometry: Geometry | None) -> Array:
    """A `%` in the path stands for each shot's group. A group or file of one frame may hold a scalar."""
    parts = []
    for own, rows in places_of(path, geometry, file.stacks, file.events):
        shape = getattr(dataset := source.get(own), "shape", None)
        if shape is None or shape[1:] not in ((), (1,)) or dataset.size <= rows.max(initial=-1):
            raise InputError(f"{file.path} has no dataset {own} with a number for each frame.")
        parts.append(np.asarray(dataset[()]).reshape(-1)[rows])
    column = np.concatenate(parts)
    pack_values(
        file.events, {"beam_monitor" if name == "monitor" else name: column}
    )  # It refuses what does not fit.
    return column
