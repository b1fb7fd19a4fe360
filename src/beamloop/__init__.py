"""Streaming reduction and feedback for serial crystallography.

The public names load on first use, so that a script that only steers never pays for importing numba.
"""

from importlib import import_module
from typing import Any

_MODULE_OF = {
    "BeamloopError": "errors",
    "InputError": "errors",
    "read_geometry": "science.geometry",
    "Jungfrau": "science.calibration",
    "BurstCalibration": "science.calibration",
    "Reducer": "science.reducer",
    "read_cell": "science.cell",
    "Indexer": "science.indexing",
    "Lane": "edge.lane",
    "Loan": "edge.loans",
    "FrameRing": "edge.loans",
    "connect": "api.client.client",
}
__all__ = list(_MODULE_OF)


def __getattr__(name: str) -> Any:
    if name not in _MODULE_OF:
        raise AttributeError(f"module 'beamloop' has no attribute {name!r}")
    return getattr(import_module(f"beamloop.{_MODULE_OF[name]}"), name)
