"""A detector's geometry.

Every frame is one two-dimensional array in which no two panels overlap. Positions `fs` (column) and `ss` (row) are
array indices: the centre of the first pixel is (0.0, 0.0). Scattering vectors are in 1/angstrom, with |q| = 1/d.
The distance and the photon energy may be unknown, because reduction needs neither; what needs one says so.
"""

from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.science.geometry.panel import BadArea, BadPixels, MapSource, Panel, fixed

EV_ANGSTROM = 12398.42
"""Photon energy in eV times wavelength in angstrom."""

# What is possible at all. A value outside these ranges is unset, or in the wrong unit.
DISTANCE_MM = 1.0, 20_000.0
PHOTON_EV = 100.0, 1e7
PIXEL_MM = 1e-4, 10.0

Floats = npt.NDArray[np.float64]

_HOW_TO_SUPPLY = {
    "distance_mm": ("camera length", "clen = 120 mm", "--distance-mm"),
    "photon_ev": ("photon energy", "photon_energy = 9500 eV", "--photon-ev"),
}


def possible_energies(photon_ev: npt.NDArray[Any]) -> npt.NDArray[Any]:
    """With NaN, which stands for the geometry's, where a monitor that missed its shot gave 0 or infinity."""
    return np.where((PHOTON_EV[0] <= photon_ev) & (photon_ev <= PHOTON_EV[1]), photon_ev, np.nan)


@dataclass(frozen=True)
class HeaderValue:
    """A number that the data file holds for each frame, and the factor that gives millimetres or eV."""

    path: str
    scale: float = 1.0
    is_wavelength: bool = False  # Then the factor gives angstrom.

    def convert(self, stored: npt.ArrayLike) -> Floats:
        scaled = np.asarray(stored, np.float64) * self.scale
        return EV_ANGSTROM / scaled if self.is_wavelength else scaled


