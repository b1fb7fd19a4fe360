"""Why a lane has run out of time or memory for a block, and the alarm that says so. No I/O."""

import math
from collections.abc import Sequence

from beamloop.config.cluster import Node
from beamloop.edge.protocol import Shortage
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.outbox import Outbox
from beamloop.model.alarms import Alarm, Code

ALARM_S = 30.0
KEPT_ONCE = (
    "One edge node has synced them. Unless its disk is lost, their second copy follows when there is room."
)


class Losses:
    def __init__(self, lane: int, outbox: Outbox, nodes: Sequence[Node]) -> None:
        self.trouble = ""  # The latest that a node has told, since a block was last saved.
        self._lane, self._outbox, self._nodes = lane, outbox, nodes
        self._frames, self._reason, self._lost_at = 0, "", -math.inf

    def note(self, block: Block, now: float) -> str:
        """Returns the reason."""
        if block.kept_once:
            return KEPT_ONCE
        self._frames = len(block.info) + self._frames * (now < self._lost_at + ALARM_S)
        self._reason, self._lost_at = self._bottleneck(block, now), now
        return self._reason

    def alarms(self, now: float) -> list[Alarm]:
        alarm = f"lost pixels: Lane {self._lane} has given up the pixels of {self._frames:,} frames. {self._reason}"
        return [Alarm(Code.PIXELS_GIVEN_UP, alarm)] * (now < self._lost_at + ALARM_S)

    def _bottleneck(self, block: Block, now: float) -> str:
        outbox, raw = self._outbox, not block.was_reduced
        if raw and outbox.reducing and not block.irreducible:
            return "They were not reduced in time. Give the lane more cores or threads, or use more lanes."
        takers = (channel for channel in outbox.channels if not channel.troubled)
        best = min(takers, key=lambda channel: channel.node, default=None)
        name = self._nodes[best.node].name if best else ""
        if not best or outbox.silent_s(best, now) > 1:
            cause = self.trouble
        elif best.credit.shortage == Shortage.DISK:
            cause = f"The disk of {name} is too slow for them, or its partner's is."
        elif best.credit.shortage == Shortage.NETWORK:
            cause = f"The network between {name} and its partner is too narrow for them."
        elif best.credit.shortage == Shortage.PROCESSORS:
            cause = f"The machine of {name} has too few processors for them."
        elif raw:
            cause = f"{name} has too few processors for raw frames, or the network to it is too narrow."
        else:
            cause = f"The network to {name} is too narrow for them, or that node can save no more."
        return f"No edge node acknowledged them in time. {cause}".strip()
