"""A surge on a centre of any size, in virtual time: how busy the slots are, and what that costs the ledger.

    python -m benchmarks.centre.centre_load --slots 25600 --cost-s 5
    python -m benchmarks.centre.centre_load --slots 1000 --cost-s 0.02 --edges 64 --fault edge

The store, ledgers, brokers and workers are real, and the link takes 40 ms. Frames come at 10 kHz with 60% hits, in
batches of about three hits, and the setting changes every `--epoch-s`. The workers start once `--shed-s` of hits have
been shed, which is more than a ledger keeps the vectors of. A fault comes `--fault-s` later. Ledgers and brokers are
held up for as long as their work really takes, times `--slowdown`. Figures are for `--measure-s`, after `--settle-s`.
"""

import argparse
import asyncio
import cProfile
import logging
import pstats
from functools import partial
from itertools import dropwhile, pairwise

import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.control.epoch_map import map_writes
from beamloop.control.store import open_store
from beamloop.ledger import node as ledger
from beamloop.ledger.ledger_state import UNKNOWN_AGE_S
from beamloop.model.epochs import Epoch, Watermark
from beamloop.refine import broker_node, worker_node
from beamloop.science.geometry import tiled_geometry
from beamloop.sim.store import run_store
from beamloop.sim.virtual import World
from benchmarks.centre.centre_rig import CpuClock, EdgeLogs, SleepingIndexer, batches_of
from benchmarks.ledger.ledger_rig import CELL, Truth, Watcher

RATE_HZ, HIT_SHARE, BATCH_FRAMES, BEAT_S = 10_000, 0.6, 5, 0.05
GEOMETRY = tiled_geometry((256, 256), 0.4, 100.0, 9537.0)


