"""A JUNGFRAU's raw files, as slsReceiver writes them: NAME_master_I.json, and NAME_dPORT_fF_I.raw beside it.

The ports are stacked along the rows.
"""

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from beamloop.adapters.files.frame_file import FrameFile
from beamloop.adapters.files.sls_ports import (
    HEADER,
    JUNGFRAU,
    MODULE_ROWS,
    PORT_SHAPES,
    Layout,
    Port,
    absent_port,
    cropped,
    has_packets,
    joined_ports,
    numbered_files,
)
from beamloop.errors import InputError
from beamloop.science.reduction.photons import Array

_NO_ROI = -1, 0xFFFFFFFF
_Rows = Annotated[int, msgspec.Meta(ge=1, le=MODULE_ROWS)]


class _Pair(msgspec.Struct):
    x: Annotated[int, msgspec.Meta(ge=1, le=1024)]
    y: Annotated[int, msgspec.Meta(ge=1, le=1024)]


class _Master(msgspec.Struct):
    """slsDetectorPackage 10 renamed two keys."""

    detector: str = msgspec.field(name="Detector Type")
    ports: _Pair = msgspec.field(name="Geometry")
    pixels: _Pair = msgspec.field(name="Pixels")
    rois: list[dict[str, int]] = msgspec.field(name="Receiver Rois", default=[])
    roi_before_10: dict[str, int] = msgspec.field(name="Receiver Roi", default={})
    rows_read: _Rows = msgspec.field(name="Number of Rows", default=MODULE_ROWS)
    rows_read_before_10: _Rows = msgspec.field(name="Number of rows", default=MODULE_ROWS)

    @property
    def is_cropped(self) -> bool:
        whole = {
            "xmin": 0,
            "xmax": self.ports.x * self.pixels.x - 1,
            "ymin": 0,
            "ymax": self.ports.y * self.pixels.y - 1,
        }
        return any(
            roi.get("xmin", -1) not in _NO_ROI and roi != whole for roi in (self.roi_before_10, *self.rois)
        )


def open_sls_raw(path: Path, skip_absent: bool) -> FrameFile:
    """`path` is the master. With `skip_absent`, a port that has no files is masked. Raises `InputError`."""
    master, ports = _read_master(path), []
    name, _, index = path.stem.rpartition("_master_")
    for port in range(master.ports.x * master.ports.y):
        paths = numbered_files(path.parent, f"{name}_d{port}_f", f"_{index}.raw")
        if not paths and not skip_absent:
            raise absent_port(path, port)
        ports.append(_read_port(paths, master.pixels.x * master.pixels.y))
    rows_read = min(master.rows_read, master.rows_read_before_10)
    return joined_ports(path, ports, Layout(master.pixels.y, rows_read))


def _read_master(path: Path) -> _Master:
    try:
        master = msgspec.json.decode(path.read_bytes(), type=_Master)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise InputError(f"Cannot read {path} as slsReceiver's NAME_master_0.json: {error}.") from None
    if master.detector.lower() != "jungfrau" or (master.pixels.y, master.pixels.x) not in PORT_SHAPES:
        raise InputError(
            f"{path} is of a {master.detector} with ports of {master.pixels.y} x {master.pixels.x} pixels. Only a "
            "JUNGFRAU's raw files can be read."
        )
    if master.is_cropped:
        raise cropped(path)
    return master


def _read_port(paths: list[Path], n_pixels: int) -> Port:
    record_bytes = HEADER.itemsize + 2 * n_pixels
    raw, places = bytearray(), list[tuple[Path, int]]()  # Each record's file, and the offset of its pixels.
    for path in paths:
        try:
            with path.open("rb", buffering=0) as file:
                for offset in range(0, path.stat().st_size - HEADER.itemsize + 1, record_bytes):
                    file.seek(offset)
                    raw += file.read(HEADER.itemsize)
                    places.append((path, file.tell()))
                if path.stat().st_size % record_bytes >= HEADER.itemsize:  # Its last record was cut short.
                    raw[-64:] = bytes(64)
        except OSError as error:
            raise InputError(f"Cannot read {path}: {error.strerror}.") from None
    headers = np.frombuffer(raw, HEADER)
    # Users may set the row and column, and files are in the order of `hostname` all the same.
    position, from_detector = headers[["row", "column"]], has_packets(headers)
    wrong = headers["type"] != JUNGFRAU
    wrong[from_detector] |= position[from_detector] != position[from_detector][:1]
    if wrong.any():
        raise InputError(
            f"{places[wrong.argmax()][0]} has a frame that is not from the JUNGFRAU port of its first. The "
            "file is damaged or cropped."
        )
    return Port(headers, partial(_pixels, places, n_pixels))


def _pixels(places: list[tuple[Path, int]], n_pixels: int, records: Array) -> Iterator[Array]:
    for record in records:
        path, offset = places[record]
        try:
            pixels = np.fromfile(path, "<u2", n_pixels, offset=offset).reshape(n_pixels)
        except (OSError, ValueError) as error:
            raise InputError(f"{path} changed while it was being read ({error}).") from None
        yield pixels
