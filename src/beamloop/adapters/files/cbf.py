"""CBF images, plain or compressed: one frame a file. Its header can stand in for a geometry."""

import bz2
import gzip
import re
import zlib
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any

import numpy as np

from beamloop.adapters.files.cbf_pixels import BOUNDARY, START, Section, read_arrays
from beamloop.adapters.files.frame_file import FrameFile, as_real, flagged
from beamloop.adapters.files.headers import (
    MILLIMETRES,
    Module,
    believed_distance,
    believed_energy,
    camera_length_mm,
    energy_ev,
    flat_module,
    geometry_of,
    unit_factor,
)
from beamloop.adapters.files.imgcif import ImgCif
from beamloop.errors import InputError
from beamloop.science.geometry import Geometry
from beamloop.science.reduction.masks import allows_negatives
from beamloop.science.reduction.photons import Array

_PIECE_BYTES, _MOST_HEADER_BYTES = 1 << 14, 1 << 24
_MOST_OFFSET_MM = 1.0  # With more, a camera length is the reading of a stage, and not the distance.
_QUANTITY = re.compile(r"(?<![\w.])([-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)")
_COUNTS_PHOTONS = re.compile("Count_cutoff|PILATUS|EIGER", re.IGNORECASE)
_CURVED = re.compile(r"PILATUS\d? *12M|S/N 120-0100", re.IGNORECASE)


class _Header:
    """The text before the first array: `# Key value unit` lines, the items of imgCIF, or both."""

    def __init__(self, text: str) -> None:
        self._text, _, section = text.rpartition(BOUNDARY.decode())
        self._shape, self.items = Section(section).shape, ImgCif(self._text)
        self.stores_integers = Section(section).dtype.kind != "f"

    @property
    def adu_per_photon(self) -> float:
        """Writers that do not know the gain give 1."""
        if not self._integrates:
            return 1.0
        gains = np.unique(self.items.numbers("_array_intensities.gain"))
        return float(gains[0]) if len(gains) == 1 and 0 < gains[0] != 1 else np.nan

    @property
    def counts_photons(self) -> bool:
        return bool(_COUNTS_PHOTONS.search(self._text))

    @property
    def _integrates(self) -> bool:
        return "_array_intensities" in self._text and not self.counts_photons

    def invalid(self, frame: Array) -> Array:
        limits = (*self.numbers("Count_cutoff"), *self.items.numbers("_array_intensities.overload"))
        bad: Array = frame > min((limit for limit in limits if limit > 0), default=np.inf)
        undefined = self.items.numbers("_array_intensities.undefined_value")
        underloads = self.items.numbers("_array_intensities.underload")
        bad |= frame < min(underloads[np.isfinite(underloads)], default=-np.inf)
        bad |= np.isin(frame, undefined[undefined > 0])  # Writers that have no such value give 0.
        if not (self._integrates or allows_negatives(underloads)):
            bad |= frame < 0  # A photon counter's flags. Another detector's noise may be negative.
        for value in set(undefined[undefined < 0]):
            bad |= frame <= value
        return bad

    def require_linear(self, ignored: Collection[str]) -> None:
        """Refuses values that imgCIF says are not proportional to the photons."""
        scaling, offset = (self.items.numbers(f"_array_intensities.{it}") for it in ("scaling", "offset"))
        is_neutral = not ((abs(scaling - 1) > 0).any() or (abs(offset) > 0).any())
        linear = {"", "linear", "raw"} | ({"offset", "scaling", "scaling_offset"} if is_neutral else set())
        others = {it.lower() for it in self.items.texts("_array_intensities.linearity")} - linear
        if others and "linearity" not in ignored:
            raise InputError(
                f"its _array_intensities.linearity is {min(others)}, so its values are not counts. Convert them, or "
                "add --ignore-field linearity with a --calibration that undoes the scaling and offset."
            )

    def distance_mm(self) -> Array | float:
        self._require_flat()
        if self.items.places_modules:
            return camera_length_mm(self.modules())
        return self.lengths_mm("Detector_distance", 1, {"": 1000.0})

    def modules(self) -> list[Module]:
        """Where there is a table of axes, it counts: the lines above it are only a summary."""
        self._require_flat()
        if self.items.places_modules:
            return self.items.modules(self._shape)
        if abs(self.numbers("Detector_2theta")[0]) > 0:
            raise InputError("Its detector is swung out (Detector_2theta).")
        pixel_mm = self.lengths_mm("Pixel_size", 2, {"": 1000.0})
        if np.isnan([pixel_mm, self.numbers("Beam_xy", 2)]).any():
            raise InputError("Its header lacks Beam_xy or Pixel_size.")
        with np.errstate(divide="ignore", invalid="ignore"):
            beam = self.lengths_mm("Beam_xy", 2, {"": pixel_mm, "pixel": pixel_mm}) / pixel_mm
        return [flat_module(self._shape, beam.tolist(), pixel_mm.tolist(), np.eye(3))]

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

    def _require_flat(self) -> None:
        if _CURVED.search(self._line("Detector")):
            raise InputError("Its detector, a PILATUS 12M, is curved, and the header describes it as flat.")

    def _line(self, key: str) -> str:
        line = re.search(rf"^#? *{key}\b[:= ]*([^\r\n]*)", self._text, re.MULTILINE)
        return line[1] if line else ""


