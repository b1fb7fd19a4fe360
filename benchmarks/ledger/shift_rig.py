"""A cluster for a shift with a move every 2 s, whose beginning is made up faster than real time.

Three etcd members, two each of agents, edge nodes and ledgers, and an API process are real. This process stands in for
the instrument, and saves made-up frames and outcomes on the edge nodes.
"""

import asyncio
import json
import secrets
import time
from contextlib import aclosing, asynccontextmanager, closing, suppress
from functools import partial
from urllib.request import urlopen

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, KnobConfig, StoreConfig
from beamloop.config.members import NEWEST_FORMAT, MemberList
from beamloop.control.epoch_map import EpochMap
from beamloop.control.instrument import KnobReading, Series, serve_counter, serve_knobs
from beamloop.control.members.protocol import MembersTold, TellMembers
from beamloop.control.steering import Steering
from beamloop.control.store import open_store
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError
from beamloop.ledger.publishing import published
from beamloop.model.commands import Command
from beamloop.net.access import host_in
from beamloop.net.calls import Caller, Router
from beamloop.science.geometry import tiled_geometry
from beamloop.storage.client import LogClient
from benchmarks.ledger.ledger_rig import CELL, Truth, cpu_s, memory_mb, until
from benchmarks.ledger.made_up_agent import (
    FIRST_COMMAND,
    MOVE_EVERY_S,
    STEADY_S,
    MadeUpAgent,
    patiently,
)

ROLES = "store", "edge", "agent", "ledger", "api"
LOOK_EVERY_S, FRESH_S = 0.05, 1.0


class Watcher:
    """Follows the published results, and keeps only what this benchmark asks of them."""

    def __init__(self, past):
        self.head, self.longest_gap_s = None, 0.0
        self.finals = set()  # The epochs that it has seen final.
        self.final = past  # All epochs before it have been final, or are old.

    async def run(self, store):
        heard_at = time.monotonic()
        async with aclosing(store.watch(published.PREFIX)) as updates:
            async for update in updates:
                for key, value in update.entries.items():
                    is_result = value and key.startswith(published.RESULTS_PREFIX)
                    if is_result and published.decode_result(value).state == "final":
                        self.finals.add(published.epoch_of(key))
                if not (head := update.entries.get(published.HEAD_KEY)):
                    continue
                self.head = published.decode_head(head)
                self.longest_gap_s = max(self.longest_gap_s, time.monotonic() - heard_at)
                heard_at = time.monotonic()
                self.final = max(self.final, self.head.old_before)
                while self.final in self.finals:
                    self.final += 1


class Instrument:
    """A detector's counter and one knob."""

    def __init__(self, rate_hz):
        self._rate_hz, self._run, self._moves, self._arrives_at = rate_hz, None, 0, 0.0
        self.go_on_from(0, 0.0)

    def go_on_from(self, frame, position):
        self._armed_at, self._position = time.monotonic() - frame / self._rate_hz, position

    @property
    def captured(self):
        return int((time.monotonic() - self._armed_at) * self._rate_hz) + 1

    def series(self):
        return [Series("only", 0, self.captured, self._run, recorded=True)]

    def assign(self, _, run):
        self._run = run

    def read(self):
        return KnobReading({"jet_um": self._position}, time.monotonic() < self._arrives_at, str(self._moves))

    def move(self, _, targets):
        self._position, self._moves = targets["jet_um"], self._moves + 1
        self._arrives_at = time.monotonic() + MOVE_EVERY_S - STEADY_S

    def stop(self, _):
        self._arrives_at = 0.0


