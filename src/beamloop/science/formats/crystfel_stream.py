"""CrystFEL `.stream` files, read and written one chunk at a time.

In memory a peak's position is an array index, as everywhere in beamloop; in the file it is half a pixel more. Bases are
in angstrom; the file holds reciprocal vectors in 1/nm. A chunk is either read whole or refused with its line number.
"""

import gzip
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property
from itertools import islice
from pathlib import Path
from typing import NamedTuple, TextIO

import numpy as np

from beamloop.errors import InputError
from beamloop.model.records import PEAK, Table
from beamloop.science.cell import Cell, Matrix, cell_parameters, has_volume
from beamloop.science.formats.peak_lines import REFLECTION_COLUMNS, peak_lists
from beamloop.science.geometry import Geometry, parse_geometry
from beamloop.science.geometry.layout import PHOTON_EV

FORMAT = "CrystFEL stream format 2.3"
_PEAK_TITLES = "  fs/px   ss/px (1/d)/nm^-1   Intensity  Panel"
_REFLECTION_TITLES = "   h    k    l          I   sigma(I)       peak background  fs/px  ss/px panel"
_WIDTHS_A_RADIUS = 2.33  # CrystFEL's profile radius takes in 98% of the peaks.
_AXES = ("astar", "bstar", "cstar")


class StreamCrystal(NamedTuple):
    basis: Matrix  # Conventional vectors as rows.
    resolution_a: float
    # Written, but not read. A row for each: h, k, l, I, sigma, its highest pixel, its background, fs and ss.
    reflections: Matrix = np.empty((0, 9))
    profile_radius: float = 0.0002  # In 1/angstrom.

    def integrated(self, reflections: Table, width: float, counts: Table) -> "StreamCrystal":
        """This crystal with the integrator's `reflections` and rms `width`, measured on the frame `counts`."""
        if not len(reflections):
            return self
        rows, columns = (
            (np.rint(reflections[axis]).astype(np.intp)[:, None] + np.arange(-2, 3)).clip(0, size - 1)
            for axis, size in zip(("ss", "fs"), counts.shape, strict=True)
        )
        highest = counts[rows[:, :, None], columns[:, None]].max(axis=(1, 2))
        fields = [reflections[name] for name in ("hkl", "intensity", "sigma", "background", "fs", "ss")]
        table = np.column_stack([*fields[:3], highest, *fields[3:]])
        return self._replace(reflections=table, profile_radius=_WIDTHS_A_RADIUS * width)


