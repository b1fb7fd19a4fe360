"""Why a lane has run out of time or memory for a block, and the alarm that says so. No I/O."""

import math
from collections.abc import Sequence

from beamloop.config.cluster import Node
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.channel import HOME
from beamloop.edge.sending.outbox import Outbox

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

    def alarms(self, now: float) -> list[str]:
        alarm = f"lost pixels: Lane {self._lane} has given up the pixels of {self._frames:,} frames. {self._reason}"
        return [alarm] * (now < self._lost_at + ALARM_S)

    def _bottleneck(self, block: Block, now: float) -> str:
        outbox, raw = self._outbox, not block.record_bytes
        if raw and outbox.reducing and not block.irreducible:
            return "They were not reduced in time. Give the lane more threads, or use more lanes."
        place = min((it.node for it in outbox.channels if not it.troubled), default=HOME)
        route, name = outbox.routes[place], self._nodes[place].name
        if all(it.troubled for it in outbox.channels) or route.silent_s(now) > 1:
            cause = self.trouble
        elif route.saturated:
            cause = f"The disk of {name} is too slow for them."
        elif route.narrow(now):
            cause = f"The network between {name} and its partner is too narrow for them."
        elif raw:
            cause = f"{name} has too few processors for raw frames, or the network to it is too narrow."
        else:
            cause = f"The network to {name} is too narrow for them, or its partner's disk is too slow."
        return f"No edge node acknowledged them in time. {cause}".strip()
