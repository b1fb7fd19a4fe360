"""A shift with a move every 2 s: memory, takeovers, and how long people wait for the page and the best setting.

    python -m benchmarks.ledger.many_epochs --epochs 43000 --folder /dev/shm/shift

Two ledgers, an API process and the store are real. The edge logs are the stand-ins of made_up_log.py, and this program
writes the map. The shift goes by as fast as its results turn final, and then goes on in real time, with its moves.
It is cut short after `--within` seconds. A folder that holds a shift already is carried on.
Every epoch's counts are checked against the truth.
"""

import argparse
import asyncio
import json
import multiprocessing
import sys
import time
from contextlib import closing, suppress
from pathlib import Path
from urllib.request import urlopen

import msgspec
import numpy as np
import uvloop

from beamloop.config.file import read_cluster
from beamloop.control.epoch_map import WATERMARK_KEY, map_writes
from beamloop.control.store import open_store
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import Unreachable
from beamloop.model.epochs import Epoch, Watermark
from beamloop.net.access import host_in
from benchmarks.ledger.ledger_rig import Truth, Watcher, cpu_s, helpers, make_cluster, memory_mb, until
from benchmarks.ledger.made_up_log import Shift, serve_log

MOVE_EVERY_S, STEADY_S = 2.0, 1.7
AHEAD_EPOCHS = 200  # The detector stays so far ahead of the oldest result that is not final.
BEGAN_UNIX_S = 1.8e9


