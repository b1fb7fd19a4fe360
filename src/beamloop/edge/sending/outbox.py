"""A lane's decisions: which block is reduced next, which goes to which node, and when it goes again. No I/O.

The lane does not judge congestion: each node says how much it takes (`edge/credit.py`). A block goes to the first
healthy node that has credit for it. It is on its way to each node at most once at a time, and goes elsewhere only when
its node has stopped making progress. So slow nodes cannot cause a storm of copies, and a late answer still counts.

Raw blocks wait for the lane's reducer. They go to a node if the lane has none, or if it has fallen behind.

A lane compresses every hit that may yet be saved, since pixels cannot be replaced. It only searches a block, and sends
its rows, when it is behind and more records would be dropped anyway.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import chain, islice
from operator import attrgetter
from typing import NamedTuple

from beamloop.edge.packing import Packed
from beamloop.edge.protocol import Credit, Departure, Shortage
from beamloop.edge.sending.block import Block, State
from beamloop.edge.sending.channel import HOME, Channel
from beamloop.edge.sending.holdings import Holdings
from beamloop.edge.sending.send_order import LIVE_S
from beamloop.edge.sending.suspects import Suspects

FEWEST_BLOCKS = 2  # So many of each kind may be unanswered at the first choice, whatever its credit.
LEAST_PATIENCE_S, MOST_PATIENCE_S = 0.2, 1.0  # With a node that answers for no block.
BUSY_PATIENCE_S = 5.0  # With one that is getting on as fast as its disk or network allows.
SPILL_AFTER_S = 0.05  # A block that has waited this long for the first choice may go to any healthy node.
BEHIND_AFTER_S = 0.1  # Once a block has waited this long for the lane's reducer, blocks may go raw.
SHORTAGE_LASTS_S = 1.0  # A node's word of one comes and goes with each late save.
SMALL_BLOCK_BYTES = 640 << 10  # Up to this size, a raw block costs no more CPU in all than a reduced one.
RAW_LATELY_S = 10.0
KEPT_SHARE = 0.5  # Of its cores, a lane always keeps so much for the rows. A node needs less than the rest.
PAUSE_AFTER_REFUSAL_S = 0.2
ANSWER_AWAITED_S = 2.0  # For a block that expired while a node had it.
TAKEN_BACK_AT_ONCE = 16  # Blocks, from a node that has kept them and makes no second copies.
TRIES_BEFORE_REJECTION = 3  # A block that was cut short on its way looks like one of the wrong size.


class Assignment(NamedTuple):
    channel: Channel
    block: Block
    departure: Departure


class Outbox:
    def __init__(self, window_s: float, max_bytes: int) -> None:
        self.held = Holdings(window_s, max_bytes)
        self.channels: list[Channel] = []
        self.reducing = False  # Whether raw blocks wait for the lane's reducer.
        self.threads = 0  # How many it has for that.
        # Whether this block or a later one may be from other settings than a node would give it.
        self.in_doubt_from: Callable[[Block], bool] = lambda _: False
        self.on_pixels_released: Callable[[Block], None] = lambda _: None  # Of a raw block that a node keeps.
        self.resent_blocks = 0
        self.frame_bytes = 0  # What one of the latest frames takes to send raw.
        self._latency_s = 0.0
        self._suspects = Suspects(self.channels, window_s)
        # By node: when it last saved a block twice or handed one back, and since when it has owed second copies.
        self._saved_at = defaultdict[int, float](lambda: -math.inf)
        self._owing_since = defaultdict[int, float](lambda: -math.inf)
        self._sent_raw_at = self._narrow_at = self._no_room_at = -math.inf

    @property
    def unsettled_blocks(self) -> int:
        return len(self.held.blocks)

    @property
    def takes_only_rows(self) -> bool:
        """Whether the edge nodes take rows, and none takes pixels, as when their disks are full."""
        channels = self.channels
        return all(channel.troubled for channel in channels) and any(
            channel.takes_rows for channel in channels
        )

    @property
    def cores(self) -> float:
        """The lane's share of its machine, while other lanes there are behind too."""
        return min(filter(None, (channel.credit.cores for channel in self.channels)), default=math.inf)

    def left_since(self, ticket: int, time: float) -> bool:
        """Whether the block was sent since then, and is unanswered."""
        return any(channel.unanswered.get(ticket, -math.inf) > time for channel in self.channels)

    def healthy_nodes(self, now: float) -> set[int]:
        late = {channel.node for channel in self.channels if channel.overdue}
        return {channel.node for channel in self.channels if channel.open(now)} - late

    def nodes_in_use(self) -> set[int]:
        return {channel.node for channel in self.channels if channel.in_use}

    def overloaded(self, now: float) -> bool:
        """Whether frames keep being lost because the edge nodes are too slow."""
        return self.held.records.overloaded(now) or (not self.reducing and self.held.raw.overloaded(now))

    def reducer_behind(self, now: float) -> bool:
        return self.reducing and bool(raw := self.held.raw) and now - raw.oldest.queued_at > BEHIND_AFTER_S

    def sends_raw(self, now: float) -> bool:
        return not self.reducing or now < self._sent_raw_at + RAW_LATELY_S

    def hear(self, channel: Channel, credit: Credit, now: float) -> None:
        channel.credit, channel.heard_at = credit, now
        if credit.shortage == Shortage.NETWORK:
            self._narrow_at = now
        is_relied_on = channel.in_use or channel.node == HOME
        if is_relied_on and (credit.busy or credit.shortage == Shortage.ROOM):
            self._no_room_at = now

    def take_to_reduce(self, now: float, share_in_use: float = 1.0) -> Block | None:
        """The block that is admitted next. Hand it back with `reduced` or `put_back`.

        `share_in_use` is that of the lane's cores, with this block. Half of them are left to a node that needs them.
        """
        held = self.held
        if not (self.reducing and held.raw) or (share_in_use > KEPT_SHARE and self._node_needs_cores(now)):
            return None
        held.move(block := held.raw.next(now), State.REDUCING, now)
        return block

    def spares_pixels(self, blocks: Iterable[Block], now: float) -> bool:
        """Whether to find only their peaks, since compressing them would cost other frames and save no more pixels."""
        held = self.held
        # A node may soon take more again. So its pace counts only once frames are being lost whole.
        is_in_vain = held.full_of_records or (
            held.raw.losing(now) and self._pixels_wait(now) and held.records.outlasts_its_window(now)
        )
        return is_in_vain and self.reducer_behind(now) and not any(it.was_sent for it in blocks)

    def put_back(self, block: Block, now: float) -> None:
        if block.state == State.REDUCING:
            self.held.move(block, State.RAW, now)

    def reduced(self, block: Block, record: Packed | None, now: float) -> bool:
        """None: it must be sent raw. Returns False if the outcome comes too late to be used.

        The record of a block that was given up meanwhile is dropped, since its buffer may have been used again.
        """
        if block.state != State.REDUCING:
            return False
        self.held.raw.done(now)
        if record is None:
            block.irreducible = True
            self.held.move(block, State.FOR_NODE, now)
        else:
            self.held.add_record(block, record, now)
        return True

    def assign(self, idle: Iterable[Channel], now: float) -> list[Assignment]:
        """A block for each of these channels that should send one now. From here on those count as sent."""
        held, with_raw = self.held, self._has_raw_to_send(now)
        if not (with_raw or held.records):
            return []
        takers, assigned = self._takers(now), []
        best = min(takers, default=HOME)
        for channel in sorted(idle, key=attrgetter("node", "number")):
            if channel.node not in takers or now < channel.paused_until or (channel.number and not with_raw):
                continue
            spare = channel.node != best
            if channel.sent_bytes < channel.credit_bytes and (block := self._take(channel, best, now)):
                size_bytes = block.size_bytes or len(block.info) * max(self.frame_bytes, 1)
                raw, block.was_sent = block.ticket in held.unreduced, True
                departure = channel.note_sent(block.ticket, size_bytes, now, raw=raw, spare=spare)
                assigned.append(Assignment(channel, block, departure))
        return assigned

    def saved(self, channel: Channel, ticket: int, now: float) -> Block | None:
        """The block, the first time that it is acknowledged."""
        self._saved_at[channel.node] = self._owing_since[channel.node] = now
        self._answered(channel, ticket, now)
        return self.settle(ticket, now)

    def kept(self, channel: Channel, ticket: int, now: float) -> None:
        """The node has synced the record, and acknowledges it once its network has carried a second copy."""
        self._answered(channel, ticket, now)
        if not channel.kept:
            self._owing_since[channel.node] = now
        if block := self.held.blocks.get(ticket):
            block.kept_once = True
            if block.state != State.EXPIRED:
                channel.kept[ticket] = None
            if block.content is not None:
                self.held.move(block, State.KEPT, now)

    def returned(self, channel: Channel, ticket: int, record: Packed, now: float) -> Block | None:
        """The node has saved the rows of a raw block, and has no room for its record. The block, if that is news."""
        self._saved_at[channel.node] = now
        under_way = getattr(record.message, "under_way", False) and channel.owes_answer(ticket)
        self._answered(channel, ticket, now)
        if not (block := self.held.blocks.get(ticket)):
            return None
        is_news = not block.was_reduced
        if is_news:
            self.held.add_record(block, record, now)
        if is_news and under_way:
            self.held.move(block, State.SENT, now)
            channel.note_sent(ticket, block.size_bytes, now, raw=False, spare=False)
        self._send_again_if_orphaned(
            ticket, now
        )  # Its record may be on this channel too, and is awaited no more.
        return block if is_news else None

    def refused(self, channel: Channel, ticket: int, now: float) -> None:
        channel.paused_until = now + PAUSE_AFTER_REFUSAL_S
        self.withdraw(channel, ticket, now)

    def rejected(self, channel: Channel, ticket: int, now: float) -> Block | None:
        """The block, once it is given up."""
        self.withdraw(channel, ticket, now)
        if (block := self.held.blocks.get(ticket)) and block.state != State.EXPIRED:
            block.rejections += 1
            if block.rejections >= TRIES_BEFORE_REJECTION:
                return self.settle(ticket, now)
        return None

    def withdraw(self, channel: Channel, ticket: int, now: float) -> None:
        """No answer to this block will come on this channel."""
        channel.forget(ticket)
        self._send_again_if_orphaned(ticket, now)

    def settle(self, ticket: int, now: float) -> Block | None:
        if block := self.held.blocks.get(ticket):
            self.held.move(block, State.SETTLED, now)
        return block

    def closed(self, channel: Channel, now: float, *, by_lane: bool) -> None:
        self.channels.remove(channel)
        if not by_lane:
            self._suspects.note_lost_connection(channel.node, now)
        for ticket in [*channel.unanswered, *channel.overdue, *channel.kept]:
            blamed = not by_lane and (ticket in channel.unanswered or channel.silenced_by(ticket))
            if blamed and (block := self._needing_a_node(ticket)):
                self._suspects.blame(block, channel, now)
            self.withdraw(channel, ticket, now)

    def remove_deadly(self, now: float) -> list[Block]:
        """The raw blocks that are given up, because they may be what crashes the nodes."""
        return list(filter(None, (self.settle(ticket, now) for ticket in self._suspects.judge(now))))

    def find_overdue(self, now: float) -> None:
        """A node that is still getting on is only busy, and a second copy of its work would not help."""
        suspect = self._suspects.release(self.held.blocks, now) if self.healthy_nodes(now) else None
        if suspect and suspect.state == State.SUSPECT:
            self._send_again(suspect, State.FOR_NODE, now)
        # It is longer when even the answers that come first are slow, since sending again would then only add load.
        patience_s = min(max(3 * self._latency_s, LEAST_PATIENCE_S), MOST_PATIENCE_S)
        if all(channel.credit.late for channel in self.channels):  # No node would be quicker.
            patience_s = MOST_PATIENCE_S
        for channel in self.channels:
            self._note_overdue(channel, patience_s, now)
            if channel.kept:
                self._take_back_if_stuck(channel, now)
        for ticket in [ticket for channel in self.channels for ticket in channel.overdue]:
            self._send_again_if_orphaned(ticket, now)

    def age_out(self, now: float) -> list[Block]:
        """Free blocks until the rest fit their time and the memory. Returns those that are lost."""
        held, lost = self.held, []
        while block := held.next_to_free(now):
            if block.state == State.KEPT:
                self._release(block, now)
                continue
            self._expire(block, now)
            if not self._owing(block.ticket):
                lost.append(block)
                held.move(block, State.SETTLED, now)
        for block in list(held.expired):
            if now > block.queued_at + ANSWER_AWAITED_S or not self._owing(block.ticket):
                lost.append(block)
                held.move(block, State.SETTLED, now)
        return lost

    def release_a_kept(self, now: float) -> bool:
        """Free the memory of a block that a node has synced. It still waits for the answer."""
        if found := bool(self.held.kept):
            self._release(self.held.kept.oldest, now)
        return found

    def release_kept_pixels(self, now: float) -> bool:
        """The same, for a block that was sent raw."""
        if block := next((block for block in self.held.kept if not block.was_reduced), None):
            self._release(block, now)
        return block is not None

    def shed(self, block: Block, now: float) -> None:
        self._expire(block, now)
        self.settle(block.ticket, now)

    def may_shed(self, now: float) -> bool:
        """Only while others are being saved or counted."""
        held = self.held
        return (
            held.records.moving(now) or (held.raw.moving(now) and not self.reducing) or self.takes_only_rows
        )

    def silent_s(self, channel: Channel, now: float) -> float:
        """For how long its node has shown no progress with second copies."""
        return now - max(self._saved_at[channel.node], channel.heard_at if channel.credit.busy else -math.inf)

    def _pixels_wait(self, now: float) -> bool:
        """Whether the disks, the network or the lane's memory have no room for the records that it has made."""
        held = self.held
        are_late = any(it and now > it.oldest.queued_at + LIVE_S for it in (held.records, held.kept))
        return held.full_of_records or (are_late and now < self._no_room_at + SHORTAGE_LASTS_S)

    def _node_needs_cores(self, now: float) -> bool:
        """Whether a new record is late for a node on this machine that lacks nothing but processor time."""
        first = self.held.records.first_new(now)
        if not first or now < first.queued_at + LIVE_S or self._pixels_wait(now):
            return False
        best = min(self._takers(now), default=HOME)
        return any(channel.node == best and channel.lacks_our_cores(now) for channel in self.channels)

    def _has_raw_to_send(self, now: float) -> bool:
        if self.held.for_node or not (self.held.raw and self.reducing):
            return bool(self.held.for_node or self.held.raw)
        first_channels = (channel for channel in self.channels if not channel.number)
        return self.reducer_behind(now) and any(self._worth_sending_raw(it, now) for it in first_channels)

    def _takers(self, now: float) -> set[int]:
        """If nobody can do better, a late home keeps getting new blocks, and is busy once its disk wakes."""
        channels = self.channels
        takers = (
            self.healthy_nodes(now)
            or {channel.node for channel in channels if channel.open(now)} & {HOME}
            or {channel.node for channel in channels if channel.keeps and not channel.overdue}
            or {
                channel.node
                for channel in channels
                if channel.troubled and channel.takes_rows and not channel.overdue
            }
        )
        best = min(takers, default=HOME)
        for channel in channels:
            if channel.node == best and channel.same_machine and channel.credit.shortage == Shortage.NETWORK:
                return takers & {
                    best
                }  # What goes elsewhere would leave this machine by the same full network.
        return takers

    def _take(self, channel: Channel, best: int, now: float) -> Block | None:
        """A block that its node still owes an answer for is not sent there again, but waited for once more."""
        if channel.node != best and (channel.number or not channel.credit.takes_spare):
            return None
        while block := self._next_for(channel, best, now):
            self.held.move(block, State.SENT, now)
            if channel.node not in self._owing(block.ticket):
                if self.reducing and not (block.was_reduced or block.irreducible):
                    self._sent_raw_at = now
                return block
        return None

    def _next_for(self, channel: Channel, best: int, now: float) -> Block | None:
        held, fewest, spare = self.held, self._fewest_blocks(channel, best), channel.node != best
        waited_since = now - SPILL_AFTER_S * spare
        # On a full network, one raw block would hold up the records of many.
        narrow = now < self._narrow_at + RAW_LATELY_S
        takes_raw = channel.has_credit(raw=True, fewest_blocks=fewest) and not (spare and narrow)
        if takes_raw and held.for_node and held.for_node.oldest.queued_at <= waited_since:
            return held.for_node.oldest
        # Pixels are kept for seconds, and records for a minute. So old records leave the processors to a reducer.
        crowded = channel.credit.crowded and self.reducing and held.roomy
        record = held.records.pressing(now) if crowded or not held.records else held.records.next(now)
        takes_records = (channel.keeps or not channel.troubled) and not channel.number
        takes_records = takes_records and channel.has_credit(raw=False, fewest_blocks=fewest)
        if record and takes_records and held.records.oldest.queued_at <= waited_since:
            return record
        if not (takes_raw and held.raw and held.raw.oldest.queued_at <= waited_since):
            return None
        if not self.reducing:
            return held.raw.next(now)
        if record or (narrow and not channel.same_machine) or not self._worth_sending_raw(channel, now):
            return None
        return None if (block := held.raw.next(now)).was_sent else block

    def _fewest_blocks(self, channel: Channel, best: int) -> int:
        """The paths away from home may be far slower, and shared. So only a few blocks in all try them."""
        if channel.node == HOME:
            return FEWEST_BLOCKS
        spare = channel.node != best
        away = sum(
            not other.silenced_by(ticket) or ticket in other.unanswered
            for other in self.channels
            if other is not channel and other.node != HOME and not (spare and other.node == best)
            for ticket in chain(other.unanswered, other.overdue)
        )
        return (1 if spare else FEWEST_BLOCKS) - away

    def _worth_sending_raw(self, channel: Channel, now: float) -> bool:
        """On the lane's own machine a large block costs more raw. One of small frames may use cores that lie idle."""
        raw = self.held.raw
        frames = 1 if self.threads + 1 <= channel.credit.cores else len(raw.oldest.info)
        if channel.troubled or (
            channel.same_machine and not 0 < self.frame_bytes * frames <= SMALL_BLOCK_BYTES
        ):
            return False
        return self.reducer_behind(now) and not self.in_doubt_from(raw.oldest)

    def _answered(self, channel: Channel, ticket: int, now: float) -> None:
        held, sent_at = self.held, channel.unanswered.get(ticket)
        if ticket in held.blocks and ticket not in channel.kept:
            waited_s = max(3 * self._latency_s, LEAST_PATIENCE_S) if sent_at is None else now - sent_at
            self._latency_s += 0.05 * (min(waited_s, MOST_PATIENCE_S) - self._latency_s)
        channel.forget(ticket)
        (held.raw if ticket in held.unreduced else held.records).done(now)

    def _owing(self, ticket: int) -> set[int]:
        return {channel.node for channel in self.channels if channel.owes_answer(ticket)}

    def _needing_a_node(self, ticket: int) -> Block | None:
        """The block, if it is raw and this lane cannot reduce it."""
        block = self.held.unreduced.get(ticket)
        return block if block and (block.irreducible or not self.reducing) else None

    def _note_overdue(self, channel: Channel, patience_s: float, now: float) -> None:
        is_short = channel.credit.busy or channel.credit.shortage == Shortage.PROCESSORS
        if (is_short and channel.is_heard(now)) or now <= self._saved_at[channel.node] + patience_s:
            patience_s = BUSY_PATIENCE_S if channel.credit.busy else MOST_PATIENCE_S
        for ticket in [
            ticket for ticket, sent_at in channel.unanswered.items() if sent_at < now - patience_s
        ]:
            if (
                is_short
                and self._saved_at[channel.node] > now - patience_s
                and ticket not in self.held.unreduced
            ):
                continue  # The node is saving others, and a record can wait its turn.
            block = self._needing_a_node(ticket) if channel.silenced_by(ticket) else None
            if block and block.on_last_try:
                continue  # The node speaks again, or its connection ends.
            channel.overdue[ticket] = channel.unanswered.pop(ticket)
            if block:
                self._suspects.hold_if_suspect(block, now)

    def _send_again_if_orphaned(self, ticket: int, now: float) -> None:
        """For a block that no node can be relied on for any more. A raw one is reduced here if it can be."""
        if not (block := self.held.blocks.get(ticket)):
            return
        if ticket in self._suspects and block.state in (State.SENT, State.FOR_NODE) and not block.was_reduced:
            self.held.move(block, State.SUSPECT, now)
        if block.state not in (State.SENT, State.KEPT, State.RELEASED):
            return
        if any(ticket in channel.unanswered or ticket in channel.kept for channel in self.channels):
            return
        if block.state == State.RELEASED:
            self._expire(block, now)
        elif not block.was_reduced and not self._needing_a_node(ticket):
            self._send_again(block, State.RAW, now)
        elif not (owing := self._owing(ticket)) or self._takers(now) - owing:
            state = State.RECORD if block.was_reduced else State.FOR_NODE if block.irreducible else State.RAW
            self._send_again(block, state, now)

    def _send_again(self, block: Block, state: State, now: float) -> None:
        self.held.move(block, state, now)
        self.resent_blocks += 1

    def _take_back_if_stuck(self, channel: Channel, now: float) -> None:
        """Avoid a node that makes no second copies, and send what it has kept to the others.

        A few go at a time, since the node may only have paused, and they would all cross the network twice.
        """
        if not self.healthy_nodes(now) - {channel.node}:
            self._owing_since[channel.node] = now  # It needs a moment to find a partner that has come back.
        owed_s = now - self._owing_since[channel.node]
        # From the node's own machine, any other way would lead through the same full network.
        owed_long = owed_s > BUSY_PATIENCE_S and not channel.same_machine
        if not owed_long and min(self.silent_s(channel, now), owed_s) <= MOST_PATIENCE_S:
            return
        for other in self.channels:
            if other.node == channel.node:
                other.paused_until = now + PAUSE_AFTER_REFUSAL_S
        if not self.held.records:
            blocks = filter(None, map(self.held.blocks.get, reversed(channel.kept)))
            for block in list(
                islice((block for block in blocks if block.state == State.KEPT), TAKEN_BACK_AT_ONCE)
            ):
                self.withdraw(channel, block.ticket, now)

    def _release(self, block: Block, now: float) -> None:
        self.held.move(block, State.RELEASED, now)
        if not block.was_reduced:
            self.on_pixels_released(block)

    def _expire(self, block: Block, now: float) -> None:
        self.held.expire(block, now)
        for channel in self.channels:
            channel.kept.pop(block.ticket, None)
