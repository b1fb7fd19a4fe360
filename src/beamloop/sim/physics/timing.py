"""When frames are captured, what they are called, and which lane carries them.

A tick counts the detector's pulses from the start of the drill and never restarts. Each series, between two restarts
of the detector, numbers its own ticks as frames. Ticks between series make no frame.
"""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.sim.physics.chance import Chance, Floats
from beamloop.sim.scenario import Scenario

Integers = npt.NDArray[np.int64]

PULSE_SPACING_S = 222e-9  # Within a train: 4.5 MHz.
RESTART_S = 1.0  # When the event does not say how long.


class Series(NamedTuple):
    first_tick: int
    end_tick: int
    first_frame: int


class Timing:
    def __init__(self, scenario: Scenario) -> None:
        self._detector, self._traffic = scenario.detector, scenario.traffic
        self._chance = Chance(scenario.seed)
        weights = np.array(scenario.traffic.lane_weights or (1.0,) * scenario.nodes.lanes)
        self._lane_edges = np.cumsum(weights)[:-1] / weights.sum()
        self.end_tick = self.ticks_before(scenario.duration_s)
        self.series = [Series(0, self.end_tick, scenario.detector.first_frame_id)]
        for event in sorted(scenario.events("detector_restart"), key=lambda event: event.at_s):
            until_s = event.until_s if math.isfinite(event.for_s) else event.at_s + RESTART_S
            stop, start = (min(self.ticks_before(t), self.end_tick) for t in (event.at_s, until_s))
            self.series[-1] = self.series[-1]._replace(end_tick=max(stop, self.series[-1].first_tick))
            self.series.append(Series(start, self.end_tick, 0))

    def ticks_before(self, t: float) -> int:
        """How many ticks lie strictly before this time."""
        t = max(t, 0.0)
        if (train := self._detector.train) is None:
            return math.ceil(t * self._detector.rate_hz)
        whole = math.floor(t * train.hz)
        begun = math.ceil((t - whole / train.hz) / PULSE_SPACING_S)
        return whole * train.frames + min(max(begun, 0), train.frames)

    def capture_s(self, ticks: Integers) -> Floats:
        if (train := self._detector.train) is None:
            return ticks / self._detector.rate_hz
        return np.asarray(ticks // train.frames / train.hz + ticks % train.frames * PULSE_SPACING_S)

    def readout_s(self, ticks: Integers) -> Floats:
        """When the lane has the frame."""
        if (train := self._detector.train) is None:
            return self.capture_s(ticks)
        return np.asarray(self.capture_s(ticks) + self.slots(ticks) / train.frames * train.readout_ms / 1000)

    def slots(self, ticks: Integers) -> Integers:
        return ticks % (self._detector.train.frames if self._detector.train else 1)

    def lanes(self, ticks: Integers, frames: Integers) -> Integers:
        if self._traffic.routing == "modulo":
            return frames % (len(self._lane_edges) + 1)
        draws = self._chance.uniform("lane", ticks // self._traffic.block_frames)
        return np.searchsorted(self._lane_edges, draws).astype(np.int64)

    def counter(self, t: float) -> tuple[int, int]:
        """The series at this time, and one more than its newest frame. A series is armed half way through its gap."""
        ticks = self.ticks_before(t)
        number = sum(
            2 * ticks > before.end_tick + after.first_tick
            for before, after in zip(self.series, self.series[1:], strict=False)
        )
        series = self.series[number]
        return number, series.first_frame + max(min(ticks, series.end_tick) - series.first_tick, 0)

    def tick(self, series: int, frame: int) -> int:
        return self.series[series].first_tick + frame - self.series[series].first_frame
