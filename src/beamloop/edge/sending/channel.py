"""What a lane knows of one connection, and of the node at its other end. No I/O."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from beamloop.edge.protocol import HEARTBEAT_S, Credit, Departure, LaneState, Shortage
from beamloop.edge.sending.delay import Delay

HOME = 0  # The first in the lane's order of preference.
ARRIVES_S = 0.1  # What is heard from a node so soon after a block was sent says nothing of that block.
ARRIVES_LATE_S = 0.75  # A full network holds up even a node's heartbeats for so long.


@dataclass(eq=False, slots=True)
class InFlight:
    """The blocks of one kind that a connection has not answered, which count against its credit."""

    sizes_bytes: dict[int, int] = field(default_factory=dict)  # By ticket.
    size_bytes: int = 0

    def __len__(self) -> int:
        return len(self.sizes_bytes)

    def add(self, ticket: int, size_bytes: int) -> None:
        self.sizes_bytes[ticket] = size_bytes
        self.size_bytes += size_bytes

    def discard(self, ticket: int) -> None:
        self.size_bytes -= self.sizes_bytes.pop(ticket, 0)


@dataclass(eq=False, slots=True)
class Channel:
    """One connection to one node. A ticket is in at most one of `unanswered`, `overdue` and `kept`."""

    node: int  # Its place in the lane's order of preference.
    credit_bytes: int = 0
    sent_bytes: int = 0
    credit: Credit = field(default_factory=Credit)
    raw: InFlight = field(default_factory=InFlight)
    records: InFlight = field(default_factory=InFlight)
    paused_until: float = 0.0
    troubled: bool = True  # It takes no pixels. Until the node says otherwise.
    takes_rows: bool = False  # It saves rows without their pixels, even if it is `troubled`.
    keeps: bool = False  # It makes first copies of records, even if it is `troubled`.
    same_machine: bool = False  # Whether the node shares the lane's processors.
    number: int = 0  # Its place among the lane's connections to that node.
    surplus: bool = False  # It gets no more blocks, and is closed once the node has answered for all.
    unanswered: dict[int, float] = field(default_factory=dict)  # Ticket to the time of sending, oldest first.
    overdue: dict[int, float] = field(default_factory=dict)  # Unanswered too, and waited for no more.
    kept: dict[int, None] = field(default_factory=dict)  # The node has synced these, and owes a second copy.
    heard_at: float = math.inf  # When the node last said anything.
    clock_offset_s: float = 0.0  # The node's clock, less the lane's.
    delay: Delay = field(default_factory=Delay)
    news_serial: int = 0  # Of the latest news from the node.
    state: LaneState = field(default_factory=lambda: LaneState(0))  # As the node was last told.

    @property
    def in_use(self) -> bool:
        return bool(self.unanswered or self.overdue or self.kept)

    def open(self, now: float) -> bool:
        return not self.troubled and now >= self.paused_until

    def is_heard(self, now: float) -> bool:
        is_narrow = self.credit.shortage == Shortage.NETWORK
        return now < self.heard_at + HEARTBEAT_S + (ARRIVES_LATE_S if is_narrow else ARRIVES_S)

    def lacks_our_cores(self, now: float) -> bool:
        """Whether the node would save more if the lane left it processor time."""
        is_short = self.credit.shortage == Shortage.PROCESSORS and not self.troubled
        return self.same_machine and is_short and self.is_heard(now)

    def has_credit(self, *, raw: bool, fewest_blocks: int) -> bool:
        in_flight, most_bytes = (
            (self.raw, self.credit.raw_bytes) if raw else (self.records, self.credit.record_bytes)
        )
        return len(in_flight) < fewest_blocks or 0 < in_flight.size_bytes < most_bytes

    def note_sent(self, ticket: int, size_bytes: int, now: float, *, raw: bool, spare: bool) -> Departure:
        in_flight = self.raw if raw else self.records
        departure = Departure(now + self.clock_offset_s, len(in_flight), in_flight.size_bytes, spare)
        in_flight.add(ticket, size_bytes)
        self.unanswered[ticket] = now
        return departure

    def forget(self, ticket: int) -> None:
        self.raw.discard(ticket)
        self.records.discard(ticket)
        for tickets in self.unanswered, self.overdue, self.kept:
            tickets.pop(ticket, None)

    def last_sent_at(self, tickets: Iterable[int]) -> float:
        """When the last of these unanswered blocks left."""
        times = (self.unanswered.get(it, self.overdue.get(it, -math.inf)) for it in tickets)
        return max(times, default=-math.inf)

    def owes_answer(self, ticket: int) -> bool:
        return ticket in self.unanswered or ticket in self.overdue

    def silenced_by(self, ticket: int) -> bool:
        """Whether the node has that block, and has said nothing since it got it."""
        return self.heard_at < self.unanswered.get(ticket, self.overdue.get(ticket, -math.inf)) + ARRIVES_S
