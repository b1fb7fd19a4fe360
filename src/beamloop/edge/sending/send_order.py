"""The blocks that wait for a lane's reducer or for an edge node, and the order in which they are taken. No I/O.

A result is fresh only if most of the frames of a recent 50 ms are in it, so lanes that cannot do everything must do the
same frames. Frame numbers are cut into periods, and a lane that is behind begins each new period at its start, and gets
as far as it can. All lanes then keep the same stretch of it, without a word between them or a guess at their speed.
What they have passed over waits, untouched, for spare capacity or for the end of the resend window.

Newest period first can let frames age out that oldest first would save. So when that threatens, only the opening of
each period goes ahead of the oldest blocks, and at the very last not even that.

Once frames are lost whatever the order, it decides which are kept. A stretch that ended when its time was up would be
short where hits are many, since they take longer. So the block that lies least deep in its period goes first, in
whichever period that is. All stretches then end at the same depth, and each new one still goes first until it is there.
Depth is counted within each of a few parts of a period, since the end of one long stretch would wait for all of it.
"""

import math
from bisect import insort
from collections import OrderedDict, deque
from collections.abc import Callable, Container, Iterator
from itertools import accumulate, pairwise

from beamloop.edge.sending.block import Block
from beamloop.model.entries import SLICE_S
from beamloop.storage.rate_meter import PACE_OVER_S, RateMeter

# A tenth of it is more than half a slice. It steps through pulse trains of 10 Hz by the golden ratio, so every part of
# a train is kept equally often.
PERIOD_S = 0.3618
# These step well through such trains too. They serve a pattern of tags that would keep in step with the first.
OTHER_PERIODS_S = 0.3382, 0.3724, 0.3276, 0.3586, 0.3414, 0.3732, 0.3268
OPENING_S = 0.8 * SLICE_S
FRESH_STRETCH_S = 0.56 * SLICE_S  # A shorter stretch does nothing for freshness, so it is finished first.
# A lane that saves more than the openings keeps a stretch of each such part of a period, so that its frames wait less.
PARTS, LATER_PART_SLOPE = 3, 0.25
LIVE_S = 0.3  # A lane that is less behind than this takes blocks as they came.
URGENT_SHARE, LAST_MOMENT_SHARE = 0.5, 0.8  # Of the resend window.
# While blocks are being lost, one this close to the end of its window goes last, since the work may be in vain.
TOO_LATE_S, TOO_LATE_SHARE = 0.25, 0.1
HOPELESS_FACTOR = 1.25  # A backlog is beyond saving if even so many times the present pace would not do.
OVERLOADED_AFTER_S = 1.0
USUAL_RATE_HZ = 1000.0  # Until a node has told the detector's.
QUIET_S = 1.0
RECENT_S = 1.0  # With capacity to spare, blocks that are younger go before the oldest.

Period = tuple[int, int]  # A run, and a number within it.


def period_for(rate_hz: float, pattern_frames: int) -> float:
    """The first period whose stretches soon reach every part of a pattern that repeats after this many frames."""
    pattern_s = max(pattern_frames, 1) / rate_hz

    def longest_gap_s(period_s: float) -> float:
        starts = sorted(period_s * n % pattern_s for n in range(24 + round(pattern_s / period_s)))
        gap_s = max(b - a for a, b in pairwise([*starts, pattern_s]))
        return max(gap_s, FRESH_STRETCH_S, pattern_s / 8)

    return min((PERIOD_S, *OTHER_PERIODS_S), key=longest_gap_s)


def _work_of(block: Block) -> int:
    """A record with a hit costs a network or a disk as much as thousands without."""
    return max(block.size_bytes, 1)


