"""The headers of NXmx master files. Every number obeys its `units`; the `depends_on` chains give the geometry."""

import posixpath
from typing import Any

import numpy as np
from scipy.spatial.transform import Rotation

from beamloop.errors import InputError
from beamloop.science.geometry import EV_ANGSTROM, Geometry, Panel
from beamloop.science.photons import Array

DETECTOR = "/entry/instrument/detector"
_WAVELENGTHS = ("/entry/instrument/beam/incident_wavelength", "/entry/sample/beam/incident_wavelength")
_MILLIMETRES = {
    "m": 1e3,
    "cm": 10.0,
    "mm": 1.0,
    "um": 1e-3,
    "micron": 1e-3,
    "nm": 1e-6,
    "a": 1e-7,
    "angstrom": 1e-7,
}
_RADIANS = {"deg": np.pi / 180, "degree": np.pi / 180, "rad": 1.0, "radian": 1.0}
_LONGEST_CHAIN = 64


def photon_ev(file: Any) -> Array:
    """One value, or one for each frame. NaN if the file has none."""
    for name in _WAVELENGTHS:
        if name in file:
            return np.asarray(EV_ANGSTROM / (1e7 * _values(file[name], _MILLIMETRES)))
    return np.array([np.nan])


def distance_mm(file: Any) -> float:
    if _modules(file):
        return float(_place(_modules(file)[0])[0][2])
    for name in (f"{DETECTOR}/distance", f"{DETECTOR}/detector_distance"):
        if name in file:
            return float(_values(file[name], _MILLIMETRES)[0])
    return np.nan


def bad_pixels(file: Any) -> Array | None:
    """The low 16 bits reject a pixel. Of several channels, the first counts."""
    channels = sorted(name for name in file.get(DETECTOR, ()) if name.endswith("_channel"))
    for group in (".", *channels[:1], "detectorSpecific"):
        if (mask := file.get(f"{DETECTOR}/{group}/pixel_mask")) is not None:
            return np.asarray(mask[()].astype(np.uint32) & 0xFFFF != 0)
    return None


def saturation(file: Any) -> float:
    return float(np.max(file.get(f"{DETECTOR}/saturation_value", np.inf))) or np.inf


def geometry(file: Any, shape: tuple[int, int]) -> Geometry:
    if not (modules := _modules(file)):
        raise InputError(f"{file.filename} describes no detector module. Give --geom.")
    panels, first_mm = [], distance_mm(file)
    for number, module in enumerate(modules):
        corner, fs, ss = _place(module)
        pixel_mm = float(np.linalg.norm(fs))
        origin, size = (module[name][-2:].tolist() for name in ("data_origin", "data_size"))
        if len(modules) == 1:
            size = shape  # Some writers swap the two.
        panels.append(
            Panel(
                f"p{number}",
                rows=range(origin[0], origin[0] + size[0]),
                columns=range(origin[1], origin[1] + size[1]),
                corner=tuple((corner[:2] / pixel_mm).tolist()),
                fs=tuple((fs / pixel_mm).tolist()),
                ss=tuple((ss / pixel_mm).tolist()),
                pixels_per_m=1000 / pixel_mm,
                offset_m=float(corner[2] - first_mm) / 1000,
            )
        )
    return Geometry(tuple(panels))


def _modules(file: Any) -> list[Any]:
    members = file[DETECTOR].values() if DETECTOR in file else ()
    return [member for member in members if hasattr(member, "keys") and "fast_pixel_direction" in member]


def _place(module: Any) -> tuple[Array, Array, Array]:
    """The lab position of the module's corner, and the steps for a column and a row, in millimetres."""
    fast, slow = module["fast_pixel_direction"], module["slow_pixel_direction"]
    corner = _offset(fast)
    steps = [axis.attrs["vector"] * _values(axis, _MILLIMETRES)[0] for axis in (fast, slow)]
    link = fast
    for _ in range(_LONGEST_CHAIN):
        if (name := _text(link.attrs.get("depends_on", "."))) == ".":
            return corner, steps[0], steps[1]
        link = link.file[posixpath.normpath(posixpath.join(link.parent.name, name))]
        vector = np.asarray(link.attrs["vector"], np.float64)
        if _text(link.attrs["transformation_type"]) == "rotation":
            turn = Rotation.from_rotvec(vector / np.linalg.norm(vector) * _values(link, _RADIANS)[0])
            corner, *steps = turn.apply([corner, *steps])
        else:
            corner = corner + vector * _values(link, _MILLIMETRES)[0]
        corner = corner + _offset(link)
    raise InputError(
        f"The depends_on chain of {module.name} in {module.file.filename} never ends. Give --geom."
    )


def _offset(link: Any) -> Array:
    offset = np.asarray(link.attrs.get("offset", np.zeros(3)), np.float64)
    if not offset.any():
        return offset
    return offset * _factor(link, "offset_units" if "offset_units" in link.attrs else "units", _MILLIMETRES)


def _values(dataset: Any, units: dict[str, float]) -> Array:
    return np.ravel(dataset[()]).astype(np.float64) * _factor(dataset, "units", units)


def _factor(dataset: Any, attribute: str, units: dict[str, float]) -> float:
    unit = _text(dataset.attrs.get(attribute, ""))
    if (factor := units.get(unit.lower().removesuffix("s"))) is None:
        raise InputError(
            f"{dataset.name} in {dataset.file.filename} has {attribute} {unit!r}. "
            f"Set that attribute to one of: {', '.join(units)}."
        )
    return factor


def _text(value: object) -> str:
    return value.decode() if isinstance(value, bytes) else str(value)
