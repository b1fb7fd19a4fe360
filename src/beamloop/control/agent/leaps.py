"""Tells a leap of the frame counter from frames that the detector can really have taken. Pure.

The watermark can never come back. So a step beyond the time that has passed is believed only once it has lasted, and
not while frames are being saved under numbers that have made no such step. A counter that falls back below the
watermark even so is noticed.
"""

import math
from typing import Literal

MAX_FRAME = 1 << 62
BEYOND_RANGE = (
    "counter: The detector's counter gives a number that no frame can have. Arm the detector again."
)
FALLEN = (
    "counter: The detector's counter has fallen back, so the frames that come now already have their epoch. "
    "Nothing can be moved until it has caught up. Arm the detector again."
)
AHEAD = (
    "The frame counter is far ahead of the frames that are being saved, so nothing new is counted. "
    "If this lasts, arm the detector again."
)

PROMPT_S, PROMPT_FRAMES = 2.0, 1024  # A pulse train or a burst may be so far ahead of the declared rate.
SLACK_S = 600.0  # Of frames. A smaller step is taken for missing frames, which costs little.
LEAST_LEAP_FRAMES = 1 << 17  # A replay is far faster than the frame rate that it declares.
LONGEST_UNREAD_S = 3600.0
DOUBT_S = 0.65
CALM_S = 10.0  # Leaps that are closer together than this share one transition.
RISING_S = 2.0  # A counter that stands still for longer may only have restarted.


class Leaps:
    """What one agent has seen of leaps."""

    def __init__(self, rate_hz: float, lag_s: float) -> None:
        self.calm_at = -math.inf  # No steady epoch begins before this.
        self._rate_hz, self._lag_s = rate_hz, lag_s
        self.refuted = False  # The step has lasted long enough, but the frames do not bear it out.
        self._doubted_since = math.inf
        self._saved_step, self._saved_at = (
            0,
            -math.inf,
        )  # Of the newest frame that was saved during the doubt.
        self._leapt_at = self._rose_at = -math.inf
        self._below_since, self._reading = math.inf, 0

    @property
    def doubting(self) -> bool:
        return self._doubted_since < math.inf

    def note_saved(self, step: int, now: float) -> None:
        """An edge node has the frame that would raise the last reading that was believed by `step`."""
        if step > self._saved_step:
            self._saved_step, self._saved_at = step, now

    def judge(
        self, step: int, unread_s: float, now: float
    ) -> Literal["frames", "doubted", "unproven", "leap"]:
        """The counter has risen by `step` since the last reading that was believed, `unread_s` ago.

        A step that is "unproven" has lasted, but no frame was saved meanwhile. So the counter may yet fall back.
        """
        unread_s = min(unread_s, LONGEST_UNREAD_S)
        possible = max(PROMPT_FRAMES, self._rate_hz * (unread_s + self._lag_s + PROMPT_S))
        if step > possible:
            self._doubted_since = min(self._doubted_since, now)
            lasted = now >= self._doubted_since + DOUBT_S
            self.refuted = lasted and self._saved_step <= possible and now < self._saved_at + DOUBT_S
            if self.refuted or not lasted:
                return "doubted"
        unproven = step > possible and not self._saved_step
        self._doubted_since, self._saved_step, self._saved_at, self.refuted = math.inf, 0, -math.inf, False
        if step <= max(possible, LEAST_LEAP_FRAMES, self._rate_hz * (unread_s + SLACK_S)):
            return "unproven" if unproven else "frames"
        if now < self._leapt_at + CALM_S:
            self.calm_at = now + CALM_S
        self._leapt_at = now
        return "leap"

    def compare(self, reading: int, watermark: int, now: float) -> None:
        if reading >= watermark:
            self._below_since = math.inf
        elif self._below_since == math.inf:
            self._below_since, self._rose_at = now, -math.inf
        elif reading > self._reading:
            self._rose_at = now
        self._reading = reading

    def has_fallen(self, now: float) -> bool:
        """Whether frames are being taken under numbers that the watermark has passed."""
        return self._below_since + self._lag_s < self._rose_at > now - RISING_S
