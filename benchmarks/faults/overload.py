"""More frames than the machine can take, through `beamloop drill` with every promise checked.

    taskset -c 0-2 python -m benchmarks.faults.overload --highest 600 --data /dev/shm
    python -m benchmarks.faults.overload --highest 600 --times 3 --train --changes 4

`--highest` is the highest rate that these cores hold, which `benchmarks.system.pipeline rate` finds.
With `--train`, the first quarter of each pulse train has four times the hits.
With `--changes`, every other move doubles or halves the hit rate, and the rest do nothing.
`python -m benchmarks.faults.overload --virtual` tries each bottleneck in virtual time.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import tomli_w

from benchmarks.system.pipeline import scenario
from tests.edge.overload import Overload, kept_of_rich_trains, with_slow_syncs

SETTLE_S, CHANGE_EVERY_S = 12, 8


def table_for(options, rate_hz):
    seconds = SETTLE_S + CHANGE_EVERY_S * options.changes if options.changes else options.seconds
    table = scenario(options, rate_hz, options.hits, seconds)
    table["drain_s"] = 15
    table["checks"] = {"min_saved_share": 0.0, "min_fresh_share": 0.99, "backfill_complete": False}
    if options.train:
        frames = round(rate_hz / 10)
        table["detector"]["train"] = {"hz": 10.0, "frames": frames}
        table["detector"]["slot_hit_factor"] = [4.0 if slot < frames // 4 else 1.0 for slot in range(frames)]
    table["setting"], hit_prob = [{"at_s": 0.0}], options.hits
    for change in range(options.changes):
        factor, verdict = [(2, "better"), (1, "none"), (0.5, "worse"), (1, "none")][change % 4]
        hit_prob *= factor
        table["setting"].append(
            {
                "at_s": SETTLE_S + CHANGE_EVERY_S * change,
                "knob": "jet_um",
                "value": change + 1.0,
                "truth": {"hit_prob": hit_prob},
                "expect": {"hit": {"verdict": verdict}},
            }
        )
    return table


def real(options, times):
    table = table_for(options, round(options.highest * times, -1))
    with tempfile.TemporaryDirectory(dir=options.data) as folder:
        Path(folder, "drill.toml").write_text(tomli_w.dumps(table))
        command = [sys.executable, "-m", "beamloop", "drill", f"{folder}/drill.toml", "--out", folder]
        ran = subprocess.run(command, capture_output=True, text=True)
        if not Path(folder, "report.json").exists():
            print(f"{times:g} times: no report. {ran.stderr[-500:]}")
            return
        report, truth = (
            json.loads(Path(folder, "report.json").read_text()),
            np.load(Path(folder, "truth.npy")),
        )
        results = [json.loads(line) for line in Path(folder, "results.jsonl").read_text().splitlines()]
    end_s, kept = table["duration_s"], ~np.isnan(truth["acked_t"])
    rate_hz = ((truth["acked_t"] >= 1) & (truth["acked_t"] < end_s)).sum() / (end_s - 1)
    edges = [line["result"]["edge"] for line in results if 1 <= line["t"] < end_s]
    times_s = [line["t"] for line in results if 1 <= line["t"] < end_s]
    fresh = np.average([not edge["stale"] for edge in edges], weights=np.diff([*times_s, end_s]))
    hit, ages_s = truth["crystals"] > 0, [edge["age_s"] for edge in edges]
    print(
        f"{times:g} times: {rate_hz:.0f} frames/s acknowledged ({rate_hz / options.highest:.0%}), fresh {fresh:.1%}, "
        f"age {min(ages_s):.2f} to {max(ages_s):.2f} s (median {np.median(ages_s):.2f}), "
        f"hits {hit[kept].mean():.2%} "
        f"± {np.sqrt(hit.mean() / max(kept.sum(), 1)):.2%} of {hit.mean():.2%}, load {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    for timing in report["verdicts"]:
        print(f"  verdict on {timing['metric']}: {timing['seconds']} s")
    for check in report["checks"]:
        if check["status"] == "failed":
            print(f"  FAILED {check['name']}: {check['detail'][:200]}", flush=True)


def virtual(options, bottleneck, times):
    block_frames = (
        8 if times < 3 else 4 if times < 10 else 2
    )  # So that a block is always a small piece of work.
    run = Overload(bottleneck, lambda t: 1 / times if t < 13 else 1.5, 17, options.seed, 4, block_frames)
    print(
        f"{bottleneck}, {times:g} times: {run.saved_share(2, 13) * times:.0%} acknowledged, "
        f"fresh {(run.ages_s() < 1).mean():.1%}, {(run.stored() & run.lost).sum()} stored but reported lost, "
        f"median delay 2 s afterwards {np.median(run.delays_s(15)):.2f} s",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {"highest": 600.0, "side": 1024, "hits": 0.02, "seconds": 20.0, "changes": 0, "edges": 2}
    for name, default in {**defaults, "workers": 1, "viewers": 1, "seed": random.randrange(10**9)}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--times", default="1.5,3,10")
    parser.add_argument("--train", action="store_true")
    parser.add_argument("--virtual", action="store_true")
    parser.add_argument("--data", help="The folder for the nodes' disks.")
    options = parser.parse_args()
    print(f"seed {options.seed}")
    for times in map(float, options.times.split(",")):
        for bottleneck in ("lanes", "nodes", "disks") if options.virtual else ():
            virtual(options, bottleneck, times)
        if options.virtual:
            bias = kept_of_rich_trains(times, hit_cost=50, seconds=120) - 1
            print(f"trains, {times:g} times: the hit rate of the kept frames is off by {bias:+.1%} of itself")
        else:
            real(options, times)
    for sync_s in (0.1, 0.2, 0.3, 0.6) if options.virtual else ():
        site = with_slow_syncs(sync_s, options.seed)
        print(f"syncs of {sync_s} s: {len(site.lost)} frames lost, the slowest took {site.slowest_s():.2f} s")
