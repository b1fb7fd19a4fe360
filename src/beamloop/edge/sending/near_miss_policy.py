"""Which near misses a lane keeps: more while its settings may be outdated, and none while hits have to wait. No I/O."""

import math

from beamloop.edge.protocol import IN_DOUBT_AFTER_S, BlockAnswers
from beamloop.edge.sending.holdings import Holdings

# Longer queues than these would make results stale, and a moment later cost frames.
RAW_WAIT_S, RECORD_WAIT_S = 0.4, 1.0
MEMORY_SHARE = 0.25


class NearMissPolicy:
    def __init__(self, held: Holdings, max_bytes: int) -> None:
        self._held, self._most_bytes = held, MEMORY_SHARE * max_bytes
        self._agent_heard_at = -math.inf
        self._nodes: dict[
            int, tuple[float, bool]
        ] = {}  # By place: when it was heard, and whether it has room.

    def hear(self, place: int, answers: BlockAnswers, now: float) -> None:
        self._agent_heard_at = max(self._agent_heard_at, now - answers.agent_silent_s)
        self._nodes[place] = now, answers.room_for_near_misses

    def in_doubt(self, now: float) -> bool:
        """Whether no node has lately had word of an agent for this lane."""
        return now > self._agent_heard_at + IN_DOUBT_AFTER_S

    def has_room(self, now: float) -> bool:
        """Records that wait for an outage to end are no queue, so then only their memory counts."""
        raw, records = self._held.raw, self._held.records
        if self._held.record_bytes > self._most_bytes or (raw and now > raw.oldest.offered_at + RAW_WAIT_S):
            return False
        heard = [place for place, (at, _) in self._nodes.items() if now < at + IN_DOUBT_AFTER_S]
        if not heard:
            return True
        return self._nodes[min(heard)][1] and not (records and now > records.oldest.queued_at + RECORD_WAIT_S)
