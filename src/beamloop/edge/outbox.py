"""A lane's decisions: which block goes to which node, and when it goes again. No I/O.

A block stays here until it is acknowledged, rejected or too old. It is on its way to each node at most once at a
time, and one that is late gets nothing that another could take. So slow nodes cannot cause a storm of copies,
and an acknowledgement that comes late still counts.
"""

import math
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from operator import attrgetter

from beamloop.edge.backlog import Backlog
from beamloop.edge.packing import Pixels
from beamloop.model.records import Table

HOME = 0  # The first in the lane's order of preference.
LEAST_AWAY_BYTES = 512 << 10  # And at least one block.
# The path away rests when one block alone takes this long on it, and the home node saves this many meanwhile.
SLOW_PATH_S = 0.08
FUTILE_RATIO = 16
REST_S = 10.0
LEAST_PATIENCE_S = 0.2
MOST_PATIENCE_S = 1.0
SPILL_AFTER_S = 0.05  # A block that has waited this long for the first choice may go to any healthy node.
PAUSE_AFTER_REFUSAL_S = 0.2
TRIES_BEFORE_REJECTION = 3  # A block that was cut short on its way looks like one of the wrong size.


@dataclass(eq=False, slots=True)
class Block:
    ticket: int
    run: int
    info: Table
    pixels: Pixels | Callable[[], Pixels]
    size_bytes: int  # Held in memory: 0 for pixels that are made on demand.
    offered_at: float
    rejections: int = 0


@dataclass(eq=False, slots=True)
class Channel:
    """One connection to one node."""

    node: int  # Its place in the lane's order of preference.
    credit_bytes: int = 0
    sent_bytes: int = 0
    paused_until: float = 0.0
    troubled: bool = True  # Until the node says otherwise.
    unanswered: dict[int, float] = field(default_factory=dict)  # Ticket to the time of sending, oldest first.
    overdue: set[int] = field(default_factory=set)  # Unanswered too, and already queued again.

    def open(self, now: float) -> bool:
        return not self.troubled and now >= self.paused_until


