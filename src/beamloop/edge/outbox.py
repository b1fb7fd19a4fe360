"""A lane's decisions: which block goes to which node, and when it goes again. No I/O.

A block stays here until it is acknowledged, rejected or too old. If the lane has a reducer, the block first waits for
that, and then holds records in place of pixels, which are kept much longer. It is on its way to each node at most once
at a time, and one that is late gets nothing that another could take. So slow nodes cannot cause a storm of copies,
and an acknowledgement that comes late still counts.
"""

import math
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from operator import attrgetter

from beamloop.edge.backlog import Backlog
from beamloop.edge.packing import Packed, Pixels
from beamloop.edge.protocol import LaneState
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
RECORDS_KEPT_S = 60.0  # Or for the window, if that is longer.
_BLOCK_BYTES = 1024  # What a reduced block takes besides its payload.
TRIES_BEFORE_REJECTION = 3  # A block that was cut short on its way looks like one of the wrong size.


@dataclass(eq=False, slots=True)
class Block:
    ticket: int
    run: int
    info: Table
    content: Pixels | Callable[[], Pixels] | Packed  # `Packed` once it is reduced.
    size_bytes: int  # Held in memory: 0 for pixels that are made on demand.
    offered_at: float
    fingerprint: bytes = b""  # Of the pixels when they were offered.
    queued_at: float = 0.0  # Since when it could have been sent.
    rejections: int = 0
    irreducible: bool = False  # The lane's reducer failed on it. A node tries too, and says what is wrong.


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
    news_serial: int = 0  # Of the latest news from the node.
    state: LaneState = field(default_factory=lambda: LaneState(0))  # As the node was last told.

    def open(self, now: float) -> bool:
        return not self.troubled and now >= self.paused_until

    def forget(self, ticket: int) -> None:
        self.unanswered.pop(ticket, None)
        self.overdue.discard(ticket)


