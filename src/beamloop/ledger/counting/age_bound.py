"""How old a value from the store can be, on the reader's clock alone.

The writer commits one numbered value at a time. A read that has not yet seen a value was started before that value
landed. This order holds across any pause of the writer, the store, the network or the reader, which the time of
arrival does not. Two bounds follow from it, and the tighter one counts:

- A value is made after the one before has landed. That is all that can be said of the first value of a tenure, and of
  those of releases up to 0.7.0.
- A writer says by its own clock when it heard that a value had landed, and when it made the present one. So each
  landing ties its clock to the reader's, and the closest tie so far dates all later values. A busy reader or a slow
  store then adds nothing to the age but the time that has really passed. Only the rates of the two clocks are compared.
"""

import math
from collections import deque
from typing import NamedTuple

from beamloop.model.writer_times import WriterTimes

READS_KEPT = 256
MAX_DRIFT = (
    0.01  # Seconds a second, by which the writer's clock may outrun the reader's. Ten times what NTP allows.
)


class _Tie(NamedTuple):
    """When the writer's clock showed the one time, the reader's had passed the other."""

    tenure: int
    writer_s: float
    reader_s: float

    def passed_at(self, writer_s: float) -> float:
        return self.reader_s + (writer_s - self.writer_s) * (1 - MAX_DRIFT)


class AgeBound:
    def __init__(self) -> None:
        # Each version seen, with the start of the last read that saw it.
        self._reads: deque[tuple[int, float]] = deque(maxlen=READS_KEPT)
        self._previous_version = -1
        self._tie: _Tie | None = None

    def read(self, version: int, started_s: float) -> None:
        while self._reads and self._reads[-1][0] >= version:
            self._reads.pop()
        self._reads.append((version, started_s))

    def computed_after_s(self, version: int, times: WriterTimes | None, now: float) -> float | None:
        """Call it once for each value, in order, when it has arrived. None: there is no bound yet."""
        previous, self._previous_version = self._previous_version, version
        after_s = max(self._landed_after_s(previous), self._by_closest_tie(times, now))
        return after_s if after_s > -math.inf else None

    def _landed_after_s(self, version: int) -> float:
        return next((started_s for seen, started_s in reversed(self._reads) if seen < version), -math.inf)

    def _by_closest_tie(self, times: WriterTimes | None, now: float) -> float:
        if times is None:
            return -math.inf
        tie, old = _Tie(times.tenure, times.landed_s, self._landed_after_s(times.landed_version)), self._tie
        # No value is made after it has arrived. If a tie says so, the reader's clock has stood still.
        if (
            old
            and old.tenure == tie.tenure
            and tie.passed_at(times.made_s) < old.passed_at(times.made_s) <= now
        ):
            tie = old
        self._tie = tie
        return min(tie.passed_at(times.made_s), now)
