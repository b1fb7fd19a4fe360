"""A lane's decisions: which block goes to which node, and when it goes again. No I/O.

A block stays here until it is acknowledged, rejected or too old. If the lane has a reducer, the block first waits for
that, and then holds records in place of pixels, which are kept much longer. It is on its way to each node at most once
at a time, and one that is late gets nothing that another could take. So slow nodes cannot cause a storm of copies,
and an acknowledgement that comes late still counts.

When the reducer falls behind, a node that has room, and no records to take, is given a waiting block raw.
"""

import math
from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from operator import attrgetter

from beamloop.config.detector import RECORDS_KEPT_S
from beamloop.edge.packing import Packed
from beamloop.edge.protocol import LaneState
from beamloop.edge.sending.away import AwayWindow
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.in_flight import InFlightLimit, Load
from beamloop.edge.sending.send_order import OPENING_S, QUIET_S, RECORDS_OPENING_S, SendOrder, period_for
from beamloop.storage.rate_meter import RateMeter

HOME = 0  # The first in the lane's order of preference.
LEAST_PATIENCE_S = 0.2
MOST_PATIENCE_S = 1.0
SATURATED_PATIENCE_S = 5.0  # With a node that is getting on, as fast as its disk or network allows.
SPILL_AFTER_S = 0.05  # A block that has waited this long for the first choice may go to any healthy node.
RAW_AFTER_S = 0.1  # Once a block has waited this long for the lane's reducer, blocks may go raw.
SMALL_BLOCK_BYTES = 640 << 10  # Up to this size, a raw block costs no more CPU in all than a reduced one.
MANY_HITS_SHARE = 0.02  # A frame's record, over its pixels. That is about one hit in ten.
AT_RISK_SHARE = 0.4  # Of the resend window.
RAW_LATELY_S = 10.0
LATE_TICK_S = 0.01  # A tick that is later than this shows that the event loop is short of CPU.
RAW_ONLY_S = 0.5  # How long the reducer rests after the signs that it is in the way.
PAUSE_AFTER_REFUSAL_S = 0.2
ROOMY_SHARE = 0.8  # Of the lane's memory. Beyond it no record can wait.
_BLOCK_BYTES = 1024  # What a reduced block takes besides its payload.
USUAL_RATE_HZ = 1000.0  # Until a node has told the detector's.
ANSWER_AWAITED_S = 2.0  # For a block that aged out while a node had it.
MOST_DEATHS = 3
ARRIVES_S = 0.1  # What is heard from a node so soon after a block was sent says nothing of that block.
# A block's last try waits for a calm, so that nodes that go down together or one after another count as no more than
# two deaths. A calm lasts this many times the gap between the latest lost connections, within these bounds.
GAPS_A_CALM, LEAST_CALM_S, MOST_CALM_S = 4, 0.25, 1.0
SUSPECT_HELD_SHARE = 0.7  # Of the window. Then it is tried all the same.
TRIES_BEFORE_REJECTION = 3  # A block that was cut short on its way looks like one of the wrong size.


@dataclass(eq=False, slots=True)
class Channel:
    """One connection to one node."""

    node: int  # Its place in the lane's order of preference.
    credit_bytes: int = 0
    sent_bytes: int = 0
    paused_until: float = 0.0
    troubled: bool = True  # Until the node says otherwise.
    same_machine: bool = False  # Whether the node shares the lane's processors.
    crowded: bool = False  # The node says that a lane on its machine is behind with reducing.
    unanswered: dict[int, float] = field(default_factory=dict)  # Ticket to the time of sending, oldest first.
    overdue: dict[int, float] = field(default_factory=dict)  # Unanswered too, and already queued again.
    sizes: dict[int, int] = field(default_factory=dict)  # Of the blocks of both kinds.
    heard_at: float = math.inf  # When the node last said anything.
    news_serial: int = 0  # Of the latest news from the node.
    state: LaneState = field(default_factory=lambda: LaneState(0))  # As the node was last told.

    def open(self, now: float) -> bool:
        return not self.troubled and now >= self.paused_until

    def forget(self, ticket: int) -> None:
        self.unanswered.pop(ticket, None)
        self.overdue.pop(ticket, None)
        self.sizes.pop(ticket, None)

    def holds(self, ticket: int) -> bool:
        return ticket in self.sizes

    def silenced_by(self, ticket: int) -> bool:
        """Whether the node has that block, and has said nothing since it got it."""
        return self.heard_at < self.unanswered.get(ticket, self.overdue.get(ticket, -math.inf)) + ARRIVES_S


