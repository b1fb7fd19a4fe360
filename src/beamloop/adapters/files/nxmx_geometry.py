"""Where an NXmx file puts its pixels. The `depends_on` chains count; `distance` and the beam centre only fill in."""

from typing import Any

import numpy as np

from beamloop.adapters.files import nexus
from beamloop.adapters.files.headers import MILLIMETRES, Module, camera_length_mm, flat_module
from beamloop.adapters.files.nxmx import modules_of
from beamloop.errors import InputError
from beamloop.science.geometry.layout import DISTANCE_MM
from beamloop.science.reduction.photons import Array

_CENTRE = "beam_center_x", "beam_center_y"
_FACING_THE_SAMPLE = (-1.0, 0.0, 0.0, 0.0, -1.0, 0.0)  # The steps of a column and a row.


def distance_mm(detector: Any, modules: list[Module] | None, events: Array) -> Array:
    """`modules` are those of a file that has chains."""
    by_chain = np.array([camera_length_mm(modules) if modules else np.nan])
    stated = detector.get("distance", detector.get("detector_distance"))
    if DISTANCE_MM[0] <= by_chain[0] <= DISTANCE_MM[1] or stated is None:
        return by_chain
    return nexus.for_events(nexus.quantity(stated, MILLIMETRES), events, stated.name)


def place_modules(
    detector: Any, stored_shape: tuple[int, ...], first_row: int, events: Array
) -> list[Module]:
    """For a detector whose frames have this shape, and begin at this row of the joined frame."""
    if groups := modules_of(detector):
        areas = _areas(groups, stored_shape)
        modules = [
            Module(*area, *_place(detector, it, events)) for it, area in zip(groups, areas, strict=True)
        ]
        if len(modules) == 1:
            modules = [_centred(detector, modules[0])]
    elif len(stored_shape) == 2:
        modules = [_from_beam_centre(detector, (stored_shape[0], stored_shape[1]))]
    else:
        raise InputError("It does not say where the detector's modules are.")
    return [it._replace(rows=range(it.rows.start + first_row, it.rows.stop + first_row)) for it in modules]


def _areas(groups: list[Any], stored_shape: tuple[int, ...]) -> list[tuple[range, range]]:
    """Each module's rows and columns in the two-dimensional frame."""
    shape = np.array([1, *stored_shape][-3:])

    def triples(name: str, default: int) -> Array:
        stated = (np.nan_to_num(nexus.numbers(group.get(name)), nan=default).ravel() for group in groups)
        return np.array([[default, default, default, *values][-3:] for values in stated], np.int64)

    def fits() -> bool:
        return bool((origins >= 0).all() and (sizes > 0).all() and (origins + sizes <= shape).all())

    origins, sizes = triples("data_origin", 0), triples("data_size", 1)
    if (triples("data_stride", 1) != 1).any() or (len(groups) > 1 and (sizes[:, 0] != 1).any()):
        raise InputError("Its modules are not plain rectangles of the frame (data_stride, data_size).")
    if len(groups) == 1 and shape[0] == 1 and not (fits() and sizes.prod() > 1):
        origins, sizes = 0 * origins, shape[None]
    if not fits():  # Some writers put the fast axis first in the size, and some in the origin too.
        sizes = sizes[:, [0, 2, 1]]
        origins = origins if fits() else origins[:, [0, 2, 1]]
    if not fits() or (sizes[:, 0] != 1).any():
        raise InputError(f"Its modules (data_origin, data_size) do not fit its frames of {stored_shape}.")
    return [
        (range(slab * shape[1] + row, slab * shape[1] + row + rows), range(column, column + columns))
        for (slab, row, column), (_, rows, columns) in zip(origins.tolist(), sizes.tolist(), strict=True)
    ]


