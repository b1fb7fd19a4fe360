"""A store, agents and an instrument under virtual time. The instrument remembers the truth about every frame."""

import asyncio
import itertools
import math
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass

import msgspec
import numpy as np
import pytest

from beamloop.archive import node as archive
from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control import agent_node
from beamloop.control.epoch_map import EpochMap
from beamloop.control.instrument import KnobReading, Series, serve_counter, serve_knobs
from beamloop.control.log.watermarks import WatermarkReplica
from beamloop.control.steering import PREFIX, Steering, read_decision
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.model.commands import Command, Decision
from beamloop.net.calls import Router
from beamloop.net.health import Health, answer_health
from beamloop.sim.store import run_store
from beamloop.sim.virtual import World
from beamloop.storage.client import LogClient
from beamloop.storage.service import Storage
from tests.ledger.hutch import frame_records

RATE_HZ = 10_000
LANE_PERIOD_S = 0.05
START = {"jet_um": 0.0, "dilution": 4.0, "sample": "lysozyme"}

# A live series' watermark also waits for saved frames, so a limit on its delay grows by the lane's period.
RECORDED_AND_LIVE = pytest.mark.parametrize(("recorded", "unsaved_s"), [(True, 0.0), (False, LANE_PERIOD_S)])


@dataclass
class Motion:
    knob: str
    began: float
    ended: float
    source: float | str
    target: float | str

    def value(self, time):
        if time >= self.ended:
            return self.target
        if isinstance(self.source, str):
            return self.source
        return self.source + (self.target - self.source) * (time - self.began) / (self.ended - self.began)


@dataclass
class Arming:
    began: float = math.inf
    ended: float = math.inf
    run: int | None = None

    def captured(self, time):
        return (
            max(0, math.ceil((min(time, self.ended) - self.began) * RATE_HZ)) if self.began < math.inf else 0
        )


class Instrument:
    """Each reading is late by a random part of its declared lag."""

    def __init__(self, world, config):
        self.world, self.config = world, config
        self.motions, self.armings, self.actuations = [], [Arming()], []
        self.move_s, self.stalls_at = 0.3, None
        self.own_stamps = True  # Otherwise all knobs share one.
        self.edges, self.recorded = (), False
        self.extra = lambda series: series

    async def serve(self, host):
        router = Router()
        serve_counter(router, lambda: [*map(self.extra, self.series())], self.assign, self.edges)
        serve_knobs(router, self)
        async with host.listen("instrument:1", router):
            await asyncio.Future()

    def series(self):
        time = self.world.now() - self.world.random.uniform(0, self.config.counter_lag_s)
        return [
            Series(
                str(index),
                0,
                arming.captured(time if arming is self.armings[-1] else math.inf),
                arming.run,
                arming.ended <= time,
                recorded=self.recorded,
            )
            for index, arming in enumerate(self.armings)
        ]

    def assign(self, series, run):
        arming = self.armings[int(series)]
        arming.run, arming.began = run, min(arming.began, self.world.now())

    def end(self):
        self.armings[-1].ended = min(self.armings[-1].ended, self.world.now())

    def restart(self, gap_s=0.0):
        self.end()
        self.armings.append(Arming(began=self.world.now() + gap_s))

    def values(self, time):
        return START | {motion.knob: motion.value(time) for motion in self.motions if motion.began <= time}

    def readback_time(self):
        return self.world.now() - self.world.random.uniform(0, self.config.readback_lag_s)

    def read(self):
        time = self.readback_time()
        begun = [motion for motion in self.motions if motion.began <= time]
        values, moving = self.values(time), any(time < motion.ended for motion in begun)
        starts = Counter(motion.knob for motion in begun)
        stamps = {knob: str(starts[knob]) for knob in values if self.own_stamps}
        return KnobReading(values, moving, str(len(begun)), stamps=stamps)

    def move(self, command, targets):
        self.actuations.append((command, targets))
        for knob, target in targets.items():
            self.turn(knob, target if self.stalls_at is None else self.stalls_at)

    def stop(self, command):
        self._halt(command, self.config.knobs)

    def stop_knobs(self, command, knobs):
        self._halt(command, knobs)

    def _halt(self, command, knobs):
        self.actuations.append((command, {}))
        now = self.world.now()
        for motion in self.motions:
            if motion.knob in knobs and motion.ended > now:
                motion.target, motion.ended = motion.value(now), now

    def turn(self, knob, target):
        now = self.world.now()
        self.motions.append(Motion(knob, now, now + self.move_s, self.values(now)[knob], target))

    def effective_at(self, motion):
        return motion.ended + self.config.knobs[motion.knob].declared_lag_s


