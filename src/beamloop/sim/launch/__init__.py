"""Real node processes on one machine, with an emulated link and with disks and networks that can be made to fail.

The nodes run their ordinary code. Only their `Host` differs, so the product has no test hooks.
"""

from beamloop.sim.launch.conditions import Conditions
from beamloop.sim.launch.rig import Rig

__all__ = ["Conditions", "Rig"]
