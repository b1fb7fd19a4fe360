"""A lane's decisions: which block goes to which node, and when it goes again. No I/O.

A block goes to the first healthy node whose window has room. It is on its way to each node at most once at a time, and
a node that is late gets nothing that another could take. So slow nodes cannot cause a storm of copies, and an
acknowledgement that comes late still counts.

Raw blocks wait for the lane's reducer. They go to a node if the lane has none, or if it has fallen behind.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from itertools import chain, islice
from operator import attrgetter

from beamloop.edge.packing import Packed
from beamloop.edge.protocol import SYNCS_AN_ANSWER
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.channel import HOME, Channel, Route
from beamloop.edge.sending.holdings import Holdings
from beamloop.edge.sending.suspects import Suspects
from beamloop.storage.rate_meter import RateMeter
from beamloop.storage.window import FEWEST_BLOCKS, LEAST_TARGET_S

LEAST_PATIENCE_S, MOST_PATIENCE_S = 0.2, 1.0
SATURATED_PATIENCE_S = 5.0  # With a node that is getting on, as fast as its disk or network allows.
RETURNED_WITHIN_S = 0.7  # Rows share slow disks with pixels, and fewer raw blocks would not speed them.
SPILL_AFTER_S = 0.05  # A block that has waited this long for the first choice may go to any healthy node.
RAW_AFTER_S = 0.1  # Once a block has waited this long for the lane's reducer, blocks may go raw.
SMALL_BLOCK_BYTES = 640 << 10  # Up to this size, a raw block costs no more CPU in all than a reduced one.
MANY_HITS_SHARE = 0.02  # A frame's record, over its pixels. That is about one hit in ten.
AT_RISK_SHARE = 0.4  # Of the resend window.
LATE_TICK_S, RECENT_TICKS = 0.01, 20  # One recent tick that was later shows that the lane is short of CPU.
RAW_LATELY_S = 10.0
PAUSE_AFTER_REFUSAL_S = 0.2
ANSWER_AWAITED_S = 2.0  # For a block that aged out while a node had it.
TAKEN_BACK_AT_ONCE = 16  # Blocks, from a node that has kept them and makes no second copies.
TRIES_BEFORE_REJECTION = 3  # A block that was cut short on its way looks like one of the wrong size.


class Outbox:
    def __init__(self, window_s: float, max_bytes: int) -> None:
        self.held = Holdings(window_s, max_bytes)
        self.channels: list[Channel] = []
        self.routes: defaultdict[int, Route] = defaultdict(Route)  # By node.
        self.reducing = False  # Whether raw blocks wait for the lane's reducer.
        # Whether this block or a later one may be from other settings than a node would give it.
        self.in_doubt_from: Callable[[Block], bool] = lambda _: False
        self.resent_blocks = 0
        self.frame_bytes = 0  # What one of the latest frames takes to send raw.
        self._frame_record_bytes = 0.0  # And as a record, smoothed.
        self._latency_s = self._lateness_s = 0.0
        self._ticks_late_s = deque([0.0], RECENT_TICKS)
        self._offers = RateMeter()
        self._suspects = Suspects(self.channels, window_s)
        # Too old to send again, but a node may yet save them. Each with the time at which it is given up.
        self._awaited: dict[int, tuple[Block, float]] = {}
        self._sent_raw_at, self._best = -math.inf, HOME

    @property
    def unsettled_blocks(self) -> int:
        return len(self.held.blocks) + len(self._awaited)

    @property
    def takes_only_rows(self) -> bool:
        """Whether the edge nodes take rows, and none takes pixels, as when their disks are full."""
        return all(it.troubled for it in self.channels) and any(it.takes_rows for it in self.channels)

    def left_since(self, ticket: int, time: float) -> bool:
        """Whether the block was sent since then, and is unanswered."""
        return any(channel.unanswered.get(ticket, -math.inf) > time for channel in self.channels)

    def healthy_nodes(self, now: float) -> set[int]:
        late = {channel.node for channel in self.channels if channel.overdue}
        return {channel.node for channel in self.channels if channel.open(now)} - late

    def nodes_in_use(self) -> set[int]:
        return {it.node for it in self.channels if it.in_use}

    def overloaded(self, now: float) -> bool:
        """Whether frames keep being lost because the edge nodes are too slow."""
        return self.held.records.overloaded(now) or (not self.reducing and self.held.raw.overloaded(now))

    def reducer_behind(self, now: float) -> bool:
        return self.reducing and bool(raw := self.held.raw) and now - raw.oldest.offered_at > RAW_AFTER_S

    def sends_raw(self, now: float) -> bool:
        return not self.reducing or now < self._sent_raw_at + RAW_LATELY_S

    def ticked(self, late_s: float) -> None:
        """The lane's event loop woke this late, and hears every answer as late."""
        self._lateness_s += 0.2 * (min(late_s, MOST_PATIENCE_S) - self._lateness_s)
        self._ticks_late_s.append(late_s)

    def hear(self, node: int, sync_s: float, now: float, *, saturated: bool, crossing: bool) -> None:
        route = self.routes[node]
        route.sync_s, route.saturated = sync_s, saturated
        route.raw.delay_s = route.records.delay_s = SYNCS_AN_ANSWER * (sync_s + self._lateness_s)
        if saturated:
            route.saturated_at = now
        if crossing:
            route.crossing_at = now

    def add(self, block: Block, defer_s: float = 0.0) -> None:
        if defer_s:
            self.held.defer(block, defer_s)
        else:
            self.held.add(block)
        self._offers.note(block.offered_at)

    def take_to_reduce(self, now: float) -> Block | None:
        """Hand it back with `reduced`."""
        if not self.reducing:
            return None
        return self.held.raw.take(now) if self.held.raw else self.held.take_evicted(now)

    def reduced(self, block: Block, record: Packed | None, now: float) -> None:
        """None: it must be sent raw. The record of a block that was given up meanwhile is dropped, because its owner
        may have used the buffer again.
        """
        if block.ticket not in self.held.unreduced:
            return
        self.held.raw.done(now)
        if record is None:
            block.irreducible, block.queued_at, self.held.again[block.ticket] = True, now, block
        else:
            self._frame_record_bytes += 0.05 * (
                record.size_bytes / len(block.info) - self._frame_record_bytes
            )
            self.held.add_record(block, record, now)

    def assign(self, idle: Iterable[Channel], now: float) -> list[tuple[Channel, Block]]:
        """A block for each of these channels that should send one now. From here on those count as sent."""
        held = self.held
        if not (held.again or held.records or (held.raw and (not self.reducing or self.reducer_behind(now)))):
            return []
        healthy, assigned = self.healthy_nodes(now), []
        # If nobody can do better, a late home keeps getting new blocks, and is busy once its disk wakes.
        takers = healthy or {it.node for it in self.channels if it.open(now)} & {HOME}
        takers = takers or {it.node for it in self.channels if it.keeps and not it.overdue}
        takers = takers or {
            it.node for it in self.channels if it.troubled and it.takes_rows and not it.overdue
        }
        self._best = best = min(takers, default=HOME)
        # What goes elsewhere would leave this machine by the same full network.
        if self.routes[best].narrow(now) and any(it.same_machine for it in self.channels if it.node == best):
            takers = takers & {best}
        for channel in sorted(idle, key=attrgetter("node")):
            if (
                channel.node not in takers
                or now < channel.paused_until
                or channel.sent_bytes >= channel.credit_bytes
            ):
                continue
            if block := self._take(channel, best, now, again=bool(healthy) or channel.troubled):
                route, raw = self.routes[channel.node], block.ticket in held.unreduced
                size_bytes = block.size_bytes or len(block.info) * max(self.frame_bytes, 1)
                shared = channel.node != best or route.saturated
                (route.raw if raw else route.records).sent(
                    (channel, block.ticket), size_bytes, now, shared=shared
                )
                channel.unanswered[block.ticket] = now
                held.readers.pop(block.ticket, None)
                assigned.append((channel, block))
        return assigned

    def saved(self, channel: Channel, ticket: int, now: float) -> Block | None:
        """The block, the first time that it is acknowledged."""
        route = self.routes[channel.node]
        route.saved_at = route.owing_since = now
        self._answered(channel, ticket, now)
        return self._awaited.pop(ticket)[0] if ticket in self._awaited else self.held.remove(ticket)

    def kept(self, channel: Channel, ticket: int, now: float) -> None:
        """The node has synced the record, and acknowledges it once its network has carried a second copy."""
        self._answered(channel, ticket, now)
        if not channel.kept:
            self.routes[channel.node].owing_since = now
        if block := self.held.blocks.get(ticket):
            channel.kept[ticket] = None
            self.held.note_kept(block)
        elif ticket in self._awaited:
            self._awaited[ticket][0].kept_once = True

    def returned(self, channel: Channel, ticket: int, record: Packed, now: float) -> Block | None:
        """The node has saved the rows of a raw block, and has no room for its record. The block, if that is news."""
        (route := self.routes[channel.node]).saved_at = now
        under_way = getattr(record.message, "under_way", False) and channel.owes_answer(ticket)
        fills_the_network = route.narrow(now) and not channel.same_machine
        self._answered(channel, ticket, now, allowed_s=RETURNED_WITHIN_S * (not fills_the_network))
        if ticket in self._awaited and ticket not in self.held.blocks:
            self.held.add(self._awaited.pop(ticket)[0])
        if block := self.held.unreduced.get(ticket):
            is_news = not block.record_bytes
            self.held.add_record(block, record, now)
            if under_way:
                self.held.records.discard(ticket)
                route.records.sent((channel, ticket), block.size_bytes, now, shared=True)
                channel.unanswered[ticket] = now
            return block if is_news else None
        if not any(it.owes_answer(ticket) or ticket in it.kept for it in self.channels):
            self._send_again(ticket, now)  # Its record may be on this channel too, and is awaited no more.
        return None

    def refused(self, channel: Channel, ticket: int, now: float) -> None:
        channel.paused_until = now + PAUSE_AFTER_REFUSAL_S
        self._withdraw(channel, ticket, now)

    def rejected(self, channel: Channel, ticket: int, now: float) -> Block | None:
        """The block, once it is given up."""
        self._withdraw(channel, ticket, now)
        if block := self.held.blocks.get(ticket):
            block.rejections += 1
            if block.rejections >= TRIES_BEFORE_REJECTION:
                return self.held.remove(ticket)
        return None

    def forget(self, channel: Channel, ticket: int) -> None:
        """No answer to this block will come on this channel."""
        route = self.routes[channel.node]
        for window in route.raw, route.records:
            window.forget((channel, ticket))
        for tickets in channel.unanswered, channel.overdue, channel.kept:
            tickets.pop(ticket, None)

    def closed(self, channel: Channel, now: float, *, by_lane: bool) -> None:
        self.channels.remove(channel)
        if not by_lane:
            self._suspects.note_lost_connection(channel.node, now)
        for ticket in [*channel.unanswered, *channel.overdue, *channel.kept]:
            blamed = not by_lane and (ticket in channel.unanswered or channel.silenced_by(ticket))
            if blamed and (block := self.held.unreduced.get(ticket)):
                self._suspects.blame(block, channel, now)
            self._withdraw(channel, ticket, now)
        if not by_lane and all(it.node != channel.node for it in self.channels):
            # A node that starts again does not know that its network is full, and would flood it with a large window.
            self.routes.pop(channel.node, None)

    def remove_deadly(self, now: float) -> list[Block]:
        """The raw blocks that are given up, because they may be what crashes the nodes."""
        return list(filter(None, map(self.held.remove, self._suspects.judge(now))))

    def find_overdue(self, now: float) -> None:
        """A node that is still answering is only busy, and a second copy of its work would not help."""
        if self.healthy_nodes(now) and (suspect := self._suspects.release(self.held.blocks, now)) is not None:
            self._send_again(suspect, now)
        # It is longer when even the answers that come first are slow, since sending again would then only add load.
        patience_s = min(max(3 * self._latency_s, LEAST_PATIENCE_S), MOST_PATIENCE_S)
        if all(it.behind for it in self.channels):  # No node would be quicker.
            patience_s = MOST_PATIENCE_S
        for channel in self.channels:
            route = self.routes[channel.node]
            is_short = route.saturated or route.narrow(now)
            busy_s = SATURATED_PATIENCE_S if is_short else MOST_PATIENCE_S
            deadline = now - (patience_s if route.silent_s(now) > patience_s else busy_s)
            for ticket in [ticket for ticket, sent_at in channel.unanswered.items() if sent_at < deadline]:
                if is_short and route.saved_at > deadline and ticket not in self.held.unreduced:
                    continue  # The node is saving others, and a record can wait its turn.
                block = self.held.unreduced.get(ticket) if channel.silenced_by(ticket) else None
                if block and block.on_last_try:
                    continue  # The node speaks again, or its connection ends.
                channel.overdue[ticket] = channel.unanswered.pop(ticket)
                if block:
                    self._suspects.hold_if_suspect(block, now)
                self._send_again(ticket, now)
            if channel.kept and not self.healthy_nodes(now) - {channel.node}:
                route.owing_since = now  # It needs a moment to find a partner that has come back.
            owed_s = now - route.owing_since
            # From the node's own machine, any other way would lead through the same full network.
            owed_long = owed_s > SATURATED_PATIENCE_S and not channel.same_machine
            if channel.kept and (owed_long or min(route.silent_s(now), owed_s) > MOST_PATIENCE_S):
                self._take_back(channel, now)

    def age_out(self, now: float) -> list[Block]:
        """Drop blocks until the rest fit their time and the memory. Returns those that are lost."""
        while block := self.held.next_to_drop(now):
            self._drop(block, now)
        lost = []
        for ticket, (block, until) in list(self._awaited.items()):
            if now > until or not any(channel.owes_answer(ticket) for channel in self.channels):
                del self._awaited[ticket]
                lost.append(block)
        return lost

    def shed(self, now: float) -> Block | None:
        """Drop the least useful block that nobody has begun, but only while others are being saved or counted."""
        held = self.held
        moving = held.records.moving(now) or (held.raw.moving(now) and not self.reducing)
        if (moving or self.takes_only_rows) and (block := held.least_useful(now)):
            held.drop(block, now)
            return block
        return None

    def close(self) -> list[Block]:
        """Drop everything."""
        awaited, self._awaited = [block for block, _ in self._awaited.values()], {}
        return [*awaited, *filter(None, map(self.held.remove, list(self.held.blocks)))]

    def _take(self, channel: Channel, best: int, now: float, *, again: bool) -> Block | None:
        """What is to be sent again goes first, then records. A node that takes only rows gets only raw blocks."""
        held, spill = self.held, channel.node != best
        waited_since = now - SPILL_AFTER_S * spill
        raw, records = (self._has_room(channel.node, best, now, raw=it) for it in (True, False))
        # On a full network, one raw block would hold up the records of many.
        if spill or (self.reducing and not channel.same_machine and not held.again):
            raw &= all(now > it.crossing_at + RAW_LATELY_S for it in self.routes.values())
        records &= channel.keeps or not channel.troubled
        for block in held.again.values() if again and (raw or records) else ():
            fits = raw if block.ticket in held.unreduced else records
            if fits and block.queued_at <= waited_since and not channel.owes_answer(block.ticket):
                return held.again.pop(block.ticket)
        # Pixels are kept for seconds, and records for a minute. So old records leave the processors to a reducer.
        crowded = channel.crowded or (channel.same_machine and self.reducer_behind(now))
        records_wait = crowded and self.reducing and held.roomy
        take = held.records.take_unless_it_can_wait if records_wait else held.records.take
        if (
            records
            and held.records
            and held.records.oldest.queued_at <= waited_since
            and (taken := take(now))
        ):
            return taken
        if not (raw and held.raw and held.raw.oldest.queued_at <= waited_since):
            return None
        if self.reducing:
            if (held.records and not records_wait) or not self._worth_sending_raw(channel, now):
                return None
            self._sent_raw_at = now
        return held.raw.take(now)

    def _has_room(self, node: int, best: int, now: float, *, raw: bool) -> bool:
        window, best_window = (self.routes[it].raw if raw else self.routes[it].records for it in (node, best))
        # The paths away from home may be far slower, and shared. Only a few blocks in all try them.
        away = sum(
            not it.silenced_by(ticket) or ticket in it.unanswered
            for it in self.channels
            if it.node not in (HOME, node)
            for ticket in chain(it.unanswered, it.overdue)
        )
        if node != best:
            busy = away - sum(len(it.unanswered) for it in self.channels if it.node == best != HOME)
            return window.could_relieve(best_window, now) and window.has_room(1 - busy)
        # A window would take many slow syncs to grow, so all that is offered within an answer's syncs may go at once.
        route = self.routes[node]
        syncs_s = SYNCS_AN_ANSWER * route.sync_s * (not route.saturated and not route.narrow(now))
        offered = self._offers.since_start_per_s(now) * syncs_s if syncs_s > LEAST_TARGET_S else 0
        return window.has_room(max(offered, window.fewest_blocks if node == HOME else FEWEST_BLOCKS - away))

    def _worth_sending_raw(self, channel: Channel, now: float) -> bool:
        """On the lane's own machine a large block costs more raw, unless its frames are small and many are hits.

        One of small frames goes all the same if it might be lost, while the lane lacks only threads and not CPU.
        """
        if channel.troubled or not self.reducer_behind(now) or self.in_doubt_from(self.held.raw.oldest):
            return False
        if not channel.same_machine:
            return True
        many_hits = self._frame_record_bytes > MANY_HITS_SHARE * self.frame_bytes
        raw = self.held.raw
        at_risk = now - raw.oldest.offered_at > AT_RISK_SHARE * self.held.window_s
        has_cpu = max(self._ticks_late_s) <= LATE_TICK_S and not raw.overloaded(now)
        frames = 1 if many_hits or (at_risk and has_cpu) else len(raw.oldest.info)
        return self.frame_bytes * frames <= SMALL_BLOCK_BYTES

    def _answered(self, channel: Channel, ticket: int, now: float, allowed_s: float = 0.0) -> None:
        route, held = self.routes[channel.node], self.held
        for window in route.raw, route.records:
            window.answered((channel, ticket), now, gently=channel.node != self._best, allowed_s=allowed_s)
        sent_at = channel.unanswered.pop(ticket, None)
        if ticket in held.blocks and ticket not in channel.kept:
            waited_s = max(3 * self._latency_s, LEAST_PATIENCE_S) if sent_at is None else now - sent_at
            self._latency_s += 0.05 * (min(waited_s, MOST_PATIENCE_S) - self._latency_s)
        channel.overdue.pop(ticket, None)
        channel.kept.pop(ticket, None)
        (held.raw if ticket in held.unreduced else held.records).done(now)

    def _withdraw(self, channel: Channel, ticket: int, now: float) -> None:
        self.forget(channel, ticket)
        self._send_again(ticket, now)

    def _send_again(self, ticket: int, now: float) -> None:
        """A record that has a copy takes its turn among the others. One that was released can only be given up."""
        held = self.held
        if not (block := held.blocks.get(ticket)) or ticket in held.records:
            return
        if ticket in self._suspects:
            held.again.pop(ticket, None)
        elif block.content is None:
            if not any(ticket in channel.kept for channel in self.channels):
                self._drop(block, now)
        elif block.kept_once and ticket not in held.unreduced:
            held.queue_record(block, now)
            self.resent_blocks += 1
        elif ticket not in held.again:
            held.queue_again(block)
            self.resent_blocks += 1

    def _take_back(self, channel: Channel, now: float) -> None:
        """Avoid a node that makes no second copies, and send what it has kept to the others.

        A few go at a time, since the node may only have paused, and they would all cross the network twice.
        """
        for it in self.channels:
            if it.node == channel.node:
                it.paused_until = now + PAUSE_AFTER_REFUSAL_S
        if not self.held.records:
            blocks = filter(None, map(self.held.blocks.get, reversed(channel.kept)))
            for block in list(islice((it for it in blocks if it.content is not None), TAKEN_BACK_AT_ONCE)):
                del channel.kept[block.ticket]
                self._send_again(block.ticket, now)

    def _drop(self, block: Block, now: float) -> None:
        self.held.drop(block, now)
        self._awaited[block.ticket] = block, now + ANSWER_AWAITED_S
        for channel in self.channels:
            channel.kept.pop(block.ticket, None)
