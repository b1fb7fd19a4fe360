"""A JUNGFRAU's HDF5 files, as slsReceiver writes them: NAME_master_I.h5, and NAME_dPORT_fF_I.h5 beside it.

The master's virtual dataset serves only to find each port's files, and its place in the frame. Its pixels cannot be
used: it joins the ports record by record, it lacks the last frames if the first port discarded any, and HDF5 cannot
read it where a port's file is longer than the master expects.
"""

import re
from collections.abc import Collection, Iterator
from dataclasses import replace
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from beamloop.adapters.files import nexus
from beamloop.adapters.files.fields import Fields
from beamloop.adapters.files.frame_file import FrameFile
from beamloop.adapters.files.hdf5_file import opened
from beamloop.adapters.files.sls_ports import (
    COLUMNS,
    HEADER,
    JUNGFRAU,
    MODULE_ROWS,
    PORT_SHAPES,
    Layout,
    Port,
    absent_port,
    cropped,
    joined_ports,
    numbered_files,
)
from beamloop.errors import InputError, require
from beamloop.science.geometry import Geometry
from beamloop.science.lost_packets import ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

_TYPE, _SETTINGS = "detector type", "detector specific 3|debug"
_NUMBER_FIELDS = {
    "number": "frame number",
    "bunch": "detector specific 1|bunch id",
    "ticks": "timestamp",
    "settings": _SETTINGS,
    "type": _TYPE,
}
_PORT_FILE = re.compile(r"(?P<prefix>.*_d(?P<port>\d+)_f)\d+(?P<suffix>_\d+\.h5)")


class _Source(NamedTuple):
    """Where one port's records lie in one file."""

    path: Path
    group: str = "/"
    column: int = 0  # Of the header fields.
    area: tuple[slice, slice] = slice(None), slice(None)  # Of each image.


def open_sls_hdf5(
    path: Path, file: Any, geometry: Geometry | None, skip_absent: bool, ignored: Collection[str]
) -> FrameFile | None:
    """None for any other kind of file. Raises `InputError` if the file was cropped, or lacks a port."""
    group = file.get("entry/data", file)
    if not nexus.is_group(group) or _TYPE in ignored:
        return None
    if f"{_TYPE}_0" in group:  # Each of several regions has its own datasets.
        raise cropped(path)
    master = Fields([file.get("entry/instrument/detector")], ())
    if (types := group.get(_TYPE)) is None or "data" not in group or not _is_jungfrau(types, master):
        return None
    images = group["data"]
    named = file.get(geometry.dataset, images) if geometry and geometry.dataset else images
    if images.dtype != np.uint16 or named != images:
        return None  # Somebody has put corrected frames in its place, or beside it.
    if geometry and geometry.maps_in_data_files():
        raise InputError(
            f"The geometry looks for a mask or saturation map in {path}, but slsReceiver's files have none. Name a "
            "file with `mask_file` or `saturation_map_file`, or remove those lines."
        )
    n_ports = types.shape[1] if types.ndim > 1 else 1
    layout = _layout(path, images, n_ports, master)
    if first_files := _first_files(images, n_ports):
        folder = Path(images.file.filename).parent
        sources = [_files_of_port(path, folder / name, skip_absent) for name in first_files]
    else:
        sources = [[source] for source in _parts_of_images(images, layout)]
    ports = [_read_port(own, layout.port_rows) for own in sources]
    if (
        not geometry or geometry.shape[1] <= COLUMNS
    ):  # Only a geometry that is so wide keeps them side by side.
        layout = layout._replace(ports_across=1)
    has_settings = Fields([group], ()).first(_SETTINGS) is not None
    return replace(joined_ports(path, ports, layout, has_settings), sign_of_stages=_TYPE)


def _is_jungfrau(types: Any, master: Fields) -> bool:
    if (name := master.first("Detector Type")) is not None:
        return nexus.texts(name) == ["Jungfrau"]
    if not types.is_virtual:
        return bool((types[()] == JUNGFRAU).any())
    folder = Path(types.file.filename).parent
    paths = (folder / Path(mapping.file_name).name for mapping in types.virtual_sources())
    if (first := next(filter(Path.is_file, paths), None)) is None:
        return False
    with opened(first) as file:
        return bool((file[_TYPE][()] == JUNGFRAU).any())


