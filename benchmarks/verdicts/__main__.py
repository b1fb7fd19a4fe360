import argparse
import math
import os
import secrets
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from beamloop.refine.review import warm_up
from benchmarks.verdicts.cases import OPEN, SPEED, TRUST, Case
from benchmarks.verdicts.watch import METRICS, Change, play

SUITES = {"speed": (SPEED, 300), "trust": (TRUST, 1000), "open": (OPEN, 1000)}
ALLOWED_SHARE = 0.05


def speed_row(case: Case, changes: list[Change]) -> tuple[str, bool]:
    cells, met = [], True
    for metric in METRICS[:3]:
        times_s = [change.time_s(metric) for change in changes if change.due(metric)]
        if times_s:
            median, p99, judged = np.quantile(times_s, [0.5, 0.99, case.quantile], method="higher")
            cells.append(f"{metric.rstrip('_')} {median:.2f} / {p99:.2f} / {max(times_s):.2f} s")
            if never := sum(map(math.isinf, times_s)):
                cells[-1] += f" ({never} never)"
            met &= math.isfinite(p99)
            if case.targets_s and metric != "index_rate":
                met &= judged <= case.targets_s[metric == "yield_"]
    wrong = np.mean([bool(change.wrong) for change in changes])
    return f"{', '.join(cells)}; wrong {wrong:.1%} of {len(changes)}", met and wrong <= ALLOWED_SHARE


def trust_row(case: Case, changes: list[Change]) -> tuple[str, bool]:
    # Of a roughening and the calm that follows it, only the first is hard.
    changes = [change for change in changes if change.after.sigma >= change.before.sigma]
    wrong = np.mean([bool(change.wrong) for change in changes])
    each = "/".join(str(sum(metric in change.wrong for change in changes)) for metric in METRICS)
    row = f"false {wrong:.1%} of {len(changes)} ({each})"
    if case.start.drift:  # A drifting jet has no one true rate.
        return row, wrong <= ALLOWED_SHARE
    missed = [np.mean([metric in change.uncovered for change in changes]) for metric in METRICS]
    always = np.mean([not change.uncovered for change in changes])
    row += f"; always covered {' / '.join(f'{1 - share:.1%}' for share in missed)}, all four {always:.1%}"
    return row, max(wrong, *missed) <= ALLOWED_SHARE


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdicts")
    parser.add_argument("suites", nargs="*", default=list(SUITES), help=" ".join(SUITES))
    parser.add_argument(
        "--changes", type=int, help="for each case; by default 300 for speed and 1,000 otherwise"
    )
    parser.add_argument("--only", default="", help="the cases whose name contains this")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--shard", default="0/1", help="I/N: every Nth case, from number I")
    options = parser.parse_args()
    print(f"seed {options.seed}. Times are median / p99 / worst. Metrics: {' / '.join(METRICS)}.", flush=True)
    warm_up()
    all_met = True
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = []
        cases = [
            (suite, case)
            for suite in options.suites
            for case in SUITES[suite][0]
            if options.only in case.name
        ]
        shard, shards = map(int, options.shard.split("/"))
        for suite, case in cases[shard::shards]:
            runs = range(math.ceil((options.changes or SUITES[suite][1]) * case.share / case.changes_a_run))
            jobs.append((suite, case, [pool.submit(play, case, run, options.seed) for run in runs]))
        for suite, case, runs in jobs:
            changes = [change for run in runs for change in run.result()]
            row, met = (speed_row if suite == "speed" else trust_row)(case, changes)
            all_met &= met or suite == "open"
            print(f"{'ok  ' if met else 'MISS'} {case.name:34} {row}", flush=True)
    return 0 if all_met else 1


if __name__ == "__main__":
    sys.exit(main())
