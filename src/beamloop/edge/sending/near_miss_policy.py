"""Which near misses a lane keeps: more while its settings may be outdated, and none while it is overloaded. No I/O."""

import math

from beamloop.edge.protocol import IN_DOUBT_AFTER_S, BlockAnswers
from beamloop.edge.sending.holdings import Holdings
from beamloop.edge.sending.send_order import URGENT_SHARE, SendOrder

# A queue is late once its oldest block has waited so long. Longer waits would make results stale.
RAW_WAIT_S, RECORD_WAIT_S = 0.4, 1.0
MEMORY_SHARE = 0.25
_ALLOWED_GROWTH = 1.25  # Blocks arrive unevenly, so even a queue that is draining grows now and then.


class Backlog:
    """Tells an overload from the backlog of a burst or a stall, which the lane works off without dropping anything."""

    def __init__(self, queue: SendOrder, late_after_s: float) -> None:
        self._queue, self._late_after_s = queue, late_after_s
        self._first_length = 0  # When the queue became late, or last stood still. 0 while it is not late.

    def is_overload(self, now: float) -> bool:
        """Whether the queue is late and has gone on growing, or its oldest block has used up half of its time."""
        queue = self._queue
        if not queue or now < queue.oldest.queued_at + self._late_after_s:
            self._first_length = 0
            return False
        if not (self._first_length and queue.moving(now)):
            self._first_length = len(queue)
        has_grown = len(queue) > _ALLOWED_GROWTH * self._first_length + 1
        return has_grown or now > queue.oldest.offered_at + URGENT_SHARE * queue.window_s


class NearMissPolicy:
    def __init__(self, held: Holdings, max_bytes: int) -> None:
        self._held, self._most_bytes = held, MEMORY_SHARE * max_bytes
        self._raw, self._records = Backlog(held.raw, RAW_WAIT_S), Backlog(held.records, RECORD_WAIT_S)
        self._agent_heard_at = -math.inf
        # For each node, by its place in the lane's order: when it was last heard, and whether it has room.
        self._nodes: dict[int, tuple[float, bool]] = {}

    def hear(self, place: int, answers: BlockAnswers, now: float) -> None:
        self._agent_heard_at = max(self._agent_heard_at, now - answers.agent_silent_s)
        self._nodes[place] = now, answers.room_for_near_misses

    def in_doubt(self, now: float) -> bool:
        """Whether no node has lately had word of an agent for this lane."""
        return now > self._agent_heard_at + IN_DOUBT_AFTER_S

    def has_room(self, now: float) -> bool:
        """While no node is heard, records are expected to wait, so only their memory counts."""
        reducing_lags, saving_lags = self._raw.is_overload(now), self._records.is_overload(now)
        if reducing_lags or self._held.record_bytes > self._most_bytes or not self._held.roomy:
            return False
        heard = [place for place, (at, _) in self._nodes.items() if now < at + IN_DOUBT_AFTER_S]
        if not heard:
            return True
        _, node_has_room = self._nodes[min(heard)]
        return node_has_room and not saving_lags
