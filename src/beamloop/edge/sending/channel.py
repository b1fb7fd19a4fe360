"""What a lane knows of one connection, and of the node at its other end. No I/O."""

import math
from dataclasses import dataclass, field

from beamloop.edge.protocol import HEARTBEAT_S, LaneState
from beamloop.storage.window import Window

HOME = 0  # The first in the lane's order of preference.
ARRIVES_S = 0.1  # What is heard from a node so soon after a block was sent says nothing of that block.
NARROW_LASTS_S = 3.0


@dataclass(eq=False, slots=True)
class Channel:
    """One connection to one node. A ticket is in at most one of `unanswered`, `overdue` and `kept`."""

    node: int  # Its place in the lane's order of preference.
    credit_bytes: int = 0
    sent_bytes: int = 0
    paused_until: float = 0.0
    troubled: bool = True  # It takes no pixels. Until the node says otherwise.
    takes_rows: bool = False  # It saves rows without their pixels, even if it is `troubled`.
    keeps: bool = False  # It makes first copies of records, even if it is `troubled`.
    same_machine: bool = False  # Whether the node shares the lane's processors.
    behind: bool = False  # The node says that it is late with whole records.
    crowded: bool = False  # The node says that a lane on its machine is behind with reducing.
    number: int = 0  # Its place among the lane's connections to that node.
    surplus: bool = False  # It gets no more blocks, and is closed once the node has answered for all.
    unanswered: dict[int, float] = field(default_factory=dict)  # Ticket to the time of sending, oldest first.
    overdue: dict[int, float] = field(default_factory=dict)  # Unanswered too, and already queued again.
    kept: dict[int, None] = field(default_factory=dict)  # The node has synced these, and owes a second copy.
    heard_at: float = math.inf  # When the node last said anything.
    news_serial: int = 0  # Of the latest news from the node.
    state: LaneState = field(default_factory=lambda: LaneState(0))  # As the node was last told.

    @property
    def in_use(self) -> bool:
        return bool(self.unanswered or self.overdue or self.kept)

    def open(self, now: float) -> bool:
        return not self.troubled and now >= self.paused_until

    def owes_answer(self, ticket: int) -> bool:
        return ticket in self.unanswered or ticket in self.overdue

    def silenced_by(self, ticket: int) -> bool:
        """Whether the node has that block, and has said nothing since it got it."""
        return self.heard_at < self.unanswered.get(ticket, self.overdue.get(ticket, -math.inf)) + ARRIVES_S


@dataclass(eq=False, slots=True)
class Route:
    """The way to one node, over all its connections. Raw frames and records meet different bottlenecks."""

    raw: Window = field(default_factory=Window)
    records: Window = field(default_factory=Window)
    sync_s: float = 0.0  # As the node last told it, like the next.
    saturated: bool = False
    saved_at: float = -math.inf  # When it last saved anything twice.
    owing_since: float = -math.inf  # The same, or when it began to owe second copies, if that was later.
    saturated_at: float = -math.inf  # When it last said that its disk is writing as fast as it can.
    crossing_at: float = -math.inf  # When it last said that its second copies wait for the network.

    def narrow(self, now: float) -> bool:
        return now < self.crossing_at + NARROW_LASTS_S

    def silent_s(self, now: float) -> float:
        """For how long it has shown no progress with second copies."""
        return now - max(self.saved_at, self.saturated_at + HEARTBEAT_S, self.crossing_at)