class Outbox:
    def __init__(self, window_s: float, max_bytes: int) -> None:
        self.blocks: OrderedDict[int, Block] = OrderedDict()  # By ticket, oldest first.
        self.channels: list[Channel] = []
        self.resent_blocks = 0
        self.frame_bytes = 0  # What one of the latest frames takes to send raw.
        self._window_s = window_s
        self._max_bytes = max_bytes
        self._records_kept_s = max(window_s, RECORDS_KEPT_S)
        self._held_bytes = self._raw_bytes = 0
        self._reducing = False
        self._raw: OrderedDict[int, Block] = OrderedDict()  # All that still need their pixels, oldest first.
        self._rate_hz, self._pattern_frames = USUAL_RATE_HZ, 0
        self._to_reduce = SendOrder(window_s, self._rate_hz)
        self._fresh = SendOrder(window_s, self._rate_hz)  # Never sent.
        self._again: OrderedDict[int, Block] = OrderedDict()  # To be sent again. These go first.
        self._latency_s = self._lateness_s = 0.0
        self._offers = RateMeter()
        self._record_bytes = 0.0  # For a frame, smoothed.
        self._suspects: deque[int] = deque()  # The tickets that wait for their last try.
        self._away = AwayWindow()
        self._limits: defaultdict[int, InFlightLimit] = defaultdict(InFlightLimit)  # By node.
        # Too old to send again, but a node may yet save them. Each with the time at which it is given up.
        self._awaited: dict[int, tuple[Block, float]] = {}
        self._lost_at = self._calm_at = self._narrow_at = -math.inf
        self._edge_full_until = self._sent_unreduced_at = self._short_of_cpu_at = -math.inf

    @property
    def unsettled_blocks(self) -> int:
        return len(self.blocks) + len(self._awaited)

    @property
    def has_unreduced(self) -> bool:
        return bool(self._to_reduce)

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
        self._offers.note(block.offered_at)

    def set_reducing(self, reducing: bool, now: float) -> None:
        """Whether raw blocks that have not been sent wait for the lane's reducer."""
        if reducing != self._reducing:
            self._reducing = reducing
            self._queue_anew(now)

    def set_rate(self, rate_hz: float, pattern_frames: int, now: float) -> None:
        if rate_hz and (rate_hz, pattern_frames) != (self._rate_hz, self._pattern_frames):
            self._rate_hz, self._pattern_frames = rate_hz, pattern_frames
            self._queue_anew(now)

    def forget_node(self, node: int) -> None:
        """Another node has taken this place."""
        self._limits.pop(node, None)

    def set_disks(self, node: int, sync_s: float, now: float, *, saturated: bool) -> None:
        self._limits[node].saturated = saturated
        self._limits[node].set_delay(sync_s + self._lateness_s, now)

    def note_crossing(self, node: int, now: float) -> None:
        """The node's second copies are on their way, over a network that is full."""
        self._limits[node].crossing_at = self._narrow_at = now

    def take_to_reduce(self, now: float) -> Block | None:
        """Hand it back with `reduced`. Once records are being dropped unsent, only as many are made as can go."""
        if not self._to_reduce or self._raw_only(now):
            return None
        if self.holding_back(now) and self._fresh.has_enough_before(self._to_reduce, now):
            self._edge_full_until = now + QUIET_S
            return None
        return self._to_reduce.take(now, overloaded=self.holding_back(now))

    def holding_back(self, now: float) -> bool:
        return now < self._edge_full_until

    def ticked(self, late_s: float, now: float) -> None:
        """The lane's event loop woke this late."""
        self._lateness_s += 0.2 * (min(late_s, MOST_PATIENCE_S) - self._lateness_s)
        if late_s > LATE_TICK_S:
            self._short_of_cpu_at = now
        if self._fresh.window_s != self._fresh_window_s:
            self._queue_anew(now)

    def sends_raw(self, now: float) -> bool:
        """Whether the lane has no reducer, or has lately been too slow for some blocks."""
        return not self._reducing or now < self._sent_unreduced_at + RAW_LATELY_S

    def reduced(self, block: Block, records: Packed | None, now: float) -> None:
        """None: it must be sent raw. Records of a block that was given up meanwhile are dropped, because its owner
        may have used the buffer again.
        """
        if block.ticket not in self.blocks:
            return
        self._to_reduce.done(now)
        if records is None:
            block.irreducible = True
        else:
            self._release_pixels(block)
            size_bytes = records.size_bytes + _BLOCK_BYTES
            self._record_bytes += 0.05 * (records.size_bytes / len(block.info) - self._record_bytes)
            self._held_bytes += size_bytes - block.size_bytes
            block.content, block.size_bytes = records, size_bytes
        self._queue(block, now)

    def assign(self, idle: Iterable[Channel], now: float) -> list[tuple[Channel, Block]]:
        """A block for each of these channels that should send one now. From here on those count as sent."""
        ready = bool(self._fresh or self._again)
        if not (ready or self.reducer_behind(now)):
            return []
        healthy = self.healthy_nodes(now)
        best = min(healthy, default=HOME)
        away = sum(it.sizes[ticket] for it in self.channels if it.node != HOME for ticket in it.unanswered)
        held = defaultdict[int, Load](Load)
        for channel in self.channels:
            held[channel.node] = held[channel.node].plus(len(channel.sizes), sum(channel.sizes.values()))
        assigned = []
        for channel in sorted(idle, key=attrgetter("node")):
            if not channel.open(now) or channel.sent_bytes >= channel.credit_bytes:
                continue
            raw = channel.node in healthy and self._may_take_unreduced(channel, now)
            if not (ready or raw):
                continue
            if channel.node != HOME and not self._away.admits(away, now):
                break
            if not self._has_room(channel.node, best, held, now):
                continue
            if channel.node in healthy:
                take = self._take_again if self._again else partial(self._take_fresh, channel)
                block = take(0 if channel.node == best else SPILL_AFTER_S, now)
                if raw and not block:
                    block, self._sent_unreduced_at = self._to_reduce.take(now), now
            elif channel.node == HOME and (not healthy or not self._away.admits(away, now)):
                # Nobody can do better, so it keeps getting new blocks, and is busy once its disk wakes.
                block = self._take_fresh(channel, 0, now)
            else:
                continue
            if block:
                channel.unanswered[block.ticket] = now
                channel.sizes[block.ticket] = size_bytes = self._bytes_to_send(block)
                held[channel.node] = held[channel.node].plus(1, size_bytes)
                away += size_bytes * (channel.node != HOME)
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
        if ticket in channel.sizes:
            sent_at = channel.overdue.pop(ticket, now - waited_s)
            self._limits[channel.node].saved(channel.sizes.pop(ticket), sent_at, now)
        self._fresh.done(now)
        if self._reducing and ticket in self._raw:
            self._to_reduce.done(now)
        if ticket in self._awaited:
            return self._awaited.pop(ticket)[0]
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

    def closed(self, channel: Channel, now: float, *, by_lane: bool) -> list[Block]:
        """Returns the blocks that are given up, because a raw block that crashes one node would crash them all."""
        self.channels.remove(channel)
        if not by_lane:
            gap_s, self._lost_at = now - self._lost_at, now
            calm_s = min(GAPS_A_CALM * gap_s, MOST_CALM_S) if gap_s < MOST_CALM_S else 0.0
            self._calm_at = max(self._calm_at, now + max(calm_s, LEAST_CALM_S))
        deadly = []
        for ticket in [*channel.unanswered, *channel.overdue]:
            blamed = not by_lane and (ticket in channel.unanswered or channel.silenced_by(ticket))
            if blamed and (block := self._raw.get(ticket)):
                (node, died_at), block.last_death = block.last_death, (channel.node, now)
                # A node has several connections, and its death closes one after the other.
                block.deaths += node != channel.node or now > died_at + LEAST_CALM_S
                if block.on_last_try and ticket in channel.unanswered:
                    deadly.append(block)
                    self.remove(ticket)
                else:
                    self._hold_if_suspect(block, now)
            self._enqueue(ticket)
        return deadly

    def find_overdue(self, now: float) -> None:
        """A node that is still answering is only busy, and a second copy of its work would not help."""
        self._release_a_suspect(now)
        for channel in self.channels:
            limit = self._limits[channel.node]
            silent = max(limit.answered_at, limit.crossing_at) < now - self.patience_s
            busy_s = SATURATED_PATIENCE_S if limit.saturated else MOST_PATIENCE_S
            deadline = now - (self.patience_s if silent else busy_s)
            for ticket in [ticket for ticket, sent_at in channel.unanswered.items() if sent_at < deadline]:
                block = self._raw.get(ticket) if channel.silenced_by(ticket) else None
                if block and block.on_last_try:
                    continue  # The node speaks again, or its connection ends.
                channel.overdue[ticket] = channel.unanswered.pop(ticket)
                if block:
                    self._hold_if_suspect(block, now)
                self._enqueue(ticket)

    def age_out(self, now: float) -> list[Block]:
        """Drop blocks until the rest fit the window and the memory bound. Returns those that are lost."""
        lost = []
        while block := self._first_to_drop(now):
            self._drop(block, now)
            if any(channel.holds(block.ticket) for channel in self.channels):
                self._awaited[block.ticket] = block, now + ANSWER_AWAITED_S
            else:
                lost.append(block)
        for ticket, (block, until) in list(self._awaited.items()):
            if now > until or not any(channel.holds(ticket) for channel in self.channels):
                del self._awaited[ticket]
                lost.append(block)
        return lost

    def shed(self, now: float) -> Block | None:
        """Drop the least useful block that nobody has begun, but only while others are being saved."""
        waiting = [backlog.least_useful(now) for backlog in (self._to_reduce, self._fresh) if backlog]
        if not (waiting and self._fresh.moving(now)):
            return None
        self._drop(block := min(waiting, key=attrgetter("ticket")), now)
        return block

    def close(self) -> list[Block]:
        """Drop everything."""
        awaited, self._awaited = [block for block, _ in self._awaited.values()], {}
        return [*awaited, *filter(None, map(self.remove, list(self.blocks)))]

    def overloaded(self, now: float) -> bool:
        """Whether frames keep being lost because the edge nodes are too slow."""
        return self._fresh.overloaded(now) or (self.holding_back(now) and self._to_reduce.overloaded(now))

    def healthy_nodes(self, now: float) -> set[int]:
        late = {channel.node for channel in self.channels if channel.overdue}
        return {channel.node for channel in self.channels if channel.open(now)} - late

    def nodes_in_use(self) -> set[int]:
        return {channel.node for channel in self.channels if channel.unanswered or channel.overdue}

    def remove(self, ticket: int) -> Block | None:
        if block := self.blocks.pop(ticket, None):
            self._held_bytes -= block.size_bytes
            self._release_pixels(block)
            self._to_reduce.discard(ticket)
            self._fresh.discard(ticket)
            self._again.pop(ticket, None)
        return block

    def _hold_if_suspect(self, block: Block, now: float) -> None:
        """A node that has fallen silent may be dying, as while it dumps core."""
        silenced = {
            it.node for it in self.channels if block.ticket in it.overdue and it.silenced_by(block.ticket)
        }
        if block.deaths + len(silenced) >= MOST_DEATHS - 1 and block.ticket not in self._suspects:
            self._suspects.append(block.ticket)
            self._again.pop(block.ticket, None)
            self._lost_at = now

    def _release_a_suspect(self, now: float) -> None:
        """One at a time, so that the others are cleared. It waits for nodes that may be about to die anyway."""
        while self._suspects and self._suspects[0] not in self.blocks:
            self._suspects.popleft()
        if self._suspects and self.healthy_nodes(now):
            block = self.blocks[self._suspects[0]]
            calm = now >= self._calm_at and all(it.heard_at > self._lost_at for it in self.channels)
            if calm or now >= block.offered_at + SUSPECT_HELD_SHARE * self._window_s:
                block.on_last_try = block.deaths >= MOST_DEATHS - 1
                self._enqueue(self._suspects.popleft())

    def _has_room(self, node: int, best: int, held: dict[int, Load], now: float) -> bool:
        """What the best node has no room for goes only to one that is much quicker. Any other shares its trouble."""
        limit, best_limit = self._limits[node], self._limits[best]
        if limit.reached(held[node], self._offers.since_start_per_s(now), now):
            return False
        if node in (best, HOME):
            return True
        if best_limit.narrow(now) and any(it.same_machine for it in self.channels if it.node == best):
            return False  # The block would leave this machine by the same full network.
        if not best_limit.reached_lately(now):
            return True
        if held[node].blocks:
            return 0 < 2 * limit.answer_s(now) <= best_limit.answer_s(now)
        return 2 * limit.lone_answer_s(now) <= best_limit.answer_s(now)

    def _bytes_to_send(self, block: Block) -> int:
        if isinstance(block.content, Packed):
            return block.size_bytes - _BLOCK_BYTES
        return block.size_bytes or len(block.info) * max(self.frame_bytes, 1)

    def reducer_behind(self, now: float) -> bool:
        """Blocks that are held back wait for the edge nodes, and not for the reducer."""
        waited_s = now - self._to_reduce.oldest.offered_at if self._to_reduce else 0.0
        return waited_s > RAW_AFTER_S and not self.holding_back(now)

    def _raw_only(self, now: float) -> bool:
        """A small block costs the lane less to send than to reduce. So while such blocks are going raw and the event
        loop is late, reducing only takes time from sending. A slow path leaves the loop idle, which ends this.
        """
        lately = now < min(self._sent_unreduced_at, self._short_of_cpu_at) + RAW_ONLY_S
        return lately and self.reducer_behind(now) and not self._large_blocks()

    def _may_take_unreduced(self, channel: Channel, now: float) -> bool:
        """What is ready to be sent goes first. On the lane's own machine, a large block costs more raw than reduced.

        With small frames and many hits it is little more, and the nodes may have processor time that the lane has not.
        With few hits it pays only if the lane lacks threads, and not processors. With large frames it never does.
        On a network that has lately been full, one raw block would hold up the records of many.
        """
        if (
            self._again
            or (self._fresh and not self._records_wait(channel, now))
            or not self.reducer_behind(now)
        ):
            return False
        if not channel.same_machine and now < self._narrow_at + RAW_LATELY_S:
            return False
        if not (channel.same_machine and self._large_blocks()):
            return True
        if self.frame_bytes > SMALL_BLOCK_BYTES:
            return False
        if self._record_bytes > MANY_HITS_SHARE * self.frame_bytes:
            return True
        at_risk = now - self._to_reduce.oldest.offered_at > AT_RISK_SHARE * self._window_s
        has_cpu = now > self._short_of_cpu_at + RAW_ONLY_S
        return at_risk and has_cpu and not self._to_reduce.overloaded(now)

    def _records_wait(self, channel: Channel, now: float) -> bool:
        """Pixels are kept for seconds, and records for a minute. So old records leave the processors to a reducer."""
        crowded = channel.crowded or (channel.same_machine and self.reducer_behind(now))
        return crowded and self._reducing and self._held_bytes < ROOMY_SHARE * self._max_bytes

    def _large_blocks(self) -> bool:
        return self.frame_bytes * len(self._to_reduce.oldest.info) > SMALL_BLOCK_BYTES

    def _queue(self, block: Block, now: float) -> None:
        block.queued_at = now
        reducible = self._reducing and block.ticket in self._raw and not block.irreducible
        (self._to_reduce if reducible else self._fresh).add(block)

    @property
    def _fresh_window_s(self) -> float:
        """Records keep their time when the lane has lost its reducer."""
        return self._records_kept_s if self._reducing or len(self.blocks) > len(self._raw) else self._window_s

    def _queue_anew(self, now: float) -> None:
        waiting = sorted([*self._to_reduce, *self._fresh], key=attrgetter("ticket"))
        pace = self._rate_hz, period_for(self._rate_hz, self._pattern_frames)
        self._to_reduce = SendOrder(self._window_s, *pace)
        opening_s = RECORDS_OPENING_S if self._reducing else OPENING_S
        self._fresh = SendOrder(self._fresh_window_s, *pace, opening_s)
        for block in waiting:
            self._queue(block, now)

    def _drop(self, block: Block, now: float) -> None:
        unreduced = self._reducing and block.ticket in self._raw
        (self._to_reduce if unreduced else self._fresh).lost(now)
        if not unreduced and self._fresh.overloaded(now):
            self._edge_full_until = now + QUIET_S
        self.remove(block.ticket)

    def _release_pixels(self, block: Block) -> None:
        if self._raw.pop(block.ticket, None):
            self._raw_bytes -= block.size_bytes

    def _first_to_drop(self, now: float) -> Block | None:
        """Raw blocks may not push out records beyond half of the memory, since records hold far more frames."""
        full = self._held_bytes > self._max_bytes
        raw_backlog = self._to_reduce if self._reducing else self._fresh
        for blocks, backlog, kept_s, crowded in (
            (self._raw, raw_backlog, self._window_s, full and 2 * self._raw_bytes > self._max_bytes),
            (self.blocks, self._fresh, self._records_kept_s, full),
        ):
            if not blocks:
                continue
            if now - (oldest := next(iter(blocks.values()))).offered_at > kept_s:
                return oldest
            if crowded:
                return backlog.least_useful(now) if backlog and backlog.moving(now) else oldest
        return None

    def _take_fresh(self, channel: Channel, least_wait_s: float, now: float) -> Block | None:
        if not self._fresh or now - self._fresh.oldest.queued_at < least_wait_s:
            return None
        if self._records_wait(channel, now):
            return self._fresh.take_unless_it_can_wait(now)
        return self._fresh.take(now)

    def _take_again(self, least_wait_s: float, now: float) -> Block | None:
        if now - next(iter(self._again.values())).queued_at < least_wait_s:
            return None
        return self._again.popitem(last=False)[1]

    def _try_again(self, channel: Channel, ticket: int) -> None:
        channel.forget(ticket)
        self._enqueue(ticket)

    def _enqueue(self, ticket: int) -> None:
        if ticket in self.blocks and ticket not in self._again and ticket not in self._suspects:
            self._again[ticket] = self.blocks[ticket]
            self.resent_blocks += 1
