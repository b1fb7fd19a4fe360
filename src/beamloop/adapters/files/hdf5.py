"""Frames in HDF5 files: CXI, NXmx masters, and any layout that a geometry's `data` line points to."""

import re
from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace
from functools import reduce
from itertools import groupby
from pathlib import Path
from typing import Any

import numpy as np

from beamloop.adapters.files import nxmx, nxmx_geometry
from beamloop.adapters.files.companions import Companions, groups_beside
from beamloop.adapters.files.fields import Fields, detector_groups
from beamloop.adapters.files.frame_file import Corrections, FrameFile, as_real, flagged
from beamloop.adapters.files.geometry_paths import DataFileMaps, header_values, matching, named_masks
from beamloop.adapters.files.hdf5_file import opened
from beamloop.adapters.files.headers import Module, believed_distance, believed_energy, geometry_of
from beamloop.adapters.files.jungfrau import high_gain_of, storage_cells_of
from beamloop.adapters.files.scaling import Scaling
from beamloop.adapters.files.series import Axes, Series, Stack
from beamloop.adapters.files.sls_hdf5 import open_sls_hdf5
from beamloop.errors import InputError
from beamloop.science.geometry import Geometry
from beamloop.science.reduction.masks import ValueLimits, counts_are_signed
from beamloop.science.reduction.photons import Array

_USUAL_PLACES = ("/entry_1/data_1/data", "/data/data")
_NO_CELL = 255  # At European XFEL, of a frame that a JUNGFRAU's module has missed. Its pixels are zeros.
_JUNGFRAU_CELLS = 16


@dataclass(frozen=True)
class _Part:
    """One detector's share of each frame. The parts of a file with several are stacked along the rows."""

    series: Series
    detector: str | None
    channel: str | None
    data: str | None  # The NXdata group.
    corrections: Corrections
    ignored: Collection[str]


class _PartReader:
    """A part in an open file, with all the fields that say what its pixels mean."""

    def __init__(self, file: Any, part: _Part, geometry: Geometry | None) -> None:
        self._file, self._part, self._geometry = file, part, geometry
        self.shape, stack = part.series.shape, part.series.stacks[0]
        detector = Fields(detector_groups(part.detector and file[part.detector], part.channel), part.ignored)
        data = Fields([part.data and file[part.data], *groups_beside(file, stack.name)], part.ignored)
        self._validity = nxmx.Validity(detector, self.shape)
        self.scaling = Scaling(file[stack.name], data, detector, part.corrections)
        self.companions = self._companions_of(stack)
        self.absent = list(dict.fromkeys(detector.absent + data.absent + self.companions.absent))
        # A file with a mask beside its frames needs no negative flags. A calibration keeps negative values anyway.
        self._is_signed = part.corrections != "none" and (
            self._validity.allows_negatives or (self.companions.has_mask and not self._validity.masks)
        )

    def stored(self, events: Array) -> Iterator[Array]:
        """The frames in their stored units, with the pixels that the file rejects flagged."""
        series = self._part.series
        each = zip(events.tolist(), series.places(events), series.read(self._file, events), strict=True)
        for event, (stack, number), (frame, unwritten) in each:
            if stack is not self.companions.stack:
                self.companions = self._companions_of(stack)
            yield self.companions.apply(self._validity.apply(frame, event, unwritten), number)

    def corrected(self, frame: Array, event: int) -> Array:
        return self.scaling.apply(
            as_real(frame) if self._is_signed and frame.dtype.kind == "i" else frame, event
        )

    def try_out(self, events: Array) -> Iterator[str]:
        """Reads the first frame and the masks in doubt, so that a refusal comes early. Yields notes for the user."""
        frame = next(self.stored(events[:1]))
        if self.companions.has_mask:
            doubts = [
                self._companions_of(stack).doubted_masks([number for _, number in places])
                for stack, places in groupby(self._part.series.places(events), lambda it: it[0])
            ]
            if all(doubts):
                raise doubts[0][0]
        yield from self.scaling.notes
        geometry = self._geometry
        if frame.dtype.kind != "i" or self._is_signed or self._part.corrections != "all":
            return
        if geometry and (geometry.scales_files or counts_are_signed(geometry)):
            return
        if not self.scaling.changes_values and (as_real(frame) < 0).any():
            yield (
                f"The negative values in {self._file.filename} are masked, as a photon counter's flags. If they are "
                "counts, give --geom with a line such as `flag_lessthan = -30000`."
            )

    def _companions_of(self, stack: Stack) -> Companions:
        handled = self._validity.masks + named_masks(self._file, self._geometry, stack)
        return Companions(self._file, self._part.series, stack, self._part.ignored, handled)


