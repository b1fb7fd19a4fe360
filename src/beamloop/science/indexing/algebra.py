"""Linear algebra on tiny matrices, for kernels. numba's own takes seconds to compile and microseconds to call."""

import math
from typing import TypeAlias

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel, step

Floats: TypeAlias = npt.NDArray[np.float64]


@step()
def dot(u: Floats, v: Floats) -> float:
    return float(u[0] * v[0] + u[1] * v[1] + u[2] * v[2])


@step()
def cross(u: Floats, v: Floats, out: Floats) -> None:
    for i in range(3):
        out[i] = u[i - 2] * v[i - 1] - u[i - 1] * v[i - 2]


@step()
def normalise(v: Floats) -> float:
    """Scale to length 1 in place, and return the length that it had."""
    length = math.sqrt(dot(v, v))
    for i in range(3):
        v[i] /= length
    return length


@step()
def determinant(m: Floats) -> float:
    total = 0.0
    for i in range(3):
        total += m[0, i] * (m[1, i - 2] * m[2, i - 1] - m[1, i - 1] * m[2, i - 2])
    return total


@kernel()
def inverse(m: Floats) -> Floats:
    """The transposed inverse of a 3 x 3 matrix: a basis gives its reciprocal basis, both as rows."""
    out, volume = np.empty((3, 3)), determinant(m)
    for i in range(3):
        for j in range(3):
            out[i, j] = (m[i - 2, j - 2] * m[i - 1, j - 1] - m[i - 2, j - 1] * m[i - 1, j - 2]) / volume
    return out


@kernel()
def product(left: Floats, right: Floats) -> Floats:
    out = np.zeros((3, 3))
    for i in range(3):
        for j in range(3):
            for k in range(3):
                out[i, j] += left[i, k] * right[k, j]
    return out


@kernel(fastmath=True)
def eliminate(system: Floats) -> float:
    """Gauss-Jordan in place on [M | B], with M positive definite: B becomes M^-1 B. Returns log det M."""
    rows, columns = system.shape
    log_determinant = 0.0
    for i in range(rows):
        log_determinant += math.log(system[i, i])
        scale = 1 / system[i, i]
        for k in range(i, columns):
            system[i, k] *= scale
        for j in range(rows):
            factor = system[j, i] * (j != i)
            for k in range(i, columns):
                system[j, k] -= factor * system[i, k]
    return log_determinant
