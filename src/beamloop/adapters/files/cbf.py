"""CBF images with PILATUS-style headers, plain or compressed: one frame a file."""

import bz2
import gzip
import re
import zlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from beamloop.adapters.files.frame_file import FrameFile, flagged
from beamloop.errors import InputError, require
from beamloop.science.geometry import EV_ANGSTROM, Geometry, Panel
from beamloop.science.photons import Array

_HEADER_BYTES = 16384
_NUMBER = re.compile(r"[-+]?\d+\.?\d*(?:[eE][-+]?\d+)?")


def open_cbf(path: Path) -> FrameFile:
    fabio = require("fabio", "files")
    opener = bz2.open if path.suffix == ".bz2" else gzip.open if path.suffix == ".gz" else open
    try:
        with opener(path, "rb") as file:
            header = file.read(_HEADER_BYTES).decode("latin-1")
    except (OSError, EOFError, zlib.error) as error:
        raise InputError(f"Cannot read {path}: {error}. Copy the file again.") from None
    if not header.startswith("###CBF"):
        raise InputError(f"{path} does not begin with ###CBF, so it is not a CBF file.")

    def numbers(key: str) -> list[float]:
        line = re.search(rf"^(?:# )?{key}\b(.*)", header, re.MULTILINE)
        return [float(number) for number in _NUMBER.findall(line[1])] if line else []

    def frames() -> Iterator[Array]:
        try:
            frame = fabio.open(str(path)).data
        except Exception as error:  # fabio has no error type of its own.
            raise InputError(f"Cannot read the image in {path}: {error}. Copy the file again.") from None
        cutoff = next(iter(numbers("Count_cutoff")), 0) or np.inf
        yield flagged(frame, (frame < 0) | (frame > cutoff))

    def own_geometry() -> Geometry:
        try:
            (beam_fs, beam_ss), (pixel_m, _) = numbers("Beam_xy"), numbers("Pixel_size")
            (rows,), (columns,) = (
                numbers(f"X-Binary-Size-{axis}-Dimension") for axis in ("Second", "Fastest")
            )
            pixels_per_m = 1 / pixel_m
        except (ValueError, ZeroDivisionError):
            raise InputError(f"The header of {path} lacks Beam_xy or Pixel_size. Give --geom.") from None
        if any(numbers("Detector_2theta")):
            raise InputError(f"The detector of {path} is swung out (Detector_2theta). Give --geom.")
        area = range(int(rows)), range(int(columns))
        return Geometry((Panel("p0", *area, (-beam_fs, -beam_ss), (1, 0, 0), (0, 1, 0), pixels_per_m),))

    distance_m, wavelength_a = (
        next(iter(numbers(key)), 0) or np.nan for key in ("Detector_distance", "Wavelength")
    )
    return FrameFile(
        path, np.array([1000 * distance_m]), np.array([EV_ANGSTROM / wavelength_a]), frames, own_geometry
    )
