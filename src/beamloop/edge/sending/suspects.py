"""Raw blocks that may be what crashes the edge nodes. One that crashes a node would crash them all. No I/O.

A block is given up once three nodes in a row have died with it. Its last try waits for a calm, so that nodes which go
down together, or one after another, count as no more than two deaths. If other nodes go down with that of the last try,
as in a power cut, the block gets another.
"""

import math
from collections import deque
from collections.abc import Mapping, Sequence

from beamloop.edge.sending.block import Block
from beamloop.edge.sending.channel import Channel

MOST_DEATHS = 3
MOST_EXCUSED_DEATHS = 10  # Two deadly blocks may each time crash two nodes together.
TOGETHER_S = 0.5  # Nodes whose connections end within this time of each other went down together.
# A calm lasts this many times the gap between the latest lost connections, within these bounds.
GAPS_A_CALM, LEAST_CALM_S, MOST_CALM_S = 4, 0.25, 1.0
HELD_SHARE = 0.7  # Of the resend window. Then a block is tried all the same.


class Suspects:
    """The tickets that wait for their last try, or for the judgement after it. `channels` is the lane's own list."""

    def __init__(self, channels: Sequence[Channel], window_s: float) -> None:
        self._channels, self._window_s = channels, window_s
        self._tickets: deque[int] = deque()
        self._accused: dict[int, Block] = {}  # By ticket. A node has died on their last try.
        self._node_lost_at: dict[int, float] = {}
        self._lost_at = self._calm_at = -math.inf

    def __contains__(self, ticket: int) -> bool:
        return ticket in self._tickets or ticket in self._accused

    def note_lost_connection(self, node: int, now: float) -> None:
        self._node_lost_at[node] = now
        gap_s, self._lost_at = now - self._lost_at, now
        calm_s = min(GAPS_A_CALM * gap_s, MOST_CALM_S) if gap_s < MOST_CALM_S else 0.0
        self._calm_at = max(self._calm_at, now + max(calm_s, LEAST_CALM_S))

    def blame(self, block: Block, channel: Channel, now: float) -> None:
        """The node has ended this connection while it had the block."""
        (node, died_at), block.last_death = block.last_death, (channel.node, now)
        # A node has several connections, and its death closes one after the other.
        block.deaths += node != channel.node or now > died_at + LEAST_CALM_S
        if block.on_last_try and block.ticket in channel.unanswered:
            self._accused[block.ticket] = block
        self.hold_if_suspect(block, now)

    def judge(self, now: float) -> list[int]:
        """The tickets of the blocks that are to be given up."""
        deadly = []
        for block in [it for it in self._accused.values() if now > it.last_death[1] + TOGETHER_S]:
            del self._accused[block.ticket]
            node, died_at = block.last_death
            others = (at for other, at in self._node_lost_at.items() if other != node)
            together = any(at > max(died_at - TOGETHER_S, block.last_try_at) for at in others)
            if block.was_reduced or (together and block.deaths < MOST_EXCUSED_DEATHS):
                self.hold_if_suspect(block, now)
            else:
                deadly.append(block.ticket)
        return deadly

    def hold_if_suspect(self, block: Block, now: float) -> None:
        """A node that has fallen silent may be dying, as while it dumps core."""
        ticket = block.ticket
        silenced = {it.node for it in self._channels if ticket in it.overdue and it.silenced_by(ticket)}
        if block.deaths + len(silenced) >= MOST_DEATHS - 1 and ticket not in self:
            self._tickets.append(ticket)
            self._lost_at = now

    def release(self, blocks: Mapping[int, Block], now: float) -> Block | None:
        """The block that may be tried now. They go one at a time, so that the others are cleared."""
        while self._tickets and self._tickets[0] not in blocks:
            self._tickets.popleft()
        if not self._tickets:
            return None
        block = blocks[self._tickets[0]]
        calm = now >= self._calm_at and all(it.heard_at > self._lost_at for it in self._channels)
        if not calm and now < block.offered_at + HELD_SHARE * self._window_s:
            return None
        block.on_last_try, block.last_try_at = block.deaths >= MOST_DEATHS - 1, now
        return blocks[self._tickets.popleft()]
