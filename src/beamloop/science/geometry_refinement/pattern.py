"""The peaks of one frame, in a form in which the detector can still be moved."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeVar

import numpy as np
from scipy.spatial.transform import Rotation

from beamloop.science.indexing import Crystal, Indexer
from beamloop.science.indexing.algebra import Floats

BEAM, NO_SHIFT = np.array([0.0, 0.0, 1.0]), np.zeros(3)
THREADS = min(len(os.sched_getaffinity(0)), 8)

T = TypeVar("T")
U = TypeVar("U")


class Pattern(NamedTuple):
    positions_mm: Floats  # (n, 3) in the lab, with the sample at the origin.
    per_angstrom: float  # One over the wavelength.

    def rays(self, shift_mm: Floats) -> Floats:
        """Unit vectors from the sample to the peaks, with the whole detector moved by `shift_mm`."""
        positions = self.positions_mm + shift_mm
        return np.asarray(positions / np.linalg.norm(positions, axis=1, keepdims=True))

    def q(self, shift_mm: Floats = NO_SHIFT) -> Floats:
        return np.asarray((self.rays(shift_mm) - BEAM) * self.per_angstrom)

    def seen_from(self, rank: int, shift_mm: Floats) -> tuple["Pattern", Floats]:
        """This still, turned so that its `rank`th peak from the beam is the beam, and the rotation that does it.

        A diffracted ray could equally be the incident one. To first order, a wrong beam centre turns all rays alike,
        so the result is free of that error.
        """
        rays = self.rays(shift_mm)
        turn = Rotation.align_vectors(BEAM, rays[np.argsort(-rays[:, 2])[rank]])[0].as_matrix()
        return Pattern((self.positions_mm + shift_mm) @ turn.T, self.per_angstrom), turn


Indexed = list[tuple[Pattern, Crystal]]  # The patterns that index, each with its strongest crystal.


def index_all(patterns: Sequence[Pattern], indexer: Indexer, shift_mm: Floats = NO_SHIFT) -> Indexed:
    answers = in_threads(indexer.index, [pattern.q(shift_mm) for pattern in patterns])
    return [(pattern, crystals[0]) for pattern, crystals in zip(patterns, answers, strict=True) if crystals]


def in_threads(work: Callable[[T], U], items: Sequence[T]) -> list[U]:
    """For work that spends its time in kernels."""
    with ThreadPoolExecutor(THREADS) as pool:
        return list(pool.map(work, items))


def peaks_explained(indexed: Indexed) -> int:
    return sum(len(crystal.peaks) for _, crystal in indexed)


def without(patterns: Sequence[Pattern], indexed: Indexed) -> list[Pattern]:
    taken = {id(pattern) for pattern, _ in indexed}
    return [pattern for pattern in patterns if id(pattern) not in taken]
