"""What headers of any format may say. A value that is unset or impossible is never believed."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
from scipy.spatial.transform import Rotation

from beamloop.errors import InputError
from beamloop.science.geometry import EV_ANGSTROM, Geometry, Panel
from beamloop.science.geometry.layout import DISTANCE_MM, PHOTON_EV, PIXEL_MM
from beamloop.science.reduction.photons import Array

_METRIC_MM = {"": 1e3, "c": 10.0, "m": 1.0, "u": 1e-3, "µ": 1e-3, "μ": 1e-3, "n": 1e-6, "p": 1e-9}
_PREFIXES = {"": "", "centi": "c", "milli": "m", "micro": "u", "nano": "n", "pico": "p"}
MILLIMETRES = (
    {f"{prefix}m": factor for prefix, factor in _METRIC_MM.items()}
    | dict.fromkeys(("a", "å", "ang", "angstrom", "angstroem", "ångström"), 1e-7)
    | {
        f"{word}{unit}": _METRIC_MM[prefix]
        for word, prefix in _PREFIXES.items()
        for unit in ("meter", "metre")
    }
    | {"micron": 1e-3}
)
RADIANS = {"deg": np.pi / 180, "degree": np.pi / 180, "rad": 1.0, "radian": 1.0, "mrad": 1e-3}
ELECTRONVOLTS = {"ev": 1.0, "kev": 1e3}


class Header(NamedTuple):
    """One value for all frames, or one for each. Where it is NaN, `doubt` says why."""

    values: Array
    doubt: str = ""


def believed(what: str, unit: str, limits: tuple[float, float], read: Callable[[], npt.ArrayLike]) -> Header:
    """A header that cannot be read is no error yet, because the user may supply the value."""
    try:
        with np.errstate(divide="ignore", invalid="ignore"):
            values = np.array(read(), np.float64, ndmin=1)
    except InputError as error:
        return Header(np.array([np.nan]), str(error))
    possible = (limits[0] <= values) & (values <= limits[1])
    if possible.all():
        return Header(values)
    value = values[~possible][0]
    doubt = f"Its {what} is unset." if np.isnan(value) else f"Its {what} of {value:g} {unit} is impossible."
    return Header(np.where(possible, values, np.nan), doubt)


def believed_distance(read: Callable[[], npt.ArrayLike], geometry: Geometry | None = None) -> Header:
    """The panels' own offsets count too, since a camera length may be the reading of a stage."""
    limits = geometry.possible_distances_mm if geometry else DISTANCE_MM
    return believed("camera length", "mm", limits, read)


def believed_energy(read: Callable[[], npt.ArrayLike]) -> Header:
    return believed("photon energy", "eV", PHOTON_EV, read)


def energy_ev(wavelength_mm: npt.ArrayLike) -> Array:
    return np.asarray(EV_ANGSTROM / (1e7 * np.asarray(wavelength_mm, np.float64)))


def unit_factor(unit: str, units: dict[str, float]) -> float | None:
    return units.get(unit.lower().removesuffix("s"))


def rotation(axis: Array, angle: float, name: str) -> Array:
    """The matrix of a right-handed turn, in radians."""
    if not angle:
        return np.eye(3)
    if not np.isfinite(angle) or not np.linalg.norm(axis) > 0:
        raise InputError(f"The rotation {name} has no axis or no angle.")
    return np.asarray(Rotation.from_rotvec(axis / np.linalg.norm(axis) * angle).as_matrix())


class Module(NamedTuple):
    """A rectangle of the frame, with the lab position of its outer corner and its two steps, in millimetres."""

    rows: range
    columns: range
    corner: Array
    fs: Array
    ss: Array

    def beam_position(self) -> Array:
        """The column and row, from the corner, at which the beam meets the module's plane."""
        across = np.array([self.fs[:2], self.ss[:2]]).T
        return np.asarray(np.linalg.lstsq(across, -self.corner[:2])[0])

    def nearest_to_beam(self) -> Array:
        column, row = np.clip(self.beam_position(), 0, (len(self.columns), len(self.rows)))
        return np.asarray(self.corner + column * self.fs + row * self.ss)


def flat_module(
    shape: tuple[int, int], beam: Sequence[float], pixel_mm: Sequence[float], directions: Array
) -> Module:
    """A detector square to the beam, which meets it at this column and row."""
    if not (np.asarray(pixel_mm) > 0).all():
        raise InputError(f"Its pixel size of {pixel_mm[0]:g} x {pixel_mm[1]:g} mm is unset or impossible.")
    fs, ss = directions[0] * pixel_mm[0], directions[1] * pixel_mm[1]
    return Module(range(shape[0]), range(shape[1]), -beam[0] * fs - beam[1] * ss, fs, ss)


def camera_length_mm(modules: Sequence[Module]) -> float:
    """How far along the beam the detector's point nearest to the beam is."""
    for module in modules:
        steps_mm = np.linalg.norm([module.fs, module.ss], axis=1)
        if not ((PIXEL_MM[0] <= steps_mm) & (steps_mm <= PIXEL_MM[1])).all():
            raise InputError(
                f"Its pixel size of {steps_mm[0]:g} x {steps_mm[1]:g} mm is unset or impossible."
            )
        if not np.isfinite(module.corner).all():
            raise InputError("Its beam centre or detector position is unset.")
    points = [module.nearest_to_beam() for module in modules]
    return float(min(points, key=lambda point: np.hypot(*point[:2]))[2])


def geometry_of(modules: Sequence[Module]) -> Geometry:
    """Without a camera length, which `camera_length_mm` gives."""
    distance_mm = camera_length_mm(modules)
    if len(modules) == 1:
        _check_beam(modules[0])
    panels = []
    for number, module in enumerate(modules):
        pixel_mm = float(np.linalg.norm(module.fs))
        panels.append(
            Panel(
                f"p{number}",
                module.rows,
                module.columns,
                corner=tuple((module.corner[:2] / pixel_mm).tolist()),
                fs=tuple((module.fs / pixel_mm).round(12).tolist()),
                ss=tuple((module.ss / pixel_mm).round(12).tolist()),
                pixels_per_m=1000 / pixel_mm,
                offset_m=round(float(module.corner[2] - distance_mm) / 1000, 12),
            )
        )
    return Geometry(tuple(panels))


def _check_beam(module: Module) -> None:
    """Detectors that were never told where the beam is write 0, -1 or some large number."""
    if abs(module.fs[2]) + abs(module.ss[2]) > 0.01 * np.linalg.norm(module.fs):
        return  # A detector that is swung out can be anywhere.
    beam, size = module.beam_position(), np.array([len(module.columns), len(module.rows)])
    if (abs(beam + 0.5) < 0.501).all() or (abs(beam / size - 0.5) > 1.5).any():
        column, row = beam + 0.0
        raise InputError(f"Its beam centre, at column {column:g} and row {row:g}, is unset or impossible.")
