"""The peaks of one frame, in a form in which the detector can still be moved."""

from typing import NamedTuple

import numpy as np

from beamloop.science.indexing.algebra import Floats

BEAM = np.array([0.0, 0.0, 1.0])


class Pattern(NamedTuple):
    positions_mm: Floats  # (n, 3) in the lab, with the sample at the origin.
    per_angstrom: float  # One over the wavelength.

    def rays(self, shift_mm: Floats) -> Floats:
        """Unit vectors from the sample to the peaks, with the whole detector moved by `shift_mm`."""
        positions = self.positions_mm + shift_mm
        return np.asarray(positions / np.linalg.norm(positions, axis=1, keepdims=True))

    def q(self, shift_mm: Floats) -> Floats:
        return np.asarray((self.rays(shift_mm) - BEAM) * self.per_angstrom)
