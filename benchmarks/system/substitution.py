"""Lets a benchmark or an experiment change the code in a drill's processes."""

import os
from pathlib import Path

from beamloop.sim import stage
from beamloop.sim.launch import Rig


def substitute_in_every_node(function: str) -> None:
    """Each node of later drills first calls "module:function", which stands in for `slots.substitutes`."""

    class SubstitutingRig(Rig):
        def command(self, node):
            return [*super().command(node)[:-1], function]

    os.environ["PYTHONPATH"] = os.pathsep.join([str(Path.cwd()), os.environ.get("PYTHONPATH", "")])
    stage.Rig = SubstitutingRig
