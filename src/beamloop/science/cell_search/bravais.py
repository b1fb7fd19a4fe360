"""The Bravais lattice that a measured basis most nearly is, and its conventional cell.

A rotation is a matrix of whole numbers that takes a reduced basis to another of the same shape. The lattice type
follows from how many there are, and the conventional edges lie along their axes.
"""

import itertools

import numpy as np

from beamloop.science.cell import Cell, cell_parameters
from beamloop.science.indexing.algebra import Floats
from beamloop.science.indexing.lattice import near_symmetries, reduced_basis, strain_size

_TYPES = {2: "monoclinic", 4: "orthorhombic", 6: "hexagonal", 8: "tetragonal", 12: "hexagonal", 24: "cubic"}
_FOLDS = {3: 1, -1: 2, 0: 3, 1: 4, 2: 6}  # By the trace.
_STEPS = np.array([step for step in itertools.product(range(-3, 4), repeat=3) if any(step)], float)


def conventional_cell(basis: Floats, most_strain: float) -> Cell:
    """With the highest symmetry that a strain of at most `most_strain` can give this primitive basis."""
    reduced = reduced_basis(basis)
    rotations = _largest_group(reduced, most_strain)
    metric = (rotations @ reduced @ reduced.T @ rotations.mT).mean(axis=0)
    ideal = np.linalg.cholesky(metric)
    if len(rotations) == 1:
        return Cell(*cell_parameters(ideal).tolist())
    steps = _STEPS[np.argsort(np.linalg.norm(_STEPS @ ideal, axis=1), kind="stable")]
    kind = _TYPES[len(rotations)]
    unique_axis = {"monoclinic": "b", "tetragonal": "c", "hexagonal": "c"}.get(kind, "*")
    for edges in _choices_of_edges(rotations, steps, metric):
        a, b, c, alpha, beta, gamma = cell_parameters(edges @ ideal).round(6).tolist()
        for centering in {"hexagonal": "PH", "monoclinic": "PC", "cubic": "PIF"}.get(kind, "PCIF"):
            cell = Cell(a, b, c, alpha, beta, gamma, kind, centering, unique_axis)
            primitive = cell.to_primitive @ edges
            if np.allclose(primitive, primitive.round()) and np.isclose(abs(np.linalg.det(primitive)), 1):
                return cell
    raise ArithmeticError(f"No conventional cell fits the {kind} lattice {cell_parameters(ideal)}.")


def _largest_group(reduced: Floats, most_strain: float) -> Floats:
    rotations = near_symmetries(reduced, most_strain)
    rotations = rotations[np.argsort(strain_size(rotations @ reduced, reduced), kind="stable")]
    for order in sorted(_TYPES, reverse=True):
        products = (rotations[:order, None] @ rotations[:order]).reshape(-1, 9)
        if order <= len(rotations) and len(np.unique(products, axis=0)) == order:
            return rotations[:order]
    return np.eye(3)[None]


def _choices_of_edges(rotations: Floats, steps: Floats, metric: Floats) -> list[Floats]:
    """Rows of whole numbers for a, b and c, the most usual first. One of them has a usual centering."""

    def axes(fold: int) -> list[Floats]:
        """The shortest lattice vector along each axis of this fold, from the shortest on."""
        turns = [turn for turn in rotations if _FOLDS[round(turn.trace())] == fold]
        return [steps[at] for at in sorted({(steps @ turn == steps).all(axis=1).argmax() for turn in turns})]

    def across(axis: Floats) -> Floats:
        return np.asarray(steps[abs(steps @ metric @ axis) < 1e-6 * metric.trace()])

    if len(rotations) == 24:
        return [np.array(axes(4))]
    if len(rotations) == 4:
        return [np.array(order) for order in itertools.permutations(axes(2))]
    if len(rotations) == 2:
        (b,) = axes(2)
        pairs = itertools.permutations(across(b)[:12], 2)
        edges = [np.array([a, b, c]) for a, c in pairs if a @ metric @ c <= 0]
        edges = [each for each in edges if round(abs(np.linalg.det(each))) in (1, 2)]
        return sorted(edges, key=lambda each: round(np.trace(each @ metric @ each.T), 6))
    fold = 4 if len(rotations) == 8 else 3
    (c,), turn = axes(fold), next(turn for turn in rotations if _FOLDS[round(turn.trace())] == fold)
    a = across(c)[0]
    return [np.array([sign * a, sign * a @ turn, c]) for sign in (1, -1)]
