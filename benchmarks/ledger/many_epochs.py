"""Five shifts with a move every 2 s: memory, takeovers, restarts and answers, in a young experiment and an old one.

    python -m benchmarks.ledger.many_epochs --folder /dev/shm/young
    python -m benchmarks.ledger.many_epochs --folder /dev/shm/old --past 217600 --like /dev/shm/young

Two edge nodes, two ledgers, an API process and the control store are real. This program stands in for the detector, the
agent and the centre: it saves made-up frames and outcomes on the edge nodes, and writes the epoch map. The first
`--epochs` go by as fast as their results turn final. The shift then goes on in real time, with its moves, and is
measured. With `--past`, so many epochs come before all that: see made_up_history.py. A folder that holds a shift
already is carried on. `--backlog` adds so many epochs without outcomes, and then brings those all at once.
The counts of a thousand epochs are checked against the truth.
"""

import argparse
import asyncio
import json
import shutil
import sys
import time
from contextlib import aclosing, closing, suppress
from multiprocessing import get_context
from pathlib import Path
from urllib.request import urlopen

import msgspec
import numpy as np
import uvloop
from msgspec.structs import replace

from beamloop.config.detector import RECORDS_KEPT_S
from beamloop.config.file import read_cluster
from beamloop.config.members import NEWEST_FORMAT, MemberList
from beamloop.control.epoch_map import WATERMARK_KEY, EpochMap, map_writes
from beamloop.control.lease import Holder, holder_in
from beamloop.control.members.protocol import MembersTold, TellMembers
from beamloop.control.store import open_store
from beamloop.deploy.joining import STAMP_SUFFIX, found_if_alone
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError
from beamloop.ledger.publishing import published
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.results import Result
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller
from beamloop.storage.client import LogClient
from benchmarks.ledger.ledger_rig import Truth, cpu_s, make_cluster, memory_mb, serve_store, until
from benchmarks.ledger.made_up_history import STEP, History, original_of

MOVE_EVERY_S, STEADY_S = 2.0, 1.7
AHEAD_EPOCHS, EPOCHS_A_STEP = (
    200,
    40,
)  # The detector stays so far ahead of the oldest result that is not final.
BEGAN_UNIX_S = 1.8e9


class Watcher:
    """Follows the published results, and keeps only what this benchmark asks of them."""

    def __init__(self):
        self.head, self.final, self.longest_gap_s = (
            None,
            None,
            0.0,
        )  # All epochs before `final` have been final.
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
                self.final = self.head.old_before if self.final is None else self.final
                while self.final in self._finals:
                    self._finals.remove(self.final)
                    self.final += 1


