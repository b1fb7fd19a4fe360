"""The blocks that a lane holds, where they wait, and which it gives up when time or memory runs out. No I/O."""

from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from heapq import heappop, heappush

from beamloop.config.detector import RECORDS_KEPT_S
from beamloop.edge.packing import Packed, Pixels
from beamloop.edge.sending.block import OVERHEAD_BYTES, Block
from beamloop.edge.sending.send_order import SendOrder

ROOMY_SHARE = 0.8  # Of the lane's memory.
DEFERRED_SHARE = 0.5  # Of its memory, and of the window.


class Holdings:
    """A block is raw for at most `window_s`, and is then a record for up to `records_kept_s` in all.

    It waits in at most one of `raw`, `records` and `again`. In none, it is deferred, or being reduced, or a node has
    it, or it is evicted: its record was freed before it was ever sent, and can be made again while the sender has the
    pixels.
    """

    def __init__(self, window_s: float, max_bytes: int) -> None:
        self.blocks: OrderedDict[int, Block] = OrderedDict()  # By ticket, oldest first.
        self.unreduced: OrderedDict[int, Block] = OrderedDict()  # All that still need the sender's pixels.
        self.window_s, self.records_kept_s = window_s, max(window_s, RECORDS_KEPT_S)
        self.raw = SendOrder(window_s)
        self.records = SendOrder(self.records_kept_s)
        self.again: OrderedDict[int, Block] = OrderedDict()  # To be sent again. These go first.
        self.raw_bytes = self.record_bytes = 0
        self._kept: OrderedDict[int, Block] = OrderedDict()  # Those that a node has synced once.
        self._doubtful: OrderedDict[int, Block] = OrderedDict()  # Those whose node has failed since.
        self._max_bytes = max_bytes
        self._deferred = deque[tuple[float, Block]]()  # Each with the end of its wait.
        # By ticket, what reads the pixels of records that were never sent, until the end of their window.
        self.readers: OrderedDict[int, Callable[[], Pixels]] = OrderedDict()
        self._evicted: list[int] = []  # A heap of tickets. Some may have been removed since.
        self.on_pixels_released: Callable[[Block], None] = lambda _: None  # Of a raw block that a node keeps.

    @property
    def roomy(self) -> bool:
        return self.raw_bytes + self.record_bytes < ROOMY_SHARE * self._max_bytes

    def add(self, block: Block) -> None:
        self.blocks[block.ticket] = self.unreduced[block.ticket] = block
        self.raw_bytes += block.size_bytes
        block.queued_at = block.offered_at
        self.raw.add(block)

    def defer(self, block: Block, for_s: float) -> None:
        """Like `add`, but nothing is done with the block until `admit` finds that this time has passed."""
        self.blocks[block.ticket] = self.unreduced[block.ticket] = block
        self.raw_bytes += block.size_bytes
        self._deferred.append((block.offered_at + min(for_s, DEFERRED_SHARE * self.window_s), block))

    def admit(self, now: float, *, at_once: bool = False) -> bool:
        """End the waits that are over, or all if memory runs short. Returns whether there were any."""
        before = len(self._deferred)
        at_once = at_once or self.raw_bytes + self.record_bytes > DEFERRED_SHARE * self._max_bytes
        while self._deferred and (at_once or self._deferred[0][0] <= now):
            if (block := self._deferred.popleft()[1]).ticket in self.unreduced:
                block.deferred_s, block.offered_at, block.queued_at = now - block.offered_at, now, now
                self.raw.add(block)
        return len(self._deferred) < before

    def put_back(self, blocks: list[Block]) -> None:
        """Those that are still held wait for the reducer again."""
        for block in blocks:
            if block.ticket in self.unreduced:
                self.raw.put_back(block)

    def add_record(self, block: Block, record: Packed, now: float) -> None:
        """The record takes the place of the block's pixels."""
        self._empty(block)
        block.content, block.size_bytes = record, record.size_bytes + OVERHEAD_BYTES
        block.record_bytes = record.size_bytes
        self.record_bytes += block.size_bytes
        self.queue_record(block, now)

    def queue_record(self, block: Block, now: float) -> None:
        self._dequeue(block.ticket)
        if self._kept.pop(block.ticket, None):
            self._doubtful[block.ticket] = block
        block.queued_at = now
        self.records.add(block)

    def queue_again(self, block: Block) -> None:
        self._kept.pop(block.ticket, None)
        self.again[block.ticket] = block

    def note_kept(self, block: Block) -> None:
        """A node has one copy. The block is held in case that node fails, until its memory is needed."""
        self._dequeue(block.ticket)
        self._doubtful.pop(block.ticket, None)
        block.kept_once = True
        if block.content is not None:
            self._kept[block.ticket] = block

    def release_a_kept(self) -> bool:
        """Free the memory of a block that a node has synced. It still waits for the answer."""
        if not self._kept:
            return False
        self._release(next(iter(self._kept.values())))
        return True

    def _release(self, block: Block) -> None:
        del self._kept[block.ticket]
        self._empty(block)
        block.content, block.size_bytes = None, OVERHEAD_BYTES
        self.record_bytes += OVERHEAD_BYTES
        if not block.record_bytes:
            self.on_pixels_released(block)

    def take_evicted(self, now: float) -> Block | None:
        """The oldest evicted block, to be reduced again, if its record fits and the nodes are catching up."""
        if not (block := self._oldest_evicted()) or not (self.roomy or self.records.gaining(now)):
            return None
        while self.raw_bytes + self.record_bytes + block.record_bytes > self._max_bytes:
            if not self.release_a_kept():
                return None
        heappop(self._evicted)
        self._empty(block)
        block.size_bytes += block.record_bytes  # Reserved, so that other threads do not take the same room.
        self.raw_bytes += block.size_bytes
        self.unreduced[block.ticket] = block
        for ticket in sorted(self.unreduced):
            self.unreduced.move_to_end(ticket)
        return block

    @property
    def has_evicted(self) -> bool:
        return self._oldest_evicted() is not None

    def remove(self, ticket: int) -> Block | None:
        if block := self.blocks.get(ticket):
            self._empty(block)
            self._kept.pop(ticket, None)
            self._doubtful.pop(ticket, None)
        return self.blocks.pop(ticket, None)

    def drop(self, block: Block, now: float) -> None:
        if not block.kept_once:
            (self.raw if block.ticket in self.unreduced else self.records).lost(now)
        self.remove(block.ticket)

    def next_to_drop(self, now: float) -> Block | None:
        """None once all fit their time and the memory."""
        while self.unreduced and (oldest := next(iter(self.unreduced.values()))).age_s(now) > self.window_s:
            if oldest.ticket not in self._kept:
                return oldest
            self._release(oldest)
        if self.blocks and (oldest := next(iter(self.blocks.values()))).age_s(now) > self.records_kept_s:
            return oldest
        while self.readers and self.blocks[next(iter(self.readers))].age_s(now) > self.window_s:
            self.readers.popitem(last=False)
        if (evicted := self._oldest_evicted()) and evicted.age_s(now) > self.window_s:
            return evicted
        while self.raw_bytes + self.record_bytes > self._max_bytes:
            if not (self.release_a_kept() or self._evict(now)):
                if self._doubtful:  # It probably still has its copy, and the others have none.
                    return next(iter(self._doubtful.values()))
                order, oldest_first = self._fuller()
                return order.least_useful(now) if order and order.moving(now) else next(oldest_first)
        return None

    def least_useful(self, now: float) -> Block | None:
        """The least useful block of those that nobody has begun."""
        if block := next((it for it in self._doubtful.values() if it.ticket in self.records), None):
            return block
        order = self._fuller()[0] or max(self.raw, self.records, key=len)
        return order.least_useful(now) if order else None

    def _evict(self, now: float) -> bool:
        """Free a record whose pixels the sender still has. Returns False if there is none."""
        if not (self.readers and (block := self.records.deepest_among(self.readers))):
            return False
        block.content = self.readers[block.ticket]
        self._dequeue(block.ticket)
        self.record_bytes -= block.size_bytes - OVERHEAD_BYTES
        block.size_bytes = OVERHEAD_BYTES
        self.records.lost(now)
        heappush(self._evicted, block.ticket)
        return True

    def _oldest_evicted(self) -> Block | None:
        while self._evicted and self._evicted[0] not in self.blocks:
            heappop(self._evicted)
        return self.blocks[self._evicted[0]] if self._evicted else None

    def _fuller(self) -> tuple[SendOrder, Iterator[Block]]:
        """Neither raw blocks nor records may push the others out beyond half of the memory."""
        if self.raw_bytes > self.record_bytes:
            return self.raw, iter(self.unreduced.values())
        return self.records, (it for it in self.blocks.values() if it.ticket not in self.unreduced)

    def _empty(self, block: Block) -> None:
        self._dequeue(block.ticket)
        if self.unreduced.pop(block.ticket, None):
            self.raw_bytes -= block.size_bytes
        else:
            self.record_bytes -= block.size_bytes

    def _dequeue(self, ticket: int) -> None:
        self.raw.discard(ticket)
        self.records.discard(ticket)
        self.again.pop(ticket, None)
        self.readers.pop(ticket, None)
