"""CXI files as CrystFEL reads them. Row `i` of every dataset is event `//i`.

Pixels are photon counts, also where the user's masks hide them. `MASK` is set there, and where a pixel has no count.
`NO_COUNT` is set only for the second kind, which is zero, or one of `pixel_flags` in an export for DIALS.
Peak positions are array indices. The chunks use only HDF5's own filters, so that no reader needs a plug-in.
"""

import io
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from beamloop.adapters.export.deflate import Chunks
from beamloop.adapters.export.frame_fields import frame_fields
from beamloop.errors import require
from beamloop.model.epochs import Epoch
from beamloop.model.records import ROW, Table
from beamloop.model.values import MISSING_INT
from beamloop.science.geometry import Geometry
from beamloop.science.integration import INTEGRATED, REFLECTION, Intensities
from beamloop.science.reduction.photons import Array
from beamloop.shots.joining import Columns

DATA, MASK, PEAKS = "/entry_1/data_1/data", "/entry_1/data_1/mask", "/entry_1/result_1"
PHOTON_ENERGY = "/entry_1/instrument_1/source_1/photon_energy_eV"
OURS = "/entry_1/beamloop"
ALWAYS_DEAD = f"{OURS}/always_dead"  # Only with flags: 1 for a pixel that is dead throughout the file.
EPOCH_MASK = (
    f"{OURS}/epoch_mask"  # Only with flags, and if the epoch has a mask: 1 for a pixel that it hides.
)
VALUES = f"{OURS}/values"  # The group of the shots' own. NaN, or an integer's `_FillValue`, means missing.
MONITOR = f"{OURS}/monitor"
# What `beamloop merge` reads: an INTEGRATED row for each crystal, and then their REFLECTIONs, back to back.
CRYSTALS, REFLECTIONS = f"{OURS}/integrated/crystals", f"{OURS}/integrated/reflections"
NO_COUNT = f"{OURS}/no_count"
_NO_ROWS = np.zeros(0, ROW)
_PEAK_FIELDS = {"peakXPosRaw": "fs", "peakYPosRaw": "ss", "peakTotalIntensity": "intensity"}


def geometry_text(geometry: Geometry, energy_varies: bool, counts_per_photon: float = 1.0) -> str:
    """For the exported frames, in which the detector's own flags, masks and gain have been dealt with."""
    plain: dict[str, Any] = {"bad_values": (), "lowest_value": -np.inf, "highest_value": np.inf}
    panels = tuple(
        replace(panel, adu_per_photon=counts_per_photon, adu_per_ev=None, **plain)
        for panel in geometry.panels
    )
    keys = {"data": DATA, "mask": MASK, "mask_good": "0x0", "mask_bad": "0xffff", "peak_list": PEAKS}
    return (
        replace(geometry, panels=panels)
        .without_maps()
        .text(**keys, **({"photon_energy": PHOTON_ENERGY} if energy_varies else {}))
    )


class Events(NamedTuple):
    rows: Table
    peaks: Table
    photon_ev: Array
    n_crystals: Array
    findings: Array
    frames: list[Chunks]
    values: Columns
    intensities: Intensities
    # Only with flags: the flat indices of the pixels that have no count, and that are saturated, in all these frames.
    always: tuple[Array, Array] | None = None


def in_both(one: tuple[Array, Array] | None, other: tuple[Array, Array]) -> tuple[Array, Array]:
    """The `Events.always` of two groups of frames together."""
    masked, saturated = (a[np.isin(a, b, kind="table")] for a, b in zip(one or other, other, strict=True))
    return masked, saturated


def has_flags(path: Path) -> bool:
    with require("h5py", "files").File(path) as file:
        return ALWAYS_DEAD in file


def frames_in(path: Path) -> Array:
    with require("h5py", "files").File(path) as file:
        return np.asarray(file[f"{OURS}/frame"])


def run_in(path: Path) -> int:
    with require("h5py", "files").File(path) as file:
        return int(file[f"{OURS}/run"][()])


class _Sink(io.FileIO):
    """HDF5 cannot close a file after a failed write, and may crash. So it is told of none, and its caller is."""

    error: OSError | None = None

    def write(self, content: Any) -> int:
        rest = memoryview(content).cast("B")
        size_bytes = len(rest)
        try:
            while rest and not self.error:
                rest = rest[super().write(rest) :]
        except OSError as error:
            self.error = error
        return size_bytes

    def truncate(self, size: int | None = None) -> int:
        try:
            return super().truncate(size)
        except OSError as error:
            self.error = self.error or error
        return 0

    def check(self) -> None:
        if self.error:
            raise self.error


