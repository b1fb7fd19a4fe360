"""What a simulated lane and the instrument say to each other. No node of the pipeline sends or reads these."""

import numpy as np

from beamloop.net.wire import Message
from beamloop.sim.physics.truth import Phase

DELIVERY = np.dtype([("tick", "<i8"), ("acked_t", "<f8")])  # NaN: sent, and not acknowledged so far.


class AskHorizon(Message, frozen=True):
    """The payload is `DELIVERY` rows. Repeating them is harmless."""

    lane: int
    known_phases: int
    ready: bool
    finished: bool  # Every frame of this lane is acknowledged or given up, and this is the last report.


class Horizon(Message, frozen=True):
    now_s: float | None  # None until the first frame has a time.
    until_s: float  # No phase will start before this, other than those known by now.
    phases: list[Phase]  # Those after `known_phases`.
    runs: list[int]  # Of each series that has been given one.
    dismissed: bool = False  # The drill is over, so the lane gives up what it still holds.
