"""Keeps a counter that reads too high, by however little, from putting later frames into a steady epoch. Pure.

A steady epoch reaches to the newest saved frame, which its timestamp dates. It goes beyond that frame only as far as
two witnesses agree, so that lanes that fall behind hold up nothing:

- The counter has risen by so much since that frame was taken. Whatever it read too high by then drops out, however the
  detector pauses, bursts or slows down afterwards.
- The pace of the saved frames allows so many. That catches a counter that gains.

Until a frame of the run is saved, nothing checks the counter, so a steady epoch takes no frame. It stays open, and
takes the waiting frames once one of them is saved.
"""

import math
from bisect import bisect_left, bisect_right
from collections import deque
from operator import attrgetter
from statistics import median_low
from typing import NamedTuple

from beamloop.control.agent.evidence import MAX_COUNTS

FASTEST_CLOCK = 2  # Timestamps that outrun the agent's clock by this factor, or stand still, tell nothing.
SLOWEST_CLOCK = (
    0.0002  # The share by which a sound one may fall behind. That would add up over a long series.
)
PACES_KEPT = 9  # Each is between two frames that were found. The median ignores a pause among them.


class _Saved(NamedTuple):
    frame: int
    time_s: float
    taken_by: float  # The latest that it can have been taken, on the agent's clock.


class _Rise(NamedTuple):
    after: float  # The frames of this rise and of all later ones were taken after this time.
    count_before: int


class Gains:
    """Of one run, as one agent has seen it."""

    def __init__(self, before: "Gains | None" = None, began_after: float = -math.inf) -> None:
        """`before` is of the run before. This one began after the given time."""
        self.found_at: float = before.found_at if before else -math.inf  # A new saved frame, of any run.
        self.counter_rose_at = -math.inf
        self._saved = deque[_Saved](maxlen=MAX_COUNTS)
        self._rises = deque[_Rise](maxlen=MAX_COUNTS)
        self._paces = deque[float](maxlen=PACES_KEPT)
        self._earlier = before._saved[-1] if before and before._saved else None
        self._began_after = began_after

    @property
    def newest(self) -> int:
        """The highest frame that is known to be saved, or -1."""
        return self._saved[-1].frame if self._saved else -1

    @property
    def has_few_frames(self) -> bool:
        """Whether more of them would tell the pace and the counter's excess better."""
        return len(self._saved) <= PACES_KEPT

    def note_rise(self, count_before: int, after: float, now: float) -> None:
        """The counter has risen from this count, by frames that were taken after that time."""
        rises = self._rises
        rise = _Rise(max(after, rises[-1].after) if rises else after, count_before)
        if len(rises) == MAX_COUNTS and self._saved and rises[1].after >= self._saved[-1].taken_by:
            rises.pop()  # However long nothing is saved, the readings around the newest saved frame stay.
        rises.append(rise)
        self.counter_rose_at = now

    def note_saved(self, frame: int, time_s: float, now: float, saved_ago_s: float = 0.0) -> None:
        if frame <= self.newest:
            return
        last = self._saved[-1] if self._saved else self._on_the_same_clock(now)
        taken_by = saved_by = max(now - saved_ago_s, last.taken_by if last else -math.inf)
        if last and 0 < (since_s := time_s - last.time_s) < FASTEST_CLOCK * (now - last.taken_by):
            # Otherwise the frames' clock has stood still, in a pause or between two runs.
            if (by_timestamp := last.taken_by + since_s * (1 + SLOWEST_CLOCK)) >= self._taken_after(frame):
                taken_by = min(by_timestamp, saved_by)
            if self._saved:
                self._paces.append((frame - last.frame) / since_s)
        self._saved.append(_Saved(frame, time_s, taken_by))
        self.found_at = now

    def confirmed(self, count: int, time: float, rate_hz: float) -> int:
        """How many frames are known to have been taken by this time, when the counter had reached `count`."""
        if not (end := bisect_right(self._saved, time, key=attrgetter("taken_by"))):
            return 0
        saved = self._saved[end - 1]
        if not self._rises or self._rises[-1].after < saved.taken_by:
            return min(count, saved.frame + 1)
        # Readings are coarse. Within what the newest frame leaves open, those before it narrow the excess down.
        latest = [self._excess_at(self._saved[place]) for place in range(max(end - PACES_KEPT, 0), end)]
        excess = max(latest[-1][0], min(most for _, most in latest))
        paced = median_low(self._paces or [rate_hz]) * (min(time, self._rises[-1].after) - saved.taken_by)
        return min(count, max(saved.frame + 1, min(count - excess, saved.frame + 1 + math.floor(paced))))

    def _taken_after(self, frame: int) -> float:
        """By the counter. One that reads too high only makes this earlier."""
        end = bisect_right(self._rises, frame, key=attrgetter("count_before"))
        return max(self._began_after, self._rises[end - 1].after if end else -math.inf)

    def _excess_at(self, saved: _Saved) -> tuple[int, int]:
        """By how much the counter was beyond this frame: in the readings just before it was taken, and just after."""
        first = bisect_left(self._rises, saved.taken_by, key=attrgetter("after"))
        before, after = self._rises[max(first - 1, 0)], self._rises[first]
        return before.count_before - saved.frame - 1, after.count_before - saved.frame - 1

    def _on_the_same_clock(self, now: float) -> _Saved | None:
        """The last saved frame of the run before, unless the timestamps may have begun again with this run."""
        earlier = self._earlier
        return earlier if earlier and earlier.time_s > FASTEST_CLOCK * (now - self._began_after) else None
