"""A whole shift through a real ledger, faster than real time: memory, restart time, and the age of an epoch.

    python -m benchmarks.ledger.ledger_shift --rows 432000000 --epochs 1400 --hits 0.02

Two stand-in edge logs make each batch from its id, so the rows need no disk: see made_up_log.py. Epochs have uneven
lengths. After the shift the detector goes on in real time. The ledger is killed and started again, then loses its disk,
and then a standby joins with an empty disk and takes over. Every epoch's counts are checked against the truth.
"""

import argparse
import asyncio
import multiprocessing
import random
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
import uvloop

from beamloop.control.epoch_map import map_writes
from beamloop.control.store import open_store
from beamloop.deploy.supervisor import Supervisor
from beamloop.ledger.queries import messages
from beamloop.model.epochs import Epoch, Watermark
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller
from benchmarks.ledger.ledger_rig import Truth, Watcher, cpu_s, helpers, make_cluster, memory_mb, until, wipe
from benchmarks.ledger.made_up_log import Shift, serve_log

AHEAD_S = 30  # The detector stays this far ahead of the published result.


def draw_bounds(options):
    """A steady epoch, then a transition of half a second, and so on."""
    lengths = np.random.default_rng(options.seed).uniform(1, 3, options.epochs)
    lengths[1::2] = 0.016
    return np.r_[0, np.cumsum(lengths) / lengths.sum() * options.rows].round().astype(int).tolist()


def shown_by(watcher):
    return watcher.current.first_frame + watcher.current.edge.coverage.included if watcher.head else 0


async def detect(store, watcher, bounds, saved, options):
    """As fast as the ledger counts until the last epoch of the shift has closed, and then in real time."""

    def epoch(number, closed):
        kind, end = ("steady", "transition")[number % 2], bounds[number + 1] if closed else None
        return Epoch(number, kind, 1, bounds[number], end, {"jet_um": float(number)})

    step = Shift(options).batch_frames
    current, captured, ticked = 0, 0, time.monotonic()
    for beat in range(10**9):
        live = captured + round(options.rate * (time.monotonic() - ticked))
        captured, ticked = (
            max(min(bounds[-1], shown_by(watcher) + AHEAD_S * options.rate), live),
            time.monotonic(),
        )
        saved.value, closed = captured // step * step, []
        while current + 1 < len(bounds) and bounds[current + 1] <= captured:
            closed.append(epoch(current, True))
            current += 1
        await store.commit(
            {}, map_writes([*closed, epoch(current, False)], Watermark(1, captured, captured, 0, beat))
        )
        await asyncio.sleep(0.02)


async def time_queries(caller, bounds, numbers):
    """The median time of each kind of question, in ms. Each epoch is asked about once, so none is in memory."""
    times = {}
    for number in numbers:
        frame = random.randrange(bounds[number], bounds[number + 1])
        for query, answer in (
            (messages.FrameQuery(1, frame), messages.FrameAnswer),
            (messages.PlotsQuery(number), messages.PlotsAnswer),
            (messages.SummaryQuery(number), messages.SummaryAnswer),
            (messages.CompareQuery(number, 0), messages.CompareAnswer),
        ):
            began = time.perf_counter()
            await caller.call(query, answer, timeout_s=10)
            times.setdefault(type(query).__name__, []).append(time.perf_counter() - began)
    return ", ".join(f"{name} {np.median(each) * 1000:.1f}" for name, each in times.items())


async def time_standby(supervisor, cluster, watcher):
    standby, began = cluster.nodes("ledger")[1], time.monotonic()
    supervisor.start_all([standby])
    while not ((health := await supervisor.health(standby)) and health.ready):
        await asyncio.sleep(0.05)
    print(f"standby with an empty disk, ready after {time.monotonic() - began:.1f} s")
    began = time.monotonic()
    await supervisor.stop("ledger0", kill=True)
    await until(lambda: watcher.head.ledger == standby.address)
    print(f"active ledger killed, first result after {time.monotonic() - began:.1f} s")


