"""The symmetry that reflections are merged by, and the table of unique reflections."""

import math
from dataclasses import dataclass, replace

import gemmi
import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.science.cell import Cell, Matrix

MAX_POINTS = 4_000_000  # In the box about the sphere of resolution.
METRIC_SLACK = 0.05

Integers = npt.NDArray[np.int64]

# The lowest and the highest rotation group of each lattice, with c as the unique axis.
_POINT_GROUPS = "2", "3", "4", "6", "23", "32", "222"
_GROUPS = {
    "triclinic": ("P 1", "P 1"),
    "monoclinic": ("P 1 1 2", "P 1 1 2"),
    "orthorhombic": ("P 2 2 2", "P 2 2 2"),
    "tetragonal": ("P 4", "P 4 2 2"),
    "rhombohedral": ("R 3:R", "R 3 2:R"),
    "hexagonal": ("P 3", "P 6 2 2"),
    "cubic": ("P 2 3", "P 4 3 2"),
}
# Whichever lower lattice may pass for one of these types, its symmetry includes one of these groups.
_LOWER_GROUPS = {
    "triclinic": (),
    "monoclinic": ("P 1",),
    "orthorhombic": ("P 1",),
    "tetragonal": ("P 1 1 2",),
    "rhombohedral": ("P 1",),
    "hexagonal": ("P 1 1 2", "P 1"),
    "cubic": ("R 3:R", "P 2 2 2"),
}


@dataclass(frozen=True)
class Symmetry:
    """Each set of rotations holds the inversion too, and acts as `hkl @ rotation`."""

    name: str
    rotations: Integers
    of_lattice: Integers  # Indexing cannot tell these apart.
    group: gemmi.SpaceGroup | None  # None if `name` is only an assumed Laue class.


def symmetry_of(cell: Cell, space_group: str = "") -> Symmetry:
    """Without a space group it takes the lowest symmetry, which never overstates the completeness."""
    lowest, highest = map(gemmi.SpaceGroup, _GROUPS[cell.lattice_type])
    turn = "abc".find(cell.unique_axis) + 1
    of_lattice = np.roll(_rotations(highest), (turn, turn), (1, 2))
    of_lattice = of_lattice[[_keeps(cell, rotation) for rotation in of_lattice]]
    if not (name := space_group or cell.space_group):
        rotations = np.roll(_rotations(lowest), (turn, turn), (1, 2))
        return Symmetry(lowest.laue_str(), rotations, of_lattice, None)
    if name.strip() in _POINT_GROUPS:
        raise InputError(
            f"{name!r} is both a point group and the number of an unrelated space group. Write the space group's "
            f"symbol, such as {cell.centering}{name.strip()}."
        )
    group = gemmi.find_spacegroup_by_name(name, cell.alpha, cell.gamma) if name.isascii() else None
    if group is None:
        raise InputError(f"{name!r} is not a space group. Write it like P43212 or C 1 2 1.")
    rotations, some = _rotations(group), np.indices((6, 6, 6)).reshape(3, -1).T
    centring = np.array(group.operations().cen_ops).T
    same_centring = np.array_equal(cell.allows(some), ~(some @ centring % gemmi.Op.DEN).any(axis=1))
    if not (same_centring and all(_keeps(cell, rotation) for rotation in rotations)):
        raise InputError(
            f"The space group {group.hm} does not fit the cell {' '.join(f'{it:g}' for it in cell.parameters)} "
            f"with centering {cell.centering}. Give it on the cell's own axes."
        )
    return Symmetry(group.hm, rotations, max(rotations, of_lattice, key=len), group)


def with_usable_group(cell: Cell) -> Cell:
    """The cell, without its space group if that is misspelt or does not fit. Releases up to 0.7.0 stored such cells."""
    try:
        symmetry_of(cell)
    except InputError:
        return replace(cell, space_group="")
    return cell


def lower_symmetries(cell: Cell, given: Symmetry) -> list[Symmetry]:
    """The subgroups of `given` in which intensities can test it, the lattice's own lowest symmetry last.

    The others belong to lower lattices, since the positions of spots cannot tell a nearly symmetric cell from a
    symmetric one.
    """
    lowest, turn = symmetry_of(replace(cell, space_group="")), "abc".find(cell.unique_axis) + 1
    lower = [
        Symmetry(group.laue_str(), np.roll(_rotations(group), (turn, turn), (1, 2)), lowest.of_lattice, None)
        for group in map(gemmi.SpaceGroup, _LOWER_GROUPS[cell.lattice_type])
    ]
    claimed = {rotation.tobytes() for rotation in given.rotations}
    return [own for own in (*lower, lowest) if {rotation.tobytes() for rotation in own.rotations} < claimed]


def _rotations(group: gemmi.SpaceGroup) -> Integers:
    proper = np.array([operation.rot for operation in group.operations().sym_ops]) // gemmi.Op.DEN
    return np.unique(np.concatenate([proper, -proper]), axis=0)


def _keeps(cell: Cell, rotation: Integers) -> bool:
    """Whether it maps the lattice onto itself."""
    turn = np.linalg.solve(cell.basis, rotation.T @ cell.basis)
    centring = cell.to_primitive @ rotation.T @ np.linalg.inv(cell.to_primitive)
    return np.allclose(turn @ turn.T, np.eye(3), atol=METRIC_SLACK) and np.allclose(
        centring, centring.round()
    )


@dataclass(frozen=True)
class Reflections:
    """The unique reflections up to a resolution.

    Of a large cell it holds only a sample: the lattice that is `step` times as wide in each direction.
    """

    step: int
    numbers: npt.NDArray[np.int32]  # By hkl / step, with 000 in the middle: which it is, or -1.
    inverse_d: Matrix  # Of each.


def unique_reflections(cell: Cell, symmetry: Symmetry, resolution_a: float) -> Reflections:
    # A cell file may be a little off its symmetry, and equivalent reflections must share one resolution.
    metric = (symmetry.rotations.mT @ cell.basis @ cell.basis.T @ symmetry.rotations).mean(axis=0)
    reach = np.sqrt(metric.diagonal()) / resolution_a
    step = math.ceil(((2 * reach + 1).prod() / MAX_POINTS) ** (1 / 3))
    limits = (reach / step).astype(int) + 1
    shape = 2 * limits + 1
    hkl = np.indices(shape).reshape(3, -1).T - limits
    inverse_d = step * np.sqrt((hkl @ np.linalg.inv(metric) * hkl).sum(axis=1))
    places = np.flatnonzero((inverse_d > 0) & (inverse_d * resolution_a <= 1))
    places = places[cell.allows(hkl[places])]
    if symmetry.group:
        places = places[~symmetry.group.operations().systematic_absences(hkl[places].astype(np.int32))]
    hkl, strides, highest = hkl[places], np.array([shape[1] * shape[2], shape[2], 1]), np.zeros_like(places)
    for rotation in symmetry.rotations:
        np.maximum(highest, hkl @ (rotation @ strides), out=highest)
    numbers = np.full(shape, -1, np.int32)
    _, firsts, numbers.reshape(-1)[places] = np.unique(highest, return_index=True, return_inverse=True)
    return Reflections(step, numbers, inverse_d[places[firsts]])
