"""Measuring the reflections of indexed crystals on a frame's photon counts.

`prediction` fits each crystal to its peaks and lists its reflections, `summation` measures them, `integrator` joins
the two, and `intensities` is what comes out.
"""

from beamloop.science.integration.integrator import Integrator
from beamloop.science.integration.intensities import INTEGRATED, REFLECTION, Intensities

__all__ = ["INTEGRATED", "REFLECTION", "Integrator", "Intensities"]