class AwayWindow:
    """How many blocks may be unanswered at all other nodes together.

    The path to them may be far slower than the one home, and second copies share it. So it gets only what it has shown
    that it can carry in time. A path that is full, and still takes next to nothing off the home node, only starves the
    second copies. It then rests for as long as the home node keeps saving.
    """

    def __init__(self) -> None:
        self.block_bytes = LEAST_AWAY_BYTES  # Of the newest block.
        self._size_bytes = LEAST_AWAY_BYTES
        self._limited = False
        self._saved_at_home: deque[float] = deque(maxlen=FUTILE_RATIO)  # When the newest few were.
        self._rest_until = -math.inf

    def admits(self, unanswered_blocks: int, now: float) -> bool:
        self._limited = unanswered_blocks >= max(1, self._size_bytes // self.block_bytes)
        resting = now < self._rest_until and now - self._saved_at_home[-1] < MOST_PATIENCE_S
        return not (self._limited or resting)

    def saved_at_home(self, now: float) -> None:
        self._saved_at_home.append(now)

    def answered(self, waited_s: float, now: float, *, timely: bool) -> None:
        home = self._saved_at_home
        one_at_a_time = self._limited and self._size_bytes < 2 * self.block_bytes
        if (
            one_at_a_time
            and len(home) == FUTILE_RATIO
            and home[0] > now - waited_s
            and waited_s > SLOW_PATH_S
        ):
            self._rest_until = now + REST_S
        elif not timely:
            self._size_bytes = max(self._size_bytes - self.block_bytes // 2, LEAST_AWAY_BYTES)
        elif self._limited:
            self._size_bytes += self.block_bytes


class Outbox:
    def __init__(self, window_s: float, max_bytes: int) -> None:
        self.blocks: OrderedDict[int, Block] = OrderedDict()  # By ticket, oldest first.
        self.channels: list[Channel] = []
        self.resent_blocks = 0
        self._window_s = window_s
        self._max_bytes = max_bytes
        self._held_bytes = 0
        self._fresh: OrderedDict[int, Block] = OrderedDict()  # Never sent.
        self._again: OrderedDict[int, Block] = OrderedDict()  # To be sent again. These go first.
        self._latency_s = 0.0
        self._away = AwayWindow()
        self._backlog = Backlog(window_s)

    @property
    def patience_s(self) -> float:
        """Longer when even the answers that come first are slow, since sending again would then only add
        load.
        """
        return min(max(3 * self._latency_s, LEAST_PATIENCE_S), MOST_PATIENCE_S)

    def add(self, block: Block) -> None:
        self.blocks[block.ticket] = block
        self._held_bytes += block.size_bytes
        self._fresh[block.ticket] = block

    def assign(self, idle: Iterable[Channel], now: float) -> list[tuple[Channel, Block]]:
        """A block for each of these channels that should send one now. From here on those count as sent."""
        if not (self._fresh or self._again):
            return []
        healthy = self.healthy_nodes(now)
        best = min(healthy, default=HOME)
        away = sum(len(channel.unanswered) for channel in self.channels if channel.node != HOME)
        assigned = []
        for channel in sorted(idle, key=attrgetter("node")):
            if not channel.open(now) or channel.sent_bytes >= channel.credit_bytes:
                continue
            if channel.node != HOME and not self._away.admits(away, now):
                break
            if channel.node in healthy:
                block = self._take(
                    self._again or self._fresh, 0 if channel.node == best else SPILL_AFTER_S, now
                )
            elif channel.node == HOME and (not healthy or not self._away.admits(away, now)):
                # Nobody can do better, so it keeps getting new blocks, and is busy once its disk wakes.
                block = self._take(self._fresh, 0, now)
            else:
                continue
            if block:
                channel.unanswered[block.ticket] = now
                away += channel.node != HOME
                assigned.append((channel, block))
        return assigned

    def sent(self, channel: Channel, size_bytes: int) -> None:
        channel.sent_bytes += size_bytes
        self._away.block_bytes = size_bytes

    def saved(self, channel: Channel, ticket: int, now: float) -> Block | None:
        """The block, the first time that it is acknowledged."""
        sent_at = channel.unanswered.pop(ticket, None)
        waited_s = self.patience_s if sent_at is None else now - sent_at
        if channel.node == HOME:
            self._away.saved_at_home(now)
        else:
            self._away.answered(waited_s, now, timely=waited_s < self.patience_s / 2)
        if ticket in self.blocks:
            self._latency_s += 0.05 * (waited_s - self._latency_s)
        channel.overdue.discard(ticket)
        self._backlog.saved(now)
        return self._remove(ticket)

    def refused(self, channel: Channel, ticket: int, now: float) -> None:
        channel.paused_until = now + PAUSE_AFTER_REFUSAL_S
        self._try_again(channel, ticket)

    def rejected(self, channel: Channel, ticket: int) -> Block | None:
        """The block, once it is given up."""
        self._try_again(channel, ticket)
        if block := self.blocks.get(ticket):
            block.rejections += 1
            if block.rejections >= TRIES_BEFORE_REJECTION:
                return self._remove(ticket)
        return None

    def closed(self, channel: Channel) -> None:
        self.channels.remove(channel)
        for ticket in [*channel.unanswered, *channel.overdue]:
            self._enqueue(ticket)

    def find_overdue(self, now: float) -> None:
        deadline = now - self.patience_s
        for channel in self.channels:
            for ticket in [ticket for ticket, sent_at in channel.unanswered.items() if sent_at < deadline]:
                del channel.unanswered[ticket]
                channel.overdue.add(ticket)
                self._enqueue(ticket)

    def age_out(self, now: float) -> list[Block]:
        """Drop the oldest blocks, until the rest fit the window and the memory bound."""
        dropped = []
        while self.blocks:
            oldest = next(iter(self.blocks.values()))
            if now - oldest.offered_at <= self._window_s and self._held_bytes <= self._max_bytes:
                break
            self._remove(oldest.ticket)
            self._backlog.aged_out(now)
            dropped.append(oldest)
        return dropped

    def overloaded(self, now: float) -> bool:
        return self._backlog.overloaded(now)

    def healthy_nodes(self, now: float) -> set[int]:
        late = {channel.node for channel in self.channels if channel.overdue}
        return {channel.node for channel in self.channels if channel.open(now)} - late

    def nodes_in_use(self) -> set[int]:
        return {channel.node for channel in self.channels if channel.unanswered or channel.overdue}

    def _take(self, queue: OrderedDict[int, Block], least_wait_s: float, now: float) -> Block | None:
        if not queue:
            return None
        oldest_s = now - next(iter(queue.values())).offered_at
        newest_s = now - next(reversed(queue.values())).offered_at
        if oldest_s < least_wait_s:
            return None
        return queue.popitem(
            last=queue is self._fresh and self._backlog.newest_first(oldest_s, newest_s, now)
        )[1]

    def _try_again(self, channel: Channel, ticket: int) -> None:
        channel.unanswered.pop(ticket, None)
        channel.overdue.discard(ticket)
        self._enqueue(ticket)

    def _enqueue(self, ticket: int) -> None:
        if ticket in self.blocks and ticket not in self._again:
            self._again[ticket] = self.blocks[ticket]
            self.resent_blocks += 1

    def _remove(self, ticket: int) -> Block | None:
        if block := self.blocks.pop(ticket, None):
            self._held_bytes -= block.size_bytes
            self._fresh.pop(ticket, None)
            self._again.pop(ticket, None)
        return block
