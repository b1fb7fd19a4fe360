"""The blocks that a lane holds, by their state, and which it gives up when time or memory runs out. No I/O."""

from collections import OrderedDict

from beamloop.config.detector import RECORDS_KEPT_S
from beamloop.edge.packing import Packed
from beamloop.edge.sending.block import NEXT_STATES, OVERHEAD_BYTES, Block, State
from beamloop.edge.sending.send_order import Queue, RecordOrder, SendOrder

ROOMY_SHARE = 0.8  # Of the lane's memory.
FULL_SHARE = 0.95
DEFERRED_SHARE = 0.5  # Of its memory, and of the window.


class Holdings:
    """A block is raw for at most `window_s`, and is then a record for up to `records_kept_s` in all."""

    def __init__(self, window_s: float, max_bytes: int) -> None:
        self.window_s, self.records_kept_s = window_s, max(window_s, RECORDS_KEPT_S)
        self.blocks: OrderedDict[int, Block] = (
            OrderedDict()
        )  # All that are unsettled, by ticket, oldest first.
        self.unreduced: OrderedDict[int, Block] = (
            OrderedDict()
        )  # Those of them that need the sender's pixels.
        self.raw, self.for_node = SendOrder(window_s), Queue(window_s)
        self.records = RecordOrder(self.records_kept_s)
        self.deferred, self.kept, self.expired = (Queue(window_s) for _ in range(3))
        self._queues = {
            State.DEFERRED: self.deferred,
            State.RAW: self.raw,
            State.FOR_NODE: self.for_node,
            State.RECORD: self.records,
            State.KEPT: self.kept,
            State.EXPIRED: self.expired,
        }
        self.raw_bytes = self.record_bytes = 0
        self.max_bytes = max_bytes
        self._orphans: OrderedDict[int, Block] = (
            OrderedDict()
        )  # Records whose node has failed since it kept them.

    @property
    def roomy(self) -> bool:
        return self.raw_bytes + self.record_bytes < ROOMY_SHARE * self.max_bytes

    @property
    def full_of_records(self) -> bool:
        """Whether a new record would soon push an old one out, so that no more pixels are saved for it."""
        is_full = self.raw_bytes + self.record_bytes > FULL_SHARE * self.max_bytes
        return is_full and self.record_bytes > self.raw_bytes and bool(self.records) and not self.kept

    def move(self, block: Block, state: State, now: float) -> None:
        assert state in NEXT_STATES[block.state], (block.state, state)
        if (queue := self._queues.get(block.state)) is not None:
            queue.discard(block.ticket)
            if state in (State.REDUCING, State.SENT):
                queue.taken.note(now)
        if state == State.RECORD and block.kept_once:
            self._orphans[block.ticket] = block
        elif state != State.SENT:
            self._orphans.pop(block.ticket, None)
        if state in (State.RELEASED, State.EXPIRED, State.SETTLED):
            self._replace_content(block, None, OVERHEAD_BYTES if state == State.RELEASED else 0)
        if state == State.SETTLED:
            del self.blocks[block.ticket]
        if state != State.RAW or block.state in (State.OFFERED, State.DEFERRED):
            block.queued_at = now
        block.state = state
        if (queue := self._queues.get(state)) is not None:
            queue.add(block)

    def add(self, block: Block, *, deferred: bool = False) -> None:
        self.blocks[block.ticket] = self.unreduced[block.ticket] = block
        self.raw_bytes += block.size_bytes
        self.move(block, State.DEFERRED if deferred else State.RAW, block.offered_at)

    def end_deferrals(self, after_s: float, now: float) -> bool:
        """End the waits that have lasted so long, or all if memory runs short. Returns whether there were any."""
        before, short = (
            len(self.deferred),
            self.raw_bytes + self.record_bytes > DEFERRED_SHARE * self.max_bytes,
        )
        after_s = 0.0 if short else min(after_s, DEFERRED_SHARE * self.window_s)
        while self.deferred and now >= self.deferred.oldest.offered_at + after_s:
            self.move(self.deferred.oldest, State.RAW, now)
        return len(self.deferred) < before

    def add_record(self, block: Block, record: Packed, now: float) -> None:
        """The record takes the place of the block's pixels."""
        self._replace_content(block, record, record.size_bytes + OVERHEAD_BYTES)
        block.was_reduced = True
        self.move(block, State.RECORD, now)

    def expire(self, block: Block, now: float) -> None:
        if not block.kept_once:
            (self.raw if block.ticket in self.unreduced else self.records).lost(now)
        self.move(block, State.EXPIRED, now)

    def next_to_free(self, now: float) -> Block | None:
        """None once all fit their time and the memory. One that a node has kept need only be released."""
        if (oldest := next(iter(self.unreduced.values()), None)) and now > oldest.offered_at + self.window_s:
            return oldest
        oldest = next((block for block in self.blocks.values() if block.state != State.EXPIRED), None)
        if oldest and now > oldest.offered_at + self.records_kept_s:
            return oldest
        if self.raw_bytes + self.record_bytes <= self.max_bytes:
            return None
        if self.kept:
            return self.kept.oldest
        if self._orphans:  # It probably still has its copy, and the others have none.
            return next(iter(self._orphans.values()))
        # Neither raw blocks nor records may push the others out beyond half of the memory.
        if self.raw_bytes > self.record_bytes:
            return (
                self.raw.least_useful(now)
                if self.raw and self.raw.moving(now)
                else next(iter(self.unreduced.values()))
            )
        if self.records:
            return self.records.oldest
        return next(
            block for block in self.blocks.values() if block.size_bytes and block.ticket not in self.unreduced
        )

    def least_useful(self, now: float) -> Block | None:
        """Of the blocks that nobody has begun."""
        if orphan := next((block for block in self._orphans.values() if block.state == State.RECORD), None):
            return orphan
        if self.raw and (self.raw_bytes > self.record_bytes or not self.records):
            return self.raw.least_useful(now)
        return self.records.oldest if self.records else None

    def _replace_content(self, block: Block, record: Packed | None, size_bytes: int) -> None:
        if self.unreduced.pop(block.ticket, None):
            self.raw_bytes -= block.size_bytes
        else:
            self.record_bytes -= block.size_bytes
        block.content, block.size_bytes = record, size_bytes
        self.record_bytes += block.size_bytes
