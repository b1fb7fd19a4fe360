"""CBF images, plain or compressed: one frame a file. A PILATUS-style header can stand in for a geometry."""

import bz2
import gzip
import re
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any

import gemmi
import numpy as np

from beamloop.adapters.files.cbf_pixels import BOUNDARY, START, Section, read_pixels
from beamloop.adapters.files.frame_file import FrameFile, flagged
from beamloop.adapters.files.headers import (
    MILLIMETRES,
    believed_distance,
    believed_energy,
    energy_ev,
    flat_module,
    geometry_of,
    unit_factor,
)
from beamloop.errors import InputError
from beamloop.science.geometry import Geometry
from beamloop.science.photons import Array

_PIECE_BYTES, _MOST_HEADER_BYTES = 1 << 14, 1 << 24
_QUANTITY = re.compile(r"(?<![\w.])([-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)")
_ARRAYS = re.compile(r"(loop_\s+(_array_data\.\w+\s+)*)?_array_data\.data\b.*", re.DOTALL)  # To the end.
_CURVED = re.compile(r"PILATUS\d? *12M|S/N 120-0100", re.IGNORECASE)


class _Header:
    """The text before the first array: `# Key value unit` lines, the items of imgCIF, or both."""

    def __init__(self, text: str) -> None:
        self.text, _, section = text.rpartition(BOUNDARY.decode())
        self.section = Section(section)
        self.is_curved = bool(_CURVED.search(self._line("Detector")))

    def numbers(self, key: str, count: int = 1) -> Array:
        """NaN unless the line holds that many."""
        found = _QUANTITY.findall(self._line(key))
        return np.array(found if len(found) == count else [np.nan] * count, np.float64)

    def lengths_mm(self, key: str, count: int, units: dict[str, Any]) -> Array:
        """The key "" of `units` is for a line without a unit."""
        if np.isnan(values := self.numbers(key, count)).any():
            return values
        unit = _QUANTITY.split(self._line(key))[-1].strip(" ).\t")
        if (factor := unit_factor(unit, MILLIMETRES | units)) is None:
            raise InputError(f"Its {key} is in {unit!r}, which is not a unit of length.")
        return values * factor

    def item(self, tag: str) -> Array:
        """The values of an imgCIF item, if any."""
        if tag not in self.text:
            return np.zeros(0)
        try:
            block = gemmi.cif.read_string(_ARRAYS.sub("", self.text))[0]
        except (ValueError, RuntimeError, IndexError):
            block = gemmi.cif.Block("none")
        return np.array([gemmi.cif.as_number(value) for value in block.find_values(tag)])

    def _line(self, key: str) -> str:
        line = re.search(rf"^#? *{key}\b[:= ]*([^\r\n]*)", self.text, re.MULTILINE)
        return line[1] if line else ""


def open_cbf(path: Path, geometry: Geometry | None) -> FrameFile:
    with _opened(path) as file:
        if (start := file.read(_PIECE_BYTES))[:6].upper() != b"###CBF":
            raise InputError("it does not begin with ###CBF, so it is not a CBF file.")
        while START not in start and len(start) < _MOST_HEADER_BYTES and (more := file.read(len(start))):
            start += more
        if START not in start:
            raise InputError("it holds no binary image. Copy the file again.")
        header = _Header(start.partition(START)[0].decode("latin-1"))

    def frames() -> Iterator[Array]:
        with _opened(path) as file:
            frame = read_pixels(file.read())
        limits = (*header.numbers("Count_cutoff"), *header.item("_array_intensities.overload"))
        bad = frame > min((limit for limit in limits if limit > 0), default=np.inf)
        if "_array_intensities" not in header.text or "Count_cutoff" in header.text:
            bad |= frame < 0  # A photon counter's flags. Another detector's noise may be negative.
        yield flagged(frame, bad)

    def require_flat() -> None:
        if header.is_curved:
            raise InputError("Its detector, a PILATUS 12M, is curved, and the header describes it as flat.")

    def distance_mm() -> Array:
        require_flat()
        return header.lengths_mm("Detector_distance", 1, {"": 1000.0})

    def photon_ev() -> Array:
        stated = header.lengths_mm("Wavelength", 1, {"": 1e-7})
        listed = 1e-7 * header.item("_diffrn_radiation_wavelength.wavelength")
        return energy_ev(listed if len(listed) == 1 and not stated[0] > 0 else stated)

    def own_geometry() -> Geometry:
        require_flat()
        if abs(header.numbers("Detector_2theta")[0]) > 0:
            raise InputError("Its detector is swung out (Detector_2theta).")
        pixel_mm = header.lengths_mm("Pixel_size", 2, {"": 1000.0})
        if np.isnan([pixel_mm, header.numbers("Beam_xy", 2)]).any():
            raise InputError("Its header lacks Beam_xy or Pixel_size.")
        with np.errstate(divide="ignore", invalid="ignore"):
            beam = header.lengths_mm("Beam_xy", 2, {"": pixel_mm, "pixel": pixel_mm}) / pixel_mm
        return geometry_of([flat_module(header.section.shape, beam.tolist(), pixel_mm.tolist(), np.eye(3))])

    distance, energy = believed_distance(distance_mm, geometry), believed_energy(photon_ev)
    return FrameFile(path, np.arange(1), distance, energy, frames, own_geometry)


@contextmanager
def _opened(path: Path) -> Iterator[IO[bytes]]:
    opener: Any = {".bz2": bz2.open, ".gz": gzip.open}.get(path.suffix.lower(), open)
    try:
        with opener(path, "rb") as file:
            yield file
    except InputError as error:
        raise InputError(f"Cannot read {path}: {error}") from None
    except (OSError, EOFError, ValueError, zlib.error) as error:
        raise InputError(f"Cannot read {path}: {error}. Copy the file again.") from None