class Beamline:
    """Saves the frames and their outcomes, and then writes the epoch map."""

    def __init__(self, options, watcher):
        self.hurry_to = 0  # An epoch.
        self.shed = None  # While the centre is away, the hits that wait for it.
        self.truth = Truth(options.seed, options.hits, options.rate)
        self._rate_hz, self._watcher = options.rate, watcher

    def first_frame(self, number):
        return round((number // 2 * MOVE_EVERY_S + number % 2 * STEADY_S) * self._rate_hz)

    def epoch(self, number, *, closed):
        first, end = self.first_frame(number), self.first_frame(number + 1) if closed else None
        kind, times = ("steady", "transition")[number % 2], ((first, BEGAN_UNIX_S + first / self._rate_hz),)
        return Epoch(number, kind, 1, first, end, {"jet_um": float((number + 1) // 2)}, frame_times=times)

    async def run(self, store, log):
        stored = await patiently(lambda: store.get(WATERMARK_KEY))
        mark = msgspec.json.decode(stored, type=Watermark) if stored else Watermark(1, 0, 0, 0, 0)
        current, saved, due = (
            int(mark.frame / self._rate_hz / MOVE_EVERY_S) * 2,
            mark.frame,
            float(mark.frame),
        )
        current += self.first_frame(current + 1) <= saved
        ticked = time.monotonic()
        for beat in range(mark.beat + 1, 10**9):
            done = (self._watcher.final or 0) if self.shed is None else self._watcher.head.current.epoch
            ahead = min(self.hurry_to, done + AHEAD_EPOCHS)
            due += self._rate_hz * (time.monotonic() - ticked)
            if ahead >= min(current + EPOCHS_A_STEP, self.hurry_to):
                due = max(due, self.first_frame(min(ahead, current + EPOCHS_A_STEP)))
            ticked, closed = time.monotonic(), []
            frames = np.arange(saved, min(int(due), self.first_frame(current + 100)))
            if len(frames):
                await self._save(log, frames)
                saved = int(frames[-1]) + 1
            while self.first_frame(current + 1) <= saved:
                closed.append(self.epoch(current, closed=True))
                current += 1
            mark = Watermark(1, saved, saved, time.monotonic() - ticked, beat)
            writes = map_writes([*closed, self.epoch(current, closed=False)], mark)
            await patiently(lambda writes=writes: store.commit({}, writes))
            await asyncio.sleep(0.01 if current < self.hurry_to else 0.05)

    async def _save(self, log, frames):
        hits = frames[self.truth.draw(frames) < 1]
        if self.shed is not None:
            self.shed.append(hits)
            hits = hits[:0]
        batches = [self.truth.frames(frames), *([self.truth.outcomes(hits)] if len(hits) else [])]
        await asyncio.gather(*(patiently(lambda records=records: log.save(records)) for records in batches))


async def keep_packing(host, store):
    """As the agent does."""
    known = EpochMap()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(known.follow(host, store))
        while True:
            with suppress(BeamloopError):
                while writes := await known.packing_writes(store, 500):
                    await store.commit({}, writes)
                    await asyncio.sleep(0.01)
            await asyncio.sleep(0.2)


async def keep_telling_the_format(host, cluster):
    """As the agent does."""
    callers = [Caller(host, node.address) for node in cluster.nodes("ledger")]
    while True:
        for caller in callers:
            with suppress(BeamloopError):
                await caller.call(
                    TellMembers(MemberList(stored_format=NEWEST_FORMAT)), MembersTold, timeout_s=1
                )
        await asyncio.sleep(1)


async def patiently(call):
    while True:
        with suppress(BeamloopError):
            return await call()
        await asyncio.sleep(0.1)


class Bench:
    def __init__(self, cluster, options, supervisor):
        self.watcher = Watcher()
        self.beamline = Beamline(options, self.watcher)
        self._cluster, self._options, self._supervisor = cluster, options, supervisor
        self._url = f"http://{cluster.nodes('api')[0].address}"
        self._nodes = [*cluster.nodes("edge"), *cluster.nodes("ledger"), *cluster.nodes("api")]
        self._store = None

    def start_store(self):
        self._store = get_context("spawn").Process(target=serve_store, args=(self._cluster,), daemon=True)
        self._store.start()

    def kill_store(self):
        self._store.kill()
        self._store.join()

    @property
    def pids(self):
        return {name: process.pid for name, process in self._supervisor.processes.items()} | {
            "store": self._store.pid
        }

    async def write_past(self, store, log):
        began, young = time.monotonic(), read_cluster(self._options.like / "cluster.toml")
        self._supervisor.start_all(self._cluster.nodes("edge"))
        (folder := folder_of(self._cluster, "ledger0")).mkdir()
        for stamp in folder_of(self._cluster, "store0").glob(f"*{STAMP_SUFFIX}"):
            (folder / stamp.name).touch()
        await History(folder_of(young, "ledger0"), self.beamline, self._options.past).write(
            folder,
            lambda records: patiently(lambda: log.save(records)),
            lambda writes: patiently(lambda: store.commit({}, writes)),
        )
        shutil.copytree(folder, folder_of(self._cluster, "ledger1"))
        print(f"wrote {self._options.past} epochs in {time.monotonic() - began:.0f} s", flush=True)

    async def grow_to(self, age):
        """With one ledger, since the other can copy its checkpoint."""
        self._start_those_stopped(self._cluster.nodes("ledger")[1:])
        await until(lambda: self.watcher.final is not None, 600)
        began, self.beamline.hurry_to, hurries = time.monotonic(), age, self.watcher.final < age
        while self.watcher.final < age:
            with suppress(TimeoutError):
                await until(lambda: self.watcher.final >= age, 20)
            self._say_memory(f"after {time.monotonic() - began:.0f} s")
        await asyncio.sleep(hurries * (RECORDS_KEPT_S + 10))  # Until the hurried epochs' pixels have expired.
        self._start_those_stopped([])
        await self._until_ready()

    async def time_backlog(self, log):
        """The centre is away for so many epochs, and then answers all of their hits within a few seconds."""
        self.beamline.shed = shed = []
        self.beamline.hurry_to = end = self.watcher.head.current.epoch + self._options.backlog
        await until(lambda: self.watcher.head.current.epoch >= end, 600)
        await asyncio.sleep(RECORDS_KEPT_S + 20)
        self._say_memory("the centre away")
        self.beamline.shed, began, ages_s = None, time.monotonic(), []

        async def answer():
            for hits in np.array_split(np.concatenate(shed), 50):
                await patiently(lambda hits=hits: log.save(self.beamline.truth.outcomes(hits)))
                await asyncio.sleep(0.1)

        answering = asyncio.create_task(answer())
        while self.watcher.final < end:
            ages_s.append(json.loads(await self._get("epochs/current"))["edge"]["age_s"])
            await asyncio.sleep(0.1)
        await answering
        print(
            f"a backlog of {self._options.backlog} epochs: final after {time.monotonic() - began:.0f} s, results fresh "
            f"{np.mean(np.array(ages_s) <= 1):.1%} of the time, and at most {max(ages_s):.2f} s old",
            flush=True,
        )

    async def measure(self, store):
        await self._time_restart(store)
        await self._until_ready()
        await asyncio.sleep(self._options.settle)
        await self._time_answers()
        self._say_memory("running")
        sizes = {name: folder_of(self._cluster, name).rglob("*") for name in ("store0", "ledger0", "edge0")}
        print("disks:", *(f"{n} {sum(f.stat().st_size for f in fs) / 1e6:.0f} MB" for n, fs in sizes.items()))
        for _ in range(3):
            await self._time_takeover()
            await self._until_ready()
            await asyncio.sleep(5)
        await self._check_counts()

    def _start_those_stopped(self, but):
        for node in self._nodes:
            if node not in but and node.name not in self._supervisor.processes:
                self._supervisor.start_all([node])

    async def _until_ready(self):
        for node in self._nodes:
            while not ((health := await self._supervisor.health(node)) and health.ready):
                await asyncio.sleep(0.2)

    def _say_memory(self, when):
        used = (f"{name} {memory_mb(pid):.0f} MB" for name, pid in self.pids.items())
        print(f"{self.watcher.final} epochs, {when}:", ", ".join(used), flush=True)

    async def _get(self, path):
        def get():
            with urlopen(f"{self._url}/api/v1/{path}", timeout=60) as answer:
                return answer.read()

        return await asyncio.to_thread(get)

    async def _command(self, *words):
        command = [sys.executable, "-m", "beamloop", *words, "--url", self._url]
        process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.DEVNULL)
        if await process.wait() not in (0, 1):  # Without an agent, `status` has an alarm.
            raise SystemExit(f"{command} failed.")

    async def _until_fresh(self, since):
        """Until a viewer gets a result with frames that were taken after this moment."""
        while True:
            with suppress(OSError):
                age_s = json.loads(await self._get("epochs/current"))["edge"]["age_s"]
                if age_s < min(1, time.monotonic() - since):
                    return
            await asyncio.sleep(0.02)

    async def _time_restart(self, store):
        await asyncio.gather(*(self._supervisor.stop(node.name, kill=True) for node in self._nodes))
        self.kill_store()
        began = time.monotonic()
        self.start_store()
        self._supervisor.start_all(self._nodes)
        # As an agent does when it opens a store that has restarted: the leases end, terms jump, and the head goes.
        term = holder_in(await patiently(lambda: store.get("lease/ledger"))).term + 10_000
        opening = {
            "lease/ledger": msgspec.json.encode(Holder("nobody", term, 0, 0)),
            published.HEAD_KEY: None,
        }
        await patiently(lambda: store.commit({}, opening))
        await self._until_fresh(began)
        print(f"every process killed: fresh after {time.monotonic() - began:.1f} s", flush=True)

    async def _time_takeover(self):
        leader = next(node for node in self._nodes if node.address == self.watcher.head.ledger)
        began = time.monotonic()
        await self._supervisor.stop(leader.name, kill=True)
        await self._until_fresh(began)
        print(f"leading ledger killed: fresh after {time.monotonic() - began:.2f} s", flush=True)
        self._supervisor.start(leader.name)

    async def _time_answers(self):
        times, random = {}, np.random.default_rng(self._options.seed)
        before, began = {name: cpu_s(pid) for name, pid in self.pids.items()}, time.monotonic()
        self.watcher.longest_gap_s = 0.0
        for _ in range(self._options.rounds):
            newest = self.watcher.head.current.epoch // 2 * 2
            one, other = (2 * int(half) for half in random.integers(100, newest // 2 - 300, 2))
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
                original = original_of(result.epoch) if result.epoch < self._options.past else result.epoch
                epoch = self.beamline.epoch(original, closed=True)
                self.beamline.truth.check(
                    replace(result, first_frame=epoch.first_frame, end_frame=epoch.end_frame)
                )
        print("the counts of 1,000 epochs are right", flush=True)


async def run(cluster, options):
    found_if_alone(cluster, cluster.nodes("store")[0])
    host = host_in(cluster, "bench")
    async with Supervisor(options.folder / "cluster.toml") as supervisor, asyncio.TaskGroup() as group:
        (bench := Bench(cluster, options, supervisor)).start_store()
        with (
            closing(open_store(host, cluster)) as store,
            closing(LogClient(host, cluster.nodes("edge"))) as log,
        ):
            if options.past and not folder_of(cluster, "ledger0").exists():
                await bench.write_past(store, log)
            works = (
                bench.watcher.run(store),
                bench.beamline.run(store, log),
                keep_packing(host, store),
                keep_telling_the_format(host, cluster),
            )
            tasks = [group.create_task(work) for work in works]
            try:
                await bench.grow_to(options.past + options.epochs)
                if options.rounds:
                    await bench.measure(store)
                if options.backlog:
                    await bench.time_backlog(log)
            finally:
                bench.kill_store()
                for task in tasks:
                    task.cancel()
        if supervisor.crashes:
            raise SystemExit(f"A node crashed: {supervisor.crashes}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"epochs": 2000, "past": 0, "backlog": 0}
    defaults |= {"rate": 40, "hits": 0.1, "settle": 20.0, "rounds": 7, "seed": 1}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--folder", type=Path, required=True, help="for the nodes' disks")
    parser.add_argument("--like", type=Path, help="the folder of a young experiment, for --past")
    options = parser.parse_args()
    if options.past % STEP or bool(options.past) != bool(options.like):
        parser.error(f"--past goes with --like, and is a multiple of {STEP}")
    options.folder.mkdir(exist_ok=True)
    if not (file := options.folder / "cluster.toml").exists():
        make_cluster(options.folder, options.rate, edges=2, ledgers=2)
    uvloop.run(run(read_cluster(file), options))


if __name__ == "__main__":
    main()