class Bench:
    def __init__(
        self, seed=0, agents=2, edges=3, more_knobs=None, archives=0, lane=True, recorded=False, **instrument
    ):
        """Without a `lane` no frame is saved, so no steady epoch takes one while its series lasts.

        A `recorded` series has no lane either, but is counted all the same. That leaves only the agent's own delays,
        and suits tests that save frames of their own under other numbers.
        """
        instrument = {"counter_lag_s": 0.0} | instrument
        knobs = {
            "jet_um": KnobConfig((-200.0, 200.0)),
            "dilution": KnobConfig((0.1, 64.0), lag_s=0.2),
            "sample": KnobConfig(lag_s=0.5),
        } | (more_knobs or {})
        config = InstrumentConfig(
            "instrument:1", "instrument:1", knobs, **{"readback_lag_s": 0.0, **instrument}
        )
        nodes = [Node("store0", "store", "store0:1")]
        nodes += [Node(f"agent{n}", "agent", f"agent{n}:1") for n in range(agents)]
        nodes += [Node(f"edge{n}", "edge", f"edge{n}:1") for n in range(edges)]
        nodes += [Node(f"archive{n}", "archive", f"archive{n}:1") for n in range(archives)]
        self.cluster = Cluster(DetectorConfig("g", RATE_HZ), config, IndexingConfig("c"), tuple(nodes))
        self.world = World(seed)
        self.instrument = Instrument(self.world, config)
        self.instrument.recorded = recorded
        self.map = EpochMap()
        self.final_ends = {}
        self._ids, self._has_lane = 0, lane and not recorded

    def run(self, story):
        """Tell the story once the first steady epoch is open, then compare the map with the truth."""

        async def whole():
            self.start()
            await self.until(lambda: self.map.current and self.map.current.kind == "steady")
            await story()
            self.check()

        self.world.run(whole())

    def start(self):
        programs = {"store": run_store, "agent": agent_node.run, "edge": self.edge, "archive": archive.run}
        for node in self.cluster.node:
            self.world.start(node.name, lambda host, node=node: programs[node.role](host, self.cluster, node))
        self.instrument.edges = self.cluster.nodes("edge")
        self.world.start("instrument", self.instrument.serve)
        if self._has_lane:
            self.start_lane()
        client = self.world.host("client")
        self.store, self.steering = open_store(client, self.cluster), Steering(client, self.cluster)
        client.spawn(self.map.follow(client, self.store, self._watch_ends))

    def start_lane(self):
        self.world.kill("lane")
        self.world.start("lane", self._keep_saving)

    def taken(self):
        """The newest series' run, how many frames it has, and the timestamp of the last."""
        arming = self.instrument.armings[-1]
        captured = arming.captured(self.world.now())
        return arming.run, captured, (captured - 1) / RATE_HZ

    async def _keep_saving(self, host):
        """Twenty times a second it saves the newest frame."""
        log, saved = LogClient(host, self.cluster.nodes("edge")), None
        while True:
            await asyncio.sleep(LANE_PERIOD_S)
            run, captured, time_s = self.taken()
            if run and captured and saved != (run, captured):
                records = frame_records(np.array([captured - 1]), run, hit=False)
                records.rows["time_s"] = time_s
                with suppress(Unreachable):
                    await log.save(records)
                    saved = run, captured

    async def edge(self, host, cluster, node):
        storage = Storage(host, node, cluster.nodes("edge"))
        WatermarkReplica(host, storage.router)
        answer_health(storage.router, Health)
        await storage.run()

    async def until(self, condition, within_s=30):
        async with asyncio.timeout(within_s):
            while not condition():
                await asyncio.sleep(0.002)

    async def settled(self, after):
        await self.until(lambda: self.map.current.number > after and self.map.current.kind == "steady")
        return self.map.current

    def command(self, **fields):
        self._ids += 1
        return Command(**{"id": f"c{self._ids}", "epoch": self.map.current.number} | fields)

    async def send(self, **fields):
        return await self.steering.submit(self.command(**fields), "tester")

    async def change(self, **fields):
        epoch = self.map.current.number
        reply = await self.send(**fields)
        assert reply.status == "accepted", reply
        return await self.settled(epoch)

    async def decision(self, command_id):
        return await read_decision(self.store, command_id)

    async def active_agent(self):
        return msgspec.json.decode(await self.store.get("lease/agent"))["node"]

    def times(self, epoch):
        """When its first and its last final frame were captured."""
        began = next(arming.began for arming in self.instrument.armings if arming.run == epoch.run)
        return began + epoch.first_frame / RATE_HZ, began + (self.map.final_end(epoch) - 1) / RATE_HZ

    def _watch_ends(self, _):
        for epoch in self.map.epochs[-12:]:
            assert self.map.final_end(epoch) >= self.final_ends.get(epoch.number, 0), epoch
            self.final_ends[epoch.number] = self.map.final_end(epoch)

    def check(self):
        epochs, instrument = self.map.epochs, self.instrument
        for earlier, later in itertools.pairwise(epochs):
            if earlier.run == later.run:
                assert earlier.end_frame == later.first_frame
            else:
                arming = next(arming for arming in instrument.armings if arming.run == earlier.run)
                assert (earlier.end_frame, later.first_frame) == (arming.captured(math.inf), 0)
        for epoch in epochs:
            if epoch.kind == "steady" and self.map.final_end(epoch) > epoch.first_frame:
                first, last = self.times(epoch)
                for motion in instrument.motions:
                    assert last < motion.began or first >= instrument.effective_at(motion), (epoch, motion)
                for knob, value in instrument.values(first).items():
                    assert value == epoch.setting[knob] or abs(value - epoch.setting[knob]) <= 0.001
        commands = [command for command, targets in instrument.actuations if targets]
        assert len(commands) == len(set(commands))


async def read_decisions(store):
    """The log of commands, rejected ones included, in the order in which they were decided."""
    decisions = [msgspec.json.decode(entry, type=Decision) for entry in (await store.scan(PREFIX)).values()]
    return sorted(decisions, key=lambda decision: decision.number)
