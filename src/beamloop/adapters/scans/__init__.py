"""Bluesky: beamloop as a detector, its knobs as motors, and plans that find a knob's best position."""

from beamloop.adapters.scans.devices import Knob, Verdicts
from beamloop.adapters.scans.plans import find_best
from beamloop.adapters.scans.tuning import tune

__all__ = ["Knob", "Verdicts", "find_best", "tune"]
