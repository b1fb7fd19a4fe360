"""What the search and the fit need to know about a cell. It is worked out once, with numpy.

The search works in a reduced primitive basis, so centring and lattice type matter only here.
"""

import itertools
from typing import NamedTuple

import gemmi
import numpy as np

from beamloop.science.cell import Cell, cell_parameters
from beamloop.science.indexing.algebra import Floats

TOLERANCE = 0.025  # How far an edge of the given cell may be from the crystal's.
EXACT_STRAIN = 1e-3  # A cell that is this close to a symmetry has it.
_SHAPES = 512

# Standard deviations of the strain between the given cell and a crystal's.
_SCALE_SIGMA = 0.015
_SYMMETRIC_SIGMA = 0.01  # Strains that keep the lattice type.
_ASYMMETRIC_SIGMA = 0.002  # The rest. No crystal has them, but an imperfect geometry feigns them.


class Route(NamedTuple):
    """One order in which to look for three vectors that span the lattice."""

    # For each of many slightly strained cells, sorted by the first column: the length of the first vector; the
    # height and radius of the second about it; and the third, in the frame that those two set up.
    shapes: Floats
    to_reduced: Floats  # Times the three vectors, it gives the reduced basis.


class Tables(NamedTuple):
    """A lattice, as kernels take it."""

    reduced: Floats
    to_conventional: Floats
    strain_modes: Floats
    shapes: Floats  # Of each route.
    to_reduced: Floats  # Of each route.
    # Times a basis, each gives another that nearly has the given shape, as when two edges are almost equal.
    relabellings: Floats


class Lattice:
    def __init__(self, cell: Cell) -> None:
        primitive = cell.to_primitive @ cell.basis
        self.reduced = reduced_basis(primitive)
        rotations = near_symmetries(self.reduced, EXACT_STRAIN)
        symmetric = _symmetric_strains(self.reduced, rotations)
        strained = self.reduced @ (np.eye(3) + _draw_strains(symmetric))
        routes = [_route(order, strained) for order in _orders(self.reduced, rotations)]
        self.tables = Tables(
            self.reduced,
            cell.basis @ np.linalg.inv(self.reduced),
            np.concatenate(
                [[_SCALE_SIGMA * np.eye(3)], _SYMMETRIC_SIGMA * symmetric, _ASYMMETRIC_SIGMA * all_strains()]
            ),
            np.array([route.shapes for route in routes]),
            np.array([route.to_reduced for route in routes]),
            _without_equivalents(near_symmetries(self.reduced, 3 * TOLERANCE), rotations)[1:],
        )
        steps = np.array([step for step in itertools.product((-1, 0, 1), repeat=3) if any(step)])
        self.spacing = float(np.linalg.norm(steps @ np.linalg.inv(self.reduced).T, axis=1).min())


def reduced_basis(basis: Floats) -> Floats:
    """The same lattice on its three shortest vectors, shortest first, and right-handed."""
    reduction = gemmi.GruberVector(gemmi.UnitCell(*cell_parameters(basis)), None, True)
    reduction.niggli_reduce(epsilon=1e-6)
    change = np.array(reduction.change_of_basis.rot).T / gemmi.Op.DEN
    return np.asarray(change @ basis * np.sign(np.linalg.det(change)))


def strain_tensors(bases: Floats, reference: Floats) -> Floats:
    """The tensor that gives `reference` the shape of each basis, in the frame of `reference`."""
    change = np.linalg.inv(reference) @ bases
    return np.asarray((change @ change.mT - np.eye(3)) / 2)


def strain_size(bases: Floats, reference: Floats) -> Floats:
    return np.asarray(np.linalg.norm(strain_tensors(bases, reference), axis=(1, 2)))


