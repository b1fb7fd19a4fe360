"""How much of a core each broker takes with 1,000 workers, on real sockets.

    python -m benchmarks.centre.broker_load [--workers 1000] [--rate 21000] [--cost-s 0.002] [--slots 64]

The brokers are real, each in its own process. The workers are real, many to a process, around an indexer that sleeps
for a log-normal time. Hits come at `--rate` (35 kHz at 60% hits), a third at each priority.
Every answer is checked.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import time
from pathlib import Path

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.process import run_process
from beamloop.model.records import CRYSTAL
from beamloop.net.calls import Router
from beamloop.net.real import RealHost
from beamloop.refine import broker_node, protocol, worker_node
from beamloop.refine.protocol import Hit, Priority
from beamloop.science.cell import Cell

CELL = Cell(79.1, 79.1, 38.0).text()
VECTORS = np.zeros((120, 3), np.float32)
ROUND_S = 0.01
WORKERS_A_PROCESS = 200


def n_peaks(frame):
    return 12 + frame % 100


class SleepingEngine:
    def __init__(self, cost_s):
        self._cost_s = cost_s

    async def prepare(self):
        pass

    async def index(self, hit):
        await asyncio.sleep(self._cost_s * random.lognormvariate(0, 0.5))
        return np.array([(np.eye(3), 2.0, len(hit.q))], CRYSTAL)


def run_nodes(cluster, nodes, cost_s):
    def program(node):
        if node.role == "broker":
            return broker_node.run(RealHost(node.name), cluster, node)
        return worker_node.run(RealHost(node.name), cluster, node, engine=SleepingEngine(cost_s))

    async def together():
        await asyncio.gather(*map(program, nodes))

    run_process(nodes[0].name, together)


class Giver:
    def __init__(self):
        self.credits, self.outstanding = {}, {}
        self.sent = self.answered = self.wrong = 0

    async def serve(self, _, broker):
        held = self.outstanding[broker] = set()
        while True:
            message, payload, _ = await broker.receive()
            if isinstance(message, protocol.WorkCredit):
                self.credits[broker] = message
                broker.send(protocol.WorkCreditSeen(message.stamp))
                continue
            records = protocol.unpack_outcomes(message, payload)
            frames = records.rows["frame"]
            self.wrong += int((records.details["n_indexed"] != n_peaks(frames)).sum())
            self.answered += len(held.intersection(frames.tolist()))
            held.difference_update(frames.tolist())

    async def give(self, rate_hz, seconds):
        began, first = time.monotonic(), self.sent
        while (elapsed_s := time.monotonic() - began) < seconds:
            share = (first + int(rate_hz * elapsed_s) - self.sent) // (3 * len(self.credits))
            for broker, credit in self.credits.items():
                for priority in Priority:
                    frames = range(
                        self.sent, self.sent + min(share, credit.hits - len(self.outstanding[broker]))
                    )
                    if frames:
                        hits = [Hit(1, frame, CELL, VECTORS[: n_peaks(frame)]) for frame in frames]
                        broker.send(*protocol.pack_work(hits, priority))
                        self.outstanding[broker].update(frames)
                        self.sent += len(frames)
            await asyncio.sleep(ROUND_S)


def cpu_s(process):
    user, system = Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


async def measure(cluster, brokers, arguments):
    giver, router = Giver(), Router()
    router.session(protocol.OfferSlots, giver.serve)
    async with RealHost("giver").listen(cluster.nodes("ledger")[0].address, router):
        while sum(credit.slots for credit in giver.credits.values()) < arguments.workers * arguments.slots:
            await asyncio.sleep(0.1)
        await giver.give(arguments.rate, 3)
        before, answered = np.array([cpu_s(it) for it in brokers]), giver.answered
        await giver.give(arguments.rate, arguments.seconds)
        cores = (np.array([cpu_s(it) for it in brokers]) - before) / arguments.seconds
        rate_hz = (giver.answered - answered) / arguments.seconds
        async with asyncio.timeout(60):
            while giver.answered < giver.sent:
                await asyncio.sleep(0.1)
    print(
        f"{arguments.workers} workers, {len(brokers)} brokers, {rate_hz:,.0f} hits/s: the busiest broker took "
        f"{cores.max():.2f} of a core, the mean {cores.mean():.2f}. All {giver.sent:,} answered, {giver.wrong} wrongly."
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name, default in {
        "workers": 1000,
        "slots": 64,
        "rate": 21000,
        "cost-s": 0.002,
        "seconds": 10,
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    arguments = parser.parse_args()
    nodes = local_nodes({"worker": arguments.workers}, free_addresses(), slots=arguments.slots)
    cluster = Cluster(DetectorConfig("", 1.0), InstrumentConfig(""), IndexingConfig(""), nodes)
    brokers, workers = cluster.nodes("broker"), cluster.nodes("worker")
    groups = [[broker] for broker in brokers]
    groups += [workers[at : at + WORKERS_A_PROCESS] for at in range(0, len(workers), WORKERS_A_PROCESS)]
    processes = [
        multiprocessing.Process(target=run_nodes, args=(cluster, group, arguments.cost_s), daemon=True)
        for group in groups
    ]
    for process in processes:
        process.start()
    run_process("giver", lambda: measure(cluster, processes[: len(brokers)], arguments))


if __name__ == "__main__":
    main()
