"""A JUNGFRAU's raw files, as slsReceiver writes them: NAME_master_I.json, and NAME_dPORT_fF_I.raw beside it.

Ports are joined by frame number, and stacked along the rows. Pixels that were not caught get a word that is no count.
"""

import glob
import re
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Annotated, NamedTuple, NoReturn

import msgspec
import numpy as np

from beamloop.adapters.files.frame_file import FrameFile
from beamloop.adapters.files.headers import Header
from beamloop.adapters.files.jungfrau import high_gain_of, storage_cells_of
from beamloop.adapters.files.sls_numbering import Numbering
from beamloop.errors import InputError
from beamloop.science.jungfrau_settings import SETTING_BITS
from beamloop.science.lost_packets import MISSING, ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

JUNGFRAU = 3  # As a header's detType.
PORT_SHAPES = (512, 1024), (256, 1024)  # With one interface a module, and with two.
LEAST_SHARE = (
    0.5  # A frame with fewer of its pixels is left out, since it would be a blank whatever was in it.
)

_HEADER = np.dtype(
    {
        "names": ["number", "ticks", "row", "column", "settings", "type", "caught"],
        "formats": ["<i8", "<i8", "<u2", "<u2", "<u4", "u1", "64u1"],
        "offsets": [0, 24, 34, 36, 40, 46, 48],
    }
)
_NO_ROI = -1, 0xFFFFFFFF


class _Pair(msgspec.Struct):
    x: Annotated[int, msgspec.Meta(ge=1, le=1024)]
    y: Annotated[int, msgspec.Meta(ge=1, le=1024)]


class _Master(msgspec.Struct):
    detector: str = msgspec.field(name="Detector Type")
    ports: _Pair = msgspec.field(name="Geometry")
    pixels: _Pair = msgspec.field(name="Pixels")
    roi: dict[str, int] = msgspec.field(name="Receiver Roi", default={})
    rois: list[dict[str, int]] = msgspec.field(name="Receiver Rois", default=[])
    rows_read: Annotated[int, msgspec.Meta(ge=1, le=512)] = msgspec.field(name="Number of rows", default=512)

    @property
    def is_cropped(self) -> bool:
        whole = {
            "xmin": 0,
            "xmax": self.ports.x * self.pixels.x - 1,
            "ymin": 0,
            "ymax": self.ports.y * self.pixels.y - 1,
        }
        return any(it.get("xmin", -1) not in _NO_ROI and it != whole for it in (self.roi, *self.rois))


class _Port(NamedTuple):
    """Each array has a row for each of its records."""

    paths: list[Path]
    headers: Array
    places: Array  # Which of the paths, and the offset of the pixels in it.


def open_sls_raw(path: Path, skip_absent: bool) -> FrameFile:
    """`path` is the master. With `skip_absent`, a port that has no files is masked. Raises `InputError`."""
    master = _read_master(path)
    n_ports, shape = master.ports.x * master.ports.y, (master.pixels.y, master.pixels.x)
    ports = [_read_port(path, port, master) for port in range(n_ports)]
    if (absent := [n for n, it in enumerate(ports) if not it.paths]) and not skip_absent:
        raise InputError(
            f"{path} has no files of port {absent[0]} (_d{absent[0]}_) beside it. Copy them there, or give `replay` "
            "--skip-absent to mask that port."
        )
    numbers = np.unique(np.concatenate([it.headers["number"] for it in ports]))
    records, n_caught = np.full((len(numbers), n_ports), -1), np.zeros((len(numbers), n_ports))
    settings, all_settings = np.zeros((len(numbers), 1), np.uint32), set[int]()
    for place, port in enumerate(ports):
        caught = _caught(port.headers, shape[0]).sum(axis=1)
        fullest_last = np.argsort(caught, kind="stable")[np.count_nonzero(caught == 0) :]
        frames = np.searchsorted(numbers, port.headers["number"][fullest_last])
        records[frames, place], n_caught[frames, place] = fullest_last, caught[fullest_last]
        settings[frames, 0] = own = port.headers["settings"][fullest_last] & SETTING_BITS
        all_settings.update(own.tolist())
    _require_same_shots(path, ports, records)
    share = n_caught.mean(axis=1) * ROWS_A_PACKET * PORT_SHAPES[0][0] / (shape[0] * master.rows_read)
    if not (kept := share >= LEAST_SHARE).any():
        raise InputError(
            f"{path} has no frame of which at least half was caught. Check the .raw files beside it."
        )
    n_left_out, n_masked = int(numbers[-1] - numbers[0] + 1 - kept.sum()), int((share[kept] < 1).sum())
    notes = [f"{n_left_out:,} frames are left out, since less than half of each was caught."] * bool(
        n_left_out
    )
    notes += [f"{n_masked:,} frames lack packets or whole ports. Those pixels are masked."] * bool(n_masked)
    notes += [
        f"Only {master.rows_read} rows of each module were read out (readnrows). The rest is masked."
    ] * (master.rows_read < PORT_SHAPES[0][0])
    unset = Header(np.array([np.nan]), "slsReceiver's files do not record it.")
    return FrameFile(
        path,
        numbers[kept] - numbers[0],
        unset,
        unset,
        partial(_frames, ports, records[kept], shape),
        partial(_no_geometry, path),
        notes=tuple(f"{path}: {note}" for note in notes),
        high_gain=high_gain_of(settings[kept]),
        storage_cells=storage_cells_of(np.array([*all_settings])[:, np.newaxis]),
        settings=frozenset(all_settings),
    )


