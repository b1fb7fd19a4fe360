"""How many bytes of pixels may be crossing the link. No I/O.

Peak lists wait in the same queue as pixels, so the window follows the round trip of small probes: it aims at a queue
of `TARGET_QUEUE_S`, which keeps the link busy and costs a peak list little. Every archive node sees the same queue, so
they back off together without talking to each other.

A node that is short of processor time reads the answers late, which says nothing of the link. So it allows as much more
delay as its own timers have lately shown.
"""

import math
from collections import deque

TARGET_QUEUE_S = 0.015
LATE_QUEUE_S = 0.04
LEAST_BYTES = 32 << 10
MOST_BYTES = 256 << 20
PROBES_FILTERED = 4  # The least of this many counts, since jitter and busy processes only ever add time.
RISE_GAIN = 0.4
FALL_GAIN = 0.5
REBASE_AFTER_S = 2.0
# A burst fills any window for a moment, and a link with room shows no queue. But the whole window may be on its way
# when the link slows, so it grows only while this share of it is in use on average.
LEAST_USE = 0.8
USE_MEMORY_S = 0.25
MOST_OWN_DELAY_S, OWN_DELAY_MEMORY_S = 0.05, 0.25


class Window:
    def __init__(self) -> None:
        self.size_bytes: float = LEAST_BYTES
        self.crossing_bytes = 0
        self.round_trip_s = 0.0
        self._base_s = math.inf  # The round trip of an empty link.
        self._probes: deque[float] = deque(maxlen=PROBES_FILTERED)
        self._unanswered: deque[float] = deque(
            maxlen=256
        )  # When each probe since the last answered one was sent.
        self._probed_at = -math.inf
        self._limited = False  # Since the last probe, the window has held something back.
        self._shut_since = math.inf
        self._mean_use = 0.0
        self._own_delay_s, self._woke_at = 0.0, -math.inf

    def woke(self, late_s: float, now: float) -> None:
        """A timer of this process was so late."""
        faded_s = self._own_delay_s * math.exp((self._woke_at - now) / OWN_DELAY_MEMORY_S)
        self._own_delay_s, self._woke_at = max(faded_s, min(late_s, MOST_OWN_DELAY_S)), now

    def admit(self, size_bytes: int, now: float) -> bool:
        """If true, the bytes count as crossing until `arrived`. An empty window admits anything."""
        # When the link slows, the answers that would show it are stuck in the queue. Their lateness shows it sooner.
        if (
            self.crossing_bytes
            and self._unanswered
            and now - self._unanswered[0] > self._base_s + self._own_delay_s + LATE_QUEUE_S
        ):
            return False
        if self.crossing_bytes and self.crossing_bytes + size_bytes / 2 > self.size_bytes:
            self._limited = True
            return False
        self.crossing_bytes += size_bytes
        return True

    def arrived(self, size_bytes: int) -> None:
        self.crossing_bytes -= size_bytes

    def probing(self, now: float) -> None:
        self._unanswered.append(now)

    def probed(self, sent_at: float, now: float) -> None:
        while self._unanswered and self._unanswered[0] <= sent_at:
            self._unanswered.popleft()
        round_trip_s = now - sent_at
        self._probes.append(round_trip_s)
        self.round_trip_s = min(self._probes)
        self._base_s = min(self._base_s, round_trip_s)
        aim_s = self._base_s + self._own_delay_s + TARGET_QUEUE_S
        # Scaling the window by this ratio would meet the aim. Each probe takes a part of that step.
        ratio = min(aim_s / max(self.round_trip_s, 1e-6), 2.0)
        part = min((now - self._probed_at) / aim_s, 1.0)
        weight = -math.expm1((self._probed_at - now) / USE_MEMORY_S)
        self._mean_use += weight * (min(self.crossing_bytes / self.size_bytes, 1.0) - self._mean_use)
        if ratio < 1:
            self.size_bytes = max(self.size_bytes * ratio ** (FALL_GAIN * part), LEAST_BYTES)
        elif self._limited and self._mean_use >= LEAST_USE:
            # An empty queue says nothing of how much room there is, so the step is large on a long route too.
            ratio = max(ratio, 1 + (aim_s - self.round_trip_s) / (aim_s - self._base_s) / 3)
            # The added term evens out the shares of several nodes.
            grown = self.size_bytes * ratio ** (RISE_GAIN * part) + LEAST_BYTES * part / 2
            self.size_bytes = min(grown, MOST_BYTES)
        self._probed_at, self._limited = now, False
        # A delay that outlasts a shut window is not ours: the route has changed.
        self._shut_since = (
            min(self._shut_since, now) if ratio < 1 and self.size_bytes == LEAST_BYTES else math.inf
        )
        if now > self._shut_since + REBASE_AFTER_S:
            self._base_s, self._shut_since = self.round_trip_s, math.inf
