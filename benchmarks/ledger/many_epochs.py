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
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import uvloop
from msgspec.structs import replace

from beamloop.config.file import read_cluster
from beamloop.control.log.forgotten import FILE_NAME
from beamloop.deploy.joining import STAMP_SUFFIX
from beamloop.model.results import Result
from beamloop.net.access import folder_of
from benchmarks.ledger.ledger_rig import cpu_s, memory_mb, until
from benchmarks.ledger.made_up_agent import (
    BEGAN_UNIX_S,
)
from benchmarks.ledger.made_up_history import STEP, History, original_of
from benchmarks.ledger.shift_rig import ROLES, ShiftRig, running_shift, write_cluster_file

EPOCHS_A_STEP = 40
AHEAD_EPOCHS = 200  # The detector stays so far ahead of the oldest result that is not final.


class ManyEpochs(ShiftRig):
    async def make_up_the_shift(self):
        await self.replace_the_agents()
        if self.options.past:
            await self._write_past()
        self.supervisor.start_all(self.cluster.nodes("ledger")[:1])  # The other will copy its checkpoint.
        await self._hurry_to(self.options.past + self.options.epochs)

    async def _write_past(self):
        began = time.monotonic()
        (folder := folder_of(self.cluster, "ledger0")).mkdir()
        for stamp in folder_of(self.cluster, "store0").glob(f"*{STAMP_SUFFIX}"):
            (folder / stamp.name).touch()
        await self.agent.move_to(self.options.past)
        young = read_cluster(self.options.like / "cluster.toml")
        history = History(folder_of(young, "ledger0"), self.agent, self.options.past)
        await history.write(folder, self.log)
        print(f"wrote {self.options.past} epochs in {time.monotonic() - began:.0f} s", flush=True)

    async def _hurry_to(self, age):
        """Returns once the ledger has put the old epochs away."""
        agent, ledger = self.agent, self.cluster.nodes("ledger")[0]
        await self.allow_the_newest_format(ledger)
        while True:
            health = await self.supervisor.health(ledger)
            ahead = self.watcher.final + AHEAD_EPOCHS
            if agent.current < (end := min(agent.current + EPOCHS_A_STEP, age)) <= ahead:
                await self.make_up_epochs_until(end)
            elif self.watcher.final >= age and health and health.gauges["epochs_in_memory"] < 600:
                return
            await agent.beat()
            await asyncio.sleep(0.05)

    async def measure(self):
        # The agents' disks were empty. Once they have summed up the control log, they are as if they had run all along.
        files = [folder_of(self.cluster, node.name) / FILE_NAME for node in self.cluster.nodes("agent")]
        await until(lambda: all(file.exists() for file in files), 900)
        for _ in range(self.options.restarts):
            await self._time_restart()
            await self.until_ready()
        await asyncio.sleep(self.options.settle)
        await self._time_answers()
        self._say_memory()
        folders = {name: folder_of(self.cluster, name) for name in ("store0", "ledger0", "edge0")}
        sizes = {name: sum(f.stat().st_size for f in folder.rglob("*")) for name, folder in folders.items()}
        sizes["etcd's file"] = sum(file.stat().st_size for file in folders["store0"].rglob("db"))
        print("disks:", ", ".join(f"{name} {size / 1e6:.0f} MB" for name, size in sizes.items()))
        for role in ("ledger", "agent") * 3:
            await self._time_takeover(role)
            await self.until_ready()
            await asyncio.sleep(5)
        await self._check_counts()

    def _say_memory(self):
        pids = self.pids
        if self.cluster.store.kind == "etcd":
            children = Path(f"/proc/{pids['store0']}/task/{pids['store0']}/children").read_text().split()
            pids["etcd"] = int(children[0])
        used = (f"{name} {memory_mb(pid):.0f} MB" for name, pid in sorted(pids.items()))
        print(f"{self.map.current.number} epochs:", ", ".join(used), flush=True)

    async def _command(self, *words):
        command = [sys.executable, "-m", "beamloop", *words, "--url", self.url]
        process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.DEVNULL)
        if await process.wait() not in (0, 1):  # `status` may have an alarm.
            raise SystemExit(f"{command} failed.")

    async def _until_fresh(self, since):
        """Until a viewer gets a result with frames that were taken after this moment."""
        while True:
            with suppress(OSError):
                age_s = json.loads(await self.get("epochs/current"))["edge"]["age_s"]
                if age_s < min(1, time.monotonic() - since):
                    return
            await asyncio.sleep(0.02)

    async def _time_restart(self):
        await self.kill(*ROLES)
        began = time.monotonic()
        self.start(*ROLES)
        await self._until_fresh(began)
        print(f"every process killed: fresh after {time.monotonic() - began:.1f} s", flush=True)

    async def _time_takeover(self, role):
        healths = [(await self.supervisor.health(node), node.name) for node in self.cluster.nodes(role)]
        leader, began = max(healths, key=lambda pair: pair[0].active)[1], time.monotonic()
        await self.supervisor.stop(leader, kill=True)
        await self._until_fresh(time.monotonic())
        print(f"leading {role} killed: fresh after {time.monotonic() - began:.2f} s", flush=True)
        self.supervisor.start(leader)

    async def _time_answers(self):
        times, random = {}, np.random.default_rng(self.options.seed)
        before, began = {name: cpu_s(pid) for name, pid in self.pids.items()}, time.monotonic()
        self.watcher.longest_gap_s = 0.0
        for _ in range(self.options.rounds):
            newest = max(epoch.number for epoch in self.map.epochs[-5:-1] if epoch.kind == "steady")
            one, other = (
                2 * int(half)
                for half in random.integers(100, (self.options.past + self.options.epochs) // 2 - 300, 2)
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
                await (self.get(question) if isinstance(question, str) else question())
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
                await self.get(f"epochs?last=100&before={before}"), type=list[Result]
            )
            if [result.epoch for result in results] != list(range(before - 100, before)):
                raise SystemExit(f"The page before epoch {before} is not whole.")
            for result in results:
                first = result.first_frame
                if result.epoch < self.options.past:
                    first = self.agent.first_frame(original_of(result.epoch))
                end = first + result.end_frame - result.first_frame
                self.truth.check(replace(result, first_frame=first, end_frame=end))
        print("the counts of 1,000 epochs are right", flush=True)


async def run(file, options, is_new):
    async with running_shift(ManyEpochs, file, options, options.past) as shift:
        if is_new:
            await shift.make_up_the_shift()
        await shift.go_on_in_real_time()
        await shift.measure()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"epochs": 2000, "past": 0, "restarts": 3, "store": "etcd"}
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
        write_cluster_file(file, options.rate, options.store)
    uvloop.run(run(file, options, is_new))


if __name__ == "__main__":
    main()