def near_symmetries(reduced: Floats, strain: float) -> Floats:
    """Whole-number changes of basis that keep the hand, and the shape to within `strain`."""
    strain += 1e-9  # Without strain, rounding alone must not rule out the identity.
    steps = np.array(list(itertools.product((0, 1, -1), repeat=3)), float)
    lengths = np.linalg.norm(steps @ reduced, axis=1)
    alike = [steps[abs(lengths / np.linalg.norm(vector) - 1) <= strain] for vector in reduced]
    changes = np.array(list(itertools.product(*alike)))
    changes = changes[np.linalg.det(changes).round() == 1]
    return np.asarray(changes[strain_size(changes @ reduced, reduced) <= strain])


def _without_equivalents(changes: Floats, rotations: Floats) -> Floats:
    """One of each set of changes that differ only by a rotation of the lattice. The identity comes first."""
    kept = {
        min(map(bytes, (rotations @ change).astype(np.int8).reshape(-1, 9))): change for change in changes
    }
    return np.array(
        [np.eye(3), *(it for it in kept.values() if not (it == rotations).all(axis=(1, 2)).any())]
    )


def all_strains() -> Floats:
    units = np.eye(9).reshape(9, 3, 3)[[0, 4, 8, 1, 2, 5]]
    strains = units + units.transpose(0, 2, 1)
    return np.asarray(strains / np.linalg.norm(strains, axis=(1, 2), keepdims=True))


def _symmetric_strains(reduced: Floats, rotations: Floats) -> Floats:
    """An orthonormal basis of the strains that every rotation of the lattice leaves as they are."""
    turns = np.linalg.inv(reduced) @ rotations @ reduced
    averaged = np.einsum("rij,sjk,rlk->sil", turns, all_strains(), turns) / len(turns)
    _, weights, directions = np.linalg.svd(averaged.reshape(6, 9), full_matrices=False)
    return np.asarray(directions[weights > 0.5].reshape(-1, 3, 3))


def _draw_strains(symmetric: Floats) -> Floats:
    """Edges off by up to `TOLERANCE`, and angles by about a degree, as far as the lattice type allows."""
    random = np.random.default_rng(0)
    stretch = random.uniform(-TOLERANCE, TOLERANCE, (_SHAPES, 3, 1)) * np.eye(3)
    strains = stretch + random.uniform(-0.01, 0.01, (_SHAPES, 3, 3)) * (1 - np.eye(3))
    strains = np.einsum("nij,sij,skl->nkl", strains, symmetric, symmetric)
    # Averaging over equivalent axes has narrowed the spread.
    return np.asarray(strains * TOLERANCE / np.quantile(abs(strains).max(axis=(1, 2)), 0.95))


def _orders(reduced: Floats, rotations: Floats) -> list[tuple[int, int, int]]:
    """Start from the shortest vectors, as they need the coarsest grid, until there are three chances to find one."""
    orders: list[tuple[int, int, int]] = []
    covered: set[tuple[int, ...]] = set()
    lengths = np.linalg.norm(reduced, axis=1)
    for first, second, third in (0, 1, 2), (1, 0, 2), (2, 0, 1):
        is_new = tuple(np.eye(3, dtype=int)[first]) not in covered
        if is_new and len(covered) < 6 and lengths[first] < 2 * lengths[1]:
            orders.append((first, second, third))
            covered |= {tuple(sign * step) for step in rotations[:, first].astype(int) for sign in (1, -1)}
    return orders


def _route(order: tuple[int, int, int], strained: Floats) -> Route:
    first, second, third = (strained[:, i] for i in order)
    # The upper triangle of a QR factorisation holds the vectors in the frame of the first two.
    triangle = np.linalg.qr(np.stack([first, second, third], axis=2), mode="r")
    triangle *= np.sign(np.diagonal(triangle, axis1=1, axis2=2))[:, :, None]
    shapes = triangle.transpose(0, 2, 1).reshape(-1, 9)[:, [0, 3, 4, 6, 7, 8]]
    return Route(np.ascontiguousarray(shapes[shapes[:, 0].argsort()]), np.eye(3)[list(order)].T.copy())
