"""Time to verdict on real processes, sockets and disks: a drill of twofold changes, with one in four of no effect.

python -m benchmarks.verdict_drill [--expensive] [--changes N] [--folder DIR] [--seed N]

It needs about 14 cores, and 1 GB in the folder for each change.
"""

import argparse
import math
import re
import secrets
import sys
import tempfile
from itertools import pairwise
from pathlib import Path
from random import Random

import numpy as np
import tomli_w
import uvloop

from beamloop.sim.drill.judge import judge_drill
from beamloop.sim.drill.runner import run_drill
from beamloop.sim.record import Seen, read_lines
from beamloop.sim.scenario import Scenario, parse_scenario

FIRST_S, EVERY_S = 15.0, 7.0
HIT_PROBS = (0.02, 0.04, 0.08, 0.16, 0.3, 0.6)
COSTS = {"cost_ok_s": [0.4, 0.5], "cost_fail_s": [1.2, 0.5]}


def scenario_of(changes: int, expensive: bool, seed: int) -> Scenario:
    random, level, settings = Random(seed), 1, [{"id": "S0", "at_s": 0.0}]
    for number in range(1, changes + 1):
        step = (
            0 if number % 4 == 0 else random.choice([s for s in (-1, 1) if 0 <= level + s < len(HIT_PROBS)])
        )
        level += step
        expect = {name: {"verdict": "none"} for name in ("hit", "index", "yield")}
        if step:
            call = "better" if step > 0 else "worse"
            expect["hit"] = {"verdict": call, "by_s": 1.5}
            expect["yield"] = {"verdict": call, "by_s": 4.0 if expensive else 2.0}
        move = {"by": "operator", "knob": "jet_um", "value": float(number % 100), "move_s": 0.3}
        settings.append(
            {"id": f"S{number}", "at_s": FIRST_S + EVERY_S * (number - 1), **move}
            | {"truth": {"hit_prob": HIT_PROBS[level]}, "expect": expect}
        )
    sample = {"hit_prob": HIT_PROBS[1], "wander_sigma": 0.1, "wander_tau_s": 0.5, "index_ok": [0.7, 0.5]}
    fields = {
        "name": "twofold-changes",
        "seed": seed,
        "duration_s": FIRST_S + EVERY_S * changes,
        "drain_s": 200,
        "detector": {
            "rate_hz": 10_000,
            "adu_per_photon": 30,
            "pedestal_adu": [1000, 40],
            "read_noise_adu": 4.0,
        },
        "nodes": {"edge": 4, "remote": 8, "slots_per_remote": 128 if expensive else 1},
        "traffic": {"lane_weights": [4, 3, 2, 1]},
        "link": {"mbit_s": 1638, "round_trip_ms": 40},
        "sample": sample | (COSTS if expensive else {}),
        "setting": settings,
        "checks": {"max_wrong_verdicts": math.ceil(0.05 * changes), "min_on_time_share": 0.99},
    }
    return parse_scenario(tomli_w.dumps(fields))


def busy_share(scenario: Scenario, out: Path) -> float | None:
    """The share of slot time that was used while hits were shed, from the outcomes that viewers saw come in."""
    ok_s, fail_s = (median * math.exp(sigma**2 / 2) for median, sigma in COSTS.values())
    latest, polls = {}, {}
    for seen in read_lines(out, "history", Seen):
        latest[seen.result.epoch] = seen.result.remote
        work_s = sum(r.indexed * ok_s + (r.hits_refined - r.indexed) * fail_s for r in latest.values())
        polls[int(seen.t)] = seen.t, work_s, sum(remote.hits_shed for remote in latest.values())
    slots = scenario.nodes.remote * scenario.nodes.slots_per_remote
    spans = [(b[1] - a[1], b[0] - a[0]) for a, b in pairwise(polls.values()) if min(a[2], b[2]) > 2 * slots]
    return (
        sum(work_s for work_s, _ in spans) / (slots * sum(span_s for _, span_s in spans)) if spans else None
    )


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdict_drill")
    parser.add_argument(
        "--expensive", action="store_true", help="1,024 slots that each take about 0.7 s a hit"
    )
    parser.add_argument("--changes", type=int, default=32)
    parser.add_argument("--folder", type=Path, help="where the temporary files go")
    parser.add_argument("--seed", type=int, default=secrets.randbits(31))
    options = parser.parse_args()
    scenario = scenario_of(options.changes, options.expensive, options.seed)
    with tempfile.TemporaryDirectory(dir=options.folder) as out:
        uvloop.run(run_drill(scenario, Path(out)))
        report = judge_drill(scenario, Path(out))
        busy = busy_share(scenario, Path(out)) if options.expensive else None
    print(f"seed {options.seed}")
    print(*(line for line in report.lines() if not re.match(r" *passed  S\d", line)), sep="\n")
    for metric in ("hit_rate", "yield"):
        times_s = [each.seconds or math.inf for each in report.verdicts if each.metric == metric]
        print(
            f"{metric}: median {np.median(times_s):.2f} s, worst {max(times_s):.2f} s, all {sorted(times_s)}"
        )
    if busy is not None:
        print(f"slots busy while hits were shed: {busy:.1%}")
    return 0 if report.passed else 1


if __name__ == "__main__":
    sys.exit(main())
