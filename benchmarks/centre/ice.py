"""A drill at 10 kHz with ice on 80% of the frames: do eight slots index it all, and what does it cost the ledger?

    python -m benchmarks.centre.ice --data /dev/shm

Every process is real, and every promise is checked. Processor time is taken while the beam is on. A ledger's children,
which index at the hutch and give advice, are listed apart. It needs about 20 cores.
"""

import argparse
import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.system.pipeline import drill, latency, scenario
from benchmarks.system.pipeline_cpu import GROWTH_BYTES, SAMPLE_S, note_processor_times, stored_bytes

MARGIN_S = 2.0  # This much of the beam's start and of its end is left out.


def cores_by_role(options, running):
    """For each role, the cores that each of its processes took, the busiest first."""
    while stored_bytes(Path(options.data), "edge") < GROWTH_BYTES and not running.done():
        time.sleep(SAMPLE_S)
    before, after, cores = {}, {}, defaultdict(list)
    time.sleep(MARGIN_S)
    note_processor_times(before)
    began = time.monotonic()
    time.sleep(options.seconds - 2 * MARGIN_S)
    note_processor_times(after)
    took_s = time.monotonic() - began
    for pid, (role, *used_s) in after.items():
        is_child = role == "ledger" and "beamloop.sim.launch" not in Path(f"/proc/{pid}/cmdline").read_text()
        earlier_s = sum(before[pid][1:]) if pid in before else 0.0
        cores["ledger's children" if is_child else role].append((sum(used_s) - earlier_s) / took_s)
    return {role: sorted(each, reverse=True) for role, each in cores.items()}


def main(options):
    table = scenario(options, options.rate, options.hits, options.seconds)
    table["nodes"]["slots_per_remote"] = 1
    table["event"] = [{"at_s": 0, "kind": "ice", "frame_prob": options.ice, "spots": [36, 0.3]}]
    table |= {"drain_s": options.drain, "checks": {"min_fresh_share": 0.99, "backfill_complete": True}}
    with TemporaryDirectory(dir=options.data) as options.data, ThreadPoolExecutor(1) as thread:
        running = thread.submit(drill, options, table)
        cores = cores_by_role(options, running)
        report = running.result()
    print(f"seed {options.seed}: {'held' if report['passed'] else 'failed'}, {latency(report)}")
    for check in report["checks"]:
        if "fresh" in check["name"] or "backfilled" in check["name"]:
            print(f"{check['name']}: {check['status']}. {check['detail'][:150]}")
    for role in ("worker", "broker", "ledger", "ledger's children"):
        each = cores.get(role, [0.0])
        print(f"{role}: {sum(each):.2f} cores in all, and {each[0]:.2f} in the busiest process")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {"side": 256, "rate": 10_000, "hits": 0.07, "ice": 0.8, "seconds": 20.0, "drain": 5.0}
    defaults |= {"edges": 4, "workers": 8, "viewers": 50, "store": "sqlite", "seed": random.randrange(10**9)}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--data", help="The folder for the nodes' disks.")
    main(parser.parse_args())