def open_cbf(path: Path, geometry: Geometry | None, ignored: Collection[str] = ()) -> FrameFile:
    with _opened(path) as file:
        if (start := file.read(_PIECE_BYTES))[:6].upper() != b"###CBF":
            raise InputError("it does not begin with ###CBF, so it is not a CBF file.")
        while START not in start and len(start) < _MOST_HEADER_BYTES and (more := file.read(len(start))):
            start += more
        if START not in start:
            raise InputError("it holds no binary image. Copy the file again.")
        header = _Header(start.partition(START)[0].decode("latin-1"))
        header.require_linear(ignored)

    def frames() -> Iterator[Array]:
        with _opened(path) as file:
            arrays = read_arrays(file.read())
        # A CSPAD's geometry may have its four quadrants side by side.
        beside = geometry and geometry.shape == (len(arrays[0]), sum(array.shape[1] for array in arrays))
        frame = arrays[0] if len(arrays) == 1 else np.concatenate(arrays, axis=1 if beside else 0)
        frame = flagged(frame, header.invalid(frame))
        yield as_real(frame) if frame.min() < 0 else frame  # Among integers, they would be taken for flags.

    def photon_ev() -> Array:
        stated = header.lengths_mm("Wavelength", 1, {"": 1e-7})
        listed = 1e-7 * header.items.numbers("_diffrn_radiation_wavelength.wavelength")
        return energy_ev(listed if len(listed) == 1 and not stated[0] > 0 else stated)

    def own_geometry() -> Geometry:
        return geometry_of(header.modules())

    def distance_mm() -> Array | float:
        if geometry and (stage := geometry.distance_header):
            offset_mm = 1000 * np.median([panel.offset_m for panel in geometry.panels])
            if abs(offset_mm) > _MOST_OFFSET_MM:
                raise InputError(
                    f"It has no {stage.path}, to which the geometry adds a coffset of {offset_mm:g} mm. "
                    "Its header gives only the whole distance."
                )
        return header.distance_mm()

    distance, energy = believed_distance(distance_mm, geometry), believed_energy(photon_ev)
    return FrameFile(
        path,
        np.arange(1),
        distance,
        energy,
        frames,
        own_geometry,
        adu_per_photon=header.adu_per_photon,
        sign_of_other_units="_array_intensities.gain is unset" * bool(np.isnan(header.adu_per_photon)),
        stores_integers=header.stores_integers,
        counts_photons=header.counts_photons,
    )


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