async def time_recount(supervisor, cluster, watcher, options):
    """The only ledger loses its disk. The last time, it is left to read the whole shift again."""

    def findings():
        results = [watcher.results[number] for number in range(options.epochs)]
        return [
            (it.state, it.edge.coverage, it.edge.hit_rate, it.remote.yield_, it.verdict) for it in results
        ]

    before, node = findings(), cluster.nodes("ledger")[0]
    for _ in range(options.wipes):
        await wipe(supervisor, cluster, node.name)
        began, pid = time.monotonic(), supervisor.processes[node.name].pid
        await asyncio.sleep(0.2)
        version = watcher.head.version
        await until(lambda old=version: watcher.head.version > old and not watcher.current.edge.stale, 7200)
        print(f"wiped: fresh after {time.monotonic() - began:.1f} s, {cpu_s(pid):.1f} s of CPU", flush=True)
        fresh_at, ages_s = time.monotonic(), []
        while any(warning.startswith("history") for warning in watcher.current.warnings):
            await asyncio.sleep(0.05)
        print(f"  its verdict moves again after {time.monotonic() - began:.1f} s", flush=True)
    while True:
        version, asked_at = watcher.head.version, time.monotonic()
        age_s = watcher.current.edge.age_s
        await until(lambda old=version: watcher.head.version > old)
        ages_s.append(age_s + time.monotonic() - asked_at)
        health = len(ages_s) % 20 == 0 and await supervisor.health(node)
        if health and not any(alarm.startswith("history") for alarm in health.alarms):
            break
    print(
        f"history read {time.monotonic() - fresh_at:.0f} s later, {cpu_s(pid):.0f} s of CPU, peak "
        f"{memory_mb(pid, 'VmHWM'):.0f} MB; "
        f"age meanwhile p99 {np.percentile(ages_s, 99):.2f} s, most {max(ages_s):.2f} s"
    )
    changed = sum(old != new for old, new in zip(before, findings(), strict=True))
    print(f"old epochs whose published findings changed: {changed}")


async def measure(folder, cluster, options, saved):
    bounds, watcher, host = draw_bounds(options), Watcher(), host_in(cluster, "bench")
    async with Supervisor(folder / "cluster.toml") as supervisor:
        supervisor.start_all(cluster.nodes("ledger")[:1])
        await supervisor.wait_ready()
        pid, began = supervisor.processes["ledger0"].pid, time.monotonic()
        with closing(open_store(host, cluster)) as store:
            detecting = detect(store, watcher, bounds, saved, options)
            tasks = [*map(asyncio.create_task, (watcher.run(store), detecting))]
            for tenth in range(1, 11):
                await until(lambda end=tenth * options.rows // 10: shown_by(watcher) >= end, within_s=3600)
                gap_s, watcher.longest_gap_s = watcher.longest_gap_s, 0.0
                used = (
                    f"{memory_mb(pid):.0f} MB, {cpu_s(pid):.0f} s of CPU, commits at most {gap_s:.2f} s apart"
                )
                print(f"{shown_by(watcher) / 1e6:6.1f} M rows: {used}", flush=True)
            print(
                f"{options.rows / (time.monotonic() - began) / 1e6:.2f} M rows/s, {cpu_s(pid):.0f} s of CPU, "
                f"peak {memory_mb(pid, 'VmHWM'):.0f} MB"
            )
            if options.answered < 1:
                raise SystemExit
            await until(lambda: watcher.is_final(options.epochs - 1))
            for _ in range(3):
                await supervisor.stop("ledger0", kill=True)
                await asyncio.sleep(0.2)
                version, began = watcher.head.version, time.monotonic()
                supervisor.start("ledger0")
                await until(lambda version=version: watcher.head.version > version)
                print(f"restart to first result: {time.monotonic() - began:.1f} s")
            await asyncio.sleep(15)
            steady = range(0, options.epochs, 2)
            with closing(Caller(host, watcher.head.ledger)) as caller:
                print("oldest epochs, ms:", await time_queries(caller, bounds, steady[:20]))
                print("newest epochs, ms:", await time_queries(caller, bounds, steady[-20:]))
            print(f"after the restart: {memory_mb(supervisor.processes['ledger0'].pid):.0f} MB")
            if options.wipes:
                await time_recount(supervisor, cluster, watcher, options)
            await time_standby(supervisor, cluster, watcher)
            for task in tasks:
                task.cancel()
        if supervisor.crashes:
            raise SystemExit(f"The ledger crashed: {supervisor.crashes}")
    disk_bytes = sum(path.stat().st_size for path in folder_of(cluster, "ledger0").iterdir())
    truth = Truth(options.seed, options.hits, options.rate)
    for number in range(options.epochs):
        truth.check(watcher.results[number])
    print(f"checkpoint: {disk_bytes / 1e6:.0f} MB; all counts right")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=432_000_000)
    parser.add_argument("--rate", type=int, default=10_000)
    parser.add_argument("--epochs", type=int, default=1400)
    parser.add_argument("--hits", type=float, default=0.02)
    parser.add_argument("--answered", type=float, default=1.0, help="the share of the shift that is indexed")
    parser.add_argument("--wipes", type=int, default=3, help="how often the lone ledger loses its disk")
    parser.add_argument("--folder", default=None, help="where the ledger's disk is")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    options = parser.parse_args()
    print(options)
    saved = multiprocessing.Value("q", 0)
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        cluster = make_cluster(Path(folder), options.rate, edges=2, ledgers=2)
        with helpers(
            cluster, *((serve_log, cluster, node, options, saved) for node in cluster.nodes("edge"))
        ):
            uvloop.run(measure(Path(folder), cluster, options, saved))


if __name__ == "__main__":
    main()