def open_hdf5(
    path: Path,
    geometry: Geometry | None,
    skip_absent: bool,
    corrections: Corrections,
    ignored: Collection[str],
) -> FrameFile:
    if geometry:
        geometry.require_usual_axes()
    with opened(path) as file:
        if (recording := open_sls_hdf5(path, file, geometry, skip_absent, ignored)) is not None:
            return recording
        entry = nxmx.Entry(file, geometry.dataset if geometry else None)
        parts = [
            _part(file, entry, *found, geometry, corrections, ignored)
            for found in _find_frames(file, entry, geometry)
        ]
        notes = tuple(note for part in parts for note in _account_for(file, part, skip_absent))
        notes += tuple(_other_place(file, geometry, parts[0].series))
        events, series = reduce(np.intersect1d, (part.series.events for part in parts)), parts[0].series
        listed = _listed_cells(file, series, ignored)
        missed = (
            np.zeros((series.count, 1), bool)
            if listed is None
            else _missed(listed, file[series.stacks[0].name])
        )
        if n_missed := int(missed[events].any(axis=1).sum()):
            if not (len(parts) == 1 and series.axes.modules and missed.shape[1] == series.stored_shape[0]):
                # Nothing says which pixels are that module's.
                missed = np.asarray(missed.any(axis=1, keepdims=True))
            if not len(events := events[~missed[events].all(axis=1)]):
                raise InputError(f"Every frame of {path} was missed: its storage cell is {_NO_CELL}.")
            notes += (
                f"{path}: modules have missed {n_missed:,} frames, which are masked there or left out.",
            )

        # What the geometry states or points to comes first; the NXmx headers only fill in.
        def distance_mm() -> Array | float:
            if geometry and geometry.distance_mm is not None:
                return geometry.distance_mm
            if geometry and geometry.distance_header:
                return header_values(file, geometry, geometry.distance_header, series, events)
            if parts[0].detector is None:
                return np.nan
            detector = file[parts[0].detector]
            modules = _modules(file, parts, events) if nxmx.modules_of(detector) else None
            return nxmx_geometry.distance_mm(detector, modules, events)

        def photon_ev() -> Array | float:
            if geometry and geometry.photon_ev is not None:
                return geometry.photon_ev
            if geometry and geometry.photon_header:
                return header_values(file, geometry, geometry.photon_header, series, events)
            return entry.photon_ev(events)

        distance, energy = believed_distance(distance_mm, geometry), believed_energy(photon_ev)
        # What `adu_per_eV` makes of a photon shows only once the energy is known.
        known_ev = np.ravel(energy.values)[np.isfinite(np.ravel(energy.values))]
        if geometry and geometry.supplied(photon_ev=next(iter(known_ev), None)).scales_files:
            parts = [replace(it, corrections="offset") if corrections == "all" else it for it in parts]
        readers = [_PartReader(file, part, geometry) for part in parts]
        for reader in readers:
            notes += (*_absent_fields(file, reader.absent, skip_absent), *reader.try_out(events))
        daq_rec = series.beside_frames(file, "daq_rec", events)
        adu_per_photon, other_units = readers[0].scaling.own_scale(known_ev)
        sign_of_stages = getattr(readers[0].companions.sign_of_stages, "name", "")
        is_rescaled = any(reader.scaling.changes_values for reader in readers)
        if (cells := storage_cells_of(daq_rec)) is None and listed is not None:
            cells = np.where(missed, 0, listed)[events].max(axis=1)

    def frames() -> Iterator[Array]:
        with opened(path) as file:
            readers = [_PartReader(file, part, geometry) for part in parts]
            maps = DataFileMaps(file, geometry, series) if geometry else None
            limits = ValueLimits(geometry) if geometry and is_rescaled else None
            stored = map(_joined, zip(*(reader.stored(events) for reader in readers), strict=True))
            for event, place, frame in zip(events.tolist(), series.places(events), stored, strict=True):
                frame = flagged(frame, maps.failing(*place, frame) if maps else None)
                if missed[event].any():
                    frame = flagged(frame, missed[event].repeat(len(frame) // missed.shape[1]))
                if limits:
                    frame = flagged(frame, limits.failing(frame))
                yield flagged(_corrected(frame, event, readers))

    def own_geometry() -> Geometry:
        with opened(path) as file:
            return geometry_of(_modules(file, parts, events))

    return FrameFile(
        path,
        events,
        distance,
        energy,
        frames,
        own_geometry,
        notes,
        high_gain_of(daq_rec),
        adu_per_photon,
        other_units,
        sign_of_stages,
        is_rescaled,
        stores_integers=series.stacks[0].written.dtype.kind != "f",
        cells=cells,
        stacks=tuple(series.stacks),
    )


def _find_frames(file: Any, entry: nxmx.Entry, geometry: Geometry | None) -> list[tuple[list[str], Any]]:
    """For each detector, the datasets of its frames and its group, if it has one."""
    wanted = geometry.dataset if geometry else None
    names = matching(file, wanted) if wanted else []
    if numbered := [name for name in names if re.fullmatch(r".*/data_\d+", name)]:
        # An NXdata group may offer its frames twice: file by file, and as one virtual dataset.
        names = [name for name in names if name != f"{numbered[0].rpartition('/')[0]}/data"]
    if len(entry.detectors) > 1:
        each = [(nxmx.frames_in(detector), detector) for detector in entry.detectors]
        if names:
            each = [
                (names, detector)
                for own, detector in each
                if names[0].startswith(f"{detector.name}/")
                or (own and file.get(own[0]) == file.get(names[0]))
            ]
        if not each or not all(own for own, _ in each):
            raise InputError(
                f"{file.filename} describes several detectors, {', '.join(it.name for it in entry.detectors)}, "
                "but not which frames are whose. Link each detector's frames as `data` in its group."
            )
        return each
    for group in entry.data, *entry.detectors:
        names = names or (nxmx.frames_in(group) if group is not None else [])
    if not (names := names or [name for name in _USUAL_PLACES if name in file][:1]):
        raise InputError(
            f"{file.filename} has no frames in {wanted or ', '.join(('/entry/data', *_USUAL_PLACES))}. "
            "Say where they are with a `data = /path` line in the geometry, and give that as --geom."
        )
    return [(names, next(iter(entry.detectors), None))]


def _part(
    file: Any,
    entry: nxmx.Entry,
    names: list[str],
    detector: Any,
    geometry: Geometry | None,
    corrections: Corrections,
    ignored: Collection[str],
) -> _Part:
    first = next((dataset for dataset in map(file.get, names) if dataset is not None), None)
    if first is not None:
        nxmx.require_images(first)
    shape = () if first is None else first.shape
    channels, channel = entry.channels(detector)
    axes = nxmx.axes_of(len(shape), detector, channels, channel, geometry.n_slabs if geometry else 1)
    if geometry and geometry.n_slabs == 1 and axes.modules and geometry.shape[0] in shape[-2:-1]:
        axes = Axes(channel=0)  # The geometry describes only the first of the frame's layers.
    layers = max(shape[1:2]) if axes.channel is not None and len(shape) == 4 else 1
    if layers > 1 and not channels and not (geometry and geometry.names_layer):
        raise InputError(
            f"{names[0]} in {file.filename} has shape {shape}, and nothing says what its second axis is. If that holds "
            "further frames, make a virtual dataset of (frames, rows, columns). If it holds thresholds, give --geom "
            "with `dim1 = 0`."
        )
    series = Series(file, names, axes, nxmx.planned_frames(detector) if detector else 0)
    if detector or series.cut_short:
        series.drop_empty_end(file)
    return _Part(
        series,
        detector.name if detector else None,
        channels[channel] if channels else None,
        entry.data.name if entry.data else None,
        corrections,
        ignored,
    )


def _account_for(file: Any, part: _Part, skip_absent: bool) -> Iterator[str]:
    """Notes on all that the file promises but does not hold. Refuses it, unless a stopped run explains that."""
    series = part.series
    absent = sorted(series.absent, key=series.absent.__getitem__)
    named = "".join(absent[:1]) + (f" (the first of {len(absent):,} such files)" if len(absent) > 1 else "")
    refusal = f"{file.filename} keeps frames in {named}, which is absent. Put it beside it"
    if not len(series.events):
        raise InputError(
            f"{refusal}." if absent else f"{file.filename} holds no frame that was ever written."
        )
    if absent and not (skip_absent or series.stopped_before_absent_files()):
        raise InputError(f"{refusal}. If the run was stopped early, add --skip-absent.")
    if absent or len(series.events) < series.count:
        yield (
            f"{file.filename} holds only {len(series.events):,} of the frames that it lists. The others were never "
            f"written, or not whole, and are left out.{f' {named} is absent.' if absent else ''}"
        )


def _absent_fields(file: Any, absent: list[str], skip_absent: bool) -> Iterator[str]:
    for name in absent:
        lack = (
            f"{file.filename} keeps its pixel mask, count limits or corrections in {name}, which is absent."
        )
        if not skip_absent:
            raise InputError(f"{lack} Put it beside it, or add --skip-absent to do without.")
        yield lack


def _other_place(file: Any, geometry: Geometry | None, series: Series) -> Iterator[str]:
    """One geometry often serves a detector's files of several formats."""
    if geometry and geometry.dataset and not matching(file, geometry.dataset):
        yield f"{file.filename} has no {geometry.dataset}, so the frames come from {series.stacks[0].name}."


def _modules(file: Any, parts: list[_Part], events: Array) -> list[Module]:
    modules, first_row = [], 0
    for part in parts:
        if part.detector is None:
            raise InputError("It describes no detector.")
        modules += nxmx_geometry.place_modules(
            file[part.detector], part.series.stored_shape, first_row, events
        )
        first_row += part.series.shape[0]
    return modules


def _listed_cells(file: Any, series: Series, ignored: Collection[str]) -> Array | None:
    """The storage cells as European XFEL lists them: a row for each frame, with 0 for a module that is absent."""
    if series.stacks[0].written.dtype.kind != "u":
        return None  # Corrected frames have lost their cells' pedestals.
    fields = Fields([*groups_beside(file, series.stacks[0].name), file.get("entry_1")], ignored)
    if (cells := fields.first("memoryCell|cellId")) is None or cells.shape[:1] != (series.count,):
        return None
    return np.asarray(cells[()].reshape(series.count, -1))


def _missed(cells: Array, frames: Any) -> Array:
    """An AGIPD, LPD or DSSC has hundreds of cells, and the number of no cell is an ordinary one there."""
    has_none = cells == _NO_CELL
    is_jungfrau = not frames[:1].any() if has_none.all() else (cells[~has_none] < _JUNGFRAU_CELLS).all()
    return np.asarray(has_none & is_jungfrau)


def _corrected(frame: Array, event: int, readers: list[_PartReader]) -> Array:
    pieces = np.split(frame, np.cumsum([reader.shape[0] for reader in readers[:-1]], dtype=int))
    return (
        _joined(
            tuple(
                it.corrected(piece[:, : it.shape[1]], event)
                for it, piece in zip(readers, pieces, strict=True)
            )
        )
        if len(readers) > 1
        else readers[0].corrected(frame, event)
    )


def _joined(pieces: tuple[Array, ...]) -> Array:
    if len(pieces) == 1:
        return pieces[0]
    if len({piece.dtype for piece in pieces}) > 1:
        raise InputError(
            "The detectors of one file have different pixel types. Replay each with its own geometry."
        )
    width = max(piece.shape[1] for piece in pieces)
    return np.concatenate([np.pad(piece, ((0, 0), (0, width - piece.shape[1]))) for piece in pieces])
