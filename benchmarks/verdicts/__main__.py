"""Time to verdict, false verdicts and interval coverage, from the real ledger and scheduler in virtual time.

python -m benchmarks.verdicts [SUITE ...] [--trace FILE] [--changes N] [--only WORD] [--seed N] [--shard I/N]
"""

import argparse
import math
import os
import re
import secrets
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np

from beamloop.ledger.judging.hutch_sample import compile_kernels
from beamloop.ledger.judging.verdict_state import warm_up
from benchmarks.verdicts.cases import (
    DIPS,
    HARD_TRUST,
    LONG_LAGS,
    ODD_SPEED,
    ODD_TRUST,
    OPEN,
    REAL_SPEED,
    REAL_TRUST,
    SHIFT_SPEED,
    SHIFT_TRUST,
    SIZES,
    SPEED,
    TRUST,
    WITHOUT_CENTRE_SPEED,
    WITHOUT_CENTRE_TRUST,
    Case,
    trace_cases,
)
from benchmarks.verdicts.watch import METRICS, Change, play

SUITES = {
    "real-speed": REAL_SPEED,
    "real-trust": REAL_TRUST,
    "speed": SPEED,
    "sizes": SIZES,
    "trust": TRUST,
    "odd-trust": ODD_TRUST,
    "odd-speed": ODD_SPEED,
    "dips": DIPS,
    "shift-speed": SHIFT_SPEED,
    "shift-trust": SHIFT_TRUST,
    "hard-trust": HARD_TRUST,
    "long-lags": LONG_LAGS,
    "open": OPEN,
    "link-speed": WITHOUT_CENTRE_SPEED,
    "link-trust": WITHOUT_CENTRE_TRUST,
}
ALLOWED_SHARE, REMADE_SHARE = 0.05, 0.01
LATE_S, STEP_S = 15.0, 3.0
DEADLINES_S = 2, 3, 5, 6
FIRST_MOVES, EARLY_MOVES = (
    5,
    10,
)  # Of a shift. Their times are given apart, since the jet is still being learnt.


def speed_row(case: Case, changes: list[Change]) -> tuple[str, bool]:
    cells, met = [], True
    for metric in METRICS[:3]:
        times_s = [change.time_s(metric) for change in changes if change.due(metric)]
        if times_s:
            median, p95, p99, judged = np.quantile(times_s, [0.5, 0.95, 0.99, case.quantile], method="higher")
            cells.append(f"{metric.rstrip('_')} {median:.2f} / {p95:.2f} / {p99:.2f} s")
            late = (f"{np.mean(np.array(times_s) > by_s):.1%}" for by_s in DEADLINES_S)
            cells[-1] += f" (late {' / '.join(late)})"
            if never := sum(map(math.isinf, times_s)):
                cells[-1] += f" ({never} never)"
            met &= case.name in {it.name for it in SIZES + DIPS + LONG_LAGS + SHIFT_SPEED} or math.isfinite(
                judged if case.start.longest_s else p99
            )
            if case.targets_s and metric != "index_rate":
                met &= judged <= case.targets_s[metric == "yield_"]
    wrong = np.mean([bool(change.wrong) for change in changes])
    remade = np.mean([change.remade for change in changes])
    row = f"{', '.join(cells)}; wrong {wrong:.1%} of {len(changes)}; made again {remade:.1%}"
    row += f"; called after 'waiting will not help' {np.mean([it.called_anyway for it in changes]):.1%}"
    missed = np.mean(["yield_" in change.change_uncovered for change in changes])
    row += f"; limits of the change in yield missed {missed:.1%}"
    return row, met and max(wrong, missed) <= ALLOWED_SHARE and remade <= REMADE_SHARE


