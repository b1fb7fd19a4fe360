"""Tells the gaps between pulse trains, which the declared rate includes, from pauses of the detector. Pure."""

import math
from collections import deque

PAUSE_S = 2.0  # A counter that stands still for no longer has not paused.

_LONGEST_GAP_S = 60.0  # A longer pause is a break, even if the declared rate happens to make up for it.
_MOST_MISFIT = 0.5  # As a share of the gaps. Beyond this, the declared rate may be that within a train.
_TRAINS_KEPT = 32


class TrainGaps:
    """Whether the declared rate is the mean of the latest trains, with their gaps of over `PAUSE_S`."""

    def __init__(self, declared_hz: float) -> None:
        self.fitted_s = 0.0  # The declared rate is the mean of so many seconds of trains. 0 if of none.
        self._declared_hz = declared_hz
        self._trains: deque[tuple[int, float, float]] = deque(maxlen=_TRAINS_KEPT)  # Frames, period and gap.
        self._frames = 0  # Of the present train.
        self._began_at = self._rose_at = -math.inf

    def note(self, frames: int, time_s: float, *, paused: bool) -> None:
        """The counter rose by `frames` at `time_s`. `paused`: it had stood still for over `PAUSE_S`."""
        gap_s, period_s = abs(time_s - self._rose_at), time_s - self._began_at
        if paused:
            if gap_s <= _LONGEST_GAP_S:
                self._trains.append((self._frames, period_s, gap_s))
                self.fitted_s = self._longest_fit_s()
            self._frames, self._began_at = 0, time_s
        elif self.fitted_s and period_s > max(period for _, period, _ in self._trains):
            self.fitted_s = 0.0  # The gaps have ceased.
            self._trains.clear()
        self._frames += frames
        self._rose_at = time_s

    @property
    def longest_gap_s(self) -> float:
        """A counter that stands still for longer has paused, and that time is part of no duration."""
        return _LONGEST_GAP_S if self.fitted_s else PAUSE_S

    def _longest_fit_s(self) -> float:
        fitted_s = declared_s = true_s = gaps_s = 0.0
        for frames, period_s, gap_s in reversed(self._trains):
            declared_s += frames / self._declared_hz
            true_s += period_s
            gaps_s += gap_s
            if abs(declared_s - true_s) <= _MOST_MISFIT * gaps_s:
                fitted_s = true_s
        return fitted_s
