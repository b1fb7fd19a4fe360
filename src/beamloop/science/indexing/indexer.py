"""The built-in indexer: how hard to look, what to accept, and when to stop.

The answer depends only on the cell and the set of peaks. The work for one frame is bounded, whatever they are.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.science.cell import Cell, cell_parameters
from beamloop.science.indexing.algebra import Floats
from beamloop.science.indexing.fit import fit
from beamloop.science.indexing.lattice import Lattice
from beamloop.science.indexing.search import MIN_PEAKS, propose
from beamloop.science.jit import kernel

MAX_CRYSTALS = 6
MAX_PEAKS = 4000  # Beyond these, the ones at the highest resolution are ignored.
MIN_EVIDENCE = 10.0
MAX_STRAIN = 0.05
_MAX_Q = 2.5  # In 1/angstrom. No detector reaches it.


class _Effort(NamedTuple):
    n_peaks: int  # Those at the lowest resolution: they allow the coarsest grid.
    step_turns: float
    n_firsts: int
    n_fits: int


_EFFORTS = (_Effort(32, 0.3, 4, 1), _Effort(80, 0.2, 24, 2), _Effort(200, 0.15, 64, 3))


@dataclass(frozen=True, slots=True)
class Crystal:
    basis: Floats  # The refined conventional vectors as rows, in angstrom, so that hkl = q @ basis.T.
    resolution_a: float  # 95% of the indexed peaks lie at a lower resolution.
    peaks: npt.NDArray[np.intp]  # Which of the given peaks it explains.

    @property
    def cell(self) -> Floats:
        """a, b, c in angstrom, then alpha, beta, gamma in degrees."""
        return cell_parameters(self.basis)


class _Solution(NamedTuple):
    basis: Floats
    evidence: float
    members: npt.NDArray[np.bool_]


def resolution_a(lengths: Floats) -> float:
    """From the sorted |q| of the indexed peaks. Unlike the last of them, it does not grow with their number."""
    place = min(0.95 * (len(lengths) + 1), len(lengths)) - 1
    below = min(int(place), len(lengths) - 2)
    return float(1 / (lengths[below] + (place - below) * (lengths[below + 1] - lengths[below])))


class Indexer:
    """Finds crystals of one cell. Threads may share it."""

    def __init__(self, cell: Cell, *, max_crystals: int = MAX_CRYSTALS) -> None:
        self.cell = cell
        self._max_crystals = max_crystals
        self._lattice = Lattice(cell)

    def index(self, q: npt.ArrayLike) -> list[Crystal]:
        """`q` is (n, 3), in 1/angstrom, with the beam along +z. The crystal with the most peaks comes first."""
        vectors = np.ascontiguousarray(q, np.float64)
        if vectors.size == 0:
            return []
        if vectors.ndim != 2 or vectors.shape[1] != 3:
            raise InputError(f"Scattering vectors must have the shape (n, 3), not {vectors.shape}.")
        lengths = np.sqrt(np.einsum("ij,ij->i", vectors, vectors))
        left = _distinct(vectors, lengths, lengths.argsort()[:MAX_PEAKS], self._lattice.spacing)
        crystals: list[Crystal] = []
        while len(left) >= MIN_PEAKS + 4 * bool(crystals) and len(crystals) < self._max_crystals:
            solution = self._search(vectors[left], _EFFORTS[:2] if crystals else _EFFORTS)
            if solution is None:
                break
            peaks, left = left[solution.members], left[~solution.members]
            basis = self._lattice.conventional(solution.basis)
            if not any(self._is_echo(vectors[peaks], crystal) for crystal in crystals):
                crystals.append(Crystal(basis, resolution_a(lengths[peaks]), peaks))
        return sorted(crystals, key=lambda crystal: -len(crystal.peaks))

    def warm_up(self) -> None:
        """Load the kernels, or on the first use after installing, compile them."""
        hkl = np.random.default_rng(0).integers(-5, 6, (40, 3))
        self.index(hkl @ np.linalg.inv(self._lattice.reduced).T)

    def _search(self, q: Floats, efforts: tuple[_Effort, ...]) -> _Solution | None:
        lattice, best = self._lattice, None
        for effort in efforts:
            chosen = q[: effort.n_peaks]
            for route in lattice.routes:
                bases, counts = propose(chosen, *route, effort.step_turns, effort.n_firsts)
                for k in (-counts).argsort()[: effort.n_fits]:
                    if counts[k] < 4:
                        break
                    basis, evidence, members = fit(
                        q, len(chosen), bases[k], lattice.reduced, lattice.strain_modes
                    )
                    if evidence > (best.evidence if best else MIN_EVIDENCE):
                        best = _Solution(basis, evidence, members > 0.5)
                        if evidence > 2 * MIN_EVIDENCE and best.members.mean() > 0.55:
                            return best
            if best and effort is not efforts[0]:
                break
        return best

    def _is_echo(self, q: Floats, crystal: Crystal) -> bool:
        """Whether these peaks are only the stragglers of a crystal that was found before."""
        hkl = q @ (self.cell.to_primitive @ crystal.basis).T
        return bool((abs(hkl - hkl.round()).max(axis=1) < 0.3).mean() > 0.6)


@kernel()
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