def _layout(path: Path, images: Any, n_ports: int, master: Fields) -> Layout:
    rows, columns = images.shape[-2:]
    across = columns // COLUMNS
    port_shape = (rows * across / n_ports, columns / max(across, 1))
    # A region of interest may have the shape of whole ports. Only the master of version 10 then tells.
    ports, pixels = master.first("Geometry"), master.first("Pixels")
    whole = (rows, columns)
    if ports is not None and pixels is not None:
        whole = ports["y"] * pixels["y"], ports["x"] * pixels["x"]
    if port_shape not in PORT_SHAPES or whole != (rows, columns):
        raise cropped(path)
    rows_read = master.highest("Number of [Rr]ows") or [MODULE_ROWS]
    return Layout(int(port_shape[0]), int(rows_read[0]), across)


def _first_files(images: Any, n_ports: int) -> list[str]:
    """The name of each port's first file. There are none if `images` holds the pixels itself."""
    run, is_virtual_file, index = Path(images.file.filename).name.rpartition("_virtual_")
    if is_virtual_file and not len(images):  # The first port caught nothing, so the dataset names no file.
        return [f"{run}_d{port}_f0_{index}" for port in range(n_ports)]
    first_files = dict[tuple[int, int], str]()
    for mapping in images.virtual_sources() if images.is_virtual else ():
        _, row, column = mapping.vspace.get_select_bounds()[0]
        first_files.setdefault((column, row), Path(mapping.file_name).name)
    return [name for _, name in sorted(first_files.items())]


def _files_of_port(path: Path, first: Path, skip_absent: bool) -> list[_Source]:
    """A port may have more files than the virtual dataset names, since that follows the first port."""
    if not (parts := _PORT_FILE.fullmatch(first.name)):
        raise InputError(f"{path} keeps frames in {first.name}, which is not a name that slsReceiver gives.")
    paths = numbered_files(first.parent, parts["prefix"], parts["suffix"])
    if not paths and not skip_absent:
        raise absent_port(path, int(parts["port"]))
    return [_Source(own) for own in paths]


def _parts_of_images(images: Any, layout: Layout) -> Iterator[_Source]:
    """The file of a single port, or a copy of a master into which all ports' data were put."""
    down = images.shape[-2] // layout.port_rows
    for port in range(down * layout.ports_across):
        top, left = port % down * layout.port_rows, port // down * COLUMNS
        area = slice(top, top + layout.port_rows), slice(left, left + COLUMNS)
        yield _Source(Path(images.file.filename), images.parent.name, port, area)


def _read_port(sources: list[_Source], port_rows: int) -> Port:
    headers, places = [np.zeros(0, HEADER)], list[tuple[_Source, int]]()
    for source in sources:
        with opened(source.path) as file:
            own = _headers(Fields([file[source.group]], ()), source, port_rows // ROWS_A_PACKET)
            if file[source.group]["data"][(slice(0), *source.area)].shape[1:] != (port_rows, COLUMNS):
                raise cropped(source.path)
        written = np.flatnonzero(own["type"] == JUNGFRAU)  # A discarded frame leaves its record empty.
        headers.append(own[written])
        places += [(source, record) for record in written.tolist()]
    return Port(np.concatenate(headers, dtype=HEADER), partial(_pixels, places))


def _headers(fields: Fields, source: _Source, n_packets: int) -> Array:
    def column(values: Array) -> Array:
        return values if values.ndim == 1 else values[:, source.column]

    counts = column(fields.first("packets caught")[()])
    headers = np.zeros(len(counts), HEADER)
    for name, pattern in _NUMBER_FIELDS.items():
        if (dataset := fields.first(pattern)) is not None:
            headers[name] = column(dataset[()])
    if (counts[headers["type"] == JUNGFRAU] > n_packets).any():
        raise cropped(source.path)
    if (masks := fields.first("packets caught bit mask")) is None:
        headers["caught"][counts == n_packets] = 0xFF  # Nothing says which of the others' rows are sound.
    else:
        # They are stored as text, and any conversion would end each at its first zero byte.
        bits, everything = np.zeros(masks.shape, masks.dtype), require("h5py", "files").h5s.ALL
        masks.id.read(everything, everything, bits, masks.id.get_type())
        headers["caught"] = np.frombuffer(column(bits).tobytes(), np.uint8).reshape(len(headers), -1)
    return headers


def _pixels(places: list[tuple[_Source, int]], records: Array) -> Iterator[Array]:
    for source, own in groupby((places[record] for record in records), lambda place: place[0]):
        with opened(source.path) as file:
            images = file[source.group]["data"]
            for _, record in own:
                yield images[(record, *source.area)]
