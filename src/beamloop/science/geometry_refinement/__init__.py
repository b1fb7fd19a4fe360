"""Measuring the errors of the beam centre and the detector distance, from peaks and a known cell.

`centre_search` finds the centre roughly, also when nothing indexes. `joint_fit` refines the detector's position against
many indexed crystals at once. `estimate` runs both, and decides what is worth correcting.
"""

from beamloop.science.geometry_refinement.estimate import GeometryEstimate, estimate_geometry
from beamloop.science.geometry_refinement.pattern import Pattern

__all__ = ["GeometryEstimate", "Pattern", "estimate_geometry"]
