"""Five shifts with a move every 2 s: memory, takeovers, restarts and answers, in a young experiment and an old one.

    python -m benchmarks.ledger.many_epochs --folder /dev/shm/young
    python -m benchmarks.ledger.many_epochs --folder /dev/shm/old --past 217600 --like /dev/shm/young

Three etcd members, two each of agents, edge nodes and ledgers, and an API process are real. This program stands in for
the instrument and the centre: it saves made-up frames and outcomes on the edge nodes. The first `--epochs` go by as
fast as results turn final, with `made_up_agent.py` in place of the agents. The agents then take over, and the shift
goes on in real time, with its moves, and is measured. With `--past`, so many epochs come before all that: see
`made_up_history.py`. A folder that holds a shift already is carried on. The counts of a thousand epochs are checked.
"""

import argparse
import asyncio
import json
import secrets
import sys
import time
from contextlib import aclosing, closing, suppress
from pathlib import Path
from urllib.request import urlopen

import msgspec
import numpy as np
import uvloop
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, KnobConfig, StoreConfig
from beamloop.config.members import NEWEST_FORMAT, MemberList
from beamloop.control.epoch_map import EpochMap
from beamloop.control.instrument import KnobReading, Series, serve_counter, serve_knobs
from beamloop.control.log.forgotten import FILE_NAME
from beamloop.control.members.protocol import MembersTold, TellMembers
from beamloop.control.steering import Steering
from beamloop.control.store import open_store
from beamloop.deploy.joining import STAMP_SUFFIX
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError
from beamloop.ledger.publishing import published
from beamloop.model.commands import Command
from beamloop.model.results import Result
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller, Router
from beamloop.science.geometry import tiled_geometry
from beamloop.storage.client import LogClient
from benchmarks.ledger.ledger_rig import CELL, Truth, cpu_s, memory_mb, until
from benchmarks.ledger.made_up_agent import (
    BEGAN_UNIX_S,
    FIRST_COMMAND,
    MOVE_EVERY_S,
    STEADY_S,
    MadeUpAgent,
    patiently,
)
from benchmarks.ledger.made_up_history import STEP, History, original_of

ROLES = "store", "edge", "agent", "ledger", "api"
AHEAD_EPOCHS, EPOCHS_A_STEP = (
    200,
    40,
)  # The detector stays so far ahead of the oldest result that is not final.


class Watcher:
    """Follows the published results, and keeps only what this benchmark asks of them."""

    def __init__(self, past):
        self.head, self.longest_gap_s = None, 0.0
        self.final = past  # All epochs before it have been final.
        self._finals = set()

    async def run(self, store):
        heard_at = time.monotonic()
        async with aclosing(store.watch(published.PREFIX)) as updates:
            async for update in updates:
                for key, value in update.entries.items():
                    is_result = value and key.startswith(published.RESULTS_PREFIX)
                    if is_result and published.decode_result(value).state == "final":
                        self._finals.add(published.epoch_of(key))
                if not (head := update.entries.get(published.HEAD_KEY)):
                    continue
                self.head = published.decode_head(head)
                self.longest_gap_s = max(self.longest_gap_s, time.monotonic() - heard_at)
                heard_at = time.monotonic()
                self.final = max(self.final, self.head.old_before)
                while self.final in self._finals:
                    self._finals.remove(self.final)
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


