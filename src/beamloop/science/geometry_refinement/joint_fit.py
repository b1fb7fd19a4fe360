"""Least squares for the detector's position, over many indexed crystals at once.

The crystals share the detector's shift and a cell, and the cell is free. So the distance is not borrowed from the cell
that was given: it comes from the curvature of the Ewald sphere, as a strain along the beam that no cell has in every
orientation. Each crystal has its own orientation and a small strain of its own, which are eliminated block by block.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.linalg import polar

from beamloop.science.cell import Cell
from beamloop.science.geometry_refinement.pattern import BEAM, Pattern
from beamloop.science.indexing import Crystal
from beamloop.science.indexing.algebra import Floats
from beamloop.science.indexing.lattice import all_strains

_ROUNDS = 8
_TAIL = 5  # Degrees of freedom of the errors' Student distribution.
_LEAST_WIDTH = 2e-5  # In 1/angstrom.
_OWN_SCALE_SIGMA, _OWN_STRAIN_SIGMA, _SHARED_STRAIN_SIGMA = 0.005, 0.002, 0.1
_STRAINS = all_strains()
_TURNS = np.cross(np.eye(3)[:, None], np.eye(3))
# A crystal's own changes of its reciprocal lattice, each of one standard deviation.
_OWN = np.concatenate([_TURNS, [_OWN_SCALE_SIGMA * np.eye(3)], _OWN_STRAIN_SIGMA * _STRAINS])
_SHARED = 3 + len(_STRAINS)
_PRIOR = np.array(
    [0.0] * 3 + [_SHARED_STRAIN_SIGMA**-2] * len(_STRAINS) + [1e-9] * 3 + [1.0] * (len(_OWN) - 3)
)


class JointFit(NamedTuple):
    shift_mm: Floats  # Moving the detector by this fits best.
    sigma_mm: Floats  # Its standard errors, from the scatter between crystals.
    stretch: Floats  # At that position, `cell.basis @ stretch` is the crystals' mean cell.

    @property
    def cell_scale(self) -> float:
        """The crystals' edges over those of the given cell."""
        return float(np.cbrt(np.linalg.det(self.stretch)))


def fit_jointly(
    indexed: Sequence[tuple[Pattern, Crystal]], cell: Cell, shift_mm: Floats, *, free_distance: bool = True
) -> JointFit:
    """Each crystal was found with the detector moved by `shift_mm`."""
    counts = [len(crystal.peaks) for _, crystal in indexed]
    owner, starts = np.repeat(np.arange(len(indexed)), counts), np.cumsum([0, *counts[:-1]])
    positions = np.concatenate([pattern.positions_mm[crystal.peaks] for pattern, crystal in indexed])
    wavenumbers = np.array([pattern.per_angstrom for pattern, _ in indexed])[owner, None]
    seen = [pattern.q(shift_mm)[crystal.peaks] for pattern, crystal in indexed]
    hkl = np.concatenate(
        [np.rint(q @ crystal.basis.T) for q, (_, crystal) in zip(seen, indexed, strict=True)]
    )
    points = hkl @ np.linalg.inv(cell.basis).T
    frames = np.array([polar(np.linalg.inv(cell.basis) @ crystal.basis)[0] for _, crystal in indexed])[owner]
    moves = _moves(points, frames)
    # A lattice point lies off the sphere by its own miss, so slopes that are taken there flatten the lattice onto the
    # sphere to shrink the misses. At small angles that looks like a longer distance. They are taken at the peak.
    moves_of_peaks = _moves(np.einsum("pj,pij->pi", np.concatenate(seen), frames), frames)
    ideal = np.einsum("pi,pij->pj", points, frames)
    prior = np.diag(_PRIOR)
    prior[2, 2] = 0 if free_distance else 1e15
    shared, own = np.zeros(_SHARED), np.zeros((len(indexed), len(_OWN)))
    for done in range(_ROUNDS):
        lengths = np.linalg.norm(moved := positions + shift_mm + shared[:3], axis=1, keepdims=True)
        rays = moved / lengths
        across = rays[:, :, None] * rays[:, None, :]
        changes = np.concatenate(
            [np.broadcast_to(shared[3:], (len(owner), len(_STRAINS))), own[owner]], axis=1
        )
        misses = (rays - BEAM) * wavenumbers - ideal - np.einsum("pkm,pm->pk", moves, changes)
        slopes = np.concatenate(
            [(across - np.eye(3)) * (wavenumbers / lengths)[:, :, None], moves_of_peaks], axis=2
        )
        whiten = _whitening(misses, across, robust=done > 0)
        design, targets = whiten @ slopes, whiten @ misses[:, :, None]
        normal = np.add.reduceat(design.mT @ np.concatenate([design, targets], axis=2), starts)
        normal[:, _SHARED:, _SHARED:-1] += prior[_SHARED:, _SHARED:]
        normal[:, _SHARED:, -1] -= own * _PRIOR[_SHARED:]
        kept = [*range(_SHARED), -1]
        eliminated = np.linalg.solve(normal[:, _SHARED:, _SHARED:-1], normal[:, _SHARED:, kept])
        reduced = normal[:, :_SHARED, kept] - normal[:, :_SHARED, _SHARED:-1] @ eliminated
        information = reduced[:, :, :-1].sum(axis=0) + prior[:_SHARED, :_SHARED]
        covariance = np.linalg.inv(information)
        step = covariance @ (reduced[:, :, -1].sum(axis=0) - prior[:_SHARED, :_SHARED] @ shared)
        shared += step
        own += eliminated[:, :, -1] - eliminated[:, :, :-1] @ step
    # How far the fit would move without each crystal. Its own miss would understate that where crystals are few.
    gradients = reduced[:, :, -1:] - reduced[:, :, :-1] @ step[:, None]
    others = information - reduced[:, :, :-1] * (len(indexed) > 1)
    pulls = np.linalg.solve(others, gradients)[:, :, 0]
    variances = np.maximum((pulls**2).sum(axis=0), covariance.diagonal())
    stretch = np.linalg.inv(np.eye(3) + np.tensordot(shared[3:], _STRAINS, 1))
    return JointFit(shift_mm + shared[:3], np.sqrt(variances[:3]), np.asarray(stretch))


def _moves(points: Floats, frames: Floats) -> Floats:
    """How each point of a crystal moves in the lab with each strain of the shared cell and each change of its own."""
    return np.asarray(
        np.einsum("pi,mij,pjk->pkm", points, np.concatenate([_STRAINS, _OWN]), frames, optimize=True)
    )


def _whitening(misses: Floats, across: Floats, *, robust: bool) -> Floats:
    """The matrix that weighs each miss. Centroids err along the sphere, and partial reflections across it."""
    squares_across = np.einsum("pi,pij,pj->p", misses, across, misses)
    squares_along = (misses**2).sum(axis=1) - squares_across
    # The medians of chi squared with two degrees of freedom, and with one.
    variance_along = max(np.median(squares_along) / 1.386, _LEAST_WIDTH**2)
    variance_across = max(np.median(squares_across) / 0.455, variance_along / 4)
    distances = robust * (squares_along / variance_along + squares_across / variance_across)
    weights = np.sqrt((_TAIL + 3) / (_TAIL + distances))[:, None, None]
    return np.asarray(
        weights * ((np.eye(3) - across) / np.sqrt(variance_along) + across / np.sqrt(variance_across))
    )
