"""Tells a leap of the frame counter from frames that the detector can really have taken. Pure.

A leap is believed only once it has lasted, since a watermark that followed one wild reading could never come back.
"""

import math
from typing import Literal

MAX_FRAME = 1 << 62
BEYOND_RANGE = (
    "counter: The detector's counter gives a number that no frame can have. Arm the detector again."
)

SLACK_S = 600.0  # Of frames. A smaller step is taken for missing frames, which costs little.
LEAST_LEAP_FRAMES = 1 << 17  # A replay is far faster than the frame rate that it declares.
LONGEST_UNREAD_S = 3600.0
DOUBT_S = 0.25
CALM_S = 10.0  # Leaps that are closer together than this share one transition.


class Leaps:
    """What one agent has seen of leaps."""

    def __init__(self, rate_hz: float) -> None:
        self.calm_at = -math.inf  # No steady epoch begins before this.
        self._rate_hz = rate_hz
        self._doubted_since = math.inf
        self._leapt_at = -math.inf

    def judge(self, step: int, unread_s: float, now: float) -> Literal["frames", "doubted", "leap"]:
        """The counter has risen by `step` since the last reading that was believed, `unread_s` ago."""
        if step <= max(LEAST_LEAP_FRAMES, self._rate_hz * (min(unread_s, LONGEST_UNREAD_S) + SLACK_S)):
            self._doubted_since = math.inf
            return "frames"
        self._doubted_since = min(self._doubted_since, now)
        if now < self._doubted_since + DOUBT_S:
            return "doubted"
        if now < self._leapt_at + CALM_S:
            self.calm_at = now + CALM_S
        self._doubted_since, self._leapt_at = math.inf, now
        return "leap"
