"""A detector and its knobs, which remember the truth about every frame."""

import asyncio
import bisect
import math
from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.control.instrument import KnobReading, Series, Setting, serve_counter, serve_knobs
from beamloop.edge.lane import Lane
from beamloop.edge.protocol import ROWS_AHEAD_AFTER_S
from beamloop.model.records import FRAME_INFO, Table
from beamloop.net.calls import Router
from beamloop.net.host import Host
from beamloop.sim import scenario
from beamloop.sim.checks.record import Json
from beamloop.sim.seeded.standins import pixels_for, reducer_for_lane
from beamloop.sim.virtual import World

GATEWAY = "gateway"
TICK_S = 0.025
START: Setting = {"jet_um": 0.0, "dilution": 4.0}
TRUTH = np.dtype(
    [
        ("run", "i8"),
        ("frame", "i8"),
        ("t", "f8"),
        ("setting", "i4"),
        ("crystals", "u1"),
        ("sent", "?"),
        ("acked_t", "f8"),
    ]
)


@dataclass
class _Motion:
    knob: str
    began_t: float
    ended_t: float
    source: float
    target: float
    by_hand: bool

    def value(self, t: float) -> float:
        if t >= self.ended_t:
            return self.target
        return self.source + (self.target - self.source) * (t - self.began_t) / (self.ended_t - self.began_t)


class Knobs:
    """Each reading is late by a random part of the declared lag."""

    def __init__(self, world: World, cluster: Cluster) -> None:
        self.actuations: list[Json] = []
        self._world, self._config = world, cluster.instrument
        self._motions: list[_Motion] = []

    def read(self) -> KnobReading:
        t = self._world.now() - self._world.random.uniform(0, self._config.readback_lag_s)
        begun = [motion for motion in self._motions if motion.began_t <= t]
        stamps = {knob: str(sum(motion.knob == knob for motion in begun)) for knob in START}
        return KnobReading(self._values(t), any(t < motion.ended_t for motion in begun), "", stamps=stamps)

    def move(self, command: str, targets: Setting) -> None:
        self.actuations.append({"t": self._world.now(), "command": command, "set": targets})
        for knob, target in targets.items():
            self.turn(knob, float(target), by_hand=False)

    def stop(self, command: str) -> None:
        self.actuations.append({"t": self._world.now(), "command": command, "set": {}})
        self._halt(*START)

    def turn(self, knob: str, target: float, *, by_hand: bool = True) -> None:
        self._halt(knob)
        t = self._world.now()
        ended_t = t + self._world.random.uniform(0.02, 0.5)
        self._motions.append(_Motion(knob, t, ended_t, float(self._values(t)[knob]), target, by_hand))

    def settings(self) -> tuple[scenario.Setting, ...]:
        """What really happened, as a drill would have scripted it."""
        script = [
            {
                "at_s": it.began_t,
                "knob": it.knob,
                "value": it.target,
                "lag_s": self._config.knobs[it.knob].declared_lag_s,
            }
            for it in self._motions
        ]
        return msgspec.convert(script, tuple[scenario.Setting, ...])

    def setting_at(self, t: float) -> int:
        knobs = self._config.knobs
        if any(it.began_t <= t < it.ended_t + knobs[it.knob].declared_lag_s for it in self._motions):
            return -1
        return bisect.bisect_right(self._motions, t, key=lambda motion: motion.began_t)

    def _halt(self, *knobs: str) -> None:
        t = self._world.now()
        for motion in self._motions:
            if motion.knob in knobs and motion.ended_t > t:
                motion.target, motion.ended_t = motion.value(t), t

    def _values(self, t: float) -> Setting:
        return START | {motion.knob: motion.value(t) for motion in self._motions if motion.began_t <= t}


@dataclass
class _Arming:
    run: int | None = None
    began_t: float = math.inf
    ended_t: float = math.inf
    offered: int = 0
    leap: tuple[int, int] = 0, 0  # After how many frames the counter leaps, and by how much.

    def number_of(self, place: int) -> int:
        return place + self.leap[1] * (place >= self.leap[0])

    def count_after(self, frames: int) -> int:
        return self.number_of(frames - 1) + 1 if frames else 0


