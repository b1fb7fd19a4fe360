"""The unique reflections that a merge adds up, and the labellings that indexing cannot tell apart."""

import math
from typing import NamedTuple

import gemmi
import numpy as np
import numpy.typing as npt

from beamloop.science.cell import Cell
from beamloop.science.compile.jit import kernel, step
from beamloop.science.completeness.reflections import Symmetry

Integers = npt.NDArray[np.int64]
Floats = npt.NDArray[np.float64]

DEN = 24  # Labellings are whole multiples of its inverse: those of a centred cell may hold fractions.
MOST_UNIQUE = 1_000_000
_NEIGHBOURS = 10
_MOST_OBLIQUITY_DEG = 0.5  # A lattice this near to a higher symmetry is indexed in either way.


class Lookup(NamedTuple):
    limits: Integers  # Of each index.
    keys: Integers  # A row for each pair of Friedel mates among the rotations. See `number_of`.
    numbers: npt.NDArray[np.int32]  # By key: the number plus 1, or 0. Pages that stay 0 cost no memory.
    labellings: Integers  # (n, 3, 3), as `hkl @ labelling / DEN`. The first is the identity.


class Uniques:
    """All unique reflections up to a resolution, numbered from low resolution to high. Friedel mates are one."""

    def __init__(self, cell: Cell, symmetry: Symmetry, limit_a: float) -> None:
        metric = _metric(cell, symmetry)
        limits = (np.sqrt(metric.diagonal()) / limit_a).astype(np.int64) + 1
        shape = 2 * limits + 1
        strides, inverse = np.array([shape[1] * shape[2], shape[2], 1]), np.linalg.inv(metric).astype(float)
        keys = np.ascontiguousarray(proper(symmetry.rotations) @ strides)
        # Round cells have reflections exactly at the limit, and all machines must agree on them.
        hkl = _highest_mates(limits, keys, strides, inverse, limit_a**-2 * (1 - 1e-7))
        hkl = hkl[cell.allows(hkl)]
        if symmetry.group:
            hkl = hkl[~symmetry.group.operations().systematic_absences(hkl.astype(np.int32))]
        # Rounded, so that no machine's last bit changes the order.
        squares = (hkl @ inverse * hkl).sum(axis=1).astype(np.float32)
        order = np.argsort(squares, kind="stable")
        self.hkl: Integers = hkl[order]
        self.squares: Floats = squares[order].astype(np.float64)  # 1/d^2.
        numbers = np.zeros(shape.prod() // 2 + 1, np.int32)
        numbers[self.hkl @ strides] = np.arange(1, len(hkl) + 1)
        self.lookup = Lookup(limits, keys, numbers, labellings_of(cell, symmetry))

    def __len__(self) -> int:
        return len(self.hkl)

    def numbers(self, hkl: npt.NDArray[np.integer]) -> npt.NDArray[np.int32]:
        """(n, labellings): which unique reflection each is, or -1."""
        return _numbers(np.ascontiguousarray(hkl, np.int64), self.lookup)


def finest_limit_a(cell: Cell, symmetry: Symmetry) -> float:
    """The resolution at which there are about `MOST_UNIQUE` reflections."""
    volume = abs(np.linalg.det(cell.to_primitive @ cell.basis))
    return float((4 / 3 * math.pi * volume / len(symmetry.rotations) / MOST_UNIQUE) ** (1 / 3))


def centred(values: Floats, weights: Floats) -> Floats:
    """Each unique reflection's value, less the weighted mean of a few neighbours in resolution. 0 without a weight.

    Whatever depends only on the resolution would otherwise make even unrelated intensities correlate, once enough of
    them are merged.
    """
    levels = (np.cumsum(weights > 0) - 1).clip(0) // _NEIGHBOURS
    means = np.bincount(levels, weights * values) / (np.bincount(levels, weights) + 1e-30)
    return np.where(weights > 0, values - means[levels], 0.0)


def proper(rotations: Integers) -> Integers:
    return np.asarray(rotations[np.linalg.det(rotations) > 0])


def plain_group(cell: Cell, rotations: Integers) -> gemmi.SpaceGroup | None:
    """The space group without screw axes that has these rotations and the cell's centering, if it has a name."""
    shifts = np.indices((3, 3, 3)).reshape(3, -1).T @ cell.to_primitive * DEN
    operations = []
    for shift in np.unique(np.rint(shifts).astype(int) % DEN, axis=0):
        for rotation in proper(rotations):
            operations.append(operation := gemmi.Op())
            operation.rot, operation.tran = (rotation * DEN).tolist(), shift.tolist()
    return gemmi.find_spacegroup_by_ops(gemmi.GroupOps(operations))


def _metric(cell: Cell, symmetry: Symmetry) -> Floats:
    """A cell file may be a little off its symmetry, and equivalent reflections must share one resolution."""
    return np.asarray((symmetry.of_lattice.mT @ cell.basis @ cell.basis.T @ symmetry.of_lattice).mean(axis=0))


def labellings_of(cell: Cell, symmetry: Symmetry) -> Integers:
    """One of each set that the crystal's own rotations join."""
    metric = _metric(cell, symmetry)
    edges = np.sqrt(metric.diagonal())
    angles = np.degrees(np.arccos([metric[i, j] / edges[i] / edges[j] for i, j in ((1, 2), (0, 2), (0, 1))]))
    centering = {"R": "P", "H": "R"}.get(cell.centering, cell.centering)
    lattice = gemmi.find_lattice_symmetry(gemmi.UnitCell(*edges, *angles), centering, _MOST_OBLIQUITY_DEG)
    chosen, covered = [], set[bytes]()
    for labelling in np.array([DEN * np.eye(3), *sorted(each.rot for each in lattice.sym_ops)], np.int64):
        if labelling.tobytes() not in covered:
            chosen.append(labelling)
            covered |= {mate.tobytes() for mate in labelling @ symmetry.rotations}
    return np.array(chosen)


@step()
def number_of(hkl: Integers, labelling: int, lookup: Lookup) -> int:
    """Or -1. A reflection's key is the highest of its mates' places in the box of indices, counted from 000."""
    m, h0, k0, l0 = lookup.labellings[labelling], np.int64(hkl[0]), np.int64(hkl[1]), np.int64(hkl[2])
    h, k = (
        (h0 * m[0, 0] + k0 * m[1, 0] + l0 * m[2, 0]) // DEN,
        (h0 * m[0, 1] + k0 * m[1, 1] + l0 * m[2, 1]) // DEN,
    )
    last, limits, keys, key = (
        (h0 * m[0, 2] + k0 * m[1, 2] + l0 * m[2, 2]) // DEN,
        lookup.limits,
        lookup.keys,
        0,
    )
    if abs(h) > limits[0] or abs(k) > limits[1] or abs(last) > limits[2]:
        return -1
    for i in range(len(keys)):
        key = max(key, abs(h * keys[i, 0] + k * keys[i, 1] + last * keys[i, 2]))
    return int(lookup.numbers[key]) - 1 if key < len(lookup.numbers) else -1


@kernel()
def _numbers(hkl: Integers, lookup: Lookup) -> npt.NDArray[np.int32]:
    numbers = np.empty((len(hkl), len(lookup.labellings)), np.int32)
    for i in range(len(hkl)):
        for labelling in range(len(lookup.labellings)):
            numbers[i, labelling] = number_of(hkl[i], labelling, lookup)
    return numbers


@kernel()
def _highest_mates(
    limits: Integers, keys: Integers, strides: Integers, inverse: Floats, most: float
) -> Integers:
    """The reflections with 1/d^2 up to `most` that have the highest key among their mates."""
    found, count = np.empty((8 * MOST_UNIQUE, 3), np.int64), 0
    for h in range(limits[0] + 1):
        for k in range(-limits[1], limits[1] + 1):
            for last in range(-limits[2], limits[2] + 1):
                square = h * h * inverse[0, 0] + k * k * inverse[1, 1] + last * last * inverse[2, 2]
                square += 2 * (h * k * inverse[0, 1] + h * last * inverse[0, 2] + k * last * inverse[1, 2])
                own = h * strides[0] + k * strides[1] + last
                is_highest = own > 0 and square <= most and count < len(found)
                for i in range(len(keys) if is_highest else 0):
                    is_highest &= abs(h * keys[i, 0] + k * keys[i, 1] + last * keys[i, 2]) <= own
                if is_highest:
                    found[count, 0], found[count, 1], found[count, 2] = h, k, last
                    count += 1
    return found[:count]
