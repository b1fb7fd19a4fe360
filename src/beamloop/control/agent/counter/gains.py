"""Notices a counter that gains on its detector too slowly for `leaps`, by the frames that are saved. Pure.

Saved frames also trail a sound counter when lanes fall behind. Their timestamps show that, and it is allowed for.
Once the counter has gained a block, a steady epoch reaches only as far as the saved frames.
"""

import math

from beamloop.control.agent.counter.leaps import BLOCK_S, LEAST_BLOCK_FRAMES

LASTS_S = 1.0  # A shorter lead may be a pulse train that is still being saved.
SAVING_S = 1.0  # Without a newer frame for so long, the lanes are taken to have stopped.


class Gains:
    """Of one run, as one agent has seen it."""

    def __init__(self) -> None:
        self.newest = -1  # The highest frame known to be saved.
        self.lead = 0  # Of the counter over that frame when it was found. 0 while the counter is believed.
        self._newest_at = -math.inf
        self._least_delay_s = math.inf  # From a frame's timestamp until it was found. The two clocks differ.
        self._gained_since = math.inf

    def note_saved(self, frame: int, time_s: float, captured: int, rate_hz: float, now: float) -> None:
        if frame <= self.newest or not math.isfinite(time_s):
            return
        self.newest, self._newest_at = frame, now
        self._least_delay_s = min(self._least_delay_s, now - time_s)
        lead, behind_s = captured - frame - 1, now - time_s - self._least_delay_s
        allowed = max(rate_hz * BLOCK_S, LEAST_BLOCK_FRAMES) / (2 if self.lead else 1)
        self._gained_since = min(self._gained_since, now) if lead - rate_hz * behind_s > allowed else math.inf
        self.lead = lead if now >= self._gained_since + LASTS_S else 0

    def vouched(self, count: int, now: float) -> int:
        """How much of this count a steady epoch may take."""
        if self.lead and now < self._newest_at + SAVING_S:
            return min(count, self.newest + 1)
        return count - self.lead
