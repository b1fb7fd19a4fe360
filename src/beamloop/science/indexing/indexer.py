"""The built-in indexer: from scattering vectors to crystals. `solve` does the work.

The answer depends only on the cell and the set of peaks. The work for one frame is bounded, whatever they are.
"""

from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.science.cell import Cell, cell_parameters
from beamloop.science.indexing.algebra import Floats
from beamloop.science.indexing.lattice import Lattice
from beamloop.science.indexing.solve import solve
from beamloop.science.indexing.survey import is_periodic
from beamloop.science.jit import kernel
from beamloop.science.resolution import resolution_a

MAX_CRYSTALS = 6
MAX_PEAKS = 4000  # Beyond these, the ones at the highest resolution are ignored.
_MAX_Q = 2.5  # In 1/angstrom. No detector reaches it.


@dataclass(frozen=True, slots=True)
class Crystal:
    basis: Floats  # The refined conventional vectors as rows, in angstrom, so that hkl = q @ basis.T.
    resolution_a: float  # 95% of the indexed peaks lie at a lower resolution.
    peaks: npt.NDArray[np.intp]  # Which of the given peaks it explains.

    @property
    def cell(self) -> Floats:
        """a, b, c in angstrom, then alpha, beta, gamma in degrees."""
        return cell_parameters(self.basis)


class Indexer:
    """Finds crystals of one cell. Threads may share it."""

    def __init__(self, cell: Cell, *, max_crystals: int = MAX_CRYSTALS) -> None:
        self.cell = cell
        self._max_crystals = max_crystals
        self._lattice = Lattice(cell)

    def index(self, q: npt.ArrayLike) -> list[Crystal]:
        """`q` is (n, 3), in 1/angstrom, with the beam along +z. The crystal with the most peaks comes first."""
        vectors, lengths, usable = self._usable(q)
        bases, owners = solve(vectors.take(usable, axis=0), self._lattice.tables, self._max_crystals)
        crystals = []
        for number in range(len(bases)):
            peaks = usable[owners == number]
            crystals.append(Crystal(bases[number], resolution_a(lengths[peaks]), peaks))
        return sorted(crystals, key=lambda crystal: -len(crystal.peaks))

    def has_any_lattice(self, q: npt.ArrayLike) -> bool:
        """Whether the peaks lie on a lattice of whatever cell. It tells a second crystal form from noise."""
        vectors, _, usable = self._usable(q)
        return is_periodic(vectors[usable])

    def warm_up(self) -> None:
        """Load the kernels, or on the first use after installing, compile them."""
        hkl = np.random.default_rng(0).integers(-5, 6, (40, 3))
        self.index(q := hkl @ np.linalg.inv(self._lattice.reduced).T)
        self.has_any_lattice(q)

    def _usable(self, q: npt.ArrayLike) -> tuple[Floats, Floats, npt.NDArray[np.intp]]:
        """The vectors, their lengths, and which to use, from the shortest on."""
        vectors = np.ascontiguousarray(q, np.float64) if np.size(q) else np.empty((0, 3))
        if vectors.ndim != 2 or vectors.shape[1] != 3:
            raise InputError(f"Scattering vectors must have the shape (n, 3), not {vectors.shape}.")
        lengths = np.sqrt(np.einsum("ij,ij->i", vectors, vectors))
        return (
            vectors,
            lengths,
            _distinct(vectors, lengths, lengths.argsort()[:MAX_PEAKS], self._lattice.spacing),
        )


@kernel(nogil=False)
def _distinct(
    q: Floats, lengths: Floats, order: npt.NDArray[np.intp], spacing: float
) -> npt.NDArray[np.intp]:
    """Leave out what cannot be a reflection of its own: a peak by the beam, or a part of another peak."""
    kept, count = np.empty(len(order), np.intp), 0
    for peak in order:
        alone = 0.7 * spacing < lengths[peak] < _MAX_Q
        back = count - 1
        while alone and back >= 0 and lengths[peak] - lengths[kept[back]] < spacing / 4:
            other = kept[back]
            gap = (
                (q[peak, 0] - q[other, 0]) ** 2
                + (q[peak, 1] - q[other, 1]) ** 2
                + (q[peak, 2] - q[other, 2]) ** 2
            )
            alone = gap > (spacing / 4) ** 2
            back -= 1
        kept[count] = peak
        count += alone
    return kept[:count]
