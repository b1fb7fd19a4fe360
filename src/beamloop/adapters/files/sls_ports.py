"""Joins what slsReceiver wrote for each UDP port of a JUNGFRAU into whole frames, whatever the format of the files.

Ports are joined by frame number. A pixel whose packet was not caught gets a word that is no count, since without
`rx_padding` the file holds an earlier frame's pixels there.
"""

import glob
import re
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple, NoReturn

import numpy as np

from beamloop.adapters.files.frame_file import FrameFile
from beamloop.adapters.files.headers import Header
from beamloop.adapters.files.jungfrau import high_gain_of
from beamloop.adapters.files.sls_numbering import Numbering, pulse_id_of, usual_pulse_id
from beamloop.errors import InputError
from beamloop.model.value_names import PULSE_ID
from beamloop.model.values import MISSING_INT
from beamloop.science.jungfrau_settings import SETTING_BITS, cell_of
from beamloop.science.lost_packets import MISSING, ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

JUNGFRAU = 3  # As a header's detType.
MODULE_ROWS, COLUMNS = 512, 1024
PORT_SHAPES = (512, COLUMNS), (256, COLUMNS)  # With one interface a module, and with two.
# A frame with fewer of its pixels is left out, since it would be a blank whatever was in it.
LEAST_SHARE = 0.5

HEADER = np.dtype(
    {
        "names": ["number", "bunch", "ticks", "row", "column", "settings", "type", "caught"],
        "formats": ["<i8", "<i8", "<i8", "<u2", "<u2", "<u4", "u1", "64u1"],
        "offsets": [0, 16, 24, 34, 36, 40, 46, 48],
    }
)
"""What precedes a port's pixels in a raw file. `caught` has a bit for each packet."""


class Port(NamedTuple):
    headers: Array  # A HEADER for each record that the port wrote.
    read: Callable[[Array], Iterator[Array]]  # Yields the pixels of the records at these places in `headers`.


class Layout(NamedTuple):
    port_rows: int
    rows_read: int  # Of each module. With `readnrows`, it sends only the rows in its middle.
    ports_across: int = 1  # The ports fill the first column of a frame, and then the next.


def joined_ports(path: Path, ports: list[Port], layout: Layout, has_settings: bool = True) -> FrameFile:
    """Raises `InputError` if the ports mean different shots by one number, or if no frame is half there."""
    headers = np.concatenate([port.headers for port in ports])
    # After a packet has overtaken another, the receiver may write empty records beyond the detector's last frame.
    last = headers["number"][has_packets(headers)].max(initial=-1)
    numbers = np.unique(headers["number"][headers["number"] <= last])
    records, n_caught = np.full((len(numbers), len(ports)), -1), np.zeros((len(numbers), len(ports)))
    settings, all_settings = np.zeros((len(numbers), 1), np.uint32), set[int]()
    pulse_ids = np.zeros(records.shape, np.int64)  # 0 unless a timing system gives them to the modules.
    for place, port in enumerate(ports):
        caught = _caught(port.headers, layout.port_rows).sum(axis=1)
        fullest_last = np.argsort(caught, kind="stable")[np.count_nonzero(caught == 0) :]
        frames = np.searchsorted(numbers, port.headers["number"][fullest_last])
        records[frames, place], n_caught[frames, place] = fullest_last, caught[fullest_last]
        settings[frames, 0] = own = port.headers["settings"][fullest_last] & SETTING_BITS
        pulse_ids[frames, place] = list(map(pulse_id_of, port.headers["bunch"][fullest_last].tolist()))
        all_settings.update(own.tolist() if has_settings else ())
    _require_same_shots(path, ports, records)
    usual = np.array([usual_pulse_id(own) for own in pulse_ids.tolist()], np.int64)
    of_other_shots = (pulse_ids != 0) & (pulse_ids != usual[:, np.newaxis])
    records[of_other_shots], n_caught[of_other_shots] = -1, 0
    share = n_caught.mean(axis=1) * ROWS_A_PACKET * MODULE_ROWS / (layout.port_rows * layout.rows_read)
    if not (kept := share >= LEAST_SHARE).any():
        raise InputError(
            f"{path} has no frame of which at least half was caught. Check the ports' files beside it. After a "
            "partial readout (readnrows), give the master file, which says how many rows were read."
        )
    notes = _notes(
        int(numbers[-1] - numbers[0] + 1 - kept.sum()), int((share[kept] < 1).sum()), of_other_shots, layout
    )
    unset = Header(np.array([np.nan]), "slsReceiver's files do not record it.")
    return FrameFile(
        path,
        numbers[kept] - numbers[0],
        unset,
        unset,
        partial(_frames, ports, records[kept], layout),
        partial(_no_geometry, path),
        notes=tuple(f"{path}: {note}" for note in notes),
        high_gain=high_gain_of(settings[kept]) if has_settings else None,
        cells=_cells(path, ports, records[kept]) if has_settings else None,
        settings=frozenset(all_settings),
        values={PULSE_ID: np.where(usual, usual, MISSING_INT)[kept]} if usual.any() else {},
    )


