"""Measures the detector's frame rate from the rises of its counter. Pure: counts and their times go in.

A line is fitted to the count over a stretch of time from which pauses are left out. A reading can be late but never
early, so only the least late one of each eighth of the stretch is used. The line counts only if the stretch is far
longer than these stray from it. So pulse trains get their mean rate, and a stall of the detector, a leap of the counter
or a change of rate within the stretch gives no figure at all. Nothing is measured while the declared rate is the mean
of trains that lie further apart than a pause.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.control.agent.counter.train_gaps import PAUSE_S, TrainGaps

_FIRST_STRETCH_S, _FULL_STRETCH_S = 1.0, 16.0  # A new series is measured each time its stretch has doubled.
_LEAST_RISES, _MOST_RISES = 4, 8192
_PARTS = 8
_MOST_UNEVEN = PAUSE_S / _FULL_STRETCH_S  # How far the count may stray, as a share of the stretch.
_TOLERANCE = 0.02  # The declared rate stands if it is off by less. A measured one gets no such allowance.
_CHANGED_S = _FULL_STRETCH_S / 4  # A sender that stalls and catches up gains or loses less.


class _Line(NamedTuple):
    period_s: float  # Of a frame.
    stray_s: float  # How far apart the readings that it was fitted to lie across it.
    uneven_s: float  # The same for all readings.


def _fit(frames: np.ndarray, seconds: np.ndarray) -> _Line:
    """The line through the least late reading of each part of a stretch. Both begin at 0, and end above it."""
    late_s = seconds - frames * (seconds[-1] / frames[-1])
    parts = np.minimum(seconds * _PARTS // seconds[-1], _PARTS - 1)
    prompt = [np.where(parts == part, late_s, math.inf).argmin() for part in np.unique(parts)]
    if len(prompt) <= _LEAST_RISES:  # So few may lie on a line by chance.
        prompt = list(np.arange(len(frames)))
    centred = frames[prompt] - frames[prompt].mean()
    period_s = float(centred @ seconds[prompt] / (centred @ centred))
    across_s = seconds - period_s * frames
    return _Line(period_s, float(np.ptp(across_s[prompt])), float(np.ptp(across_s)))


class FrameRate:
    """The rate in force. It changes only when a measurement rules it out, so a new series inherits it."""

    def __init__(self, declared_hz: float, measured_hz: float | None = None) -> None:
        self.declared_hz = declared_hz
        self.measured_hz = measured_hz  # None while the declared rate holds.
        self.gaps = TrainGaps(declared_hz)
        self._measured = 0.0, 0.0  # The seconds of the latest stretch that gave a rate, and its unevenness.
        self._last: tuple[int, int, float] | None = None  # The run, count and time of the latest rise.
        self._stretch = [(0, 0.0)]  # The frames and seconds from its start to each rise.
        self._resumed_at = 1  # Its length after the latest pause.
        self._due_s = _FIRST_STRETCH_S

    @property
    def hz(self) -> float:
        return self.measured_hz or self.declared_hz

    def has_changed_from(self, old_hz: float) -> bool:
        """Whether `old_hz` misjudges the latest stretch by far more seconds than uneven frames can explain."""
        seconds, uneven_s = self._measured
        return seconds * abs(self.hz / old_hz - 1) > _CHANGED_S + 4 * uneven_s

    def note(self, run: int, captured: int, time_s: float, first_frame: int = 0) -> None:
        """The counter of this run rose to `captured` at `time_s`. In a new run, it rose from `first_frame`."""
        last, self._last = self._last, (run, captured, time_s)
        before = captured if last is None else last[1] if last[0] == run else first_frame
        # A wait that the new frames fill is no pause: the counter was not read, or rises in large blocks.
        paused = last is None or abs(time_s - last[2]) - (captured - before) / self.hz > PAUSE_S
        self.gaps.note(captured - before, time_s, paused=paused)
        if self.gaps.fitted_s:
            self.measured_hz, self._measured = None, (self.gaps.fitted_s, 0.0)
            self._begin_stretch(_FIRST_STRETCH_S)
            return
        # Series that are too short to be measured share one stretch.
        if last and last[0] != run and self._due_s > _FIRST_STRETCH_S:
            self._begin_stretch(_FIRST_STRETCH_S)
        if last is None or last[0] != run or paused:
            # The detector stopped at some time before the last rise was read, so that rise looks too slow.
            del self._stretch[max(len(self._stretch) - 1, self._resumed_at) :]
            self._resumed_at = len(self._stretch)
            return
        frames, seconds = self._stretch[-1]
        self._stretch.append((frames := frames + captured - last[1], seconds := seconds + time_s - last[2]))
        # A detector that is far faster is measured sooner, since every wait that is counted in frames is too short.
        due = seconds >= self._due_s or frames / self.hz >= 2 * self._due_s
        if seconds >= _FULL_STRETCH_S or len(self._stretch) >= _MOST_RISES:
            self._begin_stretch(_FULL_STRETCH_S if self._measure() else _FIRST_STRETCH_S)
        elif due and len(self._stretch) > _LEAST_RISES:
            self._measure()
            self._due_s *= 2

    def _begin_stretch(self, due_s: float) -> None:
        self._stretch, self._resumed_at = [(0, 0.0)], 1
        self._due_s = due_s

    def _measure(self) -> bool:
        """Adopt the stretch's rate if it rules out the one in force. Returns whether it gave a rate."""
        frames, seconds = np.array(self._stretch, float).T
        if seconds[-1] <= 0 or frames[-1] <= 0:
            return False
        period_s, stray_s, uneven_s = _fit(frames, seconds)
        if period_s <= 0 or stray_s >= _MOST_UNEVEN * seconds[-1]:
            return False
        doubt = 2 * stray_s / seconds[-1]
        if abs(self.hz * period_s - 1) > doubt:
            as_declared = abs(self.declared_hz * period_s - 1) <= _TOLERANCE + doubt
            self.measured_hz = None if as_declared else float(f"{1 / period_s:.3g}")
        self._measured = float(seconds[-1]), uneven_s
        return True
