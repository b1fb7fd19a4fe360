"""The kernel behind `Geometry.q`. It has a module of its own, so that reading a geometry does not import numba."""

import math

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel

Floats = npt.NDArray[np.float64]


@kernel(nogil=False)
def scattering_vectors(
    fs: Floats,
    ss: Floats,
    distance_mm: Floats,
    per_angstrom: Floats,
    panel: npt.NDArray[np.int16],
    axes_mm: Floats,
) -> Floats:
    """`distance_mm`, `per_angstrom` and `panel` each hold one value, or one a peak."""
    q = np.empty((len(fs), 3))
    for i in range(len(fs)):
        axes, column, row = axes_mm[panel[i * (len(panel) > 1)]], fs[i], ss[i]
        x = column * axes[0, 0] + row * axes[1, 0] + axes[2, 0]
        y = column * axes[0, 1] + row * axes[1, 1] + axes[2, 1]
        z = column * axes[0, 2] + row * axes[1, 2] + axes[2, 2] + distance_mm[i * (len(distance_mm) > 1)]
        length = per_angstrom[i * (len(per_angstrom) > 1)]
        scale = length / math.sqrt(x * x + y * y + z * z)
        q[i, 0], q[i, 1], q[i, 2] = x * scale, y * scale, z * scale - length
    return q
