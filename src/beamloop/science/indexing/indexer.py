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
from beamloop.science.indexing.illusions import is_illusion, is_part_of_another_lattice
from beamloop.science.indexing.lattice import Lattice
from beamloop.science.indexing.search import MIN_PEAKS, propose
from beamloop.science.indexing.survey import is_periodic
from beamloop.science.jit import kernel
from beamloop.science.resolution import resolution_a

MAX_CRYSTALS = 6
MAX_PEAKS = 4000  # Beyond these, the ones at the highest resolution are ignored.
MIN_EVIDENCE = 7.0
_ECHO_RADIANS = 0.05
_LEAST_LEFT_OVER = 7  # Fewer unexplained peaks cannot show that they belong to the same crystal.
_MAX_Q = 2.5  # In 1/angstrom. No detector reaches it.


class _Effort(NamedTuple):
    n_peaks: int  # Those at the lowest resolution: they allow the coarsest grid.
    step_turns: float
    n_firsts: int
    n_fits: int


_EFFORTS = (_Effort(32, 0.3, 4, 1), _Effort(80, 0.2, 12, 1), _Effort(200, 0.15, 24, 2))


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


class Indexer:
    """Finds crystals of one cell. Threads may share it."""

    def __init__(self, cell: Cell, *, max_crystals: int = MAX_CRYSTALS) -> None:
        self.cell = cell
        self._max_crystals = max_crystals
        self._lattice = Lattice(cell)

    def index(self, q: npt.ArrayLike) -> list[Crystal]:
        """`q` is (n, 3), in 1/angstrom, with the beam along +z. The crystal with the most peaks comes first."""
        vectors, lengths, left = self._usable(q)
        crystals: list[Crystal] = []
        found: list[Floats] = []
        while len(left) >= MIN_PEAKS + 5 * bool(crystals) and len(found) < self._max_crystals:
            solution = self._search(vectors[left], _EFFORTS[:2] if crystals else _EFFORTS)
            if solution is None:
                break
            for other in self._lattice.relabelled(solution.basis):
                solution = self._better(solution, vectors[left], len(left), other) or solution
            peaks, left = left[solution.members], left[~solution.members]
            if not any(_is_echo(solution.basis, earlier) for earlier in found):
                basis = self._lattice.to_conventional @ solution.basis
                crystals.append(Crystal(basis, resolution_a(lengths[peaks]), peaks))
            found.append(solution.basis)
        if len(left) >= max(_LEAST_LEFT_OVER, sum(len(it.peaks) for it in crystals) / 3) and any(
            is_part_of_another_lattice(vectors[left], basis) for basis in found[:1]
        ):
            return []
        return sorted(crystals, key=lambda crystal: -len(crystal.peaks))

    def has_any_lattice(self, q: npt.ArrayLike) -> bool:
        """Whether the peaks lie on a lattice of whatever cell. It tells a second crystal form from noise."""
        vectors, _, usable = self._usable(q)
        return is_periodic(vectors[usable])

    def warm_up(self) -> None:
        """Load the kernels, or on the first use after installing, compile them."""
        hkl = np.random.default_rng(0).integers(-5, 6, (40, 3))
        self.index(hkl @ np.linalg.inv(self._lattice.reduced).T)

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

    def _search(self, q: Floats, efforts: tuple[_Effort, ...]) -> _Solution | None:
        best = None
        for effort in efforts:
            chosen = q[: effort.n_peaks]
            for route in self._lattice.routes:
                bases, counts = propose(chosen, *route, effort.step_turns, effort.n_firsts)
                for k in (-counts).argsort()[: effort.n_fits]:
                    if counts[k] < MIN_PEAKS - 1:
                        break
                    best = self._better(best, q, len(chosen), bases[k])
                    if best and counts[k] > 0.6 * len(chosen) and best.members.mean() > 0.75:
                        return best
            if best and effort is not efforts[0]:
                break
        return best

    def _better(self, best: _Solution | None, q: Floats, n_trusted: int, start: Floats) -> _Solution | None:
        """The refined `start` if it is a crystal and beats `best`, otherwise `best`."""
        basis, evidence, members = fit(q, n_trusted, start, self._lattice.reduced, self._lattice.strain_modes)
        needed = max(_needed_evidence(len(q), int(members.sum())), best.evidence if best else 0)
        if evidence > needed and not is_illusion(q, members, basis):
            return _Solution(basis, evidence, members)
        return best


def _needed_evidence(n_peaks: int, n_members: int) -> float:
    """The evidence takes peaks to be independent. Those of a foreign or misoriented lattice are not, and can pile up
    a little each: a fit must do better than that."""
    return MIN_EVIDENCE + max(min(n_peaks, 200) / 5, 1.6 * (n_members - 10))


def _is_echo(basis: Floats, earlier: Floats) -> bool:
    """Whether this is an earlier lattice again, fitted to the peaks that strayed from it. Both bases are primitive."""
    renamed = np.rint(basis @ np.linalg.inv(earlier)) @ earlier
    return bool(
        (np.linalg.norm(renamed - basis, axis=1) < _ECHO_RADIANS * np.linalg.norm(basis, axis=1)).all()
    )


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