def _require_same_shots(path: Path, ports: list[_Port], records: Array) -> None:
    numbering, ticks = Numbering(len(ports)), [it.headers["ticks"].tolist() for it in ports]
    firsts = {n: int(it.headers["number"][0]) for n, it in enumerate(ports) if len(it.headers)}
    for own in records.tolist():
        if stamps := {port: ticks[port][record] for port, record in enumerate(own) if record >= 0}:
            numbering.check({port: firsts[port] for port in stamps}, stamps)
    if numbering.doubted:
        raise InputError(
            f"Port {min(numbering.doubted)} of {path} numbers its frames differently from the others, or missed the "
            "start and has a clock of its own. Move its files away, and give `replay` --skip-absent. Before recording, "
            "set nextframenumber and check the trigger cables."
        )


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
        raise InputError(
            f"{path} was cropped by a receiver ROI, which cannot be read. Record after rx_clearroi."
        )
    return master


def _read_port(master_path: Path, port: int, master: _Master) -> _Port:
    name, _, index = master_path.stem.rpartition("_master_")
    pattern = re.compile(rf"{re.escape(name)}_d{port}_f(\d+)_{re.escape(index)}\.raw")
    found = (pattern.fullmatch(it.name) for it in master_path.parent.glob(f"{glob.escape(name)}_d{port}_f*"))
    paths = [master_path.with_name(it[0]) for it in sorted(filter(None, found), key=lambda it: int(it[1]))]
    record_bytes = _HEADER.itemsize + 2 * master.pixels.x * master.pixels.y
    raw, places = bytearray(), list[tuple[int, int]]()
    for number, path in enumerate(paths):
        try:
            with path.open("rb", buffering=0) as file:
                for offset in range(0, path.stat().st_size - _HEADER.itemsize + 1, record_bytes):
                    file.seek(offset)
                    raw += file.read(_HEADER.itemsize)
                    places.append((number, file.tell()))
                if path.stat().st_size % record_bytes >= _HEADER.itemsize:  # Its last record was cut short.
                    raw[-64:] = bytes(64)
        except OSError as error:
            raise InputError(f"Cannot read {path}: {error.strerror}.") from None
    headers = np.frombuffer(raw, _HEADER)
    place = headers[
        ["row", "column"]
    ]  # Users may set it, and files are in the order of `hostname` all the same.
    if (wrong := (headers["type"] != JUNGFRAU) | (place != place[:1])).any():
        raise InputError(
            f"{paths[places[wrong.argmax()][0]]} has a frame that is not from the JUNGFRAU port of its first. The "
            "file is damaged or cropped."
        )
    return _Port(paths, headers, np.array(places))


def _caught(headers: Array, rows: int) -> Array:
    """For each packet of each header, 1 if it was caught."""
    return np.unpackbits(headers["caught"], axis=-1, count=rows // ROWS_A_PACKET, bitorder="little")


def _frames(ports: list[_Port], records: Array, shape: tuple[int, int]) -> Iterator[Array]:
    for own in records:
        frame = np.full((len(ports), *shape), MISSING, "<u2")
        for port, record, pixels in zip(ports, own, frame, strict=True):
            if record < 0:
                continue
            number, offset = port.places[record]
            try:
                pixels[:] = np.fromfile(port.paths[number], "<u2", pixels.size, offset=offset).reshape(shape)
            except (OSError, ValueError) as error:
                raise InputError(f"{port.paths[number]} changed while it was being read ({error}).") from None
            pixels[_caught(port.headers[record], shape[0]).repeat(ROWS_A_PACKET) == 0] = MISSING
        yield frame.reshape(-1, shape[1])


def _no_geometry(path: Path) -> NoReturn:
    raise InputError(
        f"{path} does not say where its modules are. Give --geom, with the modules stacked along ss."
    )
