"""Full-size frames on one machine: the reducer alone, and then the whole pipeline on the same cores.

    python -m benchmarks.system.whole_machine --data /dev/shm --shares 0.8,0.7,0.6
    python -m benchmarks.system.whole_machine --data /dev/shm --rates 10000 --fault kill

Each drill checks every promise. A rate is held if every frame is saved twice, results are fresh 99% of the time, and no
frame waits over a second to be reduced. Shares are of the reducer's own rate, and are tried until one is held.
"""

import argparse
import multiprocessing
import os
import random
import re
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

from beamloop.config.file import read_cluster
from beamloop.deploy.layout import free_addresses
from beamloop.science.reducer import reducer_for
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth, frame_info
from beamloop.sim.scenario import Scenario
from beamloop.sim.site import Secrets, scenario_nodes, write_site
from benchmarks.storage.pixel_trace import core_times_s
from benchmarks.system.pipeline import drill, latency, scenario

POOL_FRAMES, BLOCK_FRAMES, BARE_S = 100, 4, 8


def table_for(options, rate_hz):
    table = scenario(options, rate_hz, options.hits, options.seconds)
    table["detector"]["resend_window_s"] = 1.0
    table["link"]["mbit_s"] = 100_000
    table["checks"] = {"min_saved_share": 1.0, "min_fresh_share": 0.99, "backfill_complete": True}
    table["nodes"]["archive"] = options.archives
    if options.lanes_per_edge > 1:
        table["nodes"]["lanes_per_edge"] = options.lanes_per_edge
        table["traffic"]["lane_weights"] *= options.lanes_per_edge
    if options.threads:
        table["nodes"]["edge_cores"] = options.threads
    if options.fault == "kill":
        table["fault"] = [{"kind": "kill", "target": "edge:0", "at_s": options.seconds / 3, "for_s": 5.0}]
    if options.fault == "outage":
        table["checks"]["min_fresh_share"] = 0.0
        table["fault"] = [
            {"kind": "power_loss", "target": f"edge:{number}", "at_s": 5.0, "for_s": 30.0}
            for number in range(options.edges)
        ]
    return table


def script_for(options):
    return msgspec.convert(table_for(options, 4000), Scenario)


def write_full_size_site(folder, options, addresses):
    script = script_for(options)
    return write_site(folder, Secrets(script), scenario_nodes(script, addresses), next(addresses))


def frame_pool(options):
    """Frames with the wanted share of hits, and their FRAME_INFO."""
    truth, hit_count = Truth.scripted(script_for(options)), round(POOL_FRAMES * options.hits)
    rows = truth.frames(0, 20 * POOL_FRAMES)
    hits, blanks = np.flatnonzero(rows["crystals"]), np.flatnonzero(rows["crystals"] == 0)
    rows = rows[np.sort([*hits[:hit_count], *blanks[: POOL_FRAMES - hit_count]])]
    return Camera(truth).render(rows), frame_info(rows)