def trust_row(case: Case, changes: list[Change]) -> tuple[str, bool]:
    # Of a roughening and the calm that follows it, only the first is hard.
    changes = [change for change in changes if change.after.sigma >= change.before.sigma]
    changes = [change for change in changes if not change.due("yield_")]
    wrong = np.mean([bool(change.wrong) for change in changes])
    each = "/".join(str(sum(metric in change.wrong for change in changes)) for metric in METRICS)
    row = f"false {wrong:.1%} of {len(changes)} ({each})"
    if case.start.longest_s:
        row += (
            f", {np.mean([LATE_S < change.wrong_s < math.inf for change in changes]):.1%} after {LATE_S:g} s"
        )
    hours = sum(change.seconds for change in changes) / 3600
    row += f"; {sum(change.false_steps for change in changes) / hours:.1f} false steps an hour"
    if steps_s := [each for change in changes for each in change.steps_s]:
        row += f"; {np.mean(np.array(steps_s) <= STEP_S):.1%} of {len(steps_s)} twofold steps told in {STEP_S:g} s"
    if not changes[0].after.has_one_rate:
        return row, wrong <= ALLOWED_SHARE
    missed = [np.mean([metric in change.uncovered for change in changes]) for metric in METRICS]
    always = np.mean([not change.uncovered for change in changes])
    row += f"; always covered {' / '.join(f'{1 - share:.1%}' for share in missed)}, all four {always:.1%}"
    return row, max(wrong, *missed) <= ALLOWED_SHARE


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdicts")
    parser.add_argument("suites", nargs="*", default=list(SUITES), help=" ".join(SUITES))
    parser.add_argument("--changes", type=int, default=1000, help="for each case")
    parser.add_argument(
        "--trace", type=Path, action="append", default=[], help="a run's hits, for the real suites"
    )
    parser.add_argument(
        "--only", default="", help="the cases whose name has a match of this regular expression"
    )
    parser.add_argument("--stays", type=float, help="seconds, in place of each case's own")
    parser.add_argument("--moves", type=int, help="in a shift, for each case that has more than one")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--shard", default="0/1", help="I/N: every Nth case, from number I")
    parser.add_argument("--undeclared", action="store_true", help="declare no upset_s, in place of 1.2 s")
    parser.add_argument("--declared", type=float, help="declare this upset_s, in place of each case's own")
    parser.add_argument("--centre-only", action="store_true", help="index nothing at the hutch")
    parser.add_argument(
        "--every-look", action="store_true", help="see all 20 results a second, which is slower"
    )
    parser.add_argument(
        "--whole-ledger",
        action="store_true",
        help="fold, schedule and index at the hutch even where only the jet is tested, which takes five times as long",
    )
    options = parser.parse_args()
    print(f"seed {options.seed}. Metrics: {' / '.join(METRICS)}.")
    print(f"Times are median / p95 / p99, and late is after {DEADLINES_S} s.", flush=True)
    for speed, trust in map(trace_cases, options.trace):
        REAL_SPEED.append(speed)
        REAL_TRUST.append(trust)
    warm_up()
    compile_kernels()
    play(replace(TRUST[0], changes_a_run=1), 0, 0, direct=True)  # Compiled here, and not in every process.
    all_met = True
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = []
        cases = [
            (suite, case)
            for suite in options.suites
            for case in SUITES[suite]
            if re.search(options.only, case.name)
        ]
        shard, shards = map(int, options.shard.split("/"))
        for suite, case in cases[shard::shards]:
            if options.undeclared or options.declared is not None:
                case = replace(case, declared_s=options.declared)
            if options.stays:
                case = replace(case, start=replace(case.start, seconds=options.stays, longest_s=0.0))
            if options.moves and case.changes_a_run > 1:
                case = replace(case, changes_a_run=options.moves)
            runs = range(math.ceil(options.changes * case.share / case.changes_a_run))
            how = options.seed, not options.centre_only, options.every_look, not options.whole_ledger
            jobs.append((suite, case, [pool.submit(play, case, run, *how) for run in runs]))
        for suite, case, runs in jobs:
            apart = EARLY_MOVES if suite == "shift-speed" else 0
            changes = [change for run in runs for change in run.result()[apart:]]
            is_timed = all(change.due("yield_") for change in changes)
            row, met = (speed_row if is_timed else trust_row)(case, changes)
            all_met &= met or suite == "open"
            print(f"{'ok  ' if met else 'MISS'} {case.name:34} {row}", flush=True)
            for first, end in [(0, FIRST_MOVES), (FIRST_MOVES, apart)] if apart else []:
                early = [change for run in runs for change in run.result()[first:end]]
                print(f"     {f'moves {first + 1} to {end}':34} {speed_row(case, early)[0]}", flush=True)
    return 0 if all_met else 1


if __name__ == "__main__":
    sys.exit(main())