@dataclass(frozen=True)
class Geometry:
    panels: tuple[Panel, ...]
    distance_mm: float | None = None  # The camera length, to which each panel adds its own offset.
    photon_ev: float | None = None
    bad_regions: tuple[BadPixels | BadArea, ...] = ()
    distance_header: HeaderValue | None = None
    photon_header: HeaderValue | None = None
    bandwidth: float | None = None  # Only passed on, to the programs that integrate.
    groups: tuple[str, ...] = ()  # Likewise: the lines by which CrystFEL refines panels together.
    dataset: str | None = None  # Where a data file keeps its frames.
    # Data files may hold a frame as (modules, rows, columns). These modules are stacked, in order, along the rows.
    n_slabs: int = 1
    slab_rows: int = field(default=0, compare=False)  # Of each, if there are several.
    names_layer: bool = False  # A `dim` line says which layer of a stored frame to read.
    unusual_axis: str | None = (
        None  # The line, if any, by which data files hold their frames in another order.
    )

    @cached_property
    def shape(self) -> tuple[int, int]:
        return max(p.rows.stop for p in self.panels), max(p.columns.stop for p in self.panels)

    @cached_property
    def panel_map(self) -> npt.NDArray[np.int16]:
        """The number of each pixel's panel, or -1."""
        numbers = np.full(self.shape, -1, np.int16)
        for number, panel in enumerate(self.panels):
            numbers[panel.area] = number
        return numbers

    @property
    def counts_photons(self) -> bool:
        """With slack, because a photon counter's `adu_per_eV` is seldom exact."""
        return all(abs(panel.adu_of_a_photon(self.photon_ev) - 1) <= 0.25 for panel in self.panels)

    @property
    def scales_files(self) -> bool:
        """Whether it gives a scale to be applied. An `adu_per_photon` is meant as it is, however near to 1."""
        exact = (panel.adu_per_photon or 1 for panel in self.panels if not panel.adu_per_ev)
        return not self.counts_photons or any(scale != 1 for scale in exact)

    def adu_per_photon(self) -> npt.NDArray[np.float32]:
        """For each pixel. All 1 if it gives no scale to be applied."""
        adu = np.ones(self.shape, np.float32)
        for panel in self.panels if self.scales_files else ():
            adu[panel.area] = panel.adu_of_a_photon(self.photon_ev)
        return adu

    @property
    def possible_distances_mm(self) -> tuple[float, float]:
        """The camera lengths at which the farthest panel lies behind the sample, and inside a hutch."""
        offset_mm = 1000 * max(panel.offset_m for panel in self.panels)
        return DISTANCE_MM[0] - offset_mm, DISTANCE_MM[1] - offset_mm

    def supplied(self, distance_mm: float | None = None, photon_ev: float | None = None) -> "Geometry":
        """The same detector, with these values in place of the file's."""
        if photon_ev is not None and not PHOTON_EV[0] <= photon_ev <= PHOTON_EV[1]:
            raise InputError(
                f"The photon energy must be a positive number of eV, such as 12400, not {photon_ev}."
            )
        if distance_mm is not None and not np.isfinite(distance_mm):
            raise InputError(f"The camera length must be a number of millimetres, not {distance_mm}.")
        return replace(
            self,
            distance_mm=self.distance_mm if distance_mm is None else distance_mm,
            photon_ev=self.photon_ev if photon_ev is None else photon_ev,
        )

    def require_complete(self) -> None:
        """Raises `InputError`, naming all that is missing, unless scattering vectors can be worked out."""
        if missing := [name for name in _HOW_TO_SUPPLY if getattr(self, name) is None]:
            raise InputError(" ".join(map(self._how_to_supply, missing)))
        lowest, highest = self.possible_distances_mm
        if not lowest <= (self.distance_mm or 0) <= highest:
            raise InputError(
                f"A camera length of {self.distance_mm:g} mm is impossible for this detector. "
                "Write it with its unit, as in `clen = 120 mm`, or supply `distance_mm` in millimetres."
            )

    def require_usual_axes(self) -> None:
        """For those who read frames from data files."""
        if self.unusual_axis:
            raise InputError(
                f"The geometry says `{self.unusual_axis}`, but frames are read only from (frames, modules, rows, "
                "columns), or from the first of several channels. Make a virtual dataset in that order."
            )

    def maps_in_data_files(self) -> set[MapSource]:
        sources = (source for panel in self.panels for source in (*panel.masks, panel.saturation))
        return {source for source in sources if source and source.file is None}

    def without_maps(self, only_in_data_files: bool = False) -> "Geometry":
        """Less its masks and saturation maps, for frames that those have been applied to."""

        def stays(source: MapSource | None) -> bool:
            return only_in_data_files and source is not None and source.file is not None

        panels = (
            replace(
                p,
                masks=tuple(filter(stays, p.masks)),
                saturation=p.saturation if stays(p.saturation) else None,
            )
            for p in self.panels
        )
        return replace(self, panels=tuple(panels))

    def panel_of(self, fs: npt.ArrayLike, ss: npt.ArrayLike) -> npt.NDArray[np.int16]:
        """Panel numbers. The centre of a spot may fall between two panels, and then belongs to the nearer."""
        row = np.clip(np.floor(np.asarray(ss) + 0.5), 0, self.shape[0] - 1).astype(np.intp)
        column = np.clip(np.floor(np.asarray(fs) + 0.5), 0, self.shape[1] - 1).astype(np.intp)
        numbers = np.array(self.panel_map[row, column])
        if (between := numbers < 0).any():
            places = np.stack([np.broadcast_to(it, numbers.shape)[between] for it in (ss, fs)], -1)[:, None]
            firsts, lasts = (
                np.array([(panel.rows[end], panel.columns[end]) for panel in self.panels]) for end in (0, -1)
            )
            numbers[between] = np.square(places - np.clip(places, firsts, lasts)).sum(-1).argmin(1)
        return numbers

    def xy_mm(self, fs: npt.ArrayLike, ss: npt.ArrayLike, panel: npt.ArrayLike | None = None) -> Floats:
        """(n, 2) positions across the beam. They do not depend on the distance."""
        column, row = np.asarray(fs, np.float64), np.asarray(ss, np.float64)
        # One coordinate at a time: numpy is slow along an axis of length three.
        steps = self._axes_mm.T[:2].take(np.asarray(self._panels_at(fs, ss, panel)), axis=2)
        return np.stack([column * across + row * down + origin for across, down, origin in steps], -1)

    def q(
        self,
        fs: npt.ArrayLike,
        ss: npt.ArrayLike,
        distance_mm: npt.ArrayLike | None = None,
        photon_ev: npt.ArrayLike | None = None,
        panel: npt.ArrayLike | None = None,
    ) -> Floats:
        """(n, 3) scattering vectors. Distance and energy are one value or one a peak; None or NaN: the geometry's."""
        from beamloop.science.geometry.scattering import scattering_vectors

        per_angstrom = self._value("photon_ev", photon_ev) / EV_ANGSTROM
        column, row, distance, per_angstrom = (
            np.array(each, np.float64).ravel()
            for each in (fs, ss, self._value("distance_mm", distance_mm), per_angstrom)
        )
        numbers = np.array(self._panels_at(fs, ss, panel), np.int16).ravel()
        if len(row) != len(column) or {len(distance), len(per_angstrom), len(numbers)} - {1, len(row)}:
            raise ValueError("Each argument must hold one value, or one for each peak")
        if panel is not None and len(numbers) and not -1 <= numbers.min() <= numbers.max() < len(self.panels):
            raise IndexError(f"The geometry has only {len(self.panels)} panels")
        return scattering_vectors(column, row, distance, per_angstrom, numbers, self._axes_mm).reshape(
            *np.shape(fs), 3
        )

    def pixels(
        self, q: npt.ArrayLike, distance_mm: float | None = None, photon_ev: float | None = None
    ) -> tuple[Floats, Floats]:
        """The inverse of `q`: (fs, ss) where the rays of these (n, 3) vectors land. NaN where one misses."""
        rays = np.asarray(q, np.float64) * (EV_ANGSTROM / self._value("photon_ev", photon_ev))
        rays[:, 2] += 1
        fs, ss = np.full((2, len(rays)), np.nan)
        for panel, inverse in zip(self.panels, self.projections(distance_mm), strict=True):
            u, v, scale = (rays @ inverse).T
            with np.errstate(divide="ignore", invalid="ignore"):
                u, v = u / scale, v / scale
            lands = (scale > 0) & (u >= panel.columns.start - 0.5) & (u < panel.columns.stop - 0.5)
            lands &= (v >= panel.rows.start - 0.5) & (v < panel.rows.stop - 0.5)
            fs[lands], ss[lands] = u[lands], v[lands]
        return fs, ss

    def projections(self, distance_mm: float | None = None) -> Floats:
        """(panels, 3, 3): a ray times a panel's matrix is a multiple of (fs, ss, 1) in that panel's plane."""
        axes = self._axes_mm.copy()
        axes[:, 2, 2] += self._value("distance_mm", distance_mm)
        return np.asarray(np.linalg.inv(axes), np.float64)

    def radius_mm(self) -> npt.NDArray[np.float32]:
        """Each pixel's distance from the beam axis; 0 outside the panels."""
        radius = np.zeros(self.shape, np.float32)
        for panel, axes in zip(self.panels, self._axes_mm.astype(np.float32), strict=True):
            ss, fs = (index.astype(np.float32) for index in np.ogrid[panel.area])
            x, y = (fs * axes[0, axis] + (ss * axes[1, axis] + axes[2, axis]) for axis in (0, 1))
            radius[panel.area] = np.sqrt(x * x + y * y)
        return radius

    def bad_pixels(self) -> npt.NDArray[np.bool_]:
        """True outside the panels, and for ignored panels, masked edges and bad regions."""
        bad = np.ones(self.shape, bool)
        for panel in self.panels:
            rows, columns, edge = panel.rows, panel.columns, panel.masked_edge
            if not panel.ignored:
                bad[panel.area][edge : len(rows) - edge, edge : len(columns) - edge] = False
            for region in self.bad_regions:
                if isinstance(region, BadArea):
                    v, u = np.ogrid[: len(rows), : len(columns)]
                    x, y = (panel.corner[axis] + u * panel.fs[axis] + v * panel.ss[axis] for axis in (0, 1))
                    bad[panel.area] |= (
                        (region.x[0] < x) & (x < region.x[1]) & (region.y[0] < y) & (y < region.y[1])
                    )
                elif region.panel == panel.name:
                    bad[region.rows.start : region.rows.stop, region.columns.start : region.columns.stop] = (
                        True
                    )
        return bad

    def text(self, **file_wide: Any) -> str:
        """A `.geom` file for a stack of two-dimensional frames. Keyword arguments add or replace file-wide keys."""
        keys: dict[str, Any] = {"data": self.dataset, "dim0": "%", "dim1": "ss", "dim2": "fs"}
        if self.distance_mm is not None:
            keys["clen"] = fixed(round(self.distance_mm / 1000, 12))  # Older readers know no units.
        elif header := self.distance_header:
            keys["clen"] = f"{header.path} {'mm' if header.scale == 1 else 'm'}"
        if self.photon_ev is not None:
            keys["photon_energy"] = fixed(self.photon_ev)
        elif (header := self.photon_header) and "photon_energy" not in file_wide:
            key, units = (
                ("wavelength", ("A", "m")) if header.is_wavelength else ("photon_energy", ("eV", "keV"))
            )
            keys[key] = f"{header.path} {units[header.scale != 1]}"
        keys["bandwidth"] = None if self.bandwidth is None else fixed(self.bandwidth)
        blocks = [[f"{key} = {value}" for key, value in (keys | file_wide).items() if value is not None]]
        blocks += [list(panel.lines()) for panel in self.panels]
        blocks += [list(region.lines()) for region in self.bad_regions]
        blocks += [list(self.groups)] if self.groups else []
        return "\n\n".join(map("\n".join, blocks)) + "\n"

    @cached_property
    def _axes_mm(self) -> Floats:
        """(panels, 3, 3): a pixel's lab position, less the camera length, is (fs, ss, 1) times its panel's matrix."""
        axes = np.empty((len(self.panels), 3, 3))
        for matrix, panel in zip(axes, self.panels, strict=True):
            matrix[:] = panel.fs, panel.ss, (*panel.corner, panel.offset_m * panel.pixels_per_m)
            matrix[2] += (0.5 - panel.columns.start) * matrix[0] + (0.5 - panel.rows.start) * matrix[1]
            matrix *= 1000 / panel.pixels_per_m
        return axes

    def _panels_at(self, fs: npt.ArrayLike, ss: npt.ArrayLike, panel: npt.ArrayLike | None) -> npt.ArrayLike:
        if panel is not None:
            return panel
        return self.panel_of(fs, ss) if len(self.panels) > 1 else 0

    def _value(self, name: str, given: npt.ArrayLike | None) -> Floats:
        values = np.asarray(np.nan if given is None else given, np.float64)
        if not (unknown := np.isnan(values)).any():
            return values
        if (own := getattr(self, name)) is None:
            raise InputError(self._how_to_supply(name))
        return np.where(unknown, own, values)

    def _how_to_supply(self, name: str) -> str:
        what, example, option = _HOW_TO_SUPPLY[name]
        header = self.distance_header if name == "distance_mm" else self.photon_header
        cause = f"takes its {what} from {header.path} in a data file" if header else f"gives no {what}"
        return (
            f"The geometry {cause}. Add a line such as `{example}` to it, "
            f"or supply `{name}` (under [detector] in the cluster file, to read_geometry, or as {option})."
        )


def tiled_geometry(
    shape: tuple[int, int],
    pixel_mm: float,
    distance_mm: float,
    photon_ev: float,
    modules: tuple[int, int] = (1, 1),
) -> Geometry:
    """A flat detector centred on the beam, of modules that touch. They are numbered row by row."""
    row_edges, column_edges = (
        [size * tile // count for tile in range(count + 1)]
        for size, count in zip(shape, modules, strict=True)
    )
    panels = tuple(
        Panel(
            name=f"p{down * modules[1] + across}",
            rows=range(row_edges[down], row_edges[down + 1]),
            columns=range(column_edges[across], column_edges[across + 1]),
            corner=(column_edges[across] - shape[1] / 2, row_edges[down] - shape[0] / 2),
            fs=(1.0, 0.0, 0.0),
            ss=(0.0, 1.0, 0.0),
            pixels_per_m=1000 / pixel_mm,
            adu_per_photon=1.0,
        )
        for down in range(modules[0])
        for across in range(modules[1])
    )
    return Geometry(panels, distance_mm, photon_ev)
