"""The audit of a release: many plans side by side, each on cores and ports of its own. Exits with 1 unless all pass."""

import argparse
import os
import queue
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.options import FIRST_PORT

BOTH = ["etcd", "sqlite"]
# The plans and their stores, the longest first.
PLANS = {
    "upgrade": BOTH,
    "merging": BOTH,
    "so-far": BOTH,
    "failing-tunes": BOTH,
    "tunes": BOTH,
    "merging-in-a-surge": BOTH,
    "slow-disks": BOTH,
    "narrow-network": BOTH,
    "full-in-a-surge": BOTH,
    "busy-hold": BOTH,
    "slow-hold": BOTH,
    "random": BOTH,
    "glimpses": BOTH,
    "trials": ["etcd"],
    "full-disks": ["etcd"],
    "full-disks-and-a-raw-lane": ["sqlite"],
    "resuming-stores": ["etcd"],
    "replacing": ["etcd"],
    "all-at-once": ["sqlite"],
    "disputes": ["sqlite"],
}
WITHOUT_A_PLAN = {"upgrade": ["--upgrade", "--rate-hz=400"], "random": ["--glimpses"]}


def audit(plan, store, seed, places, out):
    """Whether the run had no breach, and every breach that was then planted in its record was caught."""
    (folder := out / f"{plan}-{store}-{seed}").mkdir(parents=True)
    cores, port = place = places.get()
    began_t, python = time.monotonic(), ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m"]
    options = [
        *WITHOUT_A_PLAN.get(plan, ["--plan", plan]),
        f"--store={store}",
        f"--seed={seed}",
        f"--port={port}",
    ]
    with (path := folder.with_suffix(".log")).open("w") as log:
        passed = not any(
            subprocess.run([*python, *words], stdout=log, stderr=log).returncode
            for words in (
                ["audit", *options, "--keep", "--scratch", folder],
                ["audit.planted", folder, "--own"],
            )
        )
    places.put(place)
    if passed:
        shutil.rmtree(folder)
    found = ", ".join(re.findall(r"^(?:BREACH|MISSED) \w+", path.read_text(), re.MULTILINE))
    outcome = "ok" if passed else f"FAILED: {found or 'it did not end'}. See {path}"
    print(f"{folder.name:32} {time.monotonic() - began_t:4.0f} s  {outcome}", flush=True)
    return passed


def main():
    parser = argparse.ArgumentParser("python -m audit.suite", description=__doc__)
    parser.add_argument("out", type=Path, help="for each run's log, and the folders of those that fail")
    parser.add_argument(
        "--seed", type=int, default=1, help="of the first run. Each further one takes the next"
    )
    parser.add_argument("--cores-each", type=int, default=4)
    parser.add_argument("--only", default="", metavar="PATTERN", help="a regular expression for PLAN-STORE")
    options = parser.parse_args()
    cores, places = sorted(os.sched_getaffinity(0)), queue.Queue()
    for place in range(max(len(cores) // options.cores_each, 1)):
        places.put((cores[place * options.cores_each :][: options.cores_each], FIRST_PORT + 100 * place))
    runs = enumerate(((plan, store) for plan, stores in PLANS.items() for store in stores), options.seed)
    chosen = [(*run, seed) for seed, run in runs if re.match(options.only, "-".join(run))]
    with ThreadPoolExecutor(places.qsize()) as pool:
        passed = list(pool.map(lambda run: audit(*run, places, options.out), chosen))
    print(f"{sum(passed)} of {len(passed)} runs passed")
    return int(not passed or not all(passed))


if __name__ == "__main__":
    sys.exit(main())
