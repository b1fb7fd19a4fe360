"""Processor time of the whole pipeline by role, from the first saved frame until the archive holds the last.

    python -m benchmarks.system.pipeline_cpu --data /dev/shm
    PYTHONPATH=OTHER/src python -m benchmarks.system.pipeline_cpu --data /dev/shm

It runs the drill of `benchmarks.system.pipeline rate`, with every check. On a shared machine, processor time
says more than a rate does.
"""

import argparse
import os
import random
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.system.pipeline import drill, latency, scenario

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SAMPLE_S = 0.25
GROWTH_BYTES = 2 << 20  # More than an idle cluster writes between two samples.
PIPELINE_ROLES = ("edge", "archive", "ledger", "broker", "worker", "api", "agent", "store")


def role_of(pid, parents):
    """None for a process that is not of this benchmark's drill."""
    if pid not in parents or not (parents[pid] == os.getpid() or (above := role_of(parents[pid], parents))):
        return None
    words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    if "beamloop.sim.launch" in words:
        return re.sub(r"\d+$", "", words[words.index("beamloop.sim.launch") + 3])
    if "beamloop.sim.beamline" in words:
        return "detector and lanes"
    return "drill and viewers" if parents[pid] == os.getpid() else above


def note_processor_times(times):
    """`times` has, for each process that was ever seen, its role and its seconds in user and kernel mode."""
    states = {}
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            states[int(path.name)] = (path / "stat").read_text().rsplit(")", 1)[1].split()
    parents = {pid: int(fields[1]) for pid, fields in states.items() if fields[0] != "Z"}
    for pid, fields in states.items():
        with suppress(OSError):
            if role := role_of(pid, parents):
                times[pid] = role, int(fields[11]) / TICKS_PER_S, int(fields[12]) / TICKS_PER_S


def stored_bytes(folder, role):
    total = 0
    with suppress(OSError):
        for path in folder.glob(f"*/cluster/data/{role}*/*.segment"):
            total += path.stat().st_size
    return total


def host_ticks():
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return ticks[7], sum(ticks)


def main(options):
    times, size_bytes, before, after = {}, 0, None, None
    stolen, ticks = host_ticks()
    with TemporaryDirectory(dir=options.data) as options.data, ThreadPoolExecutor(1) as thread:
        running = thread.submit(
            drill, options, scenario(options, options.rate, options.hits, options.seconds)
        )
        while not running.done():
            last = dict(times), time.monotonic()
            time.sleep(SAMPLE_S)
            note_processor_times(times)
            if before is None and stored_bytes(Path(options.data), "edge") > GROWTH_BYTES:
                before = last
            if (grown_bytes := stored_bytes(Path(options.data), "archive")) > size_bytes + GROWTH_BYTES:
                size_bytes, after = grown_bytes, (dict(times), time.monotonic())
        report = running.result()
    user_s, kernel_s = Counter(), Counter()
    for pid, (role, user, kernel) in after[0].items():
        _, user_before, kernel_before = before[0].get(pid, (role, 0, 0))
        user_s[role] += user - user_before
        kernel_s[role] += kernel - kernel_before
    total_s = user_s + kernel_s
    for role, seconds in total_s.most_common():
        print(f"{role:>20}: {seconds:6.1f} s, of which {kernel_s[role]:5.1f} in the kernel")
    steal = (host_ticks()[0] - stolen) / (host_ticks()[1] - ticks)
    print(f"{'held' if report['passed'] else 'failed'}, {latency(report)}, steal {steal:.1%}")
    print(
        f"{options.seconds:g} s of beam and {size_bytes / 2e9:.2f} GB archived in {after[1] - before[1]:.1f} s: "
        f"{sum(total_s[role] for role in PIPELINE_ROLES):.1f} s in nodes, {total_s.total():.1f} s in all"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {
        "side": 256,
        "hits": 0.6,
        "rate": 10_000,
        "seconds": 10.0,
        "edges": 4,
        "workers": 8,
        "viewers": 50,
    }
    for name, default in {**defaults, "store": "sqlite", "seed": random.randrange(10**9)}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--data", help="The folder for the nodes' disks.")
    main(parser.parse_args())
