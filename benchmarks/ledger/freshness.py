"""How fresh a viewer's results are, and how soon verdicts come, while the leading ledger gets half of one core.

    python -m benchmarks.ledger.freshness
    python -m benchmarks.ledger.freshness --share 1 --hits 0.02

The detector runs at 10 kHz with 60% hits. The setting first rests, and then moves every 2 s, which halves and doubles
the hit rate in turn. Ledger, store and API are real processes, and the viewer is the Python client. The agent, 16 edge
nodes, the hutch's indexer and 400 workers of 64 slots are stand-ins. The ledger shares its half core with its children.

Every count, every verdict and every stated age is checked against the truth. A run needs three cores, and a minute.
"""

import argparse
import asyncio
import importlib
import itertools
import multiprocessing
import os
import random
import tempfile
import time
from collections import defaultdict
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from beamloop.api import node as api
from beamloop.api.client.client import connect
from beamloop.config.instrument import KnobConfig
from beamloop.control.agent.agent_leader import BEAT_S
from beamloop.control.epoch_map import map_writes
from beamloop.control.store import open_store
from beamloop.deploy.process import run_process
from beamloop.errors import Unreachable
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import Reason
from beamloop.model.results import STALE_AFTER_S
from beamloop.net.access import host_in
from beamloop.net.calls import keep_trying
from beamloop.refine.intake import Intake
from beamloop.refine.job_queue import JobQueue
from beamloop.refine.protocol import Answer, WorkCredit
from benchmarks.ledger.ledger_load import BLOCK_FRAMES, draw_lanes
from benchmarks.ledger.ledger_rig import Truth, Watcher, cpu_s, helpers, make_cluster, until
from benchmarks.ledger.live_logs import serve_live_logs
from benchmarks.ledger.made_up_agent import patiently
from benchmarks.ledger.timed_ledger import family_of, ration, read_steps, serve_ledger

KNOB, MOVE_EVERY_S, TRANSITION_S = "jet_um", 2.0, 0.2
BROKERS, SLOTS, TICK_S = 4, 400 * 64, 0.005
INDEXED_S, FAILED_S, SLOWEST_S = 2.0, 4.0, 6.0  # What a hit costs at the centre.
UNJUDGED_S = 2.0  # At the start.