class CxiWriter:
    def __init__(
        self,
        path: Path,
        epoch: Epoch,
        geometry: Geometry,
        most_peaks: int,
        *,
        geometry_known: bool = True,
        value_types: Mapping[str, str] = {},
        epoch_mask: Array | None = None,
    ) -> None:
        self._sink = _Sink(path, "w+")
        self._file = file = require("h5py", "files").File(self._sink, "w")
        self._epoch, self._most_peaks = epoch, most_peaks
        file["cxi_version"] = 160
        file[f"{OURS}/epoch"], file[f"{OURS}/run"] = epoch.number, epoch.run
        for knob, value in epoch.setting.items():  # HDF5 has no place for a NUL in a text.
            file[OURS].attrs[knob] = value.replace("\0", "\ufffd") if isinstance(value, str) else value
        file[f"{OURS}/transition"], file[f"{OURS}/geometry_known"] = (
            epoch.kind == "transition",
            geometry_known,
        )
        if geometry_known:
            offset_m = np.mean([panel.offset_m for panel in geometry.panels])
            file["/entry_1/instrument_1/detector_1/distance"] = (geometry.distance_mm or 0) / 1000 + offset_m
        if epoch_mask is not None:
            file.create_dataset(EPOCH_MASK, data=epoch_mask.astype(np.uint8), compression=1)
        self._always: tuple[Array, Array] | None = None
        self._stacks = {}
        for name, dtype, shape, rows_a_chunk in (
            (DATA, "<i4", geometry.shape, 1),
            (MASK, "<u2", geometry.shape, 1),
            (NO_COUNT, "<u2", geometry.shape, 1),
            *((f"{PEAKS}/{name}", "<f4", (most_peaks,), 64) for name in _PEAK_FIELDS),
            (f"{PEAKS}/nPeaks", "<i4", (), 1024),
            (PHOTON_ENERGY, "<f8", (), 1024),
            *((f"{OURS}/{name}", it.dtype, (), 1024) for name, it in frame_fields(_NO_ROWS, epoch).items()),
            *((f"{VALUES}/{name}", dtype, (), 1024) for name, dtype in value_types.items()),
            (f"{OURS}/n_crystals", "u1", (), 1024),
            (f"{OURS}/findings", "u1", (), 1024),
        ):
            layout = {"maxshape": (None, *shape), "chunks": (rows_a_chunk, *shape)}
            stack = file.create_dataset(name, (0, *shape), dtype, shuffle=True, compression=1, **layout)
            stack.attrs["axes"] = ":".join(
                ["experiment_identifier", *(("y", "x") if len(shape) == 2 else ())]
            )
            if name.startswith(VALUES) and stack.dtype.kind == "i":
                stack.attrs["_FillValue"] = MISSING_INT
            self._stacks[name] = stack
        self._integrated = [
            file.create_dataset(name, (0,), dtype, maxshape=(None,), chunks=(rows_a_chunk,))
            for name, dtype, rows_a_chunk in ((CRYSTALS, INTEGRATED, 64), (REFLECTIONS, REFLECTION, 4096))
        ]

    def write(self, events: Events) -> None:
        stacks, rows, first = self._stacks, events.rows, len(self._stacks[DATA])
        for stack in stacks.values():
            stack.resize(first + len(rows), axis=0)
        for event, chunks in enumerate(events.frames, first):
            for name, chunk in zip((DATA, MASK, NO_COUNT), chunks, strict=True):
                stacks[name].id.write_direct_chunk((event, 0, 0), chunk)
        for stack, table in zip(
            self._integrated, (events.intensities.crystals, events.intensities.reflections), strict=True
        ):
            stack.resize(len(stack) + len(table), axis=0)
            stack[len(stack) - len(table) :] = table
        if events.always:
            self._always = in_both(self._always, events.always)
        filled = np.arange(self._most_peaks) < rows["n_peaks"][:, None]
        padded = np.zeros(filled.shape, np.float32)
        for name, field in _PEAK_FIELDS.items():
            padded[filled] = events.peaks[field]
            stacks[f"{PEAKS}/{name}"][first:] = padded
        for name, column in {
            f"{PEAKS}/nPeaks": rows["n_peaks"],
            PHOTON_ENERGY: events.photon_ev,
            **{f"{OURS}/{name}": column for name, column in frame_fields(rows, self._epoch).items()},
            **{f"{VALUES}/{name}": column for name, column in events.values.items()},
            f"{OURS}/n_crystals": events.n_crystals,
            f"{OURS}/findings": events.findings,
        }.items():
            stacks[name][first:] = column
        self._sink.check()

    def close(self) -> None:
        with self._sink:
            if self._always:
                dead = np.zeros(self._stacks[DATA].shape[1:], np.uint8)
                dead.flat[self._always[0]], dead.flat[self._always[1]] = 1, 0
                self._file.create_dataset(ALWAYS_DEAD, data=dead, compression=1)
            self._file.close()
        self._sink.check()