class ShiftRig:
    move_every_s = MOVE_EVERY_S

    def __init__(self, host, cluster, options, supervisor, store, log, past):
        self.watcher, self.instrument = Watcher(past), Instrument(options.rate)
        self._host, self.cluster, self.options, self.supervisor = host, cluster, options, supervisor
        self._store, self.log, self.map = store, log, EpochMap()
        self.truth = Truth(options.seed, options.hits, options.rate)
        self.agent = MadeUpAgent(store, log, options.rate)
        self.tasks = [asyncio.create_task(self.watcher.run(store))]
        self.url = f"http://{cluster.nodes('api')[0].address}"

    @property
    def pids(self):
        return {name: process.pid for name, process in self.supervisor.processes.items()}

    async def replace_the_agents(self):
        """Lets a real agent make one move, from which `MadeUpAgent` learns, and then ends the real ones."""
        self.start("store", "agent", "edge")
        following = asyncio.create_task(self.map.follow(self._host, self._store))
        await until(lambda: self.map.current and self.map.current.kind == "steady", 900)
        await self._move(FIRST_COMMAND)
        await until(lambda: self.map.current.kind == "steady" and self.map.current.setting["jet_um"])
        following.cancel()
        self.truth.reduction = self.map.current.reduction
        await self.kill("agent")
        await self.agent.take_over(self._host, self.cluster.nodes("edge"))

    async def allow_the_newest_format(self, *ledgers):
        """The agents would tell them so."""
        for ledger in ledgers:
            with closing(Caller(self._host, ledger.address)) as caller:
                tell = partial(caller.call, timeout_s=1)
                await patiently(tell, TellMembers(MemberList(stored_format=NEWEST_FORMAT)), MembersTold)

    async def make_up_epochs_until(self, end):
        await self.save(self.agent.first_frame(self.agent.current), self.agent.first_frame(end))
        await self.agent.move_to(end)

    async def go_on_in_real_time(self):
        began, self.map = time.monotonic(), EpochMap()
        self.start(*ROLES)
        self.tasks.append(asyncio.create_task(self.map.follow(self._host, self._store)))
        await until(lambda: self.map.watermark, 900)
        self.truth.reduction = self.map.current.reduction
        self.instrument.go_on_from(frame := self.map.watermark.frame, self.map.current.setting["jet_um"])
        unsaved = max(
            frame - self.options.rate, 0
        )  # An earlier run may have ended before it saved its last frames.
        self.tasks += map(asyncio.create_task, (self._keep_saving(unsaved), self._keep_moving()))
        await self.until_ready()
        print(f"every node was ready after {time.monotonic() - began:.0f} s", flush=True)

    async def _keep_saving(self, saved):
        while True:
            if (captured := self.instrument.captured) > saved:
                await self.save(saved, saved := captured)
            await asyncio.sleep(0.05)

    async def save(self, first, end):
        frames = np.arange(first, end)
        hits = frames[self.truth.draw(frames) < 1]
        batches = [self.truth.frames(frames), *([self.truth.outcomes(hits)] if len(hits) else [])]
        await asyncio.gather(*(patiently(self.log.save, records) for records in batches))

    async def _keep_moving(self):
        while True:
            await asyncio.sleep(self.move_every_s)
            with suppress(BeamloopError):
                await self._move(secrets.token_hex(8))

    async def _move(self, name):
        with closing(Steering(self._host, self.cluster)) as steering:
            current = self.map.current
            await steering.submit(Command(name, current.number, {"jet_um": current.setting["jet_um"] + 1}))

    def start(self, *roles):
        nodes = [node for role in roles for node in self.cluster.nodes(role)]
        self.supervisor.start_all([node for node in nodes if node.name not in self.supervisor.processes])

    async def kill(self, *roles):
        nodes = [node for role in roles for node in self.cluster.nodes(role)]
        await asyncio.gather(*(self.supervisor.stop(node.name, kill=True) for node in nodes))

    async def until_ready(self):
        for node in (node for node in self.cluster.node if node.role in ROLES):
            while not ((health := await self.supervisor.health(node)) and health.ready):
                await asyncio.sleep(0.2)

    async def get(self, path):
        def get():
            with urlopen(f"{self.url}/api/v1/{path}", timeout=60) as answer:
                return answer.read()

        return await asyncio.to_thread(get)

    async def watch(self, what, has_ended):
        """Looks at the current result as a viewer does. A look counts for the time until the next one."""
        ledgers = {node.name: self.pids[node.name] for node in self.cluster.nodes("ledger")}
        before = {name: cpu_s(pid) for name, pid in ledgers.items()}
        times, ages_s, leaders = [time.monotonic()], [], set()
        while not has_ended(times[-1] - times[0]):
            try:
                age_s = json.loads(await self.get("epochs/current"))["edge"]["age_s"]
            except OSError:
                age_s = np.inf
            await asyncio.sleep(LOOK_EVERY_S)
            times.append(time.monotonic())
            ages_s.append(age_s + times[-1] - times[-2])
            leaders.add(self.watcher.head.ledger)
        took_s = times[-1] - times[0]
        fresh = np.average(np.less_equal(ages_s, FRESH_S), weights=np.diff(times))
        used = (
            f"{(cpu_s(pid) - before[name]) / took_s:.2f} cores and {memory_mb(pid):.0f} MB"
            for name, pid in ledgers.items()
        )
        print(
            f"{what}, {took_s:.0f} s: fresh {fresh:.1%} of the time; age {np.median(ages_s):.2f} s in the median, "
            f"and at most {max(ages_s):.2f} s; {len(leaders)} of the ledgers led; they took {', '.join(used)}",
            flush=True,
        )


@asynccontextmanager
async def running_shift(rig_class, file, options, past=0):
    """Gives a `ShiftRig` of this class. No node has been started yet."""
    cluster, router = read_cluster(file), Router()
    host = host_in(cluster, "bench")
    with closing(open_store(host, cluster)) as store, closing(LogClient(host, cluster.nodes("edge"))) as log:
        async with Supervisor(file) as supervisor:
            rig = rig_class(host, cluster, options, supervisor, store, log, past)
            serve_counter(router, rig.instrument.series, rig.instrument.assign)
            serve_knobs(router, rig.instrument)
            async with host.listen(cluster.instrument.counter, router):
                yield rig
            for task in rig.tasks:
                task.cancel()
            if supervisor.crashes:
                raise SystemExit(f"A node crashed: {supervisor.crashes}")


def write_cluster_file(file, rate_hz, store, workers=0):
    """With `workers`, which have a slot each, the cluster has a broker too."""
    counts = {"store": 3 if store == "etcd" else 1, "agent": 2, "edge": 2, "ledger": 2, "worker": workers}
    (file.parent / "detector.geom").write_text(tiled_geometry((256, 256), 0.4, 100.0, 9537.0).text())
    (file.parent / "protein.cell").write_text(CELL)
    address = next(addresses := free_addresses())
    cluster = Cluster(
        DetectorConfig("detector.geom", rate_hz),
        InstrumentConfig(
            address, address, {"jet_um": KnobConfig((0.0, 1e6))}, readback_lag_s=0.0, counter_lag_s=0.0
        ),
        IndexingConfig("protein.cell"),
        local_nodes(counts, addresses, threads=1),
        store=StoreConfig(store),
    )
    write_cluster(cluster, file)