class Detector:
    """A simulated detector that never waits. Blocks may be dropped, doubled or held back on their way to a lane."""

    def __init__(
        self,
        world: World,
        cluster: Cluster,
        traffic: scenario.Traffic,
        rows_after_s: float = ROWS_AHEAD_AFTER_S,
        *,
        separate_gateway: bool = False,
    ) -> None:
        self.gateway = GATEWAY if separate_gateway else "detector"  # The host that serves counter and knobs.
        self.counted_too_many = 0
        self.forgotten_series = 0
        self.knobs = Knobs(world, cluster)
        self.began = asyncio.Event()
        self.dead_lanes: set[int] = set()  # The blocks that are dealt to them are never sent.
        self._world, self._cluster, self._traffic = world, cluster, traffic
        self._host = world.host("detector")
        self._armings = [_Arming()]
        self._rows: dict[tuple[int, int], list[float]] = {}
        self._holds_next_blanks = False
        self._held_back: list[tuple[int, Table]] = []
        edges, window_s = cluster.nodes("edge"), cluster.detector.resend_window_s
        build = partial(reducer_for_lane, self._host.random)
        self._lanes = [
            Lane(
                self._host,
                edges,
                number,
                window_s,
                threads=number % 3,  # The first lane sends raw frames.
                on_saved=self._saved,
                on_lost=lambda *_: None,
                rows_after_s=rows_after_s,
                build=build,
            )
            for number in range(len(edges))
        ]

    async def run(self) -> None:
        if is_separate := self.gateway == GATEWAY:
            self._world.start(GATEWAY, self._run_gateway)
        async with nullcontext() if is_separate else self._serving(self._host), asyncio.TaskGroup() as tasks:
            for lane in self._lanes:
                tasks.create_task(lane.run())
            while True:
                await asyncio.sleep(TICK_S)
                for arming in self._armings:
                    self._read_out(arming)

    async def _run_gateway(self, host: Host) -> None:
        async with self._serving(host):
            await asyncio.Future()

    def _serving(self, host: Host) -> AbstractAsyncContextManager[None]:
        router = Router()
        serve_counter(router, self._series, self._assign, self._cluster.nodes("edge"))
        serve_knobs(router, self.knobs)
        return host.listen(self._cluster.instrument.counter, router)

    def forget_ended_series(self) -> None:
        self.forgotten_series = len(self._armings) - 1

    def stop(self) -> None:
        self._armings[-1].ended_t = self._world.now()

    def restart(self, *, at_once: bool = False) -> None:
        """With `at_once`, it takes frames before it has a run, and holds them until then."""
        if self._armings[-1].run is not None:
            self.stop()
            self._armings.append(_Arming(began_t=self._world.now() if at_once else math.inf))

    @property
    def run_now(self) -> int:
        return max(arming.run or 0 for arming in self._armings)

    @property
    def busiest_lane(self) -> int:
        return int(np.argmax(self._traffic.lane_weights))

    def leap(self, size: int) -> None:
        """The next frame's number is higher by this much than it should be."""
        arming = self._armings[-1]
        arming.leap = self._captured(arming, self._world.now()), size

    def hold_back_blanks(self) -> None:
        """The next block without a hit waits for `release_blanks`."""
        self._holds_next_blanks = True

    def release_blanks(self) -> bool:
        """Send the oldest block that is held back. Returns whether there was one."""
        self._holds_next_blanks = False
        if not self._held_back:
            return False
        run, info = self._held_back.pop(0)
        self._lanes[self.busiest_lane].offer(run, info, pixels_for([False] * len(info)))
        return True

    def leaps(self) -> list[tuple[int, int, int]]:
        """Run, first and end of the numbers that were left out."""
        leapt = (arming for arming in self._armings if arming.leap[1] and arming.offered > arming.leap[0])
        return [(arming.run or 0, arming.leap[0], sum(arming.leap)) for arming in leapt]

    def truth(self) -> Table:
        rows = [
            (run, frame, t, self.knobs.setting_at(t), crystals, sent, acked_t)
            for (run, frame), (t, crystals, sent, acked_t) in self._rows.items()
        ]
        return np.array(rows, TRUTH)

    def _captured(self, arming: _Arming, t: float) -> int:
        beam_s = min(t, arming.ended_t) - arming.began_t
        return math.ceil(beam_s * self._cluster.detector.rate_hz) if beam_s > 0 else 0

    def _series(self) -> list[Series]:
        t = self._world.now() - self._world.random.uniform(0, self._cluster.instrument.counter_lag_s)
        series = []
        for place, arming in enumerate(self._armings):
            ended = arming.ended_t <= t or arming is not self._armings[-1]
            captured = arming.count_after(self._captured(arming, math.inf if ended else t))
            captured += 0 if ended else self.counted_too_many
            series.append(Series(str(place), 0, captured, arming.run, ended))
        return series[self.forgotten_series :]

    def _assign(self, series: str, run: int) -> None:
        arming = self._armings[int(series)]
        arming.run, arming.began_t = run, min(arming.began_t, self._world.now())
        self.began.set()

    def _read_out(self, arming: _Arming) -> None:
        if arming.run is None:
            return
        first, arming.offered = arming.offered, self._captured(arming, self._world.now())
        if first == arming.offered:
            return
        random, traffic = self._host.random, self._traffic
        info = np.zeros(arming.offered - first, FRAME_INFO)
        info["frame"], info["monitor"], info["photon_ev"] = np.arange(first, arming.offered), 1, np.nan
        info["time_s"] = arming.began_t + info["frame"] / self._cluster.detector.rate_hz
        info["frame"] = [arming.number_of(place) for place in range(first, arming.offered)]
        hits = [random.random() < 0.3 for _ in info]
        is_dealt, sent = random.random() >= traffic.drop_prob, False
        if self._holds_next_blanks and not any(hits):
            self._held_back.append((arming.run, info))
            self._holds_next_blanks, is_dealt, sent = False, False, True
        for _ in range(is_dealt * (1 + (random.random() < traffic.duplicate_prob))):
            wait_s = random.uniform(0, traffic.late_max_s) if random.random() < traffic.late_prob else 0.0
            lane = random.choices(range(len(self._lanes)), traffic.lane_weights)[0]
            if lane not in self.dead_lanes:
                sent = True
                self._world.loop.call_later(
                    wait_s, self._lanes[lane].offer, arming.run, info, pixels_for(hits)
                )
        for frame, t, hit in zip(info["frame"].tolist(), info["time_s"].tolist(), hits, strict=True):
            self._rows[arming.run, frame] = [t, hit, sent, math.nan]

    def _saved(self, run: int, info: Table) -> None:
        for frame in info["frame"].tolist():
            self._rows[run, frame][-1] = self._world.now()