def _place(detector: Any, module: Any, events: Array) -> tuple[Array, Array, Array]:
    """The lab position of the module's corner, and the steps for a column and a row."""
    axes = [module.get(f"{name}_pixel_direction") for name in ("fast", "slow")]
    if any(axis is None or "vector" not in axis.attrs for axis in axes):
        raise InputError(f"{module.name} lacks the direction of its rows or columns.")
    start = nexus.attribute(axes[0], "depends_on") or ("module_offset" if "module_offset" in module else ".")
    own = nexus.chain(module, start)
    matrix = nexus.transformation(own, events)
    corner = matrix[:3, :3] @ nexus.offset_mm(axes[0]) + matrix[:3, 3]
    steps = [
        matrix[:3, :3] @ np.ravel(it.attrs["vector"]) * nexus.quantity(it, MILLIMETRES)[0] for it in axes
    ]
    if not own or not corner[2]:
        support = nexus.chain(detector, "".join(nexus.texts(detector.get("depends_on", "."))))
        if support and not set(support) & set(own):
            return _on_support(support, corner, np.array(steps), events)
    return corner, steps[0], steps[1]


def _on_support(support: list[Any], corner: Array, steps: Array, events: Array) -> tuple[Array, Array, Array]:
    """For a module whose chain stops short of the detector's.

    DECTRIS gives the steps in lab coordinates, and repeats their orientation in the detector's `geometry` group.
    """
    repeated = [link for link in support if link.parent.name.endswith("/geometry")]
    if corner[2] and not repeated:
        return corner, steps[0], steps[1]
    if not corner[2]:
        corner = corner + nexus.transformation(repeated, events)[:3, 3]
    turned = nexus.transformation(support, events)[:3, :2].T
    arm = nexus.transformation([link for link in support if link not in repeated], events)
    if not np.allclose(turned * np.linalg.norm(steps, axis=1, keepdims=True), steps, atol=1e-7):
        steps = steps @ arm[:3, :3].T
    return arm[:3, :3] @ corner + arm[:3, 3], steps[0], steps[1]


def _from_beam_centre(detector: Any, shape: tuple[int, int]) -> Module:
    """Early EIGER firmware describes no module."""
    names = "x_pixel_size", "y_pixel_size", *_CENTRE
    if missing := [name for name in names if detector.get(name) is None]:
        raise InputError(f"It describes no detector module, and lacks {', '.join(missing)}.")
    stated = nexus.numbers(detector.get("geometry/orientation/value"))
    directions = np.reshape(stated if stated.size == 6 and stated.any() else _FACING_THE_SAMPLE, (2, 3))
    arms = (detector.get(f"{group}/two_theta") for group in (".", "goniometer", "transformations"))
    if (abs(directions[:, 2]) > 1e-4).any() or any((abs(nexus.numbers(arm)) > 0.01).any() for arm in arms):
        raise InputError("It describes no detector module, and the detector is swung out or tilted.")
    pixel_mm = [nexus.quantity(detector[name], MILLIMETRES)[0] for name in names[:2]]
    return flat_module(shape, _stated_centre(detector, pixel_mm), pixel_mm, directions)


def _centred(detector: Any, module: Module) -> Module:
    """Some chains give only the distance, and leave the corner in the beam. Then the stated centre counts."""
    if abs(module.corner[:2]).max() > 1e-6 or any(detector.get(name) is None for name in _CENTRE):
        return module
    column, row = _stated_centre(detector, np.linalg.norm([module.fs, module.ss], axis=1).tolist())
    if not np.isfinite([column, row]).all():
        return module
    return module._replace(corner=module.corner - column * module.fs - row * module.ss)


def _stated_centre(detector: Any, pixel_mm: list[float]) -> list[float]:
    """The beam's column and row, from the frame's corner."""
    beam = []
    for name, size_mm in zip(_CENTRE, pixel_mm, strict=True):
        units = dict.fromkeys(("pixel", "px", ""), size_mm) | MILLIMETRES
        beam.append(nexus.quantity(detector[name], units)[0] / size_mm if size_mm else np.nan)
    return beam