def numbered_files(folder: Path, prefix: str, suffix: str) -> list[Path]:
    """A port's files in the order in which it wrote them. Each has its number between `prefix` and `suffix`."""
    pattern = re.compile(rf"{re.escape(prefix)}(\d+){re.escape(suffix)}")
    found = filter(None, (pattern.fullmatch(path.name) for path in folder.glob(f"{glob.escape(prefix)}*")))
    return [folder / match[0] for match in sorted(found, key=lambda match: int(match[1]))]


def cropped(path: Path) -> InputError:
    return InputError(
        f"{path} was cropped by a receiver ROI (rx_roi), which cannot be read. Record after rx_clearroi."
    )


def absent_port(path: Path, port: int) -> InputError:
    return InputError(
        f"{path} has no files of port {port} (_d{port}_) beside it. Copy them there, or give `replay` "
        "--skip-absent to mask that port."
    )


def has_packets(headers: Array) -> Array:
    """False for a record of which no packet came. The receiver makes up its header, but for the frame number."""
    return np.asarray(headers["caught"].any(axis=1))


def _notes(n_left_out: int, n_masked: int, of_other_shots: Array, layout: Layout) -> Iterator[str]:
    for port in np.flatnonzero(of_other_shots.any(axis=0)):
        yield (
            f"Port {port} is masked in {of_other_shots[:, port].sum():,} frames, since its pulse id differs from the "
            "other ports'. Arm all modules before the first trigger."
        )
    if n_left_out:
        yield f"{n_left_out:,} frames are left out, since less than half of each was caught."
    if n_masked:
        yield f"{n_masked:,} frames lack packets or whole ports. Those pixels are masked."
    if layout.rows_read < MODULE_ROWS:
        yield f"Only {layout.rows_read} rows of each module were read out (readnrows). The rest is masked."


def _require_same_shots(path: Path, ports: list[Port], records: Array) -> None:
    numbering, ticks = Numbering(len(ports)), [port.headers["ticks"].tolist() for port in ports]
    firsts = {n: int(port.headers["number"].min()) for n, port in enumerate(ports) if len(port.headers)}
    for own in records.tolist():
        if stamps := {port: ticks[port][record] for port, record in enumerate(own) if record >= 0}:
            numbering.check({port: firsts[port] for port in stamps}, stamps)
    if numbering.doubted:
        raise InputError(
            f"Port {min(numbering.doubted)} of {path} numbers its frames differently from the others, or missed the "
            "start and has a clock of its own. Move its files away, and give `replay` --skip-absent. Before recording, "
            "set nextframenumber and check the trigger cables."
        )


def _cells(path: Path, ports: list[Port], records: Array) -> Array:
    """Each frame's storage cell. Raises `InputError` if its ports name different ones."""
    cells = np.full(len(records), -1)
    for port, own in zip(ports, records.T, strict=True):
        of_port, before = cell_of(port.headers["settings"][own[own >= 0]]), cells[own >= 0]
        if ((before >= 0) & (before != of_port)).any():
            raise InputError(
                f"The modules of {path} took one frame in different storage cells. Give them all the same "
                "storagecell_start and extrastoragecells."
            )
        cells[own >= 0] = of_port
    return cells


def _caught(headers: Array, rows: int) -> Array:
    """For each packet of each header, 1 if it was caught."""
    return np.unpackbits(headers["caught"], axis=-1, count=rows // ROWS_A_PACKET, bitorder="little")


def _frames(ports: list[Port], records: Array, layout: Layout) -> Iterator[Array]:
    readers = [port.read(own[own >= 0]) for port, own in zip(ports, records.T, strict=True)]
    for own in records:
        frame = np.full((len(ports), layout.port_rows, COLUMNS), MISSING, "<u2")
        for port, reader, record, pixels in zip(ports, readers, own, frame, strict=True):
            if record >= 0:
                pixels[:] = next(reader).reshape(pixels.shape)
                pixels[_caught(port.headers[record], layout.port_rows).repeat(ROWS_A_PACKET) == 0] = MISSING
        columns = frame.reshape(layout.ports_across, -1, COLUMNS)
        yield columns.swapaxes(0, 1).reshape(-1, layout.ports_across * COLUMNS)


def _no_geometry(path: Path) -> NoReturn:
    raise InputError(f"{path} does not say where its modules are. Give --geom.")
