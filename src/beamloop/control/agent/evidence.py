"""What lagging readings prove about frames.

A reading shows the instrument at some instant between (sent - its declared lag) and (received), on the agent's clock.
So the frames below a counter reading were captured before it was received, and the others after (sent - lag).
"""

import math
from collections import deque
from typing import NamedTuple

from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.instrument import KnobReading, Series, Setting
from beamloop.model.epochs import Watermark

INHERITED_LAG_S = 3600.0  # Nobody knows how old the count is that a predecessor left.
MAX_COUNTS = 4096  # When full, the newest is replaced: boundaries get coarser, never wrong.


class Span(NamedTuple):
    """When a question left and when its answer arrived."""

    sent: float
    received: float


class Counts:
    """Recent readings of one series' counter."""

    def __init__(self, config: InstrumentConfig, captured: int) -> None:
        self.captured = captured
        self.passed_at = -math.inf  # When the reading behind the latest `captured_before` arrived.
        self._passed: int | None = None  # That answer. It stays true until a newer reading passes.
        self._lag_s = config.counter_lag_s
        self._readings: deque[tuple[Span, int]] = deque()

    def add(self, span: Span, captured: int) -> None:
        self.captured = max(self.captured, captured)
        if len(self._readings) == MAX_COUNTS:
            self._readings.pop()
        self._readings.append((span, self.captured))

    def retract(self) -> None:
        """The readings so far missed frames that had been captured, so they can start no epoch."""
        for index in reversed(range(len(self._readings))):
            span, captured = self._readings[index]
            if span.sent == -math.inf:
                return
            self._readings[index] = Span(-math.inf, span.received), captured

    def add_late(self, span: Span, captured: int, late_s: float) -> None:
        """Frames beyond `captured` may have been taken `late_s` earlier than the lag allows."""
        self.retract()
        self.add(Span(span.sent - late_s, span.received), captured)

    def captured_before(self, time: float) -> int | None:
        """All frames below the answer were captured before `time`. Forgets the readings that it passes."""
        while self._readings and self._readings[0][0].received <= time:
            (_, self.passed_at), self._passed = self._readings.popleft()
        return self._passed

    def captured_after(self, time: float) -> int | None:
        """All frames from the answer on were captured after `time`. Forgets the readings that it passes."""
        while self._readings and self._readings[0][0].sent - self._lag_s < time:
            self._readings.popleft()
        return self._readings[0][1] if self._readings else None


class CaptureTimes:
    """The earliest that frames can have been captured, by a counter that may report them late."""

    def __init__(self, lag_s: float, now: float) -> None:
        self.behind_s = 0.0  # Beyond its lag, in the latest reading.
        self.uncounted_after = now - INHERITED_LAG_S  # Of the frames beyond the count.
        self._lag_s = lag_s
        self._newest_after = -math.inf  # Of the newest counted frame, and so of every later one.
        self._late_below, self._late_after = (0, 0), now  # Of the latest late frames, with their run.

    def note(self, series: Series, run: int, counted: int, read_at: float, *, lately: bool) -> float | None:
        """If the frames that it has beyond `counted` are late, the earliest that they were captured.

        The reading before was asked for at `read_at`. `lately`: no lateness can have passed unseen since.
        """
        self.behind_s = series.behind_s
        if series.captured <= counted:
            return None
        if series.late_below <= counted:
            self._newest_after = max(self._newest_after, self.uncounted_after)
            return None
        if not (self.behind_s and lately):
            self.behind_s = max(self.behind_s, series.late_s)
        earliest = read_at - self._lag_s - self.behind_s
        self._newest_after = self._late_after = (
            earliest if series.misjudged else max(earliest, self._newest_after)
        )
        self._late_below = run, series.late_below
        return self._late_after

    def renew(self, read_at: float) -> None:
        """All that this reading has listed is counted."""
        self.uncounted_after = read_at - self._lag_s - self.behind_s

    def added_to(self, mark: Watermark) -> Watermark:
        if self._late_below[0] != mark.run:
            return mark
        return replace(
            mark, late_below=self._late_below[1], late_s=max(self.uncounted_after - self._late_after, 0.0)
        )


def differing(config: InstrumentConfig, wanted: Setting, readback: Setting) -> list[str]:
    """The knobs of `wanted` that the readback shows elsewhere, or not at all."""

    def agree(knob: str, value: float | str) -> bool:
        read = readback.get(knob)
        if isinstance(value, str) or not isinstance(read, float | int) or knob not in config.knobs:
            return value == read
        return abs(value - read) <= config.knobs[knob].tolerance

    return [knob for knob, value in wanted.items() if not agree(knob, value)]


def unmoved(config: InstrumentConfig, reading: KnobReading, values: Setting, stamp: str) -> bool:
    same_knobs = reading.stamp == stamp and values.keys() == reading.values.keys()
    return same_knobs and not reading.moving and not differing(config, values, reading.values)
