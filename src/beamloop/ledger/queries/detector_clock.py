"""Dates frames by their `time_s` while no watermark does, so that those which waited in a lane are not taken for new.

Each sample notes how far this ledger's clock is ahead of the timestamps of the frames that arrive. Two such offsets in
a row that agree show that frames come at the detector's pace. The least offset is that of prompt frames.
"""

import math
from collections import defaultdict
from statistics import median_low

from beamloop.model.records import Records

SAMPLE_S = 0.3
SAME_OFFSET = 0.25  # As a share of the time between two arrivals.
MOST_DRIFT = 1e-3  # Between the two clocks.


class DetectorClock:
    def __init__(self) -> None:
        # By run, since the last sample. Each is with the time of its arrival.
        self._offsets = defaultdict[int, list[tuple[float, float]]](list)
        self._sampled_at = self._last_arrived_at = -math.inf
        self._run = -1
        self._last_offset_s = self._prompt_offset_s = math.inf

    def note(self, records: Records, now: float, waited_s: float, *, is_counted: bool) -> None:
        """The counter shows that the last frame has `waited_s`, which is 0 while no watermark comes.

        While watermarks come, the detector `is_counted`, and earlier offsets need not be remembered.
        """
        if now >= self._sampled_at + SAMPLE_S and self._offsets:
            run, offsets = max(self._offsets.items(), key=lambda it: len(it[1]))
            offset_s, arrived_at = median_low(offsets)  # A few strays must not set it.
            self._prompt_offset_s += MOST_DRIFT * (now - self._sampled_at)
            if run != self._run:
                self._prompt_offset_s = math.inf
            elif abs(offset_s - self._last_offset_s) <= SAME_OFFSET * (arrived_at - self._last_arrived_at):
                self._prompt_offset_s = offset_s if is_counted else min(offset_s, self._prompt_offset_s)
            self._run, self._sampled_at = run, now
            self._last_offset_s, self._last_arrived_at = offset_s, arrived_at
            self._offsets.clear()
        if math.isfinite(offset_s := now - waited_s - float(records.rows["time_s"][-1])):
            self._offsets[records.run].append((offset_s, now))

    def age_s(self, run: int, time_s: float, now: float) -> float:
        """About how old a frame with this timestamp is. Infinite if that is unknown."""
        age_s = now - time_s - self._prompt_offset_s
        return age_s if run == self._run and math.isfinite(age_s) else math.inf