class Staircase(Truth):
    """The moves give 2/3 and 4/3 of the resting hit rate in turn."""

    def __init__(self, options):
        super().__init__(options.seed, options.hits, options.rate)
        moves_s = options.rest_s + MOVE_EVERY_S * np.arange(options.moves + 1)
        self.moves = (moves_s * options.rate).astype(np.int64)  # The last one ends the run.
        self.shares = options.hits * np.resize([4 / 3, 2 / 3], options.moves + 2)
        self.shares[0] = options.hits
        self._crystals = self.outcomes(np.arange(20_000)).details
        self.are_indexed = self.draw(np.arange(self.moves[-1])) < 0.7

    def share_at(self, frames):
        return self.shares[np.searchsorted(self.moves, frames, "right")]

    def crystals(self, frame):
        first = frame % len(self._crystals)
        return self._crystals[first : first + int(self.are_indexed[frame])]

    def epochs(self):
        """All of them, of which the last is open and stays empty."""
        starts = [
            0,
            *np.add.outer(self.moves[:-1], [0, int(TRANSITION_S * self.rate_hz)]).flat,
            self.moves[-1],
        ]
        starts = [*map(int, starts), None]
        return [
            Epoch(n, "transition" if n % 2 else "steady", 1, *starts[n : n + 2], {KNOB: float((n + 1) // 2)})
            for n in range(len(starts) - 1)
        ]


async def stand_in_agent(cluster, truth, began):
    epochs, current, clock = truth.epochs(), 0, None
    with suppress(ImportError):  # The agent of release 0.7.0 says nothing of its clock.
        clock = importlib.import_module("beamloop.model.writer_times").WriterClock(time.monotonic, 0)
    with closing(open_store(host_in(cluster, "agent"), cluster)) as store:
        for beat in range(10**9):
            times = {"times": clock.times()} if clock else {}
            elapsed_s = max(time.monotonic() - began.value, 0) if began.value else 0
            captured, before = min(int(elapsed_s * truth.rate_hz), epochs[-1].first_frame), current
            while current + 1 < len(epochs) and epochs[current + 1].first_frame <= captured:
                current += 1
            changed = [*epochs[before:current], replace(epochs[current], end_frame=None)]
            writes = map_writes(
                changed * (current > before or not beat), Watermark(1, captured, captured, 0.0, beat, **times)
            )
            await patiently(store.commit, {}, writes)
            if clock:
                clock.note_landed(beat)
            await asyncio.sleep(BEAT_S)


class StandInBroker:
    """It has a real broker's `Intake`. Its hits take widely different times, so each answer touches many seconds."""

    def __init__(self, host, truth, number):
        self.backlog, self.intake = JobQueue(), Intake(host, self, self._start)
        self._truth, self._draws = truth, np.random.default_rng([truth.seed, number])
        self._due = defaultdict(list)  # By tick.

    def credit(self, round_trip_s, now):
        return WorkCredit(SLOTS // BROKERS, 2.6, SLOTS // BROKERS * 11 // 10, 1 << 26, now)

    def rerank(self, order):
        self.backlog.rerank(order)

    def forget(self, keys):
        """Their answers go to nobody."""

    def _start(self):
        jobs = list(iter(self.backlog.start_next, None))
        are_indexed = self._truth.are_indexed[[job.hit.frame for job in jobs]]
        costs_s = np.where(are_indexed, INDEXED_S, FAILED_S) * self._draws.lognormal(-0.125, 0.5, len(jobs))
        for job, cost_s in zip(jobs, np.minimum(costs_s, SLOWEST_S).tolist(), strict=True):
            self._due[int((time.monotonic() + cost_s) / TICK_S)].append((job, cost_s))

    async def keep_answering(self):
        for tick in itertools.count(int(time.monotonic() / TICK_S)):
            await asyncio.sleep((tick + 1) * TICK_S - time.monotonic())
            for job, cost_s in self._due.pop(tick, ()):
                crystals = self._truth.crystals(job.hit.frame)
                reason = Reason.NONE if len(crystals) else Reason.NO_LATTICE
                self.intake.answer(job, Answer(job.hit.frame, reason, crystals, cost_s))
                self.backlog.finish(job.key)


def serve_brokers(cluster, truth):
    async def serve():
        async with asyncio.TaskGroup() as tasks:
            for number in range(BROKERS):
                broker = StandInBroker(host_in(cluster, f"broker{number}"), truth, number)
                tasks.create_task(
                    keep_trying(partial(broker.intake.take_from, cluster.nodes("ledger")[0].address))
                )
                tasks.create_task(broker.keep_answering())

    uvloop.run(serve())


def serve_agent(*arguments):
    uvloop.run(stand_in_agent(*arguments))


def serve_api(cluster):
    node = cluster.nodes("api")[0]
    run_process(node.name, lambda: api.run(host_in(cluster, node.name), cluster, node))


def await_first_result(client):
    for _ in range(1200):
        with suppress(Unreachable):
            return client.current()
        time.sleep(0.1)
    raise SystemExit("No result came.")


async def check_final_counts(cluster, truth):
    closed, watcher = range(len(truth.epochs()) - 1), Watcher()
    with closing(open_store(host_in(cluster, "bench"), cluster)) as store:
        watching = asyncio.create_task(watcher.run(store))
        await until(lambda: all(map(watcher.is_final, closed)))
        watching.cancel()
    for number in closed:
        truth.check(watcher.results[number])


def ages(truth, seen, first_s, end_s):
    """The stated and the true age of what the viewer held, at each millisecond."""
    times = np.arange(first_s, end_s, 0.001)
    held = np.maximum(np.searchsorted([at for at, _ in seen], times, "right") - 1, 0)
    stated_since = np.array([at - it.edge.age_s for at, it in seen])
    true_since = np.array([(it.first_frame + it.edge.coverage.included) / truth.rate_hz for _, it in seen])
    return times - stated_since[held], times - true_since[held]


def check_ages(truth, seen):
    for at, result in seen:
        least_s = at - (result.first_frame + result.edge.coverage.captured) / truth.rate_hz
        if result.edge.age_s < least_s - 0.02:  # The viewer notes the time a moment after its client has.
            raise SystemExit(f"A result that was {least_s:.3f} s old gave its age as {result.edge.age_s} s.")


def verdict_times_s(truth, seen):
    """From each move's end until the viewer has a verdict on the yield. Infinite if the next move came first."""
    times_s = {epoch.number: np.inf for epoch in truth.epochs()[2::2]}
    for at, result in seen:
        if result.epoch in times_s and (call := result.verdict.yield_) != "undecided":
            ratio = truth.shares[result.epoch // 2] / truth.shares[result.verdict.against // 2]
            if call != ("better" if ratio > 1 else "worse" if ratio < 1 else "same"):
                raise SystemExit(
                    f"Epoch {result.epoch} was called {call}, and its true ratio is {ratio:.2f}."
                )
            times_s[result.epoch] = min(times_s[result.epoch], at - result.first_frame / truth.rate_hz)
    return sorted(times_s.values())


def report(options, truth, seen, steps, cores):
    fresh, end_s = [], truth.moves[-1] / options.rate
    for name, first_s, last_s in (("resting", UNJUDGED_S, options.rest_s), ("moving", options.rest_s, end_s)):
        stated, true = ages(truth, seen, first_s, last_s)
        fresh.append(100 * np.mean(stated <= STALE_AFTER_S))
        results = len({it.version for at, it in seen if first_s <= at < last_s}) / (last_s - first_s)
        print(
            f"{name}: fresh {fresh[-1]:.1f}%, truly {np.mean(true <= STALE_AFTER_S):.1%}; {results:.1f} results/s; "
            "age p50 {:.2f} s, p99 {:.2f} s; truly {:.2f} s, {:.2f} s".format(
                *np.percentile(stated, [50, 99]), *np.percentile(true, [50, 99])
            )
        )
    by_name = defaultdict(list)
    for at, took_s, name in steps:
        if 0 <= at < end_s:
            by_name[name].append(1000 * took_s)
    for name, took_ms in sorted(by_name.items(), key=lambda it: -max(it[1]))[:6]:
        print(f"  {name}: longest {max(took_ms):.1f} ms, {sum(it > 10 for it in took_ms)} over 10 ms")
    stated, true = (np.percentile(it, 99) for it in ages(truth, seen, UNJUDGED_S, end_s))
    verdicts_s = verdict_times_s(truth, seen)
    print(
        f"fresh {fresh[0]:.1f}% resting, {fresh[1]:.1f}% moving; p99 age {stated:.2f} s, truly {true:.2f} s; "
        f"verdict {verdicts_s[len(verdicts_s) // 2]:.2f} s, "
        f"{np.isfinite(verdicts_s).sum()} of {len(verdicts_s)} in time; "
        f"longest step {max(map(max, by_name.values()), default=0):.1f} ms; "
        f"cores {cores[0]:.2f} + {sum(cores[1:]):.2f} in children; all answers right"
    )


def measure(cluster, options, truth, began, ledger, core):
    end_s = truth.moves[-1] / options.rate
    with connect(f"http://{cluster.nodes('api')[0].address}") as client:
        await_first_result(client)
        time.sleep(2)  # The ledger's children may still be starting.
        before_s = {pid: cpu_s(pid) for pid in family_of(ledger)}
        began.value = time.monotonic() + 0.2
        rationing = multiprocessing.Process(
            target=ration, args=(ledger, core, options.share, began.value + end_s, options.children_apart)
        )
        rationing.start()
        seen = [(time.monotonic() - began.value, result) for result in client.watch(end_s + 0.2)]
    cores = [(cpu_s(pid) - before_s.get(pid, 0)) / end_s for pid in family_of(ledger)]
    rationing.join()
    uvloop.run(check_final_counts(cluster, truth))
    check_ages(truth, [it for it in seen if it[0] > UNJUDGED_S])
    return seen, cores


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--share", type=float, default=0.5, help="of one core, for the ledger and its children"
    )
    parser.add_argument("--children-apart", action="store_true", help="ration only the ledger's own process")
    parser.add_argument("--rate", type=int, default=10_000)
    parser.add_argument("--hits", type=float, default=0.6)
    parser.add_argument("--edges", type=int, default=16)
    parser.add_argument("--rest-s", type=int, default=12)
    parser.add_argument("--moves", type=int, default=10)
    parser.add_argument("--folder", default="/dev/shm")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    options = parser.parse_args()
    print(options, flush=True)
    truth, began = Staircase(options), multiprocessing.Value("d", 0.0)
    options.frames = int(truth.moves[-1])
    os.environ.setdefault("BEAMLOOP_LOG", "CRITICAL")  # The API misses the health of the stand-ins.
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        knobs, steps_file = (
            {KNOB: KnobConfig(limits=(0, 10**6), upset_s=0, manual=True, start=0.0)},
            Path(folder, "steps"),
        )
        cluster = make_cluster(Path(folder), options.rate, options.edges, knobs=knobs)
        *others, core = sorted(os.sched_getaffinity(0))
        ledger = multiprocessing.Process(
            target=serve_ledger, args=(Path(folder, "cluster.toml"), truth, steps_file)
        )
        ledger.start()
        os.sched_setaffinity(0, others)
        calls = (
            (serve_live_logs, cluster, truth, draw_lanes(options), BLOCK_FRAMES, began),
            (serve_agent, cluster, truth, began),
            (serve_brokers, cluster, truth),
            (serve_api, cluster),
        )
        try:
            with helpers(cluster, *calls):
                seen, cores = measure(cluster, options, truth, began, ledger.pid, core)
        finally:
            ledger.kill()
            ledger.join()
        steps = [(at - began.value, *rest) for at, *rest in read_steps(steps_file)]
    report(options, truth, seen, steps, cores)


if __name__ == "__main__":
    main()
