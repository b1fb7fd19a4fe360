"""The simulated instrument: the drill's clock, the detector's frame counter and the motors, on one port.

Time starts with `begin`. Until then the detector is armed and idle, and the clock reads minus infinity.
"""

import math
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager

import numpy as np
from msgspec.structs import replace

from beamloop.control.instrument import KnobReading, Series, serve_counter, serve_knobs
from beamloop.control.instrument import Setting as Knobs
from beamloop.model.records import Table
from beamloop.net.calls import Router
from beamloop.net.host import Host
from beamloop.sim.beamline.motors import Motors, Move, Planner, Script
from beamloop.sim.beamline.protocol import DELIVERY, AskHorizon, Horizon
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import Scenario

LOOKAHEAD_LIMITS_S = (0.05, 0.4)
LEAD_IN_S = 0.25  # From `begin` to the first frame: time for every lane to hear of it.


class SimulatedInstrument:
    def __init__(self, host: Host, scenario: Scenario, planner: Planner | None = None) -> None:
        self.truth = Truth(scenario)
        self.motors = Motors(self.truth, planner or Script(scenario))
        self.runs: list[int] = []
        self.origin_s = math.inf  # The host's time at the first frame.
        self.ready_lanes: dict[int, bool] = {}
        self.finished_lanes: dict[int, bool] = {}
        self.dismissed = False  # Set it to make the lanes stop sending.
        self.acknowledged_s = -math.inf  # When a frame last was.
        self.on_order: Callable[[str, Knobs], None] = lambda command, targets: None
        self.on_move: Callable[[Move], None] = lambda move: None
        self.on_delivery: Callable[[Table], None] = lambda deliveries: None
        self._host, self._scenario = host, scenario
        self._boot = f"{host.random.getrandbits(32):08x}"
        quickest_s = min((s.move_s + s.lag_s for s in scenario.setting[1:]), default=math.inf)
        self._lookahead_s = float(np.clip(quickest_s, *LOOKAHEAD_LIMITS_S))
        self._horizon_s = 0.0

    def serving(self, address: str) -> AbstractAsyncContextManager[None]:
        router = Router()
        serve_counter(router, self._series, self._assign)
        serve_knobs(router, self)
        router.call(AskHorizon, self._answer_lane)
        return self._host.listen(address, router)

    @property
    def ready(self) -> bool:
        """The agent has named the run, and every lane has an edge node to send to."""
        return bool(self.runs) and sum(self.ready_lanes.values()) == self._scenario.nodes.lanes

    @property
    def finished(self) -> bool:
        return sum(self.finished_lanes.values()) == self._scenario.nodes.lanes

    def begin(self) -> None:
        self.origin_s = self._host.now() + LEAD_IN_S

    def now_s(self) -> float:
        return self._host.now() - self.origin_s

    def read(self) -> KnobReading:
        reading = self.motors.read(self._lagged(self._scenario.instrument.readback_lag_s, 7))
        waits_for_time = len(self.motors.moves) > 1 and self.now_s() < 0
        return replace(
            reading, moving=reading.moving or waits_for_time, stamp=f"{self._boot}-{reading.stamp}"
        )

    def move(self, command: str, targets: Knobs) -> None:
        self.on_order(command, targets)
        self.move_by_hand(command, targets)

    def move_by_hand(self, name: str, targets: Knobs) -> None:
        self.on_move(self.motors.move(name, targets, max(self.now_s(), 0.0), self._horizon_s))

    def stop(self, command: str) -> None:
        self.on_order(command, {})
        self.motors.stop(max(self._horizon_s, self.now_s()))

    def _lagged(self, most_s: float, period: float) -> float:
        """A time whose lag swings between none and all that is allowed, slowly enough that it never runs backwards."""
        now_s = self.now_s()
        if not most_s or now_s < 0:
            return now_s
        return now_s - most_s * (1 + math.sin(2 * math.pi * now_s / (period * most_s))) / 2

    def _series(self) -> list[Series]:
        timing = self.truth.timing
        read_s = self._lagged(self._scenario.instrument.counter_lag_s, 11)
        newest, captured = timing.counter(read_s)
        return [
            Series(
                f"{self._boot}-{number}",
                series.first_frame,
                captured if number == newest else series.first_frame + series.end_tick - series.first_tick,
                self.runs[number] if number < len(self.runs) else None,
                ended=read_s >= self._scenario.duration_s,
            )
            for number, series in enumerate(timing.series[: newest + 1])
        ]

    def _assign(self, series: str, run: int) -> None:
        if series == f"{self._boot}-{len(self.runs)}":
            self.runs.append(run)

    async def _answer_lane(self, request: AskHorizon, payload: memoryview) -> Horizon:
        self.ready_lanes[request.lane], self.finished_lanes[request.lane] = request.ready, request.finished
        self.on_delivery(deliveries := np.frombuffer(payload, DELIVERY))
        self.acknowledged_s = float(np.fmax.reduce(deliveries["acked_t"], initial=self.acknowledged_s))
        now_s = self.now_s()
        self._horizon_s = max(self._horizon_s, now_s + self._lookahead_s)
        phases = [p for p in self.truth.phases[request.known_phases :] if p.start_s < self._horizon_s]
        return Horizon(
            now_s if math.isfinite(now_s) else None, self._horizon_s, phases, self.runs, self.dismissed
        )
