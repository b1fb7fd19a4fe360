"""What a geometry points to in a data file: frames, header values, masks and saturation maps.

In any of these paths, `%` stands for the name of a shot's group.
"""

import re
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from beamloop.adapters.files import nexus
from beamloop.adapters.files.series import Series, Stack
from beamloop.errors import InputError
from beamloop.science.geometry import Geometry
from beamloop.science.geometry.layout import HeaderValue
from beamloop.science.geometry.panel import MapSource, MaskSource
from beamloop.science.reduction.masks import (
    CHECK_THE_BITS,
    failing,
    panel_pixels,
    require_enough,
    require_frame_shape,
)
from beamloop.science.reduction.photons import Array


def matching(file: Any, pattern: str) -> list[str]:
    """The datasets of images that a path fits, with shot 9 before shot 10. Broken links are among them."""
    path, wildcard, rest = pattern.partition("/%")
    if not wildcard:
        return [pattern] if pattern in file and not nexus.is_group(file.get(pattern)) else []
    if not nexus.is_group(group := file.get(path or "/")):
        return []
    members = sorted(group, key=lambda name: re.sub(r"\d+", lambda digits: digits[0].zfill(24), name))
    names = [name for member in members for name in matching(file, f"{path}/{member}{rest}")]
    return [name for name in names if getattr(file.get(name), "ndim", 2) >= 2]


def header_values(file: Any, geometry: Geometry, header: HeaderValue, series: Series, events: Array) -> Array:
    def stored(path: str, numbers: Array) -> Array:
        values = nexus.for_events(nexus.numbers(file.get(path)), numbers, path)
        return np.broadcast_to(header.convert(values), len(numbers))

    if "%" not in header.path and file.get(header.path) is None:
        raise InputError(f"It has no {header.path}.")
    return np.concatenate(
        [stored(*place) for place in places_of(header.path, geometry, series.stacks, events)]
    )


def places_of(
    path: str, geometry: Geometry | None, stacks: Sequence[Stack], events: Array
) -> Iterator[tuple[str, Array]]:
    """The datasets that a path names for these frames, each with the rows of those frames."""
    if "%" not in path or not (geometry and stacks):
        yield path, events
        return
    for stack in stacks:
        start, stop = np.searchsorted(events, (stack.first, stack.first + stack.written.count))
        yield _for_shot(path, geometry, stack), events[start:stop] - stack.first


def named_masks(file: Any, geometry: Geometry | None, stack: Stack) -> list[Any]:
    """The datasets of this file that the geometry names as masks of a stack."""
    if geometry is None:
        return []
    paths = {source.dataset for panel in geometry.panels for source in panel.masks}
    return [file.get(_for_shot(path, geometry, stack)) for path in paths]


def _for_shot(path: str, geometry: Geometry, stack: Stack) -> str:
    for wanted, found in zip((geometry.dataset or "").split("/"), stack.name.split("/"), strict=False):
        if wanted == "%":
            path = path.replace("%", found, 1)
    return path


class DataFileMaps:
    """The geometry's masks and saturation maps in the data file: for all frames, or with an image for each."""

    def __init__(self, file: Any, geometry: Geometry, series: Series) -> None:
        self._file, self._geometry = file, geometry
        self._applies: dict[MapSource, Array] = {}
        self._fixed: dict[MapSource, Array] = {}
        self._least_hidden: dict[MapSource, Array] = {}
        self._last = series.events[-1]
        for source in geometry.maps_in_data_files() if geometry.shape == series.shape else ():
            self._applies[source] = np.zeros(geometry.shape, np.bool_)
            for panel in geometry.panels:
                self._applies[source][panel.area] = source in (*panel.masks, panel.saturation)

    def failing(self, stack: Stack, number: int, frame: Array) -> Array | None:
        bad = None
        for source, applies in self._applies.items():
            values = self._fixed[source] if source in self._fixed else self._read(source, stack, number)
            fails = applies & (values if isinstance(source, MaskSource) else frame > values)
            bad = fails if bad is None else bad | fails
        return bad

    def _read(self, source: MapSource, stack: Stack, number: int) -> Array:
        path, of_shot = _for_shot(source.dataset, self._geometry, stack), "%" in source.dataset
        if (dataset := self._file.get(path)) is None:
            kind = "mask" if isinstance(source, MaskSource) else "saturation_map"
            raise InputError(
                f"The geometry names the {kind} {path}, which {self._file.filename} lacks. "
                f"Correct or remove the geometry's {kind} lines."
            )
        varies = dataset.size > self._applies[source].size
        values = dataset[number if of_shot else stack.first + number] if varies else dataset[()]
        values = values.reshape(-1, values.shape[-1])[: self._geometry.shape[0]]
        where = f"{path} in {self._file.filename}"
        require_frame_shape(values, self._geometry.shape, where)
        values = failing(values, source) if isinstance(source, MaskSource) else values
        if isinstance(source, MaskSource):
            # One frame may have lost most of its modules, but not every frame.
            self._least_hidden[source] = self._least_hidden.get(source, values) & values
            if not (varies or of_shot) or stack.first + number == self._last:
                require_enough(
                    self._least_hidden[source][panel_pixels(self._geometry)], where, CHECK_THE_BITS
                )
        if not (varies or of_shot):
            self._fixed[source] = values
        return np.asarray(values)
