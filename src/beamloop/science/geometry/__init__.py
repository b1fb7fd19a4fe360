"""Where each pixel is: CrystFEL `.geom` files, and the maps between pixels and scattering vectors."""

from beamloop.science.geometry.layout import EV_ANGSTROM, Geometry, tiled_geometry
from beamloop.science.geometry.panel import Panel
from beamloop.science.geometry.parser import geometry_for, parse_geometry, read_geometry, stored_geometry

__all__ = [
    "EV_ANGSTROM",
    "Geometry",
    "Panel",
    "geometry_for",
    "parse_geometry",
    "read_geometry",
    "stored_geometry",
    "tiled_geometry",
]