class Bench:
    def __init__(self, host, cluster, options, supervisor, store, log):
        self.watcher, self.instrument = Watcher(options.past), Instrument(options.rate)
        self._host, self._cluster, self._options, self._supervisor = host, cluster, options, supervisor
        self._store, self._log, self._map = store, log, EpochMap()
        self._truth = Truth(options.seed, options.hits, options.rate)
        self._agent = MadeUpAgent(store, log, options.rate)
        self._url = f"http://{cluster.nodes('api')[0].address}"

    @property
    def pids(self):
        return {name: process.pid for name, process in self._supervisor.processes.items()}

    async def make_up_the_shift(self):
        self._start("store", "agent", "edge")
        following = asyncio.create_task(self._map.follow(self._host, self._store))
        await until(lambda: self._map.current and self._map.current.kind == "steady", 900)
        await self._move(FIRST_COMMAND)
        await until(lambda: self._map.current.kind == "steady" and self._map.current.setting["jet_um"])
        following.cancel()
        await self._kill("agent")
        await self._agent.take_over(self._host, self._cluster.nodes("edge"))
        if self._options.past:
            await self._write_past()
        self._supervisor.start_all(self._cluster.nodes("ledger")[:1])  # The other will copy its checkpoint.
        await self._hurry_to(self._options.past + self._options.epochs)
        self._map = EpochMap()

    async def _write_past(self):
        began, young = time.monotonic(), read_cluster(self._options.like / "cluster.toml")
        (folder := folder_of(self._cluster, "ledger0")).mkdir()
        for stamp in folder_of(self._cluster, "store0").glob(f"*{STAMP_SUFFIX}"):
            (folder / stamp.name).touch()
        history = History(folder_of(young, "ledger0"), self._agent, self._options.past)
        await self._agent.move_to(self._options.past)
        await history.write(folder, self._log)
        print(f"wrote {self._options.past} epochs in {time.monotonic() - began:.0f} s", flush=True)

    async def _hurry_to(self, age):
        """Returns once the ledger has put the old epochs away."""
        agent, ledger, is_told = self._agent, self._cluster.nodes("ledger")[0], False
        while True:
            health = await self._supervisor.health(ledger)
            if health and not is_told:
                with suppress(BeamloopError), closing(Caller(self._host, ledger.address)) as caller:
                    is_told = await caller.call(
                        TellMembers(MemberList(stored_format=NEWEST_FORMAT)), MembersTold, timeout_s=1
                    )
            ahead = self.watcher.final + AHEAD_EPOCHS
            if agent.current < (end := min(agent.current + EPOCHS_A_STEP, age)) <= ahead:
                await self._save(agent.first_frame(agent.current), agent.first_frame(end))
                await agent.move_to(end)
            elif self.watcher.final >= age and health and health.gauges["epochs_in_memory"] < 600:
                return
            await agent.beat()
            await asyncio.sleep(0.05)

    async def go_on_in_real_time(self, tasks):
        """Returns once the agents have read the control log, as they would have done along the way."""
        began = time.monotonic()
        self._start(*ROLES)
        tasks.append(asyncio.create_task(self._map.follow(self._host, self._store)))
        await until(lambda: self._map.watermark, 900)
        self.instrument.go_on_from(frame := self._map.watermark.frame, self._map.current.setting["jet_um"])
        tasks += map(asyncio.create_task, (self._keep_saving(frame), self._keep_moving()))
        files = [folder_of(self._cluster, node.name) / FILE_NAME for node in self._cluster.nodes("agent")]
        await until(lambda: all(file.exists() for file in files), 900)
        await self._until_ready()
        print(f"new agents and a new standby were ready after {time.monotonic() - began:.0f} s", flush=True)

    async def _keep_saving(self, saved):
        while True:
            if (captured := self.instrument.captured) > saved:
                await self._save(saved, saved := captured)
            await asyncio.sleep(0.05)

    async def _save(self, first, end):
        frames = np.arange(first, end)
        hits = frames[self._truth.draw(frames) < 1]
        batches = [self._truth.frames(frames), *([self._truth.outcomes(hits)] if len(hits) else [])]
        await asyncio.gather(*(patiently(self._log.save, records) for records in batches))

    async def _keep_moving(self):
        while True:
            await asyncio.sleep(MOVE_EVERY_S)
            with suppress(BeamloopError):
                await self._move(secrets.token_hex(8))

    async def _move(self, name):
        with closing(Steering(self._host, self._cluster)) as steering:
            current = self._map.current
            await steering.submit(Command(name, current.number, {"jet_um": current.setting["jet_um"] + 1}))

    async def measure(self):
        for _ in range(self._options.restarts):
            await self._time_restart()
            await self._until_ready()
        await asyncio.sleep(self._options.settle)
        await self._time_answers()
        self._say_memory()
        folders = {name: folder_of(self._cluster, name) for name in ("store0", "ledger0", "edge0")}
        sizes = {name: sum(f.stat().st_size for f in folder.rglob("*")) for name, folder in folders.items()}
        sizes["etcd's file"] = sum(file.stat().st_size for file in folders["store0"].rglob("db"))
        print("disks:", ", ".join(f"{name} {size / 1e6:.0f} MB" for name, size in sizes.items()))
        for role in ("ledger", "agent") * 3:
            await self._time_takeover(role)
            await self._until_ready()
            await asyncio.sleep(5)
        await self._check_counts()

    def _start(self, *roles):
        nodes = [node for role in roles for node in self._cluster.nodes(role)]
        self._supervisor.start_all([node for node in nodes if node.name not in self._supervisor.processes])

    async def _kill(self, *roles):
        nodes = [node for role in roles for node in self._cluster.nodes(role)]
        await asyncio.gather(*(self._supervisor.stop(node.name, kill=True) for node in nodes))

    async def _until_ready(self):
        for node in self._cluster.node:
            while not ((health := await self._supervisor.health(node)) and health.ready):
                await asyncio.sleep(0.2)

    def _say_memory(self):
        pids = self.pids
        pids["etcd"] = int(
            Path(f"/proc/{pids['store0']}/task/{pids['store0']}/children").read_text().split()[0]
        )
        used = (f"{name} {memory_mb(pid):.0f} MB" for name, pid in sorted(pids.items()))
        print(f"{self._map.current.number} epochs:", ", ".join(used), flush=True)

    async def _get(self, path):
        def get():
            with urlopen(f"{self._url}/api/v1/{path}", timeout=60) as answer:
                return answer.read()

        return await asyncio.to_thread(get)

    async def _command(self, *words):
        command = [sys.executable, "-m", "beamloop", *words, "--url", self._url]
        process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.DEVNULL)
        if await process.wait() not in (0, 1):  # `status` may have an alarm.
            raise SystemExit(f"{command} failed.")

    async def _until_fresh(self, since):
        """Until a viewer gets a result with frames that were taken after this moment."""
        while True:
            with suppress(OSError):
                age_s = json.loads(await self._get("epochs/current"))["edge"]["age_s"]
                if age_s < min(1, time.monotonic() - since):
                    return
            await asyncio.sleep(0.02)

    async def _time_restart(self):
        await self._kill(*ROLES)
        began = time.monotonic()
        self._start(*ROLES)
        await self._until_fresh(began)
        print(f"every process killed: fresh after {time.monotonic() - began:.1f} s", flush=True)

    async def _time_takeover(self, role):
        healths = [(await self._supervisor.health(node), node.name) for node in self._cluster.nodes(role)]
        leader, began = max(healths, key=lambda pair: pair[0].active)[1], time.monotonic()
        await self._supervisor.stop(leader, kill=True)
        await self._until_fresh(time.monotonic())
        print(f"leading {role} killed: fresh after {time.monotonic() - began:.2f} s", flush=True)
        self._supervisor.start(leader)

    async def _time_answers(self):
        times, random = {}, np.random.default_rng(self._options.seed)
        before, began = {name: cpu_s(pid) for name, pid in self.pids.items()}, time.monotonic()
        self.watcher.longest_gap_s = 0.0
        for _ in range(self._options.rounds):
            newest = max(epoch.number for epoch in self._map.epochs[-5:-1] if epoch.kind == "steady")
            one, other = (
                2 * int(half)
                for half in random.integers(100, (self._options.past + self._options.epochs) // 2 - 300, 2)
            )
            now_unix_s = BEGAN_UNIX_S + newest
            questions = {
                "beamloop status": lambda: self._command("status"),
                "beamloop epochs --last 50": lambda: self._command("epochs", "--last", "50"),
                "beamloop compare": lambda a=one, b=newest: self._command("compare", str(a), str(b)),
                "the newest 100 epochs": "epochs?last=100",
                "100 old epochs": f"epochs?last=100&before={other}",
                "a comparison of two old epochs": f"epochs/{one}/against/{other}",
                "the dashboard's first cards": "cards?last=1500",
                "its timeline": "timeline?seconds=300",
                "its summary": f"epochs/{newest}/summary",
                "the history of all shifts": f"history?from_unix_s={BEGAN_UNIX_S}&to_unix_s={now_unix_s}",
            }
            for name, question in questions.items():
                asked = time.monotonic()
                await (self._get(question) if isinstance(question, str) else question())
                times.setdefault(name, []).append(time.monotonic() - asked)
            await asyncio.sleep(1)
        for name, took_s in times.items():
            print(f"{name}: {1000 * np.median(took_s):.0f} ms (most {1000 * max(took_s):.0f})")
        shares = {
            name: (cpu_s(pid) - before[name]) / (time.monotonic() - began) for name, pid in self.pids.items()
        }
        print("cores:", ", ".join(f"{name} {share:.2f}" for name, share in shares.items()))
        print(f"commits at most {self.watcher.longest_gap_s:.2f} s apart", flush=True)

    async def _check_counts(self):
        for before in np.linspace(100, self.watcher.final, 10, dtype=int).tolist():
            results = msgspec.json.decode(
                await self._get(f"epochs?last=100&before={before}"), type=list[Result]
            )
            if [result.epoch for result in results] != list(range(before - 100, before)):
                raise SystemExit(f"The page before epoch {before} is not whole.")
            for result in results:
                first = result.first_frame
                if result.epoch < self._options.past:
                    first = self._agent.first_frame(original_of(result.epoch))
                end = first + result.end_frame - result.first_frame
                self._truth.check(replace(result, first_frame=first, end_frame=end))
        print("the counts of 1,000 epochs are right", flush=True)


async def run(cluster, options, is_new):
    host, router = host_in(cluster, "bench"), Router()
    with closing(open_store(host, cluster)) as store, closing(LogClient(host, cluster.nodes("edge"))) as log:
        async with Supervisor(options.folder / "cluster.toml") as supervisor:
            bench = Bench(host, cluster, options, supervisor, store, log)
            serve_counter(router, bench.instrument.series, bench.instrument.assign)
            serve_knobs(router, bench.instrument)
            tasks = [asyncio.create_task(bench.watcher.run(store))]
            async with host.listen(cluster.instrument.counter, router):
                if is_new:
                    await bench.make_up_the_shift()
                await bench.go_on_in_real_time(tasks)
                await bench.measure()
            for task in tasks:
                task.cancel()
            if supervisor.crashes:
                raise SystemExit(f"A node crashed: {supervisor.crashes}")


def write_cluster_file(file, rate_hz):
    (file.parent / "detector.geom").write_text(tiled_geometry((256, 256), 0.4, 100.0, 9537.0).text())
    (file.parent / "protein.cell").write_text(CELL)
    address = next(addresses := free_addresses())
    cluster = Cluster(
        DetectorConfig("detector.geom", rate_hz),
        InstrumentConfig(address, address, {"jet_um": KnobConfig((0.0, 1e6))}, counter_lag_s=0.0),
        IndexingConfig("protein.cell"),
        tuple(
            node
            for node in local_nodes({"store": 3, "agent": 2, "edge": 2, "ledger": 2}, addresses, threads=1)
            if node.role in ROLES
        ),
        store=StoreConfig("etcd"),
    )
    write_cluster(cluster, file)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"epochs": 2000, "past": 0, "restarts": 3}
    defaults |= {"rate": 40, "hits": 0.1, "settle": 20.0, "rounds": 7, "seed": 1}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--folder", type=Path, required=True, help="for the nodes' disks")
    parser.add_argument("--like", type=Path, help="the folder of a young experiment, for --past")
    options = parser.parse_args()
    if options.past % STEP or bool(options.past) != bool(options.like):
        parser.error(f"--past goes with --like, and is a multiple of {STEP}")
    options.folder.mkdir(exist_ok=True)
    if is_new := not (file := options.folder / "cluster.toml").exists():
        write_cluster_file(file, options.rate)
    uvloop.run(run(read_cluster(file), options, is_new))


if __name__ == "__main__":
    main()
