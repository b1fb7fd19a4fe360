"""Dates frames by their `time_s` while no watermark does, so that those which waited in a lane are not taken for new.

Twice a second it notes how far this ledger's clock is ahead of the timestamps of the frames that arrive. Two such
offsets in a row that agree show that `time_s` is a clock in seconds. The least offset is that of prompt frames.
"""

import math
from collections import defaultdict
from statistics import median

from beamloop.model.records import Records

SAMPLE_S = 0.5
SAME_OFFSET_S = SAMPLE_S / 4
MOST_DRIFT = 1e-3  # Between the two clocks.


class DetectorClock:
    def __init__(self) -> None:
        self._offsets = defaultdict[int, list[float]](list)  # By run, since the last sample.
        self._sampled_at = -math.inf
        self._run = -1
        self._last_offset_s = self._prompt_offset_s = math.inf

    def note(self, records: Records, now: float, *, is_counted: bool) -> None:
        """While watermarks come, the detector `is_counted`, and earlier offsets need not be remembered."""
        if now >= self._sampled_at + SAMPLE_S and self._offsets:
            run, offsets = max(self._offsets.items(), key=lambda it: len(it[1]))
            offset_s = median(offsets)  # A few strays must not set it.
            self._prompt_offset_s += MOST_DRIFT * (now - self._sampled_at)
            if run != self._run:
                self._prompt_offset_s = math.inf
            elif abs(offset_s - self._last_offset_s) <= SAME_OFFSET_S:
                self._prompt_offset_s = offset_s if is_counted else min(offset_s, self._prompt_offset_s)
            self._run, self._last_offset_s, self._sampled_at = run, offset_s, now
            self._offsets.clear()
        if math.isfinite(time_s := float(records.rows["time_s"][-1])):
            self._offsets[records.run].append(now - time_s)

    def age_s(self, run: int, time_s: float, now: float) -> float:
        """About the least that a frame with this timestamp can have aged. 0 if that is unknown."""
        age_s = now - time_s - self._prompt_offset_s
        return age_s if run == self._run and age_s > 0 else 0.0
