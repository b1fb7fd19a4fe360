"""The whole system on one machine, through `beamloop drill`, with a fresh seed and every promise checked.

python -m benchmarks.system.pipeline verdict --changes 10
python -m benchmarks.system.pipeline rate --side 2048 --hits 0.02 --rates 1000,2000,4000
"""

import argparse
import json
import math
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import tomli_w

HIT_LEVELS = (0.02, 0.0375, 0.075, 0.15, 0.3, 0.6)


def scenario(options, rate_hz, hit_prob, duration_s):
    side = options.side
    return {
        "name": "benchmark",
        "seed": options.seed,
        "duration_s": duration_s,
        "drain_s": 60,
        "detector": {
            "shape": [side, side],
            "pixel_mm": 102.4 / side,
            "rate_hz": rate_hz,
            "gain_stages": 3 if side >= 1024 else 1,
            "adu_per_photon": 400 if side >= 1024 else 30,
            "pedestal_adu": [1000, 40],
            "read_noise_adu": 4.0,
            "gain_spread": 0.03,
            "masked_frac": 0.003,
        },
        "nodes": {"edge": options.edges, "remote": options.workers},
        "traffic": {"lane_weights": [4 - lane % 4 for lane in range(options.edges)], "block_frames": 16},
        # 100 Gb/s for every 80 GB/s of raw frames, and never less than the reference drills have.
        "link": {"mbit_s": max(1638, side * side * 2 * rate_hz / 800_000), "round_trip_ms": 40},
        "sample": {"hit_prob": hit_prob, "wander_sigma": 0.1, "wander_tau_s": 0.5},
        "viewers": {"subscribers": options.viewers},
    }


def drill(options, table):
    with tempfile.TemporaryDirectory(dir=options.data) as folder:
        Path(folder, "drill.toml").write_text(tomli_w.dumps(table))
        command = [sys.executable, "-m", "beamloop", "drill", f"{folder}/drill.toml", "--out", folder]
        ran = subprocess.run([*command, "--store", options.store], capture_output=True, text=True)
        if not Path(folder, "report.json").exists():
            sys.exit(ran.stdout[-2000:] + ran.stderr[-2000:])
        report = json.loads(Path(folder, "report.json").read_text()) | {"by_second": by_second(Path(folder))}
    for check in report["checks"]:
        if check["status"] == "failed":
            print(f"  FAILED {check['name']}: {check['detail'][:200]}")
    return report


def by_second(folder):
    """For the frames of each second, the ms until they were acknowledged and until a viewer saw as many, at p99."""
    truth = np.load(folder / "truth.npy")
    truth = np.sort(truth[~np.isnan(truth["acked_t"])], order="t")
    lines = [json.loads(line) for line in (folder / "results.jsonl").read_text().splitlines()]
    included, seen = {}, [(0.0, 0)]
    for line in (it for it in lines if it["viewer"] == lines[0]["viewer"]):
        included[line["result"]["epoch"]] = line["result"]["edge"]["coverage"]["included"]
        seen.append((line["t"], sum(included.values())))
    times, counts = np.array(seen).T
    seen_t = times[np.searchsorted(counts, np.arange(len(truth)) + 1).clip(max=len(times) - 1)]
    waits_ms, seconds = 1000 * (np.array([truth["acked_t"], seen_t]) - truth["t"]), truth["t"].astype(int)
    return " ".join(
        "{:.0f}/{:.0f}".format(*np.percentile(waits_ms[:, seconds == it], 99, axis=1))
        for it in np.unique(seconds)
    )


def latency(report):
    p50, p99 = (report["figures"].get(f"capture_to_viewer_{rank}_s") or math.inf for rank in ("p50", "p99"))
    return f"capture to viewer p50 {p50 * 1000:.0f} ms, p99 {p99 * 1000:.0f} ms"


def verdict(options):
    """Twofold changes, up and down, between 2% and 60% hits, after 12 s in which the noise is learnt."""
    chance = random.Random(options.seed)
    level = chance.randrange(len(HIT_LEVELS))
    table = scenario(options, 10_000, HIT_LEVELS[level], 12 + options.every * options.changes)
    table["setting"] = [{"at_s": 0.0}]
    for change in range(options.changes):
        step = chance.choice([step for step in (-1, 1) if 0 <= level + step < len(HIT_LEVELS)])
        level += step
        wanted = {"verdict": "better" if step > 0 else "worse"}
        table["setting"].append(
            {
                "at_s": 12 + options.every * change + chance.uniform(0, 0.1),
                "knob": "jet_um",
                "value": change + 1.0,
                "truth": {"hit_prob": HIT_LEVELS[level]},
                "expect": {"hit": wanted, "yield": wanted},
            }
        )
    report = drill(options, table)
    print(latency(report))
    for metric in ("hit_rate", "yield"):
        seconds = [
            timing["seconds"] or math.inf for timing in report["verdicts"] if timing["metric"] == metric
        ]
        print(f"{metric}: median {np.median(seconds):.2f} s, slowest {max(seconds):.2f} s, of {len(seconds)}")
    return report["passed"]


def rate(options):
    """Climb until a drill fails a check."""
    highest = 0
    for rate_hz in map(int, options.rates.split(",")):
        report = drill(options, scenario(options, rate_hz, options.hits, options.seconds))
        print(
            f"{rate_hz} frames/s: {'held' if report['passed'] else 'failed'}, {latency(report)}", flush=True
        )
        if not report["passed"]:
            break
        highest = rate_hz
    print(f"{options.side} x {options.side}, {options.hits:.0%} hits: highest {highest} frames/s")
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["verdict", "rate"])
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--side", type=int, default=256)
    parser.add_argument("--hits", type=float, default=0.02)
    parser.add_argument("--rates", default="10000,20000,30000,40000,50000")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--changes", type=int, default=10)
    parser.add_argument("--every", type=float, default=5)
    parser.add_argument("--edges", type=int, default=4)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--viewers", type=int, default=50)
    parser.add_argument("--store", default="sqlite")
    parser.add_argument("--data", help="The folder for the nodes' disks.")
    options = parser.parse_args()
    print(f"seed {options.seed}")
    sys.exit(0 if {"verdict": verdict, "rate": rate}[options.what](options) else 1)


if __name__ == "__main__":
    main()
