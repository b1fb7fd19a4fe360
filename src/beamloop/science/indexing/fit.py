"""Refining a basis, and weighing the evidence that it is a crystal.

The model: a share of the peaks lie near lattice points, and the rest lie anywhere. A peak's error is heavy-tailed,
grows with |q|, and has one width along the Ewald sphere (centroids) and another across it (partial reflections).
The share and both widths are learnt from the frame, so no tolerance has to suit every detector.

The lattice is the given cell, turned, strained and shifted: `q = (g, 1) @ (I + change)`, with 4 x 3 unknowns under a
Gaussian prior. The evidence is the log of the Bayes factor against "no lattice", with those unknowns integrated out. So
it already allows for the many orientations and cells that the search has tried.
"""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel
from beamloop.science.indexing.algebra import Floats, determinant, eliminate, inverse, product

_SHIFT_SIGMA = 2e-4  # In 1/angstrom: an error of the beam centre.
# A centre that is far off puts the origin at a neighbouring lattice point, which need not lie on the Ewald sphere.
_FREE_SHIFT_SIGMA = 2e-3
_FREE_CELL_FACTOR = 4.0
_DEPTH_SIGMA = 0.005  # Strain along the beam: an error of the distance.
_LEAST_WIDTH = 5e-5  # In 1/angstrom.
_ROUNDS = 6  # With every peak. Before those, each round takes in half as many again.
# With less evidence than this after so many of those rounds, a fit is given up. No crystal was seen to start so low.
_HOPELESS = (-math.inf, -math.inf, -13.0, -7.0, -3.0, -3.0, -math.inf)
TAIL = 5  # Degrees of freedom of the errors' Student distribution, whose density at 0 is:
PEAK_DENSITY = math.gamma((TAIL + 3) / 2) / math.gamma(TAIL / 2) / (TAIL * math.pi) ** 1.5

RESTRAINED, FREE_ORIGIN, FREE_CELL = range(3)


class Errors(NamedTuple):
    """How the peaks miss a lattice."""

    hkl: Floats  # Of each peak's lattice point.
    misses: Floats  # Of each peak, from that point.
    densities: Floats  # How many times likelier each peak's place is for a member than for a stray.
    normals: Floats  # Of the Ewald sphere, at each peak.
    sharpness: Floats  # A peak's squared widths are the frame's, divided by this.
    noise: Floats  # The width along the sphere, the width across it, and the share.


