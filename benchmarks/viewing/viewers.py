"""Capture-to-viewer latency as every one of many viewers sees it, on a real cluster on this machine.

python -m benchmarks.viewing.viewers --viewers 1000 --apis 3

A frame's latency runs from its capture until the viewer holds a result that includes as many frames. One viewer in
twenty never reads, and one in ten keeps reconnecting, to any API process. No viewer may step backwards.
"""

import argparse
import asyncio
import os
import random
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import aclosing, closing, suppress
from multiprocessing import get_context
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from beamloop.config.cluster import Node
from beamloop.deploy.layout import free_addresses
from beamloop.model.results import Result
from beamloop.sim.drill.http import Api, Session
from beamloop.sim.scenario import Detector, Nodes, Sample, Scenario
from beamloop.sim.site import Secrets, scenario_nodes, write_site
from beamloop.sim.stage import staged

VIEWERS_A_PROCESS = 250
WARM_UP_S = 3.0
RESULT = msgspec.json.Decoder(Result)


async def view(number, addresses, origin_s, until_s):
    """Rows of (time, version, included, stale)."""
    seen = []
    await asyncio.sleep(random.random())
    while (left_s := origin_s + until_s - time.monotonic()) > 0:
        life_s = min(left_s, random.expovariate(1 / 2)) if number % 10 == 1 else left_s
        with closing(Session(Api(random.choice(addresses)))) as session, suppress(TimeoutError):
            async with asyncio.timeout(life_s), aclosing(session.events("stream", 30)) as events:
                async for event in events:
                    if number % 20 == 0:
                        await asyncio.Future()
                    result = RESULT.decode(event[b"data"])
                    edge = result.edge
                    seen.append(
                        (time.monotonic() - origin_s, result.version, edge.coverage.included, edge.stale)
                    )
    return np.array(seen)


def crowd(numbers, *arguments):
    async def all_of_them():
        return await asyncio.gather(*(view(number, *arguments) for number in numbers))

    return [seen for number, seen in zip(numbers, uvloop.run(all_of_them()), strict=True) if number % 20]


def cpu_s(process):
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) / os.sysconf(
        "SC_CLK_TCK"
    )


async def measure(options, folder):
    detector = Detector(
        rate_hz=options.rate, adu_per_photon=30.0, pedestal_adu=(1000.0, 40.0), read_noise_adu=4.0
    )
    scenario = Scenario(
        seed=options.seed,
        duration_s=WARM_UP_S + options.seconds + 2,
        detector=detector,
        nodes=Nodes(edge=options.edges, edge_cores=3, remote=4, archive=options.archives),
        sample=Sample(hit_prob=options.hits, wander_sigma=0.1),
    )
    addresses = free_addresses()
    nodes = [*scenario_nodes(scenario, addresses, standbys=False)]
    nodes += [Node(f"api{number}", "api", next(addresses)) for number in range(1, options.apis)]
    apis = [node for node in nodes if node.role == "api"]
    processes = -(-options.viewers // VIEWERS_A_PROCESS)
    loop = asyncio.get_running_loop()
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        await asyncio.gather(*(loop.run_in_executor(pool, time.sleep, 2) for _ in range(processes)))
        cluster_file = write_site(folder, Secrets(scenario), nodes, next(addresses))
        async with staged(cluster_file, addresses, lambda _: None) as (rig, instrument):
            instrument.begin()
            arguments = [node.address for node in apis], instrument.origin_s, scenario.duration_s
            shares = [range(first, options.viewers, processes) for first in range(processes)]
            before_s = [cpu_s(rig.processes[node.name]) for node in apis]
            crowds = await asyncio.gather(
                *(loop.run_in_executor(pool, crowd, it, *arguments) for it in shares)
            )
            used_s = np.array([cpu_s(rig.processes[node.name]) for node in apis]) - before_s
            if rig.crashes:
                sys.exit(f"A process ended: {rig.crashes}")
    return [seen for viewers in crowds for seen in viewers], used_s / scenario.duration_s


def report(options, viewers, cores):
    captured_s = np.random.default_rng(options.seed).uniform(WARM_UP_S, WARM_UP_S + options.seconds, 5000)
    waits_ms = []
    for seen in viewers:
        if (np.diff(seen[:, 1:3], axis=0) < 0).any():
            sys.exit("A viewer stepped backwards.")
        first = np.searchsorted(seen[:, 2], np.floor(captured_s * options.rate) + 1)
        waits_ms.append(1000 * (np.append(seen[:, 0], np.inf)[first] - captured_s))
    if np.min(waits_ms) <= 0:
        sys.exit("A result included frames that had not been captured.")
    p50, p99 = np.percentile(waits_ms, [50, 99], method="higher")
    worst = np.percentile(waits_ms, 99, axis=1, method="higher").max()
    stale = sum(int(seen[seen[:, 0] > WARM_UP_S, 3].sum()) for seen in viewers)
    print(
        f"{options.viewers} viewers on {options.apis} API processes, {options.rate:g} Hz, {options.hits:.0%} hits: "
        f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, the worst viewer's p99 {worst:.0f} ms, {stale} stale results, "
        f"busiest API process {cores.max():.2f} cores (seed {options.seed})"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--viewers", type=int, default=1000)
    parser.add_argument("--apis", type=int, default=3)
    parser.add_argument("--rate", type=float, default=10_000.0)
    parser.add_argument("--hits", type=float, default=0.6)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--edges", type=int, default=4)
    parser.add_argument("--archives", type=int, default=2)
    parser.add_argument("--data", help="The folder for the nodes' disks.")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.data) as folder:
        report(options, *uvloop.run(measure(options, Path(folder))))


if __name__ == "__main__":
    main()
