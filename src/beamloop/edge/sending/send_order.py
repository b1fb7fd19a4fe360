"""The queues in which a lane's blocks wait, and which block is admitted next. No I/O.

Blocks go oldest first, since no other order loses fewer. But a result is fresh only if most of the frames of a recent
50 ms are in it, so lanes that cannot do everything must do the same frames. Frame numbers are cut into periods, and a
block's depth is how far into its period it lies. A lane that is behind lets the opening of the newest period go first.

Once frames are lost whatever the order, the shallowest recent block is admitted first. All lanes then keep the same
stretch of each period, without a word between them or a guess at their speed, and all stretches end at the same depth,
even where hits slow the work down. No work is spent on the older and deeper blocks. They are the first to go when
memory is needed, and are still saved if the overload ends within their window.
"""

import math
from bisect import bisect_left, insort
from collections import OrderedDict
from collections.abc import Iterator
from itertools import islice

from beamloop.edge.sending.block import Block
from beamloop.edge.sending.periods import FRESH_DEPTH, Periods
from beamloop.storage.rate_meter import RateMeter

# In an overload, a block that has waited for less than this time goes first if it is among the shallowest third,
# and among so many.
FRESH_S, LEAD_PLACES = 0.1, 16
RECENT_S = 1.0  # In an overload, older blocks are passed over. As many newer ones are saved, and far sooner.
LIVE_S = 0.3  # A block that has waited for less is not late.
NEW_RECORD_S = 2.0  # A record that has waited for longer is part of a backlog.
OVERDUE_SHARE = 0.5  # Of a record's time. Then it goes first, however many new ones wait.
# While blocks are being lost, one this close to the end of its window is passed over, since the work may be in vain.
TOO_LATE_S, TOO_LATE_SHARE = 0.2, 0.1
LAST_MOMENT_SHARE = (
    0.8  # Of the window. A backlog that is so old, and shrinking, goes even before the openings.
)
# Losses count as an overload once they have gone on for so long, and until they have paused as long.
QUIET_S = 1.0
RECORDS_PACE_OVER_S = 5.0  # A full disk makes room a file at a time, so records leave in bursts.
USUAL_RATE_HZ = 1000.0  # Until a node has told the detector's.


class Queue:
    """Blocks in the order in which they were offered, each for at most `window_s`, and how the work on them goes."""

    def __init__(self, window_s: float) -> None:
        self.window_s = window_s
        self.added, self.taken = RateMeter(), RateMeter()
        self._blocks: dict[int, Block] = {}
        self._tickets: list[int] = []
        self._done_at = self._lost_at = self._losing_since = -math.inf

    def __len__(self) -> int:
        return len(self._tickets)

    def __iter__(self) -> Iterator[Block]:
        return map(self._blocks.__getitem__, self._tickets)

    def __getitem__(self, place: int) -> Block:
        return self._blocks[self._tickets[place]]

    @property
    def oldest(self) -> Block:
        return self[0]

    def add(self, block: Block) -> None:
        self._blocks[block.ticket] = block
        insort(self._tickets, block.ticket)
        self.added.note(block.queued_at)

    def discard(self, ticket: int) -> None:
        if self._blocks.pop(ticket, None):
            del self._tickets[bisect_left(self._tickets, ticket)]

    def next(self, now: float) -> Block:
        return self.oldest

    def take(self, now: float) -> Block:
        self.discard((block := self.next(now)).ticket)
        self.taken.note(now)
        return block

    def done(self, now: float) -> None:
        """The work on a block that was taken has ended well."""
        if not self.moving(now):
            self._losing_since = now  # Losses during an outage say nothing of the speed.
        self._done_at = now

    def lost(self, now: float) -> None:
        if now > self._lost_at + QUIET_S:
            self._losing_since = now
        self._lost_at = now

    def moving(self, now: float) -> bool:
        return now < self._done_at + QUIET_S

    def losing(self, now: float) -> bool:
        """Whether blocks have just been lost, though others are being done."""
        return self.moving(now) and now < self._lost_at + QUIET_S

    def overloaded(self, now: float) -> bool:
        return self.losing(now) and self._lost_at > self._losing_since + QUIET_S


