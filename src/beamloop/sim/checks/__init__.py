"""Judges a drill from its record: what the detector, the instrument and the clients saw.

Nothing here imports the pipeline's logic or asks the running system anything.
"""

from beamloop.sim.checks.record import Record
from beamloop.sim.checks.report import Report, check_drill, judge

__all__ = ["Record", "Report", "check_drill", "judge"]