@dataclass
class Chunk:
    filename: str
    event: str | None
    peaks: Table  # PEAK.
    # Lines of the form `key = value`, such as photon_energy_eV, hit and header/int/epoch.
    fields: dict[str, str] = field(default_factory=dict)
    crystals: list[StreamCrystal] = field(default_factory=list)
    panels: list[str] | None = None  # The panel of each peak. None: the one that holds its position.
    serial: str | None = None  # Its place in the order of the images. None: its place in the file.

    def panel_numbers(self, geometry: Geometry) -> Table:
        if self.panels is None:
            return geometry.panel_of(self.peaks["fs"], self.peaks["ss"])
        numbers = {panel.name: number for number, panel in enumerate(geometry.panels)}
        if unknown := set(self.panels) - numbers.keys():
            raise InputError(
                f"A peak of {self.filename} lies on panel {min(unknown)}, which the geometry lacks."
            )
        return np.array([numbers[name] for name in self.panels], np.intp)

    def q(self, geometry: Geometry) -> Matrix:
        """The peaks' scattering vectors, with this frame's photon energy, and its distance if that varies."""
        numbers, ss = self.panel_numbers(geometry), self.peaks["ss"]
        if self.panels is not None and geometry.n_slabs > 1:  # The file counts rows within a module.
            slab_rows = geometry.slab_rows
            ss = (
                ss
                + np.array([panel.rows.start // slab_rows * slab_rows for panel in geometry.panels])[numbers]
            )
        photon_ev = self._number("photon_energy_eV")
        if photon_ev is not None and (photon_ev < PHOTON_EV[0] or photon_ev > PHOTON_EV[1]):
            raise InputError(
                f"In the chunk of {self.filename}, photon_energy_eV is {photon_ev:g}. Give it in eV."
            )
        distance_mm = self._distance_mm(geometry) if geometry.distance_mm is None else None
        lowest, highest = geometry.possible_distances_mm
        if distance_mm is not None and (distance_mm < lowest or distance_mm > highest):
            raise InputError(
                f"In the chunk of {self.filename}, the camera length of {distance_mm:g} mm is impossible. "
                "Correct it, or give `clen` a number in the stream's geometry."
            )
        return geometry.q(self.peaks["fs"], ss, distance_mm, photon_ev, numbers)

    def _distance_mm(self, geometry: Geometry) -> float | None:
        if header := geometry.distance_header:
            for key in f"header/float/{header.path}", f"header/int/{header.path}", f"hdf5{header.path}":
                if (stored := self._number(key)) is not None:
                    return float(header.convert(stored))
        if (average_m := self._number("average_camera_length")) is None:
            return None
        return 1000 * (average_m - sum(panel.offset_m for panel in geometry.panels) / len(geometry.panels))

    def _number(self, key: str) -> float | None:
        try:
            return float(self.fields[key].split()[0]) if key in self.fields else None
        except (ValueError, IndexError):
            raise InputError(f"In the chunk of {self.filename}, {key} is not a number. Correct it.") from None


class StreamReader:
    """Iterate over it for the chunks. Files joined with `cat` must share their geometry."""

    def __init__(self, file: TextIO, name: str) -> None:
        self._name = name
        self._number = 0
        self._lines = self._stripped(file)
        first_line = next(self._lines, "")
        self._names_panels = not first_line.endswith(" 2.2")
        if not first_line.startswith("CrystFEL stream format 2."):
            raise self._error(f"A stream file begins with {FORMAT!r}. Check that this is one.")
        self._block("----- Begin geometry file -----")
        self.geometry_text = self._geometry_text()

    @cached_property
    def geometry(self) -> Geometry:
        try:
            return parse_geometry(self.geometry_text)
        except InputError as error:
            raise InputError(f"The geometry inside {self._name}: {error}") from None

    def __iter__(self) -> Iterator[Chunk]:
        for line in self._lines:
            if line == "----- Begin geometry file -----" and self._geometry_text() != self.geometry_text:
                raise self._error("A second, different geometry ends here. Split the file.")
            if line == "----- End chunk -----":
                raise self._error("This chunk has no beginning. Remove it.")
            if line == "----- Begin chunk -----":
                try:
                    yield self._chunk()
                except InputError:
                    raise
                except (ValueError, KeyError) as error:
                    raise self._error(
                        f"What ends here is malformed ({error}). Correct or remove the chunk."
                    ) from None

    def _geometry_text(self) -> str:
        return "\n".join(self._block("----- End geometry file -----")) + "\n"

    def _chunk(self) -> Chunk:
        chunk = Chunk("", None, np.empty(0, PEAK), panels=[])
        listed = False
        for line in self._until("----- End chunk -----"):
            key, equals, value = line.partition("=")
            if line.startswith("Image filename:"):
                chunk.filename = line.partition(":")[2].strip()
            elif line.startswith("Event:"):
                chunk.event = line.partition(":")[2].strip()
            elif line.startswith("Image serial number:"):
                chunk.serial = line.partition(":")[2].strip()
            elif line == "Peaks from peak search":
                rows = [row.split() for row in self._until("End of peak list") if not row.startswith("fs/px")]
                peaks = [
                    (float(fs) - 0.5, float(ss) - 0.5, float(signal))
                    for fs, ss, _, signal in (row[:4] for row in rows)
                ]
                chunk.peaks, listed = np.array(peaks, PEAK), True
                chunk.panels = [name for _, _, _, _, name in rows] if self._names_panels else None
            elif line == "--- Begin crystal":
                chunk.crystals.append(_crystal(self._block("--- End crystal")))
            elif equals:
                chunk.fields[key.strip()] = value.strip()
        if not listed and chunk.fields.get("hit") != "0" and chunk.fields.get("num_peaks", "0") != "0":
            raise self._error(
                "This chunk counts peaks but has no peak list. Run indexamajig without --no-peaks-in-stream."
            )
        return chunk

    def _block(self, end: str) -> list[str]:
        return list(self._until(end))

    def _until(self, end: str) -> Iterator[str]:
        for line in self._lines:
            if line == end:
                return
            if line == "----- Begin chunk -----":
                break
            yield line
        raise self._error(f"The line {end!r} is missing. If the file was cut short, remove the broken chunk.")

    def _stripped(self, file: TextIO) -> Iterator[str]:
        try:
            for self._number, line in enumerate(file, 1):
                if stripped := line.strip():
                    yield stripped
        except (OSError, EOFError, zlib.error) as error:
            raise self._error(f"It cannot be read further ({error}). Fetch the file again.") from None

    def _error(self, problem: str) -> InputError:
        return InputError(f"{self._name}, line {self._number}: {problem}")


def _crystal(lines: list[str]) -> StreamCrystal:
    fields = {
        key.strip(): value.split() for key, equals, value in (line.partition("=") for line in lines) if equals
    }
    reciprocal = np.array([fields[axis][:3] for axis in _AXES], np.float64) / 10
    limit = fields.get("diffraction_resolution_limit", ["0"])
    return StreamCrystal(np.linalg.inv(reciprocal).T.astype(np.float64), 10 / (float(limit[0]) or np.nan))


@contextmanager
def read_stream(path: str | Path) -> Iterator[StreamReader]:
    """`with read_stream(path) as stream: for chunk in stream: ...`. A name that ends in .gz is decompressed."""
    opener = gzip.open if str(path).endswith(".gz") else open
    try:
        file = opener(path, "rt", encoding="utf-8-sig", errors="surrogateescape")
    except OSError as error:
        raise InputError(f"Cannot read the stream {path}: {error.strerror}. Check the path.") from None
    with file:
        yield StreamReader(file, str(path))


class StreamWriter:
    def __init__(self, file: TextIO, geometry_text: str, cell: Cell) -> None:
        self._file, self._format, self._serial = file, ChunkFormat(geometry_text, cell), 0
        file.write(self._format.head)

    def write(self, chunk: Chunk) -> None:
        self._serial += 1
        self._file.write(self._format.text([chunk], self._serial))


class ChunkFormat:
    """The text of chunks. Intensities are corrected for nothing, since CrystFEL does that when it merges."""

    def __init__(self, geometry_text: str, cell: Cell | None) -> None:
        self._geometry = parse_geometry(geometry_text)
        self._cell = cell
        self._panel_names = [panel.name for panel in self._geometry.panels]
        self.head = (
            f"{FORMAT}\nGenerated by beamloop\n"
            f"----- Begin geometry file -----\n{geometry_text.rstrip()}\n----- End geometry file -----\n"
        ) + (f"----- Begin unit cell -----\n{cell.text()}----- End unit cell -----\n" if cell else "")

    def text(self, chunks: Sequence[Chunk], first_serial: int, q: Matrix | None = None) -> str:
        """`q`, if it is at hand, is of all their peaks. Each then lies on the panel that holds its position."""
        geometry, peaks = self._geometry, np.concatenate([chunk.peaks for chunk in chunks])
        if q is None:
            q = np.concatenate([chunk.q(geometry) for chunk in chunks])
            panels = np.concatenate([chunk.panel_numbers(geometry) for chunk in chunks])
        else:
            panels = geometry.panel_of(peaks["fs"], peaks["ss"])
        fs, ss = (peaks[axis].astype(np.float64) + 0.5 for axis in ("fs", "ss"))
        numbers = np.stack([fs, ss, 10 * np.linalg.norm(q, axis=1), peaks["intensity"]], 1, dtype=np.float64)
        lists = peak_lists(numbers, panels, self._panel_names, [len(chunk.peaks) for chunk in chunks])
        crystal_texts = self._crystal_texts([crystal for chunk in chunks for crystal in chunk.crystals])
        parts: list[str] = []
        for serial, (chunk, lines) in enumerate(zip(chunks, lists, strict=True), first_serial):
            parts += self._opening(chunk, serial), lines, "End of peak list\n"
            parts += *islice(crystal_texts, len(chunk.crystals)), "----- End chunk -----\n"
        return "".join(parts)

    def _opening(self, chunk: Chunk, serial: int) -> str:
        fields = {
            "hit": "1",
            "indexed_by": "",
            "photon_energy_eV": f"{self._geometry.photon_ev}",
            "beam_divergence": "0.00e+00 rad",
            "beam_bandwidth": f"{self._geometry.bandwidth or 1e-8:.2e} (fraction)",
            **chunk.fields,
        } | {"indexed_by": "file" if chunk.crystals else "none", "num_peaks": f"{len(chunk.peaks)}"}
        lines = ["----- Begin chunk -----", f"Image filename: {chunk.filename}"]
        if chunk.event is not None:
            lines.append(f"Event: {chunk.event}")
        lines.append(f"Image serial number: {chunk.serial or serial}")
        lines += [f"{key} = {value}" for key, value in fields.items()]
        lines += ["Peaks from peak search", _PEAK_TITLES]
        # A name or a value must not be able to start a line of its own.
        return "".join(line.replace("\r", " ").replace("\n", " ") + "\n" for line in lines)

    def _crystal_texts(self, crystals: list[StreamCrystal]) -> Iterator[str]:
        if self._cell is None:
            return
        bases, cell = np.array([crystal.basis for crystal in crystals]).reshape(-1, 3, 3), self._cell
        bases[~(sound := has_volume(bases))] = cell.basis
        reciprocals = 10 * np.linalg.inv(bases).swapaxes(1, 2)
        numbers = np.concatenate([np.empty((0, 9)), *(crystal.reflections for crystal in crystals)])
        panels = self._geometry.panel_of(numbers[:, -2], numbers[:, -1])
        numbers[:, -2:] += 0.5
        counts = [len(crystal.reflections) for crystal in crystals]
        lists = peak_lists(numbers, panels, self._panel_names, counts, REFLECTION_COLUMNS)
        for crystal, (a, b, c, alpha, beta, gamma), reciprocal, is_sound, reflections in zip(
            crystals, cell_parameters(bases).tolist(), reciprocals.tolist(), sound, lists, strict=True
        ):
            if not is_sound:
                yield ""
                continue
            lines = [
                "--- Begin crystal",
                f"Cell parameters {a / 10:.5f} {b / 10:.5f} {c / 10:.5f} nm, {alpha:.5f} {beta:.5f} {gamma:.5f} deg",
                *(
                    f"{axis} = {x:+.7f} {y:+.7f} {z:+.7f} nm^-1"
                    for axis, (x, y, z) in zip(_AXES, reciprocal, strict=True)
                ),
                f"lattice_type = {cell.lattice_type}",
                f"centering = {cell.centering}",
                f"unique_axis = {cell.unique_axis}",
                f"profile_radius = {10 * crystal.profile_radius:.5f} nm^-1",
                "predict_refine/det_shift x = 0.000 y = 0.000 mm",
                f"diffraction_resolution_limit = {10 / crystal.resolution_a:.2f} nm^-1 or {crystal.resolution_a:.2f} A",
                f"num_reflections = {len(crystal.reflections)}",
                "Reflections measured after indexing",
                _REFLECTION_TITLES,
                f"{reflections}End of reflections",
                "--- End crystal\n",
            ]
            yield "\n".join(lines)