class SendOrder:
    """Blocks that wait for one kind of work, each for at most `window_s`. `rate_hz` is the detector's."""

    def __init__(self, window_s: float, rate_hz: float = USUAL_RATE_HZ, period_s: float = PERIOD_S) -> None:
        self.window_s = window_s
        self._periods: list[Period] = []  # Those that have a block, in order.
        self._blocks: dict[Period, OrderedDict[int, Block]] = {}
        self._parts: dict[tuple[Period, int], OrderedDict[int, Block]] = {}  # The same blocks.
        # By ticket: the period, and how many frames into it the block ends.
        self._places: dict[int, tuple[Period, float]] = {}
        self._added_work, self._taken_work = RateMeter(), RateMeter()
        self._work: dict[Period, int] = {}  # Of those that wait.
        self._arriving: Period = (0, 0)  # Of the block that was added last.
        self._taken: deque[tuple[float, int]] = deque()  # When lately, and how many blocks were left.
        self._done_at = self._lost_at = self._losing_since = -math.inf
        self.set_pace(rate_hz, period_s)

    def __len__(self) -> int:
        return len(self._places)

    def __contains__(self, ticket: int) -> bool:
        return ticket in self._places

    def __iter__(self) -> Iterator[Block]:
        return (block for period in self._periods for block in self._blocks[period].values())

    @property
    def oldest(self) -> Block:
        return self._first_of(self._periods[0])

    def set_pace(self, rate_hz: float, period_s: float) -> None:
        waiting = sorted(self, key=lambda block: block.ticket)
        for block in waiting:
            self.discard(block.ticket)
        self._period_frames, self._opening_frames = period_s * rate_hz, OPENING_S * rate_hz
        self._enough_frames = FRESH_STRETCH_S * rate_hz
        self._arriving, self._added_work = (0, 0), RateMeter()
        for block in waiting:
            self.add(block)

    def least_useful(self, now: float) -> Block:
        """The furthest into its period. If the backlog is shrinking, into the oldest period."""
        return max(self._ends(self._periods[:1] if self.gaining(now) else self._periods), key=self._depth)

    def deepest_among(self, tickets: Container[int]) -> Block | None:
        """The furthest into its period, of those of these blocks that end a stretch."""
        return max(
            (it for it in self._ends(self._periods) if it.ticket in tickets), key=self._depth, default=None
        )

    def _ends(self, periods: list[Period]) -> Iterator[Block]:
        parts = (self._parts.get((period, part)) for period in periods for part in range(PARTS))
        return (next(reversed(blocks.values())) for blocks in parts if blocks)

    def add(self, block: Block) -> None:
        period = block.run, math.floor(int(block.info["frame"][-1]) / self._period_frames)
        self._arriving = period
        if period not in self._blocks:
            insort(self._periods, period)
            self._blocks[period], self._work[period] = OrderedDict(), 0
        self._blocks[period][block.ticket] = block
        self._places[block.ticket] = period, int(block.info["frame"][-1]) - period[1] * self._period_frames
        self._parts.setdefault(self._part_of(block.ticket), OrderedDict())[block.ticket] = block
        self._added_work.note(max(block.queued_at, block.offered_at), _work_of(block))
        self._work[period] += _work_of(block)

    def put_back(self, block: Block) -> None:
        """A block that was taken gets its old place again."""
        arriving = self._arriving
        self.add(block)
        self._arriving, part = arriving, self._part_of(block.ticket)
        for blocks in self._blocks[part[0]], self._parts[part]:
            for ticket in [it for it in blocks if it > block.ticket]:
                blocks.move_to_end(ticket)

    def discard(self, ticket: int) -> None:
        if ticket in self._places:
            del self._parts[part := self._part_of(ticket)][ticket]
            if not self._parts[part]:
                del self._parts[part]
            period, _ = self._places.pop(ticket)
            self._work[period] -= _work_of(self._blocks[period].pop(ticket))
            if not self._blocks[period]:
                del self._blocks[period], self._work[period]
                self._periods.remove(period)

    def take(self, now: float) -> Block:
        return self._take(self._next(now), now)

    def take_unless_it_can_wait(self, now: float) -> Block | None:
        """Only what has just been queued, or is near the end of its window."""
        if now - (block := self._last_of(self._periods[-1])).queued_at < RECENT_S:
            first = self._first_of(self._periods[-1])
            return self._take(first if now - first.queued_at < RECENT_S else block, now)
        urgent = now - self.oldest.offered_at > LAST_MOMENT_SHARE * self.window_s
        return self._take(self.oldest, now) if urgent else None

    def _next(self, now: float) -> Block:
        overloaded = self.overloaded(now) or self._beyond_saving(now)
        if overloaded and not self.gaining(now):
            return self._too_short() or self._shallowest(now)
        if overloaded and (block := self._first_live(now)):
            return block
        if not (overloaded or self._newest_first(now)):
            return self._oldest_in_time(now)
        if (newest := self._periods[-1]) >= self._arriving:
            return self._first_of(newest)
        # There is capacity to spare, and this is the freshest that is left.
        block = self._last_of(newest)
        return block if overloaded or now - block.offered_at < RECENT_S else self._oldest_in_time(now)

    def gaining(self, now: float) -> bool:
        """Whether work has lately been taken as fast as it came."""
        return self._taken_work.per_s(now) >= self._added_work.per_s(now)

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
        return self.losing(now) and self._lost_at > self._losing_since + OVERLOADED_AFTER_S

    def _beyond_saving(self, now: float) -> bool:
        """Whether a surge has left so much that blocks would be lost even if all new ones waited for it."""
        best_per_s = HOPELESS_FACTOR * self._taken_work.per_s(now)
        return self.gaining(now) and best_per_s > 0 and not self._clears(best_per_s, self._last_of, now)

    def _clears(self, work_per_s: float, due: Callable[[Period], Block], now: float) -> bool:
        """Whether, oldest first and at this pace, every period would be done within the window of its `due` block."""
        ahead = accumulate(self._work[period] for period in self._periods)
        return all(
            work <= work_per_s * (due(period).offered_at + self.window_s - now)
            for period, work in zip(self._periods, ahead, strict=True)
        )

    def _newest_first(self, now: float) -> bool:
        oldest_s = now - self.oldest.offered_at
        if oldest_s < LIVE_S:
            return False
        if self._clears(self._taken_work.per_s(now) - self._added_work.per_s(now), self._first_of, now):
            return True
        since, left_then = self._taken[0] if self._taken else (now, len(self))
        to_clear_s = len(self) * (now - since) / max(len(self._taken), 1)
        if oldest_s + to_clear_s < URGENT_SHARE * self.window_s:
            return True
        gaining = len(self) <= left_then + 1 and not self.losing(now)
        if gaining and oldest_s > LAST_MOMENT_SHARE * self.window_s:
            return False
        opening_end = self._periods[-1][1] * self._period_frames + self._opening_frames
        return bool(self._first_of(self._periods[-1]).info["frame"][0] < opening_end)

    def _take(self, block: Block, now: float) -> Block:
        self.discard(block.ticket)
        self._taken.append((now, len(self)))
        while self._taken[0][0] < now - PACE_OVER_S:
            self._taken.popleft()
        self._taken_work.note(now, _work_of(block))
        return block

    def _first_live(self, now: float) -> Block | None:
        """The first of the latest few periods, if all of them can be done in a moment. They then keep their order."""
        first, spare = None, LIVE_S * self._taken_work.per_s(now)
        for period in reversed(self._periods):
            block, spare = self._first_of(period), spare - self._work[period]
            if spare < 0 or now - block.offered_at > min(RECENT_S, URGENT_SHARE * self.window_s):
                break
            first = block
        return first

    def _too_short(self) -> Block | None:
        """The next block of the period that has just ended, if its stretch is still too short to count as fresh."""
        run, number = self._arriving
        if (run, number - 1) not in self._blocks:
            return None
        block = self._first_of((run, number - 1))
        return block if self._depth(block) < self._enough_frames else None

    def _in_time(self, block: Block, now: float) -> bool:
        latest_s = self.window_s - min(TOO_LATE_S, TOO_LATE_SHARE * self.window_s)
        return now - block.offered_at <= latest_s or not self.losing(now)

    def _oldest_in_time(self, now: float) -> Block:
        return next((block for block in self if self._in_time(block, now)), self.oldest)

    def _shallowest(self, now: float) -> Block:
        """The newest period may be two blocks ahead, so that a steady lane does not keep going back for one."""
        newest, *older = (
            next(iter(self._parts[part].values())) for part in sorted(self._parts, reverse=True)
        )
        while older and not self._in_time(older[-1], now):
            older.pop()
        other = min(older, key=self._depth, default=newest)
        return newest if self._depth(newest) <= self._depth(other) + 2 * len(newest.info) else other

    def _depth(self, block: Block) -> float:
        """Into its part of its period. The later parts begin only behind the opening of the first."""
        part, depth = divmod(self._places[block.ticket][1], self._period_frames / PARTS)
        return max(depth, self._opening_frames + LATER_PART_SLOPE * depth) if part > 0 else depth

    def _part_of(self, ticket: int) -> tuple[Period, int]:
        period, depth = self._places[ticket]
        return period, min(max(int(depth * PARTS / self._period_frames), 0), PARTS - 1)

    def _last_of(self, period: Period) -> Block:
        return next(reversed(self._blocks[period].values()))

    def _first_of(self, period: Period) -> Block:
        return next(iter(self._blocks[period].values()))
