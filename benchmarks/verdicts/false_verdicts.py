"""The share of false verdicts on every jet of the suites, in virtual time.

python -m benchmarks.verdicts.false_verdicts [--moves N] [--trace FILE] [--only WORD] [--shard I/N] [--seed N]

Each jet is played with the `upset_s` that its case declares, with the default wait, and with no wait unless its moves
upset it or make it rougher.
"""

import argparse
import math
import os
import re
import secrets
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np

from beamloop.ledger.judging.hutch_sample import compile_kernels
from beamloop.ledger.judging.verdict_state import warm_up
from beamloop.verdicts.risk import ALLOWED
from benchmarks.verdicts import cases
from benchmarks.verdicts.cases import Case
from benchmarks.verdicts.watch import METRICS, Change, play


def all_cases(traces: list[Path]) -> list[Case]:
    found = [
        *cases.TRUST,
        *cases.REAL_TRUST,
        *(cases.trace_cases(path)[1] for path in traces),
        *cases.ODD_TRUST,
        *cases.SHIFT_TRUST,
        *cases.HARD_TRUST,
        *(case for case in cases.DIPS if case.name.endswith("idle")),
        *(case for case in cases.LONG_LAGS if case.step is cases.no_effect),
        *cases.WITHOUT_CENTRE_TRUST,
    ]
    calm = [case for case in found if case.tests_only_the_jet and not _moves_touch_the_jet(case)]
    declared = [case for case in found if case.tests_only_the_jet and case.declared_s]
    return [
        *found,
        *(replace(case, declared_s=0.0) for case in calm),
        *(replace(case, declared_s=None) for case in declared),
    ]


def _moves_touch_the_jet(case: Case) -> bool:
    random = np.random.default_rng(0)
    return any(
        it.upset or it.upset_sigma or it.sigma != case.start.sigma
        for it in (case.step(replace(case.start, hit_prob=0.1), random) for _ in range(100))
    )


def name_of(case: Case) -> str:
    wait = {None: "default wait", 0.0: "no wait"}.get(case.declared_s, f"upset_s = {case.declared_s}")
    return f"{case.name} ({wait})"


def is_idle(change: Change) -> bool:
    """Of a roughening and the calm that follows it, only the first is hard."""
    return not change.due("yield_") and change.after.sigma >= change.before.sigma


def count(case: Case, run: int, seed: int, every_look: bool) -> np.ndarray:
    """The idle moves of one shift, those with a false verdict on any metric and on each, and the seconds taken."""
    started_s = time.process_time()
    changes = play(case, run, seed, every_look=every_look, direct=True, sparing=not every_look)
    wrong = [change.wrong for change in changes if is_idle(change)]
    by_metric = (sum(metric in it for it in wrong) for metric in METRICS)
    return np.array([len(wrong), sum(map(bool, wrong)), *by_metric, time.process_time() - started_s])


def runs_for(case: Case, moves: int) -> int:
    """So many shifts have about that many idle moves."""
    random, setting, idle = np.random.default_rng(0), replace(case.start, hit_prob=0.15), 0
    for _ in range(shifts := 200):
        before = setting
        for _ in range(case.changes_a_run):
            idle += is_idle(Change(before, before := case.step(before, random)))
    return math.ceil(moves * shifts / idle)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.verdicts.false_verdicts")
    parser.add_argument("--moves", type=int, default=1000, help="idle ones, for each jet and knob")
    parser.add_argument("--trace", type=Path, action="append", default=[], help="a run's hits")
    parser.add_argument("--only", default="", help="the cases whose name has a match of this expression")
    parser.add_argument("--shard", default="0/1", help="I/N: every Nth case, from number I")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument(
        "--every-look", action="store_true", help="see all 20 results a second, which is slower"
    )
    options = parser.parse_args()
    print(f"seed {options.seed}. False verdicts are also given by {' / '.join(METRICS)}.", flush=True)
    shard, shards = map(int, options.shard.split("/"))
    numbered = [it for it in enumerate(all_cases(options.trace)) if re.search(options.only, name_of(it[1]))]
    warm_up()
    compile_kernels()
    play(
        replace(cases.TRUST[0], changes_a_run=1), 0, 0, direct=True
    )  # Compiled here, and not in every process.
    most = 0.0
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = [
            [
                pool.submit(count, case, run, options.seed, options.every_look)
                for run in range(runs_for(case, options.moves))
            ]
            for _, case in numbered[shard::shards]
        ]
        for (number, case), shifts in zip(numbered[shard::shards], jobs, strict=True):
            moves, false, *by_metric, cpu_s = sum(shift.result() for shift in shifts).astype(int).tolist()
            most, each = max(most, false / moves), "/".join(map(str, by_metric))
            print(
                f"{number:3} {false / moves:5.1%} {false:3} of {moves:4} {each:12} {cpu_s:4} s  {name_of(case)}",
                flush=True,
            )
    return int(most > ALLOWED)


if __name__ == "__main__":
    sys.exit(main())