class Beamline:
    """Writes the epoch map, and tells the logs how many frames they hold."""

    def __init__(self, options, saved, watcher):
        self.final = 0  # The epochs before this one have final results.
        self._options, self._saved, self._watcher = options, saved, watcher

    def first_frame(self, number):
        return round((number // 2 * MOVE_EVERY_S + number % 2 * STEADY_S) * self._options.rate)

    def epoch(self, number, *, closed):
        first, end = self.first_frame(number), self.first_frame(number + 1) if closed else None
        kind, times = (
            ("steady", "transition")[number % 2],
            ((first, BEGAN_UNIX_S + first / self._options.rate),),
        )
        return Epoch(number, kind, 1, first, end, {"jet_um": float((number + 1) // 2)}, frame_times=times)

    async def run(self, store, mark):
        options, step, ticked = self._options, Shift(self._options).batch_frames, time.monotonic()
        current, captured = max(int(mark.frame / options.rate / MOVE_EVERY_S) * 2, 0), mark.frame
        current += self.first_frame(current + 1) <= captured
        for beat in range(mark.beat + 1, 10**9):
            while self._watcher.is_final(self.final):
                self.final += 1
            ahead = self.first_frame(min(options.epochs, self.final + AHEAD_EPOCHS, current + 20))
            captured = max(ahead, captured + round(options.rate * (time.monotonic() - ticked)))
            self._saved.value, ticked, closed = captured // step * step, time.monotonic(), []
            while self.first_frame(current + 1) <= captured:
                closed.append(self.epoch(current, closed=True))
                current += 1
            epochs = [*closed, self.epoch(current, closed=False)]
            writes = map_writes(epochs, Watermark(1, captured, captured, 0, beat))
            await patiently(lambda writes=writes: store.commit({}, writes))
            await asyncio.sleep(0.02 if current < options.epochs else 0.05)


async def patiently(call):
    while True:
        with suppress(Unreachable):
            return await call()
        await asyncio.sleep(0.1)


def timed_get(url):
    began = time.monotonic()
    try:
        with urlopen(url, timeout=60) as answer:
            body = answer.read()
    except OSError as error:
        print(url, error)
        body = b""
    return time.monotonic() - began, body


async def time_page(url, watcher, pids, seconds):
    """Open the page, and then ask each second for what it asks."""
    api = f"{url}/api/v1"
    took_s, body = await asyncio.to_thread(timed_get, f"{api}/cards")
    print(f"all cards: {took_s:.2f} s, {len(body) / 1e6:.0f} MB")
    times, version, before = {}, watcher.head.version, {name: cpu_s(pid) for name, pid in pids.items()}
    began, watcher.longest_gap_s = time.monotonic(), 0.0
    while time.monotonic() < began + seconds:
        epoch, since, version = watcher.current.epoch // 2 * 2, version, watcher.head.version
        paths = {
            "cards": f"cards?since={since}",
            "timeline": "timeline?seconds=300",
            "history": f"history?from_unix_s={BEGAN_UNIX_S + epoch - 300}&to_unix_s={BEGAN_UNIX_S + epoch}",
            "summary": f"epochs/{epoch}/summary",
        }
        for name, path in paths.items():
            took_s, body = await asyncio.to_thread(timed_get, f"{api}/{path}")
            times.setdefault(name, []).append(took_s)
        await asyncio.sleep(1)
    shares = {name: (cpu_s(pid) - before[name]) / (time.monotonic() - began) for name, pid in pids.items()}
    print(*(f"{name} {np.median(its):.3f} s (most {max(its):.3f})" for name, its in times.items()), sep=", ")
    print("cores:", ", ".join(f"{name} {share:.2f}" for name, share in shares.items()))
    print(
        f"commits at most {watcher.longest_gap_s:.2f} s apart; best epoch {body and json.loads(body)['best_epoch']}"
    )


async def time_epochs_command(url):
    for more in ([], ["--last", "50"]):
        began, command = time.monotonic(), ["-m", "beamloop", "epochs", "--url", url, *more]
        process = await asyncio.create_subprocess_exec(
            sys.executable, *command, stdout=asyncio.subprocess.PIPE
        )
        lines = (await process.communicate())[0].count(b"\n")
        print(" ".join(["epochs", *more]) + f": {time.monotonic() - began:.2f} s, {lines} lines")


async def time_takeover(supervisor, cluster, watcher):
    leader = next(node for node in cluster.nodes("ledger") if node.address == watcher.head.ledger)
    began = time.monotonic()
    await supervisor.stop(leader.name, kill=True)
    await until(lambda: watcher.head.ledger != leader.address and not watcher.current.edge.stale)
    print(f"leader killed: fresh after {time.monotonic() - began:.2f} s", end="", flush=True)
    await until(lambda: watcher.current.best_epoch is not None)
    print(f", names a best setting after {time.monotonic() - began:.2f} s")


async def measure(cluster, options, saved, store_pid):
    watcher, host, api = Watcher(), host_in(cluster, "bench"), cluster.nodes("api")[0]
    beamline = Beamline(options, saved, watcher)
    async with Supervisor(options.folder / "cluster.toml") as supervisor, asyncio.TaskGroup() as group:
        with closing(open_store(host, cluster)) as store:
            stored = await patiently(lambda: store.get(WATERMARK_KEY))
            mark = msgspec.json.decode(stored, type=Watermark) if stored else Watermark(1, 0, 0, 0, 0)
            tasks = [group.create_task(watcher.run(store)), group.create_task(beamline.run(store, mark))]
            supervisor.start_all([*cluster.nodes("ledger"), api])
            pids = {name: it.pid for name, it in supervisor.processes.items()} | {"store": store_pid}
            began = time.monotonic()

            def report():
                used = (f"{name} {memory_mb(pid):.0f} MB, {cpu_s(pid):.0f} s" for name, pid in pids.items())
                print(
                    f"{beamline.final} epochs after {time.monotonic() - began:.0f} s:",
                    "; ".join(used),
                    flush=True,
                )

            with suppress(TimeoutError):
                for end in range(options.epochs // 20, options.epochs + 1, options.epochs // 20):
                    if beamline.first_frame(end) > mark.frame:
                        await until(
                            lambda end=end: beamline.final >= end, began + options.within - time.monotonic()
                        )
                        report()
            options.epochs = beamline.final
            for node in cluster.nodes("ledger"):
                while not ((health := await supervisor.health(node)) and health.ready):
                    await asyncio.sleep(0.2)
            report()
            await asyncio.sleep(options.settle)
            await time_page(f"http://{api.address}", watcher, pids, options.seconds)
            await time_epochs_command(f"http://{api.address}")
            report()
            await time_takeover(supervisor, cluster, watcher)
            for task in tasks:
                task.cancel()
        if supervisor.crashes:
            raise SystemExit(f"A node crashed: {supervisor.crashes}")
    truth = Truth(options.seed, options.hits, options.rate)
    for number in range(beamline.final):
        truth.check(watcher.results[number])
    print(f"the counts of all {beamline.final} final epochs are right")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {
        "epochs": 43_000,
        "rate": 500,
        "hits": 0.1,
        "settle": 10.0,
        "seconds": 20.0,
        "seed": 1,
        "within": 3600.0,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.set_defaults(answered=1.0)
    parser.add_argument("--folder", type=Path, required=True, help="for the nodes' disks")
    options, saved = parser.parse_args(), multiprocessing.Value("q", 0)
    options.folder.mkdir(exist_ok=True)
    if not (file := options.folder / "cluster.toml").exists():
        make_cluster(options.folder, options.rate, edges=2, ledgers=2)
    cluster = read_cluster(file)
    logs = [(serve_log, cluster, node, options, saved) for node in cluster.nodes("edge")]
    with helpers(cluster, *logs) as store_pid:
        uvloop.run(measure(cluster, options, saved, store_pid))


if __name__ == "__main__":
    main()
