"""Tells a leap of the frame counter from frames that the detector can really have taken. Pure.

The watermark can never come back. So a steady epoch grows only as far as elapsed time or a saved frame allows.
A larger step of the counter is doubted until the saved frames have caught up with it, and the count follows them.
If it lasts and no frame is saved, it is unproven: its other numbers go to a transition.
Small steps that add up to a large one are doubted only while frames are being saved, since nothing
else tells them from a faster detector. A counter that falls back below the watermark is noticed.
"""

import math
from collections import deque
from typing import Literal

MAX_FRAME = 1 << 62
BEYOND_RANGE = (
    "counter: The detector's counter gives a number that no frame can have. Arm the detector again."
)
FALLEN = (
    "counter: The detector's counter has fallen back, so the frames that come now already have their epoch. "
    "Moves may be rejected until it has caught up. Arm the detector again."
)
AHEAD = (
    "The frame counter is far ahead of the frames that are being saved, so only those are counted. "
    "If this lasts, arm the detector again."
)

# Counters rise in blocks. A reading may be one block ahead: the frames of so long, but within these bounds.
BLOCK_S, LEAST_BLOCK_FRAMES, MOST_BLOCK_FRAMES = 0.25, 16, 1024
RATE_MARGIN = 0.1  # For `RISING_S`, frames may come so much faster than the rate in force, which is inexact.
SLACK_S = 600.0  # Of frames. A smaller step is taken for missing frames, which costs little.
LEAST_LEAP_FRAMES = 1 << 17  # A replay is far faster than the frame rate that it declares.
LONGEST_UNREAD_S = 3600.0
DOUBT_S = 0.65
CALM_S = 10.0  # Leaps that are closer together than this share one transition.
RISING_S = 2.0  # A counter that stands still for longer may only have restarted.
_MOST_UNREACHED = 4096  # Readings. The oldest are forgotten, so results stay stale for longer.


class Leaps:
    """What one agent has seen of the counter's steps. All counts are of the current run."""

    def __init__(self, lag_s: float) -> None:
        self.calm_at = -math.inf  # No steady epoch begins before this time.
        self._lag_s = lag_s
        self.ahead_from: int | None = (
            None  # While small steps add up to over a block, the count where they began.
        )
        self._ahead, self._level = 0.0, 0  # By so many frames they have outrun time, since this count.
        self._newest, self._newest_at = -1, -math.inf  # The highest frame known to be saved in this run.
        self._doubted_since = math.inf
        self._doubted_from = 0  # The last reading that was believed before the doubt.
        self._unreached: deque[tuple[int, float]] = deque(
            maxlen=_MOST_UNREACHED
        )  # Readings, with their times.
        self._followed, self._reached_at = 0, -math.inf  # What `follow` returns.
        self._saved = 0  # One more than the number of the newest frame that was saved during the doubt.
        self._saved_at = -math.inf
        self._leapt_at = self._rose_at = -math.inf
        self._below_since = math.inf
        self.reading = 0  # The latest that was compared with the watermark.

    @property
    def doubting(self) -> bool:
        return self._doubted_since < math.inf

    @property
    def trouble(self) -> str | None:
        if self._saved and self._unreached and self._unreached[-1][1] > self._unreached[0][1] + RISING_S:
            return AHEAD
        return None

    def begin_run(self) -> None:
        """Nothing that was doubted or saved in the run before bears on this one."""
        self._end_doubt()
        self.ahead_from, self._ahead, self._newest, self._newest_at = None, 0.0, -1, -math.inf

    def _end_doubt(self) -> None:
        self._doubted_since, self._saved, self._saved_at = math.inf, 0, -math.inf
        self._followed, self._reached_at = 0, -math.inf
        self._unreached.clear()

    def note_saved(self, frame: int, now: float) -> None:
        """An edge node has this frame."""
        if frame > self._newest:
            self._newest, self._newest_at = frame, now
        if self.doubting and frame >= self._saved:
            self._saved, self._saved_at = frame + 1, now

    def judge(
        self, count: int, reading: int, unread_s: float, rate_hz: float, now: float, *, in_epoch: bool = True
    ) -> Literal["frames", "doubted", "unproven", "leap"]:
        """What to make of a reading. The last one that was believed was taken `unread_s` before.

        `count` is that one's, or as far as `follow` has led since. `in_epoch`: an open epoch would take the step.
        """
        if not self.doubting:
            self._doubted_from = count
        step, unread_s = reading - self._doubted_from, min(unread_s, LONGEST_UNREAD_S)
        block = min(max(rate_hz * BLOCK_S, LEAST_BLOCK_FRAMES), MOST_BLOCK_FRAMES)
        in_time = rate_hz * (unread_s + RATE_MARGIN * min(unread_s, RISING_S))
        spare = block + rate_hz * self._lag_s
        is_spent = self.ahead_from is not None and now < self._newest_at + DOUBT_S
        possible = in_time + (0 if is_spent else spare)
        # Frames are saved a little after they are counted. Those that outrun time trail the counter by more.
        saved_step = max(self._saved - self._doubted_from, 0)
        trail = saved_step - possible
        largest_step = max(possible, LEAST_LEAP_FRAMES, rate_hz * (unread_s + SLACK_S))
        if in_epoch and self._saved - count <= largest_step:  # Otherwise no steady epoch gets the step.
            trail, self._followed = min(trail, rate_hz * BLOCK_S), self._saved
        borne_out = saved_step > 0 and step - saved_step <= max(block, trail)
        if unproven := step > possible and not borne_out:
            self._doubted_since = min(self._doubted_since, now)
            lasted = now >= self._doubted_since + DOUBT_S
            saving = now < self._saved_at + DOUBT_S
            # Time soon confirms a pulse train, even if its frames are slow to be saved.
            soon = step <= possible + rate_hz * (self._doubted_since + RISING_S - now)
            if saving or soon or not lasted:
                return "doubted"
        self._end_doubt()
        self._ahead = 0.0 if step > possible else max(self._ahead + step - in_time, 0.0)
        self._level = self._level if self._ahead else reading
        self.ahead_from = self._level if self._ahead > spare else None
        if reading - count <= largest_step:
            return "unproven" if unproven else "frames"
        if now < self._leapt_at + CALM_S:
            self.calm_at = now + CALM_S
        self._leapt_at = now
        return "leap"

    def follow(self, reading: int, read_at: float) -> tuple[int, float]:
        """How far saved frames bear out a doubted reading, and the last time that the counter was no higher."""
        while self._unreached and self._unreached[-1][0] > reading:
            self._unreached.pop()  # It was a glitch.
        self._unreached.append((reading, read_at))
        while self._unreached and self._unreached[0][0] <= self._followed:
            self._reached_at = self._unreached.popleft()[1]
        return min(self._followed, reading), self._reached_at

    def compare(self, reading: int, watermark: int, now: float) -> None:
        if reading >= watermark:
            self._below_since = math.inf
        elif self._below_since == math.inf:
            self._below_since, self._rose_at = now, -math.inf
        elif reading > self.reading:
            self._rose_at = now
        self.reading = reading

    def has_fallen(self, now: float) -> bool:
        """Whether frames are being taken under numbers that the watermark has passed."""
        return self._below_since + self._lag_s < self._rose_at > now - RISING_S
