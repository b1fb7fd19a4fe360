"""The conventions of NeXus files: classes, text, units and chains of transformations."""

import posixpath
from collections.abc import Sequence
from typing import Any

import numpy as np

from beamloop.adapters.files.headers import MILLIMETRES, RADIANS, rotation, unit_factor
from beamloop.errors import InputError
from beamloop.science.reduction.photons import Array

_LONGEST_CHAIN = 64
_STILL_MM, _STILL_RADIANS = 0.1, 2e-4  # An axis that varies by less during a run is standing still.


def texts(value: Any) -> list[str]:
    """The strings of an attribute's value or of a dataset, which may hold one string or several."""
    items = np.ravel(value[()] if hasattr(value, "attrs") else value).tolist()
    return [
        (item.decode(errors="replace") if isinstance(item, bytes) else str(item)).strip() for item in items
    ]


def attribute(node: Any, name: str) -> str:
    return "".join(texts(node.attrs.get(name, "")))


def is_group(node: Any) -> bool:
    return hasattr(node, "keys")


def groups(parents: Sequence[Any], nx_class: str, usual_name: str = "") -> list[Any]:
    """The parents' members of a class, each once. Some writers leave the class out, but keep the usual name."""
    found = (
        member
        for parent in parents
        for name, member in parent.items()
        if is_group(member) and (attribute(member, "NX_class") == nx_class or name == usual_name)
    )
    return list(dict.fromkeys(found))


def numbers(dataset: Any) -> Array:
    """NaN for a dataset that is absent, empty or not a number."""
    try:
        return np.array(dataset[()] if dataset is not None and dataset.size else np.nan, np.float64, ndmin=1)
    except ValueError:
        return np.array([np.nan])


def quantity(dataset: Any, units: dict[str, float]) -> Array:
    values = numbers(dataset)
    return values * _factor(dataset, "units", units) if np.nan_to_num(values).any() else values


def for_events(values: Array, events: Array, name: str) -> Array:
    """One value for all of these frames, or one for each."""
    values = values.ravel()
    if len(np.unique(values)) == 1:
        return values[:1]
    if len(values) <= events.max(initial=0):
        raise InputError(f"{name} holds {len(values)} values for {events.max(initial=0) + 1} frames.")
    return np.asarray(values[events])


def chain(holder: Any, depends_on: str) -> list[Any]:
    """The transformations that a `depends_on` in this group leads through, innermost first."""
    links, group = list[Any](), holder
    while depends_on not in ("", "."):
        paths = posixpath.normpath(posixpath.join(group.name, depends_on)), depends_on
        places = (file.get(path) for path in paths for file in (group.file, holder.file))
        if (link := next((place for place in places if place is not None), None)) is None:
            raise InputError(f"{group.name} depends on {depends_on}, which is not in the file.")
        if len(links) == _LONGEST_CHAIN:
            raise InputError(f"The depends_on chain of {holder.name} never ends.")
        links.append(link)
        group, depends_on = link.parent, attribute(link, "depends_on")
    return links


def transformation(links: Sequence[Any], events: Array) -> Array:
    """The 4 x 4 matrix, in millimetres, of a chain whose axes stand still during these frames."""
    total = np.eye(4)
    for link in links:
        matrix, kind = np.eye(4), attribute(link, "transformation_type")
        vector = np.asarray(link.attrs.get("vector", np.zeros(3)), np.float64).ravel()
        unit = attribute(link, "units")
        if kind == "rotation" or (not kind and unit_factor(unit, RADIANS)):
            matrix[:3, :3] = rotation(vector, _standing(link, RADIANS, events, _STILL_RADIANS), link.name)
        elif kind == "translation" or unit_factor(unit, MILLIMETRES):
            matrix[:3, 3] = vector * _standing(link, MILLIMETRES, events, _STILL_MM)
        matrix[:3, 3] += offset_mm(link)
        total = matrix @ total
    return total


def offset_mm(link: Any) -> Array:
    offset = np.asarray(link.attrs.get("offset", np.zeros(3)), np.float64).ravel()
    if not offset.any():
        return offset
    return offset * _factor(link, "offset_units" if "offset_units" in link.attrs else "units", MILLIMETRES)


def _standing(link: Any, units: dict[str, float], events: Array, tolerance: float) -> float:
    values = for_events(quantity(link, units), events, link.name)
    if not np.isfinite(values).all():
        raise InputError(f"The axis {link.name} is unset.")
    if np.ptp(values) > tolerance:
        raise InputError(f"The axis {link.name} moves the detector during the run.")
    return float(np.median(values))


def _factor(dataset: Any, name: str, units: dict[str, float]) -> float:
    if (factor := unit_factor(unit := attribute(dataset, name), units)) is None:
        raise InputError(f"{dataset.name} has {name} {unit!r}, not a unit such as {next(iter(units))!r}.")
    return factor