class AwayWindow:
    """How many blocks may be unanswered at all other nodes together.

    The path to them may be far slower than the one home, and second copies share it. So it gets only what it has shown
    that it can carry in time. A path that is full, and still takes next to nothing off the home node, only starves the
    second copies. It then rests for as long as the home node keeps saving.
    """

    def __init__(self) -> None:
        self.block_bytes = LEAST_AWAY_BYTES  # The mean of the latest blocks.
        self._sent = 0
        self._size_bytes = LEAST_AWAY_BYTES
        self._limited = False
        self._saved_at_home: deque[float] = deque(maxlen=FUTILE_RATIO)  # When the newest few were.
        self._rest_until = -math.inf

    def admits(self, unanswered_blocks: int, now: float) -> bool:
        self._limited = unanswered_blocks >= max(1, self._size_bytes // self.block_bytes)
        resting = now < self._rest_until and now - self._saved_at_home[-1] < MOST_PATIENCE_S
        return not (self._limited or resting)

    def sent(self, size_bytes: int) -> None:
        self._sent = min(self._sent + 1, 32)
        self.block_bytes += (size_bytes - self.block_bytes) // self._sent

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
        self._records_kept_s = max(window_s, RECORDS_KEPT_S)
        self._held_bytes = self._raw_bytes = 0
        self._reducing = False
        self._raw: OrderedDict[int, Block] = OrderedDict()  # All that still need their pixels, oldest first.
        self._to_reduce: OrderedDict[int, Block] = OrderedDict()
        self._fresh: OrderedDict[int, Block] = OrderedDict()  # Never sent.
        self._again: OrderedDict[int, Block] = OrderedDict()  # To be sent again. These go first.
        self._latency_s = 0.0
        self._away = AwayWindow()
        self._backlog = Backlog(window_s)  # Of the blocks to be sent.
        self._reducer_backlog = Backlog(window_s)

    @property
    def patience_s(self) -> float:
        """Longer when even the answers that come first are slow, since sending again would then only add
        load.
        """
        return min(max(3 * self._latency_s, LEAST_PATIENCE_S), MOST_PATIENCE_S)

    def add(self, block: Block) -> None:
        self.blocks[block.ticket] = self._raw[block.ticket] = block
        self._held_bytes += block.size_bytes
        self._raw_bytes += block.size_bytes
        self._queue(block, block.offered_at)

    def set_reducing(self, reducing: bool, now: float) -> None:
        """Whether raw blocks that have not been sent wait for the lane's reducer."""
        if reducing == self._reducing:
            return
        self._reducing = reducing
        self._backlog = Backlog(self._records_kept_s if reducing else self._window_s)
        waiting = sorted([*self._to_reduce.values(), *self._fresh.values()], key=attrgetter("ticket"))
        self._to_reduce.clear()
        self._fresh.clear()
        for block in waiting:
            self._queue(block, now)

    def take_to_reduce(self, now: float) -> Block | None:
        """Hand it back with `reduced`."""
        return _take_from(self._to_reduce, self._reducer_backlog, now) if self._to_reduce else None

    def reduced(self, block: Block, records: Packed | None, now: float) -> None:
        """None: it must be sent raw. Records of a block that was given up meanwhile are dropped, because its owner
        may have used the buffer again.
        """
        if block.ticket not in self.blocks:
            return
        self._reducer_backlog.saved(now)
        if records is None:
            block.irreducible = True
        else:
            self._release_pixels(block)
            size_bytes = records.size_bytes + _BLOCK_BYTES
            self._held_bytes += size_bytes - block.size_bytes
            block.content, block.size_bytes = records, size_bytes
        self._queue(block, now)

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
        self._away.sent(size_bytes)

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
        return self.remove(ticket)

    def refused(self, channel: Channel, ticket: int, now: float) -> None:
        channel.paused_until = now + PAUSE_AFTER_REFUSAL_S
        self._try_again(channel, ticket)

    def rejected(self, channel: Channel, ticket: int) -> Block | None:
        """The block, once it is given up."""
        self._try_again(channel, ticket)
        if block := self.blocks.get(ticket):
            block.rejections += 1
            if block.rejections >= TRIES_BEFORE_REJECTION:
                return self.remove(ticket)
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
        while block := self._first_to_drop(now):
            sendable = block.ticket not in self._raw or not self._reducing
            (self._backlog if sendable else self._reducer_backlog).aged_out(now)
            self.remove(block.ticket)
            dropped.append(block)
        return dropped

    def overloaded(self, now: float) -> bool:
        return self._backlog.overloaded(now)

    def healthy_nodes(self, now: float) -> set[int]:
        late = {channel.node for channel in self.channels if channel.overdue}
        return {channel.node for channel in self.channels if channel.open(now)} - late

    def nodes_in_use(self) -> set[int]:
        return {channel.node for channel in self.channels if channel.unanswered or channel.overdue}

    def remove(self, ticket: int) -> Block | None:
        if block := self.blocks.pop(ticket, None):
            self._held_bytes -= block.size_bytes
            self._release_pixels(block)
            for queue in (self._to_reduce, self._fresh, self._again):
                queue.pop(ticket, None)
        return block

    def _queue(self, block: Block, now: float) -> None:
        block.queued_at = now
        reducible = self._reducing and block.ticket in self._raw and not block.irreducible
        (self._to_reduce if reducible else self._fresh)[block.ticket] = block

    def _release_pixels(self, block: Block) -> None:
        if self._raw.pop(block.ticket, None):
            self._raw_bytes -= block.size_bytes

    def _first_to_drop(self, now: float) -> Block | None:
        """Raw blocks may not push out records beyond half of the memory, since records hold far more frames."""
        full = self._held_bytes > self._max_bytes
        if self._raw:
            oldest = next(iter(self._raw.values()))
            if now - oldest.offered_at > self._window_s or (full and 2 * self._raw_bytes > self._max_bytes):
                return oldest
        if self.blocks:
            oldest = next(iter(self.blocks.values()))
            if full or now - oldest.offered_at > self._records_kept_s:
                return oldest
        return None

    def _take(self, queue: OrderedDict[int, Block], least_wait_s: float, now: float) -> Block | None:
        if not queue or now - next(iter(queue.values())).queued_at < least_wait_s:
            return None
        return _take_from(queue, self._backlog, now) if queue is self._fresh else queue.popitem(last=False)[1]

    def _try_again(self, channel: Channel, ticket: int) -> None:
        channel.forget(ticket)
        self._enqueue(ticket)

    def _enqueue(self, ticket: int) -> None:
        if ticket in self.blocks and ticket not in self._again:
            self._again[ticket] = self.blocks[ticket]
            self.resent_blocks += 1


def _take_from(queue: OrderedDict[int, Block], backlog: Backlog, now: float) -> Block:
    oldest_s = now - next(iter(queue.values())).offered_at
    newest_s = now - next(reversed(queue.values())).offered_at
    return queue.popitem(last=backlog.newest_first(oldest_s, newest_s, now))[1]