class Surge:
    def __init__(self, options):
        self.options, self.world = options, World(options.seed)
        counts = {"store": 1, "edge": options.edges, "ledger": 2, "broker": options.brokers}
        nodes = [Node(f"{role}{n}", role, f"{role}{n}:1") for role in counts for n in range(counts[role])]
        slots = options.slots // options.workers
        nodes += [Node(f"worker{n}", "worker", slots=slots) for n in range(options.workers)]
        self.cluster = Cluster(
            DetectorConfig("", RATE_HZ), InstrumentConfig(""), IndexingConfig(""), tuple(nodes)
        )
        self.world.link.remote = {node.name for node in nodes if node.role in ("broker", "worker")}
        self.truth = Truth(options.seed, HIT_SHARE, RATE_HZ)
        self.logs = EdgeLogs(self.world, self.cluster.nodes("edge"), options.read_s)
        self.frames = int((options.shed_s + options.settle_s + options.measure_s + 1) * RATE_HZ)
        self.indexer = SleepingIndexer(self.truth, options.cost_s, self.frames, options.seed)
        charged = [node.name for node in nodes if node.role in ("ledger", "broker")]
        self.cpu = CpuClock(self.world, charged, options.slowdown)
        self.watcher, self.heads, self.silent = Watcher(), [], set()

    def start(self, role, program, **extra):
        for node in self.cluster.nodes(role):
            self.world.start(node.name, partial(program, cluster=self.cluster, node=node, **extra))

    async def detect(self, store):
        epochs, block, edges = [Epoch(0, "steady", 1, 0, None, {})], int(BEAT_S * RATE_HZ), self.options.edges
        began = self.world.now()
        for beat in range(10**9):
            await asyncio.sleep(began + (beat + 1) * BEAT_S - self.world.now())
            frames, end = np.arange(beat * block, (beat + 1) * block), (beat + 1) * block
            places = [it for it in range(edges) if not {it, (it + 1) % edges} & self.silent]
            for records in batches_of(self.truth, frames, BATCH_FRAMES, self.options.peaks):
                self.logs.save(self.world.random.choice(places), records)
            if end - epochs[-1].first_frame >= self.options.epoch_s * RATE_HZ:
                epochs[-1:] = (
                    replace(epochs[-1], end_frame=end),
                    Epoch(len(epochs), "steady", 1, end, None, {}),
                )
            await store.commit({}, map_writes(epochs[-2:], Watermark(1, end, end, 0.0, beat)))

    def cause_fault(self):
        """The machine loses power, so its peers hear nothing."""
        if self.options.fault == "ledger":
            self.world.power_loss(self.leader())
        elif self.options.fault == "link":
            self.world.set_link_down(True)
            self.world.loop.call_later(5, self.world.set_link_down, False)
        elif self.options.fault:
            self.world.power_loss(f"{self.options.fault}1")
            self.silent = {1} if self.options.fault == "edge" else set()

    def leader(self):
        return self.watcher.head.ledger.split(":")[0]

    def counts(self):
        remote = [result.remote for result in self.watcher.results.values()]
        refined = sum(it.hits_refined for it in remote)
        return np.array([refined, self.indexer.tries, self.logs.fetch_calls, self.logs.fetched_hits])

    async def play(self):
        options, world = self.options, self.world
        self.start("store", run_store)
        for place, node in enumerate(self.cluster.nodes("edge")):
            world.start(node.name, partial(self.logs.serve, place=place))
        at_hutch = SleepingIndexer(self.truth, 0.001, self.frames, options.seed)
        self.start("ledger", ledger.run, geometry=GEOMETRY, cell=CELL, engine=at_hutch)
        await asyncio.sleep(2)
        with self.cpu.charging():
            host = world.host("detector")
            store = open_store(host, self.cluster)
            host.spawn(self.detect(store))
            host.spawn(self.watcher.run(store, lambda head: self.heads.append((world.now(), head))))
            await asyncio.sleep(options.shed_s)
            self.heads.clear()
            self.start("broker", broker_node.run)
            self.start("worker", worker_node.run, engine=self.indexer)
            world.loop.call_later(options.fault_s, self.cause_fault)
            await asyncio.sleep(options.settle_s)
            await self.measure()

    async def measure(self):
        options, cpu, before, busy = self.options, self.cpu, self.counts(), []
        cpu.cpu_s.clear()
        cpu.longest_s.clear()
        if options.profile:
            cpu.profiler = cProfile.Profile()
            cpu.profiled = self.leader() if options.profile == "ledger" else "broker0"
        slots = sum(node.slots for node in self.cluster.nodes("worker") if node.name in self.world.hosts)
        for _ in range(int(options.measure_s * 10)):
            await asyncio.sleep(0.1)
            if any(result.remote.hits_shed > 1000 for result in self.watcher.results.values()):
                busy.append(min(self.indexer.busy / slots, 1.0))
        refined, tries, calls, fetched = (self.counts() - before) / options.measure_s
        ledger_cores = cpu.cpu_s[self.leader()] / options.measure_s
        broker_cores = max(s for name, s in cpu.cpu_s.items() if "broker" in name) / options.measure_s
        # The first frames of all have no earlier reading of the counter, and so no known age.
        dated = dropwhile(lambda it: it[1].current.edge.age_s == UNKNOWN_AGE_S, self.heads)
        times, ages = np.array([(at, head.current.edge.age_s) for at, head in dated]).T
        oldest_s = (ages + np.diff(times, append=self.world.now())).max()
        leaders = [head.ledger for _, head in self.heads]
        changes = sum(a != b for a, b in pairwise(leaders))
        print(
            f"{options.slots:,} slots, {options.cost_s:g} s a hit, {options.edges} edge nodes, fault {options.fault}: "
            f"{np.mean(busy or [np.nan]):.1%} of the slots busy in the {len(busy) / 10:g} s with hits shed; "
            f"{refined:,.0f} outcomes/s from {tries:,.0f} tries/s; "
            f"{fetched:,.0f} hits/s fetched in {calls:,.0f} calls/s. "
            f"Ledger {ledger_cores:.2f} cores, longest step {cpu.longest_s[self.leader()] * 1000:.0f} ms; "
            f"busiest broker {broker_cores:.2f} cores. Oldest result {oldest_s:.2f} s, {changes} changes of leader."
        )
        if options.profile:
            stats = pstats.Stats(cpu.profiler).strip_dirs()
            for order in ("cumulative", "tottime"):
                stats.sort_stats(order).print_stats(50)


def option_parser(description):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    whole = {"slots": 25_600, "workers": 32, "brokers": 2, "edges": 16, "peaks": 100, "seed": 1}
    times = {
        "cost-s": 5.0,
        "shed-s": 20.0,
        "settle-s": 15.0,
        "measure-s": 15.0,
        "epoch-s": 30.0,
        "fault-s": 5.0,
        "read-s": 0.002,
        "slowdown": 1.0,
    }
    for name, default in (whole | times).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--fault", choices=["edge", "ledger", "broker", "worker", "archive", "link"])
    parser.add_argument("--profile", choices=["ledger", "broker"])
    return parser


def main():
    logging.getLogger("beamloop.refine").setLevel(logging.ERROR)
    surge = Surge(option_parser(__doc__).parse_args())
    surge.world.run(surge.play())


if __name__ == "__main__":
    main()