class SendOrder(Queue):
    """Raw blocks. `rate_hz` is the detector's."""

    def __init__(self, window_s: float, rate_hz: float = USUAL_RATE_HZ) -> None:
        super().__init__(window_s)
        self._periods = Periods(rate_hz)
        self._depths: dict[int, float] = {}  # By ticket.
        self._by_depth: list[tuple[float, int]] = []
        self._newest = 0, -1  # The run and the period of the block that was offered last.
        self._newest_ticket = -1
        self._opening: OrderedDict[int, Block] = OrderedDict()  # Those that lie in that period's opening.
        self._unfinished: dict[
            int, Block
        ] = {}  # Those that the period before it still needs, to count as fresh.

    def set_pace(self, rate_hz: float, pattern_frames: int) -> None:
        if (rate_hz, pattern_frames) != (self._periods.rate_hz, self._periods.pattern_frames):
            self._opening.clear()
            self._periods, self._by_depth, self._newest_ticket = Periods(rate_hz, pattern_frames), [], -1
            for block in self:
                self._place(block)

    def add(self, block: Block) -> None:
        super().add(block)
        self._place(block)

    def discard(self, ticket: int) -> None:
        super().discard(ticket)
        self._opening.pop(ticket, None)
        self._unfinished.pop(ticket, None)
        if (depth := self._depths.pop(ticket, None)) is not None:
            del self._by_depth[bisect_left(self._by_depth, (depth, ticket))]

    def least_useful(self, now: float) -> Block:
        """The deepest, unless an overload has passed one over for good."""
        is_passed_over = self._keeps_losing(now) and self.oldest.offered_at < self._recent_since
        return self.oldest if is_passed_over else self._blocks[self._by_depth[-1][1]]

    def is_out_of_reach(self, block: Block, now: float) -> bool:
        """Whether, in an overload, the shallower blocks that wait would already take a whole window at this pace."""
        depth = self._depths.get(block.ticket)
        if depth is None or not self._keeps_losing(now):
            return False
        return bisect_left(self._by_depth, (depth, block.ticket)) > self.taken.per_s(now) * self.window_s

    def next(self, now: float) -> Block:
        if now < self.oldest.queued_at + LIVE_S:
            return self.oldest
        if self._unfinished:
            return next(iter(self._unfinished.values()))
        margin_s = min(TOO_LATE_S, TOO_LATE_SHARE * self.window_s) * self.losing(now)
        in_time_since = now + margin_s - self.window_s
        gaining = self._is_gaining(now)
        if self._keeps_losing(now):
            return self._shallowest(max(in_time_since, self._recent_since), now)
        last_moment = now > self.oldest.offered_at + LAST_MOMENT_SHARE * self.window_s
        if self._opening and not (last_moment and gaining and not self.losing(now)):
            return next(iter(self._opening.values()))
        return next((block for block in self if block.offered_at >= in_time_since), self[-1])

    @property
    def _recent_since(self) -> float:
        """By the newest block, since all may have been deferred before they came here."""
        return self[-1].offered_at - RECENT_S

    def _keeps_losing(self, now: float) -> bool:
        return self.overloaded(now) and not self._is_gaining(now)

    def _is_gaining(self, now: float) -> bool:
        return self.taken.per_s(now) >= self.added.per_s(now)

    def _shallowest(self, offered_since: float, now: float) -> Block:
        """Behind the openings new blocks have a lead, so that a steady lane does not go back for old ones."""
        blocks = (self._blocks[ticket] for _, ticket in self._by_depth)
        in_time = (block for block in blocks if block.offered_at >= offered_since)
        too_old = bisect_left(self._tickets, offered_since, key=lambda it: self._blocks[it].offered_at)
        first = list(islice(in_time, min((len(self) - too_old) // 3 + 1, LEAD_PLACES))) or [self[-1]]
        if self._depths[first[0].ticket] < 0:
            return first[0]
        return next((block for block in first if now < block.queued_at + FRESH_S), first[0])

    def _place(self, block: Block) -> None:
        """A block in which a period begins belongs to that period."""
        first, last = (self._periods.place_of(int(block.info["frame"][end])) for end in (0, -1))
        period, depth = first if first[0] == last[0] else (last[0], -1.0)
        self._depths[block.ticket] = depth
        insort(self._by_depth, (depth, block.ticket))
        if block.ticket > self._newest_ticket:
            if (block.run, period) != self._newest:
                opening, self._opening = self._opening, OrderedDict()
                self._unfinished = {
                    ticket: opening[ticket] for ticket in opening if self._depths[ticket] < FRESH_DEPTH
                }
            self._newest, self._newest_ticket = (block.run, period), block.ticket
        if (block.run, period) == self._newest and depth < 0:
            self._opening[block.ticket] = block


class RecordOrder(Queue):
    """Records. Their rows go ahead, so the order matters to no count.

    They can wait for a minute, so the backlog of a surge or an outage gets only the credit that new ones leave.
    """

    def __init__(self, window_s: float) -> None:
        super().__init__(window_s)
        # Both are by `queued_at`, and are cleared of older records when they are asked for their first.
        self._live: OrderedDict[int, Block] = OrderedDict()
        self._new: OrderedDict[int, Block] = OrderedDict()
        self._answered = RateMeter(RECORDS_PACE_OVER_S)

    def add(self, block: Block) -> None:
        super().add(block)
        if not block.kept_once:
            self._live[block.ticket] = self._new[block.ticket] = block

    def discard(self, ticket: int) -> None:
        super().discard(ticket)
        self._live.pop(ticket, None)
        self._new.pop(ticket, None)

    def done(self, now: float) -> None:
        super().done(now)
        self._answered.note(now)

    def outlasts_its_window(self, now: float) -> bool:
        """Whether more records wait than nodes would take, at their recent pace, in the time for which one is kept."""
        has_a_pace = bool(self) and now > self.oldest.queued_at + RECORDS_PACE_OVER_S
        return has_a_pace and len(self) > self._answered.per_s(now) * self.window_s

    def first_new(self, now: float) -> Block | None:
        """The one that has waited longest, of those that are no part of a backlog."""
        return _first_since(self._new, now - NEW_RECORD_S)

    def pressing(self, now: float) -> Block | None:
        """The next, unless it is one that can wait."""
        if self and now > self.oldest.offered_at + OVERDUE_SHARE * self.window_s:
            return self.oldest
        return _first_since(self._live, now - LIVE_S) or self.first_new(now)

    def next(self, now: float) -> Block:
        return self.pressing(now) or self.oldest


def _first_since(blocks: OrderedDict[int, Block], time: float) -> Block | None:
    while blocks and next(iter(blocks.values())).queued_at < time:
        blocks.popitem(last=False)
    return next(iter(blocks.values()), None)
