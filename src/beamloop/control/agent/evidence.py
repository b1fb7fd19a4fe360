"""What lagging readings prove about frames.

A reading shows the instrument at some instant between (sent - its declared lag) and (received), on the agent's clock.
So the frames below a counter reading were captured before it was received, and the others after (sent - lag).
"""

import math
from collections import deque
from typing import NamedTuple

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.instrument import KnobReading, Setting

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
        frame = None
        while self._readings and self._readings[0][0].received <= time:
            (_, self.passed_at), frame = self._readings.popleft()
        return frame

    def captured_after(self, time: float) -> int | None:
        """All frames from the answer on were captured after `time`. Forgets the readings that it passes."""
        while self._readings and self._readings[0][0].sent - self._lag_s < time:
            self._readings.popleft()
        return self._readings[0][1] if self._readings else None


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
