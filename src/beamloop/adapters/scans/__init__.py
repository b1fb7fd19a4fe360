"""Bluesky: beamloop as a detector, its knobs as motors, and a plan that finds a knob's best position."""

from beamloop.adapters.scans.devices import Knob, Verdicts
from beamloop.adapters.scans.plans import find_best

__all__ = ["Knob", "Verdicts", "find_best"]