def bare_rate(options):
    """One process a core, each with a pool of its own that is far larger than the cache."""
    with tempfile.TemporaryDirectory() as folder:
        cluster = read_cluster(write_full_size_site(Path(folder), options, free_addresses()))
        reducers = [reducer_for(cluster) for _ in range(options.reducers)]
    frames, info = frame_pool(options)
    forking, cores = multiprocessing.get_context("fork"), len(os.sched_getaffinity(0))
    start, rates = forking.Barrier(cores), forking.SimpleQueue()

    def work(reducer):
        pool, done = frames.copy(), 0
        start.wait()
        began = time.monotonic()
        while time.monotonic() < began + BARE_S:
            block = slice(done % POOL_FRAMES, done % POOL_FRAMES + BLOCK_FRAMES)
            reducer.reduce(1, pool[block], info[block])
            done += BLOCK_FRAMES
        rates.put(done / (time.monotonic() - began))

    workers = [forking.Process(target=work, args=[reducers[n % len(reducers)]]) for n in range(cores)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    return sum(rates.get() for _ in workers)


def seconds_by_role(pid="self"):
    """How long the drill's processes ran, waited for a core, and ran their event loops. For "all", the host took it."""
    seconds = Counter()
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            for child in listing.read_text().split():
                words = Path(f"/proc/{child}/cmdline").read_text().split("\0")
                role = "lane" if "beamloop.sim.beamline" in words else "drill" if pid == "self" else "other"
                if "beamloop.sim.launch" in words:
                    role = re.sub(r"\d+$", "", words[words.index("beamloop.sim.launch") + 3])
                for task in Path(f"/proc/{child}/task").iterdir():
                    ran_ns, waited_ns, _ = map(int, (task / "schedstat").read_text().split())
                    seconds[role, "ran"] += ran_ns / 1e9
                    seconds[role, "waited"] += waited_ns / 1e9
                    seconds[role, "loop"] += ran_ns / 1e9 * (task.name == child)
                seconds += seconds_by_role(child)
    if pid == "self":
        busy_s, stolen_s = core_times_s(os.sched_getaffinity(0))
        seconds["all", "ran"], seconds["all", "waited"] = busy_s, stolen_s
    return seconds


def held(options, rate_hz):
    with ThreadPoolExecutor(1) as thread:
        running = thread.submit(drill, options, table_for(options, rate_hz))
        while not running.done() and not any(Path(options.data).glob("*/clock.json")):
            time.sleep(0.1)
        time.sleep(1)
        before, span_s = seconds_by_role(), options.seconds - 2
        time.sleep(span_s)
        used = seconds_by_role() - before
        report = running.result()
    figures = report["figures"]
    waits = "/".join(
        f"{figures[f'capture_to_acknowledgement_{rank}_s'] * 1000:.0f}" for rank in ("p50", "p99")
    )
    print(
        f"{rate_hz} frames/s: {'held' if report['passed'] else 'failed'}, saved {figures['saved_frames_per_s']:.0f}, "
        f"acknowledged {waits} ms, {latency(report)}\n  p99 by second, acknowledged/seen: {report['by_second']}",
        "\n  cores (on the loop, waiting):",
        ", ".join(
            "{} {:.1f} ({:.1f}, {:.1f})".format(
                role, *(used[role, it] / span_s for it in ("ran", "loop", "waited"))
            )
            for (role, kind), seconds in used.most_common()
            if kind == "ran" and seconds > 0.1 * span_s
        ),
        flush=True,
    )
    return report["passed"]


def main(options):
    cpu = dict(re.findall(r"^(cpu family|model)\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE))
    print(f"seed {options.seed}, {cpu}", flush=True)
    with tempfile.TemporaryDirectory(dir=options.data) as options.data:
        if options.shares or not options.rates:
            print(f"the reducer alone: {(bare := bare_rate(options)):.0f} frames/s", flush=True)
            any(held(options, int(round(bare * share, -1))) for share in options.shares)
        for rate_hz in options.rates:
            held(options, int(rate_hz))


def numbers(text):
    return [float(number) for number in text.split(",")]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {
        "side": 2048,
        "hits": 0.02,
        "seconds": 30.0,
        "edges": 8,
        "lanes-per-edge": 2,
        "archives": 2,
        "workers": 4,
        "viewers": 8,
        "store": "sqlite",
    }
    for name, default in {**defaults, "seed": random.randrange(10**9)}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--threads", type=int, help="Of each lane. By default the drill chooses.")
    parser.add_argument("--shares", type=numbers, default=[])
    parser.add_argument("--rates", type=numbers, default=[])
    parser.add_argument(
        "--reducers", type=int, default=1, help="How many are built separately, for the reducer alone."
    )
    parser.add_argument(
        "--fault", choices=["kill", "outage"], help="One edge node dies, or all lose power for 30 s."
    )
    parser.add_argument("--data", help="The folder for the nodes' disks.")
    main(parser.parse_args())
