"""The parts of a geometry, and how each is written in a `.geom` file.

Rows and columns are those of the one two-dimensional frame that holds all panels. Lab coordinates have +z along the
beam and the sample at the origin.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

Vector = tuple[float, float, float]


def fixed(value: float) -> str:
    """CrystFEL does not read exponents in a direction."""
    return np.format_float_positional(value, trim="-")


def _direction(vector: Vector) -> str:
    terms = zip(vector, "xyz", strict=True)
    return " ".join(f"{'-' if value < 0 else '+'}{fixed(abs(value))}{axis}" for value, axis in terms if value)


@dataclass(frozen=True)
class MapSource:
    """A value for each pixel, in an HDF5 file."""

    dataset: str
    file: str | None = None  # None: the file that holds the frames.


@dataclass(frozen=True)
class MaskSource(MapSource):
    """A pixel passes if it has every good bit and no bad bit."""

    good_bits: int = 0
    bad_bits: int = 0


@dataclass(frozen=True)
class Panel:
    name: str
    rows: range
    columns: range
    corner: tuple[float, float]  # Lab x and y of the outer corner of the first pixel, in pixels.
    fs: Vector  # Lab step for one column, in pixels.
    ss: Vector  # Lab step for one row.
    pixels_per_m: float
    offset_m: float = 0.0  # Added to the detector's distance.
    ignored: bool = False
    masked_edge: int = 0
    bad_values: tuple[float, ...] = ()
    lowest_value: float = -np.inf  # Values outside this range are flags, not counts.
    highest_value: float = np.inf
    adu_per_photon: float | None = None
    adu_per_ev: float | None = None
    masks: tuple[MaskSource, ...] = ()
    saturation: MapSource | None = None  # Each pixel's own highest value.

    @property
    def area(self) -> tuple[slice, slice]:
        return slice(self.rows.start, self.rows.stop), slice(self.columns.start, self.columns.stop)

    def adu_of_a_photon(self, photon_ev: float | None) -> float:
        return self.adu_per_ev * photon_ev if self.adu_per_ev and photon_ev else self.adu_per_photon or 1

    def lines(self) -> Iterator[str]:
        keys: list[tuple[str, object]] = [
            ("min_fs", self.columns[0]),
            ("max_fs", self.columns[-1]),
            ("min_ss", self.rows[0]),
            ("max_ss", self.rows[-1]),
            ("corner_x", fixed(self.corner[0])),
            ("corner_y", fixed(self.corner[1])),
            ("fs", _direction(self.fs)),
            ("ss", _direction(self.ss)),
            ("res", fixed(self.pixels_per_m)),
            ("coffset", fixed(self.offset_m) if self.offset_m else None),
            ("no_index", 1 if self.ignored else None),
            ("mask_edge_pixels", self.masked_edge or None),
            *(("flag_equal", fixed(value)) for value in self.bad_values),
            ("flag_lessthan", fixed(self.lowest_value) if np.isfinite(self.lowest_value) else None),
            ("flag_morethan", fixed(self.highest_value) if np.isfinite(self.highest_value) else None),
            ("adu_per_eV", fixed(self.adu_per_ev) if self.adu_per_ev else None),
            ("adu_per_photon", None if self.adu_per_ev else fixed(self.adu_per_photon or 1)),
        ]
        for number, mask in enumerate(self.masks):
            keys += [
                (f"mask{number}_data", mask.dataset),
                (f"mask{number}_file", mask.file),
                (f"mask{number}_goodbits", hex(mask.good_bits)),
                (f"mask{number}_badbits", hex(mask.bad_bits)),
            ]
        if self.saturation:
            keys += [
                ("saturation_map", self.saturation.dataset),
                ("saturation_map_file", self.saturation.file),
            ]
        return (f"{self.name}/{key} = {value}" for key, value in keys if value is not None)


@dataclass(frozen=True)
class BadPixels:
    """A rectangle of one panel."""

    name: str
    panel: str
    rows: range
    columns: range

    def lines(self) -> Iterator[str]:
        yield f"{self.name}/panel = {self.panel}"
        for axis, extent in (("fs", self.columns), ("ss", self.rows)):
            yield f"{self.name}/min_{axis} = {extent[0]}"
            yield f"{self.name}/max_{axis} = {extent[-1]}"


@dataclass(frozen=True)
class BadArea:
    """A rectangle in the lab, in pixels. It masks a pixel whose first corner lies strictly inside."""

    name: str
    x: tuple[float, float]
    y: tuple[float, float]

    def lines(self) -> Iterator[str]:
        for axis, (low, high) in (("x", self.x), ("y", self.y)):
            yield f"{self.name}/min_{axis} = {fixed(low)}"
            yield f"{self.name}/max_{axis} = {fixed(high)}"
