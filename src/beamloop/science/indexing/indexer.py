"""The built-in indexer: from scattering vectors to crystals. `solve` does the work.

The answer depends only on the cell and the set of peaks. The work for one frame is bounded, whatever they are.
"""

import math
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.model.records import CRYSTAL, Table
from beamloop.science.cell import Cell, cell_parameters
from beamloop.science.compile.jit import kernel, step
from beamloop.science.indexing.algebra import Floats
from beamloop.science.indexing.false_lattices import is_part_of_another_lattice
from beamloop.science.indexing.lattice import Lattice, Tables
from beamloop.science.indexing.powder import may_hold_a_crystal, powder_in
from beamloop.science.indexing.solve import solve
from beamloop.science.indexing.survey import is_periodic
from beamloop.science.resolution import resolution_a

MAX_CRYSTALS = 6
MAX_PEAKS = 4000  # Beyond these, the ones at the highest resolution are ignored.
_MAX_Q = 2.5  # In 1/angstrom. No detector reaches it.

Places: TypeAlias = npt.NDArray[np.intp]

_resolution_a = step()(resolution_a)


@dataclass(frozen=True, slots=True)
class Crystal:
    basis: Floats  # The refined conventional vectors as rows, in angstrom, so that hkl = q @ basis.T.
    resolution_a: float  # 95% of the indexed peaks lie at a lower resolution.
    peaks: Places  # Which of the given peaks it explains.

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

    @property
    def spacing(self) -> float:
        """Between the nearest points of the reciprocal lattice, in 1/angstrom."""
        return self._lattice.spacing

    def index(self, q: npt.ArrayLike) -> list[Crystal]:
        """`q` is (n, 3), in 1/angstrom, with the beam along +z. The crystal with the most peaks comes first."""
        table, bases, owners = self._solved(q)
        return [
            Crystal(basis, float(row["resolution_a"]), np.flatnonzero(owners == number))
            for number, (row, basis) in enumerate(zip(table, bases, strict=False))
        ]

    def records(self, q: npt.ArrayLike) -> Table:
        """The same crystals as `index` gives, as they are stored."""
        return self._solved(q)[0]

    def has_any_lattice(self, q: npt.ArrayLike) -> bool:
        """Whether the peaks lie on a lattice of whatever cell. It tells a second crystal form from noise."""
        vectors = _as_vectors(q)
        if (ice := powder_in(vectors).ice) is not None:
            vectors = vectors[~ice]
        return is_periodic(vectors[_usable(vectors, self._lattice.spacing)[0]])

    def warm_up(self) -> None:
        """Load the kernels, or on the first use after installing, compile them."""
        hkl = np.random.default_rng(0).integers(-5, 6, (40, 3))
        self.index(q := hkl @ np.linalg.inv(self._lattice.reduced).T)
        self.has_any_lattice(q)
        is_part_of_another_lattice(q, np.eye(3))

    def _solved(self, q: npt.ArrayLike) -> tuple[Table, Floats, Places]:
        vectors, most, lattice = _as_vectors(q), self._max_crystals, self._lattice
        table, bases, owners = (
            np.empty(most, CRYSTAL),
            np.empty((most, 3, 3)),
            np.empty(len(vectors), np.intp),
        )

        def search(peaks: Floats, is_unlikely: bool = False) -> int:
            return _index(peaks, lattice.tables, lattice.spacing, is_unlikely, table, bases, owners)

        powder = powder_in(vectors)
        if not may_hold_a_crystal(vectors, powder, search):
            return table[:0], bases, owners
        found = search(vectors, powder.is_all)
        for guess in () if found else powder.guesses:
            if found := search(np.where(guess[:, None], 0, vectors)):
                # What was set aside may be the rest of a plate that shares only two edges with the cell.
                left_over, primitive = vectors[owners < 0], self.cell.to_primitive @ bases[0]
                found = (
                    0
                    if is_part_of_another_lattice(
                        left_over[_usable(left_over, lattice.spacing)[0]], primitive
                    )
                    else found
                )
                break
        return table[:found], bases, owners


def _as_vectors(q: npt.ArrayLike) -> Floats:
    vectors = np.array(q, np.float64, order="C")
    if not vectors.size:
        return vectors.reshape(0, 3)
    if vectors.ndim != 2 or vectors.shape[1] != 3:
        raise InputError(f"Scattering vectors must have the shape (n, 3), not {vectors.shape}.")
    return vectors


@kernel()
def _index(
    q: Floats, lattice: Tables, spacing: float, is_unlikely: bool, table: Table, bases: Floats, owners: Places
) -> int:
    """Fills in the crystals, largest first, and the number of each peak's, or -1. Returns how many there are.

    It is one call, since each numpy call around it cost a tenth of a clean hit.
    """
    usable, lengths = _usable(q, spacing)
    chosen = np.empty((len(usable), 3))
    for place in range(len(usable)):
        for i in range(3):
            chosen[place, i] = q[usable[place], i]
    found, found_owners = solve(chosen, lattice, len(table), is_unlikely)
    sizes, own_lengths = np.zeros(len(found)), np.empty(len(usable))
    for owner in found_owners:
        if owner >= 0:
            sizes[owner] -= 1
    owners[:] = -1
    for number, crystal in enumerate(_rising(sizes)):
        count = 0
        for place, peak in enumerate(usable):
            if found_owners[place] == crystal:
                owners[peak], own_lengths[count] = number, lengths[peak]
                count += 1
        row = table[number]
        row["resolution_a"], row["n_indexed"] = _resolution_a(own_lengths[:count]), count
        for i in range(3):
            for j in range(3):
                row["basis"][i, j] = bases[number, i, j] = found[crystal, i, j]
    return len(found)


@kernel()
def _rising(keys: Floats) -> Places:
    """The order that sorts them, ties as they came. A Shell sort: numba's own takes seconds to compile."""
    order, gap = np.empty(len(keys), np.intp), len(keys)
    for place in range(len(keys)):
        order[place] = place
    while gap > 1:
        gap = gap // 3 | 1
        for place in range(gap, len(keys)):
            moved, at = order[place], place
            while at >= gap and (keys[order[at - gap]], order[at - gap]) > (keys[moved], moved):
                order[at], at = order[at - gap], at - gap
            order[at] = moved
    return order


@kernel()
def _usable(q: Floats, spacing: float) -> tuple[Places, Floats]:
    """Which peaks to use, from the shortest on, and the lengths of all.

    It leaves out what cannot be a reflection of its own: a peak by the beam, or a part of another peak.
    """
    lengths = np.empty(len(q))
    for peak in range(len(q)):
        length = math.sqrt(q[peak, 0] ** 2 + q[peak, 1] ** 2 + q[peak, 2] ** 2)
        lengths[peak] = length if length < _MAX_Q else _MAX_Q
    kept, count = np.empty(len(q), np.intp), 0
    for peak in _rising(lengths)[:MAX_PEAKS]:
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
    return kept[:count], lengths