@kernel()
def fit(
    q: Floats, n_trusted: int, start: Floats, reduced: Floats, strain_modes: Floats, freedom: int
) -> tuple[Floats, float, npt.NDArray[np.bool_], Errors]:
    """The refined basis, its evidence, which peaks more likely than not belong to it, and their errors.

    `q` is sorted by length, and `start` is known to fit only its first `n_trusted`.
    """
    turn = _rotation(product(_transposed(inverse(reduced)), start))
    ideal = inverse(product(reduced, turn))
    prior, prior_log_determinant = _prior(strain_modes, turn, freedom)
    affine = np.zeros((4, 3))
    first_change = product(_transposed(inverse(ideal)), inverse(start))
    for i in range(3):
        for j in range(3):
            affine[i, j] = first_change[i, j]
    width = 0.04 * determinant(ideal) ** (1 / 3)
    n, shape = len(q), (len(q), 3)
    errors = Errors(np.empty(shape), np.empty(shape), np.empty(n), np.empty(shape), np.empty(n), np.empty(3))
    errors.noise[0], errors.noise[1], errors.noise[2] = width, width, 0.5
    members, system = np.zeros(len(q)), np.empty((12, 13))
    n, rounds, evidence = n_trusted, 0, 0.0
    while rounds < _ROUNDS and evidence >= _HOPELESS[rounds]:
        evidence = _weigh(q[:n], ideal, affine, errors, members, system)
        for i in range(12):
            for j in range(12):
                system[i, j] += prior[i, 12 + j]
                change_i, change_j = (
                    affine[i // 3, i % 3] - (i % 4 == 0),
                    affine[j // 3, j % 3] - (j % 4 == 0),
                )
                evidence -= change_i * prior[i, 12 + j] * change_j / 2
        evidence -= (eliminate(system) + prior_log_determinant) / 2
        for i in range(12):
            affine[i // 3, i % 3] = system[i, 12] + (i % 4 == 0)
        rounds += n == len(q)
        n = min(len(q), n + n // 2)
    belongs = np.empty(len(q), np.bool_)
    for peak in range(len(q)):
        belongs[peak] = members[peak] > 0.5
    return inverse(product(ideal, affine)), evidence, belongs, errors


@kernel()
def _transposed(m: Floats) -> Floats:
    for i in range(3):
        m[i, i - 1], m[i - 1, i] = m[i - 1, i], m[i, i - 1]
    return m


@kernel()
def _rotation(m: Floats) -> Floats:
    """The rotation nearest to a matrix that is almost one."""
    for _ in range(3):
        other = inverse(m)
        for i in range(3):
            for j in range(3):
                m[i, j] = (m[i, j] + other[i, j]) / 2
    return m


@kernel()
def _prior(strain_modes: Floats, turn: Floats, freedom: int) -> tuple[Floats, float]:
    """The precision of the twelve unknowns, as the right half of a 12 x 24 array, and the log det of its inverse."""
    system = np.zeros((12, 24))
    back = _transposed(inverse(turn))
    scale = _FREE_CELL_FACTOR**2 if freedom == FREE_CELL else 1.0
    for mode in range(len(strain_modes)):
        strain = product(back, product(strain_modes[mode], turn))
        for i in range(9):
            for j in range(9):
                system[i, j] += scale * strain[i // 3, i % 3] * strain[j // 3, j % 3]
    for i, j in (1, 3), (2, 6), (5, 7):  # Rotations, by about a radian.
        system[i, i] += 1
        system[j, j] += 1
        system[i, j] -= 1
        system[j, i] -= 1
    system[8, 8] += _DEPTH_SIGMA**2
    system[9, 9] = system[10, 10] = _SHIFT_SIGMA**2
    system[11, 11] = 1e-14
    if freedom == FREE_ORIGIN:
        system[9, 9] = system[10, 10] = system[11, 11] = _FREE_SHIFT_SIGMA**2
    for i in range(12):
        system[i, 12 + i] = 1
    return system, eliminate(system)


@kernel(fastmath=True)
def _weigh(
    q: Floats, ideal: Floats, affine: Floats, errors: Errors, members: Floats, system: Floats
) -> float:
    """One round of expectation-maximisation: updates `errors` and `members`, and puts normal equations in `system`.

    Returns the log likelihood ratio against "no lattice".
    """
    n, basis, noise = len(q), inverse(product(ideal, affine)), errors.noise
    mean_square = depth = 0.0
    for peak in range(n):
        mean_square += (q[peak, 0] ** 2 + q[peak, 1] ** 2 + q[peak, 2] ** 2) / n
        depth -= q[peak, 2] / n
    wavelength_a = min(max(2 * depth / mean_square, 0), 10)
    along, across, share = 1 / noise[0] ** 2, 1 / noise[1] ** 2, noise[2]
    height = share * PEAK_DENSITY * along * math.sqrt(across) * abs(determinant(ideal))
    moments = np.zeros((5, 4, 3, 3))
    g, hkl, normal, miss = np.ones(4), np.empty(3), np.empty(3), np.empty(3)
    log_ratio = count = spread_along = spread_across = 0.0
    for peak in range(n):
        square = q[peak, 0] ** 2 + q[peak, 1] ** 2 + q[peak, 2] ** 2
        for i in range(3):
            hkl[i] = np.rint(
                basis[i, 0] * (q[peak, 0] - affine[3, 0])
                + basis[i, 1] * (q[peak, 1] - affine[3, 1])
                + basis[i, 2] * (q[peak, 2] - affine[3, 2])
            )
            normal[i] = wavelength_a * q[peak, i] + (i == 2)
        scale = 1 / math.sqrt(normal[0] ** 2 + normal[1] ** 2 + normal[2] ** 2)
        for i in range(3):
            g[i] = hkl[0] * ideal[0, i] + hkl[1] * ideal[1, i] + hkl[2] * ideal[2, i]
            normal[i] *= scale
        for i in range(3):
            miss[i] = (
                q[peak, i] - g[0] * affine[0, i] - g[1] * affine[1, i] - g[2] * affine[2, i] - affine[3, i]
            )
        sharpness = 1 / (0.6 + 0.4 * square / mean_square)
        errors.sharpness[peak] = sharpness
        for i in range(3):
            errors.hkl[peak, i], errors.misses[peak, i], errors.normals[peak, i] = hkl[i], miss[i], normal[i]
        off_across = sharpness * (miss[0] * normal[0] + miss[1] * normal[1] + miss[2] * normal[2]) ** 2
        off_along = sharpness * (miss[0] ** 2 + miss[1] ** 2 + miss[2] ** 2) - off_across
        tail = 1 / (1 + (along * off_along + across * off_across) / TAIL)
        density = height * sharpness * math.sqrt(sharpness) * tail ** ((TAIL + 3) // 2)
        errors.densities[peak] = density / share
        log_ratio += math.log(1 - share + density)
        members[peak] = density / (1 - share + density)
        weight = members[peak] * tail * (TAIL + 3) / TAIL
        count += members[peak]
        spread_along += weight * off_along
        spread_across += weight * off_across
        if members[peak] > 0.01:
            _add_moments(moments, q, peak, g, normal, weight * sharpness * along, weight * sharpness * across)
    for i in range(12):
        for j in range(12):
            system[i, j] = moments[min(i, j) // 3, max(i, j) // 3, i % 3, j % 3]
        system[i, 12] = moments[4, i // 3, i % 3, 0]
    # The fit has used up about four coordinates along the sphere, and two across it.
    noise[0] = max(math.sqrt(spread_along / max(2 * count - 4, 1)), _LEAST_WIDTH)
    noise[1] = max(math.sqrt(spread_across / max(count - 2, 1)), _LEAST_WIDTH, noise[0] / 2)
    noise[2] = (count + 0.5) / (n + 1.5)
    return log_ratio


@kernel(fastmath=True, inline="always")
def _add_moments(
    moments: Floats, q: Floats, peak: int, g: Floats, normal: Floats, along: float, across: float
) -> None:
    for i in range(3):
        pull = 0.0
        for j in range(3):
            weight = along * (i == j) + (across - along) * normal[i] * normal[j]
            pull += weight * (q[peak, j] - g[j])
            for k in range(4):
                for m in range(k, 4):
                    moments[k, m, i, j] += weight * g[k] * g[m]
        for k in range(4):
            moments[4, k, i, 0] += pull * g[k]
