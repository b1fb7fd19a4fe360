"""A lane keeps more near misses while its settings may be outdated, and none while hits are in danger. No I/O."""

import math

from beamloop.edge.protocol import IN_DOUBT_AFTER_S, BlockAnswers
from beamloop.edge.sending.holdings import Holdings
from beamloop.edge.sending.send_order import LIVE_S, QUIET_S, Queue

MEMORY_SHARE = 0.25
PACE_MARGIN = 1.25  # A queue is taken to move so much slower than it has.
LONGEST_WINDOW_S = 5.0  # For raw blocks. A sender that gives them longer bounds their memory itself.
_PLACES_CHECKED = 8


class Forecast:
    """Tells whether a queue will lose blocks. The backlog of a burst or a stall is mostly worked off in time."""

    def __init__(self, queue: Queue, window_s: float) -> None:
        self._queue, self._window_s = queue, window_s
        self._behind_since = math.inf  # Since when it has been late, and has been worked on.
        self._in_danger = False

    def in_danger(self, now: float) -> bool:
        """Once so, it stays so until the queue has caught up."""
        queue = self._queue
        if not queue or now < queue.oldest.queued_at + LIVE_S:
            self._behind_since, self._in_danger = math.inf, False
        elif not queue.moving(now):
            self._behind_since = math.inf
        elif now > self._behind_since + min(QUIET_S, self._window_s / 4):
            self._in_danger = self._in_danger or self._would_lose(now)
        else:
            self._behind_since = min(self._behind_since, now)
        return self._in_danger

    def _would_lose(self, now: float) -> bool:
        """At its present pace, and oldest first."""
        queue = self._queue
        per_s = queue.taken.since_start_per_s(now) / PACE_MARGIN
        places = range(len(queue) - 1, -1, -math.ceil(len(queue) / _PLACES_CHECKED))
        return any(place > per_s * (queue[place].offered_at + self._window_s - now) for place in places)


class NearMissPolicy:
    def __init__(self, held: Holdings) -> None:
        self._held = held
        self._raw = Forecast(held.raw, min(held.window_s, LONGEST_WINDOW_S))
        self._records = Forecast(held.records, held.records_kept_s)
        self._agent_heard_at = self._sender_short_at = -math.inf
        # For each node, by its place in the lane's order: when it was last heard, and whether it has room.
        self._nodes: dict[int, tuple[float, bool]] = {}

    def hear(self, place: int, answers: BlockAnswers, said_after: float, now: float) -> None:
        """The node gave these answers after the time `said_after`, however much later they have arrived."""
        self._agent_heard_at = max(self._agent_heard_at, said_after - answers.agent_silent_s)
        self._nodes[place] = now, answers.room_for_near_misses

    def note_sender_short(self, now: float) -> None:
        """The sender's own memory for frames is running out."""
        self._sender_short_at = now

    def in_doubt(self, now: float) -> bool:
        """Whether no node has lately had word of an agent for this lane."""
        return now > self._agent_heard_at + IN_DOUBT_AFTER_S

    def has_room(self, now: float) -> bool:
        held = self._held
        if any([self._raw.in_danger(now), self._records.in_danger(now)]):
            return False
        if now < self._sender_short_at + QUIET_S:
            return False
        if held.record_bytes > MEMORY_SHARE * held.max_bytes or not held.roomy:
            return False
        heard = [place for place, (at, _) in self._nodes.items() if now < at + IN_DOUBT_AFTER_S]
        return not heard or self._nodes[min(heard)][1]
