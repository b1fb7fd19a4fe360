"""Measures the detector's frame rate from the rises of its counter. Pure: counts and their times go in.

A line is fitted to the count over a stretch of time from which pauses are left out. A reading can be late but never
early, so only the least late one of each eighth of the stretch is used. The line counts only if the stretch is far
longer than these stray from it. So pulse trains get their mean rate, and a stall of the detector, a leap of the counter
or a change of rate within the stretch gives no figure at all. Nothing is measured while the declared rate is the mean
of trains that lie further apart than a pause. A large change of an even rate is taken sooner, from saved frames.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.control.agent.counter.even_pace import Pace
from beamloop.control.agent.counter.train_gaps import PAUSE_S, TrainGaps

_FIRST_STRETCH_S, _FULL_STRETCH_S = 1.0, 16.0  # A new series is measured each time its stretch has doubled.
_LEAST_RISES, _MOST_RISES = 4, 8192
_PARTS = 8
_ENOUGH_RISES = 2 * _PARTS  # Of fewer, even the least late may be late by the time between two.
_FEW_STRAY_S = 0.1  # A few readings may lie on a line by chance, so they are taken to stray by this much.
_MOST_UNEVEN = PAUSE_S / _FULL_STRETCH_S  # How far the count may stray, as a share of the stretch.
_TOLERANCE = 0.02  # The declared rate stands if it is off by less. A measured one gets no such allowance.
_CHANGED_S = _FULL_STRETCH_S / 4  # A sender that stalls and catches up gains or loses less.

_EVEN_WITHIN_S = 0.5  # A count that strays further from its line comes in trains or bursts.
_FAR = 1.25  # Timestamps that only roughly keep step with the agent's clock cannot be off by this factor.


class _Line(NamedTuple):
    hz: float
    doubt: float  # How far off `hz` may be, as a share.
    seconds: float  # Of its stretch.
    uneven_s: float  # How far the readings of that stretch lie apart across the line.


def _fit(stretch: list[tuple[int, float]]) -> _Line | None:
    """The line through the least late reading of each part of a stretch. None if it is too short, or gives no rate."""
    frames, seconds = (np.array(stretch, float) - stretch[0]).T
    if len(stretch) <= _LEAST_RISES or seconds[-1] <= 0 or frames[-1] <= 0:
        return None
    late_s = seconds - frames * (seconds[-1] / frames[-1])
    parts = np.minimum(seconds * _PARTS // seconds[-1], _PARTS - 1)
    prompt = [np.where(parts == part, late_s, math.inf).argmin() for part in np.unique(parts)]
    centred = frames[prompt] - frames[prompt].mean()
    period_s = float(centred @ seconds[prompt] / (centred @ centred))
    across_s = seconds - period_s * frames
    unseen_s = _FEW_STRAY_S * (len(prompt) <= _LEAST_RISES)
    stray = float(max(np.ptp(across_s[prompt]), unseen_s) / seconds[-1])
    if period_s <= 0 or stray >= _MOST_UNEVEN:
        return None
    if len(stretch) < _ENOUGH_RISES or len(prompt) < _PARTS:
        stray += 1 / (len(stretch) - 1)
    return _Line(1 / period_s, 2 * stray, float(seconds[-1]), float(np.ptp(across_s)))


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

    def note_pace(self, pace: Pace) -> None:
        """Saved frames have shown this pace. A detector that ran evenly takes it at once, if it is far from its rate.

        The rate of pulse trains stays their mean.
        """
        if self.gaps.fitted_s or self._measured[1] > _EVEN_WITHIN_S:
            return
        if not 1 / _FAR < pace.hz / self.hz < _FAR:
            self._adopt(pace.hz, doubt=0.0)
            self._begin_stretch(_FULL_STRETCH_S)
        if abs(pace.hz / self.hz - 1) <= _TOLERANCE:
            self._measured = min(pace.seconds, _FULL_STRETCH_S), 0.0

    def _adopt(self, hz: float, doubt: float) -> None:
        as_declared = abs(self.declared_hz / hz - 1) <= _TOLERANCE + doubt
        self.measured_hz = None if as_declared else float(f"{hz:.3g}")

    def _begin_stretch(self, due_s: float) -> None:
        self._stretch, self._resumed_at = [(0, 0.0)], 1
        self._due_s = due_s

    def _measure(self) -> bool:
        """Adopt the stretch's rate if it rules out the one in force. Returns whether it gave a rate."""
        if (whole := _fit(self._stretch)) is None:
            return False
        # The readings may have become later or less late for good, as when the count begins to follow saved frames.
        half = _fit(self._stretch[len(self._stretch) // 2 :])
        line = half if half and half.seconds >= PAUSE_S and half.doubt < whole.doubt else whole
        if abs(self.hz / line.hz - 1) > line.doubt:
            self._adopt(line.hz, line.doubt)
        self._measured = line.seconds, line.uneven_s
        return True
